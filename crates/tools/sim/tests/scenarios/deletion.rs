//! Deleting a tenant, and other rights to write that end.

use std::time::Duration;

use keyfall_control::state::{Command, DeletionStep};
use keyfall_proto::operator::{DeleteTenant, EmptyTenant, IsBeingEmptied, Order, RevokeAccessKey};
use keyfall_s3_client::Method;
use keyfall_sim::clients::request;
use keyfall_sim::cluster::{Crash, LOCKED_BUCKET, Node, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use keyfall_types::Timestamp;
use tokio::time::{sleep, timeout};

use crate::objects::{retain, send};
use crate::scene::{LONG, Scene, eventually, name, tenant};

#[test]
fn a_node_that_missed_the_end_of_a_deletion_deletes_nothing_for_a_late_call() {
    simulate(async {
        let (scene, object) = (Scene::of(5).await, name(PLAIN_BUCKET, "0"));
        let (cluster, stale) = (&scene.cluster, &scene.nodes[3]);
        let (voters, chunk) = (cluster.key_nodes(), scene.put(&object).await);
        scene.put_off_evictions().await;
        // The deletion's first call waits for this one's lease.
        scene.nodes[4].crash(cluster, Crash::Kill);
        let order = Order::by("sim");
        let cleared = DeletionStep::Cleared((tenant(), order.id));
        for step in [DeletionStep::Begin(order, tenant()), cleared] {
            cluster.commit(Command::DeleteTenant(step)).await.unwrap();
        }
        let member = stale.storage().unwrap().member;
        eventually("the news", || member.view().tenants[&tenant()].deletion.is_some()).await;
        voters.iter().for_each(|voter| cluster.network.cut(voter.id, stale.id));
        cluster.commit(Command::DeleteTenant(DeletionStep::Cancel(tenant()))).await.unwrap();
        eventually("its lease's end", || !stale.has_lease()).await;

        // A call reaches it, and still no view.
        cluster.network.heal();
        voters.iter().for_each(|voter| cluster.network.cut_one_way(stale.id, voter.id));
        let ((process, net), to, id) = (voters[0].process().unwrap(), stale.id, tenant());
        _ = process.run(async move { net.call(to, EmptyTenant(id), LONG).await }).await;
        assert!(member.view().tenants[&id].deletion.is_some(), "not set up");
        assert_eq!(scene.chunks_of(&object).await, [chunk]);
    });
}

#[test]
fn a_lock_that_the_orders_count_missed_ends_the_deletion_with_nothing_lost() {
    simulate(async {
        let scene = Scene::of(3).await;
        // Its bucket is emptied first.
        let object = name(LOCKED_BUCKET, "free");
        scene.put(&object).await;
        retain(&scene, "kept", LONG * 100).await;
        let begin = DeletionStep::Begin(Order::by("sim"), tenant());
        scene.cluster.commit(Command::DeleteTenant(begin)).await.unwrap();
        eventually("its end", || scene.cluster.state().view.tenants[&tenant()].deletion.is_none())
            .await;
        sleep(Duration::from_secs(1)).await;
        send(&scene, request(Method::GET, &object)).await.unwrap();
    });
}

#[test]
fn a_deletion_counts_a_retention_by_the_clocks_that_its_deletes_go_by() {
    simulate(async {
        let scene = Scene::of(3).await;
        retain(&scene, "kept", Duration::from_secs(5)).await;
        scene.cluster.key_nodes().iter().for_each(|node| node.wall.set_ahead_ms(-600_000));
        sleep(Duration::from_secs(10)).await;
        let tenant = scene.cluster.tenant(tenant()).name.clone();
        let delete = DeleteTenant { order: Order::by("sim"), tenant };
        let refusal = operator::ask(&scene.cluster, delete).await.unwrap_err();
        assert!(format!("{refusal:?}").contains("held or retained"), "{refusal:?}");
    });
}

/// The node that leads no range, whose calls to the others are lost until the network is healed.
fn cut_off_a_gateway(scene: &Scene) -> &Node {
    let leads = |node: &Node| {
        let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
        hosted.iter().any(|(_, status)| status.is_leader)
    };
    let gateway = scene.nodes.iter().find(|node| !leads(node)).unwrap();
    let others = scene.nodes.iter().filter(|other| other.id != gateway.id);
    others.for_each(|other| scene.cluster.network.cut_one_way(gateway.id, other.id));
    gateway
}

async fn revoke_access_key(scene: &Scene) {
    let (order, tenant) = (Order::by("sim"), scene.cluster.tenant(tenant()));
    let access_key = scene.cluster.state().access.keys_of(tenant.id)[0].0.clone();
    let revoke = RevokeAccessKey { order, tenant: tenant.name.clone(), access_key };
    operator::ask(&scene.cluster, revoke).await.unwrap();
}

#[test]
fn a_write_that_its_range_refuses_for_a_revoked_key_is_told_so() {
    simulate(async {
        let (scene, delay) = (Scene::of(6).await, keyfall_sim::world::TICK);
        scene.cluster.network.set_delay(delay, delay);
        let client = async |nth: u32| {
            let gateway = scene.nodes[nth as usize % 6].storage().unwrap();
            let delete = || request(Method::DELETE, &name(PLAIN_BUCKET, &nth.to_string()));
            sleep(delay / 10 * nth).await;
            loop {
                if let Err(failure) = scene.clients.send(&gateway, tenant(), delete()).await {
                    let said = format!("{failure:?}");
                    return assert!(said.contains("InvalidAccessKeyId"), "{said}");
                }
            }
        };
        let revoke = async {
            // Gateways learn meanwhile how long a commit takes. One that they hedge may have applied.
            sleep(Duration::from_secs(2)).await;
            revoke_access_key(&scene).await;
        };
        tokio::join!(futures::future::join_all((0..60).map(client)), revoke);
    });
}

#[test]
fn a_commit_that_is_held_up_does_not_outlast_its_access_key() {
    simulate(async {
        let (scene, object) = (Scene::of(6).await, name(PLAIN_BUCKET, "0"));
        let (cluster, chunk) = (&scene.cluster, scene.put(&object).await);
        let gateway = cut_off_a_gateway(&scene).storage().unwrap();
        let revoke = async {
            sleep(Duration::from_millis(200)).await;
            revoke_access_key(&scene).await;
            cluster.network.heal();
        };
        let (deleted, ()) = tokio::join!(scene.clients.delete(&gateway, &object), revoke);
        assert!(deleted.is_err());
        assert_eq!(scene.chunks_of(&object).await, [chunk]);
    });
}

#[test]
fn a_clock_that_steps_back_does_not_stop_a_deletion_half_way() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(PLAIN_BUCKET, "free"));
        let cluster = &scene.cluster;
        scene.put(&object).await;
        let (kept, until) = (name(LOCKED_BUCKET, "kept"), Timestamp::now().plus(LONG / 8));
        scene.put(&kept).await;
        let retention = format!(
            "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{until}</RetainUntilDate></Retention>"
        );
        let lock = request(Method::PUT, &kept).query("retention", "").digested_body(retention);
        send(&scene, lock).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        // The deletes begin only once the nodes have heard control's new time.
        let method = <IsBeingEmptied as keyfall_net::Request>::METHOD;
        cluster.network.watch(move |it| Duration::from_secs(2) * u32::from(it.method == method));
        let begin = DeletionStep::Begin(Order::by("sim"), tenant());
        cluster.commit(Command::DeleteTenant(begin)).await.unwrap();
        eventually("the count", || cluster.state().access.keys_of(tenant()).is_empty()).await;
        cluster.key_nodes().iter().for_each(|node| node.wall.set_ahead_ms(-600_000));
        sleep(LONG).await;
        assert!(cluster.state().view.tenants[&tenant()].deletion.is_some(), "it was called off");
        assert_eq!(scene.chunks_of(&object).await, [], "it had not begun");
        assert_ne!(scene.chunks_of(&kept).await, [], "one clock ended the retention");

        cluster.key_nodes().iter().for_each(|node| node.wall.set_ahead_ms(0));
        let goes_on = async {
            while !scene.chunks_of(&kept).await.is_empty() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(LONG, goes_on).await.unwrap();
    });
}
