//! P3: once a revocation has returned, nothing new is stored under its keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_store::{SegmentKey, SegmentName};
use keyfall_types::NodeId;
use parking_lot::Mutex;

use crate::cluster::{Cluster, LONGEST_STALL, Node};
use crate::world;

/// A write that was admitted just before a lease ended may wait behind one stalled job, and stall too.
const LAST_WRITE_LANDS_WITHIN: Duration = LONGEST_STALL.saturating_mul(3);

/// For each revoked key: when its revocation returned, and who held a lease then.
#[derive(Default)]
pub struct Fences(Mutex<BTreeMap<SegmentKey, (Duration, Vec<NodeId>)>>);

impl Fences {
    pub fn revocation_returned(&self, cluster: &Cluster, key: SegmentKey) {
        let mut leased = cluster.nodes();
        leased.retain(|node| node.has_lease() && node.runs_steadily_since().is_some());
        for node in &leased {
            let view = node.started().expect("it has a lease").node.member().view();
            let is_fenced = view.tenants.get(&key.tenant).is_some_and(|t| t.is_fenced(key.version));
            assert!(
                is_fenced,
                "P3: node {} has a lease, but has not heard that {key:?} is revoked",
                node.id
            );
        }
        let leased = leased.iter().map(|node| node.id).collect();
        self.0.lock().entry(key).or_insert((world::elapsed(), leased));
    }

    pub fn revoked(&self) -> BTreeSet<SegmentKey> {
        self.0.lock().keys().copied().collect()
    }

    /// A fence seals its segments, so any later record needs a new one.
    pub fn check_new_segment(&self, node: &Node, segment: SegmentName) {
        let fences = self.0.lock();
        if let Some(((returned, leased), thawed)) =
            fences.get(&segment.key).zip(node.runs_steadily_since())
        {
            let was_admitted = world::elapsed() < thawed.max(*returned) + LAST_WRITE_LANDS_WITHIN;
            assert!(
                was_admitted && !leased.contains(&node.id),
                "P3: node {} began {segment:?} after its key's revocation had returned",
                node.id
            );
        }
    }
}
