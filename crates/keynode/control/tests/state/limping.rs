//! Whom control finds to limp, from what nodes report of each other.

mod large;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_control::planner::LimpJudge;
use keyfall_control::state::Command;
use keyfall_proto::control::NodeLoad;
use keyfall_proto::limping::{Observations, PeerWaits, Symptom};
use keyfall_proto::view::Membership;
use keyfall_types::{NodeId, Timestamp};

use crate::world::{TENANT, World};

const SECOND: Duration = Duration::from_secs(1);
const NODES: u32 = 15;
const BAD: u32 = 20;

struct Watch {
    world: World,
    nodes: u32,
    judge: LimpJudge,
    seconds: u64,
    queueing_ms: Option<u32>,
}

fn watching(waits: impl Fn(u32, u32) -> PeerWaits) -> impl Fn(u32) -> Observations {
    watching_among(NODES, waits)
}

/// Each node watches the next five, and `waits` says what it finds of each.
fn watching_among(
    nodes: u32,
    waits: impl Fn(u32, u32) -> PeerWaits,
) -> impl Fn(u32) -> Observations {
    move |watcher| {
        let watched = (1..=5).map(|step| 11 + (watcher - 11 + step) % nodes);
        let waits = |id| (NodeId(id), waits(watcher, id));
        Observations { peers: watched.map(waits).collect(), ..Observations::default() }
    }
}

fn probing(wait_ms: impl Fn(u32, u32) -> u32) -> impl Fn(u32) -> Observations {
    watching(move |watcher, id| PeerWaits { wait_ms: wait_ms(watcher, id), ..PeerWaits::default() })
}

fn stalling(count: impl Fn(u32, u32) -> u8) -> impl Fn(u32) -> Observations {
    watching(move |by, id| PeerWaits { long_stalls: count(by, id), ..PeerWaits::default() })
}

fn one_waited_for(wait_ms: u32) -> impl Fn(u32) -> Observations {
    probing(move |_, id| if id == BAD { wait_ms } else { 1 })
}

impl Watch {
    fn in_zones(zones: u32) -> Self {
        Self::of(NODES, zones)
    }

    fn of(nodes: u32, zones: u32) -> Self {
        let world = World::in_zones(nodes, zones);
        Self { world, nodes, judge: LimpJudge::default(), seconds: 0, queueing_ms: None }
    }

    /// Returns the nodes that limp afterwards, each with whether it is sick.
    fn after(&mut self, seconds: u64, observe: impl Fn(u32) -> Observations) -> Vec<(u32, bool)> {
        for _ in 0..seconds {
            self.seconds += 1;
            let load = |id| {
                let (time, observations) = (Timestamp(self.seconds), observe(id));
                let queueing_ms = self.queueing_ms;
                let load = NodeLoad { time, observations, queueing_ms, ..NodeLoad::default() };
                (NodeId(id), Arc::new(load))
            };
            let loads: BTreeMap<_, _> = (11..11 + self.nodes).map(load).collect();
            let steps = self.judge.steps(&self.world.state.view, &loads, SECOND);
            if !steps.is_empty() {
                self.world.apply(Command::Plan(steps)).unwrap();
                // A renewal makes a node sick or well.
                for (id, condition) in self.world.state.view.conditions.clone() {
                    if condition.sick != condition.limp.is_some_and(|it| it.is_sickness) {
                        self.world.stand(id.0, Default::default());
                    }
                }
            }
        }
        let limping = self.world.state.view.conditions.iter().filter(|(_, it)| it.limp.is_some());
        limping.map(|(id, it)| (id.0, it.sick)).collect()
    }
}

#[test]
fn a_node_that_most_watchers_wait_for_is_named_then_sick_and_in_time_evicted() {
    let mut watch = Watch::in_zones(3);
    watch.world.reprotect();
    assert_eq!(watch.after(2, one_waited_for(120)), [(BAD, false)]);
    let problems = watch.world.reporter().cluster_status().problems;
    let problem = problems.iter().find(|it| it.kind == "node-limping").unwrap();
    assert!(problem.advice.contains("`keyfall node evict node-20`"), "{problem:?}");
    assert_eq!(watch.after(25, one_waited_for(120)), [(BAD, false)]);
    assert_eq!(watch.after(5, one_waited_for(120)), [(BAD, true)]);
    let blockers = watch.world.reporter().destruction_blockers(TENANT);
    assert!(blockers.iter().any(|it| it.kind == "node-limping"), "{blockers:?}");
    watch.world.pass(Duration::from_mins(10));
    watch.world.finish_departures();
    assert_eq!(watch.world.membership(BAD), Membership::Evicted);
}

#[test]
fn the_marks_outlast_a_short_respite_and_a_change_of_leader_and_end_with_the_fault() {
    let mut watch = Watch::in_zones(3);
    watch.after(40, one_waited_for(120));
    assert_eq!(watch.after(8, one_waited_for(1)), [(BAD, true)]);
    watch.judge = LimpJudge::default();
    assert_eq!(watch.after(3, one_waited_for(120)), [(BAD, true)]);
    assert_eq!(watch.after(10, one_waited_for(1)), []);
    assert!(watch.world.state.view.is_fit(NodeId(BAD)));
}

#[test]
fn two_accusers_mark_nobody_whether_they_accuse_one_node_or_all() {
    for accuses_all in [false, true] {
        let accuses = |watcher, id| [18, 19].contains(&watcher) && (accuses_all || id == BAD);
        let lies = probing(|watcher, id| PeerWaits::UNANSWERED * u32::from(accuses(watcher, id)));
        assert_eq!(Watch::in_zones(3).after(60, lies), []);
    }
}

#[test]
fn watchers_that_find_fault_with_most_of_their_peers_outvote_nobody() {
    let lossy = probing(|watcher, _| if (17..=19).contains(&watcher) { 400 } else { 1 });
    assert_eq!(Watch::in_zones(3).after(60, lossy), []);
}

#[test]
fn while_the_whole_cluster_waits_its_worst_node_is_relieved_and_never_sick() {
    let loaded = |worst_ms| probing(move |_, id| if id == BAD { worst_ms } else { 100 + id });
    assert_eq!(Watch::in_zones(3).after(60, loaded(400)), []);
    assert_eq!(Watch::in_zones(3).after(60, loaded(PeerWaits::UNANSWERED)), [(BAD, false)]);
}

#[test]
fn a_node_that_is_busy_or_only_a_little_slow_is_relieved_and_never_sick() {
    assert_eq!(Watch::in_zones(3).after(60, one_waited_for(60)), [(BAD, false)]);
    let busy = |wait_ms| move |id| Observations { is_busy: true, ..one_waited_for(wait_ms)(id) };
    assert_eq!(Watch::in_zones(3).after(60, busy(900)), [(BAD, false)]);
    assert_eq!(Watch::in_zones(3).after(60, busy(PeerWaits::UNANSWERED)), [(BAD, true)]);
}

#[test]
fn a_node_that_loses_a_few_packets_is_relieved_and_never_sick() {
    let (mut watch, lossy) =
        (Watch::in_zones(3), |n| stalling(move |_, id| n * u8::from(id == BAD)));
    assert_eq!(watch.after(20, lossy(2)), []);
    assert_eq!(watch.after(1, lossy(3)), [(BAD, false)]);
    assert_eq!(watch.after(60, lossy(2)), [(BAD, false)]);
    assert_eq!(watch.after(60, lossy(9)), [(BAD, false)]);
    assert_eq!(watch.after(10, lossy(1)), []);
}

#[test]
fn lost_packets_mark_nobody_if_few_watchers_or_many_nodes_have_them() {
    let counts: [fn(u32, u32) -> u8; 3] = [
        |watcher, _| if [18, 19].contains(&watcher) { 9 } else { 0 },
        |_, id| if id < 17 { 9 } else { 0 },
        |_, id| if id == BAD { 6 } else { 1 },
    ];
    for count in counts {
        assert_eq!(Watch::in_zones(3).after(20, stalling(count)), []);
    }
}

#[test]
fn a_zone_or_many_nodes_that_limp_together_are_relieved_and_never_sick() {
    for (zones, bad) in [(5, &[15, 20, 25][..]), (15, &[11, 15, 19, 23])] {
        let waits = probing(|_, id| if bad.contains(&id) { 300 } else { 1 });
        let expected = Vec::from_iter(bad.iter().map(|id| (*id, false)));
        assert_eq!(Watch::in_zones(zones).after(60, waits), expected);
    }
}

#[test]
fn a_node_of_which_only_one_other_zone_complains_is_never_sick() {
    let waits = probing(|watcher, id| if id == BAD && watcher % 2 == 1 { 300 } else { 1 });
    assert_eq!(Watch::in_zones(2).after(60, waits), [(BAD, false)]);
}

#[test]
fn a_disk_is_slow_only_beside_quicker_ones() {
    let disks = |usual_ms| {
        move |id| {
            let disk_wait_ms = if id == BAD { 500 } else { usual_ms };
            Observations { disk_wait_ms, ..Observations::default() }
        }
    };
    assert_eq!(Watch::in_zones(3).after(60, disks(5)), [(BAD, true)]);
    assert_eq!(Watch::in_zones(3).after(60, disks(80)), [(BAD, false)]);
    assert_eq!(Watch::in_zones(3).after(60, disks(200)), []);
}

#[test]
fn broken_links_count_against_the_one_node_that_they_share() {
    let marked = |is_cut: fn(u32, u32) -> bool| {
        Watch::in_zones(3).after(60, |id| {
            let silent = (11..11 + NODES).filter(|other| is_cut(id, *other)).map(NodeId);
            let silent = silent.take(Observations::MANY_SILENT).collect();
            Observations { silent, ..Observations::default() }
        })
    };
    assert_eq!(marked(|from, to| from < 13 && to == BAD), [(BAD, false)]);
    assert_eq!(marked(|from, to| from == BAD && to != BAD), [(BAD, false)]);
    assert_eq!(marked(|from, to| [(11, BAD), (BAD, 11)].contains(&(from, to))), []);
    assert_eq!(marked(|from, to| from % 3 + to % 3 == 1), [], "two zones are cut from each other");
}

#[test]
fn of_many_nodes_that_answer_nobody_a_third_is_marked_and_none_is_given_up() {
    for count in [5, 7, 12, 15] {
        let (mut watch, deaf) = (Watch::in_zones(3), 11..11 + count);
        let waits = probing(|_, id| if deaf.contains(&id) { PeerWaits::UNANSWERED } else { 1 });
        let marked = watch.after(60, waits);
        assert!(marked.iter().all(|(id, is_sick)| deaf.contains(id) && !is_sick), "{marked:?}");
        assert!(marked.len() == 5 && watch.world.state.view.may_have_unmarked_silence());
        let problems = watch.world.reporter().cluster_status().problems;
        assert!(!problems.iter().any(|it| it.advice.contains("node evict")), "{problems:?}");
    }
}

#[test]
fn a_mark_takes_on_a_symptom_that_lasts() {
    let mut watch = Watch::in_zones(3);
    let mut symptom_after = |seconds, wait_ms| {
        watch.after(seconds, one_waited_for(wait_ms));
        watch.world.state.view.condition(NodeId(BAD)).limp.unwrap().symptom
    };
    assert_eq!(symptom_after(3, 60), Symptom::LateAnswers);
    assert_eq!(symptom_after(5, PeerWaits::UNANSWERED), Symptom::LateAnswers);
    assert_eq!(symptom_after(5, PeerWaits::UNANSWERED), Symptom::NoAnswers);
}

#[test]
fn status_names_a_single_cut_link() {
    let mut reporter = World::new(4).reporter();
    let observations = Observations { silent: [NodeId(12)].into(), ..Observations::default() };
    reporter.loads.insert(NodeId(11), NodeLoad { observations, ..NodeLoad::default() }.into());
    let problems = reporter.cluster_status().problems;
    let cut = problems.iter().find(|it| it.kind == "link-cut").unwrap();
    assert!(cut.node.as_deref() == Some("node-11") && cut.advice.contains("node-12"), "{cut:?}");
}

#[test]
fn a_node_that_limps_for_an_hour_turns_sick_though_it_is_busy() {
    let busy = |id| Observations { is_busy: id == BAD, ..one_waited_for(900)(id) };
    let [(BAD, is_sick)] = Watch::in_zones(3).after(3600, busy)[..] else { panic!("not set up") };
    assert!(is_sick);
}

#[test]
fn a_busy_node_stays_sound_through_a_long_surge_and_under_waits_that_its_work_explains() {
    for (seconds, wait_ms) in [(1500, 900), (3600, 400)] {
        let busy = |id| Observations { is_busy: id == BAD, ..one_waited_for(wait_ms)(id) };
        assert_eq!(Watch::in_zones(3).after(seconds, busy), [(BAD, false)]);
    }
}

/// Each node loses this percentage of its time, and its peers and its syncs wait as many milliseconds.
fn starving(percent: impl Fn(u32) -> u8 + Copy) -> impl Fn(u32) -> Observations {
    let probes = probing(move |_, id| u32::from(percent(id)) * 2);
    move |id| {
        let (starved_percent, disk_wait_ms) = (percent(id), u32::from(percent(id)) * 4);
        Observations { starved_percent, disk_wait_ms, ..probes(id) }
    }
}

#[test]
fn a_starved_gateway_is_marked_at_its_word_and_never_becomes_sick() {
    let mut watch = Watch::in_zones(3);
    let percent = |id| if id == BAD { 70 } else { 2 };
    let by_its_word = |id| Observations { starved_percent: percent(id), ..probing(|_, _| 1)(id) };
    assert_eq!(watch.after(2, by_its_word), [(BAD, false)]);
    assert_eq!(watch.after(3600, starving(percent)), [(BAD, false)]);
    assert_eq!(watch.after(11, starving(|_| 2)), []);
}

#[test]
fn at_most_a_tenth_of_the_gateways_shed_their_work_however_starvation_moves() {
    let mut watch = Watch::in_zones(3);
    let four = |id| if (17..=BAD).contains(&id) { 50 + id as u8 } else { 2 };
    assert_eq!(watch.after(60, starving(four)), [(BAD, false)]);
    for second in 0..200 {
        let percent = move |id| if (id + second / 7) % 5 == 0 { 40 + id as u8 } else { 2 };
        let marked = watch.after(1, starving(percent));
        assert!(marked.len() <= 1, "{marked:?} in second {second}");
    }
}

#[test]
fn no_starved_gateway_sheds_its_work_in_a_general_overload() {
    let all_starve = starving(|id| if id == BAD { 70 } else { 45 });
    assert_eq!(Watch::in_zones(3).after(60, all_starve), []);
    let (mut watch, one_starves) = (Watch::in_zones(3), |id| if id == BAD { 70 } else { 2 });
    assert_eq!(watch.after(5, starving(one_starves)), [(BAD, false)]);
    watch.queueing_ms = Some(60);
    assert_eq!(watch.after(11, starving(one_starves)), []);
}

#[test]
fn starvation_excuses_no_node_that_answers_nobody() {
    let silent = one_waited_for(PeerWaits::UNANSWERED);
    let observe = |id| Observations { starved_percent: 90 * u8::from(id == BAD), ..silent(id) };
    assert_eq!(Watch::in_zones(3).after(40, observe), [(BAD, true)]);
}

#[test]
fn a_lasting_mild_mark_gives_way_to_a_dire_one() {
    let mut watch = Watch::of(3, 3);
    let observe = |disk_wait_ms| {
        move |id| Observations {
            starved_percent: 70 * u8::from(id == 11),
            disk_wait_ms: disk_wait_ms * u32::from(id == 12),
            ..Observations::default()
        }
    };
    assert_eq!(watch.after(20, observe(1)), [(11, false)]);
    assert_eq!(watch.after(5, observe(150)), [(11, false)]);
    assert_eq!(watch.after(3, observe(2000)), [], "the place is vacant");
    assert_eq!(watch.after(1, observe(2000)), [(12, false)]);
}
