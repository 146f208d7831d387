//! Getting one call answered while leaders change, die or freeze.
//!
//! A slow replica is never waited out. The call stays open there while another replica is asked,
//! which either answers, names a new leader, or starts to check on the old one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use keyfall_net::{Ask, Lane, Miss, Request};
use keyfall_raft::RaftError;
use keyfall_types::NodeId;
use tokio::time::Instant;

use super::Client;
use super::directory::Route;
use crate::wire::{Declined, Judge, Outcome, RangeReply, Read, Write};

/// Another replica needs the leader too, so a hedge is only for finding a new one.
pub const LOOKUP: Ask = Ask {
    name: "catalog lookup",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(60),
    resend_after: Duration::from_millis(700),
    retries: true,
    // Requests whose callers have left by then are dropped from the call.
    limit: Duration::from_secs(4),
};
pub const SCAN: Ask = Ask { name: "catalog scan", ..LOOKUP };
pub const COMMIT: Ask = Ask { name: "catalog commit", ..LOOKUP };
pub const JUDGEMENT: Ask = Ask {
    name: "catalog judgement",
    lane: Lane::Background,
    soonest_hedge: Duration::from_millis(500),
    resend_after: Duration::from_secs(2),
    ..LOOKUP
};
/// After this long, the range may have moved to nodes that this client has not heard of.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(250);

pub enum Asked {
    Leader,
    AnyVoter,
    Follower,
}

pub trait RangeCall: Request<Reply = RangeReply<Self::Answer>> + Clone + Sync {
    type Answer: Send;

    fn first_asked(&self) -> Asked {
        Asked::Leader
    }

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

    fn first_asked(&self) -> Asked {
        if self.spread { Asked::AnyVoter } else { Asked::Leader }
    }

    /// Of three voters this one and the leader are a majority, so a read is one call, unless the
    /// replica must first be sent new entries.
    fn starts_here(&self, route: &Route) -> bool {
        route.is_quiet() && route.voters().len() <= 3
    }
}

impl RangeCall for Write {
    type Answer = Vec<Outcome>;

    fn first_asked(&self) -> Asked {
        if self.may_relay { Asked::Follower } else { Asked::Leader }
    }

    fn note_unanswered_send(outcomes: &mut Vec<Outcome>) {
        for outcome in outcomes.iter_mut().filter(|outcome| outcome.may_refuse_what_applied()) {
            *outcome = Outcome::Again;
        }
    }

    fn go_around_leader(&mut self) {
        self.may_relay = true;
    }
}

impl RangeCall for Judge {
    type Answer = Vec<Option<bool>>;

    fn go_around_leader(&mut self) {
        self.may_relay = true;
    }
}

impl Client {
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
        voters.sort_by_key(|node| {
            let is_later = match request.first_asked() {
                Asked::Leader => Some(*node) != leader,
                Asked::AnyVoter => false,
                Asked::Follower => Some(*node) == leader,
            };
            (Some(*node) != here, is_later)
        });
        voters
    }

    /// `None` if no replica answered within the question's limit, or the range is no more.
    pub(super) async fn reach<R: RangeCall>(
        self: &Arc<Self>,
        route: &Route,
        request: R,
        ask: &Ask,
    ) -> Option<R::Answer> {
        let (began, turn) = (Instant::now(), rand::random::<u16>().into());
        let replicas = || {
            if began.elapsed() >= ASK_CONTROL_AFTER {
                self.suspect_route(route, false);
            }
            self.replicas(route, &request, turn)
        };
        let unanswered_sends = &AtomicUsize::new(0);
        let attempt = |node, left| {
            let mut request = request.clone();
            if route.likely_leader().is_some_and(|leader| self.net.is_silent(leader)) {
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
