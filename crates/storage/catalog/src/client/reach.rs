//! Getting one call answered while leaders change, die or freeze.
//!
//! A slow replica is never waited out. The call stays open there while another replica is asked,
//! which either answers, names a new leader, or starts to check on the old one.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::{Ask, Lane, Miss, Request};
use keyfall_raft::RaftError;
use keyfall_types::NodeId;
use tokio::time::Instant;

use super::Client;
use super::directory::Route;
use crate::wire::{Batch, Declined, Judge, Outcome, RangeReply, Read, Write};

/// Another replica needs the leader too, so a hedge is only for finding a new one.
const LOOKUP: Ask = Ask {
    name: "catalog lookup",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(60),
    transfer: Duration::ZERO,
    resend_after: Duration::from_millis(700),
    retries: true,
    // Requests whose callers have left by then are dropped from the call.
    limit: Duration::from_secs(4),
};
const SCAN: Ask = Ask { name: "catalog scan", ..LOOKUP };
const COMMIT: Ask = Ask { name: "catalog commit", ..LOOKUP };
/// Each copy of a commit is logged, so a leader that is only crowded must not get one after 700 ms.
const COMMIT_IN_CROWD: Ask = Ask { resend_after: Duration::from_secs(3), ..COMMIT };
pub const JUDGEMENT: Ask = Ask {
    name: "catalog judgement",
    lane: Lane::Background,
    // Only the leader can judge, and no client waits, so there is no hedge.
    soonest_hedge: LOOKUP.limit,
    transfer: Duration::ZERO,
    resend_after: Duration::from_secs(2),
    ..LOOKUP
};
/// After this long, the range may have moved to nodes that this client has not heard of.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(250);

pub trait RangeCall: Request<Reply = RangeReply<Self::Answer>> + Clone + Sync {
    type Answer: Send;

    /// Whether this node's own replica, if it has one, is asked first.
    fn starts_here(&self, _: &Route) -> bool {
        false
    }

    /// The leader does not answer this node, though it may answer its followers.
    fn go_around_leader(&mut self) {}

    /// Another send of the call has had no answer, or none that says that it did nothing.
    fn note_unanswered_send(_: &mut Self::Answer) {}
}

impl RangeCall for Read {
    type Answer = Vec<Outcome>;

    /// Of three voters this one and the leader are a majority, so a read is one call, unless the
    /// replica must first be sent new entries.
    fn starts_here(&self, route: &Route) -> bool {
        route.is_quiet() && route.voters().len() <= 3
    }
}

impl RangeCall for Write {
    type Answer = Vec<Outcome>;

    fn note_unanswered_send(outcomes: &mut Vec<Outcome>) {
        // After a split, the next range might refuse what this one had applied.
        let is_refusal = |it: &Outcome| it.may_refuse_what_applied() || *it == Outcome::Elsewhere;
        for outcome in outcomes.iter_mut().filter(|outcome| is_refusal(outcome)) {
            *outcome = Outcome::Again;
        }
    }

    fn go_around_leader(&mut self) {
        self.may_forward = true;
    }
}

impl RangeCall for Judge {
    type Answer = Vec<Option<bool>>;

    fn go_around_leader(&mut self) {
        self.may_forward = true;
    }
}

impl Client {
    /// Asks the range's own replicas. One outcome for each request, or `None` if nobody answered.
    pub(super) async fn call_range(
        self: &Arc<Self>,
        route: &Route,
        batch: Batch,
        last_try: Option<Instant>,
    ) -> Option<Vec<Outcome>> {
        match batch {
            Batch::Lookups(queries) => self.read(route, queries, &LOOKUP, last_try).await,
            Batch::Listings(queries) => self.read(route, queries, &SCAN, last_try).await,
            Batch::Commits(submissions) => {
                let write = Write { target: route.target(), submissions, may_forward: false };
                let ask = if self.is_relayed(route) { &COMMIT_IN_CROWD } else { &COMMIT };
                self.reach(route, write, ask, last_try).await
            }
        }
    }

    /// Equal queries are sent once.
    async fn read(
        self: &Arc<Self>,
        route: &Route,
        all: Vec<Bytes>,
        ask: &Ask,
        last_try: Option<Instant>,
    ) -> Option<Vec<Outcome>> {
        let (mut queries, mut slots) = (Vec::new(), HashMap::new());
        let slot_of = |query| {
            *slots.entry(query).or_insert_with_key(|query: &Bytes| {
                queries.push(query.clone());
                queries.len() - 1
            })
        };
        let slots: Vec<_> = all.into_iter().map(slot_of).collect();
        let merged = (slots.len() - queries.len()) as u32;
        let outcomes = match self.read_from_voters(route, &queries, merged).await {
            Some(outcomes) => outcomes,
            None => {
                let read = Read { merged, ..Read::of(route.target(), queries) };
                Box::pin(self.reach(route, read, ask, last_try)).await?
            }
        };
        slots.into_iter().map(|slot| outcomes.get(slot).cloned()).collect()
    }

    /// The replicas in the order to ask, from the `turn`-th voter on.
    fn replicas(&self, route: &Route, request: &impl RangeCall, turn: usize) -> Vec<NodeId> {
        let (mut voters, leader) = (route.voters(), route.likely_leader());
        let turn = turn.checked_rem(voters.len()).unwrap_or(0);
        voters.rotate_left(turn);
        // The leader may have joined since the voters were learned.
        voters.extend(leader.filter(|leader| !voters.contains(leader)));
        // A node that an operator evicts must see no more names. If it leads, it hands over.
        let view = self.member.view();
        voters.retain(|node| !view.is_denied_names(*node));
        let here = request.starts_here(route).then_some(self.net.me());
        voters.sort_by_key(|node| (Some(*node) != here, Some(*node) != leader));
        voters
    }

    /// `None` if no replica answered within the question's limit, or the range is no more. After
    /// `last_try` it only awaits the calls that are under way, until their replicas are silent.
    pub(super) async fn reach<R: RangeCall>(
        self: &Arc<Self>,
        route: &Route,
        request: R,
        ask: &Ask,
        last_try: Option<Instant>,
    ) -> Option<R::Answer> {
        let (began, turn) = (Instant::now(), rand::random::<u16>().into());
        let replicas = || {
            if last_try.is_some_and(|last| Instant::now() >= last) {
                return Vec::new();
            }
            let replicas = self.replicas(route, &request, turn);
            // If every known voter is being evicted, no replica will say where the range has gone.
            if replicas.is_empty() || began.elapsed() >= ASK_CONTROL_AFTER {
                self.suspect_route(route, replicas.is_empty());
            }
            replicas
        };
        let unanswered_sends = &AtomicUsize::new(0);
        let attempt = |node, left| {
            let mut request = request.clone();
            // A crowded leader seems silent too, and other relays are a way around it.
            let may_go_around = ask.lane == Lane::Background || !self.is_relayed(route);
            if route.likely_leader().is_some_and(|leader| self.net.is_silent(leader))
                && may_go_around
            {
                request.go_around_leader();
            }
            async move {
                if route.is_retired() {
                    return Ok(None);
                }
                let missed = |cause: &dyn std::fmt::Display| {
                    route.note_trouble(node, cause);
                    Miss::Elsewhere(())
                };
                // Abandoned voters may run on as a majority, beside the range that was rebuilt without them.
                if self.member.view().is_abandoned(node) {
                    return Err(missed(&"it is abandoned"));
                }
                unanswered_sends.fetch_add(1, Ordering::Relaxed);
                let reply = self.net.call(node, request, left).await;
                let RangeReply { result, hint } = reply.map_err(|cause| missed(&cause))?;
                self.directory.take_hint(route, hint);
                if matches!(result, Err(Declined::NoReplica)) {
                    self.suspect_route(route, true);
                }
                if let Err(Declined::NoReplica | Declined::Raft(RaftError::NotLeader { .. })) =
                    result
                {
                    unanswered_sends.fetch_sub(1, Ordering::Relaxed);
                }
                result.map(Some).map_err(|cause| missed(&cause))
            }
        };
        let mut answer = self.net.ask(ask, replicas, attempt).await.ok()??;
        if unanswered_sends.load(Ordering::Relaxed) > 1 {
            R::note_unanswered_send(&mut answer);
        }
        Some(answer)
    }
}
