//! The copies that this node gave or took while the key nodes could not give their key.
//!
//! Any of them may be forged. So the node opens each as soon as it can, and until then it tells no
//! former member that the group's copies are safe here.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::store::StoreError;
use keyfall_store::SegmentKey;
use keyfall_types::{ChunkId, GroupId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::copy::{BYTES_PER_FETCH, CHUNKS_PER_FETCH};
use crate::{MAX_FETCHES, Repair};

const OPEN_EVERY: Duration = Duration::from_secs(2);

/// By origin, since a group may split meanwhile.
type CopyName = (GroupId, ChunkId);

#[derive(Default)]
pub(crate) struct Unopened {
    copies: Mutex<BTreeSet<CopyName>>,
    grown: Notify,
}

impl Unopened {
    /// A taker calls this before it admits them.
    pub fn note(&self, group: GroupId, chunks: &[ChunkId]) {
        if !chunks.is_empty() {
            self.copies.lock().extend(chunks.iter().map(|chunk| (group.origin(), *chunk)));
            self.grown.notify_one();
        }
    }
}

impl Repair {
    pub(crate) fn has_unopened(&self, group: GroupId) -> bool {
        let [first, last] = [0, u8::MAX].map(|byte| (group.origin(), ChunkId([byte; 16])));
        let noted = Vec::from_iter(self.unopened.copies.lock().range(first..=last).copied());
        noted.into_iter().any(|(origin, chunk)| {
            origin.narrowed_to(chunk).overlaps(group) && self.store.has(origin, chunk)
        })
    }

    /// Never returns.
    pub(crate) async fn keep_opening(&self) {
        loop {
            self.unopened.grown.notified().await;
            while !self.unopened.copies.lock().is_empty() {
                sleep(OPEN_EVERY).await;
                for copies in self.unopened_by_key().into_values() {
                    self.open_while_key_is_given(copies).await;
                }
            }
        }
    }

    /// Each copy comes with its size. Forgets those that are gone.
    fn unopened_by_key(&self) -> BTreeMap<SegmentKey, Vec<(CopyName, usize)>> {
        let noted = self.unopened.copies.lock().clone();
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        let is_fetching = self.fetches.available_permits() < MAX_FETCHES;
        for copy @ (group, chunk) in noted {
            match self.store.entry(group, chunk) {
                Some(entry) => {
                    if let Some(segment) = self.store.segment(entry.segment) {
                        by_key.entry(segment.name.key).or_default().push((copy, entry.bytes()));
                    }
                }
                // It may be on its way to the disk.
                None if is_fetching => {}
                None => _ = self.unopened.copies.lock().remove(&copy),
            }
        }
        by_key
    }

    /// A forgery is marked as damaged, and so is replaced like any other damaged copy.
    async fn open_while_key_is_given(&self, mut copies: Vec<(CopyName, usize)>) {
        while !copies.is_empty() {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while batch.len() < CHUNKS_PER_FETCH
                && batch_bytes < BYTES_PER_FETCH
                && let Some((copy, bytes)) = copies.pop()
            {
                batch.push(copy);
                batch_bytes += bytes;
            }
            // A node that is denied keys exports its copies without opening them.
            if self.member.is_denied_keys() {
                return;
            }
            let exported = self.opener.export(batch.clone()).await;
            if !exported.unopened.is_empty() {
                return;
            }
            let mut noted = self.unopened.copies.lock();
            for (copy, record) in batch.iter().zip(exported.records) {
                if matches!(record, Ok(_) | Err(StoreError::Damaged | StoreError::NotHere)) {
                    noted.remove(copy);
                }
            }
        }
    }
}
