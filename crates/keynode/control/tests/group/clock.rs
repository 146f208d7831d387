//! The steady clock across outages and restores. Simulated time moves it, and no wall clock.

use std::time::Duration;

use keyfall_control::stage_restore;
use keyfall_control::state::Backup;
use keyfall_disk::{Format, MemoryDisk};
use keyfall_proto::operator::{ChangeNode, NodeChange, ReadControlState};
use keyfall_types::{NodeId, Timestamp};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const LONG: Duration = Duration::from_mins(10);
const SLACK: Duration = Duration::from_secs(1);

async fn reading(cluster: &Cluster) -> (Timestamp, Instant) {
    cluster.settle().await;
    sleep(LEASE).await;
    (cluster.member(11).await.steady_clock().unwrap(), Instant::now())
}

async fn back_up(cluster: &Cluster) -> Backup {
    let saved = cluster.call(ReadControlState { id: rand::random(), offset: 0 }).await.unwrap();
    Backup::decode(&saved.bytes).unwrap()
}

/// Leaves the storage nodes stopped.
async fn restore(cluster: &mut Cluster, backup: &Backup) {
    for id in Vec::from_iter(cluster.nodes.keys().copied()) {
        cluster.crash(id).await;
    }
    for id in KEY_NODES {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), backup).unwrap();
        cluster.start(id);
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_ran_on_through_an_outage_does_not_leap_the_clock_when_it_leads() {
    let mut cluster = Cluster::new().await;
    for id in [2, 3] {
        cluster.crash(id).await;
    }
    sleep(LONG).await;
    for id in [2, 3] {
        cluster.start(id);
    }
    let lead_by = async |cluster: &mut Cluster, is_wanted: fn(u32) -> bool| {
        cluster.settle().await;
        while let leader = cluster.leader().await
            && !is_wanted(leader)
        {
            let others = KEY_NODES.into_iter().chain(STORAGE).filter(|id| *id != leader);
            others.for_each(|id| cluster.network.cut(NodeId(leader), NodeId(id)));
            sleep(LEASE).await;
            cluster.network.heal();
            // A node that was cut off may be marked as limping, and gives up any lead until that ends.
            sleep(6 * LEASE).await;
            cluster.settle().await;
        }
    };
    lead_by(&mut cluster, |leader| leader != 1).await;
    let (before, since) = reading(&cluster).await;
    lead_by(&mut cluster, |leader| leader == 1).await;
    let (after, until) = reading(&cluster).await;
    assert!(after > before && after.since(before) < until - since + SLACK, "{before} to {after}");
    // Nor has the outage itself counted, whoever led first.
    assert!(after.since(Timestamp::now()) < LONG, "{after}");
}

#[tokio::test(start_paused = true)]
async fn a_restored_control_resumes_the_clock_that_its_nodes_last_had() {
    let mut cluster = Cluster::new().await;
    let backup = back_up(&cluster).await;
    sleep(LONG).await;
    let (before, since) = reading(&cluster).await;
    restore(&mut cluster, &backup).await;
    STORAGE.into_iter().for_each(|id| cluster.start(id));
    let (after, until) = reading(&cluster).await;
    assert!(after > before && after.since(before) < until - since + SLACK, "{before} to {after}");
}

/// Node 13 has run for longer than the others, and is given up in a first restore.
#[tokio::test(start_paused = true)]
async fn a_second_restore_does_not_catch_up_with_what_the_first_one_missed() {
    for (first, is_backup_newer) in [(11, false), (13, false), (11, true)] {
        let mut cluster = Cluster::new().await;
        let older = back_up(&cluster).await;
        reading(&cluster).await;
        for id in [11, 12] {
            cluster.crash(id).await;
        }
        sleep(LEASE * 20).await;
        let newer = back_up(&cluster).await;
        restore(&mut cluster, &older).await;
        [11, 12].into_iter().for_each(|id| cluster.start(id));
        sleep(LEASE).await;
        let (node, change) = ("node-13".into(), NodeChange::Resume);
        cluster.call(ChangeNode { order: order(), node, change }).await.unwrap();
        sleep(LEASE * 2).await;
        let (before, since) = (cluster.member(11).await.steady_clock().unwrap(), Instant::now());

        restore(&mut cluster, if is_backup_newer { &newer } else { &older }).await;
        cluster.start(first);
        sleep(LEASE).await;
        STORAGE.into_iter().filter(|id| *id != first).for_each(|id| cluster.start(id));
        let (after, until) = reading(&cluster).await;
        let (ran, most) = (after.since(before), until - since + SLACK);
        assert!(after > before && ran < most, "{ran:?} in {most:?}: {first}, {is_backup_newer}");
    }
}
