//! Which pairs of format 3 control still waits for (rule 13).

use keyfall_control::state::{Command, NextPairing, Step};
use keyfall_proto::operator::NodeChange;
use keyfall_types::{NodeId, Revision};

use crate::world::World;

fn pair_anew(world: &mut World) -> Revision {
    let (after, partners) = (world.state.view.pairing.since, [(NodeId(11), NodeId(15))].into());
    let next = NextPairing { after, partners, forget: Vec::new() };
    world.apply(Command::Plan(vec![Step::Pair(next)])).unwrap();
    world.state.view.pairing.since
}

#[test]
fn only_an_operators_eviction_stands_in_for_a_silent_nodes_word() {
    let mut world = World::new(8);
    let first = pair_anew(&mut world);
    let holdout = |world: &World| {
        let old = world.state.ended_pairings.iter().find(|old| old.pairing.since == first)?;
        let partner = NodeId(15);
        let reached = |node| if [NodeId(11), partner].contains(&node) { first } else { old.ended };
        old.pairing.holdout(Some(NodeId(12)), reached, old.ended)
    };
    world.kill(11);
    pair_anew(&mut world);
    world.apply(Command::Plan(vec![Step::EvictSilent(NodeId(11))])).unwrap();
    assert_eq!(holdout(&world), Some([NodeId(11), NodeId(15)]));
    world.change_node(11, NodeChange::Evict).unwrap();
    assert_eq!(holdout(&world), None);
}

#[test]
fn rule_13_a_restore_brings_no_pairing_back() {
    let mut world = World::new(6);
    pair_anew(&mut world);
    let backup = world.state.clone();
    let latest = pair_anew(&mut world);
    world.restore(&backup);
    assert!(world.state.view.pairing.since > latest);
}
