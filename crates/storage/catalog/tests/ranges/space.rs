//! Disks that fill up.

use std::time::Duration;

use keyfall_catalog::CatalogError;
use keyfall_disk::{Access, Disk};
use keyfall_objects::{Command, Commit, ObjectChange};
use keyfall_proto::settings::Settings;
use keyfall_types::{ChunkId, NodeId};
use tokio::time::sleep;

use crate::cluster::{Cluster, DISK_BYTES, GATEWAY, eventually, nodes};
use crate::traffic::{
    all_versions, bucket, delete, newest, put, put_command, put_many, put_padded,
};

const HEADROOM_BYTES: u64 = DISK_BYTES / 16;

async fn leave_free(cluster: &Cluster, node: NodeId, bytes: u64) {
    let disk = &cluster.memory_disks[&node];
    disk.remove("filler").unwrap();
    let filler = disk.space().unwrap().free_bytes.saturating_sub(bytes);
    disk.create("filler", Access::Cached).unwrap().allocate(filler).unwrap();
    sleep(Duration::from_secs(3)).await;
}

#[tokio::test(start_paused = true)]
async fn a17_full_disks_stop_new_objects_and_neither_reads_nor_deletes() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let catalog = &cluster.catalog;
    let (kept, doomed) = (put(catalog, "kept").await, put(catalog, "doomed").await);
    for node in nodes(1..=3) {
        leave_free(&cluster, node, HEADROOM_BYTES).await;
    }
    let long_name = "x".repeat(1000);
    let mut accepted = 0;
    let refusal = loop {
        let (ticket, key) = (catalog.begin_write(), format!("{accepted}{long_name}"));
        match catalog.write(put_command(&key, ticket.id(), ChunkId::random())).await {
            Ok(_) => accepted += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal, CatalogError::Full, "after {accepted} objects");
    assert!(accepted > 100);
    let commit = Commit { nonce: 1, ..Commit::default() };
    let marker = ObjectChange::Delete { version: None, bypass_governance: false, commit };
    let marker = Command::Object(bucket().object("doomed"), marker);
    catalog.write(marker.clone()).await.unwrap().unwrap();

    for node in nodes(1..=3) {
        leave_free(&cluster, node, HEADROOM_BYTES / 4).await;
    }
    assert_eq!(catalog.write(marker).await, Err(CatalogError::Full));
    delete(catalog, &doomed).await;
    assert_eq!(newest(catalog, "kept").await, kept.version);

    for node in nodes(1..=2) {
        leave_free(&cluster, node, DISK_BYTES).await;
    }
    put(catalog, "again").await;
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a17_a_voter_that_is_full_alone_falls_behind_and_later_catches_up() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let full = cluster.a_leader().await;
    leave_free(&cluster, full, 100_000).await;
    put_many(&cluster.catalog, 2000).await;
    assert!(cluster.memory_disks[&full].space().unwrap().free_bytes > 50_000);

    leave_free(&cluster, full, DISK_BYTES).await;
    cluster.kill(nodes(1..=3).into_iter().find(|node| *node != full).unwrap()).await;
    put(&cluster.catalog, "after").await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2001);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_answer_was_lost_is_not_refused_once_the_disks_are_full() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let catalog = &cluster.catalog;
    put(catalog, "first").await;
    nodes(1..=3).into_iter().for_each(|node| cluster.network.cut_one_way(node, GATEWAY));
    let ticket = catalog.begin_write();
    let fill = async {
        sleep(Duration::from_millis(500)).await;
        let filling = |node| leave_free(&cluster, node, HEADROOM_BYTES / 8 * 5);
        futures::future::join_all(nodes(1..=3).into_iter().map(filling)).await;
        cluster.network.heal();
    };
    let (answer, ()) =
        tokio::join!(catalog.write(put_command("key", ticket.id(), ChunkId::random())), fill);
    assert_eq!(all_versions(catalog).await.len(), 2);
    assert!(matches!(answer, Ok(Ok(_)) | Err(CatalogError::Unavailable(_))), "{answer:?}");
    let other = catalog.write(put_command("other", ticket.id(), ChunkId::random())).await;
    assert_eq!(other, Err(CatalogError::Full));
    cluster.stop().await;
}

fn run_bytes(cluster: &Cluster, node: NodeId) -> usize {
    let files = cluster.memory_disks[&node].shared_files().into_iter();
    files.filter(|(name, _)| name.ends_with(".run")).map(|(_, bytes)| bytes.len()).sum()
}

#[tokio::test(start_paused = true)]
async fn deletes_shrink_a_catalog_on_full_disks_even_on_a_voter_that_gets_none() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let mut stored = Vec::new();
    for number in 0..100 {
        let bytes = HEADROOM_BYTES as usize / 100;
        stored.push(put_padded(&cluster.catalog, &number.to_string(), bytes).await.unwrap());
    }
    sleep(Duration::from_secs(5)).await;
    cluster.is_sealed = true;
    for node in nodes(1..=3) {
        cluster.kill(node).await;
        cluster.open_node(node, true).await.unwrap();
        sleep(Duration::from_secs(3)).await;
    }
    let before = run_bytes(&cluster, NodeId(3));
    assert!(before as u64 > HEADROOM_BYTES / 2);
    for (node, eighths) in nodes(1..=3).into_iter().zip([6, 6, 3]) {
        leave_free(&cluster, node, HEADROOM_BYTES / 8 * eighths).await;
    }
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3));

    for object in &stored[1..] {
        delete(&cluster.catalog, object).await;
    }
    for node in nodes(1..=3) {
        eventually("a smaller catalog", || run_bytes(&cluster, node) < before / 4).await;
    }
    let is_whole = || cluster.leaders().iter().all(|(range, _)| range.voters.len() == 3);
    eventually("three voters", is_whole).await;
    cluster.kill(NodeId(1)).await;
    put(&cluster.catalog, "after").await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2);
    cluster.stop().await;
}
