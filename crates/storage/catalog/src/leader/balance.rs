//! Spreads leaders. A node compares what it leads with what its ranges' other voters lead, and hands
//! over one range at a time: busy ones to even out requests, the others to even out their number.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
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
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes here, each round doubles the wait for the next, up to this.
const MOST_TICKS: u32 = 16;

pub fn leader_load(server: &Server) -> LeaderLoad {
    let mut load = LeaderLoad::default();
    server.led().iter().for_each(|hosted| load.add(hosted.meter.requests_per_s()));
    load
}

fn is_avoided(server: &Server, node: NodeId) -> bool {
    server.net.score(node) >= Score::Avoided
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
    let mut others = successors(server, hosted);
    others.shuffle(&mut rand::rng());
    for node in others {
        if hosted.group.transfer_leadership(node).await != Err(RaftError::Busy) {
            return;
        }
    }
}

async fn loads_of(server: &Server, nodes: BTreeSet<NodeId>) -> BTreeMap<NodeId, LeaderLoad> {
    let asks = nodes.into_iter().map(|node| async move {
        Some((node, server.net.call(node, AskLeaderLoad, ASK_TIMEOUT).await.ok()?))
    });
    join_all(asks).await.into_iter().flatten().collect()
}

/// Whether this one range is far busier than all that a typical other voter leads. If not, its load
/// is as well spread as it can be, and cutting it would only make its batches smaller.
pub async fn outweighs_peers(server: &Server, hosted: &Hosted) -> bool {
    let peers = loads_of(server, successors(server, hosted).into_iter().collect()).await;
    let load = hosted.meter.requests_per_s().unwrap_or(0);
    let idle = peers.values().filter(|peer| !peer.uncertain && peer.requests_per_s * 2 < load);
    idle.count() * 2 >= peers.len().max(1)
}

pub async fn keep_leaders_even(server: &Server) {
    let (mut ticks, mut ticks_to_wait, mut before) = (0, 1, LeaderLoad::default());
    loop {
        sleep(jittered(TICK)).await;
        let mine = leader_load(server);
        server.leaders.metrics.observe(server.all_hosted().len(), mine);
        let before = std::mem::replace(&mut before, mine);
        let has_grown = before.requests_per_s * 2 + BUSY_REQUESTS_PER_S < mine.requests_per_s;
        if before.ranges != mine.ranges || before.uncertain || has_grown {
            ticks_to_wait = 1;
        }
        ticks += 1;
        let sheds = mine.busy_ranges > 0 && is_avoided(server, server.net.me());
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
    let (loads, mine) = (loads_of(server, peers).await, leader_load(server));
    for hosted in ranges {
        let Some(load) = hosted.meter.requests_per_s() else { continue };
        let others =
            successors(server, &hosted).into_iter().filter(|node| !is_avoided(server, *node));
        let others = others.filter_map(|node| Some((node, *loads.get(&node)?)));
        if let Some(node) = better_leader(mine, is_avoided(server, server.net.me()), load, others) {
            let moved = hosted.group.transfer_leadership(node).await.is_ok();
            return moved && leader_load(server).ranges < mine.ranges;
        }
    }
    false
}

/// The margins keep a range from being handed back.
fn better_leader(
    mine: LeaderLoad,
    is_avoided: bool,
    load: u64,
    others: impl Iterator<Item = (NodeId, LeaderLoad)>,
) -> Option<NodeId> {
    let better = if load >= BUSY_REQUESTS_PER_S {
        others
            .filter(|(_, other)| {
                let after = other.requests_per_s + load;
                let evens_out = after * 5 / 4 + BUSY_REQUESTS_PER_S < mine.requests_per_s;
                !other.uncertain && (evens_out || is_avoided && after < mine.requests_per_s * 2)
            })
            .min_by_key(|(_, other)| other.requests_per_s)
    } else {
        others.filter(|(_, other)| other.ranges + 1 < mine.ranges).min_by_key(|(_, o)| o.ranges)
    };
    better.map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hands_over(mine: &[u64], is_avoided: bool, other: &[u64]) -> bool {
        let of = |loads: &[u64]| {
            let mut sum = LeaderLoad::default();
            loads.iter().for_each(|load| sum.add(Some(*load)));
            sum
        };
        better_leader(of(mine), is_avoided, mine[0], [(NodeId(2), of(other))].into_iter()).is_some()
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
