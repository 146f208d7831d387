//! Spreads leaders. A node compares what it leads with what its ranges' other voters lead, and hands
//! over one range at a time: busy ones to even out requests, the others to even out their number.
//! A machine that is much slower than its peers gives up busy ranges, since every client waits on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_types::NodeId;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::voters::is_sound;
use crate::jittered;
use crate::server::{Hosted, Server};
use crate::wire::{AskBurden, Burden};

const BUSY_REQUESTS_PER_S: u64 = 40;
const RANGES_PER_ROUND: usize = 16;
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes here, peers are asked only this often.
const TICKS_WHEN_CALM: u32 = 15;
/// Under load, each round that hands nothing over doubles the wait, up to this.
const MOST_TICKS_WHEN_BUSY: u32 = 8;
/// A node whose clients wait less than this is not struggling, however its peers do.
const STRUGGLING_P50: Duration = Duration::from_millis(15);
const STRAINED_RELIEF: f64 = 0.75;
const REST: Duration = Duration::from_mins(2);

pub(super) fn led(server: &Server) -> Vec<Arc<Hosted>> {
    let mut hosted = server.all_hosted();
    hosted.retain(|hosted| hosted.group.is_leader());
    hosted
}

pub fn burden(server: &Server) -> Burden {
    let mut burden = Burden {
        client_p50: server.member.foreground().recent(3 * TICK).p50,
        resting: server.office.resting_until.lock().is_some_and(|until| Instant::now() < until),
        ..Burden::default()
    };
    led(server).iter().for_each(|hosted| burden.add(hosted.meter.requests_per_s()));
    burden
}

impl Burden {
    fn add(&mut self, requests_per_s: Option<u64>) {
        self.ranges += 1;
        self.busy_ranges += u32::from(requests_per_s >= Some(BUSY_REQUESTS_PER_S));
        self.requests_per_s += requests_per_s.unwrap_or(0);
        self.uncertain |= requests_per_s.is_none();
    }

    fn is_struggling_beside(&self, other: &Self) -> bool {
        let has_clients = !other.client_p50.is_zero();
        has_clients && self.client_p50 > STRUGGLING_P50.max(other.client_p50 * 3 / 2)
    }

    fn can_take_more(&self) -> bool {
        !self.uncertain && !self.resting
    }
}

/// Sparing it reads and copies has not been enough.
fn is_strained(server: &Server, node: NodeId) -> bool {
    server.net.relief(node) > STRAINED_RELIEF
}

/// The other voters that could lead the range.
pub(super) fn successors(server: &Server, hosted: &Hosted) -> Vec<NodeId> {
    let (view, net) = (server.member.view(), &server.net);
    let voters = hosted.group.status().voters.into_iter().filter(|voter| is_sound(&view, *voter));
    let can_lead = |id: &NodeId| *id != net.me() && view.nodes[id].up && !net.is_suspect(*id);
    voters.map(|voter| voter.node).filter(can_lead).collect()
}

async fn burdens_of(server: &Server, nodes: BTreeSet<NodeId>) -> BTreeMap<NodeId, Burden> {
    let asks = nodes.into_iter().map(|node| async move {
        Some((node, server.net.call(node, AskBurden, ASK_TIMEOUT).await.ok()?))
    });
    join_all(asks).await.into_iter().flatten().collect()
}

/// Whether this one range is far busier than all that a typical other voter leads. If not, its load
/// is as well spread as it can be, and cutting it would only make its batches smaller.
pub async fn outweighs_peers(server: &Server, hosted: &Hosted) -> bool {
    let peers = burdens_of(server, successors(server, hosted).into_iter().collect()).await;
    let load = hosted.meter.requests_per_s().unwrap_or(0);
    let idle = peers.values().filter(|peer| peer.can_take_more() && peer.requests_per_s * 2 < load);
    idle.count() * 2 >= peers.len().max(1)
}

pub async fn keep_leaders_even(server: &Server) {
    let (mut calm_ticks, mut ticks_when_busy, mut before) = (0, 1, Burden::default());
    loop {
        sleep(jittered(TICK)).await;
        let mine = burden(server);
        server.office.metrics.observe(server.all_hosted().len(), mine);
        calm_ticks += 1;
        let before = std::mem::replace(&mut before, mine);
        let changed = before.ranges != mine.ranges || before.uncertain;
        let may_struggle = mine.busy_ranges > 0
            && (mine.client_p50 > STRUGGLING_P50 || is_strained(server, server.net.me()));
        if changed || before.requests_per_s * 2 + BUSY_REQUESTS_PER_S < mine.requests_per_s {
            ticks_when_busy = 1;
        }
        let is_busy = may_struggle || mine.busy_ranges > 1;
        if is_busy && calm_ticks >= ticks_when_busy
            || mine.ranges > 1 && (changed || calm_ticks >= TICKS_WHEN_CALM)
        {
            ticks_when_busy = (ticks_when_busy * 2).min(MOST_TICKS_WHEN_BUSY);
            calm_ticks = 0;
            while hand_over_one(server).await {}
        }
    }
}

/// True if it is worth trying again at once.
async fn hand_over_one(server: &Server) -> bool {
    let mut ranges = led(server);
    ranges.retain(|hosted| !server.office.reshaping.lock().contains(&hosted.replica.id()));
    ranges.shuffle(&mut rand::rng());
    ranges.sort_by_cached_key(|hosted| hosted.meter.requests_per_s() < Some(BUSY_REQUESTS_PER_S));
    ranges.truncate(RANGES_PER_ROUND);
    let peers = ranges.iter().flat_map(|hosted| successors(server, hosted)).collect();
    let (burdens, mine) = (burdens_of(server, peers).await, burden(server));
    for hosted in ranges {
        let Some(load) = hosted.meter.requests_per_s() else { continue };
        let others = successors(server, &hosted).into_iter();
        let is_busy = load >= BUSY_REQUESTS_PER_S;
        let others = others.filter(|node| !is_busy || server.net.relief(*node) == 0.0);
        let others = others.filter_map(|node| Some((node, *burdens.get(&node)?)));
        let strained = is_strained(server, server.net.me());
        if let Some(node) = better_leader(mine, strained, load, others) {
            let moved = hosted.group.transfer_leadership(node).await.is_ok();
            if is_busy && (strained || mine.is_struggling_beside(&burdens[&node])) {
                *server.office.resting_until.lock() = Some(Instant::now() + REST);
                return false;
            }
            return moved && burden(server).ranges < mine.ranges;
        }
    }
    false
}

/// The margins keep a range from being handed back.
fn better_leader(
    mine: Burden,
    is_strained: bool,
    load: u64,
    others: impl Iterator<Item = (NodeId, Burden)>,
) -> Option<NodeId> {
    let better = if load >= BUSY_REQUESTS_PER_S {
        others
            .filter(|(_, other)| other.can_take_more() && !other.is_struggling_beside(&mine))
            .filter(|(_, other)| {
                let after = other.requests_per_s + load;
                after * 5 / 4 + BUSY_REQUESTS_PER_S < mine.requests_per_s
                    || is_strained && after < mine.requests_per_s * 2
                    || mine.is_struggling_beside(other) && after < 3 * mine.requests_per_s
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

    fn choice(mine: &[u64], other: &[u64]) -> bool {
        let of = |loads: &[u64]| {
            let mut burden = Burden::default();
            loads.iter().for_each(|load| burden.add(Some(*load)));
            burden
        };
        better_leader(of(mine), false, mine[0], [(NodeId(2), of(other))].into_iter()).is_some()
    }

    #[test]
    fn a_range_is_handed_over_only_if_that_evens_things_out() {
        assert!(choice(&[0, 0, 0], &[0]));
        assert!(!choice(&[0, 0], &[0]));
        assert!(choice(&[900, 1000], &[0, 0, 0]));
        assert!(!choice(&[8000, 0, 0], &[]));
        assert!(!choice(&[900, 1000], &[950]));
    }

    #[test]
    fn a_slow_machine_gives_up_its_only_busy_range_and_gets_none_back() {
        let node = |requests_per_s, p50_ms, resting| Burden {
            requests_per_s,
            client_p50: Duration::from_millis(p50_ms),
            resting,
            ..Burden::default()
        };
        let moves = |mine, other| {
            better_leader(mine, false, 200, [(NodeId(2), other)].into_iter()).is_some()
        };
        assert!(moves(node(200, 60, false), node(200, 20, false)));
        assert!(!moves(node(200, 25, false), node(200, 20, false)));
        assert!(!moves(node(200, 9, false), node(200, 1, false)));
        assert!(!moves(node(400, 20, false), node(0, 20, true)));
        let others = [(NodeId(2), node(100, 20, false))].into_iter();
        assert_eq!(better_leader(node(200, 20, false), true, 200, others), Some(NodeId(2)));
    }
}
