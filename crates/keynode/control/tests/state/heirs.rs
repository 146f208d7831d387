//! Which older versions a revocation exposes, through the copies that earlier jobs rewrote.

use std::time::Duration;

use keyfall_control::state::KeyOrder;
use keyfall_proto::exposure::Exposure;
use keyfall_proto::operator::Destruction;
use keyfall_types::KeyVersion;

use crate::world::{TENANT, World, order};

fn rotate(world: &mut World) {
    world.pass(Duration::from_secs(1));
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    world.pass(Duration::from_secs(1));
}

/// Destroys version 1, and then revokes version 3 alone.
fn exposure_of_third(mut world: World) -> Exposure {
    world.report_keys(&crate::world::KEY_NODES);
    world.destroy(Destruction::Now).unwrap();
    world.change_keys(order(), KeyOrder::Revoke(vec![KeyVersion(3)])).unwrap();
    world.state.view.tenants[&TENANT].exposure.clone().unwrap()
}

#[test]
fn a_version_that_came_after_the_proof_took_no_copies() {
    let mut world = World::new(3);
    world.revoke();
    world.prove();
    rotate(&mut world);
    let exposure = exposure_of_third(world);
    assert!(exposure.surely_includes(KeyVersion(3)));
    assert!(!exposure.includes(KeyVersion(1)) && !exposure.includes(KeyVersion(2)));
}

#[test]
fn a_version_that_came_during_the_sweep_may_have_taken_copies() {
    let mut world = World::new(3);
    world.revoke();
    rotate(&mut world);
    world.prove();
    let exposure = exposure_of_third(world);
    assert!(exposure.includes(KeyVersion(1)) && !exposure.surely_includes(KeyVersion(1)));
}
