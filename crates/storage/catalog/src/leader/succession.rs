//! Which voter should lead a range. It has no clock and no socket.
//!
//! Every commit waits for its leader, so a range leaves a node that stalls for the calmest of its
//! voters. Among voters that are about as calm, busy ranges even out requests, and the others even out
//! their number. All nodes judge by the same figures, and no handover undoes one of the other kind,
//! so ranges come to rest once the figures do. `journal/calm-leaders.md` has the trials.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_net::Stalls;
use keyfall_types::NodeId;

use crate::wire::LeaderLoad;

const BUSY_REQUESTS_PER_S: u64 = LeaderLoad::BUSY_REQUESTS_PER_S;
/// A stall of 25 ms in each second makes this mean wait. Less leaves p99 alone.
pub const HARMLESS_WAIT: Duration = Duration::from_micros(300);
/// A voter's move copies the range, so it needs a mean wait of this much more.
const WAIT_WORTH_A_MOVE: Duration = Duration::from_millis(1);
const FIRST_HOLD: Duration = Duration::from_secs(20);
const LONGEST_HOLD: Duration = Duration::from_mins(16);

/// A range that this node leads.
pub struct Led {
    pub requests_per_s: u64,
    /// The other voters that could lead it.
    pub successors: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Stalls,
    Load,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handover {
    /// Its place among the ranges that were given.
    pub range: usize,
    pub to: NodeId,
    pub reason: Reason,
}

/// Every range that a far calmer voter has room for, or else one that evens out the load.
/// Nodes that evened out several at once would overshoot.
pub fn plan(
    mine: LeaderLoad,
    is_avoided: bool,
    ranges: &[Led],
    mut peers: BTreeMap<NodeId, LeaderLoad>,
) -> Vec<Handover> {
    let voters_of = |range: &Led, peers: &BTreeMap<NodeId, LeaderLoad>| {
        Vec::from_iter(range.successors.iter().filter_map(|id| Some((*id, *peers.get(id)?))))
    };
    let mut handovers = Vec::new();
    for (range, led) in ranges.iter().enumerate() {
        if let Some(to) = calmer_leader(mine, led.requests_per_s, voters_of(led, &peers)) {
            peers.entry(to).or_default().add(Some(led.requests_per_s));
            handovers.push(Handover { range, to, reason: Reason::Stalls });
        }
    }
    if handovers.is_empty() {
        handovers.extend(ranges.iter().enumerate().find_map(|(range, led)| {
            let to = lighter_leader(mine, is_avoided, led.requests_per_s, voters_of(led, &peers))?;
            Some(Handover { range, to, reason: Reason::Load })
        }));
    }
    handovers
}

fn most_wait(node: &LeaderLoad) -> Option<Duration> {
    node.stalls.map(|stalls| stalls.at_most)
}

fn is_far_calmer(other: &LeaderLoad, mine: &LeaderLoad, margin: Duration) -> bool {
    most_wait(other).zip(mine.stalls).is_some_and(|(its, mine)| mine.at_least > its * 2 + margin)
}

/// The longest wait that is about as good as the best of `nodes`.
fn calm_bar<'a>(nodes: impl Iterator<Item = &'a LeaderLoad>) -> Option<Duration> {
    Some(nodes.filter_map(most_wait).min()? * 3 / 2 + HARMLESS_WAIT / 2)
}

/// With five voters a range, this is three times a node's even share.
fn has_room(node: &LeaderLoad) -> bool {
    node.ranges * 5 < node.replicas * 3
}

/// What a node would carry with one more range, in the unit in which that range is evened out.
fn burden_with(node: &LeaderLoad, requests_per_s: u64) -> u64 {
    if requests_per_s < BUSY_REQUESTS_PER_S {
        u64::from(node.ranges) + 1
    } else {
        node.requests_per_s + requests_per_s
    }
}

fn calmer_leader(
    mine: LeaderLoad,
    requests_per_s: u64,
    mut others: Vec<(NodeId, LeaderLoad)>,
) -> Option<NodeId> {
    others.retain(|(_, other)| is_far_calmer(other, &mine, HARMLESS_WAIT) && has_room(other));
    let bar = calm_bar(others.iter().map(|(_, other)| other));
    others.retain(|(_, other)| most_wait(other) <= bar);
    others.into_iter().min_by_key(|(_, other)| burden_with(other, requests_per_s)).map(|it| it.0)
}

/// The margins keep a range from being handed back. A node without figures counts as calm.
fn lighter_leader(
    mine: LeaderLoad,
    is_avoided: bool,
    requests_per_s: u64,
    mut others: Vec<(NodeId, LeaderLoad)>,
) -> Option<NodeId> {
    let bar = calm_bar(others.iter().map(|(_, other)| other).chain([&mine])).max(most_wait(&mine));
    others.retain(|(_, other)| {
        let (after, now) = (burden_with(other, requests_per_s), mine.requests_per_s);
        let is_lighter = if requests_per_s < BUSY_REQUESTS_PER_S {
            after < u64::from(mine.ranges)
        } else {
            let evens_out = after * 5 / 4 + BUSY_REQUESTS_PER_S < now;
            !other.uncertain && (evens_out || is_avoided && after < now * 2)
        };
        is_lighter && most_wait(other) <= bar
    });
    others.into_iter().min_by_key(|(_, other)| burden_with(other, requests_per_s)).map(|it| it.0)
}

/// Whether a leader stalls so much that a voter's move could be worth its cost.
pub fn is_worth_a_move(stalls: Stalls) -> bool {
    stalls.at_least > WAIT_WORTH_A_MOVE
}

/// For a range none of whose voters is calm: the worst of the others, and the calmest outsider to
/// take its place. `None` unless that one is far calmer than every voter.
pub fn voter_to_swap(
    mine: LeaderLoad,
    voters: &BTreeMap<NodeId, LeaderLoad>,
    outsiders: &BTreeMap<NodeId, LeaderLoad>,
) -> Option<(NodeId, NodeId)> {
    let beats_all = |outsider: &LeaderLoad| {
        voters.values().chain([&mine]).all(|it| is_far_calmer(outsider, it, WAIT_WORTH_A_MOVE))
    };
    let calm = outsiders.iter().filter(|(_, it)| beats_all(it) && it.ranges * 5 <= it.replicas * 3);
    let (to, _) = calm.min_by_key(|(_, outsider)| most_wait(outsider))?;
    let (from, _) = voters.iter().max_by_key(|(_, voter)| most_wait(voter))?;
    Some((*from, *to))
}

/// A node that has given up ranges for its stalls goes on reporting them for a while, and four times as
/// long after each relapse. So neither stalls that come in spells, nor a range whose own load makes any
/// leader stall, keep ranges moving.
#[derive(Default)]
pub struct Damping {
    wait: Duration,
    hold: Duration,
    /// Since this node last gave up a range.
    elapsed: Duration,
}

impl Damping {
    pub fn advance(&mut self, by: Duration) {
        self.elapsed += by;
    }

    pub fn note_handover(&mut self, stalls: Stalls) {
        if self.elapsed >= self.hold {
            let is_relapse = self.elapsed < self.hold + LONGEST_HOLD;
            let hold = (self.hold * 4 * is_relapse.into()).clamp(FIRST_HOLD, LONGEST_HOLD);
            *self = Self { hold, ..Self::default() };
        }
        (self.wait, self.elapsed) = (self.wait.max(stalls.at_most), Duration::ZERO);
    }

    pub fn applied_to(&self, stalls: Stalls) -> Stalls {
        let held = self.wait * (self.elapsed < self.hold).into();
        Stalls { at_most: stalls.at_most.max(held), ..stalls }
    }
}

#[cfg(test)]
mod tests;
