//! Many rounds, several side by side. A round that needs root runs in namespaces of its own, so that
//! its packet filters, mounts and processes touch nothing else and end with it.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures::future::join_all;
use tokio::process::Command;
use tokio_util::sync::CancellationToken;

use crate::report::{Finding, Problem, Report};
use crate::round::{Kind, Options, Round};

const PORTS_PER_CLUSTER: u16 = 100;
/// Tells this program that it is one isolated round: "SEED NAMESPACES-OF-ITS-PARENT".
const ISOLATED_ROUND: &str = "KEYFALL_FAULTS_ROUND";

#[derive(Debug, clap::Args)]
pub struct Campaign {
    /// Where each round keeps its cluster, timeline and evidence
    #[arg(long)]
    dir: PathBuf,
    /// The binary under test [default: the `keyfall` beside this program]
    #[arg(long, value_name = "FILE")]
    keyfall: Option<PathBuf>,
    /// Clusters side by side. Each keeps about six cores busy
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=64))]
    clusters: u16,
    /// Rounds for each of them, each on a new cluster
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    rounds: u16,
    /// The first round's seed; the others count up from it [default: random]
    #[arg(long)]
    seed: Option<u32>,
    /// The first port. Each cluster may take 100
    #[arg(long, default_value_t = 13_000, value_parser = value_parser!(u16).range(1024..=26_000))]
    port: u16,
    #[command(flatten)]
    options: Options,
}

impl Campaign {
    pub async fn run(&self, interrupt: &CancellationToken) -> Result<Report> {
        let keyfall = self.keyfall()?;
        ensure!(keyfall.is_file(), "{} is missing; build it, or give --keyfall", keyfall.display());
        ensure!(
            !self.options.needs_root() || rustix::process::geteuid().is_root(),
            "partitions, full or sick disks and clock jumps need root; become root, or leave them out with --faults"
        );
        ensure!(
            !self.options.kinds().into_iter().any(Kind::falsifies_clock)
                || self.options.faketime.is_file(),
            "clock jumps need libfaketime; install it, give --faketime, or leave them out with --faults"
        );
        ensure!(
            !self.options.kinds().into_iter().any(Kind::needs_strace)
                || Command::new("strace").arg("--version").output().await.is_ok(),
            "sick disks need strace; install it, or leave them out with --families"
        );
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        let first_seed = u64::from(self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000)));
        let run_cluster = async |cluster: u16| {
            let mut total = Report::default();
            for number in (0..u64::from(self.rounds)).take_while(|_| !interrupt.is_cancelled()) {
                let seed = first_seed + number * u64::from(self.clusters) + u64::from(cluster);
                total.merge(self.run_round(seed, cluster, interrupt).await);
            }
            total
        };
        let mut total = Report::default();
        join_all((0..self.clusters).map(run_cluster))
            .await
            .into_iter()
            .for_each(|report| total.merge(report));
        Ok(total)
    }

    /// If this process was started to be an isolated round, runs it.
    pub async fn run_if_isolated_round(
        &self,
        interrupt: &CancellationToken,
    ) -> Option<Result<Report>> {
        let order = std::env::var(ISOLATED_ROUND).ok()?;
        let run = async {
            let (seed, outer) = order.split_once(' ').context("malformed order")?;
            ensure!(
                namespaces()?.iter().all(|own| !outer.contains(own)),
                "the round has no namespaces of its own"
            );
            self.round(seed.parse()?, 0, true)?.run(interrupt).await
        };
        Some(run.await)
    }

    async fn run_round(&self, seed: u64, cluster: u16, interrupt: &CancellationToken) -> Report {
        let outcome = async {
            match self.options.needs_root() {
                true => isolate(seed).await,
                false => self.round(seed, cluster, false)?.run(interrupt).await,
            }
        };
        let mut report = outcome.await.unwrap_or_else(|error| {
            let mut report = Report::default();
            report.add(Finding { problem: Problem::Undecided, detail: format!("{error:#}") });
            report
        });
        report
            .findings
            .iter_mut()
            .for_each(|finding| finding.detail.insert_str(0, &format!("seed {seed}: ")));
        eprintln!("seed {seed}: {}", report.headline());
        // The campaign's own report has the findings too, so this copy may fail.
        let _ = fs::write(self.dir.join(format!("seed-{seed}.txt")), report.to_string());
        report
    }

    fn round(&self, seed: u64, cluster: u16, isolated: bool) -> Result<Round> {
        let dir = std::path::absolute(&self.dir)?.join(format!("seed-{seed}"));
        let port = self.port + cluster * PORTS_PER_CLUSTER;
        Ok(Round {
            options: self.options.clone(),
            keyfall: self.keyfall()?,
            dir,
            seed,
            port,
            isolated,
        })
    }

    fn keyfall(&self) -> Result<PathBuf> {
        Ok(match &self.keyfall {
            Some(path) => std::path::absolute(path)?,
            None => std::env::current_exe()?.with_file_name("keyfall"),
        })
    }
}

/// Runs this program again, with the same arguments, as one round. The shell is process 1 there, and
/// reaps the nodes.
async fn isolate(seed: u64) -> Result<Report> {
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    command.args([
        "sh",
        "-c",
        r#"trap : INT; mount -n -t tmpfs tmpfs /dev/shm && "$@"; exit $?"#,
        "sh",
    ]);
    command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    command.env(ISOLATED_ROUND, format!("{seed} {}", namespaces()?.join(" ")));
    let output = command
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await
        .context("cannot run `unshare`")?;
    serde_json::from_slice(&output.stdout)
        .map_err(|_| anyhow::anyhow!("{}", String::from_utf8_lossy(&output.stderr).trim()))
}

fn namespaces() -> Result<Vec<String>> {
    ["net", "mnt"]
        .iter()
        .map(|kind| Ok(fs::read_link(format!("/proc/self/ns/{kind}"))?.display().to_string()))
        .collect()
}
