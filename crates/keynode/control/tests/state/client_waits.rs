use std::time::Duration;

use keyfall_control::client_waits::{RecentWaits, WaitLog};
use keyfall_proto::waits::{ClientWaits, Histogram};
use keyfall_types::NodeId;

/// After twelve seconds on twelve nodes, of which some send nothing in the last three.
fn recent(is_silent: impl Fn(u32) -> bool) -> RecentWaits {
    let mut log = WaitLog::default();
    for quarter in 0..48 {
        let now = Duration::from_millis(250 * quarter);
        for id in (11..23).filter(|id| quarter % 4 == 0 && (quarter < 36 || !is_silent(*id))) {
            let mut waits = ClientWaits::default();
            waits.reads.record(Duration::from_millis(5), 200);
            waits.writes.record(Duration::from_millis(if id == 12 { 30 } else { 10 }), 50);
            log.note(NodeId(id), &waits, now);
        }
        log.advance(now);
    }
    log.recent()
}

#[test]
fn reads_and_writes_of_all_nodes_are_judged_apart() {
    let RecentWaits { read_p99_us, write_p99_us, stall_us } = recent(|_| false);
    assert_eq!([read_p99_us, write_p99_us, stall_us].map(|us| us / 1000), [5, 30, 0]);
}

#[test]
fn a_node_that_falls_silent_adds_no_wait() {
    let RecentWaits { read_p99_us, write_p99_us, stall_us } = recent(|id| id == 11);
    assert_eq!([read_p99_us, write_p99_us, stall_us].map(|us| us / 1000), [5, 30, 0]);
}

#[test]
fn a_stall_counts_once_for_a_jobs_estimate_and_not_as_a_timed_wait() {
    for (stall_ms, renewed_in_quarter) in [(500, 4), (4000, 16)] {
        let mut log = WaitLog::default();
        let (mut waits, mut stalls) = (ClientWaits::default(), Histogram::default());
        waits.reads.record(Duration::from_millis(5), 1000);
        stalls.record(Duration::from_millis(stall_ms), 1);
        log.note(NodeId(11), &waits, Duration::ZERO);
        for now in (0..=renewed_in_quarter).map(|quarter| Duration::from_millis(250 * quarter)) {
            (12..14).for_each(|id| log.note(NodeId(id), &ClientWaits::default(), now));
            log.advance(now);
        }
        log.note_stalls(NodeId(11), &stalls);
        let (reads, about_the_stall) = (log.take_new().reads, stall_ms..stall_ms * 5 / 4);
        assert!(about_the_stall.contains(&(reads.count() - 1000)), "{reads:?}");
        let (estimate, recent) = (reads.percentile_us(99), log.recent());
        assert!(about_the_stall.contains(&u64::from(estimate / 1000)), "{reads:?}");
        assert!(about_the_stall.contains(&u64::from(recent.stall_us / 1000)), "{recent:?}");
        assert!(recent.read_p99_us < 6000, "{recent:?}");
    }
}
