//! Short rounds of the fault run, with faults that need no root. `docs/testing.md` has the long one.

mod common;

use clap::Parser;
use keyfall_faults::report::Report;
use keyfall_faults::round::{Options, Round};
use tokio_util::sync::CancellationToken;

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    options: Options,
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_reboots_and_through_kills_beside_dead_nodes() {
    assert_round_passes("reboot,kill-beside-dead").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_a_short_fault_run() {
    assert_round_passes("kill,stop,freeze,empty-disk,old-disk,restart-all").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_an_operators_slips() {
    assert_round_passes("commands,missing-mount,wrong-disk,old-backup").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_faults_of_single_disks() {
    let report = assert_round_passes("evict,empty-disk,old-disk,wrong-disk --disks 2").await;
    assert!(report.covered["single disks with a fault"] > 0, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_for_shards() {
    assert_coded_round_passes("3+3").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_for_shards_of_4_plus_2() {
    assert_coded_round_passes("4+2").await;
}

async fn assert_coded_round_passes(code: &str) {
    let faults =
        format!("kill,freeze,empty-disk,old-disk --code {code} --nodes 8 --large-percent 10");
    let report = assert_round_passes(&faults).await;
    assert!(report.covered["coded chunks"] > 0, "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_thefts_of_nodes() {
    let report = assert_round_passes("stolen-storage-node,stolen-key-node --reprotect-all").await;
    for checked in ["thefts of storage nodes", "thefts of key nodes"] {
        assert!(report.covered[checked] > 0, "{report}");
    }
}

async fn assert_round_passes(faults: &str) -> Report {
    let ports = common::eventually("free ports", common::reserve_ports);
    let mut dir = tempfile::TempDir::with_prefix("keyfall-faults-").unwrap();
    let line = format!("run --duration 20s --clients 10 --rate 300 --faults {faults}");
    let round = Round {
        options: Line::parse_from(line.split(' ')).options,
        keyfall: env!("CARGO_BIN_EXE_keyfall").into(),
        dir: dir.path().join("round"),
        seed: 1,
        port: ports.local_addr().unwrap().port() + 1,
        isolated: false,
    };
    let report = round.run(&CancellationToken::new()).await.unwrap();
    dir.disable_cleanup(!report.passed());
    assert!(report.passed(), "{report}The evidence is in {}", round.dir.display());
    assert!(report.operations > 0 && report.jobs > 0 && !report.faults.is_empty(), "{report}");
    for checked in ["requests in the access log", "lists of exposed objects"] {
        assert!(report.covered[checked] > 0, "{report}");
    }
    report
}
