//! `keyfall reprotect`: the whole answer to a leak. The job is the cluster's; this only follows it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use keyfall_admin::bodies::{Reprotect, Which};
use keyfall_proto::operator::{KeyChange, Phase, TenantStatus, TenantSummary};
use keyfall_types::Timestamp;

use super::progress::{self, Progress};
use super::{Session, TenantsArg, certificate, dry_run, key, patiently, status, versions};
use crate::client::Api;
use crate::exit;
use crate::output::{self, Output, bytes};

/// Also covers a difference between this machine's clock and the cluster's.
const WORTH_WAITING: Duration = Duration::from_mins(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    tenants: TenantsArg,
    /// Say what would be rewritten, how long it would take and what is in the way; change nothing
    #[arg(long)]
    dry_run: bool,
    /// After a second leak: revoke the version that an earlier job made, too
    #[arg(long)]
    again: bool,
    /// Return once the fence holds. The cluster finishes the job
    #[arg(long)]
    no_wait: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn start(api: &Api, tenants: Which, again: bool) -> Result<Vec<KeyChange>> {
    api.post("/reprotect", &Reprotect { tenants, again }).await
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (api, out, tenants) = (session.api()?, session.out, &args.tenants);
    if args.dry_run {
        return dry_run::run(&api, tenants, out).await;
    }
    let consequence = format!(
        "This revokes every key version of {}, rewrites the data under a new one, and destroys the \
         old ones, on proof or at a time already set for that.\nClients carry on. If that was begun before, this attaches to it.",
        tenants.describe()
    );
    tenants.confirm(&api, args.yes, &consequence).await?;
    let changes = start(&api, tenants.which(), args.again).await?;
    announce(&changes);
    changes.iter().for_each(warn_of_kept_versions);
    match (tenants.single(), args.no_wait) {
        (_, true) => key::report_changes(tenants, &changes, out, |change| {
            format!("To follow the job: keyfall status {}", change.tenant)
        }),
        (Some(tenant), _) => {
            let done = finish_one(&api, tenant).await?;
            let signed =
                patiently(async || certificate::fetch(&api, tenant, done.certificate).await)
                    .await?;
            certificate::report(&signed, out)?;
            let note = format!(
                "\nThe current key, version {}, is not revoked. If it has leaked too, run:\n  \
                 keyfall reprotect {tenant} --again",
                done.active_version
            );
            if out.json {
                eprintln!("{note}")
            } else {
                output::print(note)?
            }
            Ok(())
        }
        (None, _) => finish_many(&api, &changes, out).await,
    }
}

fn announce(changes: &[KeyChange]) {
    let attached = changes.iter().filter(|change| change.attached).count();
    match changes {
        [only] if only.attached => eprintln!(
            "Attached to the earlier job for {}. Nothing new was revoked: version {} is not revoked, \
             and --again revokes it after a second leak.",
            only.tenant, only.active_version
        ),
        [only] => eprintln!(
            "Revoked {} of {}; the fence holds, and new writes use version {}.\n\
             The job goes on if you interrupt this. Run the same command, without --again, to attach.",
            versions(&only.revoked_versions),
            only.tenant,
            only.active_version
        ),
        _ => eprintln!(
            "Revoked the keys of {} tenants, and attached to {attached} earlier jobs; the fence holds.",
            changes.len() - attached
        ),
    }
}

fn warn_of_kept_versions(KeyChange { tenant, kept_versions, .. }: &KeyChange) {
    if !kept_versions.is_empty() {
        eprintln!(
            "The destruction of {} of {tenant} was scheduled or cancelled, and stays so.\n\
             `keyfall key list {tenant}` shows which; `keyfall key destroy {tenant} --wait` overrides it.",
            versions(kept_versions)
        );
    }
}

async fn finish_one(api: &Api, tenant: &str) -> Result<TenantStatus> {
    let ended = |status: &TenantStatus| status.phase == Phase::Done || is_put_off(status);
    let status = progress::follow(api, tenant, &mut Progress::new(), ended).await?;
    refuse_if_put_off(&status)?;
    Ok(status)
}

/// Someone cancelled the destruction, or scheduled it for later.
fn is_put_off(status: &TenantStatus) -> bool {
    status.phase == Phase::Proven
        && status.destroy_at.is_none_or(|time| time.since(Timestamp::now()) > WORTH_WAITING)
}

fn refuse_if_put_off(status: &TenantStatus) -> Result<()> {
    if !is_put_off(status) {
        return Ok(());
    }
    let how = status.destroy_at.map_or("was cancelled".into(), |time| format!("is set for {time}"));
    Err(exit::not_safe_yet(format!(
        "the data of {0} is rewritten, but its key's destruction {how}; \
         `keyfall key destroy {0}` finishes the job now",
        status.tenant
    )))
}

async fn finish_many(api: &Api, changes: &[KeyChange], out: Output) -> Result<()> {
    let ours: BTreeSet<_> = changes.iter().map(|change| &change.tenant).collect();
    let mut progress = Progress::new();
    let finished = loop {
        let mut tenants: Vec<TenantSummary> = patiently(async || api.get("/tenants").await).await?;
        tenants.retain(|summary| ours.contains(&summary.tenant));
        let open: Vec<_> = tenants.iter().filter(|summary| summary.phase != Phase::Done).collect();
        let Some(slowest) =
            open.iter().min_by_key(|job| (job.phase, std::cmp::Reverse(job.bytes_left)))
        else {
            break tenants;
        };
        let slowest = patiently(async || status::of(api, &slowest.tenant).await).await?;
        refuse_if_put_off(&slowest)?;
        let (done, left) =
            (tenants.len() - open.len(), open.iter().map(|job| job.bytes_left).sum());
        let title = format!("{done} of {} tenants done, {} left", tenants.len(), bytes(left));
        let lines = [vec![status::headline(&slowest)], status::details(&slowest)].concat();
        let state = status::obstacles(&slowest).count().to_string();
        progress.show(&title, (done as u64, open.len() as u64), &lines, state);
        progress.pause().await;
    };
    drop(progress);
    let row = |t: &TenantSummary| {
        [t.tenant.clone(), t.active_version.to_string(), output::list(t.certificate)]
    };
    out.report(&finished, || {
        output::table(["TENANT", "ACTIVE", "CERTIFICATE"], finished.iter().map(row))
    })?;
    eprintln!(
        "For the evidence: keyfall certificate show TENANT\n\
         The current versions are not revoked. After a second leak, run this with --again."
    );
    Ok(())
}
