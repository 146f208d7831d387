//! Commands that go through the admin API.

pub mod audit;
pub mod backup;
pub mod bench;
pub mod certificate;
pub mod key;
pub mod node;
mod progress;
pub mod reprotect;
pub mod root_key;
pub mod status;
pub mod sweep;
pub mod tenant;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use keyfall_admin::bodies::{ErrorCode, Which};
use keyfall_proto::operator::{Blocker, KeyInfo};
use keyfall_types::KeyVersion;
use tokio::time::{Instant, sleep};

use crate::client::{Api, Refused, Unreachable, tenant_path};
use crate::exit;
use crate::output::{self, Output};

/// How long a command that follows a job puts up with a cluster that does not answer.
const OUTAGE_PATIENCE: Duration = Duration::from_mins(5);

/// The options that every command has.
#[derive(Clone)]
pub struct Session {
    pub config: Option<PathBuf>,
    pub out: Output,
}

impl Session {
    pub fn api(&self) -> Result<Api> {
        Api::open(self.config.as_deref())
    }

    /// Turns the API's "not safe yet" into exit code 3, naming each blocker.
    fn naming_blockers<T>(&self, what: &str, result: Result<T>) -> Result<T> {
        let Some(blockers) = blockers_of(&result) else { return result };
        if self.out.json {
            output::print(serde_json::json!({ "blockers": blockers }))?;
        }
        let lines = describe(blockers).join("\n  ");
        Err(exit::not_safe_yet(format!("{what} is not safe yet:\n  {lines}")))
    }
}

pub fn blockers_of<T>(result: &Result<T>) -> Option<&[Blocker]> {
    let Refused(error) = result.as_ref().err()?.downcast_ref()?;
    (error.code == ErrorCode::NotSafeYet).then_some(&error.blockers[..])
}

/// One line for each kind of trouble and its advice, naming every node or object that it concerns.
pub fn describe<'a>(blockers: impl IntoIterator<Item = &'a Blocker>) -> Vec<String> {
    let blockers: Vec<_> = blockers.into_iter().collect();
    let line = |alike: &[&Blocker]| {
        let subjects =
            output::list(alike.iter().flat_map(|one| one.node.iter().chain(&one.object)));
        let label = format!("{} {subjects}", alike[0].kind);
        output::plain(&format!("[{}] {}", label.trim_end(), alike[0].advice))
    };
    blockers.chunk_by(|a, b| (&a.kind, &a.advice) == (&b.kind, &b.advice)).map(line).collect()
}

/// One or more tenants, or all.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct TenantsArg {
    #[arg(value_name = "TENANT", value_parser = tenant_name())]
    tenants: Vec<String>,
    /// Every tenant
    #[arg(long)]
    all: bool,
}

pub fn tenant_name() -> clap::builder::NonEmptyStringValueParser {
    clap::builder::NonEmptyStringValueParser::new()
}

impl TenantsArg {
    fn which(&self) -> Which {
        if self.all { Which::All } else { Which::Named(self.tenants.clone()) }
    }

    fn single(&self) -> Option<&str> {
        <&[String; 1]>::try_from(&self.tenants[..]).ok().map(|[tenant]| tenant.as_str())
    }

    fn describe(&self) -> String {
        if self.all { "EVERY tenant".into() } else { output::plain(&self.tenants.join(", ")) }
    }

    /// Asks for a yes. A mistyped name fails before the question.
    async fn confirm(&self, api: &Api, yes: bool, consequence: &str) -> Result<()> {
        for tenant in self.tenants.iter().filter(|_| !yes) {
            keys(api, tenant).await?;
        }
        output::confirm(yes, consequence)
    }
}

pub async fn keys(api: &Api, tenant: &str) -> Result<Vec<KeyInfo>> {
    api.get(&tenant_path(tenant, "/keys")).await
}

/// Such as "version 1" or "versions 1, 2".
fn versions(versions: &[KeyVersion]) -> String {
    format!("version{} {}", if versions.len() == 1 { "" } else { "s" }, output::list(versions))
}

/// Repeats a call through a restart of the key nodes.
async fn patiently<T>(call: impl AsyncFn() -> Result<T>) -> Result<T> {
    let give_up_at = Instant::now() + OUTAGE_PATIENCE;
    let mut told = false;
    loop {
        match call().await {
            Err(error) if error.is::<Unreachable>() && Instant::now() < give_up_at => {
                if !std::mem::replace(&mut told, true) {
                    eprintln!(
                        "{error}\nStill trying. The cluster carries on by itself when it is back."
                    );
                }
                sleep(Duration::from_secs(1)).await;
            }
            result => return result,
        }
    }
}
