//! Voters that the others stop waiting for.

use std::time::Duration;

use keyfall_raft::Absence;
use keyfall_types::{Incarnation, NodeId};
use tokio::time::Instant;

use crate::cluster::{Cluster, GROUP, eventually, founder, seconds};

/// Cuts every voter's power, and starts all but `dead`.
async fn after_a_power_cut(cluster: Cluster, voters: u32, dead: &[u32]) -> Cluster {
    let mut cluster = cluster.found(voters).await;
    for node in 1..=voters {
        cluster.crash(node).await;
    }
    for node in (1..=voters).filter(|node| !dead.contains(node)) {
        cluster.start(node).await;
    }
    seconds(60).await;
    assert!(cluster.find_leader(GROUP).is_none());
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_majority_serves_within_five_seconds_of_giving_the_rest_up() {
    for absence in [Absence::Excused, Absence::Abandoned] {
        for kind in [Cluster::new, Cluster::of_key_nodes] {
            for (voters, dead) in [(3, &[1][..]), (5, &[1]), (5, &[1, 2])] {
                let cluster = after_a_power_cut(kind(0), voters, dead).await;
                let ordered = Instant::now();
                cluster.give_up(dead.iter().copied(), absence);
                cluster.commit("b").await;
                assert!(ordered.elapsed() < Duration::from_secs(5), "{:?}", ordered.elapsed());
                assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_voter_that_no_order_names_is_still_awaited() {
    let cluster = after_a_power_cut(Cluster::new(0), 5, &[1, 2]).await;
    cluster.give_up([1], Absence::Abandoned);
    seconds(30).await;
    assert!(cluster.group(3).status().recovering);
}

#[tokio::test(start_paused = true)]
async fn one_late_answer_does_not_name_a_voter_beside_the_dead() {
    let cluster = after_a_power_cut(Cluster::new(0), 5, &[1]).await;
    cluster.cut(3, &[2]);
    for tenth in 0..40 {
        if tenth == 12 {
            cluster.network.heal();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.group(2).status().waiting_for, [founder(1)].into());
    }
    cluster.cut(3, &[2]);
    seconds(10).await;
    assert_eq!(cluster.group(2).status().waiting_for, [1, 3].map(founder).into());
}

#[tokio::test(start_paused = true)]
async fn a_minority_does_not_recover_by_abandoning_the_rest() {
    let cluster = after_a_power_cut(Cluster::new(0), 5, &[1, 2, 3]).await;
    cluster.give_up(1..=3, Absence::Abandoned);
    seconds(30).await;
    assert!(cluster.group(4).status().recovering);
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_leader_that_lives_shares_no_term_and_commits_nothing() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(1).await;
    // Node 2 wins a term with the vote of node 1, which forgets it. Node 3 never hears of it.
    cluster.cut(3, &[1, 2]);
    cluster.group(1).transfer_leadership(NodeId(2)).await.unwrap();
    cluster.commit("b").await;
    let (abandoned, term) = (cluster.group(2), cluster.group(2).status().term);
    cluster.crash(1).await;
    cluster.replace_disk(1, &old);
    cluster.give_up([2], Absence::Abandoned);
    cluster.network.heal();
    cluster.start(1).await;
    let proposal = tokio::spawn(async move { abandoned.propose("c".into()).await });
    let leader = || [1, 3].map(|node| cluster.group(node)).into_iter().find(|it| it.is_leader());
    eventually("an election", || leader().is_some()).await;
    assert!(leader().unwrap().status().term > term);
    assert!(proposal.await.unwrap().is_err());
    leader().unwrap().propose("d".into()).await.unwrap();
    seconds(5).await;
    assert_eq!(cluster.commands(2, GROUP), ["first", "a", "b"], "it is told nothing");
}

#[tokio::test(start_paused = true)]
async fn voters_that_forgot_two_changes_of_members_elect_no_second_leader() {
    let mut cluster = Cluster::of(3).await;
    let (leader, old) = (cluster.group(1), cluster.copy_disk(2).await);
    cluster.crash(3).await;
    let mut voters = std::collections::BTreeSet::from([1, 2, 3].map(founder));
    for (joining, leaving) in [(4, 3), (5, 2)] {
        cluster.start(joining).await;
        let added = leader.add_learner(NodeId(joining), Incarnation::FIRST).await.unwrap();
        seconds(2).await;
        voters.insert(added);
        voters.remove(&founder(leaving));
        leader.change_voters(voters.clone()).await.unwrap();
    }
    cluster.commit("b").await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    cluster.give_up([1], Absence::Abandoned);
    [2, 3].into_iter().for_each(|node| cluster.cut(node, &[4, 5]));
    cluster.start(2).await;
    cluster.start(3).await;
    seconds(30).await;
    let leaders = |cluster: &Cluster| {
        let groups = cluster.nodes().into_iter().filter_map(|it| cluster.host(it).group(GROUP));
        Vec::from_iter(groups.filter(|it| it.is_leader()).map(|it| it.id().node.0))
    };
    assert!(matches!(leaders(&cluster)[..], [4 | 5]), "{:?}", leaders(&cluster));
    assert!(cluster.group(2).status().waiting_for.iter().any(|it| it.node == NodeId(4)));
    cluster.network.heal();
    seconds(30).await;
    assert!(matches!(leaders(&cluster)[..], [4 | 5]), "{:?}", leaders(&cluster));
    assert_eq!(cluster.commands(4, GROUP), ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: traceless-rollback-undoes-writes"]
async fn a_commit_outlasts_an_old_disk_beside_an_abandoned_voter() {
    let mut cluster = Cluster::of(3).await;
    let old = cluster.copy_disk(2).await;
    cluster.crash(3).await;
    cluster.commit("b").await;
    cluster.crash(1).await;
    cluster.crash(2).await;
    cluster.replace_disk(2, &old);
    cluster.give_up([1], Absence::Abandoned);
    cluster.start(2).await;
    cluster.start(3).await;
    assert_eq!(
        cluster.converge(GROUP).await,
        ["first", "a", "b"],
        "open bug: traceless-rollback-undoes-writes"
    );
}

/// Nodes 2 and 3 have committed "kept" without node 1. That has `forgotten` commands from a gap with
/// node 2, which has no trace of it. All are down.
///
/// The forgotten gap is made last here, so its term is the higher, as if the clocks had gone back.
async fn after_two_gaps(forgotten: u32) -> Cluster {
    let mut cluster = Cluster::of(3).await;
    for node in 1..=3 {
        cluster.crash(node).await;
    }
    cluster.give_up(1..=3, Absence::Excused);
    let first = cluster.copy_disk(2).await;
    go_on_with(&mut cluster, [2, 3], 0).await;
    let kept = cluster.copy_disk(2).await;
    cluster.replace_disk(2, &first);
    go_on_with(&mut cluster, [1, 2], forgotten).await;
    cluster.replace_disk(2, &kept);
    cluster
}

/// Two voters leave a gap, commit so many commands or else "kept", and lose power.
async fn go_on_with(cluster: &mut Cluster, nodes: [u32; 2], commands: u32) {
    // The terms of gaps go by the wall clock, which is not paused.
    std::thread::sleep(Duration::from_secs(1));
    for node in nodes {
        cluster.start(node).await;
    }
    match commands {
        0 => cluster.commit("kept").await,
        _ => cluster.commit_many(commands).await,
    }
    cluster.converge(GROUP).await;
    for node in nodes {
        cluster.crash(node).await;
    }
}

/// A group that waits for the returning voter to be stopped has lost nothing.
async fn check_return_after_a_forgotten_gap(forgotten: u32) {
    let mut cluster = after_two_gaps(forgotten).await;
    for node in 1..=3 {
        cluster.start(node).await;
    }
    seconds(30).await;
    cluster.crash(1).await;
    let commands = cluster.converge(GROUP).await;
    assert!(commands.contains(&"kept".into()), "open bug: returning-voter-undoes-writes");
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: returning-voter-undoes-writes"]
async fn a_voter_from_a_short_forgotten_gap_undoes_no_later_commit() {
    check_return_after_a_forgotten_gap(1).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "open bug: returning-voter-undoes-writes"]
async fn a_voter_from_a_long_forgotten_gap_undoes_no_later_commit() {
    check_return_after_a_forgotten_gap(200).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_missed_a_second_gap_makes_a_majority_with_one_that_had_it() {
    let mut cluster = after_a_power_cut(Cluster::new(0), 3, &[1]).await;
    cluster.give_up(1..=3, Absence::Excused);
    cluster.commit("b").await;
    cluster.converge(GROUP).await;
    cluster.crash(2).await;
    cluster.crash(3).await;
    go_on_with(&mut cluster, [1, 2], 200).await;
    cluster.start(2).await;
    cluster.start(3).await;
    assert_eq!(cluster.converge(GROUP).await.len(), 203);
}
