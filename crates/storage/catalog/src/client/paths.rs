//! Takes a gateway's batch to its range: directly where `crowding` allows that, or else through a relay.
//!
//! A relay that is merely slow has the range's own delay, which a second would add to. So the next is
//! asked only once it has failed or gone silent.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::maybe_done;
use keyfall_member::Square;
use keyfall_net::{Ask, Lane, Miss, Overloaded, RpcError, Score};
use keyfall_types::NodeId;
use tokio::time::{Instant, timeout, timeout_at};

use super::Client;
use super::directory::Route;
use super::reach::RangeCall;
use super::relay::ANSWERS_WITHIN;
use crate::wire::{Batch, NotRelayed, Outcome, Relay, RelayReply, Write};

/// A range that takes longer is in trouble, and the retries of all gateways would keep it there.
const DIRECT_FOR: Duration = Duration::from_millis(250);
const LISTING_DIRECT_FOR: Duration = Duration::from_secs(2);
/// So that a leader which froze unnoticed costs less than two seconds.
const LATE_ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// After so many, a gateway relays for itself.
const RELAYS_TRIED: usize = 3;
const CALL_TIMEOUT: Duration = ANSWERS_WITHIN.saturating_add(Duration::from_millis(1500));

fn question(batch: &Batch) -> Ask {
    let name = match batch {
        Batch::Lookups(_) => "catalog relayed lookup",
        Batch::Listings(_) => "catalog relayed scan",
        Batch::Commits(_) => "catalog relayed commit",
    };
    Ask {
        name,
        lane: Lane::Foreground,
        soonest_hedge: super::DEADLINE,
        transfer: Duration::ZERO,
        resend_after: Duration::MAX,
        retries: false,
        limit: super::DEADLINE,
    }
}

/// One of a route's calls that go straight to its range.
struct DirectCall<'a>(&'a AtomicUsize);

impl<'a> DirectCall<'a> {
    fn begin(under_way: &'a AtomicUsize, most: usize) -> Option<Self> {
        let one_more = |calls| (calls < most).then_some(calls + 1);
        under_way.fetch_update(Relaxed, Relaxed, one_more).ok().map(|_| Self(under_way))
    }
}

impl Drop for DirectCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Client {
    /// `None` if the cluster has no relays.
    pub(super) fn square(&self) -> Option<Square> {
        self.square.get(&self.member.view(), self.net.me())
    }

    pub(super) fn is_relayed(&self, route: &Route) -> bool {
        self.square().is_some_and(|square| route.way(&square).direct_calls == 0)
    }

    /// One outcome for each request, or none if nobody answered.
    pub(super) async fn deliver(
        self: &Arc<Self>,
        route: &Route,
        batch: Batch,
    ) -> Result<Vec<Outcome>, Overloaded> {
        let Some(square) = self.square() else {
            return Ok(self.call_range(route, batch, None).await.unwrap_or_default());
        };
        if route.crowding(|it| it.refuses(batch.kind(), Instant::now())) {
            return Err(Overloaded);
        }
        let sends = AtomicUsize::new(0);
        if let Some(_call) = DirectCall::begin(&route.direct_calls, route.way(&square).direct_calls)
        {
            if let Some(outcomes) = self.call_directly(route, &square, batch.clone()).await {
                return Ok(outcomes);
            }
            sends.store(1, Relaxed);
        }
        let relays = self.relays(route, &square);
        let mut outcomes = Box::pin(self.ask_relays(route, &relays, &batch, &sends)).await?;
        if sends.into_inner() > 1 {
            Write::note_unanswered_send(&mut outcomes);
        }
        Ok(outcomes)
    }

    /// `None` if a relay must try. A slow call stays open, since its leader would only get it again.
    async fn call_directly(
        self: &Arc<Self>,
        route: &Route,
        square: &Square,
        batch: Batch,
    ) -> Option<Vec<Outcome>> {
        let limit =
            if matches!(batch, Batch::Listings(_)) { LISTING_DIRECT_FOR } else { DIRECT_FOR };
        let last_try = Instant::now() + limit;
        let mut call = pin!(maybe_done(self.call_range(route, batch, Some(last_try))));
        _ = timeout_at(last_try, &mut call).await;
        if Instant::now() >= last_try {
            route.crowding(|it| it.handle_trouble(square.node_count(), Instant::now()));
            _ = timeout(LATE_ANSWER_WITHIN, &mut call).await;
        }
        call.take_output()?.or_else(|| route.is_retired().then(Vec::new))
    }

    /// In the order to ask them. This node is among them.
    fn relays(&self, route: &Route, square: &Square) -> Vec<NodeId> {
        let (view, me, voters) = (self.member.view(), self.net.me(), route.voters());
        let lot = xxhash_rust::xxh3::xxh3_64(&route.target().range.0.to_le_bytes());
        // A node that an operator evicts must see no more names, and the range's voters have no time.
        let is_fit = |node: &NodeId| {
            view.is_up(*node)
                && !voters.contains(node)
                && !view.is_denied_keys(*node)
                && !view.is_abandoned(*node)
                && self.net.score(*node) != Score::Limping
        };
        // All gateways choose the same few, whatever each has seen, or trouble would multiply the relays.
        let in_turn = square.relays(lot, route.way(square).relays);
        let mut relays: Vec<_> = in_turn.filter(is_fit).take(RELAYS_TRIED).collect();
        relays.retain(|node| !self.net.is_stalled(*node));
        let in_vain = route.crowding(|it| it.relay_asked_in_vain(Instant::now()));
        relays.sort_by_cached_key(|node| {
            (self.net.score(*node).max(Score::Slow), Some(*node) == in_vain)
        });
        if !relays.contains(&me) {
            relays.push(me);
        }
        relays
    }

    /// `sends` counts those that may have applied.
    async fn ask_relays(
        &self,
        route: &Route,
        relays: &[NodeId],
        batch: &Batch,
        sends: &AtomicUsize,
    ) -> Result<Vec<Outcome>, Overloaded> {
        let attempt = async |nth: usize, _| {
            let answer = tokio::select! {
                biased;
                answer = self.ask_relay(route, relays[nth], batch.clone(), sends) => answer,
                () = self.net.until_silent(relays[nth]), if relays[nth] != self.net.me() => None,
            };
            answer.ok_or(Miss::Elsewhere(()))
        };
        let turns = || (0..relays.len()).collect();
        self.net.ask(&question(batch), turns, attempt).await.unwrap_or(Ok(Vec::new()))
    }

    /// `None` if another relay might do better.
    async fn ask_relay(
        &self,
        route: &Route,
        relay: NodeId,
        batch: Batch,
        sends: &AtomicUsize,
    ) -> Option<Result<Vec<Outcome>, Overloaded>> {
        let kind = batch.kind();
        let call =
            Relay { range: route.descriptor(), revision: self.member.view().revision, batch };
        sends.fetch_add(1, Relaxed);
        let reply = self.net.call(relay, call, CALL_TIMEOUT).await.inspect_err(|cause| {
            route.note_trouble(relay, cause);
            let may_have_run = matches!(cause, RpcError::Timeout | RpcError::Broken);
            sends.fetch_sub(usize::from(!may_have_run), Relaxed);
        });
        let RelayReply { result, hint } = reply.ok()?;
        self.directory.take_hint(route, hint);
        match result.inspect_err(|cause| route.note_trouble(relay, cause)) {
            Ok(outcomes) => Some(Ok(outcomes)),
            Err(NotRelayed::Unanswered(cause)) => {
                route.adopt_trouble(cause);
                route.crowding(|it| it.handle_relay_asked_in_vain(relay, Instant::now()));
                Some(Ok(Vec::new()))
            }
            Err(NotRelayed::Overloaded) => {
                route.crowding(|it| it.handle_refusal(kind, Instant::now()));
                Some(Err(Overloaded))
            }
            Err(NotRelayed::Unfit) => {
                sends.fetch_sub(1, Relaxed);
                self.net.note_refusal(relay);
                None
            }
        }
    }
}
