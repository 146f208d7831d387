//! One job, by the main command or step by step.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use tokio::time::{Instant, sleep};

use super::audit::Trace;
use super::canaries::Canaries;
use super::certificate::Certificate;
use super::evidence::Destroyed;
use super::search::{self, Sample};
use super::{exposure, key_files};
use crate::cluster::{EXIT_NOT_SAFE_YET, Holding, KeyState, Node, Role, execute};
use crate::context::{ALL_TENANTS, Context, QUIET_TENANT, SIDE_TENANT};
use crate::history::now_us;
use crate::nemesis::Kind;
use crate::report::Problem;

/// The default lease, and a second.
const MAX_REVOKE_TIME: Duration = Duration::from_secs(6);

pub struct Job<'a> {
    context: &'a Context<'a>,
    tenant: &'static str,
    since_us: u64,
    /// All that was stored by then is under `versions`.
    covered_us: u64,
    /// By then the last revocation had returned.
    fenced_us: Option<u64>,
    /// Those that the cluster had then.
    disks: Vec<Node>,
    versions: Vec<u32>,
    fingerprints: Vec<String>,
    samples: Vec<Sample>,
    canaries: Option<Canaries>,
    /// While the versions were revoked and the sweep was paused.
    chunks_read: u64,
}

/// A job of the side tenant, whose steps a fault takes when it sees fit.
pub struct SideJob<'a>(Job<'a>);

impl<'a> SideJob<'a> {
    pub async fn prepare(context: &'a Context<'a>, rng: &mut SmallRng) -> Result<Self> {
        Job::prepare(context, SIDE_TENANT, rng).await.map(Self)
    }

    pub async fn revoke_while_paused(&self) -> Result<()> {
        self.0.context.order(&format!("sweep pause {SIDE_TENANT}")).await?;
        self.0.revoke().await
    }

    pub async fn read(&mut self) -> Result<()> {
        if let Some(canaries) = &self.0.canaries {
            self.0.chunks_read = canaries.read(self.0.context).await?;
        }
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Destroyed> {
        let context = self.0.context;
        // The fault beside this job may stop every backup.
        let waives = context.round.options.backups && context.format().await? >= 7;
        let option = if waives { "--without-backup" } else { "" };
        context.order(&format!("sweep resume {SIDE_TENANT} {option}")).await?;
        self.0.destroy().await?;
        if let Some(canaries) = self.0.canaries.take() {
            canaries.read(context).await?;
        }
        Job::check(context, vec![self.0]).await
    }
}

impl<'a> Job<'a> {
    pub async fn run(
        context: &'a Context<'a>,
        tenant: &'static str,
        rng: &mut SmallRng,
    ) -> Result<Destroyed> {
        let mut job = Self::prepare(context, tenant, rng).await?;
        let (started, in_steps) = (Instant::now(), job.canaries.is_some() || rng.random_bool(0.5));
        context.note(format!(
            "begin job for {tenant} {:?}{}",
            job.versions,
            if in_steps { ", in steps" } else { "" }
        ));
        match in_steps {
            true => job.in_steps(rng).await?,
            false if rng.random_bool(0.3) => job.unattended().await?,
            false => Self::reprotect(context, tenant, std::slice::from_ref(&job)).await?,
        }
        let elapsed = started.elapsed();
        if let Some(canaries) = &job.canaries {
            canaries.confirm_exposed(context).await?;
        }
        Self::check_and_count(context, vec![job], elapsed).await
    }

    /// One command for every tenant, which counts as one job. If there is a `theft`, its report must
    /// revoke the keys, and the command only follows the jobs.
    pub async fn run_for_all(
        context: &'a Context<'a>,
        theft: Option<impl Future<Output = Result<()>>>,
        rng: &mut SmallRng,
    ) -> Result<Destroyed> {
        let mut jobs = Vec::new();
        for tenant in ALL_TENANTS {
            jobs.push(Self::prepare(context, tenant, rng).await?);
        }
        let started = Instant::now();
        context.note("begin job for all tenants");
        if let Some(report) = theft {
            report.await?;
            for job in &jobs {
                if job.any_version_is_before(KeyState::Revoked).await? {
                    let detail = format!("`incident open` left a key of {} in use", job.tenant);
                    context.find(Problem::FalseSuccess, detail);
                }
            }
        }
        Self::reprotect(context, "--all", &jobs).await?;
        context.tally("jobs for all tenants", 1);
        Self::check_and_count(context, jobs, started.elapsed()).await
    }

    /// Notes the versions that are to go, and samples their ciphertext.
    async fn prepare(
        context: &'a Context<'a>,
        tenant: &'static str,
        rng: &mut SmallRng,
    ) -> Result<Self> {
        let (since_us, disks) = (now_us(), context.cluster.disks());
        let canaries = match tenant {
            QUIET_TENANT | SIDE_TENANT => Some(Canaries::write(context, tenant).await?),
            _ => None,
        };
        let mut job = Self {
            context,
            tenant,
            since_us,
            covered_us: now_us(),
            fenced_us: None,
            disks,
            versions: Vec::new(),
            fingerprints: Vec::new(),
            samples: Vec::new(),
            canaries,
            chunks_read: 0,
        };
        if rng.random_bool(0.2) {
            context.order(&format!("key rotate {tenant}")).await?;
            sleep(Duration::from_millis(500)).await;
        }
        job.cover_every_version().await?;
        for node in &job.disks {
            let count = key_files::find([node], &job.fingerprints).len() as u64;
            context.tally("key files", count);
            if node.role == Role::Learner {
                context.tally("key files of learners", count);
            }
        }
        for node in context.cluster.storage_disks() {
            let (cli, scratch) = (&context.cluster.cli, context.round.scratch_dir());
            let samples =
                search::take_samples(cli, &node.data_dir, &scratch, |holding| job.covers(holding))
                    .await?;
            job.samples.extend(samples);
        }
        Ok(job)
    }

    async fn check_and_count(
        context: &Context<'_>,
        jobs: Vec<Self>,
        elapsed: Duration,
    ) -> Result<Destroyed> {
        let destroyed = Self::check(context, jobs).await?;
        let mut report = context.report.lock();
        report.jobs += 1;
        report.longest_job_ms = report.longest_job_ms.max(elapsed.as_millis() as u64);
        Ok(destroyed)
    }

    /// Looks at the disks and the certificates, once the versions are destroyed.
    async fn check(context: &Context<'_>, jobs: Vec<Self>) -> Result<Destroyed> {
        let mut destroyed = Destroyed::default();
        for Self { tenant, versions, fingerprints, samples, .. } in &jobs {
            context.note(format!("destroyed {tenant} {versions:?}"));
            destroyed.extend(Destroyed::new(
                tenant,
                versions,
                fingerprints.clone(),
                samples.clone(),
            ));
        }
        destroyed.check_disks(context).await?;
        context.note(format!("searched the disks for {} samples", destroyed.samples()));
        context.tally("ciphertext samples", destroyed.samples() as u64);
        for job in jobs {
            job.check_certificate(&mut destroyed).await;
        }
        Ok(destroyed)
    }

    async fn check_certificate(self, destroyed: &mut Destroyed) {
        let fence_us = self.covered_us..=self.fenced_us.unwrap_or_else(now_us);
        let Self { context, tenant, since_us, disks, versions, fingerprints, chunks_read, .. } =
            self;
        let mut rewrites = Vec::new();
        match Certificate::fetch(context, tenant, &versions).await {
            Ok(certificate) => {
                certificate.check(context, &disks, &fingerprints, since_us).await;
                destroyed.expect_list(exposure::List {
                    tenant,
                    serial: certificate.serial,
                    fence_us,
                });
                rewrites = certificate.rewrites(context, &fingerprints);
            }
            Err(error) => context.find(Problem::BadEvidence, format!("{error:#}")),
        }
        destroyed.expect_in_audit(Trace {
            tenant: tenant.to_owned(),
            versions,
            rewrites,
            chunks_read,
        });
    }

    /// `whom` names the tenants of `jobs` on the command line.
    async fn reprotect(context: &Context<'_>, whom: &str, jobs: &[Self]) -> Result<()> {
        let attempt = async || {
            let mut flag = "--attach";
            for job in jobs {
                if job.any_version_is_before(KeyState::Revoked).await? {
                    flag = "--again";
                }
            }
            let line = format!("reprotect {whom} --yes {flag}");
            execute(&mut context.cluster.cli.command(&line)).await?.success()
        };
        context.eventually("`reprotect`", attempt).await?;
        for job in jobs {
            job.confirm_destroyed().await?;
        }
        Ok(())
    }

    /// The job belongs to the cluster, and needs no further command.
    async fn unattended(&self) -> Result<()> {
        // Not repeated once it has acted, which would start a second job.
        let order = async || {
            if self.any_version_is_before(KeyState::Revoked).await? {
                self.context
                    .cluster
                    .cli
                    .run(&format!("reprotect {} --again --no-wait --yes", self.tenant))
                    .await?;
            }
            Ok(())
        };
        self.context.eventually("`reprotect`", order).await?;
        self.context
            .eventually("a job that nobody follows", async || self.confirm_destroyed().await)
            .await
    }

    async fn in_steps(&mut self, rng: &mut SmallRng) -> Result<()> {
        let tenant = self.tenant;
        self.context.order(&format!("sweep pause {tenant}")).await?;
        self.revoke().await?;
        let since_us = *self.fenced_us.insert(now_us());
        let before = self.copies_by_disk().await;
        self.check_refusal(&before).await?;
        if let Some(canaries) = &self.canaries {
            self.chunks_read = canaries.read(self.context).await?;
        }
        sleep(Duration::from_millis(rng.random_range(300..2000))).await;
        let halts_process = |kind: Kind| !kind.is_network() && !kind.spares_process();
        for ((node, before), (_, after)) in before.iter().zip(self.copies_by_disk().await) {
            // A frozen node may still finish a write that it began earlier, and other faults change its files.
            if after.zip(*before).is_some_and(|(after, before)| after > before)
                && !self.context.was_hit(node, since_us, |kind| !kind.is_network())
                && !self.context.was_hit(&node.whole(), since_us, halts_process)
            {
                let detail = format!(
                    "{} went from {before:?} to {after:?} copies under {tenant} {:?}",
                    node.full_name(),
                    self.versions
                );
                self.context.find(Problem::WrittenAfterRevoke, detail);
            }
        }
        self.context.order(&format!("sweep resume {tenant}")).await?;
        if rng.random_bool(0.3) {
            // A second leak, while the first is being swept.
            self.cover_every_version().await?;
            self.revoke().await?;
            self.fenced_us = Some(now_us());
        }
        self.destroy().await
    }

    async fn destroy(&self) -> Result<()> {
        let line = format!("key destroy {} {} --wait --yes", self.tenant, self.version_options());
        self.context.order(&line).await?;
        self.confirm_destroyed().await
    }

    async fn revoke(&self) -> Result<()> {
        let started = Instant::now();
        self.context
            .order(&format!("key revoke {} {} --yes", self.tenant, self.version_options()))
            .await?;
        let (elapsed, context) = (started.elapsed(), self.context);
        context.note(format!("revoked {} {:?} in {elapsed:.2?}", self.tenant, self.versions));
        if context.round.options.single && elapsed > MAX_REVOKE_TIME {
            context.find(Problem::Slow, format!("revoking {} took {elapsed:.2?}", self.tenant));
        }
        let mut report = context.report.lock();
        report.longest_revoke_ms = report.longest_revoke_ms.max(elapsed.as_millis() as u64);
        Ok(())
    }

    /// With the sweep paused and copies left, `destroy` must refuse.
    async fn check_refusal(&self, copies: &[(Node, Option<u64>)]) -> Result<()> {
        if copies.iter().filter(|(_, copies)| *copies > Some(0)).count() < 3 {
            return Ok(());
        }
        let line = format!("key destroy {} {} --yes", self.tenant, self.version_options());
        let code = execute(&mut self.context.cluster.cli.command(&line)).await?.code;
        // It may also just fail, while control has no leader.
        if !matches!(code, Some(EXIT_NOT_SAFE_YET | 1)) {
            self.context.find(
                Problem::DestroyedTooEarly,
                format!("`{line}` exited with {code:?} while the sweep was paused"),
            );
        }
        Ok(())
    }

    async fn copies_by_disk(&self) -> Vec<(Node, Option<u64>)> {
        let count = async |node: Node| {
            let holdings = self.context.cluster.holdings(&node).await.ok();
            (
                node,
                holdings.map(|holdings| {
                    holdings
                        .iter()
                        .filter(|holding| self.covers(holding))
                        .map(|holding| holding.copies)
                        .sum()
                }),
            )
        };
        futures::future::join_all(self.context.cluster.storage_disks().into_iter().map(count)).await
    }

    async fn cover_every_version(&mut self) -> Result<()> {
        let keys = self.context.keys(self.tenant).await?.into_iter();
        (self.versions, self.fingerprints) = keys
            .filter(|key| key.state != KeyState::Destroyed)
            .map(|key| (key.version, key.fingerprint))
            .unzip();
        self.context
            .revoked
            .lock()
            .extend(self.versions.iter().map(|version| (self.tenant.to_owned(), *version)));
        Ok(())
    }

    async fn confirm_destroyed(&self) -> Result<()> {
        let is_left = self.any_version_is_before(KeyState::Destroyed).await?;
        ensure!(
            !is_left,
            "the command succeeded, but the keys are {:?}",
            self.context.keys(self.tenant).await?
        );
        Ok(())
    }

    async fn any_version_is_before(&self, state: KeyState) -> Result<bool> {
        Ok(self
            .context
            .keys(self.tenant)
            .await?
            .iter()
            .any(|key| self.versions.contains(&key.version) && key.state < state))
    }

    fn covers(&self, holding: &Holding) -> bool {
        holding.tenant == self.tenant && self.versions.contains(&holding.key_version)
    }

    fn version_options(&self) -> String {
        self.versions.iter().map(|version| format!("--version {version} ")).collect()
    }
}
