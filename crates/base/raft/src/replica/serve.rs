//! Answers other replicas.

use std::pin::pin;
use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendEntriesRequest, AppendError, TransferLeaderRequest};
use openraft::{EntryPayload, LogIdOptionExt};

use super::Replica;
use crate::ReplicaId;
use crate::core::checkpoint::MAX_LOG_BYTES;
use crate::core::recovery::RecoveryState;
use crate::engine::{self, LogId, Types};
use crate::wire::{Answer, Commit, Message, Refusal, Reply};

impl Replica {
    pub async fn serve(self: &Arc<Self>, from: ReplicaId, message: Message) -> Answer {
        let answer = self.stopped.run_until_cancelled(pin!(self.dispatch(from, message))).await;
        answer.unwrap_or(Err(Refusal::UnknownReplica))
    }

    pub fn has_voter(&self, id: ReplicaId) -> bool {
        self.status.borrow().voters.contains(&id)
    }

    fn has_member(&self, id: ReplicaId) -> bool {
        self.has_voter(id) || self.status.borrow().learners.contains(&id)
    }

    async fn dispatch(self: &Arc<Self>, from: ReplicaId, message: Message) -> Answer {
        if !self.is_complete() {
            // Its own list of members may be empty, or so old that none of them is left.
            self.contacts.lock().insert(from);
        }
        match message {
            Message::Recover { keep, .. } => {
                let answer = self.answer_recovery(keep).await;
                self.spawn(|replica| async move { replica.clear(from).await });
                answer
            }
            Message::Find => Ok(Reply::Found(Some(self.id))),
            Message::Clear(starts) => self.answer_clearance(starts).await,
            _ if self.recovery() == RecoveryState::Recovering => Err(Refusal::Recovering),
            Message::Probe { term, last } => self.answer_probe(from, term, last).await,
            // A replica that a move has dropped would hold its reader for entries that never come.
            Message::ReadIndex | Message::UnconfirmedIndex if !self.has_member(from) => {
                Err(Refusal::No)
            }
            Message::ReadIndex => Ok(Reply::ReadIndex(self.read_index_as_leader().await)),
            Message::UnconfirmedIndex => {
                // It shares a call with other groups' messages, so it cannot wait for a commit.
                let Ok(Some((upto, members))) = self.commit_for_reads() else {
                    return Err(Refusal::No);
                };
                let commit = Commit { term: upto.leader_id.term, upto: Some(upto) };
                Ok(Reply::UnconfirmedIndex(commit, members.since))
            }
            Message::Confirm { term, leader } => {
                self.confirm_here(term)?;
                // It may count a process that this replica knows to have been replaced.
                if self.context.queues.starts.are_numbered() && self.ensure_cleared(from).is_err() {
                    self.spawn(|replica| async move { replica.clear(from).await });
                    return Err(Refusal::NotCleared);
                }
                if from == leader && self.ensure_cleared(leader).is_ok() {
                    self.handle_leader_heard(leader, term, true);
                }
                Ok(Reply::Yes)
            }
            message => {
                self.context.queues.refuse_if_in_doubt(from.node)?;
                self.clear(from).await;
                self.ensure_cleared(from)?;
                let answer = self.serve_leader_or_candidate(from, message).await;
                // A recovery may have been answered meanwhile, without what this one promises.
                self.ensure_cleared(from).and(answer)
            }
        }
    }

    async fn serve_leader_or_candidate(
        self: &Arc<Self>,
        from: ReplicaId,
        message: Message,
    ) -> Answer {
        match message {
            Message::Append { request, pipelined, is_lazy, left_behind } => {
                if request.vote.leader_id.term >= self.vote().leader_id.term {
                    self.network.followers.note_left_by_leader(left_behind);
                }
                self.append(from, request, pipelined, is_lazy).await
            }
            Message::PreVote(request) => self.answer_pre_vote(from, request).await,
            Message::Vote(request) => self.answer_vote(request).await,
            Message::CanLead => yes_if(self.can_lead() && self.is_fit_to_lead(self.id)),
            Message::AwaitsEntries(commit) => {
                let has_no_more = self.log.read().last() <= commit;
                yes_if(has_no_more && self.has_space() && self.can_lead())
            }
            Message::TransferLeader(request) => self.accept_transfer(request).await,
            Message::SnapshotOffer => yes_if(self.has_space() && self.wants_snapshot()),
            Message::SnapshotPieces { transfer, first, pieces } => {
                self.spool(transfer, first, pieces).await
            }
            Message::SnapshotEnd { transfer, pieces, vote, applied } => {
                self.install(transfer, pieces, vote, applied).await
            }
            _ => Err(Refusal::No),
        }
    }

    /// Whether this replica may count toward a quorum for reads in `term`. A confirmation is about the
    /// moment at which it is given, and promises nothing.
    pub(super) fn confirm_here(&self, term: u64) -> Answer {
        yes_if(self.recovery() != RecoveryState::Recovering && self.vote().leader_id.term <= term)
    }

    fn can_lead(&self) -> bool {
        self.may_campaign() && !self.context.wal.space.is_short()
    }

    fn has_space(&self) -> bool {
        self.context.config.entry_gate.as_ref().is_none_or(|gate| gate(self.key))
    }

    async fn append(
        &self,
        from: ReplicaId,
        mut request: AppendEntriesRequest<Types>,
        pipelined: bool,
        is_lazy: bool,
    ) -> Answer {
        let term = request.vote.leader_id.term;
        if term >= self.vote().leader_id.term {
            self.handle_leader_heard(from, term, true);
            self.indexes.announce(request.leader_commit);
            let unapplied = request
                .leader_commit
                .next_index()
                .saturating_sub(*self.indexes.applied_index.borrow());
            let may_wait = !request.entries.is_empty() && !self.context.config.announce_commits;
            if let Some(follower) = self.timers.lock().follower() {
                follower.handle_append(is_lazy);
                request.leader_commit.take_if(|_| may_wait && !follower.is_due_to_apply(unapplied));
            }
        }
        yes_if(
            request.entries.is_empty() || self.log.read().bytes < MAX_LOG_BYTES && self.has_space(),
        )?;
        yes_if(self.context.wal.space.admit(self.new_command_bytes(&request)))?;
        if pipelined {
            self.await_log(request.prev_log_id.next_index()).await;
        }
        Ok(match self.raft.append_entries(request).await.map_err(Refusal::failed)? {
            Ok(last) => Reply::Appended(last),
            Err(AppendError::HigherVote(vote)) => Reply::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Reply::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids) }
            }
        })
    }

    /// Other entries are never refused for lack of space, so that a full group can still elect a leader.
    fn new_command_bytes(&self, request: &AppendEntriesRequest<Types>) -> u64 {
        let log = self.log.read();
        let new = request.entries.iter().skip_while(|it| log.contains(Some(it.log_id)));
        new.filter(|it| matches!(it.payload, EntryPayload::Normal(_)))
            .map(engine::entry_bytes)
            .sum()
    }

    /// Calls can overtake each other. Waiting for the earlier one is cheaper than a conflict.
    pub(super) async fn await_log(&self, next_index: u64) {
        let is_there = || self.log.read().last().next_index() >= next_index;
        let arrival = async {
            loop {
                let changed = self.log.changed.notified();
                if is_there() {
                    return;
                }
                changed.await;
            }
        };
        _ = tokio::time::timeout(self.ticks(2), arrival).await;
    }

    async fn accept_transfer(&self, request: TransferLeaderRequest<Types>) -> Answer {
        yes_if(*request.to_node_id() != self.id || self.may_campaign())?;
        let result = self.raft.handle_transfer_leader(request).await.map_err(Refusal::failed)?;
        yes_if(result.is_ok())
    }

    async fn answer_probe(
        self: &Arc<Self>,
        from: ReplicaId,
        term: u64,
        last: Option<LogId>,
    ) -> Answer {
        let (own_term, is_member) = {
            let mut timers = self.timers.lock();
            yes_if(timers.leading().is_some() && timers.resigned_term.is_none())?;
            let members = &timers.members;
            let is_voter = members.configs.iter().any(|voters| voters.contains(&from));
            let is_member = is_voter || members.learners.contains(&from);
            if is_voter {
                timers.handle_probe(self.id, from);
            }
            (timers.term, is_member)
        };
        if !is_member {
            return yes_if(self.has_removed(from, term).await).map(|_| Reply::Removed);
        }
        let upto = self.raft.data_metrics().borrow_watched().local_committed;
        self.indexes.announce(upto);
        // A heartbeat finds out a later term, or a log that has gone back.
        if last < upto || term != own_term {
            _ = self.raft.trigger().reset_backoff([from]).await;
            self.heartbeat();
        }
        Ok(Reply::Leading(Commit { term: own_term, upto }))
    }

    /// `replica` was added in `term` or earlier. If a leader of that term or a later one has
    /// committed an entry of its own and lacks it, no leader will have it again.
    async fn has_removed(&self, replica: ReplicaId, term: u64) -> bool {
        let verdict = self.raft.with_raft_state(move |state| {
            let own_term = state.vote_ref().leader_id.term;
            let members = &state.membership_state;
            state.server_state.is_leader()
                && own_term >= term
                && state.local_committed().is_some_and(|id| id.leader_id.term == own_term)
                && members.effective().get_node(&replica).is_none()
                && members.committed().get_node(&replica).is_none()
        });
        verdict.await.unwrap_or(false)
    }
}

pub(super) fn yes_if(condition: bool) -> Answer {
    if condition { Ok(Reply::Yes) } else { Err(Refusal::No) }
}
