//! The catalog's key space, and how it is cut into ranges.

use bytes::Bytes;
use keyfall_types::{Incarnation, NodeId, RangeId, TenantId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName {
    pub tenant: TenantId,
    /// Never contains a zero byte.
    pub bucket: String,
    pub key: String,
}

/// A position in the order of (tenant, bucket, key), as bytes that sort the same way.
///
/// `tenant (8, big-endian) | bucket | 00 | key, with 00 as 00 FF | 00 01`. No name's position is a
/// prefix of another's, so rows that append a suffix stay together and a range never cuts them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub Bytes);

impl Position {
    pub fn tenant(&self) -> Option<TenantId> {
        self.0.first_chunk().map(|bytes| TenantId(u64::from_be_bytes(*bytes)))
    }
}

const END_OF_KEY: [u8; 2] = [0, 1];

fn encode_prefix(tenant: TenantId, bucket: &str, key_prefix: &str) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(bucket.len() + key_prefix.len() + 16);
    bytes.extend(tenant.0.to_be_bytes());
    bytes.extend(bucket.as_bytes());
    bytes.push(0);
    for byte in key_prefix.bytes() {
        bytes.push(byte);
        if byte == 0 {
            bytes.push(0xFF);
        }
    }
    bytes
}

impl ObjectName {
    pub fn position(&self) -> Position {
        let mut bytes = encode_prefix(self.tenant, &self.bucket, &self.key);
        bytes.extend(END_OF_KEY);
        Position(bytes.into())
    }

    /// The name whose position starts `row`, and the bytes that follow it.
    pub fn from_row(row: &[u8]) -> Option<(Self, &[u8])> {
        let (tenant, rest) = row.split_first_chunk()?;
        let (bucket, rest) = rest.split_at(rest.iter().position(|byte| *byte == 0)?);
        let rest = &rest[1..];
        let key_len = rest.windows(2).position(|pair| pair == END_OF_KEY)?;
        // 0xFF is never part of UTF-8, so each one is an escape.
        let mut key = rest[..key_len].to_vec();
        key.retain(|byte| *byte != 0xFF);
        let name = Self {
            tenant: TenantId(u64::from_be_bytes(*tenant)),
            bucket: String::from_utf8(bucket.to_vec()).ok()?,
            key: String::from_utf8(key).ok()?,
        };
        Some((name, &rest[key_len + END_OF_KEY.len()..]))
    }
}

/// From `start`, up to but not including `end`. No `end` means the end of the key space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Span {
    pub start: Position,
    pub end: Option<Position>,
}

impl Span {
    pub fn everything() -> Self {
        Self::default()
    }

    pub fn of_tenant(tenant: TenantId) -> Self {
        Self::starting_with(tenant.0.to_be_bytes().to_vec())
    }

    /// The keys of a bucket that start with `key_prefix`.
    pub fn of_prefix(tenant: TenantId, bucket: &str, key_prefix: &str) -> Self {
        Self::starting_with(encode_prefix(tenant, bucket, key_prefix))
    }

    pub fn starting_with(prefix: Vec<u8>) -> Self {
        let end = prefix.iter().rposition(|byte| *byte != 0xFF).map(|last| {
            let mut end = prefix[..=last].to_vec();
            end[last] += 1;
            Position(end.into())
        });
        Self { start: Position(prefix.into()), end }
    }

    pub fn contains(&self, position: &Position) -> bool {
        self.start <= *position && self.end.as_ref().is_none_or(|end| position < end)
    }

    /// `None` if the two share no position.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let start = (&self.start).max(&other.start).clone();
        let end = self.end.iter().chain(&other.end).min().cloned();
        end.as_ref().is_none_or(|end| start < *end).then_some(Self { start, end })
    }
}

/// Where a range was when it last told control. A hint: only the range knows its bounds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDescriptor {
    pub id: RangeId,
    pub span: Span,
    /// Grows with each split and each change of members; a child starts above its parent. Of two
    /// descriptors that overlap, the one with the higher generation is the newer.
    pub generation: u64,
    pub voters: Vec<NodeId>,
    /// In a leader's report: for each voter, the disk that holds its replica, or [`NO_REPLICA`].
    /// Empty if unknown.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub incarnations: Vec<Incarnation>,
}

/// The voter is not known to have received the range's state. No disk has this number.
pub const NO_REPLICA: Incarnation = Incarnation(0);

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn names() -> impl Strategy<Value = ObjectName> {
        (prop_oneof![Just(0), Just(255), Just(u64::MAX)], "[ab.]{1,3}", "[\0\x01aé\u{10FFFF}]{0,4}")
            .prop_map(|(tenant, bucket, key)| ObjectName { tenant: TenantId(tenant), bucket, key })
    }

    proptest! {
        #[test]
        fn positions_sort_as_names_do(a in names(), b in names()) {
            prop_assert_eq!(a.position().cmp(&b.position()), a.cmp(&b));
        }

        #[test]
        fn a_row_gives_back_its_name_and_suffix(name in names(), suffix: Vec<u8>) {
            let row = [&name.position().0[..], &suffix].concat();
            prop_assert_eq!(ObjectName::from_row(&row), Some((name, &suffix[..])));
        }

        #[test]
        fn a_prefix_span_holds_exactly_its_keys(name in names(), prefix in names()) {
            let inside = (name.tenant, &name.bucket) == (prefix.tenant, &prefix.bucket)
                && name.key.starts_with(&prefix.key);
            let span = Span::of_prefix(prefix.tenant, &prefix.bucket, &prefix.key);
            prop_assert_eq!(span.contains(&name.position()), inside);
            let of_tenant = Span::of_tenant(prefix.tenant);
            prop_assert_eq!(of_tenant.contains(&name.position()), name.tenant == prefix.tenant);
        }
    }
}
