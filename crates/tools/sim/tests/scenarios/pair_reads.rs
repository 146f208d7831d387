//! A leader that answers alone goes on doing so after it has been replaced (rule 13).

use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::simulate;
use keyfall_sim::world::State;
use keyfall_types::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::scene::{Scene, eventually, name};

const FAILOVER: Duration = Duration::from_secs(2);

struct Roles {
    scene: Scene,
    object: ObjectName,
    leader: Arc<Node>,
    /// It has no replica of the range, so it hears of no election.
    reader: Arc<Node>,
    partner: Arc<Node>,
    writer: Arc<Node>,
}

fn calls(node: &Node, method: &str) -> u64 {
    node.process().unwrap().1.calls_sent().get(method).copied().unwrap_or(0)
}

impl Roles {
    async fn cast() -> Self {
        let mut shape = Shape::of(12);
        shape.settings.lease = Duration::from_secs(5);
        let scene = Scene::shaped(shape).await;
        scene.put_off_evictions().await;
        let pairing = || scene.cluster.control.view().pairing.partners.clone();
        eventually("the pairs", || pairing().len() == scene.nodes.len()).await;
        let object = name(PLAIN_BUCKET, "object");
        scene.put(&object).await;
        let led = |node: &Arc<Node>| {
            let mut hosted = node.started()?.node.storage()?.ranges.hosted().into_iter();
            let (range, _) = hosted
                .find(|(range, it)| it.is_leader && range.span.contains(&object.position()))?;
            Some((node.clone(), range.voters))
        };
        let (leader, voters) = scene.nodes.iter().find_map(led).unwrap();
        let is_free =
            |pair: &(NodeId, NodeId)| !voters.contains(&pair.0) && !voters.contains(&pair.1);
        let (reader, partner) = (*pairing()).clone().into_iter().find(is_free).unwrap();
        let writer = *voters.iter().find(|voter| **voter != leader.id).unwrap();
        let [reader, partner, writer] = [reader, partner, writer].map(|id| scene.cluster.node(id));
        let roles = Self { scene, object, leader, reader, partner, writer };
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
fn a_pair_read_asks_no_follower() {
    simulate(async {
        let roles = Roles::cast().await;
        let counts =
            || [calls(&roles.leader, "raft.batch.v1"), calls(&roles.reader, "catalog.pairing")];
        let before = counts();
        for _ in 0..50 {
            roles.read().await;
        }
        let [raft, partner] = [0, 1].map(|kind| counts()[kind] - before[kind]);
        assert!(raft < 25 && partner == 50, "{raft} calls of Raft, and {partner} to the partner");
    });
}

#[test]
fn rule_13_either_node_of_a_pair_knows_that_the_leader_was_replaced() {
    simulate(async {
        for reader_is_told in [false, true] {
            let roles = Roles::cast().await;
            let untold = if reader_is_told { &roles.partner } else { &roles.reader };
            roles.cut(untold, &roles.scene.cluster.key_nodes());
            roles.hide_leader();
            assert!(timeout(FAILOVER, roles.write()).await.unwrap());
            roles.read().await;
        }
    });
}

#[test]
fn rule_13_a_range_stands_still_while_a_whole_pair_may_believe_its_last_leader() {
    simulate(async {
        let roles = Roles::cast().await;
        for node in [&roles.reader, &roles.partner] {
            roles.cut(node, &roles.scene.cluster.key_nodes());
        }
        roles.hide_leader();
        let is_written = timeout(FAILOVER, roles.write()).await.is_ok();
        roles.read().await;
        assert!(!is_written);
        roles.scene.cluster.network.heal();
        assert!(roles.write().await);
        roles.read().await;
    });
}

#[test]
fn a_pair_that_is_lost_with_the_leader_holds_up_the_range_until_one_of_them_starts() {
    simulate(async {
        let roles = Roles::cast().await;
        let cluster = &roles.scene.cluster;
        for node in [&roles.leader, &roles.reader, &roles.partner] {
            node.crash(cluster, Crash::Kill);
        }
        assert!(!roles.write().await);
        roles.partner.start(cluster);
        assert!(roles.write().await);
    });
}

#[test]
fn a_leader_and_any_one_other_node_may_freeze() {
    simulate(async {
        let roles = Roles::cast().await;
        let began = Instant::now();
        [&roles.leader, &roles.partner].iter().for_each(|node| node.freeze(State::Paused));
        roles.read().await;
        assert!(roles.write().await);
        println!("served after {:?}", began.elapsed());
        assert!(began.elapsed() < FAILOVER);
        sleep(Duration::from_secs(10)).await;
        [&roles.leader, &roles.partner].iter().for_each(|node| node.thaw());
        roles.read().await;
    });
}
