//! Lets `keyfall bench` run a job in the middle of its load.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use keyfall_admin::bodies::Which;
use keyfall_bench::JobProgress;
use keyfall_proto::operator::{ClusterStatus, Phase};
use keyfall_proto::settings::{Settings, SettingsChange};

use super::{Session, reprotect, status};
use crate::client::Api;
use crate::output;

struct Jobs<'a> {
    session: &'a Session,
    /// Opened on need, since load alone needs no admin config.
    api: OnceLock<Api>,
}

impl Jobs<'_> {
    fn api(&self) -> Result<&Api> {
        match self.api.get() {
            Some(api) => Ok(api),
            None => self.session.api().map(|api| self.api.get_or_init(|| api)),
        }
    }
}

#[async_trait::async_trait]
impl keyfall_bench::Jobs for Jobs<'_> {
    async fn start(&self, tenant: &str) -> Result<()> {
        reprotect::start(self.api()?, Which::Named(vec![tenant.into()]), true).await.map(drop)
    }

    async fn progress(&self, tenant: &str) -> Result<JobProgress> {
        let status = status::of(self.api()?, tenant).await?;
        Ok(JobProgress {
            phase: output::word(&status.phase),
            destroyed: status.phase == Phase::Done,
            bytes_rewritten: status.bytes_done,
            copies_rewritten: status.copies_done,
            key_calls: Some(status.key_calls),
            node_bytes_per_s: status.nodes.iter().map(|node| node.bytes_per_s as f64).collect(),
        })
    }

    async fn age(&self, range_scale: f64, delete_grace: Duration) -> Result<()> {
        let split_bytes = Settings::default().range_split_bytes as f64 * range_scale;
        let change = SettingsChange {
            range_split_bytes: Some(split_bytes as u64),
            delete_grace: Some(delete_grace),
            ..SettingsChange::default()
        };
        self.api()?.post::<Settings>("/settings", &change).await.map(drop)
    }

    async fn ranges(&self) -> Result<u32> {
        Ok(self.api()?.get::<ClusterStatus>("/status").await?.ranges)
    }
}

pub async fn run(args: keyfall_bench::Args, session: &Session) -> Result<()> {
    keyfall_bench::run(args, &Jobs { session, api: OnceLock::new() }).await
}
