//! Rule 10: no node's own act takes a live chunk below `safe` intact copies, or lower than it is.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::ShardId;
use keyfall_store::Store;
use keyfall_store::format::footer::Entry;
use keyfall_types::NodeId;

use super::{Copies, live_pieces};
use crate::clients::Piece;
use crate::cluster::Cluster;

/// Judges each drop of a store for as long as its process runs.
pub async fn check_drops(cluster: Arc<Cluster>, node: NodeId, store: Store) {
    let (mut drops, mut batch) = (store.watch_drops(), Vec::new());
    while drops.recv_many(&mut batch, usize::MAX).await > 0 {
        let (view, mut live, mut copies) = (cluster.control.view(), live_pieces(&cluster), None);
        // No client's answer tells of what goes with its tenant.
        live.retain(|(tenant, _)| view.tenants[tenant].deletion.is_none());
        for (group, entry) in batch.drain(..) {
            let piece = cluster.scans.piece_once_in(entry.chunk);
            if let Some(piece) = piece.filter(|piece| live.iter().any(|(_, it)| it == piece)) {
                let copies = copies.get_or_insert_with(|| Copies::of(&cluster));
                let is_displaced = store.entry(group, entry.chunk).is_some();
                check_drop(&cluster, copies, node, (piece, entry), is_displaced);
            }
        }
    }
}

fn check_drop(
    cluster: &Cluster,
    copies: &Copies,
    node: NodeId,
    (piece, entry): (Piece, Entry),
    is_displaced: bool,
) {
    let (own, twins): (Vec<_>, Vec<_>) =
        copies.chunks_of(piece).into_iter().partition(|it| it.id == entry.chunk);
    let (Some(chunk), code) = (own.first(), entry.shard().code()) else { return };
    let was_intact = entry.digest == chunk.digest.into()
        && copies.shards_on(node, chunk).any(|it| it == entry.shard());
    // A write that is tried again stores its bytes as another chunk, and one of the two is garbage.
    let may_be_garbage = twins.iter().any(|it| copies.can_give(cluster, copies.holders(it), it));
    if !was_intact || may_be_garbage || is_taken_on_purpose(cluster, chunk) {
        return;
    }
    // Whole copies count by their nodes, and shards by their numbers.
    let name = |node: NodeId, shard: ShardId| ((shard == ShardId::WHOLE).then_some(node), shard);
    let kept_on = |id| copies.kept_on(cluster, id, chunk).into_iter().map(move |it| name(id, it));
    let left = BTreeSet::from_iter(copies.holders(chunk).flat_map(kept_on));
    // A returning node trades one shard for another, which the member that it replaces may have too.
    let least = if is_displaced { code.needed() } else { code.safe() };
    // The node may have counted a copy whose rot nobody has met, or whose disk was lost since.
    let lost_disks =
        cluster.losses.lock().iter().filter(|it| !cluster.node(**it).is_key_node()).count();
    let unseen = lost_disks + usize::from(cluster.rotted.lock().contains(&chunk.id));
    cluster.trace.note("live-copy-dropped", (node, chunk.id));
    assert!(
        left.contains(&name(node, entry.shard())) || left.len() + unseen >= least,
        "rule 10: node {node} dropped its intact copy of {chunk:?}, and left only {left:?}"
    );
}

/// Only a scenario takes a copy away, or writes a chunk off.
fn is_taken_on_purpose(cluster: &Cluster, chunk: &ChunkRef) -> bool {
    cluster.nodes().iter().any(|node| node.taken.lock().contains(&chunk.id))
        || cluster.control.view().written_off_chunks().contains(&chunk.id)
}
