//! A disk in memory whose writes take their machine's time.

use std::io;
use std::path::Path;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Job, Ledger, Queue, Space};

use crate::machines::Machines;

#[derive(Clone)]
pub struct TimedDisk {
    pub files: Arc<dyn Disk>,
    pub machines: Machines,
    pub node: usize,
}

impl Disk for TimedDisk {
    fn spawn(&self, queue: Queue, job: Job) {
        self.machines.run_disk_job(self.node, queue, job);
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(Self { files: self.files.folder(name)?, ..self.clone() }))
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.files.create(name, access)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.files.open(name, access)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)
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

    fn remove_tree(&self, name: &str) -> io::Result<()> {
        self.files.remove_tree(name)
    }

    fn path(&self) -> &Path {
        self.files.path()
    }

    fn sync_dir(&self) -> io::Result<()> {
        self.files.sync_dir()
    }

    fn ledger(&self) -> Arc<Ledger> {
        self.files.ledger()
    }

    fn space(&self) -> io::Result<Space> {
        self.files.space()
    }
}
