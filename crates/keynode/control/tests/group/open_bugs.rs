//! Known issues of control. Each test states the right behaviour, and is expected to fail.

use std::time::Duration;

use keyfall_proto::operator::*;
use keyfall_proto::settings::SettingsChange;
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, LEASE, STORAGE, eventually, order};

/// Without a leader, the order must name the storage nodes that are down too.
async fn abandon(cluster: &Cluster, nodes: &[u32]) {
    let nodes = nodes.iter().map(|id| format!("node-{id}")).collect();
    let abandon =
        AbandonWithoutLeader(Abandon { order: order(), nodes, zones: Vec::new(), dry_run: false });
    cluster.nodes[&2].net.call(NodeId(2), abandon, LEASE * 2).await.unwrap().unwrap();
}

/// Voters 2 and 3 start, and are told to go on without voter 1.
async fn go_on_without_the_first(cluster: &mut Cluster) {
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 2).await;
    abandon(cluster, &[1]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: lost-orders-heard-too-late"]
async fn an_order_outlasts_an_abandoned_voter_and_an_old_disk() {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let old_disk = cluster.disks[&2].image();
    cluster.crash(3).await;
    STORAGE.into_iter().for_each(|id| cluster.network.isolate(NodeId(id)));
    let evict_after = Duration::from_hours(7);
    let change = Administration::Settings(SettingsChange {
        evict_after: Some(evict_after),
        ..Default::default()
    });
    cluster.call(Administer { order: order(), change }).await.unwrap();
    for id in [1, 2] {
        cluster.crash(id).await;
    }
    cluster.disks.insert(2, old_disk);
    cluster.network.heal();
    go_on_without_the_first(&mut cluster).await;
    sleep(LEASE * 4).await;
    let is_kept = cluster.member(2).await.view().settings.evict_after == evict_after;
    assert!(is_kept, "open bug: lost-orders-heard-too-late");
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: lost-orders-heard-too-late"]
async fn a_dead_storage_node_holds_up_no_revocation_after_an_abandonment() {
    let mut cluster = Cluster::new().await;
    for id in [1, 2, 3] {
        cluster.crash(id).await;
    }
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    // It answers the order's roll call, and then nothing of it is heard.
    cluster.network.watch(|it| LEASE * 100 * u32::from(it.from == NodeId(13) && !it.is_reply));
    sleep(LEASE * 4).await;
    abandon(&cluster, &[1]).await;
    cluster.crash(13).await;
    sleep(LEASE * 4).await;
    let outcome = cluster.reprotect().await;
    assert!(!format!("{outcome:?}").contains("node-13"), "open bug: lost-orders-heard-too-late");
    outcome.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_is_not_called_settled() {
    let cluster = Cluster::new().await;
    eventually(async || cluster.is_settled(13).await).await;
    cluster.network.isolate(NodeId(13));
    sleep(LEASE / 5).await;
    assert!(!cluster.is_settled(13).await);
}
