//! One range goes through random changes of voters, which some replicas miss, and then loses disks.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_control::rebuilds;
use keyfall_control::state::Command;
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::NodeLoad;
use keyfall_proto::operator::ReplicaReport;
use keyfall_types::{Incarnation, NodeId, RangeId};
use rand::prelude::*;

use crate::world::World;

const NODES: std::ops::Range<u32> = 11..18;

/// One set of voters, or the old and the new.
type Config = Vec<BTreeSet<u32>>;

struct History {
    log: Vec<Config>,
    committed: usize,
    /// The last entry of each replica.
    ends: BTreeMap<u32, usize>,
}

fn members(config: &Config) -> BTreeSet<u32> {
    config.iter().flatten().copied().collect()
}

fn is_quorum(config: &Config, counts: impl Fn(&u32) -> bool) -> bool {
    config.iter().all(|set| set.iter().filter(|node| counts(node)).count() * 2 > set.len())
}

fn random_voters(random: &mut StdRng) -> BTreeSet<u32> {
    let mut nodes = Vec::from_iter(NODES);
    nodes.shuffle(random);
    nodes.into_iter().take(if random.random() { 3 } else { 5 }).collect()
}

impl History {
    fn random(random: &mut StdRng) -> Self {
        let founders = random_voters(random);
        let ends = founders.iter().map(|node| (*node, 0)).collect();
        let mut history = Self { log: vec![vec![founders]], committed: 0, ends };
        for left in (0..random.random_range(0..7)).rev() {
            let must_commit = left > 0 || random.random();
            history.append(random, must_commit);
        }
        history
    }

    fn append(&mut self, random: &mut StdRng, must_commit: bool) {
        let (index, last) = (self.log.len(), self.log[self.committed].clone());
        let next = match &last[..] {
            [old] => vec![old.clone(), random_voters(random)],
            joint => joint[1..].to_vec(),
        };
        let learners = &members(&next) - &members(&last);
        self.ends.extend(learners.into_iter().map(|node| (node, index - 1)));
        let takers = loop {
            let mut takers = members(&next);
            takers.retain(|_| random.random_bool(0.6));
            if !must_commit || is_quorum(&next, |node| takers.contains(node)) {
                break takers;
            }
        };
        self.ends.extend(takers.into_iter().map(|node| (node, index)));
        if must_commit {
            self.committed = index;
            self.ends.retain(|node, _| members(&next).contains(node) || random.random());
        }
        self.log.push(next);
    }

    fn descriptor(&self, index: usize) -> RangeDescriptor {
        let voters = Vec::from_iter(members(&self.log[index]).into_iter().map(NodeId));
        let (incarnations, generation) =
            (vec![Incarnation::FIRST; voters.len()], 10 + index as u64);
        RangeDescriptor {
            id: RangeId(70),
            span: Span::everything(),
            generation,
            voters,
            incarnations,
        }
    }

    fn report(&self, end: usize, has_applied_all: bool) -> ReplicaReport {
        let disks =
            |set: &BTreeSet<u32>| set.iter().map(|id| (NodeId(*id), Incarnation::FIRST)).collect();
        let applied = end.saturating_sub(usize::from(!has_applied_all)).min(self.committed);
        ReplicaReport {
            has_unapplied_merge: false,
            departed: Vec::new(),
            range: self.descriptor(applied),
            voters: disks(&members(&self.log[end])),
            log_end: (1, end as u64),
            voter_sets: self.log[end].iter().map(disks).collect(),
        }
    }

    fn can_elect(&self) -> bool {
        self.ends.iter().any(|(node, end)| {
            let votes = |voter: &u32| self.ends.get(voter).is_some_and(|other| other <= end);
            members(&self.log[*end]).contains(node) && is_quorum(&self.log[*end], votes)
        })
    }
}

#[test]
fn a_range_is_rebuilt_from_its_best_replica_exactly_if_it_can_elect_no_leader() {
    let mut rebuilt = 0;
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut world, mut history) = (World::new(7), History::random(random));
        let reported = history.committed.saturating_sub(random.random_range(0..2));
        world.apply(Command::Ranges(vec![history.descriptor(reported)])).unwrap();
        let wiped = Vec::from_iter(NODES.filter(|_| random.random_bool(0.4)));
        for node in &wiped {
            world.wipe(*node);
            history.ends.remove(node);
        }
        let replicas = BTreeMap::from_iter(NODES.map(|node| {
            let report = history.ends.get(&node).map(|end| history.report(*end, random.random()));
            (NodeId(node), Vec::from_iter(report))
        }));
        let History { log, ends, .. } = &history;
        let case =
            format!("seed {seed}: {log:?}, at {ends:?}, reported {reported}, wiped {wiped:?}");
        let plan = rebuilds::plan(&world.state, &replicas).unwrap();
        assert_eq!(plan.len(), usize::from(!history.can_elect()), "{case}");
        let Some(rebuild) = plan.first() else { continue };
        let chosen = rebuild.survivor.as_ref().map(|(node, _)| &ends[&node.0]);
        assert_eq!((chosen, &rebuild.span), (ends.values().max(), &Span::everything()), "{case}");
        assert!(rebuild.lost.iter().all(|node| wiped.contains(&node.0)), "{case}");
        rebuilt += usize::from(chosen.is_some());

        let mut reporter = world.reporter();
        for (node, _) in
            ends.iter().filter(|(_, end)| !is_quorum(&log[**end], |it| !wiped.contains(it)))
        {
            let stopped_replicas = replicas[&NodeId(*node)].clone();
            reporter
                .loads
                .insert(NodeId(*node), NodeLoad { stopped_replicas, ..NodeLoad::default() }.into());
        }
        let problems = reporter.cluster_status().problems;
        assert!(problems.iter().any(|it| it.kind == "range-lost"), "{case}");
    }
    assert!(rebuilt > 500, "{rebuilt}");
}

#[test]
fn a_range_is_rebuilt_after_a_move_that_neither_its_survivor_nor_control_has_heard_of() {
    // The range moved on to 12 and 15, or to 15 and 16, and those have lost their disks.
    for (departed, wiped) in [(&[13][..], [12, 15]), (&[12, 13], [15, 16])] {
        let mut world = World::new(7);
        let (log, ends) = (vec![vec![[11, 12, 13].into()]], [(11, 0)].into());
        let history = History { log, committed: 0, ends };
        world.apply(Command::Ranges(vec![history.descriptor(0)])).unwrap();
        wiped.into_iter().for_each(|node| _ = world.wipe(node));
        let departed = departed.iter().copied().map(NodeId).collect();
        let survivor = vec![ReplicaReport { departed, ..history.report(0, true) }];
        let mut replicas = BTreeMap::from_iter(NODES.map(|node| (NodeId(node), Vec::new())));
        replicas.insert(NodeId(11), survivor.clone());

        let plan = rebuilds::plan(&world.state, &replicas).unwrap();
        let sources = Vec::from_iter(plan.iter().map(|it| it.survivor.as_ref().map(|it| it.0)));
        assert_eq!(sources, [Some(NodeId(11))]);
        assert_eq!(plan[0].lost, wiped.map(NodeId).into());
        let mut reporter = world.reporter();
        let load = NodeLoad { stopped_replicas: survivor, ..NodeLoad::default() };
        reporter.loads.insert(NodeId(11), load.into());
        assert!(reporter.cluster_status().problems.iter().any(|it| it.kind == "range-lost"));

        replicas.remove(&NodeId(17));
        assert_eq!(rebuilds::plan(&world.state, &replicas), Err(NodeId(17)), "it may be a voter");
    }
}

#[test]
fn status_counts_no_vote_for_a_node_that_is_back_on_an_empty_disk() {
    let mut world = World::new(5);
    let ranges = world.ranges().into_iter().map(|range| RangeDescriptor {
        generation: range.generation + 1,
        incarnations: vec![Incarnation::FIRST; 5],
        ..range
    });
    world.apply(Command::Ranges(ranges.collect())).unwrap();
    [11, 12].into_iter().for_each(|id| world.kill(id));
    let lacks_quorum = |world: &World| {
        world.reporter().cluster_status().problems.iter().any(|it| it.kind == "no-quorum")
    };
    assert!(!lacks_quorum(&world));
    world.wipe(13);
    assert!(world.state.view.is_up(NodeId(13)) && lacks_quorum(&world));
}
