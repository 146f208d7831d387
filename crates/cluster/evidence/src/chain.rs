//! An audit chain's bytes, and their check. Each entry is one frame, and all copies have the same bytes:
//!
//! `length (4) | !length (4) | body: postcard(format, number, tenant, entry) | hash (32)`
//!
//! The hash is BLAKE3 of the previous frame's hash and this body. Before the first frame stands a
//! hash of the chain's name, so one chain cannot pass for another.

use std::io;
use std::sync::Arc;

use keyfall_disk::File;
use keyfall_proto::audit::{ChainFault, ChainHead};
use keyfall_types::{Digest, NodeId, TenantId};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Filed};

const FORMAT: u8 = 1;
const HEAD_BYTES: usize = 8;
const HASH_BYTES: usize = 32;
/// No frame is longer, so a voter that is sent this many bytes can always add at least one entry.
pub const PIECE_BYTES: usize = 1 << 20;
const READ_BYTES: usize = 64 << 10;

/// The end of a chain, or of some of its first entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub bytes: u64,
    pub entries: u64,
    pub hash: Digest,
}

/// Every format begins a body with these fields, so any release can follow any chain.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    format: u8,
    pub number: u64,
    pub tenant: Option<TenantId>,
}

pub struct Frame<'a> {
    pub label: Label,
    entry: &'a [u8],
}

impl Frame<'_> {
    pub fn entry(&self) -> io::Result<Entry> {
        let entry = postcard::from_bytes(self.entry).ok().filter(|_| self.label.format == FORMAT);
        entry.ok_or_else(|| io::Error::other("a later release wrote this entry; upgrade Keyfall"))
    }
}

impl Tip {
    pub fn origin(chain: &str) -> Self {
        let hash = blake3::derive_key("keyfall 2027-01 audit chain", chain.as_bytes());
        Self { bytes: 0, entries: 0, hash: Digest(hash) }
    }

    pub fn head_of(&self, chain: &str) -> ChainHead {
        ChainHead { chain: chain.into(), entries: self.entries, hash: self.hash.to_string() }
    }

    fn after(&self, body: &[u8]) -> Self {
        let hash = blake3::Hasher::new().update(&self.hash.0).update(body).finalize();
        let bytes = self.bytes + (HEAD_BYTES + body.len() + HASH_BYTES) as u64;
        Self { bytes, entries: self.entries + 1, hash: Digest(hash.into()) }
    }

    /// Adds the next frame to `out`, and moves past it.
    pub fn write(&mut self, (tenant, entry): &Filed, out: &mut Vec<u8>) {
        let label = Label { format: FORMAT, number: self.entries + 1, tenant: *tenant };
        let body = postcard::to_stdvec(&(label, entry)).expect("entries always serialise");
        assert!(HEAD_BYTES + body.len() + HASH_BYTES <= PIECE_BYTES, "an entry is too long");
        *self = self.after(&body);
        let length = body.len() as u32;
        for part in [&length.to_le_bytes()[..], &(!length).to_le_bytes(), &body, &self.hash.0] {
            out.extend_from_slice(part);
        }
    }

    /// Checks the frame at the start of `bytes`, and moves past it. `None` if it is incomplete.
    pub fn read<'a>(&mut self, bytes: &'a [u8]) -> Result<Option<Frame<'a>>, ChainFault> {
        let Some(length) = frame_length(bytes)?.filter(|length| *length <= bytes.len()) else {
            return Ok(None);
        };
        let (body, hash) = bytes[HEAD_BYTES..length].split_at(length - HEAD_BYTES - HASH_BYTES);
        let (label, entry) =
            postcard::take_from_bytes::<Label>(body).map_err(|_| ChainFault::Altered)?;
        let next = self.after(body);
        if next.hash.0 != hash {
            let skips = label.number > next.entries;
            return Err(if skips { ChainFault::Missing } else { ChainFault::Altered });
        }
        *self = next;
        Ok(Some(Frame { label, entry }))
    }
}

/// The length has its own check, so that a damaged one is not taken for a torn write.
fn frame_length(bytes: &[u8]) -> Result<Option<usize>, ChainFault> {
    let [length, check, ..] = bytes.as_chunks().0 else { return Ok(None) };
    let (length, check) = (u32::from_le_bytes(*length), u32::from_le_bytes(*check));
    let whole = HEAD_BYTES + length as usize + HASH_BYTES;
    if length == !check && whole <= PIECE_BYTES {
        Ok(Some(whole))
    } else {
        Err(ChainFault::Altered)
    }
}

/// Reads and checks a file's frames in order. It blocks its thread on the disk.
pub struct Walk {
    file: Arc<dyn File>,
    /// Where the frames that were read so far end.
    pub tip: Tip,
    end: u64,
    buffer: Vec<u8>,
    /// `buffer[consumed..]` are the file's bytes from `tip.bytes` on.
    consumed: usize,
}

impl Walk {
    pub fn new(file: Arc<dyn File>, tip: Tip, end: u64) -> Self {
        Self { file, tip, end, buffer: Vec::new(), consumed: 0 }
    }

    /// Starts at a frame boundary. The tip then counts entries from there.
    pub fn from_offset(
        file: Arc<dyn File>,
        chain: &str,
        offset: u64,
        end: u64,
    ) -> io::Result<Self> {
        let mut tip = Tip { bytes: offset, ..Tip::origin(chain) };
        if let Some(previous_hash) = offset.checked_sub(HASH_BYTES as u64) {
            file.read_at(&mut tip.hash.0, previous_hash)?;
        }
        Ok(Self::new(file, tip, end))
    }

    /// `None` at the end, and `Truncated` if the file stops short of it or inside a frame.
    pub fn next_frame(&mut self) -> Result<Option<Frame<'_>>, ChainFault> {
        if self.tip.bytes >= self.end {
            return Ok(None);
        }
        self.fill(HEAD_BYTES)?;
        let length = frame_length(&self.buffer[self.consumed..])?.ok_or(ChainFault::Truncated)?;
        self.fill(length)?;
        let frame = self.tip.read(&self.buffer[self.consumed..])?.ok_or(ChainFault::Truncated)?;
        self.consumed += length;
        Ok(Some(frame))
    }

    fn fill(&mut self, wanted: usize) -> Result<(), ChainFault> {
        if self.buffer.len() - self.consumed < wanted {
            let left = usize::try_from(self.end - self.tip.bytes).unwrap_or(usize::MAX);
            self.buffer.resize(wanted.max(READ_BYTES).min(left), 0);
            let read = self.file.read_at(&mut self.buffer, self.tip.bytes);
            self.buffer.truncate(read.map_err(|_| ChainFault::Unreadable)?);
            self.consumed = 0;
        }
        Ok(())
    }
}

/// Somebody's word that the chain's entry number `entries` has this hash. The hashes alone expose a
/// changed entry, but only a claim exposes a chain that was rewritten or cut short.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub entries: u64,
    pub hash: String,
    /// The voter that makes it, or `None` if a certificate or control's record of an archive does.
    pub by: Option<NodeId>,
}

/// The number of an entry, and what is wrong there.
pub type Flaw = (u64, ChainFault);

/// The claims that one copy of a chain must bear out, as it is read from its first entry on.
pub struct Claims {
    /// The claim on the earliest entry comes last.
    ahead: Vec<Claim>,
    unmet: Vec<(Option<NodeId>, Flaw)>,
}

impl Claims {
    pub fn new(mut claims: Vec<Claim>) -> Self {
        claims.sort_unstable_by(|a, b| b.cmp(a));
        Self { ahead: claims, unmet: Vec::new() }
    }

    /// Gives `visit` each sound entry's tip and tenant. Returns the fault that ended the walk, if any.
    pub fn follow(
        &mut self,
        mut walk: Walk,
        mut visit: impl FnMut(Tip, Option<TenantId>),
    ) -> Option<ChainFault> {
        loop {
            match walk.next_frame().map(|frame| frame.map(|frame| frame.label.tenant)) {
                Ok(Some(tenant)) => visit(walk.tip, tenant),
                end => return end.err(),
            }
            while let Some(claim) = self.ahead.pop_if(|claim| claim.entries <= walk.tip.entries) {
                if claim.hash != walk.tip.hash.to_string() {
                    self.unmet.push((claim.by, (claim.entries, ChainFault::Diverged)));
                }
            }
        }
    }

    /// The claims that a copy with this many sound entries contradicts or does not reach, by who made them.
    pub fn unmet(mut self, entries: u64) -> Vec<(Option<NodeId>, Flaw)> {
        let cut = (entries + 1, ChainFault::Truncated);
        self.unmet.extend(self.ahead.iter().map(|claim| (claim.by, cut)));
        self.unmet
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{ChunkId, Timestamp};
    use proptest::prelude::*;

    use super::*;
    use crate::entry::Event;

    fn chain(sizes: &[usize]) -> (Vec<u8>, Vec<Tip>) {
        let (mut bytes, mut tip) = (Vec::new(), Tip::origin("a"));
        let write = |&size| {
            let chunks = vec![ChunkId::random(); size];
            let event = Event::Read { custodian: NodeId(1), chunks };
            let entry = Entry { time: Timestamp(1), version: None, count: size as u64, event };
            tip.write(&(Some(TenantId(1)), entry), &mut bytes);
            tip
        };
        let tips = sizes.iter().map(write).collect();
        (bytes, tips)
    }

    fn read_all(bytes: &[u8]) -> (Tip, Option<ChainFault>) {
        let mut tip = Tip::origin("a");
        loop {
            match tip.read(&bytes[tip.bytes as usize..]) {
                Ok(Some(frame)) => drop(frame.entry().unwrap()),
                end => return (tip, end.err()),
            }
        }
    }

    proptest! {
        #[test]
        fn a_flipped_bit_names_its_entry_and_a_cut_is_no_damage(
            sizes in prop::collection::vec(0..40usize, 1..8),
            place: prop::sample::Index,
            bit in 0..8u8,
        ) {
            let (mut bytes, tips) = chain(&sizes);
            prop_assert_eq!(read_all(&bytes), (tips[tips.len() - 1], None));
            let at = place.index(bytes.len());
            let whole = tips.iter().filter(|tip| tip.bytes <= at as u64).count() as u64;
            let (tip, fault) = read_all(&bytes[..at]);
            prop_assert_eq!((tip.entries, fault), (whole, None));
            bytes[at] ^= 1 << bit;
            let (tip, fault) = read_all(&bytes);
            prop_assert_eq!((tip.entries, fault.is_some()), (whole, true));
        }
    }
}
