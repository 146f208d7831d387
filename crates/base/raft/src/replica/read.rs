//! Linearizable reads.
//!
//! A round finds an index that covers everything committed before the round began. Readers that
//! arrive during one share the next. openraft's own round would call every member through its
//! log path; this one asks just enough followers, who answer from memory. A follower's round asks
//! them itself while it asks the leader for the index, so it too takes one round trip.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::hedge;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Replica;
use crate::core::liveness::{Leading, QUORUM_TIMEOUT_TICKS};
use crate::engine::{self, LogId};
use crate::machine::Members;
use crate::wire::{Commit, Message, Refusal, Reply};
use crate::{RaftError, ReplicaId};

/// Where round trips are slow they are costly too, so a busy leader then waits a few of them between
/// rounds, for more readers to share each. An idle group, or one on a quick network, never waits.
const ROUND_TRIPS_BETWEEN_ROUNDS: u32 = 8;
const GAPS: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(10);

type Outcome = Option<Result<Commit, RaftError>>;

/// Who asks the quorum in a follower's round. The leader does if this replica is behind on the
/// term or the members, or does not reach the others.
enum Confirmer {
    ThisReplica,
    Leader,
}

#[derive(Default)]
pub struct Rounds {
    next: Option<watch::Sender<Outcome>>,
    running: bool,
    /// The quickest recent round, which load on the machines does not inflate.
    round_trip: Option<Duration>,
    last_began: Option<Instant>,
}

impl Rounds {
    fn record(&mut self, began: Instant) {
        let aged = self.round_trip.map_or(Duration::MAX, |least| least.mul_f64(1.001));
        self.round_trip = Some(began.elapsed().max(Duration::from_micros(50)).min(aged));
        self.last_began = Some(began);
    }

    fn next_due(&self) -> Option<Instant> {
        let gap = (self.round_trip? * ROUND_TRIPS_BETWEEN_ROUNDS).min(*GAPS.end());
        let due = self.last_began? + gap;
        (GAPS.contains(&gap) && due > Instant::now()).then_some(due)
    }
}

impl Replica {
    pub async fn read_barrier(self: &Arc<Self>) -> Result<(), RaftError> {
        let barrier = async {
            let index = self.read_index().await?.upto.map_or(0, |id| id.index);
            let mut applied = self.indexes.applied_index.subscribe();
            let reached = applied.wait_for(|applied| *applied >= index).await;
            reached.map(|_| ()).map_err(|_| RaftError::Stopped)
        };
        let limit = self.ticks(QUORUM_TIMEOUT_TICKS);
        timeout(limit, barrier).await.unwrap_or(Err(RaftError::NoQuorum))
    }

    pub(super) async fn read_index_as_leader(self: &Arc<Self>) -> Result<Commit, RaftError> {
        if !self.status.borrow().is_leader {
            return Err(self.not_leader());
        }
        self.read_index().await
    }

    async fn read_index(self: &Arc<Self>) -> Result<Commit, RaftError> {
        let mut outcome = {
            let mut rounds = self.reads.lock();
            if !std::mem::replace(&mut rounds.running, true) {
                self.spawn(Self::run_rounds);
            }
            rounds.next.get_or_insert_default().subscribe()
        };
        let outcome = self.stopped.run_until_cancelled(outcome.wait_for(Option::is_some)).await;
        let outcome = outcome.and_then(|outcome| outcome.ok()?.clone());
        outcome.unwrap_or(Err(RaftError::Stopped))
    }

    async fn run_rounds(self: Arc<Self>) {
        loop {
            let due =
                Some(self.reads.lock()).filter(|r| r.next.is_some()).and_then(|r| r.next_due());
            if let Some(due) = due {
                sleep_until(due).await;
            }
            let readers = {
                let mut rounds = self.reads.lock();
                rounds.running = rounds.next.is_some();
                let Some(readers) = rounds.next.take() else { return };
                readers
            };
            let outcome = timeout(self.ticks(QUORUM_TIMEOUT_TICKS), self.round()).await;
            readers.send_replace(Some(outcome.unwrap_or(Err(RaftError::NoQuorum))));
        }
    }

    async fn round(self: &Arc<Self>) -> Result<Commit, RaftError> {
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

    async fn follow_round(self: &Arc<Self>, leader: ReplicaId) -> Result<Commit, RaftError> {
        let ask = async |confirmer| match confirmer {
            Confirmer::ThisReplica => self.confirm_for(leader).await,
            Confirmer::Leader => self.ask_leader(leader).await,
        };
        let patience = 2 * self.network.followers.confirmations.limit();
        let commit = hedge([Confirmer::ThisReplica, Confirmer::Leader], patience, ask);
        let commit =
            commit.await.map_err(|mut errors| errors.pop().unwrap_or(RaftError::NoQuorum))?;
        self.handle_leader_heard(leader, commit.term, true);
        self.learn(leader, commit);
        Ok(commit)
    }

    /// The index and the confirmations may come in any order: each needs only to be later than
    /// the round's start. But they must be about the same term and the same members.
    async fn confirm_for(&self, leader: ReplicaId) -> Result<Commit, RaftError> {
        let (began, term, members) = (Instant::now(), self.vote().leader_id.term, self.members());
        self.confirm_here(term).or(Err(RaftError::NoQuorum))?;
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
        let (commit, ()) = tokio::try_join!(biased; index, self.confirm(term, leader, &members))?;
        self.reads.lock().record(began);
        Ok(commit)
    }

    async fn ask_leader(&self, leader: ReplicaId) -> Result<Commit, RaftError> {
        match self.send(leader, Message::ReadIndex, QUORUM_TIMEOUT_TICKS).await {
            Ok(Reply::ReadIndex(commit)) => commit,
            _ => Err(RaftError::NoQuorum),
        }
    }

    async fn lead_round(&self) -> Result<Commit, RaftError> {
        let (term, committed, members) = self.commit_as_leader().await?;
        self.timers.lock().leading().map(Leading::handle_quorum_needed);
        let began = Instant::now();
        self.confirm(term, self.id, &members).await?;
        self.reads.lock().record(began);
        self.timers.lock().leading().map(Leading::handle_quorum_acknowledged);
        Ok(Commit { term, upto: Some(committed) })
    }

    /// The term, commit index and members, once this leader has committed an entry of its own.
    /// Until then it does not know how far its predecessors got.
    pub(super) async fn commit_as_leader(&self) -> Result<(u64, LogId, Members), RaftError> {
        loop {
            let state = self.raft.with_raft_state(|state| {
                let members = engine::members(state.membership_state.effective());
                let (term, committed) = (state.vote_ref().leader_id.term, state.local_committed());
                state.server_state.is_leader().then_some((term, committed.copied(), members))
            });
            let state = state.await.map_err(|_| RaftError::Stopped)?;
            let (term, committed, members) = state.ok_or_else(|| self.not_leader())?;
            if let Some(committed) = committed.filter(|id| id.leader_id.term == term) {
                return Ok((term, committed, members));
            }
            let mut commits = self.raft.watch_commit_progress();
            _ = timeout(self.ticks(1), commits.wait_until(|now| *now > committed)).await;
        }
    }

    /// Succeeds once a quorum says that it has voted in no later term. The caller answers for this
    /// replica and for the leader.
    async fn confirm(
        &self,
        term: u64,
        leader: ReplicaId,
        members: &Members,
    ) -> Result<(), RaftError> {
        let mut confirmed = BTreeSet::from([self.id, leader]);
        let mut spare = &members.voters() - &confirmed;
        let followers = &self.network.followers;
        let mut chosen = &followers.completing(&confirmed) & &spare;
        if !members.is_quorum(&(&chosen | &confirmed)) {
            chosen = spare.clone();
        }
        spare.retain(|voter| !chosen.contains(voter));
        let ask = |voter| async move {
            let call = self.send(voter, Message::Confirm { term, leader }, QUORUM_TIMEOUT_TICKS);
            (voter, followers.watch(voter, &followers.confirmations, call).await)
        };
        let mut answers: FuturesUnordered<_> = chosen.into_iter().map(ask).collect();
        let mut late = std::pin::pin!(sleep(followers.confirmations.limit()));
        while !members.is_quorum(&confirmed) {
            let answer = tokio::select! {
                biased;
                answer = answers.next() => answer,
                () = &mut late, if !spare.is_empty() => None,
            };
            match answer {
                Some((voter, Ok(Reply::Yes))) => _ = confirmed.insert(voter),
                // It has seen a later term, which a heartbeat will bring back.
                Some((_, Err(Refusal::No))) if spare.is_empty() => {
                    _ = self.raft.trigger().heartbeat().await;
                }
                _ if spare.is_empty() && answers.is_empty() => return Err(RaftError::NoQuorum),
                _ => answers.extend(std::mem::take(&mut spare).into_iter().map(ask)),
            }
        }
        Ok(())
    }
}
