//! No new key goes under a backup key that a thief has, and a new backup key always works.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_control::state::{Command, KeyCommand, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::operator::{
    Administer, Administration, BackupStep, Order, RecordBackup, StepWaiver, StolenKind,
};
use keyfall_proto::view::{BackupRun, Stolen, TheftStep};
use keyfall_types::{Fingerprint, FormatVersion};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::routine_jobs::finish;
use crate::world::{World, order};

const PLACES: [&str; 4] = ["node-1:/auto", "node-2:/auto", "node-1:/hand", "node-2:/other"];

fn old_key(number: u8) -> Fingerprint {
    Fingerprint([number; 16])
}

/// As this release draws it before any incident.
fn new_key(number: u8) -> Fingerprint {
    key_after(0, number)
}

fn key_after(incident: u64, number: u8) -> Fingerprint {
    let mut key = old_key(number);
    key.0[..2].copy_from_slice(&Fingerprint::mark_after(incident));
    key
}

fn last_incident(world: &World) -> u64 {
    world.state.view.thefts.get_max().map_or(0, |(number, _)| *number)
}

fn take(world: &mut World, place: &str, step: BackupStep, key: Fingerprint) -> bool {
    let order = if place.ends_with("auto") { Order::by("key:node-1") } else { order() };
    let record = RecordBackup { order, place: place.into(), step, key: Some(key) };
    world.apply(Command::Keys(KeyCommand::Backup(record))).is_ok()
}

fn back_up(world: &mut World, place: &str, key: Fingerprint) -> bool {
    take(world, place, BackupStep::Begin, key)
        && take(world, place, BackupStep::Finish(world.state.view.revision), key)
}

fn administer(world: &mut World, change: Administration) {
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

fn report(world: &mut World, name: &str) {
    let stolen = world.state.stolen_named(StolenKind::Backup, name).unwrap();
    administer(world, Administration::OpenIncident(stolen));
}

fn waive_first_step(world: &mut World, incident: u64) {
    let waiver = StepWaiver { incident, steps: vec![TheftStep::BackupKey], reason: "Told".into() };
    administer(world, Administration::WaiveSteps(waiver));
}

#[test]
fn whatever_operators_do_no_run_begins_under_a_stolen_key() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = World::in_format(3, 3, FormatVersion::V7);
        let (mut folders, mut stolen) = (BTreeMap::new(), BTreeSet::new());
        for place in &PLACES[rng.random_range(0..4)..] {
            let key = *folders.entry(*place).or_insert(old_key(rng.random_range(0..3)));
            assert!(back_up(&mut world, place, key));
        }
        // Its medium goes off site, and the path may be used again.
        let off_site = rng.random_bool(0.5).then(|| folders.remove_entry(PLACES[3]).unwrap());
        if let Some((place, key)) = off_site {
            assert!(take(&mut world, place, BackupStep::Forget, key));
        }
        world.raise_to_newest_format();
        let mut earlier = world.state.clone();
        for round in 10..40 {
            world.pass(Duration::from_secs(1));
            let place = *PLACES.choose(&mut rng).unwrap();
            let fresh = key_after(last_incident(&world), round + 100);
            let other = [old_key(0), old_key(1), new_key(0), fresh][rng.random_range(0..4)];
            let key = folders.get(place).copied().unwrap_or(other);
            match rng.random_range(0..11) {
                10 => {
                    if let Some((place, key)) = off_site {
                        report(&mut world, place);
                        stolen.insert(key);
                    }
                }
                0..3 if back_up(&mut world, place, key) => _ = folders.insert(place, key),
                // The folder's volume is not mounted, so the run fails after its beginning.
                3 if folders.contains_key(place) => {
                    _ = take(&mut world, place, BackupStep::Begin, other)
                }
                4 | 5 if folders.contains_key(place) => {
                    if rng.random_bool(0.3) {
                        take(&mut world, place, BackupStep::Forget, key);
                        folders.remove(place);
                    }
                    report(
                        &mut world,
                        &[place.into(), format!("van {round}")][rng.random_range(0..2)],
                    );
                    stolen.insert(key);
                }
                6 if !stolen.is_empty() => {
                    let newest = world.state.view.thefts.get_max().unwrap().0;
                    waive_first_step(&mut world, newest);
                }
                // A backup that was made offline, of which control has never heard.
                9 => {
                    report(&mut world, &format!("van {round}"));
                    stolen.insert(other);
                }
                7 => earlier = world.state.clone(),
                8 => {
                    let last = world.state.view.clone();
                    world.lose_control_at(&earlier, world.now);
                    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
                    (11..14).for_each(|id| _ = world.start(id));
                    earlier = world.state.clone();
                }
                _ => {}
            }
            let allows = |key| {
                let run = BackupRun { place, key: Some(key), is_by_voter: false, earlier: None };
                world.state.view.check_backup_key(run).is_ok()
            };
            assert!(!stolen.iter().copied().any(allows), "seed {seed}, round {round}");
            assert!(allows(key_after(last_incident(&world), round)), "seed {seed}, round {round}");
        }
    }
}

#[test]
fn only_the_voters_whose_key_is_stolen_hold_the_first_step() {
    let mut world = World::new(3);
    for (place, key) in PLACES.into_iter().zip([1, 2, 2, 3]) {
        assert!(back_up(&mut world, place, new_key(key)));
    }
    let holding = |world: &World, number| {
        world
            .state
            .backups
            .backups_under_stolen_key(&world.state.view, &world.state.view.thefts[&number])
    };
    report(&mut world, PLACES[3]);
    report(&mut world, PLACES[2]);
    assert_eq!((holding(&world, 1), holding(&world, 2)), (vec![], vec![PLACES[1].into()]));
    assert!(back_up(&mut world, PLACES[0], new_key(1)));

    report(&mut world, "/auto");
    assert_eq!(holding(&world, 3), PLACES[..2], "either host's may be meant");
    assert!(back_up(&mut world, "node-1:/new", key_after(3, 4)));
    report(&mut world, "/auto");
    assert!(back_up(&mut world, "node-1:/new", key_after(3, 4)), "a repeat is no new theft");
}

#[test]
fn a_waiver_of_format_7_frees_only_the_voters_other_backups() {
    let mut world = World::in_format(3, 3, FormatVersion::V7);
    PLACES.iter().for_each(|place| assert!(back_up(&mut world, place, old_key(1))));
    let before = world.state.view.clone();
    report(&mut world, PLACES[2]);
    waive_first_step(&mut world, 1);
    let allows = |place, is_by_voter| {
        let run = BackupRun { place, key: Some(old_key(1)), is_by_voter, earlier: Some(&before) };
        world.state.view.check_backup_key(run).is_ok()
    };
    assert!(allows(PLACES[0], true) && !allows(PLACES[2], false) && !allows("node-1:/link", false));
    world.raise_to_newest_format();
    assert!(
        back_up(&mut world, PLACES[0], old_key(1)) && !back_up(&mut world, PLACES[2], old_key(1))
    );
}

#[test]
fn after_a_theft_in_format_7_only_a_new_key_or_one_that_answered_it_begins_a_backup() {
    let mut world = World::in_format(3, 3, FormatVersion::V7);
    assert!(back_up(&mut world, PLACES[2], old_key(1)));
    report(&mut world, PLACES[2]);
    assert!(back_up(&mut world, PLACES[0], old_key(2)));
    world.raise_to_newest_format();
    assert!(
        !back_up(&mut world, PLACES[1], old_key(1)) && !back_up(&mut world, PLACES[3], old_key(1))
    );
    assert!(
        back_up(&mut world, PLACES[0], old_key(2)) && back_up(&mut world, PLACES[1], old_key(2))
    );
    assert!(back_up(&mut world, PLACES[3], key_after(1, 3)));
}

#[test]
fn a_certificate_names_a_stolen_backup_that_had_its_key_though_that_is_forgotten() {
    let mut world = World::new(3);
    assert!(back_up(&mut world, PLACES[0], new_key(1)));
    administer(&mut world, Administration::OpenIncident(Stolen::Backup(PLACES[0].into())));
    take(&mut world, PLACES[0], BackupStep::Forget, new_key(1));
    world.apply(Command::FinishStep((1, TheftStep::BackupKey))).unwrap();
    let names_it = |world: &mut World| {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        finish(world).not_scanned.iter().any(|it| it.contains(PLACES[0]) && it.contains("STOLEN"))
    };
    assert!(names_it(&mut world));
    assert!(!names_it(&mut world), "the thief never had the second version");
}

#[test]
fn a_restore_keeps_the_key_of_a_backup_that_was_made_and_forgotten_since() {
    let mut world = World::new(3);
    let earlier = world.state.clone();
    assert!(back_up(&mut world, PLACES[2], new_key(1)));
    assert!(take(&mut world, PLACES[2], BackupStep::Forget, new_key(1)));
    let last = Memory::of(world.state.view.clone());
    world.lose_control(&earlier);
    (11..14).for_each(|id| world.answer(id, last.clone()));
    report(&mut world, PLACES[2]);
    assert!(!back_up(&mut world, PLACES[3], new_key(1)));
    assert!(back_up(&mut world, PLACES[3], new_key(2)));
}

#[test]
fn an_incident_says_that_the_stolen_key_is_refused_unless_format_7_took_the_report() {
    for (format, is_refused) in [(FormatVersion::V8, true), (FormatVersion::V7, false)] {
        let mut world = World::in_format(3, 3, format);
        report(&mut world, "the van");
        _ = world.apply(Command::FinishStep((1, TheftStep::BackupKey)));
        let advice = &world.reporter().incidents()[0].steps[0].advice;
        assert_eq!(advice.contains("is refused from now on"), is_refused, "{advice}");
        assert_eq!(advice.contains("does not know that key"), !is_refused, "{advice}");
    }
}
