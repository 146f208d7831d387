//! What clients remember of each key, to aim later requests at versions that exist or did.

use std::collections::HashMap;

use keyfall_s3_client::Upload;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::history::Key;

/// Each change with no answer multiplies the orders that the checker must try.
const MAX_UNANSWERED_CHANGES: u8 = 5;
const MAX_VERSIONS: usize = 12;
const MAX_OPEN_UPLOADS: usize = 100;

#[derive(Default)]
pub struct Memory {
    known: HashMap<Key, Known>,
    keys: Vec<Key>,
    uploads: Vec<OpenUpload>,
}

#[derive(Default)]
struct Known {
    versions: Vec<KnownVersion>,
    etag: Option<String>,
    unanswered_changes: u8,
}

#[derive(Clone)]
pub struct KnownVersion {
    pub id: String,
    pub is_marker: bool,
}

/// An upload with all its parts, which some client will complete later.
pub struct OpenUpload {
    pub key: Key,
    pub upload: Upload,
    pub part_etags: Vec<String>,
    pub etag: String,
}

impl Memory {
    /// Whether another change to this key may be sent. If so, call `end_change` once its outcome is known.
    pub fn begin_change(&mut self, key: Key) -> bool {
        let known = self.known.entry(key).or_insert_with(|| {
            self.keys.push(key);
            Known::default()
        });
        let allowed = known.unanswered_changes < MAX_UNANSWERED_CHANGES;
        known.unanswered_changes += u8::from(allowed);
        allowed
    }

    pub fn end_change(&mut self, key: Key) {
        self.known.entry(key).and_modify(|known| known.unanswered_changes -= 1);
    }

    /// Notes a version that an answer showed. A delete marker has no ETag.
    pub fn learn(&mut self, key: Key, id: Option<&str>, etag: Option<&str>) {
        let Some(known) = self.known.get_mut(&key) else { return };
        known.etag = etag.map(str::to_owned).or(known.etag.take());
        if let Some(id) =
            id.filter(|id| key.versioned && known.versions.iter().all(|version| version.id != *id))
        {
            if known.versions.len() == MAX_VERSIONS {
                known.versions.remove(0);
            }
            known.versions.push(KnownVersion { id: id.to_owned(), is_marker: etag.is_none() });
        }
    }

    pub fn forget(&mut self, key: Key, id: &str) {
        self.known.entry(key).and_modify(|known| known.versions.retain(|version| version.id != id));
    }

    pub fn etag(&self, key: Key) -> Option<String> {
        self.known.get(&key)?.etag.clone()
    }

    pub fn any_version(&self, key: Key, rng: &mut impl RngExt) -> Option<KnownVersion> {
        self.known.get(&key)?.versions.choose(rng).cloned()
    }

    pub fn any_key(&self, rng: &mut impl RngExt) -> Option<Key> {
        self.keys.choose(rng).copied()
    }

    /// Every key that a change was sent to.
    pub fn keys(&self) -> Vec<Key> {
        self.keys.clone()
    }

    /// Keeps an upload open, and may give back an older one to complete. So some stay open across jobs.
    pub fn swap_upload(&mut self, upload: OpenUpload, rng: &mut impl RngExt) -> Option<OpenUpload> {
        self.uploads.push(upload);
        let index = rng.random_range(0..MAX_OPEN_UPLOADS);
        (index < self.uploads.len()).then(|| self.uploads.swap_remove(index))
    }
}
