//! Once every node is healthy, each chunk has three copies or six shards again (P1).

use anyhow::{Result, ensure};

use crate::cluster::Role;
use crate::context::{Context, LOADED_TENANTS, QUIET_TENANT};
use crate::jobs::CANARY_BUCKET;
use crate::report::Problem;

const COPIES: u64 = 3;
const SHARDS: u64 = 6;

/// The quiet tenant's objects are one chunk each, and its jobs leave next to no dead copies.
pub async fn count(context: &Context<'_>) {
    let are_whole = async || -> Result<u64> {
        let objects = match context.client(QUIET_TENANT).list(CANARY_BUCKET, "").await {
            // The round ended before that tenant's first job.
            Err(error) if error.code() == "NoSuchBucket" => 0,
            listed => listed?.len() as u64,
        };
        let mut copies = 0;
        for node in context.cluster.nodes_of(Role::Storage) {
            let holdings = context.cluster.holdings(&node).await?.into_iter();
            copies +=
                holdings.filter(|it| it.tenant == QUIET_TENANT).map(|it| it.copies).sum::<u64>();
        }
        let coded = coded_chunks(context, QUIET_TENANT).await?;
        ensure!(
            copies >= objects * COPIES + coded * (SHARDS - COPIES),
            "{objects} chunks, of which {coded} are coded, have {copies} copies and shards"
        );
        Ok(copies)
    };
    match context.eventually("three copies of each chunk", are_whole).await {
        Ok(copies) => context.tally("copies counted", copies),
        Err(error) => context.find(Problem::TooFewCopies, format!("{error:#}")),
    }
    // A round with a code that stored no shards would pass without having tested them.
    let has_shards = async || {
        let coded = coded_chunks(context, LOADED_TENANTS[0]).await?;
        ensure!(coded > 0, "no live chunk is coded");
        Ok(coded)
    };
    if context.round.options.code.is_some() {
        match context.eventually("a count of coded chunks", has_shards).await {
            Ok(coded) => context.tally("coded chunks", coded),
            Err(error) => context.find(Problem::TooFewCopies, format!("{error:#}")),
        }
    }
}

async fn coded_chunks(context: &Context<'_>, tenant: &str) -> Result<u64> {
    if context.round.options.code.is_none() {
        return Ok(0);
    }
    let line = format!("reprotect {tenant} --dry-run");
    let report: serde_json::Value = context.cluster.cli.json(&line).await?;
    ensure!(report["counted_all"] == true, "`{line}` did not count everything");
    Ok(report["data"]["coded"]["chunks"].as_u64().unwrap_or(0))
}
