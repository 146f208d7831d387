//! Restoring control from what a stopped voter's files have.

use keyfall_control::{salvage, stage_restore};
use keyfall_disk::MemoryDisk;
use keyfall_proto::operator::{Administer, Administration, ListAccessKeys, RevokeAccessKey};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn what_a_cut_off_leader_logged_in_vain_does_not_outrank_a_later_revocation() {
    let mut cluster = Cluster::new().await;
    sleep(LEASE).await;
    let list = ListAccessKeys { tenant: "acme".into() };
    let access_key = cluster.call(list.clone()).await.unwrap().remove(0).access_key;
    let leader = cluster.leader().await;
    cluster.network.isolate(NodeId(leader));
    let change = Administration::SetAdmin { name: "dana".into(), token_hash: None };
    let in_vain = cluster.nodes[&leader].net.call(
        NodeId(leader),
        Administer { order: order(), change },
        LEASE / 9,
    );
    assert!(!matches!(in_vain.await, Ok(Ok(()))));
    let revoke = RevokeAccessKey { order: order(), tenant: "acme".into(), access_key };
    cluster.member(leader % 3 + 1).await.call_control(revoke).await.unwrap();
    sleep(LEASE * 2).await;
    for id in KEY_NODES.into_iter().chain(STORAGE) {
        cluster.crash(id).await;
    }
    cluster.network.heal();

    let backup = salvage(cluster.disk(leader)).await.unwrap();
    for id in KEY_NODES {
        cluster.disks.insert(id, MemoryDisk::new(1 << 30));
        stage_restore(&*cluster.disk(id), &backup).unwrap();
    }
    KEY_NODES.into_iter().chain(STORAGE).for_each(|id| cluster.start(id));
    cluster.settle().await;
    assert_eq!(cluster.call(list).await.unwrap().len(), 0);
}
