//! Learning of key voters that were added in a part of the log which the running voters have lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use keyfall_member::{GetVoterRoll, VoterRoll, witnesses};
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::NodeKind;
use keyfall_types::{FormatVersion, Incarnation, NodeId};

use super::service::Service;
use crate::state::State;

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

    /// Whether a roll call would miss this new key node, which must then get no vote yet.
    pub(super) async fn lacks_witness(&self, state: &State, node: NodeId) -> bool {
        // A voter that returns from a backup must not wait for the storage nodes.
        if state.awaits_disks() || state.format() < FormatVersion::V5 {
            return false;
        } else if state.format() >= FormatVersion::V6 {
            return !state.has_witness(node);
        }
        // Format 5 does not store when a node was added, so one on another disk passes for a former voter.
        let witnesses = witnesses(&state.view);
        if state.view.nodes[&node].incarnation != Incarnation::FIRST || witnesses.is_empty() {
            return false;
        }
        let running = witnesses.into_iter().filter(|id| state.is_up(*id));
        let rolls = FuturesUnordered::from_iter(running.map(|id| self.roll_of(id)));
        !rolls.any(|roll| ready(roll.is_some_and(|it| it.voters.contains_key(&node)))).await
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
