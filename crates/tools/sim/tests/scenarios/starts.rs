//! Faults that meet a node while it starts.

use std::time::Duration;

use keyfall_sim::cluster::Crash;
use keyfall_sim::simulate;
use tokio::time::sleep;

use crate::scene::{Scene, eventually};

#[test]
fn a_voter_whose_log_fails_while_it_waits_for_the_others_starts_again() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, voters) = (&scene.cluster, scene.cluster.key_nodes());
        voters.iter().for_each(|voter| voter.crash(cluster, Crash::Kill));
        voters[..2].iter().for_each(|voter| voter.start(cluster));
        sleep(Duration::from_secs(2)).await;
        for voter in &voters[..2] {
            voter.drive.lock().whole().at("control/1/raft").fail_syncs(1);
        }
        voters[2].start(cluster);
        eventually("every lease", || voters.iter().all(|voter| voter.has_lease())).await;
        assert!(cluster.trace.counts().contains_key("exit"), "no sync failed");
    });
}
