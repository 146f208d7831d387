//! `keyfall key`: the steps of a key's life, one at a time.

use std::time::Duration;

use anyhow::{Result, bail};
use keyfall_admin::bodies::{Destroy, Done, Revoke, Schedule, SomeTenants, When};
use keyfall_proto::operator::{Blocker, KeyChange, KeyInfo, Phase, quoted};
use keyfall_proto::view::KeyState;
use keyfall_types::{KeyVersion, Timestamp};

use super::blockers::not_safe_yet;
use super::progress::{self, ProgressDisplay};
use super::{Session, TenantsArg, keys, patiently, status, tenant_name, versions};
use crate::client::{Api, tenant_path};
use crate::exit;
use crate::output::{self, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a tenant's key versions, their states and the bytes under each
    List {
        #[arg(value_parser = tenant_name())]
        tenant: String,
    },
    /// Find the tenant and version of a leaked key. A key in a file is not sent anywhere
    Find(super::find_key::Args),
    /// Make a new active version. Rewrites nothing, so it is no answer to a leak. During a job it also
    /// revokes the versions whose keys are lost
    Rotate {
        #[command(flatten)]
        tenants: TenantsArg,
        /// From now on, rotate whenever the active version is this old, such as 90d
        #[arg(long, value_name = "AGE", value_parser = keyfall_types::duration::parse)]
        every: Option<Duration>,
        /// End scheduled rotation
        #[arg(long, conflicts_with = "every")]
        unschedule: bool,
    },
    /// Rewrite the data under a new key and destroy the old ones, by routine. It is no answer to a leaked
    /// tenant key, but replaces the data keys that a stolen storage node had
    Rekey(super::rekey::Args),
    /// Stop all use of versions, and start the sweep. Returns once the fence holds
    Revoke {
        #[command(flatten)]
        tenants: TenantsArg,
        /// May be repeated [default: every version so far]
        #[arg(long = "version", value_name = "V")]
        versions: Vec<u32>,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Revoke the retired versions that no data is under, and have them destroyed on proof
    Prune {
        #[command(flatten)]
        tenants: TenantsArg,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Destroy revoked versions on proof. Without proof, exits 3 and names each blocker
    Destroy(DestroyArgs),
    /// Let proofs pass over chunks of which no disk has a copy. Their versions and locks stay
    WriteOff(super::write_off::Args),
}

#[derive(clap::Args)]
pub struct DestroyArgs {
    #[arg(value_parser = tenant_name())]
    tenant: String,
    /// May be repeated [default: every revoked version]
    #[arg(long = "version", value_name = "V")]
    versions: Vec<u32>,
    /// Wait for the proof
    #[arg(long, group = "when")]
    wait: bool,
    /// Have the cluster do it on proof, but not before this time, such as 2030-01-31T09:00Z
    #[arg(long, group = "when", value_name = "TIME", value_parser = parse_time)]
    at: Option<Timestamp>,
    /// Like --at, counted from now, such as 7d
    #[arg(long, group = "when", value_name = "DELAY", value_parser = keyfall_types::duration::parse)]
    after: Option<Duration>,
    /// Take back a scheduled destruction, or that of a running `reprotect`
    #[arg(long, group = "when")]
    cancel: bool,
    /// Do not ask
    #[arg(long, short)]
    yes: bool,
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "give a date, a time and a zone, such as 2030-01-31T09:00Z")
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    match command {
        Command::WriteOff(args) => super::write_off::run(&api, args, session).await,
        Command::List { tenant } => {
            let keys: Vec<KeyInfo> = api.get(&tenant_path(&tenant, "/keys?bytes=true")).await?;
            if let Some(unknown @ 1..) = keys.first().map(|key| key.disks_unknown)
                && !out.json
            {
                eprintln!("The bytes leave out {unknown} disk(s) that did not answer.");
            }
            report_keys(&keys, out)
        }
        Command::Rekey(args) => super::rekey::run(&api, args, out).await,
        Command::Rotate { tenants, every: None, unschedule: false } => {
            let changes: Vec<_> =
                api.post("/rotate", &SomeTenants { tenants: tenants.which() }).await?;
            report_changes(&tenants, &changes, out, |change| match &change.revoked_versions[..] {
                [] => "Older versions still open their data.".into(),
                revoked => format!("The open job covers the revoked {}.", versions(revoked)),
            })
        }
        Command::Rotate { tenants, every, .. } => {
            let schedule =
                Schedule { tenants: tenants.which(), every_s: every.map(|age| age.as_secs()) };
            out.report(&api.post::<Done>("/schedule-rotation", &schedule).await?, || match every {
                Some(age) => format!("Keys now rotate every {}.", output::duration(age)),
                None => "Keys no longer rotate by themselves.".into(),
            })
        }
        Command::Revoke { tenants, versions: numbers, yes } => {
            let chosen: Vec<_> = numbers.into_iter().map(KeyVersion).collect();
            let what =
                if chosen.is_empty() { "every key version".into() } else { versions(&chosen) };
            let whose = tenants.describe();
            tenants
                .confirm(
                    &api,
                    yes,
                    &format!("This revokes {what} of {whose}, and rewrites the data."),
                )
                .await?;
            let changes: Vec<_> =
                api.post("/revoke", &Revoke { tenants: tenants.which(), versions: chosen }).await?;
            report_changes(
                &tenants,
                &changes,
                out,
                |KeyChange { tenant, revoked_versions, .. }| {
                    if revoked_versions.is_empty() {
                        return "Those versions are destroyed already.".into();
                    }
                    let (revoked, tenant) = (versions(revoked_versions), quoted(tenant));
                    format!(
                        "Revoked {revoked}; the fence holds. Next: keyfall key destroy {tenant} --wait"
                    )
                },
            )?;
            if tenants.all {
                super::keys_at_risk::warn(&api).await;
            }
            api.check_lasting()
        }
        Command::Prune { tenants, yes } => super::prune::run(&api, &tenants, yes, out).await,
        Command::Find(args) => super::find_key::run(&api, args, out).await,
        Command::Destroy(args) => destroy(&api, args, session).await,
    }
}

async fn destroy(api: &Api, args: DestroyArgs, session: &Session) -> Result<()> {
    let DestroyArgs { tenant: name, wait, .. } = &args;
    // During a wait the tenant may be deleted, and leave its name to another.
    let lasting = if *wait { status::of(api, name).await?.lasting_name } else { None };
    let (tenant, mut name) = (lasting.as_ref().unwrap_or(name), name.clone());
    let at = args.at.or(args.after.map(|delay| Timestamp::now().plus(delay)));
    let when = if args.cancel { When::Never } else { at.map_or(When::Now, When::At) };
    let mut order =
        Destroy { versions: args.versions.iter().copied().map(KeyVersion).collect(), when };
    if !args.cancel {
        // The order names its versions, so that it takes none that is revoked later.
        let listed = keys(api, tenant).await?;
        let in_state = |state| listed.iter().filter(move |key| key.state == state);
        if order.versions.is_empty() {
            order.versions = in_state(KeyState::Revoked).map(|key| key.version).collect();
        }
        if order.versions.is_empty() {
            // A repeat is no error. An empty list would mean whatever is revoked by then.
            let Some(gone) = in_state(KeyState::Destroyed).next_back() else {
                bail!("no version is revoked; run `keyfall key revoke` first");
            };
            order.versions.push(gone.version);
        }
        let what = versions(&order.versions);
        output::confirm(
            args.yes,
            &format!("This destroys {what} of {name}, once no data needs them."),
        )?;
    }
    let route = if args.after.is_some() { "/destroy?delay=true" } else { "/destroy" };
    let path = tenant_path(tenant, route);
    let mut result = api.post::<Vec<KeyInfo>>(&path, &order).await;
    if *wait && not_safe_yet(&result).is_some() {
        destroy_on_proof(api, tenant, &name, &order.versions).await?;
        // They are destroyed, so this only waits for the certificate.
        result = patiently(async || api.post(&path, &order).await).await;
        if result.is_err()
            && let Ok(now) = status::of(api, tenant).await
            && now.deletion.is_some()
        {
            // A deleted tenant takes no orders.
            (result, name) = (patiently(async || keys(api, tenant).await).await, now.tenant);
        }
    }
    report_keys(&session.naming_blockers("destruction", result)?, session.out)?;
    if matches!(when, When::Now) {
        eprintln!("For the evidence: keyfall certificate show {}", quoted(&name));
    }
    Ok(())
}

/// Leaves the order with the cluster, where a later one can take it back, and then only follows it.
async fn destroy_on_proof(
    api: &Api,
    tenant: &str,
    name: &str,
    chosen: &[KeyVersion],
) -> Result<()> {
    let order = Destroy { versions: chosen.to_vec(), when: When::At(Timestamp(0)) };
    let ordered: Vec<KeyInfo> = api.post(&tenant_path(tenant, "/destroy"), &order).await?;
    eprintln!(
        "The order stands if you interrupt this. To take it back: keyfall key destroy {} --cancel",
        quoted(name)
    );
    let mut progress = ProgressDisplay::new();
    loop {
        progress::follow(api, tenant, &mut progress, |status| status.phase >= Phase::Proven)
            .await?;
        let mut left = patiently(async || keys(api, tenant).await).await?;
        left.retain(|key| key.state == KeyState::Revoked && chosen.contains(&key.version));
        if left.is_empty() {
            return Ok(());
        }
        let stands =
            |key: &KeyInfo| ordered.contains(key) || super::reprotect::is_soon(key.destroy_at);
        if let Some(key) = left.iter().find(|key| !stands(key)) {
            return Err(exit::not_safe_yet(format!(
                "a later order has cancelled or put off the destruction of version {}; see `keyfall key list {}`",
                key.version,
                quoted(name)
            )));
        }
        progress.pause().await;
    }
}

fn report_keys(keys: &[KeyInfo], out: Output) -> Result<()> {
    let row = |key: &KeyInfo| {
        let note = match (key.destroyed_at, key.destroy_at, key.revoked_at) {
            (Some(time), ..) => format!("destroyed {time}"),
            (_, Some(time), _) => format!("to be destroyed on proof, from {time}"),
            (.., Some(time)) => format!("revoked {time}"),
            _ => String::new(),
        };
        [
            key.version.to_string(),
            output::word(&key.state),
            key.created_at.to_string(),
            key.fingerprint.clone(),
            key.bytes.map(output::bytes).unwrap_or_default(),
            note,
        ]
    };
    out.report(&keys, || {
        output::table(
            ["VERSION", "STATE", "CREATED", "FINGERPRINT", "BYTES", "NOTE"],
            keys.iter().map(row),
        )
    })
}

pub(super) fn report_changes(
    tenants: &TenantsArg,
    changes: &[KeyChange],
    out: Output,
    note: impl Fn(&KeyChange) -> String,
) -> Result<()> {
    let line = |c: &KeyChange| {
        format!("{}: version {} is active. {}", c.tenant, c.active_version, note(c))
    };
    let text = || changes.iter().map(line).collect::<Vec<_>>().join("\n");
    if changes.iter().any(|change| change.needs_backup) {
        eprintln!(
            "[{}] No voter updates a backup, and nothing is rewritten until one has the new key. \
             Run `keyfall backup create`, or `keyfall sweep resume TENANT --without-backup`.",
            Blocker::BACKUP_NEEDED
        );
    }
    tenants.report(out, changes, text)
}
