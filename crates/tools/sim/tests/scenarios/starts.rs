//! Faults that meet a node while it starts.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::operator::ListNodes;
use keyfall_proto::view::NodeKind;
use keyfall_sim::cluster::{Crash, Drive, Node, PLAIN_BUCKET};
use keyfall_sim::{operator, simulate};
use keyfall_types::{Incarnation, Start};
use tokio::time::sleep;

use crate::scene::{LONG, Scene, eventually, has, lose, name};

#[test]
fn a_voter_whose_log_fails_while_it_waits_for_the_others_starts_again() {
    simulate(async {
        let scene = Scene::of(3).await;
        let (cluster, voters) = (&scene.cluster, scene.cluster.key_nodes());
        voters.iter().for_each(|voter| voter.crash(cluster, Crash::Kill));
        voters[..2].iter().for_each(|voter| voter.start(cluster));
        sleep(Duration::from_secs(2)).await;
        for voter in &voters[..2] {
            voter.drive.lock().whole().at("control/1/raft").fail_syncs(1);
        }
        voters[2].start(cluster);
        eventually("every lease", || voters.iter().all(|voter| voter.has_lease())).await;
        assert!(cluster.trace.counts().contains_key("exit"), "no sync failed");
    });
}

#[test]
fn d6_a_power_cut_before_the_first_answer_is_no_lost_disk() {
    simulate(async {
        let cluster = &Scene::of(3).await.cluster;
        cluster.join(NodeKind::Storage);
        let node = cluster.storage_nodes().pop().unwrap();
        let listed = || cluster.control.view().nodes.get(&node.id).cloned();
        let slow = Duration::from_millis(100);
        cluster
            .key_nodes()
            .iter()
            .for_each(|it| cluster.network.delay_one_way(it.id, node.id, slow));
        for start in 1..=2 {
            eventually("its start", || listed().is_some_and(|it| it.start == Start(start))).await;
            node.crash(cluster, Crash::PowerLoss);
            node.start(cluster);
        }
        eventually("its lease", || node.has_lease()).await;
        assert_eq!(listed().unwrap().incarnation, Incarnation::FIRST);
    });
}

#[test]
fn a4_a_write_that_only_two_stand_ins_have_is_missed_and_comes_back_with_either() {
    simulate(async {
        let scene = Scene::of(5).await;
        let (cluster, pair) = (&scene.cluster, &scene.nodes[3..]);
        scene.put_off_evictions().await;
        let swap = |node: &Arc<Node>, drive: Drive| {
            let taken = node.swap_drive(cluster, drive.repaired());
            node.start(cluster);
            taken
        };
        let mut mounts = Vec::new();
        for node in pair {
            mounts.push(swap(node, Drive::default()));
            scene.come_to_rest().await;
        }
        let (chunk, third) = loop {
            let chunk = scene.put(&name(PLAIN_BUCKET, &rand::random::<u32>().to_string())).await;
            let (members, _) = scene.placement(chunk.group);
            if let [third] =
                &members.into_iter().filter(|it| it.id < pair[0].id).collect::<Vec<_>>()[..]
            {
                break (chunk, third.clone());
            }
        };
        lose(&third, &chunk).await;
        // The oracle must expect that it has no majority.
        cluster.rotted.lock().insert(chunk.id);
        let stand_ins: Vec<_> = pair.iter().zip(mounts).map(|(node, it)| swap(node, it)).collect();
        sleep(LONG).await;
        let nodes = operator::ask(cluster, ListNodes).await.unwrap();
        let listed = nodes.iter().find(|node| node.id == third.id).unwrap();
        assert!(!listed.settled, "nobody misses the chunk");
        assert_eq!(listed.blockers[0].kind, "no-good-copy");

        let mount = swap(&pair[0], stand_ins[0].clone());
        eventually("its copy", || has(&third, &chunk)).await;
        scene.come_to_rest().await;
        swap(&pair[0], mount);
        scene.come_to_rest().await;
    });
}
