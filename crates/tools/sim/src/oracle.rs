//! What the disks must hold. It reads their files itself, and takes no node's word.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keyfall_crypto::digest;
use keyfall_disk::{Access, Disk};
use keyfall_key_client::FakeKeyService;
use keyfall_proto::catalog::Span;
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::view::{COPIES, ClusterView, KeyState, MAJORITY, Membership, changes};
use keyfall_store::format::record::Head;
use keyfall_store::format::scan::for_each_record;
use keyfall_store::{
    Phase, SegmentInfo, SegmentKey, SegmentName, Store, all_records, dropped_records,
};
use keyfall_types::{ChunkId, Digest, KeyVersion, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::cluster::{Cluster, LONGEST_STALL, Node, Storage};

/// A write that was admitted just before a lease ended may wait behind one stalled job, and stall too.
const LAST_WRITE_LANDS_WITHIN: Duration = LONGEST_STALL.saturating_mul(3);

/// For each revoked key: when its revocation returned, and who had acknowledged it by then.
#[derive(Default)]
pub struct Fences(Mutex<BTreeMap<SegmentKey, (Instant, Vec<NodeId>)>>);

impl Fences {
    pub fn revocation_returned(&self, key: SegmentKey, acknowledged: &[NodeId]) {
        self.0.lock().entry(key).or_insert_with(|| (Instant::now(), acknowledged.to_vec()));
    }

    pub fn covers(&self, key: SegmentKey) -> bool {
        self.0.lock().contains_key(&key)
    }

    /// P3. A fence seals its segments, so any later record needs a new one. A node that is cut off
    /// may still compact what it has.
    pub fn check_new_segment(&self, node: NodeId, segment: SegmentName, is_rewrite: bool) {
        if let Some((returned, acknowledged)) = self.0.lock().get(&segment.key) {
            let may_be_unaware = is_rewrite || returned.elapsed() < LAST_WRITE_LANDS_WITHIN;
            assert!(
                may_be_unaware && !acknowledged.contains(&node),
                "P3: node {node} began {segment:?} after its key's revocation had returned"
            );
        }
    }
}

fn opens(record: &Record) -> bool {
    let (header, SegmentKey { tenant, version }) = (&record.header, SegmentKey::of(&record.header));
    let key =
        FakeKeyService::tenant_key(tenant, version).unwrap(header.chunk.id, &header.wrapped_key);
    let content = key.ok().and_then(|key| keyfall_crypto::open(&key, record).ok());
    content.is_some_and(|content| digest(&content) == header.chunk.digest)
}

/// The copies that would outlast a power cut now, and open under a key that is not destroyed.
pub fn good_copies(node: &Node, view: &ClusterView) -> BTreeSet<(ChunkId, Digest)> {
    let files = node.drive.lock().files.image().power_loss(rand::random());
    let mut records = all_records(&files).expect("an image has no faults");
    records.retain(|record| {
        let SegmentKey { tenant, version } = SegmentKey::of(&record.header);
        view.tenants[&tenant].key_state(version) != Some(KeyState::Destroyed) && opens(record)
    });
    records.iter().map(|record| (record.header.chunk.id, record.header.chunk.digest)).collect()
}

/// The keys of the node's segments, with those that a power cut might bring back.
pub fn keys_on_disk(node: &Node) -> BTreeSet<SegmentKey> {
    let files = &node.drive.lock().files;
    let images = [files.image(), files.image().power_loss(rand::random())];
    let names = images.into_iter().flat_map(|image| image.list().expect("an image has no faults"));
    names.filter_map(|name| SegmentName::parse(&name)).map(|segment| segment.key).collect()
}

/// However orders race, no key version goes back to an earlier state or skips its revocation.
pub fn check_key_states(old: &ClusterView, new: &ClusterView) {
    for (id, tenant) in &old.tenants {
        for version in (1..=tenant.active.0).map(KeyVersion) {
            let (was, is) = (tenant.key_state(version), new.tenants[id].key_state(version));
            let is_step =
                was <= is && (is != Some(KeyState::Destroyed) || tenant.is_fenced(version));
            assert!(is_step, "tenant {id}'s version {version} went from {was:?} to {is:?}");
        }
    }
}

/// A read or sync that fails at a start keeps its segment out of the index, until repair has read it.
/// A copy in it counts if it was not dropped, opens, and outlasts each of many power cuts.
fn is_in_unread_segment(node: &Node, store: &Store, view: &ClusterView, chunk: &ChunkRef) -> bool {
    const POWER_CUTS: u64 = 32;
    let image = || node.drive.lock().files.image();
    let holds = |files: &dyn Disk, name: SegmentName| {
        let dropped = dropped_records(&image()).expect("an image has no faults");
        let Ok(file) = files.open(&name.file_name(), Access::Direct) else { return false };
        let mut is_there = false;
        let scanned = for_each_record(&*file, name.id, |place, Head { header, .. }, body| {
            let body = body.filter(|_| header.chunk == *chunk && !dropped.contains(&place));
            is_there |= body
                .is_some_and(|body| opens(&Record { header, ciphertext: body.to_vec().into() }));
        });
        scanned.is_ok() && is_there
    };
    let segments = view.tenants.keys().flat_map(|tenant| store.segments_of(*tenant));
    segments.filter(|segment| segment.phase == Phase::Unread).any(|SegmentInfo { name, .. }| {
        view.key_state(name.key.tenant, name.key.version) != Some(KeyState::Destroyed)
            && (0..POWER_CUTS).all(|cut| holds(&image().power_loss(cut), name))
    })
}

/// P1 and rule 10: an acknowledged chunk is on a majority of its group's present members. This asks
/// the running stores, since it is checked after every write and every move.
pub fn check_majority(cluster: &Cluster, chunk: &ChunkRef) {
    let failing_reader = cluster.failing_reader.get();
    let is_doubted = failing_reader.is_some() && cluster.doubted.lock().contains(&chunk.group);
    if is_doubted || cluster.rotted.lock().contains(&chunk.id) {
        return;
    }
    let view = cluster.control.view();
    let group = &view.groups[&chunk.group];
    let lacks = |node: &NodeId| {
        cluster.node(*node).storage().is_some_and(|Storage { store, .. }| {
            // A failing reader's files are sound, though it marks what it cannot read as damaged.
            let is_indexed = store
                .entry(chunk.group, chunk.id)
                .is_some_and(|entry| !entry.is_damaged() || failing_reader == Some(node));
            !is_indexed && !is_in_unread_segment(&cluster.node(*node), &store, &view, chunk)
        })
    };
    let lacking: Vec<_> = group.witnesses().filter(lacks).collect();
    assert!(lacking.len() <= COPIES - MAJORITY, "P1: {lacking:?} lack {chunk:?} of {group:?}");
}

/// After a move or a refill.
pub fn check_changed_groups(cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
    let has_other_members =
        |id| old.groups.get(&id).is_some_and(|was| was.members != new.groups[&id].members);
    if changes(&old.groups, &new.groups).any(|(id, _)| has_other_members(*id)) {
        let live = cluster.ranges.live_chunks(&Span::everything());
        let moved = live.iter().filter(|(_, chunk)| has_other_members(chunk.group));
        moved.for_each(|(_, chunk)| check_majority(cluster, chunk));
    }
}

/// P4, at the moment when control destroys `versions`.
pub fn check_destruction(cluster: &Cluster, tenant: TenantId, versions: &[KeyVersion]) {
    cluster.trace.note("destroyed", (tenant, versions));
    let view = cluster.control.view();
    let mut copies = BTreeMap::new();
    for node in cluster.storage_nodes() {
        let is_member =
            view.nodes.get(&node.id).is_some_and(|n| n.membership != Membership::Evicted);
        if is_member && !node.hides_a_loss(&view) {
            let mut left = keys_on_disk(&node);
            left.retain(|key| key.tenant == tenant && versions.contains(&key.version));
            assert!(left.is_empty(), "P4: node {} still has segments under {left:?}", node.id);
        }
        copies.insert(node.id, good_copies(&node, &view));
    }
    for (owner, ChunkRef { id, group, digest, .. }) in
        cluster.ranges.live_chunks(&Span::of_tenant(tenant))
    {
        let group = &view.groups[&group];
        let good = group.nodes().filter(|node| copies[node].contains(&(id, digest))).count();
        // A fault may take one copy after the survey has counted it.
        let may_have_lost_one = cluster.rotted.lock().contains(&id)
            || group.members.iter().any(|m| !m.filled || cluster.node(m.node).hides_a_loss(&view));
        assert!(
            good + usize::from(may_have_lost_one) >= MAJORITY,
            "P4: {good} good copies of chunk {id} of {owner:?} in {group:?}"
        );
    }
}

/// What is still to be done once the faults have ended, if anything.
pub fn unfinished_work(cluster: &Cluster) -> Option<String> {
    let state = cluster.state();
    let view = &state.view;
    let mut stores = BTreeMap::new();
    for node in cluster.storage_nodes() {
        let is_member =
            view.nodes.get(&node.id).is_some_and(|n| n.membership == Membership::Member);
        match node.serving().filter(|_| is_member && !node.hides_a_loss(view)) {
            Some(storage) => stores.insert(node.id, storage.store),
            None => {
                return Some(format!(
                    "node {} is no serving member: {:?}",
                    node.id,
                    state.nodes.get(&node.id)
                ));
            }
        };
    }
    if let Some((node, _)) = stores.iter().find(|(_, store)| store.has_unread_segments()) {
        return Some(format!("node {node} has segments that it has not read"));
    }
    for (id, group) in &view.groups {
        if group.moving.is_some() || group.members.iter().any(|member| !member.filled) {
            return Some(format!("group {id} is not at rest: {group:?}"));
        }
    }
    if let Some((tenant, job)) = state.jobs.get_min() {
        return Some(format!("tenant {tenant} has {job:?}, {:?}", state.destruction_gaps(*tenant)));
    }
    let mut wanted = BTreeSet::new();
    for (_, chunk) in cluster.ranges.live_chunks(&Span::everything()) {
        for node in view.groups[&chunk.group].nodes() {
            if stores[&node].confirm(&[chunk], false) != [true] {
                return Some(format!("node {node} lacks {chunk:?}"));
            }
            wanted.insert((node, chunk.id));
        }
    }
    stores.iter().find_map(|(node, store)| {
        let entries = store.groups().into_iter().flat_map(|group| store.all_entries(group));
        let mut all = entries.map(|entry| entry.chunk);
        let garbage = all.find(|chunk| !wanted.contains(&(*node, *chunk)))?;
        Some(format!("node {node} keeps chunk {garbage}, which it should not have"))
    })
}

/// At rest, every member's files have every live chunk, and nothing under a destroyed key.
pub fn flaw_on_disks(cluster: &Cluster) -> Option<String> {
    let view = cluster.control.view();
    let live = cluster.ranges.live_chunks(&Span::everything());
    for node in cluster.storage_nodes() {
        for SegmentKey { tenant, version } in keys_on_disk(&node) {
            if view.tenants[&tenant].is_fenced(version) {
                return Some(format!("node {} has tenant {tenant}'s version {version}", node.id));
            }
        }
        let copies = good_copies(&node, &view);
        for (_, chunk) in live.iter().filter(|(_, c)| view.groups[&c.group].has_member(node.id)) {
            if !copies.contains(&(chunk.id, chunk.digest)) {
                return Some(format!("node {}'s files lack {chunk:?}", node.id));
            }
        }
    }
    None
}

/// The chunks of which the node's files have a record under one of `keys`.
pub fn chunks_under(node: &Node, keys: &[SegmentKey]) -> Vec<ChunkId> {
    let (files, mut chunks) = (&node.drive.lock().files, Vec::new());
    let names = files.list().unwrap_or_default();
    for segment in names.iter().filter_map(|name| SegmentName::parse(name)) {
        if keys.contains(&segment.key) {
            chunks
                .extend(records_in(files, segment).into_iter().map(|(_, header)| header.chunk.id));
        }
    }
    chunks
}

/// The records with a sound head, and the bytes that each takes.
pub fn records_in(files: &dyn Disk, segment: SegmentName) -> Vec<(Range<usize>, RecordHeader)> {
    let mut records = Vec::new();
    if let Ok(file) = files.open(&segment.file_name(), Access::Direct) {
        _ = for_each_record(&*file, segment.id, |place, head, _| {
            let start = place.offset as usize;
            records.push((start..start + head.record_len(), head.header));
        });
    }
    records
}
