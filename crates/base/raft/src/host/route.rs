//! Finds the replica that a message is for, and makes one that is missing.

use std::sync::{Arc, Weak};

use futures::future::join_all;
use keyfall_net::{Net, Peer, RpcError};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::{Host, Inner};
use crate::core::recovery::{LogCondition, PeerState};
use crate::core::starts::Ends;
use crate::replica::{Context, Past, Replica};
use crate::wire::{Answer, Batch, Bulk, Envelope, Message, Refusal, Reply};
use crate::{GroupKey, ReplicaId};

/// How long a founder has to make its own replica, before its peers' calls make an empty one that
/// may cost a snapshot.
const FOUNDER_GRACE_TICKS: u32 = 40;
const FIRST_VOTE_WAIT_TICKS: u32 = 5;

impl Host {
    pub(super) fn serve(&self, net: &Net) {
        let inner = Arc::downgrade(&self.0);
        net.handle(move |peer, Batch(envelopes, ends)| {
            join_all(
                envelopes.into_iter().map(|envelope| route(inner.clone(), peer, ends, envelope)),
            )
        });
        let inner = Arc::downgrade(&self.0);
        net.handle(move |peer, Bulk(envelope, ends)| route(inner.clone(), peer, ends, envelope));
    }

    async fn find(&self, peer: Peer, envelope: &Envelope) -> Result<Arc<Replica>, Refusal> {
        let Envelope { group, from, to, .. } = *envelope;
        let config = &self.0.context.config;
        if peer.role != config.role || peer.node != from.node {
            return Err(RpcError::Forbidden.into());
        }
        let find = || self.replica(group).filter(|replica| replica.id == to);
        // Raft follows whoever claims a higher term. A probe only tells the sender that it has left.
        if self.0.context.net.is_evicted(from.node)
            && !matches!(envelope.message, Message::Probe { .. } | Message::Find)
            && !find().is_some_and(|replica| replica.has_voter(from))
        {
            return Err(RpcError::Evicted.into());
        }
        // A split's first election can arrive just before the split is applied here.
        if matches!(envelope.message, Message::Vote(_)) && to.is_founder() && self.is_mine(to) {
            let founded = async {
                while let (added, None) = (self.0.replica_added.notified(), find()) {
                    added.await;
                }
            };
            _ = tokio::time::timeout(config.timing.ticks(FIRST_VOTE_WAIT_TICKS), founded).await;
        }
        find().ok_or_else(|| {
            if envelope.message.is_invitation() {
                self.consider_invitation(group, to, from);
            }
            Refusal::UnknownReplica
        })
    }

    /// Whether a replica that is not here went with a disk, or never came. One that was removed did
    /// not, and its absence is no answer: the asker's members are out of date.
    fn has_lost(&self, group: GroupKey, id: ReplicaId) -> bool {
        let context = &self.0.context;
        // An old disk may still have the replica that this node had before it joined again.
        let is_empty = self.replica(group).is_none_or(|here| here.id.serial < id.serial)
            && !context.wal.was_destroyed(group, id.serial);
        // A later disk is absent too, when an earlier one has come back in its place.
        id.incarnation != context.config.incarnation || is_empty
    }

    /// A member calls a replica that is not here: a new learner, or a founder that missed a split.
    fn consider_invitation(&self, group: GroupKey, id: ReplicaId, caller: ReplicaId) {
        let context = &self.0.context;
        if !self.is_mine(id) || context.stopped.is_cancelled() {
            return;
        }
        let Ok(only) = self.lock(group).try_lock_owned() else { return };
        let superseded = self.replica(group).is_some_and(|old| old.id.serial >= id.serial);
        if superseded || context.wal.was_destroyed(group, id.serial) {
            return;
        }
        if id.is_founder() {
            let called = *self.0.missing_founders.lock().entry(group).or_insert_with(Instant::now);
            if called.elapsed() < context.config.timing.ticks(FOUNDER_GRACE_TICKS) {
                return;
            }
        }
        if self.0.factory.admits(group) {
            tokio::spawn(self.clone().join(group, id, caller, only));
        }
    }

    async fn join(
        self,
        group: GroupKey,
        id: ReplicaId,
        caller: ReplicaId,
        _only: OwnedMutexGuard<()>,
    ) {
        let joined = async {
            self.dismantle(group, id.serial).await?;
            let machine = self.0.factory.open(group).await?;
            // State that outlived its log is used, so the log will start after it.
            let applied = machine.applied();
            if !applied.is_empty() {
                machine.make_durable().await?;
            }
            self.add(group, id, machine, applied, Past::Unknown { contact: Some(caller) }).await
        };
        _ = joined.await.map_err(self.fatal());
    }
}

async fn route(inner: Weak<Inner>, peer: Peer, ends: Ends, envelope: Envelope) -> Answer {
    let running = inner.upgrade().filter(|inner| !inner.context.stopped.is_cancelled());
    let host = Host(running.ok_or(Refusal::UnknownReplica)?);
    let Context { queues, config, net, .. } = &*host.0.context;
    queues.refuse_if_abandoned(peer.node)?;
    if peer.role == config.role && !net.is_evicted(peer.node) {
        queues.starts.learn_own(ends);
    }
    let (queues, is_recovery) =
        (queues.clone(), matches!(envelope.message, Message::Recover { .. } | Message::Find));
    let check_ends = || match queues.starts.admit(peer.node, ends, is_recovery) {
        true => Ok(()),
        false => Err(Refusal::failed("one of the two nodes has started again elsewhere")),
    };
    check_ends()?;
    let replica = match (host.find(peer, &envelope).await, &envelope.message) {
        (Err(Refusal::UnknownReplica), Message::Find) => {
            return Ok(Reply::Found(host.replica(envelope.group).map(|replica| replica.id)));
        }
        (Err(Refusal::UnknownReplica), Message::Recover { .. })
            if host.has_lost(envelope.group, envelope.to) =>
        {
            return Ok(Reply::State(PeerState {
                condition: LogCondition::Lost,
                ..PeerState::default()
            }));
        }
        (found, _) => found?,
    };
    drop(host);
    let answer = replica.serve(envelope.from, envelope.message).await;
    // A later start may have been answered meanwhile, without what this one promises.
    check_ends().and(answer)
}
