//! After a run's faults, a zone or two nodes go down, and the real planner takes over. One may
//! return at any moment, even after its eviction. No more nodes join than the groups need.

use std::time::Duration;

use keyfall_control::planner::{self, Ages};
use keyfall_control::report::Reporter;

use super::*;

const ROUNDS: usize = 400;

/// Every node that is down has been so for long, and no move is stuck.
pub struct LongAgo;

impl Ages for LongAgo {
    fn silence(&self, _: NodeId) -> Duration {
        Duration::from_hours(1)
    }

    fn move_stall(&self, _: GroupId) -> Duration {
        Duration::ZERO
    }
}

impl World<'_> {
    fn storage(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|id| id.0 >= 10).collect()
    }

    /// The storage nodes of this one's zone, or it and one other.
    pub(super) fn outage_around(&mut self, id: NodeId) -> BTreeSet<NodeId> {
        if self.zones == u32::MAX || self.chance(0.5) {
            return [id, self.any(false)].into();
        }
        self.storage().into_iter().filter(|it| it.0 % self.zones == id.0 % self.zones).collect()
    }

    /// Each node that runs does all that it has to do once.
    fn work_without(&mut self, dead: &BTreeSet<NodeId>) {
        self.now += 1;
        std::mem::take(&mut self.mail).into_iter().for_each(|command| self.deliver(command));
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            if dead.contains(&id) || self.state.view.is_former_key_node(id) {
                self.node(id).process = None;
                self.outwait(id);
                continue;
            }
            self.start(id);
            self.follow(id);
            self.renew(id);
            if id.0 < 10 {
                self.tend_keys(id);
                continue;
            }
            self.process(id).into_iter().for_each(|process| process.unread.clear());
            let groups = self.groups_to_tend(id).into_iter().flatten();
            groups.for_each(|group| _ = self.tend_group(id, group, true));
            self.sweep(id);
            self.rejoin(id);
        }
        (0..10).for_each(|_| _ = self.survey());
        self.spread(false);
        self.certify();
        self.apply(Command::Plan(planner::plan(&self.state, &LongAgo, &Default::default())));
        self.check();
    }

    /// Whether the nodes that run have all that a proof needs.
    fn has_lost_nothing(&self, dead: &BTreeSet<NodeId>) -> bool {
        let alive = || self.storage().into_iter().filter(|id| !dead.contains(id));
        let mut committed = (0..self.chunks.len()).filter(|n| self.chunks[*n].committed);
        let has_source = |group: &Group| {
            group.witnesses().filter(|id| !dead.contains(id)).count() >= self.code.needed()
        };
        committed.all(|n| self.can_give(alive(), n))
            && self.state.view.groups.values().all(has_source)
    }

    /// At times, and only if the other disks can make up for it.
    fn damage_a_copy_on(&mut self, id: NodeId) -> Option<()> {
        let (n, (version, _)) =
            self.nodes[&id].disk.copies.clone().into_iter().choose(&mut self.rng)?;
        let (view, chunk) = (&self.state.view, &self.chunks[n]);
        let others =
            chunk.group_in(view).witnesses().filter(|it| *it != id && self.is_good(*it, n));
        let running = Vec::from_iter(others.filter(|it| self.nodes[it].process.is_some()));
        (!chunk.flipped && self.can_give(running, n) && self.chance(0.3)).then_some(())?;
        self.put(id, n, Some((version, Rotten)));
        (self.chunks[n].flipped, self.chunks[n].was_flipped) = (true, true);
        Some(())
    }

    fn has_a_problem_in_status(&self) -> bool {
        let down = self.state.view.nodes.iter().filter(|(_, node)| !node.up);
        let reporter = Reporter {
            state: self.state.clone(),
            now: Timestamp(self.now),
            leader: NodeId(1),
            reader: None,
            loads: BTreeMap::new(),
            waits: Default::default(),
            reliefs: BTreeMap::new(),
            silences: down.map(|(id, _)| (*id, LongAgo.silence(*id))).collect(),
            searches: Default::default(),
            voters: BTreeSet::new(),
        };
        let is_of_a_wait = |kind: &str| ["repair-waits", "job-waits"].contains(&kind);
        reporter.cluster_status().problems.iter().any(|problem| is_of_a_wait(&problem.kind))
    }

    fn first_member(&self) -> NodeId {
        self.state.view.groups.get_min().unwrap().1.members[0].node
    }

    fn lose_a_node_until_it_is_evicted(&mut self) -> NodeId {
        let id = self.first_member();
        for _ in 0..ROUNDS {
            if !self.state.view.is_evicted(id) {
                self.work_without(&[id].into());
            }
        }
        id
    }

    /// Returns whether a job was open, and has ended.
    fn outlast_an_outage(&mut self) -> bool {
        (self.laggard, self.frozen) = (None, None);
        let evicted = self.chance(0.3).then(|| self.lose_a_node_until_it_is_evicted());
        let mut dead = self.outage_around(self.first_member());
        let returning = dead.iter().copied().choose(&mut self.rng).filter(|_| self.chance(0.6));
        let returning = evicted.or(returning);
        dead.extend(evicted);
        let return_round = self.rng.random_range(1..12);
        // One run in five stays a node short.
        let wanted = self.code.seats() - usize::from(self.chance(0.2));
        for id in (first_joiner(self.code)..).map(NodeId) {
            let runs = |it: &NodeId| !dead.contains(it) || Some(*it) == returning;
            if self.storage().into_iter().filter(runs).count() >= wanted {
                break;
            }
            self.nodes.entry(id).or_default();
        }
        self.order_keys();
        // The scrub removes what was never committed, even if it is damaged.
        for n in (0..self.chunks.len()).filter(|n| !self.chunks[*n].committed).collect::<Vec<_>>() {
            self.chunks[n].acks = 0;
            self.storage().into_iter().for_each(|id| self.put(id, n, None));
        }
        let mut had_job = false;
        for round in 0..ROUNDS {
            if let Some(id) = returning.filter(|_| round == return_round) {
                dead.remove(&id);
                self.damage_a_copy_on(id);
            }
            // The operator takes back drains and evictions.
            let is_out = |id: &NodeId| self.state.members.get(id).is_some_and(|it| it.stays_out);
            for node in Vec::from_iter(
                (&BTreeSet::from_iter(self.storage()) - &dead).into_iter().filter(is_out),
            ) {
                let order = self.order();
                self.apply(Command::ChangeNode { order, node, change: NodeChange::Resume });
            }
            self.work_without(&dead);
            had_job |= !self.state.jobs.is_empty();
            let view = &self.state.view;
            if self.state.jobs.proven_jobs().len() == self.state.jobs.len()
                && dead.iter().all(|id| view.is_evicted(*id) || !view.nodes.contains_key(id))
                && view.degraded_groups().next().is_none()
            {
                return had_job;
            }
        }
        note!(self, "dead {dead:?}: {:?}", self.state.destruction_gaps(T));
        note!(self, "{:?}", Vec::from_iter(self.state.view.degraded_groups()));
        // An evicted node that runs counts too, since it can rejoin.
        let running = self.storage().into_iter().filter(|id| !dead.contains(id));
        if running.count() < self.code.seats() || Outages::of(&self.state, &LongAgo).is_widespread()
        {
            if !self.has_a_problem_in_status() {
                self.fail("repair or the job waits, and the status does not say so");
            }
        } else if self.has_lost_nothing(&dead) {
            self.fail("the outage holds up repair or the job");
        }
        false
    }
}

#[test]
fn every_job_ends_beside_two_dead_nodes_or_a_zone_unless_a_chunk_is_lost() {
    outlast_outages(Code::Copies, 300);
}

#[test]
fn so_does_every_job_on_three_plus_three() {
    outlast_outages(Code::ThreePlusThree, 60);
}

#[test]
fn so_does_every_job_on_four_plus_two() {
    outlast_outages(Code::FourPlusTwo, 60);
}

fn outlast_outages(code: Code, runs: u64) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let (first, runs) = (number("FIRST").unwrap_or(0), number("RUNS").unwrap_or(runs));
    let seeds = number("SEED").map_or(first..first + runs, |seed| seed..seed + 1);
    let (mut broken, mut jobs_ended, mut with_data) = (BTreeMap::<_, Vec<_>>::new(), 0, 0);
    for seed in seeds.clone() {
        let mut world = run(seed, code, "", number("SEED").is_some());
        jobs_ended += usize::from(world.outlast_an_outage());
        with_data += usize::from(world.seen.contains("committed"));
        world.broken.into_iter().for_each(|what| broken.entry(what).or_default().push(seed));
    }
    assert!(broken.is_empty(), "{broken:?}");
    assert!(with_data * 3 > seeds.clone().count(), "only {with_data} runs had a chunk");
    assert!(jobs_ended * 3 > seeds.count(), "only {jobs_ended} runs had a job that ended");
}
