//! Rule 11's decisions inside a small Raft, under seeded orders of events.
//!
//! A parent group changes its voters and splits off a child, while nodes are killed, lose power, stop
//! cleanly, go back to old disks, lose them, are copied, and are given up. Each call and its answer are
//! one step, but leaders, candidates and recovering replicas hold answers for any time.
//! `MODEL_SEEDS=1000000` searches further, and `MODEL_SEED=7` prints the steps of one seed.

mod events;
mod machines;
mod protocol;
mod reads;
mod recovering;
mod restores;

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{NodeId, Start};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use self::machines::{Ending, Process, Twin, key};
use super::tests::id;
use super::{Absence, Cleared, LogCondition, PeerState, RecoveryState, Round, Search, Ticket};
use crate::core::lineage::Lineage;
use crate::core::starts::Starts;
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
    SuspectLogsCount,
    NobodyIsAwaited,
    StopVouchesWhileBehind,
    StopVouchesForSplits,
    ChildIsAlwaysNew,
    OnlyLeadersMakeReplicas,
    LostReplicasAreSilent,
    LeadersRemoveThemselves,
    SplitsAreSkippedEarly,
    EmptyChildrenStayEmpty,
    FirstStartsAreDoubted,
    UnusedLogsAreNew,
    NoProof,
    ProofIgnoresTheDisk,
    ProofCoversUnfinishedRecoveries,
    ProofSpansOtherStarts,
    ProofTakesAFreshNumber,
    ProofDropsOthersStarts,
    ProofNeedsNoMajority,
    OutdatedStartsAreServed,
    StartsAreNotStored,
    OnlyAskersStoreStarts,
    NoStopRecord,
    StopRecordsNeedNoWitness,
    WitnessesAreNotTold,
    AbandoningLeavesNoGap,
    AbandoningNeedsNoMajority,
    AbandoningAsksOnlyKnownVoters,
    SilentNodesHaveNoReplica,
    NoProofJumps,
    JumpsNeedNoWitness,
    RecordedStopsJump,
}

/// What a seed does about silent voters.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Policy {
    Await,
    /// All are excused. The disks earn that trust: none goes back without a trace, and none is copied.
    Excuse,
    /// An order names some, who may well be alive. It reaches each node at a time of its own.
    Abandon,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Proposal {
    Write,
    Change,
    Split,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Call,
    CallAll,
    Propose(Proposal),
    Campaign,
    Ask,
    RecoverAll,
    FoundChild,
    Kill,
    KillAll,
    PowerCut,
    PowerCutAll,
    Stop,
    /// A key voter stops while it hears only a bare majority, runs on beside some, and gets that image back.
    ReturnToAStop,
    StartCopy,
    ChangeTwins,
    /// A copy recovers and does some work. Then the original is killed, and starts with its proof.
    RunCopyMeanwhile,
    Abandon,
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
const WEIGHTS: [(Event, [u32; 4]); 26] = [
    (Event::Call, [10, 20, 40, 40]),
    (Event::CallAll, [4, 8, 8, 20]),
    (Event::Propose(Proposal::Write), [0, 0, 2, 6]),
    (Event::Propose(Proposal::Change), [0, 0, 6, 12]),
    (Event::Propose(Proposal::Split), [0, 0, 2, 6]),
    (Event::Campaign, [0, 1, 2, 8]),
    (Event::Ask, [0, 0, 8, 24]),
    (Event::RecoverAll, [2, 4, 8, 8]),
    (Event::FoundChild, [0, 1, 4, 8]),
    (Event::Kill, [0, 0, 2, 8]),
    (Event::KillAll, [0, 0, 0, 2]),
    (Event::PowerCut, [0, 0, 2, 8]),
    (Event::PowerCutAll, [0, 0, 0, 2]),
    (Event::ReturnToAStop, [0, 0, 1, 4]),
    (Event::StartCopy, [0, 0, 0, 2]),
    (Event::ChangeTwins, [0, 0, 2, 8]),
    (Event::RunCopyMeanwhile, [0, 0, 0, 4]),
    (Event::Abandon, [1, 1, 2, 8]),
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
    is_suspect: bool,
    is_lost: bool,
    /// Only between a stop and the next start, and so on images.
    stop_record: Option<Lineage>,
    /// Only on key voters.
    starts: BTreeMap<NodeId, Start>,
}

enum Role {
    Follower,
    Candidate { votes: Nodes },
    Leader { matched: BTreeMap<Node, usize>, committed: usize },
}

struct Memory {
    role: Role,
    recovery: RecoveryState,
    cleared: Cleared,
    clearing: Option<(Node, Ticket)>,
    /// With whom it has asked, and [`Starts::changes`] as it began.
    round: Option<(Round, BTreeSet<Node>, u64)>,
    kept: Option<Nodes>,
    contacts: BTreeSet<Node>,
}

impl Memory {
    fn new(recovery: RecoveryState) -> Self {
        let (cleared, clearing, round, kept, contacts) = Default::default();
        Self { role: Role::Follower, recovery, cleared, clearing, round, kept, contacts }
    }
}

struct World {
    flaw: Option<Flaw>,
    random: SmallRng,
    voters: u32,
    /// A leader may remove itself. That loses nothing, but can leave a group with no leader.
    leaders_leave: bool,
    founds_promptly: bool,
    purges_logs: bool,
    policy: Policy,
    /// They number their own starts, and their one group never splits.
    are_key_voters: bool,
    /// The minority that an order may abandon, and the nodes that it has reached.
    abandoned: (BTreeSet<Node>, BTreeSet<Node>),
    /// The latest start of each storage node.
    control: BTreeMap<NodeId, Start>,
    era: Start,
    processes: Vec<Process>,
    twins: BTreeMap<Node, Twin>,
    /// No call reaches these.
    dead: BTreeSet<Node>,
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
    reader: Option<reads::Reader>,
}

fn founded(voters: Nodes) -> Stored {
    let members = Members { configs: vec![voters], ..Members::default() }.into();
    Stored { log: vec![Entry { term: 0, members, splits: false }], applied: 1, ..Stored::default() }
}

impl World {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let voters = if random.random() { 3 } else { 5 };
        // Two more nodes can replace voters.
        let (nodes, are_key_voters) = (voters + 2, random.random_ratio(1, 3));
        let forgetful = (0..nodes - 1).sample(&mut random, voters as usize / 2);
        let policy =
            [Policy::Await, Policy::Excuse, Policy::Await, Policy::Abandon][seed as usize % 4];
        let count = random.random_range(1..=voters as usize / 2);
        let abandoned = (0..voters).sample(&mut random, count).into_iter().collect();
        let traces =
            [random.random(), false].map(|leaves: bool| leaves || policy == Policy::Excuse);
        let mut disks = vec![Disk::default(); nodes as usize];
        for disk in &mut disks[..voters as usize] {
            disk.replicas[PARENT] = Some(founded((0..voters).map(id).collect()));
        }
        let recovering = |_| [(); 2].map(|()| Memory::new(RecoveryState::Recovering));
        let mut world = Self {
            flaw,
            leaders_leave: flaw == Some(Flaw::LeadersRemoveThemselves) || random.random_ratio(1, 3),
            founds_promptly: random.random(),
            purges_logs: random.random_ratio(1, 4),
            policy,
            are_key_voters,
            abandoned: (abandoned, BTreeSet::new()),
            control: (0..nodes).map(|node| (NodeId(node), Start(0))).collect(),
            era: Start(0),
            processes: (0..nodes).map(|_| Process::before_the_first()).collect(),
            twins: BTreeMap::new(),
            dead: BTreeSet::new(),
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
            reader: None,
        };
        world.nodes().for_each(|node| world.restart(node, Ending::PowerCut));
        world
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

    fn has_abandoned(&self, node: Node, other: Node) -> bool {
        self.abandoned.0.contains(&other) && self.abandoned.1.contains(&node)
    }

    fn is_linked(&mut self, from: Node, to: Node) -> bool {
        let is_slow = self.slow.contains(&from) || self.slow.contains(&to);
        let is_dead = self.dead.contains(&from) || self.dead.contains(&to);
        from != to && !is_dead && (!is_slow || self.random.random_ratio(1, 8))
    }

    fn reaches(&mut self, from: Node, to: Node) -> bool {
        self.is_linked(from, to) && self.admits(from, to, false)
    }

    /// The same, for the question of a recovery.
    fn asks(&mut self, from: Node, to: Node) -> bool {
        self.is_linked(from, to) && self.admits(from, to, true)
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
                    && self.memory(*peer, group).recovery.may_vote_for(own.last())
            });
            if self.has_quorum_among(&own.members(), node, &Vec::from_iter(votes)) {
                return Err("a committed entry can be lost");
            }
        }
        self.check_leaders(group)
    }

    /// Fails if two leaders each have a quorum that is in no later term.
    fn check_leaders(&self, group: usize) -> Verdict {
        let has_followers = |node: &Node| {
            let own = self.stored(*node, group).expect("a leader exists");
            let followers = self.nodes().filter(|peer| {
                self.stored(*peer, group).is_some_and(|stored| stored.term <= own.term)
                    && self.memory(*peer, group).recovery != RecoveryState::Recovering
            });
            self.has_quorum_among(&own.members(), *node, &Vec::from_iter(followers))
        };
        let leads = |node: &Node| matches!(self.memory(*node, group).role, Role::Leader { .. });
        match self.nodes().filter(leads).filter(has_followers).count() {
            0 | 1 => Ok(()),
            _ => Err("two leaders have a quorum each"),
        }
    }

    fn has_quorum_among(&self, members: &Members, candidate: Node, votes: &[Node]) -> bool {
        let is_quorum =
            |nodes: &[Node]| members.is_quorum(&nodes.iter().copied().map(id).collect());
        let subset = |bits: u32| votes.iter().copied().filter(move |node| bits >> node & 1 == 1);
        let mut subsets = (0..1 << self.nodes().len()).map(|bits| Vec::from_iter(subset(bits)));
        is_quorum(votes)
            && subsets
                .any(|it| it.contains(&candidate) && is_quorum(&it) && self.can_act_together(&it))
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

    fn print(&self, event: Event, group: usize) {
        let (committed, slow) = (self.committed[group].len(), &self.slow);
        println!(
            "{event:?} in {group}: {committed} committed; slow {slow:?}; {:?}",
            self.forgetful
        );
        for (node, stored) in self.nodes().filter_map(|it| Some((it, self.stored(it, group)?))) {
            let PeerState { term, last, condition, .. } = self.state(node, group);
            let starts = &self.process(node).starts;
            let known = Vec::from_iter(self.nodes().map(|it| starts.of(NodeId(it)).0));
            let voters = Vec::from_iter(stored.members().voters().iter().map(|it| it.node.0));
            let (recovery, own) = (self.memory(node, group).recovery, starts.own());
            println!(
                "  {node}: {term} {last:?} {condition:?} {recovery:?} {voters:?} {own} {known:?}"
            );
        }
    }

    fn suffer_faults(&mut self) -> Verdict {
        let weights = WEIGHTS.map(|(_, weights)| weights[self.random.random_range(0..4)]);
        let events = rand::distr::weighted::WeightedIndex::new(weights).expect("some are positive");
        let is_traced = std::env::var_os("MODEL_SEED").is_some();
        for _ in 0..STEPS {
            let has_split = self.committed[PARENT].iter().any(|entry| entry.splits);
            let group = if has_split && self.random.random() { CHILD } else { PARENT };
            let (event, _) = WEIGHTS[self.random.sample(&events)];
            let verdict = self.step(event, group);
            if is_traced {
                self.print(event, group);
            }
            verdict?;
        }
        Ok(())
    }

    /// Once the faults have ended, each group must commit again.
    fn finish(&mut self, group: usize) -> Verdict {
        self.slow.clear();
        self.nodes().for_each(|node| self.found_child(node));
        let before = self.committed[group].len();
        for node in self.nodes().cycle().take(self.nodes().len() * 20) {
            self.nodes().for_each(|node| self.start_again_if_outranked(node));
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

    fn catch_up(&mut self) -> Verdict {
        for node in self.nodes().cycle().take(4 * self.nodes().len()) {
            self.start_again_if_outranked(node);
            self.recover_fully(node, PARENT);
            self.nodes().try_for_each(|peer| self.call(node, peer, PARENT))?;
            let is_complete = |group| {
                let recovery = self.memory(node, group).recovery;
                self.stored(node, group).is_none_or(|stored| recovery.may_vote_for(stored.last()))
            };
            // A node forgets damage once all of its replicas have caught up.
            if [PARENT, CHILD].into_iter().all(is_complete) {
                self.disks[node as usize].is_suspect = false;
            }
        }
        Ok(())
    }

    /// A minority dies for good. The others must outlast being killed, a clean reboot of one, and a
    /// restore of control.
    fn finish_beside_the_dead(&mut self) -> Verdict {
        // The leader may only now hear of its own copy, and the others then need a new one to catch up.
        self.catch_up()?;
        self.finish(PARENT)?;
        self.catch_up()?;
        let members = self.committed[PARENT].last().expect("it has committed").members.clone();
        let [voters] = &members.configs[..] else { return Ok(()) };
        let mut living = Vec::from_iter(voters.iter().map(|voter| voter.node.0));
        let is_changing =
            |node| self.stored(node, PARENT).is_some_and(|it| it.members() != members);
        if living.iter().any(|node| self.disks[*node as usize].is_lost || is_changing(*node)) {
            return Ok(());
        }
        self.dead.extend(living.split_off(voters.len() / 2 + 1));
        living.iter().for_each(|node| self.restart(*node, Ending::Kill));
        self.finish(PARENT).or(Err("a kill beside a dead voter stops the group"))?;
        self.catch_up()?;
        self.restart(living[0], Ending::Stop { reboots: true });
        self.finish(PARENT).or(Err("a reboot beside a dead voter stops the group"))?;
        if !self.are_key_voters {
            self.catch_up()?;
            self.restore_control();
        }
        self.finish(PARENT).or(Err("a restore beside a dead voter stops the group"))
    }
}

fn run(seed: u64, flaw: Option<Flaw>) -> Verdict {
    let mut world = World::new(seed, flaw);
    world.suffer_faults()?;
    if world.leaders_leave && !world.has(Flaw::LeadersRemoveThemselves) {
        return Ok(());
    }
    world.end_faults();
    // The parent may wait for its child, and the child for a voter to apply the split.
    if world.finish(PARENT).is_err() {
        _ = world.finish(CHILD);
        world.finish(PARENT)?;
    }
    // Whoever has yet to hear that the split is committed hears it now.
    for node in world.nodes().cycle().take(4 * world.nodes().len()) {
        world.nodes().try_for_each(|peer| world.call(node, peer, PARENT))?;
    }
    world.finish(CHILD)?;
    if world.policy == Policy::Await { world.finish_beside_the_dead() } else { Ok(()) }
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    number("MODEL_SEED").map_or(0..number("MODEL_SEEDS").unwrap_or(usual), |seed| seed..seed + 1)
}

#[test]
fn rule_11_the_model_loses_nothing_and_always_commits_again() {
    let failed = seeds(6_000).filter_map(|seed| Some((seed, run(seed, None).err()?)));
    assert_eq!(Vec::from_iter(failed.take(20)), []);
}

#[test]
fn a_new_range_commits_beside_founders_that_never_answer() {
    let verdicts = |flaw| {
        let worlds = seeds(100).map(move |seed| World::new(seed, flaw));
        worlds.filter(|it| !it.are_key_voters && it.policy == Policy::Await).map(|mut world| {
            world.dead.extend(0..world.voters / 2);
            world.finish(PARENT)
        })
    };
    assert!(verdicts(None).all(|verdict| verdict.is_ok()));
    assert!(verdicts(Some(Flaw::FirstStartsAreDoubted)).any(|verdict| verdict.is_err()));
}

/// Random events seldom line up this way, so these runs begin with it.
fn run_beside_an_original(seed: u64, flaw: Option<Flaw>) -> Verdict {
    let mut world = World::new(seed, flaw);
    if !world.are_key_voters || world.policy != Policy::Await {
        return Ok(());
    }
    world.cut_power_beside_an_original()?;
    world.suffer_faults()
}

#[test]
fn rule_11_a_power_cut_beside_the_original_of_a_copy_loses_nothing() {
    let failed =
        seeds(3_000).filter_map(|seed| Some((seed, run_beside_an_original(seed, None).err()?)));
    assert_eq!(Vec::from_iter(failed.take(20)), []);
}

#[test]
fn whoever_answers_a_recovery_must_store_the_starts() {
    for flaw in [Flaw::StartsAreNotStored, Flaw::OnlyAskersStoreStarts] {
        let loses = |seed: &u64| {
            run_beside_an_original(*seed, Some(flaw)) == Err("a committed entry can be lost")
        };
        let seed = seeds(3_000).find(loses).expect("no seed shows the flaw");
        println!("{flaw:?}: seed {seed}");
    }
}

macro_rules! the_model_finds {
    ($($test:ident: $flaw:ident,)*) => {$(
        #[test]
        fn $test() {
            let found = seeds(20_000).find_map(|seed| Some((seed, run(seed, Some(Flaw::$flaw)).err()?)));
            let (seed, failure) = found.expect("no seed shows the flaw");
            assert_eq!(run(seed, None), Ok(()), "seed {seed} fails without the flaw too");
            println!("{}: seed {seed}: {failure}", stringify!($flaw));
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
    suspect_logs_must_not_count: SuspectLogsCount,
    restarted_voters_must_wait_for_one_that_may_return: NobodyIsAwaited,
    a_stop_must_not_vouch_for_a_log_that_is_behind: StopVouchesWhileBehind,
    a_stop_must_not_vouch_for_a_child: StopVouchesForSplits,
    a_split_that_is_applied_again_must_recover: ChildIsAlwaysNew,
    any_voter_must_make_a_missing_replica: OnlyLeadersMakeReplicas,
    a_lost_replica_must_answer: LostReplicasAreSilent,
    a_split_must_not_be_skipped_before_its_child_commits: SplitsAreSkippedEarly,
    a_split_must_fill_an_empty_child: EmptyChildrenStayEmpty,
    a_leader_must_hand_over_before_it_leaves: LeadersRemoveThemselves,
    a_log_that_looks_unused_must_recover: UnusedLogsAreNew,
    the_restart_proof_is_needed: NoProof,
    a_proof_must_be_compared_with_the_log: ProofIgnoresTheDisk,
    a_proof_must_keep_unfinished_recoveries: ProofCoversUnfinishedRecoveries,
    a_storage_nodes_proof_must_be_of_the_start_before: ProofSpansOtherStarts,
    a_key_voter_must_ask_under_its_old_number: ProofTakesAFreshNumber,
    a_proof_must_keep_the_starts_of_others: ProofDropsOthersStarts,
    a_proof_must_still_hear_a_majority: ProofNeedsNoMajority,
    a_replaced_start_must_be_refused: OutdatedStartsAreServed,
    the_stop_record_is_needed: NoStopRecord,
    a_stop_record_must_be_confirmed: StopRecordsNeedNoWitness,
    a_witness_must_hear_of_the_start_after_a_stop: WitnessesAreNotTold,
    abandoning_must_leave_a_gap_in_the_terms: AbandoningLeavesNoGap,
    abandoning_must_take_a_majority: AbandoningNeedsNoMajority,
    abandoning_must_search_for_later_voters: AbandoningAsksOnlyKnownVoters,
    a_proof_must_outlast_a_restore: NoProofJumps,
    the_search_must_wait_for_every_node: SilentNodesHaveNoReplica,
}
