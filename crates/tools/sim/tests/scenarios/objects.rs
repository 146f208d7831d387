//! S3 requests that race with each other, with clocks, or with a client that hangs up.

use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_control::state::{Command, DeletionStep};
use keyfall_proto::operator::Order;
use keyfall_s3_client::{Method, Request};
use keyfall_sim::clients::{self, Answer, Failure, elements, request};
use keyfall_sim::cluster::{Cluster, LOCKED_BUCKET, PLAIN_BUCKET, Shape};
use keyfall_sim::simulate;
use keyfall_sim::world::State;
use keyfall_types::Timestamp;
use tokio::time::{sleep, timeout};

use crate::scene::{LONG, Scene, name, tenant};

pub const DAY_MS: i64 = 86_400_000;

pub async fn send(scene: &Scene, request: Request) -> Result<Answer, Failure> {
    scene.clients.send(&scene.gateway(), tenant(), request).await
}

pub fn set_clocks(cluster: &Cluster, only_storage: bool, ahead_ms: i64) {
    cluster.a_clock_was_ahead.store(true, Ordering::Relaxed);
    let nodes = cluster.nodes().into_iter().filter(|node| !only_storage || !node.is_key_node());
    nodes.for_each(|node| node.wall.set_ahead_ms(ahead_ms));
}

pub async fn retain(scene: &Scene, key: &str, period: Duration) -> Request {
    let object = name(LOCKED_BUCKET, key);
    let put = request(Method::PUT, &object)
        .digested_body("")
        .header("x-amz-object-lock-mode", "COMPLIANCE")
        .header("x-amz-object-lock-retain-until-date", Timestamp::now().plus(period).to_string());
    let version = send(scene, put).await.unwrap().meta.version_id;
    request(Method::DELETE, &object).version(version.as_deref())
}

#[test]
fn a_jump_of_every_clock_ends_no_retention() {
    simulate(async {
        let scene = Scene::of(3).await;
        let for_a_year = retain(&scene, "year", Duration::from_hours(365 * 24)).await;
        let for_seconds = retain(&scene, "seconds", Duration::from_secs(20)).await;
        set_clocks(&scene.cluster, false, 400 * DAY_MS);
        // Nor does control take up the wrong time when it starts again.
        for node in scene.cluster.nodes().into_iter().filter(|node| node.is_key_node()) {
            node.crash(&scene.cluster, keyfall_sim::cluster::Crash::Kill);
            node.start(&scene.cluster);
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(
            send(&scene, for_a_year).await.err().and_then(|error| error.status()),
            Some(403)
        );
        send(&scene, for_seconds).await.unwrap();
    });
}

#[test]
fn a_gateway_whose_clock_is_a_little_ahead_shortens_no_retention() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (object, node) = (name(LOCKED_BUCKET, "0"), scene.gateway());
        let until = Timestamp::now().plus(Duration::from_secs(70));
        let put = request(Method::PUT, &object)
            .digested_body("")
            .header("x-amz-object-lock-mode", "COMPLIANCE")
            .header("x-amz-object-lock-retain-until-date", until.to_string());
        let credentials = &scene.cluster.tenant(tenant()).credentials;
        let by_the_right_time = jiff::Timestamp::from_millisecond(Timestamp::now().0 as i64);
        let put = credentials.sign(put, "s3", by_the_right_time.unwrap()).unwrap();
        set_clocks(&scene.cluster, true, 60_000);
        let gateway = node.gateway.clone();
        let answer = node.process.run(async move { gateway.handle(put).await }).await.unwrap();
        let version = answer.headers()["x-amz-version-id"].to_str().ok();
        let delete = || request(Method::DELETE, &object).version(version);
        set_clocks(&scene.cluster, false, DAY_MS);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(send(&scene, delete()).await.err().and_then(|error| error.status()), Some(403));
        sleep(Duration::from_secs(20)).await;
        send(&scene, delete()).await.unwrap();
    });
}

#[test]
fn clocks_that_are_behind_shorten_no_default_retention() {
    simulate(async {
        let scene = Scene::of(3).await;
        let rule = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
        <DefaultRetention><Mode>COMPLIANCE</Mode><Days>30</Days></DefaultRetention></Rule>\
        </ObjectLockConfiguration>";
        let configure = Request::new(Method::PUT, LOCKED_BUCKET, "").query("object-lock", "");
        send(&scene, configure.digested_body(rule)).await.unwrap();
        set_clocks(&scene.cluster, true, -31 * DAY_MS);
        let object = name(LOCKED_BUCKET, "0");
        // For a moment the gateway cannot tell a step of all clocks from an old signature.
        let first_accepted = async {
            loop {
                match send(&scene, request(Method::PUT, &object).digested_body("")).await {
                    Ok(put) => return put,
                    Err(error) => assert_eq!(error.status(), Some(503)),
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        let put = timeout(Duration::from_secs(5), first_accepted).await.unwrap();
        set_clocks(&scene.cluster, true, 0);
        let delete = request(Method::DELETE, &object).version(put.meta.version_id.as_deref());
        assert_eq!(send(&scene, delete).await.err().and_then(|error| error.status()), Some(403));
        let retention =
            send(&scene, request(Method::GET, &object).query("retention", "")).await.unwrap();
        let until: Timestamp = elements(&retention.body, "RetainUntilDate")[0].parse().unwrap();
        assert!(until.since(Timestamp::now()) > Duration::from_hours(29 * 24));
    });
}

#[test]
fn a_copy_onto_itself_never_brings_back_what_was_overwritten_or_deleted() {
    simulate(async {
        let scene = Scene::of(3).await;
        let object = name(PLAIN_BUCKET, "0");
        for wait_ms in 0..60 {
            send(&scene, request(Method::PUT, &object).digested_body("old")).await.unwrap();
            let copy = request(Method::PUT, &object).copy_of(PLAIN_BUCKET, "0");
            let copy = copy.header("x-amz-metadata-directive", "REPLACE");
            let (change, expected) = match wait_ms % 2 {
                0 => (request(Method::PUT, &object).digested_body("new"), Some("new".into())),
                _ => (request(Method::DELETE, &object), None),
            };
            let changing = async {
                sleep(Duration::from_millis(wait_ms / 2)).await;
                send(&scene, change).await.unwrap()
            };
            let (copied, _) = tokio::join!(send(&scene, copy), changing);
            assert!(copied.is_ok() || expected.is_none(), "{:?}", copied.err());
            let found =
                send(&scene, request(Method::GET, &object)).await.ok().map(|answer| answer.body);
            assert_eq!(found, expected, "after {wait_ms} half milliseconds");
        }
    });
}

#[test]
fn a_copy_onto_itself_undoes_no_change_of_tags_that_leaves_the_etag_alone() {
    simulate(async {
        let scene = Scene::of(3).await;
        let object = name(PLAIN_BUCKET, "0");
        let put = || request(Method::PUT, &object);
        let tags = "<Tagging><TagSet><Tag><Key>new</Key><Value/></Tag></TagSet></Tagging>";
        for wait_ms in 0..60 {
            send(&scene, put().digested_body("same")).await.unwrap();
            let copy =
                put().copy_of(PLAIN_BUCKET, "0").header("x-amz-metadata-directive", "REPLACE");
            let change = match wait_ms % 2 {
                0 => put().query("tagging", "").digested_body(tags),
                _ => put().header("x-amz-tagging", "new=").digested_body("same"),
            };
            let changing = async {
                sleep(Duration::from_millis(wait_ms / 2)).await;
                send(&scene, change).await
            };
            tokio::try_join!(send(&scene, copy), changing).unwrap();
            let found = send(&scene, request(Method::GET, &object).query("tagging", "")).await;
            assert_eq!(elements(&found.unwrap().body, "Key"), ["new"], "round {wait_ms}");
        }
    });
}

#[test]
fn a_copy_of_the_null_version_onto_itself_undoes_no_write() {
    simulate(async {
        let scene = Scene::of(3).await;
        let set_versioning = async |status| {
            let body = format!(
                "<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
            );
            let request = Request::new(Method::PUT, PLAIN_BUCKET, "").query("versioning", "");
            send(&scene, request.digested_body(body)).await.unwrap();
        };
        for round in 0..120 {
            let (is_latest, wait_ms, key) = (round < 60, round % 60 / 2, round.to_string());
            let object = name(PLAIN_BUCKET, &key);
            let put = |body| request(Method::PUT, &object).digested_body(body);
            send(&scene, put("old")).await.unwrap();
            if !is_latest {
                set_versioning("Enabled").await;
                send(&scene, put("between")).await.unwrap();
                set_versioning("Suspended").await;
            }
            let null = |method| request(method, &object).version(Some("null"));
            let copy = request(Method::PUT, &object)
                .header("x-amz-copy-source", format!("{PLAIN_BUCKET}/{key}?versionId=null"));
            let (change, expected) = match round % 2 {
                0 => (put("new"), Some("new".into())),
                _ => (null(Method::DELETE), None),
            };
            let changing = async {
                sleep(Duration::from_millis(wait_ms)).await;
                send(&scene, change).await.unwrap()
            };
            let (copied, _) = tokio::join!(send(&scene, copy), changing);
            assert!(copied.is_ok() || expected.is_none(), "{:?}", copied.err());
            let found = send(&scene, null(Method::GET)).await.ok().map(|answer| answer.body);
            assert_eq!(found, expected, "round {round}");
        }
    });
}

#[test]
fn a_copy_of_a_named_version_onto_itself_undoes_no_tags() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(LOCKED_BUCKET, "0"));
        let put = || request(Method::PUT, &object);
        let tags = "<Tagging><TagSet><Tag><Key>new</Key><Value/></Tag></TagSet></Tagging>";
        for wait_ms in 0..30 {
            let version = send(&scene, put().digested_body("body")).await.unwrap().meta.version_id;
            let source = format!("{LOCKED_BUCKET}/0?versionId={}", version.unwrap());
            let copying = send(&scene, put().header("x-amz-copy-source", source));
            let tagging = async {
                sleep(Duration::from_millis(wait_ms)).await;
                send(&scene, put().query("tagging", "").digested_body(tags)).await
            };
            tokio::try_join!(copying, tagging).unwrap();
            let found = send(&scene, request(Method::GET, &object).query("tagging", "")).await;
            assert_eq!(elements(&found.unwrap().body, "Key"), ["new"], "round {wait_ms}");
        }
    });
}

#[test]
fn an_upload_completes_though_a_part_is_sent_again_without_pause() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(PLAIN_BUCKET, "0"));
        let started = send(&scene, request(Method::POST, &object).query("uploads", "")).await;
        let id = elements(&started.unwrap().body, "UploadId").remove(0);
        let to_upload = |method| request(method, &object).query("uploadId", &id);
        let part = || to_upload(Method::PUT).query("partNumber", "1").digested_body("part");
        let etag = send(&scene, part()).await.unwrap().meta.etag;
        let again = async |first_ms| {
            sleep(Duration::from_millis(first_ms)).await;
            while send(&scene, part()).await.is_ok() {}
        };
        let completing = async {
            let list = format!(
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
            );
            sleep(Duration::from_millis(100)).await;
            send(&scene, to_upload(Method::POST).digested_body(list)).await.unwrap();
        };
        tokio::join!(futures::future::join_all((0..16).map(again)), completing);
        assert_eq!(send(&scene, request(Method::GET, &object)).await.unwrap().body, "part");
    });
}

#[test]
fn an_upload_completes_though_a_part_is_sent_again_meanwhile() {
    simulate(async {
        let scene = Scene::of(3).await;
        let object = name(PLAIN_BUCKET, "0");
        for wait_ms in 0..40 {
            let started =
                send(&scene, request(Method::POST, &object).query("uploads", "")).await.unwrap();
            let id = elements(&started.body, "UploadId").remove(0);
            let part = || {
                request(Method::PUT, &object)
                    .query("partNumber", "1")
                    .query("uploadId", &id)
                    .digested_body("part")
            };
            let etag = send(&scene, part()).await.unwrap().meta.etag;
            let list = format!(
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
            );
            let completing = async {
                sleep(Duration::from_millis(wait_ms)).await;
                send(
                    &scene,
                    request(Method::POST, &object).query("uploadId", &id).digested_body(list),
                )
                .await
            };
            let (_, completed) = tokio::join!(send(&scene, part()), completing);
            assert!(elements(&completed.unwrap().body, "Code").is_empty());
        }
    });
}

#[test]
fn the_chunks_of_a_client_that_hangs_up_go_after_their_grace() {
    simulate(async {
        let mut shape = Shape::of(3);
        shape.settings.scrub_every = Duration::from_hours(7 * 24);
        let scene = Scene::shaped(shape).await;
        for wait_ms in 0..30 {
            // Its condition fails, so that it leaves nothing even if it gets as far as the commit.
            let put = request(Method::PUT, &name(PLAIN_BUCKET, "0")).header("if-match", "\"none\"");
            _ = timeout(Duration::from_millis(wait_ms), send(&scene, put.digested_body("body")))
                .await;
        }
        sleep(Duration::from_secs(10)).await;
        for node in &scene.nodes {
            let (store, chunks) = (
                node.storage().unwrap().store,
                keyfall_sim::oracle::chunks_under(node, &[crate::scene::first_key()]),
            );
            let groups = scene.cluster.control.view().groups.clone();
            assert!(
                chunks.iter().all(|chunk| groups.keys().all(|group| !store.has(*group, *chunk)))
            );
        }
    });
}

#[test]
fn a_panic_in_a_request_fails_that_request_alone() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(PLAIN_BUCKET, "key"));
        scene.put(&object).await;
        let put = request(Method::PUT, &object).digested_body("other");
        // Unlike `panic!`, this passes the hook by which any panic ends a simulation.
        let bug = async { std::panic::resume_unwind(Box::new(())) };
        let credentials = &scene.cluster.tenant(tenant()).credentials;
        let failure = clients::send(&scene.gateway(), credentials, put, Some(bug)).await.err();
        assert_eq!(failure.and_then(|failure| failure.status()), Some(500));
        assert_eq!(scene.clients.get(&scene.gateway(), &object).await, Ok(true));
    });
}

#[test]
fn a_node_that_sleeps_through_the_end_of_a_tenants_deletion_deletes_nothing_more() {
    simulate(async {
        let scene = Scene::of(3).await;
        scene.put_off_evictions().await;
        let objects = [PLAIN_BUCKET, LOCKED_BUCKET].map(|bucket| name(bucket, "key"));
        for object in &objects {
            scene.put(object).await;
        }
        // The one node that is left gets the work, and waits for the catalog.
        let (sleeper, others) = scene.nodes.split_first().unwrap();
        scene.nodes.iter().for_each(|node| node.freeze(State::Frozen));
        sleep(Duration::from_secs(10)).await;
        let (take, order) =
            (|step| scene.cluster.commit(Command::DeleteTenant(step)), Order::by("sim"));
        take(DeletionStep::Begin(order.clone(), tenant())).await.unwrap();
        take(DeletionStep::Cleared((tenant(), order.id))).await.unwrap();
        sleeper.thaw();
        crate::scene::eventually("its lease", || sleeper.has_lease()).await;
        sleep(Duration::from_secs(1)).await;
        sleeper.freeze(State::Paused);
        take(DeletionStep::Cancel(tenant())).await.unwrap();
        others.iter().for_each(|node| node.thaw());
        sleep(LONG).await;
        sleeper.thaw();
        sleep(LONG).await;
        for object in &objects {
            assert_eq!(scene.chunks_of(object).await.len(), 1, "{object:?}");
        }
    });
}

#[test]
fn a_jump_of_every_clock_expires_nothing() {
    simulate(async {
        let scene = Scene::of(3).await;
        let day_ms = DAY_MS as u64;
        let date = |days| {
            format!("<Date>{}</Date>", Timestamp((Timestamp::now().0 / day_ms + days) * day_ms))
        };
        let rules = [("aged", "<Days>1</Days>".into()), ("dated", date(2u64)), ("past", date(0))];
        let mut xml = String::from("<LifecycleConfiguration>");
        for (key, when) in &rules {
            send(&scene, request(Method::PUT, &name(PLAIN_BUCKET, key)).digested_body(""))
                .await
                .unwrap();
            xml.extend(["<Rule><Status>Enabled</Status><Prefix>", key, "</Prefix>"]);
            xml.extend(["<Expiration>", when, "</Expiration></Rule>"]);
        }
        set_clocks(&scene.cluster, false, 400 * DAY_MS);
        sleep(Duration::from_secs(5)).await;
        let put = Request::new(Method::PUT, PLAIN_BUCKET, "").query("lifecycle", "");
        send(&scene, put.digested_body(xml + "</LifecycleConfiguration>")).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        let listed = send(&scene, Request::new(Method::GET, PLAIN_BUCKET, "")).await.unwrap();
        assert_eq!(elements(&listed.body, "Key"), ["aged", "dated"]);
    });
}
