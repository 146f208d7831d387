//! What must hold where a key is destroyed while a member's disk still has copies under it (rule 4).

use std::collections::BTreeMap;

use keyfall_control::state::WhyOutstanding;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{ClusterView, Excuse, Group, changes};
use keyfall_store::SegmentKey;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;

use super::{Copies, keys_on_disk, live_pieces, may_lack_copies};
use crate::clients::Piece;
use crate::cluster::Cluster;

/// What each tenant had been acknowledged when its latest survey without a disk began.
#[derive(Default)]
pub struct Absences(Mutex<BTreeMap<TenantId, Vec<Piece>>>);

impl Absences {
    pub(super) fn note(&self, cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
        let begun = changes(&old.surveys, &new.surveys).filter_map(|(_, survey)| survey);
        for survey in begun.filter(|survey| !survey.excused.is_empty()) {
            let tenant = survey.span.start.tenant().expect("only a job does without a disk");
            let pieces = live_pieces(cluster).into_iter().filter(|(owner, _)| *owner == tenant);
            self.0.lock().insert(tenant, pieces.map(|(_, piece)| piece).collect());
        }
    }
}

/// As `key` is destroyed, under which the member `id` has segments.
pub(super) fn check_absent_disk(
    cluster: &Cluster,
    view: &ClusterView,
    copies: &Copies,
    id: NodeId,
    key: SegmentKey,
) {
    cluster.trace.note("destroyed-without", id);
    let state = cluster.state();
    let mut all = state.evidence.destructions().values();
    let facts = all.find(|it| it.tenant == key.tenant && it.versions.contains(&key.version));
    let listed = facts.expect("control keeps the facts").outstanding().find(|it| it.0 == id);
    let Some((_, WhyOutstanding::Excused(excuse))) = listed else {
        panic!("P4: node {id} still has segments under {key:?}");
    };
    let node = cluster.node(id);
    assert!(
        !node.has_lease() || node.runs_steadily_since().is_none(),
        "P4: node {id} has a lease, and segments under {key:?}"
    );
    let is_witness = view.groups.values().flat_map(Group::witnesses).any(|it| it == id);
    assert!(!is_witness, "P4: node {id} is a witness, and has segments under {key:?}");
    if excuse == Excuse::SafeCopies {
        return assert!(view.is_abandoned(id), "P4: nobody has abandoned node {id}");
    }
    let is_whole = |chunk: &ChunkRef| {
        let group = view.group_of(chunk).unwrap();
        let holder = |member| group.deputy_for(member).map_or(member, |deputy| deputy.node);
        let has_it = |node| copies.is_kept(cluster, node, chunk) || may_lack_copies(cluster, node);
        !group.has_member(id)
            || group.nodes().any(|node| view.is_abandoned(node) && node != id)
            || cluster.rotted.lock().contains(&chunk.id)
            || group.nodes().all(|member| has_it(member) || has_it(holder(member)))
    };
    let (surveyed, live) =
        (cluster.absences.0.lock().get(&key.tenant).cloned(), live_pieces(cluster));
    for piece in surveyed.into_iter().flatten().filter(|it| live.contains(&(key.tenant, *it))) {
        let chunks = copies.chunks_of(piece);
        assert!(chunks.iter().any(is_whole), "P4: node {id}'s copy of {chunks:?} is not made up");
    }
}

/// As a member becomes a witness. Summaries would not tell such copies from good ones.
pub(super) fn check_new_witnesses(cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
    for (id, group) in changes(&old.groups, &new.groups) {
        let Some(((_, was), is)) = old.group_containing(*id).zip(group) else { continue };
        let refilled =
            is.witnesses().filter(|it| was.has_member(*it) && was.witnesses().all(|w| w != *it));
        for node in refilled.map(|id| cluster.node(id)).filter(|node| !node.hides_a_loss()) {
            let is_destroyed = |key: &SegmentKey| {
                old.key_state(key.tenant, key.version)
                    == Some(keyfall_proto::view::KeyState::Destroyed)
            };
            let left = keys_on_disk(&node).into_iter().find(is_destroyed);
            assert!(left.is_none(), "P4: node {} is a witness again, with {left:?}", node.id);
        }
    }
}
