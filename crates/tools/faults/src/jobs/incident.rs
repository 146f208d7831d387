//! A job for all tenants that an incident begins.

use anyhow::{Context as _, Result, ensure};
use serde_json::Value;

use crate::context::Context;
use crate::history::now_us;

/// Returns once every tenant's key is revoked. A repeat of the order finds the same incident.
pub async fn report_stolen_backup(context: &Context<'_>) -> Result<()> {
    context.order(&format!("incident open --backup lost-{} --yes", now_us())).await
}

/// The cluster must find by itself that the keys are destroyed. The run's clients keep their access keys.
pub async fn close_all(context: &Context<'_>) -> Result<()> {
    let close = async || {
        let all: Vec<Value> = context.cluster.cli.json("incident list").await?;
        for incident in all.iter().filter(|it| it["closed"] != true) {
            let mut steps = incident["steps"].as_array().context("it has no steps")?.iter();
            let keys = steps.find(|it| it["name"] == "tenant-keys").context("it lacks a step")?;
            ensure!(keys["state"] == "done", "{keys}");
            let waive = "incident waive access-keys sealing-keys --reason Drill --yes --incident";
            let closed: Value =
                context.cluster.cli.json(&format!("{waive} {}", incident["number"])).await?;
            ensure!(closed["closed"] == true, "{closed}");
            context.tally("incidents closed", 1);
        }
        Ok(())
    };
    context.eventually("the end of an incident", close).await
}
