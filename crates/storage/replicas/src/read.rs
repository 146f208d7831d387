//! Reads a chunk from any holder, with hedging, and checks it against the catalog's digest.

use std::hash::Hash;
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::{Ask, Lane, Miss, Score};
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::{ReadChunk, StoreError};
use keyfall_types::{GroupEpoch, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::placement::read_order;
use crate::{
    CALL_TIMEOUT, Demand, GIVE_UP_AFTER, Inner, ReplicaError, Replicas, too_late, unavailable,
};

const READ: Ask = Ask {
    name: "chunk read",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(5),
    transfer: Duration::ZERO,
    resend_after: Duration::from_secs(2),
    retries: true,
    limit: GIVE_UP_AFTER,
};
/// All members may lack a chunk for a moment, to a gateway whose view of the group is behind, or
/// while repair fetches it from a member that has just left.
const MISSING_FOR_SURE: Duration = Duration::from_secs(2);

/// The nodes that have told one read that they lack its chunk, in one epoch of the group.
struct Lacking {
    epoch: Option<GroupEpoch>,
    /// When the read first saw that epoch.
    since: Instant,
    nodes: Vec<NodeId>,
    /// These have a copy, but its key is lost.
    keyless: Vec<NodeId>,
}

impl Lacking {
    fn new(epoch: Option<GroupEpoch>) -> Self {
        Self { epoch, since: Instant::now(), nodes: Vec::new(), keyless: Vec::new() }
    }

    fn has_heard(&self, node: NodeId) -> bool {
        self.nodes.contains(&node) || self.keyless.contains(&node)
    }
}

impl Replicas {
    /// Notes a download, and says whether one of the same `subject` came lately. The subject must
    /// outlast an overwrite, since that is when every gateway needs the same new chunks at once.
    pub fn note_download(&self, subject: impl Hash) -> Demand {
        self.0.cache.note_download(subject)
    }

    pub async fn read(
        &self,
        tenant: TenantId,
        chunk: &ChunkRef,
        demand: Demand,
    ) -> Result<Bytes, ReplicaError> {
        let fenced_versions = self.0.member.view().fenced_versions(tenant);
        let read = ReadChunk { tenant, chunk: *chunk, fenced_versions };
        let fetch = async {
            match (demand == Demand::Repeated).then(|| self.0.relay_for(chunk)).flatten() {
                Some(relay) => Box::pin(self.0.fetch_through(relay, &read)).await,
                None => self.0.fetch(&read).await,
            }
        };
        self.0.cache.get_or_fetch(chunk, fenced_versions, demand, fetch).await
    }
}

impl Inner {
    pub async fn fetch(&self, read: &ReadChunk) -> Result<Bytes, ReplicaError> {
        let chunk = &read.chunk;
        let (began, lacking) = (Instant::now(), Mutex::new(Lacking::new(None)));
        let holders = || {
            let view = self.member.view();
            let Some(group) = view.group_of(chunk) else {
                // A group that is newer than the view may be anywhere, and this node is as good a guess.
                return vec![self.net.me()];
            };
            let mut lacking = lacking.lock();
            if lacking.epoch != Some(group.epoch) {
                *lacking = Lacking::new(Some(group.epoch));
            }
            if lacking.since.elapsed() >= MISSING_FOR_SURE
                && group.nodes().all(|node| lacking.nodes.contains(&node))
            {
                return Vec::new();
            }
            if !lacking.keyless.is_empty()
                && group
                    .nodes()
                    .all(|node| lacking.has_heard(node) || self.score(&view, node) == Score::Silent)
            {
                return Vec::new();
            }
            let me = self.net.me();
            let mut holders = read_order(group, chunk, me, |node| self.rank(&view, node)).to_vec();
            // A holder that is being evicted cannot open its copy, so this node fetches and opens it.
            if !group.has_member(me) && group.nodes().any(|node| view.is_denied_keys(node)) {
                holders.push(me);
            }
            holders
        };
        let ask = async |node, left: Duration| {
            let asked_in = lacking.lock().epoch;
            lacking.lock().nodes.retain(|other| *other != node);
            match self.net.call(node, read.clone(), left.min(CALL_TIMEOUT)).await {
                Ok(Ok(content)) if keyfall_crypto::digest(&content) == chunk.digest => {
                    return Ok(content);
                }
                Ok(Ok(_)) => {
                    tracing::error!(%node, chunk = %chunk.id, "a copy opened, but to the wrong content");
                }
                Ok(Err(StoreError::NotHere | StoreError::Damaged)) => {}
                Ok(Err(StoreError::KeyLost(()))) => {
                    lacking.lock().keyless.push(node);
                    return Err(Miss::Elsewhere(ReplicaError::KeyLost));
                }
                Ok(Err(error)) => return Err(Miss::Refused(unavailable(error))),
                Err(error) => return Err(Miss::Elsewhere(unavailable(error))),
            }
            let mut lacking = lacking.lock();
            if lacking.epoch == asked_in {
                lacking.nodes.push(node);
            }
            Err(Miss::Elsewhere(ReplicaError::Missing))
        };
        self.net.ask(&READ, holders, ask).await.map_err(|cause| match cause {
            _ if !lacking.lock().keyless.is_empty() => ReplicaError::KeyLost,
            Some(ReplicaError::Missing) if began.elapsed() >= GIVE_UP_AFTER => too_late(),
            cause => cause.unwrap_or_else(too_late),
        })
    }
}
