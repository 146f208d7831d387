//! Deleting a tenant.

use keyfall_control::state::{Command, DeletionStep};
use keyfall_proto::operator::{EmptyTenant, Order};
use keyfall_sim::cluster::{Crash, PLAIN_BUCKET};
use keyfall_sim::simulate;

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
        let begin = DeletionStep::Begin(Order::by("sim"), tenant());
        cluster.commit(Command::DeleteTenant(begin)).await.unwrap();
        let member = stale.storage().unwrap().member;
        eventually("the news", || member.view().tenants[&tenant()].deletion.is_some()).await;
        voters.iter().for_each(|voter| cluster.network.cut(voter.id, stale.id));
        cluster.commit(Command::DeleteTenant(DeletionStep::Abandon(tenant()))).await.unwrap();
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
