//! A folder of files and further folders, and the threads that may block on them.

use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::oneshot;

use crate::{Format, Ledger};

/// The subfolder that holds whatever its parent has set aside.
pub const SET_ASIDE: &str = "set-aside";
/// Ends the name of a folder that is being removed.
const REMOVING: &str = ".removing";

/// The kind of error for a file that another program has deleted, renamed or replaced while it was open.
pub const REPLACED: io::ErrorKind = io::ErrorKind::StaleNetworkFileHandle;

/// Direct I/O needs buffers, offsets and lengths that are multiples of this.
pub const BLOCK_BYTES: usize = 4096;

/// Which threads run a job. Each has its own, so a read never queues behind a sync or a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    Reads,
    Writes,
    /// Low-priority threads, for the computing of sweeps, compaction, scrubs and repair (rule 12).
    Background,
    /// One thread for their large reads, so that a client waits behind one at most. It has the usual
    /// priority, or the disk would stand idle whenever the cores are busy.
    BulkReads,
    /// Likewise for their writes and unlinks. Apart, as many disks serve and cap the two apart.
    BulkWrites,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Cached,
    /// Bypasses the page cache; see [`BLOCK_BYTES`].
    Direct,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

impl Space {
    /// New copies leave this much free, for sweeps, logs and metadata.
    pub fn headroom_bytes(self) -> u64 {
        (self.total_bytes / 16).min(256 << 20)
    }
}

pub type Job = Box<dyn FnOnce() + Send>;

/// Every method but `spawn` and `path` may block, so call them from a job.
pub trait Disk: Send + Sync + 'static {
    fn spawn(&self, queue: Queue, job: Job);
    /// Fails if the name is taken. Names are durable only after `sync_dir`.
    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>>;
    /// For a file that may be a stranger's, so it asks for no right to write.
    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name, Access::Cached)
    }
    /// A file that is already gone is no error.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The same, but may return the file, if it has no other name. Its blocks are then freed as it is
    /// cut short, or else all at once as it is closed.
    fn remove_open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        self.remove(name).map(|()| None)
    }
    /// Moves a file or a folder. Either name may be a path below this folder.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// The same for a file, but one that has the name `to` takes the name `from`, if the file system can.
    fn exchange(&self, from: &str, to: &str) -> io::Result<()> {
        self.rename(from, to)
    }
    /// The files, in order of name.
    fn list(&self) -> io::Result<Vec<String>>;
    /// The folders, in order of name, even those that `folders` leaves out.
    fn list_folders(&self) -> io::Result<Vec<String>>;
    /// A subfolder, with the same threads and space. It is created durably if it is absent, unless
    /// the disk is only for reading.
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>>;
    /// Removes a folder piece by piece, so a crash may leave any part. See `remove_folder`.
    fn remove_tree(&self, name: &str) -> io::Result<()>;
    /// Where the folder is, for messages and for libraries that open files themselves.
    fn path(&self) -> &Path;
    #[track_caller]
    fn sync_dir(&self) -> io::Result<()>;
    /// Writers go by `balance`, which also knows what is set aside.
    fn space(&self) -> io::Result<Space>;
    /// The same for every folder on a volume.
    fn ledger(&self) -> Arc<Ledger>;
    /// How many more files fit. `None` if only their bytes count.
    fn free_inodes(&self) -> io::Result<Option<u64>> {
        Ok(None)
    }
    /// Whether an overwrite is known to leave no old bytes of this file, or with no name, of any here.
    fn overwrites_in_place(&self, _name: &str) -> io::Result<bool> {
        Ok(true)
    }
    /// Of two subfolders. False only if they are known to be on different devices.
    fn share_a_volume(&self, _one: &str, _other: &str) -> bool {
        true
    }
    /// Whether a subfolder is known to be a mount, or a link to another device.
    fn is_mount(&self, _name: &str) -> bool {
        false
    }
    /// How deep a subfolder lies, which need not exist yet. A bare mount point lies deeper than the
    /// volume that belongs on it. The upper 16 bits count folders from the nearest mount point. The
    /// lower count from the top of the file system, which shows a mount that a container's host missed.
    fn depth_of(&self, _name: &str) -> Option<u32> {
        None
    }
    /// A number for this path on this file system. It stays if the folder is emptied or made again.
    fn site(&self) -> Option<u64> {
        None
    }

    /// The folders that an earlier one at this path may have been renamed to. They are only for reading.
    fn folders_beside(&self) -> Vec<Arc<dyn Disk>> {
        Vec::new()
    }

    /// `None` if that is not known.
    fn stat(&self, _name: &str) -> Option<Stat> {
        None
    }
    fn file_id(&self, name: &str) -> Option<u64> {
        self.stat(name).map(|stat| stat.id)
    }
}

#[derive(Clone, Copy)]
pub struct Stat {
    /// A number that a file keeps for life, and that a copy of it lacks unless the whole device was
    /// copied.
    pub id: u64,
    pub bytes: u64,
}

pub trait File: Send + Sync {
    /// Fills the buffer, unless the file ends first. Returns the bytes read.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Fills the buffer if the page cache has it all. Never blocks.
    fn read_if_cached(&self, buffer: &mut [u8], offset: u64) -> bool;
    fn write_parts_at(&self, parts: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;
    /// After a failure, whatever was written since the last success may be lost for good.
    ///
    /// Once the bytes are synced, it fails with [`REPLACED`] if the name under which the file was opened
    /// no longer leads to it, since no later start would read these bytes.
    #[track_caller]
    fn sync(&self) -> io::Result<()>;
    /// See [`crate::drop_cache`].
    fn drop_cache(&self) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Grows the file to `size` with zeroes, taking the space now.
    fn allocate(&self, size: u64) -> io::Result<()>;
    /// Takes the space for later writes to `span`, and keeps the size. A truncation gives it back.
    /// It does nothing on a file system that cannot.
    fn preallocate(&self, span: Range<u64>) -> io::Result<()>;
    /// Frees whole blocks inside the file, which then read as zeroes. `Unsupported` if the file
    /// system cannot, or if the file has another name.
    fn punch_hole(&self, span: Range<u64>) -> io::Result<()>;

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_parts_at(&mut [IoSlice::new(bytes)], offset)
    }
}

impl dyn Disk {
    /// Starts `job` at once. It runs to its end even if the future is dropped.
    pub fn run<T, F>(&self, queue: Queue, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.spawn(queue, Box::new(move || drop(done.send(job()))));
        async move { result.await.expect("a disk job panicked") }
    }

    /// Makes an error say which file or folder it is about. That keeps its kind, but not its number.
    pub fn naming(&self, name: &str) -> impl Fn(io::Error) -> io::Error {
        move |error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path().join(name).display()))
        }
    }

    /// `None` if there is no such file.
    pub fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        let len = file.read_at(&mut bytes, 0)?;
        bytes.truncate(len);
        Ok(Some(bytes))
    }

    /// After a crash the file holds the old bytes or the new.
    pub fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_file_with(name, |file| file.write_at(bytes, 0))
    }

    /// The same, with whatever `write` puts in an empty file.
    pub fn replace_file_with<T>(
        &self,
        name: &str,
        write: impl FnOnce(&Arc<dyn File>) -> io::Result<T>,
    ) -> io::Result<T> {
        self.replace_file_by(name, write, Self::rename)
    }

    /// The same, but the old file may be left as the draft, so that no crash frees its blocks unerased.
    pub fn exchange_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_file_by(name, |file| file.write_at(bytes, 0), Self::exchange)
    }

    fn replace_file_by<T>(
        &self,
        name: &str,
        write: impl FnOnce(&Arc<dyn File>) -> io::Result<T>,
        put_in_place: fn(&Self, &str, &str) -> io::Result<()>,
    ) -> io::Result<T> {
        let draft = format!("{name}.draft");
        self.remove(&draft)?;
        let file = self.create(&draft, Access::Cached)?;
        let written = write(&file)?;
        file.sync()?;
        put_in_place(self, &draft, name)?;
        self.sync_dir()?;
        Ok(written)
    }

    /// `None` if there is no such file; `InvalidData` if it is damaged.
    pub fn load<T: Format>(&self, name: &str) -> io::Result<Option<T>> {
        let bytes = self.read_file(name).map_err(self.naming(name))?;
        Ok(bytes.map(|bytes| T::decode(&bytes)).transpose()?)
    }

    /// After a crash the file holds the old value or the new.
    pub fn save(&self, name: &str, value: &impl Format) -> io::Result<()> {
        self.replace_file(name, &value.encode())
    }

    /// The folders in use, in order of name.
    pub fn folders(&self) -> io::Result<Vec<String>> {
        let mut names = self.list_folders()?;
        names.retain(|name| name != SET_ASIDE && !name.ends_with(REMOVING));
        Ok(names)
    }

    /// After a crash the folder is whole or gone. One that is already gone is no error.
    pub fn remove_folder(&self, name: &str) -> io::Result<()> {
        let doomed = format!("{name}{REMOVING}");
        self.remove_tree(&doomed)?;
        match self.rename(name, &doomed) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            other => other?,
        }
        self.sync_dir()?;
        self.finish_removals()
    }

    /// Of the folders whose removal a crash has cut short.
    pub fn finish_removals(&self) -> io::Result<()> {
        let names = self.list_folders()?;
        names
            .iter()
            .filter(|name| name.ends_with(REMOVING))
            .try_for_each(|n| self.remove_tree(n))?;
        self.sync_dir()
    }

    /// Moves a file or folder durably into [`SET_ASIDE`], as `NAME.N`. It never replaces anything.
    pub fn set_aside(&self, name: &str) -> io::Result<()> {
        let aside = self.folder(SET_ASIDE)?;
        let taken = self.list_aside()?;
        let numbers = taken.iter().filter_map(|name| name.rsplit_once('.')?.1.parse::<u64>().ok());
        let kept = format!("{name}.{}", numbers.max().unwrap_or(0) + 1);
        self.rename(name, &format!("{SET_ASIDE}/{kept}"))?;
        let (from, to) = (self.path().join(name), aside.path().join(kept));
        tracing::warn!(from = %from.display(), to = %to.display(), "set aside");
        [&*aside, self].iter().try_for_each(|folder| folder.sync_dir())
    }

    /// The names of the files and folders in [`SET_ASIDE`].
    pub fn list_aside(&self) -> io::Result<Vec<String>> {
        if !self.list_folders()?.iter().any(|name| name == SET_ASIDE) {
            return Ok(Vec::new());
        }
        let aside = self.folder(SET_ASIDE)?;
        Ok([aside.list()?, aside.list_folders()?].concat())
    }
}
