//! The state machine as Raft sees it: in memory, with a checkpoint file and a log to replay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{Disk, Format, Queue, pause_after_check};
use keyfall_member::SteadyClock;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::view::{ClusterView, ViewUpdate, changes};
use keyfall_raft::{Applied, Entry, Machine, NoSpace, SnapshotStream};
use keyfall_types::{FormatVersion, NodeId, Revision, Timestamp, to_marked};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::state::{Command, Outcome, State};

/// A node that is further behind gets the whole view.
const VIEWS_KEPT: usize = 1024;
/// Views share what has not changed, but one order may change every tenant.
const VIEW_BYTES_KEPT: usize = 16 << 20;
const BYTES_PER_TENANT: usize = 512;
const BYTES_PER_KEY_VERSION: usize = 32;
const CHECKPOINT: &str = "state";
/// For an earlier one, the time of a later one only makes the wait longer.
const FENCES_KEPT: usize = 256;
/// An earlier order is judged by the latest fences.
const ORDER_FENCES_KEPT: usize = 1024;
const UPDATES_KEPT: usize = 8;
const SNAPSHOT_PIECE_BYTES: usize = 1 << 20;

/// A command, with the cluster's format as its proposer knew it.
#[derive(Serialize, Deserialize)]
pub(super) struct Logged(
    pub Timestamp,
    pub Command,
    #[serde(default, with = "keyfall_types::since_v2")] pub FormatVersion,
    /// The proposer's steady clock.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub Option<Timestamp>,
);

impl Format for Logged {
    const MAGIC: [u8; 4] = *b"KFCC";
    const VERSION: u16 = 1;
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Checkpoint {
    applied: Applied,
    state: State,
    /// The latest reading in the log.
    #[serde(default, with = "keyfall_types::since_v2")]
    steady: Option<Timestamp>,
    /// No view from this one on has `trust_syncs`, unless the present one has. It may be too late.
    #[serde(default, with = "keyfall_types::since_v8")]
    trust_ended_at: Option<Revision>,
}

impl Format for Checkpoint {
    const MAGIC: [u8; 4] = *b"KFCS";
    const VERSION: u16 = 1;
}

/// For each node, a time since which it has asked for no lease that this state has granted.
///
/// A renewal is applied after it was asked for, on every replica. So a new leader knows at once
/// when each lease ends at the latest, and need not wait out a fresh one.
#[derive(Clone)]
pub(super) struct Renewals {
    state_loaded: Instant,
    applied: BTreeMap<NodeId, Instant>,
    /// The same for all starts together that were replaced without a clean stop.
    pub last_of_earlier_starts: Option<Instant>,
    /// When the latest fences were applied. No later grant is of use without them (rule 1).
    fences: imbl::OrdMap<Revision, Instant>,
}

impl Renewals {
    pub fn last(&self, node: NodeId) -> Instant {
        self.applied.get(&node).copied().unwrap_or(self.state_loaded)
    }

    /// A time since which no node has asked for a lease that it can use without the fences of `revision`.
    pub fn last_without(&self, revision: Revision) -> Instant {
        self.fences.range(revision..).next().map_or_else(Instant::now, |(_, applied)| *applied)
    }

    fn note_fence(&mut self, revision: Revision) {
        self.fences.insert(revision, Instant::now());
        if self.fences.len() > FENCES_KEPT {
            self.fences = self.fences.without_min().1;
        }
    }
}

struct Inner {
    checkpoint: Checkpoint,
    renewals: Renewals,
    steady: SteadyClock,
    /// The term of the last command, under whose leader `steady` runs.
    term: Option<u64>,
    /// The nodes that have asked to register since their last renewal.
    starting: BTreeSet<NodeId>,
    /// The ids of the latest orders, oldest first, each with the `fence_revision` that it left.
    order_fences: VecDeque<(u64, Revision)>,
    /// As in the checkpoint, which has it only from format 8.
    trust_ended_at: Revision,
    /// Oldest first, ending with the present one.
    views: VecDeque<ClusterView>,
    /// For each of those but the last, about the memory that it does not share with the next.
    view_bytes: VecDeque<usize>,
    /// Ways to the present view, since most nodes ask for the same.
    updates: VecDeque<(Revision, Arc<ViewUpdate>)>,
}

impl Inner {
    fn new(checkpoint: Checkpoint) -> Self {
        let state_loaded = Instant::now();
        let last_of_earlier_starts = checkpoint.state.cluster.map(|_| state_loaded);
        let (applied, fences) = Default::default();
        let renewals = Renewals { state_loaded, applied, last_of_earlier_starts, fences };
        let views = [checkpoint.state.view.clone()].into();
        let steady = SteadyClock::from(checkpoint.steady);
        Self {
            trust_ended_at: checkpoint.trust_ended_at.unwrap_or(checkpoint.state.fence_revision),
            checkpoint,
            renewals,
            steady,
            term: None,
            starting: BTreeSet::new(),
            order_fences: VecDeque::new(),
            views,
            view_bytes: VecDeque::new(),
            updates: VecDeque::new(),
        }
    }

    fn apply(&mut self, term: u64, logged: Logged) -> ControlResult<Outcome> {
        let Logged(time, command, format, steady) = logged;
        // It may have lost fields on its way into the log, so its sender must try again.
        if format < self.checkpoint.state.format() {
            return Err(ControlError::NotLeader(None));
        }
        if matches!(command, Command::Found { .. }) && self.checkpoint.state.cluster.is_none() {
            self.checkpoint.state.view.format = format;
        }
        if format >= FormatVersion::V2 {
            // The wall clock is read once in the cluster's life.
            let state = &mut self.checkpoint.state;
            state.clock.run_until(steady.max(self.checkpoint.steady).unwrap_or(time));
            if let Command::Register(_, request) = &command {
                request.steady.into_iter().for_each(|reading| state.clock.note_least_time(reading));
            }
            let reading = state.clock.logged_clock();
            self.checkpoint.steady = Some(reading);
            if self.term.replace(term) == Some(term) {
                self.steady.raise_to(reading);
            } else {
                // What this replica counted with no leader would be a leap, if it came to lead.
                self.steady = Some(reading).into();
            }
        }
        let state = &self.checkpoint.state;
        let starts = matches!(&command, Command::Register(node, request) if state.would_start(*node, request));
        let replaced = self.replaced_by(&command).filter(|_| starts);
        self.renewals.last_of_earlier_starts = self.renewals.last_of_earlier_starts.max(replaced);
        self.note_senders(&command, starts);
        let state = &mut self.checkpoint.state;
        let (before, fence) = (state.view.revision, state.fence_revision);
        let order = command.order_id();
        // A control that has gone back does not know what the setting was meanwhile.
        let may_have_trusted = state.view.settings.trust_syncs
            || state.view.awaits_disks()
            || matches!(command, Command::Restore(_));
        state.enter_term(term, time);
        let outcome = state.apply(time, command);
        state.recovery.note_term(&state.view, term);
        if state.fence_revision != fence {
            self.renewals.note_fence(state.fence_revision);
        }
        if may_have_trusted {
            self.trust_ended_at = state.fence_revision;
        }
        self.checkpoint.trust_ended_at =
            (state.format() >= FormatVersion::V8).then_some(self.trust_ended_at);
        self.order_fences.extend(order.map(|id| (id, state.fence_revision)));
        if self.order_fences.len() > ORDER_FENCES_KEPT {
            self.order_fences.pop_front();
        }
        if state.view.revision != before {
            self.keep_view();
        }
        outcome
    }

    fn keep_view(&mut self) {
        let view = self.checkpoint.state.view.clone();
        let last = self.views.back().expect("the present view is kept");
        let replaced = changes(&view.tenants, &last.tenants).filter_map(|(_, tenant)| tenant);
        let bytes =
            replaced.map(|it| BYTES_PER_TENANT + it.live_keys.len() * BYTES_PER_KEY_VERSION);
        self.view_bytes.push_back(bytes.sum());
        self.views.push_back(view);
        let mut bytes: usize = self.view_bytes.iter().sum();
        while self.views.len() > VIEWS_KEPT || self.views.len() > 2 && bytes > VIEW_BYTES_KEPT {
            self.views.pop_front();
            bytes -= self.view_bytes.pop_front().unwrap_or_default();
        }
        self.updates.clear();
    }

    /// When the start that this command may replace last asked for a lease that it may still have.
    fn replaced_by(&self, command: &Command) -> Option<Instant> {
        let Command::Register(node, _) = command else { return None };
        let may_have_lease =
            self.checkpoint.state.view.is_up(*node) && !self.starting.contains(node);
        may_have_lease.then(|| self.renewals.last(*node))
    }

    /// A registration grants no lease, but gives the node time to start. Only once between
    /// renewals, or a node that fails at every start would stay up for good.
    fn note_senders(&mut self, command: &Command, is_new_start: bool) {
        match command {
            Command::Renew(renewals) => {
                for (node, _) in renewals {
                    self.starting.remove(node);
                    self.renewals.applied.insert(*node, Instant::now());
                }
            }
            Command::Register(node, _) if is_new_start && self.starting.insert(*node) => {
                self.renewals.applied.insert(*node, Instant::now());
            }
            _ => {}
        }
    }
}

pub(super) struct Replica {
    disk: Arc<dyn Disk>,
    inner: Mutex<Inner>,
    /// Outlives this replica, and never goes back.
    views: watch::Sender<Arc<ClusterView>>,
    changes: watch::Sender<()>,
    /// Keeps an older checkpoint from being written over a newer.
    saving: tokio::sync::Mutex<()>,
}

impl Replica {
    pub async fn open(
        disk: Arc<dyn Disk>,
        views: watch::Sender<Arc<ClusterView>>,
    ) -> io::Result<Self> {
        let folder = disk.clone();
        let checkpoint = disk.run(Queue::Reads, move || folder.load(CHECKPOINT)).await?;
        let inner = Mutex::new(Inner::new(checkpoint.unwrap_or_default()));
        let (changes, saving) = Default::default();
        let replica = Self { disk, inner, views, changes, saving };
        replica.announce();
        Ok(replica)
    }

    /// Runs work that takes too long for the threads that serve calls.
    pub fn compute<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        self.disk.run(Queue::Reads, work)
    }

    /// Keep `read` short: commands wait for it.
    pub fn with<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.inner.lock().checkpoint.state)
    }

    /// A revision that has this order and all before it. Without one, it has every order.
    pub fn fence_of(&self, order: Option<u64>) -> Revision {
        let inner = self.inner.lock();
        let own = inner.order_fences.iter().rfind(|(id, _)| Some(*id) == order);
        own.map_or(inner.checkpoint.state.fence_revision, |(_, revision)| *revision)
    }

    pub fn trust_ended_at(&self) -> Revision {
        self.inner.lock().trust_ended_at
    }

    /// Counts the time for which control has run, on no wall clock. `None` until it is founded.
    pub fn steady_clock(&self) -> Option<Timestamp> {
        let inner = self.inner.lock();
        inner.steady.now().map(|logged| inner.checkpoint.state.clock.steady_at(logged))
    }

    /// The reading for a command of `term`. A leader starts from the last that was committed, or
    /// restored, so only the time under a leader counts.
    pub fn steady_clock_in(&self, term: u64) -> Option<Timestamp> {
        let inner = self.inner.lock();
        if inner.term == Some(term) {
            return inner.steady.now();
        }
        Some(inner.checkpoint.state.clock.logged_clock()).filter(|reading| *reading > Timestamp(0))
    }

    pub fn state(&self) -> State {
        self.with(State::clone)
    }

    /// What the state would be once the entries that follow it had been applied.
    pub async fn state_after(&self, log: impl FnOnce(&Applied) -> Vec<Entry>) -> io::Result<State> {
        let checkpoint = self.inner.lock().checkpoint.clone();
        let entries = log(&checkpoint.applied);
        let mut copy = Inner::new(checkpoint);
        let replay = move || {
            for entry in entries {
                _ = copy.apply(entry.term, Logged::decode(&entry.command)?);
            }
            Ok(copy.checkpoint.state)
        };
        self.compute(replay).await
    }

    pub fn state_and_renewals(&self) -> (State, Renewals) {
        let inner = self.inner.lock();
        (inner.checkpoint.state.clone(), inner.renewals.clone())
    }

    /// `condition` runs after every batch of commands, renewals included.
    pub async fn wait_until(&self, mut condition: impl FnMut(&State) -> bool) {
        let mut changes = self.changes.subscribe();
        while !self.with(&mut condition) {
            _ = changes.changed().await;
        }
    }

    /// Waits until there is a view newer than `have`. A node keeps one that control has forgotten,
    /// until control has noticed that.
    pub async fn update_from(&self, have: Revision) -> Arc<ViewUpdate> {
        let mut views = self.views.subscribe();
        while self.with(|state| state.view.revision <= have || state.recovery.has_forgotten(have)) {
            _ = views.changed().await;
        }
        let mut inner = self.inner.lock();
        if let Some((_, update)) = inner.updates.iter().find(|(from, _)| *from == have) {
            return update.clone();
        }
        let view = &inner.checkpoint.state.view;
        // Only a whole view carries what is fixed at the founding.
        let known = inner.views.binary_search_by_key(&have, |view| view.revision).ok();
        let update = Arc::new(match known.filter(|_| have > Revision(0)) {
            Some(index) => ViewUpdate::Delta(view.delta_since(&inner.views[index])),
            None => ViewUpdate::Whole(view.clone()),
        });
        inner.updates.truncate(UPDATES_KEPT - 1);
        inner.updates.push_front((have, update.clone()));
        update
    }

    /// Only a start reads the checkpoint, and hours pass between two.
    pub async fn mend_checkpoint(self: Arc<Self>) {
        let mut bytes = 0;
        loop {
            sleep(pause_after_check(bytes)).await;
            let disk = self.disk.clone();
            match self.disk.run(Queue::BulkReads, move || disk.check_small_file(CHECKPOINT)).await {
                Some(read) => bytes = read,
                None if self.applied().is_empty() => {}
                None => {
                    let error = self.make_durable().await.err().map(tracing::field::display);
                    tracing::warn!(error, "control's checkpoint was damaged; writing it again");
                }
            }
        }
    }

    /// Makes this the empty first state of a new group.
    pub async fn begin(&self, applied: Applied) -> io::Result<()> {
        self.replace(Checkpoint { applied, ..Checkpoint::default() }).await
    }

    async fn replace(&self, checkpoint: Checkpoint) -> io::Result<()> {
        *self.inner.lock() = Inner::new(checkpoint);
        self.announce();
        self.make_durable().await
    }

    fn announce(&self) {
        let view = self.with(|state| state.view.clone());
        self.views.send_if_modified(|shown| {
            let is_news = view.revision > shown.revision;
            if is_news {
                *shown = Arc::new(view);
            }
            is_news
        });
        self.changes.send_replace(());
    }
}

#[async_trait]
impl Machine for Replica {
    fn applied(&self) -> Applied {
        self.inner.lock().checkpoint.applied.clone()
    }

    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>> {
        let commands = entries.iter().map(|entry| Logged::decode(&entry.command));
        let commands = commands.collect::<Result<Vec<_>, _>>()?;
        let outcomes: Vec<_> = {
            let mut inner = self.inner.lock();
            inner.checkpoint.applied = applied;
            let terms = entries.iter().map(|entry| entry.term);
            terms.zip(commands).map(|(term, command)| inner.apply(term, command)).collect()
        };
        self.announce();
        Ok(outcomes.iter().map(|outcome| to_marked(outcome).into()).collect())
    }

    async fn make_durable(&self) -> io::Result<()> {
        let _turn = self.saving.lock().await;
        let (checkpoint, disk) = (self.inner.lock().checkpoint.clone(), self.disk.clone());
        let checkpoint =
            if checkpoint.applied.is_empty() { Checkpoint::default() } else { checkpoint };
        let save = move || {
            let bytes = checkpoint.encode();
            disk.write_essential(|| {
                // A write that failed half way would take the last bytes from key files.
                if disk.space()?.free_bytes < bytes.len() as u64 {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                disk.replace_file(CHECKPOINT, &bytes)
            })
        };
        self.disk.run(Queue::Writes, save).await.map_err(NoSpace::if_full)
    }

    async fn snapshot(&self) -> io::Result<SnapshotStream> {
        let checkpoint = self.inner.lock().checkpoint.clone();
        let encoded = self.compute(move || checkpoint.encode());
        let pieces = async move {
            let bytes = Bytes::from(encoded.await);
            let pieces = bytes.chunks(SNAPSHOT_PIECE_BYTES).map(|piece| Ok(bytes.slice_ref(piece)));
            io::Result::Ok(stream::iter(pieces.collect::<Vec<_>>()))
        };
        Ok(stream::once(pieces).try_flatten().boxed())
    }

    async fn install(&self, applied: Applied, pieces: SnapshotStream) -> io::Result<()> {
        let pieces: Vec<Bytes> = pieces.try_collect().await?;
        let checkpoint = self.compute(move || Checkpoint::decode(&pieces.concat())).await?;
        self.replace(Checkpoint { applied, ..checkpoint }).await
    }

    /// Calls that are under way rely on a state that never goes back, so it stays in memory until
    /// a snapshot brings a later one.
    async fn erase(&self) -> io::Result<()> {
        self.inner.lock().checkpoint.applied = Applied::default();
        self.make_durable().await
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_proto::lease::ClusterId;
    use keyfall_raft::ReplicaId;
    use keyfall_types::Incarnation;

    use super::*;

    #[tokio::test]
    async fn an_erased_replica_leaves_its_state_to_running_calls_and_none_on_the_disk() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(1 << 20));
        let open = async || Replica::open(disk.clone(), Default::default()).await.unwrap();
        let (replica, mut checkpoint) = (open().await, Checkpoint::default());
        checkpoint.applied = Applied::founded(&[ReplicaId::founder(NodeId(1), Incarnation::FIRST)]);
        checkpoint.state.cluster = Some(ClusterId(1));
        replica.replace(checkpoint).await.unwrap();
        replica.erase().await.unwrap();
        assert!(replica.applied().is_empty() && replica.state().cluster.is_some());
        assert!(open().await.state() == State::default());
    }
}
