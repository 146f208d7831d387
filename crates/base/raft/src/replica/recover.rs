//! Runs the rounds and the clearances of `core::recovery` (rule 11).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use keyfall_types::{Incarnation, NodeId, Start, Timestamp};
use tokio::time::timeout;

use super::Replica;
use crate::core::liveness::{Follower, PROBE_TIMEOUT_TICKS};
use crate::core::recovery::{PeerState, RecoveryState, Round, Search};
use crate::machine::Position;
use crate::wire::{Answer, Keep, Message, Refusal, Reply};
use crate::{Absence, ReplicaId, engine};

/// How long a leader that is asked for clearance has to commit its log, before it resigns instead.
const COMMIT_BEFORE_CLEARANCE_TICKS: u32 = PROBE_TIMEOUT_TICKS - 2;

/// Operators are advised to abandon the voters that are awaited, so one late answer must name nobody.
const ROUNDS_BEFORE_AWAITED: u32 = 5;

/// Stands for whichever replica the node may have.
fn any_replica_on(node: NodeId) -> ReplicaId {
    ReplicaId::founder(node, Incarnation::FIRST)
}

impl Replica {
    pub fn recovery(&self) -> RecoveryState {
        *self.recovery.lock()
    }

    /// The operator's override: go on with whatever the next round hears.
    pub fn skip_recovery(&self) -> bool {
        let waits = !self.is_complete();
        self.skip_recovery.store(waits, Ordering::SeqCst);
        waits
    }

    /// Whether it has made up for all that it may have forgotten.
    pub fn is_complete(&self) -> bool {
        let last = self.log.read().last().map(engine::position);
        self.recovery().may_vote_for(last)
    }

    pub fn recovery_since_loss(&self) -> RecoveryState {
        let recovery = self.recovery();
        self.context.wal.proof.read(|lineage| lineage.since_loss(self.key, recovery))
    }

    /// What the next start may take for its floor, after a clean stop.
    pub fn floor(&self) -> Option<Position> {
        let RecoveryState::Recovered { floor } = self.recovery_since_loss() else { return None };
        Some(floor.unwrap_or(Position { term: 0, index: 0 }))
    }

    /// See [`Round::witnesses_of_a_stop`].
    pub async fn find_witnesses(&self) -> BTreeSet<NodeId> {
        if !self.is_complete() {
            return BTreeSet::new();
        }
        self.ask_peers(None).await.map(|round| round.witnesses_of_a_stop()).unwrap_or_default()
    }

    pub fn uncleared_members(&self) -> BTreeSet<ReplicaId> {
        let members = self.members();
        let (all, cleared) = (members.all(), self.cleared.lock());
        all.into_iter().filter(|member| *member != self.id && !cleared.contains(*member)).collect()
    }

    pub(super) fn start_recovery(self: &Arc<Self>) {
        if !self.is_asking.swap(true, Ordering::SeqCst) {
            self.spawn(|replica| async move {
                _ = replica.recover().await;
                replica.is_asking.store(false, Ordering::SeqCst);
            });
        }
    }

    async fn recover(self: &Arc<Self>) -> Result<(), Refusal> {
        let round = self.ask_until_complete().await?;
        // Others will rely on this replica for the starts that it has just learnt again.
        self.context.store_starts().await.map_err(Refusal::failed)?;
        let term = round.term(self.recovery(), Timestamp::now());
        while !self.adopt_term(term).await {
            tokio::time::sleep(self.ticks(1)).await;
        }
        let floor = round.floor().filter(|_| !self.is_newer_than_any_crash(&round));
        let last = self.log.read().last().map(engine::position);
        self.context.wal.proof.change(|lineage| {
            // Whoever has stopped it may be about to void its proof.
            if !self.stopped.is_cancelled() {
                lineage.note_recovery(self.key, last, floor);
            }
        });
        *self.recovery.lock() = RecoveryState::Recovered { floor };
        tracing::debug!(group = %self.key, term, "recovered");
        self.publish_waiting_for(BTreeSet::new());
        self.publish(&self.timers.lock());
        self.search(round.members());
        self.clear_voters();
        Ok(())
    }

    fn is_newer_than_any_crash(&self, round: &Round) -> bool {
        let replicas = self.context.replicas.upgrade();
        !self.context.wal.proof.read(|lineage| lineage.shortened.contains(&self.key))
            && round.is_newer_than_any_crash(|group| {
                Some(replicas.as_ref()?.read().get(&group)?.recovery_since_loss())
            })
    }

    /// Makes a confirmed stop record this start's restart proof.
    fn resume_after_stop(&self, round: &Round) -> bool {
        let (proof, starts) = (&self.context.wal.proof, &self.context.queues.starts);
        let record = proof.take_stop_record(|record| round.confirms_stop(record));
        let Some(record) = record.filter(|it| starts.resume(it.start, &it.starts)) else {
            return false;
        };
        proof.change(|lineage| {
            (lineage.floors, lineage.witnesses) = (record.floors, record.witnesses)
        });
        true
    }

    async fn ask_until_complete(&self) -> Result<Round, Refusal> {
        let (mut keep, mut failed_rounds, mut last_heard) = (None, 0, BTreeMap::new());
        let starts = &self.context.queues.starts;
        loop {
            let skip = self.skip_recovery.swap(false, Ordering::SeqCst);
            let changes = starts.changes();
            let round = self.ask_peers(keep.as_ref()).await?;
            let is_complete = round.is_complete() && starts.is_announced_since(changes);
            // No sooner, so that a copy which cannot recover puts nobody out.
            if round.has_enough_answers() || skip {
                starts.take_number(rand::random());
            } else if self.resume_after_stop(&round) {
                continue;
            }
            if is_complete || skip || self.is_newer_than_any_crash(&round) {
                return Ok(round);
            } else if round.is_complete() && !starts.is_outranked() {
                continue;
            } else if self.is_complete() {
                // A second recovery is moot once a leader has filled the log.
                self.publish_waiting_for(BTreeSet::new());
                return Err(Refusal::No);
            }
            // A withdrawal can cost an election, so it is asked for only when it can end the wait.
            let may_finish = round.has_enough_answers() && keep.is_none();
            keep = may_finish.then(|| round.heard_voters());
            if !may_finish {
                let mut waiting_for = round.silent_voters();
                waiting_for.extend(round.unsearched_nodes().into_iter().map(any_replica_on));
                failed_rounds += 1;
                last_heard.extend(round.heard_voters().into_iter().map(|it| (it, failed_rounds)));
                last_heard.retain(|_, heard| *heard + ROUNDS_BEFORE_AWAITED > failed_rounds);
                let is_long_silent = |voter: &ReplicaId| !last_heard.contains_key(voter);
                if waiting_for.iter().any(is_long_silent) {
                    waiting_for.retain(is_long_silent);
                }
                if failed_rounds == 30 {
                    tracing::warn!(group = %self.key, ?waiting_for, "cannot vote until more voters answer");
                }
                self.publish_waiting_for(waiting_for);
                tokio::time::sleep(self.ticks((1 + failed_rounds / 8).min(10))).await;
            }
        }
    }

    /// `heard` has the voters that the round before heard.
    async fn ask_peers(&self, heard: Option<&BTreeSet<ReplicaId>>) -> Result<Round, Refusal> {
        let mut round = Round::new(self.id, self.state().await?, heard.cloned());
        round.require_one_of(self.context.wal.proof.read(|lineage| lineage.witnesses.clone()));
        let mut contacts = self.contacts.lock().clone();
        let mut asked = BTreeSet::new();
        let mut answers = FuturesUnordered::new();
        while !round.is_complete() {
            for peer in round.silent_voters().into_iter().chain(std::mem::take(&mut contacts)) {
                if asked.insert(peer) {
                    round.note_absence(peer, (self.context.config.absence)(peer.node));
                    let keep = heard.cloned().map_or(Keep::Everybody, Keep::Only);
                    let message =
                        Message::Recover { keep, silent: BTreeSet::new(), shows_election: false };
                    answers.push(async move {
                        (peer, self.send(peer, message, PROBE_TIMEOUT_TICKS).await)
                    });
                }
            }
            match answers.next().await {
                Some((peer, Ok(Reply::State(state)))) => {
                    self.learn_starts(&state.starts);
                    round.handle_answer(peer, state);
                }
                Some(_) => {}
                None if round.needs_search() => {
                    let Some(nodes) = (self.context.config.possible_holders)() else { break };
                    let search = self.search_for_replicas(nodes).await;
                    contacts.extend(&search.found);
                    round.handle_search(search);
                }
                None => break,
            }
        }
        Ok(round)
    }

    async fn search_for_replicas(&self, mut nodes: Vec<NodeId>) -> Search {
        let config = &self.context.config;
        nodes.retain(|node| *node != self.id.node && (config.absence)(*node) != Absence::Abandoned);
        let ask = |node| self.send(any_replica_on(node), Message::Find, PROBE_TIMEOUT_TICKS);
        let answers = join_all(nodes.iter().copied().map(ask)).await;
        let mut search = Search::default();
        for (node, answer) in nodes.into_iter().zip(answers) {
            match answer {
                Ok(Reply::Found(replica)) => search.found.extend(replica),
                _ => search.silent.extend([node]),
            }
        }
        search
    }

    fn publish_waiting_for(&self, voters: BTreeSet<ReplicaId>) {
        self.status.send_if_modified(|status| {
            std::mem::replace(&mut status.waiting_for, voters) != status.waiting_for
        });
    }

    /// Withdraws first: whatever was acknowledged before that is then in the answer.
    pub(super) async fn answer_recovery(&self, keep: Keep) -> Answer {
        // The asker takes this answer to mean that its number outlasts a power cut here.
        self.context.store_starts().await.map_err(Refusal::failed)?;
        if let Keep::Only(heard) = keep {
            self.cleared.lock().keep_only(|peer| heard.contains(peer));
        }
        let state = self.state().await?;
        Ok(Reply::State(PeerState { starts: self.context.queues.starts.for_recovery(), ..state }))
    }

    async fn state(&self) -> Result<PeerState, Refusal> {
        let (key, recovery, is_suspect) = (self.key, self.recovery(), self.is_suspect);
        let proof = self.context.wal.proof.clone();
        let parent = self.machine.parent();
        let state = self.raft.with_raft_state(move |state| {
            let last = state.log_ids.last().copied().map(engine::position);
            let state = PeerState {
                term: state.vote_ref().leader_id.term,
                last,
                members: engine::members(state.membership_state.effective()),
                condition: recovery.condition(last, proof.vouches_for(key, last), is_suspect),
                parent,
                ..PeerState::default()
            };
            proof.read(|lineage| state.with_jumps(lineage, key))
        });
        state.await.map_err(Refusal::failed)
    }

    /// Says yes once no promise that this replica holds now can help it toward a quorum.
    pub(super) async fn answer_clearance(&self, starts: Vec<(NodeId, Start)>) -> Answer {
        self.learn_starts(&starts);
        let state =
            self.raft.with_raft_state(|state| (*state.vote_ref(), state.log_ids.last().copied()));
        let (vote, last) = state.await.map_err(Refusal::failed)?;
        let term = vote.leader_id.term;
        if vote.leader_id.voted_for != self.id || term <= self.term_at_start {
            return Ok(Reply::Yes);
        }
        if vote.committed {
            let mut commits = self.raft.watch_commit_progress();
            let committed = commits.wait_until(|committed| *committed >= last);
            if let Ok(Ok(_)) = timeout(self.ticks(COMMIT_BEFORE_CLEARANCE_TICKS), committed).await {
                return Ok(Reply::Yes);
            }
        }
        if self.adopt_term(term + 1).await { Ok(Reply::Yes) } else { Err(Refusal::No) }
    }

    pub(super) fn ensure_cleared(&self, peer: ReplicaId) -> Result<(), Refusal> {
        if self.cleared.lock().contains(peer) { Ok(()) } else { Err(Refusal::NotCleared) }
    }

    pub(super) async fn clear(&self, peer: ReplicaId) {
        let ticket = self.cleared.lock().ticket();
        if self.ensure_cleared(peer).is_err()
            && self
                .send(peer, Message::Clear(self.members_starts()), PROBE_TIMEOUT_TICKS)
                .await
                .is_ok()
        {
            self.cleared.lock().add([peer], ticket);
        }
    }

    fn learn_starts(&self, starts: &[(NodeId, Start)]) {
        starts.iter().for_each(|(node, start)| self.context.queues.starts.learn(*node, *start));
    }

    fn members_starts(&self) -> Vec<(NodeId, Start)> {
        let nodes = self.members().all().into_iter().map(|member| member.node);
        nodes.map(|node| (node, self.context.queues.starts.of(node))).collect()
    }

    /// Clearing a follower is free, and clearing a candidate ends its campaign. So it is done early.
    pub(super) fn clear_voters(self: &Arc<Self>) {
        for voter in self.uncleared_members().intersection(&self.members().voters()).copied() {
            self.spawn(|replica| async move { replica.clear(voter).await });
        }
    }

    /// Called now and then, once recovered.
    pub(super) fn review_recovery(self: &Arc<Self>) {
        self.clear_voters();
        // The longest log may have died with its holder. A later recovery is as good as the first.
        let has_leader = self.timers.lock().follower().is_none_or(|f| Follower::trusts_leader(f));
        if !has_leader && !self.is_complete() {
            self.start_recovery();
        }
    }
}
