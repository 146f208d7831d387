//! Nodes 1, 2, ... that can be crashed, stopped, rolled back and wiped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use keyfall_disk::MemoryDisk;
use keyfall_net::Role;
use keyfall_net::memory::Network;
use keyfall_raft::{
    Absence, Founding, Group, GroupKey, Host, HostConfig, LogKey, OpenError, ReplicaId, VoteGate,
};
use keyfall_types::{Incarnation, NodeId, Start, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::journal::Journals;

pub const GROUP: GroupKey = GroupKey(1);

/// The files of a node.
pub type Disk = BTreeMap<String, Vec<u8>>;

pub const DISK_BYTES: u64 = 1 << 30;

pub struct Cluster {
    pub network: Network,
    pub checkpoint_entries: u64,
    /// Beside the machines' files, unless this names a folder.
    pub log_folder: Option<&'static str>,
    pub log_key: Option<Arc<dyn LogKey>>,
    /// As on storage nodes, and not on key nodes.
    pub starts_are_known: bool,
    /// What a key node's clock says as it starts.
    pub date: Timestamp,
    absences: Arc<Mutex<BTreeMap<u32, Absence>>>,
    /// The nodes that all others suspect of having been restored with their memory.
    pub in_doubt: Arc<Mutex<Vec<u32>>>,
    /// For the latest process of each node.
    is_cut_off: BTreeMap<u32, Arc<AtomicBool>>,
    pub vote_gates: BTreeMap<u32, VoteGate>,
    pub role: Role,
    pub entry_gates: BTreeMap<u32, VoteGate>,
    pub incarnations: BTreeMap<u32, Incarnation>,
    pub nets: BTreeMap<u32, keyfall_net::Net>,
    pub disks: BTreeMap<u32, MemoryDisk>,
    /// Where each machine keeps its restart proof.
    pub memories: BTreeMap<u32, MemoryDisk>,
    pub starts: BTreeMap<NodeId, Start>,
    power_cuts: u64,
    running: BTreeMap<u32, Arc<Journals>>,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let network = Network::new(seed);
        network.set_delay(Duration::from_millis(1), Duration::from_millis(2));
        Self {
            network,
            checkpoint_entries: 40,
            log_folder: None,
            log_key: None,
            starts_are_known: true,
            date: Timestamp(0),
            absences: Arc::default(),
            in_doubt: Arc::default(),
            is_cut_off: BTreeMap::new(),
            vote_gates: BTreeMap::new(),
            role: Role::Storage,
            entry_gates: BTreeMap::new(),
            incarnations: BTreeMap::new(),
            nets: BTreeMap::new(),
            disks: BTreeMap::new(),
            memories: BTreeMap::new(),
            starts: BTreeMap::new(),
            power_cuts: seed << 32,
            running: BTreeMap::new(),
        }
    }

    /// Their clocks stand still, so no date tells which start is later.
    pub fn of_key_nodes(seed: u64) -> Self {
        let mut cluster = Self::new(seed);
        cluster.starts_are_known = false;
        cluster
    }

    /// One group on `voters` nodes, led by node 1, that has committed the command "a".
    pub async fn of(voters: u32) -> Self {
        Self::new(0).found(voters).await
    }

    pub async fn found(mut self, voters: u32) -> Self {
        for node in 1..=voters {
            self.start(node).await;
        }
        self.found_group(GROUP, voters).await;
        self.commit("a").await;
        self.converge(GROUP).await;
        self
    }

    pub async fn found_group(&self, group: GroupKey, voters: u32) {
        let members: Vec<_> = (1..=voters).map(founder).collect();
        let founding = Founding { group, members, first_leader: NodeId(1), parent: None };
        for node in 1..=voters {
            self.running[&node].found(founding.clone()).await;
        }
    }

    pub async fn start(&mut self, node: u32) {
        self.open(node, false).await.unwrap();
    }

    pub async fn open(&mut self, node: u32, clean_stop: bool) -> Result<(), OpenError> {
        let incarnation = self.incarnations.get(&node).copied().unwrap_or(Incarnation::FIRST);
        let disk = self.disks.entry(node).or_insert_with(|| MemoryDisk::new(DISK_BYTES));
        let disk: Arc<dyn keyfall_disk::Disk> = Arc::new(disk.clone());
        let log = self.log_folder.map_or(Ok(disk.clone()), |name| disk.folder(name))?;
        let memory = self.memories.entry(node).or_insert_with(|| MemoryDisk::new(DISK_BYTES));
        let (absences, in_doubt) = (self.absences.clone(), self.in_doubt.clone());
        let is_cut_off = Arc::<AtomicBool>::default();
        self.is_cut_off.insert(node, is_cut_off.clone());
        self.starts.entry(NodeId(node)).or_default().0 += 1;
        let known = Vec::from_iter(self.starts.keys().copied());
        let config = HostConfig {
            starts: self.starts.clone(),
            absence: Arc::new(move |node| match is_cut_off.load(Ordering::SeqCst) {
                true => Absence::Abandoned,
                false => absences.lock().get(&node.0).copied().unwrap_or_default(),
            }),
            may_have_gone_back: Arc::new(move |node| in_doubt.lock().contains(&node.0)),
            possible_holders: Arc::new(move || Some(known.clone())),
            memory: Some(Arc::new(memory.clone())),
            clean_stop: clean_stop && self.starts_are_known,
            log_must_exist: self.disks[&node].files().contains_key("journal-1"),
            log_key: self.log_key.clone(),
            checkpoint_entries: self.checkpoint_entries,
            vote_gate: self.vote_gates.get(&node).cloned(),
            entry_gate: self.entry_gates.get(&node).cloned(),
            ..HostConfig::new(log, incarnation, self.role)
        };
        let journals = Journals::new(disk);
        let net = self.network.join(NodeId(node), self.role);
        self.nets.insert(node, net.clone());
        let host = match self.starts_are_known {
            true => Host::open(net, config, journals.clone()).await?,
            false => Host::open_self_numbered(net, config, journals.clone(), self.date).await?,
        };
        *journals.host.lock() = Some(host);
        self.running.insert(node, journals);
        Ok(())
    }

    /// Starts a copy of a running node, and returns the original, which only `callers` still reach.
    pub async fn start_copy(&mut self, node: u32, callers: &[u32]) -> Host {
        let original = self.running[&node].host.lock().take().unwrap();
        self.network.supplant(NodeId(node), &Vec::from_iter(callers.iter().copied().map(NodeId)));
        self.disks.insert(node, self.disks[&node].image());
        self.memories.remove(&node);
        self.start(node).await;
        original
    }

    /// A power cut, which loses the restart proof and some of what was not synced.
    pub async fn crash(&mut self, node: u32) {
        self.end_process(node);
        self.cut_power(node);
        sleep(Duration::from_millis(1)).await;
    }

    /// The process dies, and its machine stays up.
    pub async fn kill(&mut self, node: u32) {
        self.end_process(node);
        self.disks.insert(node, self.disks[&node].crash());
        self.memories.insert(node, self.memories[&node].crash());
        sleep(Duration::from_millis(1)).await;
    }

    fn end_process(&mut self, node: u32) {
        self.network.crash(NodeId(node));
        self.running.remove(&node).unwrap().host.lock().take();
    }

    fn cut_power(&mut self, node: u32) {
        self.power_cuts += 1;
        self.disks.insert(node, self.disks[&node].power_loss(self.power_cuts));
        self.memories.remove(&node);
    }

    /// A clean stop, and then a reboot.
    pub async fn stop(&mut self, node: u32) {
        self.stop_process(node).await;
        self.cut_power(node);
    }

    /// A clean stop on a machine that stays up.
    pub async fn stop_process(&mut self, node: u32) {
        match self.starts_are_known {
            true => self.host(node).stop().await,
            false => self.host(node).stop_on_record().await,
        }
        self.kill(node).await;
    }

    pub async fn copy_disk(&self, node: u32) -> Disk {
        sleep(Duration::from_millis(1)).await;
        self.disks[&node].files()
    }

    pub fn replace_disk(&mut self, node: u32, files: &Disk) {
        let memory = MemoryDisk::new(DISK_BYTES);
        let disk: &dyn keyfall_disk::Disk = &memory;
        files.iter().for_each(|(name, bytes)| disk.replace_file(name, bytes).unwrap());
        self.disks.insert(node, memory);
    }

    pub fn give_up(&self, nodes: impl IntoIterator<Item = u32>, absence: Absence) {
        self.absences.lock().extend(nodes.into_iter().map(|node| (node, absence)));
    }

    pub fn cut(&self, node: u32, others: &[u32]) {
        others.iter().for_each(|other| self.network.cut(NodeId(node), NodeId(*other)));
    }

    /// Until the flag is cleared, this process calls and answers nobody, though a copy of it may.
    /// It takes all others for abandoned meanwhile, so it must have recovered.
    pub fn cut_off_process(&self, node: u32) -> Arc<AtomicBool> {
        assert!(self.host(node).is_complete());
        self.is_cut_off[&node].store(true, Ordering::SeqCst);
        self.is_cut_off[&node].clone()
    }

    pub fn nodes(&self) -> Vec<u32> {
        self.running.keys().copied().collect()
    }

    pub fn journals(&self, node: u32) -> Arc<Journals> {
        self.running[&node].clone()
    }

    pub fn host(&self, node: u32) -> Host {
        self.running[&node].host.lock().clone().unwrap()
    }

    pub fn group(&self, node: u32) -> Group {
        self.host(node).group(GROUP).unwrap()
    }

    pub fn journal(&self, node: u32, group: GroupKey) -> Option<Arc<crate::journal::Journal>> {
        self.running[&node].opened.lock().get(&group).cloned()
    }

    pub fn commands(&self, node: u32, group: GroupKey) -> Vec<Bytes> {
        self.journal(node, group).map(|journal| journal.commands()).unwrap_or_default()
    }

    /// The running replica that leads in the highest term.
    pub fn find_leader(&self, group: GroupKey) -> Option<Group> {
        let replicas = self.nodes().into_iter().filter_map(|node| self.host(node).group(group));
        replicas.filter(Group::is_leader).max_by_key(|replica| replica.status().term)
    }

    pub async fn leader(&self, group: GroupKey) -> Group {
        confirmed_leader(|| self.find_leader(group)).await
    }

    pub async fn commit(&self, command: impl Into<Bytes>) {
        self.leader(GROUP).await.propose(command.into()).await.unwrap();
    }

    pub async fn commit_many(&self, count: u32) {
        for number in 0..count {
            self.commit(number.to_string()).await;
        }
    }

    /// Waits until every running member has the leader's commands, and returns them.
    pub async fn converge(&self, group: GroupKey) -> Vec<Bytes> {
        let leader = self.leader(group).await;
        let commands = self.commands(leader.id().node.0, group);
        let status = leader.status();
        let members = status.voters.union(&status.learners).map(|member| member.node.0);
        for node in members.filter(|node| self.running.contains_key(node)) {
            eventually("a replica catches up", || self.commands(node, group) == commands).await;
        }
        commands
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running.values().for_each(|journals| _ = journals.host.lock().take());
    }
}

const PATIENCE: Duration = Duration::from_secs(20);

pub fn founder(node: u32) -> ReplicaId {
    ReplicaId::founder(NodeId(node), Incarnation::FIRST)
}

pub async fn eventually(what: &str, holds: impl Fn() -> bool) {
    keyfall_testing::Polling { every_ms: 5, limit: PATIENCE }.until(what, async || holds()).await;
}

pub async fn seconds(count: u64) {
    sleep(Duration::from_secs(count)).await;
}

/// A leader that a quorum confirms.
pub async fn confirmed_leader(find: impl Fn() -> Option<Group>) -> Group {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(leader) = find()
            && leader.read_barrier().await.is_ok()
        {
            return leader;
        }
        assert!(Instant::now() < deadline, "the group has no leader");
        sleep(Duration::from_millis(5)).await;
    }
}
