//! Which older versions a revocation exposes, through the copies that earlier jobs rewrote, and which lists stay.

use std::time::Duration;

use keyfall_control::state::{Command, KeyOrder, RaiseFormat};
use keyfall_proto::catalog::Span;
use keyfall_proto::exposure::Exposure;
use keyfall_proto::operator::Destruction;
use keyfall_types::{FormatVersion, JobId, KeyVersion};

use crate::world::{KEY_NODES, TENANT, World, finding, order};

fn rotate(world: &mut World) {
    world.pass(Duration::from_secs(1));
    world.change_keys(order(), KeyOrder::Rotate).unwrap();
    world.pass(Duration::from_secs(1));
}

/// Destroys version 1, and then revokes version 3 alone.
fn exposure_of_third(mut world: World) -> Exposure {
    world.report_keys(&KEY_NODES);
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

#[test]
fn a_list_from_before_the_upgrade_is_kept_with_no_hash_until_its_certificate_goes() {
    let mut world = World::in_format(3, 3, FormatVersion::V4);
    for serial in 1..=102 {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.report_keys(&KEY_NODES);
        world.report_clean(&world.live_storage());
        let mut found = finding(world.survey(), Span::everything());
        found.counts.exposed_versions = Some(1);
        world.apply(Command::Findings(vec![found])).unwrap();
        world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
        let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
        world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V5, readers })).unwrap();

        let first = world
            .state
            .evidence
            .exposure_list(&world.state.view, &world.state.keys, TENANT, Some(1))
            .ok();
        let first = first.map(|list| (list.exposure.through, list.parts));
        assert_eq!(first, (serial <= 100).then_some((KeyVersion(1), None)));
        assert_eq!(world.state.view.keeps_list(TENANT, JobId(1)), serial <= 101);
    }
}
