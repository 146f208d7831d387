//! What a wall clock alone must not end: a retention, or a key's wait for its destruction.

use std::time::Duration;

use keyfall_objects::{Amendment, Command, Commit, ObjectChange, Retention, RetentionMode};
use keyfall_proto::operator::{Destruction, Order, RevokeKeys, ScheduleRotation, Tenants, Wait};
use keyfall_s3_client::Method;
use keyfall_sim::clients::{Failure, request};
use keyfall_sim::cluster::{LOCKED_BUCKET, Storage};
use keyfall_sim::world::State;
use keyfall_sim::{operator, simulate};
use keyfall_types::Timestamp;
use tokio::time::sleep;

use crate::objects::{DAY_MS, retain, send, set_clocks};
use crate::scene::{LONG, Scene, eventually, name, tenant};

const DAY: Duration = Duration::from_hours(24);

#[test]
fn a_date_that_is_set_while_every_clock_is_ahead_binds_until_it_comes() {
    simulate(async {
        let scene = Scene::of(3).await;
        set_clocks(&scene.cluster, false, 30 * DAY_MS);
        let delete = retain(&scene, "0", 30 * DAY + Duration::from_secs(10)).await;
        sleep(LONG).await;
        // The nodes would see the same if the clocks had been behind, and were now right.
        let Err(Failure::Status(503, _, message)) = send(&scene, delete).await else {
            panic!("the client is not told to wait");
        };
        let seconds: u64 = message.rsplit(' ').nth(1).unwrap().parse().unwrap();
        assert!(Duration::from_secs(seconds) > 29 * DAY, "{message}");
        send(&scene, request(Method::HEAD, &name(LOCKED_BUCKET, "0"))).await.unwrap();
    });
}

#[test]
fn with_no_lease_on_either_side_wall_clocks_end_no_retention_of_the_first_release() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(LOCKED_BUCKET, "0"));
        scene.put_off_evictions().await;
        let put = send(&scene, request(Method::PUT, &object).digested_body("kept")).await.unwrap();
        let version = put.meta.version_id.map(|id| id.parse().unwrap());
        let (Storage { process, .. }, catalog) = (scene.gateway(), scene.gateway().catalog.clone());
        let write = async |change| {
            let (catalog, command) = (catalog.clone(), Command::Object(object.clone(), change));
            process.run(async move { catalog.write(command).await }).await.unwrap()
        };
        let (mode, until) = (RetentionMode::Compliance, Timestamp::now().plus(365 * DAY));
        let retention = Some(Retention { mode, until, steady_until: None });
        let amendment = Amendment::Retention { retention, bypass_governance: false };
        write(ObjectChange::Amend {
            version,
            amendment,
            author: Default::default(),
            knows_reimports: true,
        })
        .await
        .unwrap()
        .unwrap();

        set_clocks(&scene.cluster, false, 400 * DAY_MS);
        sleep(Duration::from_secs(5)).await;
        scene.cluster.key_nodes().iter().for_each(|node| node.freeze(State::Frozen));
        eventually("every lease's end", || scene.nodes.iter().all(|node| !node.has_lease())).await;
        let commit = Commit::default();
        let deleted =
            write(ObjectChange::Delete { version, bypass_governance: false, commit }).await;
        assert!(!matches!(deleted, Ok(Ok(_))), "{deleted:?}");
    });
}

#[test]
fn no_jump_of_a_clock_brings_on_a_scheduled_destruction() {
    let at = |_, until| Destruction::At(until);
    let after = |from, until| Destruction::After(Wait { from, until });
    let orders: [fn(Timestamp, Timestamp) -> Destruction; 2] = [at, after];
    simulate(async move {
        for (order, jumps_first) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let scene = Scene::of(3).await;
            let (cluster, now) = (&scene.cluster, Timestamp::now());
            let tenants = Tenants::Named(vec![cluster.tenant(tenant()).name.clone()]);
            let revoke = RevokeKeys { order: Order::by("sim"), tenants, versions: Vec::new() };
            operator::ask(cluster, revoke).await.unwrap();
            set_clocks(cluster, false, if jumps_first { 8 * DAY_MS } else { 0 });
            operator::destroy(cluster, tenant(), order(now, now.plus(LONG))).await.unwrap();
            set_clocks(cluster, false, 8 * DAY_MS);
            sleep(LONG / 2).await;
            assert!(!scene.is_destroyed());
            eventually("the destruction", || scene.is_destroyed()).await;
        }
    });
}

#[test]
fn a_schedule_goes_on_after_a_rotation_under_a_clock_that_was_ahead() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, order) = (&scene.cluster, Order::by("sim"));
        let schedule = ScheduleRotation { order, tenants: Tenants::All, every_s: Some(10) };
        operator::ask(cluster, schedule).await.unwrap();
        let active = || cluster.control.view().tenants[&tenant()].active;
        for ahead_ms in [30 * DAY_MS, 0, 0] {
            let before = active();
            set_clocks(cluster, false, ahead_ms);
            eventually("a rotation", || active() > before).await;
        }
    });
}
