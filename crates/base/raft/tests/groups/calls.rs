//! What an aged node's ranges cost in calls: seven groups, each with 27 reads and 8 writes a second.
//! Times here are simulated, so they do not depend on the machine.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use keyfall_raft::{Founding, Group, GroupKey};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, GROUP, founder, seconds};

const GROUPS: u32 = 7;
const SECONDS: u64 = 20;

type Latencies = Arc<Mutex<Vec<Duration>>>;

async fn send_requests(group: Group, writes: bool, latencies: Latencies) {
    let mut random = StdRng::seed_from_u64(2 * group.key().0 + u64::from(writes));
    let (rate, mut due) = (if writes { 8.0 } else { 27.0 }, Instant::now());
    loop {
        due += Duration::from_secs_f64(-random.random::<f64>().ln() / rate);
        tokio::time::sleep_until(due).await;
        let (group, latencies, began) = (group.clone(), latencies.clone(), Instant::now());
        tokio::spawn(async move {
            match writes {
                true => group.propose("w".into()).await.map(drop).unwrap(),
                false => group.read_barrier().await.unwrap(),
            }
            latencies.lock().push(began.elapsed());
        });
    }
}

fn calls_sent(cluster: &Cluster) -> u64 {
    cluster.nets.values().flat_map(|net| net.calls_sent().into_values()).sum()
}

/// Node 1 leads every group, and a round trip takes 2 ms. Gives the calls a second of all nodes,
/// and the 99th percentiles of reads and writes.
async fn measure(share_followers: bool) -> (u64, [Duration; 2]) {
    let mut cluster = Cluster::new(0);
    cluster.checkpoint_entries = 20_000;
    cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    let stride = if share_followers { 0 } else { 4 };
    for node in 1..=5 + stride * (GROUPS - 1) {
        cluster.start(node).await;
    }
    let (mut clients, latencies) =
        (tokio::task::JoinSet::new(), [(); 2].map(|()| Latencies::default()));
    for nth in 0..GROUPS {
        let (group, first_leader) = (GroupKey(nth.into()), NodeId(1));
        let nodes = Vec::from_iter([1].into_iter().chain((2..=5).map(|node| node + stride * nth)));
        let members = nodes.iter().copied().map(founder).collect();
        let founding = Founding { group, members, first_leader, parent: None };
        for node in nodes.iter().rev() {
            cluster.journals(*node).found(founding.clone()).await;
        }
        let leader = cluster.leader(group).await;
        assert_eq!(leader.id(), founder(1));
        for writes in [false, true] {
            clients.spawn(send_requests(
                leader.clone(),
                writes,
                latencies[usize::from(writes)].clone(),
            ));
        }
    }
    sleep(Duration::from_secs(4)).await;
    let before = calls_sent(&cluster);
    seconds(SECONDS).await;
    let calls = (calls_sent(&cluster) - before) / SECONDS;
    let summary = latencies.map(|latencies| {
        let mut all = latencies.lock().clone();
        all.sort();
        (all.iter().sum::<Duration>() / all.len() as u32, all[all.len() * 99 / 100])
    });
    println!("shared: {share_followers}; {calls} calls a second; mean and p99: {summary:.1?}");
    (calls, summary.map(|(_, p99)| p99))
}

#[tokio::test(start_paused = true)]
async fn groups_with_the_same_followers_wait_for_nothing() {
    let (calls, [read, write]) = measure(true).await;
    assert!(calls < 633 && read.as_millis() <= 2 && write.as_millis() <= 2);
}

#[tokio::test(start_paused = true)]
async fn groups_with_their_own_followers_wait_for_nothing() {
    let (calls, [read, write]) = measure(false).await;
    assert!(calls < 633 && read.as_millis() <= 2 && write.as_millis() <= 2);
}

#[tokio::test(start_paused = true)]
async fn a_lone_reader_never_waits_for_others() {
    let cluster = Cluster::of(5).await;
    cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
    let began = Instant::now();
    for _ in 0..200 {
        cluster.group(1).read_barrier().await.unwrap();
    }
    assert_eq!(began.elapsed(), Duration::from_millis(400));
}

#[tokio::test(start_paused = true)]
async fn frozen_followers_delay_only_the_first_requests() {
    for frozen in [[2, 3], [2, 4], [4, 5]] {
        let cluster = Cluster::of(5).await;
        cluster.cut(1, &frozen);
        for limit_ms in [100, 10, 10] {
            let began = Instant::now();
            cluster.group(1).propose("w".into()).await.unwrap();
            cluster.group(1).read_barrier().await.unwrap();
            assert!(began.elapsed().as_millis() <= limit_ms, "{frozen:?}: {:?}", began.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_commits_on_whichever_two_followers_answer_first() {
    for stalled in [[2, 3], [2, 4], [3, 5], [4, 5]] {
        let cluster = Cluster::of(5).await;
        cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
        cluster.commit("first").await;
        sleep(Duration::from_millis(20)).await;
        cluster.cut(1, &stalled);
        let began = Instant::now();
        cluster.group(1).propose("second".into()).await.unwrap();
        assert_eq!(began.elapsed(), Duration::from_millis(2), "{stalled:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_follower_that_keeps_pace_has_a_write_when_it_is_acknowledged() {
    for (stalled, pause_ms) in [([2, 3], 0), ([2, 4], 20), ([3, 5], 20)] {
        let cluster = Cluster::of(5).await;
        cluster.network.set_delay(Duration::from_millis(1), Duration::from_millis(1));
        seconds(1).await;
        let write = async || {
            sleep(Duration::from_millis(pause_ms)).await;
            let began = Instant::now();
            cluster.group(1).propose("w".into()).await.unwrap();
            assert_eq!(began.elapsed(), Duration::from_millis(2));
        };
        for nth in 0..140 {
            write().await;
            let ends = [1, 2, 3, 4, 5].map(|node| cluster.group(node).log_end());
            assert_eq!(ends, [ends[0]; 5], "after write {nth}");
        }
        cluster.cut(1, &stalled);
        for _ in 0..11 {
            write().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn followers_apply_in_batches() {
    let cluster = Cluster::of(3).await;
    cluster.commit_many(320).await;
    let applies = |node| cluster.journal(node, GROUP).unwrap().applies.load(Ordering::Relaxed);
    println!("applies: {:?}", [1, 2, 3].map(applies));
    assert!(applies(1) > 320 && applies(2) < 32 && applies(3) < 32);
}
