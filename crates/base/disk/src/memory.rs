//! A disk for tests and simulation. Jobs run inline, and faults follow a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::panic::Location;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use crate::{Access, BLOCK_BYTES, Disk, File, Job, Ledger, Queue, Space};

/// The unit in which a write tears.
const SECTOR_BYTES: usize = 512;
/// The inode of the top folder.
const TOP: u64 = 0;

/// `tests/sync-removal` sets this to the `FILE:LINE:COLUMN` of one sync, which then does nothing.
static REMOVED_SYNC: LazyLock<Option<String>> =
    LazyLock::new(|| std::env::var("KEYFALL_REMOVED_SYNC").ok());

/// Whether the caller is that sync.
#[track_caller]
pub fn is_removed() -> bool {
    let caller = Location::caller();
    REMOVED_SYNC.as_ref().is_some_and(|site| *site == caller.to_string())
}

/// One process's handle on a folder. A crash makes a new handle, and the old ones fail for good.
/// A crash takes the whole disk. Failures and a capacity hold for the handle's folder and all below.
#[derive(Clone)]
pub struct MemoryDisk {
    medium: Arc<Mutex<Medium>>,
    life: u64,
    path: PathBuf,
}

#[derive(Default)]
struct Medium {
    life: u64,
    capacity_bytes: BTreeMap<PathBuf, u64>,
    quota_bytes: Option<u64>,
    /// Each folder that has a capacity is a volume. They go with the process.
    ledgers: BTreeMap<PathBuf, Arc<Ledger>>,
    contents: Contents,
    next_inode: u64,
    open_files: usize,
    changes_left: Option<u64>,
    failing_syncs: Failures,
    failing_reads: Failures,
    /// By file.
    failed_reads: BTreeMap<PathBuf, u64>,
    reads: u64,
    held_jobs: Option<Vec<Job>>,
    refuses_holes: bool,
    preallocates: bool,
}

/// How many more calls fail, by folder.
#[derive(Default)]
struct Failures(BTreeMap<PathBuf, u32>);

impl Failures {
    fn take(&mut self, path: &Path) -> io::Result<()> {
        let mut pending = self.0.iter_mut().filter(|(_, left)| **left > 0);
        let Some((_, left)) = pending.find(|(folder, _)| path.starts_with(folder)) else {
            return Ok(());
        };
        *left -= 1;
        Err(Errno::IO.into())
    }
}

/// A folder's inode, and a name in that folder.
type Name = (u64, String);
type Names = BTreeMap<Name, u64>;

#[derive(Clone, Default)]
struct Contents {
    /// Files alone. A name that leads to no inode here is a folder's.
    inodes: BTreeMap<u64, Inode>,
    names: Names,
    synced_names: Names,
    /// Each is atomic, and may outlast a power cut without those before it.
    unsynced_renames: Vec<Rename>,
}

/// Creation has no `from`, and removal no `to`.
#[derive(Clone)]
struct Rename {
    inode: u64,
    from: Option<Name>,
    to: Option<Name>,
}

#[derive(Clone, Default)]
struct Inode {
    /// Shared with images, until either side writes.
    bytes: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    unsynced: Vec<Range<usize>>,
    /// A sync failed, so `bytes` has more than the disk will ever get.
    has_lost_writes: bool,
    bad_block: Option<BadBlock>,
    /// The offsets of blocks that take no space.
    holes: BTreeSet<usize>,
    /// The file takes space up to here, even if it ends earlier.
    preallocated_len: usize,
    handles: usize,
}

#[derive(Clone, Copy)]
struct BadBlock {
    errno: Errno,
    offset: usize,
    is_cached: bool,
}

impl Rename {
    fn is_in(&self, folder: u64) -> bool {
        self.from.iter().chain(&self.to).any(|name| name.0 == folder)
    }

    fn apply(&self, names: &mut Names) {
        if let Some(from) = self.from.as_ref().filter(|from| names.get(*from) == Some(&self.inode))
        {
            names.remove(from);
        }
        names.extend(self.to.clone().map(|to| (to, self.inode)));
    }
}

impl Inode {
    fn forget_lost_writes(&mut self) {
        if std::mem::take(&mut self.has_lost_writes) {
            let mut rest = self.clone();
            rest.persist(self.bytes.len(), || true);
            self.bytes = rest.synced;
        }
    }

    fn drop_cache(&mut self) {
        self.forget_lost_writes();
        self.bad_block.iter_mut().for_each(|bad| bad.is_cached = false);
    }

    fn bad_block_in(&self, range: Range<usize>) -> Option<BadBlock> {
        self.bad_block
            .filter(|bad| range.start < bad.offset + BLOCK_BYTES && bad.offset < range.end)
    }

    /// Makes a file of `len` bytes durable, with those unsynced sectors that `keeps` picks.
    fn persist(&mut self, len: usize, mut keeps: impl FnMut() -> bool) {
        if self.unsynced.is_empty() && self.synced.len() == len {
            return;
        }
        let synced = Arc::make_mut(&mut self.synced);
        synced.resize(len, 0);
        for range in std::mem::take(&mut self.unsynced) {
            let end = range.end.min(len).min(self.bytes.len());
            let mut start = range.start;
            while start < end {
                let sector = start..(start + 1).next_multiple_of(SECTOR_BYTES).min(end);
                start = sector.end;
                if keeps() {
                    synced[sector.clone()].copy_from_slice(&self.bytes[sector]);
                }
            }
        }
    }
}

impl Contents {
    fn entries(&self, folder: u64) -> impl Iterator<Item = (&String, u64)> {
        let entries = self.names.range((folder, String::new())..(folder + 1, String::new()));
        entries.map(|((_, name), inode)| (name, *inode))
    }

    /// Every file below `folder`, with its path from there.
    fn walk(&self, folder: u64, prefix: &str, visit: &mut impl FnMut(String, &Inode)) {
        for (name, inode) in self.entries(folder) {
            match self.inodes.get(&inode) {
                Some(file) => visit(format!("{prefix}{name}"), file),
                None => self.walk(inode, &format!("{prefix}{name}/"), visit),
            }
        }
    }

    fn used_bytes(&self, inode: u64) -> u64 {
        match self.inodes.get(&inode) {
            Some(file) => {
                let holes = file.holes.range(..file.bytes.len().saturating_sub(BLOCK_BYTES - 1));
                (file.bytes.len().max(file.preallocated_len) - holes.count() * BLOCK_BYTES) as u64
            }
            None => self.entries(inode).map(|(_, child)| self.used_bytes(child)).sum(),
        }
    }

    /// Frees the files that no process and no power cut can bring back.
    fn forget_nameless(&mut self) {
        let named = self.names.values().chain(self.synced_names.values()).copied();
        let kept: BTreeSet<_> =
            named.chain(self.unsynced_renames.iter().map(|r| r.inode)).collect();
        self.inodes.retain(|number, inode| inode.handles > 0 || kept.contains(number));
    }
}

impl Medium {
    fn inode_of(&self, path: &Path) -> io::Result<u64> {
        path.iter().try_fold(TOP, |folder, part| {
            let name = (folder, part.to_string_lossy().into_owned());
            self.contents.names.get(&name).copied().ok_or(io::ErrorKind::NotFound.into())
        })
    }

    fn name_of(&self, path: &Path) -> io::Result<Name> {
        let (folder, name) = path.parent().zip(path.file_name()).expect("a name is not empty");
        Ok((self.inode_of(folder)?, name.to_string_lossy().into_owned()))
    }

    fn is_file(&self, inode: u64) -> bool {
        self.contents.inodes.contains_key(&inode)
    }

    fn create(&mut self, path: &Path) -> io::Result<u64> {
        let name = self.name_of(path)?;
        if self.contents.names.contains_key(&name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        self.next_inode += 1;
        self.rename(self.next_inode, None, Some(name));
        Ok(self.next_inode)
    }

    fn remove_tree(&mut self, name: Name, inode: u64) {
        let inside: Vec<_> = self.contents.entries(inode).map(|(n, i)| (n.clone(), i)).collect();
        inside.into_iter().for_each(|(name, child)| self.remove_tree((inode, name), child));
        self.rename(inode, Some(name), None);
    }

    fn inode(&mut self, inode: u64) -> &mut Inode {
        self.contents.inodes.get_mut(&inode).expect("an open or named file has an inode")
    }

    fn rename(&mut self, inode: u64, from: Option<Name>, to: Option<Name>) {
        let rename = Rename { inode, from, to };
        rename.apply(&mut self.contents.names);
        self.contents.unsynced_renames.push(rename);
    }

    /// The least of the capacities that hold for `path`.
    fn space(&self, path: &Path) -> Space {
        let mut space = Space { total_bytes: u64::MAX, free_bytes: u64::MAX };
        for (folder, bytes) in self.capacity_bytes.iter().filter(|(f, _)| path.starts_with(f)) {
            let used = self.inode_of(folder).map_or(0, |inode| self.contents.used_bytes(inode));
            space.total_bytes = space.total_bytes.min(*bytes);
            space.free_bytes = space.free_bytes.min(bytes.saturating_sub(used));
        }
        space
    }

    fn ledger(&mut self, path: &Path) -> Arc<Ledger> {
        let volume = path.ancestors().find(|folder| self.capacity_bytes.contains_key(*folder));
        self.ledgers.entry(volume.unwrap_or(path).to_owned()).or_default().clone()
    }

    fn check_space(&mut self, path: &Path, inode: u64, len: usize) -> io::Result<()> {
        let inode = self.inode(inode);
        let more = len.saturating_sub(inode.bytes.len().max(inode.preallocated_len)) as u64;
        if more == 0 {
            return Ok(());
        }
        let space = self.space(path);
        if more > space.free_bytes {
            Err(io::ErrorKind::StorageFull.into())
        } else if self.quota_bytes.is_some_and(|most| self.contents.used_bytes(TOP) + more > most) {
            Err(self.ledger(path).as_full(Errno::DQUOT.into(), || Ok(space)))
        } else {
            Ok(())
        }
    }

    fn grow(&mut self, path: &Path, inode: u64, len: usize) -> io::Result<()> {
        if len > self.inode(inode).bytes.len() {
            self.check_space(path, inode, len)?;
            Arc::make_mut(&mut self.inode(inode).bytes).resize(len, 0);
        }
        Ok(())
    }
}

impl MemoryDisk {
    pub fn new(capacity_bytes: u64) -> Self {
        let capacity_bytes = [(PathBuf::new(), capacity_bytes)].into();
        let medium = Medium { capacity_bytes, ..Medium::default() };
        Self { medium: Arc::new(Mutex::new(medium)), life: 0, path: PathBuf::new() }
    }

    /// A handle on a folder below this one, which need not exist yet.
    #[must_use]
    pub fn at(&self, path: &str) -> Self {
        Self { path: self.path.join(path), ..self.clone() }
    }

    /// A handle on the top folder.
    #[must_use]
    pub fn top(&self) -> Self {
        Self { path: PathBuf::new(), ..self.clone() }
    }

    /// The process dies, and the page cache lives on. Returns the next process's handle.
    #[must_use]
    pub fn crash(&self) -> Self {
        let mut medium = self.medium.lock();
        medium.life += 1;
        medium.changes_left = None;
        medium.open_files = 0;
        medium.ledgers.clear();
        medium.contents.inodes.values_mut().for_each(|inode| inode.handles = 0);
        let next = Self { life: medium.life, ..self.clone() };
        drop(medium);
        self.release_jobs();
        next
    }

    /// A crash that keeps all that was synced, and a random share of the rest.
    #[must_use]
    pub fn power_loss(&self, seed: u64) -> Self {
        let next = self.crash();
        let mut rng = StdRng::seed_from_u64(seed);
        let share = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let contents = &mut self.medium.lock().contents;
        for rename in std::mem::take(&mut contents.unsynced_renames) {
            if rng.random_bool(0.5) {
                rename.apply(&mut contents.synced_names);
            }
        }
        contents.names = contents.synced_names.clone();
        for inode in contents.inodes.values_mut() {
            let (old, new) = (inode.synced.len(), inode.bytes.len());
            let between = rng.random_range(old.min(new)..=old.max(new));
            let len = [old, between, new, new][rng.random_range(0..4)];
            inode.persist(len, || rng.random_bool(share));
            inode.bytes = inode.synced.clone();
            inode.drop_cache();
        }
        next
    }

    /// A separate disk with what the worst power cut would leave of this one.
    #[must_use]
    pub fn synced_image(&self) -> Self {
        let image = self.image();
        let mut medium = image.medium.lock();
        let Contents { inodes, names, synced_names, unsynced_renames } = &mut medium.contents;
        unsynced_renames.clear();
        names.clone_from(synced_names);
        for inode in inodes.values_mut() {
            let synced = inode.synced.clone();
            *inode = Inode { bytes: synced.clone(), synced, ..Inode::default() };
        }
        drop(medium);
        image
    }

    /// A separate disk with the same contents, to come back to later as an old disk.
    #[must_use]
    pub fn image(&self) -> Self {
        let medium = self.medium.lock();
        let (capacity_bytes, next_inode) = (medium.capacity_bytes.clone(), medium.next_inode);
        let contents = medium.contents.clone();
        let copy = Medium { capacity_bytes, next_inode, contents, ..Medium::default() };
        Self { medium: Arc::new(Mutex::new(copy)), life: 0, path: self.path.clone() }.crash()
    }

    /// After this many more writes, syncs and changes of names, the process is as good as dead.
    pub fn stop_after(&self, changes: u64) {
        self.medium.lock().changes_left = Some(changes);
    }

    pub fn has_stopped(&self) -> bool {
        self.lock().is_err()
    }

    /// The next `count` syncs fail, and lose what they should have saved. The cache keeps it.
    pub fn fail_syncs(&self, count: u32) {
        self.medium.lock().failing_syncs.0.insert(self.path.clone(), count);
    }

    pub fn fail_reads(&self, failing: bool) {
        self.fail_next_reads(if failing { u32::MAX } else { 0 });
    }

    pub fn fail_next_reads(&self, count: u32) {
        self.medium.lock().failing_reads.0.insert(self.path.clone(), count);
    }

    /// How many reads the whole disk has served.
    pub fn reads(&self) -> u64 {
        self.medium.lock().reads
    }

    /// How many reads in this folder have failed.
    pub fn failed_reads(&self) -> u64 {
        let medium = self.medium.lock();
        let here = medium.failed_reads.iter().filter(|(file, _)| file.starts_with(&self.path));
        here.map(|(_, count)| count).sum()
    }

    /// Ends the failures of every folder, and what `stop_after` began.
    pub fn end_failures(&self) {
        let mut medium = self.medium.lock();
        (medium.failing_syncs, medium.failing_reads, medium.changes_left) = Default::default();
    }

    pub fn refuse_holes(&self) {
        self.medium.lock().refuses_holes = true;
    }

    /// As on XFS, a cached write that extends a file takes as much space again, until a truncation.
    pub fn preallocate(&self) {
        self.medium.lock().preallocates = true;
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.medium.lock().capacity_bytes.insert(self.path.clone(), capacity_bytes);
    }

    /// Limits the whole disk, though its free space does not show that.
    pub fn set_quota(&self, bytes: u64) {
        self.medium.lock().quota_bytes = Some(bytes);
    }

    /// Panics if there is no such byte.
    pub fn flip_bit(&self, name: &str, offset: usize, bit: u8) {
        let mut medium = self.medium.lock();
        let inode = medium.inode_of(&self.path.join(name)).expect("no such file");
        let inode = medium.inode(inode);
        Arc::make_mut(&mut inode.bytes)[offset] ^= 1 << bit;
        if let Some(byte) = Arc::make_mut(&mut inode.synced).get_mut(offset) {
            *byte ^= 1 << bit;
        }
    }

    /// The block at `offset` cannot be read until it is written again. For now the cache has it.
    pub fn spoil_block(&self, name: &str, offset: usize) {
        self.spoil_block_with(name, offset, Errno::NODATA);
    }

    /// Direct reads of it fail with `errno`.
    pub fn spoil_block_with(&self, name: &str, offset: usize, errno: Errno) {
        let mut medium = self.medium.lock();
        let inode = medium.inode_of(&self.path.join(name)).expect("no such file");
        let offset = offset - offset % BLOCK_BYTES;
        medium.inode(inode).bad_block = Some(BadBlock { offset, is_cached: true, errno });
    }

    /// Jobs wait, as on a slow disk, until `release_jobs`.
    pub fn hold_jobs(&self) {
        self.medium.lock().held_jobs.get_or_insert_default();
    }

    /// Runs the jobs that wait now, and goes on holding later ones. Returns how many ran.
    pub fn run_held_jobs(&self) -> usize {
        let jobs = self.medium.lock().held_jobs.as_mut().map(std::mem::take);
        jobs.into_iter().flatten().map(|job| job()).count()
    }

    /// Hands over the jobs that wait, so that later ones, which run at once again, overtake them.
    pub fn take_held_jobs(&self) -> Vec<Job> {
        self.medium.lock().held_jobs.take().unwrap_or_default()
    }

    pub fn release_jobs(&self) {
        self.take_held_jobs().into_iter().for_each(|job| job());
    }

    /// The path and bytes of every file in this folder and below.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        self.shared_files().into_iter().map(|(path, bytes)| (path, bytes.to_vec())).collect()
    }

    /// As `files`, but copies nothing. A file that has not changed gives the same `Arc` again.
    pub fn shared_files(&self) -> BTreeMap<String, Arc<Vec<u8>>> {
        let (medium, mut files) = (self.medium.lock(), BTreeMap::new());
        if let Ok(folder) = medium.inode_of(&self.path) {
            let keep = &mut |path, file: &Inode| drop(files.insert(path, file.bytes.clone()));
            medium.contents.walk(folder, "", keep);
        }
        files
    }

    pub fn open_files(&self) -> usize {
        self.medium.lock().open_files
    }

    fn lock(&self) -> io::Result<MutexGuard<'_, Medium>> {
        let medium = self.medium.lock();
        if medium.life != self.life || medium.changes_left == Some(0) {
            return Err(io::Error::other("the process has crashed"));
        }
        Ok(medium)
    }

    fn lock_to_change(&self) -> io::Result<MutexGuard<'_, Medium>> {
        let mut medium = self.lock()?;
        medium.changes_left = medium.changes_left.map(|left| left - 1);
        Ok(medium)
    }

    fn entries(&self, files: bool) -> io::Result<Vec<String>> {
        let medium = self.lock()?;
        let entries = medium.contents.entries(medium.inode_of(&self.path)?);
        let wanted = entries.filter(|(_, inode)| medium.is_file(*inode) == files);
        Ok(wanted.map(|(name, _)| name.clone()).collect())
    }

    fn handle(&self, medium: &mut Medium, name: &str, inode: u64, access: Access) -> Arc<dyn File> {
        medium.open_files += 1;
        medium.contents.inodes.entry(inode).or_default().handles += 1;
        Arc::new(MemoryFile { disk: self.at(name), inode, access })
    }
}

impl Disk for MemoryDisk {
    fn spawn(&self, _: Queue, job: Job) {
        if let Some(held) = &mut self.medium.lock().held_jobs {
            return held.push(job);
        }
        job();
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut medium = self.lock_to_change()?;
        let inode = medium.create(&self.path.join(name))?;
        Ok(self.handle(&mut medium, name, inode, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut medium = self.lock()?;
        let inode = medium.inode_of(&self.path.join(name))?;
        if !medium.is_file(inode) {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        Ok(self.handle(&mut medium, name, inode, access))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let (mut medium, path) = (self.lock_to_change()?, self.path.join(name));
        if let Ok(inode) = medium.inode_of(&path) {
            if !medium.is_file(inode) {
                return Err(io::ErrorKind::IsADirectory.into());
            }
            let name = medium.name_of(&path)?;
            medium.rename(inode, Some(name), None);
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut medium = self.lock_to_change()?;
        let (from, to) = (self.path.join(from), self.path.join(to));
        let inode = medium.inode_of(&from)?;
        if medium.inode_of(&to).is_ok_and(|old| medium.contents.entries(old).next().is_some()) {
            return Err(io::ErrorKind::DirectoryNotEmpty.into());
        }
        let (from, to) = (medium.name_of(&from)?, medium.name_of(&to)?);
        medium.rename(inode, Some(from), Some(to));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.entries(true)
    }

    fn list_folders(&self) -> io::Result<Vec<String>> {
        self.entries(false)
    }

    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        match self.lock_to_change()?.create(&self.path.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        self.sync_dir()?;
        Ok(Arc::new(self.at(name)))
    }

    fn remove_tree(&self, name: &str) -> io::Result<()> {
        let (mut medium, path) = (self.lock_to_change()?, self.path.join(name));
        if let Ok(inode) = medium.inode_of(&path) {
            let name = medium.name_of(&path)?;
            medium.remove_tree(name, inode);
        }
        Ok(())
    }

    fn path(&self) -> &Path {
        &self.path
    }

    fn sync_dir(&self) -> io::Result<()> {
        if is_removed() {
            return Ok(());
        }
        let mut medium = self.lock_to_change()?;
        medium.failing_syncs.take(&self.path)?;
        let folder = medium.inode_of(&self.path)?;
        let Contents { synced_names, unsynced_renames, .. } = &mut medium.contents;
        let in_folder = unsynced_renames.extract_if(.., |rename| rename.is_in(folder));
        let mut frees = false;
        for rename in in_folder {
            frees |= rename.from.is_some();
            rename.apply(synced_names);
        }
        if frees {
            medium.contents.forget_nameless();
        }
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let space = self.lock()?.space(&self.path);
        Ok(self.ledger().within_quota(space))
    }

    fn ledger(&self) -> Arc<Ledger> {
        let mut medium = self.medium.lock();
        if medium.life == self.life { medium.ledger(&self.path) } else { Arc::default() }
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: u64,
    access: Access,
}

impl MemoryFile {
    fn check_alignment(&self, bytes: &[u8], offset: usize) {
        let aligned = (bytes.as_ptr().addr() | bytes.len() | offset).is_multiple_of(BLOCK_BYTES);
        assert!(aligned || self.access == Access::Cached, "direct I/O must be aligned");
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        if let Ok(mut medium) = self.disk.lock() {
            medium.open_files -= 1;
            medium.inode(self.inode).handles -= 1;
        }
    }
}

impl File for MemoryFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.check_alignment(buffer, offset as usize);
        let mut medium = self.disk.lock()?;
        let offset = offset as usize;
        let outcome = medium.failing_reads.take(&self.disk.path).and_then(|()| {
            let inode = medium.inode(self.inode);
            match (self.access, inode.bad_block_in(offset..offset + buffer.len())) {
                (Access::Direct, Some(bad)) => return Err(bad.errno.into()),
                (Access::Direct, None) => inode.forget_lost_writes(),
                (Access::Cached, Some(bad)) if !bad.is_cached => return Err(Errno::IO.into()),
                (Access::Cached, _) => {}
            }
            Ok(())
        });
        outcome.inspect_err(|_| {
            *medium.failed_reads.entry(self.disk.path.clone()).or_default() += 1
        })?;
        medium.reads += 1;
        let rest = medium.inode(self.inode).bytes.get(offset..).unwrap_or_default();
        let len = rest.len().min(buffer.len());
        buffer[..len].copy_from_slice(&rest[..len]);
        Ok(len)
    }

    fn read_if_cached(&self, _: &mut [u8], _: u64) -> bool {
        false
    }

    fn write_parts_at(&self, parts: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let mut medium = self.disk.lock_to_change()?;
        let mut start = offset as usize;
        for part in parts {
            self.check_alignment(part, start);
            let range = start..start + part.len();
            start = range.end;
            if let Some(BadBlock { offset, is_cached, .. }) =
                medium.inode(self.inode).bad_block_in(range.clone())
            {
                // To change part of a block, the kernel must have the rest.
                if !is_cached && (offset < range.start || range.end < offset + BLOCK_BYTES) {
                    return Err(Errno::IO.into());
                }
                medium.inode(self.inode).bad_block = None;
            }
            let preallocates = medium.preallocates && self.access == Access::Cached;
            let old_len = medium.inode(self.inode).bytes.len();
            medium.grow(&self.disk.path, self.inode, range.end)?;
            let inode = medium.inode(self.inode);
            if preallocates && range.end > old_len.max(inode.preallocated_len) {
                inode.preallocated_len = 2 * range.end;
            }
            Arc::make_mut(&mut inode.bytes)[range.clone()].copy_from_slice(part);
            inode.holes.retain(|hole| *hole >= range.end || hole + BLOCK_BYTES <= range.start);
            inode.unsynced.push(range);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if is_removed() {
            return Ok(());
        }
        let mut medium = self.disk.lock_to_change()?;
        let outcome = medium.failing_syncs.take(&self.disk.path);
        let inode = medium.inode(self.inode);
        inode.persist(inode.bytes.len(), || outcome.is_ok());
        inode.has_lost_writes |= outcome.is_err();
        outcome
    }

    fn drop_cache(&self) -> io::Result<()> {
        self.disk.lock()?.inode(self.inode).drop_cache();
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.lock()?.inode(self.inode).bytes.len() as u64)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut medium = self.disk.lock_to_change()?;
        let inode = medium.inode(self.inode);
        inode.unsynced.push(size as usize..inode.bytes.len());
        Arc::make_mut(&mut inode.bytes).truncate(size as usize);
        inode.holes.retain(|hole| *hole < size as usize);
        inode.preallocated_len = 0;
        Ok(())
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.disk.lock_to_change()?.grow(&self.disk.path, self.inode, size as usize)
    }

    fn preallocate(&self, span: Range<u64>) -> io::Result<()> {
        let mut medium = self.disk.lock()?;
        medium.check_space(&self.disk.path, self.inode, span.end as usize)?;
        let len = &mut medium.inode(self.inode).preallocated_len;
        *len = (span.end as usize).max(*len);
        Ok(())
    }

    fn punch_hole(&self, span: Range<u64>) -> io::Result<()> {
        if self.disk.medium.lock().refuses_holes {
            return Err(io::ErrorKind::Unsupported.into());
        } else if span.start >= self.size()? {
            return Ok(());
        }
        let mut medium = self.disk.lock_to_change()?;
        let (inode, span) = (medium.inode(self.inode), span.start as usize..span.end as usize);
        assert!((span.start | span.end).is_multiple_of(BLOCK_BYTES), "a hole must be aligned");
        Arc::make_mut(&mut inode.bytes)[span.clone()].fill(0);
        inode.bad_block.take_if(|bad| span.contains(&bad.offset));
        inode.holes.extend(span.clone().step_by(BLOCK_BYTES));
        inode.unsynced.push(span);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_keeps_what_was_synced_and_may_tear_the_rest() {
        let mut outcomes = BTreeSet::new();
        for seed in 0..200 {
            let disk = MemoryDisk::new(1 << 20);
            let file = disk.create("kept", Access::Cached).unwrap();
            file.write_at(&[1; 700], 0).unwrap();
            file.sync().unwrap();
            disk.sync_dir().unwrap();
            file.write_at(&[2; 2000], 700).unwrap();
            disk.create("unsynced", Access::Cached).unwrap();
            let files = disk.power_loss(seed).files();
            assert!(file.sync().is_err(), "the old process still runs");
            assert_eq!(files["kept"][..700], [1; 700]);
            let survived = files["kept"].iter().filter(|byte| **byte == 2).count();
            outcomes.insert((files.len(), survived.div_ceil(1999)));
        }
        assert_eq!(outcomes.len(), 6, "name lost or kept; write lost, torn or whole");
    }

    #[test]
    fn a_replaced_file_is_old_or_new_wherever_the_power_fails() {
        for seed in 0..300 {
            let memory = MemoryDisk::new(1 << 20);
            let disk: &dyn Disk = &memory;
            disk.replace_file("a", &[1; 900]).unwrap();
            memory.stop_after(seed % 8);
            let replaced = disk.replace_file("a", &[2; 1500]).is_ok();
            let bytes = &memory.power_loss(seed).files()["a"];
            assert!(*bytes == [2; 1500] || (!replaced && *bytes == [1; 900]));
        }
    }
}
