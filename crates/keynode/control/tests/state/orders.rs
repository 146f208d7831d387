//! The table of orders: its outcomes, its floor, and the rise from format 4.

use keyfall_control::state::{Command, FreshKey, KeyOrder, NewTenant, ORDERS_KEPT, RaiseFormat};
use keyfall_disk::Format;
use keyfall_proto::control::ControlError;
use keyfall_proto::operator::{Administer, Administration, Destruction, NodeChange, Order, Steer};
use keyfall_proto::view::KeyState::{Active, Revoked};
use keyfall_proto::view::Membership;
use keyfall_types::*;

use crate::world::*;

/// As a key node takes it now, under an idempotency key of its own.
fn keyed(world: &World) -> Order {
    Order { key: Some(rand::random()), taken_at: Some(world.state.view.revision), ..order() }
}

fn steer(order: Order, steer: Steer) -> Command {
    Command::Steer { order, tenants: vec![TENANT], steer }
}

fn is_paused(world: &World) -> bool {
    world.state.view.tenants[&TENANT].steering.paused
}

pub fn create(world: &mut World, order: Order, id: u64, name: &str) {
    let (id, name, access_key) = (TenantId(id), name.into(), format!("KEY{id}"));
    let tenant =
        NewTenant { id, name, fingerprint: Fingerprint([1; 16]), access_key, salt: [0; 16] };
    world
        .apply(Command::CreateTenants { order, credential_key: None, tenants: vec![tenant] })
        .unwrap();
}

fn rise(world: &mut World) {
    let readers = world.state.view.nodes.iter().map(|(id, node)| (*id, node.start)).collect();
    world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V5, readers })).unwrap();
    assert_eq!(world.state.format(), FormatVersion::V5);
}

#[test]
fn an_order_that_was_wrong_stays_refused_but_leaves_its_key_free() {
    let mut world = World::new(3);
    let (first, versions, when) = (keyed(&world), Vec::new(), Destruction::At(world.now));
    let early = Command::Destroy { order: first.clone(), tenant: TENANT, versions, when };
    assert!(matches!(world.apply(early.clone()), Err(ControlError::Invalid(_))), "none is revoked");
    world.revoke();
    world.prove();
    assert!(world.apply(early).unwrap_err().to_string().contains("no version is revoked"));
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.apply(steer(Order { id: first.id ^ 1, ..first }, Steer::Pause)).unwrap();
}

#[test]
fn an_eviction_that_was_not_safe_is_judged_again_unless_an_order_about_its_node_came_since() {
    for resumed in [11, 12] {
        let mut world = World::new(3);
        let evict =
            Command::ChangeNode { order: order(), node: NodeId(11), change: NodeChange::Evict };
        assert!(matches!(world.apply(evict.clone()), Err(ControlError::Blocked(_))));
        world.start(14);
        world.change_node(resumed, NodeChange::Resume).unwrap();
        assert_eq!(world.apply(evict).is_err(), resumed == 11);
        assert_eq!(world.membership(11) == Membership::Member, resumed == 11);
    }
}

#[test]
fn orders_for_a_node_and_for_one_of_its_disks_overtake_each_other() {
    for (evicted, resumed, is_overtaken) in [
        ("node-11/0", "node-11", true),
        ("node-11", "node-11/1", true),
        ("node-11/0", "node-11/1", false),
    ] {
        let mut world = World::new(3);
        world.start(NodeId(11).node().disk(1).member().0);
        let [evicted, resumed] =
            [evicted, resumed].map(|it| world.state.view.addressee(it).unwrap());
        let evict =
            Command::ChangeNode { order: order(), node: evicted, change: NodeChange::Evict };
        assert!(matches!(world.apply(evict.clone()), Err(ControlError::Blocked(_))));
        world.start(14);
        world.change_node(resumed.0, NodeChange::Resume).unwrap();
        assert_eq!(world.apply(evict).is_err(), is_overtaken);
        assert_eq!(world.membership(11) == Membership::Member, is_overtaken);
    }
}

#[test]
fn a_copy_of_an_order_that_has_left_the_table_is_refused_and_a_new_order_is_not() {
    let mut world = World::new(3);
    let pause = steer(keyed(&world), Steer::Pause);
    world.apply(pause.clone()).unwrap();
    world.apply(steer(keyed(&world), Steer::Resume)).unwrap();
    // These change nothing in the view, whose revision must still keep above the floor.
    for _ in 0..ORDERS_KEPT + 10 {
        let change = Administration::Note { action: "note".into(), detail: String::new() };
        let note = Command::Administer(Administer { order: keyed(&world), change });
        world.state.apply(world.now, note).unwrap();
    }
    let refusal = world.state.apply(world.now, pause).unwrap_err();
    assert!(refusal.to_string().contains("older than") && !is_paused(&world), "{refusal}");
}

#[test]
fn each_part_of_a_large_order_applies_once_and_keeps_its_tenants() {
    let mut world = World::new(3);
    [3, 2].into_iter().for_each(|id| create(&mut world, order(), id, &format!("t{id}")));
    let all = order();
    let parts = |world: &World| {
        world.state.keys.parts_of(
            &world.state.orders.all_tenants_meant(&world.state.view, &world.state.keys, &all),
            2,
        )
    };
    let rotate = |world: &mut World, part: u32| {
        let fresh = |id: &TenantId| {
            let version = world.state.view.tenants[id].active.next();
            (*id, Some(FreshKey { version, fingerprint: Fingerprint::default() }))
        };
        let tenants = parts(world)[part as usize].iter().map(fresh).collect();
        let order = Order { part, ..all.clone() };
        world.apply(Command::ChangeKeys { order, change: KeyOrder::Rotate, tenants }).unwrap();
    };
    rotate(&mut world, 0);
    assert!(
        world.state.orders.is_done(&all)
            && !world.state.orders.is_done(&Order { part: 1, ..all.clone() })
    );
    create(&mut world, order(), 1, "later");
    assert_eq!(parts(&world), [vec![TENANT, TenantId(3)], vec![TenantId(2)]]);
    [0, 1, 0, 1].into_iter().for_each(|part| rotate(&mut world, part));
    let active = world.state.view.tenants.values().map(|tenant| tenant.active.0);
    assert_eq!(Vec::from_iter(active), [1, 2, 2, 2]);
}

#[test]
fn a_repeated_creation_finds_its_tenant_though_an_earlier_one_had_the_name() {
    let mut world = World::new(3);
    world.delete_tenant(TENANT);
    world.prove();
    world.report_keys(&KEY_NODES);
    let serials = world.state.evidence.uncertified().iter().copied().collect();
    world.apply(Command::Certify { serials, heads: Vec::new() }).unwrap();
    create(&mut world, order(), 8, "acme");
    let (finds, names) = (keyed(&world), ["acme".into(), "new".into()]);
    create(&mut world, finds.clone(), 9, "new");
    world
        .state
        .orders
        .check_repeated_creation(&world.state.view, &world.state.keys, &finds, &names)
        .unwrap();
    world.delete_tenant(TenantId(8));
    world
        .state
        .orders
        .check_repeated_creation(&world.state.view, &world.state.keys, &finds, &names)
        .unwrap_err();
}

#[test]
fn an_order_that_is_repeated_across_the_rise_applies_once() {
    for has_key in [true, false] {
        let mut world = World::in_format(3, u32::MAX, FormatVersion::V4);
        let [pause, revoke, destroy] =
            [(); 3].map(|()| Order { key: keyed(&world).key.filter(|_| has_key), ..keyed(&world) });
        world.apply(steer(pause.clone(), Steer::Pause)).unwrap();
        world.change_keys(revoke.clone(), KeyOrder::Revoke(Vec::new())).unwrap();
        let (versions, when) = (Vec::new(), Destruction::Now);
        let refused = Command::Destroy { order: destroy, tenant: TENANT, versions, when };
        world.apply(refused.clone()).unwrap_err();
        rise(&mut world);
        world.apply(steer(keyed(&world), Steer::Resume)).unwrap();
        world.prove();
        world.apply(refused).unwrap_err();
        world.apply(steer(pause.clone(), Steer::Pause)).unwrap();
        world.change_keys(revoke, KeyOrder::Revoke(Vec::new())).unwrap();
        assert_eq!((is_paused(&world), world.key_states()), (false, vec![Revoked, Active]));
        let another = steer(Order { id: pause.id ^ 1, ..pause }, Steer::Pause);
        assert_eq!(world.apply(another).is_err(), has_key);
    }
}

/// The release before could not read a checkpoint with anything newer in it.
#[test]
fn a_cluster_of_format_4_stores_nothing_of_format_5() {
    let mut world = World::in_format(4, u32::MAX, FormatVersion::V4);
    // This release founds no cluster in format 4, so a real one has no such note.
    world.state.founded_in = FormatVersion::default();
    let backup = world.state.clone();
    world.apply(steer(keyed(&world), Steer::Pause)).unwrap();
    world.change_node(14, NodeChange::Drain).unwrap();
    world.kill(11);
    world.start(11);
    world.reprotect();
    for _ in 0..2 {
        let version = |version: FormatVersion| version.0.to_le_bytes().to_vec();
        assert_eq!(FormatVersion::V4.encode_whole(&world.state, version)[..2], [4, 0]);
        let last = keyfall_member::Memory::of(world.state.view.clone());
        world.lose_control(&backup);
        (11..15).for_each(|id| world.answer(id, last.clone()));
    }
}

#[test]
fn a_refusal_that_quotes_a_long_input_is_kept_only_in_part() {
    let mut world = World::new(3);
    let bytes = |world: &World| keyfall_control::state::Backup(world.state.clone()).encode().len();
    let (before, access_key) = (bytes(&world), "ä".repeat(25_000));
    let revoke = Command::RevokeAccessKey { order: order(), tenant: TENANT, access_key };
    for _repeat in 0..2 {
        assert!(world.apply(revoke.clone()).unwrap_err().to_string().contains("no access key"));
    }
    assert!(bytes(&world) < before + 2000);
}

#[test]
#[should_panic = "open bug: forgotten-order-applies-again"]
fn a_clients_repeat_does_not_apply_again_once_its_order_has_left_the_table() {
    let mut world = World::new(3);
    let first = keyed(&world);
    world.apply(steer(first.clone(), Steer::Pause)).unwrap();
    world.apply(steer(keyed(&world), Steer::Resume)).unwrap();
    for _ in 0..ORDERS_KEPT + 10 {
        let change = Administration::Note { action: "note".into(), detail: String::new() };
        let note = Command::Administer(Administer { order: keyed(&world), change });
        world.state.apply(world.now, note).unwrap();
    }
    let repeat = Order { taken_at: Some(world.state.view.revision), ..first };
    _ = world.state.apply(world.now, steer(repeat, Steer::Pause));
    assert!(!is_paused(&world), "open bug: forgotten-order-applies-again");
}
