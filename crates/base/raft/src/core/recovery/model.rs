//! Rule 11's decisions inside a small Raft, under seeded orders of events.
//!
//! A parent group changes its voters and splits off a child, while nodes crash, stop cleanly, go
//! back to old disks, and lose them. Each call and its answer are one step, but leaders, candidates
//! and recovering replicas hold answers for any time. `MODEL_SEEDS=1000000` searches further.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::tests::id;
use super::{Cleared, LogCondition, PeerState, Round, Standing, Ticket};
use crate::ReplicaId;
use crate::machine::{Members, Position};

/// A part of the rule, taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    NoFloor,
    KeepsOldTerm,
    NoWithdrawal,
    FormerVotersStayCleared,
    StartClearsEverybody,
    LeaderAnswersAtOnce,
    DoubtfulLogsCount,
    StopVouchesWhileBehind,
    StopVouchesForSplits,
    ChildIsAlwaysNew,
    OnlyLeadersMakeReplicas,
    LostReplicasAreSilent,
    LeadersRemoveThemselves,
    SplitsAreSkippedEarly,
    EmptyChildrenStayEmpty,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Proposal {
    Write,
    Change,
    Split,
}

#[derive(Clone, Copy)]
enum Event {
    Call,
    CallAll,
    Propose(Proposal),
    Campaign,
    Ask,
    RecoverAll,
    FoundChild,
    Crash,
    CrashAll,
    Stop,
    CopyDisks,
    OldDisk,
    /// A node answers a leader or candidate, loses that at once, and recovers.
    PromiseAndForget,
    /// A node goes back to before the split, applies it again, and may stop before it founds the child.
    ForgetSplit,
    LostDisk,
    Slow,
    Heal,
}

/// Each seed draws one of an event's weights, so it leaves some events out and stresses others.
const WEIGHTS: [(Event, [u32; 4]); 19] = [
    (Event::Call, [10, 20, 40, 40]),
    (Event::CallAll, [4, 8, 8, 20]),
    (Event::Propose(Proposal::Write), [0, 0, 2, 6]),
    (Event::Propose(Proposal::Change), [0, 0, 6, 12]),
    (Event::Propose(Proposal::Split), [0, 0, 2, 6]),
    (Event::Campaign, [0, 1, 2, 8]),
    (Event::Ask, [0, 0, 8, 24]),
    (Event::RecoverAll, [2, 4, 8, 8]),
    (Event::FoundChild, [0, 1, 4, 8]),
    (Event::Crash, [0, 0, 2, 8]),
    (Event::CrashAll, [0, 0, 0, 2]),
    (Event::Stop, [0, 0, 2, 8]),
    (Event::CopyDisks, [0, 0, 1, 4]),
    (Event::OldDisk, [0, 0, 1, 4]),
    (Event::PromiseAndForget, [0, 2, 4, 8]),
    (Event::ForgetSplit, [0, 0, 2, 4]),
    (Event::LostDisk, [0, 0, 0, 1]),
    (Event::Slow, [0, 0, 1, 4]),
    (Event::Heal, [0, 1, 4, 8]),
];

const PARENT: usize = 0;
const CHILD: usize = 1;
const STEPS: usize = 200;

type Node = u32;
type Nodes = BTreeSet<ReplicaId>;
type Verdict = Result<(), &'static str>;

#[derive(Clone, PartialEq)]
struct Entry {
    term: u64,
    /// As of this entry.
    members: std::rc::Rc<Members>,
    splits: bool,
}

#[derive(Clone, Default)]
struct Stored {
    term: u64,
    vote: Option<Node>,
    log: Vec<Entry>,
    applied: usize,
}

impl Stored {
    fn last(&self) -> Option<Position> {
        self.log.last().map(|entry| Position { term: entry.term, index: self.log.len() as u64 })
    }

    fn members(&self) -> std::rc::Rc<Members> {
        self.log.last().map(|entry| entry.members.clone()).unwrap_or_default()
    }
}

#[derive(Clone, Default)]
struct Disk {
    replicas: [Option<Stored>; 2],
    /// The split is applied, but the child has no replica yet: its index and the child's voters.
    split: Option<(u64, Nodes)>,
    is_doubtful: bool,
    is_lost: bool,
}

enum Role {
    Follower,
    Candidate { votes: Nodes },
    Leader { matched: BTreeMap<Node, usize>, committed: usize },
}

struct Memory {
    role: Role,
    standing: Standing,
    cleared: Cleared,
    clearing: Option<(Node, Ticket)>,
    round: Option<(Round, BTreeSet<Node>)>,
    kept: Option<Nodes>,
    contacts: BTreeSet<Node>,
}

impl Memory {
    fn new(standing: Standing) -> Self {
        let (cleared, clearing, round, kept, contacts) = Default::default();
        Self { role: Role::Follower, standing, cleared, clearing, round, kept, contacts }
    }
}

struct World {
    flaw: Option<Flaw>,
    random: SmallRng,
    voters: u32,
    /// As in format version 1. That loses nothing, but can leave a group with no leader.
    leaders_leave: bool,
    founds_promptly: bool,
    purges_logs: bool,
    disks: Vec<Disk>,
    images: Vec<Disk>,
    unsplit: Vec<Disk>,
    memories: Vec<[Memory; 2]>,
    /// The minority whose disks may go back, and whether that leaves a trace.
    forgetful: Vec<(Node, bool)>,
    /// Calls to and from these nodes mostly fail.
    slow: BTreeSet<Node>,
    committed: [Vec<Entry>; 2],
    leaders: [BTreeMap<u64, Node>; 2],
}

fn founded(voters: Nodes) -> Stored {
    let members = Members { configs: vec![voters], ..Members::default() }.into();
    Stored { log: vec![Entry { term: 0, members, splits: false }], applied: 1, ..Stored::default() }
}

impl World {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let voters = if random.random() { 3 } else { 5 };
        // Two spare nodes. Where nothing checks a disk's age, every disk is doubtful.
        let (nodes, unchecked) = (voters + 2, random.random_ratio(1, 4));
        let forgetful = (0..nodes - 1).choose_multiple(&mut random, voters as usize / 2);
        let traces = [random.random(), true].map(|leaves: bool| leaves && !unchecked);
        let mut disks = vec![Disk { is_doubtful: unchecked, ..Disk::default() }; nodes as usize];
        for disk in &mut disks[..voters as usize] {
            disk.replicas[PARENT] = Some(founded((0..voters).map(id).collect()));
        }
        let recovering = |_| [(); 2].map(|()| Memory::new(Standing::Recovering));
        Self {
            flaw,
            leaders_leave: flaw == Some(Flaw::LeadersRemoveThemselves) || random.random_ratio(1, 3),
            founds_promptly: random.random(),
            purges_logs: random.random_ratio(1, 4),
            random,
            voters,
            images: disks.clone(),
            unsplit: disks.clone(),
            disks,
            memories: (0..nodes).map(recovering).collect(),
            forgetful: forgetful.into_iter().zip(traces).collect(),
            slow: BTreeSet::new(),
            committed: Default::default(),
            leaders: Default::default(),
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn nodes(&self) -> std::ops::Range<Node> {
        0..self.voters + 2
    }

    fn stored(&self, node: Node, group: usize) -> Option<&Stored> {
        self.disks[node as usize].replicas[group].as_ref()
    }

    fn replica(&mut self, node: Node, group: usize) -> (&mut Stored, &mut Memory) {
        let stored = self.disks[node as usize].replicas[group].as_mut();
        (stored.expect("the replica exists"), &mut self.memories[node as usize][group])
    }

    fn memory(&self, node: Node, group: usize) -> &Memory {
        &self.memories[node as usize][group]
    }

    fn reaches(&mut self, from: Node, to: Node) -> bool {
        let is_slow = self.slow.contains(&from) || self.slow.contains(&to);
        from != to && (!is_slow || self.random.random_ratio(1, 8))
    }

    fn may_skip_split(&self) -> bool {
        !self.committed[CHILD].is_empty() || self.has(Flaw::SplitsAreSkippedEarly)
    }

    /// Whether the call finds a replica. If not, it may make an empty one.
    fn deliver(&mut self, from: Node, to: Node, group: usize, by_leader: bool) -> bool {
        let exists = self.stored(to, group).is_some();
        let disk = &self.disks[to as usize];
        // A founder is given time to apply the split itself.
        let is_coming = group == CHILD && self.random.random_ratio(7, 8);
        if !exists && !disk.is_lost && !is_coming {
            if by_leader || !self.has(Flaw::OnlyLeadersMakeReplicas) {
                self.disks[to as usize].replicas[group] = Some(Stored::default());
                self.memories[to as usize][group] = Memory::new(Standing::Recovering);
            }
        } else if exists {
            self.memories[to as usize][group].contacts.insert(from);
        }
        exists
    }

    fn state(&self, node: Node, group: usize) -> PeerState {
        let stored = self.stored(node, group).expect("the replica exists");
        let doubt = self.disks[node as usize].is_doubtful && !self.has(Flaw::DoubtfulLogsCount);
        let condition = self.memory(node, group).standing.condition(stored.last(), doubt);
        let (term, last, members) = (stored.term, stored.last(), (*stored.members()).clone());
        PeerState { term, last, members, condition, ..PeerState::default() }
    }

    fn adopt_term(&mut self, node: Node, group: usize, term: u64) {
        let (stored, memory) = self.replica(node, group);
        if stored.term < term {
            (stored.term, stored.vote, memory.role) = (term, None, Role::Follower);
        }
    }

    fn may_campaign(&self, node: Node, group: usize) -> bool {
        self.stored(node, group).is_some_and(|stored| {
            self.memory(node, group).standing.may_vote_for(stored.last())
                && stored.members().configs.iter().any(|voters| voters.contains(&id(node)))
        })
    }

    /// Asks one peer, or ends the round.
    fn recover(&mut self, node: Node, group: usize) {
        let Some(stored) = self.stored(node, group) else { return };
        if self.memory(node, group).standing.may_vote_for(stored.last()) {
            return;
        }
        let running = self.replica(node, group).1.round.take();
        let (contacts, kept) = {
            let memory = self.memory(node, group);
            (memory.contacts.clone(), memory.kept.clone())
        };
        let (mut round, mut asked) = running.unwrap_or_else(|| {
            (Round::new(id(node), self.state(node, group), kept.clone()), BTreeSet::new())
        });
        let peers = round.silent_voters().into_iter().map(|voter| voter.node.0).chain(contacts);
        let next = peers.filter(|peer| !asked.contains(peer)).choose(&mut self.random);
        let Some(peer) = next.filter(|_| !round.is_complete()) else {
            return self.end_round(node, group, &round);
        };
        asked.insert(peer);
        if self.reaches(node, peer) {
            if self.deliver(node, peer, group, false) {
                if let Some(kept) = kept.filter(|_| !self.has(Flaw::NoWithdrawal)) {
                    let (lax, silent) =
                        (self.has(Flaw::FormerVotersStayCleared), round.silent_voters());
                    let keeps =
                        |other: &_| kept.contains(other) || (lax && !silent.contains(other));
                    self.replica(peer, group).1.cleared.keep_only(keeps);
                }
                round.handle_answer(id(peer), self.state(peer, group));
            } else if !self.has(Flaw::LostReplicasAreSilent) {
                let lost = PeerState { condition: LogCondition::Lost, ..PeerState::default() };
                round.handle_answer(id(peer), lost);
            }
        }
        self.replica(node, group).1.round = Some((round, asked));
    }

    fn end_round(&mut self, node: Node, group: usize, round: &Round) {
        let goes_on = !round.is_complete() && round.has_enough_answers();
        self.replica(node, group).1.kept = goes_on.then(|| round.heard_voters());
        if !round.is_complete() {
            return;
        }
        if !self.has(Flaw::KeepsOldTerm) && self.replica(node, group).0.term < round.term() {
            self.adopt_term(node, group, round.term());
            self.replica(node, group).0.vote = Some(Node::MAX);
        }
        let floor = round.floor().filter(|_| !self.has(Flaw::NoFloor));
        self.replica(node, group).1.standing = Standing::Recovered { floor };
    }

    /// Whether `node` takes part in `peer`'s quorums. If not, it goes one step toward that.
    fn serves(&mut self, node: Node, peer: Node, group: usize) -> bool {
        let (at_once, is_patient) =
            (self.has(Flaw::LeaderAnswersAtOnce), self.random.random_ratio(3, 4));
        let memory = self.replica(node, group).1;
        if memory.standing == Standing::Recovering {
            return false;
        }
        if let Some((asked, ticket)) = memory.clearing.take() {
            memory.cleared.add([id(asked)], ticket);
        }
        if memory.cleared.contains(id(peer)) {
            return true;
        }
        memory.clearing = Some((peer, memory.cleared.ticket()));
        let (stored, memory) = self.replica(peer, group);
        let waits = match &memory.role {
            Role::Follower => false,
            Role::Candidate { .. } => true,
            Role::Leader { committed, .. } => *committed < stored.log.len() && !at_once,
        };
        if waits && is_patient && matches!(memory.role, Role::Leader { .. }) {
            self.replica(node, group).1.clearing = None;
        } else if waits {
            memory.role = Role::Follower;
        }
        false
    }

    /// A pre-vote, which makes replicas and clears the candidate, and then perhaps a campaign.
    fn campaign(&mut self, node: Node, group: usize) -> Verdict {
        if !self.may_campaign(node, group) {
            return Ok(());
        }
        self.replica(node, group).1.role = Role::Follower;
        let mut term = self.replica(node, group).0.term;
        for peer in self.replica(node, group).0.members().voters().iter().map(|id| id.node.0) {
            if self.reaches(node, peer) && self.deliver(node, peer, group, false) {
                self.serves(peer, node, group);
                term = term.max(self.replica(peer, group).0.term);
            }
        }
        let (stored, memory) = self.replica(node, group);
        (stored.term, stored.vote) = (term + 1, Some(node));
        memory.role = Role::Candidate { votes: [id(node)].into() };
        Ok(())
    }

    /// A candidate asks for a vote, or a leader sends its log.
    fn call(&mut self, node: Node, peer: Node, group: usize) -> Verdict {
        let leads = match self.memory(node, group).role {
            Role::Follower => return Ok(()),
            Role::Candidate { .. } => false,
            Role::Leader { .. } => true,
        };
        let own = self.replica(node, group).0.clone();
        let is_learner = leads && group == PARENT && peer >= self.voters;
        if !(is_learner || own.members().voters().contains(&id(peer)))
            || !self.reaches(node, peer)
            || !self.deliver(node, peer, group, leads)
            || !self.serves(peer, node, group)
        {
            return Ok(());
        }
        let term = self.replica(peer, group).0.term;
        if term > own.term {
            self.adopt_term(node, group, term);
            return Ok(());
        }
        self.adopt_term(peer, group, own.term);
        if leads {
            self.append(node, peer, group, &own)
        } else {
            self.vote(node, peer, group, &own)
        }
    }

    fn vote(&mut self, node: Node, peer: Node, group: usize, own: &Stored) -> Verdict {
        let (stored, memory) = self.replica(peer, group);
        if stored.vote.is_some_and(|other| other != node)
            || own.last() < stored.last()
            || !memory.standing.may_vote_for(own.last())
        {
            return Ok(());
        }
        stored.vote = Some(node);
        let (stored, memory) = self.replica(node, group);
        let Role::Candidate { votes } = &mut memory.role else { return Ok(()) };
        votes.insert(id(peer));
        if own.members().is_quorum(votes) {
            memory.role = Role::Leader { matched: BTreeMap::new(), committed: 0 };
            stored.log.push(Entry { term: own.term, members: own.members(), splits: false });
            if self.leaders[group].insert(own.term, node).is_some() {
                return Err("two leaders in one term");
            }
        }
        Ok(())
    }

    fn append(&mut self, node: Node, peer: Node, group: usize, own: &Stored) -> Verdict {
        let as_snapshot = self.random.random() && self.may_skip_split();
        // A leader that has purged the split can only send a snapshot, and holds that back.
        let has_applied_split = own.log[..own.applied].iter().any(|entry| entry.splits);
        let is_behind = self.replica(peer, group).0.log.len() < own.applied;
        if self.purges_logs && has_applied_split && is_behind && !self.may_skip_split() {
            return Ok(());
        }
        let (stored, memory) = self.replica(peer, group);
        if as_snapshot {
            stored.applied = stored.applied.max(own.applied);
        }
        (stored.log, stored.vote, memory.role) = (own.log.clone(), Some(node), Role::Follower);
        let Role::Leader { matched, committed } = &mut self.replica(node, group).1.role else {
            return Ok(());
        };
        matched.extend([(node, own.log.len()), (peer, own.log.len())]);
        let is_committed = |index: &usize| {
            let holders = matched.iter().filter(|(_, held)| *held >= index);
            own.log[index - 1].term == own.term
                && own.members().is_quorum(&holders.map(|(holder, _)| id(*holder)).collect())
        };
        *committed = (*committed + 1..=own.log.len()).rfind(is_committed).unwrap_or(*committed);
        let upto = *committed;
        if own.log[..upto].starts_with(&self.committed[group]) {
            self.committed[group] = own.log[..upto].to_vec();
        } else if !self.committed[group].starts_with(&own.log[..upto]) {
            return Err("a committed entry was replaced");
        }
        self.apply(node, group, upto);
        self.apply(peer, group, upto);
        Ok(())
    }

    fn apply(&mut self, node: Node, group: usize, upto: usize) {
        let stored = self.replica(node, group).0;
        let split = (stored.applied..upto).find(|at| stored.log[*at].splits);
        let split = split.map(|at| (at as u64 + 1, stored.log[at].members.voters()));
        stored.applied = stored.applied.max(upto);
        if let Some(split) = split.filter(|(_, voters)| voters.contains(&id(node))) {
            self.disks[node as usize].split = Some(split);
        }
    }

    fn found_child(&mut self, node: Node) {
        let Some((index, voters)) = self.disks[node as usize].split.take() else { return };
        let (mut stored, mut memory) = (founded(voters.clone()), Memory::new(Standing::Recovering));
        if let Some(earlier) = self.stored(node, CHILD) {
            if !earlier.log.is_empty() || self.has(Flaw::EmptyChildrenStayEmpty) {
                return;
            }
            (stored.term, stored.vote) = (earlier.term, earlier.vote);
        } else if self.memory(node, PARENT).standing.is_new(index)
            || self.has(Flaw::ChildIsAlwaysNew)
        {
            memory.standing = Standing::Recovered { floor: stored.last() };
            memory.cleared.add(voters, memory.cleared.ticket());
        }
        self.disks[node as usize].replicas[CHILD] = Some(stored);
        self.memories[node as usize][CHILD] = memory;
    }

    /// A write, a split, or the next step of replacing a voter, who may be the leader.
    fn propose(&mut self, node: Node, group: usize, kind: Proposal) {
        let Role::Leader { committed, .. } = self.memory(node, group).role else { return };
        let (leaver, spares) =
            (self.random.random_range(0..self.voters), self.voters..self.voters + 2);
        let leaver = id(if self.random.random() { node } else { leaver });
        let may_leave = self.leaders_leave;
        let (stored, memory) = self.replica(node, group);
        let mut entry = Entry { term: stored.term, members: stored.members(), splits: false };
        let may_change = group == PARENT && committed == stored.log.len();
        let has_voted =
            |spare: &Node| stored.log.iter().any(|e| e.members.voters().contains(&id(*spare)));
        let configs = match &entry.members.configs[..] {
            [_, new] if may_change && !may_leave && !new.contains(&id(node)) => {
                return memory.role = Role::Follower;
            }
            [_, new] if may_change => vec![new.clone()],
            [old] if may_change && kind == Proposal::Change && old.contains(&leaver) => {
                let Some(spare) = spares.into_iter().find(|spare| !has_voted(spare)) else {
                    return;
                };
                vec![old.clone(), &(old - &[leaver].into()) | &[id(spare)].into()]
            }
            same => {
                let is_first = stored.log.iter().all(|entry| !entry.splits);
                entry.splits =
                    kind == Proposal::Split && group == PARENT && same.len() == 1 && is_first;
                same.to_vec()
            }
        };
        entry.members = Members { configs, ..Members::default() }.into();
        stored.log.push(entry);
    }

    fn restart(&mut self, node: Node, cleanly: bool) {
        for group in [PARENT, CHILD] {
            let Some(last) = self.stored(node, group).map(Stored::last) else {
                self.memories[node as usize][group] = Memory::new(Standing::Recovering);
                continue;
            };
            let (old, mut new) = (self.memory(node, group), Memory::new(Standing::Recovering));
            if cleanly
                && (old.standing.may_vote_for(last) || self.has(Flaw::StopVouchesWhileBehind))
            {
                let floor = last.filter(|_| !self.has(Flaw::StopVouchesForSplits));
                (new.standing, new.cleared) = (Standing::Recovered { floor }, old.cleared.clone());
            } else if self.has(Flaw::StartClearsEverybody) {
                new.cleared.add(self.nodes().map(id), new.cleared.ticket());
            }
            self.memories[node as usize][group] = new;
        }
    }

    fn forget(&mut self, (node, leaves_trace): (Node, bool), wholly: bool) {
        let (disk, image) = (&mut self.disks[node as usize], &self.images[node as usize]);
        let is_doubtful = disk.is_doubtful || leaves_trace;
        *disk = match wholly || disk.is_lost {
            true => Disk { is_lost: true, ..Disk::default() },
            false => Disk { is_doubtful, ..image.clone() },
        };
        self.restart(node, false);
    }

    /// Fails if some quorum would elect a replica that lacks a committed entry.
    fn check(&self, group: usize) -> Verdict {
        for node in self.nodes().filter(|node| self.may_campaign(*node, group)) {
            let own = self.stored(node, group).expect("a candidate exists");
            if own.log.starts_with(&self.committed[group]) {
                continue;
            }
            let votes = self.nodes().filter(|peer| {
                self.stored(*peer, group).is_some_and(|stored| stored.last() <= own.last())
                    && self.memory(*peer, group).standing.may_vote_for(own.last())
            });
            if own.members().is_quorum(&votes.map(id).collect()) {
                return Err("a committed entry can be lost");
            }
        }
        Ok(())
    }

    /// Fails if only disks that may be lost have the child's state, or a split that will give it.
    fn check_split(&self) -> Verdict {
        let will_split = |parent: &Stored| parent.log.iter().skip(parent.applied).any(|e| e.splits);
        let mut lasting = self.nodes().filter(|node| self.forgetful.iter().all(|f| f.0 != *node));
        let is_safe = lasting.any(|node| {
            self.stored(node, CHILD).is_some_and(|child| !child.log.is_empty())
                || self.disks[node as usize].split.is_some()
                || self.stored(node, PARENT).is_some_and(will_split)
        });
        let has_split = self.committed[PARENT].iter().any(|entry| entry.splits);
        if has_split && !is_safe { Err("a child can be lost") } else { Ok(()) }
    }

    fn recover_fully(&mut self, node: Node, group: usize) {
        (0..16).for_each(|_| self.recover(node, group));
    }

    fn step(&mut self, event: Event, group: usize) -> Verdict {
        let [any, peer] = [(); 2].map(|()| self.random.random_range(0..self.voters + 2));
        let forgetful = self.forgetful[self.random.random_range(0..self.forgetful.len())];
        let node = if self.random.random() { any } else { forgetful.0 };
        let is_active = |node: &Node| !matches!(self.memory(*node, group).role, Role::Follower);
        let active: Vec<_> = self.nodes().filter(is_active).collect();
        let active = active.into_iter().choose(&mut self.random);
        match (event, active) {
            (Event::Call, Some(active)) => self.call(active, node, group)?,
            (Event::CallAll, Some(active)) => {
                self.nodes().try_for_each(|peer| self.call(active, peer, group))?;
            }
            (Event::Propose(kind), Some(active)) => self.propose(active, group, kind),
            (Event::PromiseAndForget, Some(active)) => {
                self.images = self.disks.clone();
                self.propose(active, group, Proposal::Write);
                self.slow.clear();
                self.call(active, forgetful.0, group)?;
                self.forget(forgetful, false);
                self.slow = [if self.random.random_ratio(3, 4) { active } else { any }].into();
                self.recover_fully(forgetful.0, group);
                if self.random.random() {
                    self.slow.clear();
                }
            }
            (Event::Call | Event::CallAll | Event::Propose(_) | Event::PromiseAndForget, None)
            | (Event::Campaign, _) => self.campaign(any, group)?,
            (Event::Ask, _) => self.recover(node, group),
            (Event::RecoverAll, _) => self.nodes().for_each(|node| self.recover_fully(node, group)),
            (Event::FoundChild, _) => self.found_child(node),
            (Event::Crash, _) => self.restart(any, false),
            (Event::CrashAll, _) => self.nodes().for_each(|node| self.restart(node, false)),
            (Event::Stop, _) => self.restart(node, true),
            (Event::CopyDisks, _) => self.images = self.disks.clone(),
            (Event::OldDisk, _) => self.forget(forgetful, false),
            (Event::ForgetSplit, _) => {
                self.images = self.unsplit.clone();
                self.forget(forgetful, false);
                self.recover_fully(forgetful.0, PARENT);
                for leader in self.nodes().cycle().take(2 * self.nodes().len()) {
                    self.call(leader, forgetful.0, PARENT)?;
                }
                if self.random.random() {
                    self.restart(forgetful.0, true);
                }
                self.found_child(forgetful.0);
            }
            (Event::LostDisk, _) => self.forget(forgetful, true),
            (Event::Slow, _) => self.slow = [active.unwrap_or(any), peer].into(),
            (Event::Heal, _) => self.slow.clear(),
        }
        if self.founds_promptly && !matches!(event, Event::Call) {
            self.nodes()
                .filter(|node| *node != forgetful.0)
                .for_each(|node| self.found_child(node));
        }
        self.check(group).and(self.check_split())
    }

    /// Once the faults have ended, each group must commit again.
    fn finish(&mut self, group: usize) -> Verdict {
        self.slow.clear();
        self.nodes().for_each(|node| self.found_child(node));
        let before = self.committed[group].len();
        for node in self.nodes().cycle().take(self.nodes().len() * 20) {
            self.nodes().for_each(|node| self.recover_fully(node, group));
            self.campaign(node, group)?;
            for peer in self.nodes().cycle().take(self.nodes().len() * 4) {
                self.call(node, peer, group)?;
            }
            self.check(group)?;
            if self.committed[group].len() > before {
                return Ok(());
            }
        }
        let exists = group == PARENT || self.committed[PARENT].iter().any(|entry| entry.splits);
        if exists { Err("a group never commits again") } else { Ok(()) }
    }
}

fn run(seed: u64, flaw: Option<Flaw>) -> Verdict {
    let mut world = World::new(seed, flaw);
    let weights = WEIGHTS.map(|(_, weights)| weights[world.random.random_range(0..4)]);
    let events = rand::distr::weighted::WeightedIndex::new(weights).expect("some are positive");
    for _ in 0..STEPS {
        let has_split = world.committed[PARENT].iter().any(|entry| entry.splits);
        let group = if has_split && world.random.random() { CHILD } else { PARENT };
        let (event, _) = WEIGHTS[world.random.sample(&events)];
        world.step(event, group)?;
    }
    if world.leaders_leave && !world.has(Flaw::LeadersRemoveThemselves) {
        return Ok(());
    }
    // The parent may wait for its child, and the child for a voter to apply the split.
    if world.finish(PARENT).is_err() {
        _ = world.finish(CHILD);
        world.finish(PARENT)?;
    }
    // Whoever has yet to hear that the split is committed hears it now.
    for node in world.nodes().cycle().take(4 * world.nodes().len()) {
        world.nodes().try_for_each(|peer| world.call(node, peer, PARENT))?;
    }
    world.finish(CHILD)
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("MODEL_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

#[test]
fn rule_11_the_model_loses_nothing_and_always_commits_again() {
    for seed in seeds(3_000) {
        assert_eq!(run(seed, None), Ok(()), "seed {seed}");
    }
}

macro_rules! the_model_finds {
    ($($test:ident: $flaw:ident,)*) => {$(
        #[test]
        fn $test() {
            let found = seeds(20_000).find_map(|seed| Some((seed, run(seed, Some(Flaw::$flaw)).err()?)));
            println!("{}: {:?}", stringify!($flaw), found.expect("no seed shows the flaw"));
        }
    )*};
}

the_model_finds! {
    the_floor_is_needed: NoFloor,
    the_highest_term_is_needed: KeepsOldTerm,
    withdrawal_is_needed: NoWithdrawal,
    d1_former_voters_must_lose_their_clearance: FormerVotersStayCleared,
    d2_a_crash_must_withdraw_every_clearance: StartClearsEverybody,
    a_leader_must_commit_before_it_is_cleared: LeaderAnswersAtOnce,
    d4_doubtful_logs_must_not_count: DoubtfulLogsCount,
    a_stop_must_not_vouch_for_a_log_that_is_behind: StopVouchesWhileBehind,
    d3_a_stop_must_not_vouch_for_a_child: StopVouchesForSplits,
    a_split_that_is_applied_again_must_recover: ChildIsAlwaysNew,
    d5_any_voter_must_make_a_missing_replica: OnlyLeadersMakeReplicas,
    d8_a_lost_replica_must_answer: LostReplicasAreSilent,
    a_split_must_not_be_skipped_before_its_child_commits: SplitsAreSkippedEarly,
    a_split_must_fill_an_empty_child: EmptyChildrenStayEmpty,
    a_leader_must_hand_over_before_it_leaves: LeadersRemoveThemselves,
}
