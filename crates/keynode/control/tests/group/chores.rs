//! What the leader does unasked, and handing out its state and its view.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_control::state::Backup;
use keyfall_disk::Format;
use keyfall_proto::audit::ChainHead;
use keyfall_proto::operator::*;
use keyfall_proto::quota::Quota;
use keyfall_types::{KeyVersion, NodeId, TenantId};
use tokio::time::sleep;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_dry_run_waits_for_a_count_that_takes_a_minute() {
    let cluster = Cluster::new().await;
    let scan = |goes_on| {
        STORAGE
            .iter()
            .for_each(|id| cluster.nodes[id].is_scanning.store(goes_on, Ordering::Relaxed));
    };
    scan(true);
    let (member, minute) = (cluster.member(1).await, Duration::from_mins(1));
    let asking =
        member.call_control_for(DryRun { tenant: "acme".into(), reader: None }, 2 * minute);
    let (report, ()) = tokio::join!(asking, async {
        sleep(minute).await;
        scan(false);
    });
    assert!(report.unwrap().counted_all);
}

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
async fn a_backup_reads_one_state_in_pieces_while_it_changes() {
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
    assert_eq!(Backup::decode(&bytes).unwrap().0.keys.tenants().len(), 15_001);
}

fn archive(place: String, chains: impl Iterator<Item = String>) -> ArchiveAudit {
    let head = |chain| ChainHead { chain, entries: 1, hash: String::new() };
    ArchiveAudit { order: order(), place, heads: chains.map(head).collect() }
}

/// Long names of chains stand for 165,000 tenants.
#[tokio::test(start_paused = true)]
async fn nodes_start_and_catch_up_with_a_view_of_over_32_mib() {
    let mut cluster = Cluster::new().await;
    cluster.network.isolate(keyfall_types::NodeId(12));
    for number in 0..6 {
        let chain = number.to_string().repeat(3 << 20);
        cluster.call(archive("there".into(), [chain].into_iter())).await.unwrap();
    }
    cluster.network.heal();
    cluster.crash(11).await;
    cluster.start(11);
    cluster.settle().await;
    for id in [11, 12] {
        eventually(async || cluster.member(id).await.view().archived_chains.len() == 6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_archive_with_an_enormous_place_is_refused() {
    let cluster = Cluster::new().await;
    let order = archive("x".repeat(1 << 20), (0..40).map(|number| number.to_string()));
    assert!(cluster.call(order).await.unwrap_err().to_string().contains("4096 bytes"));
}

#[tokio::test(start_paused = true)]
async fn disk_reports_that_list_many_versions_end_no_lease() {
    let cluster = Cluster::new().await;
    let member = cluster.member(11).await;
    for tenant in 100..1100 {
        let versions = (20_000..21_500).map(KeyVersion).collect();
        member.report_clean(TenantId(tenant), versions, Default::default());
    }
    for _ in 0..30 {
        sleep(LEASE / 10).await;
        assert!(member.has_lease());
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_that_does_not_end_holds_up_no_other_quota() {
    let mut cluster = Cluster::new().await;
    // With these gone, no count is answered.
    for id in STORAGE {
        cluster.crash(id).await;
    }
    let names: Vec<_> = (0..10).map(|number| format!("tenant-{number}")).collect();
    cluster.call(CreateTenants { order: order(), names: names.clone() }).await.unwrap();
    for tenant in names {
        let quota = Quota { bytes: Some(1), objects: None, ..Quota::default() };
        let change = Administration::SetQuota { tenant, quota };
        cluster.call(Administer { order: order(), change }).await.unwrap();
        sleep(Duration::from_millis(200)).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.member(1).await.view().surveys.len(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_leader_without_a_lease_hands_over_unless_no_voter_has_one() {
    for is_alone in [true, false] {
        let cluster = Cluster::new().await;
        let leader = cluster.leader().await;
        for id in KEY_NODES.into_iter().filter(|id| *id == leader || !is_alone) {
            cluster.member(id).await.halt();
        }
        // No probe is answered, or the leader would stand out and hand over as one that limps.
        cluster
            .network
            .watch(|message| Duration::from_hours((message.method == "member.probe").into()));
        sleep(LEASE * 3).await;
        for _ in 0..20 {
            let status = cluster.nodes[&leader].net.call(NodeId(leader), GetClusterStatus, LEASE);
            let leads = status.await.unwrap().is_ok_and(|it| it.leader == format!("node-{leader}"));
            assert_eq!(leads, !is_alone);
            sleep(Duration::from_secs(1)).await;
        }
    }
}
