//! A file of sorted rows that never changes: `blocks | index | filter`, each part sealed.
//!
//! The index is a block too. It has a row for each block: a key that is past every row before the
//! block but not past its first, and where the block lies. Index and filter stay in memory, and
//! so does each block that may have other rows than objects'. No start can do without these parts.
//!
//! Each part is sealed with AES-256-GCM-SIV, bound to the run's id and its own offset. A block is stored
//! as its length (4), then its LZ4. The filter is a Bloom filter in lines of 64 bytes. Of a key's
//! XXH3-128, the high half picks the line, and the lowest six groups of 9 bits pick the bits.
//!
//! Format 4 could *cut* the first blocks off a run. They are then no part of it, and may be a hole.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use keyfall_crypto::SealingKey;
use keyfall_disk::{Access, Class, Disk, File};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::block::{Block, Builder, Row};
use crate::disk::{OBJECT_ROWS, confined, damage, is_confined, is_damage};

const BLOCK_BYTES: usize = 8 << 10;
const CACHE_BYTES: u64 = 32 << 20;
/// With these, a run is read for about one in a hundred of the keys that it lacks.
const FILTER_BITS_PER_ROW: u64 = 10;
const FILTER_PROBES: u32 = 6;
/// A key's bits lie in one line of the processor's cache.
const FILTER_LINE_BYTES: usize = 64;

#[derive(Clone)]
struct BlockBytes;

impl Weighter<(u64, usize), Block> for BlockBytes {
    fn weight(&self, _: &(u64, usize), block: &Block) -> u64 {
        block.0.len() as u64
    }
}

/// What all the runs of a store share.
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub key: Arc<SealingKey>,
    cache: Cache<(u64, usize), Block, BlockBytes>,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>, key: Arc<SealingKey>) -> Arc<Self> {
        let cache =
            Cache::with_weighter(CACHE_BYTES as usize / BLOCK_BYTES, CACHE_BYTES, BlockBytes);
        Arc::new(Self { disk, key, cache })
    }

    #[cfg(test)]
    pub fn empty_cache(&self) {
        self.cache.clear();
    }
}

/// All that it takes to open a run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RunName {
    /// Random, as it goes into every nonce.
    pub id: u64,
    pub rows: u64,
    index_at: u64,
    filter_at: u64,
    pub bytes: u64,
    /// Where the first block lies that is not cut off. After a cut, `rows` is an estimate.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub cut_at: u64,
}

impl RunName {
    pub fn kept_bytes(&self) -> u64 {
        self.bytes - self.cut_at
    }

    pub fn file_name(&self) -> String {
        format!("{:016x}.run", self.id)
    }
}

/// A key's place in any filter.
#[derive(Clone, Copy)]
pub struct KeyHash(u128);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(xxh3_128(key))
    }

    /// Each as the offset of its byte, and its mask.
    fn bits(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let line = (self.0 >> 64) as usize % (filter_bytes / FILTER_LINE_BYTES);
        let bits = (0..FILTER_PROBES).map(move |probe| (self.0 >> (9 * probe)) as usize % 512);
        bits.map(move |bit| (line * FILTER_LINE_BYTES + bit / 8, 1 << (bit % 8)))
    }
}

pub struct Run {
    pub name: RunName,
    folder: Arc<Folder>,
    file: Arc<dyn File>,
    index: Block,
    first_block: usize,
    filter: Bytes,
    vital_blocks: VitalBlocks,
    pub flaws: Mutex<Flaws>,
}

/// What has been found wrong with a run since it was opened.
#[derive(Default)]
pub struct Flaws {
    pub bad_blocks: BTreeSet<usize>,
    /// No key in the run begins with one of these, so its bad blocks hide none of theirs.
    pub lacked_prefixes: Vec<Vec<u8>>,
    /// A part that a start needs is sound only in memory.
    pub has_bad_vital_part: bool,
}

/// By number, and compressed.
type VitalBlocks = BTreeMap<usize, Vec<u8>>;

/// Of a block with this key in the index, and then `next`.
fn is_vital(key: &[u8], next: Option<&[u8]>) -> bool {
    key < OBJECT_ROWS.start || next.is_none_or(|next| next >= OBJECT_ROWS.end)
}

/// Bad blocks, by run and number, that hold nothing of use and so read as empty.
pub type WrittenOff = Arc<BTreeSet<(u64, usize)>>;

impl Run {
    pub fn open(folder: &Arc<Folder>, name: RunName) -> io::Result<Arc<Self>> {
        let file = match folder.disk.open(&name.file_name(), Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(damage(error)),
            opened => opened,
        }?;
        let (index, filter) = (Block(Bytes::new()), Bytes::new());
        let (first_block, vital_blocks, flaws) = Default::default();
        let mut run = Self {
            name,
            folder: folder.clone(),
            file,
            index,
            first_block,
            filter,
            vital_blocks,
            flaws,
        };
        run.index = run.read_block(name.index_at..name.filter_at)?;
        run.filter = run.read(name.filter_at..name.bytes)?.into();
        run.first_block =
            run.blocks().take_while(|nth| run.span_of(*nth).start < name.cut_at).count();
        for nth in run.blocks() {
            let next = (nth + 1 < run.index.len()).then(|| run.index.key(nth + 1));
            if is_vital(run.index.key(nth), next) {
                run.vital_blocks.insert(nth, run.read(run.span_of(nth))?);
            }
        }
        Ok(Arc::new(run))
    }

    fn damage_at(&self, offset: u64) -> io::Error {
        damage(format!("{} at byte {offset}", self.name.file_name()))
    }

    fn read(&self, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        super::inline::read_at(&*self.file, &mut bytes, span.start)?;
        self.unseal(bytes, span.start)
    }

    fn unseal(&self, mut bytes: Vec<u8>, offset: u64) -> io::Result<Vec<u8>> {
        let opened = self.folder.key.open_block(self.name.id, offset, &mut bytes);
        opened.map(|()| bytes).map_err(|_| self.damage_at(offset))
    }

    fn read_block(&self, span: Range<u64>) -> io::Result<Block> {
        Block::decompress(&self.read(span.clone())?).ok_or_else(|| self.damage_at(span.start))
    }

    pub fn blocks(&self) -> Range<usize> {
        self.first_block..self.index.len()
    }

    pub(super) fn span_of(&self, nth: usize) -> Range<u64> {
        let mut place = self.index.value(nth).expect("an index has no deleted row");
        place.get_u64_le()..place.get_u64_le()
    }

    fn read_nth(&self, nth: usize) -> io::Result<Block> {
        if let Some(bytes) = self.vital_blocks.get(&nth) {
            return Block::decompress(bytes).ok_or_else(|| self.damage_at(self.span_of(nth).start));
        }
        if self.flaws.lock().bad_blocks.contains(&nth) {
            return Err(confined(format!("block {nth} of {}", self.name.file_name())));
        }
        match self.read_block(self.span_of(nth)) {
            Err(error) if is_damage(&error) => Err(self.condemn(nth, error)),
            read => read,
        }
    }

    fn condemn(&self, nth: usize, error: io::Error) -> io::Error {
        if self.flaws.lock().bad_blocks.insert(nth) {
            tracing::error!(%error, "the replicas with rows in this block will be replaced");
        }
        confined(format!("block {nth} of {}", self.name.file_name()))
    }

    fn read_tail(&self) -> io::Result<()> {
        self.read(self.name.index_at..self.name.filter_at)?;
        self.read(self.name.filter_at..self.name.bytes).map(drop)
    }

    /// Reads every part that a start needs, by the file's name. Returns their size.
    pub fn check_vital_parts(&self) -> io::Result<u64> {
        let RunName { index_at, filter_at, bytes, .. } = self.name;
        let blocks = self.vital_blocks.keys().map(|nth| self.span_of(*nth));
        let check = |span: Range<u64>| {
            let bytes = self.folder.disk.read_past_cache(&self.name.file_name(), span.clone())?;
            self.unseal(bytes, span.start).map(|_| span.end - span.start)
        };
        blocks.chain([index_at..filter_at, filter_at..bytes]).map(check).sum()
    }

    /// Reads a block of objects' rows. Damage is noted, and is no error.
    pub fn scrub(&self, nth: usize) -> io::Result<()> {
        let is_unreadable = |error: &io::Error| !is_damage(error) && !is_confined(error);
        let read = match self.read_nth(nth) {
            // A bad sector, unlike a disk that fails for a while, leaves the rest readable.
            Err(error) if is_unreadable(&error) && self.read_tail().is_ok() => self
                .read_nth(nth)
                .or_else(|error| self.read_tail().and_then(|()| Err(self.condemn(nth, error)))),
            read => read,
        };
        read.map(drop).or_else(|error| if is_confined(&error) { Ok(()) } else { Err(error) })
    }

    fn hides_nothing_at(&self, nth: usize, key: &[u8], written_off: &WrittenOff) -> bool {
        written_off.contains(&(self.name.id, nth))
            || self.flaws.lock().lacked_prefixes.iter().any(|prefix| key.starts_with(prefix))
    }

    /// Where the last bad block ends that may hold some of these keys.
    pub fn end_of_damage(
        &self,
        keys: &Range<Vec<u8>>,
        written_off: &WrittenOff,
    ) -> Option<Vec<u8>> {
        let bad = self.flaws.lock().bad_blocks.clone();
        let last = bad.range(self.block_for(&keys.start)..).rfind(|nth| {
            *self.index.key(**nth) < *keys.end
                && !self.hides_nothing_at(**nth, &keys.start, written_off)
        })?;
        let next = self.blocks().contains(&(last + 1)).then(|| self.index.key(last + 1));
        Some(next.map_or(&keys.end[..], |next| next.min(&keys.end[..])).to_vec())
    }

    /// `None` for a bad block that a reader of `key` can do without. Only the first block of a scan is
    /// `worth_keeping`, so that a long one evicts nothing.
    fn block(
        &self,
        nth: usize,
        worth_keeping: bool,
        key: &[u8],
        written_off: &WrittenOff,
    ) -> io::Result<Option<Block>> {
        if let Some(block) = self.folder.cache.get(&(self.name.id, nth)) {
            return Ok(Some(block));
        }
        let block = match self.read_nth(nth) {
            Err(error) if is_confined(&error) && self.hides_nothing_at(nth, key, written_off) => {
                return Ok(None);
            }
            read => read?,
        };
        if worth_keeping {
            self.folder.cache.insert((self.name.id, nth), block.clone());
        }
        Ok(Some(block))
    }

    fn block_for(&self, key: &[u8]) -> usize {
        self.index.count_while(|first| first <= key).saturating_sub(1).max(self.first_block)
    }

    /// `None` if the run says nothing of the key.
    pub fn get(
        &self,
        key: &[u8],
        hash: KeyHash,
        written_off: &WrittenOff,
    ) -> io::Result<Option<Row>> {
        if !hash.bits(self.filter.len()).all(|(at, mask)| self.filter[at] & mask != 0) {
            return Ok(None);
        }
        let Some(block) = self.block(self.block_for(key), true, key, written_off)? else {
            return Ok(None);
        };
        let nth = block.count_while(|other| other < key);
        Ok((nth < block.len() && block.key(nth) == key).then(|| block.row(nth)))
    }

    /// From `from` on, to the last block that has keys before `end`.
    pub fn scan(
        self: Arc<Self>,
        from: Bytes,
        end: Option<Bytes>,
        written_off: WrittenOff,
    ) -> impl Iterator<Item = io::Result<Row>> + Send {
        let first = self.block_for(&from);
        let (mut blocks, mut rows, mut block) = (first..self.index.len(), 0..0, None::<Block>);
        std::iter::from_fn(move || {
            loop {
                if let Some((block, nth)) = block.as_ref().zip(rows.next()) {
                    return Some(Ok(block.row(nth)));
                }
                let nth = blocks
                    .next()
                    .filter(|nth| end.as_ref().is_none_or(|end| self.index.key(*nth) < &end[..]))?;
                match self.block(nth, nth == first, &from, &written_off) {
                    Ok(None) => {}
                    Ok(Some(next)) => {
                        rows = next.count_while(|key| key < &from[..])..next.len();
                        block = Some(next);
                    }
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }
}

/// A run that is being written. After an error it is of no more use.
pub struct Draft {
    pub name: RunName,
    folder: Arc<Folder>,
    file: Arc<dyn File>,
    /// The end of the `name.bytes` so far, which the file lacks.
    unwritten: Vec<u8>,
    block: Builder,
    /// The index's key for `block`.
    block_key: Vec<u8>,
    last_key: Bytes,
    index: Builder,
    filter: Vec<u8>,
    blocks: usize,
    vital_blocks: VitalBlocks,
}

impl Draft {
    pub fn create(folder: &Arc<Folder>, most_rows: u64) -> io::Result<Self> {
        let name = RunName { id: rand::random(), ..RunName::default() };
        let filter_bytes = (most_rows * FILTER_BITS_PER_ROW / 8) as usize + 1;
        Ok(Self {
            name,
            folder: folder.clone(),
            file: folder.disk.create(&name.file_name(), Access::Cached)?,
            unwritten: Vec::new(),
            block: Builder::default(),
            block_key: Vec::new(),
            last_key: Bytes::new(),
            index: Builder::default(),
            filter: vec![0; filter_bytes.next_multiple_of(FILTER_LINE_BYTES)],
            blocks: 0,
            vital_blocks: VitalBlocks::new(),
        })
    }

    pub fn push(&mut self, (key, value): Row) {
        assert!(self.name.rows == 0 || self.last_key < key, "a run's keys ascend");
        if self.block.bytes() >= BLOCK_BYTES {
            let shared = key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
            self.end_block(Some(&key[..=shared]));
            self.block_key = key[..=shared].to_vec();
        }
        self.block.push(&key, value.as_deref());
        KeyHash::of(&key).bits(self.filter.len()).for_each(|(at, mask)| self.filter[at] |= mask);
        self.name.rows += 1;
        self.last_key = key;
    }

    fn end_block(&mut self, next_key: Option<&[u8]>) {
        let (start, block) = (self.name.bytes, self.block.finish_compressed());
        let end = self.append(&block);
        self.index.push(&self.block_key, Some([start, end].map(u64::to_le_bytes).as_flattened()));
        if is_vital(&self.block_key, next_key) {
            self.vital_blocks.insert(self.blocks, block);
        }
        self.blocks += 1;
    }

    /// Returns where the part ends.
    fn append(&mut self, part: &[u8]) -> u64 {
        let from = self.unwritten.len();
        self.unwritten.extend_from_slice(part);
        self.folder.key.seal_block(self.name.id, self.name.bytes, &mut self.unwritten, from);
        self.name.bytes += (self.unwritten.len() - from) as u64;
        self.name.bytes
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len()
    }

    /// Syncs as it goes, so that no other file's sync ever waits for much.
    pub fn write_out(&mut self) -> io::Result<()> {
        self.write_and_sync().inspect_err(|_| _ = self.folder.disk.remove(&self.name.file_name()))
    }

    fn write_and_sync(&mut self) -> io::Result<()> {
        self.folder.disk.admit(Class::Recovery, self.unwritten.len() as u64)?;
        self.file.write_at(&self.unwritten, self.name.bytes - self.unwritten.len() as u64)?;
        self.unwritten.clear();
        self.file.sync()
    }

    pub fn finish(mut self) -> io::Result<Arc<Run>> {
        self.end_block(None);
        let (index, filter) = (self.index.finish_compressed(), std::mem::take(&mut self.filter));
        self.name.index_at = self.name.bytes;
        self.name.filter_at = self.append(&index);
        self.append(&filter);
        self.write_out()?;
        let index = Block::decompress(&index).expect("it was just compressed");
        Ok(Arc::new(Run {
            name: self.name,
            folder: self.folder,
            file: self.file,
            index,
            first_block: 0,
            filter: filter.into(),
            vital_blocks: self.vital_blocks,
            flaws: Mutex::default(),
        }))
    }
}
