//! Proposals, reads and elections. Times here are simulated, so they do not depend on the machine.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keyfall_net::Role;
use keyfall_raft::{GroupKey, Host, HostConfig, MAX_COMMAND_BYTES, RaftError};
use keyfall_types::{Incarnation, NodeId};
use tokio::time::Instant;

use crate::cluster::{Cluster, GROUP, eventually, founder, seconds};
use crate::journal::Journals;

#[tokio::test(start_paused = true)]
async fn concurrent_proposals_each_get_their_own_reply() {
    for voters in [1, 3, 5] {
        let cluster = Cluster::of(voters).await;
        let leader = cluster.leader(GROUP).await;
        let replies = join_all((0..500).map(|n| leader.propose(n.to_string().into()))).await;
        let commands = cluster.converge(GROUP).await;
        for (number, reply) in replies.into_iter().enumerate() {
            let place: usize = str::from_utf8(&reply.unwrap()).unwrap().parse().unwrap();
            assert_eq!(commands[place], number.to_string());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_names_the_leader_and_reads_what_was_committed() {
    let cluster = Cluster::of(5).await;
    let refusal = cluster.group(2).propose("x".into()).await;
    assert_eq!(refusal, Err(RaftError::NotLeader { leader: Some(NodeId(1)) }));
    cluster.network.set_delay(Duration::ZERO, Duration::from_millis(20));
    for number in 0..50 {
        cluster.commit(number.to_string()).await;
        let began = Instant::now();
        cluster.group(2).read_barrier().await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(120), "it waited for a probe");
        assert_eq!(cluster.commands(2, GROUP).last().unwrap(), &number.to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_reads_in_one_round_trip_and_in_more_if_it_reaches_only_the_leader() {
    let cluster = Cluster::of(5).await;
    let one_way = Duration::from_millis(4);
    cluster.network.set_delay(one_way, one_way);
    let began = Instant::now();
    cluster.group(2).read_barrier().await.unwrap();
    assert!(began.elapsed() < 3 * one_way, "{:?}", began.elapsed());
    cluster.cut(2, &[3, 4, 5]);
    cluster.commit("b").await;
    cluster.group(2).read_barrier().await.unwrap();
    assert_eq!(cluster.commands(2, GROUP).last().unwrap(), "b");
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_cut_off_with_its_leader_serves_no_read() {
    let cluster = Cluster::of(5).await;
    cluster.cut(1, &[3, 4, 5]);
    cluster.cut(2, &[3, 4, 5]);
    assert!(cluster.group(2).read_barrier().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_largest_command_commits_and_a_larger_one_is_refused() {
    let cluster = Cluster::of(3).await;
    let command = Bytes::from(vec![7; MAX_COMMAND_BYTES + 1]);
    assert_eq!(cluster.group(1).propose(command.clone()).await, Err(RaftError::TooLarge));
    cluster.commit(command.slice(1..)).await;
    assert_eq!(cluster.converge(GROUP).await.last().unwrap().len(), MAX_COMMAND_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_replaced_within_half_a_second() {
    let mut cluster = Cluster::of(5).await;
    cluster.crash(1).await;
    let killed = Instant::now();
    cluster.commit("b").await;
    assert!(killed.elapsed() < Duration::from_millis(500), "{:?}", killed.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_leader_is_replaced_within_a_second_and_serves_nothing() {
    let cluster = Cluster::of(5).await;
    let old = cluster.group(1);
    cluster.network.isolate(NodeId(1));
    let cut = Instant::now();
    let (read, write, ()) = tokio::join!(old.read_barrier(), old.propose("lost".into()), async {
        eventually("another leads", || (2..=5).any(|node| cluster.group(node).is_leader())).await;
        assert!(cut.elapsed() < Duration::from_secs(1), "{:?}", cut.elapsed());
    });
    assert_eq!((read, write), (Err(RaftError::NoQuorum), Err(RaftError::Uncertain)));
    assert!(cut.elapsed() < Duration::from_millis(1500), "{:?}", cut.elapsed());
    cluster.commit("b").await;
    cluster.network.heal();
    assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_group_notices_a_cut_off_leader_and_the_leader_notices_too() {
    let cluster = Cluster::of(3).await;
    seconds(10).await;
    cluster.network.isolate(NodeId(1));
    seconds(5).await;
    assert!(!cluster.group(1).is_leader());
    assert!(cluster.group(2).is_leader() || cluster.group(3).is_leader());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_only_answer_steps_down() {
    let cluster = Cluster::of(3).await;
    (2..=3).for_each(|node| cluster.network.cut_one_way(NodeId(1), NodeId(node)));
    assert!(cluster.group(1).propose("lost".into()).await.is_err());
    assert_ne!(cluster.leader(GROUP).await.id(), founder(1));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_cannot_reach_the_leader_does_not_depose_it() {
    for voters in [3, 5] {
        let cluster = Cluster::of(voters).await;
        let before = cluster.group(1).status();
        cluster.cut(2, &[1]);
        seconds(20).await;
        cluster.network.heal();
        seconds(5).await;
        assert_eq!(cluster.group(1).status(), before);
        assert_eq!(cluster.group(2).status().leader, Some(founder(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_clean_stop_hands_leadership_over() {
    let mut cluster = Cluster::of(5).await;
    let began = Instant::now();
    cluster.stop(1).await;
    assert!(cluster.find_leader(GROUP).is_some());
    assert!(began.elapsed() < Duration::from_millis(100), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn leadership_moves_on_request_but_not_to_a_dead_voter() {
    let mut cluster = Cluster::of(3).await;
    cluster.group(1).transfer_leadership(NodeId(2)).await.unwrap();
    cluster.crash(3).await;
    assert_eq!(cluster.group(2).transfer_leadership(NodeId(3)).await, Err(RaftError::Busy));
    cluster.group(2).propose("b".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rule_5_a_gated_voter_neither_votes_nor_campaigns() {
    let open = Arc::new(AtomicBool::new(false));
    let (mut cluster, gate) = (Cluster::new(0), open.clone());
    cluster.vote_gates.insert(3, Arc::new(move |_| gate.load(Ordering::SeqCst)));
    let mut cluster = cluster.found(3).await;
    cluster.crash(1).await;
    seconds(10).await;
    assert!(cluster.find_leader(GROUP).is_none());
    open.store(true, Ordering::SeqCst);
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_with_another_role_is_not_heard() {
    let cluster = Cluster::of(1).await;
    let disk = Arc::new(keyfall_disk::MemoryDisk::new(1 << 20));
    let net = cluster.network.join(NodeId(2), Role::Key);
    let config = HostConfig::new(disk.clone(), Incarnation::FIRST, Role::Key);
    let other = Host::open(net, config, Journals::new(disk)).await.unwrap();
    cluster.group(1).add_learner(NodeId(2), Incarnation::FIRST).await.unwrap();
    seconds(5).await;
    assert!(other.groups().is_empty());
}

#[tokio::test(start_paused = true)]
async fn many_idle_groups_keep_their_leaders() {
    let cluster = Cluster::of(5).await;
    let groups = (2..40).map(GroupKey);
    for group in groups.clone() {
        cluster.found_group(group, 5).await;
    }
    let leaders = join_all(groups.map(|group| cluster.leader(group))).await;
    let before: Vec<_> = leaders.iter().map(|leader| leader.status()).collect();
    seconds(60).await;
    for (leader, before) in leaders.iter().zip(before) {
        assert_eq!(leader.status(), before);
        leader.propose("after a rest".into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_leader_that_takes_no_calls_is_replaced_for_good() {
    for voters in [3, 5] {
        let cluster = Cluster::of(voters).await;
        let (old, mut clients) = (cluster.group(1), tokio::task::JoinSet::new());
        for writes in [true, false] {
            let old = old.clone();
            clients.spawn(async move {
                loop {
                    _ = if writes {
                        old.propose("w".into()).await.map(drop)
                    } else {
                        old.read_barrier().await
                    };
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
        }
        seconds(1).await;
        cluster.network.drop_calls_to(NodeId(1));
        let dropped = Instant::now();
        // As their gateways would, the others call it in vain.
        for node in 2..=voters {
            let group = cluster.group(node);
            clients.spawn(async move { _ = group.read_barrier().await });
        }
        eventually("another leads", || (2..=voters).any(|node| cluster.group(node).is_leader()))
            .await;
        assert!(dropped.elapsed() < Duration::from_secs(2), "{:?}", dropped.elapsed());
        let leader = cluster.leader(GROUP).await;
        let before = leader.status();
        seconds(10).await;
        assert_eq!(leader.status(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_slow_machine_reads_whatever_a_follower_has_shown() {
    let cluster = Cluster::of(3).await;
    *cluster.journal(1, GROUP).unwrap().delay.lock() = Duration::from_millis(400);
    for command in ["b", "c"] {
        let leader = cluster.group(1);
        tokio::spawn(async move { leader.propose(command.into()).await });
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    eventually("a follower has both", || cluster.commands(2, GROUP).len() == 4).await;
    assert_eq!(cluster.commands(1, GROUP).len(), 2);
    cluster.group(1).read_barrier().await.unwrap();
    assert_eq!(cluster.commands(1, GROUP).len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_is_replaced_within_three_seconds() {
    for voters in [3, 5] {
        let cluster = Cluster::of(voters).await;
        cluster.disks[&1].hold_jobs();
        let (hung, old) = (Instant::now(), cluster.group(1));
        let is_replaced = || (2..=voters).any(|node| cluster.group(node).is_leader());
        _ = tokio::join!(old.propose("b".into()), eventually("another leads", is_replaced));
        cluster.commit("c").await;
        assert!(hung.elapsed() < Duration::from_secs(3), "{:?}", hung.elapsed());
        cluster.disks[&1].release_jobs();
        assert_eq!(cluster.converge(GROUP).await, ["first", "a", "b", "c"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_stays_while_no_quorum_of_others_does_better() {
    for hung in [&[1, 2][..], &[1, 2, 3]] {
        let cluster = Cluster::of(3).await;
        let leader = cluster.group(1);
        let term = leader.status().term;
        hung.iter().for_each(|node| cluster.disks[node].hold_jobs());
        let (written, ()) = tokio::join!(leader.propose("b".into()), async {
            seconds(4).await;
            hung.iter().for_each(|node| cluster.disks[node].release_jobs());
        });
        assert_eq!((written.is_ok(), leader.status().term), (true, term), "{hung:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_heartbeats_arrive_and_whose_entries_do_not_is_replaced_in_three_seconds() {
    for voters in [3, 5] {
        let cluster = Cluster::of(voters).await;
        cluster.network.watch(|message| {
            Duration::from_hours((message.from.0 == 1 && message.bytes > 1500).into())
        });
        let (began, old) = (Instant::now(), cluster.group(1));
        let is_replaced = || (2..=voters).any(|node| cluster.group(node).is_leader());
        _ = tokio::join!(
            old.propose(vec![1; 2000].into()),
            eventually("another leads", is_replaced)
        );
        cluster.commit(vec![2; 2000]).await;
        assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_stays_while_its_followers_have_its_entries_and_are_slow_to_sync_them() {
    let cluster = Cluster::of(3).await;
    let leader = cluster.group(1);
    let term = leader.status().term;
    [2, 3].iter().for_each(|node| cluster.disks[node].hold_jobs());
    let (written, ()) = tokio::join!(leader.propose("b".into()), async {
        seconds(4).await;
        [2, 3].iter().for_each(|node| cluster.disks[node].release_jobs());
    });
    assert_eq!((written.is_ok(), leader.status().term), (true, term));
}
