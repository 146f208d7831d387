//! Reads a chunk from any holder, with hedging, and checks it against the catalog's digest.

use std::time::Duration;

use bytes::Bytes;
use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::store::{ReadChunk, StoreError};
use keyfall_types::{NodeId, TenantId};
use tokio::time::{Instant, sleep};

use crate::placement::read_order;
use crate::{BACKOFF, CALL_TIMEOUT, GIVE_UP_AFTER, Inner, ReplicaError, Replicas};

pub const SOONEST_HEDGE: Duration = Duration::from_millis(15);
pub const LATEST_HEDGE: Duration = Duration::from_millis(300);
/// All members may lack a chunk for a moment, to a gateway whose view of the group is behind.
const MISSING_FOR_SURE: Duration = Duration::from_secs(2);

impl Replicas {
    pub async fn read(&self, tenant: TenantId, chunk: &ChunkRef) -> Result<Bytes, ReplicaError> {
        self.0.cache.get_or_fetch(chunk, self.0.fetch(tenant, chunk)).await
    }
}

impl Inner {
    async fn fetch(&self, tenant: TenantId, chunk: &ChunkRef) -> Result<Bytes, ReplicaError> {
        let began = Instant::now();
        let mut backoff = BACKOFF;
        loop {
            let error = match self.ask_group(tenant, chunk).await {
                Ok(content) => {
                    self.reads.record(began.elapsed());
                    return Ok(content);
                }
                Err(error) => error,
            };
            let patience =
                if error == ReplicaError::Missing { MISSING_FOR_SURE } else { GIVE_UP_AFTER };
            if began.elapsed() >= patience {
                return Err(error);
            }
            sleep(backoff.next_pause()).await;
        }
    }

    async fn ask_group(&self, tenant: TenantId, chunk: &ChunkRef) -> Result<Bytes, ReplicaError> {
        let view = self.member.view();
        let group = view.groups.get(&chunk.group).ok_or_else(|| {
            ReplicaError::Unavailable("this node has not heard of the placement group yet".into())
        })?;
        let order = read_order(
            group,
            chunk,
            self.net.me(),
            |node| self.looks_healthy(&view, node),
            |node| self.net.latency(node),
            |node| self.net.relief(node),
        );
        let ask = |node| self.ask_holder(node, tenant, chunk);
        keyfall_net::hedge(order, self.reads.limit(), ask).await.map_err(|errors| {
            let passing = errors.into_iter().find(|error| *error != ReplicaError::Missing);
            passing.unwrap_or(ReplicaError::Missing)
        })
    }

    async fn ask_holder(
        &self,
        node: NodeId,
        tenant: TenantId,
        chunk: &ChunkRef,
    ) -> Result<Bytes, ReplicaError> {
        match self.net.call(node, ReadChunk { tenant, chunk: *chunk }, CALL_TIMEOUT).await {
            Ok(Ok(content)) if keyfall_crypto::digest(&content) == chunk.digest => Ok(content),
            Ok(Ok(_)) => {
                tracing::error!(%node, chunk = %chunk.id, "a copy opened, but to the wrong content");
                Err(ReplicaError::Missing)
            }
            Ok(Err(StoreError::NotHere | StoreError::Damaged)) => Err(ReplicaError::Missing),
            Ok(Err(error)) => Err(ReplicaError::Unavailable(error.to_string())),
            Err(error) => Err(ReplicaError::Unavailable(error.to_string())),
        }
    }
}
