//! The file that holds a node's incarnation and counter (rule 11).
//!
//! It has two slots, each `length (1) | encoded mark`, written in place by turns. So a torn write
//! spares the previous mark, and a full disk does not cost the node its lease.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use keyfall_disk::{Format, FormatError};
use keyfall_proto::lease::DiskMark;
use keyfall_types::DiskCounter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

const FILE_NAME: &str = "member";
const SLOT_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Slot(DiskMark);

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFMB";
    const VERSION: u16 = 1;
}

fn encode_slot(mark: DiskMark) -> Vec<u8> {
    let mut bytes = Slot(mark).encode();
    bytes.insert(0, u8::try_from(bytes.len()).expect("a mark takes a few dozen bytes"));
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

fn decode_slot(bytes: &[u8]) -> Result<DiskMark, FormatError> {
    let body = bytes.split_first().and_then(|(length, rest)| rest.get(..usize::from(*length)));
    Slot::decode(body.ok_or(FormatError::Damaged)?).map(|slot| slot.0)
}

/// The newest sound mark in `data_dir`. A disk without one counts as empty.
pub fn read_disk_mark(data_dir: &Path) -> io::Result<Option<DiskMark>> {
    let bytes = match fs::read(data_dir.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let mut marks = Vec::new();
    for slot in bytes.chunks(SLOT_BYTES) {
        match decode_slot(slot) {
            Ok(mark) => marks.push(mark),
            Err(FormatError::Damaged) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(marks.into_iter().max_by_key(|mark| mark.counter))
}

/// As [`Member::distrust_disk`](crate::Member::distrust_disk), for damage found before joining.
pub fn distrust_disk_mark(data_dir: &Path) -> io::Result<()> {
    read_disk_mark(data_dir)?
        .map_or(Ok(()), |mark| MarkFile::open(data_dir, Some(mark), mark)?.distrust())
}

/// Where a node's mark is kept: in the file, except in a simulation.
#[async_trait]
pub trait MarkKeeper: Send + Sync + 'static {
    fn read(&self) -> io::Result<Option<DiskMark>>;
    /// Syncs `mark` in place of `found`. Called once, before the methods below.
    async fn adopt(&self, found: Option<DiskMark>, mark: DiskMark) -> io::Result<()>;
    /// Syncs the next counter, and returns it.
    async fn advance(&self) -> io::Result<DiskCounter>;
    fn distrust(&self) -> io::Result<()>;
}

pub(crate) struct MarkInFile {
    pub data_dir: PathBuf,
    pub file: Arc<Mutex<Option<MarkFile>>>,
}

const ADOPTED: &str = "a member adopts its mark first";

#[async_trait]
impl MarkKeeper for MarkInFile {
    fn read(&self) -> io::Result<Option<DiskMark>> {
        read_disk_mark(&self.data_dir)
    }

    async fn adopt(&self, found: Option<DiskMark>, mark: DiskMark) -> io::Result<()> {
        let data_dir = self.data_dir.clone();
        let file = spawn_blocking(move || MarkFile::open(&data_dir, found, mark)).await??;
        *self.file.lock() = Some(file);
        Ok(())
    }

    async fn advance(&self) -> io::Result<DiskCounter> {
        let file = self.file.clone();
        spawn_blocking(move || file.lock().as_mut().expect(ADOPTED).advance()).await?
    }

    fn distrust(&self) -> io::Result<()> {
        self.file.lock().as_mut().expect(ADOPTED).distrust()
    }
}

pub(crate) struct MarkFile {
    file: File,
    mark: DiskMark,
}

impl MarkFile {
    /// Opens the file, which holds `found`, and makes it hold `mark`.
    pub fn open(data_dir: &Path, found: Option<DiskMark>, mark: DiskMark) -> io::Result<Self> {
        let path = data_dir.join(FILE_NAME);
        if found != Some(mark) {
            keyfall_disk::create_dir(data_dir)?;
            keyfall_disk::replace(&path, &encode_slot(mark).repeat(2))?;
        }
        Ok(Self { file: OpenOptions::new().write(true).open(path)?, mark })
    }

    /// Syncs the next counter, and returns it.
    pub fn advance(&mut self) -> io::Result<DiskCounter> {
        let mark = DiskMark { counter: self.mark.counter.next(), ..self.mark };
        self.file.write_all_at(&encode_slot(mark), mark.counter.0 % 2 * SLOT_BYTES as u64)?;
        self.file.sync_data()?;
        self.mark = mark;
        Ok(mark.counter)
    }

    /// Writes both slots, so that damage to one cannot bring the trust back.
    pub fn distrust(&mut self) -> io::Result<()> {
        self.mark.trusted = false;
        self.advance().and_then(|_| self.advance()).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use keyfall_proto::lease::ClusterId;
    use keyfall_types::Incarnation;

    use super::*;

    const FIRST: DiskMark = DiskMark {
        cluster: ClusterId(7),
        incarnation: Incarnation::FIRST,
        counter: DiskCounter(0),
        trusted: true,
    };

    #[test]
    fn a_torn_write_leaves_the_previous_counter() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(read_disk_mark(dir.path()).unwrap(), None);
        let mut file = MarkFile::open(dir.path(), None, FIRST).unwrap();
        (0..3).for_each(|_| _ = file.advance().unwrap());
        assert_eq!(read_disk_mark(dir.path()).unwrap().unwrap().counter, DiskCounter(3));
        file.file.write_all_at(b"torn", SLOT_BYTES as u64 + 8).unwrap();
        assert_eq!(read_disk_mark(dir.path()).unwrap().unwrap().counter, DiskCounter(2));
    }

    #[test]
    fn distrust_outlasts_damage_to_either_slot() {
        for offset in [0, SLOT_BYTES as u64] {
            let dir = tempfile::tempdir().unwrap();
            let mut file = MarkFile::open(dir.path(), None, FIRST).unwrap();
            file.distrust().unwrap();
            file.file.write_all_at(b"torn", offset).unwrap();
            assert!(!read_disk_mark(dir.path()).unwrap().unwrap().trusted);
        }
    }
}
