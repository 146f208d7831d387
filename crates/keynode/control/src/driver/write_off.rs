//! The leader's part in a write-off: it has every member search its disk, and logs the order only if
//! none has a copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, Blocker, quoted};
use keyfall_proto::write_off::{
    Found, FruitlessSearch, LostChunk, SearchForCopies, WriteOff, WriteOffReport,
};
use keyfall_types::{ChunkId, Incarnation, NodeId, TenantId};

use super::service::Service;
use crate::state::{Command, State};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
/// A node may have to read a damaged record of each within that time.
const MOST_CHUNKS_PER_ORDER: usize = 64;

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
        let (mut lost, done) =
            (self.reported_lost(&state, tenant), state.view.written_off_chunks());
        lost.retain(|id, _| !done.contains(id) && chosen.as_ref().is_none_or(|it| it.contains(id)));
        let lost: Lost = lost.into_iter().take(MOST_CHUNKS_PER_ORDER).collect();
        let mut named = chosen.iter().flatten();
        if let Some(chunk) = named.find(|id| !lost.contains_key(id) && !done.contains(id)) {
            return Err(ControlError::Invalid(format!(
                "chunk {chunk} is not reported lost, or the order names over {MOST_CHUNKS_PER_ORDER}"
            )));
        }
        if !lost.is_empty() {
            // A former member may hand a copy over between two answers. The second search finds that.
            self.search_disks(&state, &lost).await?;
            let disks = self.search_disks(&state, &lost).await?;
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
            disks_outstanding: state.describe_unsearched(&state.unsearched_disks()),
        })
    }

    /// By a survey, or by a sweep that is stuck on a damaged record.
    fn reported_lost(&self, state: &State, tenant: TenantId) -> Lost {
        let loads = self.loads.lock().clone();
        let stuck =
            loads.values().flat_map(|load| &load.sweeps).flat_map(|(_, sweep)| &sweep.stuck);
        let lacking = state.surveys.values().flat_map(|survey| survey.lacking());
        let lost =
            stuck.chain(lacking).filter(|it| it.good_copies == 0 && it.object.tenant == tenant);
        lost.map(|it| (it.chunk, format!("{}/{}", it.object.bucket, it.object.key))).collect()
    }

    /// Returns the disks that were searched, if none has a copy.
    async fn search_disks(
        &self,
        state: &State,
        lost: &Lost,
    ) -> ControlResult<BTreeMap<NodeId, Incarnation>> {
        let request = SearchForCopies(lost.keys().copied().collect());
        let nodes = Vec::from_iter(state.nodes_to_search());
        let calls = nodes.iter().map(|(id, _)| self.net.call(*id, request.clone(), SEARCH_TIMEOUT));
        let answers = join_all(Vec::from_iter(calls)).await;
        let (mut disks, mut blockers) = (BTreeMap::new(), Vec::new());
        for ((id, node), answer) in nodes.into_iter().zip(answers) {
            let Some((disk, found)) = answer.ok().filter(|(_, found)| found.len() == lost.len())
            else {
                blockers.push(silent(&node.name));
                continue;
            };
            disks.insert(id, disk);
            let objections =
                lost.values().zip(found).filter_map(|(object, it)| objection(object, it));
            blockers.extend(objections.map(|blocker| blocker.on(&node.name)));
        }
        if blockers.is_empty() { Ok(disks) } else { Err(ControlError::Blocked(blockers)) }
    }
}

fn silent(name: &str) -> Blocker {
    let advice = format!(
        "This node did not answer, and may have a copy. Start it. If it is gone for good, run \
         `keyfall node abandon {}`.",
        quoted(name)
    );
    Blocker::new("node-down", advice).on(name)
}

fn objection(object: &str, found: Found) -> Option<Blocker> {
    let blocker = match found {
        Found::NoCopy => return None,
        Found::Unreadable => Blocker::new(
            "disk-unsearched",
            "This node cannot read a file that may have a copy. Mend its disk. If that cannot be \
             done, keep the disk, and start the node on an empty one.",
        ),
        Found::Copy => Blocker::new(
            "copy-found",
            "This node has a sound copy, so that chunk is not lost. Repair spreads it. If that \
             does not happen, see this node's log.",
        ),
    };
    Some(Blocker { object: Some(object.into()), ..blocker })
}
