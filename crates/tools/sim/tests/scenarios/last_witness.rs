//! A group that refills from its last witness may have left a chunk behind.

use keyfall_proto::operator::ListNodes;
use keyfall_sim::cluster::{Drive, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name};

#[test]
fn a_write_that_only_two_replaced_disks_have_is_missed_and_comes_back_with_one() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, pair) = (&scene.cluster, &scene.nodes[3..]);
        scene.put_off_evictions().await;
        let (chunk, third) = loop {
            let chunk = scene.put(&name(PLAIN_BUCKET, &rand::random::<u32>().to_string())).await;
            let (mut members, _) = scene.placement(chunk.group);
            members.retain(|it| it.id < pair[0].id);
            if let [third] = &members[..] {
                break (chunk, third.clone());
            }
        };
        scene.come_to_rest().await;
        lose(&third, &chunk).await;
        // The oracle must expect that it has no majority.
        cluster.rotted.lock().insert(chunk.id);
        let taken: Vec<_> =
            pair.iter().map(|node| node.swap_drive(cluster, Drive::default())).collect();
        pair.iter().for_each(|node| node.start(cluster));
        sleep(LONG).await;
        let nodes = operator::ask(cluster, ListNodes).await.unwrap();
        let listed = nodes.iter().find(|node| node.id == third.id).unwrap();
        assert!(!listed.settled, "nobody misses the chunk");
        assert_eq!(listed.blockers[0].kind, "no-good-copy");

        pair[0].swap_drive(cluster, taken[0].repaired());
        pair[0].start(cluster);
        eventually("its copy", || has(&third, &chunk)).await;
        scene.come_to_rest().await;
    });
}
