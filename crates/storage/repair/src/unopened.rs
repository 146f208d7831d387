//! The copies that this node gave or took while the key nodes could not give their key.
//!
//! Any of them may be forged. So the node opens each as soon as it can, and until then it tells no
//! former member that the group's copies are safe here. A file names their groups, so that a start
//! can go on with that.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use keyfall_disk::{Format, Queue};
use keyfall_proto::store::StoreError;
use keyfall_store::{SegmentKey, UNOPENED_FILE};
use keyfall_types::{ChunkId, GroupId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{MappedMutexGuard, MutexGuard, Notify};
use tokio::time::sleep;

use crate::copy::{BYTES_PER_FETCH, CHUNKS_PER_FETCH};
use crate::{MAX_FETCHES, Repair};

const OPEN_EVERY: Duration = Duration::from_secs(2);

/// By origin, since a group may split meanwhile.
type CopyName = (GroupId, ChunkId);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Origins(BTreeSet<GroupId>);

impl Format for Origins {
    const MAGIC: [u8; 4] = *b"KFUO";
    const VERSION: u16 = 1;
}

#[derive(Default)]
pub(crate) struct Unopened {
    copies: Mutex<BTreeSet<CopyName>>,
    /// What the file has, once this start has read it.
    stored: tokio::sync::Mutex<Option<Origins>>,
    grown: Notify,
}

impl Repair {
    /// The first call notes every copy of the stored groups, since nobody knows which were opened.
    async fn stored_origins(&self) -> MappedMutexGuard<'_, Origins> {
        let mut stored = self.unopened.stored.lock().await;
        if stored.is_none() {
            let disk = self.store.disk().clone();
            let loaded =
                self.store.disk().run(Queue::Reads, move || disk.load(UNOPENED_FILE)).await;
            let origins: Origins = loaded.map(Option::unwrap_or_default).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot tell which copies are unopened; opening all");
                Origins(self.store.groups().into_iter().map(GroupId::origin).collect())
            });
            for &origin in &origins.0 {
                let copies = Vec::from_iter(self.store.all_entries(origin).map(|it| it.chunk));
                self.unopened.copies.lock().extend(copies.into_iter().map(|it| (origin, it)));
                self.unopened.grown.notify_one();
            }
            *stored = Some(origins);
        }
        MutexGuard::map(stored, |stored| stored.get_or_insert_default())
    }

    /// A taker calls this before it admits them, and a source before it sends them.
    pub(crate) async fn note_unopened(&self, group: GroupId, chunks: &[ChunkId]) -> io::Result<()> {
        if chunks.is_empty() {
            return Ok(());
        }
        let mut stored = self.stored_origins().await;
        let mut grown = stored.clone();
        let mut outcome = Ok(());
        if grown.0.insert(group.origin()) {
            let (disk, saved) = (self.store.disk().clone(), grown.clone());
            let save = move || disk.save(UNOPENED_FILE, &saved);
            outcome = self.store.disk().run(Queue::Writes, save).await.map(|()| *stored = grown);
        }
        self.unopened.copies.lock().extend(chunks.iter().map(|chunk| (group.origin(), *chunk)));
        self.unopened.grown.notify_one();
        outcome
    }

    /// If the file outlasts a crash, the next start only opens those groups once more.
    async fn forget_origins_if_all_are_opened(&self) {
        let mut stored = self.stored_origins().await;
        if !stored.0.is_empty() && self.unopened.copies.lock().is_empty() {
            stored.0.clear();
            let disk = self.store.disk().clone();
            _ = self.store.disk().run(Queue::Writes, move || disk.remove(UNOPENED_FILE)).await;
        }
    }

    pub(crate) async fn has_unopened(&self, group: GroupId) -> bool {
        drop(self.stored_origins().await);
        let [first, last] = [0, u8::MAX].map(|byte| (group.origin(), ChunkId([byte; 16])));
        let noted = Vec::from_iter(self.unopened.copies.lock().range(first..=last).copied());
        noted.into_iter().any(|(origin, chunk)| {
            origin.narrowed_to(chunk).overlaps(group) && self.store.has(origin, chunk)
        })
    }

    /// Never returns.
    pub(crate) async fn keep_opening(&self) {
        loop {
            self.forget_origins_if_all_are_opened().await;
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
