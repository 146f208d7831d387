//! Rule 3: the advice for a chunk that a sweep calls lost is to delete its object.
//!
//! So no other witness may have a good copy. But a node's word is only as new as its repair's last
//! try, and a former member may have brought the chunk back since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::control::NodeLoad;
use keyfall_types::{ChunkId, NodeId, Start};
use parking_lot::Mutex;

use super::Copies;
use crate::cluster::{Cluster, Storage};

/// The first may have asked its peers before the chunk was back.
const JUDGEMENTS_TO_CATCH_UP: u64 = 2;

/// A node and a chunk.
type Claim = (NodeId, ChunkId);

/// The claims that have been true, each with the node's start and judgement at which it ceased to be.
#[derive(Default)]
pub struct Excuses(Mutex<BTreeMap<Claim, Option<(Start, u64)>>>);

impl Excuses {
    /// A group may move on from a member that is down, though its other copy has rotted.
    pub(super) fn note_move(&self, cluster: &Cluster, copies: &Copies) {
        let rotted = cluster.rotted.lock().clone();
        let nodes = cluster.storage_nodes().into_iter();
        let claims = nodes.flat_map(|node| rotted.iter().map(move |chunk| (node.id, *chunk)));
        self.update(cluster, copies, claims.collect());
    }

    fn update(&self, cluster: &Cluster, copies: &Copies, mut claims: BTreeSet<Claim>) {
        let mut excuses = self.0.lock();
        claims.extend(excuses.keys());
        for claim in claims {
            let now = cluster
                .node(claim.0)
                .storage()
                .map(|it| (it.member.start(), it.store.judgements()));
            if other_holder(cluster, copies, claim).is_none() {
                excuses.insert(claim, None);
            } else if let Some(ceased) = excuses.remove(&claim)
                && let Some((start, judgements)) = now
            {
                let then = ceased.unwrap_or((start, judgements));
                if start == then.0 && judgements < then.1 + JUDGEMENTS_TO_CATCH_UP {
                    excuses.insert(claim, Some(then));
                }
            }
        }
    }
}

/// Whether each good copy, on members and former members alike, is on a disk that has failed a read
/// since then. Only a flipped bit may leave none.
pub fn may_call_missing(cluster: &Cluster, chunk: &ChunkRef, since: Duration) -> bool {
    let (copies, view) = (Copies::of(cluster), cluster.control.view());
    let holders = || copies.holders(chunk).filter(|id| !view.is_evicted(*id));
    let sound = holders().filter(|id| !cluster.node(*id).has_failed_a_read_since(since));
    !copies.can_give(cluster, sound, chunk)
        && (copies.can_give(cluster, holders(), chunk) || cluster.rotted.lock().contains(&chunk.id))
}

/// Whether the node takes its good copy for damaged, since its disk has failed a read.
fn doubts_its_copy(cluster: &Cluster, node: NodeId, chunk: ChunkId) -> bool {
    let node = cluster.node(node);
    node.has_failed_a_read_since(Duration::ZERO)
        && node.storage().is_some_and(|it| it.store.damaged().iter().any(|(_, id)| *id == chunk))
}

/// One of the other witnesses, if they can give the chunk.
fn other_holder(cluster: &Cluster, copies: &Copies, (node, id): Claim) -> Option<NodeId> {
    let chunk = copies.chunks_of(copies.piece_in(id)?).into_iter().find(|it| it.id == id)?;
    let view = cluster.control.view();
    let holders = Vec::from_iter(view.group_of(&chunk).unwrap().witnesses().filter(|other| {
        *other != node
            && copies.is_kept(cluster, *other, &chunk)
            && !doubts_its_copy(cluster, *other, id)
    }));
    holders.first().copied().filter(|_| copies.can_give(cluster, holders, &chunk))
}

pub fn check_nothing_sound_is_called_lost(cluster: &Cluster) {
    if let Some(((node, chunk), holder)) = sound_chunk_called_lost(cluster) {
        panic!("rule 3: node {node} calls {chunk} lost, which node {holder} has");
    }
}

/// A claim that has no excuse, and the witness that refutes it.
pub fn sound_chunk_called_lost(cluster: &Cluster) -> Option<(Claim, NodeId)> {
    let (mut damaged, mut called_lost) = (BTreeSet::new(), Vec::new());
    for node in cluster.storage_nodes() {
        let Some(Storage { member, store, .. }) = node.storage() else { continue };
        damaged.extend(store.damaged().into_iter().map(|(_, chunk)| (node.id, chunk)));
        member.update_load(|load: &mut NodeLoad| {
            let stuck = load.sweeps.iter().flat_map(|(_, sweep)| &sweep.stuck);
            called_lost.extend(stuck.map(|it| (node.id, it.chunk)));
        });
    }
    if damaged.is_empty() && called_lost.is_empty() {
        return None;
    }
    let copies = Copies::of(cluster);
    cluster.excuses.update(cluster, &copies, damaged);
    called_lost.retain(|claim| !cluster.excuses.0.lock().contains_key(claim));
    called_lost.into_iter().find_map(|claim| Some((claim, other_holder(cluster, &copies, claim)?)))
}
