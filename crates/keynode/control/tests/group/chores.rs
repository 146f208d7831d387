//! What the leader does unasked, and reading its state for a backup.

use std::time::Duration;

use keyfall_control::state::Backup;
use keyfall_disk::Format;
use keyfall_proto::operator::{CreateTenants, ReadControlState};
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_voter_whose_replica_was_made_again_does_the_chores_when_it_leads() {
    let mut cluster = Cluster::new().await;
    cluster.crash(3).await;
    // It runs on an empty mount for a moment, and is removed. Then its own disk is back.
    let own_disk = cluster.disks.remove(&3).unwrap();
    cluster.start(3);
    sleep(Duration::from_secs(10)).await;
    cluster.crash(3).await;
    cluster.disks.insert(3, own_disk);
    cluster.start(3);
    cluster.settle().await;
    while let leader @ (1 | 2) = cluster.leader().await {
        cluster.crash(leader).await;
        sleep(LEASE).await;
        cluster.start(leader);
        cluster.settle().await;
    }
    cluster.reprotect().await.unwrap();
    eventually(async || cluster.audit.lock().iter().any(|entry| entry.action == "revoke")).await;
}

#[tokio::test(start_paused = true)]
async fn d19_a_backup_reads_one_state_in_pieces_while_it_changes() {
    let cluster = Cluster::new().await;
    let create = async |batch| {
        let names = (0..5000).map(|nth| format!("{batch}-{nth:0>120}")).collect();
        cluster.call(CreateTenants { order: order(), names }).await.unwrap();
    };
    for batch in 0..3 {
        create(batch).await;
    }
    let first = cluster.call(ReadControlState { id: 7, offset: 0 }).await.unwrap();
    create(3).await;
    let mut bytes = first.bytes.to_vec();
    assert!(first.total_bytes > bytes.len() as u64 && bytes.len() <= 4 << 20);
    while (bytes.len() as u64) < first.total_bytes {
        let rest = ReadControlState { id: 7, offset: bytes.len() as u64 };
        bytes.extend(cluster.call(rest).await.unwrap().bytes);
    }
    assert_eq!(Backup::decode(&bytes).unwrap().0.tenants.len(), 15_001);
}
