//! Spreads leaders. A node compares what it leads with what its ranges' other voters lead, and hands
//! over one range at a time: busy ones to even out requests, the others to even out their number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_types::NodeId;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::cuts::SPLIT_REQUESTS_PER_S;
use super::jittered;
use super::voters::is_sound;
use crate::server::{Hosted, Server};
use crate::wire::{AskBurden, Burden};

const BUSY_REQUESTS_PER_S: u64 = SPLIT_REQUESTS_PER_S / 2;
const RANGES_PER_ROUND: usize = 8;
const ASK_TIMEOUT: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_secs(1);
/// While nothing changes here, peers are asked only this often.
const TICKS_WHEN_CALM: u32 = 15;

fn led(server: &Server) -> Vec<Arc<Hosted>> {
    let mut hosted = server.all_hosted();
    hosted.retain(|hosted| hosted.group.is_leader());
    hosted
}

pub fn burden(server: &Server) -> Burden {
    let mut burden = Burden::default();
    led(server).iter().for_each(|hosted| burden.add(hosted.meter.requests_per_s()));
    burden
}

impl Burden {
    fn add(&mut self, requests_per_s: u64) {
        self.ranges += 1;
        self.busy_ranges += u32::from(requests_per_s >= BUSY_REQUESTS_PER_S);
        self.requests_per_s += requests_per_s;
    }
}

pub async fn keep_leaders_even(server: &Server) {
    let (mut calm_ticks, mut before) = (0, Burden::default());
    loop {
        sleep(jittered(TICK)).await;
        let mine = burden(server);
        server.office.metrics.observe(server.all_hosted().len(), mine);
        calm_ticks += 1;
        let changed = std::mem::replace(&mut before, mine).ranges != mine.ranges;
        if mine.ranges > 1 && (changed || mine.busy_ranges > 1 || calm_ticks >= TICKS_WHEN_CALM) {
            calm_ticks = 0;
            while hand_over_one(server).await {}
        }
    }
}

/// True if it is worth trying again at once.
async fn hand_over_one(server: &Server) -> bool {
    let view = server.member.view();
    let mut ranges = led(server);
    ranges.retain(|hosted| !server.office.reshaping.lock().contains(&hosted.replica.id()));
    ranges.shuffle(&mut rand::rng());
    ranges.truncate(RANGES_PER_ROUND);
    let successors = |hosted: &Hosted| {
        let voters = hosted.group.status().voters.into_iter();
        voters.filter(|voter| is_sound(&view, *voter)).map(|voter| voter.node).filter(|node| {
            *node != server.net.me() && view.nodes[node].up && !server.net.is_suspect(*node)
        })
    };
    let peers: BTreeSet<NodeId> = ranges.iter().flat_map(|hosted| successors(hosted)).collect();
    let asks = peers.into_iter().map(|node| async move {
        Some((node, server.net.call(node, AskBurden, ASK_TIMEOUT).await.ok()?))
    });
    let burdens: BTreeMap<NodeId, Burden> = join_all(asks).await.into_iter().flatten().collect();
    let mine = burden(server);
    for hosted in ranges {
        let load = hosted.meter.requests_per_s();
        let others = successors(&hosted).filter_map(|node| Some((node, *burdens.get(&node)?)));
        if let Some(node) = better_leader(mine, load, others) {
            let moved = hosted.group.transfer_leadership(node).await.is_ok();
            // The new leader needs a window before its burden shows a busy range.
            return moved && load < BUSY_REQUESTS_PER_S && burden(server).ranges < mine.ranges;
        }
    }
    false
}

/// The margins keep a range from being handed back.
fn better_leader(
    mine: Burden,
    load: u64,
    others: impl Iterator<Item = (NodeId, Burden)>,
) -> Option<NodeId> {
    let better = if load >= BUSY_REQUESTS_PER_S {
        others
            .filter(|(_, other)| (other.requests_per_s + load) * 5 / 4 < mine.requests_per_s)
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
            loads.iter().for_each(|load| burden.add(*load));
            burden
        };
        better_leader(of(mine), mine[0], [(NodeId(2), of(other))].into_iter()).is_some()
    }

    #[test]
    fn a_range_is_handed_over_only_if_that_evens_things_out() {
        assert!(choice(&[0, 0, 0], &[0]));
        assert!(!choice(&[0, 0], &[0]));
        assert!(choice(&[900, 1000], &[0, 0, 0]));
        assert!(!choice(&[8000, 0, 0], &[]));
        assert!(!choice(&[900, 1000], &[950]));
    }
}
