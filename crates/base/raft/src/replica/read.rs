//! Linearizable reads.
//!
//! A reader needs an index that covers everything that anyone could have seen before it began, and
//! a quorum's word that the index's leader had not been replaced by then. openraft's own round would
//! call every member through its log path. This one asks just enough voters, who answer from memory,
//! in calls that all readers share (`wire::queues`). A follower asks them itself while it asks the
//! leader for the index, so it too takes one round trip.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use keyfall_net::{Ask, Lane, Miss};
use tokio::time::timeout;

use super::Replica;
use crate::core::liveness::{Leading, QUORUM_TIMEOUT_TICKS};
use crate::engine::{self, LogId};
use crate::machine::Members;
use crate::wire::{Commit, Message, Refusal, Reply};
use crate::{RaftError, ReplicaId};

type Committed = (LogId, Arc<Members>);

impl Replica {
    pub async fn read_barrier(self: &Arc<Self>) -> Result<(), RaftError> {
        let barrier = async { self.await_applied(self.read_index().await?.upto).await };
        self.within_quorum_timeout(barrier).await
    }

    async fn await_applied(&self, upto: Option<LogId>) -> Result<(), RaftError> {
        let mut applied = self.indexes.applied_index.subscribe();
        let reached = applied.wait_for(|applied| *applied >= upto.map_or(0, |id| id.index)).await;
        reached.map(|_| ()).map_err(|_| RaftError::Stopped)
    }

    pub(super) async fn read_index_as_leader(self: &Arc<Self>) -> Result<Commit, RaftError> {
        self.within_quorum_timeout(self.lead_round()).await
    }

    pub(super) async fn within_quorum_timeout<T>(
        &self,
        work: impl Future<Output = Result<T, RaftError>>,
    ) -> Result<T, RaftError> {
        let work = timeout(self.ticks(QUORUM_TIMEOUT_TICKS), work);
        let outcome = self.stopped.run_until_cancelled(work).await.ok_or(RaftError::Stopped)?;
        outcome.unwrap_or(Err(RaftError::NoQuorum))
    }

    async fn read_index(self: &Arc<Self>) -> Result<Commit, RaftError> {
        self.handle_use();
        let mut status = self.status.subscribe();
        let leader = status.borrow_and_update().leader;
        let index = async {
            match leader {
                Some(leader) if leader == self.id => self.lead_round().await,
                Some(leader) => self.follow_round(leader).await,
                None => Err(self.not_leader()),
            }
        };
        tokio::select! {
            biased;
            index = index => index,
            () = async { _ = status.wait_for(|status| status.leader != leader).await } => {
                Err(self.not_leader())
            }
        }
    }

    fn question(&self, name: &'static str, soonest_hedge: Duration) -> Ask {
        let limit = self.ticks(QUORUM_TIMEOUT_TICKS);
        Ask {
            name,
            lane: Lane::Consensus,
            soonest_hedge,
            transfer: Duration::ZERO,
            resend_after: limit,
            retries: false,
            limit,
        }
    }

    /// The leader asks the quorum instead if this replica is behind on the term or the members, or
    /// does not reach the others.
    async fn follow_round(self: &Arc<Self>, leader: ReplicaId) -> Result<Commit, RaftError> {
        let attempt = |nth: usize, _| async move {
            let commit = match nth {
                0 => self.confirm_for(leader).await,
                _ => self.ask_leader(leader).await,
            };
            commit.map_err(Miss::Elsewhere)
        };
        let question = self.question("raft.follower-read", 2 * engine::LATE);
        let commit = self.context.net.ask(&question, || vec![0, 1], attempt).await;
        let commit = commit.map_err(|cause| cause.unwrap_or(RaftError::NoQuorum))?;
        self.handle_leader_heard(leader, commit.term, true);
        self.learn(leader, commit);
        Ok(commit)
    }

    /// The index and the confirmations may come in any order: each needs only to be later than
    /// the read's start. But they must be about the same term and the same members.
    async fn confirm_for(self: &Arc<Self>, leader: ReplicaId) -> Result<Commit, RaftError> {
        let (term, members) = (self.vote().leader_id.term, self.members());
        let index = async {
            match self.send(leader, Message::UnconfirmedIndex, QUORUM_TIMEOUT_TICKS).await {
                Ok(Reply::UnconfirmedIndex(commit, since))
                    if (commit.term, since) == (term, members.since) =>
                {
                    Ok(commit)
                }
                _ => Err(RaftError::NoQuorum),
            }
        };
        let changes = self.context.queues.starts.changes();
        let (commit, ()) = tokio::try_join!(biased; index, self.confirm(term, leader, &members))?;
        (self.context.queues.starts.changes() == changes)
            .then_some(commit)
            .ok_or(RaftError::NoQuorum)
    }

    async fn ask_leader(&self, leader: ReplicaId) -> Result<Commit, RaftError> {
        match self.send(leader, Message::ReadIndex, QUORUM_TIMEOUT_TICKS).await {
            Ok(Reply::ReadIndex(commit)) => commit,
            _ => Err(RaftError::NoQuorum),
        }
    }

    async fn lead_round(self: &Arc<Self>) -> Result<Commit, RaftError> {
        let (committed, members) = self.await_commit(Self::commit_for_reads).await?;
        let term = committed.leader_id.term;
        self.timers.lock().leading().map(Leading::handle_quorum_needed);
        let (starts, mut changes) = (&self.context.queues.starts, None);
        while changes.replace(starts.changes()) != changes {
            self.confirm(term, self.id, &members).await?;
        }
        self.timers.lock().leading().map(Leading::handle_quorum_acknowledged);
        Ok(Commit { term, upto: Some(committed) })
    }

    /// The latest entry that anyone may have seen, and the committed members. `None` until this leader
    /// has committed an entry of its own, as it does not know how far its predecessors got.
    pub(super) fn commit_as_leader(&self) -> Result<Option<Committed>, RaftError> {
        let term = Some(self.status.borrow()).filter(|status| status.is_leader).map(|s| s.term);
        let term = term.filter(|term| self.confirm_here(*term).is_ok());
        Ok(self.indexes.published.borrow().in_term(term.ok_or_else(|| self.not_leader())?))
    }

    /// The same, but `None` too while the owner holds reads back.
    pub(super) fn commit_for_reads(&self) -> Result<Option<Committed>, RaftError> {
        match (self.commit_as_leader()?, self.read_gate.get()) {
            (Some((committed, _)), Some(gate)) if !gate(committed.index) => Ok(None),
            // What the gate waited for may have been committed in between.
            (Some(_), Some(_)) => self.commit_as_leader(),
            (commit, _) => Ok(commit),
        }
    }

    pub(super) async fn await_commit_as_leader(&self) -> Result<Committed, RaftError> {
        self.await_commit(Self::commit_as_leader).await
    }

    async fn await_commit(
        &self,
        find: fn(&Self) -> Result<Option<Committed>, RaftError>,
    ) -> Result<Committed, RaftError> {
        let mut published = self.indexes.published.subscribe();
        loop {
            if let Some(commit) = find(self)? {
                return Ok(commit);
            }
            _ = timeout(self.ticks(1), published.changed()).await;
        }
    }

    /// Succeeds once a quorum says that it has voted in no later term. The leader has said so by
    /// giving its index.
    async fn confirm(
        self: &Arc<Self>,
        term: u64,
        leader: ReplicaId,
        members: &Members,
    ) -> Result<(), RaftError> {
        self.confirm_here(term).or(Err(RaftError::NoQuorum))?;
        let (followers, question) =
            (&self.network.followers, &self.question("raft.confirm", engine::LATE));
        let attempt = |voter, _| async move {
            let call = self.send(voter, Message::Confirm { term, leader }, QUORUM_TIMEOUT_TICKS);
            match followers.watch(voter, call, Result::is_ok).await {
                Ok(Reply::Yes) => return Ok(()),
                // It has seen a later term, which a heartbeat will bring back.
                Err(Refusal::No) => self.heartbeat(),
                _ => {}
            }
            Err(Miss::Elsewhere(()))
        };
        let majority = |voters: &BTreeSet<ReplicaId>| {
            let mut others = followers.best_first(voters);
            others.retain(|voter| *voter != leader);
            let needed = (voters.len() / 2 + 1).saturating_sub(voters.len() - others.len());
            self.context.net.ask_several(question, needed, move || others.clone(), attempt)
        };
        try_join_all(members.configs.iter().map(majority)).await.or(Err(RaftError::NoQuorum))?;
        Ok(())
    }
}
