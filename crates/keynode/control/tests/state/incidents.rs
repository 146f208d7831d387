//! The steps of an incident come in the safe order, and outlast a restore.

use std::time::Duration;

use keyfall_control::report;
use keyfall_control::state::{CLUSTER_ACTOR, Command, KeyCommand, KeyOrder, Outcome, RaiseFormat};
use keyfall_member::Memory;
use keyfall_proto::control::{ControlError, NodeLoad, TrustedCas};
use keyfall_proto::lease::Register;
use keyfall_proto::operator::{
    Administer, Administration, BackupStep, Incident, NodeChange, Order, RecordBackup, StepState,
    StepWaiver, Tenants, Webhook, WebhookChange, WebhookSecret,
};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::KeyState::{Active, Destroyed, Revoked};
use keyfall_proto::view::{Stolen, Theft, TheftStep};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, NodeId, Timestamp};

use crate::disks::outstanding_after_a_job;
use crate::routine_jobs::{finish, is_due, rekey, set_standing_order};
use crate::successors::rotate;
use crate::world::{KEY_NODES, TENANT, World, order};

fn administer(world: &mut World, change: Administration) {
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

fn theft(world: &World) -> Theft {
    Theft::clone(&world.state.view.thefts[&1])
}

/// Claims that every step is done, as a leader with an old state might. Returns those that stay open.
fn try_to_finish(world: &mut World) -> Vec<TheftStep> {
    for step in theft(world).steps() {
        world.apply(Command::FinishStep((1, *step))).unwrap();
    }
    while let Some(name) =
        world.state.keys.due_cluster_key(&world.state.view, &world.state.recovery)
    {
        world
            .apply(Command::Keys(KeyCommand::AddClusterKey(name, Fingerprint::default())))
            .unwrap();
    }
    theft(world).open_steps().collect()
}

fn with_stolen_key_node() -> World {
    let mut world = World::new(3);
    world.report_keys(&KEY_NODES);
    administer(&mut world, Administration::OpenIncident(Stolen::KeyNode(NodeId(KEY_NODES[2]))));
    world
}

fn shut_out(world: &mut World) {
    world.report_keys(&KEY_NODES);
    world.change_node(KEY_NODES[2], NodeChange::Evict).unwrap();
}

#[test]
fn whatever_is_made_before_the_node_is_shut_out_counts_as_stolen() {
    let mut world = with_stolen_key_node();
    assert_eq!(try_to_finish(&mut world), theft(&world).steps());
    assert_eq!(world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)), []);
    assert!(matches!(rotate(&mut world, Duration::ZERO), Err(ControlError::Blocked(_))));
    world.reprotect();
    world.add_access_key(TENANT, "EARLY").unwrap();
    shut_out(&mut world);
    try_to_finish(&mut world);
    assert_eq!(world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)), [TENANT]);
    assert_eq!(
        world.state.access.access_keys_at_risk(&world.state.view, &world.state.clock, world.now)
            [&TENANT],
        ["EARLY", "KEY"]
    );
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    assert_eq!(world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)), []);
    rotate(&mut world, Duration::ZERO).unwrap();
    let open = try_to_finish(&mut world);
    assert_eq!(open, [TheftStep::TenantKeys, TheftStep::Ca, TheftStep::SealingKeys]);
    assert!(!theft(&world).is_waived(TheftStep::AccessKeys));
}

#[test]
fn a_routine_job_is_no_answer_and_kept_access_keys_are_no_done_step() {
    let mut world = with_stolen_key_node();
    shut_out(&mut world);
    try_to_finish(&mut world);
    world.change_keys(order(), KeyOrder::Rekey(())).unwrap();
    assert_eq!(world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)), [TENANT]);
    administer(&mut world, Administration::WaiveAccessKeys((Tenants::All, "A drill".into())));
    try_to_finish(&mut world);
    assert!(theft(&world).is_waived(TheftStep::AccessKeys));
}

#[test]
fn a_routine_job_destroys_no_stolen_key_before_the_incidents_job_has_joined_it() {
    for waived in [&[][..], &[TheftStep::TenantKeys]] {
        let mut world = World::new(3);
        rekey(&mut world);
        administer(&mut world, Administration::OpenIncident(Stolen::Backup("lost".into())));
        waive(&mut world, waived);
        let revision = world.state.view.revision;
        world.apply(Command::Fenced { tenants: vec![TENANT], revision }).unwrap();
        world.prove();
        assert_eq!(world.key_states(), [Revoked, Active]);
        assert_eq!(world.reporter().destruction_blockers(TENANT)[0].kind, "incident-open");

        try_to_finish(&mut world);
        world.apply(Command::Advance(vec![TENANT])).unwrap();
        assert_eq!(world.key_states(), [Revoked, Active], "the leader has yet to begin the job");
        let due = world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world));
        assert_eq!(due, [TENANT]);
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        assert!(world.state.view.exposure_to_note(TENANT).unwrap().includes(KeyVersion::FIRST));
        assert!(!finish(&mut world).routine);
        assert_eq!(world.key_states(), [Destroyed, Destroyed, Active]);
        rekey(&mut world);
        assert!(finish(&mut world).routine, "the thief never had version 3");
    }
}

#[test]
fn no_routine_job_begins_while_a_thief_would_get_its_key() {
    let mut world = with_stolen_key_node();
    set_standing_order(&mut world, Duration::from_secs(1));
    world.pass(Duration::from_secs(1));
    assert!(!is_due(&world));
    let refusal = world.change_keys(order(), KeyOrder::Rekey(()));
    assert!(matches!(refusal, Err(ControlError::Blocked(_))) && world.state.jobs.is_empty());
    shut_out(&mut world);
    try_to_finish(&mut world);
    assert!(is_due(&world));
}

#[test]
fn the_theft_of_a_storage_node_holds_up_no_routine_job() {
    let mut world = World::new(3);
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
    rekey(&mut world);
    assert!(finish(&mut world).routine);
}

#[test]
fn the_ca_is_replaced_only_by_a_later_one_that_every_member_trusts_alone() {
    let mut world = with_stolen_key_node();
    shut_out(&mut world);
    try_to_finish(&mut world);
    let is_done = |world: &World, left_out: u32| {
        let mut reporter = world.reporter();
        for id in world.state.view.nodes.keys().filter(|id| id.0 != left_out) {
            let cas = Some(TrustedCas { bundle: "new".into(), count: 1 });
            reporter.loads.insert(*id, NodeLoad { trusted_cas: cas, ..NodeLoad::default() }.into());
        }
        reporter.is_step_done(&theft(world), TheftStep::Ca)
    };
    for step in ["drop-old-ca", "new-ca", "renew", "drop-old-ca"] {
        assert!(!is_done(&world, 0));
        administer(&mut world, Administration::PkiStep((step.into(), "new".into())));
    }
    assert!(is_done(&world, KEY_NODES[2]) && !is_done(&world, 11));
}

#[test]
fn a_ca_from_before_the_node_was_shut_out_does_not_count() {
    let mut world = with_stolen_key_node();
    let pki = |world: &mut World, steps: &[&str]| {
        for step in steps {
            administer(world, Administration::PkiStep(((*step).into(), "new".into())));
        }
        try_to_finish(world).contains(&TheftStep::Ca)
    };
    // The node is still a member, so the renewal gives it an identity from the new CA.
    pki(&mut world, &["new-ca", "renew"]);
    shut_out(&mut world);
    try_to_finish(&mut world);
    assert!(pki(&mut world, &["drop-old-ca"]));
    assert!(!pki(&mut world, &["new-ca", "renew", "drop-old-ca"]));
}

#[test]
fn no_key_is_replaced_while_a_voter_keeps_a_backup_under_a_stolen_key() {
    let mut world = World::new(3);
    let record = |world: &mut World, place: &str, step| {
        let record =
            RecordBackup { order: Order::by("key:key-1"), place: place.into(), step, key: None };
        world.apply(Command::Keys(KeyCommand::Backup(record)))
    };
    record(&mut world, "key-1:/old", BackupStep::Begin).unwrap();
    record(&mut world, "key-2:/old", BackupStep::Begin).unwrap();
    administer(&mut world, Administration::OpenIncident(Stolen::Backup("key-1:/old".into())));
    assert!(record(&mut world, "key-1:/old", BackupStep::Begin).is_err());
    record(&mut world, "key-1:/new", BackupStep::Begin).unwrap();
    assert_eq!(try_to_finish(&mut world), theft(&world).steps());
    record(&mut world, "key-1:/old", BackupStep::Forget).unwrap();
    record(&mut world, "key-2:/old", BackupStep::Forget).unwrap();
    assert!(record(&mut world, "key-2:/old", BackupStep::Begin).is_err(), "it is still configured");
    try_to_finish(&mut world);
    assert_eq!(world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)), [TENANT]);
}

#[test]
fn an_incident_outlasts_a_restore_from_before_or_during_it() {
    for is_in_backup in [false, true] {
        let mut world = World::new(3);
        let before = world.state.clone();
        administer(&mut world, Administration::OpenIncident(Stolen::Backup("lost".into())));
        let during = world.state.clone();
        try_to_finish(&mut world);
        let waiver =
            StepWaiver { incident: 1, steps: vec![TheftStep::SealingKeys], reason: "Told".into() };
        administer(&mut world, Administration::WaiveSteps(waiver));
        let last = world.state.view.clone();
        world.lose_control(if is_in_backup { &during } else { &before });
        (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        assert_eq!(world.state.view.thefts, last.thefts);
        assert_eq!(
            world.state.keys.tenants_to_reprotect(&world.state.view, &theft(&world)),
            [TENANT]
        );
        assert!(
            world.reporter().cluster_status().problems.iter().any(|it| it.kind == "incident-open")
        );
    }
}

fn set_webhook(world: &mut World) {
    let credential_version = world.state.view.credential_version();
    let (url, secret) =
        ("https://a.example".into(), WebhookSecret { credential_version, salt: [0; 16] });
    let webhook = Webhook { url, ca_pem: None, secret, order: None };
    administer(world, Administration::Webhook(WebhookChange::Set(webhook)));
}

fn waive(world: &mut World, steps: &[TheftStep]) {
    let waiver = StepWaiver { incident: 1, steps: steps.into(), reason: "Told".into() };
    administer(world, Administration::WaiveSteps(waiver));
}

/// The steps that `status` names as open. `incident show` must agree.
fn steps_in_status(world: &World) -> String {
    let reporter = world.reporter();
    let mut problems = reporter.cluster_status().problems.into_iter();
    let advice = problems.find(|it| it.kind == "incident-open").map(|it| it.advice);
    let named = advice.as_ref().map_or("", |it| it.split_once("waived: ").unwrap().1);
    let named = named.split('.').next().unwrap().to_owned();
    let incident = reporter.incidents().remove(0);
    let open = incident.steps.iter().filter(|it| it.ended_at.is_none());
    assert_eq!(Vec::from_iter(open.map(|it| it.name.to_string())).join(", "), named);
    assert_eq!(incident.closed, named.is_empty());
    named
}

#[test]
fn a_restore_that_brings_back_stolen_secrets_reopens_the_incident() {
    let mut world = World::new(3);
    set_webhook(&mut world);
    let backup = world.state.clone();
    administer(&mut world, Administration::OpenIncident(Stolen::Backup("lost".into())));
    try_to_finish(&mut world);
    world.reprotect();
    let revision = world.state.view.revision;
    world.apply(Command::Fenced { tenants: vec![TENANT], revision }).unwrap();
    world.prove();
    world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    set_webhook(&mut world);
    waive(&mut world, &[TheftStep::AccessKeys, TheftStep::SealingKeys]);
    assert_eq!(try_to_finish(&mut world), []);
    assert_eq!(steps_in_status(&world), "");
    let (later, last) = (world.state.clone(), world.state.view.clone());
    for (backup, expected) in [(later, ""), (backup, "tenant-keys, webhook")] {
        world.lose_control(&backup);
        (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        assert_eq!(steps_in_status(&world), expected);
    }
    assert_eq!(world.reporter().incidents()[0].steps[1].state, StepState::Waiting);
    try_to_finish(&mut world);
    set_webhook(&mut world);
    assert_eq!(steps_in_status(&world), "tenant-keys");
    waive(&mut world, &[TheftStep::TenantKeys]);
    assert_eq!(steps_in_status(&world), "");
    assert!(theft(&world).is_waived(TheftStep::TenantKeys));
}

fn set_token(world: &mut World, name: &str, digit: Option<&str>) {
    let token_hash = digit.map(|it| it.repeat(64));
    administer(world, Administration::SetAdmin { name: name.into(), token_hash });
}

fn with_stolen_token() -> World {
    let mut world = with_stolen_key_node();
    set_token(&mut world, "old", Some("1"));
    shut_out(&mut world);
    try_to_finish(&mut world);
    set_token(&mut world, "new", Some("2"));
    world
}

#[test]
fn a_token_that_a_stolen_one_may_have_added_keeps_the_step_open() {
    let mut world = with_stolen_token();
    set_token(&mut world, "thief", Some("3"));
    set_token(&mut world, "old", None);
    assert!(try_to_finish(&mut world).contains(&TheftStep::AdminTokens));
    assert!(world.reporter().incidents()[0].steps[2].advice.contains("new, thief"));
    set_token(&mut world, "thief", None);
    assert!(!try_to_finish(&mut world).contains(&TheftStep::AdminTokens));
}

#[test]
fn secrets_that_a_stolen_token_could_show_are_replaced_again() {
    let mut world = with_stolen_token();
    rotate(&mut world, Duration::ZERO).unwrap();
    assert!(!try_to_finish(&mut world).contains(&TheftStep::AccessKeys));
    let earlier = theft(&world);
    set_token(&mut world, "old", None);
    assert!(try_to_finish(&mut world).contains(&TheftStep::AccessKeys));
    for (mut mine, theirs) in [(theft(&world), earlier.clone()), (earlier, theft(&world))] {
        assert!(mine.merge(&theirs) && mine.awaits(TheftStep::AccessKeys));
    }
    rotate(&mut world, Duration::ZERO).unwrap();
    assert!(!try_to_finish(&mut world).contains(&TheftStep::AccessKeys));
    assert!(!theft(&world).is_waived(TheftStep::AccessKeys));
}

#[test]
fn a_stolen_backup_under_an_unknown_name_may_be_any_known_one() {
    for (stolen, other_is_refused) in [("key-1:/a", false), ("./a/", true)] {
        let mut world = World::new(3);
        let begin = |world: &mut World, place: &str| {
            let (place, step) = (place.into(), BackupStep::Begin);
            let record = RecordBackup { order: order(), place, step, key: None };
            world.apply(Command::Keys(KeyCommand::Backup(record))).is_ok()
        };
        assert!(begin(&mut world, "key-1:/a") && begin(&mut world, "key-1:/b"));
        administer(&mut world, Administration::OpenIncident(Stolen::Backup(stolen.into())));
        assert!(!begin(&mut world, "key-1:/a") && begin(&mut world, "key-1:/new"));
        assert_eq!(!begin(&mut world, "key-1:/b"), other_is_refused);
    }
}

/// Evicts the node, which then says that it has erased its disk.
fn evict_and_erase(world: &mut World, id: u32) {
    world.report_keys(&KEY_NODES);
    world.change_node(id, NodeChange::Evict).unwrap();
    world.finish_departures();
    assert!(world.state.view.is_evicted(NodeId(id)));
    let incarnation = world.start(id).disk.incarnation;
    world.apply(Command::DiskErased(NodeId(id), incarnation)).unwrap();
}

#[test]
fn a_certificate_takes_no_stolen_nodes_word_that_it_has_erased_its_disk() {
    for is_stolen in [false, true] {
        let mut world = World::new(5);
        if is_stolen {
            administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
        }
        evict_and_erase(&mut world, 11);
        assert_eq!(
            outstanding_after_a_job(&mut world),
            Vec::from_iter(is_stolen.then_some("node-11"))
        );
        assert!(outstanding_after_a_job(&mut world).is_empty(), "it never had the next key");
    }
}

#[test]
fn a_certificate_takes_no_stolen_key_nodes_word_that_it_has_erased_a_key() {
    assert_eq!(outstanding_after_a_job(&mut with_stolen_key_node()), ["node-3"], "as a member");
    let mut world = with_stolen_key_node();
    shut_out(&mut world);
    world.finish_departures();
    let (id, view) = (NodeId(KEY_NODES[2]), &world.state.view);
    assert!(view.is_former_key_node(id));
    world.apply(Command::DiskErased(id, view.nodes[&id].incarnation)).unwrap();
    // It never had the key that the second job destroys.
    for (serial, named) in [(1, &["node-3"][..]), (2, &[])] {
        world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        world.report_keys(&[1, 2]);
        world.report_clean(&[11, 12, 13]);
        world.pass_surveys();
        world.report_keys(&[1, 2]);
        world.apply(Command::Certify { serials: vec![serial], heads: Vec::new() }).unwrap();
        let outstanding = report::certificate(&world.state, serial).unwrap().disks_outstanding;
        assert_eq!(Vec::from_iter(outstanding.iter().map(|disk| &*disk.node)), named);
    }
}

#[test]
fn status_does_not_advise_taking_back_a_stolen_node() {
    for is_stolen in [false, true] {
        let mut world = World::new(5);
        if is_stolen {
            administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
        }
        let copy = world.disks[&11];
        evict_and_erase(&mut world, 11);
        let start = world.state.view.nodes[&NodeId(11)].start;
        world.apply(Command::CatalogsErased((NodeId(11), start))).unwrap();
        world.disks.insert(11, copy);
        world.start(11);
        let problems = world.reporter().cluster_status().problems;
        assert_eq!(problems.iter().any(|it| it.kind == "sealing-key-withheld"), !is_stolen);
    }
}

#[test]
fn a_stolen_voter_that_joins_a_restored_control_gets_a_new_incident() {
    let mut world = World::new(3);
    let (backup, stolen) = (world.state.clone(), Stolen::KeyNode(NodeId(KEY_NODES[2])));
    administer(&mut world, Administration::OpenIncident(stolen.clone()));
    shut_out(&mut world);
    try_to_finish(&mut world);
    world.reprotect();
    let earlier = world.state.view.clone();
    world.add_access_key(TENANT, "LATER").unwrap();
    let last = world.state.view.clone();
    for (voters, incidents) in [(&KEY_NODES[..2], 1), (&KEY_NODES, 2)] {
        world.restore_voters(&backup, Timestamp(1 << 40), voters);
        world.answer(11, Memory::of(earlier.clone()));
        (12..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        assert_eq!(world.state.view.thefts.len(), incidents);
    }
    let again = &world.state.view.thefts[&2];
    assert!(*again.stolen() == stolen && !again.is_contained());
}

#[test]
fn an_evicted_voter_that_joins_a_restored_control_is_named_until_an_operator_decides() {
    let node = NodeId(KEY_NODES[2]);
    let is_named = |world: &World| {
        let problems = world.reporter().cluster_status().problems;
        problems.iter().any(|it| it.kind == "evicted-node-rejoined")
    };
    for (voters, is_stolen) in [(&KEY_NODES[..2], false), (&KEY_NODES, false), (&KEY_NODES, true)] {
        let mut world = World::new(3);
        let backup = world.state.clone();
        world.change_node(node.0, NodeChange::Evict).unwrap();
        let last = world.state.view.clone();
        world.restore_voters(&backup, Timestamp(1 << 40), voters);
        (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
        world.report_keys(voters);
        let (order, change) = (Order::by(CLUSTER_ACTOR), NodeChange::Evict);
        world.apply(Command::ChangeNode { order, node, change }).unwrap();
        assert!(world.state.view.is_evicted(node));
        assert_eq!(is_named(&world), voters.contains(&node.0));
        match is_stolen {
            true => administer(&mut world, Administration::OpenIncident(Stolen::KeyNode(node))),
            false => world.change_node(node.0, change).map(drop).unwrap(),
        }
        assert!(!is_named(&world));
    }
}

#[test]
fn a_report_after_a_waived_first_step_is_a_new_theft() {
    for (waived, incidents) in [(TheftStep::Ca, 1), (TheftStep::ShutOut, 2)] {
        let mut world = with_stolen_key_node();
        waive(&mut world, &[waived]);
        for _ in 0..2 {
            let stolen = theft(&world).stolen().clone();
            administer(&mut world, Administration::OpenIncident(stolen));
        }
        assert_eq!(world.state.view.thefts.len(), incidents);
    }
}

#[test]
fn the_step_for_access_keys_opens_again_unless_an_admin_waived_it() {
    let keep_keys = Administration::WaiveAccessKeys((Tenants::All, "Unused".into()));
    let waiver =
        StepWaiver { incident: 1, steps: vec![TheftStep::AccessKeys], reason: "No".into() };
    for (order, opens) in [(keep_keys, true), (Administration::WaiveSteps(waiver), false)] {
        let mut world = with_stolen_token();
        administer(&mut world, order);
        assert!(!try_to_finish(&mut world).contains(&TheftStep::AccessKeys));
        set_token(&mut world, "old", None);
        assert_eq!(try_to_finish(&mut world).contains(&TheftStep::AccessKeys), opens);
    }
}

#[test]
fn the_rise_to_format_8_brings_back_a_waived_theft_and_reopens_no_incident() {
    for is_closed in [false, true] {
        let mut world = World::in_format(3, u32::MAX, FormatVersion::V7);
        administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
        let steps = theft(&world).steps();
        waive(&mut world, if is_closed { steps } else { &[TheftStep::ShutOut] });
        assert!(!world.state.view.is_with_thief(NodeId(11)));
        let readers = world.state.view.nodes.iter().map(|(id, it)| (*id, it.start)).collect();
        world.apply(Command::RaiseFormat(RaiseFormat { to: FormatVersion::V8, readers })).unwrap();
        assert!(world.state.view.is_with_thief(NodeId(11)));
        assert_eq!(theft(&world).awaits(TheftStep::DataKeys), !is_closed);
        assert_eq!(theft(&world).is_open(), !is_closed);
    }
}

#[test]
fn a_withdrawn_join_token_makes_no_host_a_member() {
    use keyfall_proto::view::NodeKind::{KeyLearner, KeyVoter, Storage};
    for kind in [KeyVoter, KeyLearner, Storage] {
        let (mut world, id) = (World::new(3), NodeId(50));
        let request = Register { kind, ..world.registration(id.0) };
        let Register { name, address, zone, .. } = request.clone();
        let node = Founder { id, name, kind, address, zone };
        administer(&mut world, Administration::WithdrawNode(node));
        assert!(world.change_node(id.0, NodeChange::Resume).is_err(), "{kind:?} is let back");
        assert_eq!(world.state.view.is_locked_out(id), kind == Storage);
        if let Ok(Outcome::Registered(answer)) = world.apply(Command::Register(id, request)) {
            assert_eq!(kind, Storage, "only a storage node starts while it is evicted");
            world.apply(Command::DiskErased(id, answer.disk.incarnation)).unwrap();
        }
        assert!(world.state.view.is_evicted(id));
        assert!(outstanding_after_a_job(&mut world).is_empty());
    }
}

#[test]
fn a_join_token_stays_withdrawn_through_a_restore_and_can_be_withdrawn_after_one() {
    let withdraw = |world: &mut World, id| {
        let Register { name, kind, address, zone, .. } = world.registration(id);
        let node = Founder { id: NodeId(id), name, kind, address, zone };
        administer(world, Administration::WithdrawNode(node));
    };
    let mut world = World::new(3);
    let backup = world.state.clone();
    withdraw(&mut world, 50);
    let last = world.state.view.clone();
    world.lose_control(&backup);
    (11..14).for_each(|id| world.answer(id, Memory::of(last.clone())));
    (11..14).for_each(|id| _ = world.start(id));
    withdraw(&mut world, 51);
    for id in [51, 50] {
        _ = world.change_node(id, NodeChange::Resume);
        assert!(world.state.view.is_locked_out(NodeId(id)), "node {id}");
    }
}

#[test]
fn a_further_report_dates_the_theft_earlier_until_its_jobs_begin() {
    let mut world = with_stolen_key_node();
    let report = |world: &mut World, time| {
        let (reason, leaked_at) = (Some(format!("since {time}")), Some(Timestamp(time)));
        let incident = Some(Incident { reason, leaked_at, ..Incident::default() }.into());
        let change = Administration::OpenIncident(theft(world).stolen().clone());
        world
            .apply(Command::Administer(Administer { order: Order { incident, ..order() }, change }))
            .unwrap();
        assert!(
            world
                .state
                .audit
                .unrecorded()
                .last()
                .unwrap()
                .detail
                .contains(&format!("since {time}"))
        );
        world.reporter().incidents().remove(0).leaked_at.unwrap().0
    };
    let mut first = theft(&world);
    assert_eq!([20, 30, 10].map(|time| report(&mut world, time)), [20, 20, 10]);
    assert!(first.merge(&theft(&world)) && first.cause() == theft(&world).cause());
    shut_out(&mut world);
    try_to_finish(&mut world);
    assert_eq!(report(&mut world, 5), 10);
}

#[test]
fn a_stolen_storage_node_is_locked_out_unless_an_operator_needs_it() {
    let mut world = World::new(5);
    let is_locked_out = |world: &World| world.state.view.is_locked_out(NodeId(11));
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
    assert!(is_locked_out(&world) && !world.state.view.is_locked_out(NodeId(12)));
    waive(&mut world, &[TheftStep::ShutOut]);
    assert!(!is_locked_out(&world));
    for (change, locks) in [(NodeChange::Evict, true), (NodeChange::EvictSharingNames, false)] {
        world.change_node(11, change).unwrap();
        assert_eq!(is_locked_out(&world), locks);
    }
    world.finish_departures();
    assert!(is_locked_out(&world));
    world.change_node(11, NodeChange::Resume).unwrap();
    assert!(!is_locked_out(&world));
}

#[test]
fn only_names_that_are_shared_after_the_report_lift_the_lock_out() {
    let (mut world, id) = (World::new(5), NodeId(11));
    for is_repeat in [false, true] {
        world.change_node(11, NodeChange::EvictSharingNames).unwrap();
        administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(id)));
        let view = &world.state.view;
        assert_eq!([view.is_locked_out(id), view.is_denied_names(id)], [!is_repeat; 2]);
    }
}

#[test]
fn a_waiver_frees_a_stolen_node_while_any_of_its_disks_stays() {
    use keyfall_proto::view::Membership::{Evicted, Member};
    let mut world = World::new(3);
    let disks = [NodeId(11), NodeId(11).node().disk(1).member()];
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(disks[0])));
    waive(&mut world, &[TheftStep::ShutOut]);
    let mut view = world.state.view.clone();
    view.nodes.insert(disks[1], view.nodes[&disks[0]].clone());
    for states in [[Evicted, Member], [Member, Evicted], [Evicted, Evicted]] {
        disks.iter().zip(states).for_each(|(id, state)| view.nodes[id].membership = state);
        assert_eq!(disks.map(|id| view.is_locked_out(id)), [states == [Evicted; 2]; 2]);
    }
}

#[test]
fn a_range_that_needs_a_locked_out_node_says_what_lets_it_start() {
    let advice = |world: &World| {
        let mut problems = world.reporter().cluster_status().problems.into_iter();
        problems.find(|it| it.kind == "no-quorum").unwrap().advice
    };
    let mut world = World::new(3);
    [11, 12].into_iter().for_each(|id| world.kill(id));
    administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(11))));
    assert!(advice(&world).contains("incident waive shut-out"), "{}", advice(&world));
    waive(&mut world, &[TheftStep::ShutOut]);
    assert!(!advice(&world).contains("locked out"));
}

#[test]
fn a_routine_job_has_a_list_if_a_stolen_storage_node_had_its_copies() {
    let has_list = |world: &World| {
        let state = &world.state;
        state.evidence.list_of_job(&state.view, &state.keys, TENANT, None).is_ok()
    };
    let due =
        |world: &World| world.state.keys.tenants_to_reprotect(&world.state.view, &theft(world));
    for begins_first in [false, true] {
        let mut world = World::new(4);
        world.report_keys(&KEY_NODES);
        if begins_first {
            rekey(&mut world);
        }
        world.kill(14);
        administer(&mut world, Administration::OpenIncident(Stolen::StorageNode(NodeId(14))));
        world.change_node(14, NodeChange::Evict).unwrap();
        world.finish_departures();
        try_to_finish(&mut world);
        if begins_first {
            assert_eq!(due(&world), [TENANT], "its job would end with no list");
            world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
        } else {
            rekey(&mut world);
        }
        assert!(has_list(&world) && due(&world).is_empty());
        assert_eq!(finish(&mut world).routine, !begins_first);
        rekey(&mut world);
        assert!(!has_list(&world), "the thief has no copy under the later key");
    }
}
