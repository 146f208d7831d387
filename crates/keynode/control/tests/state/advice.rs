//! An order that a problem or a blocker suggests is one that control accepts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::state::{Command, FreshKey, KeyOrder, State, Step};
use keyfall_proto::limping::{Limp, Symptom};
use keyfall_proto::operator::{
    AbandonedNodes, Administer, Administration, Blocker, Destruction, NodeChange, Steer,
};
use keyfall_proto::standing::{Standing, Work};
use keyfall_types::{Fingerprint, NodeId};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use crate::several_disks::world_of;
use crate::world::{KEY_NODES, TENANT, World, order};

/// Commands that only look, or that act on a host or a folder and give control no order to refuse.
const NO_ORDERS: [&str; 8] = [
    "status",
    "node list",
    "node add",
    "node rebuild-ranges --dry-run",
    "audit",
    "backup",
    "key write-off",
    "sweep limit",
];

/// Each kind of problem or blocker, with each order that it can name.
const CASES: [&str; 23] = [
    "audit-waits: node abandon",
    "destruction-undecided: key destroy",
    "disk-down: node abandon",
    "disk-down: node evict",
    "eviction-waits: node abandon",
    "eviction-waits: node evict",
    "eviction-waits: node resume",
    "job-waits: node abandon",
    "job-waits: node evict",
    "job-waits: sweep resume",
    "names-withheld: node evict",
    "no-quorum: node abandon",
    "node-down: node abandon",
    "node-down: node evict",
    "node-down: node resume",
    "node-limping: node evict",
    "node-trouble: node evict",
    "other-disk: node resume",
    "paused: sweep resume",
    "repair-waits: node abandon",
    "repair-waits: node evict",
    "sealing-key-withheld: node resume",
    "too-few-nodes: node resume",
];

fn all_advice(world: &World) -> Vec<Blocker> {
    let reporter = world.reporter();
    let status = reporter.cluster_status();
    let of_nodes = reporter.nodes().into_iter().flat_map(|node| node.blockers);
    let of_job = reporter.destruction_blockers(TENANT);
    status.problems.into_iter().chain(status.warnings).chain(of_nodes).chain(of_job).collect()
}

fn abandonment(nodes: impl IntoIterator<Item = NodeId>) -> Command {
    let nodes = AbandonedNodes { nodes: nodes.into_iter().collect(), is_in_effect: false };
    Command::Administer(Administer { order: order(), change: Administration::Abandon(nodes) })
}

/// Gives the order to a copy of the state. Returns why it was refused.
fn refusal(world: &World, words: &[&str]) -> Option<String> {
    let mut state: State = world.state.clone();
    let change = |name, change| {
        let node = world.state.view.addressee(name).expect("the node exists");
        Command::ChangeNode { order: order(), node, change }
    };
    let destroy =
        |when| Command::Destroy { order: order(), tenant: TENANT, versions: Vec::new(), when };
    let command = match words {
        ["node", "evict", name] => {
            let node = state.view.node_named(name).expect("the node exists");
            if let Some(blocker) = world.reporter().would_stop_ranges(node) {
                return Some(blocker.kind);
            }
            change(name, NodeChange::Evict)
        }
        ["node", "evict", name, "--share-names"] => change(name, NodeChange::EvictSharingNames),
        ["node", "resume", name] => change(name, NodeChange::Resume),
        ["node", "abandon", names @ ..] => {
            let names = Vec::from_iter(names.iter().map(|name| name.to_string()));
            abandonment(state.view.nodes_meant(&names, &[]).expect("the nodes exist"))
        }
        ["sweep", "resume", "acme"] => {
            Command::Steer { order: order(), tenants: vec![TENANT], steer: Steer::Resume }
        }
        ["key", "destroy", "acme", "--wait"] => destroy(Destruction::At(world.now)),
        ["key", "destroy", "acme", "--cancel"] => destroy(Destruction::Cancel),
        ["key", "rotate", "acme"] => {
            let (order, change) = (order(), KeyOrder::Rotate);
            let fresh = |version| FreshKey { version, fingerprint: Fingerprint::default() };
            match state.keys.version_to_prepare(&state.view, &state.clock, &order, &change, TENANT)
            {
                Ok(version) => Command::ChangeKeys {
                    order,
                    change,
                    tenants: vec![(TENANT, version.map(fresh))],
                },
                Err(error) => return Some(format!("{error:?}")),
            }
        }
        _ => panic!("teach this test the order {words:?}"),
    };
    state.apply(world.now, command).err().map(|error| format!("{error:?}"))
}

#[derive(Default)]
struct Verdicts {
    /// By the kind of problem, and the command's first two words.
    tried: BTreeSet<String>,
    refused: BTreeMap<String, String>,
}

impl Verdicts {
    fn judge(&mut self, world: &World, seed: u64) {
        for Blocker { kind, advice, .. } in all_advice(world) {
            // The rest of such advice holds once the node has been stopped.
            let present = advice.split("If that cannot be done, stop ").next().unwrap();
            let commands = present.split('`').filter_map(|it| it.strip_prefix("keyfall "));
            for command in commands.filter(|it| !NO_ORDERS.iter().any(|no| it.starts_with(no))) {
                let words = Vec::from_iter(command.split(' '));
                // An order with no name is for the operator to complete.
                if words.len() < 3 || words[1] == "skip-recovery" {
                    continue;
                }
                let case = format!("{kind}: {}", words[..2].join(" "));
                if let Some(why) = refusal(world, &words) {
                    let example = || format!("seed {seed}: {advice} Refused: {why}");
                    self.refused.entry(case.clone()).or_insert_with(example);
                }
                self.tried.insert(case);
            }
        }
    }
}

fn random_world(random: &mut SmallRng) -> World {
    let nodes = random.random_range(3..=6);
    match random.random_range(0..4) {
        0 => world_of(&vec![2; nodes as usize]),
        1 => World::in_zones(nodes, 3),
        _ => World::new(nodes),
    }
}

fn trouble(work: Work) -> Standing {
    Standing { troubles: [(work, "It fails".to_owned())].into(), ..Standing::default() }
}

fn act(world: &mut World, backup: &State, random: &mut SmallRng) {
    let view = world.state.view.clone();
    let node = *view.nodes.keys().choose(random).unwrap();
    let runs = view.is_up(node)
        && !view.is_evicted(node)
        && !view.is_abandoned(node)
        && !world.state.recovery.was_restored();
    // Control has a leader only while most key voters run.
    let has_spare_voter = view.key_voters().filter(|id| view.is_up(*id)).count() > 2;
    let may_stop = view.is_storage(node) || has_spare_voter;
    let may_start = view.is_storage(node) && !world.state.recovery.was_restored();
    match random.random_range(0..20) {
        0..3 if may_stop => world.kill(node.0),
        3 if may_stop => view.disks_of(node.node()).for_each(|disk| world.kill(disk.0)),
        4 if may_start => _ = world.start(node.0),
        5 | 6 if may_start => _ = world.wipe(node.0),
        7 if runs => {
            world.stand(node.0, trouble([Work::Store, Work::Space][random.random_range(0..2)]))
        }
        8 => {
            let symptom = [Symptom::NoAnswers, Symptom::LateAnswers][random.random_range(0..2)];
            let limp = Limp { symptom, is_sickness: random.random() };
            _ = world.apply(Command::Plan(vec![Step::SetLimping([(node, limp)].into())]));
        }
        9 => _ = world.change_node(node.0, NodeChange::Drain),
        10 | 11 => _ = world.change_node(node.0, NodeChange::Evict),
        12 => _ = world.apply(abandonment([node])),
        13 => _ = world.change_keys(order(), KeyOrder::Reprotect { again: false }),
        14 => {
            let (tenants, steer) = (vec![TENANT], Steer::Pause);
            _ = world.apply(Command::Steer { order: order(), tenants, steer });
        }
        15 => {
            world.waited = view.settings.evict_after;
            world.pass(world.waited + Duration::from_secs(1));
        }
        16 => _ = world.plan(),
        17 => world.pass_surveys(),
        18 if random.random_bool(0.1) => {
            world.lose_control(backup);
            world.report_keys(&KEY_NODES);
        }
        _ => {}
    }
}

/// Those that a short random walk does not reach.
fn rare_worlds() -> [World; 4] {
    let mut waiting_audit = World::new(3);
    waiting_audit.kill(3);
    waiting_audit.wipe(2);
    waiting_audit.pass(Duration::from_mins(1));
    waiting_audit.renew(2, Vec::new(), None);

    let mut restored = World::new(3);
    restored.reprotect();
    restored.restore(&restored.state.clone());
    (11..14).for_each(|node| _ = restored.start(node));

    let mut returned = World::new(3);
    returned.kill(11);
    returned.apply(abandonment([NodeId(11)])).unwrap();
    returned.start(11);

    let mut erased = World::new(5);
    let earlier = erased.disks[&11];
    erased.change_node(11, NodeChange::Evict).unwrap();
    erased.finish_departures();
    let incarnation = erased.start(11).disk.incarnation;
    erased.apply(Command::DiskErased(NodeId(11), incarnation)).unwrap();
    let start = erased.state.view.nodes[&NodeId(11)].start;
    erased.apply(Command::CatalogsErased((NodeId(11), start))).unwrap();
    erased.disks.insert(11, earlier);
    erased.start(11);
    [waiting_audit, restored, returned, erased]
}

#[test]
fn control_accepts_each_order_that_its_advice_names() {
    let mut verdicts = Verdicts::default();
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut world = random_world(&mut random);
        let backup = world.state.clone();
        for _ in 0..16 {
            act(&mut world, &backup, &mut random);
            verdicts.judge(&world, seed);
        }
    }
    for (seed, world) in (300..).zip(rare_worlds()) {
        verdicts.judge(&world, seed);
    }
    assert!(verdicts.refused.is_empty(), "{:#?}", verdicts.refused);
    let untried = Vec::from_iter(CASES.into_iter().filter(|it| !verdicts.tried.contains(*it)));
    assert!(untried.is_empty(), "no state gave {untried:?}, but only {:?}", verdicts.tried);
}
