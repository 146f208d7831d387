//! What a token may order, whatever the key node that took the order believed.

use std::time::Duration;

use keyfall_control::report::Reporter;
use keyfall_control::state::{Command, KeyOrder, Outcome};
use keyfall_proto::catalog::{ObjectName, Span};
use keyfall_proto::control::{ControlError, ControlResult, LackingChunk, SurveyFinding};
use keyfall_proto::grant::{Grant, Role};
use keyfall_proto::operator::{Administer, Administration, Destruction, NodeChange, Order};
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::KeyState::{Active, Destroyed, Revoked};
use keyfall_types::{ChunkId, FormatVersion, TenantId, Timestamp};

use crate::world::*;

const AGAIN: KeyOrder = KeyOrder::Reprotect { again: true };
const REVOKE: KeyOrder = KeyOrder::Revoke(Vec::new());

fn order_with(grant: Grant) -> Order {
    Order { token_hash: Some(grant.entry("hash")), ..Order::by("dana") }
}

fn responder_of(tenant: TenantId) -> Order {
    order_with(Grant { role: Role::Responder, tenant: Some(tenant), expires_at: None })
}

/// The caller is an admin whose token expires.
fn set_token(world: &mut World, name: &str, hash: Option<&str>) -> ControlResult<Outcome> {
    let order = order_with(Grant { expires_at: Some(Timestamp(1 << 50)), ..Grant::default() });
    let change = Administration::SetAdmin { name: name.into(), token_hash: hash.map(Into::into) };
    world.apply(Command::Administer(Administer { order, change }))
}

#[test]
fn a_responder_destroys_no_version_that_an_admin_may_have_kept() {
    for case in ["revoked by an admin", "cancelled", "restored", "untouched"] {
        let mut world = World::new(3);
        let revoker = if case == "revoked by an admin" { order() } else { responder_of(TENANT) };
        world.change_keys(revoker, REVOKE).unwrap();
        match case {
            "cancelled" => _ = world.destroy(Destruction::Cancel).unwrap(),
            "restored" => {
                world.restore(&world.state.clone());
                (11..14).for_each(|id| _ = world.start(id));
            }
            _ => {}
        }
        world.change_keys(responder_of(TENANT), AGAIN).unwrap();
        world.prove();
        let first = if case == "untouched" { Destroyed } else { Revoked };
        assert_eq!(world.key_states(), [first, Destroyed, Active], "{case}");
    }
}

#[test]
fn a_responders_order_of_format_5_is_replayed_as_it_was_applied() {
    let mut world = World::in_format(3, u32::MAX, FormatVersion::V5);
    world.revoke();
    world.change_keys(responder_of(TENANT), AGAIN).unwrap();
    world.prove();
    assert_eq!(world.key_states(), [Destroyed, Destroyed, Active]);
}

#[test]
fn an_order_beyond_its_tokens_role_or_tenant_is_refused() {
    let mut world = World::new(3);
    let viewer = order_with(Grant { role: Role::Viewer, ..Grant::default() });
    for (order, change) in [
        (viewer, REVOKE),
        (responder_of(TenantId(8)), AGAIN),
        (responder_of(TENANT), KeyOrder::Rotate),
    ] {
        assert!(matches!(world.change_keys(order, change), Err(ControlError::Forbidden(_))));
    }
    let (order, access_key) = (responder_of(TenantId(8)), "KEY".into());
    let outcome = world.apply(Command::RevokeAccessKey { order, tenant: TENANT, access_key });
    assert!(matches!(outcome, Err(ControlError::Forbidden(_))));
    assert_eq!(world.key_states(), [Active]);
}

#[test]
fn a_deleted_tenants_responder_does_not_mean_its_namesake() {
    let mut world = World::new(3);
    world.delete_tenant(TENANT);
    world.prove();
    let serials = world.state.evidence.uncertified().iter().copied().collect();
    world.apply(Command::Certify { serials, heads: Vec::new() }).unwrap();
    crate::orders::create(&mut world, order(), 8, "acme");
    assert_eq!(world.state.tenant_meant(&order(), "acme"), Ok(TenantId(8)));
    assert_eq!(world.state.tenant_meant(&responder_of(TENANT), "acme"), Ok(TENANT));
}

#[test]
fn a_tenants_token_revokes_five_times_in_an_hour_and_may_repeat_the_fifth() {
    let mut world = World::new(3);
    let orders = [(); 5].map(|()| responder_of(TENANT));
    for order in orders.iter().chain(orders.last()) {
        world.pass(Duration::from_secs(1));
        world.change_keys(order.clone(), REVOKE).unwrap();
    }
    let sixth = world.change_keys(responder_of(TENANT), REVOKE);
    assert!(matches!(sixth, Err(ControlError::Forbidden(_))));
    assert_eq!(world.key_states().len(), 6);
    world.revoke();
    world.pass(Duration::from_hours(1));
    world.report_keys(&KEY_NODES);
    world.change_keys(responder_of(TENANT), REVOKE).unwrap();
}

#[test]
fn no_token_replaces_another_and_the_last_unlimited_one_stays() {
    let mut world = World::new(3);
    set_token(&mut world, "ann", Some("a")).unwrap();
    set_token(&mut world, "bob", Some("b")).unwrap();
    assert!(
        set_token(&mut world, "bob", Some("c")).unwrap_err().to_string().contains("has a token")
    );
    set_token(&mut world, "ann", None).unwrap();
    assert!(
        set_token(&mut world, "bob", None).unwrap_err().to_string().contains("add another first")
    );
    assert_eq!(world.state.view.admins["bob"].as_deref(), Some("b"));
}

#[test]
fn a_tenants_reader_gets_every_blocker_but_nothing_of_another_tenant() {
    let mut world = World::new(5);
    crate::orders::create(&mut world, order(), 8, "rival");
    world.revoke();
    world.change_node(15, NodeChange::Evict).unwrap();
    let check = |world: &World| {
        let [for_operator, for_tenant] = [None, Some(TENANT)]
            .map(|reader| Reporter { reader, ..world.reporter() }.tenant_status(TENANT).blockers);
        assert!(format!("{for_operator:?}").contains("rival"), "{for_operator:?}");
        assert!(!format!("{for_tenant:?}").contains("rival"), "{for_tenant:?}");
        assert_eq!(for_operator.len(), for_tenant.len());
    };
    // The first plan appoints deputies.
    (0..2).for_each(|_| _ = world.plan());
    let filler = world.state.view.groups.values().find_map(|group| group.moving).unwrap().to.0;
    world.stand(filler, Standing { fill_failure: Some("rival.seg".into()), ..Standing::default() });
    check(&world);
    let troubles = [(Work::Store, "rival.seg".into())].into();
    world.stand(filler, Standing { troubles, ..Standing::default() });
    check(&world);
    world.stand(filler, Standing::default());

    world.finish_group_moves();
    world.finish_range_moves();
    let object = ObjectName { tenant: TenantId(8), bucket: "rival".into(), key: "plans".into() };
    let lacking = vec![LackingChunk { object, chunk: ChunkId::default(), good_copies: 0 }];
    let found = SurveyFinding { lacking, ..finding(world.survey(), Span::everything()) };
    world.apply(Command::Findings(vec![found])).unwrap();
    check(&world);
}
