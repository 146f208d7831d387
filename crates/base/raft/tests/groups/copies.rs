//! A process runs on, while a later one starts on a copy of its disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_types::{NodeId, Timestamp};

use crate::cluster::{Cluster, GROUP, confirmed_leader, eventually, seconds};

/// Only node 1 ever campaigns, so no election hides what its quorums are made of.
async fn led_by_the_first(voters: u32) -> Cluster {
    let mut cluster = Cluster::new(0);
    let has_leader = Arc::new(AtomicBool::new(false));
    for node in 2..=voters {
        let has_leader = has_leader.clone();
        let gate = move |_| !has_leader.load(Ordering::SeqCst);
        cluster.vote_gates.insert(node, Arc::new(gate));
    }
    let cluster = cluster.found(voters).await;
    has_leader.store(true, Ordering::SeqCst);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_copy_has_recovered_neither_reads_nor_commits() {
    let mut cluster = led_by_the_first(3).await;
    let original = cluster.start_copy(1, &[]).await;
    eventually("its recovery", || !cluster.group(1).status().recovering).await;
    let original = original.group(GROUP).unwrap();
    assert!(original.is_leader());
    assert!(original.read_barrier().await.is_err());
    assert!(original.propose("b".into()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_never_heard_a_copy_does_not_count_its_original() {
    let mut cluster = led_by_the_first(5).await;
    cluster.network.drop_calls_to(NodeId(1));
    let _original = cluster.start_copy(2, &[1]).await;
    eventually("its recovery", || !cluster.group(2).status().recovering).await;
    // The copy and nodes 4 and 5 are a majority, and so are the original and nodes 1 and 3.
    cluster.crash(2).await;
    cluster.network.heal();
    cluster.cut(1, &[4, 5]);
    for _ in 0..3 {
        assert!(cluster.group(1).read_barrier().await.is_err());
        assert!(cluster.group(1).propose("b".into()).await.is_err());
        seconds(1).await;
    }
}

/// The copy of node 2 and node 3 commit, while the leader and the original still hear each other.
async fn read_beside_a_copy(mut cluster: Cluster) {
    // The original never campaigns, which would tell it of the later term.
    let may_vote = Arc::new(AtomicBool::new(true));
    let gate = may_vote.clone();
    cluster.vote_gates.insert(2, Arc::new(move |_| gate.load(Ordering::SeqCst)));
    let mut cluster = cluster.found(3).await;
    may_vote.store(false, Ordering::SeqCst);
    cluster.vote_gates.clear();
    let _original = cluster.start_copy(2, &[1]).await;
    eventually("its recovery", || !cluster.group(2).status().recovering).await;
    cluster.network.drop_calls_to(NodeId(1));
    cluster.cut(1, &[3]);
    let later_leader =
        || [2, 3].map(|node| cluster.group(node)).into_iter().find(|it| it.is_leader());
    eventually("an election", || later_leader().is_some()).await;
    later_leader().unwrap().propose("b".into()).await.unwrap();
    assert!(cluster.group(1).read_barrier().await.is_err(), "an old answer");
}

#[tokio::test(start_paused = true)]
async fn a_storage_node_and_its_copy_give_no_old_answer() {
    read_beside_a_copy(Cluster::new(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_voter_and_its_copy_give_no_old_answer() {
    read_beside_a_copy(Cluster::of_key_nodes(0)).await;
}

/// As when control refuses the copy, because the original answers.
#[tokio::test(start_paused = true)]
async fn a_key_voter_votes_again_once_its_copy_is_gone() {
    for (node, others) in [(1, [2, 3]), (2, [1, 3])] {
        let mut cluster = Cluster::of_key_nodes(0).found(3).await;
        let original = cluster.start_copy(node, &others).await;
        let replaced = original.group(GROUP).unwrap();
        eventually("its recovery", || !cluster.group(node).status().recovering).await;
        cluster.crash(node).await;
        // Any call tells the original, and control commits renewals all the time.
        let all = || original.group(GROUP).into_iter().chain(others.map(|it| cluster.group(it)));
        // The original may win the election, and the cluster does not list it.
        confirmed_leader(|| all().filter(|it| it.is_leader()).max_by_key(|it| it.status().term))
            .await
            .propose("a".into())
            .await
            .unwrap();
        eventually("the original's recovery", || {
            replaced.status().removed && original.is_complete()
        })
        .await;
        cluster.crash(3).await;
        let left = [original.group(GROUP).unwrap(), cluster.group(others[0])];
        let leader = || left.iter().find(|it| it.is_leader());
        eventually("an election", || leader().is_some()).await;
        leader().unwrap().propose("b".into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_voters_copy_that_cannot_recover_puts_nobody_out() {
    let mut cluster = Cluster::of_key_nodes(0).found(3).await;
    cluster.crash(3).await;
    cluster.date = Timestamp(1000);
    let _original = cluster.start_copy(2, &[1]).await;
    seconds(5).await;
    assert!(cluster.group(2).status().recovering);
    cluster.group(1).propose("b".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_key_voter_that_restarts_learns_of_the_copy_again() {
    let mut cluster = Cluster::of_key_nodes(0).found(3).await;
    // Nobody reaches the original, which so hears of no later start.
    cluster.network.drop_calls_to(NodeId(2));
    let original = cluster.start_copy(2, &[1]).await;
    let replaced = original.group(GROUP).unwrap();
    eventually("its recovery", || !cluster.group(2).status().recovering).await;
    cluster.crash(1).await;
    // The copy cannot call it, so only node 3 can tell it.
    cluster.cut(1, &[2]);
    cluster.start(1).await;
    seconds(1).await;
    assert!(!replaced.status().removed);
    cluster.crash(2).await;
    cluster.network.heal();
    eventually("the original gives way", || replaced.status().removed).await;
}
