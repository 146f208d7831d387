//! The marks among 500 nodes, where each wrong one moves work that can bring the next.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const NODES: u32 = 500;
const THIRD: usize = NODES.div_ceil(3) as usize;

type Nodes = BTreeSet<u32>;

fn all() -> impl Iterator<Item = u32> {
    11..11 + NODES
}

fn some_of(nodes: impl Iterator<Item = u32>, count: usize, random: &mut StdRng) -> Nodes {
    nodes.sample(random, count).into_iter().collect()
}

fn marked_after(watch: &mut Watch, seconds: u64, observe: impl Fn(u32) -> Observations) -> Nodes {
    watch.after(seconds, observe).into_iter().map(|(id, _)| id).collect()
}

fn waiting(wait_ms: impl Fn(u32, u32) -> u32) -> impl Fn(u32) -> Observations {
    watching_among(NODES, move |by, id| PeerWaits {
        wait_ms: wait_ms(by, id),
        ..Default::default()
    })
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Late(u32),
    LostPackets,
    SlowDisk,
    Starved,
}

fn report(id: u32, fault: Fault, accused: &Nodes) -> Observations {
    let waits = |_, peer| match fault {
        _ if !accused.contains(&peer) => PeerWaits::default(),
        Fault::Late(wait_ms) => PeerWaits { wait_ms, ..PeerWaits::default() },
        Fault::LostPackets => PeerWaits { long_stalls: 9, ..PeerWaits::default() },
        Fault::SlowDisk | Fault::Starved => PeerWaits::default(),
    };
    let mut report = watching_among(NODES, waits)(id);
    match fault {
        Fault::SlowDisk if accused.contains(&id) => report.disk_wait_ms = 400,
        Fault::Starved if accused.contains(&id) => report.starved_percent = 70,
        _ => {}
    }
    report
}

#[test]
fn marks_stay_within_a_third_and_move_slowly_whoever_is_accused() {
    use Fault::*;
    let (mut watch, mut random) = (Watch::of(NODES, 3), StdRng::seed_from_u64(1));
    let faults = [Late(100), Late(900), LostPackets, SlowDisk, Starved];
    let (mut marked, mut newly_marked, mut most) = (Nodes::new(), Vec::new(), 0);
    for turn in 0..40 {
        let fault = faults[random.random_range(0..faults.len())];
        let accused = some_of(all(), random.random_range(THIRD / 2..=THIRD), &mut random);
        for _ in 0..1 + turn % 4 {
            let now = marked_after(&mut watch, 1, |id| report(id, fault, &accused));
            // A node may still act on the marks of the look before.
            let count = now.union(&marked).count();
            assert!(count <= THIRD, "{count} marks in turn {turn}, of {fault:?}");
            newly_marked.push(now.difference(&marked).count());
            (most, marked) = (most.max(now.len()), now);
        }
        if turn % 10 == 9 {
            watch.judge = LimpJudge::default();
        }
    }
    assert_eq!(most, THIRD);
    let in_nine_seconds = newly_marked.windows(9).map(|looks| looks.iter().sum::<usize>());
    assert!(in_nine_seconds.max() <= Some(THIRD), "{newly_marked:?}");
}

#[test]
fn the_last_places_go_to_the_worst_nodes() {
    let mut watch = Watch::of(NODES, 3);
    let first = waiting(|_, id| if id % 3 == 0 && id < 505 { 100 } else { 1 });
    let held = marked_after(&mut watch, 2, first);
    let wait_ms = |_, id| match id {
        301 | 319 => 900,
        _ if id % 6 == 1 => 100,
        _ => 1,
    };
    let marked = marked_after(&mut watch, 1, waiting(wait_ms));
    assert_eq!((held.len(), &marked - &held), (THIRD - 2, [301, 319].into()));
}

#[test]
fn a_third_is_marked_though_no_probe_is_answered_and_the_last_silent_node_gets_a_place() {
    let (mut watch, silence) = (Watch::of(NODES, 3), waiting(|_, _| PeerWaits::UNANSWERED));
    let marked = marked_after(&mut watch, 5, &silence);
    assert_eq!(marked.len(), THIRD);
    watch.judge = LimpJudge::default();
    assert_eq!(marked_after(&mut watch, 15, &silence), marked, "under a new leader");
    let one_is_left = waiting(|_, id| if id == BAD { PeerWaits::UNANSWERED } else { 1 });
    let marked = marked_after(&mut watch, 5, one_is_left);
    assert!(marked.len() <= THIRD && marked.contains(&BAD), "{} marks", marked.len());
}

#[test]
fn no_reports_outages_or_changes_of_leader_get_over_a_third_marked() {
    let (mut watch, mut random) = (Watch::of(NODES, 3), StdRng::seed_from_u64(5));
    let (mut down, mut most) = (Nodes::new(), 0);
    for turn in 0..40 {
        let mut some = || {
            let count = [0, 5, THIRD, NODES as usize][random.random_range(0..4)];
            some_of(all(), random.random_range(count / 2..=count), &mut random)
        };
        let [deaf, late, lossy, slow, starved, callers, silent] = [(); 7].map(|()| some());
        let waits = watching_among(NODES, |_, id| PeerWaits {
            wait_ms: if deaf.contains(&id) {
                PeerWaits::UNANSWERED
            } else {
                id * u32::from(late.contains(&id))
            },
            long_stalls: 9 * u8::from(lossy.contains(&id)),
            unused: 0,
        });
        let links = naming(&callers, &silent, &mut random);
        let observe = |id| Observations {
            silent: links(id).silent,
            disk_wait_ms: 4 * id * u32::from(slow.contains(&id)),
            starved_percent: 70 * u8::from(starved.contains(&id)),
            ..waits(id)
        };
        match turn % 8 {
            2 => {
                down = some_of(all(), random.random_range(1..=THIRD), &mut random);
                down.iter().for_each(|id| watch.world.kill(*id));
            }
            4 => down.iter().for_each(|id| _ = watch.world.start(*id)),
            7 => watch.judge = LimpJudge::default(),
            _ => {}
        }
        for _ in 0..random.random_range(1..6) {
            watch.after(1, observe);
            let (marked, up) = watch.world.state.view.limping_storage();
            assert!(marked <= up.div_ceil(3), "{marked} of {up} in turn {turn}");
            most = most.max(marked);
        }
    }
    assert_eq!(most, THIRD);
}

#[test]
fn late_answers_cost_their_leads_to_a_few_nodes_or_a_zone_but_not_to_many() {
    let keeping = |fault, accused: Nodes| {
        let mut watch = Watch::of(NODES, 3);
        assert_eq!(marked_after(&mut watch, 2, |id| report(id, fault, &accused)), accused);
        all().filter(|id| watch.world.state.view.answers_late_among_many(NodeId(*id))).count()
    };
    let each = |nth: u32| Nodes::from_iter(all().filter(|id| id % nth == 0));
    assert_eq!(keeping(Fault::LostPackets, each(20)), 0);
    assert_eq!(keeping(Fault::Late(100), each(3)), 0, "one zone");
    assert_eq!(keeping(Fault::SlowDisk, each(5)), 0);
    assert_eq!(keeping(Fault::Late(100), each(5)), 100);
    assert_eq!(keeping(Fault::Late(PeerWaits::UNANSWERED), each(5)), 100);
}

/// Each of the `callers` names as many of the `silent` nodes as its report holds.
fn naming(
    callers: &Nodes,
    silent: &Nodes,
    random: &mut StdRng,
) -> impl Fn(u32) -> Observations + use<> {
    let mut named = || some_of(silent.iter().copied(), Observations::MANY_SILENT, random);
    let named = BTreeMap::from_iter(callers.iter().map(|id| (*id, named())));
    move |id| {
        let silent = named.get(&id).into_iter().flatten().copied().map(NodeId).collect();
        Observations { silent, ..waiting(|_, _| 1)(id) }
    }
}

#[test]
fn nodes_that_return_get_no_sound_caller_marked() {
    let (mut watch, mut random) = (Watch::of(NODES, 3), StdRng::seed_from_u64(2));
    let calm = waiting(|_, _| 1);
    for (returning, callers) in [(3, 9), (3, 1), (5, 100), (5, 400), (40, 20), (THIRD, 100)] {
        let returning = some_of(all(), returning, &mut random);
        let callers = some_of(all().filter(|id| !returning.contains(id)), callers, &mut random);
        returning.iter().for_each(|id| watch.world.kill(*id));
        // Control's leader has died with them.
        watch.judge = LimpJudge::default();
        watch.after(2, &calm);
        returning.iter().for_each(|id| _ = watch.world.start(*id));
        let marked = marked_after(&mut watch, 12, naming(&callers, &returning, &mut random));
        let sound = marked.difference(&returning).count();
        assert_eq!(sound, 0, "{} returned, and {} called", returning.len(), callers.len());
        assert_eq!(watch.after(10, &calm), []);
    }
}

#[test]
fn a_caller_that_still_misses_three_nodes_long_after_their_return_is_marked() {
    let (mut watch, returning) = (Watch::of(NODES, 3), Nodes::from([100, 200, 300]));
    let observe = naming(&[BAD].into(), &returning, &mut StdRng::seed_from_u64(3));
    watch.after(2, waiting(|_, _| 1));
    returning.iter().for_each(|id| _ = watch.world.start(*id));
    assert_eq!(watch.after(20, &observe), []);
    assert_eq!(watch.after(20, &observe), [(BAD, false)]);
}

#[test]
fn broken_links_count_against_the_few_nodes_at_either_end() {
    let (mut watch, mut random) = (Watch::of(NODES, 3), StdRng::seed_from_u64(4));
    let (few, many) = (Nodes::from([11, 31, 51, 71, 91]), Nodes::from_iter(100..200));
    assert_eq!(marked_after(&mut watch, 12, naming(&many, &few, &mut random)), few);
    assert_eq!(marked_after(&mut watch, 12, naming(&few, &many, &mut random)), few);

    // Their own probes tell nodes that can call nobody from the three that they all name.
    let same_three = naming(&few, &[100, 200, 300].into(), &mut random);
    let probes = waiting(|by, _| if few.contains(&by) { PeerWaits::UNANSWERED } else { 1 });
    let observe = |id| Observations { peers: probes(id).peers, ..same_three(id) };
    assert_eq!(marked_after(&mut watch, 12, observe), few);
}
