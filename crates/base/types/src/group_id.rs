//! A placement group's id, which also says which chunks the group has.

use std::cmp::Ordering;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ChunkId;

const NUMBER_BITS: u32 = 19;

/// A placement group.
///
/// A group begins as an *origin*, whose id is a plain number. Records and the catalog name only
/// origins. A split replaces a group by two halves, which divide its chunks by the next bit of their
/// ids. So an id means the same chunks in every view, however old, and a split rewrites nothing.
///
/// The low bits are the origin's number, and the high bits count through its halves, level by level.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

impl GroupId {
    pub const MAX_SPLITS: u32 = u32::BITS - NUMBER_BITS - 1;

    /// The origin after this group's.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.origin().0 + 1)
    }

    #[must_use]
    pub const fn origin(self) -> Self {
        self.with_path(1)
    }

    /// A one, and then the bits with which its chunks' ids begin.
    const fn path(self) -> u32 {
        (self.0 >> NUMBER_BITS) + 1
    }

    const fn with_path(self, path: u32) -> Self {
        Self((path - 1) << NUMBER_BITS | self.0 & ((1 << NUMBER_BITS) - 1))
    }

    /// How many lie between its origin and it.
    pub const fn splits(self) -> u32 {
        self.path().ilog2()
    }

    pub fn halves(self) -> Option<[Self; 2]> {
        let half = |bit| self.with_path(self.path() << 1 | bit);
        (self.splits() < Self::MAX_SPLITS).then(|| [0, 1].map(half))
    }

    /// The groups that contain this one, from its origin to itself.
    pub fn lineage(self) -> impl Iterator<Item = Self> {
        (0..=self.splits()).rev().map(move |above| self.with_path(self.path() >> above))
    }

    /// The group that would have this chunk of its origin after every possible split.
    #[must_use]
    pub fn narrowed_to(self, chunk: ChunkId) -> Self {
        let prefix = u128::from_be_bytes(chunk.0) >> (u128::BITS - Self::MAX_SPLITS);
        self.with_path(1 << Self::MAX_SPLITS | prefix as u32)
    }

    /// Whether it has every chunk that `other` has.
    pub fn contains(self, other: Self) -> bool {
        let below = other.splits().checked_sub(self.splits());
        below.is_some_and(|below| other.with_path(other.path() >> below) == self)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.contains(other) || other.contains(self)
    }

    /// Whether this chunk of its origin is the group's.
    pub fn covers(self, chunk: ChunkId) -> bool {
        self.contains(self.narrowed_to(chunk))
    }

    /// The ids that it covers.
    pub fn chunks(self) -> RangeInclusive<ChunkId> {
        *self.slice(0).start()..=*self.slice(u8::MAX).end()
    }

    /// One of the 256 equal parts of its chunks, by which members compare their copies.
    pub fn slice(self, slice: u8) -> RangeInclusive<ChunkId> {
        let free_bits = self.bits_after_slice();
        // The shift drops the path's leading one.
        let first = u128::from(self.path() << u8::BITS | u32::from(slice)) << free_bits;
        ChunkId(first.to_be_bytes())..=ChunkId((first | ((1 << free_bits) - 1)).to_be_bytes())
    }

    pub fn slice_of(self, chunk: ChunkId) -> u8 {
        (u128::from_be_bytes(chunk.0) >> self.bits_after_slice()) as u8
    }

    fn bits_after_slice(self) -> u32 {
        u128::BITS - self.splits() - u8::BITS
    }
}

/// The groups of one origin come together, after the origin itself.
impl Ord for GroupId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.rotate_right(NUMBER_BITS).cmp(&other.0.rotate_right(NUMBER_BITS))
    }
}

impl PartialOrd for GroupId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// `7.01` has those chunks of origin 7 whose ids begin with the bits 01.
impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &format!("{:b}", self.path())[1..] {
            "" => self.0.fmt(f),
            prefix => write!(f, "{}.{prefix}", self.origin()),
        }
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "GroupId({self})")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_split_puts_a_chunk_in_one_half_and_one_of_its_slices() {
        let edges = [ChunkId([0; 16]), ChunkId([0xff; 16])];
        for chunk in edges.into_iter().chain((0..100).map(|_| ChunkId::random())) {
            let mut lineage = vec![GroupId(7)];
            while let Some(halves) = lineage[lineage.len() - 1].halves() {
                let [own, other] =
                    if halves[0].covers(chunk) { halves } else { [halves[1], halves[0]] };
                assert!(own.covers(chunk) && !other.covers(chunk) && !own.overlaps(other));
                assert!(own.chunks().contains(&chunk) && !other.chunks().contains(&chunk));
                let slices = (0..=u8::MAX).filter(|slice| own.slice(*slice).contains(&chunk));
                assert_eq!(Vec::from_iter(slices), [own.slice_of(chunk)]);
                assert_eq!((own.origin(), own.next()), (GroupId(7), GroupId(8)));
                assert!(GroupId(7) < own && own < GroupId(8) && !GroupId(8).overlaps(own));
                lineage.push(own);
            }
            assert_eq!(Vec::from_iter(GroupId(7).narrowed_to(chunk).lineage()), lineage);
        }
    }

    #[test]
    fn an_origin_is_sliced_by_the_first_byte_as_in_format_4() {
        let chunk = ChunkId::random();
        assert_eq!(GroupId(7).slice_of(chunk), chunk.0[0]);
    }

    #[test]
    fn a_half_is_shown_with_its_bits() {
        let quarter = GroupId(7).halves().unwrap()[0].halves().unwrap()[1];
        assert_eq!(format!("{} {quarter}", GroupId(7)), "7 7.01");
    }
}
