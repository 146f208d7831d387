//! Abandoning a key voter, when the others have forgotten or missed that voters were added.

use keyfall_proto::control::ControlError;
use keyfall_proto::operator::*;
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::cluster::{Cluster, LEASE, STORAGE, order};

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

async fn abandon_the_first(cluster: &Cluster, dry_run: bool) -> Result<Abandonment, OverrideError> {
    let nodes = vec!["node-1".into()];
    let abandon = Abandon { order: order(), nodes, zones: Vec::new(), dry_run };
    cluster.nodes[&2].net.call(NodeId(2), AbandonWithoutLeader(abandon), LEASE).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_order_warns_of_a_second_control_and_names_the_nodes_that_it_could_not_ask() {
    let mut cluster = with_two_forgotten_voters().await;
    for id in STORAGE {
        cluster.crash(id).await;
    }
    let said = abandon_the_first(&cluster, true).await.unwrap().may_be_lost.concat();
    assert!(
        said.contains("second control") && said.contains("node-11, node-12, node-13"),
        "{said}"
    );
}

#[tokio::test(start_paused = true)]
async fn voters_that_only_storage_nodes_remember_are_not_left_to_lead_a_second_control() {
    let mut cluster = with_two_forgotten_voters().await;
    let answer = abandon_the_first(&cluster, false).await;
    sleep(LEASE * 4).await;
    assert!(!cluster.has_joined(2) && !cluster.has_joined(3), "two of five voters have a leader");
    let Err(OverrideError::Control(ControlError::Blocked(blockers))) = answer else {
        panic!("{answer:?}");
    };
    let named: Vec<_> = blockers.iter().filter_map(|it| it.node.as_deref()).collect();
    assert_eq!(named, ["node-4", "node-5"]);

    [1, 4, 5].into_iter().for_each(|id| cluster.start(id));
    cluster.settle().await;
    cluster.call(GetTenantStatus { tenant: "later".into() }).await.unwrap();
}
