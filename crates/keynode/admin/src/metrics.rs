//! The node's own metrics, and some that are read off its network and its view at each scrape.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::OnceLock;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::Lane;
use keyfall_proto::control::NodeLoad;
use keyfall_proto::operator::GetClusterStatus;
use keyfall_proto::standing::Work;
use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::Timestamp;
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use crate::Node;

/// Set by whoever starts the log, of which a process has only one.
pub static LOG_LINES_DROPPED: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>> = OnceLock::new();

/// Each has an alert of its own, and so a series even while the status lacks it. One further alert
/// covers every other kind.
const ALERTED_PROBLEMS: &[&str] = &[
    "key-lost",
    "range-lost",
    "folder-waits",
    "webhook-failing",
    "node-limping",
    "no-quorum",
    "names-withheld",
    "repair-waits",
    "eviction-waits",
    "job-waits",
    "audit-waits",
    "zones-shared",
    "no-backup",
    "backup-needed",
    "order-unstored",
];
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) async fn encode(node: &Node) -> Result<String, fmt::Error> {
    let mut now = Registry::with_prefix("keyfall");
    describe_node(&mut now, node);
    let mut text = node.encode_disks()?;
    if let Some(member) = node.member.get() {
        if node.net.role() == keyfall_net::Role::Key {
            describe_cluster(&mut now, &member.view());
            describe_problems(&mut now, member).await;
        } else {
            let p99 = ConstGauge::new(member.foreground().p99().as_secs_f64());
            now.register("foreground_p99_seconds", "Of recent requests", p99);
        }
        if node.disks.get().is_none() {
            encode_member(&mut text, member)?;
        }
    }
    encode_registry(&mut text, &now)?;
    encode_eof(&mut text)?;
    Ok(text)
}

pub(crate) fn encode_member(text: &mut String, member: &Member) -> fmt::Result {
    let mut now = Registry::with_prefix("keyfall");
    if member.is_storage() {
        member.update_load(|load| describe_load(&mut now, load));
    }
    let volume_bytes = member.volume_bytes();
    member.update_load(|load| describe_space(&mut now, load, volume_bytes));
    describe_troubles(&mut now, &member.troubles());
    if let Some(measured) = member.least_time() {
        let help = "How far the wall clock is ahead of the time that the cluster has measured";
        gauge(&mut now, "unmeasured_seconds", help, Timestamp::now().since(measured).as_secs());
    }
    encode_registry(text, &member.metrics().lock())?;
    encode_registry(text, &now)
}

pub(crate) fn gauge(registry: &mut Registry, name: &str, help: &str, value: impl TryInto<i64>) {
    registry.register(name, help, ConstGauge::new(value.try_into().unwrap_or(i64::MAX)));
}

fn describe_node(registry: &mut Registry, node: &Node) {
    gauge(
        registry,
        "ready",
        "Whether the node has a lease and can do its work",
        node.readiness().is_ok(),
    );
    if let Some(identity) = node.net.identity() {
        let left = |expires| Timestamp::from(expires).since(Timestamp::now()).as_secs();
        let help = "Until the certificate expires";
        gauge(registry, "certificate_seconds_left", help, left(identity.expires()));
        let help = "Until the first of the trusted CAs expires";
        gauge(registry, "ca_seconds_left", help, left(identity.trust().expires()));
        if node.net.role() == keyfall_net::Role::Storage {
            let served =
                node.s3_certificate_expires.get().map_or(identity.expires(), |expires| expires());
            let help = "Until the certificate for S3 clients expires";
            gauge(registry, "s3_certificate_seconds_left", help, left(served));
        }
    }
    let dropped = ConstCounter::new(LOG_LINES_DROPPED.get().map_or(0, |count| count()));
    registry.register("log_lines_dropped", "Because nothing read the log", dropped);
    let sent = Family::<[(&str, &str); 1], Counter>::default();
    for lane in Lane::ALL {
        sent.get_or_create(&[("lane", lane.name())]).inc_by(node.net.bytes_sent(lane));
    }
    registry.register("peer_sent_bytes", "Sent to other nodes", sent);
    let calls = Family::<[(&str, &str); 1], Counter>::default();
    for (method, count) in node.net.calls_sent() {
        calls.get_or_create(&[("method", method)]).inc_by(count);
    }
    registry.register("peer_calls", "Made to other nodes", calls);
    node.net.stages().register(registry);
}

fn describe_troubles(registry: &mut Registry, troubles: &BTreeMap<Work, String>) {
    let family = Family::<[(&str, &str); 1], Gauge>::default();
    for work in Work::ALL {
        family.get_or_create(&[("work", work.name())]).set(troubles.contains_key(&work).into());
    }
    registry.register("trouble", "Whether the node cannot do this work; /readyz says why", family);
}

fn describe_space(registry: &mut Registry, load: &NodeLoad, volume_bytes: Option<u64>) {
    // A key node counts all that is not free as stored.
    let volume_bytes = volume_bytes.unwrap_or(load.stored_bytes + load.free_bytes);
    gauge(registry, "volume_bytes", "The size of the disk that has `free_bytes`", volume_bytes);
    gauge(registry, "stored_bytes", "In segment files, or on a key node's disk", load.stored_bytes);
    gauge(registry, "free_bytes", "On the data directory's disk", load.free_bytes);
}

fn describe_load(registry: &mut Registry, load: &NodeLoad) {
    gauge(
        registry,
        "sweep_bytes_per_second",
        "The recent rate of rewriting",
        load.sweep_bytes_per_s,
    );
    let sweeps = || load.sweeps.iter().map(|(_, sweep)| sweep);
    gauge(
        registry,
        "sweep_bytes_left",
        "Under revoked keys",
        sweeps().map(|sweep| sweep.bytes_left).sum::<u64>(),
    );
    let stuck = sweeps().filter(|sweep| sweep.trouble.is_some() || !sweep.stuck.is_empty());
    gauge(
        registry,
        "sweeps_stuck",
        "Held up by a disk error or a chunk with no good copy",
        stuck.count(),
    );
}

/// Only control's leader knows them. The metric is left out while it gives no answer.
async fn describe_problems(registry: &mut Registry, member: &Member) {
    if !member.has_lease() || member.view().key_voters().all(|id| id != member.me()) {
        return;
    }
    let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, member.call_control(GetClusterStatus)).await
    else {
        return;
    };
    for (kind, p99_us) in [("read", status.read_p99_us), ("write", status.write_p99_us)] {
        let (name, p99) = (format!("cluster_{kind}_p99_seconds"), f64::from(p99_us) / 1e6);
        registry.register(name, "Of all nodes' clients, over ten seconds", ConstGauge::new(p99));
    }
    let stall = ConstGauge::new(f64::from(status.stall_us) / 1e6);
    registry.register(
        "cluster_stall_seconds",
        "The longest recent one of a node with clients",
        stall,
    );
    let family = Family::<[(&str, String); 1], Gauge>::default();
    for kind in ALERTED_PROBLEMS {
        family.get_or_create(&[("kind", kind.to_string())]).set(0);
    }
    for problem in status.problems.into_iter().chain(status.warnings) {
        family.get_or_create(&[("kind", problem.kind)]).inc();
    }
    registry.register("cluster_problems", "And warnings, as `keyfall status` lists them", family);
}

fn describe_cluster(registry: &mut Registry, view: &ClusterView) {
    let members = view.nodes.values().filter(|node| node.membership != Membership::Evicted);
    let down = members.filter(|node| !node.up).count();
    gauge(registry, "cluster_nodes_down", "Members without a lease", down);

    let degraded = view.degraded_groups().count();
    gauge(
        registry,
        "cluster_groups_degraded",
        "Groups with a member that is down, sick or short of copies",
        degraded,
    );

    let deadlines: Vec<_> =
        view.tenants.values().filter_map(|t| Some(t.job.as_ref()?.deadline)).collect();
    let now = Timestamp::now();
    let overdue = deadlines.iter().filter(|deadline| **deadline < now).count();
    gauge(
        registry,
        "cluster_jobs_open",
        "Tenants with a revoked key that still exists",
        deadlines.len(),
    );
    gauge(registry, "cluster_jobs_overdue", "Open jobs that are past their deadline", overdue);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The kinds that the alerts compare with by this operator.
    fn kinds(operator: &str) -> BTreeSet<&'static str> {
        let start = format!("keyfall_cluster_problems{{kind{operator}\"");
        let rests = include_str!("../../../../deploy/alerts.yaml").split(&start).skip(1);
        rests.flat_map(|rest| rest.split_once('"').unwrap().0.split('|')).collect()
    }

    #[test]
    fn every_kind_of_problem_has_its_own_alert_or_the_one_for_all_others() {
        assert_eq!(kinds("="), ALERTED_PROBLEMS.iter().copied().collect());
        assert_eq!(kinds("!~"), kinds("="), "KeyfallOtherProblem must leave out exactly these");
    }
}
