//! After a destruction: clean disks, a certificate that verifies, and a sound audit.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::search::{self, Sample};
use crate::cluster::{Role, execute};
use crate::context::{Context, TENANTS};
use crate::history::now_us;
use crate::nemesis::Kind;
use crate::report::Problem;

/// Key versions that were destroyed, and ciphertext that was under them.
#[derive(Default)]
pub struct Destroyed {
    versions: BTreeSet<(String, u32)>,
    samples: Vec<Sample>,
}

#[derive(Deserialize)]
struct AuditEntry {
    action: String,
    purpose: Option<String>,
}

impl Destroyed {
    pub fn new(tenant: &str, versions: &[u32], samples: Vec<Sample>) -> Self {
        Self {
            versions: versions.iter().map(|version| (tenant.to_owned(), *version)).collect(),
            samples,
        }
    }

    pub fn extend(&mut self, other: Self) {
        self.versions.extend(other.versions);
        self.samples.extend(other.samples);
    }

    pub fn samples(&self) -> usize {
        self.samples.len()
    }

    /// Skips a disk that is being evicted or rolled back; its recovery waits for the purge.
    pub async fn check_disks(&self, context: &Context<'_>) -> Result<()> {
        let since_us = now_us();
        let check = async |node: crate::cluster::Node| {
            let (dir, samples) = (node.data_dir.clone(), self.samples.clone());
            let mut found =
                tokio::task::spawn_blocking(move || search::search(&dir, &samples)).await??;
            if node.role == Role::Storage {
                let inspect = async || context.cluster.cli.inspect(&node.data_dir).await;
                let mut left = context.eventually("`inspect`", inspect).await?;
                left.retain(|holding| {
                    self.versions.contains(&(holding.tenant.clone(), holding.key_version))
                });
                found.extend(left.iter().map(|left| {
                    (Problem::RevokedDataOnDisk, format!("{} holds {left:?}", node.name))
                }));
            }
            if !context.was_hit(&node, since_us, Kind::brings_back_data) {
                found.into_iter().for_each(|(problem, detail)| context.find(problem, detail));
            }
            anyhow::Ok(())
        };
        futures::future::try_join_all(context.cluster.nodes().into_iter().map(check))
            .await
            .map(drop)
    }

    /// With every node healthy, the chains must verify, and show the sweeps.
    pub async fn check_audit(&self, context: &Context<'_>) {
        let cli = &context.cluster.cli;
        let verify = async || {
            cli.run("audit verify").await?;
            for tenant in TENANTS
                .into_iter()
                .filter(|tenant| self.versions.iter().any(|version| version.0 == *tenant))
            {
                let lines = cli.run(&format!("audit list {tenant} --json")).await?;
                let entries: Vec<AuditEntry> = serde_json::Deserializer::from_slice(&lines)
                    .into_iter()
                    .collect::<Result<_, _>>()?;
                let is_sweep = |entry: &AuditEntry| {
                    entry.action == "custodian-unwrap" && entry.purpose.as_deref() == Some("sweep")
                };
                ensure!(entries.iter().any(is_sweep), "the audit of {tenant} shows no sweep");
            }
            Ok(())
        };
        if let Err(error) = context.eventually("the audit to verify", verify).await {
            context.find(Problem::BadEvidence, format!("{error:#}"));
        }
    }
}

pub async fn check_certificate(context: &Context<'_>, tenant: &str, versions: &[u32]) {
    let (cli, file) =
        (&context.cluster.cli, context.round.dir.join(format!("certificate-{tenant}.json")));
    let fetch = async || {
        let text = cli.run(&format!("certificate show {tenant} --json")).await?;
        let certified = certified_versions(&serde_json::from_slice(&text)?);
        ensure!(
            versions.iter().all(|version| certified.contains(version)),
            "the newest is for {certified:?}"
        );
        Ok(fs::write(&file, text)?)
    };
    let verify = async {
        context.eventually(&format!("a certificate for {tenant} {versions:?}"), fetch).await?;
        execute(
            cli.command("certificate verify").arg(&file).arg("--ca").arg(cli.dir.join("ca.pem")),
        )
        .await?
        .success()
    };
    if let Err(error) = verify.await {
        context.find(Problem::BadEvidence, format!("{error:#}"));
    }
}

fn certified_versions(certificate: &serde_json::Value) -> Vec<u32> {
    let versions = certificate["versions"].as_array().into_iter().flatten();
    versions.filter_map(|entry| entry["version"].as_u64()).map(|version| version as u32).collect()
}
