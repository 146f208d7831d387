//! A directory of the operating system.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use rustix::fs::{Advice, CWD, FallocateFlags, OFlags, RenameFlags, StatVfs};
use rustix::io::{Errno, ReadWriteFlags};

use crate::ledger::is_spare;
use crate::mounts::{check_host_has, depth_below, folders_beside, is_mount_point, site_of};
use crate::numbers::{self, Counted};
use crate::pending::watch;
use crate::{
    Access, AlignedBuffer, BLOCK_BYTES, Disk, File, Job, Ledger, Queue, REPLACED, Space, Stat,
    Threads,
};

const FOREGROUND_THREADS: usize = 16;
const BACKGROUND_THREADS: usize = 8;
const ZEROES_AT_ONCE: usize = 1 << 20;
/// About a tenth of a busy core: clients go first, but a sweep never starves.
const BACKGROUND_NICENESS: i32 = 10;

/// By the number of the disk, and by device.
static LEDGERS: parking_lot::Mutex<BTreeMap<(u8, u64), Arc<Ledger>>> =
    parking_lot::Mutex::new(BTreeMap::new());

pub struct RealDisk {
    dir: PathBuf,
    writable: bool,
    pools: Arc<Pools>,
    /// Of this folder, and of those above and below it.
    pins: Vec<Arc<Pin>>,
    ledger: OnceLock<Arc<Ledger>>,
}

/// An open directory, and the path that must go on leading to it.
pub struct Pin {
    path: PathBuf,
    handle: parking_lot::RwLock<fs::File>,
    outlasts_deletion: bool,
}

impl Pin {
    pub fn new(path: &Path) -> io::Result<Self> {
        let handle = fs::File::open(path)?.into();
        Ok(Self { path: path.to_owned(), handle, outlasts_deletion: false })
    }

    /// The folder may go, and an empty one that is no mount may take its place. That is nobody's.
    #[must_use]
    pub fn outlasting_deletion(self) -> Self {
        Self { outlasts_deletion: true, ..self }
    }

    fn follows_to_empty_folder(&self) -> bool {
        let mut handle = self.handle.write();
        let Ok(now) = fs::File::open(&self.path) else { return false };
        // Another thread may have followed, and filled the folder since.
        let is_followed = handle.metadata().map(identity).ok() == now.metadata().map(identity).ok();
        let is_empty = fs::read_dir(&self.path).is_ok_and(|mut files| files.next().is_none());
        let is_mount = self.path.parent().is_some_and(|dir| is_mount_in(dir, &self.path));
        let follows = is_followed || is_empty && !is_mount;
        if follows {
            *handle = now;
        }
        follows
    }

    /// One for each folder in `dir` that is a mount, or a link to another device.
    pub fn of_mounts_in(dir: &Path) -> io::Result<Vec<Self>> {
        let mut pins = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if is_mount_in(dir, &path) {
                // One that the node may not open is none of its own.
                pins.extend(Self::new(&path).ok());
            }
        }
        Ok(pins)
    }

    /// The error, if the path is known to lead elsewhere or nowhere.
    pub fn check(&self) -> io::Result<()> {
        let has_lost_name = has_lost_name(&self.handle.read(), &self.path);
        let is_excused =
            || matches!(self.path.try_exists(), Ok(false)) || self.follows_to_empty_folder();
        if !has_lost_name || self.outlasts_deletion && is_excused() {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "{} was unmounted, moved or replaced while the node ran; put it back, and start the node if it has ended",
            self.path.display()
        )))
    }

    /// The same, and also if the host has unmounted the folder. It reads the table of mounts.
    pub fn check_with_mounts(&self) -> io::Result<()> {
        self.check().and_then(|()| check_host_has(&self.path))
    }
}

/// Whether `path` is known to lead elsewhere or nowhere. On a disk that fails, nothing is known.
fn has_lost_name(file: &fs::File, path: &Path) -> bool {
    match fs::metadata(path) {
        Ok(named) => file.metadata().is_ok_and(|open| identity(open) != identity(named)),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

fn space_in(stat: &StatVfs) -> Space {
    Space { total_bytes: stat.f_blocks * stat.f_frsize, free_bytes: stat.f_bavail * stat.f_frsize }
}

fn identity(stat: fs::Metadata) -> (u64, u64) {
    (stat.dev(), stat.ino())
}

fn is_mount_in(dir: &Path, path: &Path) -> bool {
    let (Ok(outer), Ok(inner)) = (fs::metadata(dir), fs::metadata(path)) else { return false };
    inner.is_dir() && (inner.dev() != outer.dev() || is_mount_point(path))
}

struct Pools {
    disk: u8,
    reads: Threads,
    writes: Threads,
    background: Threads,
    bulk_reads: Threads,
    bulk_writes: Threads,
}

fn lower_priority() {
    // On Linux this applies to the calling thread alone.
    rustix::process::nice(BACKGROUND_NICENESS).ok();
}

impl RealDisk {
    /// Creates `dir` if need be.
    pub fn new(dir: &Path) -> io::Result<Self> {
        crate::create_dir(dir)?;
        Self::with_access(dir, true)
    }

    /// From now on nothing is read from or written to a directory that takes the place of the pinned one.
    #[must_use]
    pub fn within(mut self, pin: Arc<Pin>) -> Self {
        self.pins.push(pin);
        self
    }

    pub fn read_only(dir: &Path) -> io::Result<Self> {
        Self::with_access(dir, false)
    }

    fn with_access(dir: &Path, writable: bool) -> io::Result<Self> {
        let pools = Pools {
            disk: numbers::current(),
            reads: Threads::new("disk-read", FOREGROUND_THREADS, || ())?,
            writes: Threads::new("disk-write", FOREGROUND_THREADS, || ())?,
            background: Threads::new("background", BACKGROUND_THREADS, lower_priority)?,
            bulk_reads: Threads::new("bulk-read", 1, || ())?,
            bulk_writes: Threads::new("bulk-write", 1, || ())?,
        };
        let (pins, ledger) = Default::default();
        Ok(Self { dir: dir.to_owned(), writable, pools: Arc::new(pools), pins, ledger })
    }

    fn as_full(&self, error: io::Error) -> io::Error {
        self.ledger().as_full(error, || Ok(space_in(&rustix::fs::statvfs(&self.dir)?)))
    }

    /// Makes a file or a folder, with one of the ballast's inodes if the volume has none left.
    fn with_inode<T>(&self, make: impl Fn() -> io::Result<T>) -> io::Result<T> {
        loop {
            match make() {
                Err(error)
                    if error.kind() == io::ErrorKind::StorageFull
                        && self.free_inodes().is_ok_and(|free| free == Some(0))
                        && self.ledger().release_inode() => {}
                made => return made,
            }
        }
    }

    fn dir(&self) -> io::Result<&Path> {
        let mut above = self.pins.iter().filter(|pin| self.dir.starts_with(&pin.path));
        above.try_for_each(|pin| pin.check()).map(|()| &*self.dir)
    }

    /// Makes a call that names a file in this folder. Like any other, it may hang.
    fn call_on<T>(
        &self,
        kind: &'static str,
        name: &str,
        call: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = self.dir.join(name);
        watch(kind, &*path, || self.dir().and_then(|_| call(&path)))
    }

    /// A link to a folder counts as a folder, since an operator may keep one on another device.
    fn entries(&self, folders: bool) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        let mut entries = self.call_on("listing", "", |dir| fs::read_dir(dir))?;
        // A whole listing may rightly take long.
        while let Some(entry) = watch("listing", &*self.dir, || entries.next()) {
            let entry = entry?;
            let kind = entry.file_type()?;
            if folders == (kind.is_dir() || (kind.is_symlink() && entry.path().is_dir())) {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn open_file(&self, name: &str, access: Access, create: bool) -> io::Result<Arc<dyn File>> {
        let flags = if access == Access::Direct { OFlags::DIRECT } else { OFlags::empty() };
        let mut options = OpenOptions::new();
        options
            .read(true)
            .write(self.writable)
            .create_new(create)
            .mode(0o600)
            .custom_flags(flags.bits() as i32);
        let kind = if create { "creation" } else { "lookup" };
        let file = self.with_inode(|| self.call_on(kind, name, |path| options.open(path)));
        let file = file.map_err(|error| self.as_full(error))?;
        if access == Access::Cached {
            // Neighbouring records are unrelated, so reading ahead only wastes the disk.
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
        }
        Ok(Arc::new(RealFile {
            file,
            path: Some(self.dir.join(name)),
            access,
            ledger: self.ledger(),
        }))
    }

    /// For a file that is only read, or that has been removed on purpose.
    fn nameless(&self, file: fs::File) -> Arc<dyn File> {
        Arc::new(RealFile { file, path: None, access: Access::Cached, ledger: self.ledger() })
    }
}

impl Disk for RealDisk {
    fn spawn(&self, queue: Queue, job: Job) {
        let threads = match queue {
            Queue::Reads => &self.pools.reads,
            Queue::Writes => &self.pools.writes,
            Queue::Background => &self.pools.background,
            Queue::BulkReads => &self.pools.bulk_reads,
            Queue::BulkWrites => &self.pools.bulk_writes,
        };
        let counted = Counted::on_disk(self.pools.disk);
        threads.handle().spawn_blocking(move || {
            job();
            drop(counted);
        });
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, true)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_file(name, access, false)
    }

    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        // Or a named pipe would never open.
        let flags = OFlags::NONBLOCK.bits() as i32;
        let open = |path: &Path| OpenOptions::new().read(true).custom_flags(flags).open(path);
        Ok(self.nameless(self.call_on("lookup", name, open)?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match self.call_on("removal", name, |path| fs::remove_file(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn remove_open(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        let file =
            self.call_on("lookup", name, |path| OpenOptions::new().write(true).open(path)).ok();
        self.remove(name)?;
        let file = file.filter(|file| file.metadata().is_ok_and(|stat| stat.nlink() == 0));
        Ok(file.map(|file| self.nameless(file)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let renamed = self.call_on("rename", from, |from| fs::rename(from, self.dir.join(to)));
        renamed.map_err(|error| self.as_full(error))
    }

    fn exchange(&self, from: &str, to: &str) -> io::Result<()> {
        let exchanged = self.call_on("rename", from, |from| {
            let to = self.dir.join(to);
            match rustix::fs::renameat_with(CWD, from, CWD, &to, RenameFlags::EXCHANGE) {
                Err(Errno::INVAL | Errno::NOSYS | Errno::NOENT) => fs::rename(from, to),
                exchanged => Ok(exchanged?),
            }
        });
        exchanged.map_err(|error| self.as_full(error))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = self.entries(false)?;
        names.retain(|name| !is_spare(name));
        Ok(names)
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        self.entries(true)
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let dir = self.dir()?.join(name);
        if self.writable {
            match self.with_inode(|| watch("creation", &*dir, || fs::create_dir(&dir))) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                other => other.map_err(|error| self.as_full(error))?,
            }
            // Even if it was there: the process that made it may have crashed before this.
            self.sync_dir()?;
        }
        Ok(Arc::new(Self {
            dir,
            writable: self.writable,
            pools: self.pools.clone(),
            pins: self.pins.clone(),
            ledger: OnceLock::new(),
        }))
    }

    fn remove_tree(&self, name: &str) -> io::Result<()> {
        match self.call_on("removal", name, |path| fs::remove_dir_all(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn path(&self) -> &Path {
        &self.dir
    }

    fn sync_dir(&self) -> io::Result<()> {
        crate::sync_dir(self.dir()?)
    }

    fn space(&self) -> io::Result<Space> {
        let stat = self.call_on("lookup", "", |dir| Ok(rustix::fs::statvfs(dir)?))?;
        Ok(self.ledger().within_quota(space_in(&stat)))
    }

    fn ledger(&self) -> Arc<Ledger> {
        let find = || {
            let device = (self.pools.disk, fs::metadata(&self.dir).ok()?.dev());
            Some(self.ledger.get_or_init(|| LEDGERS.lock().entry(device).or_default().clone()))
        };
        // A folder that cannot be found takes no writes, so there is nothing to account for.
        self.ledger.get().or_else(find).cloned().unwrap_or_default()
    }

    fn overwrites_in_place(&self, name: &str) -> io::Result<bool> {
        self.call_on("lookup", name, crate::overwrites_in_place)
    }

    fn free_inodes(&self) -> io::Result<Option<u64>> {
        let stat = self.call_on("lookup", "", |dir| Ok(rustix::fs::statvfs(dir)?))?;
        Ok((stat.f_files > 0).then_some(stat.f_favail))
    }

    fn share_a_volume(&self, one: &str, other: &str) -> bool {
        let device = |name| fs::metadata(self.dir.join(name)).map(|stat| stat.dev()).ok();
        device(one).zip(device(other)).is_none_or(|(one, other)| one == other)
    }

    fn is_mount(&self, name: &str) -> bool {
        is_mount_in(&self.dir, &self.dir.join(name))
    }

    fn depth_of(&self, name: &str) -> Option<u32> {
        depth_below(&self.dir.join(name), 0).or_else(|| depth_below(&self.dir, 1))
    }

    fn site(&self) -> Option<u64> {
        site_of(&self.dir)
    }

    fn folders_beside(&self) -> Vec<Arc<dyn Disk>> {
        let to_read = |dir| {
            let (pools, (pins, ledger)) = (self.pools.clone(), Default::default());
            Arc::new(Self { dir, writable: false, pools, pins, ledger }) as _
        };
        folders_beside(&self.dir).into_iter().flatten().map(to_read).collect()
    }

    /// The id is its time of birth where there is one, since a copy on another volume may get the same inode.
    fn stat(&self, name: &str) -> Option<Stat> {
        let stat = fs::metadata(self.dir.join(name)).ok()?;
        let born = stat.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        let id = born.filter(|at| !at.is_zero()).map_or(stat.ino(), |at| at.as_nanos() as u64);
        Some(Stat { id, bytes: stat.len() })
    }
}

/// Makes the next read show what the disk has, or a sync can still give it. Linux goes on serving
/// pages that it failed to write, also to the next process, and no later sync writes them.
pub fn drop_cache(file: &fs::File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, Advice::DontNeed)?)
}

struct RealFile {
    file: fs::File,
    /// The name that must lead to it at each sync.
    path: Option<PathBuf>,
    access: Access,
    ledger: Arc<Ledger>,
}

impl RealFile {
    fn changed<T>(&self, outcome: Result<T, impl Into<io::Error>>) -> io::Result<T> {
        let measure = || Ok(space_in(&rustix::fs::fstatvfs(&self.file)?));
        outcome.map_err(|error| self.ledger.as_full(error.into(), measure))
    }

    fn fallocate(&self, flags: FallocateFlags, span: Range<u64>) -> Result<(), Errno> {
        let call = || rustix::fs::fallocate(&self.file, flags, span.start, span.end - span.start);
        watch("resizing", &self.file, call)
    }

    /// For a file system that cannot allocate. libc's way of doing this fails with direct I/O.
    fn grow_by_writing(&self, size: u64) -> io::Result<()> {
        let (before, block) = (self.size()?, BLOCK_BYTES as u64);
        let end = size.next_multiple_of(block);
        let zeroes = AlignedBuffer::new(ZEROES_AT_ONCE);
        for offset in (before.next_multiple_of(block)..end).step_by(ZEROES_AT_ONCE) {
            self.write_at(&zeroes[..ZEROES_AT_ONCE.min((end - offset) as usize)], offset)?;
        }
        self.truncate(size.max(before))
    }
}

impl File for RealFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            let read = || self.file.read_at(&mut buffer[filled..], offset + filled as u64);
            let read = watch("read", &self.file, read)?;
            filled += read;
            // A direct read ends inside a block only at the end of the file, and cannot go on there.
            if read == 0 || (self.access == Access::Direct && read % BLOCK_BYTES != 0) {
                break;
            }
        }
        Ok(filled)
    }

    fn read_if_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let wanted = buffer.len();
        let parts = &mut [IoSliceMut::new(buffer)];
        rustix::io::preadv2(&self.file, parts, offset, ReadWriteFlags::NOWAIT) == Ok(wanted)
    }

    fn write_parts_at(&self, mut parts: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
        IoSlice::advance_slices(&mut parts, 0);
        while !parts.is_empty() {
            let write = || rustix::io::pwritev(&self.file, parts, offset);
            let written = self.changed(watch("write", &self.file, write))?;
            if written == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            offset += written as u64;
            IoSlice::advance_slices(&mut parts, written);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.changed(watch("sync", &self.file, || self.file.sync_data()))?;
        let is_lost = |path: &&Path| watch("lookup", *path, || has_lost_name(&self.file, path));
        let Some(path) = self.path.as_deref().filter(is_lost) else { return Ok(()) };
        let what = format!("{} was deleted, moved or replaced while in use", path.display());
        Err(io::Error::new(REPLACED, what))
    }

    fn drop_cache(&self) -> io::Result<()> {
        drop_cache(&self.file)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.changed(watch("resizing", &self.file, || self.file.set_len(size)))
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        match self.fallocate(FallocateFlags::empty(), 0..size) {
            Err(Errno::OPNOTSUPP) => self.grow_by_writing(size),
            allocated => self.changed(allocated),
        }
    }

    fn preallocate(&self, span: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::KEEP_SIZE;
        match self.fallocate(flags, span) {
            Err(Errno::OPNOTSUPP) => Ok(()),
            allocated => self.changed(allocated),
        }
    }

    fn punch_hole(&self, span: Range<u64>) -> io::Result<()> {
        if self.file.metadata()?.nlink() > 1 {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        self.changed(self.fallocate(flags, span))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growing_by_writing_keeps_what_a_file_has_and_takes_the_space() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("a");
        fs::write(&path, b"abc").unwrap();
        let mut options = OpenOptions::new();
        let file = options.write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(&path);
        let file = RealFile {
            file: file.unwrap(),
            path: None,
            access: Access::Direct,
            ledger: Arc::default(),
        };
        for (asked, size) in [(2, 3), (5, 5), (3_000_001, 3_000_001), (10_000, 3_000_001)] {
            file.grow_by_writing(asked).unwrap();
            let mut expected = b"abc".to_vec();
            expected.resize(size, 0);
            assert!(fs::read(&path).unwrap() == expected, "{asked}");
            assert!(fs::metadata(&path).unwrap().blocks() * 512 >= size as u64);
        }
    }

    #[test]
    fn a_removed_file_is_handed_out_only_if_it_has_no_other_name() {
        let dir = tempfile::tempdir().unwrap();
        let disk = RealDisk::new(dir.path()).unwrap();
        disk.create("a", Access::Cached).unwrap();
        fs::hard_link(dir.path().join("a"), dir.path().join("b")).unwrap();
        let handed_out = ["a", "b", "b"].map(|name| disk.remove_open(name).unwrap().is_some());
        assert_eq!((handed_out, disk.list().unwrap().len()), ([false, true, false], 0));
    }

    #[test]
    fn a_sync_succeeds_only_while_the_name_leads_to_the_file() {
        let slips: [fn(&Path, &Path) -> io::Result<()>; 4] = [
            |file, other| fs::copy(file, other).and_then(|_| fs::rename(other, file)),
            |file, other| fs::rename(file, other).and_then(|()| fs::copy(other, file).map(drop)),
            |file, other| fs::rename(file, other),
            |file, _| fs::remove_file(file),
        ];
        for (slip, access) in
            slips.into_iter().flat_map(|it| [(it, Access::Cached), (it, Access::Direct)])
        {
            let dir = tempfile::tempdir().unwrap();
            let file = RealDisk::new(dir.path()).unwrap().create("a", access).unwrap();
            let write =
                || file.write_at(&AlignedBuffer::new(BLOCK_BYTES), 0).and_then(|()| file.sync());
            fs::hard_link(dir.path().join("a"), dir.path().join("link")).unwrap();
            write().unwrap();
            slip(&dir.path().join("a"), &dir.path().join("b")).unwrap();
            assert_eq!(write().unwrap_err().kind(), REPLACED);
        }
    }

    #[test]
    fn nothing_is_written_to_a_directory_that_has_taken_the_place_of_a_pinned_one() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data");
        let disk = RealDisk::new(&path).unwrap().within(Arc::new(Pin::new(&path).unwrap()));
        let (disk, inner): (&dyn Disk, _) = (&disk, disk.folder("inner").unwrap());
        fs::rename(&path, dir.path().join("unmounted")).unwrap();
        fs::create_dir_all(path.join("inner")).unwrap();
        for disk in [disk, &*inner] {
            assert!(disk.replace_file("a", b"a").is_err() && disk.folder("b").is_err());
            assert!(disk.list().is_err() && disk.read_file("a").is_err(), "it seems empty");
        }
        fs::remove_dir(path.join("inner")).and_then(|()| fs::remove_dir(&path)).unwrap();
    }

    #[tokio::test]
    async fn direct_reads_see_cached_writes_up_to_an_unaligned_end() {
        let dir = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(dir.path()).unwrap());
        let file = disk.create("a", Access::Cached).unwrap();
        // More parts than one system call takes.
        let mut parts = vec![IoSlice::new(b"abc"); 3000];
        file.write_parts_at(&mut parts, 0).unwrap();
        let direct = disk.open("a", Access::Direct).unwrap();
        let read = disk.run(Queue::Background, move || {
            let mut buffer = AlignedBuffer::new(20_000);
            let len = direct.read_at(&mut buffer, 0).unwrap();
            buffer[..len].to_vec()
        });
        assert_eq!(read.await, b"abc".repeat(3000));
    }
}
