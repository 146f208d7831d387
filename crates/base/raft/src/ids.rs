//! The names of groups and replicas.

use std::fmt;

use keyfall_types::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// A Raft group. The owner picks the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey(pub u64);

/// A rebuild takes the log's indexes back, so it moves all later serials up by this much.
const SERIALS_PER_REBUILD: u64 = 1 << 40;

/// A member of a group. Never reused: a node that rejoins does so under a higher serial.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Zero for a founder, or else the group's first uncommitted index when it was added, raised by
    /// each rebuild before that.
    pub serial: u64,
}

impl ReplicaId {
    /// Holds the vote in a term in which a replica must vote for no one.
    pub(crate) const NOBODY: Self =
        Self { node: NodeId(0), incarnation: Incarnation(0), serial: u64::MAX };

    pub fn founder(node: NodeId, incarnation: Incarnation) -> Self {
        Self { node, incarnation, serial: 0 }
    }

    /// The serial of a replica that joins this one's group at `index`.
    pub(crate) fn serial_at(self, index: u64) -> u64 {
        self.serial - self.serial % SERIALS_PER_REBUILD + index
    }

    pub(crate) fn rebuilt_at(self, index: u64) -> Self {
        Self { serial: self.serial_at(index) + SERIALS_PER_REBUILD, ..self }
    }

    /// How often its group had been rebuilt when it joined. Each rebuild begins another history.
    pub fn rebuilds(self) -> u64 {
        self.serial / SERIALS_PER_REBUILD
    }

    pub fn is_founder(self) -> bool {
        self.serial == 0
    }
}

impl keyfall_net::Candidate for ReplicaId {
    fn peer(self) -> Option<NodeId> {
        Some(self.node)
    }
}

impl fmt::Display for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.node, self.incarnation, self.serial)
    }
}
