//! A rebuild takes a bucket's home or its range back to before a change that the other keeps.

use std::time::Duration;

use keyfall_objects::{BucketConfig, BucketName, BucketState, Command, Installed, Phase};
use keyfall_proto::operator::{Administer, Administration, Order, RebuildRanges};
use keyfall_s3_client::{Method, Request};
use keyfall_sim::clients::{Answer, Failure, elements, request};
use keyfall_sim::cluster::{Crash, Drive, PLAIN_BUCKET, Shape};
use keyfall_sim::{operator, simulate};
use keyfall_types::NodeId;
use tokio::time::sleep;

use crate::buckets::commit;
use crate::scene::{LONG, Scene, name, tenant};

const VERSIONING: &str =
    "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
const LOCK: &str = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
    <DefaultRetention><Mode>COMPLIANCE</Mode><Days>9</Days></DefaultRetention></Rule>\
    </ObjectLockConfiguration>";

#[derive(Clone, Copy)]
enum Lost {
    Home,
    Range,
}

/// A bucket whose home and range have three voters each, but not the same three. It is not created yet.
struct Bucket {
    scene: Scene,
    name: BucketName,
}

/// Those of the home, and those of the range.
fn voters(scene: &Scene, bucket: &BucketName) -> [Vec<NodeId>; 2] {
    let directory = scene.cluster.state().placement.directory().clone();
    [bucket.home(), bucket.span("").start]
        .map(|at| directory.onward_from(&at).next().unwrap().voters.clone())
}

impl Bucket {
    async fn new() -> Self {
        let mut shape = Shape::of(4);
        shape.settings.range_split_bytes = 16 << 10;
        let scene = Scene::shaped(shape).await;
        scene.put_off_evictions().await;
        let named = |name| BucketName { tenant: tenant(), name };
        let mut bucket = Self { scene, name: named(String::new()) };
        for number in 10..30 {
            bucket.name = named(format!("z{number}"));
            bucket.send(bucket.request(Method::PUT, "")).await.unwrap();
            for key in 0..6 {
                bucket.send(bucket.put(&format!("{key:0>900}"))).await.unwrap();
            }
        }
        sleep(LONG * 2).await;
        let is_apart = |name: &BucketName| {
            let [home, range] = voters(&bucket.scene, name);
            home.iter().any(|voter| !range.contains(voter))
        };
        let mut names = (10..30).map(|number| named(format!("z{number}x")));
        bucket.name = names.find(is_apart).expect("the ranges have not spread");
        bucket
    }

    async fn created() -> Self {
        let bucket = Self::new().await;
        bucket.send(bucket.request(Method::PUT, "")).await.unwrap();
        bucket
    }

    fn request(&self, method: Method, key: &str) -> Request {
        Request::new(method, &self.name.name, key)
    }

    fn put(&self, key: &str) -> Request {
        self.request(Method::PUT, key).digested_body("")
    }

    fn set(&self, setting: &'static str, body: &str) -> Request {
        self.request(Method::PUT, "").query(setting, "").digested_body(body.to_owned())
    }

    fn expire_after(&self, days: u32) -> Request {
        let body = format!(
            "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>\
             <Expiration><Days>{days}</Days></Expiration></Rule></LifecycleConfiguration>"
        );
        self.set("lifecycle", &body)
    }

    async fn send(&self, request: Request) -> Result<Answer, Failure> {
        self.scene.clients.send(&self.scene.gateway(), tenant(), request).await
    }

    async fn refusal(&self, request: Request) -> String {
        match self.send(request).await.map(drop) {
            Err(Failure::Status(_, code, _)) => code,
            other => panic!("it was not refused: {other:?}"),
        }
    }

    /// Has `lost` rebuilt from a voter that has missed `changes`.
    async fn lose(&self, lost: Lost, changes: impl IntoIterator<Item = Request>) {
        let cluster = &self.scene.cluster;
        let (mut lost, kept) = match (lost, voters(&self.scene, &self.name)) {
            (Lost::Home, [lost, kept]) | (Lost::Range, [kept, lost]) => (lost, kept),
        };
        lost.sort_by_key(|voter| !kept.contains(voter));
        let nodes = Vec::from_iter(lost.iter().map(|id| cluster.node(*id)));
        sleep(Duration::from_secs(1)).await;
        nodes[0].crash(cluster, Crash::Kill);
        for change in changes {
            self.send(change).await.unwrap();
        }
        nodes[1..].iter().for_each(|node| drop(node.swap_drive(cluster, Drive::default())));
        nodes.iter().for_each(|node| node.start(cluster));
        self.scene.wait_until_all_serve().await;
        sleep(Duration::from_secs(10)).await;
        let order = RebuildRanges { order: Order::by("sim"), dry_run: false };
        assert!(!operator::ask(cluster, order).await.unwrap().is_empty());
    }

    async fn assert_versions_are_kept_and_locked(&self) {
        let first = self.send(self.put("key")).await.unwrap().meta.version_id;
        let first = first.expect("the write made no version");
        self.send(self.put("key")).await.unwrap();
        let to_first = |method| self.request(method, "key").query("versionId", &first);
        self.send(to_first(Method::GET)).await.unwrap();
        assert_eq!(self.refusal(to_first(Method::DELETE)).await, "AccessDenied");
    }
}

#[test]
fn a_rebuilt_range_takes_no_write_under_settings_that_have_been_replaced() {
    simulate(async {
        let bucket = Bucket::created().await;
        let changes = [bucket.set("versioning", VERSIONING), bucket.set("object-lock", LOCK)];
        bucket.lose(Lost::Range, changes).await;
        bucket.assert_versions_are_kept_and_locked().await;
    });
}

#[test]
fn a_rebuilt_home_takes_the_newest_state_and_drops_the_rules_that_were_replaced() {
    simulate(async {
        let bucket = Bucket::created().await;
        bucket.send(bucket.expire_after(1)).await.unwrap();
        let enable = || bucket.set("versioning", VERSIONING);
        let changes = [enable(), bucket.set("object-lock", LOCK), bucket.expire_after(999)];
        bucket.lose(Lost::Home, changes).await;
        bucket.send(enable()).await.unwrap();
        let get = |setting| bucket.request(Method::GET, "").query(setting, "");
        assert_eq!(elements(&bucket.send(get("object-lock")).await.unwrap().body, "Days"), ["9"]);
        assert_eq!(bucket.refusal(get("lifecycle")).await, "NoSuchLifecycleConfiguration");
        bucket.assert_versions_are_kept_and_locked().await;
    });
}

#[test]
fn a_bucket_exists_though_its_home_or_its_range_has_lost_its_creation() {
    for lost in [Lost::Home, Lost::Range] {
        simulate(async {
            let bucket = Bucket::new().await;
            bucket.lose(lost, [bucket.request(Method::PUT, "")]).await;
            bucket.send(bucket.put("key")).await.unwrap();
            assert_eq!(bucket.refusal(bucket.request(Method::DELETE, "")).await, "BucketNotEmpty");
        });
    }
}

#[test]
fn a_deleted_bucket_comes_back_only_with_objects_whose_deletes_were_lost() {
    for has_object in [false, true] {
        simulate(async {
            let bucket = Bucket::created().await;
            if has_object {
                bucket.send(bucket.put("key")).await.unwrap();
            }
            bucket
                .lose(Lost::Range, ["key", ""].map(|key| bucket.request(Method::DELETE, key)))
                .await;
            if has_object {
                bucket.send(bucket.put("later")).await.unwrap();
                bucket.send(bucket.request(Method::HEAD, "")).await.unwrap();
                bucket.send(bucket.request(Method::GET, "key")).await.unwrap();
            } else {
                assert_eq!(bucket.refusal(bucket.put("later")).await, "NoSuchBucket");
            }
        });
    }
}

/// A rebuild before format 6 could leave a range with a state that the home does not know.
#[test]
fn a_setting_that_is_sent_again_mends_a_bucket_whose_range_disagrees_with_its_home() {
    for epoch in [2, 9] {
        simulate(async {
            let bucket = Bucket::created().await;
            bucket.send(bucket.set("versioning", VERSIONING)).await.unwrap();
            let state = BucketState { epoch, phase: Phase::Open, config: BucketConfig::default() };
            let at = bucket.name.span("").start;
            let install = Command::Install { bucket: bucket.name.clone(), at, state };
            commit::<Installed>(&bucket.scene, install).await;
            if epoch > 2 {
                assert_eq!(
                    bucket.refusal(bucket.set("object-lock", LOCK)).await,
                    "ServiceUnavailable"
                );
            }
            bucket.send(bucket.set("versioning", VERSIONING)).await.unwrap();
            assert!(bucket.send(bucket.put("key")).await.unwrap().meta.version_id.is_some());
        });
    }
}

#[test]
fn the_repeat_of_a_rebuild_that_was_cut_short_ends_it_and_gives_up_no_further_disk() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, object) = (&scene.cluster, name(PLAIN_BUCKET, "key"));
        scene.put_off_evictions().await;
        scene.put(&object).await;
        let lose_two_disks = async || {
            scene.come_to_rest().await;
            scene.nodes[..2].iter().for_each(|node| _ = node.swap_drive(cluster, Drive::default()));
            scene.nodes[..2].iter().for_each(|node| node.start(cluster));
            sleep(LONG).await;
        };
        lose_two_disks().await;
        // The leader that dies has got this far.
        let (order, nodes) = (Order::by("sim"), vec![scene.nodes[0].id, scene.nodes[1].id]);
        let change = Administration::GiveUpDisks { nodes, detail: String::new() };
        operator::ask(cluster, Administer { order: order.clone(), change }).await.unwrap();

        let repeat =
            || operator::ask(cluster, RebuildRanges { order: order.clone(), dry_run: false });
        assert!(!repeat().await.unwrap().is_empty());
        sleep(LONG).await;
        crate::objects::send(&scene, request(Method::GET, &object)).await.unwrap();
        lose_two_disks().await;
        assert!(repeat().await.unwrap_err().to_string().contains("carried out before"));
    });
}
