use std::time::Duration;

use keyfall_control::planner::FinishLine;
use keyfall_control::state::Command;
use keyfall_proto::control::{NodeLoad, SweepMeter};
use keyfall_proto::standing::Standing;
use keyfall_types::NodeId;

use crate::job_model::{Case, LONG, SHORT, run, run_watched};
use crate::world::{TENANT, World};

#[test]
fn relief_ends_a_job_soon_after_the_median_node_would() {
    for seed in 0..3 {
        let [with, without] = [true, false].map(|relieves| run(Case { relieves, ..SHORT }, seed));
        let has_paid = with.seconds < without.seconds || with.deputies == 0;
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
fn relief_takes_no_longer_where_other_tenants_have_most_of_the_data() {
    let [alone, beside] = [SHORT, Case { other_bytes: 800e9, ..SHORT }].map(|case| run(case, 0));
    assert!(beside.deputies > 0 && beside.seconds <= alone.seconds * 1.1, "{alone:?}, {beside:?}");
}

#[test]
fn slow_spells_in_a_long_job_need_few_deputies() {
    let outcome = run(Case { nodes: 30, spell_s: 10.0, ..LONG }, 0);
    assert!(outcome.deputies < 10 && outcome.seconds < 24.0 * 60.0, "{outcome:?}");
}

#[test]
fn slow_spells_in_a_short_job_need_few_deputies() {
    let counts = [0, 1, 2].map(|seed| run(Case { spell_s: 10.0, ..SHORT }, seed).deputies);
    assert!(counts.iter().all(|count| *count <= 60), "{counts:?}");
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

    /// The member of each deputy.
    fn relieved(&self) -> Vec<u32> {
        let groups = self.world.state.view.groups.values();
        groups.flat_map(|group| &group.deputies).map(|deputy| deputy.member.0).collect()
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
fn a_slow_spell_of_some_seconds_brings_no_relief_however_small_the_groups_are() {
    let mut job = Job::begin();
    for _ in 0..3 {
        assert_eq!(job.report([30_000, 0, 0, 0, 0, 0, 0, 0]), [11]);
        assert_eq!(job.relieved(), [0; 0]);
    }
}

#[test]
fn a_node_that_is_somewhat_late_gets_no_relief_beside_one_that_crawls() {
    let mut job = Job::begin();
    let left = [300_000, 50_000, 30_000, 30_000, 30_000, 30_000, 30_000, 30_000];
    (0..40).for_each(|_| assert_eq!(job.keep_reporting(left), [11, 12]));
    assert_eq!(job.relieved(), [11; 30]);
}

#[test]
fn a_straggler_gets_a_deputy_in_every_group_and_no_group_closes() {
    let mut job = Job::begin();
    job.keep_reporting(ONE_STRAGGLER);
    assert_eq!(job.relieved(), [11; 30]);
    assert_eq!(job.world.finish_group_moves(), 0);
}

#[test]
fn rule_4_a_relieved_node_is_never_excused() {
    let mut job = Job::begin();
    job.keep_reporting(ONE_STRAGGLER);
    job.world.report_clean(&Vec::from_iter(12..19));
    let as_of = job.world.state.view.revision;
    let fetched = keyfall_proto::control::ShareReport { as_of, ..Default::default() };
    job.world.shares = (11..19).map(|id| (NodeId(id), fetched.clone())).collect();
    job.world.plan();
    assert!(job.world.state.view.surveys.is_empty());
}

#[test]
fn the_time_given_to_deputies_that_stall_grows() {
    let mut job = Job::begin();
    (0..30).for_each(|_| _ = job.keep_reporting(ONE_STRAGGLER));
    let left = job.line.reliefs(Duration::from_secs(job.second)).remove(&NodeId(11));
    assert!(left > Some(Duration::from_mins(8)), "{left:?}");
}

#[test]
fn no_relief_begins_while_the_cluster_is_congested() {
    let mut job = Job::begin();
    job.line.is_cluster_congested = true;
    assert_eq!(job.keep_reporting(ONE_STRAGGLER), [11]);
    assert_eq!(job.relieved(), [0; 0]);
    assert!(job.line.reliefs(Duration::from_secs(job.second)).is_empty());
}

#[test]
fn a_relieved_node_keeps_its_deputies_until_it_has_reported_and_has_its_copies_again() {
    let mut job = Job::begin();
    job.keep_reporting(ONE_STRAGGLER);
    assert_eq!(job.report([0; 8]), [0; 0]);
    job.world.plan();
    assert_eq!(job.relieved().len(), 30);
    job.world.stand(11, Standing { groups_uncompared: 1, ..Standing::default() });
    job.world.prove();
    job.world.plan();
    assert_eq!(job.relieved().len(), 30);
    job.world.stand(11, Standing::default());
    assert_eq!(job.world.finish_group_moves(), 0);
    assert_eq!(job.relieved(), [0; 0]);
}
