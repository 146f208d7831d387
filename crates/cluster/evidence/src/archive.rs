//! Checking an archive of the audit against what the cluster remembers of it.
//!
//! The caller reads the archive's chains, checks them as in [`crate::chain`], and asks the cluster.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use keyfall_proto::audit::{AuditLine, AuditProblem, ChainFault, ChainHead};
use keyfall_proto::operator::Names;
use keyfall_proto::view::disk_name;
use keyfall_types::TenantId;

/// Entries have only ids, and no hash covers the archive's file of names. Returns the cluster's names of
/// the `tenants` that this file lacks or misnames, and of the nodes that it misnames.
pub fn misnamed<'a>(
    tenants: BTreeSet<TenantId>,
    saved: &Names,
    real: &'a Names,
) -> Vec<&'a String> {
    let tenants = tenants.into_iter().filter_map(|id| {
        let real = real.tenants.get(&id)?;
        let is_right = |name: &String| name == real || Names::once_taken(name, id) == *real;
        Some(real).filter(|_| !saved.tenants.get(&id).is_some_and(is_right))
    });
    // A node that has been given further disks since has the name of its first disk in the cluster.
    let nodes = saved.nodes.iter().filter_map(|(id, name)| {
        real.nodes.get(id).filter(|real| *real != name && **real != disk_name(name, 0))
    });
    tenants.chain(nodes).collect()
}

/// Whether each problem is a chain of which the archive has a sound start. An earlier release copied the
/// starts of open chains, so that need not be damage. A `torn` chain ends within an entry, which is damage.
pub fn is_only_short(problems: &[AuditProblem], torn: &[String]) -> bool {
    let is_short = |it: &AuditProblem| it.fault == ChainFault::Truncated && it.entry > 1;
    problems.iter().all(|it| is_short(it) && !torn.contains(&it.chain))
}

/// The chains that the cluster has `recorded` as archived, and that the archive lacks.
pub fn absent(recorded: &[ChainHead], found: &[ChainHead]) -> Vec<String> {
    let is_absent = |chain: &&String| found.iter().all(|head| head.chain != **chain);
    recorded.iter().map(|head| &head.chain).filter(is_absent).cloned().collect()
}

/// The archive's entries that no recorded head covers. Anybody could have added such an entry, so the
/// cluster must still have the same one.
pub struct Unrecorded {
    recorded: HashMap<String, u64>,
    unmatched: BTreeMap<(String, u64), Vec<AuditLine>>,
}

impl Unrecorded {
    pub fn beyond(recorded: &[ChainHead]) -> Self {
        let recorded = recorded.iter().map(|head| (head.chain.clone(), head.entries)).collect();
        Self { recorded, unmatched: BTreeMap::new() }
    }

    pub fn add_from_archive(&mut self, line: AuditLine) {
        if self.recorded.get(&line.chain).is_none_or(|end| line.entry > *end) {
            self.unmatched.entry((line.chain.clone(), line.entry)).or_default().push(line);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.unmatched.is_empty()
    }

    pub fn match_with_cluster(&mut self, line: &AuditLine) {
        if let Some(lines) = self.unmatched.get_mut(&(line.chain.clone(), line.entry)) {
            lines.retain(|archived| archived != line);
        }
    }

    /// Fails if the cluster has not matched some entry.
    pub fn finish(self) -> Result<()> {
        let Some(AuditLine { chain, entry, .. }) = self.unmatched.values().flatten().next() else {
            return Ok(());
        };
        bail!(
            "the cluster neither has entry {entry} of chain {chain}, nor has archived it. Either it was \
             added to the archive, or control has been restored from an older backup"
        )
    }
}
