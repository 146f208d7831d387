//! A node's machine: how its process starts, what the restart proof keeps, and copies of it.

use std::sync::Arc;

use keyfall_types::{NodeId, Start, Timestamp};
use parking_lot::Mutex;

use super::*;

/// What one process has besides its replicas.
pub(super) struct Process {
    pub starts: Starts,
    /// In its machine's memory.
    pub lineage: Arc<Mutex<Lineage>>,
    pub unconfirmed_stop: Option<Lineage>,
}

/// A second machine that runs as the same node. Nobody reaches it until the two change places.
pub(super) struct Twin {
    pub disk: Disk,
    pub memories: [Memory; 2],
    pub process: Process,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// The machine stays up.
    Kill,
    PowerCut,
    Stop {
        reboots: bool,
    },
}

pub(super) fn key(group: usize) -> GroupKey {
    GroupKey(group as u64)
}

impl Process {
    pub fn before_the_first() -> Self {
        let starts = Starts::numbered_by_control(NodeId(0), BTreeMap::new(), Box::new(|_, _| ()));
        Self { starts, lineage: Arc::default(), unconfirmed_stop: None }
    }
}

impl World {
    pub(super) fn process(&self, node: Node) -> &Process {
        &self.processes[node as usize]
    }

    pub(super) fn restart(&mut self, node: Node, ending: Ending) {
        let stops = matches!(ending, Ending::Stop { .. });
        if stops && self.are_key_voters && !self.has(Flaw::NoStopRecord) {
            self.write_stop_record(node);
        }
        // Control records no stop of a start that has been replaced.
        let is_latest = self.process(node).starts.of(NodeId(node)) == self.control[&NodeId(node)];
        for group in [PARENT, CHILD] {
            let memory = self.next_memory(node, group, stops && !self.are_key_voters && is_latest);
            self.memories[node as usize][group] = memory;
        }
        let stays_up = matches!(ending, Ending::Kill | Ending::Stop { reboots: false });
        let mut kept = self.process(node).lineage.lock().clone();
        if stops && !self.are_key_voters && is_latest {
            kept.note_clean_stop();
        }
        self.start(
            node,
            if stays_up && !self.has(Flaw::NoProof) { kept } else { Lineage::default() },
        );
    }

    fn next_memory(&self, node: Node, group: usize, is_recorded: bool) -> Memory {
        let (old, mut new) = (self.memory(node, group), Memory::new(RecoveryState::Recovering));
        let Some(last) = self.stored(node, group).map(Stored::last) else { return new };
        let is_complete = old.recovery.may_vote_for(last);
        if is_recorded && (is_complete || self.has(Flaw::StopVouchesWhileBehind)) {
            let floor = match self.recovery_since_loss(node, group) {
                RecoveryState::Recovered { floor } if is_complete => floor,
                _ => last,
            };
            let floor = floor.filter(|_| !self.has(Flaw::StopVouchesForSplits));
            (new.recovery, new.cleared) = (RecoveryState::Recovered { floor }, old.cleared.clone());
        } else if self.has(Flaw::StartClearsEverybody) {
            new.cleared.add(self.nodes().map(id), new.cleared.ticket());
        }
        new
    }

    fn start(&mut self, node: Node, mut lineage: Lineage) {
        let (me, record) = (NodeId(node), self.disks[node as usize].stop_record.take());
        let is_suspect = self.disks[node as usize].is_suspect;
        let unconfirmed_stop = record.filter(|_| lineage.floors.is_empty() && !is_suspect);
        if self.has(Flaw::ProofCoversUnfinishedRecoveries) && lineage.start != Start(0) {
            lineage.floors.insert(key(PARENT), None);
        }
        if self.has(Flaw::WitnessesAreNotTold) {
            lineage.witnesses.clear();
        }
        let (earlier, lineage) = (lineage.clone(), Arc::new(Mutex::new(lineage)));
        let starts = if self.are_key_voters {
            self.number_own_start(me, earlier, &lineage)
        } else {
            let start = self.control.entry(me).or_default();
            *start = self.era.max(*start).next();
            if self.flaw == Some(Flaw::ProofSpansOtherStarts) {
                lineage.lock().start = *start;
            }
            let era = if self.flaw == Some(Flaw::NoProofJumps) { Start(0) } else { self.era };
            lineage.lock().follow_with(*start, era);
            let is_first = *start == Start(1) && !self.has(Flaw::FirstStartsAreDoubted);
            let is_new = |it: &Stored| is_first || self.has(Flaw::UnusedLogsAreNew) && it.term == 0;
            if self.stored(node, PARENT).is_some_and(is_new) {
                lineage.lock().note_first_life(key(PARENT));
            }
            lineage.lock().note_starts(&self.control);
            let kept_in = lineage.clone();
            let keep = move |_, latest: &_| kept_in.lock().note_starts(latest);
            Starts::numbered_by_control(me, self.control.clone(), Box::new(keep))
        };
        for group in [PARENT, CHILD] {
            if let RecoveryState::Recovered { floor } = self.memory(node, group).recovery {
                lineage.lock().floors.insert(key(group), floor);
            }
        }
        self.processes[node as usize] = Process { starts, lineage, unconfirmed_stop };
    }

    /// All clocks stand still, so no date tells which start is later.
    fn number_own_start(
        &self,
        me: NodeId,
        mut earlier: Lineage,
        kept: &Arc<Mutex<Lineage>>,
    ) -> Starts {
        let kept_in = kept.clone();
        let keep = move |own, latest: &BTreeMap<_, _>| {
            let mut lineage = kept_in.lock();
            (lineage.start, lineage.starts) = (own, latest.clone());
        };
        let mut stored = self.disks[me.0 as usize].starts.clone();
        if self.has(Flaw::ProofDropsOthersStarts) && !earlier.floors.is_empty() {
            earlier.starts.retain(|node, _| *node == me);
            stored.retain(|node, _| *node == me);
        }
        let starts = Starts::self_numbered(me, stored, Timestamp(0), Box::new(keep));
        let resumes = || {
            self.has(Flaw::ProofTakesAFreshNumber) || starts.resume(earlier.start, &earlier.starts)
        };
        if earlier.floors.is_empty() || !resumes() {
            kept.lock().floors.clear();
        }
        starts
    }

    pub(super) fn store_starts(&mut self, node: Node) {
        if !self.has(Flaw::StartsAreNotStored) {
            self.disks[node as usize].starts =
                self.process(node).starts.for_recovery().into_iter().collect();
        }
    }

    fn write_stop_record(&mut self, node: Node) {
        let last = self.stored(node, PARENT).map(Stored::last);
        if !last.is_some_and(|last| self.memory(node, PARENT).recovery.may_vote_for(last)) {
            return;
        }
        let mut round = Round::new(id(node), self.state(node, PARENT), None);
        for peer in round.silent_voters().into_iter().map(|voter| voter.node.0) {
            if self.stored(peer, PARENT).is_some() && self.asks(node, peer) {
                round.handle_answer(id(peer), self.answer(node, peer, PARENT));
            }
        }
        let witnesses = round.witnesses_of_a_stop();
        if !witnesses.is_empty() {
            let mut lineage = self.processes[node as usize].lineage.lock();
            lineage.witnesses = witnesses;
            self.disks[node as usize].stop_record = Some(lineage.clone());
            // Images are often taken of a node that has stopped.
            self.images[node as usize] = self.disks[node as usize].clone();
        }
    }

    pub(super) fn resume_after_stop(&mut self, node: Node, round: &Round) {
        let trusts = self.has(Flaw::StopRecordsNeedNoWitness);
        let Process { starts, lineage, unconfirmed_stop } = &mut self.processes[node as usize];
        let record = unconfirmed_stop.take_if(|record| trusts || round.confirms_stop(record));
        if let Some(record) = record.filter(|it| starts.resume(it.start, &it.starts)) {
            let mut lineage = lineage.lock();
            lineage.floors = record.floors;
            lineage.witnesses = if trusts { BTreeSet::new() } else { record.witnesses };
        }
    }

    pub(super) fn recovery_since_loss(&self, node: Node, group: usize) -> RecoveryState {
        self.process(node).lineage.lock().since_loss(key(group), self.memory(node, group).recovery)
    }

    /// A key voter that has heard of a later start of its own node recovers as after a power cut.
    pub(super) fn start_again_if_outranked(&mut self, node: Node) {
        let Process { starts, lineage, .. } = self.process(node);
        if starts.is_outranked() {
            lineage.lock().floors.clear();
            starts.give_up_number();
            self.memories[node as usize][PARENT] = Memory::new(RecoveryState::Recovering);
        }
    }

    /// Starts a copy of the node's disk on another machine. The original runs on.
    pub(super) fn start_copy(&mut self, node: Node) {
        let memories = [(); 2].map(|()| Memory::new(RecoveryState::Recovering));
        let (disk, process) = (self.disks[node as usize].clone(), Process::before_the_first());
        self.twins.insert(node, Twin { disk, memories, process });
        self.change_twins(node);
        self.start(node, Lineage::default());
    }

    pub(super) fn change_twins(&mut self, node: Node) {
        let Some(twin) = self.twins.get_mut(&node) else { return };
        std::mem::swap(&mut twin.disk, &mut self.disks[node as usize]);
        std::mem::swap(&mut twin.memories, &mut self.memories[node as usize]);
        std::mem::swap(&mut twin.process, &mut self.processes[node as usize]);
    }

    /// Whether `to` takes a call from `from`, as far as their starts and abandonments go.
    pub(super) fn admits(&self, from: Node, to: Node, is_recovery: bool) -> bool {
        if self.has_abandoned(from, to) || self.has_abandoned(to, from) {
            return false;
        }
        let (ends, callee) =
            (self.process(from).starts.ends_of_call_to(NodeId(to)), &self.process(to).starts);
        callee.learn_own(ends);
        callee.admit(NodeId(from), ends, is_recovery) || self.has(Flaw::OutdatedStartsAreServed)
    }

    /// Whether none of them knows that another has been replaced. Clearing passes that on.
    pub(super) fn can_act_together(&self, nodes: &[Node]) -> bool {
        let is_replaced = |node: &Node| {
            let own = self.process(*node).starts.own();
            nodes.iter().any(|other| self.process(*other).starts.of(NodeId(*node)) > own)
        };
        let is_shunned = |node: &Node| nodes.iter().any(|other| self.has_abandoned(*other, *node));
        (self.has(Flaw::OutdatedStartsAreServed) || !nodes.iter().any(is_replaced))
            && !nodes.iter().any(is_shunned)
    }
}
