//! A node is reported as stolen. The incident alone must shut it out, and certificates must say so.

use anyhow::Result;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::Value;

use super::inject::{add_successor, confirm_kept_out, confirm_state, resume};
use crate::cluster::Node;
use crate::context::{Context, LOADED_TENANTS};
use crate::jobs::{self, incident};
use crate::report::Problem;

/// The node turns up again in the end, so that the cluster does not shrink.
pub async fn storage_node(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<()> {
    report(context, "storage-node", node, rng.random()).await?;
    await_eviction(context, node).await?;
    confirm_kept_out(context, node).await?;
    // The order may also just fail, while control has no leader.
    if context.cluster.cli.run(&format!("node resume {}", node.name)).await.is_ok() {
        context.find(Problem::EvictionUndone, format!("the stolen {} was resumed", node.name));
    }
    check_addendum(context, node).await?;
    incident::close(context, "storage-node").await?;
    context.tally("thefts of storage nodes", 1);
    resume(context, node).await
}

/// The incident begins a job for every tenant, which is checked like any other. Returns the node's successor.
pub async fn key_node(context: &Context<'_>, node: &Node, rng: &mut SmallRng) -> Result<Vec<Node>> {
    let theft = report(context, "key-node", node, rng.random());
    let _turn = context.turn_of_jobs.lock().await;
    let destroyed = jobs::run_after_theft(context, theft, rng).await?;
    context.destroyed.lock().extend(destroyed);
    await_eviction(context, node).await?;
    check_addendum(context, node).await?;
    incident::close(context, "key-node").await?;
    context.tally("thefts of key nodes", 1);
    context.cluster.retire(node).await?;
    add_successor(context, node).await
}

/// Returns once the theft is contained. A repeat of the order finds the same incident.
async fn report(context: &Context<'_>, kind: &str, node: &Node, dies: bool) -> Result<()> {
    if dies {
        context.cluster.kill(node).await?;
    }
    context.note(format!("reporting {} as stolen; it has died: {dies}", node.name));
    context.order(&format!("incident open --{kind} {} --yes", node.name)).await?;
    let status = ask(context, "status").await?;
    if !items(&status["problems"]).any(|problem| problem["kind"] == "incident-open") {
        context.find(Problem::FalseSuccess, format!("an incident is open beside {status}"));
    }
    Ok(())
}

async fn await_eviction(context: &Context<'_>, node: &Node) -> Result<()> {
    let is_evicted = async || confirm_state(context, node, "evicted").await;
    context.eventually("the incident to evict its node", is_evicted).await
}

/// If a tenant's newest certificate lists the node's present disk, an addendum must say that it was stolen.
async fn check_addendum(context: &Context<'_>, node: &Node) -> Result<()> {
    let tenant = LOADED_TENANTS[0];
    let issued = ask(context, &format!("certificate list {tenant}")).await?;
    let Some(serial) = issued[0]["serial"].as_u64() else { return Ok(()) };
    let show = format!("certificate show {tenant} --serial {serial}");
    let is_stolen = |disk: &Value| {
        disk["node"].as_str().is_some_and(|name| node.overlaps(name))
            && disk["reason"].as_str().is_some_and(|why| !why.starts_with("ran on another disk"))
    };
    if items(&ask(context, &show).await?["disks_outstanding"]).any(is_stolen) {
        let print = async || context.cluster.cli.run(&show).await;
        let text = String::from_utf8(context.eventually("a certificate", print).await?)?;
        let says_it = |line: &str| line.contains(&node.name) && line.contains("was STOLEN");
        if !text.lines().any(says_it) {
            context
                .find(Problem::BadEvidence, format!("`{show}` lacks the theft of {}", node.name));
        }
        context.tally("certificates that list a stolen disk", 1);
    }
    Ok(())
}

async fn ask(context: &Context<'_>, line: &str) -> Result<Value> {
    context.eventually(line, async || context.cluster.cli.json(line).await).await
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
