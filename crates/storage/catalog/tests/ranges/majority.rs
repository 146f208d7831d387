//! Lookups from a majority of a range's voters (rule 13).

use std::time::Duration;

use futures::future::join_all;
use keyfall_catalog::machine::changes::NameHash;
use keyfall_catalog::machine::{RangeOrder, Split};
use keyfall_catalog::proven_outcomes;
use keyfall_catalog::wire::{CommitNotice, LookUp, Outcome, Target, VoterReply, decode, encode};
use keyfall_net::{Net, Role};
use keyfall_objects::{Command, Query, Reply, Wanted};
use keyfall_proto::settings::Settings;
use keyfall_raft::ReplicaId;
use keyfall_types::{Incarnation, NodeId, RangeId};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, GATEWAY, eventually, nodes};
use crate::traffic::{bucket, newest, open_bucket, put, put_padded};

const FIRST: RangeId = RangeId(1);
const CHILD: RangeId = RangeId(2);
const KEY: &str = "key";

pub fn query_of(key: &str) -> Query {
    Query::Version { name: bucket().object(key), version: None, bytes: Wanted::Nothing }
}

/// Asks every node at once for an answer and a vouch.
pub async fn ask_all(
    net: &Net,
    range: RangeId,
    key: &str,
    notice: Option<CommitNotice>,
) -> Vec<VoterReply> {
    let (target, query) = (Target { range, generation: 0 }, query_of(key));
    let (names, queries) = (vec![NameHash::of(&query.position())], vec![encode(&query)]);
    let call = LookUp { target, names, queries, merged: 0, notice };
    let calls = (1..=7).map(|node| net.call(NodeId(node), call.clone(), Duration::from_millis(60)));
    join_all(calls).await.into_iter().flatten().flat_map(|reply| reply.result).collect()
}

/// Every answer that some of the replies prove, whichever came first.
pub fn provable(replies: &[VoterReply]) -> Vec<Reply> {
    let mut answers = Vec::new();
    for chosen in 0..1_u32 << replies.len() {
        let mut some = replies.to_vec();
        let mut bits = 0..;
        some.retain(|_| chosen >> bits.next().unwrap_or(0) & 1 == 1);
        for _ in 0..some.len() {
            some.rotate_left(1);
            if let Some([Outcome::Done(answer)]) = proven_outcomes(&some, &[None]).as_deref()
                && !answers.contains(answer)
            {
                answers.push(answer.clone());
            }
        }
    }
    answers.iter().map(|answer| decode(answer).unwrap()).collect()
}

/// Node 1 leads, and every voter has applied a version of the key. With a reader that no cut affects.
pub async fn led_by_the_first(count: u32, voters: u32) -> (Cluster, Net) {
    let cluster = Cluster::in_memory(count, voters, Settings::default()).await;
    cluster.lead_at(FIRST, NodeId(1)).await;
    put(&cluster.catalog, KEY).await;
    sleep(Duration::from_secs(2)).await;
    let reader = cluster.network.join(NodeId(60), Role::Storage);
    (cluster, reader)
}

fn cut(cluster: &Cluster, some: &[u32], others: &[u32]) {
    for (one, other) in some.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        cluster.network.cut(NodeId(*one), NodeId(*other));
    }
}

fn leave_two_behind(cluster: &Cluster) {
    cut(cluster, &[1, 2, 3], &[4, 5]);
}

/// The replies come first, since the gateway's own read would tell the followers of the last commit.
async fn assert_nothing_old_is_proved(cluster: &Cluster, reader: &Net, range: RangeId) {
    let replies = ask_all(reader, range, KEY, None).await;
    cluster.network.heal();
    let current = cluster.catalog.read(query_of(KEY)).await.unwrap();
    let is_old =
        |outcome: &Outcome| matches!(outcome, Outcome::Done(it) if *it != encode(&current));
    let mut answers = replies.iter().flat_map(|reply| &reply.answers);
    assert!(answers.any(|it| is_old(&it.outcomes[0])), "no replica is behind");
    assert!(provable(&replies).iter().all(|answer| *answer == current), "an old answer");
}

async fn split(cluster: &Cluster) {
    let founders =
        (1..=5).map(|node| ReplicaId::founder(NodeId(node), Incarnation::FIRST)).collect();
    let at = bucket().object("a").position();
    let split = Split { at, child: CHILD, founders, left_bytes: 0, right_bytes: 0, scatter: false };
    cluster.ranges(NodeId(1)).replica(FIRST).commit(&RangeOrder::Split(split)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lookup_needs_no_particular_voter() {
    for stalled in [[1, 2], [1, 5], [2, 3], [4, 5]] {
        let (cluster, _) = led_by_the_first(5, 5).await;
        // No follower has heard from the leader that this is committed.
        let stored = put(&cluster.catalog, KEY).await;
        sleep(Duration::from_millis(20)).await;
        nodes(stalled).into_iter().for_each(|node| cluster.network.isolate(node));
        let began = Instant::now();
        assert_eq!(newest(&cluster.catalog, KEY).await, stored.version);
        assert!(began.elapsed() < Duration::from_millis(20), "{stalled:?}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_under_constant_writes_is_read_in_one_round_trip() {
    let ((cluster, _), one_way) = (led_by_the_first(5, 5).await, Duration::from_millis(10));
    cluster.network.set_delay(one_way, one_way);
    let mut writers = tokio::task::JoinSet::<()>::new();
    for catalog in vec![cluster.catalog.clone(); 8] {
        writers.spawn(async move {
            loop {
                put(&catalog, KEY).await;
            }
        });
        sleep(one_way / 2).await;
    }
    for _ in 0..100 {
        let began = Instant::now();
        newest(&cluster.catalog, KEY).await;
        assert!(began.elapsed() < 3 * one_way, "{:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_write_counts_before_a_voter_applies_it() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    leave_two_behind(&cluster);
    put(&cluster.catalog, KEY).await;
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_entries_that_a_voter_no_longer_reads_count() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    leave_two_behind(&cluster);
    put(&cluster.catalog, KEY).await;
    for _ in 0..300 {
        put(&cluster.catalog, "another").await;
    }
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_change_of_the_bucket_counts() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    leave_two_behind(&cluster);
    let mut change = open_bucket();
    if let Command::Install { state, .. } = &mut change {
        (state.epoch, state.config.object_lock) = (2, true);
    }
    cluster.catalog.write(change).await.unwrap().unwrap();
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_split_counts() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    leave_two_behind(&cluster);
    split(&cluster).await;
    // Or the write would first go astray, into the parent's log.
    put(&cluster.catalog, "teaches the gateway the split").await;
    put(&cluster.catalog, KEY).await;
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_merge_counts() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    split(&cluster).await;
    sleep(Duration::from_secs(5)).await;
    leave_two_behind(&cluster);
    let has_merged = || cluster.ranges_on(NodeId(1))[0].span.end.is_none();
    eventually("the merge", has_merged).await;
    put(&cluster.catalog, KEY).await;
    assert_nothing_old_is_proved(&cluster, &reader, CHILD).await;
}

/// Moves the range from nodes 1 to 3 to nodes 3 to 5, and gives all different replies from meanwhile.
async fn move_away(cluster: &Cluster, reader: &Net) -> Vec<VoterReply> {
    cluster.world.lock().placement = nodes(3..=5);
    cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    let mut replies = Vec::<VoterReply>::new();
    while cluster.ranges_on(NodeId(3))[0].voters != nodes(3..=5) {
        for reply in ask_all(reader, FIRST, KEY, None).await {
            if replies.iter().all(|earlier| encode(earlier) != encode(&reply)) {
                replies.push(reply);
            }
        }
    }
    replies
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_change_of_voters_counts() {
    let (cluster, reader) = led_by_the_first(7, 3).await;
    cut(&cluster, &[2], &[1, 3, 4, 5]);
    move_away(&cluster, &reader).await;
    cut(&cluster, &[3], &[4, 5, GATEWAY.0]);
    put(&cluster.catalog, KEY).await;
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_an_answer_needs_a_majority_of_each_set_of_its_voters_who_know_of_them() {
    let (cluster, reader) = led_by_the_first(7, 3).await;
    let mut replies = move_away(&cluster, &reader).await;
    replies.extend(ask_all(&reader, FIRST, KEY, None).await);
    let of = |node| replies.iter().filter(move |it| it.vouch.replica.node == NodeId(node));
    let last = |node| (&of(node).next_back().unwrap().vouch, Default::default());
    let sources = || replies.iter().flat_map(|reply| &reply.answers).map(|it| &it.source);
    let joint = sources().find(|source| source.applied.voters().len() == 5).unwrap();
    assert!(joint.is_current(&[1, 2, 4, 5].map(last), u64::MAX));
    assert!(!joint.is_current(&[1, 2, 3].map(last), u64::MAX), "only the old voters");
    assert!(!joint.is_current(&[3, 4, 5].map(last), u64::MAX), "only the new voters");

    let moved = sources().max_by_key(|source| source.applied.position()).unwrap();
    assert!(moved.is_current(&[3, 4].map(last), u64::MAX));
    assert!(!moved.is_current(&[1, 2, 4].map(last), u64::MAX), "former voters");
    let before = (&of(3).next().unwrap().vouch, Default::default());
    assert!(!moved.is_current(&[before, last(4)], u64::MAX), "a voter that missed the change");
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_voter_with_an_old_disk_vouches_only_once_it_has_caught_up() {
    for recovers in [false, true] {
        let ((mut cluster, reader), forgetful) = (led_by_the_first(5, 5).await, NodeId(3));
        leave_two_behind(&cluster);
        let image = cluster.memory_disks[&forgetful].image();
        put(&cluster.catalog, KEY).await;
        cluster.kill(forgetful).await;
        cluster.memory_disks.insert(forgetful, image);
        cluster.network.heal();
        cut(&cluster, &[1, 2], &[4, 5]);
        cut(&cluster, &[3], if recovers { &[1] } else { &[1, 2] });
        cluster.start_node(forgetful).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.status_on(forgetful).recovering, !recovers);
        assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_13_no_voter_of_a_later_term_confirms_a_leader() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    cut(&cluster, &[1], &[2, 3, 4, 5, GATEWAY.0]);
    put(&cluster.catalog, KEY).await;
    assert!(cluster.status_on(NodeId(1)).is_leader);
    assert_nothing_old_is_proved(&cluster, &reader, FIRST).await;
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_new_leader_answers_as_one_only_after_a_commit_of_its_own() {
    let (cluster, reader) = led_by_the_first(7, 3).await;
    put(&cluster.catalog, KEY).await;
    // The cut comes first, or the followers would ask the leader about the write, and apply it.
    cut(&cluster, &[1], &[2, 3]);
    let current = provable(&ask_all(&reader, FIRST, KEY, None).await);
    for [from, to] in [[2, 3], [3, 2]] {
        cluster.network.delay_one_way(NodeId(from), NodeId(to), Duration::from_millis(10));
    }
    for _ in 0..600 {
        let answers = provable(&ask_all(&reader, FIRST, KEY, None).await);
        assert!(answers.iter().all(|answer| *answer == current[0]), "an old answer");
        sleep(Duration::from_millis(5)).await;
    }
    assert!(cluster.leaders().iter().any(|(_, leader)| *leader != NodeId(1)));
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_notice_commits_no_other_entry_in_its_place() {
    let (cluster, reader) = led_by_the_first(5, 5).await;
    let before = provable(&ask_all(&reader, FIRST, KEY, None).await);
    cut(&cluster, &[1, 2], &[3, 4, 5]);
    let lost = timeout(Duration::from_millis(30), put_padded(&cluster.catalog, KEY, 1)).await;
    assert!(lost.is_err());
    let (term, index) = cluster.ranges(NodeId(2)).replica(FIRST).group.log_end();
    let (commit, fenced) = (keyfall_raft::LogPosition { term, index }, Default::default());
    let own = CommitNotice { range: FIRST, rebuilds: 0, commit, fenced };
    let commit = keyfall_raft::LogPosition { term: term + 1, index };
    let others = [
        CommitNotice { commit, ..own },
        CommitNotice { rebuilds: 1, ..own },
        CommitNotice { range: CHILD, ..own },
    ];
    for notice in others {
        assert_eq!(provable(&ask_all(&reader, FIRST, KEY, Some(notice)).await), before);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_13_abandoned_voters_do_not_vouch() {
    let (cluster, _) = led_by_the_first(5, 5).await;
    let mut view = cluster.view().clone();
    for node in nodes(1..=3) {
        view.conditions.entry(node).or_default().abandoned = true;
    }
    cluster.gateway.publish(view.clone());
    nodes(4..=5).into_iter().for_each(|node| cluster.handle(node).publish(view.clone()));
    assert!(cluster.catalog.read(query_of(KEY)).await.is_err());
}
