//! Ways in which a node half works: it runs and mostly keeps its lease, but fails its peers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use keyfall_net::memory::Message;
use keyfall_types::NodeId;
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{Cluster, Node};
use crate::random_ms;
use crate::world::State;

/// Longer than any run.
const FOR_GOOD: Duration = Duration::from_hours(24);
/// What TCP waits before it sends a lost packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const FULL_PACKET_BYTES: usize = 1400;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Defect {
    /// It runs for 50 ms in every 200.
    Stalls,
    /// A fifth of its packets are lost.
    PacketLoss,
    /// Its messages pass only if they fill no packet, as with a wrong MTU.
    LargeMessagesLost,
    /// Storage nodes' calls to it are lost.
    TakesNoCalls,
    /// Its calls to storage nodes are lost.
    MakesNoCalls,
    /// It is cut off from two storage nodes.
    CutFromSome,
    /// Every job on its logs and small files takes 400 ms.
    SlowDisk,
    UnreadableCopies,
}

/// A defect of the network between one node and some others. A node's disks share its links.
#[derive(Clone, PartialEq)]
pub(super) struct BadLinks {
    defect: Defect,
    node: NodeId,
    peers: Vec<NodeId>,
}

impl BadLinks {
    pub fn lateness(&self, message: &Message) -> Duration {
        let &Message { from, to, is_reply, bytes, .. } = message;
        let (caller, callee) = if is_reply { (to, from) } else { (from, to) };
        let (caller, callee) = (caller.node().first_disk(), callee.node().first_disk());
        let calls = caller == self.node && self.peers.contains(&callee);
        let is_called = callee == self.node && self.peers.contains(&caller);
        let is_lost = match self.defect {
            _ if !calls && !is_called => false,
            Defect::PacketLoss => {
                let losses = (0..).take_while(|_| rand::random_bool(0.2));
                return losses.map(|nth| RETRANSMISSION * (1 << nth)).sum();
            }
            Defect::LargeMessagesLost => bytes > FULL_PACKET_BYTES,
            Defect::TakesNoCalls => is_called,
            Defect::MakesNoCalls => calls,
            Defect::CutFromSome => true,
            Defect::Stalls | Defect::SlowDisk | Defect::UnreadableCopies => false,
        };
        FOR_GOOD * is_lost.into()
    }
}

/// Mends the node when it is dropped.
struct Affliction(Arc<Cluster>, Arc<Node>, BadLinks);

impl Drop for Affliction {
    fn drop(&mut self) {
        let Self(cluster, node, links) = self;
        cluster.moments.bad_links.lock().retain(|other| other != links);
        match links.defect {
            Defect::Stalls => node.thaw(),
            Defect::SlowDisk => *node.other_jobs_wait.lock() = Duration::ZERO,
            Defect::UnreadableCopies => node.drive.lock().files.fail_reads(false),
            _ => {}
        }
    }
}

impl Defect {
    pub fn random() -> Self {
        *crate::pick(Self::value_variants()).expect("there are defects")
    }

    /// The others are of the network, and so befall a whole node.
    pub fn is_of_one_disk(self) -> bool {
        matches!(self, Self::Stalls | Self::SlowDisk | Self::UnreadableCopies)
    }

    /// Lasts until it is dropped, also through the node's restarts.
    pub async fn afflict(self, cluster: Arc<Cluster>, node: Arc<Node>) -> Infallible {
        cluster.trace.note("defect", (self, node.id));
        let whole = node.id.node().first_disk();
        let links = BadLinks { defect: self, node: whole, peers: self.peers(&cluster, whole) };
        cluster.moments.bad_links.lock().push(links.clone());
        let _mends = Affliction(cluster.clone(), node.clone(), links);
        loop {
            match self {
                Self::Stalls => {
                    node.freeze(State::Frozen);
                    sleep(random_ms(140..=160)).await;
                    node.thaw();
                }
                Self::SlowDisk => *node.other_jobs_wait.lock() = Duration::from_millis(400),
                Self::UnreadableCopies => {
                    node.drive.lock().files.fail_reads(true);
                }
                _ => {}
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    fn peers(self, cluster: &Cluster, node: NodeId) -> Vec<NodeId> {
        let others =
            |nodes: Vec<Arc<Node>>| nodes.into_iter().map(|it| it.id).filter(|id| *id != node);
        match self {
            Self::CutFromSome => others(cluster.gateways()).sample(&mut rand::rng(), 2),
            Self::TakesNoCalls | Self::MakesNoCalls => others(cluster.gateways()).collect(),
            _ => others(cluster.nodes()).collect(),
        }
    }
}
