//! `keyfall key rekey`: the job of `reprotect`, by routine.

use std::time::Duration;

use anyhow::Result;
use keyfall_admin::bodies::{Done, ScheduleRekey, SomeTenants};
use keyfall_proto::operator::{KeyChange, quoted};

use super::{TenantsArg, key, reprotect};
use crate::client::Api;
use crate::exit;
use crate::output::{self, Output};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    tenants: TenantsArg,
    /// A standing order: the cluster begins a job as the oldest version nears this age, such as 365d.
    /// `keyfall status` warns if a version passes it
    #[arg(long, value_name = "AGE", value_parser = keyfall_types::duration::parse)]
    older_than: Option<Duration>,
    /// End the standing order
    #[arg(long, conflicts_with = "older_than")]
    unschedule: bool,
    /// Return once the fence holds. The cluster finishes the job
    #[arg(long, conflicts_with_all = ["older_than", "unschedule"])]
    no_wait: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn run(api: &Api, args: Args, out: Output) -> Result<()> {
    let Args { tenants, older_than, unschedule, no_wait, yes } = args;
    let consequence = format!(
        "This rewrites the data of {} under a new key, and destroys the old ones{}. Clients carry on.",
        tenants.describe(),
        if older_than.is_some() { ", whenever those are due" } else { "" }
    );
    tenants.confirm(api, yes || unschedule, &consequence).await?;
    if unschedule || older_than.is_some() {
        return schedule(api, &tenants, older_than, out).await;
    }
    let changes: Vec<KeyChange> =
        api.post("/rekey", &SomeTenants { tenants: tenants.which() }).await?;
    // A repeat of the command follows the routine job that it began.
    let (busy, ours): (Vec<_>, Vec<_>) =
        changes.into_iter().partition(|change| change.attached && !change.routine);
    match (tenants.single(), &ours[..]) {
        (_, []) if !busy.is_empty() => {}
        _ if no_wait => key::report_changes(&tenants, &ours, out, |change| {
            format!("To follow the job: keyfall status {}", quoted(&change.tenant))
        })?,
        (Some(_), [only]) => reprotect::finish_one(api, &only.lasting_name(), out).await?,
        _ => reprotect::finish_many(api, &ours, out).await?,
    }
    if busy.is_empty() {
        return Ok(());
    }
    let names = output::list(busy.iter().map(|change| quoted(&change.tenant)));
    Err(exit::not_safe_yet(format!("another job is open for {names}, so none was begun there")))
}

async fn schedule(
    api: &Api,
    tenants: &TenantsArg,
    age: Option<Duration>,
    out: Output,
) -> Result<()> {
    let order =
        ScheduleRekey { tenants: tenants.which(), older_than_s: age.map(|it| it.as_secs()) };
    out.report(&api.post::<Done>("/schedule-rekey", &order).await?, || match age {
        Some(age) => {
            format!("A routine job begins as a key nears the age of {}. `keyfall status` warns if one passes it.", output::duration(age))
        }
        None => "The standing order has ended. A job that is open goes on.".into(),
    })
}
