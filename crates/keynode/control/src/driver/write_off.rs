//! The leader's part in a write-off: it has every member search its disk, and logs the order only if
//! none has a copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, Blocker, quoted};
use keyfall_proto::write_off::{FruitlessSearch, LostChunk, WriteOff, WriteOffReport};
use keyfall_types::{ChunkId, Incarnation, NodeId, TenantId};

use super::searches::{MOST_CHUNKS_PER_SEARCH, Search};
use super::service::Service;
use crate::report::Hope;
use crate::state::{Command, State};

/// Each with its object, as `BUCKET/KEY`.
type Lost = BTreeMap<ChunkId, String>;

impl Service {
    pub async fn write_off(
        self: Arc<Self>,
        _: Peer,
        request: WriteOff,
    ) -> ControlResult<WriteOffReport> {
        let WriteOff { order, tenant, chunks: chosen } = request;
        let state = self.read().await?;
        let tenant = state.tenant_named(&tenant)?;
        state.check_write_off(tenant)?;
        let (mut lost, done) = (self.lost_of(&state, tenant), state.view.written_off_chunks());
        lost.retain(|id, _| !done.contains(id) && chosen.as_ref().is_none_or(|it| it.contains(id)));
        let lost: Lost = lost.into_iter().take(MOST_CHUNKS_PER_SEARCH).collect();
        let mut named = chosen.iter().flatten();
        if let Some(chunk) = named.find(|id| !lost.contains_key(id) && !done.contains(id)) {
            return Err(ControlError::Invalid(format!(
                "chunk {chunk} is not reported lost, or the order names over {MOST_CHUNKS_PER_SEARCH}"
            )));
        }
        if !lost.is_empty() {
            let disks = self.search_in_vain(&state, &lost).await?;
            if self.read().await?.view.groups != state.view.groups {
                let advice = "Groups have moved during the search. Try again.";
                return Err(ControlError::Blocked(vec![Blocker::new("copying", advice)]));
            }
            if chosen.is_some() {
                let chunks = lost.keys().copied().collect();
                let change = Administration::WriteOff(FruitlessSearch { tenant, chunks, disks });
                self.commit(Command::Administer(Administer { order, change })).await?;
                tokio::join!(self.fence(), self.await_audit());
            }
        }
        let describe =
            |(chunk, object): (ChunkId, _)| LostChunk { chunk: chunk.to_string(), object };
        Ok(WriteOffReport {
            chunks: lost.into_iter().map(describe).collect(),
            disks_outstanding: state
                .members
                .describe_unsearched(&state.view, &state.members.unsearched_disks(&state.view)),
        })
    }

    fn lost_of(&self, state: &State, tenant: TenantId) -> Lost {
        let lost = self.reported_lost(state).into_iter().filter(|it| it.object.tenant == tenant);
        lost.map(|it| (it.chunk, format!("{}/{}", it.object.bucket, it.object.key))).collect()
    }

    /// Returns the disks that were searched, if none has a copy.
    async fn search_in_vain(
        &self,
        state: &State,
        lost: &Lost,
    ) -> ControlResult<BTreeMap<NodeId, Incarnation>> {
        let chunks = Vec::from_iter(lost.keys().copied());
        let Search { disks, hopes } = self.search_disks(state, &chunks).await;
        let mut blockers = Vec::new();
        for (object, hopes) in lost.values().zip(hopes.values()) {
            for (node, hope) in hopes {
                let blocker = objection(&state.view.nodes[node].name, object, *hope);
                blockers.extend((!blockers.contains(&blocker)).then_some(blocker));
            }
        }
        if blockers.is_empty() { Ok(disks) } else { Err(ControlError::Blocked(blockers)) }
    }
}

fn objection(node: &str, object: &str, hope: Hope) -> Blocker {
    let (kind, advice) = match hope {
        Hope::NoAnswer => {
            let advice = format!(
                "This node did not answer, and may have a copy. Start it. If it is gone for good, \
                 run `keyfall node abandon {}`.",
                quoted(node)
            );
            return Blocker::new("node-down", advice).on(node);
        }
        Hope::Unreadable => (
            "disk-unsearched",
            "This node cannot read a file that may have a copy. Mend its disk. If that cannot be \
             done, keep the disk, and start the node on an empty one.",
        ),
        Hope::Copy => (
            "copy-found",
            "This node has a sound copy, or one of enough shards, so that chunk is not lost. Repair \
             spreads it. If that does not happen, see this node's log.",
        ),
    };
    Blocker { object: Some(object.into()), ..Blocker::new(kind, advice).on(node) }
}
