//! The incident for a stolen backup, and the end of any incident.

use anyhow::{Context as _, Result, ensure};
use serde_json::Value;

use crate::context::Context;
use crate::history::now_us;

/// The run's clients keep their access keys, its operator keeps the token, and its nodes keep their CAs.
/// Its jobs come at their own times.
const WAIVED_STEPS: [&str; 6] =
    ["admin-tokens", "data-keys", "s3-ca", "ca", "access-keys", "sealing-keys"];

/// Returns once every tenant's key is revoked. A repeat of the order finds the same incident.
pub async fn report_stolen_backup(context: &Context<'_>) -> Result<()> {
    context.order(&format!("incident open --backup lost-{} --yes", now_us())).await
}

/// Closes the incidents for this kind of theft. The cluster must end its own steps by itself.
pub async fn close(context: &Context<'_>, stolen: &str) -> Result<()> {
    let close = async || {
        let all: Vec<Value> = context.cluster.cli.json("incident list").await?;
        for incident in all.iter().filter(|it| it["stolen"] == stolen && it["closed"] != true) {
            let mut waived = Vec::new();
            for step in incident["steps"].as_array().context("it has no steps")? {
                match WAIVED_STEPS.into_iter().find(|name| step["name"] == *name) {
                    Some(name) => waived.push(name),
                    None => ensure!(step["state"] == "done", "{step}"),
                }
            }
            let (steps, number) = (waived.join(" "), &incident["number"]);
            let waive = format!("incident waive {steps} --reason Drill --yes --incident {number}");
            let closed: Value = context.cluster.cli.json(&waive).await?;
            ensure!(closed["closed"] == true, "{closed}");
            context.tally("incidents closed", 1);
        }
        Ok(())
    };
    context.eventually("the end of an incident", close).await
}
