//! The rounds of a recovery, as `replica::recover` runs them.

use super::*;

impl World {
    pub(super) fn state(&self, node: Node, group: usize) -> PeerState {
        let stored = self.stored(node, group).expect("the replica exists");
        let (term, last, members) = (stored.term, stored.last(), (*stored.members()).clone());
        let is_suspect = self.disks[node as usize].is_suspect && !self.has(Flaw::SuspectLogsCount);
        let is_proven = self.process(node).lineage.lock().vouches_for(key(group), last);
        let condition = self.memory(node, group).recovery.condition(last, is_proven, is_suspect);
        let split = self.committed[PARENT].iter().position(|entry| entry.splits);
        let parent = split.filter(|_| group == CHILD && last.is_some());
        let parent = parent.map(|at| (key(PARENT), at as u64 + 1));
        let state = PeerState { term, last, members, condition, parent, ..PeerState::default() };
        let mut state = state.with_jumps(&self.process(node).lineage.lock(), key(group));
        if self.has(Flaw::JumpsNeedNoWitness) {
            state.heard_starts.iter_mut().for_each(|(_, start)| *start = Start(0));
        }
        state
    }

    /// What `peer` tells `node`, who learns its starts.
    pub(super) fn answer(&self, node: Node, peer: Node, group: usize) -> PeerState {
        let starts = self.process(peer).starts.for_recovery();
        starts.iter().for_each(|(of, start)| self.process(node).starts.learn(*of, *start));
        PeerState { starts, ..self.state(peer, group) }
    }

    fn absence(&self, node: Node, peer: Node) -> Absence {
        if self.has_abandoned(node, peer) {
            Absence::Abandoned
        } else if self.policy == Policy::Excuse || self.has(Flaw::NobodyIsAwaited) {
            Absence::Excused
        } else {
            Absence::Awaited
        }
    }

    pub(super) fn recover_fully(&mut self, node: Node, group: usize) {
        (0..32).for_each(|_| self.recover(node, group));
    }

    /// Asks one peer, or ends the round.
    pub(super) fn recover(&mut self, node: Node, group: usize) {
        let Some(stored) = self.stored(node, group) else { return };
        if self.memory(node, group).recovery.may_vote_for(stored.last()) {
            return;
        }
        let running = self.replica(node, group).1.round.take();
        let (contacts, kept) = {
            let memory = self.memory(node, group);
            (memory.contacts.clone(), memory.kept.clone())
        };
        let (mut round, mut asked, changes) = running.unwrap_or_else(|| {
            let mut round = Round::new(id(node), self.state(node, group), kept.clone());
            round.require_one_of(self.process(node).lineage.lock().witnesses.clone());
            (round, BTreeSet::new(), self.process(node).starts.changes())
        });
        let peers = round.silent_voters().into_iter().map(|voter| voter.node.0).chain(contacts);
        let next = peers.filter(|peer| !asked.contains(peer)).choose(&mut self.random);
        if next.is_none() && round.needs_search() {
            let search = self.search(node, group);
            let memory = self.replica(node, group).1;
            memory.contacts.extend(search.found.iter().map(|replica| replica.node.0));
            round.handle_search(search);
            return memory.round = Some((round, asked, changes));
        }
        let Some(peer) = next.filter(|_| !round.is_complete()) else {
            return self.end_round(node, group, &round, changes);
        };
        asked.insert(peer);
        round.note_absence(id(peer), self.absence(node, peer));
        if self.asks(node, peer) {
            if self.deliver(node, peer, group, false) {
                if !self.has(Flaw::OnlyAskersStoreStarts) {
                    self.store_starts(peer);
                }
                if let Some(kept) = kept.filter(|_| !self.has(Flaw::NoWithdrawal)) {
                    let (lax, silent) =
                        (self.has(Flaw::FormerVotersStayCleared), round.silent_voters());
                    let keeps =
                        |other: &_| kept.contains(other) || (lax && !silent.contains(other));
                    self.replica(peer, group).1.cleared.keep_only(keeps);
                }
                round.handle_answer(id(peer), self.answer(node, peer, group));
            } else if !self.has(Flaw::LostReplicasAreSilent) {
                let lost = PeerState { condition: LogCondition::Lost, ..PeerState::default() };
                round.handle_answer(id(peer), lost);
            }
        }
        self.replica(node, group).1.round = Some((round, asked, changes));
    }

    fn search(&mut self, node: Node, group: usize) -> Search {
        let mut search = Search::default();
        for peer in self.nodes().filter(|peer| *peer != node) {
            if self.has_abandoned(node, peer) || self.has(Flaw::AbandoningAsksOnlyKnownVoters) {
                continue;
            } else if self.asks(node, peer) {
                search.found.extend(self.stored(peer, group).map(|_| id(peer)));
            } else if !self.has(Flaw::SilentNodesHaveNoReplica) {
                search.silent.insert(NodeId(peer));
            }
        }
        search
    }

    fn end_round(&mut self, node: Node, group: usize, round: &Round, changes: u64) {
        let silent = round.silent_voters();
        let is_alone = self.has(Flaw::ProofNeedsNoMajority)
            && self.state(node, group).condition == LogCondition::Complete
            || self.has(Flaw::AbandoningNeedsNoMajority)
                && self.abandoned.1.contains(&node)
                && !round.members().configs.is_empty();
        let random = self.random.random();
        let starts = &self.process(node).starts;
        let is_complete = round.is_complete() && starts.is_announced_since(changes) || is_alone;
        if round.has_enough_answers() || is_alone {
            starts.take_number(random);
        } else {
            self.resume_after_stop(node, round);
        }
        let goes_on = !is_complete && round.has_enough_answers();
        self.replica(node, group).1.kept = goes_on.then(|| round.heard_voters());
        let is_new =
            round.is_newer_than_any_crash(|_| Some(self.recovery_since_loss(node, PARENT)));
        if !is_complete && !is_new {
            return;
        }
        self.store_starts(node);
        if silent.iter().any(|voter| self.has_abandoned(node, voter.node.0)) {
            self.write_off_what_the_other_voters_lack(&round.members().voters());
        }
        let recovery = match self.has(Flaw::AbandoningLeavesNoGap) {
            true => RecoveryState::Recovered { floor: None },
            false => self.memory(node, group).recovery,
        };
        let term = round.term(recovery, keyfall_types::Timestamp(0));
        if !self.has(Flaw::KeepsOldTerm) && self.replica(node, group).0.term < term {
            self.adopt_term(node, group, term);
            self.replica(node, group).0.vote = Some(Node::MAX);
        }
        let floor = round.floor().filter(|_| !is_new && !self.has(Flaw::NoFloor));
        let last = self.replica(node, group).0.last();
        self.process(node).lineage.lock().note_recovery(key(group), last, floor);
        self.replica(node, group).1.recovery = RecoveryState::Recovered { floor };
    }

    /// The order accepts the loss of what only abandoned voters still hold. Any other still fails the seed.
    fn write_off_what_the_other_voters_lack(&mut self, listed: &Nodes) {
        let others = self.nodes().filter(|node| !self.abandoned.0.contains(node));
        let held = others.filter_map(|node| {
            let log = &self.stored(node, PARENT)?.log;
            let count = log.iter().zip(&self.committed[PARENT]).take_while(|(a, b)| a == b).count();
            if listed.contains(&id(node)) {
                return Some(count);
            }
            // Another node's copy is in no quorum if it got the entry as a learner.
            log[..count]
                .iter()
                .rposition(|it| it.members.voters().contains(&id(node)))
                .map(|at| at + 1)
        });
        let longest = held.max().unwrap_or(0);
        self.committed[PARENT].truncate(longest);
    }
}
