//! `keyfall reprotect --dry-run`.

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::operator::DryRunReport;

use super::blockers::describe;
use super::{TenantsArg, versions};
use crate::client::{Api, tenant_path};
use crate::output::{self, Output, bytes};

const DRY_RUNS_AT_ONCE: usize = 32;

pub async fn run(api: &Api, tenants: &TenantsArg, out: Output) -> Result<()> {
    let names: Vec<_> = tenants.summaries(api).await?.into_iter().map(|t| t.tenant).collect();
    let count =
        async |tenant: &String| api.get::<DryRunReport>(&tenant_path(tenant, "/dry-run")).await;
    let reports: Vec<_> =
        stream::iter(&names).map(count).buffered(DRY_RUNS_AT_ONCE).try_collect().await?;
    let text = || reports.iter().map(in_words).collect::<Vec<_>>().join("\n\n");
    tenants.report(out, &reports, text)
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
    if !r.counted_all {
        lines.push(
            "Warning   part of the catalog did not answer, so these figures are too low".into(),
        );
    }
    if r.blockers.is_empty() {
        lines.push("Blockers  none".into());
    }
    lines.extend(describe(&r.blockers).iter().map(|line| format!("Blocker   {line}")));
    lines.join("\n  ")
}
