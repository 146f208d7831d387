//! A node from its start until control has registered it.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Queue};
use keyfall_net::Net;
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::{DiskMark, REGISTERS, Register, Registered, TokenUse, WhichProcess};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{FormatVersion, Incarnation, NodeId, Start, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::boot::{BootTime, Clocks};
use crate::known_keys::KeyMemory;
use crate::leader::LeaderFinder;
use crate::mark_file::{FirstNonce, MarkFile, read_clocks, read_disk_mark};
use crate::member::{CALL_PATIENCE, Member, Shared};
use crate::memory::{FindTraces, ViewKeeper, serve_memory};
use crate::stamps::may_have_gone_back;
use crate::voters::{Addresses, KnownVoters};

#[derive(Clone)]
pub struct MemberConfig {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    pub name: String,
    pub kind: NodeKind,
    /// `host:port` at which other nodes reach this one.
    pub address: String,
    pub zone: String,
    /// Some of the voting key nodes, with their addresses. The view names the rest.
    pub key_nodes: Vec<(NodeId, String)>,
}

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("cannot use the data directory: {0}")]
    Disk(#[from] io::Error),
    #[error("cannot join the cluster: {0}")]
    Refused(String),
}

/// A voting key node needs these steps apart, since control must run on it before it can register.
pub struct Applicant {
    config: MemberConfig,
    mark: Option<DiskMark>,
    doubts_folder: bool,
    /// Runs while the node waits for control.
    boot_time: Option<BootTime>,
    /// Tells this process from any other with the same identity.
    nonce: u64,
    /// What the next start would know without a view.
    known: KnownVoters,
    finder: Arc<LeaderFinder>,
    addresses: Arc<Addresses>,
    stopped: CancellationToken,
    superseded: CancellationToken,
    stop_on_drop: Arc<DropGuard>,
}

impl Applicant {
    /// Reads what the disk remembers. Waits for no other node.
    pub async fn new(net: Net, config: MemberConfig) -> Result<Self, JoinError> {
        if config.key_nodes.is_empty() {
            return Err(JoinError::Refused("the configuration lists no key node".into()));
        }
        let disk = config.disk.clone();
        let read =
            move || (read_disk_mark(&*disk), read_clocks(&*disk), KnownVoters::recall(&*disk));
        let (mark, clocks, remembered) = config.disk.run(Queue::Reads, read).await;
        let configured = config.key_nodes.iter().cloned();
        let known = KnownVoters(configured.chain(remembered.0.clone()).collect());
        let finder = Arc::new(LeaderFinder::new(net.clone(), known.0.keys().copied().collect()));
        let addresses = Arc::new(Addresses::new(finder.clone()));
        for (id, address) in remembered.0.into_iter().chain(config.key_nodes.clone()) {
            addresses.learn(id, &address);
        }
        let (nonce, stopped) = (rand::random(), CancellationToken::new());
        let (superseded, trying) = (CancellationToken::new(), addresses.clone());
        tokio::spawn(
            stopped.clone().run_until_cancelled_owned(async move { trying.keep_trying().await }),
        );
        let ends = [stopped.clone(), superseded.clone()];
        net.handle(move |_, WhichProcess| {
            std::future::ready((!ends.iter().any(CancellationToken::is_cancelled)).then_some(nonce))
        });
        let (mark, stop_on_drop) = (mark?, Arc::new(stopped.clone().drop_guard()));
        Ok(Self {
            config,
            mark,
            doubts_folder: false,
            boot_time: clocks?.and_then(BootTime::resumed),
            nonce,
            known,
            finder,
            addresses,
            stopped,
            superseded,
            stop_on_drop,
        })
    }

    /// Lets a restored control read what a storage node's disk remembers. Call it before [`Self::join`].
    pub fn offer_memory(&self, find_traces: FindTraces) {
        serve_memory(self.finder.net(), self.config.disk.clone(), find_traces);
    }

    /// The voters that the config and the disk name.
    pub fn voters(&self) -> Vec<NodeId> {
        self.finder.voters()
    }

    /// For a voter whose own replica has a view before it has registered.
    pub fn learn_addresses(&self, view: &ClusterView) {
        view.voter_addresses().for_each(|(id, address)| self.addresses.learn(id, &address));
    }

    /// `None` unless this disk has been part of a running cluster.
    pub fn mark(&self) -> Option<DiskMark> {
        self.mark
    }

    /// Makes this start, or the next if this one fails, a new incarnation.
    pub async fn distrust_disk(&mut self) -> io::Result<()> {
        FirstNonce::forget(&self.config.disk).await?;
        if let Some(mark) = self.mark {
            let file = MarkFile::open(&self.config.disk, self.mark, mark).await?;
            self.mark = Some(self.config.disk.run(Queue::Writes, move || file.distrust()).await?);
        }
        Ok(())
    }

    /// If [`Member::check_stamp`] may fail, has the registration itself void this node's reports.
    /// So no key is destroyed on their word while the node waits for the folder.
    pub async fn look_at_stamp(&mut self, name: &str, folder: &Arc<dyn Disk>, stamp: String) {
        let Some(DiskMark { incarnation, .. }) = self.mark else { return };
        let (data_dir, name, looked_at) =
            (self.config.disk.clone(), name.to_owned(), folder.clone());
        let look =
            move || may_have_gone_back((&*data_dir, &name), (&*looked_at, &stamp), incarnation);
        self.doubts_folder |= folder.run(Queue::Reads, look).await;
    }

    /// Registers this start, waiting for control as long as it takes. Returns with a view, but
    /// before any lease. A storage node also waits for its sealing key.
    pub async fn join(&self) -> Result<Member, JoinError> {
        let (found, registered) = tokio::select! {
            biased;
            registered = self.register_disk() => registered?,
            never = self.addresses.keep_asking_for_voters() => never,
        };
        let (disk, incarnation) = (self.config.disk.clone(), registered.disk.incarnation);
        if incarnation != self.mark.map_or(Incarnation::FIRST, |mark| mark.incarnation) {
            tracing::warn!(%incarnation, "the disk is empty, old or damaged; it will be refilled");
        }
        let mark = MarkFile::open(&disk, found, registered.disk).await?;
        FirstNonce::forget(&disk).await?;
        // Another cluster's clock says nothing of this one's.
        let is_own = found.is_some_and(|found| found.cluster == registered.disk.cluster);
        let boot_time = self.boot_time.filter(|_| is_own);
        let shared = Arc::new(Shared {
            boot_time: Mutex::new(boot_time),
            stopped: self.stopped.clone(),
            superseded: self.superseded.clone(),
            cluster: registered.disk.cluster,
            stopped_cleanly: registered.stopped_cleanly,
            finder: Some(self.finder.clone()),
            control_clock: Mutex::new(Some((registered.time, Instant::now()))),
            mark: Some(mark),
            ..Shared::new(self.finder.net().me(), incarnation, registered.start)
        });
        let member = Member { shared, _stop_on_drop: self.stop_on_drop.clone() };
        let (addresses, revision) = (self.addresses.clone(), registered.revision);
        member.spawn(|shared| async move { shared.follow_view(revision, &addresses).await });
        member.shared.want(registered.revision);
        _ = member.watch().wait_for(|view| view.revision >= registered.revision).await;
        member.spawn(|shared| self.known.clone().remember(disk, shared.views.subscribe()));
        if self.config.kind == NodeKind::Storage {
            let memory =
                Arc::new(KeyMemory::recall(self.config.disk.clone(), &member.view()).await?);
            member.add_fence_keeper(memory.clone());
            *member.shared.view_keeper.lock() =
                Some(ViewKeeper::new(self.config.disk.clone(), member.me()));
            member.spawn(|shared| memory.tell_control(shared));
            member.get_sealing_key(self.config.disk.clone()).await?;
        }
        Ok(member)
    }

    /// Also returns the mark that the disk has by then.
    async fn register_disk(&self) -> Result<(Option<DiskMark>, Registered), JoinError> {
        let (disk, mut mark) = (&self.config.disk, self.mark);
        if mark.is_none()
            && let Some(earlier) = FirstNonce::recall_or_store(disk, self.nonce).await?
        {
            let given = self.register(earlier, None).await?.disk;
            MarkFile::open(disk, None, given).await?;
            mark = Some(given);
        }
        Ok((mark, self.register(self.nonce, mark).await?))
    }

    async fn stored_clocks(&self) -> io::Result<Option<Clocks>> {
        let folder = self.config.disk.clone();
        self.config.disk.run(Queue::Reads, move || read_clocks(&*folder)).await
    }

    async fn register(&self, nonce: u64, disk: Option<DiskMark>) -> Result<Registered, JoinError> {
        let MemberConfig { name, kind, address, zone, .. } = self.config.clone();
        let (reads, follows) = (FormatVersion::NEWEST, Some(Start(0)));
        let identity = self.finder.net().identity().map(|identity| identity.sign(REGISTERS));
        let host = self.finder.net().identity().and_then(|identity| identity.host());
        let token = TokenUse { join_by: None, host };
        let steady = self.stored_clocks().await?.map(|clocks| clocks.steady);
        let steady = steady.filter(|reading| *reading > Timestamp(0));
        let mut request = Register {
            nonce,
            name,
            kind,
            address,
            zone,
            disk,
            reads,
            follows,
            identity,
            token,
            steady,
            doubts_folder: self.doubts_folder,
        };
        loop {
            match self.finder.call(request.clone(), CALL_PATIENCE).await {
                Ok(registered) => return Ok(registered),
                Err(ControlError::StartedSince(start)) => request.follows = Some(start),
                Err(ControlError::Unavailable(why)) => {
                    tracing::warn!(why, "waiting for the key nodes");
                }
                Err(error) => return Err(JoinError::Refused(error.to_string())),
            }
        }
    }
}
