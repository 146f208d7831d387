//! Seals a chunk, sends it to a group, and waits for a majority of witnesses to sync it.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::store::{PutCopy, StoreError};
use keyfall_proto::view::{Group, MAJORITY};
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::placement::choose_group;
use crate::{BACKOFF, CALL_TIMEOUT, GIVE_UP_AFTER, Inner, ReplicaError, Replicas};

pub const MAX_TRAILING_BYTES: usize = 64 << 20;

/// With two members of a group stalled, another group is quicker than waiting. The wait doubles
/// with each try, so that a cluster that is slow all over still gets there.
const FIRST_TRY_TIMEOUT: Duration = Duration::from_millis(750);
/// Disks in so many groups were full that others are unlikely to have room.
const FULL_GROUPS_TO_GIVE_UP: u32 = 8;

impl Replicas {
    /// Each try uses a new chunk id and data key. What a failed try left behind is never referred
    /// to, and its range condemns it in time.
    pub async fn write(&self, owner: &Owner, content: Bytes) -> Result<ChunkRef, ReplicaError> {
        let deadline = Instant::now() + GIVE_UP_AFTER;
        let (mut shunned, mut try_timeout) = (Vec::new(), FIRST_TRY_TIMEOUT);
        let (mut backoff, mut full_groups) = (BACKOFF, 0);
        loop {
            let attempt = self.0.try_write(owner, &content, &mut shunned);
            let error = match timeout(try_timeout, attempt).await {
                Ok(Ok(chunk)) => return Ok(chunk),
                Ok(Err(error)) => error,
                Err(_) => {
                    try_timeout *= 2;
                    ReplicaError::Unavailable("no answer in time".into())
                }
            };
            full_groups += u32::from(error == ReplicaError::DiskFull);
            if full_groups == FULL_GROUPS_TO_GIVE_UP || Instant::now() >= deadline {
                return Err(error);
            }
            sleep(backoff.next_pause()).await;
        }
    }
}

impl Inner {
    /// Adds to `shunned` the nodes that the next try should avoid if it can.
    async fn try_write(
        &self,
        owner: &Owner,
        content: &[u8],
        shunned: &mut Vec<NodeId>,
    ) -> Result<ChunkRef, ReplicaError> {
        let key = self.keys.take(owner.object.tenant).await;
        let key = key.map_err(|error| ReplicaError::Unavailable(error.to_string()))?;
        let view = self.member.view();
        // A copy that stays here costs this node no more than one that it sends.
        let lot = f64::from(key.chunk.0[2]) / 256.0;
        let is_spared = |node| node != self.net.me() && lot < self.net.relief(node);
        let is_healthy =
            |node| !shunned.contains(&node) && !is_spared(node) && self.looks_healthy(&view, node);
        let preferred = self.locality.preferred_groups(&view, owner.object.tenant);
        let (id, group) = choose_group(&view, &preferred, is_healthy, rand::random)
            .ok_or_else(|| ReplicaError::Unavailable("no placement group is open".into()))?;
        let record = keyfall_crypto::seal(&key, id, owner.clone(), content);
        let chunk = record.header.chunk;
        let put = PutCopy { record, epoch: group.epoch, revision: view.revision };
        self.replicate(group, &put, shunned).await.map(|()| chunk)
    }

    async fn replicate(
        &self,
        group: &Group,
        put: &PutCopy,
        shunned: &mut Vec<NodeId>,
    ) -> Result<(), ReplicaError> {
        let mut calls: FuturesUnordered<_> = group
            .members
            .iter()
            .map(|&member| {
                let (net, put) = (self.net.clone(), put.clone());
                async move { (member, net.call(member.node, put, CALL_TIMEOUT).await) }
            })
            .collect();
        let (mut synced, mut spare) = (0, group.witnesses().count() - MAJORITY);
        while synced < MAJORITY {
            let (member, outcome) = calls.next().await.expect("enough witnesses are left");
            let error = match outcome {
                // Rule 11: a disk that is being refilled counts toward no majority.
                _ if !member.filled => continue,
                Ok(Ok(())) => {
                    synced += 1;
                    continue;
                }
                Ok(Err(error @ (StoreError::Fenced(newer) | StoreError::GroupChanged(newer)))) => {
                    self.member.catch_up(newer).await;
                    return Err(ReplicaError::Unavailable(error.to_string()));
                }
                Ok(Err(StoreError::DiskFull)) => ReplicaError::DiskFull,
                Ok(Err(error)) => ReplicaError::Unavailable(error.to_string()),
                Err(error) => ReplicaError::Unavailable(error.to_string()),
            };
            shunned.push(member.node);
            spare = spare.checked_sub(1).ok_or(error)?;
        }
        if !calls.is_empty() {
            self.let_trail(group, put.record.header.chunk.len, calls.count()).await;
        }
        Ok(())
    }

    /// Lets the last copy finish behind the client's back, while memory allows. Past that, a slow
    /// member slows the writer, and a stalled one is left to repair.
    async fn let_trail(
        &self,
        group: &Group,
        len: u32,
        rest: impl Future<Output = usize> + Send + 'static,
    ) {
        if let Ok(permit) = self.trailing_bytes.clone().try_acquire_many_owned(len) {
            tokio::spawn(async move {
                rest.await;
                drop(permit);
            });
        } else if !group.nodes().any(|node| self.net.is_suspect(node)) {
            let _ = timeout(FIRST_TRY_TIMEOUT / 4, rest).await;
        }
    }
}
