//! The bytes of a key, which stay in one place and are wiped there.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroize;

/// On the heap, since each move of an array would leave a copy on a stack or in a collection.
#[derive(Default, PartialEq)]
pub struct KeyBytes(Box<[u8; 32]>);

impl From<&[u8; 32]> for KeyBytes {
    fn from(bytes: &[u8; 32]) -> Self {
        let mut key = Self::default();
        key.copy_from_slice(bytes);
        key
    }
}

impl Clone for KeyBytes {
    fn clone(&self) -> Self {
        Self::from(&**self)
    }
}

impl Deref for KeyBytes {
    type Target = [u8; 32];

    fn deref(&self) -> &[u8; 32] {
        &self.0
    }
}

impl DerefMut for KeyBytes {
    fn deref_mut(&mut self) -> &mut [u8; 32] {
        &mut self.0
    }
}

impl AsRef<[u8]> for KeyBytes {
    fn as_ref(&self) -> &[u8] {
        &*self.0
    }
}

impl Drop for KeyBytes {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for KeyBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

impl Serialize for KeyBytes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(to)
    }
}

impl<'de> Deserialize<'de> for KeyBytes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(32, Filler(Self::default()))
    }
}

struct Filler(KeyBytes);

impl<'de> Visitor<'de> for Filler {
    type Value = KeyBytes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("32 bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut bytes: A) -> Result<KeyBytes, A::Error> {
        for byte in self.0.iter_mut() {
            *byte = bytes.next_element()?.ok_or_else(|| Error::custom("a key has 32 bytes"))?;
        }
        Ok(self.0)
    }
}
