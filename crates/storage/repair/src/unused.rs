//! Has the copies dropped that a gateway sent for a write, and then did not use or crashed over.
//!
//! All three members may have such a copy, so no comparison would find it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::wire::DropCondemned;
use crate::{QUICK_CALL, Repair};

const ROUND: Duration = Duration::from_secs(5);
/// A slow disk may store a copy after it was told to drop it, so it is told again this much later.
const ROUNDS_TO_SECOND_DROP: usize = 12;
/// The scrub finds the rest.
const MAX_UNJUDGED: usize = 16_384;

impl Repair {
    pub(crate) async fn drop_unused(&self, take: impl Fn() -> Vec<(ChunkRef, Owner)>) {
        let mut unjudged: Vec<(ChunkRef, Owner)> = Vec::new();
        let mut dropped_once = VecDeque::from(vec![Vec::new(); ROUNDS_TO_SECOND_DROP]);
        loop {
            sleep(ROUND).await;
            // A range condemns nothing while its write is open (rule 7).
            let verdicts = self.catalog.condemned(unjudged.clone()).await;
            let mut verdicts = verdicts.into_iter();
            let condemned = unjudged.extract_if(.., |_| verdicts.next() == Some(Ok(true)));
            let condemned: Vec<_> = condemned.map(|(chunk, _)| chunk).collect();
            let earlier = dropped_once.pop_front().unwrap_or_default();
            self.tell_to_drop(condemned.iter().chain(&earlier)).await;
            dropped_once.push_back(condemned);
            unjudged.extend(take());
            unjudged.truncate(MAX_UNJUDGED);
        }
    }

    pub(crate) async fn drop_orphans(&self) {
        let mut unjudged = Vec::new();
        loop {
            sleep(ROUND).await;
            unjudged.extend(self.store.take_writes_of_ended_starts());
            unjudged.truncate(MAX_UNJUDGED);
            if unjudged.is_empty() {
                continue;
            }
            // The range's leader may not yet know of the new start.
            sleep(ROUND).await;
            let (verdicts, mut condemned) =
                (self.catalog.condemned(unjudged.clone()).await, vec![]);
            for (orphan, verdict) in std::mem::take(&mut unjudged).into_iter().zip(verdicts) {
                match verdict {
                    Ok(is_condemned) => condemned.extend(is_condemned.then_some(orphan.0)),
                    Err(_) => unjudged.push(orphan),
                }
            }
            self.discard(&condemned).await;
        }
    }

    async fn tell_to_drop(&self, condemned: impl Iterator<Item = &ChunkRef>) {
        let (view, mut by_node) = (self.member.view(), BTreeMap::<NodeId, Vec<_>>::new());
        for chunk in condemned {
            let members = view.group_of(chunk).into_iter().flat_map(|group| group.nodes());
            for node in members.filter(|node| view.is_up(*node)) {
                by_node.entry(node).or_default().push(*chunk);
            }
        }
        let tell = |(node, chunks)| self.net.call(node, DropCondemned { chunks }, QUICK_CALL);
        join_all(by_node.into_iter().map(tell)).await;
    }
}
