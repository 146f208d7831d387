//! `keyfall status`, and the words for a job's state that the progress display shares.

use std::time::Duration;

use anyhow::{Result, anyhow};
use keyfall_admin::Health;
use keyfall_proto::operator::{
    Blocker, ClusterStatus, CodingStatus, NodeSweep, Phase, TenantStatus, TenantSummary, quoted,
};
use keyfall_proto::view::{Code, Deletion};
use keyfall_types::Timestamp;
use serde_json::json;

use super::blockers::describe;
use super::latency::{self, milliseconds};
use super::{Session, tenant, versions};
use crate::client::{Api, Refused, tenant_path};
use crate::output::{self, Output, bytes, duration};
use crate::setup::ClusterDir;

/// Longer than an election takes.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
const NO_ANSWER: &str = "This key node does not answer. Start it, unless it has left the cluster.";
const SLOWEST_SHOWN: usize = 3;
const BLOCKERS_SHOWN: usize = 10;
const JOBS_SHOWN: usize = 20;

pub async fn of(api: &Api, tenant: &str) -> Result<TenantStatus> {
    api.get(&tenant_path(tenant, "")).await
}

pub async fn run(tenant: Option<&str>, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    let result = tokio::select! {
        result = report(&api, tenant, out) => result,
        () = no_key_node_is_ready(&api) => Err(anyhow!("no key node has a lease")),
    };
    match result {
        Err(error) if !error.is::<Refused>() => {
            report_key_nodes(&api, session).await?;
            Err(error)
        }
        result => result,
    }
}

async fn no_key_node_is_ready(api: &Api) {
    loop {
        tokio::time::sleep(LEADER_PATIENCE).await;
        if api.survey().await.iter().flat_map(|(_, health)| health).all(|health| !health.ready) {
            return;
        }
    }
}

/// All that can be known without a leader.
async fn report_key_nodes(api: &Api, session: &Session) -> Result<()> {
    // The admin config has only addresses.
    let cluster = session.cluster_folder().and_then(|folder| ClusterDir::open(&folder).ok());
    let key_nodes = || cluster.iter().flat_map(|cluster| cluster.inventory.key_nodes());
    let problem = |(address, health): (String, Option<Health>)| match health {
        Some(Health { name, trouble, ready, .. }) => {
            Some(Blocker::new("no-leader", trouble.filter(|_| !ready)?).on(&name))
        }
        None => {
            // A later node may have taken an earlier one's address.
            let node =
                key_nodes().filter(|it| it.admin_address() == address).max_by_key(|it| it.id);
            Some(Blocker::new("node-down", NO_ANSWER).on(node.map_or(&address, |it| &it.name)))
        }
    };
    let mut problems: Vec<_> = api.survey().await.into_iter().filter_map(problem).collect();
    if problems.iter().any(|problem| problem.kind == "no-leader") {
        let advice = "If most voters have lost their disks, keep the last one's: stop that node, run \
                      `keyfall backup create --offline` there, and restore every voter from that.";
        problems.push(Blocker::new("no-leader", advice));
    }
    session.out.report(&json!({ "leader": null, "problems": problems, "warnings": [] }), || {
        let effect =
            "Without a majority of the voting key nodes, no node gets a lease or serves clients.";
        format!("{effect}\n  {}", describe(&problems).join("\n  "))
    })
}

async fn report(api: &Api, tenant: Option<&str>, out: Output) -> Result<()> {
    if let Some(tenant) = tenant {
        let status = of(api, tenant).await?;
        return out.report(&status, || {
            format!("{}\n  {}", headline(&status), details(&status).join("\n  "))
        });
    }
    let status: ClusterStatus = api.get("/status").await?;
    out.report(&status, || cluster(&status))?;
    if !out.json && status.jobs_open > 0 {
        let mut jobs: Vec<TenantSummary> = api.get("/tenants").await?;
        jobs.retain(|job| !matches!(job.phase, Phase::Idle | Phase::Done));
        jobs.sort_by_key(|job| std::cmp::Reverse(job.bytes_left));
        output::print(format!("\n{}", tenant::table(&jobs[..jobs.len().min(JOBS_SHOWN)])))?;
    }
    Ok(())
}

fn cluster(s: &ClusterStatus) -> String {
    let all_up = s.storage_nodes_up == s.storage_nodes && s.key_nodes_up == s.key_nodes;
    let lacks_disks = s.problems.iter().any(|it| it.kind == "disk-down");
    let disks = if lacks_disks { ", but not all their disks" } else { "" };
    let mut lines = vec![
        format!("Storage nodes  {} of {} up{disks}", s.storage_nodes_up, s.storage_nodes),
        format!("Key nodes      {} of {} up, led by {}", s.key_nodes_up, s.key_nodes, s.leader),
        format!(
            "Groups         {}, {} degraded, {} moving",
            s.groups, s.groups_degraded, s.groups_moving
        ),
        format!("Tenants        {}, in {} catalog ranges", s.tenants, s.ranges),
        format!("Open jobs      {}, {} past their deadline", s.jobs_open, s.jobs_past_deadline),
        format!("Foreground p99 {} on the worst node", latency::timed_p99(s.foreground_p99_us)),
        format!("Format         {}", s.format),
    ];
    lines.extend((s.coding.code != Code::Copies).then(|| coding(s.coding)));
    if s.stall_us > 0 {
        let stall = milliseconds(s.stall_us);
        lines.push(format!("Stall          A node stood still for {stall}, which p99 leaves out"));
    }
    lines.extend(describe(&s.problems).iter().map(|line| format!("PROBLEM        {line}")));
    lines.extend(describe(&s.warnings).iter().map(|line| format!("WARNING        {line}")));
    if !all_up {
        lines.push("`keyfall node list` shows which nodes are down.".into());
    }
    lines.join("\n")
}

fn coding(CodingStatus { code, in_use, chunks_coded, chunks_fell_back }: CodingStatus) -> String {
    if in_use != code {
        return format!("Code           {code} is set, but new chunks get three copies");
    }
    let all = chunks_coded + chunks_fell_back;
    format!("Code           {code}; {chunks_fell_back} of {all} large chunks fell back to copies")
}

pub const CERTIFICATE_LOST: &str =
    "Its certificate is newer than the backup that control was restored from, and is gone.";

pub fn headline(status: &TenantStatus) -> String {
    let revoked = versions(&status.revoked_versions);
    let doing = match status.phase {
        _ if status.deletion == Some(Deletion::Emptying) => "deleting its objects".into(),
        Phase::Sweeping if status.deletion.is_some() => "removing its data from the disks".into(),
        Phase::Done if status.deletion.is_some() => "deleted".into(),
        Phase::Idle => "no key has been revoked".into(),
        Phase::Sweeping if status.steering.paused => format!("the sweep of {revoked} is paused"),
        Phase::Sweeping if status.blockers.iter().any(|it| it.kind == Blocker::BACKUP_NEEDED) => {
            format!("the sweep of {revoked} waits for a backup")
        }
        Phase::Sweeping if only_waits_for_nodes(status) => {
            format!("the nodes that are up hold nothing under {revoked}; waiting for the rest")
        }
        Phase::Sweeping => format!("rewriting the data under {revoked}"),
        Phase::Verifying => "the disks are clean; confirming every chunk".into(),
        Phase::Proven => format!("nothing needs {revoked} any more"),
        Phase::Erasing => "destroyed; the key nodes are confirming their erasure".into(),
        Phase::Done => "the last job is done".into(),
    };
    format!("{}: {doing}", status.tenant)
}

fn only_waits_for_nodes(status: &TenantStatus) -> bool {
    !status.blockers.is_empty() && status.blockers.iter().all(|blocker| blocker.kind == "node-down")
}

/// The blockers that need an operator. The others only say that the job is not finished.
pub fn obstacles(status: &TenantStatus) -> impl Iterator<Item = &Blocker> {
    status.blockers.iter().filter(|blocker| !blocker.is_routine())
}

pub fn details(s: &TenantStatus) -> Vec<String> {
    let tenant = quoted(&s.tenant);
    let mut lines = match (s.phase, s.destroy_at) {
        _ if s.deletion == Some(Deletion::Emptying) => {
            vec!["If that lasts, see `keyfall status`.".into()]
        }
        (Phase::Done, _) if s.certificate.is_none() => vec![CERTIFICATE_LOST.into()],
        (Phase::Done, _) if s.deletion.is_some() => {
            vec![format!("Evidence: keyfall certificate show {tenant}")]
        }
        (Phase::Sweeping, _) => sweep_lines(s),
        (Phase::Idle, _) => vec![format!(
            "Version {} is active. After a leak: keyfall reprotect {tenant}",
            s.active_version
        )],
        (Phase::Done, _) => vec![format!(
            "Version {} is active. Evidence: keyfall certificate show {tenant}",
            s.active_version
        )],
        (Phase::Proven, None) => vec![format!("Next: keyfall key destroy {tenant}")],
        (Phase::Proven, Some(time)) if s.revoked_versions.len() > 1 => vec![
            format!("The first destruction is set for {time}. See: keyfall key list {tenant}"),
            format!("To stop it: keyfall key destroy {tenant} --cancel"),
        ],
        (Phase::Proven, Some(time)) => vec![format!(
            "Destruction is set for {time}. To stop it: keyfall key destroy {tenant} --cancel"
        )],
        (Phase::Verifying | Phase::Erasing, _) => {
            vec![format!("{} copies rewritten, {}", s.copies_done, bytes(s.bytes_done))]
        }
    };
    if s.latency.measured_s > 0 {
        lines.extend(latency::lines(&s.latency));
    }
    if s.steering.paused && s.phase != Phase::Sweeping {
        lines.push(format!("Sweeps are paused. To allow them: keyfall sweep resume {tenant}"));
    }
    lines.extend(
        s.steering
            .limit_bytes_per_s
            .map(|rate| format!("Sweeps are limited to {}/s on each node", bytes(rate))),
    );
    lines.extend(
        s.rotate_every_s
            .map(|age| format!("The key rotates every {}", duration(Duration::from_secs(age)))),
    );
    lines.extend(s.rekey_after_s.map(|age| {
        format!(
            "A standing order asks for a routine job before each key is {} old",
            duration(Duration::from_secs(age))
        )
    }));
    lines.extend(s.routine.then(|| {
        format!("This is a routine job. After a leak: keyfall reprotect {tenant} --again")
    }));
    lines
        .extend(s.suspended.then(|| {
            format!("It is SUSPENDED. To serve it again: keyfall tenant resume {tenant}")
        }));
    lines.extend(
        s.max_retention_s.map(|most| {
            format!("A new retention may last {}", duration(Duration::from_secs(most)))
        }),
    );
    let blocked = describe(obstacles(s));
    lines.extend(blocked.iter().take(BLOCKERS_SHOWN).map(|line| format!("Blocked: {line}")));
    if let more @ 1.. = blocked.len().saturating_sub(BLOCKERS_SHOWN) {
        lines.push(format!("and {more} more: keyfall status {tenant} --json"));
    }
    lines
}

pub fn amount_left(known_bytes: u64, nodes_unknown: u32) -> String {
    match (known_bytes, nodes_unknown) {
        (_, 0) => bytes(known_bytes),
        (0, _) => format!("unknown on {nodes_unknown} disk(s)"),
        _ => format!("{}, and unknown on {nodes_unknown} disk(s)", bytes(known_bytes)),
    }
}

fn sweep_lines(s: &TenantStatus) -> Vec<String> {
    let to_go = s.seconds_left.map_or("time left unknown".into(), |seconds| {
        format!("about {} to go", duration(Duration::from_secs(seconds)))
    });
    let deadline = match s.deadline.map(|deadline| deadline.since(Timestamp::now())) {
        None => String::new(),
        Some(Duration::ZERO) => "; THE DEADLINE HAS PASSED".into(),
        Some(left) if s.deadline_at_risk => {
            format!("; THE DEADLINE, in {}, IS AT RISK", duration(left))
        }
        Some(left) => format!("; deadline in {}", duration(left)),
    };
    let deadline = if s.urgent { format!("; urgent{deadline}") } else { deadline };
    let (done, rate) = (bytes(s.bytes_done), bytes(s.bytes_per_s));
    let left = amount_left(s.bytes_left, s.nodes_unknown);
    let mut lines = vec![
        format!("Done: {done}, at {rate}/s on all nodes together. Left: {left}; {to_go}{deadline}"),
        format!(
            "{} of {} disks clean; foreground p99 {}",
            s.nodes_clean,
            s.nodes_total,
            latency::timed_p99(s.foreground_p99_us)
        ),
    ];
    let pace = |n: &NodeSweep| {
        format!("{} ({} at {}/s)", n.node, bytes(n.bytes_left), bytes(n.bytes_per_s))
    };
    let slowest =
        output::list(s.nodes.iter().filter(|n| n.bytes_left > 0).take(SLOWEST_SHOWN).map(pace));
    lines.extend((!slowest.is_empty()).then(|| format!("Slowest: {slowest}")));
    let alone = s.nodes.iter().filter_map(|node| node.seconds_left).max().unwrap_or(0);
    if s.seconds_left.is_some_and(|seconds| seconds < alone) {
        let alone = duration(Duration::from_secs(alone));
        lines.push(format!(
            "The time left counts on moving data off slow nodes, which alone would need {alone}"
        ));
    }
    lines
}
