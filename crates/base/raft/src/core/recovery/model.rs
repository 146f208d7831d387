//! Rule 11's decisions inside a small Raft, under seeded orders of events.
//!
//! A parent group changes its voters and splits off a child, while nodes crash, stop cleanly, go
//! back to old disks, and lose them. Each call and its answer are one step, but leaders, candidates
//! and recovering replicas hold answers for any time. `MODEL_SEEDS=1000000` searches further.

mod events;
mod protocol;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::tests::id;
use super::{Absence, Cleared, LogCondition, PeerState, Round, Standing, Ticket};
use crate::machine::{Members, Position};
use crate::{GroupKey, ReplicaId};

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
    NobodyIsAwaited,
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
    /// Every node that is silent is excused. Then no disk goes back without a trace.
    evicts_at_once: bool,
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
        let evicts_at_once = seed.is_multiple_of(2);
        let traces = [random.random(), false].map(|leaves: bool| leaves || evicts_at_once);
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
            evicts_at_once,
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
    former_voters_must_lose_their_clearance: FormerVotersStayCleared,
    a_crash_must_withdraw_every_clearance: StartClearsEverybody,
    a_leader_must_commit_before_it_is_cleared: LeaderAnswersAtOnce,
    doubtful_logs_must_not_count: DoubtfulLogsCount,
    restarted_voters_must_wait_for_one_that_may_return: NobodyIsAwaited,
    a_stop_must_not_vouch_for_a_log_that_is_behind: StopVouchesWhileBehind,
    a_stop_must_not_vouch_for_a_child: StopVouchesForSplits,
    a_split_that_is_applied_again_must_recover: ChildIsAlwaysNew,
    any_voter_must_make_a_missing_replica: OnlyLeadersMakeReplicas,
    a_lost_replica_must_answer: LostReplicasAreSilent,
    a_split_must_not_be_skipped_before_its_child_commits: SplitsAreSkippedEarly,
    a_split_must_fill_an_empty_child: EmptyChildrenStayEmpty,
    a_leader_must_hand_over_before_it_leaves: LeadersRemoveThemselves,
}
