//! A random search over control's real state machine and repair's real `duty.rs`, with small models
//! of the nodes around them. Views are stale, and calls to control are late, lost or repeated.
//!
//! `RUNS=1000000 cargo test -p keyfall-control --test model` searches further, and `SEED=n` prints
//! one run. `WITHOUT=no-door` takes one of the [`RULES`] out.
//! The tests for shards try both codes.

macro_rules! note {
    ($w:expr, $($text:tt)*) => { if $w.verbose { println!($($text)*) } };
}

mod checks;
mod deputies;
mod events;
mod keys;
mod members;
mod outages;
mod shards;
mod storage;

#[allow(dead_code)]
#[path = "../../../../storage/repair/src/duty.rs"]
mod duty;

use std::collections::{BTreeMap, BTreeSet};

use duty::{Duty, Fill, Own, Sources};
use keyfall_control::planner::Outages;
use keyfall_control::report;
use keyfall_control::state::{
    Command, FreshKey, Gap, KeyCommand, KeyOrder, NewTenant, Outcome, RaiseFormat, State, Step,
    Without,
};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_proto::control::{GroupFilled, KeyReport, SurveyFinding};
use keyfall_proto::keys::KeyHolder;
use keyfall_proto::lease::{CleanReport, ClusterId, DiskMark, Register, Renewal};
use keyfall_proto::operator::{Destruction, NodeChange, Order};
use keyfall_proto::settings::{Founder, Genesis};
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{
    ClusterView, Code, Group, KeyState, Membership, Move, NodeKind, ShardId, Survey,
};
use keyfall_types::*;
use outages::LongAgo;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

const T: TenantId = TenantId(7);
const STEPS_PER_SEAT: usize = 1000;
const MOST_CHUNKS: usize = 3;
const MOST_VERSIONS: u32 = 5;
/// What the models of the nodes can be made to leave out, to show that the search would notice.
const RULES: [&str; 12] = [
    "no-all-copies",
    "no-erasure-at-start",
    "no-door",
    "no-epoch-check",
    "no-held-check",
    "no-lease-at-door",
    "no-list-before-shedding",
    "no-majority-of-sources",
    "no-offer",
    "no-survey",
    "no-walk",
    "one-ack-fewer",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Health {
    Sound,
    /// Has a flipped bit that nobody has met.
    Rotten,
    Damaged,
}
use Health::*;

#[derive(Clone, Debug, Default)]
struct Disk {
    mark: Option<DiskMark>,
    copies: BTreeMap<usize, (KeyVersion, Health)>,
    /// Which shard each of those is.
    shards: BTreeMap<usize, ShardId>,
    dead_space: BTreeSet<KeyVersion>,
    /// A key node's files: the version, and the order that drew the key.
    keys: BTreeSet<(KeyVersion, u64)>,
}

struct Task {
    view: usize,
    group: Group,
    peers: Vec<NodeId>,
    sources: Sources,
    withheld: BTreeMap<NodeId, Vec<usize>>,
    offered: Option<Vec<usize>>,
}

#[derive(Default)]
struct Process {
    start: Start,
    incarnation: Incarnation,
    view: usize,
    fenced: usize,
    last_renewal: Option<Renewal>,
    unread: BTreeSet<usize>,
    /// The groups that it has compared with all their witnesses since it started.
    recovered: BTreeSet<GroupId>,
    clean: Option<CleanReport>,
    keys: KeyReport,
    minted: Option<KeyVersion>,
    tasks: BTreeMap<GroupId, Task>,
    erased: bool,
    shedding: Option<deputies::Shedding>,
}

#[derive(Default)]
struct Node {
    disk: Disk,
    image: Option<Disk>,
    process: Option<Process>,
    grants: Vec<(Start, Revision)>,
    /// Of renewals that repeated a counter. The others serve the gateway too.
    gateway_grants: Vec<Revision>,
    hides_loss: bool,
}

struct Chunk {
    /// Its narrowest group.
    id: GroupId,
    group: Group,
    view: usize,
    version: KeyVersion,
    unsent: Vec<NodeId>,
    acks: usize,
    committed: bool,
    flipped: bool,
    was_flipped: bool,
    /// It was committed when the latest survey without a dead disk began.
    needs_all_copies: bool,
    /// A survey has read its range while it was open.
    missed_at: Option<usize>,
    /// Its group was filled in doubt.
    doubted: bool,
}

impl Chunk {
    fn group_in<'a>(&self, view: &'a ClusterView) -> &'a Group {
        view.group_containing(self.id).unwrap().1
    }
}

struct Poll {
    survey: Survey,
    unchecked: Vec<usize>,
    view: usize,
    confirmed: BTreeSet<NodeId>,
}

struct Prepared {
    order: Order,
    change: KeyOrder,
    version: KeyVersion,
    holders: Vec<KeyHolder>,
    voters: Vec<NodeId>,
    unsent: Vec<NodeId>,
    stored: usize,
}

struct World<'a> {
    code: Code,
    without: &'a str,
    rng: SmallRng,
    state: State,
    now: u64,
    views: Vec<ClusterView>,
    nodes: BTreeMap<NodeId, Node>,
    chunks: Vec<Chunk>,
    mail: Vec<Command>,
    polls: BTreeMap<SurveyId, Poll>,
    prepared: Vec<Prepared>,
    drawn_by: BTreeMap<KeyVersion, u64>,
    revoked_at: BTreeMap<KeyVersion, Revision>,
    returned: BTreeSet<KeyVersion>,
    /// What the operator has asked for, kept apart from control's record.
    doomed: BTreeMap<KeyVersion, u64>,
    obeyed: BTreeSet<u64>,
    broken: Option<&'static str>,
    seen: BTreeSet<&'static str>,
    /// Hears nothing from control for a while, though its peers reach it.
    laggard: Option<NodeId>,
    /// Neither starts nor renews for a while.
    frozen: Option<NodeId>,
    zones: u32,
    verbose: bool,
}

fn founder(id: NodeId, zones: u32) -> Founder {
    let kind = if id.0 < 10 { NodeKind::KeyVoter } else { NodeKind::Storage };
    let name = format!("n{id}");
    Founder { id, kind, address: String::new(), zone: format!("z{}", id.0 % zones), name }
}

impl World<'_> {
    fn flag(&self, name: &str) -> bool {
        assert!(RULES.contains(&name));
        self.without == name
    }

    fn chance(&mut self, p: f64) -> bool {
        self.rng.random_bool(p)
    }

    fn fail(&mut self, what: &'static str) {
        note!(self, "BROKEN {what}");
        self.broken.get_or_insert(what);
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.node(id).process.as_mut()
    }

    fn view_of(&self, id: NodeId) -> Option<ClusterView> {
        Some(self.views[self.nodes[&id].process.as_ref()?.view].clone())
    }

    fn any(&mut self, keys: bool) -> NodeId {
        *self.nodes.keys().filter(|id| (id.0 < 10) == keys).choose(&mut self.rng).unwrap()
    }

    fn recent_view(&mut self) -> usize {
        let lag = if self.chance(0.7) { 0 } else { self.rng.random_range(0..6) };
        (self.views.len() - 1).saturating_sub(lag)
    }

    fn order(&mut self) -> Order {
        Order { id: self.rng.random(), ..Order::by("olga") }
    }

    fn is_destroyed(&self, version: KeyVersion) -> bool {
        self.state.view.key_state(T, version) == Some(KeyState::Destroyed)
    }

    fn is_good(&self, node: NodeId, chunk: usize) -> bool {
        let copy = self.nodes[&node].disk.copies.get(&chunk);
        copy.is_some_and(|(version, health)| *health == Sound && !self.is_destroyed(*version))
    }

    /// As the index has it.
    fn entry(&self, node: NodeId, chunk: usize) -> Option<(KeyVersion, Health)> {
        let Node { disk, process, .. } = &self.nodes[&node];
        disk.copies
            .get(&chunk)
            .copied()
            .filter(|_| !process.as_ref().unwrap().unread.contains(&chunk))
    }

    fn has(&self, node: NodeId, chunk: usize) -> bool {
        let view = self.nodes[&node].process.as_ref().map(|process| &self.views[process.view]);
        self.entry(node, chunk).is_some_and(|(_, health)| health != Damaged)
            && view.is_some_and(|it| self.fits_seat(node, chunk, it))
    }

    fn has_lease(&self, id: NodeId) -> bool {
        let Node { process: Some(process), grants, .. } = &self.nodes[&id] else { return false };
        let fenced = self.views[process.fenced].revision;
        grants.iter().any(|(start, at)| *start == process.start && *at <= fenced)
    }

    fn is_in_doubt(&self) -> bool {
        let has_doubt = |gap: &Gap| matches!(gap, Gap::InDoubt(..));
        !self.state.surveys.is_empty() && self.state.gaps(Without::AnyDisk).iter().any(has_doubt)
    }

    fn apply(&mut self, command: Command) -> Option<Outcome> {
        let (old, destructions) =
            (self.state.view.clone(), self.state.evidence.destructions().len());
        let text = self.verbose.then(|| format!("{command:?}"));
        let outcome = self.state.apply(Timestamp(self.now), command);
        self.state.audit.forget_recorded(u64::MAX);
        if self.state.view.revision != old.revision {
            note!(self, "r{} {}", self.state.view.revision, text.unwrap());
            self.views.push(self.state.view.clone());
            self.note_excuses(&old);
            for id in self.nodes.keys().copied().collect::<Vec<_>>() {
                if self.state.view.is_evicted(id) && !old.is_evicted(id) {
                    note!(self, "  evicted {id}");
                    self.seen.insert(if id.0 < 10 { "key node evicted" } else { "evicted" });
                }
            }
            for version in self.state.view.tenants.iter().flat_map(|(_, t)| t.revoked_versions()) {
                self.revoked_at.entry(version).or_insert(self.state.view.revision);
            }
        }
        if self.state.evidence.destructions().len() > destructions {
            let versions = self.state.evidence.destructions().get_max().unwrap().1.versions.clone();
            self.check_destruction(&versions, &old);
        }
        outcome.ok()
    }
}

/// The founding storage nodes have lower ids.
fn first_joiner(code: Code) -> u32 {
    13 + code.seats() as u32
}

fn run(seed: u64, code: Code, without: &str, verbose: bool) -> World<'_> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let seats = code.seats() as u32;
    let (storage, groups) = (rng.random_range(seats + 1..=seats + 2), rng.random_range(1..=2));
    let joiner = first_joiner(code);
    let founders: Vec<_> = (1..=3).chain(11..11 + storage).map(NodeId).collect();
    let joiners = (4..4 + rng.random_range(0..=2))
        .chain(joiner..joiner + rng.random_range(0..=1))
        .map(NodeId);
    let mut state = State::default();
    let zones = if rng.random() { seats / code.seats_per_zone() as u32 } else { u32::MAX };
    let nodes = founders.iter().map(|id| founder(*id, zones)).collect();
    let genesis = Genesis { nodes, ..Genesis::default() };
    let range = RangeDescriptor {
        id: RangeId(1),
        span: Span::everything(),
        generation: 2,
        voters: vec![NodeId(99)],
        incarnations: Vec::new(),
    };
    let (name, access_key) = ("acme".into(), "KEY".into());
    let tenants = vec![NewTenant {
        id: T,
        name,
        fingerprint: Fingerprint::default(),
        access_key,
        salt: [0; 16],
    }];
    let order = Order { id: 0, ..Order::by("olga") };
    state.apply(Timestamp(0), Command::Found { cluster: ClusterId(1), genesis }).unwrap();
    let raise = RaiseFormat { to: FormatVersion::NEWEST, readers: BTreeMap::new() };
    state.apply(Timestamp(0), Command::RaiseFormat(raise)).unwrap();
    state.view.settings.code = code;
    let steps = Vec::from_iter(keyfall_control::planner::coded_groups(&state));
    state.apply(Timestamp(0), Command::Plan(steps)).unwrap();
    state.view.groups =
        state.view.groups_with(code).take(groups).map(|(id, g)| (id, g.clone())).collect();
    state.apply(Timestamp(0), Command::Ranges(vec![range])).unwrap();
    state
        .apply(Timestamp(0), Command::CreateTenants { order, credential_key: None, tenants })
        .unwrap();
    // The kinds and their weights change a few times in a run, so that a long chain can form.
    let draw_weights = |rng: &mut SmallRng| {
        let mut weights = vec![80, 60, 120, 50, 50, 30, 30, 25, 20, 20, 15, 4];
        weights.extend((12..19).map(|_| [0, 0, 3, 10, 30][rng.random_range(0..5)]));
        weights.extend((19..31).map(|_| [0, 0, 0, 0, 2, 12][rng.random_range(0..6)]));
        weights[28] *= 4;
        weights.extend([[0, 0], [20, 120]][rng.random_range(0..2)]);
        rand::distr::weighted::WeightedIndex::new(weights).unwrap()
    };
    let mut actions = draw_weights(&mut rng);
    let nodes = founders.iter().copied().chain(joiners).map(|id| (id, Node::default())).collect();
    let (chunks, mail, polls, prepared, revoked_at, returned, doomed, obeyed, broken, seen) =
        Default::default();
    let (views, drawn_by) = (vec![state.view.clone()], [(KeyVersion::FIRST, 0)].into());
    let mut world = World {
        code,
        without,
        rng,
        state,
        now: 1,
        views,
        nodes,
        chunks,
        mail,
        polls,
        prepared,
        drawn_by,
        revoked_at,
        returned,
        doomed,
        obeyed,
        broken,
        seen,
        laggard: None,
        frozen: None,
        zones,
        verbose,
    };
    for id in founders {
        world.node(id).disk.keys.extend((id.0 < 10).then_some((KeyVersion::FIRST, 0)));
        world.start(id);
        world.renew(id);
    }
    if seed % 5 < 3 {
        world.commit_chunks_at_rest();
    }
    if seed % 4 == 3 {
        world.lose_a_node_in_a_job();
    }
    while world.broken.is_none() && world.now < (STEPS_PER_SEAT * code.seats()) as u64 {
        world.now += 1;
        if world.chance(0.004) {
            actions = draw_weights(&mut world.rng);
            let keys = world.chance(0.2);
            world.laggard = Some(world.any(keys)).filter(|_| world.chance(0.4));
        }
        let action = world.rng.sample(&actions);
        world.step(action);
    }
    world
}

/// Returns the rare events that it met.
fn search(code: Code, runs: u64) -> BTreeSet<&'static str> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let without = std::env::var("WITHOUT").unwrap_or_default();
    if let Some(seed) = number("SEED") {
        assert_eq!(run(seed, code, &without, true).broken, None);
    }
    let first = number("FIRST").unwrap_or(0);
    let (mut broken, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for seed in first..first + number("RUNS").unwrap_or(runs) {
        let World { broken: what, seen: events, .. } = run(seed, code, &without, false);
        seen.extend(events);
        what.into_iter().for_each(|what| broken.entry(what).or_default().push(seed));
    }
    assert!(broken.is_empty(), "{code}: {broken:?}");
    seen
}

#[test]
fn no_order_of_events_breaks_a_proof() {
    let seen = search(Code::Copies, 3000);
    let rare = ["certified", "disk lost", "erased", "evicted", "fill in doubt", "key node evicted"];
    assert!(seen.contains("fill from the last source") && seen.contains("split in a move"));
    assert!(
        seen.contains("destroyed without a disk") && seen.contains("shed"),
        "the search met only {seen:?}"
    );
    assert!(seen.contains("source passed over"), "the search met only {seen:?}");
    assert!(rare.iter().all(|event| seen.contains(event)), "the search met only {seen:?}");
}

#[test]
fn the_search_notices_each_rule_that_is_taken_out() {
    for rule in RULES {
        let found =
            (0..20_000).find_map(|seed| Some((seed, run(seed, Code::Copies, rule, false).broken?)));
        println!("{rule}: {:?}", found.unwrap_or_else(|| panic!("{rule} breaks nothing")));
    }
}
