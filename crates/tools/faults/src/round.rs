//! One cluster's life: load, jobs and faults; then healing, read-back and the verdict.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::{ValueEnum, value_parser};
use keyfall_bench::Tenant;
use keyfall_s3_client::{Credentials, Transcript};
use keyfall_types::duration::parse as parse_duration;
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::nemesis::upgrade::is_one_step;
pub use crate::nemesis::{Family, Kind, Overlap};

use crate::check::Check;
use crate::cluster::{Cli, Cluster, disk};
use crate::context::{ALL_TENANTS, Context, LOADED_TENANTS};
use crate::fault_log::Fault;
use crate::record::{Load, Recorder};
use crate::report::{Finding, Problem, Report};
use crate::{backups, jobs, nemesis, watch};

/// So that splits, scrubs, the collection of garbage and evictions for silence all happen within a round.
const QUICK_SETTINGS: &str = "--set delete_grace=30s --set compare_every=5s --set scrub_every=40s --set range_split_bytes=1000000 --set evict_after=20s";

/// In a round with a code.
const LEAST_LARGE_PERCENT: u32 = 2;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How long each round starts new faults and jobs
    #[arg(long, default_value = "3m", value_parser = parse_duration)]
    pub duration: Duration,
    /// The faults to draw from, separated by commas [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    pub faults: Vec<Kind>,
    /// Draw from all faults of these families, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "faults")]
    pub families: Vec<Family>,
    /// How many faults may be in force at once
    #[arg(long, value_enum, default_value_t = Overlap::Roles)]
    pub overlap: Overlap,
    /// One fault at a time (by default kill and freeze), and clients of other nodes must not suffer
    #[arg(long, conflicts_with = "overlap")]
    pub single: bool,
    /// Storage nodes at the start
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u16).range(5..=100))]
    pub nodes: u16,
    /// Disks of each storage node. With several, faults also befall single disks, and a round lasts until one has
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=12))]
    pub disks: u8,
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(3..=5))]
    pub key_nodes: u16,
    /// Key nodes without a vote
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u16).range(0..=8))]
    pub key_learners: u16,
    /// Deal the nodes out to this many zones, of three storage nodes or more [default: a zone for each node]
    #[arg(long, value_parser = value_parser!(u16).range(3..))]
    pub zones: Option<u16>,
    /// Store large chunks as shards, and make at least 2 writes in 100 large. Needs 8 nodes
    #[arg(long, value_parser = ["3+3", "4+2"])]
    pub code: Option<String>,
    /// Every second job is `reprotect --all`. That leaves no tenant for the checks of schedules and garbage
    #[arg(long)]
    pub reprotect_all: bool,
    /// Also write, copy and slowly read objects of 16 to 96 MiB
    #[arg(long)]
    pub large_objects: bool,
    /// Keep a backup up to date through the faults, and at the end restore every voter: from a stale one, and then from it
    #[arg(long)]
    pub backups: bool,
    /// The last release's binary, which an operator then starts by mistake now and then
    #[arg(long, value_name = "FILE", value_parser = |path: &str| std::path::absolute(path))]
    pub released: Option<PathBuf>,
    /// Found the cluster with the released binary, and upgrade it before the faults begin
    #[arg(long, requires = "released", conflicts_with = "reprotect_all")]
    pub upgrade: bool,
    /// A job's step or a node's recovery that takes longer counts as stuck
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    pub patience: Duration,
    /// Keep the data directories of a round that fails
    #[arg(long)]
    pub keep_disks: bool,
    /// The library that falsifies a node's clock
    #[arg(
        long,
        value_name = "FILE",
        default_value = "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"
    )]
    pub faketime: PathBuf,
    #[command(flatten)]
    pub load: Load,
}

impl Options {
    pub fn kinds(&self) -> Vec<Kind> {
        let is_wanted = |kind: &Kind| match kind {
            _ if !self.families.is_empty() && !self.families.contains(&kind.family()) => false,
            Kind::ZoneDown => self.zones.is_some(),
            Kind::PulledDisk => self.disks > 1,
            Kind::WrongBinary => self.released.is_some(),
            // It revokes the keys of the tenants that the checks of schedules and garbage need.
            Kind::StolenKeyNode => self.reprotect_all,
            // These need a tenant that no other job touches.
            Kind::Commands | Kind::FullDisks => !self.reprotect_all,
            _ => true,
        };
        match self.faults.as_slice() {
            [] if self.single && self.families.is_empty() => vec![Kind::Kill, Kind::Freeze],
            [] => Kind::value_variants().iter().copied().filter(is_wanted).collect(),
            kinds => kinds.to_vec(),
        }
    }

    fn upgrades_from(&self) -> Option<&Path> {
        self.released.as_deref().filter(|_| self.upgrade)
    }

    pub fn needs_root(&self) -> bool {
        self.kinds().iter().any(|kind| kind.needs_root())
    }
}

pub struct Round {
    pub options: Options,
    /// The binary under test.
    pub keyfall: PathBuf,
    /// Must not exist yet. Gets the cluster, the timeline, the history and any evidence.
    pub dir: PathBuf,
    /// Decides the faults and the kinds of request. Their timing is the machine's.
    pub seed: u64,
    pub port: u16,
    /// Whether this process has its own network and mount namespaces.
    pub isolated: bool,
}

impl Round {
    /// Leaves no process running. Cancelling `interrupt` ends the round early, but still checks it.
    pub async fn run(&self, interrupt: &CancellationToken) -> Result<Report> {
        ensure!(
            self.isolated || !self.options.needs_root(),
            "these faults need namespaces; use `keyfall-faults run`"
        );
        ensure!(
            self.options.zones.is_none_or(|zones| self.options.nodes / zones >= 3),
            "a drain needs three storage nodes in each zone; raise --nodes"
        );
        ensure!(
            self.options.code.is_none() || self.options.nodes >= 8,
            "six nodes must outlast the loss of two; raise --nodes to 8"
        );
        ensure!(
            self.options.disks > 1 || !self.options.faults.contains(&Kind::PulledDisk),
            "pulled-disk needs nodes with several disks; raise --disks"
        );
        ensure!(
            self.options.reprotect_all || !self.options.faults.contains(&Kind::StolenKeyNode),
            "stolen-key-node revokes every tenant's key; give --reprotect-all"
        );
        fs::create_dir(&self.dir).with_context(|| {
            format!("cannot create {}; choose another --dir", self.dir.display())
        })?;
        fs::create_dir(self.scratch_dir())?;
        let founder = self.options.upgrades_from().unwrap_or(&self.keyfall);
        let cluster = Cluster::new(Cli::new(founder, self.dir.join("cluster")), self.isolated);
        let outcome = self.exercise(&cluster, interrupt).await;
        let stopped = cluster.kill_all().await;
        let (mut report, faults) = outcome?;
        stopped?;

        find_panics(&cluster, &mut report)?;
        Fault::save_all(&faults, &self.dir.join("faults.jsonl"))?;
        let (histories, evidence_dir) = (&[self.history_path()], &self.dir.join("evidence"));
        Check { histories, faults: &faults, clock_error: Duration::ZERO, evidence_dir }
            .run(&mut report)?;
        if self.options.single {
            report.demand_flawless_service();
        } else {
            report.demand_no_errors(|faults| is_one_sickness(faults) || is_one_step(faults));
        }
        self.tidy(&cluster, &report).await?;
        Ok(report)
    }

    pub(crate) fn scratch_dir(&self) -> PathBuf {
        self.dir.join("scratch")
    }

    pub(crate) fn history_path(&self) -> PathBuf {
        self.dir.join("history.bin")
    }

    async fn exercise(
        &self,
        cluster: &Cluster,
        interrupt: &CancellationToken,
    ) -> Result<(Report, Vec<Fault>)> {
        let Options { nodes, disks, key_nodes, key_learners, zones, .. } = self.options;
        let zones = zones.map(|zones| format!(" --zones {zones}")).unwrap_or_default();
        cluster
            .up(&format!(
                "--nodes {nodes} --key-nodes {key_nodes} --key-learners {key_learners} --port {} {QUICK_SETTINGS}{zones} --disks {disks}",
                self.port
            ))
            .await?;
        cluster.cli.run("dev up").await?;
        let (mut clients, mut credentials) = (Vec::new(), BTreeMap::new());
        for name in ALL_TENANTS {
            let tenant: Tenant = cluster.cli.json(&format!("tenant create {name}")).await?;
            let (keys, sent) =
                (Credentials::new(&tenant.access_key, &tenant.secret_key), Transcript::default());
            credentials.insert(name, keys.with_transcript(sent.clone()));
            clients.push(watch::access_log::Client {
                tenant: name,
                access_key: tenant.access_key,
                sent,
            });
        }
        let tenants = LOADED_TENANTS.map(|name| credentials[name].clone());
        let urls: Vec<String> =
            cluster.nodes().into_iter().filter_map(|node| node.s3_url).collect();
        let context = Context {
            round: self,
            cluster,
            recorder: Recorder::new(&urls, None, &tenants, "faults", &self.history_path()).await?,
            credentials,
            clients,
            winding_down: interrupt.child_token(),
            report: Mutex::default(),
            faults: Mutex::default(),
            revoked: Mutex::default(),
            destroyed: Mutex::default(),
            absent_disks: Mutex::default(),
            is_restoring: false.into(),
            turn_of_jobs: tokio::sync::Mutex::default(),
            timeline: File::create(self.dir.join("timeline.txt"))?,
        };
        tokio::select! {
            outcome = self.torment_and_verify(&context) => outcome?,
            () = nemesis::supervise(&context) => {}
        }
        context.recorder.finish()?;
        Ok((
            context.report.into_inner(),
            context.faults.into_inner().into_iter().map(|(_, fault)| fault).collect(),
        ))
    }

    async fn torment_and_verify(&self, context: &Context<'_>) -> Result<()> {
        let (options, stop_load) = (&self.options, CancellationToken::new());
        let overlap = if options.single { Overlap::None } else { options.overlap };
        let mut load = options.load.clone();
        if options.code.is_some() {
            load.large_percent = load.large_percent.max(LEAST_LARGE_PERCENT);
        }
        if !options.upgrade {
            set_code(context).await?;
        }
        watch::prepare(context).await?;
        backups::prepare(context).await?;
        let ranges_at_first = context.cluster.range_count().await?;
        let wind_down = async {
            let _ = timeout(options.duration, context.winding_down.cancelled()).await;
            let awaited = nemesis::await_fault_of_one_disk(context);
            context.winding_down.run_until_cancelled(awaited).await;
            context.winding_down.cancel();
        };
        let faults = async {
            if let Some(released) = options.upgrades_from() {
                match nemesis::upgrade::run(context, released).await {
                    Ok(destroyed) => context.destroyed.lock().extend(destroyed),
                    Err(error) => context.give_up(format!("the upgrade: {error:#}")).await,
                }
                if let Err(error) = set_code(context).await {
                    context.give_up(format!("{error:#}")).await;
                }
            }
            let kinds = options.kinds();
            tokio::join!(nemesis::run(context, overlap, &kinds), wind_down);
        };
        let torment = async {
            let (mut destroyed, ()) = tokio::join!(jobs::run(context), faults);
            destroyed.extend(std::mem::take(&mut context.destroyed.lock()));
            if !context.is_stuck() {
                destroyed.extend(jobs::run_last(context).await);
            }
            stop_load.cancel();
            destroyed
        };
        // A watch ends its own job, whose sweep waits for a backup.
        let stop_backups = CancellationToken::new();
        let watches = async {
            let overwritten = watch::run(context, &stop_load).await;
            stop_load.cancelled().await;
            stop_backups.cancel();
            overwritten
        };
        let (mut destroyed, overwritten, (), ()) = tokio::join!(
            torment,
            watches,
            backups::keep_up_to_date(context, &stop_backups),
            context.recorder.send_load(&load, self.seed, &stop_load)
        );

        read_back(context).await;
        if !context.is_stuck() {
            destroyed.check_disks(context).await?;
            destroyed.check_key_files(context).await;
            destroyed.check_audit(context).await;
            destroyed.check_exposure_lists(context).await?;
            watch::access_log::check(context).await;
            overwritten.check_disks(context).await;
            watch::copies::count(context).await;
            watch::sealed::check(context).await;
            let ranges =
                context.eventually("`status`", async || context.cluster.range_count().await);
            context.tally("splits", ranges.await?.saturating_sub(ranges_at_first));
            if options.backups && backups::lose_every_voter(context).await {
                let stop = CancellationToken::new();
                let last_jobs = async {
                    destroyed.extend(jobs::run_last(context).await);
                    stop.cancel();
                };
                tokio::join!(last_jobs, backups::keep_up_to_date(context, &stop));
                read_back(context).await;
                destroyed.check_key_files(context).await;
                destroyed.check_restored_audit(context).await;
            }
        }
        context.note("done");
        Ok(())
    }

    /// A round that passed keeps only its timeline and logs.
    async fn tidy(&self, cluster: &Cluster, report: &Report) -> Result<()> {
        fs::remove_dir_all(self.scratch_dir())?;
        for node in cluster.disks() {
            if self.options.keep_disks && !report.passed() {
                disk::copy(&node.data_dir, &self.dir.join("disks").join(node.full_name())).await?;
            }
            disk::empty(&node.data_dir)?;
        }
        if report.passed() {
            fs::remove_file(self.history_path())?;
        }
        Ok(())
    }
}

/// Fails unless the cluster then uses the round's code, if it has one.
async fn set_code(context: &Context<'_>) -> Result<()> {
    let Some(code) = &context.round.options.code else { return Ok(()) };
    let cli = &context.cluster.cli;
    cli.run(&format!("settings set code={code}")).await?;
    let status: serde_json::Value = cli.json("status").await?;
    ensure!(status["coding"]["in_use"] == **code, "{code} needs more zones; raise --zones");
    Ok(())
}

/// `faults` is as the report has it, such as `syncs-fail storage` or `kill key + freeze storage`.
fn is_one_sickness(faults: &str) -> bool {
    let kind = faults.split(' ').next().and_then(|name| Kind::from_str(name, false).ok());
    !faults.contains('+') && kind.is_some_and(|kind| kind.family() == Family::Sickness)
}

pub(crate) async fn read_back(context: &Context<'_>) {
    context.note("reading everything back");
    for key in context.recorder.read_back().await {
        context.find(Problem::Unreadable, format!("{key} gives only errors"));
    }
}

fn find_panics(cluster: &Cluster, report: &mut Report) -> Result<()> {
    for node in cluster.nodes_ever() {
        let log = String::from_utf8_lossy(&fs::read(&node.log)?).into_owned();
        if let Some(start) = log.find("panicked at") {
            let message: Vec<&str> = log[start..].lines().take(2).collect();
            report.add(Finding {
                problem: Problem::Panic,
                detail: format!("{} {}", node.name, message.join(" ")),
            });
        }
    }
    Ok(())
}
