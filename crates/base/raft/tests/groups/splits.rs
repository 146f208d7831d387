//! A split's child outlasts restarts and the loss of any minority of disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use keyfall_raft::{Founding, GroupKey, RaftError};
use keyfall_types::{Incarnation, NodeId};

use crate::cluster::{Cluster, Disk, GROUP, eventually, founder, seconds};
use crate::journal::SPLIT;

#[tokio::test(start_paused = true)]
async fn rule_11_a_split_applied_again_makes_a_replica_that_must_recover() {
    let child = GroupKey(2);
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.commit(SPLIT).await;
    cluster.converge(child).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    // The child has too few voters left, while the parent has them all.
    cluster.host(3).destroy(child).await.unwrap();
    cluster.start(2).await;
    cluster.converge(GROUP).await;
    seconds(5).await;
    assert!(cluster.host(2).group(child).unwrap().status().recovering);
}

#[tokio::test(start_paused = true)]
async fn a_clean_stop_does_not_vouch_for_a_split_that_it_had_applied() {
    let child = GroupKey(2);
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.commit(SPLIT).await;
    cluster.converge(child).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    cluster.host(3).destroy(child).await.unwrap();
    // It stops after it has applied the split again, but before it has made the child's replica.
    cluster.start(2).await;
    let journals = cluster.journals(2);
    let host = journals.host.lock().take();
    eventually("the split is applied", || cluster.commands(2, GROUP).len() == 3).await;
    *journals.host.lock() = host;
    cluster.stop(2).await;
    cluster.open(2, true).await.unwrap();
    cluster.converge(GROUP).await;
    assert!(cluster.host(2).group(child).unwrap().status().recovering);
}

#[tokio::test(start_paused = true)]
async fn a_child_with_no_leader_makes_the_replicas_that_missed_its_split() {
    let child = GroupKey(2);
    for crashed in [&[2][..], &[1, 2]] {
        let mut cluster = Cluster::of(3).await;
        cluster.stop(3).await;
        cluster.commit(SPLIT).await;
        cluster.leader(child).await.propose("c".into()).await.unwrap();
        cluster.commit_many(200).await;
        seconds(2).await;
        for node in crashed {
            cluster.crash(*node).await;
        }
        seconds(10).await;
        cluster.open(3, true).await.unwrap();
        for node in crashed {
            cluster.start(*node).await;
        }
        assert_eq!(cluster.converge(child).await, ["first", "c"]);
    }
}

/// Nodes 1 and 2 commit a split, but only node 1 applies it. Node 3 is stopped, and far behind.
async fn split_on_one_node() -> Cluster {
    let mut cluster = Cluster::of(3).await;
    cluster.stop(3).await;
    cluster.commit_many(200).await;
    seconds(2).await;
    cluster.commit(SPLIT).await;
    cluster.crash(2).await;
    cluster
}

async fn assert_child_serves(cluster: &Cluster) {
    let leader = cluster.leader(GroupKey(2)).await;
    assert_eq!(cluster.commands(leader.id().node.0, GroupKey(2)), ["first"]);
}

async fn lose_disk(cluster: &mut Cluster, node: u32) {
    cluster.crash(node).await;
    cluster.replace_disk(node, &Disk::new());
    cluster.incarnations.insert(node, Incarnation(2));
    cluster.start(node).await;
}

#[tokio::test(start_paused = true)]
async fn no_empty_replica_takes_the_place_of_a_split_that_is_yet_to_be_applied() {
    let mut cluster = split_on_one_node().await;
    cluster.start(2).await;
    seconds(10).await;
    lose_disk(&mut cluster, 1).await;
    cluster.open(3, true).await.unwrap();
    assert_child_serves(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn no_snapshot_skips_a_split_whose_child_has_too_few_copies() {
    let mut cluster = split_on_one_node().await;
    cluster.open(3, true).await.unwrap();
    seconds(5).await;
    for _ in 0..200 {
        if cluster.group(1).propose("w".into()).await.is_err() {
            break;
        }
    }
    seconds(2).await;
    lose_disk(&mut cluster, 1).await;
    cluster.start(2).await;
    assert_child_serves(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn no_snapshot_skips_a_split_before_its_child_has_had_time_to_commit() {
    let mut cluster = split_on_one_node().await;
    cluster.open(3, true).await.unwrap();
    for _ in 0..200 {
        if cluster.group(1).propose("w".into()).await.is_err() {
            break;
        }
    }
    lose_disk(&mut cluster, 1).await;
    cluster.start(2).await;
    assert_child_serves(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn no_empty_replica_takes_the_place_of_a_split_that_waits_for_a_stalled_machine() {
    let mut cluster = Cluster::of(3).await;
    cluster.stop(3).await;
    cluster.commit_many(200).await;
    seconds(2).await;
    let stalled = cluster.journal(2, GROUP).unwrap();
    *stalled.delay.lock() = Duration::from_secs(60);
    cluster.commit("b").await;
    seconds(2).await;
    *stalled.delay.lock() = Duration::ZERO;
    cluster.commit(SPLIT).await;
    seconds(70).await;
    assert!(cluster.commands(2, GROUP).ends_with(&[SPLIT.into()]));
    lose_disk(&mut cluster, 1).await;
    cluster.open(3, true).await.unwrap();
    assert_child_serves(&cluster).await;
}

/// A node that had an empty child would not hold back the parent's snapshots when it came to lead.
#[tokio::test(start_paused = true)]
async fn no_empty_replica_takes_the_place_of_a_split_that_is_yet_to_arrive() {
    let mut cluster = Cluster::of(5).await;
    let has_space = Arc::new(AtomicBool::new(true));
    for node in [4, 5] {
        cluster.stop(node).await;
        let has_space = has_space.clone();
        cluster.entry_gates.insert(node, Arc::new(move |_| has_space.load(Ordering::SeqCst)));
        cluster.open(node, true).await.unwrap();
    }
    seconds(2).await;
    has_space.store(false, Ordering::SeqCst);
    cluster.commit(SPLIT).await;
    cluster.crash(2).await;
    cluster.crash(3).await;
    seconds(10).await;
    has_space.store(true, Ordering::SeqCst);
    cluster.converge(GROUP).await;
    cluster.leader(GROUP).await.transfer_leadership(NodeId(4)).await.unwrap();
    cluster.commit_many(200).await;
    seconds(2).await;
    lose_disk(&mut cluster, 1).await;
    cluster.start(2).await;
    cluster.start(3).await;
    assert_child_serves(&cluster).await;
}

/// As after a leader of format 1 has sent snapshots that skipped the split.
#[tokio::test(start_paused = true)]
async fn a_child_that_never_had_a_leader_makes_the_replicas_that_no_split_will() {
    let cluster = Cluster::of(3).await;
    let (group, members) = (GroupKey(2), (1..=3).map(founder).collect());
    let founding = Founding { group, members, first_leader: NodeId(1), parent: None };
    cluster.journals(1).found(founding).await;
    assert_eq!(cluster.converge(group).await, ["first"]);
}

/// The parent elects nobody, and the child cannot until the nodes that missed the split have one.
#[tokio::test(start_paused = true)]
async fn a_child_that_has_had_a_leader_waits_for_no_other_group() {
    let child = GroupKey(2);
    let mut cluster = Cluster::of(5).await;
    cluster.stop(4).await;
    cluster.stop(5).await;
    cluster.commit(SPLIT).await;
    cluster.leader(child).await.propose("c".into()).await.unwrap();
    for node in 1..=3 {
        cluster.crash(node).await;
    }
    cluster.give_up([1], keyfall_raft::Absence::Excused);
    for node in 2..=5 {
        cluster.vote_gates.insert(node, Arc::new(|group| group != GROUP));
        cluster.open(node, true).await.unwrap();
    }
    assert_eq!(cluster.converge(child).await, ["first", "c"]);
}

/// These nodes take no entries of the child until the returned flag is set.
async fn hold_back_the_child(cluster: &mut Cluster, nodes: &[u32]) -> Arc<AtomicBool> {
    let has_space = Arc::new(AtomicBool::new(false));
    for node in nodes.iter().copied() {
        cluster.stop(node).await;
        let has_space = has_space.clone();
        let gate = move |group| group == GROUP || has_space.load(Ordering::SeqCst);
        cluster.entry_gates.insert(node, Arc::new(gate));
        cluster.open(node, true).await.unwrap();
    }
    has_space
}

/// Node 3 needs a snapshot of the parent, which waits for the child, which needs node 3.
#[tokio::test(start_paused = true)]
async fn a_child_whose_first_leader_is_lost_is_not_held_up_by_its_parents_snapshot() {
    let mut cluster = Cluster::of(3).await;
    cluster.stop(3).await;
    cluster.commit_many(200).await;
    seconds(2).await;
    // The child's first entry never reaches node 2.
    let has_space = hold_back_the_child(&mut cluster, &[2]).await;
    cluster.commit(SPLIT).await;
    eventually("the child's first leader", || cluster.find_leader(GroupKey(2)).is_some()).await;
    lose_disk(&mut cluster, 1).await;
    seconds(1).await;
    has_space.store(true, Ordering::SeqCst);
    cluster.start(3).await;
    assert_child_serves(&cluster).await;
    cluster.commit("b").await;
}

/// A voter that left would erase its log, and the split in it.
#[tokio::test(start_paused = true)]
async fn a_parent_keeps_its_voters_until_its_child_has_committed() {
    let mut cluster = Cluster::of(3).await;
    let has_space = hold_back_the_child(&mut cluster, &[2, 3]).await;
    cluster.commit(SPLIT).await;
    let leader = cluster.leader(GROUP).await;
    assert!(matches!(leader.remove(founder(3)).await, Err(RaftError::Busy)));
    has_space.store(true, Ordering::SeqCst);
    cluster.converge(GroupKey(2)).await;
    leader.remove(founder(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_split_fills_a_child_that_was_made_empty_before_it() {
    let (mut cluster, child) = (split_on_one_node().await, GroupKey(2));
    let has_space = Arc::new(AtomicBool::new(false));
    // Node 2 cannot recover, and so learns of no commit.
    cluster.cut(2, &[3]);
    for node in [2, 3] {
        let has_space = has_space.clone();
        cluster.entry_gates.insert(node, Arc::new(move |_| has_space.load(Ordering::SeqCst)));
        cluster.open(node, true).await.unwrap();
        eventually("the empty child", || cluster.host(node).group(child).is_some()).await;
    }
    lose_disk(&mut cluster, 1).await;
    seconds(1).await;
    assert!(cluster.commands(2, child).is_empty(), "not set up");
    has_space.store(true, Ordering::SeqCst);
    cluster.network.heal();
    assert_child_serves(&cluster).await;
}

/// The child's calls make an empty replica on node 2, long before that applies the split.
#[tokio::test(start_paused = true)]
async fn a_founder_that_is_slow_to_split_needs_no_word_from_a_node_that_is_down() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    let stalled = cluster.journal(2, GROUP).unwrap();
    *stalled.delay.lock() = Duration::from_secs(8);
    cluster.commit("b").await;
    seconds(2).await;
    *stalled.delay.lock() = Duration::ZERO;
    cluster.commit(SPLIT).await;
    eventually("the empty child", || cluster.host(2).group(GroupKey(2)).is_some()).await;
    assert!(!cluster.commands(2, GROUP).ends_with(&[SPLIT.into()]), "not set up");
    seconds(10).await;
    assert_child_serves(&cluster).await;
}

/// Node 3 gets the parent as a snapshot, and so never applies the split.
async fn miss_a_split(clean_stop: bool) -> Cluster {
    let mut cluster = Cluster::of(3).await;
    cluster.stop(3).await;
    cluster.commit(SPLIT).await;
    cluster.leader(GroupKey(2)).await.propose("c".into()).await.unwrap();
    cluster.commit_many(200).await;
    seconds(2).await;
    // The parent has all its voters, and the child has two.
    cluster.host(2).destroy(GroupKey(2)).await.unwrap();
    cluster.open(3, clean_stop).await.unwrap();
    cluster.converge(GROUP).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_slept_through_a_split_recovers_only_if_it_has_crashed() {
    let cluster = miss_a_split(true).await;
    cluster.leader(GroupKey(2)).await;
    eventually("node 3 has the child", || cluster.commands(3, GroupKey(2)) == ["first", "c"]).await;

    let cluster = miss_a_split(false).await;
    seconds(10).await;
    assert!(cluster.host(3).group(GroupKey(2)).unwrap().status().recovering);
}

#[tokio::test(start_paused = true)]
async fn a_split_that_was_logged_before_a_clean_stop_is_still_new_after_it() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    let journals = cluster.journals(2);
    // Node 2 logs the split, and cannot make the child's replica.
    let host = journals.host.lock().take();
    cluster.group(1).propose(SPLIT.into()).await.unwrap();
    *journals.host.lock() = host;
    cluster.stop(2).await;
    cluster.open(2, true).await.unwrap();
    assert_child_serves(&cluster).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: leaderless-child-of-a-split"]
async fn a_child_elects_a_leader_though_no_running_voter_knows_its_parent() {
    for knows_parent in [true, false] {
        let (mut cluster, child) = (Cluster::of(3).await, GroupKey(2));
        cluster.stop(3).await;
        cluster.commit(SPLIT).await;
        cluster.leader(child).await.propose("c".into()).await.unwrap();
        cluster.commit_many(200).await;
        seconds(2).await;
        // As if it had got the child as a snapshot.
        cluster.journal(2, child).unwrap().parent.lock().take_if(|_| !knows_parent);
        cluster.crash(1).await;
        cluster.open(3, true).await.unwrap();
        seconds(60).await;
        let is_led = cluster.find_leader(child).is_some();
        assert!(is_led || !knows_parent, "not set up");
        assert!(is_led, "open bug: leaderless-child-of-a-split");
    }
}
