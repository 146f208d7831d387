//! Any start may be a rollback (rule 11).

use std::time::Duration;

use bytes::Bytes;
use keyfall_raft::GroupKey;
use keyfall_types::NodeId;

use crate::cluster::{Cluster, GROUP, eventually, seconds};
use crate::journal::SPLIT;

/// Nodes 1 and 2 commit "b" without node 3. Then node 2 loses it, and is left stopped.
async fn forget_a_commit() -> Cluster {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.cut(3, &[1]);
    cluster.commit("b").await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    cluster
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_rolled_back_voter_waits_for_enough_witnesses() {
    let mut cluster = forget_a_commit().await;
    cluster.crash(1).await;
    cluster.start(2).await;
    seconds(10).await;
    assert!(cluster.find_leader(GROUP).is_none());
    assert!(cluster.group(2).status().recovering);
    cluster.network.heal();
    cluster.start(1).await;
    assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_rolled_back_voter_votes_for_no_log_behind_its_witnesses() {
    let mut cluster = forget_a_commit().await;
    // Node 1 testifies, but may not campaign, so it never repairs node 2.
    cluster.crash(1).await;
    cluster.vote_gates.insert(1, std::sync::Arc::new(|_| false));
    cluster.start(1).await;
    cluster.start(2).await;
    eventually("node 2 has recovered", || !cluster.group(2).status().recovering).await;
    cluster.crash(1).await;
    seconds(10).await;
    assert!(cluster.find_leader(GROUP).is_none());
    cluster.network.heal();
    cluster.vote_gates.clear();
    cluster.start(1).await;
    assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_rolled_back_voter_adopts_the_highest_term() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(3).await;
    cluster.group(1).transfer_leadership(NodeId(2)).await.unwrap();
    let term = cluster.group(2).status().term;
    for node in 1..=3 {
        cluster.crash(node).await;
        cluster.vote_gates.insert(node, std::sync::Arc::new(|_| false));
    }
    cluster.replace_disk(3, &old);
    for node in 1..=3 {
        cluster.start(node).await;
    }
    eventually("node 3 has recovered", || !cluster.group(3).status().recovering).await;
    seconds(1).await;
    assert_eq!(cluster.group(3).status().term, term);
}

#[tokio::test(start_paused = true)]
async fn rule_11_an_unheard_leader_cannot_count_a_forgotten_acknowledgement() {
    let mut cluster = Cluster::of(5).await;
    let old = cluster.copy_disk(2).await;
    let leader = cluster.group(1);
    cluster.crash(3).await;
    cluster.crash(4).await;
    cluster.crash(5).await;
    // Only node 2 acknowledges "b", and then forgets it.
    let proposal = tokio::spawn(async move { leader.propose("b".into()).await });
    tokio::time::sleep(Duration::from_millis(10)).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    // Node 2 hears from all but the leader. They cannot recover yet, so they take no entries.
    cluster.cut(1, &[2, 4, 5]);
    cluster.cut(3, &[4, 5]);
    cluster.cut(4, &[5]);
    for node in (2..=5).rev() {
        cluster.start(node).await;
    }
    eventually("node 2 has recovered", || !cluster.group(2).status().recovering).await;
    // Now node 3 recovers. With the forgotten acknowledgement, its own would make a quorum.
    cluster.crash(5).await;
    cluster.network.heal();
    cluster.cut(1, &[2, 4]);
    let acknowledged = proposal.await.unwrap().is_ok();
    cluster.crash(1).await;
    cluster.crash(3).await;
    // Nothing has happened to the disks of nodes 4 and 5, so they may safely skip their recovery.
    cluster.start(5).await;
    (4..=5).for_each(|node| _ = cluster.host(node).skip_recovery());
    let survived = cluster.converge(GROUP).await.contains(&Bytes::from("b"));
    assert!(survived || !acknowledged, "an acknowledged write was lost");
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_split_applied_again_makes_a_replica_that_must_recover() {
    let child = GroupKey(2);
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.commit(SPLIT).await;
    cluster.converge(child).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    // The child has too few witnesses left, while the parent has them all.
    cluster.host(3).destroy(child).await.unwrap();
    cluster.start(2).await;
    cluster.converge(GROUP).await;
    seconds(5).await;
    assert!(cluster.host(2).group(child).unwrap().status().recovering);
}

#[tokio::test(start_paused = true)]
async fn rule_11_a_recorded_clean_stop_needs_no_witness() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.stop(2).await;
    cluster.open(2, true).await.unwrap();
    cluster.commit("b").await;
    // A crash leaves no mark in the log, so the claim alone is not enough.
    cluster.crash(2).await;
    cluster.open(2, true).await.unwrap();
    assert!(cluster.group(2).status().recovering);
    // Nor is a clean stop in the middle of a recovery.
    cluster.stop(2).await;
    cluster.open(2, true).await.unwrap();
    assert!(cluster.group(2).status().recovering);
}

#[tokio::test(start_paused = true)]
async fn rule_11_an_operator_can_skip_the_recovery() {
    let mut cluster = Cluster::of(3).await;
    cluster.crash(3).await;
    cluster.crash(2).await;
    cluster.start(2).await;
    seconds(5).await;
    assert_eq!(cluster.host(2).skip_recovery(), [GROUP]);
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_rolled_back_follower_of_an_idle_group_is_repaired() {
    let mut cluster = Cluster::of(5).await;
    let old = cluster.copy_disk(2).await;
    cluster.commit_many(5).await;
    seconds(5).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    cluster.start(2).await;
    eventually("it has caught up", || cluster.commands(2, GROUP).len() == 7).await;
    assert!(cluster.group(1).is_leader());
}

#[tokio::test(start_paused = true)]
async fn everything_comes_back_after_a_crash_of_everything() {
    for (voters, returning) in [(1, 1), (3, 3), (5, 5), (5, 4)] {
        let mut cluster = Cluster::of(voters).await;
        cluster.commit_many(100).await;
        let before = cluster.converge(GROUP).await;
        for node in 1..=voters {
            cluster.crash(node).await;
        }
        for node in (1..=voters).rev().take(returning) {
            cluster.start(node).await;
        }
        assert_eq!(cluster.converge(GROUP).await, before);
    }
}
