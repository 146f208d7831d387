//! What the tasks of one round share.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context as _, Result};
use keyfall_s3_client::{Client, Credentials, Endpoint};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::cluster::{Cluster, KeyVersion, Node};
use crate::fault_log::{Fault, time_of_day};
use crate::history::now_us;
use crate::jobs::Destroyed;
use crate::nemesis::Kind;
use crate::record::Recorder;
use crate::report::{Finding, Problem, Report};
use crate::round::Round;

/// Those whose clients are recorded.
pub const LOADED_TENANTS: [&str; 2] = ["alpha", "beta"];
/// Has jobs, and no traffic but their canaries.
pub const QUIET_TENANT: &str = "quiet";
pub const SWEPT_TENANTS: [&str; 3] = [LOADED_TENANTS[0], LOADED_TENANTS[1], QUIET_TENANT];
pub const NEVER_SWEPT_TENANT: &str = "unswept";
/// Has jobs of its own beside the others', each with a scheduled destruction.
pub const SCHEDULED_TENANT: &str = "scheduled";
/// Has a job only when a fault needs one of its own.
pub const SIDE_TENANT: &str = "side";
pub const ALL_TENANTS: [&str; 6] = [
    LOADED_TENANTS[0],
    LOADED_TENANTS[1],
    QUIET_TENANT,
    NEVER_SWEPT_TENANT,
    SCHEDULED_TENANT,
    SIDE_TENANT,
];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Context<'a> {
    pub round: &'a Round,
    pub cluster: &'a Cluster,
    pub recorder: Arc<Recorder>,
    pub credentials: BTreeMap<&'static str, Credentials>,
    /// Every request that was sent with those.
    pub clients: Vec<crate::watch::access_log::Client>,
    /// Once cancelled, no further fault or job begins.
    pub winding_down: CancellationToken,
    pub report: Mutex<Report>,
    pub faults: Mutex<Vec<(Kind, Fault)>>,
    /// Each (tenant, key version) whose revocation has been ordered.
    pub revoked: Mutex<BTreeSet<(String, u32)>>,
    /// By the jobs that faults have run.
    pub destroyed: Mutex<Destroyed>,
    /// Disks that have been taken from their nodes, and those nodes' names.
    pub absent_disks: Mutex<BTreeMap<PathBuf, String>>,
    /// While set, nodes that are down stay down.
    pub is_restoring: AtomicBool,
    /// Held for each job. A fault that revokes every tenant's key would otherwise spoil that job's checks.
    pub turn_of_jobs: tokio::sync::Mutex<()>,
    pub timeline: File,
}

impl Context<'_> {
    /// A client of any storage node that may get writes, whose requests are not recorded.
    pub fn client(&self, tenant: &str) -> Client {
        self.client_of(tenant, &self.recorder.writable_endpoints())
    }

    pub fn client_of(&self, tenant: &str, endpoints: &[Endpoint]) -> Client {
        let endpoint = endpoints[rand::random_range(0..endpoints.len())].clone();
        Client::new(endpoint, self.credentials[tenant].clone()).with_timeout(REQUEST_TIMEOUT)
    }

    /// Counts what a check has covered, so that the report shows one that had nothing to check.
    pub fn tally(&self, what: &str, count: u64) {
        *self.report.lock().covered.entry(what.into()).or_default() += count;
    }

    /// Adds a line to the round's timeline.
    pub fn note(&self, line: impl AsRef<str>) {
        // The timeline only helps to explain a finding, so a failure to write it changes no verdict.
        let _ = (&self.timeline)
            .write_all(format!("{} {}\n", time_of_day(now_us()), line.as_ref()).as_bytes());
    }

    pub fn find(&self, problem: Problem, detail: impl AsRef<str>) {
        self.note(format!("FINDING {problem:?}: {}", detail.as_ref()));
        self.report.lock().add(Finding {
            problem,
            detail: format!("at {}, {}", time_of_day(now_us()), detail.as_ref()),
        });
    }

    /// Ends the round because something is stuck, and notes what an operator would see.
    pub async fn give_up(&self, detail: String) {
        self.find(Problem::Stuck, detail);
        self.winding_down.cancel();
        self.note_status().await;
    }

    pub async fn note_status(&self) {
        let statuses = ALL_TENANTS.map(|tenant| format!("status {tenant}"));
        for line in ["node list", "status"].into_iter().chain(statuses.iter().map(String::as_str)) {
            let seen = self.cluster.cli.json::<serde_json::Value>(line).await;
            self.note(format!(
                "{line}: {}",
                seen.map_or_else(|error| error.to_string(), |json| json.to_string())
            ));
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.report.lock().problems.contains_key(&Problem::Stuck)
    }

    /// Whether a fault of a kind that `matters` has been in force on the node or disk at any time since.
    pub fn was_hit(&self, node: &Node, since_us: u64, matters: impl Fn(Kind) -> bool) -> bool {
        let faults = self.faults.lock();
        faults.iter().any(|(kind, fault)| {
            fault.until_us >= since_us
                && fault.nodes.iter().any(|name| node.overlaps(name))
                && matters(*kind)
        })
    }

    pub fn had_wrong_clocks(&self) -> bool {
        self.faults.lock().iter().any(|(kind, _)| kind.falsifies_clock())
    }

    /// Runs a command that is safe to repeat, until it succeeds.
    pub async fn order(&self, line: &str) -> Result<()> {
        self.eventually("a command", async || self.cluster.cli.run(line).await).await.map(drop)
    }

    pub async fn keys(&self, tenant: &str) -> Result<Vec<KeyVersion>> {
        self.eventually("`key list`", async || self.cluster.cli.keys(tenant).await).await
    }

    pub async fn format(&self) -> Result<u64> {
        let ask = async || self.cluster.cli.json::<serde_json::Value>("status").await;
        self.eventually("`status`", ask).await?["format"]
            .as_u64()
            .context("`status` names no format")
    }

    /// Repeats an attempt until it succeeds, or the round's patience ends.
    pub async fn eventually<T>(
        &self,
        goal: &str,
        attempt: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        let patience = self.round.options.patience;
        let deadline = Instant::now() + patience;
        loop {
            match attempt().await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => {
                    return outcome.with_context(|| format!("waited {patience:?} for {goal}"));
                }
            }
        }
    }
}
