//! One replica at work: openraft, and what this crate does around it.

mod elect;
mod lead;
mod read;
mod recover;
mod serve;
pub mod snapshot;
mod timers;
pub mod vouch;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use keyfall_net::Net;
use openraft::async_runtime::WatchReceiver;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use self::timers::{Role, Timers};

use crate::core::recovery::{Cleared, RecoveryState};
use crate::engine::{self, Followers, MachineAdapter, MachineIndexes, Network, Raft, Vote};
use crate::error::Failure;
use crate::machine::{Members, Position};
use crate::proof::Proof;
use crate::wal::{Change, Log, Wal};
use crate::wire::{Answer, Link, Message, PeerQueues};
use crate::{Applied, GroupKey, HostConfig, Machine, RaftError, ReplicaId, Status};

pub type Replicas = RwLock<BTreeMap<GroupKey, Arc<Replica>>>;

/// What all of a host's replicas share.
pub struct Context {
    pub config: HostConfig,
    pub net: Net,
    pub replicas: Weak<Replicas>,
    pub queues: Arc<PeerQueues>,
    pub wal: Arc<Wal>,
    pub failure: Failure,
    pub stopped: CancellationToken,
}

impl Context {
    /// Syncs the starts that a key voter knows. Control keeps those of storage nodes.
    pub async fn store_starts(&self) -> std::io::Result<()> {
        if self.stopped.is_cancelled() {
            // The mark of a clean stop must end the log.
            return Err(std::io::Error::other("the host has stopped"));
        }
        let starts = self.queues.starts.for_recovery().into_iter().collect();
        self.wal.store_starts(starts).await
    }
}

/// What is known of a replica's past as it starts.
pub enum Past {
    /// It has forgotten nothing. `floor` is that of its last recovery, if that is on record.
    Intact { uncleared: BTreeSet<ReplicaId>, floor: Option<Position> },
    /// It may have, unless the restart proof says otherwise. An empty replica knows no one but the peer that called it.
    Unknown { contact: Option<ReplicaId> },
}

pub struct Replica {
    pub key: GroupKey,
    pub id: ReplicaId,
    pub machine: Arc<dyn Machine>,
    pub log: Log,
    pub status: watch::Sender<Status>,
    pub read_gate: OnceLock<Box<dyn Fn(u64) -> bool + Send + Sync>>,
    context: Arc<Context>,
    raft: Raft,
    network: Network,
    indexes: Arc<MachineIndexes>,
    stopped: CancellationToken,

    recovery: Mutex<RecoveryState>,
    /// Its log may lack anything, until it has caught up.
    is_suspect: bool,
    /// It can have campaigned only in later terms since it started.
    term_at_start: u64,
    cleared: Mutex<Cleared>,
    /// Who has called while its log was not complete.
    contacts: Mutex<BTreeSet<ReplicaId>>,
    is_asking: AtomicBool,
    skip_recovery: AtomicBool,

    timers: Mutex<Timers>,
    proposal_kib: Semaphore,
    membership_change: tokio::sync::Mutex<()>,
    incoming_snapshot: tokio::sync::Mutex<snapshot::Incoming>,
}

impl Replica {
    pub async fn start(
        context: &Arc<Context>,
        log: Log,
        machine: Arc<dyn Machine>,
        applied: Applied,
        past: Past,
    ) -> io::Result<Arc<Self>> {
        let (key, id, timing) = (log.group, log.read().id, context.config.timing);
        let last_before = log.read().last();
        let was_reset = align(&log, &*machine, &applied, &context.wal.proof).await?;
        let (term, last) = {
            let log = log.read();
            (log.vote.leader_id.term, log.last())
        };
        let is_suspect = last < last_before || context.wal.has_shown_damage();
        let link = Link { queues: context.queues.clone(), group: key, me: id };
        let announce_commits = context.config.announce_commits;
        let members = engine::members(&applied.membership());
        let followers =
            Followers::new(id, context.net.clone(), &context.config, Arc::new(members.clone()));
        let snapshot_senders = watch::Sender::default();
        let stopped = context.stopped.child_token();
        let indexes = Arc::new(MachineIndexes { stopped: stopped.clone(), ..Default::default() });
        let network = Network {
            link,
            timing,
            announce_commits,
            followers,
            indexes: indexes.clone(),
            machine: Arc::downgrade(&machine),
            snapshot_senders,
        };
        let adapter = MachineAdapter::new(machine.clone(), &applied, indexes.clone());
        let config = engine::config(timing).map_err(io::Error::other)?;
        let raft = Raft::new(id, config, network.clone(), log.clone(), adapter).await;
        let raft = raft.map_err(io::Error::other)?;
        indexes.started.store(true, Ordering::SeqCst);
        let (mut cleared, mut recovery, mut contacts) =
            (Cleared::default(), RecoveryState::Recovering, BTreeSet::new());
        match past {
            Past::Intact { .. } if was_reset => {}
            Past::Intact { uncleared, floor } => {
                let members = raft
                    .with_raft_state(|state| engine::members(state.membership_state.effective()));
                let members = members.await.map_err(io::Error::other)?;
                cleared.add(&members.all() - &uncleared, cleared.ticket());
                let floor = floor.or(last.map(engine::position));
                context.wal.proof.change(|lineage| _ = lineage.floors.insert(key, floor));
                recovery = RecoveryState::Recovered { floor };
            }
            Past::Unknown { contact } => contacts.extend(contact),
        }
        let replica = Arc::new(Self {
            key,
            id,
            machine,
            log,
            status: watch::Sender::default(),
            read_gate: OnceLock::new(),
            context: context.clone(),
            raft,
            network,
            indexes,
            stopped,
            recovery: Mutex::new(recovery),
            is_suspect,
            term_at_start: term,
            cleared: Mutex::new(cleared),
            contacts: Mutex::new(contacts),
            is_asking: AtomicBool::new(false),
            skip_recovery: AtomicBool::new(false),
            timers: Mutex::new(Timers::new(term, members)),
            proposal_kib: Semaphore::new(lead::MAX_PROPOSED_KIB),
            membership_change: tokio::sync::Mutex::default(),
            incoming_snapshot: tokio::sync::Mutex::default(),
        });
        replica.publish(&replica.timers.lock());
        replica.spawn(Self::follow_engine);
        if recovery == RecoveryState::Recovering {
            replica.start_recovery();
        }
        Ok(replica)
    }

    /// Returns once openraft has let go of the machine.
    pub async fn stop(&self) {
        self.stopped.cancel();
        _ = self.raft.shutdown().await;
        self.indexes.released.cancelled().await;
        self.status.send_modify(|status| (status.is_leader, status.leader) = (false, None));
    }

    pub fn mark_removed(&self) {
        self.status.send_if_modified(|status| !std::mem::replace(&mut status.removed, true));
    }

    /// Whether it has started with no state, and had no snapshot since.
    pub fn is_empty(&self) -> bool {
        *self.indexes.applied_index.borrow() == 0
    }

    /// Runs a task until it ends or the replica stops.
    fn spawn<F: Future + Send + 'static>(self: &Arc<Self>, task: impl FnOnce(Arc<Self>) -> F) {
        let (stopped, task) = (self.stopped.clone(), task(self.clone()));
        tokio::spawn(async move { _ = stopped.run_until_cancelled(task).await });
    }

    async fn send(&self, to: ReplicaId, message: Message, timeout_ticks: u32) -> Answer {
        self.network.link.send(to, message, self.ticks(timeout_ticks)).await
    }

    fn ticks(&self, count: u32) -> std::time::Duration {
        self.context.config.timing.ticks(count)
    }

    /// Never behind a vote that was granted, unlike openraft's metrics.
    fn vote(&self) -> Vote {
        self.log.read().vote
    }

    pub fn members(&self) -> Arc<Members> {
        self.timers.lock().members.clone()
    }

    fn not_leader(&self) -> RaftError {
        let leader = self.status.borrow().leader.filter(|leader| *leader != self.id);
        RaftError::NotLeader { leader: leader.map(|leader| leader.node) }
    }

    /// Keeps the timers and the status in step with openraft, and reports its death.
    async fn follow_engine(self: Arc<Self>) {
        let mut changes = self.raft.server_metrics();
        loop {
            let metrics = changes.borrow_and_update().clone();
            if metrics.state == openraft::ServerState::Shutdown {
                break;
            }
            self.handle_engine_change(&metrics);
            if changes.changed().await.is_err() {
                break;
            }
        }
        if !self.stopped.is_cancelled() {
            let state = self.raft.metrics().borrow_watched().running_state.clone();
            let cause = state.err().map_or_else(|| "it panicked".to_owned(), |e| e.to_string());
            self.context.failure.report(format!("group {} stopped: {cause}", self.key));
            self.stop().await;
        }
    }

    fn publish(&self, timers: &Timers) {
        let recovering = *self.recovery.lock() == RecoveryState::Recovering;
        let (is_leader, leader) = match &timers.role {
            Role::Leading(_) => (true, Some(self.id)),
            Role::Following(follower) => {
                (false, timers.leader.filter(|_| follower.trusts_leader()))
            }
        };
        self.status.send_if_modified(|status| {
            let next = Status {
                term: timers.term,
                leader,
                is_leader,
                voters: timers.members.voters(),
                learners: timers.members.learners.iter().copied().collect(),
                recovering,
                waiting_for: status.waiting_for.clone(),
                removed: status.removed,
            };
            let changed = *status != next && !self.stopped.is_cancelled();
            if changed {
                if is_leader != status.is_leader {
                    tracing::info!(group = %self.key, term = next.term, is_leader, "leadership");
                }
                *status = next;
            }
            changed
        });
    }
}

/// Makes the log go on from where the machine is. A crash can leave the machine ahead of the log,
/// or (during an install) behind its start. Returns whether it had to drop the log.
async fn align(
    log: &Log,
    machine: &dyn Machine,
    applied: &Applied,
    proof: &Proof,
) -> io::Result<bool> {
    if log.read().contains(applied.log_id()) {
        return Ok(false);
    }
    machine.make_durable().await?;
    if applied.log_id() < log.read().last() {
        proof.note_shortened(log.group);
    }
    log.change_durably(Change::Reset(applied.log_id())).await?;
    Ok(true)
}
