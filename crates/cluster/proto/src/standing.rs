//! What a node says of itself with each renewal: what it cannot do, and what it may lack.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_types::{FormatVersion, GroupId, NodeId, Revision};
use serde::{Deserialize, Serialize};

/// A fill's failure has these words if the fault is its source's, so that no other target would do better.
pub const AWAITS_SOURCE: &str = "waits, since";

/// Something that a running node may be unable to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Work {
    /// Write, sync or read its copies.
    Store,
    /// Find space for new data.
    Space,
    /// Rewrite what it has under a revoked key.
    Sweep,
    /// Reach the nodes with which it shares groups.
    Peers,
    /// Sync the counter that each renewal carries.
    Lease,
    /// Store a revocation, without which its lease is of no use.
    Fences,
    /// Store, open or erase key files.
    Keys,
    /// Keep its copy of the audit.
    Audit,
    /// Tell the time, by which it judges clients' signatures. Never part of a [`Standing`].
    Clock,
    /// Find space for the catalog, on a volume that has no segments. It still takes copies.
    /// Never reported before format 5.
    CatalogSpace,
    /// Keep running for long after a start. Control adds it to the node's standing, from format 6 on.
    Running,
}

impl Work {
    /// All that a node can tell of itself.
    pub const ALL: [Self; 10] = [
        Self::Store,
        Self::Space,
        Self::Sweep,
        Self::Peers,
        Self::Lease,
        Self::Fences,
        Self::Keys,
        Self::Audit,
        Self::Clock,
        Self::CatalogSpace,
    ];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Space => "space",
            Self::Sweep => "sweep",
            Self::Peers => "peers",
            Self::Lease => "lease",
            Self::Fences => "fences",
            Self::Keys => "keys",
            Self::Audit => "audit",
            Self::Clock => "clock",
            Self::CatalogSpace => "catalog-space",
            Self::Running => "running",
        }
    }

    /// Whether clients should go to another node. A full disk or a stuck sweep fails no read, and
    /// may well strike every node at once. A wrong clock fails only S3's clients.
    pub const fn turns_clients_away(self) -> bool {
        !matches!(self, Self::Space | Self::CatalogSpace | Self::Sweep | Self::Clock)
    }
}

/// It speaks for one start while that has its lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Each with the file or peer, and the system's error.
    pub troubles: BTreeMap<Work, String>,
    /// Groups that it has not compared with their other members since it could last have missed a write.
    pub groups_uncompared: u32,
    /// Copies that it should have, but could not fetch or cannot read.
    pub copies_missing: BTreeMap<GroupId, u64>,
    /// A fill that has lately failed for half a minute without getting further, and why.
    pub fill_failure: Option<String>,
    /// One of its Raft replicas cannot vote yet (rule 11).
    pub replicas_waiting: bool,
    /// It was leaving at this revision, and then found no segment file on its disk.
    pub empty_at: Option<Revision>,
    /// What it stores and what is free. Zero if that is not known.
    pub capacity_bytes: u64,
    /// The nodes whose silence keeps one of its Raft replicas from voting.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub awaited: BTreeSet<NodeId>,
    /// Its config keeps this disk for the catalog.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub catalog_only: bool,
    /// It has given its files of the access log to the nodes that were their holders at this revision.
    /// `None` if it keeps no such log.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub log_handed_over_at: Option<Revision>,
    /// Other nodes may have files of the access log that it should hold and lacks.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub lacks_log: bool,
    /// How many folders lead from the top of their file system to its segments, if that is known.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub segments_depth: Option<u32>,
    #[serde(default, with = "keyfall_types::since_v7")]
    pub place: Option<crate::lease::Place>,
    /// A walk has found no file under any key that was destroyed at this revision.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub no_destroyed_keys_at: Option<Revision>,
    /// Why it cannot follow its mounts, and what to do.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub mount_warning: Option<String>,
    /// Why it has failed for half a minute to let go of copies that it is no longer to keep.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub hand_over_failure: Option<String>,
}

impl Standing {
    pub fn is_full(&self) -> bool {
        self.troubles.contains_key(&Work::Space)
    }

    /// A refill that waits for a source says nothing against this node.
    pub fn fails_to_fill(&self) -> bool {
        self.fill_failure.as_ref().is_some_and(|cause| !cause.contains(AWAITS_SOURCE))
    }

    /// A full disk is no sickness, whatever else it stops: evicting the node would only fill others.
    pub fn is_sick(&self, format: FormatVersion) -> bool {
        let is_excused = |work: &Work| match work {
            Work::CatalogSpace => true,
            Work::Peers => false,
            // The store reports no lack of space under this name, so the disk also fails.
            Work::Store if format >= FormatVersion::V6 => false,
            _ => self.is_full(),
        };
        !self.troubles.keys().all(is_excused)
    }
}
