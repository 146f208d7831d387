//! Seals a chunk, sends it to a group, and waits until so many witnesses have synced it that it is safe.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use keyfall_crypto::{Encoded, body_len, seal_shards};
use keyfall_net::{Ask, Lane, Miss};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::keys::KeyError;
use keyfall_proto::store::{PutCopy, StoreError};
use keyfall_proto::view::{ClusterView, Code, Group, ShardId};
use keyfall_types::{KeyVersion, NodeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::trials;
use crate::tries::{Tries, Try, code_for};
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
/// A code needs more members than a majority. They get this long after the majority, or twice what
/// that took, and then the chunk goes elsewhere.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
const PROMPT_WITHIN: Duration = Duration::from_millis(250);
const LONGEST_WAIT_FOR_LAST_COPY: Duration = Duration::from_millis(200);
/// Disks in so many groups were full that others are unlikely to have space.
const FULL_GROUPS_TO_GIVE_UP: u32 = 8;
/// The scrub finds the rest.
const MAX_UNUSED: usize = 16_384;

/// What the tries of one chunk share.
struct Write<'a> {
    owner: &'a Owner,
    content: &'a [u8],
    /// For copies, and for the one other code that the chunk may get.
    encoded: [OnceLock<Encoded<'a>>; 2],
    tries: Mutex<Tries>,
    sent: Mutex<Vec<ChunkRef>>,
    /// The groups of the tries that are under way.
    open: Mutex<Vec<Group>>,
}

impl Write<'_> {
    fn encoded(&self, code: Code) -> &Encoded<'_> {
        self.encoded[usize::from(code != Code::Copies)]
            .get_or_init(|| Encoded::new(code, self.content))
    }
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
        let code = code_for(&self.0.member.view(), content.len(), self.0.chunk_bytes);
        let (tries, (encoded, sent, open)) = (Mutex::new(Tries::new(code)), Default::default());
        let write = Write { owner, content: &content, encoded, tries, sent, open };
        let full_groups = AtomicU32::new(0);
        let tries = || match full_groups.load(Relaxed) {
            FULL_GROUPS_TO_GIVE_UP.. => Vec::new(),
            _ => (0..GROUPS_PER_ROUND).collect(),
        };
        let attempt = async |_: usize, _| match self.0.try_write(&write).await {
            answer @ (Ok(_) | Err(ReplicaError::KeyLost)) => Ok(answer),
            Err(error) => {
                full_groups.fetch_add((error == ReplicaError::DiskFull).into(), Relaxed);
                Err(Miss::Elsewhere(error))
            }
        };
        let written = self.0.net.ask(&WRITE, tries, attempt).await;
        let written = written.unwrap_or_else(|cause| Err(cause.unwrap_or_else(too_late)));
        if let Ok((chunk, _)) = &written {
            self.0.rewrites.note_written();
            self.0.counts.note_written(code, Code::of_group(chunk.group));
        }
        let mut unused = write.sent.into_inner();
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
    async fn try_write(&self, write: &Write<'_>) -> Result<(ChunkRef, KeyVersion), ReplicaError> {
        let tenant = write.owner.object.tenant;
        let key = self.keys.take(tenant).await.map_err(|error| match error {
            KeyError::Lost(()) => ReplicaError::KeyLost,
            other => unavailable(other),
        })?;
        while !self.may_write_again(&write.open.lock()) {
            sleep(LEAST_PATIENCE).await;
        }
        let view = self.member.view();
        let preferred = self.locality.preferred_groups(&view, tenant);
        let score = |node| self.score(&view, node);
        let is_due = |node| view.is_fit(node) && self.trials.is_due(node);
        let chosen = write.tries.lock().next_group(
            &view,
            key.chunk,
            &preferred,
            score,
            is_due,
            rand::random,
        );
        let Try { id, group, on_trial } =
            chosen.ok_or_else(|| unavailable("no placement group is open"))?;
        let records =
            seal_shards(&key, id.origin(), write.owner.clone(), write.encoded(group.code()));
        let stored = (records[0].header.chunk, key.version);
        write.sent.lock().push(stored.0);
        let put = |shard: ShardId| PutCopy {
            record: records[shard.number()].clone(),
            epoch: group.epoch,
            revision: view.revision,
            data_key: Some(key.key.clone()),
        };
        write.open.lock().push(group.clone());
        let replicated = self.replicate(&view, group, &on_trial, write, put).await;
        write.open.lock().extract_if(.., |it| it == group).next();
        replicated.map(|()| stored)
    }

    /// That is free unless a try in one of the `late` groups may yet succeed.
    fn may_write_again(&self, late: &[Group]) -> bool {
        let is_hopeless = |group: &Group| {
            group.witnesses().filter(|node| !self.net.is_silent(*node)).count()
                < group.code().safe()
        };
        late.iter().all(is_hopeless) || self.rewrites.try_pay()
    }

    async fn replicate(
        &self,
        view: &ClusterView,
        group: &Group,
        on_trial: &[NodeId],
        write: &Write<'_>,
        put: impl Fn(ShardId) -> PutCopy,
    ) -> Result<(), ReplicaError> {
        // A node that is being evicted gets neither the record nor its key.
        let takers = group.members.into_iter().filter(|one| !view.is_denied_keys(one.node));
        let mut awaited =
            Vec::from_iter(takers.clone().filter(|one| one.filled).map(|one| one.node));
        let mut calls: FuturesUnordered<_> = takers
            .map(|member| {
                let put = put(group.shard_of(member.node).expect("each member has a seat"));
                let net = self.net.clone();
                async move { (member, net.call(member.node, put, CALL_TIMEOUT).await) }
            })
            .collect();
        let (code, began) = (group.code(), Instant::now());
        // A mended mount hides what was written beneath it, so enough to read must be elsewhere.
        let is_enough = |nodes: &[NodeId]| {
            let mounted = nodes.iter().filter(|node| !view.condition(**node).is_unmounted());
            nodes.len() >= code.safe() && mounted.count() >= code.needed()
        };
        let (mut synced, mut late_at) = (Vec::new(), None);
        // A prompt majority shows that the late members are slow by themselves, and not by an overload.
        let mut was_prompt = false;
        while !is_enough(&synced) {
            let next = match late_at.filter(|_| synced.len() < code.safe()) {
                Some(late_at) => timeout_at(late_at, calls.next()).await,
                None => Ok(calls.next().await),
            };
            let Ok(next) = next else {
                let is_trial = awaited.iter().any(|node| on_trial.contains(node));
                if !is_trial && !was_prompt && !self.may_write_again(std::slice::from_ref(group)) {
                    late_at = Some(Instant::now() + LEAST_PATIENCE);
                    continue;
                }
                self.trials.note_failures(&awaited);
                write.tries.lock().shun(awaited);
                return Err(too_late());
            };
            let (member, outcome) = next.expect("enough witnesses are left");
            awaited.retain(|node| *node != member.node);
            let error = match outcome {
                // Rule 11: a disk that is being refilled counts toward no majority.
                _ if !member.filled => continue,
                Ok(Ok(())) => {
                    synced.push(member.node);
                    was_prompt |=
                        synced.len() == code.majority() && began.elapsed() < PROMPT_WITHIN;
                    let patience = if awaited.iter().all(|node| on_trial.contains(node)) {
                        Some(trials::PATIENCE.max(began.elapsed()))
                    } else {
                        let usual = LEAST_PATIENCE.max(began.elapsed() * 2);
                        (synced.len() == code.majority()).then_some(usual)
                    };
                    late_at =
                        patience.map(|it| Instant::now() + it).into_iter().chain(late_at).min();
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
            self.trials.note_failures(&[member.node]);
            write.tries.lock().shun([member.node]);
            if !is_enough(&[&synced[..], &awaited].concat()) {
                return Err(error);
            }
        }
        if !calls.is_empty() {
            let len = body_len(code, write.content.len() as u32) * calls.len();
            self.let_trail(group, len as u32, calls.count()).await;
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
