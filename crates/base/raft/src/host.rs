//! A process's replicas: starting, making, destroying and stopping them.

mod outranked;
mod route;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};

use futures::future::join_all;
use keyfall_net::Net;
use keyfall_types::{NodeId, Start, Timestamp};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;

use crate::core::checkpoint::LogLimits;
use crate::core::starts::Starts;
use crate::error::Failure;
use crate::replica::{Context, Past, Replica, Replicas};
use crate::wal::{Change, GroupLog, Log, Wal};
use crate::wire::PeerQueues;
use crate::{
    Applied, Factory, Group, GroupKey, HostConfig, Machine, OpenError, RaftError, ReplicaId,
};

/// A new group. Every founder must give the same.
#[derive(Clone, Debug)]
pub struct Founding {
    pub group: GroupKey,
    pub members: Vec<ReplicaId>,
    /// Campaigns at once.
    pub first_leader: NodeId,
    /// For a split: the parent group, and the index of the entry that splits it.
    pub parent: Option<(GroupKey, u64)>,
}

/// All of this node's replicas. Dropping the last handle without [`Host::stop`] is a crash.
#[derive(Clone)]
pub struct Host(Arc<Inner>);

struct Inner {
    node: NodeId,
    context: Arc<Context>,
    factory: Arc<dyn Factory>,
    replicas: Arc<Replicas>,
    replica_added: Notify,
    /// Held while a group's replica is opened, made or destroyed.
    locks: Mutex<BTreeMap<GroupKey, Arc<tokio::sync::Mutex<()>>>>,
    /// When peers first called each founder that is not here.
    missing_founders: Mutex<BTreeMap<GroupKey, Instant>>,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.context.stopped.cancel();
        self.context.wal.close();
        self.context.wal.proof.close();
    }
}

impl Host {
    /// Replays the log, reopens every group and serves peers. Waits for none of them.
    pub async fn open(
        net: Net,
        mut config: HostConfig,
        factory: Arc<dyn Factory>,
    ) -> Result<Self, OpenError> {
        let (me, known) = (net.me(), std::mem::take(&mut config.starts));
        Self::open_with(net, config, factory, |wal| {
            let proof = wal.proof.clone();
            proof.change(|lineage| {
                // `note_start` has seen to any jump.
                lineage.follow_with(known.get(&me).copied().unwrap_or_default(), Start(0));
                lineage.note_starts(&known);
            });
            let keep = move |_, latest: &_| proof.change(|lineage| lineage.note_starts(latest));
            Starts::numbered_by_control(me, known, Box::new(keep))
        })
        .await
    }

    /// As [`Self::open`], for a key node, which numbers its own start. Whenever it hears of a later one
    /// its replicas start again, and their old handles report `removed`.
    pub async fn open_self_numbered(
        net: Net,
        config: HostConfig,
        factory: Arc<dyn Factory>,
        now: Timestamp,
    ) -> Result<Self, OpenError> {
        let me = net.me();
        let host = Self::open_with(net, config, factory, |wal| resume_starts(me, now, wal)).await?;
        let (inner, context) = (Arc::downgrade(&host.0), host.0.context.clone());
        tokio::spawn(outranked::recover_when_outranked(inner, context));
        Ok(host)
    }

    async fn open_with(
        net: Net,
        config: HostConfig,
        factory: Arc<dyn Factory>,
        starts: impl FnOnce(&Wal) -> Starts,
    ) -> Result<Self, OpenError> {
        let failure = Failure::default();
        let (wal, mut stop) = Wal::open(&config, failure.clone()).await?;
        let starts = starts(&wal);
        let is_passed_on = config.memory.as_deref().map_or(Ok(false), |memory| {
            crate::proof::take_clean_stop(memory, config.incarnation, starts.of(net.me()))
        })?;
        if !config.clean_stop && !is_passed_on {
            stop.complete.clear();
        }
        let queues = PeerQueues::new(net.clone(), starts, &config);
        let stopped = CancellationToken::new();
        let replicas = Arc::<Replicas>::default();
        let host = Self(Arc::new(Inner {
            node: net.me(),
            context: Arc::new(Context {
                config,
                net: net.clone(),
                replicas: Arc::downgrade(&replicas),
                queues,
                wal,
                failure,
                stopped,
            }),
            factory,
            replicas,
            replica_added: Notify::new(),
            locks: Mutex::default(),
            missing_founders: Mutex::default(),
        }));
        for log in host.0.context.wal.logs() {
            let past = match stop.complete.remove(&log.group) {
                Some(uncleared) => {
                    Past::Intact { uncleared, floor: stop.floors.remove(&log.group) }
                }
                None => Past::Unknown { contact: None },
            };
            host.reopen(log, past).await?;
        }
        host.serve(&net);
        tokio::spawn(tick(Arc::downgrade(&host.0), host.0.context.clone()));
        tokio::spawn(forget_damage(Arc::downgrade(&host.0), host.0.context.clone()));
        let Context { wal, config, stopped, .. } = &*host.0.context;
        // The catalog does this sooner, and knows which voters are fit to lead.
        if config.role == keyfall_net::Role::Key {
            tokio::spawn(hand_over_while_full(Arc::downgrade(&host.0), host.0.context.clone()));
        }
        tokio::spawn(stopped.clone().run_until_cancelled_owned(wal.clone().scrub(config.timing)));
        Ok(host)
    }

    /// Founds a group whose first state `machine` already holds, durably.
    ///
    /// Returns the existing replica if there is one, and `None` if it has been destroyed. One that
    /// peers' calls have made, and that is still empty, starts again with `machine` and its own vote.
    /// It waits for no peer, so a parent's [`Machine::apply`] may call it.
    pub async fn create(
        &self,
        founding: Founding,
        machine: Arc<dyn Machine>,
    ) -> Result<Option<Group>, RaftError> {
        let Founding { group, members, first_leader, parent } = founding;
        let context = &self.0.context;
        let id = ReplicaId::founder(self.0.node, context.config.incarnation);
        let _only = self.lock(group).lock_owned().await;
        // It still hears a majority, but counts itself. So a founder that never comes stops nobody.
        let is_new = parent.is_none() && context.config.is_first_start;
        let vouch_if_new = |replica: &Arc<Replica>| {
            if is_new && replica.id == id {
                context.wal.proof.change(|lineage| lineage.note_first_life(group));
            }
        };
        match self.replica(group) {
            Some(empty) if empty.is_empty() => {
                empty.stop().await;
                let (log, past) = (empty.log.clone(), Past::Unknown { contact: None });
                let filled = self.restart(&empty, log, machine, past).await.inspect(vouch_if_new);
                return filled.map(|replica| Some(Group(replica))).map_err(self.fatal());
            }
            Some(existing) => return Ok(Some(Group(existing))),
            None => {}
        }
        let parent = parent.and_then(|(parent, index)| Some((self.replica(parent)?, index)));
        if context.wal.was_destroyed(group, id.serial) {
            return Ok(None);
        }
        if !members.contains(&id) {
            return Err(RaftError::Invalid(format!("{id} is not a founder of group {group}")));
        }
        // After a rollback, a split that is applied again founds a replica that has lived before.
        let is_first_life =
            parent.as_ref().is_some_and(|(parent, at)| parent.recovery_since_loss().is_new(*at));
        // The other founders must hear of the split's commit now.
        parent.inspect(|(parent, _)| parent.heartbeat());
        let past = match is_first_life {
            true => Past::Intact { uncleared: BTreeSet::new(), floor: None },
            false => Past::Unknown { contact: None },
        };
        let applied = Some(machine.applied()).filter(|applied| !applied.is_empty());
        let applied = applied.unwrap_or_else(|| Applied::founded(&members));
        let replica = self.add(group, id, machine, applied, past).await.map_err(self.fatal())?;
        vouch_if_new(&replica);
        if first_leader == id.node {
            replica.campaign_first();
        }
        Ok(Some(Group(replica)))
    }

    pub fn group(&self, key: GroupKey) -> Option<Group> {
        self.replica(key).map(Group)
    }

    pub fn groups(&self) -> Vec<Group> {
        self.0.replicas().into_iter().map(Group).collect()
    }

    /// Stops and erases this node's replica. Must not be called from that replica's machine.
    pub async fn destroy(&self, key: GroupKey) -> Result<(), RaftError> {
        let Some(replica) = self.replica(key) else { return Ok(()) };
        let host = self.clone();
        // In a task, so that a caller that gives up cannot leave it half done.
        let destroyed = tokio::spawn(async move {
            let _only = host.lock(key).lock_owned().await;
            host.dismantle(key, replica.id.serial).await.map_err(host.fatal())
        });
        destroyed.await.unwrap_or(Err(RaftError::Stopped))
    }

    /// Whether this replica was here, and has left its group for good.
    pub fn has_destroyed(&self, key: GroupKey, id: ReplicaId) -> bool {
        self.is_mine(id) && self.0.context.wal.was_destroyed(key, id.serial)
    }

    /// Makes this node's replica the group's only voter, with its whole log. Whatever only the others
    /// held is lost. The replica gets a new id, so the former voters cannot reach it, and the owner
    /// must keep them from serving. The old handle reports `removed`.
    pub async fn rebuild_alone(&self, key: GroupKey) -> Result<Group, RaftError> {
        let host = self.clone();
        // In a task, so that a caller that gives up cannot leave it half done.
        let rebuilt = tokio::spawn(async move {
            let _only = host.lock(key).lock_owned().await;
            let old = host.replica(key).filter(|replica| !replica.machine.applied().is_empty());
            let old = old.ok_or_else(|| {
                RaftError::Invalid(format!("this node has no copy of group {key}"))
            })?;
            host.restart_alone(&old).await.map(Group).map_err(host.fatal())
        });
        rebuilt.await.unwrap_or(Err(RaftError::Stopped))
    }

    async fn restart_alone(&self, old: &Replica) -> io::Result<Arc<Replica>> {
        old.stop().await;
        let mut alone = old.log.read().alone();
        alone.blank_after(old.machine.applied().index(), |command| old.machine.is_split(command));
        let log = self.0.context.wal.create(old.key, alone).await?;
        let past = Past::Intact { uncleared: BTreeSet::new(), floor: None };
        let replica = self.restart(old, log, old.machine.clone(), past).await?;
        replica.campaign_first();
        Ok(replica)
    }

    /// Puts a replica in the place of `stopped`, whose handle then reports `removed`.
    async fn restart(
        &self,
        stopped: &Replica,
        log: Log,
        machine: Arc<dyn Machine>,
        past: Past,
    ) -> io::Result<Arc<Replica>> {
        let applied = machine.applied();
        let replica = Replica::start(&self.0.context, log, machine, applied, past).await?;
        self.insert(replica.clone());
        stopped.mark_removed();
        Ok(replica)
    }

    /// Whether every replica has all that it acknowledged before this start (rule 11).
    pub fn is_complete(&self) -> bool {
        self.0.replicas().iter().all(|replica| replica.is_complete())
    }

    /// Lets every replica that still waits for other voters go on without them, which can lose
    /// acknowledged writes if this disk was rolled back (rule 11). Returns their groups.
    pub fn skip_recovery(&self) -> Vec<GroupKey> {
        let replicas = self.0.replicas().into_iter();
        replicas.filter(|replica| replica.skip_recovery()).map(|replica| replica.key).collect()
    }

    /// Resolves, with the cause, if the log or a machine fails. The node should then exit.
    pub async fn failed(&self) -> String {
        self.0.context.failure.wait().await
    }

    /// Returns once no file of the log is in the clear. It needs [`HostConfig::log_key`].
    pub async fn seal_log(&self) -> std::io::Result<()> {
        self.0.context.wal.seal(self.0.context.config.timing).await
    }

    /// Hands over every leadership, stops every replica and marks the log as cleanly stopped.
    pub async fn stop(&self) {
        join_all(self.0.replicas().iter().map(Replica::hand_over)).await;
        self.stop_before(BTreeSet::new()).await;
    }

    /// As [`Self::stop`], for a key voter, whose stop control cannot vouch for. If the other voters will
    /// need its word, it leaves a stop record, which stands in for its restart proof after a reboot.
    pub async fn stop_on_record(&self) {
        let [only] = &self.0.replicas()[..] else { return self.stop().await };
        only.hand_over().await;
        self.stop_before(only.find_witnesses().await).await;
    }

    async fn stop_before(&self, witnesses: BTreeSet<NodeId>) {
        let Context { wal, stopped, .. } = &*self.0.context;
        stopped.cancel();
        let replicas = self.0.replicas();
        join_all(replicas.iter().map(|replica| replica.stop())).await;
        let complete = replicas.iter().filter(|replica| replica.is_complete());
        let complete = complete.map(|replica| (replica.key, replica.uncleared_members())).collect();
        let floors = replicas.iter().filter_map(|replica| Some((replica.key, replica.floor()?)));
        let mut result = wal.stop(complete, floors.collect()).await;
        if result.is_ok() && !witnesses.is_empty() {
            wal.proof.change(|lineage| lineage.witnesses = witnesses);
            result = wal.write_stop_record().await;
        }
        wal.proof.close();
        if let Err(error) = result {
            tracing::warn!(%error, "the Raft log did not stop cleanly");
        }
    }

    fn replica(&self, key: GroupKey) -> Option<Arc<Replica>> {
        self.0.replicas.read().get(&key).cloned()
    }

    fn lock(&self, key: GroupKey) -> Arc<tokio::sync::Mutex<()>> {
        self.0.locks.lock().entry(key).or_default().clone()
    }

    fn fatal(&self) -> impl Fn(io::Error) -> RaftError {
        |error| {
            if !self.0.context.wal.is_closed() {
                self.0.context.failure.report(format!("cannot change a replica: {error}"));
            }
            RaftError::Stopped
        }
    }

    async fn reopen(&self, log: Log, past: Past) -> Result<(), OpenError> {
        let context = &self.0.context;
        let id = log.read().id;
        if id.node != self.0.node {
            // That is no damage, and its owner needs the log as it is.
            let whose = format!("it belongs to node {}; mount this node's own volume", id.node);
            return Err(io::Error::other(whose).into());
        } else if !self.is_mine(id) {
            return Err(OpenError::Corrupt("it belongs to another incarnation".into()));
        }
        let machine = self.0.factory.open(log.group).await?;
        if log.read().is_erasing {
            machine.erase().await?;
            return Ok(context.wal.destroy(log.group, id.serial).await?);
        }
        crate::engine::apply_proven_commits(&log, &machine).await?;
        let applied = machine.applied();
        self.insert(Replica::start(context, log, machine, applied, past).await?);
        Ok(())
    }

    fn is_mine(&self, id: ReplicaId) -> bool {
        (id.node, id.incarnation) == (self.0.node, self.0.context.config.incarnation)
    }

    async fn add(
        &self,
        group: GroupKey,
        id: ReplicaId,
        machine: Arc<dyn Machine>,
        applied: Applied,
        past: Past,
    ) -> io::Result<Arc<Replica>> {
        let context = &self.0.context;
        context.wal.proof.forget(group);
        let log = context.wal.create(group, GroupLog::new(id, applied.log_id())).await?;
        let replica = Replica::start(context, log, machine, applied, past).await?;
        self.insert(replica.clone());
        Ok(replica)
    }

    fn insert(&self, replica: Arc<Replica>) {
        self.0.missing_founders.lock().remove(&replica.key);
        self.0.replicas.write().insert(replica.key, replica);
        self.0.replica_added.notify_waiters();
    }

    /// Destroys the group's replica, unless its serial is above `serial`.
    async fn dismantle(&self, key: GroupKey, serial: u64) -> io::Result<()> {
        let Some(replica) = self.replica(key).filter(|replica| replica.id.serial <= serial) else {
            return Ok(());
        };
        replica.stop().await;
        self.0.replicas.write().remove(&key);
        replica.mark_removed();
        self.0.context.wal.proof.forget(key);
        replica.log.change_durably(Change::Erase).await?;
        replica.machine.erase().await?;
        self.0.context.wal.destroy(key, replica.id.serial).await
    }
}

impl Inner {
    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.replicas.read().values().cloned().collect()
    }
}

/// A key voter's starts, which go on from its restart proof if that vouches for anything.
fn resume_starts(me: NodeId, now: Timestamp, wal: &Wal) -> Starts {
    let proof = &wal.proof;
    let (earlier, kept_in) = (proof.read(Clone::clone), proof.clone());
    let keep = move |own, latest: &BTreeMap<_, _>| {
        kept_in.change(|lineage| (lineage.start, lineage.starts) = (own, latest.clone()));
    };
    let starts = Starts::self_numbered(me, wal.stored_starts(), now, Box::new(keep));
    if earlier.floors.is_empty() || !starts.resume(earlier.start, &earlier.starts) {
        proof.change(|lineage| lineage.floors.clear());
    }
    starts
}

/// A suspect log vouches for nobody, so the suspicion must end once every replica has caught up.
async fn forget_damage(inner: Weak<Inner>, context: Arc<Context>) {
    while context.wal.has_shown_damage() && !context.stopped.is_cancelled() {
        if inner.upgrade().is_some_and(|inner| Host(inner).is_complete()) {
            _ = context.wal.forget_damage().await;
        }
        tokio::time::sleep(context.config.timing.ticks(10)).await;
    }
}

/// A leader whose volume is full refuses commands that the other voters could commit.
async fn hand_over_while_full(inner: Weak<Inner>, context: Arc<Context>) {
    let pause = context.config.timing.ticks(2 * REVIEW_SPACE_TICKS as u32);
    while context.stopped.run_until_cancelled(tokio::time::sleep(pause)).await.is_some() {
        let Some(replicas) = inner.upgrade().map(|inner| inner.replicas()) else { return };
        for replica in replicas.iter().filter(|_| context.wal.space.is_short()) {
            replica.hand_over().await;
        }
    }
}

const REVIEW_SPACE_TICKS: u64 = 5;

/// The one timer of all replicas.
async fn tick(inner: Weak<Inner>, context: Arc<Context>) {
    let mut interval = tokio::time::interval(context.config.timing.tick);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut tick = u64::from(rand::random::<u16>());
    while context.stopped.run_until_cancelled(interval.tick()).await.is_some() {
        let Some(replicas) = inner.upgrade().map(|inner| inner.replicas()) else { return };
        let (wal, entries) = (&context.wal, context.config.checkpoint_entries);
        let limits =
            LogLimits::new(entries, wal.live_bytes(), wal.space.most_live_bytes(), replicas.len());
        tick += 1;
        if tick.is_multiple_of(REVIEW_SPACE_TICKS) {
            wal.review_space();
        }
        replicas.iter().for_each(|replica| replica.handle_tick(tick, limits));
    }
}
