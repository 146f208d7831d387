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
    pub copies_rewritten: u64,
    /// Different chunks that were read between the revocation and the sweep.
    pub chunks_read: u64,
}

#[derive(Deserialize)]
struct Entry {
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
        Ok(()) => traces.iter().map(|trace| trace.copies_rewritten + trace.chunks_read).sum(),
        Err(error) => {
            context.find(Problem::BadEvidence, format!("{error:#}"));
            0
        }
    }
}

impl Trace {
    fn find_in(&self, entries: &[Entry]) -> Result<()> {
        let Self { tenant, versions, copies_rewritten, chunks_read } = self;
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
        ensure!(
            count("sweep") >= *copies_rewritten,
            "{copies_rewritten} copies left {tenant} {versions:?}, but the audit has {}",
            count("sweep")
        );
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
        let trace =
            Trace { tenant: "t".into(), versions: vec![3], copies_rewritten: 5, chunks_read: 2 };
        trace.find_in(&whole()).unwrap();
        for lost in 0..whole().len() {
            let mut entries = whole();
            entries.remove(lost);
            assert!(trace.find_in(&entries).is_err(), "without entry {lost}");
        }
    }
}
