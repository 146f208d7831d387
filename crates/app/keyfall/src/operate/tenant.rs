//! `keyfall tenant` and `keyfall access-key`.

use std::num::NonZeroU64;

use anyhow::{Result, ensure};
use keyfall_admin::bodies::{
    Done, MaxRetention, NewAccessKey, NewTenants, SomeTenants, TenantCredentials,
};
use keyfall_proto::operator::{AccessKeyInfo, TenantStatus, TenantSummary, quoted};
use keyfall_proto::quota::Quota;
use keyfall_proto::view::Deletion;
use keyfall_proto::view::{Action, KeyTerms, Resource};

use super::progress::{self, ProgressDisplay};
use super::{Session, TenantsArg, keys_at_risk, reprotect, rules, status, successors, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::{exit, output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create tenants, each with a key and S3 credentials. For an existing one, shows them again
    Create {
        #[arg(value_name = "TENANT", required = true)]
        names: Vec<String>,
    },
    /// Count the bytes and object versions of tenants, or show their hourly figures to bill by
    Usage(super::usage::Args),
    /// Replace a tenant's whole quota. At its bytes or objects it can store nothing more, and above its rates it is slowed
    #[command(group(clap::ArgGroup::new("limit").required(true).multiple(true)))]
    Quota {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// Such as 500GB
        #[arg(long, group = "limit")]
        bytes: Option<bytesize::ByteSize>,
        /// Object versions
        #[arg(long, group = "limit")]
        objects: Option<u64>,
        /// S3 requests a second, through all nodes together
        #[arg(long, group = "limit", value_name = "N")]
        requests_per_s: Option<NonZeroU64>,
        /// Uploads and downloads together, such as 100MB
        #[arg(long, group = "limit", value_name = "SIZE", value_parser = parse_rate)]
        bytes_per_s: Option<NonZeroU64>,
        /// Lift the quota
        #[arg(long, group = "limit", conflicts_with_all = ["bytes", "objects", "requests_per_s", "bytes_per_s"])]
        none: bool,
    },
    /// Refuse every S3 request of tenants, and pause their lifecycle rules. Jobs go on
    Suspend {
        #[command(flatten)]
        tenants: TenantsArg,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// End a suspension
    Resume(TenantsArg),
    /// Stop the lifecycle rules of tenants, also beyond a suspension, such as those that a thief has set
    PauseRules(TenantsArg),
    /// Let the lifecycle rules act again
    ResumeRules(TenantsArg),
    /// Refuse new retentions that are longer than this. Those that are set stay
    MaxRetention {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// Such as 10y, or `none`
        #[arg(value_name = "TIME", value_parser = parse_cap)]
        most: Cap,
    },
    /// List the tenants
    List,
    /// Delete a tenant and its data, destroy all its keys, and print the certificate
    Delete {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// Also drop the exposure list of a leak whose job was open. Export the evidence first
        #[arg(long)]
        drop_list: bool,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum AccessCommand {
    /// Give a tenant another pair of S3 credentials
    Add {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        /// It may only read
        #[arg(long)]
        read_only: bool,
        /// It may also lift legal holds and bypass GOVERNANCE retention
        #[arg(long, conflicts_with = "read_only")]
        release_locks: bool,
        /// What it is for
        #[arg(long)]
        label: Option<String>,
        /// Limit it to this bucket, or to the keys in it that begin so. May be repeated
        #[arg(long = "scope", value_name = "BUCKET[/PREFIX]")]
        scopes: Option<Vec<String>>,
        /// Limit it to some of read, list, write, delete, delete-version, lock and configure
        #[arg(long, value_name = "ACTIONS", value_delimiter = ',')]
        allow: Option<Vec<Action>>,
        /// End it after this time, such as 90d
        #[arg(long, value_name = "TIME", value_parser = keyfall_types::duration::parse)]
        expires: Option<std::time::Duration>,
    },
    /// List a tenant's access keys
    List {
        #[arg(value_parser = tenant_name())]
        tenant: String,
    },
    /// Give each access key a successor with the same rights. The old ones end after an overlap
    Rotate(successors::RotateArgs),
    /// Show the successors of the last rotation again, with their secrets
    Successors(TenantsArg),
    /// List the replaced access keys that still work, and whether clients use them
    Overlaps,
    /// Withdraw an access key. Returns once no node accepts it
    Revoke {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        access_key: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Accept the access keys, admin tokens and nodes of a restored backup, if `status` asks for that
    Confirm {
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// List the access keys that still work, and are from before a revocation of every tenant's key
    AtRisk,
    /// Keep the access keys that are at risk, so that `status` has no problem with them
    Waive(keys_at_risk::WaiveArgs),
}

pub async fn create(api: &Api, names: Vec<String>) -> Result<Vec<TenantCredentials>> {
    api.post("/tenants", &NewTenants { names }).await
}

pub async fn run(command: Command, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    match command {
        Command::Create { names } => {
            let tenants = create(&api, names).await?;
            for existing in tenants.iter().filter(|tenant| !tenant.created) {
                let name = quoted(&existing.tenant);
                eprintln!(
                    "{name} exists already; `keyfall access-key add {name}` makes new credentials."
                );
            }
            match &tenants[..] {
                [tenant] => out.report(tenant, || credentials(&tenants))?,
                _ => out.report(&tenants, || credentials(&tenants))?,
            }
            let bare = tenants.iter().filter(|tenant| tenant.access_key.is_none());
            let bare = output::list(bare.map(|tenant| quoted(&tenant.tenant)));
            let has_all = tenants.iter().all(|tenant| tenant.access_key.is_some());
            ensure!(has_all, "there is no access key to show for {bare}");
            Ok(())
        }
        Command::Usage(args) => super::usage::run(args, session).await,
        Command::Quota { tenant, bytes, objects, requests_per_s, bytes_per_s, none: _ } => {
            let quota =
                Quota { bytes: bytes.map(|size| size.0), objects, requests_per_s, bytes_per_s };
            let _: Done = api.post(&tenant_path(&tenant, "/quota"), &quota).await?;
            out.report(&quota, || {
                format!("The quota of {} is now: {}", quoted(&tenant), describe(quota))
            })
        }
        Command::Suspend { tenants, yes } => suspend(&api, &tenants, yes, out).await,
        Command::Resume(tenants) => {
            let done: Done = api.post("/resume", &SomeTenants { tenants: tenants.which() }).await?;
            out.report(&done, || format!("Clients of {} are served.", tenants.describe()))
        }
        Command::PauseRules(tenants) => rules::pause(&tenants, true, session).await,
        Command::ResumeRules(tenants) => rules::pause(&tenants, false, session).await,
        Command::MaxRetention { tenant, most: Cap(most) } => {
            let cap = MaxRetention { max_retention_s: most.map(|it| it.as_secs()) };
            let _: Done = api.post(&tenant_path(&tenant, "/max-retention"), &cap).await?;
            let most = most.map_or("any time".into(), output::duration);
            out.report(&cap, || format!("A new retention of {} may last {most}.", quoted(&tenant)))
        }
        Command::List => {
            let tenants: Vec<TenantSummary> = api.get("/tenants").await?;
            out.report(&tenants, || table(&tenants))
        }
        Command::Delete { tenant, drop_list, yes } => {
            delete(&api, &tenant, drop_list, yes, session).await
        }
    }
}

async fn suspend(api: &Api, tenants: &TenantsArg, yes: bool, out: output::Output) -> Result<()> {
    let whose = tenants.describe();
    let effect = format!(
        "Every S3 request of {whose} is refused, until an admin runs `keyfall tenant resume`."
    );
    if !yes {
        tenants.summaries(api).await?;
        let answer = output::ask(&format!("{effect}\nType yes to go on"), "--yes")?;
        ensure!(matches!(&*answer, "yes" | "y"), "not confirmed, so nothing was changed");
    }
    let done: Done = api.post("/suspend", &SomeTenants { tenants: tenants.which() }).await?;
    out.report(&done, || effect)?;
    api.check_lasting()
}

#[derive(Clone)]
pub struct Cap(Option<std::time::Duration>);

fn parse_cap(text: &str) -> Result<Cap> {
    Ok(Cap((text != "none").then(|| keyfall_types::duration::parse(text)).transpose()?))
}

async fn delete(
    api: &Api,
    tenant: &str,
    drop_list: bool,
    yes: bool,
    session: &Session,
) -> Result<()> {
    let before = status::of(api, tenant).await?;
    output::confirm(
        yes,
        &format!("This DELETES {tenant} and ALL ITS OBJECTS, and destroys its keys."),
    )?;
    let begun = api.delete::<TenantStatus>(&tenant_path(tenant, "")).await;
    let begun = session.naming_blockers("the deletion", begun)?;
    let followed = begun.lasting_name.as_deref().unwrap_or(tenant);
    eprintln!("The deletion goes on if you interrupt this. The same command follows it again.");
    let is_over = |status: &TenantStatus| status.deletion != Some(Deletion::Emptying);
    if progress::follow(api, followed, &mut ProgressDisplay::new(), is_over)
        .await?
        .deletion
        .is_none()
    {
        // Its access keys are revoked before its first object is deleted.
        let keys: Vec<AccessKeyInfo> = api.get(&tenant_path(tenant, "/access-keys")).await?;
        let effect = match keys.len() {
            0 => format!(
                "Other objects may be gone, and the tenant has no access key: \
                 `keyfall access-key add {} --release-locks` makes one",
                quoted(tenant)
            ),
            _ => "Nothing was deleted".into(),
        };
        return Err(exit::not_safe_yet(format!(
            "a version was locked just as the deletion began, so it has stopped. {effect}"
        )));
    }
    reprotect::finish_one(api, followed, session.out).await?;
    if drop_list {
        let dropped = api.delete::<Done>(&tenant_path(followed, "/exposure")).await;
        session.naming_blockers("dropping the list", dropped)?;
    } else if !before.revoked_versions.is_empty() && !before.routine {
        eprintln!(
            "The exposure list of the job that was open stays, with its objects' names. Export the \
             evidence, and then run `keyfall tenant delete {} --drop-list`.",
            quoted(followed)
        );
    }
    Ok(())
}

fn parse_rate(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(text.parse::<bytesize::ByteSize>()?.0).ok_or("a rate must be above zero".into())
}

pub(super) fn describe(quota: Quota) -> String {
    let objects = quota.objects.map(|most| format!("{most} objects"));
    let requests = quota.requests_per_s.map(|most| format!("{most} requests/s"));
    let traffic = quota.bytes_per_s.map(|most| format!("{}/s", output::bytes(most.get())));
    let limits = Vec::from_iter(
        [quota.bytes.map(output::bytes), objects, requests, traffic].into_iter().flatten(),
    );
    if limits.is_empty() { "none".into() } else { limits.join(", ") }
}

pub fn table(tenants: &[TenantSummary]) -> String {
    let row = |t: &TenantSummary| {
        let notes = [
            (t.paused, " (paused)"),
            (t.suspended, " (suspended)"),
            (t.deletion.is_some(), " (being deleted)"),
        ];
        let phase = notes
            .iter()
            .filter(|note| note.0)
            .fold(output::word(&t.phase), |text, note| text + note.1);
        let revoked = output::list(&t.revoked_versions);
        [
            t.tenant.clone(),
            t.active_version.to_string(),
            revoked,
            phase,
            status::amount_left(t.bytes_left, t.nodes_unknown),
        ]
    };
    output::table(["TENANT", "ACTIVE", "REVOKED", "JOB", "LEFT"], tenants.iter().map(row))
}

fn credentials(tenants: &[TenantCredentials]) -> String {
    let row = |t: &TenantCredentials| {
        [t.tenant.clone(), output::list(&t.access_key), output::list(&t.secret_key)]
    };
    output::table(["TENANT", "ACCESS KEY", "SECRET KEY"], tenants.iter().map(row))
}

pub async fn run_access(command: AccessCommand, session: &Session) -> Result<()> {
    let (api, out) = (session.api()?, session.out);
    match command {
        AccessCommand::Add { tenant, read_only, release_locks, label, scopes, allow, expires } => {
            let expires_at = expires.map(super::date_after).transpose()?;
            let terms = KeyTerms {
                label,
                scopes,
                allow: allow.map(FromIterator::from_iter),
                expires_at,
                imports: false,
            };
            terms.check(!read_only).map_err(crate::exit::usage)?;
            let terms = Some(terms).filter(|terms| *terms != KeyTerms::default());
            let rights = NewAccessKey { write: !read_only, release_locks, terms };
            let added = api.post(&tenant_path(&tenant, "/access-keys"), &rights).await?;
            out.report(&added, || credentials(std::slice::from_ref(&added)))
        }
        AccessCommand::List { tenant } => {
            let keys: Vec<AccessKeyInfo> = api.get(&tenant_path(&tenant, "/access-keys")).await?;
            if let Some(until) = keys.iter().filter_map(|key| key.uses_unknown_until).max() {
                eprintln!(
                    "A restore or the failure of a storage node may have lost uses from before {until}; see `keyfall access-log`."
                );
            }
            let titles =
                ["ACCESS KEY", "RIGHTS", "CREATED", "LAST USED", "EXPIRES", "SCOPE", "LABEL"];
            out.report(&keys, || output::table(titles, keys.iter().map(access_key_row)))
        }
        AccessCommand::Rotate(args) => successors::rotate(&api, args, session).await,
        AccessCommand::Successors(tenants) => successors::show(&api, &tenants, out).await,
        AccessCommand::Overlaps => successors::overlaps(&api, out).await,
        AccessCommand::AtRisk => keys_at_risk::list(&api, out).await,
        AccessCommand::Waive(args) => keys_at_risk::waive(&api, args, out).await,
        AccessCommand::Confirm { yes } => {
            let effect = "Access keys, admin tokens and nodes that were sent away after the restored \
                          backup, and not again since, WILL WORK AGAIN.";
            output::confirm(yes, effect)?;
            let done: Done = api.post("/access-keys/confirm", &Done {}).await?;
            out.report(&done, || "Every access key, admin token and node that is left counts.")
        }
        AccessCommand::Revoke { tenant, access_key, yes } => {
            output::confirm(yes, &format!("Clients that use {access_key} will be refused."))?;
            let path = tenant_path(&tenant, &format!("/access-keys/{}", escaped(&access_key)));
            out.report(&api.delete::<Done>(&path).await?, || format!("Revoked {access_key}"))?;
            rules::warn_of_those_set_by(&api, &tenant, &access_key).await;
            api.check_lasting()
        }
    }
}

fn access_key_row(key: &AccessKeyInfo) -> [String; 7] {
    let allowed = Action::ALL.into_iter().filter(|it| key.rights.authorize(*it, Resource::Tenant));
    let release = key.rights.release_locks.then(|| "release locks".to_owned());
    let terms = key.rights.terms.clone().unwrap_or_default();
    [
        key.access_key.clone(),
        output::list(allowed.map(|action| action.to_string()).chain(release)),
        key.created_at.to_string(),
        match (key.last_used_at, key.uses_unknown_until) {
            (known, None) => output::list(known),
            (Some(known), Some(_)) => format!("{known} or later"),
            (None, Some(_)) => "unknown".into(),
        },
        output::list(terms.expires_at.into_iter().chain(key.ends_at).min()),
        output::plain(&output::list(terms.scopes.iter().flatten())),
        output::plain(&output::list(&terms.label)),
    ]
}
