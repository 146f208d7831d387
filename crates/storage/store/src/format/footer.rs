//! The list at the end of a sealed segment: `wrapped keys | entries | trailer`.
//!
//! A start reads only the entries. A sweep reads the keys too, so that it can call the key service
//! for thousands of copies before it reads any of them. A footer is written only after all that it
//! lists is synced, and need not be synced itself: a file without one is scanned.

use std::io;

use bytes::{Buf, BufMut};
use keyfall_disk::File;
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::keys::WrappedKey;
use keyfall_types::{ChunkId, Digest, GroupId};

use super::record::{get_array, get_wrapped, put_wrapped};
use super::{Place, SegmentId, buffer_for, checksum, read_aligned};

const MAGIC: [u8; 4] = *b"\xFFKF1";
const KEY_BYTES: usize = 48;
const ENTRY_BYTES: usize = 44;
const TRAILER_BYTES: usize = 16;
const DAMAGED_BIT: u32 = 1 << 31;

/// What the index knows of one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub chunk: ChunkId,
    pub digest: ShortDigest,
    pub segment: SegmentId,
    pub offset: u32,
    len_and_damage: u32,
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
    pub fn place(&self) -> Place {
        Place { segment: self.segment, offset: self.offset }
    }

    /// Of the whole record.
    pub fn bytes(&self) -> usize {
        (self.len_and_damage & !DAMAGED_BIT) as usize
    }

    pub fn end(&self) -> usize {
        self.offset as usize + self.bytes()
    }

    pub fn is_damaged(&self) -> bool {
        self.len_and_damage & DAMAGED_BIT != 0
    }

    #[must_use]
    pub fn damaged(self) -> Self {
        Self { len_and_damage: self.len_and_damage | DAMAGED_BIT, ..self }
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
        let entry = Entry {
            chunk: header.chunk.id,
            digest: header.chunk.digest.into(),
            segment: place.segment,
            offset: place.offset,
            len_and_damage: record_len as u32,
        };
        Self { group: header.chunk.group, entry, wrapped_key: header.wrapped_key }
    }
}

pub fn footer_len(records: usize) -> usize {
    records * (KEY_BYTES + ENTRY_BYTES) + TRAILER_BYTES
}

pub fn encode(segment: SegmentId, records: &[Listed]) -> Vec<u8> {
    let mut out = Vec::with_capacity(footer_len(records.len()));
    records.iter().for_each(|record| put_wrapped(&mut out, &record.wrapped_key));
    for Listed { group, entry, .. } in records {
        out.put_u32_le(group.0);
        out.put_slice(&entry.chunk.0);
        out.put_slice(&entry.digest.0);
        out.put_u32_le(entry.offset);
        out.put_u32_le(entry.len_and_damage);
    }
    let (keys, entries) = out.split_at(records.len() * KEY_BYTES);
    let (keys_crc, entries_crc) = (section_crc(segment, keys), section_crc(segment, entries));
    out.put_u32_le(records.len() as u32);
    out.put_u32_le(keys_crc);
    out.put_u32_le(entries_crc);
    out.put_slice(&MAGIC);
    out
}

fn section_crc(segment: SegmentId, section: &[u8]) -> u32 {
    checksum(&[&segment.0.to_le_bytes(), section])
}

/// A trailer that was found at the end of a file. Each reading gives `None` if it meets damage.
pub struct Footer<'a> {
    file: &'a dyn File,
    segment: SegmentId,
    start: u64,
    records: usize,
    keys_crc: u32,
    entries_crc: u32,
}

impl<'a> Footer<'a> {
    pub fn find(file: &'a dyn File, segment: SegmentId) -> io::Result<Option<Self>> {
        let size = file.size()?;
        let mut buffer = buffer_for(TRAILER_BYTES);
        let offset = size.saturating_sub(TRAILER_BYTES as u64);
        let mut trailer = read_aligned(file, &mut buffer, offset, TRAILER_BYTES)?;
        if trailer.len() < TRAILER_BYTES || !trailer.ends_with(&MAGIC) {
            return Ok(None);
        }
        let records = trailer.get_u32_le() as usize;
        let (keys_crc, entries_crc) = (trailer.get_u32_le(), trailer.get_u32_le());
        let start = size.checked_sub(footer_len(records) as u64);
        Ok(start.map(|start| Self { file, segment, start, records, keys_crc, entries_crc }))
    }

    pub fn entries(&self) -> io::Result<Option<Vec<(GroupId, Entry)>>> {
        let start = self.start + (self.records * KEY_BYTES) as u64;
        self.section(start, ENTRY_BYTES, self.entries_crc, |mut from| {
            let group = GroupId(from.get_u32_le());
            let entry = Entry {
                chunk: ChunkId(get_array(&mut from)),
                digest: ShortDigest(get_array(&mut from)),
                segment: self.segment,
                offset: from.get_u32_le(),
                len_and_damage: from.get_u32_le(),
            };
            (group, entry)
        })
    }

    pub fn listing(&self) -> io::Result<Option<Vec<Listed>>> {
        let keys =
            self.section(self.start, KEY_BYTES, self.keys_crc, |mut from| get_wrapped(&mut from))?;
        Ok(self.entries()?.zip(keys).map(|(entries, keys)| {
            let listed = |((group, entry), wrapped_key)| Listed { group, entry, wrapped_key };
            entries.into_iter().zip(keys).map(listed).collect()
        }))
    }

    fn section<T>(
        &self,
        start: u64,
        item_bytes: usize,
        crc: u32,
        parse: impl Fn(&[u8]) -> T,
    ) -> io::Result<Option<Vec<T>>> {
        let len = self.records * item_bytes;
        let mut buffer = buffer_for(len);
        let bytes = read_aligned(self.file, &mut buffer, start, len)?;
        let sound = bytes.len() == len && section_crc(self.segment, bytes) == crc;
        Ok(sound.then(|| bytes.chunks_exact(item_bytes).map(parse).collect()))
    }
}
