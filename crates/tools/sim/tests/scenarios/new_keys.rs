//! Access keys that are newer than a node's view, while its lease still runs.

use std::time::Duration;

use keyfall_net::Request as _;
use keyfall_proto::keys::AccessSecret;
use keyfall_proto::lease::{Renew, RenewDisks, WatchView};
use keyfall_proto::operator::{AddAccessKey, Order, RevokeAccessKey};
use keyfall_proto::view::Rights;
use keyfall_s3_client::{Credentials, Method, Request};
use keyfall_sim::cluster::{PLAIN_BUCKET, Shape};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene};

async fn add_key(scene: &Scene) -> (String, Credentials) {
    let (cluster, order) = (&scene.cluster, Order::by("sim"));
    let rights = Rights { write: true, release_locks: false, terms: None };
    let add = AddAccessKey { order, tenant: cluster.tenants()[0].name.clone(), rights };
    let key = operator::ask(cluster, add).await.unwrap();
    let ask = AccessSecret { access_key: key.access_key.clone(), revision: key.revision };
    let (process, net) = cluster.key_nodes()[0].process().unwrap();
    let secret = process.run(async move { net.call(net.me(), ask, LONG).await });
    let secret = secret.await.unwrap().unwrap().unwrap();
    let credentials = Credentials::new(&key.access_key, &secret.0);
    (key.access_key, credentials)
}

fn listing() -> Request {
    Request::new(Method::GET, PLAIN_BUCKET, "")
}

/// Of the first node's answer.
async fn status(scene: &Scene, credentials: &Credentials, request: Request) -> u16 {
    let node = scene.nodes[0].serving().expect("the node has its lease");
    let request = credentials.sign(request, "s3", jiff::Timestamp::now()).unwrap();
    let gateway = node.gateway.clone();
    node.process.run(async move { gateway.handle(request).await.status().as_u16() }).await.unwrap()
}

fn cut_off_from_control(scene: &Scene) {
    for voter in scene.cluster.key_nodes() {
        scene.cluster.network.cut(scene.nodes[0].id, voter.id);
    }
}

#[test]
fn a_node_that_is_cut_off_from_control_calls_no_key_unknown() {
    simulate(async {
        let scene = Scene::of(3).await;
        cut_off_from_control(&scene);
        let (id, key) = add_key(&scene).await;
        assert_eq!(status(&scene, &key, listing()).await, 503);

        scene.cluster.network.heal();
        sleep(LONG).await;
        assert_eq!(status(&scene, &key, listing()).await, 200);
        let tenant = scene.cluster.tenants()[0].name.clone();
        let revoke = RevokeAccessKey { order: Order::by("sim"), tenant, access_key: id };
        operator::ask(&scene.cluster, revoke).await.unwrap();
        assert_eq!(status(&scene, &key, listing()).await, 403);
    });
}

#[test]
fn a_node_that_is_cut_off_from_control_forbids_no_preflight_for_a_new_key() {
    simulate(async {
        let scene = Scene::of(3).await;
        cut_off_from_control(&scene);
        let (_, key) = add_key(&scene).await;
        let preflight = Request::new(Method::OPTIONS, PLAIN_BUCKET, "0")
            .header("origin", "https://example.com")
            .header("access-control-request-method", "GET");
        assert_eq!(status(&scene, &key, preflight).await, 503);
    });
}

#[test]
fn a_node_whose_renewals_arrive_but_whose_views_do_not_calls_no_key_unknown() {
    simulate(async {
        let scene = Scene::of(3).await;
        let node = scene.nodes[0].id;
        scene.cluster.network.watch(move |message| {
            LONG * u32::from(message.to == node && message.method == WatchView::METHOD)
        });
        let (_, key) = add_key(&scene).await;
        assert_eq!(status(&scene, &key, listing()).await, 503);
    });
}

#[test]
fn unknown_keys_are_refused_under_a_long_lease_and_cost_control_few_renewals() {
    simulate(async {
        let mut shape = Shape::of(3);
        shape.settings.lease = Duration::from_secs(30);
        let scene = &Scene::shaped(shape).await;
        let renewals = || {
            let sent = scene.nodes[0].process().unwrap().1.calls_sent();
            [Renew::METHOD, RenewDisks::METHOD].iter().filter_map(|it| sent.get(it)).sum::<u64>()
        };
        let before = renewals();
        let strangers = (0..100).map(|nth| async move {
            sleep(Duration::from_millis(100) * nth).await;
            status(scene, &Credentials::new("UNKNOWN", "secret"), listing()).await
        });
        assert_eq!(futures::future::join_all(strangers).await, [403; 100]);
        assert!(renewals() - before <= 12);
    });
}
