//! The audit verifies, and has every order and every use of a revoked key that we know of (P3).

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::context::Context;
use crate::report::Problem;

/// What one job must have left in the audit.
pub struct Trace {
    pub tenant: String,
    pub versions: Vec<u32>,
    /// By the certificate.
    pub rewrites: Vec<Rewrites>,
    /// Different chunks that were read between the revocation and the sweep.
    pub chunks_read: u64,
}

/// The copies that one node has moved to a newer key.
pub struct Rewrites {
    pub node: String,
    pub copies: u64,
    /// A copy that could not be read is replaced with a peer's, which that peer has unwrapped.
    pub reads_were_spoiled: bool,
}

#[derive(Deserialize)]
struct Entry {
    actor: String,
    action: String,
    version: Option<u32>,
    purpose: Option<String>,
    count: u64,
    chunks: Vec<String>,
}

/// Needs every node to be healthy. Returns how many unwraps it found.
pub async fn check(context: &Context<'_>, traces: &[Trace]) -> u64 {
    let cli = &context.cluster.cli;
    let verify = async || {
        cli.run("audit verify").await?;
        for tenant in traces.iter().map(|trace| trace.tenant.as_str()).collect::<BTreeSet<_>>() {
            let lines = cli.run(&format!("audit list {tenant} --json")).await?;
            let entries: Vec<Entry> = serde_json::Deserializer::from_slice(&lines)
                .into_iter()
                .collect::<Result<_, _>>()?;
            for trace in traces.iter().filter(|trace| trace.tenant == tenant) {
                trace.find_in(&entries)?;
            }
        }
        Ok(())
    };
    match context.eventually("the audit to verify", verify).await {
        Ok(()) => traces.iter().map(|trace| trace.copies_opened() + trace.chunks_read).sum(),
        Err(error) => {
            context.find(Problem::BadEvidence, format!("{error:#}"));
            0
        }
    }
}

impl Trace {
    /// Those that their own nodes must have unwrapped.
    fn copies_opened(&self) -> u64 {
        self.rewrites.iter().filter(|it| !it.reads_were_spoiled).map(|it| it.copies).sum()
    }

    fn find_in(&self, entries: &[Entry]) -> Result<()> {
        let Self { tenant, versions, rewrites, chunks_read } = self;
        for (action, version) in versions.iter().flat_map(|v| [("revoke", v), ("destroy", v)]) {
            ensure!(
                entries.iter().any(|e| e.action == action && e.version == Some(*version)),
                "the audit of {tenant} has no `{action}` of version {version}"
            );
        }
        let unwraps = |purpose: &'static str| {
            entries.iter().filter(move |entry| {
                entry.action == "custodian-unwrap"
                    && entry.purpose.as_deref() == Some(purpose)
                    && entry.version.is_some_and(|version| versions.contains(&version))
            })
        };
        let count = |purpose| unwraps(purpose).map(|entry| entry.count).sum::<u64>();
        let spoiled = || rewrites.iter().filter(|it| it.reads_were_spoiled);
        let is_sound = |entry: &&Entry| {
            spoiled().all(|it| entry.actor.strip_prefix("custodian:") != Some(&it.node))
        };
        let audited: u64 = unwraps("sweep").filter(is_sound).map(|entry| entry.count).sum();
        let copies = self.copies_opened();
        ensure!(
            audited >= copies,
            "{copies} copies left {tenant} {versions:?}, but the audit has {audited}"
        );
        let by_anyone = count("sweep") + count("repair");
        for Rewrites { node, copies, .. } in spoiled() {
            ensure!(
                by_anyone >= *copies,
                "{copies} copies on {node} left {tenant} {versions:?}, but the audit has {by_anyone}"
            );
        }
        // A copy that repair has sealed again needs no further unwrap.
        let read: BTreeSet<_> = unwraps("read").flat_map(|entry| &entry.chunks).collect();
        ensure!(
            read.len() as u64 + count("repair") >= *chunks_read,
            "{chunks_read} chunks were read under {tenant} {versions:?}, but the audit has {}",
            read.len()
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_missing_entry_is_caught() {
        let entry = |action: &str, purpose: &str, chunks: &[&str]| Entry {
            actor: "custodian:a".into(),
            action: action.into(),
            version: Some(3),
            purpose: Some(purpose.into()),
            count: 5,
            chunks: chunks.iter().map(ToString::to_string).collect(),
        };
        let whole = || {
            vec![
                entry("revoke", "", &[]),
                entry("custodian-unwrap", "read", &["a", "a"]),
                entry("custodian-unwrap", "read", &["b"]),
                entry("custodian-unwrap", "sweep", &[]),
                entry("destroy", "", &[]),
            ]
        };
        let trace = |nodes: &[(&str, u64, bool)]| {
            let rewrites = nodes.iter().map(|&(node, copies, reads_were_spoiled)| Rewrites {
                node: node.into(),
                copies,
                reads_were_spoiled,
            });
            let rewrites = rewrites.collect();
            Trace { tenant: "t".into(), versions: vec![3], rewrites, chunks_read: 2 }
        };
        assert!(trace(&[("a", 5, true), ("b", 5, false)]).find_in(&whole()).is_err());
        assert!(trace(&[("a", 5, false), ("b", 6, true)]).find_in(&whole()).is_err());
        let trace = trace(&[("a", 5, false), ("b", 5, true)]);
        trace.find_in(&whole()).unwrap();
        for lost in 0..whole().len() {
            let mut entries = whole();
            entries.remove(lost);
            assert!(trace.find_in(&entries).is_err(), "without entry {lost}");
        }
    }
}
