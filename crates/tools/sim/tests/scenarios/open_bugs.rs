//! Known issues of storage. Each test states the right behaviour, and is expected to fail.

use keyfall_proto::operator::{Order, RebuildRanges};
use keyfall_s3_client::Method;
use keyfall_sim::clients::{Failure, request};
use keyfall_sim::cluster::{Drive, PLAIN_BUCKET, until};
use keyfall_sim::{operator, simulate};
use keyfall_store::Admission;
use tokio::time::sleep;

use crate::objects::send;
use crate::scene::{LONG, Scene, lose, name};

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

#[test]
#[should_panic = "open bug: forged-copy-spreads"]
fn repair_does_not_spread_a_forged_copy_that_claims_the_right_digest() {
    simulate(async {
        let scene = Scene::of(3).await;
        let chunk = scene.put(&name(PLAIN_BUCKET, "0")).await;
        let [victim, holder, lacker] = &scene.nodes[..] else { unreachable!() };
        scene.put_off_evictions().await;
        [lacker, victim].iter().for_each(|node| scene.cluster.network.cut(node.id, holder.id));
        let [theirs, ours] = [victim, lacker].map(|node| node.storage().unwrap().store);
        let mut forged = theirs.read(chunk.group, chunk.id).await.unwrap();
        forged.ciphertext = vec![7; forged.ciphertext.len()].into();
        // The oracle must expect that it has no majority.
        scene.cluster.rotted.lock().insert(chunk.id);
        lose(victim, &chunk).await;
        theirs.admit(forged, Admission::Repair).await.unwrap();
        lose(lacker, &chunk).await;
        let has_spread = until(LONG, || ours.has(chunk.group, chunk.id)).await;
        assert!(!has_spread, "open bug: forged-copy-spreads");
    });
}

#[test]
#[should_panic = "open bug: crashed-upload-waits-for-scrub"]
fn a_crashed_uploads_chunk_goes_before_the_next_scrub() {
    simulate(async {
        let mut shape = keyfall_sim::cluster::Shape::of(3);
        shape.settings.scrub_every = LONG * 10_000;
        let scene = Scene::shaped(shape).await;
        let (chunk, _put) = scene.begin_put(&name(PLAIN_BUCKET, "0")).await;
        scene.nodes[0].crash(&scene.cluster, keyfall_sim::cluster::Crash::Kill);
        scene.nodes[0].start(&scene.cluster);
        scene.wait_until_all_serve().await;
        let is_gone = || !scene.nodes.iter().any(|node| crate::scene::has(node, &chunk));
        assert!(until(LONG * 3, is_gone).await, "open bug: crashed-upload-waits-for-scrub");
    });
}
