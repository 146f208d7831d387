//! After a destruction: clean disks, no key file, and an audit that has it all.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::audit::{self, Trace};
use super::search::{self, Sample};
use super::{exposure, key_files};
use crate::cluster::{Node, Role};
use crate::context::Context;
use crate::history::now_us;
use crate::nemesis::Kind;
use crate::report::Problem;

/// Key versions that were destroyed, and ciphertext that was under them.
#[derive(Default)]
pub struct Destroyed {
    versions: BTreeSet<(String, u32)>,
    fingerprints: Vec<String>,
    samples: Vec<Sample>,
    traces: Vec<Trace>,
    lists: Vec<exposure::List>,
}

impl Destroyed {
    pub fn new(
        tenant: &str,
        versions: &[u32],
        fingerprints: Vec<String>,
        samples: Vec<Sample>,
    ) -> Self {
        Self {
            versions: versions.iter().map(|version| (tenant.to_owned(), *version)).collect(),
            fingerprints,
            samples,
            ..Self::default()
        }
    }

    pub fn expect_in_audit(&mut self, trace: Trace) {
        self.traces.push(trace);
    }

    pub fn expect_list(&mut self, list: exposure::List) {
        self.lists.push(list);
    }

    pub async fn check_exposure_lists(&self, context: &Context<'_>) -> Result<()> {
        exposure::check(context, &self.lists).await
    }

    pub fn extend(&mut self, other: Self) {
        self.lists.extend(other.lists);
        self.versions.extend(other.versions);
        self.fingerprints.extend(other.fingerprints);
        self.samples.extend(other.samples);
        self.traces.extend(other.traces);
    }

    pub fn samples(&self) -> usize {
        self.samples.len()
    }

    /// Skips a disk that is being evicted or rolled back; its recovery waits for the purge.
    pub async fn check_disks(&self, context: &Context<'_>) -> Result<()> {
        let since_us = now_us();
        let check = async |node: Node| {
            let (dir, samples) = (node.data_dir.clone(), self.samples.clone());
            let mut found =
                tokio::task::spawn_blocking(move || search::search(&dir, &samples)).await??;
            if node.role == Role::Storage {
                let inspect = async || context.cluster.holdings(&node).await;
                let mut left = context.eventually("`inspect`", inspect).await?;
                left.retain(|holding| {
                    self.versions.contains(&(holding.tenant.clone(), holding.key_version))
                });
                found.extend(left.iter().map(|left| {
                    (Problem::RevokedDataOnDisk, format!("{} holds {left:?}", node.full_name()))
                }));
            }
            if !context.was_hit(&node, since_us, Kind::brings_back_data) {
                found.into_iter().for_each(|(problem, detail)| context.find(problem, detail));
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all(context.cluster.disks().into_iter().map(check))
            .await
            .map(drop)
    }

    /// Also on the key nodes that were down at a destruction, or have had an old disk since.
    pub async fn check_key_files(&self, context: &Context<'_>) {
        let are_erased = async || {
            let kept = key_files::find(&context.cluster.nodes(), &self.fingerprints);
            ensure!(kept.is_empty(), "{} files are left, such as {:?}", kept.len(), kept[0]);
            Ok(())
        };
        if let Err(error) = context.eventually("destroyed keys to be erased", are_erased).await {
            context.find(Problem::KeyKept, format!("{error:#}"));
        }
    }

    pub async fn check_audit(&self, context: &Context<'_>) {
        context.tally("audited unwraps", audit::check(context, &self.traces).await);
    }

    pub async fn check_restored_audit(&self, context: &Context<'_>) {
        context.tally("audited unwraps after a restore", audit::check(context, &self.traces).await);
    }
}
