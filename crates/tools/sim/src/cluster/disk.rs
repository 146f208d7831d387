//! A node's disk: jobs take time and overtake each other, and the oracle sees each new segment.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Access, Disk, File, Job, MemoryDisk, Queue, Space};
use keyfall_store::SegmentName;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Cluster, Crash, Node};
use crate::random_ms;

/// Makes segments of 32 KiB, so that a few writes seal one.
pub const CAPACITY_BYTES: u64 = 2 << 20;
pub const LONGEST_STALL: Duration = Duration::from_secs(5);

/// All that a node keeps across a restart.
#[derive(Clone)]
pub struct Drive {
    pub files: MemoryDisk,
    /// The member's files.
    pub mark: MemoryDisk,
}

impl Default for Drive {
    fn default() -> Self {
        Self { files: MemoryDisk::new(CAPACITY_BYTES), mark: MemoryDisk::new(CAPACITY_BYTES) }
    }
}

impl Drive {
    #[must_use]
    pub fn image(&self) -> Self {
        Self { files: self.files.image(), mark: self.mark.image() }
    }
}

/// One process's handle on its node's drive. It fails for good once the process has crashed.
#[derive(Clone)]
pub(super) struct Mounted {
    cluster: Arc<Cluster>,
    node: Arc<Node>,
    files: MemoryDisk,
    life: u64,
    running_job: Arc<Mutex<Queue>>,
}

impl Mounted {
    pub fn new(cluster: &Arc<Cluster>, node: &Arc<Node>) -> Self {
        let (files, life) = (node.drive.lock().files.clone(), node.life());
        let running_job = Arc::new(Mutex::new(Queue::Reads));
        Self { cluster: cluster.clone(), node: node.clone(), files, life, running_job }
    }

    async fn wait_for_turn(&self) {
        let slowest_ms = *self.node.slowest_job_ms.lock();
        sleep(random_ms(0..=slowest_ms)).await;
        let stalled_until = *self.node.stalled_until.lock();
        if stalled_until > Instant::now() {
            sleep_until(stalled_until + random_ms(0..=slowest_ms)).await;
        }
    }
}

impl Disk for Mounted {
    fn spawn(&self, queue: Queue, job: Job) {
        let this = self.clone();
        tokio::spawn(async move {
            this.wait_for_turn().await;
            *this.running_job.lock() = queue;
            job();
            if this.node.life() == this.life && this.files.has_stopped() {
                this.node.crash(&this.cluster, Crash::random());
            }
        });
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let file = self.files.create(name, access)?;
        if let Some(segment) = SegmentName::parse(name) {
            let is_rewrite = *self.running_job.lock() == Queue::Background;
            self.cluster.fences.check_new_segment(self.node.id, segment, is_rewrite);
        }
        Ok(file)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.files.open(name, access)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)?;
        if SegmentName::parse(name).is_some() {
            self.cluster.trace.note("unlink", (self.node.id, name));
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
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

    fn path(&self) -> &std::path::Path {
        self.files.path()
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.files.sync_dir()
    }

    fn space(&self) -> io::Result<Space> {
        self.files.space()
    }
}
