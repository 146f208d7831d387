//! Dissolves the pairs that control of format 3 made, and waits them out for a range whose leader is
//! silent (rule 13).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult, EndPairing};
use keyfall_types::{NodeId, Revision, Start};
use tokio::time::{sleep, timeout};

use super::service::Service;
use crate::state::{Command, EndedPairing, NextPairing, State, Step};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Then the caller is told who is missing, and asks again.
const LONGEST_WAIT: Duration = Duration::from_millis(700);

type Acknowledged = BTreeMap<NodeId, (Start, Revision)>;

/// A later start of a node begins with a later view, so it does not matter which start spoke.
fn holdout(old: &EndedPairing, leader: Option<NodeId>, by: &Acknowledged) -> Option<[NodeId; 2]> {
    let reached = |node| by.get(&node).map(|(_, revision)| *revision).unwrap_or_default();
    old.pairing.holdout(leader, reached, old.ended)
}

impl Service {
    pub async fn keep_pairs(&self) -> ControlResult<()> {
        sleep(CHECK_EVERY).await;
        let state = self.replica.state();
        if state.view.pairing.partners.is_empty() {
            return Ok(());
        }
        self.pair_anew(&state).await
    }

    async fn pair_anew(&self, state: &State) -> ControlResult<()> {
        let is_left =
            |old: &&EndedPairing| holdout(old, None, &self.fences_stored.borrow()).is_none();
        let next = NextPairing {
            after: state.view.pairing.since,
            partners: BTreeMap::new(),
            forget: state
                .ended_pairings
                .iter()
                .filter(is_left)
                .map(|old| old.pairing.since)
                .collect(),
        };
        self.commit(Command::Plan(vec![Step::Pair(next)])).await
    }

    pub async fn end_pairing(self: Arc<Self>, _: Peer, call: EndPairing) -> ControlResult<()> {
        let mut state = self.read().await?;
        while state.view.pairing.since <= call.since && call.since <= state.view.revision {
            self.pair_anew(&state).await?;
            state = self.replica.state();
        }
        // Every pair has left one that is forgotten.
        let Some(old) = state.ended_pairings.iter().find(|old| old.pairing.since == call.since)
        else {
            return Ok(());
        };
        let (mut acknowledged, leader) = (self.fences_stored.subscribe(), Some(call.leader));
        _ = timeout(LONGEST_WAIT, acknowledged.wait_for(|by| holdout(old, leader, by).is_none()))
            .await;
        let Some(pair) = holdout(old, leader, &acknowledged.borrow()) else { return Ok(()) };
        let [leader, gateway, partner] = [call.leader, pair[0], pair[1]]
            .map(|id| state.view.nodes.get(&id).map_or("?", |node| &node.name));
        Err(ControlError::Invalid(format!(
            "{leader}, {gateway} and {partner} are all silent; start one, or evict {gateway}"
        )))
    }
}
