//! Reads of a chunk that its group has moved on without.

use keyfall_proto::operator::NodeChange;
use keyfall_replicas::{Demand, ReplicaError};
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET};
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
