//! What only a leader does: propose, change the members and hand over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_types::{Incarnation, NodeId};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ChangeMembershipError, ClientWriteError, ForwardReason};
use openraft::{ChangeMembers, Instant, LogIdOptionExt};
use tokio::time::{sleep, timeout};

use super::Replica;
use crate::core::liveness::{LEASE_TICKS, Leading, PROBE_TIMEOUT_TICKS, QUORUM_TIMEOUT_TICKS};
use crate::engine::{Command, Types};
use crate::machine::Members;
use crate::wire::Message;
use crate::{RaftError, ReplicaId};

/// What may be proposed and not yet applied. A command counts as at least 1 KiB.
pub const MAX_PROPOSED_KIB: usize = 32 << 10;
const COMMIT_TIMEOUT_TICKS: u32 = 200;

type WriteError = openraft::errors::RaftError<Types, ClientWriteError<Types>>;
type Change = ChangeMembers<ReplicaId, ()>;

impl Replica {
    pub async fn propose(self: &Arc<Self>, command: Bytes) -> Result<Bytes, RaftError> {
        let kib = command.len().div_ceil(1024).max(1) as u32;
        let _room = self.proposal_kib.try_acquire_many(kib).map_err(|_| RaftError::Busy)?;
        let write = || self.raft.client_write(Command(command.clone()));
        Ok(self.write(write).await?.data)
    }

    /// Runs an openraft write, renewing the lease that it needs if the group was idle.
    async fn write<T, F>(self: &Arc<Self>, write: impl Fn() -> F) -> Result<T, RaftError>
    where
        F: Future<Output = Result<T, WriteError>>,
    {
        let term = self.term_as_leader()?;
        loop {
            let error = tokio::select! {
                biased;
                () = self.stopped.cancelled() => None,
                result = timeout(self.ticks(COMMIT_TIMEOUT_TICKS), write()) => match result {
                    Ok(Ok(written)) => return Ok(written),
                    Ok(Err(error)) => error.into_api_error(),
                    Err(_) => None,
                },
                // After a handover the entry usually commits in a moment, under the next leader.
                () = async { self.deposed(term).await; sleep(self.ticks(2)).await } => None,
            };
            return Err(match error {
                Some(ClientWriteError::ForwardToLeader(forward)) => {
                    if forward.reason == ForwardReason::LeaseExpired && self.renew_lease(term).await
                    {
                        continue;
                    }
                    RaftError::NotLeader { leader: forward.leader_id.map(|leader| leader.node) }
                }
                Some(ClientWriteError::ChangeMembershipError(error)) => match error {
                    ChangeMembershipError::InProgress(_) => RaftError::Busy,
                    error => RaftError::Invalid(error.to_string()),
                },
                _ => RaftError::Uncertain,
            });
        }
    }

    fn term_as_leader(self: &Arc<Self>) -> Result<u64, RaftError> {
        if self.stopped.is_cancelled() {
            return Err(RaftError::Stopped);
        }
        let term = Some(self.status.borrow()).filter(|status| status.is_leader).map(|s| s.term);
        term.ok_or_else(|| {
            self.handle_use();
            self.not_leader()
        })
    }

    async fn deposed(&self, term: u64) {
        let mut status = self.status.subscribe();
        _ = status.wait_for(|status| !status.is_leader || status.term != term).await;
    }

    async fn renew_lease(&self, term: u64) -> bool {
        self.timers.lock().leading().map(Leading::handle_quorum_needed);
        let mut metrics = self.raft.data_metrics();
        let fresh = self.ticks(LEASE_TICKS - 1);
        let renewed = async {
            let mut asked = false;
            loop {
                let acknowledged = metrics.borrow_and_update().last_quorum_acked;
                if acknowledged.is_some_and(|at| at.into_inner().elapsed() < fresh) {
                    return true;
                }
                if !std::mem::replace(&mut asked, true) {
                    _ = self.raft.trigger().heartbeat().await;
                }
                if metrics.changed().await.is_err() {
                    return false;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.deposed(term) => false,
            renewed = timeout(self.ticks(QUORUM_TIMEOUT_TICKS), renewed) => renewed == Ok(true),
        }
    }

    /// Commits the change, if any, that `plan` makes of the members and the commit index.
    async fn change_members<T>(
        self: &Arc<Self>,
        plan: impl FnOnce(&Members, u64) -> Result<(Option<Change>, T), RaftError>,
    ) -> Result<T, RaftError> {
        self.term_as_leader()?;
        let _only = self.membership_change.try_lock().map_err(|_| RaftError::Busy)?;
        let ready = timeout(self.ticks(QUORUM_TIMEOUT_TICKS), self.commit_as_leader()).await;
        let (_, committed, members) = ready.map_err(|_| RaftError::NoQuorum)??;
        if members.since.is_some_and(|since| since.index > committed.index) {
            return Err(RaftError::Busy);
        }
        let (change, outcome) = plan(&members, committed.index)?;
        if let Some(change) = change {
            self.write(|| self.raft.change_membership(change.clone(), false)).await?;
            // Callers look at the status next.
            let metrics = self.raft.server_metrics().borrow_watched().clone();
            self.handle_engine_change(&metrics);
        }
        Ok(outcome)
    }

    pub async fn add_learner(
        self: &Arc<Self>,
        node: NodeId,
        incarnation: Incarnation,
    ) -> Result<ReplicaId, RaftError> {
        self.change_members(|members, committed| {
            let mut all = members.voters().into_iter().chain(members.learners.iter().copied());
            if let Some(member) = all.find(|id| (id.node, id.incarnation) == (node, incarnation)) {
                return Ok((None, member));
            }
            let learner = ReplicaId { node, incarnation, serial: committed + 1 };
            Ok((Some(Change::AddNodes(BTreeMap::from([(learner, ())]))), learner))
        })
        .await
    }

    pub async fn change_voters(self: &Arc<Self>, to: BTreeSet<ReplicaId>) -> Result<(), RaftError> {
        self.change_members(|members, _| {
            let done = members.configs == [to.clone()];
            Ok(((!done).then_some(Change::ReplaceAllVoters(to)), ()))
        })
        .await
    }

    /// Finishes a change of voters that was left half done, which owners cannot see.
    pub(super) async fn finish_change(self: Arc<Self>) -> Result<(), RaftError> {
        self.change_members(|members, _| {
            Ok((members.configs.get(1).cloned().map(Change::ReplaceAllVoters), ()))
        })
        .await
    }

    pub async fn remove(self: &Arc<Self>, replica: ReplicaId) -> Result<(), RaftError> {
        self.change_members(|members, _| {
            let only = BTreeSet::from([replica]);
            let change = if members.voters().contains(&replica) {
                Some(Change::RemoveVoters(only))
            } else {
                members.learners.contains(&replica).then_some(Change::RemoveNodes(only))
            };
            Ok((change, ()))
        })
        .await
    }

    pub fn lag(&self) -> BTreeMap<ReplicaId, u64> {
        let metrics = self.raft.data_metrics();
        let metrics = metrics.borrow_watched();
        let end = metrics.last_log.next_index();
        let others = metrics.replication.iter().flatten().filter(|(id, _)| **id != self.id);
        others.map(|(id, matched)| (*id, end.saturating_sub(matched.next_index()))).collect()
    }

    /// Waits until `replica` has all that the log holds now.
    pub async fn wait_caught_up(
        self: &Arc<Self>,
        replica: ReplicaId,
        limit: Duration,
    ) -> Result<(), RaftError> {
        self.term_as_leader()?;
        let goal = self.log.read().last();
        let mut metrics = self.raft.data_metrics();
        let caught_up = async {
            loop {
                let matched = (metrics.borrow_and_update().replication.as_ref())
                    .map(|replicas| replicas.get(&replica).copied().flatten());
                if matched.ok_or_else(|| self.not_leader())? >= goal {
                    return Ok(());
                }
                metrics.changed().await.map_err(|_| RaftError::Stopped)?;
            }
        };
        timeout(limit, caught_up).await.unwrap_or(Err(RaftError::Busy))
    }

    pub async fn transfer_leadership(self: &Arc<Self>, to: NodeId) -> Result<(), RaftError> {
        let term = self.term_as_leader()?;
        let Some(heir) = self.members().voters().into_iter().rfind(|voter| voter.node == to) else {
            return Err(RaftError::Invalid(format!("node {to} is not a voter of this group")));
        };
        if heir == self.id {
            return Ok(());
        }
        self.network.followers.promote(heir);
        // Writes stop as soon as the transfer begins, so it must be likely to succeed.
        self.wait_caught_up(heir, self.ticks(PROBE_TIMEOUT_TICKS)).await?;
        self.send(heir, Message::CanLead, LEASE_TICKS).await.map_err(|_| RaftError::Busy)?;
        self.spawn(|replica| async move {
            _ = replica.raft.trigger().transfer_leader(heir).await;
            if timeout(replica.ticks(PROBE_TIMEOUT_TICKS), replica.deposed(term)).await.is_err() {
                replica.timers.lock().renounced_term = Some(term);
            }
        });
        let mut status = self.status.subscribe();
        let settled = status.wait_for(|status| status.term > term && status.leader.is_some());
        match timeout(self.ticks(QUORUM_TIMEOUT_TICKS), settled).await {
            Ok(Ok(status)) if status.leader == Some(heir) => Ok(()),
            _ => Err(RaftError::Uncertain),
        }
    }

    /// Passes leadership, if this replica has it, to the voter that is furthest along.
    pub async fn hand_over(self: &Arc<Self>) {
        let voters = self.members().voters();
        let mut heirs: Vec<_> = self.lag().into_iter().filter(|h| voters.contains(&h.0)).collect();
        let turn = self.key.0 % heirs.len().max(1) as u64;
        heirs.rotate_left(turn as usize);
        heirs.sort_by_key(|(_, lag)| *lag);
        for (heir, _) in heirs {
            if self.transfer_leadership(heir.node).await != Err(RaftError::Busy) {
                return;
            }
        }
    }
}
