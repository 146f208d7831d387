//! A node from its start until control has registered it.

use std::io;
use std::sync::Arc;

use keyfall_disk::Disk;
use keyfall_net::Net;
use keyfall_proto::control::ControlError;
use keyfall_proto::lease::{DiskMark, Register, Registered, WhichProcess};
use keyfall_proto::view::{ClusterView, NodeKind};
use keyfall_types::{FormatVersion, Incarnation, NodeId, Start, Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Disks;
use crate::boot::{BootTime, Clocks, SkippedDates};
use crate::leader::LeaderFinder;
use crate::member::{CALL_PATIENCE, Member, Shared};
use crate::memory::{FindTraces, ViewKeeper, serve_memory, serve_voter_roll, stored_pins};
use crate::unanswered::UnansweredNote;
use crate::volumes::{VolumeKind, Volumes, check_cluster};
use crate::voters::{Addresses, KnownVoters};

#[derive(Clone)]
pub struct MemberConfig {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    pub volumes: Volumes,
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
    suspects_folder: bool,
    forgoes_folder: bool,
    disks: Option<Arc<Disks>>,
    /// Runs while the node waits for control.
    boot_time: Option<BootTime>,
    /// As the last process left them.
    stored_clocks: Option<Clocks>,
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
        let me = net.me();
        config.volumes.run(move |volumes| volumes.check_node(me)).await?;
        let remembered = config.volumes.run(|it| KnownVoters::recall(&**it.data_dir())).await;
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
        if config.kind == NodeKind::Storage {
            let stored = config.volumes.run(|it| stored_pins(&**it.data_dir())).await;
            crate::host::take_stored_pins(&net, stored);
            serve_voter_roll(&net, config.disk.clone());
        }
        let stop_on_drop = Arc::new(stopped.clone().drop_guard());
        let stored_clocks = config.volumes.clocks();
        let boot_time = stored_clocks.and_then(BootTime::resumed);
        Ok(Self {
            config,
            suspects_folder: false,
            forgoes_folder: false,
            disks: None,
            boot_time,
            stored_clocks,
            nonce,
            known,
            finder,
            addresses,
            stopped,
            superseded,
            stop_on_drop,
        })
    }

    #[must_use]
    pub fn among(self, disks: Option<Arc<Disks>>) -> Self {
        Self { disks, ..self }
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

    pub fn volumes(&self) -> &Volumes {
        &self.config.volumes
    }

    /// `None` unless this disk has been part of a running cluster.
    pub fn mark(&self) -> Option<DiskMark> {
        self.volumes().mark()
    }

    /// Refuses volumes of another cluster than the voters'. Call it before anything opens them.
    /// If any has run, this waits for a voter, and on a voter for another.
    pub async fn check_cluster(&self) -> Result<(), JoinError> {
        self.check_cluster_and(std::future::ready(Ok(()))).await
    }

    /// As [`Self::check_cluster`], and runs `vouch` before a volume with no superblock is refused.
    pub async fn check_cluster_and(
        &self,
        vouch: impl Future<Output = io::Result<()>>,
    ) -> Result<(), JoinError> {
        check_cluster(self.finder.net(), self.volumes(), &self.voters()).await?;
        vouch.await?;
        Ok(self.volumes().run(Volumes::claim_unlabelled).await?)
    }

    /// Makes this start, or the next if this one fails, a new incarnation.
    pub async fn distrust_disk(&mut self) -> io::Result<()> {
        self.volumes().run(Volumes::distrust).await
    }

    /// If [`Member::check_stamp`] may fail, has the registration itself void this node's reports.
    /// So no key is destroyed on their word while the node waits for the volume. A new incarnation
    /// waits for none until it has stamped it, so control then lists the volume as outstanding.
    pub async fn look_at_stamp(&mut self, kind: VolumeKind) {
        self.forgoes_folder |= self.volumes().run(move |it| it.is_a_copy(kind)).await;
        // A stamp that does not read now may do so at that check.
        if !self.volumes().run(move |it| it.is_as_last_noted(kind)).await {
            self.suspects_folder = true;
            self.forgoes_folder |= self.volumes().run(Volumes::forgoes_a_volume).await;
        }
    }

    /// Registers this start, waiting for control as long as it takes. Returns with a view, but
    /// before any lease. A storage node also waits for its sealing key.
    pub async fn join(&self) -> Result<Member, JoinError> {
        self.join_and_tell(None, drop).await
    }

    /// As [`Self::join`], and tells `on_start` of this start as soon as control has numbered it.
    /// Before that it tells of the start before, if `memory` shows that one to have died unanswered.
    pub async fn join_and_tell(
        &self,
        memory: Option<Arc<dyn Disk>>,
        on_start: impl Fn(Registered),
    ) -> Result<Member, JoinError> {
        let found = self.mark();
        let note = UnansweredNote::new(memory, self.finder.net().me());
        let register = async {
            if let Some(nonce) = note.read() {
                // Control repeats its answer to its latest start, and refuses any other that follows none.
                self.register(nonce, found, Some(Start(u64::MAX)))
                    .await
                    .into_iter()
                    .for_each(&on_start);
            }
            note.write(self.nonce);
            self.register_disk().await
        };
        let registered = tokio::select! {
            biased;
            registered = register => registered?,
            never = self.addresses.keep_asking_for_voters() => never,
        };
        on_start(registered.clone());
        note.remove()?;
        let (disk, incarnation) = (self.config.disk.clone(), registered.disk.incarnation);
        if incarnation != found.map_or(Incarnation::FIRST, |mark| mark.incarnation) {
            tracing::warn!(%incarnation, "the disk is empty, old or damaged; it will be refilled");
        }
        self.store_mark(registered.disk).await?;
        if !self.finder.net().me().is_further_disk() {
            self.volumes().run(Volumes::label_volumes).await;
        }
        let wall = registered.time.max(Timestamp::now());
        let shared = Arc::new(Shared {
            skipped_dates: Mutex::new(SkippedDates::new(self.stored_clocks, wall)),
            boot_time: Mutex::new(self.boot_time),
            stopped: self.stopped.clone(),
            superseded: self.superseded.clone(),
            stopped_cleanly: registered.stopped_cleanly,
            has_unspent_stop: registered.has_unspent_stop,
            audit_ends: registered.audit_ends.clone(),
            stored_clocks: self.stored_clocks,
            finder: Some(self.finder.clone()),
            control_clock: Mutex::new(Some((registered.time, Instant::now()))),
            disks: self.disks.clone(),
            era: registered.disk.era,
            volumes: Some(self.volumes().clone()),
            ..Shared::new(self.finder.net().me(), incarnation, registered.start)
        });
        let member = Member { shared, _stop_on_drop: self.stop_on_drop.clone() };
        self.disks.iter().for_each(|disks| disks.note_joined(&member));
        let (addresses, revision) = (self.addresses.clone(), registered.revision);
        member.spawn(|shared| async move { shared.follow_view(revision, &addresses).await });
        member.shared.want(registered.revision);
        _ = member.watch().wait_for(|view| view.revision >= registered.revision).await;
        self.await_rise(&member, found).await;
        member.follow_format(self.volumes().clone()).await;
        member.spawn(|shared| self.known.clone().remember(disk, shared.views.subscribe()));
        if self.config.kind == NodeKind::KeyVoter {
            let (net, disk) = (self.finder.net().clone(), self.config.disk.clone());
            member.spawn(|_| crate::trusted_cas::remember(net, disk));
        } else if self.config.kind == NodeKind::Storage {
            *member.shared.view_keeper.lock() =
                Some(ViewKeeper::new(self.config.disk.clone(), member.me()));
            member.report_known_keys(self.config.disk.clone()).await?;
            member.get_sealing_key(self.config.disk.clone()).await?;
        }
        Ok(member)
    }

    /// A leader of an earlier release may have registered this start in a format that it does not run.
    async fn await_rise(&self, member: &Member, found: Option<DiskMark>) {
        while member.view().format < FormatVersion::OLDEST {
            tracing::warn!("waiting for the cluster's format to rise; stop and migrate every node");
            // Control only repeats its answer, but a migrated leader counts the voters that ask.
            _ = self.register(self.nonce, found, Some(Start(u64::MAX))).await;
            let mut views = member.watch();
            _ = timeout(CALL_PATIENCE, views.wait_for(|it| it.format >= FormatVersion::OLDEST))
                .await;
        }
    }

    async fn register_disk(&self) -> Result<Registered, JoinError> {
        let nonce = self.nonce;
        if self.mark().is_none()
            && let Some(earlier) =
                self.volumes().run(move |it| it.recall_or_store_nonce(nonce)).await?
        {
            self.store_mark(self.register(earlier, None, None).await?.disk).await?;
        }
        self.register(nonce, self.mark(), None).await
    }

    async fn store_mark(&self, mark: DiskMark) -> io::Result<()> {
        let me = self.finder.net().me();
        self.volumes().run(move |volumes| volumes.register(me, mark)).await
    }

    /// With `only_after`, it fails unless that is the node's latest start.
    async fn register(
        &self,
        nonce: u64,
        disk: Option<DiskMark>,
        only_after: Option<Start>,
    ) -> Result<Registered, JoinError> {
        let MemberConfig { name, kind, address, zone, .. } = self.config.clone();
        let (reads, follows) = (FormatVersion::NEWEST, only_after.or(Some(Start(0))));
        let (identity, token, host_proof) = crate::host::show(self.finder.net(), nonce);
        let steady = self.volumes().clocks().map(|clocks| clocks.steady);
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
            host_proof,
            steady,
            suspects_folder: self.suspects_folder,
            forgoes_folder: self.forgoes_folder,
            place: self.volumes().place(),
        };
        loop {
            match self.finder.call(request.clone(), CALL_PATIENCE).await {
                Ok(registered) => return Ok(registered),
                Err(ControlError::StartedSince(start)) if only_after.is_none() => {
                    request.follows = Some(start)
                }
                Err(ControlError::Unavailable(why)) => {
                    tracing::warn!(why, "waiting for the key nodes");
                }
                Err(error) => return Err(JoinError::Refused(error.to_string())),
            }
        }
    }
}
