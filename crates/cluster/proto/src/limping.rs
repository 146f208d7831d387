//! What nodes see of each other, and what control makes of that. Never part of a proof.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::view::{ClusterView, Node, NodeKind, count_nodes};

const NODES_PER_CULPRIT: usize = 4;
/// Load may be why nodes answer late if over one in so many does, and more than a few.
const NODES_PER_LATE_ONE: usize = 10;
const FEW_LATE_NODES: usize = 3;

/// Comes back as it was sent. It needs no disk and no third node, so a wait is the peer's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe(pub Bytes);

requests! {
    Probe => Bytes, "member.probe", Foreground, [Storage];
}

/// Sent with each renewal. Its size does not grow with the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observations {
    /// Of the few peers that this node probes.
    pub peers: BTreeMap<NodeId, PeerWaits>,
    /// Nodes that are up, but have failed this node's calls for seconds. At most [`Self::MANY_SILENT`].
    pub silent: BTreeSet<NodeId>,
    /// What a small sync usually takes on its slowest volume, or how long a disk has hung.
    pub disk_wait_ms: u32,
    /// It moves so much data that this may explain its waits.
    pub is_busy: bool,
    /// Of the last seconds, in which its process got no core.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub starved_percent: u8,
}

impl Observations {
    /// A node to which more are silent names a sample of them.
    pub const MANY_SILENT: usize = 3;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerWaits {
    /// In half of the last seconds, a probe waited this much longer than it must.
    pub wait_ms: u32,
    /// Always zero. It keeps the layout of format 6.
    pub unused: u16,
    /// How many separate times in the last seconds a probe took as long as a lost packet would make it.
    pub long_stalls: u8,
}

impl PeerWaits {
    /// The wait of a second in which no probe was answered.
    pub const UNANSWERED: u32 = u32::MAX;
}

/// Control's mark on a node that holds its lease, but works far worse than the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limp {
    pub symptom: Symptom,
    /// It has lasted, and neither load nor the network explains it.
    pub is_sickness: bool,
}

/// Whether the suspects are too many to have a fault each.
pub fn have_common_cause(suspects: usize, nodes: usize) -> bool {
    suspects > (nodes / NODES_PER_CULPRIT).max(1)
}

impl ClusterView {
    /// Of the storage nodes that are up: how many limp, and how many there are.
    pub fn limping_storage(&self) -> (usize, usize) {
        self.count_limping(|_| true, |_| true)
    }

    fn count_limping(
        &self,
        is_among: impl Fn(&Node) -> bool,
        counts: impl Fn(Symptom) -> bool,
    ) -> (usize, usize) {
        let up = || {
            let up = self.nodes.iter().filter(|(_, it)| it.kind == NodeKind::Storage && it.up);
            up.filter(|(_, node)| is_among(node)).map(|(id, _)| *id)
        };
        let limps = |id: &NodeId| self.condition(*id).limp.is_some_and(|it| counts(it.symptom));
        (count_nodes(up().filter(limps)), count_nodes(up()))
    }

    /// Whether so many are marked for their answers that others may lack only a place for a mark.
    pub fn may_have_unmarked_silence(&self) -> bool {
        let (limping, all) = self.count_limping(|_| true, Symptom::is_of_answers);
        have_common_cause(limping, all)
    }

    /// Whether the node is not sick, and has a mark that a lack of CPU could explain.
    pub fn only_answers_late(&self, node: NodeId) -> bool {
        let condition = self.condition(node);
        !condition.sick && condition.limp.is_some_and(|limp| limp.symptom.is_of_answers())
    }

    /// Whether it is one of many such. Then it keeps its leads, or their next holders would be marked.
    ///
    /// Load strikes all zones alike, so the marks of its own do not count, unless that has most nodes.
    pub fn answers_late_among_many(&self, node: NodeId) -> bool {
        if !self.only_answers_late(node) {
            return false;
        }
        let zone =
            self.nodes.get(&node).filter(|it| it.kind == NodeKind::Storage).map(|it| &it.zone);
        let everywhere = self.count_limping(|_| true, Symptom::is_of_answers);
        let elsewhere = self.count_limping(|it| Some(&it.zone) != zone, Symptom::is_of_answers);
        let (limping, all) = if elsewhere.1 * 2 >= everywhere.1 { elsewhere } else { everywhere };
        everywhere.0 > FEW_LATE_NODES && limping * NODES_PER_LATE_ONE > all
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symptom {
    NoAnswers,
    LateAnswers,
    SlowDisk,
    BrokenLinks,
}

impl Symptom {
    /// A probe that waits over a second counts as unanswered, so an overload shows as either.
    const fn is_of_answers(self) -> bool {
        matches!(self, Self::NoAnswers | Self::LateAnswers)
    }

    pub const fn cause(self) -> &'static str {
        match self {
            Self::NoAnswers => "it reaches control, but does not answer other nodes",
            Self::LateAnswers => "it answers far more slowly than other nodes do",
            Self::SlowDisk => "its disk takes far longer than those of other nodes",
            Self::BrokenLinks => "its links to several other nodes are cut",
        }
    }

    /// What the operator should check.
    pub const fn suspects(self) -> &'static str {
        match self {
            Self::NoAnswers => "its firewall, its MTU and its `advertise` address",
            Self::LateAnswers => "its CPU, swap and host, and its link's packet loss and MTU",
            Self::SlowDisk => "the volume that its log names",
            Self::BrokenLinks => "its routes and firewall; its log names the nodes that it misses",
        }
    }
}
