//! The gateway's side of a pair read (rule 13).
//!
//! It asks the range's leader for the row, and at the same time its partner whether that has left
//! their pairing. One call to the partner serves the reads of all ranges.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use keyfall_net::{Ask, Lane, Miss, Queue};
use keyfall_objects::{Query, Reply};
use keyfall_raft::Spacing;
use keyfall_types::{NodeId, Revision};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::directory::Route;
use super::{CatalogError, Client, DEADLINE, reply_in};
use crate::wire::{AskPairing, Outcome};

/// Reads that wait for a frozen partner then go on by quorum, without a hedge to pay for.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
const CONFIRMATION: Ask = Ask {
    name: "catalog confirmation",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(30),
    resend_after: DEADLINE,
    retries: false,
    limit: DEADLINE,
};

/// This node's place in a pairing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    pub pairing: Revision,
    gateway: NodeId,
    partner: NodeId,
}

impl Pair {
    /// Two nodes of three are no proof against two failures.
    pub fn vouches_for(&self, leader: NodeId) -> bool {
        leader != self.gateway && leader != self.partner
    }
}

/// Each waiter is told the pair that was found intact after it had begun to wait.
#[derive(Default)]
pub struct Partner {
    waiting: Queue<Waiter, Pair>,
    spacing: Arc<Mutex<Spacing>>,
}

struct Waiter(Arc<Mutex<Spacing>>);

impl Drop for Waiter {
    fn drop(&mut self) {
        self.0.lock().handle_reader_left();
    }
}

/// What keeps a reply from being shown to a client yet.
#[must_use]
pub struct Unconfirmed(Option<Doubt>);

struct Doubt {
    client: Arc<Client>,
    query: Query,
    early: Outcome,
    pair: Pair,
    intact: Shared<oneshot::Receiver<Pair>>,
}

impl Unconfirmed {
    /// The right reply, if the early one was not.
    pub async fn correction(self) -> Result<Option<Reply>, CatalogError> {
        let Some(Doubt { client, query, early, pair, intact }) = &self.0 else { return Ok(None) };
        let attempt = async |nth: usize, _| match nth {
            0 if intact.clone().await == Ok(*pair) => Ok(None),
            0 => Err(Miss::Elsewhere(None)),
            _ => {
                (client.look(query, None).await.map(Some)).map_err(|why| Miss::Elsewhere(Some(why)))
            }
        };
        let outcome = client.net.ask(&CONFIRMATION, || vec![0, 1], attempt).await;
        let outcome = outcome.map_err(|cause| {
            cause.flatten().unwrap_or_else(|| client.unavailable(&query.position()))
        })?;
        outcome.filter(|outcome| outcome != early).map(reply_in).transpose()
    }
}

impl Client {
    pub(super) async fn read_early(
        self: &Arc<Self>,
        query: Query,
    ) -> Result<(Reply, Unconfirmed), CatalogError> {
        let asked = self.pair().and_then(|pair| {
            self.suits(pair, &self.directory.nearest(&query.position())).then_some(())?;
            Some((pair, self.ask_partner()?.shared()))
        });
        let early = self.look(&query, asked.as_ref().map(|(pair, _)| *pair)).await?;
        let reply = reply_in(early.clone())?;
        let doubt =
            asked.map(|(pair, intact)| Doubt { client: self.clone(), query, early, pair, intact });
        Ok((reply, Unconfirmed(doubt)))
    }

    fn pair(&self) -> Option<Pair> {
        let (pairing, gateway) = (&self.member.view().pairing, self.net.me());
        Some(Pair { pairing: pairing.since, gateway, partner: *pairing.partners.get(&gateway)? })
    }

    /// Whether a lone answer is likely, and the partner's word soon.
    fn suits(&self, pair: Pair, route: &Route) -> bool {
        !route.spread().reads
            && route.likely_leader().is_some_and(|leader| pair.vouches_for(leader))
            && !self.net.is_silent(pair.partner)
            && !self.member.view().condition(pair.partner).behind
    }

    /// Joins only a call that has not left, so the partner's word is later than the read's start.
    fn ask_partner(self: &Arc<Self>) -> Option<oneshot::Receiver<Pair>> {
        let Partner { waiting, spacing } = &self.partner;
        spacing.lock().handle_reader_came();
        let start = || _ = tokio::spawn(self.clone().call_partner());
        waiting.push(Waiter(spacing.clone()), 1, start).ok()
    }

    async fn call_partner(self: Arc<Self>) {
        let Partner { waiting, spacing } = &self.partner;
        loop {
            let due = spacing.lock().due(Instant::now());
            if let Some(due) = due.filter(|_| !waiting.has_full_batch()) {
                sleep_until(due).await;
            }
            let Some(batch) = waiting.take(|_| 0) else { return };
            let (Some(pair), began) = (self.pair(), Instant::now()) else { continue };
            spacing.lock().handle_sent(began);
            let answer = self.net.call(pair.partner, AskPairing, CALL_TIMEOUT).await;
            if answer.is_ok_and(|pairing| pairing <= pair.pairing) {
                spacing.lock().handle_answered(began.elapsed());
                batch.into_iter().for_each(|(_, waiter)| _ = waiter.send(pair));
            }
        }
    }
}
