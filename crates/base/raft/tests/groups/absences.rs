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
