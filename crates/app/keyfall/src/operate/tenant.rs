//! `keyfall tenant` and `keyfall access-key`.

use anyhow::Result;
use keyfall_admin::bodies::{Done, NewAccessKey, NewTenants, TenantCredentials};
use keyfall_proto::operator::{AccessKeyInfo, TenantSummary, quoted};

use super::{Session, tenant_name};
use crate::client::{Api, escaped, tenant_path};
use crate::output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create tenants, each with a key and S3 credentials. For an existing one, shows them again
    Create {
        #[arg(value_name = "TENANT", required = true)]
        names: Vec<String>,
    },
    /// List the tenants
    List,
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
    },
    /// List a tenant's access keys
    List {
        #[arg(value_parser = tenant_name())]
        tenant: String,
    },
    /// Withdraw an access key. Returns once no node accepts it
    Revoke {
        #[arg(value_parser = tenant_name())]
        tenant: String,
        access_key: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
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
                [tenant] => out.report(tenant, || credentials(&tenants)),
                _ => out.report(&tenants, || credentials(&tenants)),
            }
        }
        Command::List => {
            let tenants: Vec<TenantSummary> = api.get("/tenants").await?;
            out.report(&tenants, || table(&tenants))
        }
    }
}

pub fn table(tenants: &[TenantSummary]) -> String {
    let row = |t: &TenantSummary| {
        let phase = output::word(&t.phase) + if t.paused { " (paused)" } else { "" };
        let revoked = output::list(&t.revoked_versions);
        [
            t.tenant.clone(),
            t.active_version.to_string(),
            revoked,
            phase,
            output::bytes(t.bytes_left),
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
        AccessCommand::Add { tenant, read_only, release_locks } => {
            let rights = NewAccessKey { write: !read_only, release_locks };
            let added = api.post(&tenant_path(&tenant, "/access-keys"), &rights).await?;
            out.report(&added, || credentials(std::slice::from_ref(&added)))
        }
        AccessCommand::List { tenant } => {
            let keys: Vec<AccessKeyInfo> = api.get(&tenant_path(&tenant, "/access-keys")).await?;
            let row = |key: &AccessKeyInfo| {
                let rights = [
                    (true, "read"),
                    (key.rights.write, "write"),
                    (key.rights.release_locks, "release locks"),
                ];
                let rights =
                    output::list(rights.iter().filter(|(has, _)| *has).map(|(_, right)| right));
                [key.access_key.clone(), rights, key.created_at.to_string()]
            };
            out.report(&keys, || {
                output::table(["ACCESS KEY", "RIGHTS", "CREATED"], keys.iter().map(row))
            })
        }
        AccessCommand::Revoke { tenant, access_key, yes } => {
            output::confirm(yes, &format!("Clients that use {access_key} will be refused."))?;
            let path = tenant_path(&tenant, &format!("/access-keys/{}", escaped(&access_key)));
            out.report(&api.delete::<Done>(&path).await?, || format!("Revoked {access_key}"))
        }
    }
}
