//! A certificate verifies, accounts for every disk, and says nothing of one that is not so (P4).

use std::fs;

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::audit::{Rewrites, copies_replaced};
use super::key_files;
use crate::cluster::{Holding, Node, Role, execute};
use crate::context::Context;
use crate::nemesis::Kind;
use crate::report::Problem;

#[derive(Deserialize)]
pub struct Certificate {
    #[serde(skip)]
    tenant_name: String,
    pub serial: u64,
    issued_at: String,
    versions: Vec<Certified>,
    nodes: Vec<Disk>,
    disks_outstanding: Vec<Disk>,
    key_nodes_erased: Vec<String>,
}

#[derive(Debug, Deserialize)]
struct Certified {
    version: u32,
}

#[derive(Deserialize)]
struct Disk {
    node: String,
    copies_rewritten: Option<u64>,
}

impl Certificate {
    /// The newest, which must cover `versions` and verify.
    pub async fn fetch(context: &Context<'_>, tenant: &str, versions: &[u32]) -> Result<Self> {
        let (cli, file) =
            (&context.cluster.cli, context.round.dir.join(format!("certificate-{tenant}.json")));
        let fetch = async || {
            let text = cli.run(&format!("certificate show {tenant} --json")).await?;
            let certificate: Self = serde_json::from_slice(&text)?;
            let covers_all = versions.iter().all(|version| certificate.covers(*version));
            ensure!(covers_all, "the newest is for {:?}", certificate.versions);
            fs::write(&file, text)?;
            Ok(Self { tenant_name: tenant.into(), ..certificate })
        };
        let certificate =
            context.eventually(&format!("a certificate for {tenant} {versions:?}"), fetch).await?;
        let mut verify = cli.command("certificate verify");
        execute(verify.arg(&file).arg("--ca").arg(cli.dir.join("ca.pem"))).await?.success()?;
        Ok(certificate)
    }

    pub fn rewrites(&self, context: &Context<'_>, fingerprints: &[String]) -> Vec<Rewrites> {
        let nodes = Vec::from_iter(context.cluster.nodes_ever().iter().flat_map(Node::disks));
        let rewrites = |disk: &Disk| {
            let node = nodes.iter().find(|node| node.full_name() == disk.node);
            let log = node.and_then(|node| fs::read(&node.log).ok()).unwrap_or_default();
            let number = node.and_then(|node| node.disk);
            let replaced = copies_replaced(&String::from_utf8_lossy(&log), number, fingerprints);
            context.tally("copies replaced during jobs", replaced);
            Rewrites {
                node: disk.node.clone(),
                copies: disk.copies_rewritten.unwrap_or(0),
                replaced,
            }
        };
        self.nodes.iter().map(rewrites).collect()
    }

    /// `disks` are those that the cluster had when the job began, at `since_us`.
    pub async fn check(
        &self,
        context: &Context<'_>,
        disks: &[Node],
        fingerprints: &[String],
        since_us: u64,
    ) {
        let title = format!("the certificate of {} {:?}", self.tenant_name, self.versions);
        let names = |disks: &[Disk], name: &str| disks.iter().any(|disk| disk.node == name);
        for node in disks {
            let (name, left) = (&node.full_name(), self.left_on(context, node).await);
            let was_hit = |matters| context.was_hit(node, since_us, matters);
            if names(&self.nodes, name) {
                if left.is_some() && !was_hit(Kind::swaps_disk as fn(Kind) -> bool) {
                    context.find(
                        Problem::RevokedDataOnDisk,
                        format!("{title} calls {name} clean, which has {left:?}"),
                    );
                }
            } else if self.key_nodes_erased.contains(name) {
                let kept = key_files::find([node], fingerprints);
                if !kept.is_empty() && !was_hit(Kind::swaps_disk) {
                    context.find(Problem::KeyKept, format!("{title} calls {kept:?} erased"));
                }
            } else if names(&self.disks_outstanding, name) {
                context.tally("outstanding disks with old copies", left.is_some().into());
            // An evicted node that has erased its disk owes no report.
            } else if !(was_hit(Kind::may_evict) && (left.is_none() || was_hit(Kind::swaps_disk))
                || was_hit(Kind::replaces_key_node) && self.follows_erasure(context, name).await)
            {
                context.find(Problem::BadEvidence, format!("{title} leaves out {name}"));
            }
        }
        let absent_disks = context.absent_disks.lock().clone();
        for (dir, name) in absent_disks {
            if !key_files::find_in(&dir, fingerprints).is_empty() {
                context.tally("absent disks with a destroyed key", 1);
                if !names(&self.disks_outstanding, &name) {
                    context.find(
                        Problem::KeyKept,
                        format!("{title} leaves out another disk of {name}, which has the key"),
                    );
                }
            }
        }
    }

    /// Some copies that the disk still has under the certified versions.
    async fn left_on(&self, context: &Context<'_>, disk: &Node) -> Option<Holding> {
        if disk.role != Role::Storage {
            return None;
        }
        let mut holdings = context.cluster.holdings(disk).await.ok()?.into_iter();
        holdings.find(|it| it.tenant == self.tenant_name && self.covers(it.key_version))
    }

    /// A key node that is replaced while it runs erases its keys, and tells control.
    async fn follows_erasure(&self, context: &Context<'_>, name: &str) -> bool {
        let list = async || context.cluster.cli.run("audit list --json").await;
        let lines = context.eventually("`audit list`", list).await.unwrap_or_default();
        let entries = serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>();
        // Both times are RFC 3339 in UTC, which sorts as text.
        entries.flatten().any(|entry| {
            entry["action"] == "keys-erased"
                && entry["detail"] == name
                && entry["time"].as_str().is_some_and(|time| *time <= *self.issued_at)
        })
    }

    fn covers(&self, version: u32) -> bool {
        self.versions.iter().any(|certified| certified.version == version)
    }
}
