//! One range of the default size is surveyed, moves, fails over and splits, while clients use it.
//!
//! `cargo run --release -p keyfall-catalog --example full_range -- [OBJECTS]`
//!
//! Four nodes share this process, on real files. Any error or stale read panics.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ranges/cluster.rs"]
mod cluster;
#[path = "../tests/ranges/stand_ins.rs"]
mod stand_ins;
#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/ranges/traffic.rs"]
mod traffic;

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use keyfall_proto::catalog::Span;
use keyfall_proto::settings::Settings;
use keyfall_proto::view::{Membership, Survey};
use keyfall_types::{NodeId, SurveyId};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::cluster::{Cluster, nodes};
use crate::traffic::{TENANT, newest, put};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

async fn step(what: &str, slowest: &Mutex<Duration>, mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        sleep(Duration::from_millis(20)).await;
    }
    let took = began.elapsed();
    sleep(Duration::from_secs(2)).await;
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let slowest = std::mem::take(&mut *slowest.lock());
    println!(
        "{what}: {took:.1?}; slowest write with its read {slowest:.1?}; peak of all nodes {peak}"
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let objects: usize = std::env::args().nth(1).map_or(5_000_000, |text| text.parse().unwrap());
    let mut cluster =
        Cluster::start(4, 3, Settings { range_split_bytes: u64::MAX / 4, ..Settings::default() })
            .await;
    let (catalog, began) = (cluster.catalog.clone(), Instant::now());
    // Names that ascend are never cut for their load.
    let fill =
        stream::iter(0..objects).map(async |n| drop(put(&catalog, &format!("{n:010}")).await));
    fill.buffer_unordered(1000).count().await;
    println!("{objects} objects: {:.1?}", began.elapsed());

    let slowest = Arc::new(Mutex::new(Duration::ZERO));
    let mut clients = tokio::task::JoinSet::<()>::new();
    for client in 0..8 {
        let (catalog, slowest) = (catalog.clone(), slowest.clone());
        clients.spawn(async move {
            loop {
                let (key, began) =
                    (format!("{:010}-{client}", rand::random_range(0..objects)), Instant::now());
                let version = put(&catalog, &key).await.version;
                assert_eq!(newest(&catalog, &key).await, version);
                let worst = began.elapsed().max(*slowest.lock());
                *slowest.lock() = worst;
                sleep(Duration::from_millis(60)).await;
            }
        });
    }
    step("rest", &slowest, || true).await;
    let survey = Survey {
        span: Span::of_tenant(TENANT),
        groups: None,
        copies_needed: 2,
        excused: Default::default(),
        accepts_revoked: false,
    };
    cluster.change_view(|view| _ = view.surveys.insert(SurveyId(1), Arc::new(survey)));
    step("survey", &slowest, || !cluster.world.lock().findings.is_empty()).await;

    cluster.world.lock().placement = nodes(2..=4);
    cluster.change_view(|view| {
        view.surveys.clear();
        view.nodes[&NodeId(1)].membership = Membership::Leaving;
    });
    step("move", &slowest, || {
        cluster.leaders().iter().any(|(range, _)| range.voters == nodes(2..=4))
    })
    .await;
    cluster.until_recovered(&nodes(2..=4)).await;
    let leader = cluster.a_leader().await;
    cluster.kill(leader).await;
    step("failover", &slowest, || !cluster.leaders().is_empty()).await;
    cluster.start_node(leader).await.unwrap();
    // Less than its rows take, however many they are.
    cluster.change_view(|view| view.settings.range_split_bytes = objects as u64 * 100);
    step("split", &slowest, || cluster.leaders().len() > 1).await;
    assert!(clients.try_join_next().is_none(), "a client failed");
    clients.shutdown().await;
    cluster.stop().await;
}
