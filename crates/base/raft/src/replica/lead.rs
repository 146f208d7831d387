//! What only a leader does: propose, change the members and hand over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::Score;
use keyfall_types::{Incarnation, NodeId};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ChangeMembershipError, ClientWriteError};
use openraft::{ChangeMembers, EntryPayload, LogIdOptionExt, Membership};
use rand::seq::SliceRandom;
use tokio::sync::MutexGuard;
use tokio::time::{sleep, timeout};

use super::Replica;
use crate::core::liveness::{PROBE_TIMEOUT_TICKS, QUORUM_TIMEOUT_TICKS};
use crate::engine::{self, Command, Types};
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
        let _reservation = self.proposal_kib.try_acquire_many(kib).map_err(|_| RaftError::Busy)?;
        if !self.context.wal.space.admit(engine::command_bytes(&command)) {
            self.term_as_leader()?;
            return Err(RaftError::Busy);
        }
        Ok(self.write(self.raft.client_write(Command(command))).await?.data)
    }

    async fn write<T>(
        self: &Arc<Self>,
        write: impl Future<Output = Result<T, WriteError>>,
    ) -> Result<T, RaftError> {
        let term = self.term_as_leader()?;
        // openraft refuses writes until a quorum has answered.
        if self.commit_as_leader()?.is_none() {
            let ready = self.within_quorum_timeout(self.await_commit_as_leader()).await;
            ready.map_err(|_| self.not_leader())?;
        }
        self.network.followers.choose_watcher();
        let error = tokio::select! {
            biased;
            () = self.stopped.cancelled() => None,
            result = timeout(self.ticks(COMMIT_TIMEOUT_TICKS), write) => match result {
                Ok(Ok(written)) => return Ok(written),
                Ok(Err(error)) => error.into_api_error(),
                Err(_) => None,
            },
            // After a handover the entry usually commits in a moment, under the next leader.
            () = async { self.deposed(term).await; sleep(self.ticks(2)).await } => None,
        };
        Err(match error {
            Some(ClientWriteError::ForwardToLeader(forward)) => {
                RaftError::NotLeader { leader: forward.leader_id.map(|leader| leader.node) }
            }
            Some(ClientWriteError::ChangeMembershipError(error)) => match error {
                ChangeMembershipError::InProgress(_) => RaftError::Busy,
                error => RaftError::Invalid(error.to_string()),
            },
            _ => RaftError::Uncertain,
        })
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

    /// The members and the commit index, if no change is under way. None can begin while the guard lives.
    async fn begin_change(
        self: &Arc<Self>,
    ) -> Result<(MutexGuard<'_, ()>, Members, u64), RaftError> {
        self.term_as_leader()?;
        let only = self.membership_change.try_lock().map_err(|_| RaftError::Busy)?;
        let (committed, published) =
            self.within_quorum_timeout(self.await_commit_as_leader()).await?;
        let members =
            self.raft.with_raft_state(|state| engine::members(state.membership_state.effective()));
        let members = members.await.map_err(|_| RaftError::Stopped)?;
        if members.since != published.since || self.machine.has_uncommitted_child() {
            return Err(RaftError::Busy);
        }
        Ok((only, members, committed.index))
    }

    async fn commit_change(self: &Arc<Self>, change: Change) -> Result<(), RaftError> {
        self.write(self.raft.change_membership(change, false)).await?;
        // Callers look at the status next.
        let metrics = self.raft.server_metrics().borrow_watched().clone();
        self.handle_engine_change(&metrics);
        Ok(())
    }

    pub async fn add_learner(
        self: &Arc<Self>,
        node: NodeId,
        incarnation: Incarnation,
    ) -> Result<ReplicaId, RaftError> {
        let (_only, members, committed) = self.begin_change().await?;
        let is_there = |id: &ReplicaId| (id.node, id.incarnation) == (node, incarnation);
        if let Some(member) = members.all().into_iter().find(is_there) {
            return Ok(member);
        }
        let learner = ReplicaId { node, incarnation, serial: self.id.serial_at(committed + 1) };
        self.commit_change(Change::AddNodes(BTreeMap::from([(learner, ())]))).await?;
        Ok(learner)
    }

    pub async fn change_voters(self: &Arc<Self>, to: BTreeSet<ReplicaId>) -> Result<(), RaftError> {
        let (_only, members, _) = self.begin_change().await?;
        self.replace_voters(members, to).await
    }

    /// Finishes a change of voters that was left half done, which owners cannot see.
    pub(super) async fn finish_change(self: Arc<Self>) -> Result<(), RaftError> {
        let (_only, members, _) = self.begin_change().await?;
        let Some(to) = members.configs.get(1).cloned() else { return Ok(()) };
        self.replace_voters(members, to).await
    }

    pub async fn remove(self: &Arc<Self>, replica: ReplicaId) -> Result<(), RaftError> {
        let (_only, members, _) = self.begin_change().await?;
        if members.learners.contains(&replica) {
            return self.commit_change(Change::RemoveNodes([replica].into())).await;
        }
        let mut to = members.configs.last().cloned().unwrap_or_default();
        to.remove(&replica);
        self.replace_voters(members, to).await
    }

    /// A leader never writes the entry that removes it. If that reached only its own log, it could
    /// neither campaign nor vote for anyone. So it goes half way, and a successor does the rest.
    async fn replace_voters(
        self: &Arc<Self>,
        members: Members,
        to: BTreeSet<ReplicaId>,
    ) -> Result<(), RaftError> {
        if to.is_empty() || !to.is_subset(&members.all()) {
            return Err(RaftError::Invalid(
                "a group needs voters, and each must be a member".into(),
            ));
        }
        match &members.configs[..] {
            [only] if *only == to => return Ok(()),
            [_, new] if *new != to => return Err(RaftError::Busy),
            _ if to.contains(&self.id) => {
                return self.commit_change(Change::ReplaceAllVoters(to)).await;
            }
            [old] => {
                let joint = vec![old.clone(), to.clone()];
                let joint = Membership::new_with_defaults(joint, members.learners.iter().copied());
                self.write(self.raft.append_membership(joint, EntryPayload::Blank, [])).await?;
            }
            _ => {}
        }
        self.hand_over_to(&to).await
    }

    pub fn lag(&self) -> BTreeMap<ReplicaId, u64> {
        let metrics = self.raft.data_metrics();
        let metrics = metrics.borrow_watched();
        let end = metrics.last_log.next_index();
        let others = metrics.replication.iter().flatten().filter(|(id, _)| **id != self.id);
        others.map(|(id, matched)| (*id, end.saturating_sub(matched.next_index()))).collect()
    }

    pub fn awaits_snapshot(&self, replica: ReplicaId) -> bool {
        self.network.followers.awaiting_snapshot.lock().contains(&replica)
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
        self.term_as_leader()?;
        let Some(successor) = self.members().voters().into_iter().rfind(|voter| voter.node == to)
        else {
            return Err(RaftError::Invalid(format!("node {to} is not a voter of this group")));
        };
        self.transfer_to(successor).await
    }

    async fn transfer_to(self: &Arc<Self>, successor: ReplicaId) -> Result<(), RaftError> {
        let term = self.term_as_leader()?;
        if successor == self.id {
            return Ok(());
        }
        // Writes stop as soon as the transfer begins, so it must be likely to succeed.
        self.wait_caught_up(successor, self.ticks(PROBE_TIMEOUT_TICKS)).await?;
        self.send(successor, Message::CanLead, PROBE_TIMEOUT_TICKS / 2)
            .await
            .map_err(|_| RaftError::Busy)?;
        self.spawn(|replica| async move {
            _ = replica.raft.trigger().transfer_leader(successor).await;
            if timeout(replica.ticks(PROBE_TIMEOUT_TICKS), replica.deposed(term)).await.is_err() {
                replica.timers.lock().resigned_term = Some(term);
            }
        });
        let mut status = self.status.subscribe();
        let elected = status.wait_for(|status| status.term > term && status.leader.is_some());
        match timeout(self.ticks(QUORUM_TIMEOUT_TICKS), elected).await {
            Ok(Ok(status)) if status.leader == Some(successor) => Ok(()),
            _ => Err(RaftError::Uncertain),
        }
    }

    pub async fn hand_over(self: &Arc<Self>) {
        _ = self.hand_over_to(&self.members().voters()).await;
    }

    /// Passes leadership to the one of `voters` that is furthest along and does not limp, or else to
    /// the next.
    async fn hand_over_to(self: &Arc<Self>, voters: &BTreeSet<ReplicaId>) -> Result<(), RaftError> {
        let mut successors = Vec::from_iter(self.lag());
        successors.retain(|(successor, _)| voters.contains(successor));
        // One that is cut off from the others cannot win, so the next try must not be the same.
        successors.shuffle(&mut rand::rng());
        let limps = |id: &ReplicaId| self.context.net.score(id.node) >= Score::Limping;
        successors.sort_by_cached_key(|(id, lag)| (limps(id), *lag));
        for (successor, _) in successors {
            match self.transfer_to(successor).await {
                Err(RaftError::Busy) => {}
                outcome => return outcome,
            }
        }
        Err(RaftError::Busy)
    }
}
