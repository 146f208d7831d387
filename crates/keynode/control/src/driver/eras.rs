//! Ending a control that a restore has replaced (rule 14).
//!
//! Voters that were taken for lost may come back, and lead each other. They cannot reach the new
//! replicas, which have other incarnations, and no node that has known those starts under them. But an
//! operator could still give them an order, so they give up their state as soon as they hear of a later one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use keyfall_net::requests;
use keyfall_proto::lease::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Shared;
use super::service::Service;
use crate::state::{Era, State};

const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(super) struct WhichEra;

requests! {
    WhichEra => Option<(ClusterId, Era)>, "control.which-era", Consensus, [Key], OPEN_TO_ANY_HOST;
}

pub(super) fn era_of(state: &State) -> Option<(ClusterId, Era)> {
    state.cluster.zip(state.era())
}

impl Shared {
    pub async fn yield_to_later_control(self: Arc<Self>, services: watch::Receiver<Arc<Service>>) {
        let service = loop {
            let service = services.borrow().clone();
            if self.hears_of_later_control(&service).await {
                break service;
            }
            sleep(ASK_EVERY).await;
        };
        service.stopped.cancel();
        service.host.stop().await;
        let why = match self.directories.set_aside().await {
            Ok(()) => {
                "this node has set its own state aside, and joins that one at its next start".into()
            }
            Err(error) => format!("this node cannot set its own state aside: {error}"),
        };
        self.failure.send_replace(Some(format!("control was restored on other key nodes; {why}")));
    }

    async fn hears_of_later_control(&self, service: &Service) -> bool {
        let state = service.replica.state();
        let Some((cluster, mine)) = era_of(&state) else { return false };
        let configured = self.config.member.key_nodes.iter().map(|(id, _)| *id);
        let mut voters: BTreeSet<_> = state.view.key_voters().chain(configured).collect();
        voters.retain(|id| *id != self.net.me() && !state.view.is_former_key_node(*id));
        let mut answers: FuturesUnordered<_> =
            voters.into_iter().map(|id| self.net.call(id, WhichEra, ASK_EVERY)).collect();
        while let Some(answer) = answers.next().await {
            if matches!(answer, Ok(Some((theirs, era))) if theirs == cluster && mine.is_before(era))
            {
                return true;
            }
        }
        false
    }
}
