//! The survey on which a node gives up a segment that it cannot read.

use keyfall_control::state::Command;
use keyfall_proto::control::IsAllRewritten;
use keyfall_proto::view::KeyState::{Active, Destroyed, Revoked};
use keyfall_types::KeyVersion;

use crate::world::{KEY_NODES, TENANT, World};

fn question(world: &World) -> IsAllRewritten {
    let (versions, after) = ([KeyVersion::FIRST].into(), world.state.view.revision);
    IsAllRewritten { tenant: TENANT, versions, after }
}

fn ask(world: &mut World, asked: &IsAllRewritten) -> bool {
    world.apply(Command::SurveyEarly((TENANT, asked.after))).unwrap();
    world.state.is_all_rewritten(asked)
}

fn fence(world: &mut World) {
    let revision = world.state.view.revision;
    world.apply(Command::Fenced { tenants: vec![TENANT], revision }).unwrap();
}

/// Node 13 has yet to report, and has its answer.
fn answered() -> (World, IsAllRewritten) {
    let mut world = World::new(3);
    world.reprotect();
    let asked = question(&world);
    fence(&mut world);
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11, 12]);
    assert!(!ask(&mut world, &asked));
    assert!(!world.state.view.surveys[&world.survey()].accepts_revoked);
    world.pass_surveys();
    assert!(ask(&mut world, &asked));
    (world, asked)
}

#[test]
fn rule_4_an_early_survey_stands_in_for_neither_proof() {
    let (mut world, _) = answered();
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.report_clean(&[13]);
    assert_eq!(world.key_states(), [Revoked, Active]);
    world.pass_surveys();
    assert_eq!(world.key_states(), [Destroyed, Active]);
    assert!(world.state.surveys.is_empty());
}

#[test]
fn an_early_survey_says_nothing_of_a_later_start_or_an_unrevoked_key() {
    let (mut world, asked) = answered();
    assert!(!ask(&mut world, &IsAllRewritten { versions: [KeyVersion(2)].into(), ..asked }));
    world.start(13);
    let later = question(&world);
    assert!(!world.state.is_all_rewritten(&later) && !ask(&mut world, &later));
    world.pass_surveys();
    assert!(ask(&mut world, &later));
}

#[test]
fn an_early_survey_lapses_with_a_lost_disk_or_a_further_revocation() {
    for event in [|world: &mut World| _ = world.wipe(11), World::revoke] {
        let (mut world, asked) = answered();
        event(&mut world);
        assert!(!ask(&mut world, &asked));
    }
}
