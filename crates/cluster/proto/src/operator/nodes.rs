//! The cluster's members, and their recovery.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_net::requests;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use super::{Blocker, Order, OverrideError};
use crate::control::ControlResult;
use crate::standing::Work;
use crate::view::NodeKind;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNodes;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Member,
    Draining,
    /// Has erased all its copies. It leaves the cluster as soon as it stops, and keeps this state.
    Drained,
    Evicting,
    Evicted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub zone: String,
    pub state: NodeState,
    pub up: bool,
    /// Up, and shown to have its share of the copies, ranges, keys and audit. When all are, the cluster can lose another disk.
    pub settled: bool,
    pub silent_s: u64,
    pub incarnation: u32,
    pub groups: u32,
    pub groups_unfilled: u32,
    pub ranges: u32,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub foreground_p99_us: u32,
    pub sweep_bytes_per_s: u64,
    /// What holds up its drain or eviction, or keeps it from being settled.
    pub blockers: Vec<Blocker>,
    /// What it cannot do, and why.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub troubles: BTreeMap<Work, String>,
    /// That it knows of, and has not been able to fetch.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub copies_missing: u64,
    /// If it has several. The fields above then sum them up.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub disks: Vec<Self>,
}

impl NodeInfo {
    pub fn has_left(&self) -> bool {
        self.state == NodeState::Evicted || self.state == NodeState::Drained && !self.up
    }

    pub fn with_disks(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(&self.disks)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeChange {
    /// Moves everything off a running node.
    Drain,
    /// Rebuilds its data elsewhere, and then goes on without it.
    Evict,
    /// Takes back a drain, or an eviction that has not finished.
    Resume,
    /// As `Evict`, but its ranges send it new names until they have moved, so none waits for that.
    #[serde(serialize_with = "unit_only_v5")]
    EvictSharingNames,
    /// As `Resume`, and says that no thief has the node. After a restore, `Resume` may only mean that
    /// its disk is lost.
    #[serde(serialize_with = "unit_only_v8")]
    ResumeNotStolen,
}

fn unit_only_v8<S: serde::Serializer>(to: S) -> Result<S::Ok, S::Error> {
    keyfall_types::only_v8::serialize(&(), to)
}

fn unit_only_v5<S: serde::Serializer>(to: S) -> Result<S::Ok, S::Error> {
    keyfall_types::only_v5::serialize(&(), to)
}

impl NodeChange {
    pub fn evicts(self) -> bool {
        matches!(self, Self::Evict | Self::EvictSharingNames)
    }
}

/// Returns once the change has begun, or `ControlError::Blocked`. `ListNodes` shows the rest.
/// There is no call to add a node: one with a new certificate joins by starting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeNode {
    pub order: Order,
    pub node: String,
    pub change: NodeChange,
}

/// The audited override of rule 11 for a storage node's ranges. Replies with how many waited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OverrideRecovery {
    pub order: Order,
    pub node: String,
}

/// A key voter asks itself this, since control is down while its voters wait. Replies with how many
/// replicas waited. The order is audited as soon as control works again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipOwnRecovery {
    pub order: Order,
    /// The voter's own name.
    pub node: String,
}

/// From control to a storage node, before `node` is denied names as `denied` are. Replies with those
/// of `denied` that would then leave one of its ranges no majority.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckEviction {
    pub node: NodeId,
    pub denied: BTreeSet<NodeId>,
}

/// From control to a node, whose waiting Raft replicas then vote at once. Replies with how many waited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkipRecovery {
    pub order: Order,
}

requests! {
    ListNodes => ControlResult<Vec<NodeInfo>>, "operator.nodes", Background, [Key];
    ChangeNode => ControlResult<NodeInfo>, "operator.change-node", Background, [Key];
    OverrideRecovery => ControlResult<u32>, "operator.override-recovery", Background, [Key];
    SkipOwnRecovery => Result<u32, OverrideError>, "operator.skip-own-recovery", Consensus, [Key];
    CheckEviction => BTreeSet<NodeId>, "catalog.check-eviction", Foreground, [Key];
    SkipRecovery => u32, "operator.skip-recovery", Background, [Key];
}
