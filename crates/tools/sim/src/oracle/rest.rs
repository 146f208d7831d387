//! What must come to hold once the faults have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::operator::ListNodes;
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_store::SegmentKey;
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep};

use super::keys::flaw_in_key_files;
use super::{Copies, keys_on_disk};
use crate::clients::{Clients, Fate};
use crate::cluster::Cluster;
use crate::{operator, pick};

const READ_EVERY: Duration = Duration::from_secs(30);
/// A symptom is judged over the last eight seconds, and its report takes a while to count.
const SYMPTOMS_OUTLAST_FAULTS_BY: Duration = Duration::from_secs(15);

/// Call it as the faults end. It returns once a lasting defect has begun.
pub async fn check_healed_nodes_stay_well(cluster: Arc<Cluster>) {
    let defects = || cluster.trace.counts().remove("defect");
    let before = defects();
    sleep(SYMPTOMS_OUTLAST_FAULTS_BY).await;
    let mut views = cluster.control.views.subscribe();
    let mut was_sick = limping_sick(&cluster.control.view());
    while views.changed().await.is_ok() && defects() == before {
        let sick = limping_sick(&cluster.control.view());
        assert!(sick.is_subset(&was_sick), "P6: {:?} turned sick once healed", &sick - &was_sick);
        was_sick = sick;
    }
}

fn limping_sick(view: &ClusterView) -> BTreeSet<NodeId> {
    let sick = view.conditions.iter().filter(|(_, it)| it.limp.is_some_and(|it| it.is_sickness));
    sick.map(|(id, _)| *id).collect()
}

/// Waits until every node serves, all work is done, everything reads back, and every copy is in its
/// place with no other left.
pub async fn come_to_rest(cluster: &Cluster, clients: &Clients, limit: Duration) {
    let deadline = Instant::now() + limit;
    let wait_while = async |work: Option<String>| {
        let Some(work) = work else { return false };
        assert!(Instant::now() < deadline, "P6: the cluster does not come to rest: {work}");
        sleep(Duration::from_secs(1)).await;
        true
    };
    while wait_while(unfinished_work(cluster)).await
        || wait_while(unsettled_node(cluster).await).await
    {}
    let flaw = || {
        unfinished_work(cluster)
            .or_else(|| flaw_in_key_files(cluster))
            .or_else(|| flaw_in_copies(cluster))
    };
    loop {
        let node = pick(cluster.gateways().iter().filter_map(|node| node.serving()));
        let read = clients.read_everything(&node.expect("every node serves")).await;
        read.expect("P1: a cluster at rest answers every read");
        let next_read = Instant::now() + READ_EVERY;
        while Instant::now() < next_read {
            if !wait_while(flaw()).await {
                return;
            }
        }
    }
}

fn unfinished_work(cluster: &Cluster) -> Option<String> {
    let state = cluster.state();
    let view = &state.view;
    for node in cluster.nodes().iter().filter(|node| !view.is_former_key_node(node.id)) {
        let is_member =
            view.nodes.get(&node.id).is_some_and(|n| n.membership == Membership::Member);
        if !is_member || !node.has_lease() || (!node.is_key_node() && node.serving().is_none()) {
            return Some(format!(
                "node {} is no serving member: {:?}",
                node.id,
                view.nodes.get(&node.id)
            ));
        }
        if node.storage().is_some_and(|storage| storage.store.has_unread_segments()) {
            return Some(format!("node {} has segments that it has not read", node.id));
        }
    }
    for (id, group) in &view.groups {
        let is_busy = group.moving.is_some() || !group.deputies.is_empty();
        if is_busy || group.members.iter().any(|member| !member.filled) {
            return Some(format!("group {id} is not at rest: {group:?}"));
        }
    }
    if let Some((tenant, job)) = state.jobs.get_min() {
        return Some(format!(
            "tenant {tenant} has a job: {:?}, {:?}",
            job.stage,
            state.destruction_gaps(*tenant)
        ));
    }
    state
        .evidence
        .uncertified()
        .get_min()
        .map(|serial| format!("destruction {serial} has no certificate"))
}

async fn unsettled_node(cluster: &Cluster) -> Option<String> {
    match operator::ask(cluster, ListNodes).await {
        Ok(nodes) => {
            let unsettled = nodes.into_iter().find(|node| !node.has_left() && !node.settled)?;
            Some(format!("{} is not settled: {:?}", unsettled.name, unsettled.blockers))
        }
        Err(error) => Some(error.to_string()),
    }
}

/// Every member has every live chunk, no garbage, and nothing under a key that is revoked or gone.
fn flaw_in_copies(cluster: &Cluster) -> Option<String> {
    let (view, copies) = (cluster.control.view(), Copies::of(cluster));
    let mut indexed = BTreeMap::<_, BTreeSet<_>>::new();
    for node in cluster.storage_nodes() {
        for SegmentKey { tenant, version } in keys_on_disk(&node) {
            if view.tenants[&tenant].is_fenced(version) {
                return Some(format!("node {} has tenant {tenant}'s version {version}", node.id));
            }
        }
        let store = node.storage()?.store;
        for entry in store.groups().into_iter().flat_map(|group| store.all_entries(group)) {
            indexed.entry(entry.chunk).or_default().insert(node.id);
        }
    }
    for (piece, fate) in
        cluster.history.lock().pieces_as_last_read().filter(|(_, fate)| *fate != Fate::Garbage)
    {
        let chunks = copies.chunks_of(piece);
        let Some(chunk) = chunks.iter().find(|chunk| indexed.contains_key(&chunk.id)) else {
            if fate == Fate::Live {
                return Some(format!("P1: no store has {piece:?}, which was in {chunks:?}"));
            }
            continue;
        };
        let holders = indexed.get_mut(&chunk.id).expect("it was found there");
        for id in view.group_of(chunk).unwrap().nodes() {
            let is_confirmed =
                cluster.node(id).storage()?.store.confirm(&[*chunk], false) == [true];
            if !is_confirmed || !copies.is_kept(cluster, id, chunk) {
                return Some(format!("node {id} lacks {chunk:?}"));
            }
            holders.remove(&id);
        }
    }
    // What a range releases while its leader's clock is ahead stays until that time.
    let is_due = !cluster.a_clock_was_ahead.load(std::sync::atomic::Ordering::Relaxed);
    let (chunk, nodes) = indexed.into_iter().find(|(_, nodes)| is_due && !nodes.is_empty())?;
    let origin = copies.piece_in(chunk).and_then(|piece| cluster.history.lock().describe(piece));
    Some(format!("{nodes:?} keep the garbage {chunk} of {origin:?}"))
}
