use std::sync::Arc;
use std::time::Duration;

use keyfall_control::report::timeline;
use keyfall_control::sampler::Sampler;
use keyfall_control::state::{Command, JobSample, KeyOrder, SAMPLES_PER_JOB, SAMPLES_SHARED};
use keyfall_proto::control::{NodeLoad, SweepProgress};
use keyfall_proto::operator::{JobTimeline, Sample};
use keyfall_proto::waits::ClientWaits;
use keyfall_types::{JobId, NodeId, TenantId, Timestamp};

use crate::world::{TENANT, World, order};

/// Each of three nodes rewrites a byte a second.
struct Leader {
    world: World,
    sampler: Sampler,
    seconds: u64,
}

impl Leader {
    fn of_a_new_job() -> Self {
        let mut leader = Self { world: World::new(3), sampler: Sampler::default(), seconds: 0 };
        leader.run(3, 5000);
        leader.world.reprotect();
        leader
    }

    fn run(&mut self, seconds: u64, read_ms: u64) {
        for _ in 0..seconds {
            self.world.pass(Duration::from_secs(1));
            self.seconds += self.world.state.jobs.len() as u64;
            let sweep = SweepProgress { bytes_done: self.seconds, ..SweepProgress::default() };
            let load = Arc::new(NodeLoad { sweeps: vec![(TENANT, sweep)], ..NodeLoad::default() });
            let loads = (11..14).map(|id| (NodeId(id), load.clone())).collect();
            let mut waits = ClientWaits::default();
            waits.reads.record(Duration::from_millis(read_ms), 100);
            let now = (self.world.now.since(Timestamp(0)), self.world.now);
            let samples = self.sampler.advance(&self.world.state, &loads, waits, now);
            self.world.apply(Command::Samples(samples)).unwrap();
        }
    }

    fn timeline(&self) -> JobTimeline {
        timeline(&self.world.state, &self.sampler, TENANT, self.world.now)
    }

    fn worst_read_ms(&self) -> Option<u32> {
        self.timeline().latency.worst_read.map(|worst| worst.p99_us / 1000)
    }
}

#[test]
fn a_job_has_its_own_waits_and_all_its_bytes_up_to_its_last_second() {
    let mut leader = Leader::of_a_new_job();
    leader.run(23, 5);
    assert_eq!(leader.worst_read_ms(), Some(5));
    leader.world.prove();
    leader.run(2, 30);
    leader.run(30, 5000);
    let JobTimeline { samples, latency, .. } = leader.timeline();
    assert_eq!(Vec::from_iter(samples.iter().map(|it| it.bytes)), [30, 30, 240]);
    assert_eq!((leader.worst_read_ms(), latency.worst_write), (Some(30), None));
    assert_eq!((latency.measured_s, latency.over_target_s, latency.unmeasured_s), (25, 0, 0));

    leader.world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    assert_eq!(leader.worst_read_ms(), None);
}

#[test]
fn a_job_is_counted_once_in_whichever_second_it_ends() {
    for seconds in 15..25 {
        let mut leader = Leader::of_a_new_job();
        leader.run(seconds, 5);
        leader.world.prove();
        leader.run(15, 5);
        let bytes: u64 = leader.timeline().samples.iter().map(|it| it.bytes).sum();
        assert_eq!(bytes, 300, "after {seconds} s");
    }
}

#[test]
fn a_new_leader_keeps_the_spike_and_the_progress_and_names_the_gap() {
    let mut leader = Leader::of_a_new_job();
    leader.run(1, 60);
    leader.run(23, 5);
    leader.sampler = Sampler::default();
    assert_eq!(leader.world.reporter().tenant_status(TENANT).bytes_done, 60);
    leader.run(11, 5);
    let JobTimeline { samples, latency, .. } = leader.timeline();
    assert_eq!(Vec::from_iter(samples.iter().map(|it| it.bytes)), [30; 3]);
    assert_eq!(leader.worst_read_ms(), Some(61));
    assert_eq!((latency.measured_s, latency.over_target_s, latency.unmeasured_s), (30, 10, 5));

    let backup = leader.world.state.clone();
    leader.world.restore(&backup);
    assert_eq!(leader.timeline().samples, samples);
}

#[test]
fn a_long_job_takes_bounded_space_and_keeps_its_worst_ten_seconds() {
    let mut leader = Leader::of_a_new_job();
    leader.run(99, 5);
    leader.run(1, 60);
    let spike = leader.world.now;
    leader.run(20_000, 5);
    let JobTimeline { samples, latency, .. } = leader.timeline();
    assert_eq!(samples.len(), SAMPLES_PER_JOB);
    assert!(samples.iter().all(|it| it.bytes * 1000 == it.measured_ms * 3 && it.bytes < 400));
    assert_eq!(samples.iter().filter(|it| it.read_p99_us > Some(60_000)).count(), 1);
    assert_eq!((latency.worst_read.unwrap().until, latency.over_target_s), (spike, 10));
}

#[test]
fn the_oldest_jobs_give_up_their_detail_first() {
    let (mut world, jobs) = (World::new(3), (SAMPLES_SHARED / SAMPLES_PER_JOB) as u64 + 1);
    for nth in 0..SAMPLES_PER_JOB as u64 {
        let sample =
            Sample { from: Timestamp(nth), until: Timestamp(nth + 1), ..Sample::default() };
        let samples =
            (0..jobs).map(|id| JobSample { tenant: TenantId(id), job: JobId(id), sample });
        world.apply(Command::Samples(samples.collect())).unwrap();
    }
    let kept = |id| world.state.timelines.timeline(TenantId(id), JobId(id)).unwrap().samples.len();
    assert_eq!([0, 1, jobs - 1].map(kept), [1, SAMPLES_PER_JOB, SAMPLES_PER_JOB]);
}
