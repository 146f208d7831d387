//! How stored values and messages gain fields, though postcard has no field names.
//!
//! A new field takes `#[serde(default, with = "keyfall_types::since_v8")]`, and has no bytes in
//! earlier versions. A new variant goes last, and takes `#[serde(with = "keyfall_types::only_v8")]`.
//! A type that only travels in calls drops those marks once [`FormatVersion::OLDEST`] has the field.
//! Postcard that is called outside this module reads and writes version 1, and fails on anything newer.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

/// One number for the layout of everything that nodes store and send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormatVersion(pub u16);

impl Default for FormatVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy)]
struct Coding {
    version: FormatVersion,
    drops_newer_fields: bool,
}

thread_local! {
    // Serde hands no context down to a field.
    static CODING: Cell<Coding> =
        const { Cell::new(Coding { version: FormatVersion::V1, drops_newer_fields: false }) };
    // Postcard's errors carry no detail, so a field that refuses a version names its own here.
    static NEEDED: Cell<u16> = const { Cell::new(0) };
}

impl Coding {
    fn run<T>(self, code: impl FnOnce() -> T) -> T {
        struct Restore(Coding);
        impl Drop for Restore {
            fn drop(&mut self) {
                CODING.set(self.0);
            }
        }
        let _restore = Restore(CODING.replace(self));
        code()
    }
}

impl FormatVersion {
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    /// The earliest that this release runs. Data from before needs `keyfall migrate`.
    pub const OLDEST: Self = Self::V7;
    /// The latest that this release reads.
    pub const NEWEST: Self = Self::V8;

    /// Runs postcard calls in this version. Writing leaves newer fields out, and fails on a newer variant.
    pub fn coding<T>(self, code: impl FnOnce() -> T) -> T {
        Coding { version: self, drops_newer_fields: true }.run(code)
    }

    /// Encodes `value` behind `head`, in the lowest version from this one on that loses nothing.
    pub fn encode_whole(self, value: &impl Serialize, head: impl Fn(Self) -> Vec<u8>) -> Vec<u8> {
        let mut version = self;
        loop {
            NEEDED.set(0);
            let coding = Coding { version, drops_newer_fields: false };
            match coding.run(|| postcard::to_extend(value, head(version))) {
                Ok(encoded) => return encoded,
                Err(_) => version = Self(NEEDED.get().max(version.0 + 1)),
            }
            assert!(version <= Self::NEWEST, "the newest version has every field");
        }
    }
}

/// Zero as a varint of two bytes, which postcard never writes.
const MARK: [u8; 2] = [0x80, 0];
/// A lookup, a commit and their replies mostly fit, so their buffers need not grow.
const USUAL_BYTES: usize = 256;

/// For a value that has no header to name its version, and begins with a varint, as an enum does.
/// What version 1 can hold is written bare.
pub fn to_marked(value: &impl Serialize) -> Vec<u8> {
    FormatVersion::V1.encode_whole(value, |version| {
        let mut bytes = Vec::with_capacity(USUAL_BYTES);
        if version > FormatVersion::V1 {
            bytes.extend(MARK.into_iter().chain(version.0.to_le_bytes()));
        }
        bytes
    })
}

pub fn from_marked<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<T> {
    take_marked(bytes).map(|(value, _)| value)
}

/// Also returns the bytes that follow the value.
pub fn take_marked<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> postcard::Result<(T, &'a [u8])> {
    let (version, body) = match bytes.strip_prefix(&MARK).and_then(<[u8]>::split_first_chunk) {
        Some((version, body)) => (FormatVersion(u16::from_le_bytes(*version)), body),
        None => (FormatVersion::V1, bytes),
    };
    if version > FormatVersion::NEWEST {
        return Err(postcard::Error::DeserializeBadEncoding);
    }
    version.coding(|| postcard::take_from_bytes(body))
}

/// For `skip_serializing_if`, on a new field of signed JSON, so that what was signed earlier stays the
/// same. Postcard gives such a field no bytes before version 5 anyway.
pub fn is_default_before_v5<T: Default + PartialEq>(value: &T) -> bool {
    CODING.get().version < FormatVersion::V5 && *value == T::default()
}

/// The same, for a field that version 6 adds.
pub fn is_default_before_v6<T: Default + PartialEq>(value: &T) -> bool {
    CODING.get().version < FormatVersion::V6 && *value == T::default()
}

/// The same, for a field that version 7 adds.
pub fn is_default_before_v7<T: Default + PartialEq>(value: &T) -> bool {
    CODING.get().version < FormatVersion::V7 && *value == T::default()
}

/// The same, for a field that version 8 adds.
pub fn is_default_before_v8<T: Default + PartialEq>(value: &T) -> bool {
    CODING.get().version < FormatVersion::V8 && *value == T::default()
}

fn is_before(version: u16, human_readable: bool) -> bool {
    !human_readable && CODING.get().version.0 < version
}

/// A field that versions before `V` lack. Its default must mean "as before" or "unknown".
pub struct Since<const V: u16>;

impl<const V: u16> Since<V> {
    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if is_before(V, serializer.is_human_readable())
            && (CODING.get().drops_newer_fields || *value == T::default())
        {
            return serializer.serialize_unit();
        }
        Only::<V>::serialize(value, serializer)
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if is_before(V, deserializer.is_human_readable()) {
            return Ok(T::default());
        }
        T::deserialize(deserializer)
    }
}

/// A value that versions before `V` cannot do without, and cannot hold.
pub struct Only<const V: u16>;

impl<const V: u16> Only<V> {
    const WHY: &str = "this format version has no such value";

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if is_before(V, to.is_human_readable()) {
            NEEDED.set(V);
            return Err(ser::Error::custom(Self::WHY));
        }
        value.serialize(to)
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de>,
        D: Deserializer<'de>,
    {
        if is_before(V, deserializer.is_human_readable()) {
            return Err(de::Error::custom(Self::WHY));
        }
        T::deserialize(deserializer)
    }
}

/// Names for `#[serde(with = "...")]`, which reads as a module's.
#[expect(non_camel_case_types)]
pub mod with {
    pub type since_v2 = super::Since<2>;
    pub type since_v3 = super::Since<3>;
    pub type since_v4 = super::Since<4>;
    pub type since_v5 = super::Since<5>;
    pub type since_v6 = super::Since<6>;
    pub type since_v7 = super::Since<7>;
    pub type since_v8 = super::Since<8>;
    pub type only_v2 = super::Only<2>;
    pub type only_v3 = super::Only<3>;
    pub type only_v4 = super::Only<4>;
    pub type only_v5 = super::Only<5>;
    pub type only_v6 = super::Only<6>;
    pub type only_v7 = super::Only<7>;
    pub type only_v8 = super::Only<8>;
}

#[cfg(test)]
mod tests {
    use super::with::*;
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Rows(Vec<(u8, u8)>),
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Row(u8, #[serde(with = "since_v2")] u32, u8);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Rows(Vec<Row>),
        #[serde(with = "only_v2")]
        Added(u8),
    }

    fn rows(added: u32) -> New {
        New::Rows(vec![Row(1, added, 2), Row(3, 0, 4)])
    }

    fn old_bytes() -> Vec<u8> {
        postcard::to_stdvec(&Old::Rows(vec![(1, 2), (3, 4)])).unwrap()
    }

    #[test]
    fn a_value_without_news_has_the_bytes_of_version_1() {
        assert_eq!(to_marked(&rows(0)), old_bytes());
        assert_eq!(from_marked::<New>(&old_bytes()).unwrap(), rows(0));
    }

    #[test]
    fn news_is_kept_under_a_mark_and_never_dropped_by_accident() {
        for value in [rows(7), New::Added(0)] {
            assert!(to_marked(&value).starts_with(&MARK));
            assert_eq!(from_marked::<New>(&to_marked(&value)).unwrap(), value);
            assert!(postcard::to_stdvec(&value).is_err());
        }
    }

    #[test]
    fn versions_that_cannot_hold_a_value_are_not_tried() {
        #[derive(Serialize)]
        struct Late(
            #[serde(with = "since_v4")] u8,
            #[serde(with = "since_v2")] u8,
            #[serde(with = "since_v6")] u8,
            #[serde(with = "since_v7")] u8,
        );
        let tried = std::cell::RefCell::new(Vec::new());
        let bytes = FormatVersion::V1.encode_whole(&Late(4, 2, 6, 0), |version| {
            tried.borrow_mut().push(version.0);
            Vec::new()
        });
        assert_eq!((tried.into_inner(), bytes), (vec![1, 4, 6], vec![4, 2, 6]));
    }

    #[test]
    fn an_old_reader_gets_no_new_field_and_no_new_variant() {
        let for_old = |value| FormatVersion::V1.coding(|| postcard::to_stdvec(&value));
        assert_eq!(for_old(rows(7)).unwrap(), old_bytes());
        assert!(for_old(New::Added(0)).is_err());
    }

    #[test]
    fn a_later_version_is_refused() {
        let mut bytes = to_marked(&New::Added(0));
        bytes[MARK.len()] = FormatVersion::NEWEST.0 as u8 + 1;
        assert!(from_marked::<New>(&bytes).is_err());
    }
}
