//! One machine, and the node's process on it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use keyfall_admin::AdminConfig;
use keyfall_catalog::Catalog;
use keyfall_disk::{Disk, MemoryDisk};
use keyfall_gateway::{Gateway, Limits};
use keyfall_keys::RootKeyFile;
use keyfall_member::{Disks, Member};
use keyfall_net::{Net, Role};
use keyfall_node::{Host, KeyNode, NodeConfig, S3Config};
use keyfall_proto::settings::Founder;
use keyfall_proto::view::NodeKind;
use keyfall_replicas::Replicas;
use keyfall_store::{SegmentId, Store};
use keyfall_types::{ChunkId, GroupId, Incarnation, NodeId, Start};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::disk::{Mounted, SEGMENTS};
use super::{Cluster, Drive, founder};
use crate::world::{self, Process, State, WallClock};
use crate::{oracle, random_ms};

/// So that a small body has several chunks.
pub const CHUNK_BYTES: usize = 1024;
pub const ROOT_KEY: &str = "root.key";

#[derive(Clone, Copy, Debug)]
pub enum Crash {
    /// The page cache and the restart proof live on.
    Kill,
    /// Unsynced writes are lost or torn, and the restart proof is gone.
    PowerLoss,
}

impl Crash {
    pub fn random() -> Self {
        if rand::random_bool(0.7) { Self::PowerLoss } else { Self::Kill }
    }
}

pub struct Node {
    pub id: NodeId,
    pub drive: Mutex<Drive>,
    /// Another cluster's, which is mounted in its place.
    pub wrong_drive: Mutex<Option<Drive>>,
    /// A key node's root key is on this, which is never lost.
    pub system_disk: Mutex<MemoryDisk>,
    /// Holds the restart proof.
    memory: Mutex<MemoryDisk>,
    pub wall: WallClock,
    /// These two are for jobs on the segments.
    pub slowest_job_ms: Mutex<u64>,
    pub stalled_until: Mutex<Instant>,
    pub slowest_other_job_ms: Mutex<u64>,
    /// The least that each of those other jobs takes.
    pub other_jobs_wait: Mutex<Duration>,
    /// The chunks that a scenario has taken from it, which no seed's fault does.
    pub taken: Mutex<BTreeSet<ChunkId>>,
    /// What it shares with the other disks of its node.
    disks: Option<Arc<Disks>>,
    life: Mutex<Life>,
}

#[derive(Default)]
struct Life {
    /// `None` while the node is down.
    running: Option<Running>,
    /// Its drive was swapped or damaged, and no start has ended since.
    hides_a_loss: bool,
    has_had_a_loss: bool,
    incarnation_at_loss: Option<Incarnation>,
    /// Each incarnation's first that ended, and so had that incarnation on the disk.
    first_whole_starts: BTreeMap<Incarnation, Start>,
    /// What its store had in its index when it last ran on this drive.
    indexed: Vec<(GroupId, ChunkId, SegmentId)>,
    /// The files as its running start found them, with the bits that have flipped since.
    found: Option<MemoryDisk>,
    clock_has_stopped: bool,
    held_up_until: Duration,
    faulty_until: Duration,
    last_failed_read: Option<Duration>,
}

struct Running {
    process: Process,
    net: Net,
    shutdown: CancellationToken,
    node: Option<Arc<keyfall_node::Node>>,
    read_state: Option<Arc<dyn Fn() -> AppliedState + Send + Sync>>,
}

/// Control's state, with its place in the log.
pub(super) type AppliedState = (u64, keyfall_control::state::State);

/// A process whose start has ended.
#[derive(Clone)]
pub struct Started {
    pub process: Process,
    pub net: Net,
    pub node: Arc<keyfall_node::Node>,
}

/// The parts of a storage node that a client or an oracle uses.
#[derive(Clone)]
pub struct Storage {
    pub process: Process,
    pub member: Member,
    pub store: Store,
    front: Option<Front>,
}

impl std::ops::Deref for Storage {
    type Target = Front;

    fn deref(&self) -> &Front {
        self.front.as_ref().expect("a further disk has no gateway")
    }
}

/// Those that only disk 0 has.
#[derive(Clone)]
pub struct Front {
    pub catalog: Catalog,
    pub replicas: Replicas,
    pub gateway: Gateway,
}

impl Node {
    pub(super) fn new(id: NodeId, disks: u8, first_disk: Option<&Self>) -> Arc<Self> {
        let has_several = disks > 1 && founder(id).kind == NodeKind::Storage;
        let new = || has_several.then(|| Disks::new(0..disks));
        let node = Self {
            id,
            drive: Mutex::default(),
            wrong_drive: Mutex::default(),
            system_disk: Mutex::new(MemoryDisk::new(1 << 20)),
            memory: Mutex::new(MemoryDisk::new(1 << 20)),
            wall: first_disk.map(|it| it.wall.clone()).unwrap_or_default(),
            disks: first_disk.map_or_else(new, |it| it.disks.clone()),
            slowest_job_ms: Mutex::new(2),
            stalled_until: Mutex::new(Instant::now()),
            slowest_other_job_ms: Mutex::new(1),
            other_jobs_wait: Mutex::default(),
            taken: Mutex::default(),
            life: Mutex::default(),
        };
        if node.is_key_node() {
            node.root_key().create().expect("a new disk has no faults");
        }
        Arc::new(node)
    }

    pub fn is_key_node(&self) -> bool {
        founder(self.id).kind != NodeKind::Storage
    }

    pub fn flip_bit(&self, name: &str, offset: usize) {
        let bit = rand::random_range(0..8);
        self.drive.lock().files.flip_bit(name, offset, bit);
        if let Some(found) = &self.life.lock().found
            && found.shared_files().get(name).is_some_and(|bytes| offset < bytes.len())
        {
            found.flip_bit(name, offset, bit);
        }
    }

    pub fn name(&self) -> String {
        founder(self.id).name
    }

    pub fn root_key(&self) -> RootKeyFile {
        RootKeyFile::on(Arc::new(self.system_disk.lock().clone()), ROOT_KEY)
    }

    /// Its process and its end of the network, from the moment it is started.
    pub fn process(&self) -> Option<(Process, Net)> {
        self.life.lock().running.as_ref().map(|run| (run.process.clone(), run.net.clone()))
    }

    pub fn started(&self) -> Option<Started> {
        let life = self.life.lock();
        let Running { process, net, node, .. } = life.running.as_ref()?;
        Some(Started { process: process.clone(), net: net.clone(), node: node.clone()? })
    }

    /// A voter's, also while it starts.
    pub(super) fn applied_state(&self) -> Option<AppliedState> {
        let read = self.life.lock().running.as_ref()?.read_state.clone()?;
        Some(read())
    }

    pub fn storage(&self) -> Option<Storage> {
        let Started { process, node, .. } = self.started()?;
        let front = node.storage().map(|parts| Front {
            catalog: parts.catalog.clone(),
            replicas: parts.replicas.clone(),
            gateway: parts.gateway.clone(),
        });
        let store = match &*node {
            keyfall_node::Node::Storage(parts) => parts.store.clone(),
            keyfall_node::Node::FurtherDisk(parts) => parts.store.clone(),
            keyfall_node::Node::Key(_) => return None,
        };
        Some(Storage { process, member: node.member().clone(), store, front })
    }

    /// Whether it runs, and holds a lease by its own clock.
    pub fn has_lease(&self) -> bool {
        self.started().is_some_and(|Started { process, node, .. }| {
            process.state() == State::Running && process.by_its_clock(|| node.member().has_lease())
        })
    }

    /// The same for either of its leases.
    pub fn may_serve_clients(&self) -> bool {
        self.started().is_some_and(|Started { process, node, .. }| {
            process.state() == State::Running
                && process.by_its_clock(|| node.member().may_serve_clients())
        })
    }

    /// Its parts, if it would take a client's request now.
    pub fn taking_clients(&self) -> Option<Storage> {
        self.storage().filter(|storage| self.may_serve_clients() && !storage.member.is_evicted())
    }

    /// The same, if its store serves too.
    pub fn serving(&self) -> Option<Storage> {
        self.storage().filter(|storage| self.has_lease() && !storage.member.is_evicted())
    }

    /// Does nothing if it runs, or is a key node that has left for good.
    pub fn start(self: &Arc<Self>, cluster: &Arc<Cluster>) {
        if self.process().is_some() || cluster.control.view().is_former_key_node(self.id) {
            return;
        }
        cluster.trace.note("start", self.id);
        // It was down until now.
        self.note_fault(Duration::ZERO);
        let process =
            Process::start(tracing::error_span!("node", id = %self.id), self.wall.clone());
        cluster.network.place(self.id, process.handle().clone());
        let role = if self.is_key_node() { Role::Key } else { Role::Storage };
        let (net, shutdown) = (cluster.network.join(self.id, role), CancellationToken::new());
        let files = self.wrong_drive.lock().as_ref().unwrap_or(&self.drive.lock()).whole();
        let data = Mounted {
            cluster: cluster.clone(),
            node: self.clone(),
            process: process.clone(),
            files,
        };
        let serving = self.clone().serve(data, net.clone(), shutdown.clone());
        self.life.lock().running =
            Some(Running { process: process.clone(), net, shutdown, node: None, read_state: None });

        // When the process ends by itself, its supervisor starts it again.
        let (this, cluster) = (self.clone(), cluster.clone());
        tokio::spawn(async move {
            if let Some(cause) = process.run(serving).await.filter(|_| process.is_alive()) {
                cluster.trace.note("exit", (this.id, &cause));
                this.end(&cluster, Crash::Kill);
                this.vouch_as_advised(&cluster, &cause);
                sleep(random_ms(1..=1000)).await;
                this.start(&cluster);
            }
        });
    }

    /// The operator makes the empty superblock that a refusal of the node's own volume names.
    fn vouch_as_advised(&self, cluster: &Cluster, refusal: &str) {
        let is_named =
            |it: &&str| refusal.contains(&format!("make the empty file {it}/superblock"));
        let named = ["control", "audit"].into_iter().find(is_named);
        let Some(folder) = named.filter(|_| self.wrong_drive.lock().is_none()) else { return };
        cluster.trace.note("vouched", (self.id, folder));
        // If a fault prevents this, the next refusal asks again.
        let volume: &dyn Disk = &self.drive.lock().whole().at(folder);
        _ = volume.replace_file("superblock", &[]);
    }

    /// As SIGTERM does. Its supervisor then starts it again.
    pub fn stop_cleanly(&self) {
        self.life.lock().running.iter().for_each(|running| running.shutdown.cancel());
    }

    pub fn crash(&self, cluster: &Cluster, crash: Crash) {
        if let Some(started) = self.started().filter(|_| self.runs_steadily_since().is_some()) {
            cluster.fences.note_crash(started.node.member().clone());
        }
        self.end(cluster, crash);
    }

    fn end(&self, cluster: &Cluster, crash: Crash) {
        cluster.trace.note("crash", (self.id, crash));
        if self.is_key_node() {
            // Or the state that it has applied might be seen nowhere for a while.
            cluster.state();
            oracle::check_key_node(cluster, self);
        }
        if let Some(Storage { store, .. }) = self.storage() {
            let entries = |group| {
                store.all_entries(group).map(move |entry| (group, entry.chunk, entry.segment))
            };
            self.life.lock().indexed = store.groups().into_iter().flat_map(entries).collect();
        }
        let running = self.life.lock().running.take();
        running.inspect(|running| running.process.set_state(State::Killed));
        cluster.network.crash(self.id);
        for files in [&mut self.drive.lock().files, &mut self.system_disk.lock()] {
            *files = match crash {
                Crash::Kill => files.crash(),
                Crash::PowerLoss => files.power_loss(rand::random()),
            };
        }
        let mut memory = self.memory.lock();
        *memory = memory.crash();
        if let Crash::PowerLoss = crash {
            *memory = MemoryDisk::new(1 << 20);
        }
    }

    pub fn freeze(&self, state: State) {
        let mut life = self.life.lock();
        life.running.iter().for_each(|running| running.process.set_state(state));
        life.clock_has_stopped |= state == State::Paused;
    }

    pub fn thaw(&self) {
        if let Some((process, _)) = self.process().filter(|run| run.0.state() != State::Running) {
            process.set_state(State::Running);
            self.note_hold_up();
        }
    }

    pub(super) fn note_hold_up(&self) {
        self.life.lock().held_up_until = world::elapsed();
    }

    pub fn note_fault(&self, lasting: Duration) {
        let mut life = self.life.lock();
        life.faulty_until = life.faulty_until.max(world::elapsed() + lasting);
    }

    pub(super) fn note_failed_read(&self) {
        self.life.lock().last_failed_read = Some(world::elapsed());
    }

    /// Whether its disk has failed a read of a segment since then.
    pub fn has_failed_a_read_since(&self, since: Duration) -> bool {
        self.life.lock().last_failed_read.is_some_and(|at| at >= since)
    }

    /// Whether it has been down or frozen since then, or its disk slow or failing.
    pub fn had_a_fault_since(&self, since: Duration) -> bool {
        let runs = self.process().is_some_and(|(process, _)| process.state() == State::Running);
        let life = self.life.lock();
        !runs || life.faulty_until.max(life.held_up_until) >= since
    }

    /// When it was last thawed, or waited long for its disk. `None` if its clock has ever stopped.
    pub fn runs_steadily_since(&self) -> Option<Duration> {
        let life = self.life.lock();
        (!life.clock_has_stopped).then_some(life.held_up_until)
    }

    /// Crashes the node, and gives it another drive. Returns the one that it had.
    /// Its restart proof goes too, since that would show up an old log at once.
    pub fn swap_drive(&self, cluster: &Cluster, drive: Drive) -> Drive {
        let taken = self.swap_drive_and_keep_proof(cluster, drive);
        *self.memory.lock() = MemoryDisk::new(1 << 20);
        taken
    }

    /// As [`Self::swap_drive`], on a machine that stays up.
    pub fn swap_drive_and_keep_proof(&self, cluster: &Cluster, drive: Drive) -> Drive {
        self.crash(cluster, Crash::Kill);
        let known = cluster.control.view().nodes.get(&self.id).map(|node| node.incarnation);
        let mut life = self.life.lock();
        (life.hides_a_loss, life.has_had_a_loss, life.incarnation_at_loss) = (true, true, known);
        life.indexed.clear();
        drop(life);
        cluster.losses.lock().insert(self.id);
        cluster.swaps.lock().push(self.id);
        cluster.keys.forget_disk(self.id);
        std::mem::replace(&mut self.drive.lock(), drive)
    }

    /// Whether its drive was swapped, and control may not know that yet.
    pub fn hides_a_loss(&self) -> bool {
        self.life.lock().hides_a_loss
    }

    /// The one that it had when its drive was last swapped or damaged.
    pub fn incarnation_at_loss(&self) -> Option<Incarnation> {
        self.life.lock().incarnation_at_loss
    }

    /// Whether its drive had `incarnation` by `start`, and has never been swapped or damaged.
    pub fn has_its_first_drive(&self, incarnation: Incarnation, start: Start) -> bool {
        let life = self.life.lock();
        let first = life.first_whole_starts.get(&incarnation);
        first.is_some_and(|first| *first <= start) && !life.has_had_a_loss
    }

    /// Returns why the process ends.
    async fn serve(
        self: Arc<Self>,
        data: Mounted,
        net: Net,
        shutdown: CancellationToken,
    ) -> String {
        let (cluster, process) = (data.cluster.clone(), data.process.clone());
        let is_founder = cluster.genesis.nodes.iter().any(|founder| founder.id == self.id);
        let segments = match (!self.is_key_node()).then(|| data.folder(SEGMENTS)).transpose() {
            Ok(segments) => segments,
            Err(error) => return error.to_string(),
        };
        let (this, its_process) = (self.clone(), process.clone());
        let host = Host {
            on_control: Box::new(move |control| {
                if its_process.is_alive() && this.wrong_drive.lock().is_none() {
                    let read = Arc::new(control.state_reader());
                    this.life.lock().running.as_mut().expect("it runs").read_state = Some(read);
                }
            }),
            note_roots: Box::new(drop),
            data: Arc::new(data),
            memory: Some(Arc::new(self.memory.lock().clone())),
            segments,
            disks: self.disks.clone(),
            chunk_bytes: CHUNK_BYTES,
            genesis: (is_founder && self.is_key_node()).then(|| cluster.genesis.clone()),
            root_key: self
                .is_key_node()
                .then(|| Box::pin(std::future::ready(Ok(self.root_key()))) as _),
            custodian: (!self.is_key_node())
                .then(|| cluster.network.join(self.id, Role::Custodian)),
        };
        let (config, found) = (self.config(&cluster), self.drive.lock().files.image());
        self.life.lock().found = Some(found.clone());
        let node =
            match shutdown.run_until_cancelled(keyfall_node::Node::start(&config, host, net)).await
            {
                Some(Ok(node)) => Arc::new(node),
                Some(Err(error)) => return format!("{error:#}"),
                None => return "stopped".into(),
            };
        if !process.is_alive() {
            return "killed".into();
        }
        assert!(self.wrong_drive.lock().is_none(), "{} runs on another cluster's disk", self.id);
        {
            let mut life = self.life.lock();
            life.running.as_mut().expect("it runs").node = Some(node.clone());
            (life.hides_a_loss, life.found) = (false, None);
            let member = node.member();
            life.first_whole_starts.entry(member.incarnation()).or_insert(member.start());
        }
        let indexed = std::mem::take(&mut self.life.lock().indexed);
        oracle::check_start(&cluster, &self, &indexed, &found);
        if let Some(Storage { store, .. }) = self.storage() {
            tokio::spawn(oracle::check_drops(cluster.clone(), self.id, store));
        }
        // A storage node can be the first to show a view, if control's leader is still starting.
        let views = node.control().map_or_else(|| node.member().watch(), |control| control.view());
        tokio::spawn(cluster.follow(views));
        match shutdown.run_until_cancelled(node.must_restart()).await {
            Some(cause) => cause,
            None => {
                node.stop().await;
                "stopped".into()
            }
        }
    }

    fn config(&self, cluster: &Cluster) -> NodeConfig {
        let Founder { name, kind, address, .. } = founder(self.id);
        let zone = super::zone_of(self.id, cluster.zones);
        let (listen, view) = (SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), cluster.control.view());
        let limits = Limits { client_timeout: Duration::from_mins(10), ..Limits::default() };
        let region = S3Config::default_region();
        // The operator keeps the list in every config up to date.
        let founders = cluster.genesis.nodes.iter().filter(|node| node.kind == NodeKind::KeyVoter);
        let mut voters: Vec<_> = view.key_voters().collect();
        if voters.is_empty() {
            voters.extend(founders.map(|node| node.id));
        }
        NodeConfig {
            name,
            kind,
            zone,
            listen,
            advertise: address,
            data_dir: "data".into(),
            disks: BTreeMap::new(),
            catalog_only: false,
            identity_dir: "identity".into(),
            root_key: None,
            kms: None,
            backup: None,
            genesis: None,
            admin: AdminConfig { listen, tokens: None },
            s3: Some(S3Config {
                trusted_proxies: Vec::new(),
                proxy_protocol_from: Vec::new(),
                lifecycle_day: S3Config::whole_day(),
                listen,
                tls: false,
                certificate: None,
                domain: None,
                region,
                limits,
            }),
            key_nodes: voters
                .into_iter()
                .map(|id| KeyNode { id, address: founder(id).address })
                .collect(),
        }
    }
}
