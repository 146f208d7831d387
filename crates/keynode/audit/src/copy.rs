//! One chain on one disk: `NAME.chain`, and `NAME.index`, which can be rebuilt from it.
//!
//! The index has a mark for about every megabyte, so a start reads only the end of each chain, and
//! a listing only the stretches that mention its tenant. Everything here blocks.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use aws_lc_rs::digest;
use keyfall_disk::{Access, BLOCK_BYTES, Disk, File, Format, frame, unframe};
use keyfall_proto::audit::{ChainFault, ChainHead};
use keyfall_types::{TenantId, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use keyfall_evidence::chain::{PIECE_BYTES, Tip, Walk};

pub(crate) const CHAIN_SUFFIX: &str = ".chain";
/// In the refusal of an append, by which its author knows to begin another chain.
pub(crate) const CANNOT_GROW: &str = "this node's copy";
const SECTOR_BYTES: usize = 512;
const MARK_EVERY_BYTES: u64 = 1 << 20;

pub(crate) type SizedFile = (Arc<dyn File>, u64);

/// A stretch of the chain, from the previous mark to `tip`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    tip: Tip,
    tenants: BTreeSet<TenantId>,
}

impl Format for Mark {
    const MAGIC: [u8; 4] = *b"KFAM";
    const VERSION: u16 = 1;
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Index {
    marks: Vec<Arc<Mark>>,
    /// The stretch after the last mark.
    open: Mark,
}

impl Index {
    pub fn new(chain: &str) -> Self {
        Self { marks: Vec::new(), open: Mark { tip: Tip::origin(chain), tenants: BTreeSet::new() } }
    }

    pub fn tip(&self) -> Tip {
        self.open.tip
    }

    pub fn push(&mut self, tip: Tip, tenant: Option<TenantId>) {
        self.open.tip = tip;
        self.open.tenants.extend(tenant);
        if tip.bytes >= self.marks.last().map_or(0, |mark| mark.tip.bytes) + MARK_EVERY_BYTES {
            self.marks
                .push(Arc::new(Mark { tip, tenants: std::mem::take(&mut self.open.tenants) }));
        }
    }

    /// The first stretch after `offset` that may hold an entry of `tenant`.
    fn next_stretch(&self, offset: u64, tenant: Option<TenantId>) -> Option<(u64, u64)> {
        let passed = self.marks.partition_point(|mark| mark.tip.bytes <= offset);
        let mut start = offset;
        for mark in self.marks[passed..].iter().map(Arc::as_ref).chain([&self.open]) {
            if start < mark.tip.bytes && tenant.is_none_or(|id| mark.tenants.contains(&id)) {
                return Some((start, mark.tip.bytes));
            }
            start = mark.tip.bytes;
        }
        None
    }
}

pub(crate) struct ChainCopy {
    pub name: String,
    disk: Arc<dyn Disk>,
    /// Of what is synced. Never held across I/O.
    index: Mutex<Index>,
    /// Held while the files change.
    writer: Mutex<Writer>,
    /// The file has something else than entries after the tip, so the copy cannot grow.
    stuck: AtomicBool,
    /// The disk failed while the file was loaded, so it is not known how far the copy goes.
    unread: AtomicBool,
    /// At the last look the file was gone, or ended before the tip.
    cut: AtomicBool,
}

#[derive(Default)]
struct Writer {
    saved_marks: usize,
    index_bytes: u64,
    /// The file's name is known to be durable.
    linked: bool,
    /// A failed append may have left bytes after the tip.
    dirty: bool,
}

pub(crate) fn read_piece(file: &dyn File, offset: u64, end: Tip) -> io::Result<Vec<u8>> {
    let mut piece = vec![0; end.bytes.saturating_sub(offset).min(PIECE_BYTES as u64) as usize];
    let read = file.read_at(&mut piece, offset)?;
    piece.truncate(read);
    Ok(piece)
}

impl ChainCopy {
    pub fn empty(disk: Arc<dyn Disk>, name: String) -> Self {
        let index = Mutex::new(Index::new(&name));
        Self {
            name,
            disk,
            index,
            writer: Mutex::default(),
            stuck: false.into(),
            unread: false.into(),
            cut: false.into(),
        }
    }

    pub fn open(disk: Arc<dyn Disk>, name: String) -> io::Result<Self> {
        let copy = Self::empty(disk, name);
        copy.load(None).map(|()| copy)
    }

    /// Cuts off a torn write. Any other damage is evidence and stays: the copy then takes no more
    /// entries until it is set aside. After a failure it takes none until this succeeds.
    ///
    /// After a failed sync, ext4 fails each read of the new blocks. Those count as a torn write if
    /// all the entries that this node is known to have `acknowledged` come before them.
    pub fn load(&self, acknowledged: Option<u64>) -> io::Result<()> {
        self.unread.store(true, Ordering::Relaxed);
        let file = self.file()?;
        file.drop_cache()?;
        let size = file.size()?;
        let (mut index, mut fault) = self.read_index(file.clone(), size)?;
        if fault == Some(ChainFault::Unreadable)
            && let Some(acknowledged) = acknowledged
            && let Some(bad) = first_bad_block_of_tail(&*file, size)
            && let (before, _) = self.read_index(file.clone(), bad)?
            && before.tip().entries >= acknowledged
            && before.tip().bytes + PIECE_BYTES as u64 >= size
        {
            (index, fault) = (before, Some(ChainFault::Truncated));
        }
        let end = index.tip().bytes;
        match fault {
            None => {}
            Some(ChainFault::Unreadable) => return Err(io::Error::other("a read failed")),
            Some(ChainFault::Truncated) => file.truncate(end)?,
            Some(_) if has_hole_from(&*file, end, size)? => file.truncate(end)?,
            Some(_) => drop(self.get_stuck()),
        }
        // A killed process may have left entries that only the page cache holds.
        file.sync()?;
        *self.index.lock() = index;
        self.save_marks(&mut self.writer.lock());
        self.unread.store(false, Ordering::Relaxed);
        Ok(())
    }

    pub fn is_unread(&self) -> bool {
        self.unread.load(Ordering::Relaxed)
    }

    /// Looks whether the file still reaches the tip. Most chains get no append that would show it.
    pub fn check_length(&self) -> io::Result<()> {
        let is_short = || {
            let bytes = self.tip().bytes;
            self.file_bytes().map(|size| size < bytes)
        };
        let writer = is_short()?.then(|| self.writer.lock());
        // It may just have been erased or set aside.
        let is_cut = writer.is_some() && is_short()?;
        self.cut.store(is_cut, Ordering::Relaxed);
        if is_cut {
            self.get_stuck();
        }
        Ok(())
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(Ordering::Relaxed)
    }

    fn file_bytes(&self) -> io::Result<u64> {
        unless_missing(self.file())?.map_or(Ok(0), |file| file.size())
    }

    /// As far as its entries are sound. Changes nothing, so its node may be writing to it.
    pub fn peek(disk: Arc<dyn Disk>, name: String) -> io::Result<Self> {
        let copy = Self::empty(disk, name);
        let file = copy.file()?;
        let size = file.size()?;
        let (index, fault) = copy.read_index(file, size)?;
        *copy.index.lock() = index;
        copy.stuck.store(fault.is_some(), Ordering::Relaxed);
        Ok(copy)
    }

    /// Lets a peeked copy be read up to a torn write at its end. Says whether it has one.
    pub fn pass_over_torn_end(&self) -> io::Result<bool> {
        let is_torn = self.is_stuck() && self.sound_end(self.tip())?.1.is_none();
        self.stuck.fetch_and(!is_torn, Ordering::Relaxed);
        Ok(is_torn)
    }

    /// Reads the file from `from` on. Returns where its sound entries end, and the damage there. A torn
    /// write is none. Changes nothing, so its node may be writing to it.
    pub fn sound_end(&self, from: Tip) -> io::Result<(Tip, Option<ChainFault>)> {
        let file = self.file()?;
        let size = file.size()?;
        let mut walk = Walk::new(file.clone(), from, size);
        let fault = loop {
            match walk.next_frame() {
                Ok(Some(_)) => {}
                end => break end.err(),
            }
        };
        let end = walk.tip;
        let is_damage = |fault: &ChainFault| match fault {
            ChainFault::Unreadable => true,
            ChainFault::Truncated => false,
            // What a mark covers was synced.
            _ if self.load_marks(size).is_ok_and(|it| it.tip().bytes > end.bytes) => true,
            _ => !has_hole_from(&*file, end.bytes, size).unwrap_or(false),
        };
        Ok((end, fault.filter(is_damage)))
    }

    /// From the saved marks and the entries after them. Also says what ended those, if not the file.
    fn read_index(
        &self,
        file: Arc<dyn File>,
        size: u64,
    ) -> io::Result<(Index, Option<ChainFault>)> {
        let mut index = self.load_marks(size)?;
        let mut walk = Walk::new(file, index.tip(), size);
        loop {
            match walk.next_frame().map(|frame| frame.map(|frame| frame.label.tenant)) {
                Ok(Some(tenant)) => index.push(walk.tip, tenant),
                end => return Ok((index, end.err())),
            }
        }
    }

    /// Does not block.
    pub fn tip(&self) -> Tip {
        self.index.lock().tip()
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck.load(Ordering::Relaxed) || self.is_unread()
    }

    pub fn next_stretch(&self, offset: u64, tenant: Option<TenantId>) -> Option<(u64, u64)> {
        self.index.lock().next_stretch(offset, tenant)
    }

    pub fn tenants(&self) -> BTreeSet<TenantId> {
        let index = self.index.lock();
        let marks = index.marks.iter().map(Arc::as_ref).chain([&index.open]);
        marks.flat_map(|mark| &mark.tenants).copied().collect()
    }

    /// Every stretch that may hold an entry of `tenant`, in order.
    pub fn stretches(&self, tenant: Option<TenantId>) -> Vec<(u64, u64)> {
        let index = self.index.lock();
        let first = index.next_stretch(0, tenant);
        std::iter::successors(first, |(_, end)| index.next_stretch(*end, tenant)).collect()
    }

    pub fn file(&self) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.chain_file(), Access::Cached)
    }

    /// The index, and the file with its size, at one moment between appends.
    pub fn snapshot(&self) -> (Index, io::Result<SizedFile>) {
        let writer = self.writer.lock();
        let index = self.index.lock().clone();
        let sized = |file: Arc<dyn File>| {
            let size = if writer.dirty { index.tip().bytes } else { file.size()? };
            Ok((file, size))
        };
        let file = self.file().and_then(sized);
        (index, file)
    }

    /// Of the file, up to the end of that many entries.
    pub fn sha256(&self, entries: u64) -> io::Result<String> {
        let (file, mut end) = (self.file()?, self.tip());
        if end.entries != entries {
            let mut walk = Walk::new(file.clone(), Tip::origin(&self.name), end.bytes);
            while walk.tip.entries < entries {
                walk.next_frame().map_err(io::Error::other)?.ok_or(io::ErrorKind::UnexpectedEof)?;
            }
            end = walk.tip;
        }
        let mut hash = digest::Context::new(&digest::SHA256);
        for offset in (0..end.bytes).step_by(PIECE_BYTES) {
            hash.update(&read_piece(&*file, offset, end)?);
        }
        Ok(hex::encode(hash.finish()))
    }

    pub fn read_piece(&self, offset: u64) -> io::Result<Vec<u8>> {
        let end = self.tip();
        read_piece(&*self.file()?, offset, end)
    }

    /// Checks and syncs the whole frames of `piece` that are new. Returns the copy's length, which
    /// is below `offset` if there is a gap.
    pub fn append(&self, offset: u64, piece: &[u8]) -> io::Result<u64> {
        if self.is_unread() {
            return Err(io::Error::other(format!("{CANNOT_GROW} could not be read")));
        }
        let mut writer = self.writer.lock();
        let start = self.tip();
        let known = start.bytes.checked_sub(offset);
        let fresh = known.and_then(|known| piece.get(known as usize..)).unwrap_or_default();
        let (mut tip, mut added) = (start, Vec::new());
        let foreign = |_| io::Error::other(format!("the entries do not continue {CANNOT_GROW}"));
        while let Some(frame) =
            tip.read(&fresh[(tip.bytes - start.bytes) as usize..]).map_err(foreign)?
        {
            added.push((tip, frame.label.tenant));
        }
        if !added.is_empty() {
            self.write(&mut writer, start.bytes, &fresh[..(tip.bytes - start.bytes) as usize])?;
            let mut index = self.index.lock();
            added.into_iter().for_each(|(tip, tenant)| index.push(tip, tenant));
            drop(index);
            self.save_marks(&mut writer);
        }
        Ok(tip.bytes)
    }

    /// How long the file is or has been, if damage keeps it from growing.
    pub fn damaged_bytes(&self) -> io::Result<Option<u64>> {
        if !self.stuck.load(Ordering::Relaxed) {
            return Ok(None);
        }
        Ok(Some(self.file_bytes()?.max(self.tip().bytes)))
    }

    /// The copy that this node has set aside by itself, and that no operator has seen to yet.
    pub fn suspect(&self) -> io::Result<Option<SizedFile>> {
        let file = unless_missing(self.disk.open(&self.suspect_file(), Access::Cached))?;
        file.map(|file| Ok((file.clone(), file.size()?))).transpose()
    }

    /// Starts this copy again from nothing. Verification goes on naming the damage.
    pub fn set_aside_as_suspect(&self) -> io::Result<()> {
        self.open_or_create(&self.chain_file())?;
        self.move_to(&self.suspect_file())
    }

    /// The same by an operator's order, which decides the matter.
    pub fn set_aside(&self) -> io::Result<()> {
        self.move_to(&self.damaged_file())
    }

    fn move_to(&self, aside: &str) -> io::Result<()> {
        let mut writer = self.writer.lock();
        self.disk.remove(&self.index_file())?;
        unless_missing(self.disk.rename(&self.suspect_file(), &(self.damaged_file() + "-first")))?;
        unless_missing(self.disk.rename(&self.chain_file(), aside))?;
        (*writer, *self.index.lock()) = (Writer::default(), Index::new(&self.name));
        self.stuck.store(false, Ordering::Relaxed);
        self.unread.store(false, Ordering::Relaxed);
        self.cut.store(false, Ordering::Relaxed);
        self.disk.sync_dir()
    }

    /// Whether `archived` has all of it. A copy that differs or is damaged is evidence.
    pub fn is_within(&self, archived: &ChainHead) -> bool {
        let head = self.tip().head_of(&self.name);
        !self.is_stuck() && (head.entries < archived.entries || head == *archived)
    }

    pub fn erase_if_within(&self, archived: &ChainHead) -> io::Result<bool> {
        let mut writer = self.writer.lock();
        if !self.is_within(archived) {
            return Ok(false);
        }
        self.disk.remove(&self.index_file())?;
        self.disk.remove(&self.chain_file())?;
        (*writer, *self.index.lock()) = (Writer::default(), Index::new(&self.name));
        Ok(true)
    }

    fn write(&self, writer: &mut Writer, offset: u64, frames: &[u8]) -> io::Result<()> {
        // Opened anew each time, so that a file that was swapped or removed is noticed.
        let file = if offset == 0 { self.open_or_create(&self.chain_file()) } else { self.file() };
        let file = unless_missing(file)?.ok_or_else(|| self.get_stuck())?;
        if writer.dirty {
            file.truncate(offset)?;
        }
        if file.size()? != offset {
            return Err(self.get_stuck());
        }
        writer.dirty = true;
        file.write_at(frames, offset)?;
        file.sync()?;
        if !writer.linked {
            self.disk.sync_dir()?;
        }
        (writer.dirty, writer.linked) = (false, true);
        Ok(())
    }

    fn get_stuck(&self) -> io::Error {
        if !self.stuck.swap(true, Ordering::Relaxed) {
            tracing::error!(chain = self.name, "damaged; run `keyfall audit verify`");
        }
        io::Error::other(format!("{CANNOT_GROW} is damaged; run `keyfall audit verify`"))
    }

    /// The index file is `length (4) | mark`, over and over. Whatever follows a bad one is ignored.
    fn load_marks(&self, chain_bytes: u64) -> io::Result<Index> {
        let bytes = self.disk.read_file(&self.index_file())?.unwrap_or_default();
        let (mut index, mut rest) = (Index::new(&self.name), &bytes[..]);
        let mut after = rest;
        while let Ok(mark) = unframe::<Mark>(&mut after)
            && mark.tip.bytes <= chain_bytes
        {
            index.open.tip = mark.tip;
            index.marks.push(Arc::new(mark));
            rest = after;
        }
        let mut writer = self.writer.lock();
        writer.saved_marks = index.marks.len();
        writer.index_bytes = (bytes.len() - rest.len()) as u64;
        Ok(index)
    }

    /// Not synced, and a failure is harmless: lost marks are made again at the next start.
    fn save_marks(&self, writer: &mut Writer) {
        let unsaved = self.index.lock().marks[writer.saved_marks..].to_vec();
        let bytes: Vec<u8> = unsaved.iter().flat_map(|mark| frame(&**mark)).collect();
        let write =
            || self.open_or_create(&self.index_file())?.write_at(&bytes, writer.index_bytes);
        if !unsaved.is_empty() && write().is_ok() {
            writer.saved_marks += unsaved.len();
            writer.index_bytes += bytes.len() as u64;
        }
    }

    fn open_or_create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let opened = unless_missing(self.disk.open(name, Access::Cached))?;
        opened.map_or_else(|| self.disk.create(name, Access::Cached), Ok)
    }

    fn suspect_file(&self) -> String {
        format!("{}.suspect", self.name)
    }

    fn damaged_file(&self) -> String {
        format!("{}.damaged-{}", self.name, Timestamp::now().0)
    }

    fn chain_file(&self) -> String {
        format!("{}{CHAIN_SUFFIX}", self.name)
    }

    fn index_file(&self) -> String {
        format!("{}.index", self.name)
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Of the blocks that the last append can have written.
fn first_bad_block_of_tail(file: &dyn File, size: u64) -> Option<u64> {
    let first = size.saturating_sub(PIECE_BYTES as u64).next_multiple_of(BLOCK_BYTES as u64);
    (first..size).step_by(BLOCK_BYTES).find(|at| file.read_at(&mut [0; BLOCK_BYTES], *at).is_err())
}

/// After a power cut, the sectors of an append that never reached the disk may read as zeroes.
fn has_hole_from(file: &dyn File, offset: u64, size: u64) -> io::Result<bool> {
    if size - offset > PIECE_BYTES as u64 {
        return Ok(false);
    }
    let mut rest = vec![0; (size - offset) as usize];
    file.read_at(&mut rest, offset)?;
    let first = (SECTOR_BYTES - offset as usize % SECTOR_BYTES).min(rest.len());
    let mut sectors = std::iter::once(&rest[..first]).chain(rest[first..].chunks(SECTOR_BYTES));
    Ok(sectors.any(|sector| sector.iter().all(|byte| *byte == 0)))
}
