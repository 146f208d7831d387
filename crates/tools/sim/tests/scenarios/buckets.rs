//! A change of a bucket whose request stalls or is dropped, while other clients go on.

use std::cell::Cell;
use std::time::Duration;

use keyfall_objects::{
    BucketName, Command, DefaultRetention, Home, HomeChange, Installed, Period, RetentionMode,
};
use keyfall_proto::catalog::Position;
use keyfall_s3_client::{Method, Request};
use keyfall_sim::clients::{Answer, Failure, elements, request};
use keyfall_sim::cluster::{LOCKED_BUCKET, PLAIN_BUCKET, Shape};
use keyfall_sim::simulate;
use keyfall_sim::world::{State, TICK};
use tokio::time::{sleep, timeout};

use crate::scene::{Scene, name, tenant};

const SLOW: usize = 2;
/// Longer than a deletion takes, so that its node stalls after each of its steps in turn.
const STALLS_AFTER_TICKS: std::ops::Range<u32> = 0..60;
const LONG_RETENTION: &str = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
    <Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>9999</Days></DefaultRetention></Rule>\
    </ObjectLockConfiguration>";

async fn send(scene: &Scene, node: usize, request: Request) -> Result<Answer, Failure> {
    scene.clients.send(&scene.nodes[node].storage().unwrap(), tenant(), request).await
}

async fn to_bucket(scene: &Scene, node: usize, method: Method, bucket: &str) -> bool {
    send(scene, node, Request::new(method, bucket, "")).await.is_ok()
}

/// Whether a deletion succeeds whose node stalls while `meanwhile` runs, and what that gave.
async fn stalled_deletion<T>(
    scene: &Scene,
    bucket: &str,
    ticks: u32,
    meanwhile: impl Future<Output = T>,
) -> (bool, T) {
    let others = async {
        sleep(TICK * ticks).await;
        scene.nodes[SLOW].freeze(State::Paused);
        let outcome = meanwhile.await;
        scene.nodes[SLOW].thaw();
        outcome
    };
    let outcomes = tokio::join!(to_bucket(scene, SLOW, Method::DELETE, bucket), others);
    sleep(Duration::from_secs(1)).await;
    outcomes
}

#[test]
fn a_deletion_that_found_an_object_does_not_claim_a_later_one() {
    simulate(async {
        let scene = Scene::of(3).await;
        for ticks in STALLS_AFTER_TICKS {
            let bucket = format!("bucket-{ticks}");
            let object = name(&bucket, "key");
            assert!(to_bucket(&scene, 0, Method::PUT, &bucket).await);
            send(&scene, 0, request(Method::PUT, &object).digested_body("")).await.unwrap();
            let empty_and_delete = async {
                to_bucket(&scene, 0, Method::HEAD, &bucket).await;
                send(&scene, 0, request(Method::DELETE, &object)).await.unwrap();
                to_bucket(&scene, 0, Method::DELETE, &bucket).await
            };
            let (first, second) = stalled_deletion(&scene, &bucket, ticks, empty_and_delete).await;
            assert_ne!(first, second, "stalled after {ticks} ticks");
        }
    });
}

#[test]
fn a_deletion_that_another_request_finishes_succeeds() {
    simulate(async {
        let scene = Scene::of(3).await;
        for (ticks, method) in STALLS_AFTER_TICKS.zip([Method::HEAD, Method::PUT].iter().cycle()) {
            let bucket = format!("bucket-{ticks}");
            assert!(to_bucket(&scene, 0, Method::PUT, &bucket).await);
            let other = to_bucket(&scene, 0, method.clone(), &bucket);
            let (deleted, _) = stalled_deletion(&scene, &bucket, ticks, other).await;
            assert!(deleted, "stalled after {ticks} ticks");
        }
    });
}

#[test]
fn a_creation_that_races_a_deletion_is_not_told_that_there_is_no_such_bucket() {
    simulate(async {
        let scene = Scene::of(3).await;
        for ticks in STALLS_AFTER_TICKS {
            let bucket = format!("bucket-{ticks}");
            assert!(to_bucket(&scene, 0, Method::PUT, &bucket).await);
            let create = Request::new(Method::PUT, &bucket, "")
                .header("x-amz-bucket-object-lock-enabled", "true");
            let delete = async {
                sleep(TICK * ticks).await;
                scene.nodes[SLOW].freeze(State::Paused);
                to_bucket(&scene, 0, Method::DELETE, &bucket).await;
                scene.nodes[SLOW].thaw();
            };
            let (created, ()) = tokio::join!(send(&scene, SLOW, create), delete);
            let said = format!("{:?}", created.err());
            assert!(!said.contains("NoSuchBucket"), "stalled after {ticks} ticks: {said}");
            sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn a_change_that_took_effect_is_not_refused_because_others_follow() {
    simulate(async {
        let scene = Scene::of(3).await;
        let lock = |method| Request::new(method, LOCKED_BUCKET, "").query("object-lock", "");
        let mut change =
            Box::pin(send(&scene, SLOW, lock(Method::PUT).digested_body(LONG_RETENTION)));
        let mut has_applied = false;
        for days in 1.. {
            scene.nodes[SLOW].thaw();
            if let Ok(answer) = timeout(TICK * 2, &mut change).await {
                assert!(has_applied, "it ended before any other change began");
                return drop(answer.unwrap());
            }
            scene.nodes[SLOW].freeze(State::Paused);
            let found = send(&scene, 0, lock(Method::GET)).await.unwrap();
            has_applied |= elements(&found.body, "Days") == ["9999"];
            if has_applied {
                // Only begun, so that the slow node never finds the bucket's change installed.
                let period = Period::Days(days);
                let default = DefaultRetention { mode: RetentionMode::Governance, period };
                begin_change(&scene, LOCKED_BUCKET, HomeChange::SetObjectLock(Some(default))).await;
            }
        }
    });
}

/// As a request leaves it whose client hangs up, or whose node dies, after its first commit.
async fn begin_change(scene: &Scene, bucket: &str, change: HomeChange) -> Home {
    commit(scene, Command::Home(BucketName { tenant: tenant(), name: bucket.into() }, change)).await
}

pub async fn commit<T: TryFrom<keyfall_objects::Answer>>(scene: &Scene, command: Command) -> T {
    let node = scene.nodes[0].storage().unwrap();
    let reply = node.process.clone().run(async move { node.catalog.write(command).await }).await;
    T::try_from(reply.unwrap().unwrap().unwrap()).ok().unwrap()
}

/// Installs the state on one range of the plain bucket, and returns where the next one begins.
async fn install_at(scene: &Scene, at: Option<Position>, home: &Home) -> Option<Position> {
    let bucket = BucketName { tenant: tenant(), name: PLAIN_BUCKET.into() };
    let at = at.unwrap_or_else(|| bucket.span("").start);
    match commit(scene, Command::Install { bucket, at, state: home.state }).await {
        Installed::ContinueAt(next) => Some(next),
        Installed::Everywhere => None,
        other => panic!("{other:?}"),
    }
}

/// The error's code, or nothing if the request succeeds.
async fn code_of(scene: &Scene, method: Method, key: &str) -> String {
    match send(scene, 1, request(method, &name(PLAIN_BUCKET, key))).await {
        Ok(_) => String::new(),
        Err(Failure::Status(_, code, _)) => code,
        Err(other) => panic!("{other:?}"),
    }
}

#[test]
fn a_bucket_that_spans_ranges_comes_and_goes_for_all_its_keys_at_once() {
    simulate(async {
        let mut shape = Shape::of(3);
        shape.settings.range_split_bytes = 16 << 10;
        let scene = Scene::shaped(shape).await;
        let keys = Vec::from_iter((0..60).map(|number| format!("m{number:0>900}")));
        for key in &keys {
            let put = request(Method::PUT, &name(PLAIN_BUCKET, key)).digested_body("");
            send(&scene, 0, put).await.unwrap();
        }
        sleep(Duration::from_secs(5)).await;
        for key in &keys {
            assert_eq!(code_of(&scene, Method::DELETE, key).await, "");
        }

        let closed = begin_change(&scene, PLAIN_BUCKET, HomeChange::Delete).await;
        let mut next = install_at(&scene, None, &closed).await;
        while next.is_some() {
            next = install_at(&scene, next, &closed).await;
        }
        let is_empty = HomeChange::Installed { epoch: closed.state.epoch };
        let gone = begin_change(&scene, PLAIN_BUCKET, is_empty).await;
        assert!(install_at(&scene, None, &gone).await.is_some(), "the bucket has one range");
        assert_eq!(code_of(&scene, Method::GET, "a").await, "NoSuchBucket");
        assert_eq!(code_of(&scene, Method::GET, "z").await, "NoSuchBucket");

        for (method, expected) in [(Method::GET, "NoSuchKey"), (Method::DELETE, "")] {
            let create = HomeChange::Create { object_lock: false };
            let open = begin_change(&scene, PLAIN_BUCKET, create).await;
            assert!(install_at(&scene, None, &open).await.is_some(), "the bucket has one range");
            assert_eq!(code_of(&scene, Method::DELETE, "a").await, "");
            assert_eq!(code_of(&scene, method, "z").await, expected);
            assert!(to_bucket(&scene, 0, Method::DELETE, PLAIN_BUCKET).await);
        }
    });
}

#[test]
fn a_change_whose_request_was_dropped_ends_unasked() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(PLAIN_BUCKET, "key"));
        let put = || request(Method::PUT, &object).digested_body("");
        send(&scene, 0, put()).await.unwrap();
        begin_change(&scene, PLAIN_BUCKET, HomeChange::Delete).await;
        sleep(Duration::from_secs(10)).await;
        send(&scene, 0, request(Method::DELETE, &object)).await.unwrap();
        assert!(
            to_bucket(&scene, 0, Method::HEAD, PLAIN_BUCKET).await,
            "the deletion stayed armed"
        );

        begin_change(&scene, PLAIN_BUCKET, HomeChange::SetVersioning { enabled: true }).await;
        sleep(Duration::from_secs(10)).await;
        assert!(send(&scene, 0, put()).await.unwrap().meta.version_id.is_some());
    });
}

async fn put_empty(scene: &Scene, node: usize, key: &str) -> Answer {
    send(scene, node, request(Method::PUT, &name(PLAIN_BUCKET, key)).digested_body(""))
        .await
        .unwrap()
}

/// The keys `a` and `z` of the plain bucket are in its first and last ranges.
async fn with_many_ranges() -> Scene {
    let mut shape = Shape::of(3);
    shape.settings.range_split_bytes = 16 << 10;
    let scene = Scene::shaped(shape).await;
    for number in 0..200 {
        put_empty(&scene, 0, &format!("m{number:0>900}")).await;
    }
    sleep(Duration::from_secs(20)).await;
    scene
}

fn configuration(method: Method, of: &'static str) -> Request {
    Request::new(method, PLAIN_BUCKET, "").query(of, "")
}

/// Clients write to the first and the last range by turns while the change runs. Once one has seen
/// it, each write that begins later must.
async fn check_one_moment(scene: &Scene, change: Request, is_new: impl AsyncFn(&str) -> bool) {
    let (has_begun, has_returned) = (Cell::new(false), Cell::new(false));
    let client = async |nth: u32| {
        sleep(TICK * nth).await;
        for key in ["a", "z"].into_iter().cycle().skip(nth as usize) {
            let (was_last, must_be_new) = (has_returned.get(), has_begun.get());
            let is_new = is_new(&format!("{key}{nth}")).await;
            assert!(is_new || !(must_be_new || was_last), "{key} has the earlier setting");
            has_begun.set(has_begun.get() || is_new);
            if was_last {
                return;
            }
        }
    };
    let change = async {
        send(scene, 0, change).await.unwrap();
        assert!(has_begun.get(), "no write met the change");
        has_returned.set(true);
    };
    tokio::join!(change, futures::future::join_all((0..12).map(client)));
}

#[test]
fn versioning_and_default_retention_change_for_all_of_a_buckets_keys_at_once() {
    simulate(async {
        let scene = with_many_ranges().await;
        for status in ["Enabled", "Suspended", "Enabled"] {
            let xml = format!(
                "<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
            );
            let change = configuration(Method::PUT, "versioning").digested_body(xml);
            let is_new = async |key: &str| {
                let id = put_empty(&scene, 1, key).await.meta.version_id;
                id.is_some_and(|id| id != "null") == (status == "Enabled")
            };
            check_one_moment(&scene, change, is_new).await;
        }
        let change = configuration(Method::PUT, "object-lock").digested_body(LONG_RETENTION);
        let is_retained = async |key: &str| {
            put_empty(&scene, 1, key).await;
            let retention = request(Method::GET, &name(PLAIN_BUCKET, key)).query("retention", "");
            send(&scene, 1, retention).await.is_ok()
        };
        check_one_moment(&scene, change, is_retained).await;
    });
}

#[test]
fn requests_for_objects_do_not_take_a_change_through_the_buckets_ranges() {
    simulate(async {
        let scene = with_many_ranges().await;
        let enable = HomeChange::Announced(HomeChange::SetVersioning { enabled: true }.into());
        let home = begin_change(&scene, PLAIN_BUCKET, enable).await;
        assert!(install_at(&scene, None, &home).await.is_some(), "the bucket has one range");
        assert_eq!(put_empty(&scene, 1, "a").await.meta.version_id, None);
        assert!(to_bucket(&scene, 1, Method::HEAD, PLAIN_BUCKET).await);
        let batch = "<Delete><Object><Key>z</Key></Object></Delete>";
        send(&scene, 1, configuration(Method::POST, "delete").digested_body(batch)).await.unwrap();
        let nothing = HomeChange::Installed { epoch: 0 };
        assert_eq!(begin_change(&scene, PLAIN_BUCKET, nothing).await, home);

        let found = send(&scene, 1, configuration(Method::GET, "versioning")).await.unwrap();
        assert_eq!(elements(&found.body, "Status"), ["Enabled"]);
        assert!(put_empty(&scene, 2, "z").await.meta.version_id.is_some());
    });
}
