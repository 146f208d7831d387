//! A lookup in one round trip, from the first majority of a range's voters (rule 13).
//!
//! The leader is asked for the answers, and just enough others to vouch for them. If any of those is
//! late, the next voter takes its place, the leader's too. `proof` decides what suffices.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::{Ask, Candidate, Lane, Miss, Rank, Score};
use keyfall_objects::Query;
use keyfall_proto::catalog::Position;
use keyfall_proto::exposure::Exposure;
use keyfall_proto::view::ClusterView;
use keyfall_raft::ReplicaId;
use keyfall_types::{NodeId, Revision, TenantId};
use parking_lot::Mutex;

use super::Client;
use super::directory::Route;
use super::proof::proven_outcomes;
use crate::machine::changes::NameHash;
use crate::wire::{Declined, LookUp, Outcome, RangeReply, VoterReply, decode};

const FROM_VOTERS: Ask = Ask {
    name: "catalog majority lookup",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(2),
    transfer: Duration::ZERO,
    resend_after: LIMIT,
    retries: false,
    limit: LIMIT,
};
/// After this long the lookup goes the way of a listing, which retries and finds a new leader.
const LIMIT: Duration = Duration::from_millis(700);

/// For each tenant that has had a revocation, the latest and the view in which a read first met it.
#[derive(Default)]
pub struct Revocations(Mutex<HashMap<TenantId, (Exposure, Revision)>>);

impl Revocations {
    /// The view whose fences the range's leader must have stored before a follower answers.
    fn fence_for(&self, view: &ClusterView, position: &Position) -> Option<Revision> {
        let tenant = position.tenant()?;
        let (exposure, mut seen) = (view.exposure_to_note(tenant)?, self.0.lock());
        match seen.get(&tenant) {
            Some((same, revision)) if same == exposure => return Some(*revision),
            _ => seen.insert(tenant, (exposure.clone(), view.revision)),
        };
        Some(view.revision)
    }
}

#[derive(Clone, Copy, PartialEq)]
struct Try {
    node: NodeId,
    /// Otherwise it only vouches.
    answers: bool,
}

impl Candidate for Try {
    fn peer(self) -> Option<NodeId> {
        Some(self.node)
    }
}

/// Voters that are given up may run on as a majority, beside the range that was rebuilt without them.
fn is_given_up(view: &ClusterView, replica: ReplicaId) -> bool {
    let is_replaced = |node: &keyfall_proto::view::Node| node.incarnation != replica.incarnation;
    view.is_abandoned(replica.node)
        || view.is_evicted(replica.node)
        || view.nodes.get(&replica.node).is_some_and(is_replaced)
}

impl Client {
    /// One outcome for each query, none of which may be a listing. `None` if only the leader's own
    /// round can answer. Every call leaves after this began, and dropping it at any time is safe.
    pub(super) async fn read_from_voters(
        self: &Arc<Self>,
        route: &Route,
        queries: &[Bytes],
        merged: u32,
    ) -> Option<Vec<Outcome>> {
        let view = self.member.view();
        let describe = |query: &Bytes| {
            let position = decode::<Query>(query).ok().filter(|it| !it.is_listing())?.position();
            Some((NameHash::of(&position), self.revocations.fence_for(&view, &position)))
        };
        let (names, fences): (Vec<_>, Vec<_>) =
            queries.iter().map(describe).collect::<Option<_>>()?;
        let (tries, majority) = self.tries(route, &view);
        let (mut outcomes, has_answers) = (None, AtomicBool::new(false));
        let missing = |replies: &[VoterReply]| {
            let lacks_vouches = replies.len() < majority;
            let is_answered = replies.iter().any(|reply| reply.answers.is_some());
            has_answers.store(is_answered && lacks_vouches, Ordering::Relaxed);
            if lacks_vouches {
                return majority - replies.len();
            }
            outcomes = proven_outcomes(replies, &fences);
            usize::from(outcomes.is_none())
        };
        let attempt = |Try { node, answers }, time_left| {
            let answers = answers && !has_answers.load(Ordering::Relaxed);
            let queries = if answers { queries.to_vec() } else { Vec::new() };
            let (target, notice) = (route.target(), route.notice());
            let call = LookUp { target, names: names.clone(), queries, merged, notice };
            async move { self.ask_voter(route, node, call, time_left).await.ok_or(Miss::Elsewhere(())) }
        };
        _ = self.net.ask_until(&FROM_VOTERS, missing, || tries.clone(), attempt).await;
        outcomes
    }

    /// In the order to make them, and how many to make at once.
    fn tries(&self, route: &Route, view: &ClusterView) -> (Vec<Try>, usize) {
        let (mut voters, leader) = (route.voters(), route.likely_leader());
        let (majority, turn) = (voters.len() / 2 + 1, rand::random_range(..voters.len().max(1)));
        voters.rotate_left(turn);
        voters.retain(|node| !view.is_denied_names(*node) && !view.is_abandoned(*node));
        // Only the leader can answer for a name whose write is under way.
        voters.sort_by_cached_key(|node| {
            let rank = self.net.rank(*node);
            (Some(*node) != leader || rank > Rank::last_of(Score::Avoided), rank)
        });
        let only_vouches = |nth| (1..majority).contains(&nth);
        let firsts = voters.iter().enumerate().map(|(nth, node)| (*node, !only_vouches(nth)));
        // Those that only vouched may be the only ones with the latest entries.
        let seconds = voters.iter().take(majority).skip(1).map(|node| (*node, true));
        (firsts.chain(seconds).map(|(node, answers)| Try { node, answers }).collect(), majority)
    }

    async fn ask_voter(
        self: &Arc<Self>,
        route: &Route,
        node: NodeId,
        call: LookUp,
        time_left: Duration,
    ) -> Option<VoterReply> {
        let RangeReply { result, hint } = self.net.call(node, call, time_left).await.ok()?;
        self.directory.take_hint(route, hint);
        if matches!(result, Err(Declined::NoReplica)) {
            self.suspect_route(route, true);
        }
        result.ok().filter(|reply| !is_given_up(&self.member.view(), reply.vouch.replica))
    }
}
