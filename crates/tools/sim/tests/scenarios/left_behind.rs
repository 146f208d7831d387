//! When a group moves on without a chunk, and how that chunk is read.

use std::time::Duration;

use keyfall_proto::operator::NodeChange;
use keyfall_proto::view::Code;
use keyfall_replicas::{Demand, ReplicaError};
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::oracle::Copies;
use keyfall_sim::{operator, simulate};

use crate::scene::{LONG, Scene, eventually, has, lose, name, rot, tenant};

#[test]
fn a_chunk_that_a_move_left_behind_is_read_as_soon_as_its_node_is_back() {
    for is_barred in [false, true] {
        simulate(async {
            let scene = Scene::of(5).await;
            let (cluster, chunk) = (&scene.cluster, scene.put(&name(PLAIN_BUCKET, "key")).await);
            let (members, others) = scene.placement(chunk.group);
            let read = async || {
                let gateway = others[0].serving().unwrap();
                let replicas = gateway.replicas.clone();
                let read = async move { replicas.read(tenant(), &chunk, Demand::Once).await };
                gateway.process.run(read).await.unwrap()
            };
            let holder = &members[0];
            holder.crash(cluster, Crash::Kill);
            cluster.rotted.lock().insert(chunk.id);
            rot(&members[1], &chunk, false);
            lose(&members[2], &chunk).await;
            let is_member = || cluster.control.view().groups[&chunk.group].has_member(holder.id);
            eventually("the move", || !is_member()).await;
            let outcome = read().await;
            assert!(matches!(outcome, Err(ReplicaError::Unavailable(_))), "{outcome:?}");

            if is_barred {
                operator::change_node(cluster, holder.id, NodeChange::Evict).await.unwrap();
            }
            cluster.network.watch(|it| LONG * 9 * u32::from(it.method.starts_with("repair.")));
            holder.start(cluster);
            eventually("its return", || cluster.control.view().is_up(holder.id)).await;
            read().await.unwrap();
            assert!(!scene.placement(chunk.group).0.iter().any(|node| has(node, &chunk)));
        });
    }
}

#[test]
fn rule_10_a_move_gives_a_returning_node_its_new_shard_while_its_old_seat_is_down() {
    simulate(async {
        for code in [Code::FourPlusTwo, Code::ThreePlusThree] {
            let mut shape = Shape::of(7);
            shape.settings.code = code;
            let (scene, object) = (Scene::shaped(shape).await, name(PLAIN_BUCKET, "key"));
            scene.put_off_evictions().await;
            scene.clients.put(&scene.gateway(), &object, 2, false).await.unwrap();
            let (cluster, chunk) = (&scene.cluster, scene.chunks_of(&object).await[0]);
            assert_eq!(Code::of_group(chunk.group), code);
            scene.come_to_rest().await;
            let (members, others) = scene.placement(chunk.group);
            let (returning, source, heir) = (&members[0], &members[1], &others[0]);
            let move_seat = async |from: &Node, to: &Node| {
                scene.take_steps(vec![scene.step_to_move(chunk.group, from.id, to.id)]).await;
                let has_moved = || cluster.control.view().groups[&chunk.group].has_member(to.id);
                eventually("the move", has_moved).await;
            };

            // The node cannot hand its old shard over before the chunk ceases to be safe.
            cluster.network.watch(|it| LONG * u32::from(it.method == "repair.offer"));
            move_seat(returning, heir).await;
            let down =
                Vec::from_iter(members[2..][..code.seats() - code.safe()].iter().chain([heir]));
            down.iter().for_each(|node| node.crash(cluster, Crash::Kill));
            assert!(returning.storage().unwrap().store.entry(chunk.group, chunk.id).is_some());
            move_seat(source, returning).await;
            let copies = Copies::of(cluster);
            assert!(copies.is_kept(cluster, returning.id, &chunk), "{code}");

            cluster.network.watch(|_| Duration::ZERO);
            down.iter().for_each(|node| node.start(cluster));
            scene.come_to_rest().await;
        }
    });
}
