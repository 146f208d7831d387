//! Getting one call answered while leaders change, die or freeze.
//!
//! A slow replica is never waited out. The call stays open there while another replica is asked,
//! which either answers, names a new leader, or starts to check on the old one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::Request;
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep_until};

use super::Client;
use super::directory::Route;
use crate::jittered;
use crate::wire::{Judge, Outcome, RangeReply, Read, Write};

/// After this long a call gives up, so that requests whose callers have left are dropped from it.
const ROUND: Duration = Duration::from_secs(4);
/// Patience grows with the leader's latency and with each hedge, or hedges would turn a hiccup into a
/// lasting overload. It stops growing here, so that a failover is still noticed soon.
const LONGEST_PATIENCE: Duration = Duration::from_millis(250);
const RESEND_AFTER: Duration = Duration::from_millis(700);
/// When every replica has declined, as during an election or just after a split.
const FIRST_RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(50);
/// After this long, the range may have moved to nodes that this client has not heard of.
const ASK_CONTROL_AFTER: Duration = Duration::from_millis(100);

pub trait RangeCall: Request<Reply = RangeReply<Self::Answer>> + Clone + Sync {
    type Answer: Send;
    /// The least time that one replica has before the next is asked too.
    const PATIENCE: Duration;

    fn goes_to_any_voter(&self) -> bool {
        false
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
    const PATIENCE: Duration = Duration::from_millis(40);

    fn goes_to_any_voter(&self) -> bool {
        self.spread
    }

    /// That spares a hop, unless the replica must first be sent new entries.
    fn starts_here(&self, route: &Route) -> bool {
        route.is_quiet()
    }
}

impl RangeCall for Write {
    type Answer = Vec<Outcome>;
    const PATIENCE: Duration = Duration::from_millis(60);

    fn goes_to_any_voter(&self) -> bool {
        self.may_relay
    }

    fn go_around_leader(&mut self) {
        self.may_relay = true;
    }
}

impl RangeCall for Judge {
    type Answer = Vec<Option<bool>>;
    const PATIENCE: Duration = Duration::from_millis(500);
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
    ) -> Option<R::Answer> {
        let began = Instant::now();
        let (asking, declined, turn) = (BTreeMap::new(), BTreeSet::new(), rand::random::<u8>());
        let mut search = Search { client: self, route, asking, declined, turn: turn.into() };
        let me = self.net.me();
        let mut next = if request.starts_here(route) && route.voters().contains(&me) {
            Some(me)
        } else if request.goes_to_any_voter() {
            search.any_voter()
        } else {
            search.best()
        };
        let mut calls = FuturesUnordered::new();
        let usual = next.map_or(Duration::ZERO, |node| self.net.latency(node));
        let mut patience = (usual * 4).min(LONGEST_PATIENCE).max(R::PATIENCE);
        let (mut wake, mut retry) = (began + patience, FIRST_RETRY);
        while began.elapsed() < ROUND {
            if let Some(node) = next.take() {
                search
                    .asking
                    .insert(node, Instant::now() + jittered(RESEND_AFTER.max(R::PATIENCE * 4)));
                let mut request = request.clone();
                if route.likely_leader().is_some_and(|leader| self.net.is_suspect(leader)) {
                    request.go_around_leader();
                }
                calls.push(async move { (node, self.net.call(node, request, ROUND).await) });
                wake = Instant::now() + patience;
            }
            let finished = tokio::select! {
                biased;
                Some(finished) = calls.next() => Some(finished),
                () = sleep_until(wake) => None,
            };
            let Some((node, reply)) = finished else {
                if began.elapsed() >= ASK_CONTROL_AFTER.max(usual * 8) {
                    self.look_up(route, route.descriptor().span.start);
                }
                if !calls.is_empty() {
                    patience = (patience * 2).min(LONGEST_PATIENCE).max(R::PATIENCE);
                }
                search.declined.clear();
                (next, wake) = (search.best(), Instant::now() + patience);
                continue;
            };
            match reply {
                Ok(RangeReply { result, hint }) => {
                    self.directory.take_hint(route, hint);
                    match result {
                        Ok(answer) => return Some(answer),
                        Err(cause) => route.note_trouble(node, cause),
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
