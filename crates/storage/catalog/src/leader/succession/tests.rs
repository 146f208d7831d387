//! Whole clusters in a model, in which each node's figures come from a real meter.

use keyfall_net::StallMeter;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const CALL_EVERY_MS: usize = 20;
/// Stalls a second, and their mean length in milliseconds.
type Habit = (f64, u64);
const CALM: Habit = (0.2, 8);
const STALLING: Habit = (0.75, 80);

#[derive(Default)]
struct Node {
    meter: StallMeter,
    damping: Damping,
    stalled_until_ms: u64,
}

struct Range {
    /// The first leads.
    voters: Vec<usize>,
    requests_per_s: u64,
}

struct Model {
    random: StdRng,
    seconds: u64,
    nodes: Vec<Node>,
    ranges: Vec<Range>,
}

impl Model {
    /// It has been calm for half a minute, and its leaders are even.
    fn new(seed: u64, nodes: usize, ranges: usize, requests_per_s: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let range = |_| {
            let mut voters = (0..nodes).sample(&mut random, 5);
            voters.shuffle(&mut random);
            Range { voters, requests_per_s }
        };
        let ranges = (0..ranges).map(range).collect();
        let nodes = (0..nodes).map(|_| Node::default()).collect();
        let mut model = Self { random, seconds: 0, nodes, ranges };
        model.run(30, |_, _| CALM);
        model
    }

    fn load_of(&mut self, node: usize) -> LeaderLoad {
        let mut load = LeaderLoad::default();
        for range in self.ranges.iter().filter(|range| range.voters.contains(&node)) {
            load.replicas += 1;
            if range.voters[0] == node {
                load.add(Some(range.requests_per_s));
            }
        }
        let Node { meter, damping, .. } = &mut self.nodes[node];
        load.stalls = meter.stalls(SECOND * self.seconds as u32).map(|it| damping.applied_to(it));
        load
    }

    fn take_calls(&mut self, node: usize, (per_s, mean_ms): Habit) {
        let Node { meter, damping, stalled_until_ms } = &mut self.nodes[node];
        for due in (self.seconds * 1000..).step_by(CALL_EVERY_MS).take(1000 / CALL_EVERY_MS) {
            if self.random.random_bool(per_s * CALL_EVERY_MS as f64 / 1000.0) {
                let end = due + self.random.random_range(mean_ms / 2..=mean_ms * 3 / 2);
                let lead = self.random.random_range(0..CALL_EVERY_MS as u64);
                *stalled_until_ms = end.saturating_sub(lead).max(*stalled_until_ms);
            }
            let read = due.max(*stalled_until_ms);
            meter.note_call(Duration::from_millis(due), Duration::from_millis(read));
        }
        damping.advance(SECOND);
    }

    /// Returns the number of handovers.
    fn run(&mut self, seconds: u64, habit: impl Fn(&Self, usize) -> Habit) -> usize {
        let (mut count, nodes) = (0, 0..self.nodes.len());
        for _ in 0..seconds {
            nodes.clone().for_each(|node| self.take_calls(node, habit(self, node)));
            self.seconds += 1;
            let mut loads =
                BTreeMap::from_iter(nodes.clone().map(|it| (NodeId(it as u32), self.load_of(it))));
            for node in nodes.clone() {
                let mine = self.load_of(node);
                let mut led =
                    Vec::from_iter(self.ranges.iter_mut().filter(|it| it.voters[0] == node));
                let describe = |range: &&mut Range| Led {
                    requests_per_s: range.requests_per_s,
                    successors: range.voters[1..].iter().map(|it| NodeId(*it as u32)).collect(),
                };
                let ranges = Vec::from_iter(led.iter().map(describe));
                for Handover { range, to, reason } in plan(mine, false, &ranges, loads.clone()) {
                    let place = led[range].voters.iter().position(|it| *it == to.0 as usize);
                    led[range].voters.swap(0, place.unwrap());
                    loads.entry(to).or_default().add(Some(ranges[range].requests_per_s));
                    if reason == Reason::Stalls {
                        self.nodes[node].damping.note_handover(mine.stalls.unwrap());
                    }
                    count += 1;
                }
            }
        }
        count
    }

    fn led_by(&self, is_counted: impl Fn(usize) -> bool) -> usize {
        self.ranges.iter().filter(|range| is_counted(range.voters[0])).count()
    }

    fn most_led(&self) -> usize {
        (0..self.nodes.len()).map(|node| self.led_by(|it| it == node)).max().unwrap()
    }
}

fn first_stall(count: usize) -> impl Fn(&Model, usize) -> Habit + Copy {
    move |_, node| if node < count { STALLING } else { CALM }
}

#[test]
fn ranges_leave_stalling_nodes_in_seconds_stay_away_and_return_once_they_are_calm() {
    let mut left_behind = 0;
    for (seed, requests_per_s) in (0..10).zip([0, 100].repeat(5)) {
        let mut model = Model::new(seed, 12, 60, requests_per_s);
        model.run(10, first_stall(4));
        left_behind += model.led_by(|node| node < 4);
        model.run(20, first_stall(4));
        assert_eq!(model.run(120, first_stall(4)), 0, "seed {seed}");
        assert_eq!(model.led_by(|node| node < 4), 0, "seed {seed}");
        assert!(model.most_led() <= 10, "seed {seed}");
        model.run(240, first_stall(0));
        assert!(model.led_by(|node| node < 4) >= 14, "seed {seed}");
    }
    assert!(left_behind <= 20, "{left_behind} of 200");
}

#[test]
fn where_all_nodes_stall_ranges_still_leave_the_worst() {
    let mut model = Model::new(1, 12, 60, 0);
    model.run(60, |_, node| (if node < 4 { 2.5 } else { 0.5 }, 40));
    assert_eq!(model.led_by(|node| node < 4), 0);
}

#[test]
fn a_few_calm_nodes_do_not_get_every_range() {
    for seed in 0..5 {
        let mut model = Model::new(seed, 6, 60, 0);
        model.run(60, first_stall(5));
        let load = model.load_of(5);
        assert_eq!(load.ranges, (load.replicas * 3).div_ceil(5), "seed {seed}");
    }
}

#[test]
fn where_all_nodes_stall_alike_ranges_seldom_move() {
    // Rare, long stalls are the hardest to tell from the start of a bad spell.
    for (habit, most) in [((10.0, 20), 0), (STALLING, 30), ((0.1, 200), 240)] {
        let mut model = Model::new(1, 12, 60, 0);
        model.run(600, |_, _| habit);
        let handovers = model.run(600, |_, _| habit);
        assert!(handovers <= most, "{habit:?}: {handovers} in ten minutes");
        assert!(model.most_led() <= 15, "{habit:?}");
    }
}

#[test]
fn a_node_that_stalls_in_spells_is_trusted_ever_later() {
    let mut model = Model::new(1, 12, 60, 0);
    let in_spells = |model: &Model, node| {
        if node == 0 && model.seconds % 60 < 10 { (4.0, 80) } else { CALM }
    };
    assert!(model.run(300, in_spells) > 0);
    assert!(model.run(900, in_spells) <= 30);
}

#[test]
fn a_range_that_makes_any_leader_stall_is_not_passed_round_for_ever() {
    let mut model = Model::new(1, 5, 1, 5000);
    let by_load = |model: &Model, node| {
        if model.ranges[0].voters[0] == node { (20.0, 40) } else { CALM }
    };
    model.run(600, by_load);
    let handovers = model.run(1200, by_load);
    assert!(handovers <= 20, "{handovers} in twenty minutes");
}

#[test]
fn one_long_pause_moves_nothing() {
    let mut model = Model::new(1, 12, 60, 0);
    model.nodes[0].stalled_until_ms = model.seconds * 1000 + 900;
    assert_eq!(model.run(60, first_stall(0)), 0);
}

fn waiting(micros: u64) -> LeaderLoad {
    let (mut load, wait) = (LeaderLoad::default(), Duration::from_micros(micros));
    (load.replicas, load.stalls) = (5, Some(Stalls { at_least: wait, at_most: wait }));
    load
}

#[test]
fn a_voter_moves_only_if_none_is_calm() {
    let swap = |voters: &[u64], outsiders: &[u64]| {
        let of = |first, waits: &[u64]| {
            (first..).map(NodeId).zip(waits.iter().copied().map(waiting)).collect()
        };
        voter_to_swap(waiting(3000), &of(1, voters), &of(11, outsiders))
    };
    assert_eq!(swap(&[2000, 9000], &[400, 50]), Some((NodeId(2), NodeId(12))));
    assert_eq!(swap(&[100, 9000], &[50]), None);
    assert_eq!(swap(&[2000, 9000], &[1500]), None);
}

fn hands_over(mine: &[u64], is_avoided: bool, other: &[u64]) -> bool {
    let of = |loads: &[u64]| {
        let mut sum = LeaderLoad::default();
        loads.iter().for_each(|load| sum.add(Some(*load)));
        sum
    };
    lighter_leader(of(mine), is_avoided, mine[0], vec![(NodeId(2), of(other))]).is_some()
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
