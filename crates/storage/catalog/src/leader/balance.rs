//! Spreads leaders. A node compares what it leads with what its ranges' other voters lead, and hands
//! over one range at a time: busy ones to even out requests, the others to even out their number.
//! A restless node's load counts several times, so calm voters lead most ranges but never all of
//! them. A node that limps, is sick or has no lease hands over all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use keyfall_member::Member;
use keyfall_net::Score;
use keyfall_raft::RaftError;
use keyfall_types::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::voters::is_sound;
use crate::jittered;
use crate::server::{Hosted, Server, can_take_entries};
use crate::wire::{AskLeaderLoad, LeaderLoad};

const BUSY_REQUESTS_PER_S: u64 = LeaderLoad::BUSY_REQUESTS_PER_S;
const RANGES_PER_ROUND: usize = 16;
/// Each takes a few round trips, which are slow at a node that limps.
const HANDOVERS_AT_ONCE: usize = 64;
/// Each grade of restlessness multiplies the weight of a node's load by this.
const WEIGHT_PER_GRADE: u64 = 4;
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
/// A leader that most needs a split has the longest queue for its answers to wait in.
const ASK_TIMEOUT_FOR_SPLIT: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes here, each round doubles the wait for the next, up to this.
const MOST_TICKS: u32 = 16;

pub fn leader_load(server: &Server) -> LeaderLoad {
    let mut load = LeaderLoad::default();
    server.led().iter().for_each(|hosted| load.add(hosted.meter.requests_per_s()));
    load
}

fn weight(server: &Server, node: NodeId) -> u64 {
    WEIGHT_PER_GRADE.pow(server.member.view().condition(node).restlessness.into())
}

fn is_avoided(server: &Server, node: NodeId) -> bool {
    server.net.score(node) >= Score::Avoided
}

/// A node with no lease takes no write and hears of no survey, and a barred one must see no names.
pub fn is_fit_to_lead(member: &Member, node: NodeId) -> bool {
    let view = member.view();
    let has_lease = if node == member.me() { member.has_lease() } else { view.is_up(node) };
    has_lease && !view.condition(node).barred
}

/// The other voters that could lead the range.
fn successors(server: &Server, hosted: &Hosted) -> Vec<NodeId> {
    let view = server.member.view();
    let voters = hosted.group.status().voters.into_iter().filter(|voter| is_sound(&view, *voter));
    let can_lead = |id: &NodeId| *id != server.net.me() && can_take_entries(server, *id);
    voters.map(|voter| voter.node).filter(can_lead).collect()
}

/// Passes the lead to any voter that will take it.
pub async fn hand_over(server: &Server, hosted: &Hosted) {
    hand_over_to(server, hosted, successors(server, hosted)).await;
}

fn limps(server: &Server, node: NodeId) -> bool {
    server.net.score(node) >= Score::Limping
}

/// A range stays if its other voters are no better off.
async fn hand_over_all(server: &Server) {
    let hand_over = |hosted: Arc<Hosted>| async move {
        let mut others = successors(server, &hosted);
        others.retain(|node| !limps(server, *node) || !server.member.has_lease());
        if others.is_empty() {
            // An idle leader that cannot call its followers steps down only once it needs them.
            _ = hosted.group.read_barrier().await;
        }
        hand_over_to(server, &hosted, others).await;
    };
    stream::iter(server.led()).for_each_concurrent(HANDOVERS_AT_ONCE, hand_over).await;
}

async fn hand_over_to(server: &Server, hosted: &Hosted, mut others: Vec<NodeId>) {
    others.shuffle(&mut rand::rng());
    others.sort_by_cached_key(|node| server.net.score(*node));
    for node in others {
        if hosted.group.transfer_leadership(node).await != Err(RaftError::Busy) {
            return;
        }
    }
}

async fn loads_of(
    server: &Server,
    nodes: BTreeSet<NodeId>,
    timeout: Duration,
) -> BTreeMap<NodeId, LeaderLoad> {
    let asks = nodes.into_iter().map(|node| async move {
        Some((node, server.net.call(node, AskLeaderLoad, timeout).await.ok()?))
    });
    join_all(asks).await.into_iter().flatten().collect()
}

/// Whether this one range is far busier than all that a typical other voter leads. If not, its load
/// is as well spread as it can be, and cutting it would only make its batches smaller.
pub async fn outweighs_peers(server: &Server, hosted: &Hosted) -> bool {
    let peers =
        loads_of(server, successors(server, hosted).into_iter().collect(), ASK_TIMEOUT_FOR_SPLIT)
            .await;
    let load = hosted.meter.requests_per_s().unwrap_or(0);
    let idle = peers.values().filter(|peer| !peer.uncertain && peer.requests_per_s * 2 < load);
    idle.count() * 2 >= peers.len().max(1)
}

pub async fn keep_leaders_even(server: &Server) {
    let (mut ticks, mut ticks_to_wait, mut before) = (0, 1, LeaderLoad::default());
    loop {
        let had_lease = server.member.has_lease();
        sleep(jittered(TICK)).await;
        // A lease that is only being renewed late is not worth a change of leaders.
        if limps(server, server.net.me()) || !(had_lease || server.member.has_lease()) {
            hand_over_all(server).await;
        }
        let mine = leader_load(server);
        server.leaders.metrics.observe(server.all_hosted().len(), mine);
        let before = std::mem::replace(&mut before, mine);
        let has_grown = before.requests_per_s * 2 + BUSY_REQUESTS_PER_S < mine.requests_per_s;
        if before.ranges != mine.ranges || before.uncertain || has_grown {
            ticks_to_wait = 1;
        }
        ticks += 1;
        let me = server.net.me();
        let sheds = mine.busy_ranges > 0 && is_avoided(server, me) || weight(server, me) > 1;
        if ticks >= ticks_to_wait && (mine.ranges > 1 || sheds) {
            (ticks, ticks_to_wait) = (0, (ticks_to_wait * 2).min(MOST_TICKS));
            while hand_over_one(server).await {}
        }
    }
}

/// True if it is worth trying again at once.
async fn hand_over_one(server: &Server) -> bool {
    let mut ranges = server.led();
    ranges.retain(|hosted| !server.leaders.reshaping.lock().contains(&hosted.replica.id()));
    ranges.shuffle(&mut rand::rng());
    ranges.sort_by_cached_key(|hosted| hosted.meter.requests_per_s() < Some(BUSY_REQUESTS_PER_S));
    ranges.truncate(RANGES_PER_ROUND);
    let peers = ranges.iter().flat_map(|hosted| successors(server, hosted)).collect();
    let (loads, mine) = (loads_of(server, peers, ASK_TIMEOUT).await, leader_load(server));
    for hosted in ranges {
        let Some(load) = hosted.meter.requests_per_s() else { continue };
        let others =
            successors(server, &hosted).into_iter().filter(|node| !is_avoided(server, *node));
        let others =
            others.filter_map(|node| Some((node, *loads.get(&node)?, weight(server, node))));
        let me = server.net.me();
        if let Some(node) =
            better_leader(mine, weight(server, me), is_avoided(server, me), load, others)
        {
            let moved = hosted.group.transfer_leadership(node).await.is_ok();
            return moved && leader_load(server).ranges < mine.ranges;
        }
    }
    false
}

/// `others` come with their weights. The margins keep a range from being handed back.
fn better_leader(
    mine: LeaderLoad,
    my_weight: u64,
    is_avoided: bool,
    load: u64,
    others: impl Iterator<Item = (NodeId, LeaderLoad, u64)>,
) -> Option<NodeId> {
    let burden_if_better = |(node, other, weight): (NodeId, LeaderLoad, u64)| {
        if load < BUSY_REQUESTS_PER_S {
            let after = u64::from(other.ranges + 1) * weight;
            return (after < u64::from(mine.ranges) * my_weight).then_some((after, node));
        }
        let (now, after) =
            (mine.requests_per_s * my_weight, (other.requests_per_s + load) * weight);
        let evens_out = after * 5 / 4 + BUSY_REQUESTS_PER_S < now;
        (!other.uncertain && (evens_out || is_avoided && after < now * 2)).then_some((after, node))
    };
    others.filter_map(burden_if_better).min_by_key(|(after, _)| *after).map(|(_, node)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hands_over(mine: &[u64], is_avoided: bool, other: &[u64]) -> bool {
        hands_over_at([1, 1], mine, is_avoided, other)
    }

    fn hands_over_at(weights: [u64; 2], mine: &[u64], is_avoided: bool, other: &[u64]) -> bool {
        let of = |loads: &[u64]| {
            let mut sum = LeaderLoad::default();
            loads.iter().for_each(|load| sum.add(Some(*load)));
            sum
        };
        let others = [(NodeId(2), of(other), weights[1])].into_iter();
        better_leader(of(mine), weights[0], is_avoided, mine[0], others).is_some()
    }

    #[test]
    fn a_calm_voter_takes_a_restless_ones_range_and_keeps_it_unless_it_is_far_busier() {
        for load in [0, 250] {
            assert!(hands_over_at([WEIGHT_PER_GRADE, 1], &[load], false, &[load]));
            assert!(!hands_over_at([1, WEIGHT_PER_GRADE], &[load; 2], false, &[]));
            assert!(!hands_over_at([WEIGHT_PER_GRADE, 1], &[load], false, &[load; 4]));
        }
    }

    #[test]
    fn a_range_is_handed_over_only_if_that_evens_things_out() {
        assert!(hands_over(&[0, 0, 0], false, &[0]));
        assert!(!hands_over(&[0, 0], false, &[0]));
        assert!(hands_over(&[900, 1000], false, &[0, 0, 0]));
        assert!(!hands_over(&[8000, 0, 0], false, &[]));
        assert!(!hands_over(&[900, 1000], false, &[950]));
    }

    #[test]
    fn an_avoided_node_gives_up_its_only_busy_range_to_a_peer_that_is_less_busy() {
        assert!(hands_over(&[200], true, &[100]));
        assert!(!hands_over(&[200], true, &[200]));
    }
}
