//! A tenant is suspended, gets new access keys and is re-keyed by routine, beside other faults.

use anyhow::{Context as _, Result, ensure};
use keyfall_bench::Tenant;
use serde_json::Value;

use crate::cluster::KeyState;
use crate::context::Context;
use crate::report::Problem;
use crate::watch::access::{accepting, confirm_revoked};

/// Returns the access key that the tenant has afterwards.
pub async fn contain(context: &Context<'_>, name: &str, old: Tenant) -> Result<Tenant> {
    let cli = &context.cluster.cli;
    context.order(&format!("tenant suspend {name} --yes")).await?;
    for node in accepting(context, &old).await {
        context.find(Problem::AccessAllowed, format!("{node} serves the suspended {name}"));
    }
    // A backup by hand may hold the job up, or a leak may join it. The deletion then takes it along.
    let options = &context.round.options;
    if options.backups || options.reprotect_all || rand::random() {
        context.order(&format!("key rekey {name} --yes --no-wait")).await?;
    } else {
        let rekey = async || cli.json::<Value>(&format!("key rekey {name} --yes")).await;
        let certificate = context.eventually("a routine job", rekey).await?;
        let first = context.keys(name).await?.first().context("it has no key")?.state;
        let lists_none = certificate["verified"]["exposed_versions"].is_null();
        let is_plain = certificate["routine"] == true && lists_none;
        // The job tells of a storage node that was stolen while the tenant's key existed.
        let thefts: Vec<Value> =
            context.eventually("the incidents", async || cli.json("incident list").await).await?;
        let has_theft = thefts.iter().any(|it| it["stolen"] == "storage-node");
        if !(is_plain || has_theft && !lists_none) || first != KeyState::Destroyed {
            context.find(Problem::BadEvidence, format!("a routine job gave {certificate}"));
        }
    }
    // A copy of an order that failed may apply late, so the orders are given until they have worked.
    let replace = async || {
        let new: Vec<Tenant> = cli.json(&format!("access-key rotate {name} --overlap 0")).await?;
        let new = new.into_iter().next().context("there is no successor")?;
        cli.run(&format!("tenant resume {name}")).await?;
        ensure!(!accepting(context, &new).await.is_empty(), "no node accepts the successor");
        Ok(new)
    };
    let new = context.eventually("a successor", replace).await?;
    confirm_revoked(context, &old).await;
    context.tally("tenants suspended, re-keyed and given new access keys", 1);
    Ok(new)
}
