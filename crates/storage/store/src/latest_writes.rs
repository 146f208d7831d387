//! Remembers each gateway's latest writes, since one that crashes cannot say which it left open.

use std::collections::{BTreeMap, VecDeque};

use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;
use parking_lot::Mutex;

use crate::store::Store;

/// About 4 MB, shared evenly by the gateways that have written here. The scrub finds the rest.
const MOST_WRITES: usize = 16_384;

#[derive(Default)]
pub struct LatestWrites(Mutex<BTreeMap<NodeId, VecDeque<(ChunkRef, Owner)>>>);

impl LatestWrites {
    pub fn note(&self, chunk: ChunkRef, owner: Owner) {
        let mut all = self.0.lock();
        let share = MOST_WRITES / all.len().max(1);
        let writes = all.entry(owner.write.node).or_default();
        writes.drain(..writes.len().saturating_sub(share));
        writes.push_back((chunk, owner));
    }

    fn take_ended(&self, view: &ClusterView) -> Vec<(ChunkRef, Owner)> {
        let (mut all, mut ended) = (self.0.lock(), Vec::new());
        let share = MOST_WRITES / all.len().max(1);
        all.retain(|id, writes| {
            // A gateway that has gone quiet may have more than its share.
            writes.drain(..writes.len().saturating_sub(share));
            let Some(node) = view.nodes.get(id) else { return true };
            let is_gone = !node.up && view.is_evicted(*id);
            let has_ended = |(_, it): &&(_, Owner)| is_gone || it.write.start < node.start;
            let count = writes.iter().take_while(has_ended).count();
            ended.extend(writes.drain(..count));
            writes.shrink_to(2 * share);
            !writes.is_empty()
        });
        ended
    }
}

impl Store {
    /// The latest copies from gateways that have since started again, or are gone. Most are live.
    pub fn take_writes_of_ended_starts(&self) -> Vec<(ChunkRef, Owner)> {
        self.0.latest_writes.take_ended(&self.0.member.view())
    }
}
