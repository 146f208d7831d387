use std::time::Duration;

use keyfall_control::planner::FinishLine;
use keyfall_control::state::Command;
use keyfall_proto::control::{NodeLoad, SweepMeter};
use keyfall_proto::view::Move;
use keyfall_types::{GroupId, NodeId};

use crate::job_model::{Case, LONG, SHORT, run, run_watched};
use crate::world::{TENANT, World};

#[test]
fn relief_ends_a_job_soon_after_the_median_node_would() {
    for seed in 0..3 {
        let [with, without] = [true, false].map(|relieves| run(Case { relieves, ..SHORT }, seed));
        let has_paid = with.seconds < without.seconds || with.moves == 0;
        assert!(with.seconds < 33.0 && has_paid, "{with:?}, {without:?}");
    }
}

#[test]
fn the_time_left_counts_on_relief_only_where_that_can_come() {
    let tiny = Case { tenant_bytes: 2.7e9, other_bytes: 0.1e9, speed: 0.029, ..SHORT };
    let large = Case { tenant_bytes: 100e9, ..SHORT };
    for case in [tiny, large, Case { relieves: false, ..SHORT }] {
        let mut ends = Vec::new();
        let outcome = run_watched(case, 0, |at, reporter| {
            ends.push(at + reporter.tenant_status(TENANT).seconds_left.unwrap() as f64);
        });
        let is_near = |end: &f64| (0.7..1.8).contains(&(end / outcome.seconds));
        assert!(ends.len() > 10 && ends.iter().all(is_near), "{ends:?}, {outcome:?}");
    }
}

#[test]
fn no_group_moves_where_the_sweep_is_quicker() {
    assert_eq!(run(Case { other_bytes: 800e9, ..SHORT }, 0).moves, 0);
}

#[test]
fn slow_spells_in_a_long_job_move_few_groups() {
    let outcome = run(Case { nodes: 30, spell_s: 10.0, ..LONG }, 0);
    assert!(outcome.moves < 10 && outcome.seconds < 24.0 * 60.0, "{outcome:?}");
}

#[test]
fn slow_spells_in_a_short_job_move_few_groups() {
    let moves = [0, 1, 2].map(|seed| run(Case { spell_s: 10.0, ..SHORT }, seed).moves);
    assert!(moves.iter().all(|moves| *moves <= 60), "{moves:?}");
}

/// The megabytes that each node has left.
const ONE_STRAGGLER: [u64; 8] = [6000, 0, 0, 0, 0, 0, 0, 0];

/// Eight nodes that have swept 100 MB/s so far.
struct Job {
    world: World,
    line: FinishLine,
    second: u64,
}

impl Job {
    fn begin() -> Self {
        let mut world = World::new(8);
        world.reprotect();
        Self { world, line: FinishLine::default(), second: 0 }
    }

    /// Returns the nodes that are behind after four seconds of such reports.
    fn report(&mut self, megabytes_left: [u64; 8]) -> Vec<u32> {
        for _ in 0..4 {
            self.second += 1;
            let (at, bytes_done) = (Duration::from_secs(self.second), self.second * (100 << 20));
            let loads = (11..).zip(megabytes_left).map(|(id, left)| {
                let meter =
                    SweepMeter { at, bytes_done, bytes_read: bytes_done, bytes_left: left << 20 };
                let (stored_bytes, free_bytes) = (3 << 30, 1 << 40);
                (
                    NodeId(id),
                    NodeLoad { meter, stored_bytes, free_bytes, ..Default::default() }.into(),
                )
            });
            let steps = self.line.advance(&self.world.state, &loads.collect(), at);
            self.world.apply(Command::Plan(steps)).unwrap();
        }
        (11..19).filter(|id| self.world.state.view.condition(NodeId(*id)).behind).collect()
    }

    /// The same, for longer than a slow spell lasts.
    fn keep_reporting(&mut self, megabytes_left: [u64; 8]) -> Vec<u32> {
        (0..4).for_each(|_| _ = self.report(megabytes_left));
        self.report(megabytes_left)
    }

    fn moves(&self) -> Vec<(GroupId, Move)> {
        self.world.state.view.groups.iter().filter_map(|(id, it)| Some((*id, it.moving?))).collect()
    }
}

#[test]
fn only_the_few_nodes_that_would_finish_much_later_are_behind() {
    let behind = |megabytes_left| Job::begin().report(megabytes_left);
    assert_eq!(behind([1000, 1200, 1000, 2000, 900, 1000, 1000, 1000]), [14]);
    assert_eq!(behind([500, 600, 700, 0, 0, 0, 0, 0]), [12, 13]);
    assert_eq!(behind([0, 0, 50, 0, 0, 0, 0, 0]), [0; 0]);
}

#[test]
fn a_slow_spell_of_some_seconds_moves_nothing_however_small_the_groups_are() {
    let mut job = Job::begin();
    for _ in 0..3 {
        assert_eq!(job.report([30_000, 0, 0, 0, 0, 0, 0, 0]), [11]);
        assert_eq!(job.moves(), []);
    }
}

#[test]
fn a_node_that_is_somewhat_late_keeps_its_groups_beside_one_that_crawls() {
    let mut job = Job::begin();
    let left = [300_000, 50_000, 30_000, 30_000, 30_000, 30_000, 30_000, 30_000];
    assert_eq!(job.keep_reporting(left), [11, 12]);
    while !job.moves().is_empty() {
        for (id, step) in job.moves() {
            assert_eq!(step.from, NodeId(11));
            job.world.fill(id, step.to).unwrap();
        }
        job.report(left);
    }
    assert_eq!(job.world.state.groups_kept_on(NodeId(11)).count(), 0);
}

#[test]
fn moves_end_if_their_node_finishes_or_catches_up_first() {
    for megabytes_left in [0, 3000] {
        let mut job = Job::begin();
        job.keep_reporting(ONE_STRAGGLER);
        assert!(job.moves().len() > 5 && job.moves().iter().all(|(_, it)| it.from == NodeId(11)));
        job.report([megabytes_left; 8]);
        assert_eq!(job.moves(), []);
    }
}

#[test]
fn a_straggler_sheds_every_group() {
    let mut job = Job::begin();
    for _ in 0..8 {
        job.report(ONE_STRAGGLER);
        job.moves().iter().for_each(|(id, step)| _ = job.world.fill(*id, step.to).unwrap());
    }
    assert_eq!(job.world.state.groups_kept_on(NodeId(11)).count(), 0);
}

#[test]
fn the_time_given_to_moves_that_stall_grows_until_they_are_called_off() {
    let mut job = Job::begin();
    (0..30).for_each(|_| _ = job.keep_reporting(ONE_STRAGGLER));
    let left = |job: &Job| job.line.reliefs(Duration::from_secs(job.second)).remove(&NodeId(11));
    assert!(left(&job) > Some(Duration::from_mins(8)), "{:?}", left(&job));
    job.report([3000; 8]);
    job.line.is_cluster_congested = true;
    job.keep_reporting(ONE_STRAGGLER);
    assert_eq!(left(&job), None);
}

#[test]
fn no_group_moves_while_the_cluster_is_congested() {
    let mut job = Job::begin();
    job.line.is_cluster_congested = true;
    assert_eq!(job.keep_reporting(ONE_STRAGGLER), [11]);
    assert_eq!(job.moves(), []);
}

#[test]
fn a_relieved_node_gets_its_share_back_only_after_the_job() {
    let mut job = Job::begin();
    job.keep_reporting(ONE_STRAGGLER);
    job.moves().into_iter().for_each(|(id, step)| _ = job.world.fill(id, step.to).unwrap());
    assert_eq!(job.report([0; 8]), [11]);
    assert_eq!(job.world.finish_group_moves(), 0);
    job.world.prove();
    assert_eq!(job.report([0; 8]), [0; 0]);
    job.world.finish_group_moves();
    assert_eq!(job.world.state.groups_kept_on(NodeId(11)).count(), 30);
}
