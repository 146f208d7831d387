//! A suspension and a cap on retention outlast a restore.

use std::time::Duration;

use keyfall_control::state::Command;
use keyfall_member::Memory;
use keyfall_proto::operator::TenantChange;

use crate::world::{TENANT, World, order};

#[test]
fn a_suspension_and_a_cap_are_fenced_and_outlast_a_restore_from_an_earlier_backup() {
    let mut world = World::new(3);
    let (backup, most) = (world.state.clone(), Some(Duration::from_hours(1)));
    for change in [TenantChange::Suspend, TenantChange::MaxRetention(most)] {
        world.apply(Command::ChangeTenants((order(), vec![TENANT], change))).unwrap();
        assert_eq!(world.state.fence_revision, world.state.view.revision);
    }
    let last = world.state.view.clone();
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    let view = &world.state.view;
    assert!(view.known_access_key("KEY").is_some() && view.usable_access_key("KEY").is_none());
    assert_eq!(view.tenants[&TENANT].max_retention, most);
}

/// Nothing can resume it, so no report may advise that.
#[test]
fn a_deleted_tenant_is_not_shown_as_suspended() {
    let mut world = World::new(3);
    world.apply(Command::ChangeTenants((order(), vec![TENANT], TenantChange::Suspend))).unwrap();
    assert!(world.reporter().tenant_status(TENANT).suspended);
    world.delete_tenant(TENANT);
    assert!(!world.reporter().tenant_status(TENANT).suspended);
}
