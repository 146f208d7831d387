//! A node's disk: jobs take time and overtake each other, and the oracle sees each new segment.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk, File, Job, Ledger, MemoryDisk, Queue, Space};
use keyfall_store::SegmentName;
use tokio::time::sleep;

use super::{Cluster, Crash, Node};
use crate::world::{self, Process};
use crate::{oracle, random_ms};

pub(super) const SEGMENTS: &str = "segments";
const KEYS: &str = "keys";
/// No job waits this long on a disk with no fault.
const SLOW_JOB: Duration = Duration::from_millis(20);
/// For the segments. It makes them 32 KiB, so that a few writes seal one.
pub const CAPACITY_BYTES: u64 = 2 << 20;
pub const WHOLE_CAPACITY_BYTES: u64 = 64 << 20;

/// A node's data directory.
#[derive(Clone)]
pub struct Drive {
    /// The folder of segments.
    pub files: MemoryDisk,
    /// It is the folder that a mount should hide.
    pub is_bare: bool,
}

impl Default for Drive {
    fn default() -> Self {
        let files = MemoryDisk::new(WHOLE_CAPACITY_BYTES).at(SEGMENTS);
        files.set_capacity(CAPACITY_BYTES);
        Self { files, is_bare: false }
    }
}

impl Drive {
    #[must_use]
    pub fn image(&self) -> Self {
        Self { files: self.files.image(), ..*self }
    }

    /// Without the faults that are under way.
    #[must_use]
    pub fn repaired(&self) -> Self {
        let image = self.image();
        image.end_faults();
        image
    }

    pub fn end_faults(&self) {
        self.files.end_failures();
        self.files.set_capacity(CAPACITY_BYTES);
        self.whole().set_capacity(WHOLE_CAPACITY_BYTES);
    }

    pub fn whole(&self) -> MemoryDisk {
        self.files.top()
    }
}

/// One process's handle on a folder of its node's drive.
#[derive(Clone)]
pub(super) struct Mounted {
    pub cluster: Arc<Cluster>,
    pub node: Arc<Node>,
    pub process: Process,
    pub files: MemoryDisk,
}

impl Mounted {
    /// Folders that differ only in their numbers are of one kind.
    fn note(&self, change: &str) {
        let folder = self.files.path().to_string_lossy().replace(char::is_numeric, "");
        self.cluster.moments.note((change, &folder), [self.node.id; 2]);
    }

    /// The segments can be slow on their own, so that a node's lease outlasts their stall.
    async fn wait_for_turn(&self) {
        let Node { slowest_job_ms, stalled_until, slowest_other_job_ms, .. } = &*self.node;
        if !self.files.path().starts_with(SEGMENTS) {
            let (least, slowest_ms) =
                (*self.node.other_jobs_wait.lock(), *slowest_other_job_ms.lock());
            return sleep(least + random_ms(0..=slowest_ms)).await;
        }
        let slowest_ms = *slowest_job_ms.lock();
        sleep(random_ms(0..=slowest_ms)).await;
        // The story's clock is the system's.
        let stall =
            stalled_until.lock().into_std().saturating_duration_since(std::time::Instant::now());
        if !stall.is_zero() {
            sleep(stall + random_ms(0..=slowest_ms)).await;
        }
    }
}

impl Disk for Mounted {
    fn spawn(&self, _: Queue, job: Job) {
        let this = self.clone();
        self.process.handle().spawn(async move {
            let began = world::elapsed();
            this.wait_for_turn().await;
            if world::elapsed() > began + SLOW_JOB {
                this.node.note_hold_up();
            }
            let segments = this.files.top().at(SEGMENTS);
            let failed_reads = segments.failed_reads();
            job();
            if segments.failed_reads() > failed_reads {
                this.node.note_failed_read();
            }
            if this.files.path().ends_with(KEYS) && this.process.is_alive() {
                oracle::check_key_node(&this.cluster, &this.node);
            }
            if this.files.has_stopped() && this.process.is_alive() {
                this.node.crash(&this.cluster, Crash::random());
            }
        });
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let file = self.files.create(name, access)?;
        self.note("create");
        if let Some(segment) = SegmentName::parse(name) {
            self.cluster.fences.check_new_segment(&self.node, segment);
        }
        Ok(file)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.files.open(name, access)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)?;
        self.note("remove");
        if SegmentName::parse(name).is_some() {
            self.cluster.trace.note("unlink", (self.node.id, name));
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.note("rename");
        self.files.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.files.list()
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        self.files.list_folders()
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        self.files.folder(name)?;
        Ok(Arc::new(Self { files: self.files.at(name), ..self.clone() }))
    }

    fn remove_tree(&self, name: &str) -> io::Result<()> {
        self.files.remove_tree(name)
    }

    fn path(&self) -> &Path {
        self.files.path()
    }

    fn depth_of(&self, _: &str) -> Option<u32> {
        Some(1 + u32::from(self.node.drive.lock().is_bare))
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.files.sync_dir()
    }

    fn space(&self) -> io::Result<Space> {
        self.files.space()
    }

    fn ledger(&self) -> Arc<Ledger> {
        self.files.ledger()
    }
}
