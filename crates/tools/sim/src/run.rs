//! One run: work under faults, then rest, then the last checks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::catalog::ObjectName;
use keyfall_proto::view::Code;
use keyfall_raft::HostConfig;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::cluster::{Cluster, PLAIN_BUCKET, Shape};
use crate::operator::Resume;
use crate::{nemesis, one_of, operator, oracle, random_ms, suspensions};

/// A lost call to control takes two minutes to time out, and garbage may wait for a whole scrub.
const TIME_TO_COME_TO_REST: Duration = Duration::from_mins(5);
const TIME_BEFORE_THE_RUNBOOK: Duration = Duration::from_secs(20);

pub struct Report {
    pub trace_hash: u64,
    pub counts: BTreeMap<&'static str, u64>,
}

fn random_shape(code: Code) -> Shape {
    let mut shape = Shape::of(match rand::random_range(0..100) {
        // More would outlast a seed's limit of CPU.
        0 if code != Code::Copies => 12,
        0 => rand::random_range(16..=20),
        // Six are too few, until a node joins.
        _ if code != Code::Copies => one_of([6, 7, 7, 7, 7, 8, 8, 9]),
        1..=9 => rand::random_range(6..=8),
        _ => rand::random_range(3..=5),
    });
    shape.key_nodes = if rand::random_bool(0.2) { 5 } else { 3 };
    shape.disks = if shape.storage_nodes <= 5 { one_of([1, 1, 1, 1, 1, 1, 2, 3]) } else { 1 };
    shape.zones = one_of([None, None, Some(3), Some(4)]);
    if code != Code::Copies {
        shape.disks = if shape.storage_nodes == 7 { one_of([1, 1, 1, 1, 1, 1, 1, 2]) } else { 1 };
        shape.zones = shape.zones.map(|zones| zones * 2 / code.seats_per_zone() as u32);
        shape.zones = shape.zones.filter(|zones| *zones <= shape.storage_nodes);
        shape.settings.code = code;
    }
    shape.settings.trust_syncs = rand::random_bool(0.05);
    shape.settings.range_split_bytes = one_of([4 << 10, 16 << 10, 64 << 20]);
    shape
}

/// Draws everything from the thread's random generator. Call it inside a story.
pub async fn run(code: Code) -> Report {
    let shape = random_shape(code);
    let log_entries = one_of([16, 100, 20_000]);
    HostConfig::cut_logs_after(log_entries);
    let cluster = Cluster::start(shape.clone()).await;
    cluster.trace.note("log-entries", log_entries);
    if shape.disks > 1 {
        cluster.trace.note("several-disks", shape.disks);
    }
    cluster.trace.note(if shape.storage_nodes >= 16 { "large-cluster" } else { "cluster" }, shape);
    let (clients, first_ranges) =
        (Clients::start(&cluster).await, cluster.state().placement.directory().range_count());
    let (faultless, moves_nodes) = (rand::random_bool(0.1), rand::random_bool(0.6));
    let (mut actors, mut checks) = (JoinSet::new(), JoinSet::new());
    checks.spawn(oracle::check_ranges_outlast_a_zone(cluster.clone()));
    if rand::random_bool(0.4) {
        let [tenant] = operator::create_tenants(&cluster, ["suspended"]).await;
        actors.spawn(suspensions::suspend_and_resume(cluster.clone(), tenant));
    }
    actors.spawn(clients.clone().keep_asking(faultless));
    actors.spawn(operator::give_orders(cluster.clone(), moves_nodes));
    if !faultless {
        actors.spawn(nemesis::inject_faults(cluster.clone()));
    }
    sleep(random_ms(10_000..=35_000)).await;
    actors.shutdown().await;

    cluster.trace.note("heal", ());
    nemesis::heal(&cluster);
    actors.spawn(oracle::check_healed_nodes_stay_well(cluster.clone()));
    actors.spawn(operator::wind_down(cluster.clone()));
    let resuming = actors.spawn(operator::resume_nodes(cluster.clone(), Resume::All));
    actors.spawn(follow_the_runbook(cluster.clone()));
    oracle::come_to_rest(&cluster, &clients, TIME_TO_COME_TO_REST).await;
    if cluster.state().placement.directory().range_count() > first_ranges {
        cluster.trace.note("ranges-split", ());
    }

    let tenant = cluster.tenants()[0].id;
    for node in cluster.gateways() {
        let object = ObjectName { tenant, bucket: PLAIN_BUCKET.into(), key: node.name() };
        let outcome =
            clients.put(&node.storage().expect("every node serves"), &object, 1, false).await;
        assert!(outcome.is_ok(), "P6: at rest, a write through node {} gave {outcome:?}", node.id);
    }
    // The job must end unaided, and an operator who resumed each node would undo its evictions.
    // But an order that got no answer may still apply, and is no fault of the cluster's.
    resuming.abort();
    actors.spawn(operator::resume_nodes(cluster.clone(), Resume::SentAwayLate));
    let has_had_a_job = match rand::random_range(0..8) {
        0..4 => nemesis::outlast_an_outage(&cluster, tenant, TIME_TO_COME_TO_REST).await,
        4..7 => nemesis::outlast_a_defect(&cluster, tenant, TIME_TO_COME_TO_REST).await,
        _ => false,
    };
    actors.spawn(operator::resume_nodes(cluster.clone(), Resume::All));
    if !has_had_a_job {
        operator::reprotect(&cluster, tenant).await.expect("P6: a cluster at rest takes an order");
    }
    oracle::come_to_rest(&cluster, &clients, TIME_TO_COME_TO_REST).await;
    operator::check_audit(&cluster, cluster.trace.counts().contains_key("damaged-file")).await;
    oracle::check_certificates(&cluster);
    let copies = oracle::Copies::of(&cluster);
    for (_, piece) in oracle::live_pieces(&cluster) {
        let codes = copies.chunks_of(piece).into_iter().map(|chunk| Code::of_group(chunk.group));
        codes.filter(|it| *it != Code::Copies).for_each(|_| cluster.trace.note("coded-chunk", ()));
    }
    if rand::random_bool(0.25)
        && nemesis::outlast_a_restore(&cluster, &clients, tenant, TIME_TO_COME_TO_REST).await
    {
        operator::reprotect(&cluster, tenant).await.expect("P6: a restored control takes an order");
        oracle::come_to_rest(&cluster, &clients, TIME_TO_COME_TO_REST).await;
    }
    cluster.trace.note("end", rand::random::<u64>());
    Report { trace_hash: cluster.trace.hash(), counts: cluster.trace.counts() }
}

/// Only a damaged audit needs the operator. With every node up, no voter may wait for `skip-recovery`.
async fn follow_the_runbook(cluster: Arc<Cluster>) {
    loop {
        sleep(TIME_BEFORE_THE_RUNBOOK).await;
        if cluster.trace.counts().contains_key("damaged-file") {
            _ = operator::repair_audit(&cluster).await;
        }
    }
}
