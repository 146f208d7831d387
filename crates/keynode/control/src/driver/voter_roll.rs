//! Learning of key voters that were added in a part of the log which the running voters have lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::{GetVoterRoll, VoterRoll, witnesses};
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::NodeKind;
use keyfall_types::NodeId;

use super::service::Service;

/// A machine that is off gives no answer at all, and the waiting voters serve only after this.
const ASK_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct RollCall {
    pub roll: VoterRoll,
    /// The nodes that have said what they remember, which on an empty disk is nothing.
    pub heard: BTreeSet<NodeId>,
    /// Most storage nodes gave a roll, and no node knows of later voters or of the end of `trust_syncs`.
    pub confirms_trust: bool,
}

impl Service {
    async fn roll_of(&self, node: NodeId) -> Option<VoterRoll> {
        self.net.call(node, GetVoterRoll, ASK_TIMEOUT).await.ok()?
    }

    /// Every storage node that another control has served knows that one's voters.
    /// `roll` is what has been heard before.
    pub(super) async fn gather_voter_roll(&self, mut roll: VoterRoll) -> ControlResult<RollCall> {
        let view = self.logged_state().await?.view;
        let mut next = BTreeSet::from_iter(self.overrides.configured.iter().copied());
        for (id, node) in view.nodes.iter().filter(|(id, _)| !view.is_evicted(**id)) {
            next.insert(*id);
            if node.kind == NodeKind::Storage {
                self.net.set_address(*id, &node.address);
            }
        }
        let ask = async |id: &NodeId| Some((*id, self.roll_of(*id).await?));
        let (mut asked, mut heard) = (BTreeSet::new(), BTreeSet::new());
        let mut without_roll = witnesses(&view);
        let storage_nodes = without_roll.len();
        roll.merge(VoterRoll::of(&view));
        while !next.is_empty() {
            for (id, other) in join_all(next.iter().map(ask)).await.into_iter().flatten() {
                heard.insert(id);
                if other.trusts_syncs().is_some() {
                    roll.merge(other);
                    without_roll.remove(&id);
                }
            }
            asked.append(&mut next);
            for (id, later) in roll.witnesses.iter().filter(|(id, _)| !asked.contains(*id)) {
                self.net.set_address(*id, &later.address);
                next.insert(*id);
            }
        }
        for (id, voter) in roll.voters.iter().filter(|(id, _)| !asked.contains(id)) {
            self.net.set_address(*id, &voter.address);
        }
        let confirms_trust = roll.trusts_syncs() == Some(true)
            && without_roll.len() * 2 < storage_nodes
            && roll.voters.keys().all(|id| view.nodes.contains_key(id));
        Ok(RollCall { roll, heard, confirms_trust })
    }
}
