//! What the disks must hold. It reads their files itself, with keys from the key nodes' files.

mod absent;
mod audit;
mod claims;
mod copies;
mod drops;
mod fences;
mod keys;
mod lost;
mod moves;
mod rest;
mod routine;
mod zones;

use std::collections::BTreeSet;

use keyfall_control::state::{State, SurveyPurpose};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{ClusterView, KeyState, changes};
use keyfall_store::SegmentKey;
use keyfall_types::{GroupId, KeyVersion, NodeId, TenantId};

pub use self::absent::Absences;
pub use self::audit::{Note, Notes};
pub use self::claims::{check_key_node, check_start};
pub use self::copies::{Copies, Scans, chunks_under, keys_on_disk, records_in};
pub use self::drops::check_drops;
pub use self::fences::Fences;
pub use self::keys::{Keys, check_settled_keys};
pub use self::lost::{
    Excuses, check_nothing_sound_is_called_lost, may_call_missing, sound_chunk_called_lost,
};
pub use self::moves::Moves;
pub use self::rest::{check_healed_nodes_stay_well, come_to_rest};
pub use self::routine::{check_certificates, check_leak_counts};
pub use self::zones::{are_apart, check_ranges_outlast_a_zone};
use crate::clients::{Fate, Piece};
use crate::cluster::Cluster;

/// As a write is acknowledged. `revoked` are the keys whose revocation had returned when it began.
pub fn check_write(
    cluster: &Cluster,
    pieces: &[Piece],
    fate: Fate,
    revoked: &BTreeSet<SegmentKey>,
) {
    let copies = Copies::of(cluster);
    for piece in pieces {
        for copy in copies.all_of(*piece) {
            let trusts_its_lease = cluster.node(copy.node).runs_steadily_since().is_some();
            assert!(
                !revoked.contains(&copy.key) || !trusts_its_lease,
                "P3: {copy:?} is under a revoked key"
            );
        }
        if fate == Fate::Live {
            check_majority(cluster, &copies, *piece, |_| true);
        }
    }
}

/// Whether control cannot know that the node has lost copies. It may never notice a short rollback.
fn may_lack_copies(cluster: &Cluster, id: NodeId) -> bool {
    cluster.node(id).hides_a_loss() || *cluster.rolled_back.lock() == Some(id)
}

fn is_in_doubt(state: &State, group: GroupId) -> bool {
    let mut doubts =
        state.surveys.iter().filter(|(_, it)| matches!(it.purpose, SurveyPurpose::Doubt(())));
    doubts.any(|(id, _)| {
        let survey = state.view.surveys.get(id);
        survey.is_some_and(|survey| survey.groups.iter().flatten().any(|id| id.contains(group)))
    })
}

/// P1 and rule 10: a live chunk is on `safe` of its group's present members.
fn check_majority(
    cluster: &Cluster,
    copies: &Copies,
    piece: Piece,
    asked: impl Fn(&ChunkRef) -> bool,
) {
    let (view, mut chunks) = (cluster.control.view(), copies.chunks_of(piece));
    chunks.retain(|chunk| copies.is_decodable(chunk));
    if chunks.is_empty() && is_written_off(cluster, &view, piece) {
        return;
    }
    assert!(!chunks.is_empty(), "P1: the disks have only {:?} of {piece:?}", copies.all_of(piece));
    let lacking = |chunk: &ChunkRef| -> Vec<NodeId> {
        let lacks =
            |id: &NodeId| !may_lack_copies(cluster, *id) && !copies.is_kept(cluster, *id, chunk);
        view.group_of(chunk).unwrap().witnesses().filter(lacks).collect()
    };
    // A fill goes on without a copy that no node supplies. Control must know that.
    let is_left_behind = |chunk: &ChunkRef| {
        let (mut left_behind, group) = (cluster.left_behind.lock(), chunk.narrowest_group());
        let in_reach =
            copies.holders(chunk).filter(|id| !cluster.moves.may_have_missed(cluster, chunk, *id));
        let is_so = copies.can_give(cluster, copies.holders(chunk), chunk)
            && (left_behind.contains(&chunk.id)
                || is_in_doubt(&cluster.state(), group)
                    && !copies.can_give(cluster, in_reach, chunk));
        if is_so {
            left_behind.insert(chunk.id);
        }
        is_so
    };
    let is_safe = |chunk: &ChunkRef| {
        let has_rotted = cluster.rotted.lock().contains(&chunk.id);
        let was_taken = || cluster.nodes().iter().any(|it| it.taken.lock().contains(&chunk.id));
        let code = view.group_of(chunk).unwrap().code();
        !asked(chunk)
            || lacking(chunk).len() <= code.seats() - code.safe() + usize::from(has_rotted)
            // A scenario that does both to one chunk has left the promises on purpose.
            || has_rotted && was_taken()
            || is_left_behind(chunk)
    };
    // A write that is tried again stores its bytes as another chunk.
    let chunk = &chunks[0];
    assert!(
        chunks.iter().any(is_safe),
        "P1: {:?} lack {chunk:?} of {:?}",
        lacking(chunk),
        view.group_of(chunk).unwrap()
    );
}

/// Only a scenario writes a chunk off, once it has lost that on purpose.
fn is_written_off(cluster: &Cluster, view: &ClusterView, piece: Piece) -> bool {
    view.written_off_chunks().into_iter().any(|id| cluster.scans.piece_once_in(id) == Some(piece))
}

pub fn live_pieces(cluster: &Cluster) -> Vec<(TenantId, Piece)> {
    let history = cluster.history.lock();
    history
        .pieces()
        .filter(|(.., fate)| *fate == Fate::Live)
        .map(|(tenant, piece, _)| (tenant, piece))
        .collect()
}

/// At the moment when control's view changes.
pub fn check_new_view(cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
    cluster.absences.note(cluster, old, new);
    absent::check_new_witnesses(cluster, old, new);
    for (id, tenant) in changes(&old.tenants, &new.tenants) {
        let (tenant, mut destroyed) = (tenant.expect("no tenant is deleted"), Vec::new());
        old.tenants.get(id).inspect(|was| routine::check_change(cluster, *id, was, tenant));
        for version in (1..=tenant.active.0).map(KeyVersion) {
            let (was, is) = (old.key_state(*id, version), new.key_state(*id, version));
            // However orders race, no version goes back to an earlier state or skips its revocation.
            let is_step =
                was <= is && (is != Some(KeyState::Destroyed) || was >= Some(KeyState::Revoked));
            assert!(is_step, "tenant {id}'s version {version} went from {was:?} to {is:?}");
            if was.is_none() {
                cluster.keys.check_new(cluster, [old, new], SegmentKey { tenant: *id, version });
            } else if was != is && is == Some(KeyState::Destroyed) {
                destroyed.push(version);
            }
        }
        if !destroyed.is_empty() {
            check_destruction(cluster, new, *id, &destroyed);
        }
    }
    for (id, node) in changes(&old.nodes, &new.nodes) {
        let is_new_disk =
            old.nodes.get(id).zip(node).is_some_and(|(was, is)| was.incarnation != is.incarnation);
        let has_cause = || {
            !cluster.node(*id).has_its_first_drive(old.nodes[id].incarnation, old.nodes[id].start)
                || cluster.control.was_evicted_since(*id, old.revision)
        };
        assert!(!is_new_disk || has_cause(), "P6: node {id}'s sound disk was taken for a lost one");
    }
    for (id, group) in new.groups.iter().filter(|(_, group)| group.moving.is_some()) {
        let has_forgetful_member =
            cluster.rolled_back.lock().is_some_and(|it| group.has_member(it));
        let are_few = moves::sources(new, group) < group.code().majority() || has_forgetful_member;
        if are_few && cluster.moved_from_few.lock().insert(*id) {
            cluster.trace.note("move-from-few", id);
        }
    }
    for (id, group) in changes(&old.groups, &new.groups) {
        let appointed =
            group.into_iter().flat_map(|it| &it.deputies).filter(|it| it.since > old.revision);
        for deputy in appointed {
            let event = if new.condition(deputy.member).behind { "relief" } else { "deputy" };
            cluster.trace.note(event, id);
        }
    }
    cluster.moves.note(cluster, old, new);
    let has_other_members = |id| {
        let both = old.group_containing(id).zip(new.group_containing(id));
        both.is_some_and(|((_, was), (_, is))| was.members != is.members)
    };
    if changes(&old.groups, &new.groups).any(|(id, _)| has_other_members(*id)) {
        let copies = Copies::of(cluster);
        cluster.excuses.note_move(cluster, &copies);
        for (_, piece) in live_pieces(cluster) {
            check_majority(cluster, &copies, piece, |chunk| {
                has_other_members(chunk.narrowest_group())
            });
        }
    }
    let state = cluster.state();
    let is_moving = |id| {
        let mut groups =
            [new, &state.view].into_iter().flat_map(|view| view.groups_overlapping(id));
        groups.any(|(_, group)| group.moving.is_some())
    };
    let (mut few, newest) =
        (cluster.moved_from_few.lock(), std::cmp::max_by_key(new, &state.view, |it| it.revision));
    let parts = few.iter().flat_map(|id| newest.groups_overlapping(*id)).map(|(id, _)| id);
    *few = parts.filter(|id| is_moving(*id) || is_in_doubt(&state, *id)).collect();
}

/// P4.
fn check_destruction(
    cluster: &Cluster,
    view: &ClusterView,
    tenant: TenantId,
    versions: &[KeyVersion],
) {
    cluster.trace.note("destroyed", (tenant, versions));
    let (copies, mut absent) = (Copies::of(cluster), Vec::new());
    for node in cluster.storage_nodes() {
        if view.nodes.contains_key(&node.id) && !view.is_evicted(node.id) && !node.hides_a_loss() {
            let mut left = keys_on_disk(&node);
            left.retain(|key| key.tenant == tenant && versions.contains(&key.version));
            if let Some(key) = left.first() {
                absent::check_absent_disk(cluster, view, &copies, node.id, *key);
                absent.push(node.id);
            }
        }
    }
    let is_safe = |chunk: &ChunkRef| {
        let group = view.group_of(chunk).unwrap();
        let has_own = |node: &NodeId| {
            copies.shards_on(*node, chunk).any(|it| Some(it) == copies::shard_of_seat(group, *node))
        };
        let by_deputy = |node| group.deputy_for(node).is_some_and(|it| has_own(&it.node));
        let good = group.nodes().filter(|node| has_own(node) || by_deputy(*node)).count();
        // The destruction itself unfills an absent disk, which has lost nothing that was counted.
        let was_unfilled = group.members.iter().any(|m| !m.filled && !absent.contains(&m.node));
        // A fault may take one copy after the survey has counted it.
        let may_have_lost_one = cluster.rotted.lock().contains(&chunk.id)
            || was_unfilled
            || group.nodes().any(|node| may_lack_copies(cluster, node));
        good + usize::from(may_have_lost_one) >= group.code().safe()
    };
    for (_, piece) in live_pieces(cluster).into_iter().filter(|(owner, _)| *owner == tenant) {
        let found = copies.all_of(piece);
        let is_lost = !found.iter().any(|copy| copies.is_decodable(&copy.chunk));
        if is_lost && is_written_off(cluster, view, piece) {
            continue;
        }
        assert!(copies.chunks_of(piece).iter().any(is_safe), "P4: {piece:?} has only {found:?}");
    }
}
