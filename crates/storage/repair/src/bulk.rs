//! Copies the bulk of a group from several members at once, from each in the order of its files.
//!
//! This only saves time. A fill is judged by the comparisons that follow it (rule 10).

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_store::Admission;
use keyfall_types::{ChunkId, GroupEpoch, GroupId, NodeId, TenantId};
use parking_lot::Mutex;

use crate::compare::SLICES_PER_LIST;
use crate::copy::{BYTES_PER_FETCH, CHUNKS_PER_FETCH};
use crate::wire::{Content, LocateCopies, LocatedCopy};
use crate::{Repair, RepairError, SLOW_CALL};

/// About 4 MB for each source of each running fill. A larger group takes several rounds.
const COPIES_PER_ROUND: usize = 1 << 16;
const FETCHES_PER_SOURCE: usize = 3;

/// One fill's. Each source takes the next copies that no other has, so the quicker gives more.
pub struct BulkCopy<'a> {
    repair: &'a Repair,
    group: GroupId,
    /// Only these tenants' shares, or all.
    tenants: Option<&'a BTreeSet<TenantId>>,
    in_flight: Mutex<BTreeSet<ChunkId>>,
}

impl<'a> BulkCopy<'a> {
    pub fn new(repair: &'a Repair, group: GroupId) -> Self {
        Self { repair, group, tenants: None, in_flight: Mutex::default() }
    }

    pub fn of_shares(repair: &'a Repair, group: GroupId, tenants: &'a BTreeSet<TenantId>) -> Self {
        Self { tenants: Some(tenants), ..Self::new(repair, group) }
    }

    pub async fn take_from(&self, peer: NodeId, epoch: GroupEpoch) -> Result<(), RepairError> {
        let (Repair { net, store, .. }, group) = (self.repair, self.group);
        let slices = self.repair.compare_with(peer, group, epoch).await?.slices;
        let mut lacking = Vec::new();
        for slices in slices.chunks(SLICES_PER_LIST) {
            let (slices, tenants) = (slices.to_vec(), self.tenants.cloned());
            let copies = net.call(peer, LocateCopies { group, slices, tenants }, SLOW_CALL);
            let copies = copies.await?.into_iter();
            lacking.extend(copies.filter(|copy| !store.has(group, copy.content.chunk)));
            if lacking.len() >= COPIES_PER_ROUND {
                self.fetch_all(peer, std::mem::take(&mut lacking)).await?;
            }
        }
        self.fetch_all(peer, lacking).await
    }

    async fn fetch_all(
        &self,
        peer: NodeId,
        mut copies: Vec<LocatedCopy>,
    ) -> Result<(), RepairError> {
        // A revoked copy costs its source a key call, unless the sweep gets to it first.
        copies.sort_unstable_by_key(|copy| (copy.is_revoked, copy.place));
        let mut copies = copies.into_iter();
        let batches = stream::iter(std::iter::from_fn(|| self.claim_batch(&mut copies)));
        let fetches = batches.map(|batch| self.fetch(peer, batch));
        fetches.buffer_unordered(FETCHES_PER_SOURCE).try_collect().await
    }

    fn claim_batch(&self, copies: &mut impl Iterator<Item = LocatedCopy>) -> Option<Vec<Content>> {
        let (mut batch, mut batch_bytes, mut in_flight) = (Vec::new(), 0, self.in_flight.lock());
        while batch.len() < CHUNKS_PER_FETCH
            && batch_bytes < BYTES_PER_FETCH
            && let Some(LocatedCopy { content, bytes, .. }) = copies.next()
        {
            if !self.repair.store.has(self.group, content.chunk) && in_flight.insert(content.chunk)
            {
                batch.push(content);
                batch_bytes += bytes;
            }
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }

    async fn fetch(&self, peer: NodeId, batch: Vec<Content>) -> Result<(), RepairError> {
        self.repair.copy_from(peer, self.group, &batch, Admission::Repair).await?;
        let mut in_flight = self.in_flight.lock();
        batch.iter().for_each(|content| _ = in_flight.remove(&content.chunk));
        Ok(())
    }
}
