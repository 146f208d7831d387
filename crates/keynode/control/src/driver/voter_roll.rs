//! Learning of key voters that were added in a part of the log which the running voters have lost.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::{GetVoterRoll, VoterRoll};
use keyfall_proto::control::ControlResult;
use keyfall_proto::view::NodeKind;

use super::service::Service;

/// A machine that is off gives no answer at all, and the waiting voters serve only after this.
const ASK_TIMEOUT: Duration = Duration::from_millis(700);

impl Service {
    /// Every storage node that another control has served knows that one's voters.
    pub(super) async fn gather_voter_roll(&self) -> ControlResult<VoterRoll> {
        let view = self.logged_state().await?.view;
        let mut asked = BTreeSet::from_iter(self.overrides.configured.iter().copied());
        for (id, node) in view.nodes.iter().filter(|(id, _)| !view.is_evicted(**id)) {
            asked.insert(*id);
            if node.kind == NodeKind::Storage {
                self.net.set_address(*id, &node.address);
            }
        }
        let answers = asked.iter().map(|id| self.net.call(*id, GetVoterRoll, ASK_TIMEOUT));
        let mut roll = VoterRoll::of(&view);
        join_all(answers).await.into_iter().flatten().for_each(|other| roll.merge(other));
        for (id, voter) in roll.voters.iter().filter(|(id, _)| !asked.contains(id)) {
            self.net.set_address(*id, &voter.address);
        }
        Ok(roll)
    }
}
