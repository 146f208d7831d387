//! Reads through a gateway that holds no replica, while the range loses its leader.

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::simulate;
use keyfall_sim::world::State;
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::scene::{Scene, name};

const FAILOVER: Duration = Duration::from_secs(2);

struct Roles {
    scene: Scene,
    object: ObjectName,
    voters: Vec<NodeId>,
    leader: Arc<Node>,
    /// It has no replica of the range, so it hears of no election.
    reader: Arc<Node>,
    bystander: Arc<Node>,
    writer: Arc<Node>,
}

impl Roles {
    async fn cast() -> Self {
        let mut shape = Shape::of(12);
        shape.settings.lease = Duration::from_secs(5);
        let scene = Scene::shaped(shape).await;
        scene.put_off_evictions().await;
        let object = name(PLAIN_BUCKET, "object");
        scene.put(&object).await;
        let led = |node: &Arc<Node>| {
            let mut hosted = node.started()?.node.storage()?.ranges.hosted().into_iter();
            let (range, _) = hosted
                .find(|(range, it)| it.is_leader && range.span.contains(&object.position()))?;
            Some((node.clone(), range.voters))
        };
        let (leader, voters) = scene.nodes.iter().find_map(led).unwrap();
        let mut free = scene.nodes.iter().map(|node| node.id).filter(|id| !voters.contains(id));
        let (reader, bystander) = (free.next().unwrap(), free.next().unwrap());
        let writer = *voters.iter().find(|voter| **voter != leader.id).unwrap();
        let [reader, bystander, writer] =
            [reader, bystander, writer].map(|id| scene.cluster.node(id));
        let roles = Self { scene, object, voters, leader, reader, bystander, writer };
        roles.read().await;
        roles
    }

    /// The history checks what it returns.
    async fn read(&self) {
        let gateway = self.reader.storage().unwrap();
        assert!(self.scene.clients.get(&gateway, &self.object).await.unwrap());
    }

    /// Has no chunks, so it needs only the range.
    async fn write(&self) -> bool {
        self.scene
            .clients
            .put(&self.writer.storage().unwrap(), &self.object, 0, false)
            .await
            .is_ok()
    }

    fn cut(&self, node: &Node, others: &[Arc<Node>]) {
        others
            .iter()
            .filter(|other| other.id != node.id)
            .for_each(|other| self.scene.cluster.network.cut(node.id, other.id));
    }

    /// Only the reader still reaches the leader.
    fn hide_leader(&self) {
        let mut others = self.scene.cluster.nodes();
        others.retain(|node| node.id != self.reader.id);
        self.cut(&self.leader, &others);
    }
}

#[test]
fn a_reader_that_hears_only_from_the_replaced_leader_and_not_from_control_gets_no_old_answer() {
    simulate(async {
        let roles = Roles::cast().await;
        roles.cut(&roles.reader, &roles.scene.cluster.key_nodes());
        roles.hide_leader();
        assert!(timeout(FAILOVER, roles.write()).await.unwrap());
        roles.read().await;
    });
}

#[test]
fn a_range_serves_though_its_leader_and_every_node_without_a_replica_are_lost() {
    simulate(async {
        let roles = Roles::cast().await;
        let cluster = &roles.scene.cluster;
        for node in roles.scene.nodes.iter().filter(|node| !roles.voters.contains(&node.id)) {
            node.crash(cluster, Crash::Kill);
        }
        roles.leader.crash(cluster, Crash::Kill);
        assert!(timeout(FAILOVER, roles.write()).await.unwrap());
    });
}

#[test]
fn a_leader_and_any_one_other_node_may_freeze() {
    simulate(async {
        let roles = Roles::cast().await;
        let began = Instant::now();
        [&roles.leader, &roles.bystander].iter().for_each(|node| node.freeze(State::Paused));
        roles.read().await;
        assert!(roles.write().await);
        println!("served after {:?}", began.elapsed());
        assert!(began.elapsed() < FAILOVER);
        sleep(Duration::from_secs(10)).await;
        [&roles.leader, &roles.bystander].iter().for_each(|node| node.thaw());
        roles.read().await;
    });
}
