//! Campaigns and votes.
//!
//! openraft shields a live leader by a lease on each append, and takes writes only under that lease.
//! Renewing it would cost a quiet group a round of calls before many of its writes. So that lease is
//! endless, every vote overrides it, and the pre-vote here asks the leader whether it lives.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::raft::{VoteRequest, VoteResponse};

use super::Replica;
use super::serve::yes_if;
use crate::ReplicaId;
use crate::core::liveness::{PROBE_TIMEOUT_TICKS, QUICK_PROBE_TICKS};
use crate::core::recovery::RecoveryState;
use crate::engine::{self, Types, Vote};
use crate::machine::Position;
use crate::wire::{Answer, Message, Refusal, Reply};

impl Replica {
    fn may_vote_for(&self, candidate_last: Option<Position>) -> bool {
        let gate = self.context.config.vote_gate.as_ref();
        let recovery = *self.recovery.lock();
        recovery.may_vote_for(candidate_last) && gate.is_none_or(|gate| gate(self.key))
    }

    pub(super) fn may_campaign(&self) -> bool {
        let last = self.log.read().last();
        self.may_vote_for(last.map(engine::position)) && !self.status.borrow().removed
    }

    pub(super) fn is_fit_to_lead(&self, replica: ReplicaId) -> bool {
        (self.context.config.is_fit_to_lead)(replica.node)
    }

    /// Whether `candidate` may depose `leader` though that lives.
    pub(super) fn is_fitter(&self, candidate: ReplicaId, leader: ReplicaId) -> bool {
        !self.is_fit_to_lead(leader) && self.is_fit_to_lead(candidate)
    }

    /// A group's first election. A founder that comes late must not depose anyone.
    pub fn campaign_first(self: &Arc<Self>) {
        self.spawn(|replica| async move {
            if replica.recovery() == RecoveryState::Recovering || replica.vote().leader_id.term > 0
            {
                _ = replica.status.subscribe().wait_for(|status| !status.recovering).await;
                replica.campaign().await;
            } else if replica.may_campaign() {
                _ = replica.raft.trigger().elect(false).await;
            }
        });
    }

    /// Raises the term only if a quorum would vote.
    pub(super) async fn campaign(self: Arc<Self>) {
        let (vote, members, last) = (self.vote(), self.members(), self.log.read().last());
        let mut others = members.voters();
        if !others.remove(&self.id) || !self.may_campaign() {
            return;
        }
        let request = VoteRequest::new(Vote::new(vote.leader_id.term + 1, self.id), last);
        let ask = |voter| {
            let call = self.send(voter, Message::PreVote(request.clone()), PROBE_TIMEOUT_TICKS);
            async move { (voter, call.await) }
        };
        let mut answers: FuturesUnordered<_> = others.into_iter().map(ask).collect();
        let mut willing = BTreeSet::from([self.id]);
        while !members.is_quorum(&willing) {
            match answers.next().await {
                Some((voter, Ok(Reply::Voted(answer)))) if answer.vote_granted => {
                    _ = willing.insert(voter)
                }
                Some((_, Ok(Reply::Voted(answer)))) => {
                    _ = self.adopt_term(answer.vote.leader_id.term).await
                }
                Some(_) => {}
                None => return,
            }
        }
        let leader = self.status.borrow().leader;
        let is_needed = leader.is_none_or(|leader| self.is_fitter(self.id, leader));
        if self.vote() == vote && is_needed && self.may_campaign() {
            _ = self.raft.trigger().elect(false).await;
        }
    }

    pub(super) async fn answer_pre_vote(
        self: &Arc<Self>,
        from: ReplicaId,
        request: VoteRequest<Types>,
    ) -> Answer {
        yes_if(self.may_vote_for(request.last_log_id.map(engine::position)))?;
        let leader = self.status.borrow().leader;
        let leader_stays = match leader {
            Some(leader) if self.is_fitter(from, leader) => false,
            Some(leader) if leader == self.id => {
                self.heartbeat();
                self.read_index_as_leader().await.is_ok()
            }
            Some(leader) if leader != from => {
                self.handle_use();
                self.probe(leader, QUICK_PROBE_TICKS).await
            }
            _ => false,
        };
        let electing = self.current_timers().follower().is_some_and(|f| f.is_in_young_election());
        yes_if(!leader_stays && !electing)?;
        let log = self.log.read();
        let grants = request.last_log_id >= log.last()
            && request.vote.leader_id.term > log.vote.leader_id.term;
        Ok(Reply::Voted(VoteResponse::new(log.vote, log.last(), grants)))
    }

    pub(super) async fn answer_vote(&self, request: VoteRequest<Types>) -> Answer {
        yes_if(self.may_vote_for(request.last_log_id.map(engine::position)))?;
        self.vote_despite_lease(request).await.map(Reply::Voted)
    }

    /// Moves up to `term` with a vote for no one, which ends any leadership or campaign. Returns
    /// whether it worked, which it may not while the vote is changing.
    pub(super) async fn adopt_term(&self, term: u64) -> bool {
        if self.vote().leader_id.term < term {
            let longest = engine::log_id(Position { term: u64::MAX, index: 0 });
            let request = VoteRequest::new(Vote::new(term, ReplicaId::NOBODY), Some(longest));
            _ = self.vote_despite_lease(request).await;
        }
        self.vote().leader_id.term >= term
    }

    /// openraft ignores its lease for a candidate to whom the leader has handed over.
    async fn vote_despite_lease(
        &self,
        mut request: VoteRequest<Types>,
    ) -> Result<VoteResponse<Types>, Refusal> {
        request.leadership_transfer_from = Some(self.vote());
        self.raft.vote(request).await.map_err(Refusal::failed)
    }
}
