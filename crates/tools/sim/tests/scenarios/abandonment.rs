//! Voters that wait for a dead node, and the orders and the setting that end the wait.

use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::Disk;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::control::ControlError;
use keyfall_proto::operator::{
    Abandon, AbandonWithoutLeader, Abandonment, Administer, Administration, ListNodes, NoVote,
    NodeChange, Order, OverrideError, OverrideRecovery, SkipOwnRecovery, WhyNoVote,
};
use keyfall_proto::settings::SettingsChange;
use keyfall_sim::cluster::{Crash, Node, PLAIN_BUCKET, Shape};
use keyfall_sim::runbook::{abandon, advised_to_abandon, ask_itself, order_to_abandon};
use keyfall_sim::{operator, simulate};
use keyfall_types::{Incarnation, NodeId};
use tokio::time::{Instant, sleep, timeout};

use crate::scene::{LONG, Scene, eventually, has, lose, name};

const PROMISED: Duration = Duration::from_secs(5);
/// By then every node that runs has started, and control has seen which are down.
const A_WHILE: Duration = Duration::from_secs(12);

fn object() -> ObjectName {
    name(PLAIN_BUCKET, "before")
}

impl Scene {
    async fn with_an_object(key_nodes: u32, storage_nodes: u32) -> Self {
        let scene = Self::shaped(Shape { key_nodes, ..Shape::of(storage_nodes) }).await;
        scene.put(&object()).await;
        scene.come_to_rest().await;
        scene
    }

    /// Every node loses power, and all but the `dead` start again.
    fn cut_power(&self, dead: &[NodeId]) {
        let nodes = self.cluster.nodes();
        nodes.iter().for_each(|node| node.crash(&self.cluster, Crash::PowerLoss));
        let survivors = nodes.iter().filter(|node| !dead.contains(&node.id));
        survivors.for_each(|node| node.start(&self.cluster));
    }

    async fn serves_within(&self, limit: Duration) -> bool {
        let read = async {
            loop {
                if let Some(gateway) = self.nodes.iter().find_map(|node| node.serving())
                    && matches!(self.clients.get(&gateway, &object()).await, Ok(true))
                {
                    return;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(limit, read).await.is_ok()
    }

    async fn abandon(&self, nodes: &[NodeId]) -> Result<Abandonment, OverrideError> {
        abandon(&self.cluster, order_to_abandon(&self.cluster, nodes)).await
    }

    async fn follow_the_advice(&self, dead: &[NodeId]) -> Abandonment {
        assert_eq!(Vec::from_iter(advised_to_abandon(&self.cluster).await), dead);
        let began = Instant::now();
        let done = self.abandon(dead).await.unwrap();
        assert!(self.serves_within(PROMISED.saturating_sub(began.elapsed())).await, "too late");
        done
    }

    async fn administer(&self, change: Administration) {
        operator::ask(&self.cluster, Administer { order: Order::by("sim"), change }).await.unwrap();
    }

    async fn trust_syncs(&self, trusts: bool) {
        let change = SettingsChange { trust_syncs: Some(trusts), ..Default::default() };
        self.administer(Administration::Settings(change)).await;
    }

    async fn crash_beside_a_dead_one(&self, node: &Arc<Node>) {
        node.crash(&self.cluster, Crash::PowerLoss);
        node.start(&self.cluster);
        sleep(A_WHILE).await;
    }
}

#[track_caller]
fn blockers(outcome: Result<Abandonment, OverrideError>) -> Vec<String> {
    match outcome {
        Err(OverrideError::Control(ControlError::Blocked(blockers))) => {
            blockers.into_iter().map(|blocker| blocker.kind).collect()
        }
        other => panic!("it was not refused: {other:?}"),
    }
}

#[test]
fn ranges_wait_for_a_dead_voter_through_any_timer_or_eviction_until_it_is_abandoned() {
    for storage_nodes in [3, 5] {
        simulate(async move {
            let scene = Scene::with_an_object(3, storage_nodes).await;
            let (cluster, dead) = (&scene.cluster, scene.nodes[0].id);
            scene.cut_power(&[dead]);
            assert!(!scene.serves_within(cluster.shape().settings.evict_after + LONG).await);
            _ = operator::change_node(cluster, dead, NodeChange::Evict).await;
            assert!(!scene.serves_within(LONG).await);
            let done = scene.follow_the_advice(&[dead]).await;
            assert!(done.has_leader && done.ranges.is_empty(), "{done:?}");
            assert_eq!(scene.abandon(&[dead]).await.unwrap().nodes, done.nodes);
        });
    }
}

#[test]
fn one_order_ends_the_wait_of_all_key_voters_and_control_then_evicts_the_dead_ones() {
    for (voters, dead) in [(3, 1), (5, 1), (5, 2)] {
        simulate(async move {
            let scene = Scene::with_an_object(voters, 3).await;
            let dead = Vec::from_iter((1..=dead).map(NodeId));
            scene.cut_power(&dead);
            assert!(!scene.serves_within(LONG).await);
            let dry_run = Abandon { dry_run: true, ..order_to_abandon(&scene.cluster, &dead) };
            assert!(!abandon(&scene.cluster, dry_run).await.unwrap().may_be_lost.is_empty());
            assert!(!scene.serves_within(A_WHILE).await, "the dry run changed something");
            assert!(!scene.follow_the_advice(&dead).await.has_leader);
            let are_evicted = || dead.iter().all(|id| scene.cluster.control.view().is_evicted(*id));
            eventually("their eviction", are_evicted).await;
            scene.reprotect().await;
            eventually("the destruction", || scene.is_destroyed()).await;
        });
    }
}

#[test]
fn control_gets_a_leader_though_a_voter_forgets_the_order_and_the_abandoned_one_returns() {
    for first in 0..3 {
        simulate(async move {
            let scene = Scene::with_an_object(3, 3).await;
            let cluster = &scene.cluster;
            let [dead, steady, forgetful] =
                [0, 1, 2].map(|nth| cluster.key_nodes()[(first + nth) % 3].clone());
            // If it leads, its log is now the longest.
            [&steady, &forgetful].iter().for_each(|it| it.crash(cluster, Crash::PowerLoss));
            let change = SettingsChange { evict_after: Some(LONG), ..Default::default() };
            let order =
                Administer { order: Order::by("sim"), change: Administration::Settings(change) };
            _ = timeout(Duration::from_millis(200), ask_itself(&dead, order)).await;
            scene.cut_power(&[dead.id]);
            sleep(A_WHILE).await;

            scene.abandon(&[dead.id]).await.unwrap();
            forgetful.crash(cluster, Crash::PowerLoss);
            [&forgetful, &dead].iter().for_each(|it| it.start(cluster));
            assert!(scene.serves_within(LONG).await, "node {} was abandoned", dead.id);
            eventually("its eviction", || cluster.control.view().is_evicted(dead.id)).await;
        });
    }
}

#[test]
fn a_node_that_is_up_is_not_abandoned_and_nor_is_any_without_most_voters() {
    simulate(async {
        let scene = Scene::with_an_object(5, 3).await;
        let ([one, two, three], storage) = ([1, 2, 3].map(NodeId), scene.nodes[0].id);
        assert_eq!(blockers(scene.abandon(&[one, storage]).await), ["node-up"; 2]);
        scene.cut_power(&[one, two, three]);
        sleep(A_WHILE).await;
        assert_eq!(advised_to_abandon(&scene.cluster).await, [].into());
        assert_eq!(blockers(scene.abandon(&[one, two, three]).await), ["no-quorum"]);
        scene.cluster.node(three).start(&scene.cluster);
        sleep(A_WHILE).await;
        assert_eq!(blockers(scene.abandon(&[one, two, three]).await), ["node-up"]);
        assert_eq!(blockers(scene.abandon(&[one]).await), ["no-leader"]);
        [one, two].into_iter().for_each(|id| scene.cluster.node(id).start(&scene.cluster));
        scene.come_to_rest().await;
        assert_eq!(scene.cluster.control.view().abandoned().count(), 0);
    });
}

#[test]
fn with_trusted_syncs_a_power_cut_that_a_minority_does_not_survive_ends_unaided() {
    for (voters, storage_nodes) in [(3, 3), (5, 5)] {
        simulate(async move {
            let scene = Scene::with_an_object(voters, storage_nodes).await;
            let dead = [NodeId(1), scene.nodes[0].id];
            scene.put_off_evictions().await;
            scene.trust_syncs(true).await;
            scene.cut_power(&dead);
            assert!(scene.serves_within(A_WHILE).await);
            dead.iter().for_each(|id| scene.cluster.node(*id).start(&scene.cluster));
            scene.come_to_rest().await;
            let view = scene.cluster.control.view();
            assert!(view.nodes.values().all(|node| node.incarnation == Incarnation::FIRST));
        });
    }
}

#[test]
fn a_voter_that_missed_the_end_of_trusted_syncs_elects_no_leader_by_them() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        scene.trust_syncs(true).await;
        scene.cluster.node(NodeId(2)).crash(&scene.cluster, Crash::PowerLoss);
        scene.trust_syncs(false).await;
        scene.cut_power(&[NodeId(1)]);
        assert!(!scene.serves_within(LONG).await);
        scene.follow_the_advice(&[NodeId(1)]).await;
    });
}

#[test]
fn a_majority_that_went_back_to_trusted_syncs_elects_no_leader_by_them() {
    for storage_is_up in [true, false] {
        simulate(async move {
            let scene = Scene::with_an_object(3, 3).await;
            let voters = [2, 3].map(|id| scene.cluster.node(NodeId(id)));
            scene.trust_syncs(true).await;
            scene.come_to_rest().await;
            let images = voters.each_ref().map(|voter| voter.drive.lock().image());
            scene.trust_syncs(false).await;
            for (voter, image) in voters.iter().zip(images) {
                voter.swap_drive(&scene.cluster, image.repaired());
            }
            let storage = scene.nodes.iter().map(|node| node.id).filter(|_| !storage_is_up);
            scene.cut_power(&Vec::from_iter(storage.chain([NodeId(1)])));
            sleep(LONG).await;
            for voter in &voters {
                let why = ask_itself(voter, WhyNoVote).await.flatten();
                assert!(matches!(why, Some(NoVote::Awaits { .. })), "it went on without the first");
            }
        });
    }
}

#[test]
fn a_voter_that_missed_the_removal_of_a_token_obeys_no_order_with_it() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, stale, hash) = (&scene.cluster, NodeId(2), Some("0".repeat(64)));
        let set = |token_hash| Administration::SetAdmin { name: "dana".into(), token_hash };
        scene.administer(set(hash.clone())).await;
        cluster.node(stale).crash(cluster, Crash::PowerLoss);
        scene.administer(set(None)).await;
        scene.cut_power(&[NodeId(1)]);
        sleep(A_WHILE).await;

        let (voter, order) = (cluster.node(stale), Order { token_hash: hash, ..Order::by("dana") });
        let skip = SkipOwnRecovery { order: order.clone(), node: voter.name() };
        assert_eq!(ask_itself(&voter, skip).await, Some(Err(OverrideError::TokenWithdrawn)));
        let abandon =
            AbandonWithoutLeader(Abandon { order, ..order_to_abandon(cluster, &[NodeId(1)]) });
        assert_eq!(ask_itself(&voter, abandon).await, Some(Err(OverrideError::TokenWithdrawn)));
        assert!(!scene.serves_within(A_WHILE).await);
    });
}

#[test]
fn a_repeated_order_skips_no_later_recovery_of_a_key_voter_even_on_an_old_disk() {
    for is_committed in [false, true] {
        simulate(async move {
            let scene = Scene::with_an_object(3, 3).await;
            let (cluster, voter) = (&scene.cluster, scene.cluster.node(NodeId(2)));
            cluster.node(NodeId(1)).crash(cluster, Crash::PowerLoss);
            scene.crash_beside_a_dead_one(&voter).await;
            let before = voter.drive.lock().image();
            let skip = SkipOwnRecovery { order: Order::by("sim"), node: voter.name() };
            assert_eq!(ask_itself(&voter, skip.clone()).await, Some(Ok(1)));
            if is_committed {
                assert!(scene.serves_within(A_WHILE).await);
                // By then the other voter holds it no longer.
                sleep(A_WHILE).await;
            }
            voter.swap_drive(cluster, before.repaired());
            scene.crash_beside_a_dead_one(&voter).await;
            assert_eq!(ask_itself(&voter, skip).await, Some(Ok(0)));
            assert!(!scene.serves_within(A_WHILE).await);
        });
    }
}

#[test]
fn a_repeated_order_skips_no_later_recovery_of_a_storage_node() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[1]);
        scene.nodes[0].crash(cluster, Crash::PowerLoss);
        let skip = OverrideRecovery { order: Order::by("sim"), node: node.name() };
        for is_first in [true, false] {
            scene.crash_beside_a_dead_one(node).await;
            assert_eq!(operator::ask(cluster, skip.clone()).await.unwrap() > 0, is_first);
            assert_eq!(scene.serves_within(A_WHILE).await, is_first);
        }
    });
}

#[test]
fn a_repeated_order_does_not_abandon_a_node_that_has_returned_and_died_again() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        let order = order_to_abandon(cluster, &[node.id]);
        node.crash(cluster, Crash::PowerLoss);
        abandon(cluster, order.clone()).await.unwrap();
        operator::change_node(cluster, node.id, NodeChange::Resume).await.unwrap();
        node.start(cluster);
        scene.come_to_rest().await;
        scene.cut_power(&[node.id]);
        sleep(A_WHILE).await;
        assert_eq!(abandon(cluster, order).await.unwrap().nodes_left, [node.name()]);
        assert!(!scene.serves_within(A_WHILE).await);
    });
}

#[test]
fn a_range_is_rebuilt_without_an_abandoned_majority_that_runs_on_and_is_never_read_again() {
    simulate(async {
        let scene = Scene::with_an_object(3, 6).await;
        let (cluster, state) = (&scene.cluster, scene.cluster.state());
        let range = state.placement.directory().onward_from(&object().position()).next().unwrap();
        let leads = |node: &Arc<Node>| {
            let hosted = node.started().unwrap().node.storage().unwrap().ranges.hosted();
            hosted.iter().any(|(it, status)| it.id == range.id && status.is_leader)
        };
        let mut nodes = scene.nodes.clone();
        nodes.sort_by_key(|node| (!range.voters.contains(&node.id), !leads(node)));
        // The reader has no replica, and has learned who leads.
        let [writer, reader] = [4, 5].map(|nth| nodes[nth].serving().unwrap());
        assert!(scene.clients.get(&reader, &object()).await.unwrap());
        let cut_off = Vec::from_iter(nodes[..3].iter().map(|node| node.id));
        for id in &cut_off {
            cluster.key_nodes().iter().for_each(|voter| cluster.network.cut(*id, voter.id));
        }
        assert!(!scene.abandon(&cut_off).await.unwrap().ranges.is_empty());
        scene.clients.delete(&writer, &object()).await.unwrap();
        for _ in 0..20 {
            assert!(!scene.clients.get(&reader, &object()).await.unwrap());
        }
    });
}

#[test]
fn the_last_replica_of_a_range_is_not_abandoned() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let all = Vec::from_iter(scene.nodes.iter().map(|node| node.id));
        scene.cut_power(&all);
        sleep(A_WHILE).await;
        assert!(blockers(scene.abandon(&all).await).iter().all(|kind| kind == "range-lost"));
        assert!(blockers(scene.abandon(&all[..2]).await).iter().all(|kind| kind == "node-down"));
        assert_eq!(scene.cluster.control.view().abandoned().count(), 0);
    });
}

#[test]
fn a_chunk_that_only_an_abandoned_node_has_is_not_written_off_and_comes_back_with_it() {
    simulate(async {
        let scene = Scene::of(6).await;
        let (cluster, chunk) = (&scene.cluster, scene.put(&object()).await);
        scene.come_to_rest().await;
        let (mut others, _) = scene.placement(chunk.group);
        let holder = others.remove(0);
        holder.crash(cluster, Crash::PowerLoss);
        // The oracle must expect that it has no majority.
        cluster.rotted.lock().insert(chunk.id);
        for other in &others {
            lose(other, &chunk).await;
        }
        scene.abandon(&[holder.id]).await.unwrap();
        scene.reprotect().await;
        sleep(LONG).await;
        let nodes = operator::ask(cluster, ListNodes).await.unwrap();
        let listed = nodes.iter().find(|node| node.id == holder.id).unwrap();
        assert!(listed.blockers.iter().any(|it| it.kind == "no-good-copy"), "{listed:?}");
        assert!(!scene.is_destroyed());

        holder.start(cluster);
        eventually("its copy", || others.iter().all(|other| has(other, &chunk))).await;
        eventually("the destruction", || scene.is_destroyed()).await;
        assert!(scene.serves_within(PROMISED).await);
        assert!(cluster.control.view().nodes[&holder.id].incarnation > Incarnation::FIRST);
    });
}

#[test]
fn a_node_that_runs_but_has_no_lease_yet_is_not_abandoned() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, node) = (&scene.cluster, &scene.nodes[0]);
        node.crash(cluster, Crash::PowerLoss);
        eventually("its lease to run out", || !cluster.control.view().is_up(node.id)).await;
        let id = node.id;
        cluster.network.watch(move |message| {
            let is_held_up = message.from == id && !message.is_reply;
            if is_held_up { LONG } else { Duration::ZERO }
        });
        node.start(cluster);
        assert_eq!(blockers(scene.abandon(&[id]).await), ["node-up"]);
    });
}

#[test]
fn voters_that_lack_a_key_wait_no_longer_for_an_abandoned_one_that_may_have_it() {
    simulate(async {
        // In a checkpoint from the founding no voter has started, and so none is waited for.
        keyfall_raft::HostConfig::cut_logs_after(16);
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, dead) = (&scene.cluster, NodeId(1));
        let other_tenant = format!("{:016x}-", cluster.tenants()[1].id.0);
        cluster.node(dead).crash(cluster, Crash::PowerLoss);
        for voter in &cluster.key_nodes()[1..] {
            let drive = voter.drive.lock().repaired();
            let keys = drive.whole().at("keys");
            let mut files = keys.list().unwrap().into_iter();
            keys.remove(&files.find(|name| name.starts_with(&other_tenant)).unwrap()).unwrap();
            keys.sync_dir().unwrap();
            voter.swap_drive(cluster, drive);
        }
        scene.cut_power(&[dead]);
        sleep(A_WHILE).await;
        scene.follow_the_advice(&[dead]).await;
        eventually("its eviction", || cluster.control.view().is_evicted(dead)).await;
    });
}

#[test]
fn a_job_ends_after_one_order_though_a_zone_and_another_node_are_lost() {
    simulate(async {
        let scene = Scene::shaped(Shape { zones: Some(3), ..Shape::of(9) }).await;
        let cluster = &scene.cluster;
        scene.put(&object()).await;
        scene.come_to_rest().await;
        scene.put_off_evictions().await;
        // The zone has two of the range's five voters, and the other node a third.
        let state = cluster.state();
        let voters =
            &state.placement.directory().onward_from(&Default::default()).next().unwrap().voters;
        let zone_of = |id: &NodeId| state.view.nodes[id].zone.clone();
        let has_two = |zone: &String| voters.iter().filter(|id| zone_of(id) == *zone).count() == 2;
        let zone = voters.iter().map(zone_of).find(has_two).unwrap();
        let other = *voters.iter().find(|id| zone_of(id) != zone).unwrap();
        let mut dead = cluster.nodes();
        dead.retain(|node| node.id == other || zone_of(&node.id) == zone);
        dead.iter().for_each(|node| node.crash(cluster, Crash::PowerLoss));
        sleep(A_WHILE).await;
        scene.reprotect().await;
        assert!(advised_to_abandon(cluster).await.contains(&other));

        let order = Abandon { zones: vec![zone], ..order_to_abandon(cluster, &[other]) };
        let done = abandon(cluster, order).await.unwrap();
        assert!(done.nodes.len() == dead.len() && !done.ranges.is_empty(), "{done:?}");
        assert!(scene.serves_within(PROMISED).await);
        eventually("the destruction", || scene.is_destroyed()).await;
        let is_whole = || {
            let view = cluster.control.view();
            dead.iter().all(|node| view.is_evicted(node.id)) && view.degraded_groups().count() == 0
        };
        eventually("the evictions", is_whole).await;
    });
}

#[test]
fn the_end_of_trusted_syncs_is_acknowledged_only_once_old_disks_cannot_undo_it() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let voters = [2, 3].map(|id| scene.cluster.node(NodeId(id)));
        scene.trust_syncs(true).await;
        scene.come_to_rest().await;
        let images = voters.each_ref().map(|voter| voter.drive.lock().image());
        scene.nodes[1..].iter().for_each(|node| node.crash(&scene.cluster, Crash::PowerLoss));
        let change = SettingsChange { trust_syncs: Some(false), ..Default::default() };
        let order =
            Administer { order: Order::by("sim"), change: Administration::Settings(change) };
        let answer = operator::ask(&scene.cluster, order).await;
        assert!(matches!(&answer, Err(ControlError::Blocked(it)) if it.len() == 2), "{answer:?}");
        assert!(!scene.cluster.state().view.settings.trust_syncs);
        scene.nodes[1].start(&scene.cluster);
        eventually("its start", || scene.nodes[1].has_lease()).await;
        scene.trust_syncs(false).await;
        for (voter, image) in voters.iter().zip(images) {
            voter.swap_drive(&scene.cluster, image.repaired());
        }
        scene.cut_power(&[NodeId(1), scene.nodes[0].id]);
        sleep(A_WHILE).await;
        let why = ask_itself(&voters[0], WhyNoVote).await.unwrap();
        assert!(why.is_some());
    });
}

/// Kills the node after control has registered its start, and before it hears so.
async fn crash_while_registering(scene: &Scene, node: &Arc<Node>) {
    let (cluster, id) = (&scene.cluster, node.id);
    let start = || cluster.state().view.nodes[&id].start;
    let earlier = start();
    node.crash(cluster, Crash::Kill);
    cluster.network.watch(move |it| {
        let is_its_answer = it.to == id && it.is_reply && it.method.ends_with("register");
        Duration::from_millis(500) * u32::from(is_its_answer)
    });
    node.start(cluster);
    eventually("its registration", || start() > earlier).await;
    node.crash(cluster, Crash::Kill);
    cluster.network.watch(|_| Duration::ZERO);
    node.start(cluster);
}

#[test]
fn a_crash_during_a_registration_beside_a_dead_node_stops_no_range() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        scene.nodes[2].crash(&scene.cluster, Crash::PowerLoss);
        crash_while_registering(&scene, &scene.nodes[1]).await;
        eventually("its start", || scene.nodes[1].has_lease()).await;
        assert!(scene.serves_within(LONG).await);
    });
}

#[test]
fn a_crash_during_a_registration_beside_a_dead_voter_does_not_make_the_audit_wait() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        scene.cluster.node(NodeId(3)).crash(&scene.cluster, Crash::PowerLoss);
        sleep(A_WHILE).await;
        // The answer must cross the network, so the other voter must lead.
        let status = || operator::ask(&scene.cluster, keyfall_proto::operator::GetClusterStatus);
        let (first, leader) = (scene.cluster.node(NodeId(1)), status().await.unwrap().leader);
        let follower = if first.name() == leader { scene.cluster.node(NodeId(2)) } else { first };
        crash_while_registering(&scene, &follower).await;
        sleep(LONG).await;
        let waits = status().await.unwrap().problems.iter().any(|it| it.kind == "audit-waits");
        assert!(!waits);
    });
}

#[test]
fn an_abandonment_is_committed_though_every_voter_that_obeyed_it_crashes_first() {
    simulate(async {
        let scene = Scene::with_an_object(3, 3).await;
        let (cluster, dead) = (&scene.cluster, NodeId(1));
        let voters = [2, 3].map(|id| cluster.node(NodeId(id)));
        scene.cut_power(&[dead]);
        sleep(A_WHILE).await;
        let order = AbandonWithoutLeader(order_to_abandon(cluster, &[dead]));
        ask_itself(&voters[0], order).await.unwrap().unwrap();
        for voter in &voters {
            while ask_itself(voter, WhyNoVote).await.unwrap().is_some() {
                sleep(Duration::from_millis(1)).await;
            }
        }
        assert!(!cluster.control.view().is_abandoned(dead), "it is committed already");
        voters.iter().for_each(|voter| voter.crash(cluster, Crash::Kill));
        voters.iter().for_each(|voter| voter.start(cluster));
        assert!(scene.serves_within(LONG).await);
        eventually("its eviction", || cluster.control.view().is_evicted(dead)).await;
    });
}
