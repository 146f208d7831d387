//! Once every node is healthy, each chunk has three copies again (P1).

use anyhow::{Result, ensure};

use crate::cluster::Role;
use crate::context::{Context, QUIET_TENANT};
use crate::jobs::CANARY_BUCKET;
use crate::report::Problem;

const COPIES: u64 = 3;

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
        ensure!(copies >= objects * COPIES, "{objects} chunks have {copies} copies");
        Ok(copies)
    };
    match context.eventually("three copies of each chunk", are_whole).await {
        Ok(copies) => context.tally("copies counted", copies),
        Err(error) => context.find(Problem::TooFewCopies, format!("{error:#}")),
    }
}
