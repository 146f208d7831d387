//! A scheduled destruction comes, but not before its time, and a cancelled one does not.

use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result, ensure};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::KeyState;
use crate::context::{Context, SCHEDULED_TENANT as TENANT};
use crate::record::fresh_body;
use crate::report::Problem;

const BUCKET: &str = "scheduled";
const JOB_EVERY: Duration = Duration::from_millis(500);
/// Longer than this tenant's sweep and proof take, so that only the schedule holds the key back.
const DELAY: Duration = Duration::from_secs(4);
/// How long a cancelled destruction is given to happen after all.
const LINGER: Duration = Duration::from_secs(2);

struct Revoked<'a> {
    context: &'a Context<'a>,
    version: u32,
    due: SystemTime,
}

pub async fn prepare(context: &Context<'_>) -> Result<()> {
    Ok(context.client(TENANT).create_bucket(BUCKET).await?)
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    if context.round.options.reprotect_all {
        return Ok(());
    }
    while super::pause(JOB_EVERY, stop).await {
        let (key, body) = (format!("{:016x}", rand::random::<u64>()), fresh_body(2000));
        let put = async || Ok(context.client(TENANT).put(BUCKET, &key, body.clone()).await?);
        context.eventually("a write", put).await?;

        let revoked = Revoked::revoke_active(context).await?;
        if rand::random() { revoked.await_schedule().await } else { revoked.cancel().await }?;

        let get = async || Ok(context.client(TENANT).get(BUCKET, &key, None).await?);
        if context.eventually("a read", get).await?.body != body {
            context.find(Problem::WrongAnswer, format!("{TENANT}'s {key} has changed"));
        }
    }
    Ok(())
}

impl<'a> Revoked<'a> {
    async fn revoke_active(context: &'a Context<'a>) -> Result<Self> {
        let keys = context.keys(TENANT).await?;
        let active = keys.iter().find(|key| key.state == KeyState::Active);
        let version = active.context("no version is active")?.version;
        context.order(&format!("key revoke {TENANT} --version {version} --yes")).await?;
        Ok(Self { context, version, due: SystemTime::now() + DELAY })
    }

    async fn await_schedule(&self) -> Result<()> {
        let Self { context, version, due } = *self;
        context.order(&self.schedule()).await?;
        let is_destroyed = async || {
            ensure!(self.is_destroyed().await?, "{TENANT} {version} is still there");
            Ok(())
        };
        context.eventually("a scheduled destruction", is_destroyed).await?;
        if let Ok(early) = due.duration_since(SystemTime::now()) {
            context.find(
                Problem::DestroyedTooEarly,
                format!("{TENANT} {version} went {early:.1?} early"),
            );
        }
        context.tally("scheduled destructions", 1);
        Ok(())
    }

    async fn cancel(&self) -> Result<()> {
        let (context, cli) = (self.context, &self.context.cluster.cli);
        // An order that failed may still apply late, so neither is repeated.
        if cli.run(&self.schedule()).await.is_ok()
            && cli.run(&self.destroy("--cancel")).await.is_ok()
        {
            let has_proof = async || {
                let status: serde_json::Value = cli.json(&format!("status {TENANT}")).await?;
                ensure!(status["phase"] == "proven" || self.is_destroyed().await?, "{status}");
                Ok(())
            };
            context.eventually("a proof", has_proof).await?;
            sleep(self.due.duration_since(SystemTime::now()).unwrap_or_default() + LINGER).await;
            if self.is_destroyed().await? {
                let detail = format!("{TENANT} {} went, though that was cancelled", self.version);
                context.find(Problem::DestroyedTooEarly, detail);
            }
            context.tally("cancelled destructions", 1);
        }
        context.order(&self.destroy("--wait --yes")).await
    }

    fn schedule(&self) -> String {
        self.destroy(&format!("--at {} --yes", keyfall_types::Timestamp::from(self.due)))
    }

    fn destroy(&self, options: &str) -> String {
        format!("key destroy {TENANT} --version {} {options}", self.version)
    }

    async fn is_destroyed(&self) -> Result<bool> {
        let keys = self.context.keys(TENANT).await?;
        Ok(keys.iter().any(|key| key.version == self.version && key.state == KeyState::Destroyed))
    }
}
