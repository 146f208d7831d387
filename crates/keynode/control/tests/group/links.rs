//! Single links that are cut.

use keyfall_proto::operator::ListNodes;
use keyfall_proto::standing::Work;
use keyfall_types::NodeId;

use crate::cluster::{Cluster, STORAGE, eventually};

#[tokio::test(start_paused = true)]
async fn e1_storage_nodes_that_cannot_reach_the_leader_start_and_report_through_other_voters() {
    let mut cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    for id in STORAGE {
        cluster.network.cut(NodeId(id), NodeId(leader));
    }
    cluster.crash(11).await;
    cluster.start(11);
    cluster.member(11).await;
    cluster.reprotect().await.unwrap();
    cluster.finish_job().await;
    assert_eq!(cluster.leader().await, leader);
}

#[tokio::test(start_paused = true)]
async fn e4_a_node_that_reaches_only_the_key_nodes_says_so_and_its_partners_do_not() {
    let cluster = Cluster::new().await;
    for id in [12, 13] {
        cluster.network.cut(NodeId(11), NodeId(id));
    }
    let troubled = async || {
        let nodes = cluster.call(ListNodes).await.unwrap().into_iter();
        let causes =
            nodes.filter_map(|node| Some((node.id.0, node.troubles.get(&Work::Peers)?.clone())));
        causes.collect::<Vec<_>>()
    };
    eventually(async || !troubled().await.is_empty()).await;
    let [(11, cause)] = &troubled().await[..] else { panic!("the wrong node is blamed") };
    assert!(cause.contains("node-12") && cause.contains("node-13"), "{cause}");
    cluster.network.heal();
    eventually(async || troubled().await.is_empty()).await;
}
