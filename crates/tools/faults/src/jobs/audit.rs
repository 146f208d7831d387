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
    /// Those of them that it replaced with a peer's, which takes no unwrap of its own.
    pub replaced: u64,
}

impl Rewrites {
    fn opened(&self) -> u64 {
        self.copies.saturating_sub(self.replaced)
    }
}

/// The copies that a node's log says a disk has replaced, of those under the keys with these fingerprints.
pub fn copies_replaced(log: &str, disk: Option<usize>, fingerprints: &[String]) -> u64 {
    #[derive(Deserialize)]
    struct Span {
        disk: Option<usize>,
    }
    #[derive(Deserialize)]
    struct Line {
        #[serde(default)]
        spans: Vec<Span>,
        key: String,
        copies: u64,
    }
    let lines = log.lines().filter(|line| line.contains("replaced copies with"));
    let lines = lines.filter_map(|line| serde_json::from_str::<Line>(line).ok());
    let lines = lines.filter(|line| line.spans.iter().find_map(|span| span.disk) == disk);
    lines.filter(|line| fingerprints.contains(&line.key)).map(|line| line.copies).sum()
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
        self.rewrites.iter().map(Rewrites::opened).sum()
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
        for own @ Rewrites { node, .. } in rewrites {
            let is_its = |entry: &&Entry| entry.actor.strip_prefix("custodian:") == Some(node);
            let audited: u64 = unwraps("sweep").filter(is_its).map(|entry| entry.count).sum();
            ensure!(
                audited >= own.opened(),
                "{node} opened {} copies under {tenant} {versions:?}, but the audit has {audited}",
                own.opened()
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
    fn only_copies_under_the_jobs_keys_count_as_replaced() {
        let log = r#"{"message":"replaced copies with ones under a later key","key":"a1","copies":2}
{"message":"replaced copies with ones under a later key","key":"b2","copies":30}
{"message":"replaced copies with ones under a later key","spans":[{"disk":1}],"key":"a1","copies":7}
{"message":"something else","key":"a1","copies":400}
{"message":"replaced copies with ones under a later key","key":"a1","copies":1}"#;
        assert_eq!(copies_replaced(log, None, &["a1".into()]), 3);
        assert_eq!(copies_replaced(log, Some(1), &["a1".into()]), 7);
    }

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
        let trace = |nodes: &[(&str, u64, u64)]| {
            let rewrites = nodes.iter().map(|&(node, copies, replaced)| Rewrites {
                node: node.into(),
                copies,
                replaced,
            });
            let rewrites = rewrites.collect();
            Trace { tenant: "t".into(), versions: vec![3], rewrites, chunks_read: 2 }
        };
        assert!(trace(&[("a", 7, 1)]).find_in(&whole()).is_err());
        assert!(trace(&[("a", 2, 0), ("b", 3, 2)]).find_in(&whole()).is_err());
        let trace = trace(&[("a", 6, 1), ("b", 5, 5)]);
        trace.find_in(&whole()).unwrap();
        for lost in 0..whole().len() {
            let mut entries = whole();
            entries.remove(lost);
            assert!(trace.find_in(&entries).is_err(), "without entry {lost}");
        }
    }
}
