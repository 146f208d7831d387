//! What `status` says of access keys after a leak of every key, and of a CA that is being replaced.

use std::time::Duration;

use keyfall_control::state::{Command, KeyCommand, KeyOrder};
use keyfall_member::Memory;
use keyfall_proto::control::{NodeLoad, TrustedCas};
use keyfall_proto::operator::{Administer, Administration, Order, Tenants};
use keyfall_types::{Fingerprint, FormatVersion, NodeId};

use crate::successors::rotate;
use crate::world::{TENANT, World, order};

fn revoke_all(world: &mut World) -> Order {
    let order = world.state.access.suspecting_key_node(&world.state.view, order());
    world.change_keys(order.clone(), KeyOrder::Reprotect { again: true }).unwrap();
    order
}

fn make_due_keys(world: &mut World) {
    while let Some(name) =
        world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery)
    {
        world
            .apply(Command::Keys(KeyCommand::AddClusterKey(name, Fingerprint::default())))
            .unwrap();
    }
}

fn administer(world: &mut World, change: Administration) {
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

fn waive(world: &mut World) {
    administer(world, Administration::WaiveAccessKeys((Tenants::All, "A drill".into())));
}

fn at_risk(world: &World) -> Vec<String> {
    let keys = Vec::from_iter(
        world
            .state
            .access
            .access_keys_at_risk(&world.state.view, &world.state.clock, world.now)
            .into_values()
            .flatten(),
    );
    let problems = world.reporter().cluster_status().problems;
    assert_eq!(problems.iter().any(|it| it.kind == "access-keys-at-risk"), !keys.is_empty());
    keys
}

#[test]
fn an_access_key_from_before_the_credential_keys_replacement_is_at_risk_until_it_is_revoked() {
    let mut world = World::new(3);
    world.reprotect();
    assert_eq!(at_risk(&world), [""; 0], "one tenant's key yields no secret");
    let first_part = revoke_all(&mut world);
    world.add_access_key(TENANT, "EARLY").unwrap();
    make_due_keys(&mut world);
    world.add_access_key(TENANT, "LATE").unwrap();
    world
        .change_keys(Order { part: 1, ..first_part }, KeyOrder::Reprotect { again: true })
        .unwrap();
    assert_eq!(at_risk(&world), ["EARLY", "KEY"]);
    for access_key in ["EARLY", "KEY"].map(String::from) {
        world
            .apply(Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key })
            .unwrap();
    }
    assert_eq!(at_risk(&world), [""; 0]);
}

#[test]
fn a_waiver_is_audited_and_covers_no_later_leak() {
    let mut world = World::new(3);
    revoke_all(&mut world);
    make_due_keys(&mut world);
    waive(&mut world);
    let entry = world.state.audit.unrecorded().last().unwrap();
    assert_eq!((&*entry.action, &*entry.detail), ("waive-access-keys", "KEY; reason: A drill"));
    assert_eq!(at_risk(&world), [""; 0]);
    world.add_access_key(TENANT, "LATE").unwrap();
    revoke_all(&mut world);
    assert_eq!(at_risk(&world), ["KEY", "LATE"]);
}

#[test]
fn a_leak_and_its_waiver_outlast_a_restore_from_an_earlier_backup() {
    for is_waived in [false, true] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        revoke_all(&mut world);
        if is_waived {
            waive(&mut world);
        }
        let last = world.state.view.clone();
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        assert_eq!(at_risk(&world).is_empty(), is_waived);
        assert!(
            world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery,).is_some(),
            "the leaked key must still be replaced"
        );
    }
}

#[test]
fn a_leak_in_format_6_leaves_nothing_that_its_release_cannot_read() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V6);
    assert!(!revoke_all(&mut world).suspects_key_node);
    assert_eq!(world.state.view.leaked_credential_version, None);
}

#[test]
fn status_warns_from_a_new_ca_until_every_node_has_dropped_the_old_one() {
    let warning = |world: &World, bundles: [&str; 3]| {
        let mut reporter = world.reporter();
        for (id, bundle) in (11..).zip(bundles) {
            let cas = TrustedCas { bundle: bundle.into(), count: bundle.split('+').count() };
            let load = NodeLoad { trusted_cas: Some(cas), ..NodeLoad::default() };
            reporter.loads.insert(NodeId(id), load.into());
        }
        let mut kinds = reporter.cluster_status().warnings.into_iter().map(|it| it.kind);
        kinds.find(|kind| kind.contains("ca-")).unwrap_or_default()
    };
    let mut world = World::new(3);
    assert_eq!(warning(&world, ["old"; 3]), "");
    administer(&mut world, Administration::PkiStep(("new-ca".into(), "old+new".into())));
    assert_eq!(warning(&world, ["old"; 3]), "ca-undelivered");
    assert_eq!(warning(&world, ["old+new", "old+new", "old"]), "ca-undelivered");
    assert_eq!(warning(&world, ["old+new"; 3]), "old-ca-trusted");
    administer(&mut world, Administration::PkiStep(("drop-old-ca".into(), "new".into())));
    assert_eq!(warning(&world, ["new", "new", "old+new"]), "ca-undelivered");
    assert_eq!(warning(&world, ["new"; 3]), "");
}

#[test]
fn an_order_that_revokes_nothing_is_a_new_leak_unless_one_was_answered_since_the_jobs_began() {
    let (mut world, repeat) = (World::new(3), KeyOrder::Reprotect { again: false });
    world.reprotect();
    assert!(world.state.reports_leak_of_all(&repeat), "the open job is for one tenant's leak");
    revoke_all(&mut world);
    make_due_keys(&mut world);
    assert!(!world.state.reports_leak_of_all(&repeat));
    assert!(world.state.reports_leak_of_all(&KeyOrder::Reprotect { again: true }));
    world.revoke();
    assert!(world.state.reports_leak_of_all(&repeat), "a key has leaked since");
}

/// The leader logs such an order with no tenants, since each has a job.
#[test]
fn a_repeated_order_that_revokes_nothing_voids_no_waiver() {
    let (mut world, change) = (World::new(3), KeyOrder::Reprotect { again: false });
    revoke_all(&mut world);
    make_due_keys(&mut world);
    waive(&mut world);
    assert_eq!(at_risk(&world), [""; 0]);
    let order = world.state.order_for_all(order(), &change);
    world.apply(Command::ChangeKeys { order, change, tenants: Vec::new() }).unwrap();
    make_due_keys(&mut world);
    assert_eq!(at_risk(&world), [""; 0]);
}

#[test]
fn status_asks_for_no_rotation_that_would_end_a_safe_successor() {
    let advice = |world: &World| {
        let mut problems = world.reporter().cluster_status().problems.into_iter();
        problems.find(|it| it.kind == "access-keys-at-risk").unwrap().advice
    };
    let mut world = World::new(3);
    for _leak in 0..2 {
        revoke_all(&mut world);
        make_due_keys(&mut world);
        assert!(advice(&world).contains("rotate --all"));
        rotate(&mut world, Duration::from_hours(72)).unwrap();
        assert!(
            advice(&world).contains("do not rotate again")
                && !advice(&world).contains("rotate --all")
        );
    }
}
