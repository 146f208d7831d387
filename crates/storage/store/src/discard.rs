//! Lets go of copies: single ones, a group's, or all.

use std::io;
use std::time::Duration;

use keyfall_disk::Queue;
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, GroupId};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;

use crate::bulk::ENTRIES_PER_LOCK;
use crate::format::SegmentId;
use crate::format::footer::{Entry, ShortDigest};
use crate::inventory::{Inventory, Phase, SegmentInfo};
use crate::store::{Shared, Store};

impl Store {
    /// Each copy that goes from now on, or gives way to another shard. The simulation judges them.
    pub fn watch_drops(&self) -> UnboundedReceiver<(GroupId, Entry)> {
        let (watcher, drops) = unbounded_channel();
        self.0.inventory.lock().drop_watcher = Some(watcher);
        drops
    }

    /// Only for copies that are condemned (rule 7), or were read and are ruined. Compaction frees the space.
    pub async fn drop_copies(&self, copies: &[(GroupId, ChunkId)]) {
        self.drop_each(copies, |inventory, (group, chunk)| inventory.drop_copy(*group, *chunk))
            .await;
    }

    /// The same, but keeps a copy with another digest: it may have replaced a forged one just now.
    pub async fn drop_matching(&self, copies: &[(GroupId, ChunkId, ShortDigest)]) {
        self.drop_each(copies, |inventory, &(group, chunk, digest)| {
            if inventory.index().get(group, chunk).is_some_and(|entry| entry.digest == digest) {
                inventory.drop_copy(group, chunk);
            }
        })
        .await;
    }

    /// Only for copies that are safe elsewhere while `is_allowed` holds (rule 10).
    ///
    /// It reads the view under the index's lock. So a survey that has found a copy here in a later
    /// view, in which that does not hold, does not lose it.
    pub async fn drop_while(
        &self,
        copies: &[(GroupId, ChunkId)],
        is_allowed: impl Fn(&ClusterView) -> bool,
    ) {
        self.drop_each(copies, |inventory, (group, chunk)| {
            if is_allowed(&self.0.member.view()) {
                inventory.drop_copy(*group, *chunk);
            }
        })
        .await;
    }

    async fn drop_each<T>(&self, copies: &[T], drop_one: impl Fn(&mut Inventory, &T)) {
        for slice in copies.chunks(ENTRIES_PER_LOCK) {
            {
                let mut inventory = self.0.inventory.lock();
                slice.iter().for_each(|copy| drop_one(&mut inventory, copy));
            }
            tokio::task::yield_now().await;
        }
        self.0.run(Queue::Writes, Shared::save_drops).await;
    }

    /// Only for a group that has moved away (rule 10).
    pub async fn drop_group(&self, group: GroupId) {
        self.drop_where(group, |_| true).await;
    }

    /// Only for copies that nothing needs here. It goes in batches, as a group may have millions.
    pub async fn drop_where(&self, group: GroupId, picks: impl Fn(&Entry) -> bool) {
        const BATCH_ENTRIES: usize = 16_384;
        let mut entries = self.all_entries(group).peekable();
        while entries.peek().is_some() {
            let batch = entries.by_ref().take(BATCH_ENTRIES).filter(&picks);
            let copies: Vec<_> = batch.map(|entry| (group, entry.chunk)).collect();
            self.drop_copies(&copies).await;
        }
    }

    /// Lets an unread segment go like any other, once its known copies have left it. Only for a
    /// caller that knows whatever else it may hold to be safe elsewhere. Does nothing while it is being read.
    pub fn give_up_unread(&self, id: SegmentId) {
        let mut inventory = self.0.inventory.lock();
        if inventory.claim(id, Phase::Unread).is_some() {
            inventory.release(id, Phase::Sealed);
        }
    }

    pub async fn unlink_empty_segments(&self) -> io::Result<()> {
        for segment in self.segment_infos().into_iter().filter(|s| s.live_copies == 0) {
            if let Some(claim) = self.claim(segment.name.id) {
                claim.unlink_if_empty().await?;
            }
        }
        Ok(())
    }

    /// Unlinks every segment with no live copy. Returns whether no segment is left in any folder.
    /// One that is still open is sealed, and goes at a later call.
    pub async fn erase_dead(&self) -> io::Result<bool> {
        let is_empty_and_open = |s: &SegmentInfo| s.phase == Phase::Open && s.live_copies == 0;
        let open = self.segment_infos().into_iter().filter(is_empty_and_open);
        open.for_each(|segment| self.seal(segment.name.key));
        let erase = async {
            self.unlink_empty_segments().await?;
            Ok(self.walk().await?.is_empty())
        };
        let outcome = erase.await;
        self.0.health.note_erasure(outcome.as_ref().err());
        outcome
    }

    /// Removes every segment for good. For an evicted node, which takes no more records.
    pub async fn erase_all(&self) -> io::Result<()> {
        const OWNERS_FINISH_IN: Duration = Duration::from_millis(20);
        loop {
            self.0.seal_where(|_| true);
            for group in self.groups() {
                self.drop_group(group).await;
            }
            for id in self.segments() {
                self.give_up_unread(id);
                if let Some(claim) = self.claim(id) {
                    claim.unlink_if_empty().await?;
                }
            }
            if self.segments().is_empty() {
                break;
            }
            sleep(OWNERS_FINISH_IN).await;
        }
        match self.walk().await?.into_values().next() {
            Some(file) => Err(io::Error::other(format!("{file} is not this node's; remove it"))),
            None => Ok(()),
        }
    }
}
