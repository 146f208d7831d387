//! Counting voters.

use std::collections::BTreeSet;

use crate::ReplicaId;
use crate::machine::Members;

impl Members {
    pub fn voters(&self) -> BTreeSet<ReplicaId> {
        self.configs.iter().flatten().copied().collect()
    }

    pub fn all(&self) -> BTreeSet<ReplicaId> {
        self.configs.iter().flatten().chain(&self.learners).copied().collect()
    }

    /// Whether `replicas` hold a majority of every set of voters.
    pub fn is_quorum(&self, replicas: &BTreeSet<ReplicaId>) -> bool {
        self.configs.iter().all(|voters| voters.intersection(replicas).count() > voters.len() / 2)
    }

    /// Whether every majority has a member, other than `me`, among `heard`.
    pub fn overlaps_every_quorum(&self, me: ReplicaId, heard: &BTreeSet<ReplicaId>) -> bool {
        let overlaps = |voters: &BTreeSet<ReplicaId>| {
            let unheard = voters.iter().filter(|id| **id == me || !heard.contains(id)).count();
            // A sole voter has no one to ask.
            unheard <= voters.len() / 2 || voters.iter().eq([&me])
        };
        !self.configs.is_empty() && self.configs.iter().all(overlaps)
    }
}
