//! Abandoning a key voter, when the others have forgotten or missed that voters were added.

use keyfall_proto::control::ControlError;
use keyfall_proto::operator::*;
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, LEASE, STORAGE, eventually, order};

async fn with_two_forgotten_voters() -> Cluster {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let old_disk = cluster.disks[&2].image();
    cluster.crash(3).await;
    for id in [4, 5] {
        cluster.start(id);
        cluster.settle().await;
    }
    cluster.call(CreateTenants { order: order(), names: vec!["later".into()] }).await.unwrap();
    for id in [1, 2, 4, 5] {
        cluster.crash(id).await;
    }
    cluster.disks.insert(2, old_disk);
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 2).await;
    cluster
}

async fn abandon(
    cluster: &Cluster,
    nodes: &[u32],
    dry_run: bool,
) -> Result<Abandonment, OverrideError> {
    let nodes = nodes.iter().map(|id| format!("node-{id}")).collect();
    let abandon = Abandon { order: order(), nodes, zones: Vec::new(), dry_run };
    cluster.nodes[&2].net.call(NodeId(2), AbandonWithoutLeader(abandon), LEASE).await.unwrap()
}

/// Returns the nodes that the refusal names.
async fn assert_refused(cluster: &Cluster, nodes: &[u32]) -> Vec<String> {
    let answer = abandon(cluster, nodes, false).await;
    sleep(LEASE * 4).await;
    assert!(!cluster.has_joined(2) && !cluster.has_joined(3), "a minority has a leader");
    let Err(OverrideError::Control(ControlError::Blocked(blockers))) = answer else {
        panic!("{answer:?}");
    };
    blockers.into_iter().filter_map(|it| it.node).collect()
}

#[tokio::test(start_paused = true)]
async fn voters_lead_no_second_control_while_the_storage_nodes_that_remember_are_silent() {
    let mut cluster = with_two_forgotten_voters().await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    assert_eq!(assert_refused(&cluster, &[1]).await, ["node-11", "node-12", "node-13"]);

    // Neither a node that knows nothing nor one that is gone speaks for the last.
    cluster.disks.remove(&11);
    cluster.start(11);
    sleep(LEASE).await;
    assert_eq!(assert_refused(&cluster, &[1, 12]).await, ["node-13"]);
    cluster.start(13);
    sleep(LEASE).await;
    assert_eq!(assert_refused(&cluster, &[1, 12]).await, ["node-4", "node-5"]);
}

#[tokio::test(start_paused = true)]
async fn an_order_that_names_every_silent_storage_node_gives_control_a_leader() {
    let mut cluster = Cluster::new().await;
    for id in [1, 2, 3].into_iter().chain(STORAGE) {
        cluster.crash(id).await;
    }
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 2).await;
    let said = abandon(&cluster, &[1, 11, 12, 13], true).await.unwrap().may_be_lost.concat();
    assert!(said.contains("second control"), "{said}");
    abandon(&cluster, &[1, 11, 12, 13], false).await.unwrap();
    cluster.call(GetTenantStatus { tenant: "acme".into() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_abandonment_on_old_disks_leads_no_second_control_while_storage_nodes_are_silent() {
    let mut cluster = Cluster::new().await;
    cluster.crash(1).await;
    sleep(LEASE * 3).await;
    let nodes = vec!["node-1".into()];
    let request = Abandon { order: order(), nodes, zones: Vec::new(), dry_run: false };
    // These disks have the order, but not yet the change of voters that follows it.
    let images = async {
        let mut views = cluster.member(2).await.watch();
        views.wait_for(|view| view.is_abandoned(NodeId(1))).await.unwrap();
        [2, 3].map(|id| (id, cluster.disks[&id].image()))
    };
    let (done, images) = tokio::join!(cluster.call(request), images);
    done.unwrap();
    for id in [4, 5, 6] {
        cluster.start(id);
        cluster.settle().await;
    }
    for id in (2..=6).chain(STORAGE) {
        cluster.crash(id).await;
    }
    cluster.disks.extend(images);
    [2, 3].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 2).await;
    assert_eq!(assert_refused(&cluster, &[1]).await, ["node-11", "node-12", "node-13"]);
}

#[tokio::test(start_paused = true)]
async fn voters_that_only_storage_nodes_remember_are_not_left_to_lead_a_second_control() {
    let mut cluster = with_two_forgotten_voters().await;
    assert_eq!(assert_refused(&cluster, &[1]).await, ["node-4", "node-5"]);

    [1, 4, 5].into_iter().for_each(|id| cluster.start(id));
    cluster.settle().await;
    cluster.call(GetTenantStatus { tenant: "later".into() }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_key_node_gets_no_vote_until_a_storage_node_remembers_it() {
    let mut cluster = Cluster::new().await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    cluster.start(4);
    sleep(LEASE * 4).await;
    assert!(!cluster.is_settled(4).await, "only key nodes know of this voter");

    cluster.crash(3).await;
    cluster.disks.remove(&3);
    cluster.start(3);
    eventually(async || cluster.is_settled(3).await).await;

    cluster.start(11);
    eventually(async || cluster.is_settled(4).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_key_node_on_its_second_disk_needs_a_witness_too() {
    let mut cluster = Cluster::new().await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    cluster.start(4);
    sleep(LEASE).await;
    cluster.crash(4).await;
    cluster.disks.remove(&4);
    cluster.start(4);
    sleep(LEASE * 4).await;
    assert!(!cluster.is_settled(4).await, "only key nodes know of this voter");

    cluster.start(11);
    eventually(async || cluster.is_settled(4).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_storage_node_that_the_older_ones_have_missed_is_no_witness() {
    let mut cluster = Cluster::new().await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    [14, 4].into_iter().for_each(|id| cluster.start(id));
    sleep(LEASE * 4).await;
    assert!(!cluster.is_settled(4).await, "an old log leads to no node that knows this voter");

    cluster.start(11);
    eventually(async || cluster.is_settled(4).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_storage_node_that_joined_after_the_old_disks_is_asked_for_later_voters() {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let old_disks = [2, 3].map(|id| (id, cluster.disks[&id].image()));
    cluster.start(14);
    sleep(LEASE * 2).await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    for id in 4..=7 {
        cluster.start(id);
        eventually(async || cluster.is_settled(id).await).await;
    }
    for id in (1..=7).chain([14]) {
        cluster.crash(id).await;
    }
    cluster.disks.extend(old_disks);
    [2, 3].into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
    sleep(LEASE * 2).await;
    assert_eq!(assert_refused(&cluster, &[1]).await, ["node-14"]);
    cluster.start(14);
    sleep(LEASE).await;
    assert_eq!(assert_refused(&cluster, &[1]).await, ["node-4", "node-5", "node-6", "node-7"]);
}
