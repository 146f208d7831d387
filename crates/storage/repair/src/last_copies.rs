//! Which copies of a former member may be the last. Decisions only: no sockets and no clock.

use keyfall_proto::catalog::Span;
use keyfall_proto::view::{ClusterView, KeyState, ShardId};
use keyfall_store::SegmentKey;
use keyfall_types::{ChunkId, NodeId};

/// Which of an evicted node's copies under one key may be their chunks' last.
///
/// A survey found all that was live elsewhere before the eviction. But it passed over what was
/// written off, and a chunk may have been lost since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastCopies {
    None,
    WrittenOff,
    Any,
}

pub fn last_copies(view: &ClusterView, me: NodeId, key: SegmentKey) -> LastCopies {
    if view.key_state(key.tenant, key.version) == Some(KeyState::Destroyed) {
        return LastCopies::None;
    }
    let Some(tenant) = view.tenants.get(&key.tenant) else { return LastCopies::Any };
    let span = Span::of_tenant(key.tenant);
    // A lost chunk keeps a job or a survey from ending, or its group from being whole.
    let is_in_doubt = tenant.job.is_some()
        || view
            .surveys
            .values()
            .any(|it| it.copies_needed > 0 && it.span.intersect(&span).is_some())
        || view.groups.iter().any(|(id, group)| {
            let lacks_nothing = |node: &NodeId| !view.condition(*node).groups_short.contains(id);
            view.witnesses_up(group).filter(lacks_nothing).count() < group.code().majority()
        });
    if tenant.is_emptied() {
        LastCopies::None
    } else if is_in_doubt {
        LastCopies::Any
    } else if view.is_written_off_without(key.tenant, me) {
        LastCopies::WrittenOff
    } else {
        LastCopies::None
    }
}

/// Whether a sound shard is one of the few that were left when its chunk was written off. The search
/// has counted it, so it cannot bring the chunk back, and no other seat can get its own from it.
pub fn is_remnant(view: &ClusterView, me: NodeId, key: SegmentKey, shard: ShardId) -> bool {
    shard != ShardId::WHOLE
        && view.tenants.contains_key(&key.tenant)
        && !view.is_written_off_without(key.tenant, me)
}

/// Whether the chunk is written off, though a copy under `key` could still bring it back.
pub fn is_sought(view: &ClusterView, key: SegmentKey, chunk: ChunkId) -> bool {
    let tenant = view.tenants.get(&key.tenant);
    tenant.is_some_and(|it| it.is_written_off(chunk) && it.live_keys.contains_key(&key.version))
}
