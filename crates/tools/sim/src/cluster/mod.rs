//! The simulated cluster, and the handles by which faults and oracles reach into it.

mod control;
mod disk;
mod node;
mod ranges;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keyfall_control::state::State;
use keyfall_net::memory::Network;
use keyfall_proto::settings::{Founder, Genesis, Settings};
use keyfall_proto::view::NodeKind;
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::control::Control;
pub use self::disk::{CAPACITY_BYTES, Drive, LONGEST_STALL};
pub use self::node::{Crash, Node, Storage};
pub use self::ranges::Ranges;
use crate::oracle::Fences;
use crate::trace::Trace;

pub const KEY_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub const TENANTS: [TenantId; 2] = [TenantId(1), TenantId(2)];
/// One for overwrites and deletes, and one for versions and holds.
pub const PLAIN_BUCKET: &str = "plain";
pub const LOCKED_BUCKET: &str = "locked";
const FIRST_STORAGE_NODE: u32 = 11;
const CATALOG_HOST: NodeId = NodeId(99);

pub struct Cluster {
    pub trace: Trace,
    pub network: Network,
    pub control: Control,
    pub ranges: Ranges,
    pub fences: Fences,
    /// Chunks of which one copy has had a bit flipped.
    pub rotted: Mutex<BTreeSet<ChunkId>>,
    /// The one node whose reads may fail. With another down, a chunk can then seem lost for a time.
    pub failing_reader: OnceLock<NodeId>,
    /// Groups that were filled while no node that was up could read some copy.
    pub doubted: Mutex<BTreeSet<GroupId>>,
    nodes: Mutex<BTreeMap<NodeId, Arc<Node>>>,
}

/// Short enough that a run of under a minute meets evictions, scrubs and the end of a grace.
fn settings() -> Settings {
    Settings {
        lease: Duration::from_secs(3),
        evict_after: Duration::from_secs(6),
        delete_grace: Duration::from_secs(2),
        compare_every: Duration::from_secs(15),
        scrub_every: Duration::from_secs(16),
        ..Settings::default()
    }
}

fn founder(id: NodeId) -> Founder {
    let kind = if KEY_NODES.contains(&id) { NodeKind::KeyVoter } else { NodeKind::Storage };
    let name = format!("n{id}");
    Founder { id, kind, address: name.clone(), zone: name.clone(), name }
}

impl Cluster {
    /// Returns once every node serves. Needs a runtime whose clock is paused.
    pub async fn start(storage_nodes: u32) -> Arc<Self> {
        let storage = (FIRST_STORAGE_NODE..).map(NodeId).take(storage_nodes as usize);
        let ids: Vec<_> = KEY_NODES.into_iter().chain(storage).collect();
        let nodes = ids.iter().copied().map(founder).collect();
        let trace = Trace::default();
        let control = Control::found(trace.now(), Genesis { settings: settings(), nodes });
        let cluster = Arc::new(Self {
            ranges: Ranges::new(&control.view().first_ranges[0]),
            network: Network::new(rand::random()),
            trace,
            control,
            fences: Fences::default(),
            rotted: Mutex::default(),
            failing_reader: OnceLock::new(),
            doubted: Mutex::default(),
            nodes: Mutex::default(),
        });
        cluster.network.set_delay(Duration::ZERO, Duration::from_millis(2));
        tokio::spawn(cluster.clone().lead_control());
        tokio::spawn(cluster.clone().lead_ranges());
        ids.into_iter().for_each(|id| cluster.add(id));
        let all_serve = || cluster.storage_nodes().iter().all(|node| node.serving().is_some());
        assert!(until(Duration::from_secs(10), all_serve).await, "the cluster does not start");
        cluster
    }

    fn add(self: &Arc<Self>, id: NodeId) {
        let node = Node::new(id);
        self.nodes.lock().insert(id, node.clone());
        node.start(self);
    }

    pub fn add_storage_node(self: &Arc<Self>) {
        let id = NodeId(FIRST_STORAGE_NODE + self.storage_nodes().len() as u32);
        self.trace.note("join", id);
        self.add(id);
    }

    pub fn node(&self, id: NodeId) -> Arc<Node> {
        self.nodes.lock()[&id].clone()
    }

    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().values().cloned().collect()
    }

    pub fn storage_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes().into_iter().filter(|node| !KEY_NODES.contains(&node.id)).collect()
    }

    /// Every address on the network.
    pub fn hosts(&self) -> Vec<NodeId> {
        self.nodes.lock().keys().copied().chain([CATALOG_HOST]).collect()
    }

    pub fn state(&self) -> State {
        self.control.state()
    }
}

/// Whether `condition` came to hold within `limit`.
pub async fn until(limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        sleep(Duration::from_millis(100)).await;
    }
    true
}
