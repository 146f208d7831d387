//! Hosts this node's replicas: opens the database and the Raft log, and follows each replica from
//! its birth to its removal.

mod calls;
pub mod load;
mod relay;
mod tending;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use keyfall_disk::Format;
use keyfall_member::Member;
use keyfall_net::{Net, Queue, Role};
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_raft::{
    Factory, Group, GroupKey, Host, HostConfig, Machine, OpenError, ReplicaId, Status,
};
use keyfall_types::{Incarnation, RangeId};
use parking_lot::RwLock;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use self::load::Meter;
use crate::disk::{self, Database, Reader, Replica, Replicas};
use crate::leader::{self, Office};
use crate::machine::Order;
use crate::wire::{Declined, Outcome, Submission};

/// The server side of the catalog on one storage node.
pub struct Ranges {
    server: Arc<Server>,
    replicas: Arc<Replicas>,
    _stop_on_drop: DropGuard,
}

pub struct Server {
    pub net: Net,
    pub member: Member,
    pub office: Office,
    host: Host,
    hosted: RwLock<BTreeMap<RangeId, Arc<Hosted>>>,
    tasks: TaskTracker,
    stopping: CancellationToken,
}

/// A replica whose Raft group is running.
pub struct Hosted {
    pub replica: Replica,
    pub group: Group,
    pub meter: Meter,
    relayed: Queue<Submission, Vec<Outcome>>,
}

impl Ranges {
    /// If the catalog's files are damaged, this fails with [`io::ErrorKind::Interrupted`]: the node
    /// should start again at once, and will then be a new incarnation that gets its ranges from peers.
    pub async fn start(net: Net, member: Member, data_dir: impl AsRef<Path>) -> io::Result<Self> {
        let data_dir = data_dir.as_ref();
        let error = match Self::open(net, member.clone(), data_dir.to_owned()).await {
            Ok(ranges) => return Ok(ranges),
            Err(error) => error,
        };
        let cause = format!("cannot open the catalog in {}: {error}", data_dir.display());
        if !disk::is_damage(&error) {
            return Err(io::Error::new(error.kind(), cause));
        }
        distrust_disk(&member).await;
        let advice = "start the node again, and it will fetch its ranges from other nodes";
        Err(io::Error::new(io::ErrorKind::Interrupted, format!("{cause}; {advice}")))
    }

    async fn open(net: Net, member: Member, data_dir: PathBuf) -> io::Result<Self> {
        let incarnation = member.incarnation();
        let dir = data_dir.join("catalog").join(incarnation.to_string());
        let mut config = HostConfig::new(dir.join("raft"), incarnation, Role::Storage);
        config.clean_stop = member.stopped_cleanly();
        let founder = member.clone();
        let (replicas, arrivals) =
            disk::blocking(move || open_replicas(&founder, &dir, &data_dir)).await?;
        let factory = Arc::new(Opener(replicas.clone()));
        let host = match Host::open(net.clone(), config, factory).await {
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
            office: Office::default(),
            host,
            hosted: RwLock::default(),
            tasks: TaskTracker::new(),
            stopping: CancellationToken::new(),
        });
        server.spawn(tending::tend_all(server.clone(), arrivals));
        server.spawn(leader::run_office(server.clone()));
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
            distrust_disk(&self.server.member).await;
        }
        cause
    }

    /// The ranges that have a replica here, and how that replica stands.
    pub fn hosted(&self) -> Vec<(RangeDescriptor, Status)> {
        let describe = |hosted: &Arc<Hosted>| Some((hosted.descriptor()?, hosted.group.status()));
        self.server.all_hosted().iter().filter_map(describe).collect()
    }

    /// Counts those too that still wait for their first snapshot.
    pub fn replica_count(&self) -> usize {
        self.server.hosted.read().len()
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

async fn distrust_disk(member: &Member) {
    let member = member.clone();
    let _ = tokio::task::spawn_blocking(move || member.distrust_disk()).await;
}

fn open_replicas(
    member: &Member,
    dir: &Path,
    data_dir: &Path,
) -> io::Result<(Arc<Replicas>, mpsc::UnboundedReceiver<Replica>)> {
    // Outside `dir`, so that losing all of that is noticed too.
    let mark = data_dir.join("catalog.mark");
    keyfall_disk::create_dir(dir)?;
    for entry in std::fs::read_dir(data_dir.join("catalog"))? {
        let of_earlier_incarnation = entry?.path();
        if of_earlier_incarnation != dir && of_earlier_incarnation.is_dir() {
            // First, so that a damaged mark does not outlive the database that it was about.
            keyfall_disk::remove(&mark)?;
            std::fs::remove_dir_all(of_earlier_incarnation)?;
        }
    }
    let database = Database::open(&dir.join("rows"), mark, member.incarnation())?;
    let me = ReplicaId::founder(member.me(), member.incarnation());
    let (replicas, arrivals) = Replicas::load(database, me)?;
    // A later incarnation has forgotten its votes, so it may only join as a new replica (rule 11).
    if member.incarnation() == Incarnation::FIRST {
        let view = member.view();
        let mine = view.first_ranges.iter().filter(|range| range.voters.contains(&member.me()));
        replicas.found(mine.cloned().collect())?;
    }
    Ok((replicas, arrivals))
}

struct Opener(Arc<Replicas>);

#[async_trait]
impl Factory for Opener {
    async fn open(&self, group: GroupKey) -> io::Result<Arc<dyn Machine>> {
        Ok(Arc::new(self.0.open(RangeId(group.0)).await?))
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

    pub fn all_hosted(&self) -> Vec<Arc<Hosted>> {
        self.hosted.read().values().cloned().collect()
    }
}

impl Hosted {
    pub fn descriptor(&self) -> Option<RangeDescriptor> {
        self.replica.header().map(|header| header.shape.descriptor.clone())
    }

    /// The range's state, with everything that was committed before this call.
    pub async fn current(&self) -> Result<Reader, Declined> {
        self.group.read_barrier().await?;
        self.replica.reader().ok_or(Declined::NoReplica)
    }

    pub async fn commit(&self, order: &Order) -> Result<Vec<Outcome>, Declined> {
        let reply = self.group.propose(order.encode().into()).await?;
        Ok(postcard::from_bytes(&reply).map_err(io::Error::other)?)
    }
}
