//! Remembers which of the source's versions a run has dealt with, in whatever order they are listed.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use keyfall_s3_client::Entry;
use parking_lot::Mutex;

use crate::history::{etag_of, id_of};

#[derive(Default)]
pub(crate) struct Seen {
    hasher: RandomState,
    /// The hashes of each version's key, id and ETag. The last two need only tell one key's versions apart.
    versions: Mutex<BTreeSet<(u64, u32, u32)>>,
}

impl Seen {
    /// Returns whether any of them is new.
    pub fn add(&self, versions: &[Entry]) -> bool {
        let mut seen = self.versions.lock();
        let before = seen.len();
        seen.extend(versions.iter().map(|it| self.hashes(it)));
        seen.len() > before
    }

    pub fn has_key_of(&self, entry: &Entry) -> bool {
        let (key, ..) = self.hashes(entry);
        self.versions.lock().range((key, 0, 0)..).next().is_some_and(|it| it.0 == key)
    }

    /// A listing of objects has no ids, so its entries are known by their ETags.
    pub fn has(&self, entry: &Entry) -> bool {
        let ((key, id, etag), seen) = (self.hashes(entry), self.versions.lock());
        match entry.version_id {
            Some(_) => seen.range((key, id, 0)..=(key, id, u32::MAX)).next().is_some(),
            None => seen.range((key, 0, 0)..=(key, u32::MAX, u32::MAX)).any(|it| it.2 == etag),
        }
    }

    fn hashes(&self, entry: &Entry) -> (u64, u32, u32) {
        let [key, id, etag] =
            [&*entry.key, id_of(entry), etag_of(entry)].map(|it| self.hasher.hash_one(it));
        (key, id as u32, etag as u32)
    }
}
