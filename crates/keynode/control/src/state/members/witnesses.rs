//! What storage nodes must have stored, so that key voters on old disks hear of it (rule 11).
//!
//! Such voters ask the storage nodes that their logs name, and then those that the answers name. A log
//! of any age names the oldest members, and may lack any later one.

use std::collections::BTreeSet;

use keyfall_proto::operator::Blocker;
use keyfall_proto::view::ClusterView;
use keyfall_types::{NodeId, Revision};

use super::{Members, NodeRecord};

impl Members {
    /// The storage nodes that voters would ask, with their records, oldest first.
    fn witnesses(&self, view: &ClusterView) -> Vec<(NodeId, &NodeRecord)> {
        let ids = keyfall_member::witnesses(view).into_iter();
        let mut witnesses = Vec::from_iter(ids.map(|id| (id, &self.records[&id])));
        witnesses.sort_by_key(|(_, record)| record.added_at);
        witnesses
    }

    /// Whether voters on disks of any age would hear of this key node. Until then it gets no vote.
    pub fn has_witness(&self, view: &ClusterView, node: NodeId) -> bool {
        let (added_at, witnesses) = (self.records[&node].added_at, self.witnesses(view));
        let is_known_to_all_older = |witness: &NodeRecord| {
            let mut older = witnesses.iter().take_while(|(_, it)| it.added_at < witness.added_at);
            older.all(|(_, it)| it.stored_view >= witness.added_at)
        };
        let mut knowing = witnesses.iter().filter(|(_, it)| it.stored_view >= added_at);
        witnesses.is_empty() || knowing.any(|(_, it)| is_known_to_all_older(it))
    }

    /// The nodes to start before `trust_syncs` is surely off. Empty once each majority of the
    /// storage nodes that a log of any age names has a node that has stored `revision`.
    pub fn nodes_that_could_confirm_trust(
        &self,
        view: &ClusterView,
        revision: Revision,
    ) -> Vec<Blocker> {
        let advice = "`trust_syncs` is off, but too few storage nodes have stored that. Key voters on \
                      disks from before this order could still act on it. Start this node, and give \
                      the order again.";
        let (mut all, mut behind) = (0, BTreeSet::new());
        for cohort in self.witnesses(view).chunk_by(|(_, a), (_, b)| a.added_at == b.added_at) {
            all += cohort.len();
            behind.extend(cohort.iter().filter(|(_, it)| it.stored_view < revision).map(|it| it.0));
            if behind.len() * 2 > all {
                let blocker = |id| Blocker::new("node-down", advice).on(&view.nodes[&id].name);
                return behind.into_iter().map(blocker).collect();
            }
        }
        Vec::new()
    }
}
