//! Learners, snapshots, removal and splits.

use std::time::Duration;

use keyfall_raft::{GroupKey, RaftError, ReplicaId};
use keyfall_types::{Incarnation, NodeId};
use tokio::time::Instant;

use crate::cluster::{Cluster, Disk, GROUP, eventually, founder, seconds};
use crate::journal::SPLIT;

const CHILD: GroupKey = GroupKey(2);

async fn add_learner(cluster: &Cluster, node: u32, incarnation: u32) -> ReplicaId {
    let leader = cluster.leader(GROUP).await;
    let learner = leader.add_learner(NodeId(node), Incarnation(incarnation)).await.unwrap();
    leader.wait_caught_up(learner, Duration::from_secs(10)).await.unwrap();
    learner
}

#[tokio::test(start_paused = true)]
async fn a_learner_is_filled_promoted_and_can_lead() {
    let mut cluster = Cluster::of(3).await;
    for _ in 0..3 {
        cluster.commit(vec![1; 900_000]).await;
    }
    cluster.start(4).await;
    let learner = add_learner(&cluster, 4, 1).await;
    assert_eq!(add_learner(&cluster, 4, 1).await, learner);
    let voters = [founder(1), founder(2), learner];
    cluster.group(1).change_voters(voters.into()).await.unwrap();
    assert_eq!(cluster.group(1).status().voters, voters.into());
    cluster.group(1).transfer_leadership(NodeId(4)).await.unwrap();
    cluster.group(4).propose("b".into()).await.unwrap();
    assert_eq!(cluster.converge(GROUP).await.len(), 6);
    eventually("node 3 knows that it left", || cluster.group(3).status().removed).await;
}

#[tokio::test(start_paused = true)]
async fn a_change_of_voters_that_is_left_half_done_finishes() {
    let mut cluster = Cluster::of(3).await;
    cluster.start(4).await;
    let voters = [founder(1), founder(2), add_learner(&cluster, 4, 1).await];
    let leader = cluster.group(1);
    tokio::select! {
        result = leader.change_voters(voters.into()) => panic!("too soon: {result:?}"),
        () = async { _ = leader.watch().wait_for(|status| status.voters.len() == 4).await } => {}
    }
    eventually("the old voter has left", || leader.status().voters == voters.into()).await;
}

#[tokio::test(start_paused = true)]
async fn a_stranger_cannot_be_made_a_voter() {
    let cluster = Cluster::of(3).await;
    let result = cluster.group(1).change_voters([founder(1), founder(9)].into()).await;
    assert!(matches!(result, Err(RaftError::Invalid(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn an_evicted_node_is_heard_only_where_it_still_has_a_vote() {
    let mut cluster = Cluster::of(3).await;
    cluster.start(4).await;
    (2..=4).for_each(|node| cluster.nets[&node].set_evicted(NodeId(1), true));
    let leader = cluster.group(1);
    leader.propose("b".into()).await.unwrap();
    let learner = leader.add_learner(NodeId(4), Incarnation::FIRST).await.unwrap();
    seconds(10).await;
    assert!(cluster.host(4).group(GROUP).is_none());
    cluster.nets[&4].set_evicted(NodeId(1), false);
    leader.wait_caught_up(learner, Duration::from_secs(10)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_leader_can_remove_itself() {
    let cluster = Cluster::of(3).await;
    cluster.group(1).remove(founder(1)).await.unwrap();
    eventually("it knows that it left", || cluster.group(1).status().removed).await;
    cluster.host(1).destroy(GROUP).await.unwrap();
    cluster.commit("b").await;
    assert!(cluster.commands(1, GROUP).is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_destroyed_id_never_returns_but_the_node_can_rejoin() {
    let mut cluster = Cluster::of(3).await;
    cluster.host(3).destroy(GROUP).await.unwrap();
    cluster.crash(3).await;
    cluster.start(3).await;
    cluster.commit("b").await;
    seconds(10).await;
    assert!(cluster.host(3).groups().is_empty());
    cluster.group(1).remove(founder(3)).await.unwrap();
    assert_ne!(add_learner(&cluster, 3, 1).await, founder(3));
    assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_id_replaces_a_replica_that_missed_its_removal() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.group(1).remove(founder(3)).await.unwrap();
    let learner = cluster.group(1).add_learner(NodeId(3), Incarnation::FIRST).await.unwrap();
    cluster.commit("b").await;
    cluster.start(3).await;
    cluster.converge(GROUP).await;
    assert_eq!(cluster.group(3).id(), learner);
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_wiped_node_does_not_answer_for_its_old_id() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.replace_disk(3, &Disk::new());
    cluster.incarnations.insert(3, Incarnation(2));
    cluster.start(3).await;
    cluster.commit("b").await;
    seconds(10).await;
    assert!(cluster.host(3).groups().is_empty());
    let learner = add_learner(&cluster, 3, 2).await;
    cluster.group(1).change_voters([founder(1), founder(2), learner].into()).await.unwrap();
    cluster.crash(1).await;
    assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_follower_behind_the_purged_log_gets_a_snapshot() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.commit_many(200).await;
    seconds(2).await;
    cluster.start(3).await;
    assert_eq!(cluster.converge(GROUP).await.len(), 202);
    cluster.crash(3).await;
    cluster.start(3).await;
    assert_eq!(cluster.commands(3, GROUP).len(), 202, "the snapshot is durable");
}

#[tokio::test(start_paused = true)]
async fn a_split_has_a_leader_in_milliseconds_even_with_two_founders_down() {
    let mut cluster = Cluster::of(5).await;
    cluster.crash(4).await;
    cluster.crash(5).await;
    let began = Instant::now();
    cluster.commit(SPLIT).await;
    cluster.leader(CHILD).await.propose("c".into()).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(50), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_missed_the_split_gets_a_snapshot() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.commit(SPLIT).await;
    cluster.leader(CHILD).await.propose("c".into()).await.unwrap();
    cluster.commit_many(200).await;
    seconds(2).await;
    cluster.start(3).await;
    assert_eq!(cluster.converge(CHILD).await, ["first", "c"]);
}

/// Node 5 is dead, so a successor that reaches only node 1 cannot win, and node 1 is elected again.
#[tokio::test(start_paused = true)]
async fn a_leader_that_leaves_does_not_keep_choosing_a_successor_that_cannot_win() {
    for (cut_off, others) in [(2, [3, 4]), (3, [2, 4]), (4, [2, 3])] {
        let mut cluster = Cluster::of(5).await;
        cluster.converge(GROUP).await;
        cluster.crash(5).await;
        cluster.cut(cut_off, &others);
        _ = cluster.group(1).change_voters([2, 3, 4].map(founder).into()).await;
        eventually("the change ends", || cluster.group(others[0]).status().voters.len() == 3).await;
    }
}
