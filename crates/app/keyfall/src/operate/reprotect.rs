//! `keyfall reprotect`: the whole answer to a leak. The job is the cluster's; this only follows it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use keyfall_admin::bodies::{ApiError, Reprotect, Which};
use keyfall_proto::operator::{Incident, KeyChange, Phase, TenantStatus, TenantSummary, quoted};
use keyfall_types::Timestamp;

use super::blockers::not_safe_yet;
use super::progress::{self, ProgressDisplay};
use super::{
    Session, TenantsArg, certificate, dry_run, key, keys_at_risk, latency, patiently, status,
    versions,
};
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
    /// While a job is open: revoke the current version too
    #[arg(long)]
    again: bool,
    /// Follow the newest job, and print its certificate. Revokes nothing
    #[arg(long, conflicts_with_all = ["again", "dry_run"])]
    attach: bool,
    /// Why, such as a ticket's number. It goes into the audit and the certificate
    #[arg(long, value_name = "TEXT", conflicts_with = "attach")]
    reason: Option<String>,
    /// The earliest time at which the key may have leaked, or how long ago. `exposure` marks what was
    /// read since
    #[arg(long, value_name = "TIME", value_parser = super::parse_past_time, conflicts_with = "attach")]
    leaked_at: Option<Timestamp>,
    /// How soon the job should end, such as 10m. It takes the disks before jobs with a later deadline,
    /// or with none of their own
    #[arg(long, value_name = "TIME", value_parser = keyfall_types::duration::parse, conflicts_with = "attach")]
    deadline: Option<Duration>,
    /// Rewrite even if no backup has the new key. Losing every key node then loses the data
    #[arg(long, conflicts_with = "dry_run")]
    without_backup: bool,
    /// Return once the fence holds. The cluster finishes the job
    #[arg(long)]
    no_wait: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

pub async fn start(api: &Api, tenants: Which, again: bool) -> Result<Vec<KeyChange>> {
    start_for(api, tenants, again, &Incident::default(), None).await
}

async fn start_for(
    api: &Api,
    tenants: Which,
    again: bool,
    incident: &Incident,
    deadline: Option<Duration>,
) -> Result<Vec<KeyChange>> {
    let Incident { reason, leaked_at, .. } = incident.clone();
    let deadline_s = deadline.map(|time| time.as_secs());
    let order = Reprotect { tenants, again, attach: false, reason, leaked_at, deadline_s };
    api.post("/reprotect", &order).await
}

async fn attach(api: &Api, tenants: Which) -> Result<Vec<KeyChange>> {
    api.post(
        "/reprotect",
        &Reprotect {
            tenants,
            again: false,
            attach: true,
            reason: None,
            leaked_at: None,
            deadline_s: None,
        },
    )
    .await
}

pub async fn run(args: Args, session: &Session) -> Result<()> {
    let (api, out, tenants) = (session.api()?, session.out, &args.tenants);
    if args.dry_run {
        return dry_run::run(&api, tenants, args.deadline, out).await;
    }
    let mut ordered = order(&api, &args).await;
    // An order that is refused for some tenants has revoked the others' keys.
    let has_revoked = ordered.is_ok() || not_safe_yet(&ordered).is_some();
    let has_jobs = ordered.is_ok() || has_revoked && tenants.single().is_none();
    // The revocation stands whatever comes of this, and the job may need no backup.
    if args.without_backup && has_jobs {
        if let Err(error) = super::sweep::waive_backup(&api, tenants.which()).await {
            let why = output::plain(format!("{error:#}").lines().next().unwrap_or_default());
            eprintln!("Warning: the job may wait for a backup despite --without-backup: {why}");
        } else {
            ordered.iter_mut().flatten().for_each(|change| change.needs_backup = false);
        }
    }
    let outcome = follow(&api, session.naming_blockers("reprotect", ordered), &args, out).await;
    if tenants.all && has_revoked {
        keys_at_risk::warn(&api).await;
    }
    outcome
}

async fn follow(
    api: &Api,
    ordered: Result<Vec<KeyChange>>,
    args: &Args,
    out: Output,
) -> Result<()> {
    let (changes, tenants) = (ordered?, &args.tenants);
    announce(&changes);
    changes.iter().for_each(warn_of_kept_versions);
    warn_of_routine_jobs(&changes);
    if tenants.all && !args.no_wait && !args.attach {
        eprintln!("Access keys still work. Meanwhile, see `keyfall access-key at-risk`.");
    }
    match (tenants.single(), &changes[..]) {
        _ if args.no_wait => {
            key::report_changes(tenants, &changes, out, |change| {
                format!("To follow the job: keyfall reprotect {} --attach", quoted(&change.tenant))
            })?;
            api.check_lasting()
        }
        (Some(_), [only]) => finish_one(api, &only.lasting_name(), out).await,
        _ => finish_many(api, &changes, out).await,
    }
}

/// Asks whatever the options leave open, and then starts or finds each tenant's job.
async fn order(api: &Api, args: &Args) -> Result<Vec<KeyChange>> {
    let tenants = &args.tenants;
    let incident =
        Incident { reason: args.reason.clone(), leaked_at: args.leaked_at, ..Incident::default() };
    let start = |api, which, again| start_for(api, which, again, &incident, args.deadline);
    if args.attach {
        return attach(api, tenants.which()).await;
    }
    if args.yes {
        return start(api, tenants.which(), args.again).await;
    }
    let summaries = tenants.summaries(api).await?;
    let (busy, free): (Vec<_>, Vec<_>) =
        summaries.iter().partition(|t| !t.revoked_versions.is_empty());
    let [busy, free] =
        [busy, free].map(|all| all.into_iter().map(|t| t.tenant.clone()).collect::<Vec<_>>());
    let consequence = format!(
        "This revokes every key version of {}, rewrites the data under a new one, and destroys the \
         old ones, on proof or at a time already set for that. Clients carry on.",
        tenants.describe()
    );
    if args.again || busy.is_empty() {
        output::confirm(false, &consequence)?;
        return start(api, tenants.which(), args.again).await;
    }
    let question = format!(
        "{consequence}\nThis cannot be undone. A job is open already for {}.\n\
         Type again to revoke the current version there too, or attach to revoke nothing there",
        output::list(&busy)
    );
    match &*output::ask(&question, "--yes with --again, or --attach")? {
        "again" => start(api, tenants.which(), true).await,
        "attach" if matches!(tenants.which(), Which::All) => {
            start_all_but(api, &busy, &incident, args.deadline).await
        }
        "attach" => {
            let started = start(api, Which::Named(free), false).await?;
            Ok([started, attach(api, Which::Named(busy)).await?].concat())
        }
        _ => bail!("the answer was neither again nor attach, so nothing was changed"),
    }
}

/// The order must be for all tenants, since only that one replaces the credential key too.
async fn start_all_but(
    api: &Api,
    busy: &[String],
    incident: &Incident,
    deadline: Option<Duration>,
) -> Result<Vec<KeyChange>> {
    let started = start_for(api, Which::All, false, incident, deadline).await;
    let Some(refusal) = not_safe_yet(&started) else { return started };
    let mut changes = attach(api, Which::All).await?;
    changes.iter_mut().for_each(|change| change.attached = busy.contains(&change.tenant));
    // Any other blocker is a job that the operator was not asked about.
    let expected = ApiError::unless_all_revoked(&changes).err().map(|error| error.blockers);
    let expected = expected.unwrap_or_default();
    if refusal.blockers.iter().all(|one| expected.contains(one)) { Ok(changes) } else { started }
}

fn announce(changes: &[KeyChange]) {
    let attached = changes.iter().filter(|change| change.attached).count();
    match changes {
        [only] if only.attached => {
            eprintln!("Following the newest job of {}. Nothing new was revoked.", only.tenant)
        }
        [only] => eprintln!(
            "Revoked {} of {}; the fence holds, and new writes use version {}.\n\
             The job goes on if you interrupt this. To follow it again: keyfall reprotect {} --attach",
            versions(&only.revoked_versions),
            only.tenant,
            only.active_version,
            quoted(&only.tenant)
        ),
        _ => eprintln!(
            "Revoked the keys of {} tenants, and only following the jobs of {attached}.",
            changes.len() - attached
        ),
    }
}

fn warn_of_routine_jobs(changes: &[KeyChange]) {
    let routine = changes.iter().filter(|change| change.routine);
    let names = output::list(routine.map(|change| quoted(&change.tenant)));
    if !names.is_empty() {
        eprintln!(
            "The job of {names} is a ROUTINE one, which lists no exposure. After a leak, give --again."
        );
    }
}

fn warn_of_kept_versions(KeyChange { tenant, kept_versions, .. }: &KeyChange) {
    if !kept_versions.is_empty() {
        eprintln!(
            "The destruction of {} of {tenant} is scheduled, cancelled or not ordered, and stays so.\n\
             `keyfall key list {name}` shows which; `keyfall key destroy {name} --wait` overrides it.",
            versions(kept_versions),
            name = quoted(tenant)
        );
    }
}

/// Shows the job's progress, and then its certificate.
pub(super) async fn finish_one(api: &Api, tenant: &str, out: Output) -> Result<()> {
    let ended = |status: &TenantStatus| status.phase == Phase::Done || is_put_off(status);
    let done = progress::follow(api, tenant, &mut ProgressDisplay::new(), ended).await?;
    refuse_if_put_off(&done)?;
    ensure!(done.certificate.is_some(), "{} is deleted. {}", done.tenant, status::CERTIFICATE_LOST);
    let signed =
        patiently(async || certificate::fetch(api, tenant, done.certificate).await).await?;
    certificate::report(&signed, out)?;
    eprintln!("{}", latency::lines(&done.latency).join("\n"));
    Ok(())
}

/// Someone cancelled the destruction, or scheduled it for later.
fn is_put_off(status: &TenantStatus) -> bool {
    status.phase == Phase::Proven && !is_soon(status.destroy_at)
}

pub(super) fn is_soon(destroy_at: Option<Timestamp>) -> bool {
    destroy_at.is_some_and(|time| time.since(Timestamp::now()) <= WORTH_WAITING)
}

fn refuse_if_put_off(status: &TenantStatus) -> Result<()> {
    if !is_put_off(status) {
        return Ok(());
    }
    let how = status
        .destroy_at
        .map_or("is cancelled or not ordered".into(), |time| format!("is set for {time}"));
    Err(exit::not_safe_yet(format!(
        "the data of {} is rewritten, but its key's destruction {how}; \
         `keyfall key destroy {}` finishes the job now",
        status.tenant,
        quoted(&status.tenant)
    )))
}

pub(super) async fn finish_many(api: &Api, changes: &[KeyChange], out: Output) -> Result<()> {
    let ours = BTreeMap::from_iter(changes.iter().map(|change| (&change.tenant, change)));
    let (mut progress, mut last_to_end) = (ProgressDisplay::new(), None);
    let finished = loop {
        let mut tenants: Vec<TenantSummary> = patiently(async || api.get("/tenants").await).await?;
        // A tenant that was deleted meanwhile may have left its name to another.
        tenants.retain(|summary| {
            let ids = ours.get(&summary.tenant).map(|it| it.tenant_id.zip(summary.tenant_id));
            ids.is_some_and(|ids| ids.is_none_or(|(meant, listed)| meant == listed))
        });
        let open: Vec<_> = tenants.iter().filter(|summary| summary.phase != Phase::Done).collect();
        let Some(slowest) =
            open.iter().min_by_key(|job| (job.phase, std::cmp::Reverse(job.bytes_left)))
        else {
            break tenants;
        };
        let slowest = patiently(async || status::of(api, &slowest.tenant).await).await?;
        refuse_if_put_off(&slowest)?;
        progress::refuse_if_backup_is_needed(&slowest)?;
        let (done, left) =
            (tenants.len() - open.len(), open.iter().map(|job| job.bytes_left).sum());
        let title = format!("{done} of {} tenants done, {} left", tenants.len(), bytes(left));
        let lines = [vec![status::headline(&slowest)], status::details(&slowest)].concat();
        let state = status::obstacles(&slowest).count().to_string();
        progress.show(&title, (done as u64, open.len() as u64), &lines, state);
        last_to_end = Some(slowest.tenant);
        progress.pause().await;
    };
    drop(progress);
    let row = |t: &TenantSummary| {
        [t.tenant.clone(), t.active_version.to_string(), output::list(t.certificate)]
    };
    out.report(&finished, || {
        output::table(["TENANT", "ACTIVE", "CERTIFICATE"], finished.iter().map(row))
    })?;
    // p99 is of all tenants' clients, so the longest job speaks for all.
    if let Some(tenant) = last_to_end
        && let Ok(status) = status::of(api, &tenant).await
    {
        eprintln!("{}", latency::lines(&status.latency).join("\n"));
    }
    eprintln!("For the evidence: keyfall certificate show TENANT");
    Ok(())
}
