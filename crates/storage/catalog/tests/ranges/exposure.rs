//! Deletes that are on their way while a key is revoked. The commits here name no job.

use std::time::Duration;

use keyfall_catalog::proven_outcomes;
use keyfall_key_client::FakeKeyService;
use keyfall_objects::{Clock, Query};
use keyfall_proto::catalog::Span;
use keyfall_proto::exposure::{ExposedPage, Exposure};
use keyfall_proto::settings::Settings;
use keyfall_proto::view::ClusterView;
use keyfall_types::{JobId, KeyVersion, NodeId, RangeId, Timestamp};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, GATEWAY, nodes};
use crate::majority::{ask_all, led_by_the_first, query_of};
use crate::traffic::{TENANT, all_versions, delete, newest, put};

fn exposure() -> Exposure {
    Exposure { job: JobId(1), through: KeyVersion(1), ..Exposure::default() }
}

fn revoked(cluster: &Cluster) -> ClusterView {
    let mut view = cluster.view().clone();
    view.tenants = FakeKeyService::view(&[], TENANT, 2).tenants;
    std::sync::Arc::make_mut(&mut view.tenants[&TENANT]).exposure = Some(exposure());
    view.revision = view.revision.next();
    view
}

/// Of each listed version, whether it is deleted.
async fn listed(cluster: &Cluster) -> Vec<bool> {
    let clock = Clock { now: Timestamp(0), retention_now: Timestamp(0), steady: None };
    let query = Query::Exposed((TENANT, exposure(), Span::of_tenant(TENANT).start, clock));
    let page = ExposedPage::try_from(cluster.catalog.read(query).await.unwrap().unwrap()).unwrap();
    page.versions.iter().map(|version| version.deleted).collect()
}

#[tokio::test(start_paused = true)]
async fn a_delete_that_was_held_up_past_the_fence_leaves_its_version_listed() {
    for leader_has_heard in [true, false] {
        let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
        let (stored, leader) = (put(&cluster.catalog, "key").await, cluster.a_leader().await);
        for node in nodes(1..=3) {
            if node != leader || leader_has_heard {
                cluster.handle(node).set_view(revoked(&cluster)).await.unwrap();
            } else {
                cluster.handle(node).set_lease(false);
            }
        }
        delete(&cluster.catalog, &stored).await;
        assert_eq!(listed(&cluster).await, [true]);
        cluster.stop().await;
    }
}

/// Lifecycle rules would have only wall clocks to tell the age of such a version.
#[tokio::test(start_paused = true)]
async fn no_version_is_committed_while_nobody_has_a_reading_of_the_steady_clock() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    put(&cluster.catalog, "first").await;
    let set_leases = |has_lease| {
        nodes(1..=3).into_iter().for_each(|node| cluster.handle(node).set_lease(has_lease));
        cluster.gateway.set_lease(has_lease);
    };
    set_leases(false);
    let mut second = std::pin::pin!(put(&cluster.catalog, "second"));
    assert!(timeout(Duration::from_secs(2), &mut second).await.is_err());
    set_leases(true);
    second.await;
    assert_eq!(all_versions(&cluster.catalog).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_fence_waits_for_the_deletes_that_its_node_has_proposed() {
    let cluster = Cluster::in_memory(3, 3, Settings::default()).await;
    let (stored, leader) = (put(&cluster.catalog, "key").await, cluster.a_leader().await);
    let delay = Duration::from_millis(40);
    nodes(1..=3).into_iter().for_each(|node| cluster.network.delay_one_way(node, leader, delay));
    let has_committed = std::cell::Cell::new(false);
    let deleting = async {
        delete(&cluster.catalog, &stored).await;
        has_committed.set(true);
    };
    let fencing = async {
        sleep(delay / 2).await;
        cluster.handle(leader).set_view(revoked(&cluster)).await.unwrap();
        sleep(delay / 8).await;
        assert!(has_committed.get(), "the fence was stored while the delete was under way");
    };
    tokio::join!(deleting, fencing);
    assert_eq!(all_versions(&cluster.catalog).await, []);
    cluster.stop().await;
}

#[tokio::test(start_paused = true)]
async fn no_read_after_a_fence_shows_a_version_whose_unlisted_delete_is_still_uncommitted() {
    for leader_has_heard in [true, false] {
        let lease = Duration::from_millis(200);
        let cluster = Cluster::in_memory(3, 3, Settings { lease, ..Settings::default() }).await;
        let (stored, leader) = (put(&cluster.catalog, "key").await, cluster.a_leader().await);
        sleep(Duration::from_secs(1)).await;
        // The followers still confirm reads, which they do from memory.
        let slow_disks = || cluster.memory_disks.iter().filter(|(node, _)| **node != leader);
        slow_disks().for_each(|(_, disk)| disk.hold_jobs());
        let revoke_and_read = async {
            sleep(lease / 10).await;
            if leader_has_heard {
                cluster.handle(leader).set_view(revoked(&cluster)).await.unwrap();
            } else {
                cluster.handle(leader).set_lease(false);
            }
            let release = async {
                sleep(lease).await;
                slow_disks().for_each(|(_, disk)| disk.release_jobs());
            };
            tokio::join!(all_versions(&cluster.catalog), release).0
        };
        let ((), seen) = tokio::join!(delete(&cluster.catalog, &stored), revoke_and_read);
        assert_eq!((seen, listed(&cluster).await), (vec![], vec![]), "{leader_has_heard}");
        cluster.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_13_followers_show_no_version_after_a_fence_that_their_leader_has_missed() {
    let (cluster, _) = led_by_the_first(5, 5).await;
    let (stored, leader) = (put(&cluster.catalog, "deleted").await, NodeId(1));
    for node in nodes(2..=5).into_iter().chain([GATEWAY]) {
        cluster.network.delay_one_way(leader, node, Duration::from_millis(200));
    }
    let revoke_and_read = async {
        sleep(Duration::from_millis(10)).await;
        cluster.handle(leader).set_lease(false);
        cluster.gateway.set_view(revoked(&cluster)).await.unwrap();
        cluster.catalog.read(query_of("deleted")).await.unwrap()
    };
    let ((), seen) = tokio::join!(delete(&cluster.catalog, &stored), revoke_and_read);
    assert!(!listed(&cluster).await.contains(&true), "not set up");
    assert!(seen.is_err(), "a version that is on no list was read after the fence");
}

#[tokio::test(start_paused = true)]
async fn rule_13_followers_answer_after_a_fence_only_in_the_term_of_a_leader_that_has_stored_it() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    let view = revoked(&cluster);
    cluster.gateway.set_view(view.clone()).await.unwrap();
    cluster.handle(NodeId(1)).set_view(view.clone()).await.unwrap();
    let version = newest(&cluster.catalog, "key").await;
    cluster.network.isolate(NodeId(1));
    let read = timeout(Duration::from_millis(20), newest(&cluster.catalog, "key")).await;
    assert_eq!(read, Ok(version));

    cluster.network.heal();
    cluster.lead_at(RangeId(1), NodeId(2)).await;
    let mut replies = ask_all(&reader, RangeId(1), "key", None).await;
    replies.retain(|reply| reply.vouch.replica.node != NodeId(2));
    assert!(proven_outcomes(&replies, &[None]).is_some());
    assert_eq!(proven_outcomes(&replies, &[Some(view.revision)]), None);
}
