//! Getting one call answered while leaders change, die or freeze.
//!
//! A slow replica is never waited out. The call stays open there while another replica is asked,
//! which either answers, names a new leader, or starts to check on the old one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::{Patience, Request};
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep_until};

use super::Client;
use super::directory::Route;
use crate::jittered;
use crate::wire::{Declined, Judge, Outcome, RangeReply, Read, Write};

/// After this long a call gives up, so that requests whose callers have left are dropped from it.
const ROUND: Duration = Duration::from_secs(4);
/// Patience stops growing here, so that a failover is still noticed soon.
const LONGEST_PATIENCE: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_millis(700);
/// When every replica has declined, as during an election or just after a split.
const FIRST_RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(50);
/// After this long, the range may have moved to nodes that this client has not heard of.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(100);

/// For each kind of call, how long one replica has before the next is asked too.
pub struct Patiences {
    pub lookups: Patience,
    pub scans: Patience,
    pub commits: Patience,
    pub judgements: Patience,
}

impl Default for Patiences {
    fn default() -> Self {
        let from = |ms| Patience::between(Duration::from_millis(ms), LONGEST_PATIENCE);
        let judgements = Patience::between(LONGEST_PATIENCE * 2, LONGEST_PATIENCE * 4);
        Self { lookups: from(40), scans: from(40), commits: from(60), judgements }
    }
}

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
}

impl RangeCall for Read {
    type Answer = Vec<Outcome>;

    fn first_asked(&self) -> Asked {
        if self.spread { Asked::AnyVoter } else { Asked::Leader }
    }

    /// That spares a hop, unless the replica must first be sent new entries.
    fn starts_here(&self, route: &Route) -> bool {
        route.is_quiet()
    }
}

impl RangeCall for Write {
    type Answer = Vec<Outcome>;

    fn first_asked(&self) -> Asked {
        if self.may_relay { Asked::Follower } else { Asked::Leader }
    }

    fn go_around_leader(&mut self) {
        self.may_relay = true;
    }
}

impl RangeCall for Judge {
    type Answer = Vec<Option<bool>>;
}

/// Which replica to ask next.
struct Search<'a> {
    client: &'a Client,
    route: &'a Route,
    /// The calls under way, and when each may be sent again in case it or its reply was lost.
    asking: BTreeMap<NodeId, Instant>,
    /// Those that declined or failed since the last pause.
    declined: BTreeSet<NodeId>,
    turn: usize,
}

impl Search<'_> {
    fn is_free(&self, node: NodeId) -> bool {
        !self.declined.contains(&node)
            && self.asking.get(&node).is_none_or(|again| *again <= Instant::now())
    }

    fn leader(&self) -> Option<NodeId> {
        self.route.likely_leader().filter(|leader| self.is_free(*leader))
    }

    fn any_voter(&mut self) -> Option<NodeId> {
        let mut voters = self.route.voters();
        voters.retain(|node| self.is_free(*node));
        self.turn = self.turn.wrapping_add(1);
        let turn = self.turn.checked_rem(voters.len())?;
        voters.rotate_left(turn);
        voters.into_iter().min_by_key(|node| self.client.net.is_suspect(*node))
    }

    /// The leader has work enough with what they pass on.
    fn follower(&mut self) -> Option<NodeId> {
        self.declined.extend(self.route.likely_leader());
        let follower = self.any_voter().filter(|node| !self.client.net.is_suspect(*node));
        self.declined.clear();
        follower.or_else(|| self.best())
    }

    fn best(&mut self) -> Option<NodeId> {
        let leader = self.leader().filter(|leader| !self.client.net.is_suspect(*leader));
        leader.or_else(|| self.any_voter())
    }
}

impl Client {
    /// `None` if no replica answered within a round.
    pub(super) async fn reach<R: RangeCall>(
        self: &Arc<Self>,
        route: &Route,
        request: R,
        patience: &Patience,
    ) -> Option<R::Answer> {
        let began = Instant::now();
        let (asking, declined, turn) = (BTreeMap::new(), BTreeSet::new(), rand::random::<u8>());
        let mut search = Search { client: self, route, asking, declined, turn: turn.into() };
        let me = self.net.me();
        let mut next = match request.first_asked() {
            _ if request.starts_here(route) && route.voters().contains(&me) => Some(me),
            Asked::Leader => search.best(),
            Asked::AnyVoter => search.any_voter(),
            Asked::Follower => search.follower(),
        };
        let mut calls = FuturesUnordered::new();
        let first_wait = patience.limit();
        let (mut wait, mut wake, mut retry) = (first_wait, began + first_wait, FIRST_RETRY);
        let mut has_left_a_node = false;
        while began.elapsed() < ROUND {
            if let Some(node) = next.take() {
                let sent = Instant::now();
                search.asking.insert(node, sent + jittered(RESEND_AFTER.max(first_wait * 3)));
                let mut request = request.clone();
                if route.likely_leader().is_some_and(|leader| self.net.is_suspect(leader)) {
                    request.go_around_leader();
                }
                calls.push(async move { (node, sent, self.net.call(node, request, ROUND).await) });
                wake = sent + wait;
            }
            let finished = tokio::select! {
                biased;
                Some(finished) = calls.next() => Some(finished),
                () = sleep_until(wake) => None,
            };
            let Some((node, sent, reply)) = finished else {
                if began.elapsed() >= ASK_CONTROL_AFTER.max(patience.usual() * 8) {
                    self.doubt(route, has_left_a_node);
                }
                if !calls.is_empty() {
                    wait = (wait * 2).min(LONGEST_PATIENCE).max(first_wait);
                }
                search.declined.clear();
                (next, wake) = (search.best(), Instant::now() + wait);
                continue;
            };
            match reply {
                Ok(RangeReply { result, hint }) => {
                    self.directory.take_hint(route, hint);
                    match result {
                        Ok(answer) => {
                            patience.record(sent.elapsed());
                            return Some(answer);
                        }
                        Err(cause) => {
                            has_left_a_node |= matches!(cause, Declined::NoReplica);
                            route.note_trouble(node, cause);
                        }
                    }
                }
                Err(cause) => route.note_trouble(node, cause),
            }
            search.asking.remove(&node);
            search.declined.insert(node);
            next = search.leader().or_else(|| calls.is_empty().then(|| search.any_voter())?);
            if next.is_none() && calls.is_empty() {
                (wake, retry) = (Instant::now() + retry, (retry * 2).min(LONGEST_RETRY));
            }
        }
        None
    }
}
