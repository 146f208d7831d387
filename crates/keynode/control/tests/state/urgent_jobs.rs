//! A job keeps the deadline that its order gave it.

use std::time::Duration;

use keyfall_control::state::{Command, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::Job;
use keyfall_types::FormatVersion;

use crate::world::{TENANT, World, order};

const TEN_MINUTES: Duration = Duration::from_mins(10);

fn job(world: &World) -> Job {
    world.state.view.tenants[&TENANT].job.unwrap()
}

fn reprotect(world: &mut World, time_allowed: Option<Duration>) -> Job {
    let order = Order { time_allowed, ..order() };
    world.change_keys(order, KeyOrder::Reprotect { again: true }).unwrap();
    job(world)
}

#[test]
fn only_another_deadline_of_its_own_changes_that_of_an_urgent_job() {
    let mut world = World::new(3);
    assert_eq!(reprotect(&mut world, None).own_deadline(), None);
    let urgent = reprotect(&mut world, Some(TEN_MINUTES));
    assert_eq!(urgent.own_deadline(), Some(world.now.plus(TEN_MINUTES)));
    assert!(world.reporter().tenant_status(TENANT).urgent);

    world.pass(Duration::from_mins(1));
    let change = SettingsChange { job_deadline: Some(TEN_MINUTES * 9), ..Default::default() };
    let change = Administration::Settings(change);
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
    assert_eq!([job(&world), reprotect(&mut world, None)], [urgent; 2]);
    let later = reprotect(&mut world, Some(TEN_MINUTES * 2));
    assert_eq!(later.own_deadline(), Some(world.now.plus(TEN_MINUTES * 2)));
}

#[test]
fn a_job_names_its_order_from_format_7_on() {
    for (format, is_named) in [(FormatVersion::V6, false), (FormatVersion::V7, true)] {
        let (mut world, order) = (World::in_format(3, 3, format), order());
        world.change_keys(order.clone(), KeyOrder::Revoke(Vec::new())).unwrap();
        assert_eq!(job(&world).order, is_named.then_some(order.id));
    }
}

#[test]
fn an_urgent_job_survives_a_restore_from_before_or_after_its_order() {
    for is_in_backup in [false, true] {
        let mut world = World::new(3);
        let earlier = world.state.clone();
        let urgent = reprotect(&mut world, Some(TEN_MINUTES));
        let (later, nodes) = (world.state.clone(), world.live_storage());
        world.lose_control(if is_in_backup { &later } else { &earlier });
        for node in nodes {
            world.answer(node, Memory::of(later.view.clone()));
        }
        assert_eq!(job(&world), urgent);
    }
}
