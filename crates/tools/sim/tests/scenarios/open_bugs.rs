//! Known issues of storage. Each test states the right behaviour, and is expected to fail.

use keyfall_proto::operator::{Order, RebuildRanges};
use keyfall_s3_client::Method;
use keyfall_sim::clients::{Failure, request};
use keyfall_sim::cluster::{Drive, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::objects::send;
use crate::scene::{LONG, Scene, name};

#[test]
#[should_panic = "open bug: rebuild-loses-last-writes"]
fn a_rebuild_keeps_the_writes_that_its_remaining_voter_had_not_received() {
    simulate(async {
        let (scene, object) = (Scene::of(3).await, name(PLAIN_BUCKET, "late"));
        let (cluster, remaining, lost) = (&scene.cluster, &scene.nodes[2], &scene.nodes[..2]);
        scene.put_off_evictions().await;
        scene.come_to_rest().await;
        lost.iter().for_each(|node| cluster.network.cut(node.id, remaining.id));
        send(&scene, request(Method::PUT, &object).digested_body("")).await.unwrap();
        lost.iter().for_each(|node| _ = node.swap_drive(cluster, Drive::default()));
        cluster.network.heal();
        lost.iter().for_each(|node| node.start(cluster));
        sleep(LONG).await;
        operator::ask(cluster, RebuildRanges { order: Order::by("sim"), dry_run: false })
            .await
            .unwrap();
        sleep(LONG).await;
        let read = send(&scene, request(Method::GET, &object)).await;
        let is_lost = matches!(&read, Err(Failure::Status(_, code, _)) if code == "NoSuchKey");
        assert!(!is_lost, "open bug: rebuild-loses-last-writes");
        read.unwrap();
    });
}
