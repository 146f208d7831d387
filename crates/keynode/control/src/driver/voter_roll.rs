//! Learning of key voters that were added in a part of the log which the running voters have lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::{GetVoterRoll, VoterRoll};
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::NodeKind;
use keyfall_types::{NodeId, Start};

use super::service::Service;

/// A machine that is off gives no answer at all, and the waiting voters serve only after this.
const ASK_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct RollCall {
    pub roll: VoterRoll,
    /// The storage nodes that gave no roll.
    pub unheard: BTreeSet<NodeId>,
    /// Most storage nodes gave one, and no node knows of later voters or of the end of `trust_syncs`.
    pub confirms_trust: bool,
}

impl Service {
    /// Every storage node that another control has served knows that one's voters.
    pub(super) async fn gather_voter_roll(&self) -> ControlResult<RollCall> {
        let view = self.logged_state().await?.view;
        let mut asked = BTreeSet::from_iter(self.overrides.configured.iter().copied());
        let mut unheard = BTreeSet::new();
        for (id, node) in view.nodes.iter().filter(|(id, _)| !view.is_evicted(**id)) {
            asked.insert(*id);
            if node.kind == NodeKind::Storage {
                self.net.set_address(*id, &node.address);
                unheard.extend((node.start > Start(0) && !view.is_abandoned(*id)).then_some(*id));
            }
        }
        let answers = asked.iter().map(|id| self.net.call(*id, GetVoterRoll, ASK_TIMEOUT));
        let mut roll = VoterRoll::of(&view);
        let storage_nodes = unheard.len();
        for (id, answer) in asked.iter().zip(join_all(answers).await) {
            if let Some(other) = answer.ok().filter(|it| it.trusts_syncs().is_some()) {
                roll.merge(other);
                unheard.remove(id);
            }
        }
        for (id, voter) in roll.voters.iter().filter(|(id, _)| !asked.contains(id)) {
            self.net.set_address(*id, &voter.address);
        }
        let confirms_trust = roll.trusts_syncs() == Some(true)
            && unheard.len() * 2 < storage_nodes
            && roll.voters.keys().all(|id| view.nodes.contains_key(id));
        Ok(RollCall { roll, unheard, confirms_trust })
    }
}
