//! Short forms of `bench/crowd`. All times are simulated.

use std::process::Command;

use keyfall_crowd::{Kind, Report, Scenario};

fn run(line: &str) -> Report {
    let report =
        keyfall_crowd::run(&Scenario::from_words(&Vec::from_iter(line.split(' '))).unwrap());
    println!("{report}");
    report
}

#[test]
fn a_thousand_gateways_are_served_by_a_young_bucket() {
    assert!(run("young-bucket --seconds 2").has_passed());
}

#[test]
fn a_thousand_gateways_read_and_overwrite_one_key_while_its_leader_and_others_freeze() {
    assert!(run("hot-key --slice 32 --seconds 2 --freeze 50 --faults-at 1").has_passed());
}

#[test]
fn a_range_past_its_capacity_keeps_serving_and_refuses_the_rest_quickly() {
    let report = run("ascending --ranges 1 --slice 1000 --nodes 300 --cores 0.3 --seconds 11");
    // For the first seconds, the range works off what it took for a burst.
    let (all, last) = (report.tally(0..11), report.tally(8..11));
    assert!(all.wrong == 0 && all.failed.is_empty());
    assert!(last.answered() > 3 * 2000 && last.refused_ms.len() > 3 * 2000);
    assert!(last.refused_ms.iter().filter(|ms| **ms > 50).count() < last.refused_ms.len() / 100);
}

#[test]
fn splits_and_moves_do_not_stall_reads() {
    let report = run("young-bucket --nodes 100 --cores 2 --seconds 10");
    assert!(report.has_passed());
    assert!(report.tally(0..10).quantile_ms(Kind::Read, 0.999) < 100);
}

const HUNDRED_NODES: &str = "slow-spell --nodes 100 --ranges 29 --reads 3320 --writes 880 --slice 8 \
                             --cores 0.5 --warm-up 3 --faults-at 6 --for 7 --seconds 32";

#[test]
fn a_hundred_nodes_with_room_to_spare_recover_from_a_slow_spell() {
    let report = run(&format!("{HUNDRED_NODES} --slowed-to 0.1"));
    assert!(report.calls_per_request(7..13) > 1.3 * report.calls_per_request(3..6), "too mild");
    assert!(report.has_passed());
}

#[test]
fn a_hundred_busy_nodes_recover_from_a_slow_spell() {
    let report = run(&format!("{HUNDRED_NODES} --cores 0.2 --for 10 --seconds 36"));
    assert!(report.tally(3..5).are_all_served(), "the load is too much without the spell");
    assert!(report.has_passed());
}

#[test]
fn a_slow_spell_gets_at_most_a_third_marked() {
    let report = run(&format!("{HUNDRED_NODES} --cores 0.3 --slowed-to 0.15"));
    assert!(report.most_marked() <= 34);
}

#[test]
fn nodes_that_return_cost_no_request_and_leave_no_extra_calls() {
    let report = run(&format!("{HUNDRED_NODES} --slow 0 --kill 3 --freeze 2"));
    let all = report.tally(0..32);
    assert!(report.has_passed() && all.failed.is_empty() && all.refused_ms.is_empty());
    assert!(report.most_marked() <= 5);
}

#[test]
fn a_run_replays_from_its_seed() {
    let line = "reference --nodes 9 --ranges 3 --slice 20 --seconds 2";
    let run = || {
        Command::new(env!("CARGO_BIN_EXE_keyfall-crowd")).args(line.split(' ')).output().unwrap()
    };
    let first = run();
    assert!(first.status.success());
    assert_eq!(first, run());
}
