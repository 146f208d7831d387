//! The lead that lifecycle rules take off the least time.

use std::time::Duration;

use keyfall_control::state::Command;
use keyfall_member::Memory;
use keyfall_proto::view::Credential;

use crate::world::World;

const HOUR: Duration = Duration::from_hours(1);

/// Clocks that show a year before 2025 do not count for rules.
fn in_2030(storage: u32) -> World {
    let mut world = World::new(storage);
    world.pass(HOUR * 24 * 365 * 60);
    world
}

/// The clocks of the nodes that are up are so many hours behind. Returns the rules' lead in hours.
fn compare(world: &mut World, behind: &[u32]) -> u64 {
    compare_beside(world, behind, &[0; 3])
}

fn compare_beside(world: &mut World, behind: &[u32], voters_behind: &[u32]) -> u64 {
    let least_time = world.state.clock.least_time(&world.state.view).unwrap();
    let [clocks, voters] = [behind, voters_behind]
        .map(|all| Vec::from_iter(all.iter().map(|hours| least_time.minus(HOUR * *hours))));
    if let Some(lead) = world.state.clock.new_clock_lead(&world.state.view, &clocks) {
        world.apply(Command::ClockLead(lead)).unwrap();
    }
    if let Some(lead) = world.state.clock.new_lead_of_rules(&world.state.view, &clocks, &voters) {
        world.apply(Command::LeadOfRules(lead)).unwrap();
    }
    let again = world
        .state
        .clock
        .new_clock_lead(&world.state.view, &clocks)
        .or(world.state.clock.new_lead_of_rules(&world.state.view, &clocks, &voters));
    assert_eq!(again, None, "it would be logged again and again");
    hours_of_lead(world)
}

fn hours_of_lead(world: &World) -> u64 {
    let lead = world.state.view.credential_leads.get(&Credential::rules());
    lead.map_or(0, |lead| lead.as_secs() / HOUR.as_secs())
}

#[test]
fn the_lead_of_rules_rises_only_on_the_clocks_of_most_of_all_storage_nodes() {
    let mut world = in_2030(5);
    for too_few in [&[9][..], &[9, 9], &[9, 9, 0], &[9, 9, 0, 0, 0]] {
        assert_eq!(compare(&mut world, too_few), 0, "{too_few:?}");
    }
    assert_eq!(compare(&mut world, &[9, 9, 4]), 4);
    assert_eq!(compare(&mut world, &[9, 9, 9]), 9);
    // Other leads still follow the nodes that are up.
    assert_eq!(compare(&mut world, &[2]), 9);
    assert_eq!(world.state.view.clocks.lead(), Some(HOUR * 2));
    assert_eq!(compare(&mut world, &[30, 30]), 9);
    assert_eq!(world.state.view.clocks.lead(), Some(HOUR * 30));
}

#[test]
fn rules_learn_of_a_correction_that_half_the_storage_nodes_miss() {
    let mut world = in_2030(4);
    for (storage, voters) in [(&[9, 9][..], &[9, 0, 0][..]), (&[9], &[9]), (&[9, 0], &[9; 3])] {
        assert_eq!(compare_beside(&mut world, storage, voters), 0, "{storage:?} {voters:?}");
    }
    assert_eq!(compare_beside(&mut world, &[9, 9], &[9, 9, 0]), 9);
    assert_eq!(compare(&mut world, &[0; 4]), 9, "the clocks are as fast as at the founding");
}

#[test]
fn a_restore_takes_the_greater_lead_of_rules() {
    for (in_backup, on_disks) in [(0, 30), (8, 30), (30, 8)] {
        let [backup, mut world] = [in_backup, on_disks].map(|hours| {
            let mut world = in_2030(3);
            compare(&mut world, &[hours; 3]);
            world
        });
        world.revoke();
        let later = world.state.view.clone();
        world.lose_control(&backup.state);
        (11..14).for_each(|id| world.answer(id, Memory::of(later.clone())));
        assert_eq!(hours_of_lead(&world), 30, "{in_backup} in the backup");
    }
}
