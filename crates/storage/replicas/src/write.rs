//! Seals a chunk, sends it to a group, and waits for a majority of witnesses to sync it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use keyfall_net::{Ask, Lane, Miss, Score};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::keys::KeyError;
use keyfall_proto::store::{PutCopy, StoreError};
use keyfall_proto::view::{ClusterView, Code, Group};
use keyfall_types::{KeyVersion, NodeId};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::placement::choose_group;
use crate::{CALL_TIMEOUT, GIVE_UP_AFTER, Inner, ReplicaError, Replicas, too_late, unavailable};

pub const MAX_TRAILING_BYTES: usize = 64 << 20;

/// With two members of a group stalled, another group is quicker than waiting.
const WRITE: Ask = Ask {
    name: "chunk write",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(750),
    transfer: Duration::ZERO,
    resend_after: CALL_TIMEOUT,
    retries: true,
    limit: GIVE_UP_AFTER,
};
const GROUPS_PER_ROUND: usize = 3;
const LONGEST_WAIT_FOR_LAST_COPY: Duration = Duration::from_millis(200);
/// Disks in so many groups were full that others are unlikely to have space.
const FULL_GROUPS_TO_GIVE_UP: u32 = 8;
/// The scrub finds the rest.
const MAX_UNUSED: usize = 16_384;

#[derive(Default)]
struct Tried {
    nodes: Vec<NodeId>,
    chunks: Vec<ChunkRef>,
}

impl Replicas {
    /// Each try uses a new chunk id and data key. What the others left behind is never referred to.
    ///
    /// The box keeps the compiler from checking and building this deep future again in every caller.
    pub fn write<'a>(
        &'a self,
        owner: &'a Owner,
        content: Bytes,
    ) -> BoxFuture<'a, Result<(ChunkRef, KeyVersion), ReplicaError>> {
        Box::pin(self.try_groups(owner, content))
    }

    async fn try_groups(
        &self,
        owner: &Owner,
        content: Bytes,
    ) -> Result<(ChunkRef, KeyVersion), ReplicaError> {
        let (tried, full_groups) = (Mutex::<Tried>::default(), AtomicU32::new(0));
        let tries = || match full_groups.load(Relaxed) {
            FULL_GROUPS_TO_GIVE_UP.. => Vec::new(),
            _ => (0..GROUPS_PER_ROUND).collect(),
        };
        let attempt = async |_: usize, _| match self.0.try_write(owner, &content, &tried).await {
            answer @ (Ok(_) | Err(ReplicaError::KeyLost)) => Ok(answer),
            Err(error) => {
                full_groups.fetch_add((error == ReplicaError::DiskFull).into(), Relaxed);
                Err(Miss::Elsewhere(error))
            }
        };
        let written = self.0.net.ask(&WRITE, tries, attempt).await;
        let written = written.unwrap_or_else(|cause| Err(cause.unwrap_or_else(too_late)));
        let mut unused = tried.into_inner().chunks;
        unused.retain(|chunk| !written.as_ref().is_ok_and(|(used, _)| used == chunk));
        if !unused.is_empty() {
            let mut to_drop = self.0.unused.lock();
            to_drop.extend(unused.into_iter().map(|chunk| (chunk, owner.clone())));
            to_drop.truncate(MAX_UNUSED);
        }
        written
    }

    /// The tries since the last call that failed, or lost to another.
    pub fn take_unused(&self) -> Vec<(ChunkRef, Owner)> {
        std::mem::take(&mut self.0.unused.lock())
    }
}

impl Inner {
    /// Avoids the nodes that were `tried` if it can, and adds its own.
    async fn try_write(
        &self,
        owner: &Owner,
        content: &[u8],
        tried: &Mutex<Tried>,
    ) -> Result<(ChunkRef, KeyVersion), ReplicaError> {
        let key = self.keys.take(owner.object.tenant).await.map_err(|error| match error {
            KeyError::Lost(()) => ReplicaError::KeyLost,
            other => unavailable(other),
        })?;
        let view = self.member.view();
        let score = |node| match self.score(&view, node) {
            score if tried.lock().nodes.contains(&node) => score.max(Score::Slow),
            score => score,
        };
        let preferred = self.locality.preferred_groups(&view, owner.object.tenant);
        let (id, group) =
            choose_group(&view, Code::Copies, key.chunk, &preferred, score, rand::random)
                .ok_or_else(|| unavailable("no placement group is open"))?;
        tried.lock().nodes.extend(group.nodes());
        let record = keyfall_crypto::seal(&key, id.origin(), owner.clone(), content);
        let stored = (record.header.chunk, record.header.key_version);
        tried.lock().chunks.push(record.header.chunk);
        let data_key = Some(key.key);
        let put = PutCopy { record, epoch: group.epoch, revision: view.revision, data_key };
        self.replicate(&view, group, &put).await.map(|()| stored)
    }

    async fn replicate(
        &self,
        view: &ClusterView,
        group: &Group,
        put: &PutCopy,
    ) -> Result<(), ReplicaError> {
        // A node that is being evicted gets neither the record nor its key.
        let takers = group.members.into_iter().filter(|one| !view.is_denied_keys(one.node));
        let witnesses = takers.clone().filter(|one| one.filled);
        let mut calls: FuturesUnordered<_> = takers
            .map(|member| {
                let (net, put) = (self.net.clone(), put.clone());
                async move { (member, net.call(member.node, put, CALL_TIMEOUT).await) }
            })
            .collect();
        let safe = group.code().safe();
        let (mut synced, mut failures_allowed) = (0, witnesses.clone().count() - safe);
        // A mended mount hides what was written beneath it, so one copy must be elsewhere.
        let is_mounted = |node| !view.condition(node).is_unmounted();
        let mut mounted_left = witnesses.filter(|one| is_mounted(one.node)).count();
        let mut has_mounted_copy = false;
        while synced < safe || !has_mounted_copy {
            let (member, outcome) = calls.next().await.expect("enough witnesses are left");
            let error = match outcome {
                // Rule 11: a disk that is being refilled counts toward no majority.
                _ if !member.filled => continue,
                Ok(Ok(())) => {
                    synced += 1;
                    has_mounted_copy |= is_mounted(member.node);
                    continue;
                }
                Ok(Err(error @ (StoreError::Fenced(newer) | StoreError::GroupChanged(newer)))) => {
                    self.member.catch_up(newer).await;
                    return Err(unavailable(error));
                }
                Ok(Err(StoreError::DiskFull)) => ReplicaError::DiskFull,
                Ok(Err(error)) => unavailable(error),
                Err(error) => unavailable(error),
            };
            self.net.note_refusal(member.node);
            mounted_left -= usize::from(is_mounted(member.node));
            failures_allowed =
                failures_allowed.checked_sub(1).filter(|_| mounted_left > 0).ok_or(error)?;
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
        } else if !group.nodes().any(|node| self.net.is_silent(node)) {
            let _ = timeout(LONGEST_WAIT_FOR_LAST_COPY, rest).await;
        }
    }
}
