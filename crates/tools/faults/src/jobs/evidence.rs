//! After a destruction: clean disks and a certificate that verifies.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::audit::{self, Trace};
use super::key_files;
use super::search::{self, Sample};
use crate::cluster::{Node, Role, execute};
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
}

#[derive(Deserialize)]
struct Certificate {
    versions: Vec<Certified>,
    rewritten: Rewritten,
    nodes: Vec<Disk>,
    disks_outstanding: Vec<Disk>,
    key_nodes_erased: Vec<String>,
}

#[derive(Debug, Deserialize)]
struct Certified {
    version: u32,
}

#[derive(Deserialize)]
struct Rewritten {
    copies: u64,
}

#[derive(Deserialize)]
struct Disk {
    node: String,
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
            traces: Vec::new(),
        }
    }

    pub fn expect_in_audit(&mut self, trace: Trace) {
        self.traces.push(trace);
    }

    pub fn extend(&mut self, other: Self) {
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

/// It must verify, and account for the disk of each of `nodes`. Returns the copies that it says
/// were rewritten, and the key nodes that it says have erased the keys.
pub async fn check_certificate(
    context: &Context<'_>,
    tenant: &str,
    versions: &[u32],
    nodes: &[Node],
) -> Result<(u64, Vec<String>)> {
    let (cli, file) =
        (&context.cluster.cli, context.round.dir.join(format!("certificate-{tenant}.json")));
    let fetch = async || {
        let text = cli.run(&format!("certificate show {tenant} --json")).await?;
        let certificate: Certificate = serde_json::from_slice(&text)?;
        let certified = &certificate.versions;
        ensure!(
            versions.iter().all(|version| certified.iter().any(|entry| entry.version == *version)),
            "the newest is for {certified:?}"
        );
        fs::write(&file, text)?;
        Ok(certificate)
    };
    let certificate =
        context.eventually(&format!("a certificate for {tenant} {versions:?}"), fetch).await?;
    execute(cli.command("certificate verify").arg(&file).arg("--ca").arg(cli.dir.join("ca.pem")))
        .await?
        .success()?;
    let disks = certificate.nodes.iter().chain(&certificate.disks_outstanding);
    let named: Vec<_> = disks.map(|disk| &disk.node).chain(&certificate.key_nodes_erased).collect();
    for Node { name, .. } in nodes {
        ensure!(
            named.contains(&name),
            "the certificate of {tenant} {versions:?} leaves out {name}"
        );
    }
    Ok((certificate.rewritten.copies, certificate.key_nodes_erased))
}
