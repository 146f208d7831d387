//! P3: once a revocation has returned, nothing new is stored under its keys.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_member::Member;
use keyfall_store::{SegmentKey, SegmentName};
use keyfall_types::NodeId;
use parking_lot::Mutex;

use crate::cluster::{Cluster, Node};
use crate::world;

/// A write that was admitted just before a lease ended takes this long, once nothing holds it up.
const LAST_WRITE_LANDS_WITHIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Fences {
    /// For each revoked key: when its revocation returned, and who held a lease then.
    revoked: Mutex<BTreeMap<SegmentKey, (Duration, Vec<NodeId>)>>,
    /// Control cannot tell these from processes that are cut off and run on, so their leases count.
    crashed: Mutex<Vec<Member>>,
}

impl Fences {
    pub fn note_crash(&self, member: Member) {
        self.crashed.lock().push(member);
    }

    pub fn revocation_returned(&self, cluster: &Cluster, key: SegmentKey) {
        let mut leased = cluster.nodes();
        leased.retain(|node| node.may_serve_clients() && node.runs_steadily_since().is_some());
        let mut crashed = self.crashed.lock();
        crashed.retain(Member::may_serve_clients);
        let running = leased.iter().filter_map(|node| Some(node.started()?.node.member().clone()));
        for member in running.chain(crashed.iter().cloned()) {
            assert!(
                member.view().tenants.get(&key.tenant).is_some_and(|t| t.is_fenced(key.version)),
                "P3: start {} of node {} has a lease, but has not heard that {key:?} is revoked",
                member.start(),
                member.me()
            );
        }
        let leased = leased.iter().filter(|node| node.has_lease()).map(|node| node.id).collect();
        self.revoked.lock().entry(key).or_insert((world::elapsed(), leased));
    }

    pub fn revoked(&self) -> BTreeSet<SegmentKey> {
        self.revoked.lock().keys().copied().collect()
    }

    /// A fence seals its segments, so any later record needs a new one.
    pub fn check_new_segment(&self, node: &Node, segment: SegmentName) {
        let fences = self.revoked.lock();
        if let Some(((returned, leased), steady)) =
            fences.get(&segment.key).zip(node.runs_steadily_since())
        {
            let was_admitted = world::elapsed() < steady.max(*returned) + LAST_WRITE_LANDS_WITHIN;
            assert!(
                was_admitted && !leased.contains(&node.id),
                "P3: node {} began {segment:?} after its key's revocation had returned",
                node.id
            );
        }
    }
}
