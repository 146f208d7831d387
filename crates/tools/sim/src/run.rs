//! One run: work under faults, then rest, then the last checks.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::cluster::{Cluster, PLAIN_BUCKET, TENANTS};
use crate::{nemesis, operator, oracle, pick, random_ms};

/// A lost call to control takes two minutes to time out, and garbage may wait for a whole scrub.
const TIME_TO_COME_TO_REST: Duration = Duration::from_mins(5);

pub struct Report {
    pub trace_hash: u64,
    pub counts: BTreeMap<&'static str, u64>,
}

/// Draws everything from the thread's random generator. Needs a runtime whose clock is paused.
pub async fn run() -> Report {
    let cluster = Cluster::start(rand::random_range(3..=5)).await;
    let clients = Clients::new(&cluster);
    let (faultless, moves_nodes) = (rand::random_bool(0.1), rand::random_bool(0.6));
    let mut actors = JoinSet::new();
    actors.spawn(clients.clone().keep_asking(faultless));
    actors.spawn(operator::give_orders(cluster.clone(), moves_nodes));
    if !faultless {
        actors.spawn(nemesis::inject_faults(cluster.clone()));
    }
    sleep(random_ms(8_000..=25_000)).await;
    actors.shutdown().await;

    cluster.trace.note("heal", ());
    nemesis::heal(&cluster);
    operator::wind_down(&cluster).await;
    let deadline = Instant::now() + TIME_TO_COME_TO_REST;
    let unfinished =
        || oracle::unfinished_work(&cluster).or_else(|| oracle::flaw_on_disks(&cluster));
    while let Some(work) = unfinished() {
        assert!(Instant::now() < deadline, "P6: the cluster does not come to rest: {work}");
        sleep(Duration::from_secs(1)).await;
    }
    let node = pick(cluster.storage_nodes().iter().filter_map(|node| node.serving()));
    clients.read_everything(&node.expect("every node serves")).await;
    for node in cluster.storage_nodes() {
        let object =
            ObjectName { tenant: TENANTS[0], bucket: PLAIN_BUCKET.into(), key: "last".into() };
        let storage = node.storage().expect("every node serves");
        let outcome = clients.put(&storage, &object, 1, false).await;
        assert!(outcome.is_ok(), "P6: at rest, a write through node {} gave {outcome:?}", node.id);
    }
    cluster.trace.note("end", rand::random::<u64>());
    Report { trace_hash: cluster.trace.hash(), counts: cluster.trace.counts() }
}
