//! The access keys whose secrets leak with a key node's files.

use anyhow::Result;
use keyfall_admin::bodies::{AccessKeyAtRisk, Done, WaiveAccessKeys};
use keyfall_proto::operator::ClusterStatus;

use super::TenantsArg;
use crate::client::Api;
use crate::output::{self, Output};

const NAMED_AT_MOST: usize = 20;

#[derive(clap::Args)]
pub struct WaiveArgs {
    #[command(flatten)]
    tenants: TenantsArg,
    /// Why they may stay. It goes into the audit
    #[arg(long, value_name = "TEXT")]
    reason: String,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

async fn fetch(api: &Api) -> Result<Vec<AccessKeyAtRisk>> {
    api.get("/access-keys/at-risk").await
}

/// A token that is limited to a tenant may not see the cluster's status, and has no webhook.
async fn warn_of_webhook(api: &Api) {
    let problems = api.get::<ClusterStatus>("/status").await.map(|it| it.problems);
    for problem in problems.iter().flatten().filter(|it| it.kind == "webhook-at-risk") {
        eprintln!("{}", output::plain(&problem.advice));
    }
}

fn table(keys: &[AccessKeyAtRisk]) -> String {
    let row = |key: &AccessKeyAtRisk| {
        [key.tenant.clone(), key.access_key.clone(), output::list(&key.label)]
    };
    output::table(["TENANT", "ACCESS KEY", "LABEL"], keys.iter().map(row))
}

pub async fn list(api: &Api, out: Output) -> Result<()> {
    let keys = fetch(api).await?;
    warn_of_webhook(api).await;
    out.report(&keys, || {
        if keys.is_empty() { "No access key is at risk.".into() } else { table(&keys) }
    })
}

pub async fn waive(api: &Api, args: WaiveArgs, out: Output) -> Result<()> {
    let WaiveArgs { tenants, reason, yes } = args;
    let whose = tenants.describe();
    let effect = format!(
        "The access keys of {whose} go on working, also for whoever read a key node or stole a node."
    );
    tenants.confirm(api, yes, &effect).await?;
    let order = WaiveAccessKeys { tenants: tenants.which(), reason };
    let done: Done = api.post("/access-keys/waive", &order).await?;
    out.report(&done, || format!("No access key of {whose} counts as at risk."))
}

/// For the end of a command that has revoked every tenant's key. It leaves the exit code alone.
pub async fn warn(api: &Api) {
    warn_of_webhook(api).await;
    match fetch(api).await {
        Ok(keys) if keys.is_empty() => {}
        Ok(keys) => eprintln!(
            "If a key node or a backup was read, so were the secrets of {} ACCESS KEY(S) THAT STILL WORK:\n\
             {}\n\
             `keyfall access-key at-risk` lists them all. `keyfall status` has a problem until each is \
             revoked, or kept with `keyfall access-key waive`.",
            keys.len(),
            table(&keys[..keys.len().min(NAMED_AT_MOST)])
        ),
        Err(cause) => eprintln!(
            "If a key node or a backup was read, so were the secrets of all access keys made until then. \
             They still work: replace each that `keyfall access-key list TENANT` shows. The cluster did \
             not name them: {cause:#}"
        ),
    }
}
