//! Single links that are cut or slow.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::operator::{CreateTenants, ListNodes};
use keyfall_proto::standing::Work;
use keyfall_types::{NodeId, Revision};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::{Cluster, STORAGE, eventually, order};

#[tokio::test(start_paused = true)]
async fn storage_nodes_that_cannot_reach_the_leader_start_and_report_through_other_voters() {
    let mut cluster = Cluster::new().await;
    let leader = cluster.leader().await;
    // No probe of any voter is answered, or the leader would stand out and hand over.
    cluster.network.watch(|message| {
        let is_lost = message.method == "member.probe" && !STORAGE.contains(&message.to.0);
        Duration::from_hours(is_lost.into())
    });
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
async fn a_node_that_reaches_only_the_key_nodes_says_so_and_its_partners_do_not() {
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

#[tokio::test(start_paused = true)]
async fn a_view_that_takes_long_to_send_arrives_and_no_voter_sends_it_twice() {
    let cluster = Cluster::new().await;
    let member = cluster.member(11).await;
    let tenants = member.view().tenants.len();
    tokio::time::sleep(Duration::from_secs(2)).await;
    // For each voter: when its link to node 11 is free again, and node 11's revision at each view
    // that it has sent. An order of control's own may come first, and rightly gets its own view.
    let links = Arc::new(Mutex::new(BTreeMap::<NodeId, (Instant, Vec<Revision>)>::new()));
    let (watched, receiver) = (links.clone(), member.clone());
    cluster.network.watch(move |message| {
        let is_queued = ["control.watch", "control.voters"].contains(&message.method);
        let has_come = receiver.view().tenants.len() > tenants;
        if !(message.is_reply && message.to == NodeId(11) && is_queued) || has_come {
            return Duration::ZERO;
        }
        let (mut links, now) = (watched.lock(), Instant::now());
        let (free_at, views) = links.entry(message.from).or_insert((now, Vec::new()));
        if message.method == "control.watch" {
            *free_at = now.max(*free_at) + Duration::from_secs(20);
            views.push(receiver.view().revision);
        }
        free_at.saturating_duration_since(now)
    });
    cluster.call(CreateTenants { order: order(), names: vec!["more".into()] }).await.unwrap();
    eventually(async || member.view().tenants.len() > tenants).await;
    let links = links.lock();
    let sent_each_once = |views: &[Revision]| !views.is_empty() && views.is_sorted_by(|a, b| a < b);
    assert!(links.values().all(|(_, views)| sent_each_once(views)), "{links:?}");
}
