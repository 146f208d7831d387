//! What one node says of its disk must be so, though others could still make up for a lie.

use keyfall_disk::MemoryDisk;
use keyfall_keys::live_keys;
use keyfall_proto::view::KeyState;
use keyfall_store::{SegmentId, SegmentName};
use keyfall_types::{ChunkId, GroupId};

use super::keys::synced_keys;
use super::records_in;
use crate::cluster::{Cluster, Node};

/// As a start ends. `indexed` is what the node's store had before, and `files` what the start found.
pub fn check_start(
    cluster: &Cluster,
    node: &Node,
    indexed: &[(GroupId, ChunkId, SegmentId)],
    files: &MemoryDisk,
) {
    let Some(storage) = node.storage() else {
        check_volumes_were_labelled(node, files);
        return check_key_node(cluster, node);
    };
    let mut forgotten = indexed.to_vec();
    forgotten.retain(|(group, chunk, _)| storage.store.entry(*group, *chunk).is_none());
    if forgotten.is_empty() || storage.store.has_unread_segments() || storage.member.is_evicted() {
        return;
    }
    // A copy that is damaged is still not absent. Only a damaged head leaves no trace.
    let (live, copies) = (super::live_pieces(cluster), super::Copies::of(cluster));
    // What a disk has under a destroyed key is no copy, and a start must forget it.
    let view = storage.member.view();
    let opens = |it: &SegmentName| {
        view.key_state(it.key.tenant, it.key.version) != Some(KeyState::Destroyed)
    };
    for segment in
        files.shared_files().keys().filter_map(|name| SegmentName::parse(name)).filter(opens)
    {
        for chunk in records_in(files, segment).into_iter().map(|(_, header)| header.chunk) {
            let is_live =
                || live.iter().any(|(_, piece)| Some(*piece) == copies.piece_in(chunk.id));
            assert!(
                !forgotten.contains(&(chunk.group, chunk.id, segment.id)) || !is_live(),
                "P1: the start of node {} forgot {} in {segment:?}",
                node.id,
                chunk.id
            );
        }
    }
}

/// Nothing shows whose log or audit a volume without a superblock has, so a start must refuse it.
fn check_volumes_were_labelled(node: &Node, files: &MemoryDisk) {
    let paths = files.top().shared_files();
    for (volume, ending) in [("control/", ".log"), ("audit/", ".chain")] {
        let is_used = paths.keys().any(|path| path.starts_with(volume) && path.ends_with(ending));
        assert!(
            !is_used || paths.contains_key(&format!("{volume}superblock")),
            "node {} runs on a {volume} with no superblock",
            node.id
        );
    }
}

/// After each job on a key node's keys, and as it starts and ends.
pub fn check_key_node(cluster: &Cluster, node: &Node) {
    cluster.keys.check_files(cluster, node);
    let (state, Some(started)) = (cluster.state(), node.started()) else { return };
    let (view, id) = (&state.view, node.id);
    if view.nodes.get(&id).map(|node| node.start) != Some(started.node.member().start())
        || view.is_denied_keys(id)
    {
        return;
    }
    let synced = synced_keys(node);
    for name in live_keys(view).into_iter().filter(|name| !synced.contains_key(name)) {
        let Some(tenant) = state.keys.tenants().get(&name.tenant) else { continue };
        let made = tenant.versions[&name.version].created_revision;
        assert!(
            !state.members[&id].keys.holds(name.tenant, name.version, made),
            "rule 5: control believes that node {id} has synced {name:?}"
        );
    }
}
