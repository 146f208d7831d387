//! How a group stores its chunks, and which member has which part.

use std::ops::{Deref, DerefMut};

use keyfall_types::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Group, GroupMember};

/// A chunk is cut into data shards, and gets parity shards. Each seat of its group keeps one shard.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Code {
    /// 1+2, in which every shard is the whole chunk.
    #[default]
    #[serde(rename = "copies")]
    Copies,
    #[serde(rename = "3+3")]
    ThreePlusThree,
    #[serde(rename = "4+2")]
    FourPlusTwo,
}

impl std::fmt::Display for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl std::str::FromStr for Code {
    type Err = de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(de::value::StrDeserializer::new(name))
    }
}

impl Code {
    pub const ALL: [Self; 3] = [Self::Copies, Self::ThreePlusThree, Self::FourPlusTwo];

    pub const fn seats(self) -> usize {
        match self {
            Self::Copies => 3,
            Self::ThreePlusThree | Self::FourPlusTwo => MOST_SEATS,
        }
    }

    /// The different shards that a read needs.
    pub const fn needed(self) -> usize {
        match self {
            Self::Copies => 1,
            Self::ThreePlusThree => 3,
            Self::FourPlusTwo => 4,
        }
    }

    /// Any so many witnesses have the `needed` shards of every acknowledged chunk, so a fill copies from them.
    pub const fn majority(self) -> usize {
        self.seats() / 2 + 1
    }

    /// A chunk on so many seats outlasts any minority of its group. An acknowledgement, a drop and a
    /// proof each need that.
    pub const fn safe(self) -> usize {
        self.needed() + self.seats() - self.majority()
    }

    /// How many losses make a chunk unreadable that is on so many seats. For copies, that is their number.
    pub const fn copies_worth(self, seats: usize) -> usize {
        (seats + 1).saturating_sub(self.needed())
    }

    /// Whether these give the chunk back.
    pub fn is_readable_from(self, shards: impl IntoIterator<Item = ShardId>) -> bool {
        let own = shards.into_iter().filter(|shard| shard.code == self);
        own.fold(0_u8, |bits, shard| bits | 1 << shard.number).count_ones() as usize
            >= self.needed()
    }

    /// The most seats of a group that one zone should have.
    pub const fn seats_per_zone(self) -> usize {
        match self {
            Self::Copies | Self::FourPlusTwo => 1,
            Self::ThreePlusThree => 2,
        }
    }

    /// The different shards, with the data shards first. All copies are one and the same shard.
    pub fn shards(self) -> impl ExactSizeIterator<Item = ShardId> {
        let count = if self == Self::Copies { 1 } else { self.seats() as u8 };
        (0..count).map(move |number| ShardId { code: self, number })
    }

    /// The shard that a seat keeps. `None` if the code has no such seat.
    pub fn shard_at(self, seat: usize) -> Option<ShardId> {
        self.shards().nth(seat % self.shards().len()).filter(|_| seat < self.seats())
    }
}

/// Says which of a chunk's shards a record holds. Its number is always one that its code has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShardId {
    code: Code,
    number: u8,
}

impl ShardId {
    /// A copy of the whole chunk.
    pub const WHOLE: Self = Self { code: Code::Copies, number: 0 };

    pub fn code(self) -> Code {
        self.code
    }

    pub fn number(self) -> usize {
        self.number.into()
    }

    /// Whether it is a plain part of the chunk, which a reader need not decode.
    pub fn is_data(self) -> bool {
        self.number() < self.code.needed()
    }

    /// Five bits, as disks and calls have them. Zero is a copy, so earlier formats read as they did.
    pub fn to_bits(self) -> u8 {
        (self.code as u8) << 3 | self.number
    }

    pub fn from_bits(bits: u8) -> Option<Self> {
        let codes = [Code::Copies, Code::ThreePlusThree, Code::FourPlusTwo];
        codes.get(usize::from(bits >> 3))?.shards().nth(usize::from(bits & 7))
    }
}

impl Serialize for ShardId {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.to_bits() {
            0 => keyfall_types::since_v7::serialize(&0_u8, to),
            // An earlier format would leave it out, and its reader would take the shard for a copy.
            bits => keyfall_types::only_v7::serialize(&bits, to),
        }
    }
}

impl<'de> Deserialize<'de> for ShardId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bits(keyfall_types::since_v7::deserialize(from)?)
            .ok_or_else(|| de::Error::custom("no code has this shard"))
    }
}

impl Group {
    /// The shard that a member keeps. Its deputy keeps the same, and so does the target of a move off it.
    pub fn shard_of(&self, node: NodeId) -> Option<ShardId> {
        let member = self.holders().find(|it| it.to == node)?.from;
        self.code().shard_at(self.nodes().position(|it| it == member)?)
    }
}

const FIRST_SEATS: usize = Code::Copies.seats();
pub const MOST_SEATS: usize = 6;

/// A group's members in the order of their seats, as many as its code has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seats {
    code: Code,
    /// Those past the code's seats are never changed, so they do not affect equality.
    members: [GroupMember; MOST_SEATS],
}

impl Seats {
    /// `None` unless there is one member for each seat.
    pub fn new(code: Code, members: &[GroupMember]) -> Option<Self> {
        let mut seats = Self { code, members: [GroupMember::NOBODY; MOST_SEATS] };
        (members.len() == seats.len()).then(|| {
            seats.copy_from_slice(members);
            seats
        })
    }

    pub fn code(&self) -> Code {
        self.code
    }
}

impl From<[GroupMember; FIRST_SEATS]> for Seats {
    fn from(members: [GroupMember; FIRST_SEATS]) -> Self {
        Self::new(Code::Copies, &members).expect("the array has one member for each seat")
    }
}

impl Deref for Seats {
    type Target = [GroupMember];

    fn deref(&self) -> &[GroupMember] {
        &self.members[..self.code.seats()]
    }
}

impl DerefMut for Seats {
    fn deref_mut(&mut self) -> &mut [GroupMember] {
        &mut self.members[..self.code.seats()]
    }
}

impl IntoIterator for Seats {
    type Item = GroupMember;
    type IntoIter = std::iter::Take<std::array::IntoIter<GroupMember, MOST_SEATS>>;

    fn into_iter(self) -> Self::IntoIter {
        self.members.into_iter().take(self.code.seats())
    }
}

impl std::fmt::Debug for Seats {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} on {:?}", self.code, &**self)
    }
}

/// A group of copies keeps the bytes that it had before format 7.
#[derive(Serialize, Deserialize)]
struct Stored {
    first: [GroupMember; FIRST_SEATS],
    #[serde(default, with = "keyfall_types::since_v7")]
    coded: Option<Coded>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Coded {
    code: Code,
    further: Vec<GroupMember>,
}

impl Serialize for Seats {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (first, further) = self.split_first_chunk().expect("every code has the first seats");
        let coded = || Coded { code: self.code, further: further.to_vec() };
        let stored = Stored { first: *first, coded: (self.code != Code::Copies).then(coded) };
        match stored.coded {
            None => stored.serialize(to),
            // An earlier format would leave the code out, and its reader would take shards for copies.
            Some(_) => keyfall_types::only_v7::serialize(&stored, to),
        }
    }
}

impl<'de> Deserialize<'de> for Seats {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let Stored { first, coded } = Stored::deserialize(from)?;
        let Some(Coded { code, further }) = coded else { return Ok(first.into()) };
        Self::new(code, &[&first[..], &further].concat())
            .ok_or_else(|| de::Error::custom("a group needs one member for each seat of its code"))
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::{FormatVersion, from_marked, to_marked};

    use super::*;

    const CODES: [Code; 3] = [Code::Copies, Code::ThreePlusThree, Code::FourPlusTwo];

    fn seats(code: Code) -> Seats {
        let member = |n| GroupMember { node: NodeId(n as u32 + 1), filled: n != 1 };
        Seats::new(code, &Vec::from_iter((0..code.seats()).map(member))).unwrap()
    }

    #[test]
    fn any_majority_can_read_what_is_safe() {
        let counts = CODES.map(|code| (code.needed(), code.majority(), code.safe()));
        assert_eq!(counts, [(1, 2, 2), (3, 4, 5), (4, 4, 6)]);
    }

    #[test]
    fn each_seat_has_its_own_shard_unless_all_have_copies() {
        let numbers = |code: Code| (0..9).map_while(move |seat| Some(code.shard_at(seat)?.number));
        let numbers = CODES.map(|code| Vec::from_iter(numbers(code)));
        assert_eq!(numbers, [vec![0; 3], Vec::from_iter(0..6), Vec::from_iter(0..6)]);
    }

    #[test]
    fn copies_keep_their_old_bytes_and_shards_need_format_7() {
        let old: [GroupMember; 3] = seats(Code::Copies)[..].try_into().unwrap();
        assert_eq!(to_marked(&seats(Code::Copies)), to_marked(&old));
        for code in CODES {
            assert_eq!(from_marked::<Seats>(&to_marked(&seats(code))).unwrap(), seats(code));
            let for_format_6 = FormatVersion::V6.coding(|| postcard::to_stdvec(&seats(code)));
            assert_eq!(for_format_6.is_ok(), code == Code::Copies);
        }
    }

    #[test]
    fn a_shards_id_has_fixed_bits_and_only_a_copys_fits_format_6() {
        let all = Vec::from_iter(CODES.into_iter().flat_map(Code::shards));
        assert_eq!(Vec::from_iter((0..=u8::MAX).filter_map(ShardId::from_bits)), all);
        let bits = Vec::from_iter(all.iter().map(|id| id.to_bits()));
        assert_eq!(bits, [0, 8, 9, 10, 11, 12, 13, 16, 17, 18, 19, 20, 21]);
        for id in all {
            let for_format_6 = FormatVersion::V6.coding(|| postcard::to_stdvec(&id)).ok();
            assert_eq!(for_format_6, (id == ShardId::WHOLE).then(Vec::new));
            assert_eq!(from_marked::<(u8, ShardId)>(&to_marked(&(1_u8, id))).unwrap(), (1, id));
        }
    }

    #[test]
    fn the_target_of_a_move_keeps_the_shard_of_the_seat_that_it_takes() {
        let moving = Some(crate::view::Move { from: NodeId(5), to: NodeId(9) });
        let group = Group { moving, ..Group::new(seats(Code::FourPlusTwo)) };
        let numbers = [1, 5, 9, 8].map(|node| Some(group.shard_of(NodeId(node))?.number));
        assert_eq!(numbers, [Some(0), Some(4), Some(4), None]);
    }

    #[test]
    fn a_group_with_a_seat_too_few_is_refused() {
        let first = seats(Code::Copies)[..].try_into().unwrap();
        let coded =
            Some(Coded { code: Code::FourPlusTwo, further: seats(Code::Copies)[1..].into() });
        assert!(from_marked::<Seats>(&to_marked(&Stored { first, coded })).is_err());
    }
}
