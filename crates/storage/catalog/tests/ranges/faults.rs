use std::io::ErrorKind;
use std::time::Duration;

use futures::FutureExt;
use keyfall_catalog::{CatalogError, Warrant};
use keyfall_objects::{Command, Commit, ObjectChange, Query, Wanted};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::{AccessKey, ClusterView, Deletion, Rights, Tenant};
use keyfall_types::{ChunkId, KeyVersion, NodeId};
use tokio::time::sleep;

use crate::cluster::{CONTROL, Cluster, GATEWAY, eventually, nodes};
use crate::traffic::{Traffic, all_versions, bucket, newest, put, put_command, put_many};

const PAUSE: Duration = Duration::from_millis(20);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_see_no_error_when_leaders_die_or_freeze() {
    let mut cluster = Cluster::start(5, 5, Settings::default()).await;
    let traffic = Traffic::start(&cluster.catalog, PAUSE);
    for _ in 0..2 {
        let leader = cluster.a_leader().await;
        cluster.kill(leader).await;
        cluster.a_leader().await;
        cluster.start_node(leader).await.unwrap();
        sleep(Duration::from_millis(500)).await;

        let leader = cluster.a_leader().await;
        cluster.network.isolate(leader);
        let replaced = || cluster.leaders().iter().any(|(_, node)| *node != leader);
        eventually("a new leader", replaced).await;
        cluster.network.heal();
        sleep(Duration::from_millis(500)).await;
    }
    traffic.finish().await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_9_commits_apply_once_through_lost_replies_and_splits() {
    let settings = Settings { range_split_bytes: 20_000, ..Settings::default() };
    let cluster = Cluster::start(3, 3, settings).await;
    let traffic = Traffic::start(&cluster.catalog, PAUSE);
    // Slower than a client's patience, so commits are sent again while they are under way.
    cluster.network.set_delay(Duration::ZERO, Duration::from_millis(30));
    while cluster.leaders().len() < 4 && traffic.is_running() {
        cluster.network.cut_one_way(cluster.a_leader().await, GATEWAY);
        sleep(Duration::from_millis(200)).await;
        cluster.network.heal();
        sleep(Duration::from_millis(800)).await;
    }
    traffic.finish().await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn split_ranges_outlast_a_restart_and_are_found_without_control() {
    let settings = Settings { range_split_bytes: 30_000, ..Settings::default() };
    let mut cluster = Cluster::start(3, 3, settings).await;
    let stored = put_many(&cluster.catalog, 1000).await;
    eventually("splits", || cluster.leaders().len() >= 6).await;
    for node in nodes(1..=3) {
        cluster.kill(node).await;
    }
    cluster.network.crash(CONTROL);
    for node in nodes(1..=3) {
        cluster.start_node(node).await.unwrap();
    }
    cluster.restart_gateway();
    assert_eq!(newest(&cluster.catalog, "many-000999").await, stored[999].version);
    assert_eq!(all_versions(&cluster.catalog).await.len(), 1000);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rule_11_a_database_that_lost_synced_writes_is_replaced_from_peers() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    let stored = put_many(&cluster.catalog, 200).await;
    let victim = NodeId(2);
    cluster.kill(victim).await;
    // Without its manifest, the store opens as an empty one.
    std::fs::remove_file(cluster.data_dir(victim).join("catalog/1/sealed-rows/manifest")).unwrap();
    assert_eq!(cluster.start_node(victim).await.unwrap_err().kind(), ErrorKind::Interrupted);

    cluster.change_view(|view| view.nodes[&victim].incarnation.0 += 1);
    cluster.start_node(victim).await.unwrap();
    let voting = || cluster.ranges_on(victim).iter().any(|range| range.generation > 1);
    eventually("a new voter", voting).await;
    cluster.until_recovered(&[victim]).await;
    eventually("the old one's removal", || {
        !cluster.data_dir(victim).join("catalog/1").try_exists().unwrap()
    })
    .await;
    // With another node gone, nothing commits without it.
    cluster.kill(NodeId(1)).await;
    put(&cluster.catalog, "after").await;
    assert_eq!(newest(&cluster.catalog, "many-000199").await, stored[199].version);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_is_cut_off_from_the_leader_goes_through_followers() {
    let cluster = Cluster::start(3, 3, Settings::default()).await;
    cluster.network.cut(GATEWAY, cluster.a_leader().await);
    let stored = put_many(&cluster.catalog, 100).await;
    assert_eq!(newest(&cluster.catalog, "many-000099").await, stored[99].version);
    assert_eq!(all_versions(&cluster.catalog).await.len(), 100);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_mark_stops_one_start_and_not_the_next() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    let victim = NodeId(2);
    cluster.kill(victim).await;
    std::fs::write(cluster.data_dir(victim).join("catalog.mark"), "damaged").unwrap();
    // Beside a sound store the mark would cost nothing.
    std::fs::remove_file(cluster.data_dir(victim).join("catalog/1/sealed-rows/manifest")).unwrap();
    assert_eq!(cluster.start_node(victim).await.unwrap_err().kind(), ErrorKind::Interrupted);
    cluster.change_view(|view| view.nodes[&victim].incarnation.0 += 1);
    cluster.start_node(victim).await.unwrap();
    eventually("a new replica", || !cluster.ranges_on(victim).is_empty()).await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_incarnations_catalog_stays_while_a_range_has_no_majority_without_it() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    let stored = put_many(&cluster.catalog, 20).await;
    let victims = nodes(2..=3);
    for step in [1, -1] {
        for victim in &victims {
            cluster.kill(*victim).await;
        }
        for victim in &victims {
            cluster.change_view(|view| {
                let number = &mut view.nodes[victim].incarnation.0;
                *number = number.saturating_add_signed(step);
            });
            cluster.start_node(*victim).await.unwrap();
        }
        sleep(Duration::from_secs(2)).await;
    }
    assert_eq!(newest(&cluster.catalog, "many-000019").await, stored[19].version);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_that_the_first_start_left_half_made_is_made_again() {
    let mut cluster = Cluster::start(4, 3, Settings::default()).await;
    let (node, dir) = (NodeId(4), cluster.data_dir(NodeId(4)));
    cluster.kill(node).await;
    std::fs::remove_dir_all(&dir).unwrap();
    std::fs::create_dir_all(dir.join("catalog/1/sealed-rows")).unwrap();
    std::fs::write(dir.join("catalog/1/sealed-rows/0.run"), "").unwrap();
    cluster.start_node(node).await.unwrap();
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn clear_rows_that_could_not_be_sealed_are_damage_and_not_an_empty_catalog() {
    let mut cluster = Cluster::in_memory(4, 3, Settings::default()).await;
    let (node, disk) = (NodeId(4), keyfall_disk::MemoryDisk::new(1 << 30));
    cluster.kill(node).await;
    let folder = ["catalog", "1", "rows"].into_iter();
    folder.fold(
        std::sync::Arc::new(disk.clone()) as _,
        |at: std::sync::Arc<dyn keyfall_disk::Disk>, name| at.folder(name).unwrap(),
    );
    cluster.memory_disks.insert(node, disk);
    assert_eq!(cluster.start_node(node).await.unwrap_err().kind(), ErrorKind::Interrupted);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_finishes_the_removal_of_an_earlier_catalog() {
    let mut cluster = Cluster::start(3, 3, Settings::default()).await;
    let (node, left) = (NodeId(2), cluster.data_dir(NodeId(2)).join("catalog/7.removing"));
    cluster.kill(node).await;
    std::fs::create_dir_all(left.join("rows")).unwrap();
    cluster.start_node(node).await.unwrap();
    assert!(!left.try_exists().unwrap());
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_answer_was_lost_is_not_refused_once_its_access_key_is_revoked() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let (catalog, rights) =
        (cluster.catalog.clone(), Rights { write: true, release_locks: false, terms: None });
    let key =
        AccessKey { tenant: bucket().tenant, rights, salt: [0; 16], credential_version: None };
    cluster.change_view(|view| _ = view.access_keys.insert("id".into(), key));
    put(&catalog, "first").await;
    nodes(1..=3).into_iter().for_each(|node| cluster.network.cut_one_way(node, GATEWAY));
    let revoke = async {
        sleep(Duration::from_millis(500)).await;
        cluster.change_view(|view| view.access_keys.clear());
        sleep(Duration::from_secs(3)).await;
        cluster.network.heal();
    };
    let ticket = catalog.begin_write();
    let command = put_command("key", ticket.id(), ChunkId::random());
    let write = catalog.write_under(Some(Warrant::AccessKey("id".into())), command);
    let (answer, ()) = tokio::join!(write, revoke);
    assert_eq!(all_versions(&catalog).await.len(), 2);
    assert!(matches!(answer, Ok(Ok(_)) | Err(CatalogError::Unavailable(_))), "{answer:?}");
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_held_up_delete_of_a_cancelled_deletion_does_not_apply_during_the_next() {
    let mut cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let (catalog, id) = (cluster.catalog.clone(), bucket().tenant);
    let begin = |order| {
        let (deletion, deletion_order) = (Some(Deletion::Emptying), Some(order));
        let tenant =
            Tenant { active: KeyVersion(1), deletion, deletion_order, ..Tenant::default() };
        move |view: &mut ClusterView| _ = view.tenants.insert(id, tenant.into())
    };
    put(&catalog, "key").await;
    let version = Some(newest(&catalog, "key").await);
    let delete = |order| {
        let change =
            ObjectChange::Delete { version, bypass_governance: false, commit: Commit::default() };
        let command = Command::Object(bucket().object("key"), change);
        catalog.write_under(Some(Warrant::Deletion(id, Some(order))), command)
    };
    cluster.change_view(begin(1));
    nodes(1..=3).into_iter().for_each(|node| cluster.network.cut_one_way(GATEWAY, node));
    let begin_again = async {
        sleep(Duration::from_millis(500)).await;
        cluster.change_view(begin(2));
        cluster.network.heal();
    };
    let (answer, ()) = tokio::join!(delete(1), begin_again);
    assert!(answer.is_err(), "{answer:?}");
    assert_eq!(all_versions(&catalog).await.len(), 1);
    delete(2).await.unwrap().unwrap();
    assert_eq!(all_versions(&catalog).await, []);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn a_range_that_has_stopped_answering_refuses_at_once_until_it_is_back() {
    let cluster = Cluster::in_memory(5, 5, Settings::default()).await;
    let (catalog, name) = (&cluster.catalog, bucket().object("key"));
    put(catalog, "key").await;
    let query = Query::Version { name: name.clone(), version: None, bytes: Wanted::Nothing };
    let refusals = || {
        let read = catalog.read(query.clone()).now_or_never().is_some_and(|it| it.is_err());
        [read, catalog.check_writable(&name.position()).is_err()]
    };
    nodes(1..=5).into_iter().for_each(|node| cluster.network.isolate(node));
    tokio::join!(put(catalog, "key"), newest(catalog, "key"), async {
        sleep(Duration::from_secs(4)).await;
        assert_eq!(refusals(), [false; 2], "a failover is waited out");
        sleep(Duration::from_millis(1100)).await;
        assert_eq!(refusals(), [true; 2]);
        cluster.network.heal();
    });
    assert_eq!(refusals(), [false; 2]);
}
