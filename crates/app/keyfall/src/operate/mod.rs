//! Commands that go through the admin API.

mod abandon;
pub mod access_log;
pub mod audit;
mod audit_archive;
pub mod backup;
pub mod bench;
pub mod blockers;
pub mod certificate;
mod dry_run;
pub mod evidence;
pub mod exposure;
mod find_key;
pub mod import;
pub mod incident;
pub mod key;
mod keys_at_risk;
mod latency;
pub mod node;
mod progress;
mod prune;
mod rekey;
pub mod reprotect;
pub mod root_key;
mod rules;
pub mod settings;
pub mod status;
mod successors;
pub mod sweep;
pub mod tenant;
mod tenants_arg;
mod usage;
pub mod webhook;
mod write_off;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use keyfall_proto::operator::KeyInfo;
use keyfall_types::KeyVersion;
pub use tenants_arg::{TenantsArg, tenant_name};
use tokio::time::{Instant, sleep};

use crate::client::{Api, Unreachable, tenant_path};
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

    /// `None` unless the admin config is in it.
    pub fn cluster_folder(&self) -> Option<PathBuf> {
        let config = std::path::absolute(self.config.as_ref()?).ok()?;
        // Whoever opens a folder that cannot be read reports that.
        config
            .parent()
            .filter(|it| crate::setup::ClusterDir::exists(it).unwrap_or(true))
            .map(PathBuf::from)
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

/// The end of a credential that `--expires` gives this long.
pub fn date_after(life: std::time::Duration) -> Result<keyfall_types::Timestamp> {
    const LONGEST: std::time::Duration = std::time::Duration::from_hours(100 * 366 * 24);
    if life.is_zero() || life > LONGEST {
        return Err(crate::exit::usage(
            "give --expires more than 0 and at most 100 years, or leave it out",
        ));
    }
    Ok(keyfall_types::Timestamp::now().plus(life))
}

fn parse_past_time(text: &str) -> Result<keyfall_types::Timestamp, &'static str> {
    use keyfall_types::{Timestamp, duration};
    let ago = |time| Timestamp(0).plus(Timestamp::now().since(Timestamp(0).plus(time)));
    let date = || format!("{text}T00:00Z").parse().ok();
    let time = text.parse().ok().or_else(|| duration::parse(text).ok().map(ago)).or_else(date);
    time.ok_or(
        "give an RFC 3339 time such as 2030-01-31T09:00Z, a date in UTC, or how long ago, such as 12h",
    )
}
