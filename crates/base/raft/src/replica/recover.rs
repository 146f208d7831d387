//! Runs the surveys and the shunning of `core::recovery` (rule 11).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::Replica;
use crate::ReplicaId;
use crate::core::liveness::{Follower, PROBE_TIMEOUT_TICKS};
use crate::core::recovery::{Standing, Survey, Testimony};
use crate::engine;
use crate::wire::{Answer, Message, Refusal, Reply};

impl Replica {
    pub fn standing(&self) -> Standing {
        *self.standing.lock()
    }

    /// The operator's override: go on with whatever the next round hears.
    pub fn skip_recovery(&self) -> bool {
        let recovering = self.standing() == Standing::Recovering;
        self.skip_recovery.store(recovering, Ordering::SeqCst);
        recovering
    }

    /// Whom this replica shuns, if it has made up for all that it may have forgotten.
    pub fn settled(&self) -> Option<BTreeSet<ReplicaId>> {
        let applied_index = *self.progress.applied_index.borrow();
        let last = self.log.read().last().map(engine::position);
        let standing = self.standing();
        (standing.may_vote_for(last) && standing.is_new(applied_index + 1))
            .then(|| self.shunned.lock().voters())
    }

    pub(super) fn start_survey(self: &Arc<Self>) {
        if !self.surveying.swap(true, Ordering::SeqCst) {
            self.spawn(|replica| async move {
                _ = replica.recover().await;
                replica.surveying.store(false, Ordering::SeqCst);
            });
        }
    }

    async fn recover(self: &Arc<Self>) -> Result<(), Refusal> {
        let findings = self.survey().await?;
        while !self.adopt_term(findings.term).await {
            tokio::time::sleep(self.ticks(1)).await;
        }
        self.shunned.lock().add(findings.shunned);
        *self.standing.lock() = Standing::Recovered { floor: findings.last };
        tracing::debug!(group = %self.key, term = findings.term, "recovered");
        self.publish(&self.timers.lock());
        self.search(&findings.members);
        Ok(())
    }

    async fn survey(&self) -> Result<Testimony, Refusal> {
        let mut shun = BTreeSet::new();
        let mut failed_rounds = 0;
        loop {
            let skip = self.skip_recovery.load(Ordering::SeqCst);
            let survey = self.survey_round(&shun).await?;
            if survey.is_complete() || skip {
                return Ok(survey.into_findings());
            }
            // Shunning can cost an election, so it is asked for only when it can end the wait.
            let may_finish = survey.has_enough_witnesses() && shun.is_empty();
            shun = if may_finish { survey.unheard() } else { BTreeSet::new() };
            if !may_finish {
                failed_rounds += 1;
                if failed_rounds == 30 {
                    let waiting_for = survey.unheard();
                    tracing::warn!(group = %self.key, ?waiting_for, "cannot vote until more voters answer");
                }
                tokio::time::sleep(self.ticks((1 + failed_rounds / 8).min(10))).await;
            }
        }
    }

    async fn survey_round(&self, shun: &BTreeSet<ReplicaId>) -> Result<Survey, Refusal> {
        let mut survey = Survey::new(self.id, self.testimony().await?, shun.clone());
        let mut contact = *self.contact.lock();
        let mut asked = BTreeSet::new();
        let mut answers = FuturesUnordered::new();
        while !survey.is_complete() {
            for voter in survey.unheard().into_iter().chain(contact.take()) {
                if asked.insert(voter) {
                    let message = Message::Survey { shun: shun.clone() };
                    answers.push(async move {
                        (voter, self.send(voter, message, PROBE_TIMEOUT_TICKS).await)
                    });
                }
            }
            match answers.next().await {
                Some((voter, Ok(Reply::Testimony(testimony)))) => survey.hear(voter, testimony),
                Some(_) => {}
                None => break,
            }
        }
        Ok(survey)
    }

    /// Shuns first: whatever was acknowledged before that is then in the testimony.
    pub(super) async fn testify(&self, mut shun: BTreeSet<ReplicaId>) -> Answer {
        shun.remove(&self.id);
        self.shunned.lock().add(shun);
        self.testimony().await.map(Reply::Testimony)
    }

    async fn testimony(&self) -> Result<Testimony, Refusal> {
        let shunned = self.shunned.lock().voters();
        let testimony = self.raft.with_raft_state(|state| Testimony {
            term: state.vote_ref().leader_id.term,
            last: state.log_ids.last().copied().map(engine::position),
            members: engine::members(state.membership_state.effective()),
            shunned,
        });
        testimony.await.map_err(Refusal::failed)
    }

    /// Says yes if this replica is counting no votes or acknowledgements; else begins to stop.
    pub(super) async fn renounce(&self) -> Answer {
        let vote = self.raft.with_raft_state(|state| *state.vote_ref()).await;
        let vote = vote.map_err(Refusal::failed)?.leader_id;
        if vote.voted_for == self.id && self.standing() != Standing::Recovering {
            self.timers.lock().renounced_term = Some(vote.term);
            if !self.adopt_term(vote.term + 1).await {
                return Err(Refusal::No);
            }
        }
        Ok(Reply::Yes)
    }

    pub(super) fn ensure_not_shunned(&self, voter: ReplicaId) -> Result<(), Refusal> {
        self.shunned.lock().ticket(voter).map_or(Ok(()), |_| Err(Refusal::Shunned))
    }

    pub(super) async fn seek_pardon(&self, voter: ReplicaId) {
        let Some(ticket) = self.shunned.lock().ticket(voter) else { return };
        if self.send(voter, Message::Renounce, PROBE_TIMEOUT_TICKS).await.is_ok() {
            self.shunned.lock().pardon(voter, ticket);
        }
    }

    /// Called now and then, once recovered.
    pub(super) fn review_recovery(self: &Arc<Self>) {
        let shunned = self.shunned.lock().voters();
        if !shunned.is_empty() {
            for voter in shunned.intersection(&self.members().voters()).copied() {
                self.spawn(|replica| async move { replica.seek_pardon(voter).await });
            }
        }
        // The longest log may have died with its holder. A later survey is as good as the first.
        let last = self.log.read().last().map(engine::position);
        let has_leader = self.timers.lock().follower().is_none_or(|f| Follower::trusts_leader(f));
        if !has_leader && !self.standing().may_vote_for(last) {
            self.start_survey();
        }
    }
}
