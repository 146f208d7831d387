//! Fetches records from a peer and passes them through this node's door.

use futures::future::try_join_all;
use keyfall_proto::chunk::Record;
use keyfall_proto::store::StoreError;
use keyfall_store::Admission;
use keyfall_types::{ChunkId, GroupId, NodeId};

use crate::wire::FetchCopies;
use crate::{Repair, RepairError, SLOW_CALL};

const CHUNKS_PER_FETCH: usize = 256;

impl Repair {
    /// On success this node has each of `chunks` of which `peer` has a sound copy.
    ///
    /// A record that a revocation overtakes is refused at the door (rule 1). That is an error
    /// here, and the next try gets it sealed again by the peer's custodian.
    pub(crate) async fn copy_from(
        &self,
        peer: NodeId,
        group: GroupId,
        chunks: Vec<ChunkId>,
    ) -> Result<(), RepairError> {
        let mut rest = &chunks[..];
        while !rest.is_empty() {
            let _turn = self.fetches.acquire().await;
            let chunks = rest[..rest.len().min(CHUNKS_PER_FETCH)].to_vec();
            let mut records = self.net.call(peer, FetchCopies { group, chunks }, SLOW_CALL).await?;
            if self.member.view().is_evicted(peer) {
                records = self.opener.reseal_revoked(records).await;
            }
            rest = rest.get(records.len().max(1)..).unwrap_or_default();
            try_join_all(records.into_iter().map(|record| self.admit_fetched(record))).await?;
        }
        Ok(())
    }

    async fn admit_fetched(&self, record: Result<Record, StoreError>) -> Result<(), StoreError> {
        match record {
            Ok(record) => self.store.admit(record, Admission::Repair).await,
            Err(StoreError::NotHere | StoreError::Damaged) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
