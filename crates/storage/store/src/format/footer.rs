//! The list of all the records before it in a segment: `wrapped keys | entries | trailer`.
//!
//! A start reads only the entries. A sweep reads the keys too, so that it can call the key service
//! for thousands of copies before it reads any of them. A footer is written only after all that it
//! lists is synced, and need not be synced itself: whatever follows the last one is scanned.
//!
//! | Part | Bytes | Fields |
//! |---|---|---|
//! | Wrapped key | 48 | As in the record |
//! | Entry | 44 | Group (4), chunk id (16), first half of the digest (16), offset (4), record length (4) |
//! | Trailer | 16 | Number of records (4), checksum of the keys (4), checksum of the entries (4), `FF 4B 46 31` |
//!
//! The top byte of an entry's length has the shard's id, and its top bit means damaged. Each checksum
//! covers the segment's number (8) first, and the entries' is stored XOR the keys'. The digests are
//! encrypted as in a record. The IV comes from the segment's number, the entries' length and the keys'
//! checksum (8 each), and the first entry's group and chunk id.

use std::io;

use bytes::{Buf, BufMut};
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::keys::WrappedKey;
use keyfall_proto::view::ShardId;
use keyfall_types::{ChunkId, Digest, GroupId};

use super::record::{LEN_BITS, get_array, get_wrapped, join_shard, put_wrapped, split_shard};
use super::window::Window;
use super::{Hiding, Place, SegmentId, checksum};

const MAGIC: [u8; 4] = *b"\xFFKF1";
const KEY_BYTES: usize = 48;
const ENTRY_BYTES: usize = 44;
const DIGEST: std::ops::Range<usize> = 20..36;
const TRAILER_BYTES: usize = 16;
const DAMAGED_BIT: u32 = 1 << 31;
/// Read along with a trailer. It has the entries of most segments, so a start reads those once.
const TAIL_BYTES: usize = 28 << 10;
const SEARCH_BYTES: usize = 256 << 10;

/// What the index knows of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub chunk: ChunkId,
    pub digest: ShortDigest,
    pub segment: SegmentId,
    pub offset: u32,
    /// The top byte has the shard's id, and the bit for damage.
    len_and_marks: u32,
}

/// The first half of a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortDigest(pub [u8; 16]);

impl From<Digest> for ShortDigest {
    fn from(digest: Digest) -> Self {
        Self(get_array(&mut &digest.0[..]))
    }
}

impl Entry {
    pub fn new(
        chunk: ChunkId,
        digest: ShortDigest,
        shard: ShardId,
        place: Place,
        record_len: usize,
    ) -> Self {
        let Place { segment, offset } = place;
        Self { chunk, digest, segment, offset, len_and_marks: join_shard(record_len as u32, shard) }
    }

    pub fn place(&self) -> Place {
        Place { segment: self.segment, offset: self.offset }
    }

    /// Of the whole record.
    pub fn bytes(&self) -> usize {
        (self.len_and_marks % (1 << LEN_BITS)) as usize
    }

    pub fn shard(&self) -> ShardId {
        split_shard(self.len_and_marks & !DAMAGED_BIT).expect("it was checked as it was read").1
    }

    pub fn end(&self) -> usize {
        self.offset as usize + self.bytes()
    }

    pub fn is_damaged(&self) -> bool {
        self.len_and_marks & DAMAGED_BIT != 0
    }

    #[must_use]
    pub fn with_damage(self, is_damaged: bool) -> Self {
        let bit = if is_damaged { DAMAGED_BIT } else { 0 };
        Self { len_and_marks: self.len_and_marks & !DAMAGED_BIT | bit, ..self }
    }
}

/// All that a footer says of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    pub group: GroupId,
    pub entry: Entry,
    pub wrapped_key: WrappedKey,
}

impl Listed {
    pub fn new(header: &RecordHeader, place: Place, record_len: usize) -> Self {
        let entry = Entry::new(
            header.chunk.id,
            header.chunk.digest.into(),
            header.shard,
            place,
            record_len,
        );
        Self { group: header.chunk.group, entry, wrapped_key: header.wrapped_key }
    }

    /// In this order each group's records are side by side, however often it splits.
    pub fn rank(&self) -> (GroupId, ChunkId) {
        (self.group, self.entry.chunk)
    }
}

pub fn footer_len(records: usize) -> usize {
    records * (KEY_BYTES + ENTRY_BYTES) + TRAILER_BYTES
}

pub fn encode(segment: SegmentId, hiding: Hiding, records: &[Listed]) -> Vec<u8> {
    let mut out = Vec::with_capacity(footer_len(records.len()));
    records.iter().for_each(|record| put_wrapped(&mut out, &record.wrapped_key));
    for Listed { group, entry, .. } in records {
        out.put_u32_le(group.0);
        out.put_slice(&entry.chunk.0);
        out.put_slice(&entry.digest.0);
        out.put_u32_le(entry.offset);
        out.put_u32_le(entry.len_and_marks);
    }
    let (keys, entries) = out.split_at_mut(records.len() * KEY_BYTES);
    let keys_crc = section_crc(segment, keys);
    toggle_digests(hiding, segment, keys_crc, entries);
    let entries_crc = section_crc(segment, entries) ^ entries_mask(hiding, keys_crc);
    out.put_u32_le(records.len() as u32);
    out.put_u32_le(keys_crc);
    out.put_u32_le(entries_crc);
    out.put_slice(&MAGIC);
    out
}

/// Hides or shows them. Two footers with the same keys and first chunk list the same records.
fn toggle_digests(hiding: Hiding, segment: SegmentId, keys_crc: u32, entries: &mut [u8]) {
    let (Hiding::Under(key), Some(first)) = (hiding, entries.get(..DIGEST.start)) else { return };
    let sizes = [segment.0, entries.len() as u64, keys_crc.into()].map(u64::to_le_bytes);
    let context = [sizes.as_flattened(), first].concat();
    let (entries, _) = entries.as_chunks_mut::<ENTRY_BYTES>();
    let mut digests: Vec<[u8; 16]> = entries.iter().map(|it| get_array(&mut &it[DIGEST])).collect();
    key.toggle_fields(&context, digests.as_flattened_mut());
    entries.iter_mut().zip(digests).for_each(|(entry, new)| entry[DIGEST].copy_from_slice(&new));
}

/// Hidden digests depend on the keys' checksum, and a start reads no keys. So the entries' covers it.
fn entries_mask(hiding: Hiding, keys_crc: u32) -> u32 {
    if matches!(hiding, Hiding::Clear) { 0 } else { keys_crc }
}

fn section_crc(segment: SegmentId, section: &[u8]) -> u32 {
    checksum(&[&segment.0.to_le_bytes(), section])
}

/// A trailer that was found in a file. Each reading gives `None` if it meets damage.
pub struct Footer {
    start: usize,
    records: usize,
    keys_crc: u32,
    entries_crc: u32,
}

type Reading<T> = fn(&Footer, &mut Window) -> io::Result<Option<T>>;

impl Footer {
    pub fn at_end<T>(file: &mut Window, read: Reading<T>) -> io::Result<Option<T>> {
        let end = file.file_bytes;
        file.get(end.saturating_sub(TAIL_BYTES)..end)?;
        Self::ending_at(file, end, read)
    }

    pub fn ending_at<T>(file: &mut Window, end: usize, read: Reading<T>) -> io::Result<Option<T>> {
        let mut trailer = file.get(end.saturating_sub(TRAILER_BYTES)..end)?;
        if trailer.len() < TRAILER_BYTES || !trailer.ends_with(&MAGIC) {
            return Ok(None);
        }
        let records = trailer.get_u32_le() as usize;
        let (keys_crc, entries_crc) = (trailer.get_u32_le(), trailer.get_u32_le());
        let Some(start) = end.checked_sub(footer_len(records)) else { return Ok(None) };
        read(&Self { start, records, keys_crc, entries_crc }, file)
    }

    /// The last sound one, and where it ends.
    pub fn last<T>(file: &mut Window, read: Reading<T>) -> io::Result<Option<(T, usize)>> {
        let mut end = file.file_bytes;
        if let Some(found) = Self::at_end(file, read)? {
            return Ok(Some((found, end)));
        }
        while end >= TRAILER_BYTES {
            let start = end.saturating_sub(SEARCH_BYTES);
            let magics = memchr::memmem::find_iter(file.get(start..end)?, &MAGIC);
            let ends: Vec<_> = magics.map(|at| start + at + MAGIC.len()).collect();
            for end in ends.into_iter().rev() {
                if let Some(found) = Self::ending_at(file, end, read)? {
                    return Ok(Some((found, end)));
                }
            }
            end = start + MAGIC.len() - 1;
        }
        Ok(None)
    }

    pub fn entries(&self, file: &mut Window) -> io::Result<Option<Vec<(GroupId, Entry)>>> {
        let (start, segment) = (self.start + self.records * KEY_BYTES, file.segment);
        let crc = self.entries_crc ^ entries_mask(file.hiding, self.keys_crc);
        let section = self.section(file, start, ENTRY_BYTES, crc)?;
        let Some(mut entries) = section.map(<[u8]>::to_vec) else { return Ok(None) };
        toggle_digests(file.hiding, segment, self.keys_crc, &mut entries);
        let parse = |mut from: &[u8]| {
            let group = GroupId(from.get_u32_le());
            let entry = Entry {
                chunk: ChunkId(get_array(&mut from)),
                digest: ShortDigest(get_array(&mut from)),
                segment,
                offset: from.get_u32_le(),
                len_and_marks: from.get_u32_le(),
            };
            (group, entry)
        };
        let entries = Vec::from_iter(entries.chunks_exact(ENTRY_BYTES).map(parse));
        let names_a_shard =
            |entry: &Entry| split_shard(entry.len_and_marks & !DAMAGED_BIT).is_some();
        Ok(entries.iter().all(|(_, entry)| names_a_shard(entry)).then_some(entries))
    }

    pub fn listing(&self, file: &mut Window) -> io::Result<Option<Vec<Listed>>> {
        let Some(entries) = self.entries(file)? else { return Ok(None) };
        let wrapped_key = |mut from: &[u8]| get_wrapped(&mut from);
        let keys = self.section(file, self.start, KEY_BYTES, self.keys_crc)?;
        let keys = keys.map(|keys| keys.chunks_exact(KEY_BYTES).map(wrapped_key));
        let listed = |((group, entry), wrapped_key)| Listed { group, entry, wrapped_key };
        Ok(keys.map(|keys| entries.into_iter().zip(keys).map(listed).collect()))
    }

    fn section<'a>(
        &self,
        file: &'a mut Window,
        start: usize,
        item_bytes: usize,
        crc: u32,
    ) -> io::Result<Option<&'a [u8]>> {
        let (len, segment) = (self.records * item_bytes, file.segment);
        let bytes = file.get(start..start + len)?;
        let sound = bytes.len() == len && section_crc(segment, bytes) == crc;
        Ok(sound.then_some(bytes))
    }
}
