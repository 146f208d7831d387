//! A process runs on, while a later one starts on a copy of its disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_raft::{Applied, Source};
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

/// What happens between a copy's recovery and its next start.
#[derive(PartialEq)]
enum Meanwhile {
    Nothing,
    ItsDiskGoesBack,
    LogsMoveToNewFiles,
}

/// All but node 2's original lose power, and the copy's clock goes back. The copy and node 1 then
/// commit without node 3, which is the only one that the original finds when it wakes.
async fn cut_power_beside_an_original(meanwhile: Meanwhile) {
    let mut cluster = Cluster::of_key_nodes(0);
    cluster.date = Timestamp(1000);
    let mut cluster = cluster.found(3).await;
    let old_disk = cluster.copy_disk(2).await;
    // Neither that disk nor the others' own recoveries know of the original's start.
    cluster.crash(2).await;
    cluster.date = Timestamp(1500);
    cluster.start(2).await;
    eventually("its recovery", || cluster.group(2).is_complete()).await;
    let (is_cut_off, its_net) = (cluster.cut_off_process(2), cluster.nets[&2].clone());
    let original = cluster.start_copy(2, &[]).await;
    eventually("its recovery", || cluster.group(2).is_complete()).await;
    let has_first_file = |node| cluster.disks[&node].files().contains_key("000000000001.log");
    assert!((1..=3).all(has_first_file));
    while meanwhile == Meanwhile::LogsMoveToNewFiles && (1..=3).any(has_first_file) {
        cluster.commit(vec![0; 64 << 10]).await;
    }
    for node in 1..=3 {
        cluster.crash(node).await;
    }
    if meanwhile == Meanwhile::ItsDiskGoesBack {
        cluster.replace_disk(2, &old_disk);
    }
    for (node, date) in [(1, 2000), (2, 0), (3, 2000)] {
        cluster.date = Timestamp(date);
        cluster.start(node).await;
    }
    cluster.converge(GROUP).await;
    seconds(1).await;
    cluster.network.isolate(NodeId(3));
    cluster.commit("b").await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.network.heal();

    cluster.network.reinstate(&its_net);
    is_cut_off.store(false, Ordering::SeqCst);
    seconds(20).await;
    let leader = |cluster: &Cluster| {
        cluster.find_leader(GROUP).or(original.group(GROUP).filter(|it| it.is_leader()))
    };
    if let Some(leader) = leader(&cluster) {
        let commits = leader.propose("c".into()).await.is_ok();
        assert!(!commits, "it commits in the place of b");
    }
    cluster.start(1).await;
    confirmed_leader(|| leader(&cluster)).await.propose("d".into()).await.unwrap();
    let has_both = || cluster.commands(3, GROUP).ends_with(&["b".into(), "d".into()]);
    eventually("node 3 has both commands", has_both).await;
}

#[tokio::test(start_paused = true)]
async fn a_key_voters_copy_outranks_its_original_after_a_power_cut_whatever_the_date() {
    cut_power_beside_an_original(Meanwhile::Nothing).await;
}

#[tokio::test(start_paused = true)]
async fn the_other_key_voters_keep_the_number_of_a_copy_whose_disk_goes_back() {
    cut_power_beside_an_original(Meanwhile::ItsDiskGoesBack).await;
}

#[tokio::test(start_paused = true)]
async fn the_numbers_of_starts_outlast_the_file_that_first_held_them() {
    cut_power_beside_an_original(Meanwhile::LogsMoveToNewFiles).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_the_original_of_a_copy_vouches_in_no_majority() {
    let mut cluster = led_by_the_first(3).await;
    let original = cluster.start_copy(2, &[]).await;
    eventually("its recovery", || cluster.group(2).is_complete()).await;
    let [original, copy, third] =
        [original.group(GROUP).unwrap(), cluster.group(2), cluster.group(3)]
            .map(|group| group.vouch().unwrap());
    let applied = Applied::founded(&Vec::from_iter(cluster.group(3).status().voters));
    let source = Source { replica: third.replica, applied, led_term: None };
    let suffices =
        |vouch| source.is_current(&[vouch, &third].map(|it| (it, Default::default())), u64::MAX);
    assert!(suffices(&copy) && !suffices(&original));
}

/// The commands that a group ends with, after one holder of "b" has died and the other was restored.
async fn after_a_restore_with_memory(has_lapsed: bool) -> Vec<bytes::Bytes> {
    let mut cluster = Cluster::of(3).await;
    let [disk, memory] = [&cluster.disks, &cluster.memories].map(|all| all[&2].image());
    cluster.cut(3, &[1, 2]);
    cluster.commit("b").await;
    cluster.crash(1).await;
    cluster.kill(2).await;
    cluster.disks.insert(2, disk);
    cluster.memories.insert(2, memory);
    cluster.in_doubt.lock().extend(has_lapsed.then_some(2));
    cluster.network.heal();
    cluster.start(2).await;
    seconds(30).await;
    cluster.start(1).await;
    cluster.converge(GROUP).await
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_commit_outlasts_a_voter_that_is_restored_with_its_memory_after_its_lease() {
    assert_eq!(after_a_restore_with_memory(true).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: restored-memory-passes-for-a-pause"]
async fn a_commit_outlasts_a_voter_that_is_restored_with_its_memory() {
    let commands = after_a_restore_with_memory(false).await;
    assert_eq!(commands, ["first", "a", "b"], "open bug: restored-memory-passes-for-a-pause");
}
