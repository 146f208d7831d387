//! `keyfall reprotect --dry-run`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::operator::{DryRunReport, NodeEstimate};

use super::blockers::describe;
use super::{TenantsArg, versions};
use crate::client::{Api, tenant_path};
use crate::output::{self, Output, bytes};

const DRY_RUNS_AT_ONCE: usize = 32;
/// With more tenants than this, the text sums them up and names only so many.
const TENANTS_SHOWN: usize = 5;
const TOO_LOW: &str = "Warning   part of the catalog did not answer, so these figures are too low";

pub async fn run(
    api: &Api,
    tenants: &TenantsArg,
    deadline: Option<Duration>,
    out: Output,
) -> Result<()> {
    let names: Vec<_> = tenants.summaries(api).await?.into_iter().map(|t| t.tenant).collect();
    let count =
        async |tenant: &String| api.get::<DryRunReport>(&tenant_path(tenant, "/dry-run")).await;
    let reports: Vec<_> =
        stream::iter(&names).map(count).buffered(DRY_RUNS_AT_ONCE).try_collect().await?;
    let verdict = deadline.map(|deadline| judge(time_of_all(&reports), deadline));
    let text = || {
        let parts = match &reports[..] {
            [] | [_] => Vec::from_iter(reports.iter().map(in_words)),
            few if few.len() <= TENANTS_SHOWN => {
                Vec::from_iter(few.iter().map(in_words).chain([total(few)]))
            }
            many => vec![summary(many)],
        };
        Vec::from_iter(parts.into_iter().chain(verdict)).join("\n\n")
    };
    tenants.report(out, &reports, text)
}

fn judge(time: Duration, deadline: Duration) -> String {
    let verdict = match time < deadline {
        true => "leaves time for the job. Any job with an earlier deadline comes on top",
        false => "IS AT RISK: the job would take that long, or longer",
    };
    format!("The deadline of {} {verdict}.", output::duration(deadline))
}

/// The jobs share the nodes, so the time is that of the node with the most in all.
fn time_of_all(reports: &[DryRunReport]) -> Duration {
    let mut milliseconds = BTreeMap::<_, u64>::new();
    for node in reports.iter().flat_map(|report| &report.nodes) {
        *milliseconds.entry(&node.node).or_default() += node.milliseconds;
    }
    let alone = reports.iter().map(|report| report.estimated_seconds);
    let seconds = milliseconds.values().map(|sum| sum.div_ceil(1000)).chain(alone).max();
    Duration::from_secs(seconds.unwrap_or(0))
}

fn total(reports: &[DryRunReport]) -> String {
    format!(
        "All {} tenants: {} to rewrite, in about {}",
        reports.len(),
        bytes(reports.iter().map(|report| report.bytes_to_rewrite).sum()),
        output::duration(time_of_all(reports))
    )
}

fn summary(reports: &[DryRunReport]) -> String {
    let sum = |figure: fn(&DryRunReport) -> u64| reports.iter().map(figure).sum::<u64>();
    let mut largest = Vec::from_iter(reports);
    largest.sort_by_key(|report| Reverse(report.bytes_to_rewrite));
    let largest = largest.iter().take(TENANTS_SHOWN);
    let mut lines = vec![
        format!("{}. Nothing was changed.", total(reports)),
        format!(
            "Data      {} in {} chunks, of {} object versions",
            bytes(sum(|r| r.data.bytes)),
            sum(|r| r.data.chunks),
            sum(|r| r.data.versions)
        ),
        format!(
            "Held      {} in {} versions; rewritten too, and still held",
            bytes(sum(|r| r.data.held_bytes)),
            sum(|r| r.data.held_versions)
        ),
        format!(
            "Largest   {}",
            output::list(largest.map(|r| format!("{} ({})", r.tenant, bytes(r.bytes_to_rewrite))))
        ),
    ];
    if reports.iter().any(|report| !report.counted_all) {
        lines.push(TOO_LOW.into());
    }
    let mut held_up = BTreeMap::<String, Vec<&str>>::new();
    for report in reports {
        for blocker in describe(&report.blockers) {
            held_up.entry(blocker).or_default().push(&report.tenant);
        }
    }
    if held_up.is_empty() {
        lines.push("Blockers  none".into());
    }
    lines.extend(held_up.iter().map(|(blocker, tenants)| {
        let whose = match tenants.len() {
            ..=TENANTS_SHOWN => output::list(tenants),
            count => format!("{count} tenants"),
        };
        format!("Blocker   of {whose}: {blocker}")
    }));
    lines.push("Name a tenant, or give --json, for the figures of each.".into());
    lines.join("\n  ")
}

fn in_words(r: &DryRunReport) -> String {
    let (data, rate) = (&r.data, bytes(r.node_bytes_per_s));
    let basis = if r.rate_measured { "as in an earlier job" } else { "assumed" };
    let mut lines = vec![
        format!(
            "{}: a job would revoke and destroy {}. Nothing was changed.",
            r.tenant,
            versions(&r.versions)
        ),
        format!(
            "Data      {} in {} chunks, of {} object versions",
            bytes(data.bytes),
            data.chunks,
            data.versions
        ),
        format!(
            "Held      {} in {} versions; rewritten too, and still held",
            bytes(data.held_bytes),
            data.held_versions
        ),
        format!("Rewrite   {}, all copies together", bytes(r.bytes_to_rewrite)),
        format!(
            "Time      about {}, at {rate}/s a node ({basis})",
            output::duration(Duration::from_secs(r.estimated_seconds))
        ),
    ];
    if r.bytes_deleted > 0 {
        let deleted = bytes(r.bytes_deleted);
        lines.push(format!(
            "Deleted   {deleted} of what is rewritten is deleted data that awaits collection"
        ));
    }
    if let Some(NodeEstimate { node, holdings, .. }) =
        r.nodes.iter().max_by_key(|node| node.milliseconds)
    {
        lines.push(format!(
            "Fullest   {node}, with {} in {} copies",
            bytes(holdings.bytes),
            holdings.copies
        ));
    }
    let spare = |n: &&NodeEstimate| {
        i128::from(n.holdings.free_bytes) - i128::from(n.holdings.free_bytes_needed)
    };
    if let Some(NodeEstimate { node, holdings, .. }) = r.nodes.iter().min_by_key(spare) {
        let [needed, free] = [holdings.free_bytes_needed, holdings.free_bytes].map(bytes);
        lines.push(format!("Space     up to {needed} for full speed on {node}, which has the least to spare: {free}"));
    }
    if !r.counted_all {
        lines.push(TOO_LOW.into());
    }
    if r.blockers.is_empty() {
        lines.push("Blockers  none".into());
    }
    lines.extend(describe(&r.blockers).iter().map(|line| format!("Blocker   {line}")));
    lines.join("\n  ")
}
