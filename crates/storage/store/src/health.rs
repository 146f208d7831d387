//! Tells control what the store cannot do, so that other nodes pass this one over.

use std::io;

use keyfall_disk::{Access, BLOCK_BYTES, Disk};
use keyfall_member::SUPERBLOCK_FILE;
use keyfall_proto::standing::Work;
use keyfall_proto::view::Membership;
use parking_lot::Mutex;

use crate::format::window::aligned_bytes;
use crate::store::Shared;

pub const PROBE: &str = "probe";

#[derive(Default)]
pub struct Health(Mutex<Failures>);

/// Since the last report.
#[derive(Default)]
struct Failures {
    append: Option<String>,
    /// It may have been one block's, so it only calls for a probe.
    other: bool,
    /// Of a leaving node's latest try, however many reports have passed.
    erasure: Option<String>,
}

impl Health {
    pub fn note_failed_append(&self, file_name: &str, error: &io::Error) {
        if error.kind() != io::ErrorKind::StorageFull {
            self.0.lock().append = Some(format!("{file_name}: {error}"));
        }
    }

    pub fn note_erasure(&self, error: Option<&io::Error>) {
        let error = error.filter(|error| error.kind() != io::ErrorKind::StorageFull);
        self.0.lock().erasure = error.map(ToString::to_string);
    }

    pub fn note_failure(&self) {
        self.0.lock().other = true;
    }
}

/// A node that is passed over gets no writes, and so must find out by itself when they would work.
fn probe(disk: &dyn Disk) -> io::Result<()> {
    let mut block = aligned_bytes(BLOCK_BYTES);
    match write_and_read(disk, &mut block) {
        // A lack of space is no failure, and must not hide one.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            match disk.open(SUPERBLOCK_FILE, Access::Direct) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                file => file?.read_at(&mut block, 0).map(drop),
            }
        }
        outcome => outcome,
    }
}

fn write_and_read(disk: &dyn Disk, block: &mut [u8]) -> io::Result<()> {
    disk.remove(PROBE)?;
    let file = disk.create(PROBE, Access::Direct)?;
    file.write_at(block, 0)?;
    file.sync()?;
    file.read_at(block, 0)?;
    disk.remove(PROBE)
}

impl Shared {
    /// `free_bytes` are those for new records. Blocks.
    pub fn report_health(&self, free_bytes: u64) {
        let me = self.member.view().nodes.get(&self.member.me()).map(|me| me.membership);
        let (append, other, erasure) = {
            let mut failures = self.health.0.lock();
            failures.erasure.take_if(|_| me != Some(Membership::Leaving));
            (failures.append.take(), std::mem::take(&mut failures.other), failures.erasure.clone())
        };
        let folder = self.disk.path().display();
        let is_full = free_bytes < self.space.segment_bytes() / 64;
        let lack = match self.space.lacks_inodes() {
            true => Some(format!("{folder} has run out of inodes")),
            false => is_full.then(|| format!("{folder} is full")),
        };
        // A full disk gets no appends that could fail, and control excuses these troubles of it.
        let is_excused = |work: Work| matches!(work, Work::Sweep | Work::Fences | Work::Lease);
        let is_suspect =
            other || lack.is_some() && self.member.troubles().into_keys().any(is_excused);
        let failure = append.or_else(|| {
            let error = is_suspect.then(|| probe(&*self.disk).err())??;
            (error.kind() != io::ErrorKind::StorageFull).then(|| format!("{PROBE}: {error}"))
        });
        self.health.0.lock().other |= failure.is_some();
        let failure = failure.map(|cause| format!("{folder}/{cause}"));
        let erasure = erasure.map(|cause| format!("cannot erase the files in {folder}: {cause}"));
        self.member.report_trouble(Work::Store, failure.or(erasure));
        self.member.report_trouble(Work::Space, lack);
    }
}
