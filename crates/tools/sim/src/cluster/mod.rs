//! The simulated cluster, and the handles by which faults and oracles reach into it.

mod control;
mod defects;
mod disk;
mod moments;
mod node;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keyfall_net::memory::Network;
use keyfall_proto::settings::{Founder, Genesis, Settings};
use keyfall_proto::view::{NodeKind, disk_name};
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::control::Control;
pub use self::defects::Defect;
pub use self::disk::{CAPACITY_BYTES, Drive, WHOLE_CAPACITY_BYTES};
pub use self::moments::{Lag, Moment, Moments};
pub use self::node::{CHUNK_BYTES, Crash, Node, ROOT_KEY, Started, Storage};
use crate::clients::History;
use crate::operator::{self, Tenant};
use crate::oracle::{Excuses, Fences, Keys, Moves, Notes, Scans};
use crate::trace::Trace;

/// One for overwrites and deletes, and one for versions and holds.
pub const PLAIN_BUCKET: &str = "plain";
pub const LOCKED_BUCKET: &str = "locked";
pub const USUAL_DELAY: Duration = Duration::from_millis(2);
const FIRST_STORAGE_NODE: u32 = 11;

/// The cluster that is founded.
#[derive(Clone, Debug)]
pub struct Shape {
    pub key_nodes: u32,
    pub storage_nodes: u32,
    /// Of each storage node. Each disk is a [`Node`] here, so every fault strikes single disks.
    pub disks: u8,
    /// The nodes are dealt out to this many. Without it, each is a zone of its own.
    pub zones: Option<u32>,
    pub settings: Settings,
}

impl Shape {
    /// Its times are so short that a run of under a minute meets evictions and scrubs.
    pub fn of(storage_nodes: u32) -> Self {
        let settings = Settings {
            lease: Duration::from_secs(3),
            evict_after: Duration::from_secs(6),
            delete_grace: Duration::from_secs(2),
            compare_every: Duration::from_secs(15),
            scrub_every: Duration::from_secs(16),
            ..Settings::default()
        };
        Self { key_nodes: 3, storage_nodes, disks: 1, zones: None, settings }
    }
}

pub struct Cluster {
    pub trace: Trace,
    pub network: Network,
    pub moments: Arc<Moments>,
    pub control: Control,
    pub history: History,
    pub fences: Fences,
    pub keys: Keys,
    pub notes: Notes,
    pub scans: Scans,
    pub excuses: Excuses,
    pub absences: crate::oracle::Absences,
    /// The nodes whose disk was lost, and that Keyfall has not called settled since.
    pub losses: Mutex<BTreeSet<NodeId>>,
    /// Every loss so far.
    pub swaps: Mutex<Vec<NodeId>>,
    /// A node in `losses` whose disk went back by less than a lease renewal.
    pub rolled_back: Mutex<Option<NodeId>>,
    pub a_clock_was_ahead: AtomicBool,
    /// Chunks of which one copy has had a bit flipped.
    pub rotted: Mutex<BTreeSet<ChunkId>>,
    /// Chunks that a move has left behind for a reason.
    pub left_behind: Mutex<BTreeSet<ChunkId>>,
    /// Groups that were moving while fewer than two members were up or supplied copies, or one had
    /// gone back by a moment. Each may have left a chunk, until it neither moves nor is in doubt.
    pub moved_from_few: Mutex<BTreeSet<GroupId>>,
    pub moves: Moves,
    /// By its id, whom each drain or eviction names that has not succeeded. It may still apply.
    pub unconfirmed_orders: Mutex<BTreeMap<u64, Vec<NodeId>>>,
    /// Those that its nodes had in another cluster.
    pub other_drives: OnceLock<BTreeMap<NodeId, Drive>>,
    genesis: Genesis,
    disks: u8,
    zones: Option<u32>,
    tenants: OnceLock<[Tenant; 2]>,
    nodes: Mutex<BTreeMap<NodeId, Arc<Node>>>,
}

fn founder(id: NodeId) -> Founder {
    let kind = if id.0 < FIRST_STORAGE_NODE { NodeKind::KeyVoter } else { NodeKind::Storage };
    let node = format!("n{}", id.node());
    let name =
        if id.is_further_disk() { disk_name(&node, id.disk().number()) } else { node.clone() };
    Founder { id, kind, address: format!("{node}:1"), zone: node, name }
}

fn zone_of(id: NodeId, zones: Option<u32>) -> String {
    zones.map_or_else(|| founder(id).zone, |zones| format!("z{}", id.node().first_disk().0 % zones))
}

fn disks_of(node: u32, count: u8) -> impl Iterator<Item = NodeId> {
    (0..count).map(move |disk| NodeId(node).node().disk(disk).member())
}

impl Cluster {
    /// Returns once every node serves, and two tenants exist. Call it inside a story.
    pub async fn start(shape: Shape) -> Arc<Self> {
        let cluster = Self::launch(shape);
        cluster.finish_founding().await;
        cluster
    }

    /// Starts every node's process, and waits for none.
    pub fn launch(shape: Shape) -> Arc<Self> {
        let storage = (FIRST_STORAGE_NODE..).take(shape.storage_nodes as usize);
        let storage = storage.flat_map(|node| disks_of(node, shape.disks));
        let ids: Vec<_> = (1..=shape.key_nodes).map(NodeId).chain(storage).collect();
        let in_zone = |id: &NodeId| Founder { zone: zone_of(*id, shape.zones), ..founder(*id) };
        let nodes = ids.iter().map(in_zone).collect();
        let (trace, control, history, fences, keys) = Default::default();
        let (scans, losses, a_clock_was_ahead, rotted, tenants) = Default::default();
        let cluster = Arc::new(Self {
            trace,
            network: Network::new(rand::random()),
            moments: Arc::default(),
            control,
            history,
            fences,
            keys,
            notes: Notes::default(),
            scans,
            excuses: Excuses::default(),
            absences: Default::default(),
            losses,
            swaps: Mutex::default(),
            rolled_back: Mutex::default(),
            a_clock_was_ahead,
            rotted,
            left_behind: Mutex::default(),
            moved_from_few: Mutex::default(),
            moves: Moves::default(),
            unconfirmed_orders: Mutex::default(),
            other_drives: OnceLock::new(),
            zones: shape.zones,
            disks: shape.disks,
            genesis: Genesis { settings: shape.settings, nodes },
            tenants,
            nodes: Mutex::default(),
        });
        cluster.network.set_delay(Duration::ZERO, USUAL_DELAY);
        let moments = cluster.moments.clone();
        cluster.network.watch(move |message| moments.note_message(message));
        ids.into_iter().for_each(|id| cluster.add(id));
        cluster
    }

    /// Returns once every node that runs serves, and two tenants exist.
    pub async fn finish_founding(&self) {
        let mut running = self.nodes();
        running.retain(|node| node.process().is_some());
        let all_serve = || running.iter().all(|node| node.has_lease());
        assert!(until(Duration::from_secs(10), all_serve).await, "the cluster does not start");
        let tenants = operator::create_tenants(self, ["large", "small"]).await;
        self.tenants.get_or_init(|| tenants);
    }

    fn add(self: &Arc<Self>, id: NodeId) {
        let first = id.is_further_disk().then(|| self.node(id.node().first_disk()));
        let node = Node::new(id, self.disks, first.as_deref());
        self.nodes.lock().insert(id, node.clone());
        node.start(self);
    }

    /// Starts a node that the cluster has never had.
    pub fn join(self: &Arc<Self>, kind: NodeKind) {
        let alike = if kind == NodeKind::Storage { self.gateways() } else { self.key_nodes() };
        let id = NodeId(alike.last().expect("there are founders").id.0 + 1);
        self.trace.note("join", id);
        let disks = if kind == NodeKind::Storage { self.disks } else { 1 };
        disks_of(id.0, disks).for_each(|id| self.add(id));
    }

    pub fn tenants(&self) -> &[Tenant; 2] {
        self.tenants.get().expect("the cluster has started")
    }

    pub fn tenant(&self, id: TenantId) -> &Tenant {
        self.tenants().iter().find(|tenant| tenant.id == id).expect("there is such a tenant")
    }

    pub fn node(&self, id: NodeId) -> Arc<Node> {
        self.nodes.lock()[&id].clone()
    }

    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().values().cloned().collect()
    }

    pub fn storage_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes().into_iter().filter(|node| !node.is_key_node()).collect()
    }

    /// Disk 0 of each storage node.
    pub fn gateways(&self) -> Vec<Arc<Node>> {
        self.storage_nodes().into_iter().filter(|node| !node.id.is_further_disk()).collect()
    }

    /// The nodes of both kinds that share a zone with this one, and itself.
    pub fn zone_around(&self, id: NodeId) -> Vec<Arc<Node>> {
        let zone = zone_of(id, self.zones);
        self.nodes().into_iter().filter(|node| zone_of(node.id, self.zones) == zone).collect()
    }

    /// The one that it was founded with.
    pub fn shape(&self) -> Shape {
        let key_nodes = self.founding_key_nodes() as u32;
        let storage_nodes = (self.genesis.nodes.len() as u32 - key_nodes) / u32::from(self.disks);
        Shape {
            key_nodes,
            storage_nodes,
            disks: self.disks,
            zones: self.zones,
            settings: self.genesis.settings.clone(),
        }
    }

    pub fn founding_key_nodes(&self) -> usize {
        self.genesis.nodes.iter().filter(|node| node.kind != NodeKind::Storage).count()
    }

    pub fn key_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes().into_iter().filter(|node| node.is_key_node()).collect()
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
