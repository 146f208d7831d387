//! The segment file: `header | records | footer`, with zeroes allowed between any two parts.
//!
//! A file holds one (tenant, key version), so a purge is an unlink. Records and a further footer may
//! follow a footer, but not after a restart. On a full disk, a footer may list only the live records,
//! with holes in place of the others.
//!
//! The header is a framed small file `KFSG`. [`record`] and [`footer`] give the other parts' bytes.
//! Integers are little-endian, and checksums are CRC32C.

pub mod footer;
pub mod record;
pub mod scan;
pub mod window;

use std::io;

use keyfall_crypto::SealingKey;
use keyfall_disk::{AlignedBuffer, BLOCK_BYTES, File, Format, FormatError};
pub use keyfall_disk::{frame, unframe};
use keyfall_proto::chunk::RecordHeader;
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{Fingerprint, KeyVersion, TenantId};
use serde::{Deserialize, Serialize};
use window::Window;

/// Numbers a node's segment files in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u64);

/// What all the records of a segment are sealed under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentKey {
    pub tenant: TenantId,
    pub version: KeyVersion,
}

impl SegmentKey {
    pub fn of(header: &RecordHeader) -> Self {
        Self { tenant: header.owner.object.tenant, version: header.key_version }
    }
}

/// Where a record starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub segment: SegmentId,
    pub offset: u32,
}

/// The name repeats the key, so that even a file that cannot be read shows what it is under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentName {
    pub id: SegmentId,
    pub key: SegmentKey,
    /// Of the key that had this version's number when the file was made. `None` in format 1.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub fingerprint: Option<Fingerprint>,
    /// The id of the sealing key that hides its names and digests.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub hidden_by: Option<u32>,
}

/// How a segment has its records' names and digests.
#[derive(Clone, Copy)]
pub enum Hiding<'a> {
    Clear,
    Under(&'a SealingKey),
    /// Under a key that is not at hand. Names read as question marks, and digests as noise.
    Unreadable,
}

impl SegmentName {
    pub fn file_name(&self) -> String {
        let Self { id, key, fingerprint, hidden_by } = self;
        let hidden_by = hidden_by.map(|it| format!("-h{it:08x}")).unwrap_or_default();
        let fingerprint = fingerprint.map(|it| format!("-{it}")).unwrap_or_default();
        format!("{:016x}-v{}-{:012}{fingerprint}{hidden_by}.seg", key.tenant.0, key.version, id.0)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let mut parts = file_name.strip_suffix(".seg")?.split('-');
        let tenant = TenantId(u64::from_str_radix(parts.next()?, 16).ok()?);
        let version = KeyVersion(parts.next()?.strip_prefix('v')?.parse().ok()?);
        let id = SegmentId(parts.next()?.parse().ok()?);
        let fingerprint = parts.clone().next().and_then(|text| text.parse().ok());
        let hidden_by =
            parts.find_map(|text| u32::from_str_radix(text.strip_prefix('h')?, 16).ok());
        Some(Self { id, key: SegmentKey { tenant, version }, fingerprint, hidden_by })
            .filter(|name| name.file_name() == file_name)
    }

    pub fn hiding<'a>(&self, key: Option<&'a SealingKey>) -> Hiding<'a> {
        let Some(id) = self.hidden_by else { return Hiding::Clear };
        key.filter(|key| key.id() == id).map_or(Hiding::Unreadable, Hiding::Under)
    }

    /// Whether it is under a key that `view` does not know, as when control was restored from a
    /// backup that is older than the key. Such a file is not read, vouched for or rewritten.
    pub fn is_foreign(&self, view: &ClusterView) -> bool {
        let SegmentKey { tenant, version } = self.key;
        match view.tenants.get(&tenant).and_then(|tenant| tenant.live_keys.get(&version)) {
            Some(live) => self.fingerprint.is_some_and(|mine| mine != live.fingerprint),
            None => view.key_state(tenant, version) != Some(KeyState::Destroyed),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentHeader {
    pub name: SegmentName,
    pub tenant_name: String,
}

impl Format for SegmentHeader {
    const MAGIC: [u8; 4] = *b"KFSG";
    const VERSION: u16 = 1;
}

impl SegmentHeader {
    /// `None` if it is damaged, or if the file is no segment.
    pub fn read(file: &mut Window) -> io::Result<Option<Self>> {
        match unframe(&mut file.get(0..BLOCK_BYTES)?) {
            Ok(header) => Ok(Some(header)),
            Err(FormatError::Damaged) => Ok(None),
            Err(later) => Err(later.into()),
        }
    }
}

/// Reads the blocks around `len` bytes at `offset`. Returns those bytes, or fewer at the file's end.
pub fn read_aligned<'a>(
    file: &dyn File,
    buffer: &'a mut [u8],
    offset: u64,
    len: usize,
) -> io::Result<&'a [u8]> {
    let skip = offset as usize % BLOCK_BYTES;
    let blocks = &mut buffer[..(skip + len).next_multiple_of(BLOCK_BYTES)];
    let read = file.read_at(blocks, offset - skip as u64)?;
    Ok(&blocks[skip.min(read)..read.min(skip + len)])
}

/// A buffer in which `read_aligned` can read `len` bytes from any offset.
pub fn buffer_for(len: usize) -> AlignedBuffer {
    AlignedBuffer::new(len + BLOCK_BYTES)
}

fn checksum(parts: &[&[u8]]) -> u32 {
    let mut crc = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    parts.iter().for_each(|part| crc.update(part));
    crc.finalize() as u32
}
