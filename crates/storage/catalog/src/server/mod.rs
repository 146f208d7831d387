//! Hosts this node's replicas: opens the database and the Raft log, and follows each replica from
//! its birth to its removal.

mod absences;
mod calls;
mod departed;
mod earlier;
mod expiry;
mod exposure;
mod forward;
mod lapses;
pub mod load;
mod log_key;
mod mending;
mod reclaiming;
mod reconciling;
mod space;
mod tending;
mod unfinished_buckets;
mod vouching;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use futures::future::BoxFuture;
use keyfall_disk::{Disk, Format, Queue as DiskQueue};
use keyfall_member::{Member, VolumeKind};
use keyfall_net::{Net, Role};
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::operator::ReplicaReport;
use keyfall_raft::{
    Factory, Group, GroupKey, Host, HostConfig, Machine, OpenError, RaftError, ReplicaId, Status,
};
use keyfall_types::{Incarnation, RangeId};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

pub use self::forward::{leader_for_names, may_send_names};
use self::load::Meter;
pub use self::space::{can_take_entries, is_too_full_to_follow};
use crate::disk::{self, Database, FOLDER, LOG_FOLDER, LocalReplicas, Reader, Replica};
use crate::leader::{self, Leaders};
use crate::machine::RangeOrder;
use crate::store::Sealed;
use crate::wire::{Declined, Outcome, decode};

/// The server side of the catalog on one storage node.
pub struct Ranges {
    server: Arc<Server>,
    replicas: Arc<LocalReplicas>,
    _stop_on_drop: DropGuard,
}

pub struct Server {
    pub net: Net,
    pub member: Member,
    pub leaders: Leaders,
    data_dir: Arc<dyn Disk>,
    pub host: Host,
    spaces: space::Spaces,
    mending: mending::Mending,
    hosted: RwLock<BTreeMap<RangeId, Arc<Hosted>>>,
    tasks: TaskTracker,
    stopping: CancellationToken,
}

/// A replica whose Raft group is running.
pub struct Hosted {
    pub replica: Replica,
    pub group: Group,
    pub meter: Meter,
    /// Held from the choice of new voters until they have been proposed.
    pub changing_voters: tokio::sync::Mutex<()>,
    pub pin: leader::Pin,
    /// See [`departed`].
    pub departed: parking_lot::Mutex<std::collections::BTreeSet<keyfall_raft::ReplicaId>>,
    /// It is damaged, and no other voter has been able to replace it.
    pub splits_at_damage: AtomicBool,
    /// It is empty, and the last search of control's directory did not find its range.
    is_unlisted: AtomicBool,
    /// Whether a merge that was proposed here may be uncommitted. Clients' commits wait for that, so each
    /// proves the merges before it.
    has_open_merge: tokio::sync::RwLock<bool>,
    proposing: exposure::Proposing,
    vouching: vouching::Vouching,
}

impl Ranges {
    /// If the catalog's files are damaged, this fails with [`io::ErrorKind::Interrupted`]: the node
    /// should start again at once, and will then be a new incarnation that gets its ranges from peers.
    /// For `memory`, see [`HostConfig::memory`].
    pub fn start(
        net: Net,
        member: Member,
        data_dir: Arc<dyn Disk>,
        memory: Option<Arc<dyn Disk>>,
    ) -> BoxFuture<'static, io::Result<Self>> {
        Box::pin(Self::open_or_distrust(net, member, data_dir, memory))
    }

    async fn open_or_distrust(
        net: Net,
        member: Member,
        data_dir: Arc<dyn Disk>,
        memory: Option<Arc<dyn Disk>>,
    ) -> io::Result<Self> {
        wait_if_folder_is_missing(&member, &data_dir).await?;
        let error = match Self::open(net, member.clone(), data_dir.clone(), memory).await {
            Ok(ranges) => return Ok(ranges),
            Err(error) => error,
        };
        let cause = format!("cannot open the catalog in {}: {error}", data_dir.path().display());
        if !disk::is_damage(&error) {
            return Err(io::Error::new(error.kind(), cause));
        }
        distrust_disk(&member, &data_dir).await;
        let advice = "start the node again, and it will fetch its ranges from other nodes";
        Err(io::Error::new(io::ErrorKind::Interrupted, format!("{cause}; {advice}")))
    }

    async fn open(
        net: Net,
        member: Member,
        data_dir: Arc<dyn Disk>,
        memory: Option<Arc<dyn Disk>>,
    ) -> io::Result<Self> {
        let (founder, disk, runtime) = (member.clone(), data_dir.clone(), Handle::current());
        let open = move || {
            io::Result::Ok((
                space::OwnVolumes::open(&disk)?,
                open_replicas(&founder, disk, runtime)?,
            ))
        };
        let (own_volumes, (log, replicas, arrivals)) =
            data_dir.run(DiskQueue::Writes, open).await?;
        let home = replicas.clone();
        member.once_quiet(move || home.forget_all());
        let mut config = HostConfig::new(log.clone(), member.incarnation(), Role::Storage);
        config.starts = member.view().nodes.iter().map(|(id, node)| (*id, node.start)).collect();
        config.starts.insert(member.me(), member.start());
        let viewer = member.clone();
        config.absence = Arc::new(move |id| absences::absence(&viewer.view(), id));
        let viewer = member.clone();
        config.possible_holders =
            Arc::new(move || Some(absences::possible_holders(&viewer.view())));
        let viewer = member.clone();
        config.memory = memory;
        config.is_barred = Arc::new(move |id| {
            let view = viewer.view();
            view.is_denied_names(id) || view.is_locked_out(id)
        });
        let viewer = member.clone();
        config.knows_who_is_barred = Arc::new(move || viewer.has_lease());
        let viewer = member.clone();
        config.is_fit_to_lead = Arc::new(move |id| leader::is_fit_to_lead(&viewer, id));
        let lapses = lapses::Lapses::new(member.clone());
        let viewer = lapses.clone();
        config.may_have_gone_back = Arc::new(move |id| viewer.includes(id));
        config.is_first_start = absences::is_first_start(&member, config.memory.as_deref())?;
        config.log_must_exist = !replicas.is_empty();
        config.log_key = Some(log_key::log_key(member.sealing_key().clone()));
        let spaces = space::Spaces::default();
        let paused = spaces.paused.clone();
        config.entry_gate = Some(Arc::new(move |group| !paused.lock().contains(&RangeId(group.0))));
        let factory = Arc::new(Opener(replicas.clone()));
        let opening = async {
            member.stamp_folder(VolumeKind::CatalogLog, log).await?;
            config.clean_stop = member.spend_clean_stop().await.map_err(|error| {
                io::Error::new(io::ErrorKind::Interrupted, format!("control refused: {error}"))
            })?;
            let host = Host::open(net.clone(), config, factory).await?;
            let (member, replicas) = (member.clone(), replicas.clone());
            data_dir.run(DiskQueue::Writes, move || found_ranges(&member, &replicas)).await?;
            Ok(host)
        };
        let host = match opening.await {
            Ok(host) => host,
            Err(error) => {
                replicas.close().await;
                return Err(match error {
                    OpenError::Corrupt(what) => disk::damage(what),
                    OpenError::Io(error) => error,
                });
            }
        };
        let server = Arc::new(Server {
            net,
            member,
            leaders: Leaders::default(),
            data_dir,
            host,
            spaces,
            mending: Default::default(),
            hosted: RwLock::default(),
            tasks: TaskTracker::new(),
            stopping: CancellationToken::new(),
        });
        server.spawn(tending::tend_all(server.clone(), arrivals));
        server.spawn(lapses.follow());
        server.spawn(departed::keep_asking(server.clone()));
        server.spawn(leader::run_shared_duties(server.clone()));
        server.spawn(earlier::remove_once_safe(server.clone()));
        // An old format may have left the log in the clear. One that fails stops the node by itself.
        let owner = server.clone();
        server.spawn(async move { _ = owner.host.seal_log().await });
        server.spawn(space::watch(server.clone(), replicas.clone()));
        server.spawn(reclaiming::run(server.clone(), replicas.clone()));
        server.spawn(mending::run(server.clone(), replicas.clone()));
        own_volumes.tend(&server);
        exposure::keep_fences(&server);
        calls::serve(&server);
        Ok(Self { _stop_on_drop: server.stopping.clone().drop_guard(), server, replicas })
    }

    /// Resolves, with the cause, once the disk has failed. The node must then exit.
    pub async fn failed(&self) -> String {
        let cause = tokio::select! {
            cause = self.server.host.failed() => cause,
            error = self.replicas.failed() => error.to_string(),
        };
        if self.replicas.is_damaged().await {
            distrust_disk(&self.server.member, &self.server.data_dir).await;
        }
        cause
    }

    /// The ranges that have a replica here, and how that replica stands.
    pub fn hosted(&self) -> Vec<(RangeDescriptor, Status)> {
        let describe = |hosted: &Arc<Hosted>| Some((hosted.descriptor()?, hosted.group.status()));
        self.server.all_hosted().iter().filter_map(describe).collect()
    }

    /// What each replica that leads would tell control.
    pub fn led(&self) -> Vec<ReplicaReport> {
        self.server.led().iter().filter_map(|hosted| hosted.report()).collect()
    }

    /// Counts those too that still wait for their first snapshot.
    pub fn replica_count(&self) -> usize {
        self.server.hosted.read().len()
    }

    /// Whether the node is kept from settling by a replica that cannot vote yet, or may be damaged.
    pub fn has_waiting_replica(&self) -> bool {
        self.server.has_waiting_replica()
    }

    /// Lets a test order what the range would not, or not then.
    #[cfg(feature = "testing")]
    pub fn replica(&self, range: RangeId) -> Arc<Hosted> {
        self.server.hosted(range).expect("the range has a replica here")
    }

    /// Hands over this node's leaderships and syncs. Only then may a clean stop be recorded.
    pub async fn stop(&self) {
        self.server.stopping.cancel();
        self.server.host.stop().await;
        self.server.tasks.close();
        self.server.tasks.wait().await;
        self.server.hosted.write().clear();
        self.replicas.close().await;
    }
}

/// To open an empty or old folder would have the catalog in it found to be damaged.
async fn wait_if_folder_is_missing(member: &Member, data_dir: &Arc<dyn Disk>) -> io::Result<()> {
    let is_empty = |folder: &dyn Disk| Ok(folder.list_folders()?.is_empty());
    let (disk, incarnation) = (data_dir.clone(), member.incarnation());
    let find = move || {
        let folder = disk.folder(FOLDER)?;
        let had_one = Database::was_synced(&disk, incarnation).unwrap_or(false);
        io::Result::Ok((had_one && is_empty(&*folder)?, folder))
    };
    match data_dir.run(DiskQueue::Writes, find).await? {
        (true, folder) => member.wait_to_give_up(&folder, is_empty).await,
        (false, folder) => member.check_stamp(VolumeKind::CatalogLog, &folder).await,
    }
}

async fn distrust_disk(member: &Member, data_dir: &Arc<dyn Disk>) {
    let member = member.clone();
    data_dir.run(DiskQueue::Writes, move || member.distrust_disk()).await;
}

/// The folder for the Raft log, and the replicas.
type Opened = (Arc<dyn Disk>, Arc<LocalReplicas>, mpsc::UnboundedReceiver<Replica>);

fn open_replicas(member: &Member, data_dir: Arc<dyn Disk>, runtime: Handle) -> io::Result<Opened> {
    let (catalogs, name) = (data_dir.folder(FOLDER)?, member.incarnation().to_string());
    catalogs.finish_removals()?;
    let present = catalogs.folders()?;
    if !present.is_empty() && !present.contains(&name) {
        Database::forget_damaged_mark(&data_dir)?;
    }
    let folder = catalogs.folder(&name)?;
    let rows = Sealed::open_catalog(&folder, member.sealing_key())?;
    let database = Database::open(rows, data_dir, member.incarnation())?;
    let log = folder.folder(LOG_FOLDER)?;
    let me = ReplicaId::founder(member.me(), member.incarnation());
    let (replicas, arrivals) = LocalReplicas::load(database, me, runtime)?;
    Ok((log, replicas, arrivals))
}

/// Called once the log exists, so that ranges with no log always mean that it was lost.
fn found_ranges(member: &Member, replicas: &Arc<LocalReplicas>) -> io::Result<()> {
    // A later incarnation has forgotten its votes, so it may only join as a new replica (rule 11).
    if member.incarnation() != Incarnation::FIRST {
        return Ok(());
    }
    let view = member.view();
    let mine = view.first_ranges.iter().filter(|range| range.voters.contains(&member.me()));
    replicas.found(mine.cloned().collect())
}

struct Opener(Arc<LocalReplicas>);

#[async_trait]
impl Factory for Opener {
    async fn open(&self, group: GroupKey) -> io::Result<Arc<dyn Machine>> {
        let replica = self.0.open(RangeId(group.0)).await?;
        replica.until_birth_is_durable().await?;
        Ok(Arc::new(replica))
    }
}

impl Server {
    /// Runs `task` until it ends or the server stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.stopping.clone().run_until_cancelled_owned(task));
    }

    pub fn hosted(&self, range: RangeId) -> Option<Arc<Hosted>> {
        self.hosted.read().get(&range).cloned()
    }

    pub fn has_waiting_replica(&self) -> bool {
        let is_stray =
            |group: &Group| self.hosted(RangeId(group.key().0)).is_some_and(|it| it.is_stray());
        !self.mending.is_done()
            || self.host.groups().iter().any(|group| !group.is_complete() && !is_stray(group))
    }

    pub fn all_hosted(&self) -> Vec<Arc<Hosted>> {
        self.hosted.read().values().cloned().collect()
    }
}

impl Hosted {
    pub fn descriptor(&self) -> Option<RangeDescriptor> {
        self.replica.header().map(|header| header.shape.descriptor.clone())
    }

    /// It is empty, and neither control nor a peer knows its range, which has most likely merged away.
    /// It stays, since erasing it would bar this node from a range that is only late to report.
    fn is_stray(&self) -> bool {
        let status = self.group.status();
        self.is_unlisted.load(Ordering::Relaxed)
            && self.replica.header().is_none()
            && status.recovering
            && status.waiting_for.is_empty()
    }

    /// The range's state, with everything that was committed before this call.
    pub async fn current(&self) -> Result<Reader, Declined> {
        self.group.read_barrier().await?;
        self.replica
            .reader()
            .filter(|reader| !reader.shape().is_frozen())
            .ok_or(Declined::NoReplica)
    }

    pub fn ensure_leader(&self) -> Result<(), RaftError> {
        self.group.is_leader().then_some(()).ok_or(RaftError::NotLeader { leader: None })
    }

    pub async fn commit(&self, order: &RangeOrder) -> Result<Vec<Outcome>, Declined> {
        let is_merge = matches!(order, RangeOrder::Absorb(_));
        if !is_merge && !order.is_from_clients() {
            return self.propose(order).await;
        }
        if !is_merge {
            let has_open_merge = self.has_open_merge.read().await;
            if !*has_open_merge {
                return self.propose(order).await;
            }
        }
        let mut has_open_merge = self.has_open_merge.write().await;
        if is_merge {
            *has_open_merge = true;
            return self.propose(order).await.inspect(|_| *has_open_merge = false);
        }
        if *has_open_merge {
            // An entry behind a merge whose proposer gave up.
            self.propose(&RangeOrder::Weighed { excess_bytes: 0 }).await?;
            *has_open_merge = false;
        }
        let _no_merge = has_open_merge.downgrade();
        self.propose(order).await
    }

    async fn propose(&self, order: &RangeOrder) -> Result<Vec<Outcome>, Declined> {
        let reply = self.group.propose(order.encode().into()).await?;
        if let Some(outcomes) = decode(&reply).map_err(io::Error::other)? {
            return Ok(outcomes);
        }
        // An old permit had every replica skip the entry. The caller tries again once that is gone.
        self.group.propose(RangeOrder::Permit((self.group.term(), None)).encode().into()).await?;
        Err(RaftError::Busy.into())
    }
}
