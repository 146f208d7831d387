use std::time::Duration;

use keyfall_control::report::JobWatch;
use keyfall_control::state::{Command, EVENTS_KEPT, KeyOrder, Notice};
use keyfall_proto::operator::EventKind::{self, Blocked, Certified, Overdue, Revoked, Test};
use keyfall_proto::operator::{
    Administer, Administration, ReportDelivery, Webhook, WebhookChange, WebhookSecret,
};
use keyfall_types::{KeyVersion, Timestamp};

use crate::world::{KEY_NODES, World, order};

fn change(world: &mut World, change: WebhookChange) {
    let change = Administration::Webhook(change);
    world.apply(Command::Administer(Administer { order: order(), change })).unwrap();
}

fn with_webhook() -> World {
    let (mut world, url) = (World::new(3), "https://a.example/private".into());
    let secret = WebhookSecret { credential_version: KeyVersion::FIRST, salt: [0; 16] };
    change(&mut world, WebhookChange::Set(Webhook { url, ca_pem: None, secret, order: None }));
    world
}

fn waiting(world: &World) -> Vec<EventKind> {
    world.state.webhook.webhook_state().next.iter().map(|(_, event)| event.kind).collect()
}

/// Under a new leader.
fn watch(world: &mut World, seconds: u64) {
    let mut watch = JobWatch::default();
    for _ in 0..seconds {
        world.pass(Duration::from_secs(1));
        let notices = watch.look(&world.reporter(), world.now.since(Timestamp(0)));
        world.apply(Command::Notices(notices)).unwrap();
    }
}

#[test]
fn each_turn_of_a_job_is_announced_once_whoever_leads() {
    let mut world = with_webhook();
    world.reprotect();
    world.report_keys(&KEY_NODES);
    world.report_clean(&[11, 12]);
    watch(&mut world, 60);
    world.kill(13);
    watch(&mut world, 5);
    assert_eq!(waiting(&world), [Revoked]);
    watch(&mut world, 60);
    world.pass(world.state.view.settings.job_deadline);
    (0..2).for_each(|_| watch(&mut world, 60));
    assert_eq!(waiting(&world), [Revoked, Blocked, Overdue]);

    world.start(13);
    watch(&mut world, 60);
    world.kill(13);
    watch(&mut world, 60);
    world.start(13);
    world.prove();
    for _ in 0..2 {
        world.apply(Command::Certify { serials: vec![1], heads: Vec::new() }).unwrap();
    }
    assert_eq!(waiting(&world), [Revoked, Blocked, Overdue, Blocked, Certified]);
}

#[test]
fn events_wait_through_a_failure_and_a_restore_until_they_are_accepted() {
    let mut world = with_webhook();
    assert_eq!(world.state.audit.unrecorded().back().unwrap().detail, "a.example");
    (0..3).for_each(|_| change(&mut world, WebhookChange::Test));
    let report = |world: &mut World, accepted, failure: Option<&str>| {
        let report = ReportDelivery { accepted, failure: failure.map(String::from) };
        world.apply(Command::Notices(vec![Notice::Delivery(report)])).unwrap();
        (waiting(world), world.state.webhook.failing_webhook().is_some())
    };
    assert_eq!(report(&mut world, Some(0), Some("refused")), (vec![Test; 2], true));
    let backup = world.state.clone();
    world.restore(&backup);
    assert_eq!(world.state.webhook.webhook_state(), backup.webhook.webhook_state());
    assert_eq!(report(&mut world, Some(0), None), (vec![Test; 2], false));
    assert_eq!(report(&mut world, Some(2), None), (vec![], false));
}

#[test]
fn a_full_queue_drops_its_oldest_and_a_removed_webhook_has_none() {
    let mut world = with_webhook();
    (0..EVENTS_KEPT + 2).for_each(|_| change(&mut world, WebhookChange::Test));
    let full = world.state.webhook.webhook_state();
    assert_eq!((full.waiting, full.dropped, full.next[0].0), (EVENTS_KEPT as u64, 2, 2));
    change(&mut world, WebhookChange::Remove);
    world.reprotect();
    world.report_clean(&[11]);
    assert_eq!(waiting(&world), []);
}

#[test]
fn a_blocked_job_is_announced_again_once_it_answers_a_leak_and_to_a_new_webhook() {
    let mut world = with_webhook();
    crate::routine_jobs::rekey(&mut world);
    world.report_keys(&KEY_NODES);
    world.kill(13);
    (0..2).for_each(|_| watch(&mut world, 60));
    assert_eq!(waiting(&world), [Blocked]);
    world.change_keys(order(), KeyOrder::Reprotect { again: true }).unwrap();
    world.report_keys(&KEY_NODES);
    watch(&mut world, 60);
    assert_eq!(waiting(&world).iter().filter(|kind| **kind == Blocked).count(), 2);

    let webhook = world.state.webhook.webhook_state().webhook.unwrap();
    change(&mut world, WebhookChange::Remove);
    world.pass(world.state.view.settings.job_deadline);
    watch(&mut world, 60);
    change(&mut world, WebhookChange::Set(webhook));
    watch(&mut world, 60);
    assert_eq!(waiting(&world), [Overdue, Blocked]);
}
