//! All the replicas in a node's database: how they are loaded, born and cleared away.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use keyfall_disk::{Format, Queue};
use keyfall_objects::Table;
use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_raft::{Applied, NoSpace, ReplicaId};
use keyfall_types::{Incarnation, RangeId};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce, mpsc};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::database::Batch;
use super::keys::{self, Orphaned, Shelf};
use super::replica::{Birth, Header, Reshaped};
use super::{Database, Replica, damage, is_confined, is_damage};
use crate::machine::ledger::Ledger;
use crate::machine::{Child, Range};

const DELETES_PER_BATCH: usize = 1024;
const KEY_BYTES_PER_BATCH: u64 = 64 << 10;
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(2);
const CLEAR_AGAIN_AFTER: Duration = Duration::from_secs(2);

pub struct LocalReplicas {
    pub(super) database: Database,
    /// How a split names this node among its child's founders.
    me: ReplicaId,
    all: Mutex<BTreeMap<RangeId, Replica>>,
    /// Held while a replica comes to be, gets its first state or goes, so that a split and a leader
    /// cannot both give it one.
    pub(super) births: Mutex<()>,
    /// Each replica is announced once, so this holds no more than the node has.
    arrivals: mpsc::UnboundedSender<Replica>,
    failure: SetOnce<io::Error>,
    clearing: Semaphore,
    /// Snapshots whose rows have no header yet.
    pub(super) installs: TaskTracker,
    runtime: Handle,
    tasks: TaskTracker,
    closed: CancellationToken,
}

impl LocalReplicas {
    /// Every replica, stored or later born, is announced on the returned channel.
    pub fn load(
        database: Database,
        me: ReplicaId,
        runtime: Handle,
    ) -> io::Result<(Arc<Self>, mpsc::UnboundedReceiver<Replica>)> {
        let view = database.view();
        let mut stored = Vec::new();
        for (_, row) in view.under(keys::HEADERS)? {
            let header = Header::decode(&row)?;
            let ledger = Ledger::from_rows(view.under(&keys::ledger(header.id(), &[]))?);
            stored.push((header, ledger.ok_or_else(|| damage("a range's ledger"))?));
        }
        let orphaned = view.under(keys::ORPHANED)?;
        let orphaned: Result<Vec<_>, _> =
            orphaned.iter().map(|(_, row)| Orphaned::decode(row)).collect();
        let orphaned = orphaned?;
        let (arrivals, announced) = mpsc::unbounded_channel();
        let home = Arc::new(Self {
            database,
            me,
            all: Mutex::default(),
            births: Mutex::default(),
            arrivals,
            failure: SetOnce::new(),
            clearing: Semaphore::new(1),
            installs: TaskTracker::new(),
            runtime,
            tasks: TaskTracker::new(),
            closed: CancellationToken::new(),
        });
        stored.into_iter().for_each(|state| _ = home.add(state.0.id(), Some(state), false));
        orphaned.into_iter().for_each(|orphaned| home.clear_away(orphaned));
        let write_back = home.closed.clone().run_until_cancelled_owned(home.clone().write_back());
        home.tasks.spawn_on(write_back, &home.runtime);
        Ok((home, announced))
    }

    pub(super) async fn commit(self: &Arc<Self>, batch: Batch) -> io::Result<()> {
        let home = self.clone();
        self.blocking(move || home.database.commit(batch)).await
    }

    async fn write_back(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.database.until_write_back_is_due().await;
            let home = self.clone();
            match self.repeatable(move || home.database.write_back()).await {
                Err(error) if NoSpace::is_cause_of(&error) => {
                    tokio::time::sleep(WRITE_AGAIN_AFTER).await;
                    self.database.write_back_soon();
                }
                written => written?,
            }
        }
    }

    pub(super) async fn sync_once_there_is_space(self: &Arc<Self>) -> io::Result<()> {
        tracing::warn!("no room to sync the catalog; waiting for some");
        loop {
            let pause = self.closed.run_until_cancelled(tokio::time::sleep(WRITE_AGAIN_AFTER));
            pause.await.ok_or_else(|| io::Error::other("the catalog is closed"))?;
            let home = self.clone();
            match self.repeatable(move || home.database.sync()).await {
                Err(error) if NoSpace::is_cause_of(&error) => {}
                synced => return synced,
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.all.lock().is_empty()
    }

    /// Creates the cluster's founding ranges that live here, once in the database's life.
    pub fn found(self: &Arc<Self>, ranges: Vec<RangeDescriptor>) -> io::Result<()> {
        if self.database.view().get(keys::FOUNDED)?.is_some() {
            return Ok(());
        }
        let (_births, mut batch) = (self.births.lock(), Batch::default());
        batch.put(keys::FOUNDED, &[]);
        let born: Vec<_> = (ranges.into_iter().filter(|range| !self.has_state_of(range.id)))
            .map(|descriptor| {
                let founder = |node: &_| ReplicaId::founder(*node, Incarnation::FIRST);
                let founders = descriptor.voters.iter().map(founder).collect();
                let birth = Birth { founders, parent: None };
                newborn(&mut batch, Range::new(descriptor), Shelf::fresh(), birth)
            })
            .collect();
        self.database.commit(batch)?;
        self.sync_and_announce(born)
    }

    /// The replica of `id`, made empty if there is none.
    pub async fn open(self: &Arc<Self>, id: RangeId) -> io::Result<Replica> {
        let home = self.clone();
        self.blocking(move || {
            let _births = home.births.lock();
            let existing = home.all.lock().get(&id).cloned();
            Ok(existing.unwrap_or_else(|| home.add(id, None, false)))
        })
        .await
    }

    /// Adds what splits and merges have made to the parent's `batch`, and writes it.
    pub(super) fn commit_reshaped(
        self: &Arc<Self>,
        parent: RangeId,
        reshaped: Reshaped,
        mut batch: Batch,
    ) -> io::Result<()> {
        let _births = self.births.lock();
        let (mut born, mut unwanted) = (Vec::new(), reshaped.orphaned);
        for (Child { range, founders, split_index }, shelf) in reshaped.children {
            // A learner applies splits too, and so does a leader that has just removed itself. Or the
            // child's leader got here before this replica caught up with the split.
            if !founders.contains(&self.me) || self.has_state_of(range.shape.descriptor.id) {
                unwanted.push(Orphaned { shelf, span: range.shape.descriptor.span });
            } else {
                let birth = Birth { founders, parent: Some((parent, split_index)) };
                born.push(newborn(&mut batch, range, shelf, birth));
            }
        }
        unwanted.iter().for_each(|rows| batch.put(&rows.key(), &rows.encode()));
        self.database.commit(batch)?;
        unwanted.into_iter().for_each(|orphaned| self.clear_away(orphaned));
        self.sync_and_announce(born)
    }

    fn has_state_of(&self, id: RangeId) -> bool {
        let existing = self.all.lock().get(&id).cloned();
        existing.is_some_and(|replica| replica.header().is_some())
    }

    fn sync_and_announce(self: &Arc<Self>, born: Vec<(Header, Ledger)>) -> io::Result<()> {
        // This holds locks, and so cannot wait for space. The newborns' groups can.
        let awaits_sync = match self.database.sync() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => true,
            synced => synced.map(|()| false)?,
        };
        for (header, ledger) in born {
            let existing = self.all.lock().get(&header.id()).cloned();
            match existing {
                Some(empty) => empty.fill(header, ledger, awaits_sync),
                None => _ = self.add(header.id(), Some((header, ledger)), awaits_sync),
            }
        }
        Ok(())
    }

    fn add(
        self: &Arc<Self>,
        id: RangeId,
        state: Option<(Header, Ledger)>,
        awaits_sync: bool,
    ) -> Replica {
        let replica = Replica::new(self.clone(), id, state, awaits_sync);
        self.all.lock().insert(id, replica.clone());
        let _ = self.arrivals.send(replica.clone());
        replica
    }

    /// Whether the range that begins at `start` is here, and has only the state that it was born with.
    pub(super) fn has_newborn_at(&self, start: &Position) -> bool {
        let all: Vec<_> = self.all.lock().values().cloned().collect();
        let mut headers = all.iter().filter_map(Replica::header);
        headers.any(|at| at.applied.is_founding() && at.shape.descriptor.span.start == *start)
    }

    pub(super) fn forget(&self, erased: &Replica) {
        self.all.lock().retain(|_, replica| !replica.is(erased));
    }

    /// Deletes `orphaned`'s rows a batch at a time, then the row that lists it.
    pub(super) fn clear_away(self: &Arc<Self>, orphaned: Orphaned) {
        let home = self.clone();
        let clear = self.closed.clone().run_until_cancelled_owned(async move {
            // A bad block among them stays in the way until it is written off.
            while home.try_to_clear(&orphaned).await.is_err_and(|error| is_confined(&error)) {
                tokio::time::sleep(CLEAR_AGAIN_AFTER).await;
            }
        });
        self.tasks.spawn_on(clear, &self.runtime);
    }

    async fn try_to_clear(self: &Arc<Self>, orphaned: &Orphaned) -> io::Result<()> {
        let _turn = self.clearing.acquire().await;
        for table in Table::ALL {
            let mut keys = orphaned.shelf.rows_in(table, &orphaned.span);
            loop {
                let (worker, left) = (self.clone(), keys.clone());
                match self.blocking(move || worker.delete_some(left)).await? {
                    Cleared::UpTo(last) => keys.start = last,
                    Cleared::NoSpace => tokio::time::sleep(CLEAR_AGAIN_AFTER).await,
                    Cleared::All => break,
                }
            }
        }
        let mut batch = Batch::default();
        batch.delete(&orphaned.key());
        self.commit(batch).await
    }

    /// Deletes take space before they free any.
    fn delete_some(&self, keys: KeyRange) -> io::Result<Cleared> {
        let (mut batch, mut last, mut bytes) = (Batch::default(), None, 0);
        for row in self.database.view().scan(keys).take(DELETES_PER_BATCH) {
            let key = last.insert(row?.0);
            batch.delete(key);
            bytes += key.len() as u64;
            if bytes >= KEY_BYTES_PER_BATCH {
                break;
            }
        }
        match last {
            None => Ok(Cleared::All),
            Some(_) if !self.make_space_for(bytes) => Ok(Cleared::NoSpace),
            Some(last) => self.database.commit(batch).map(|()| Cleared::UpTo(last.to_vec())),
        }
    }

    /// Runs disk work that no client waits for. If it fails, so does the node, unless the damage is confined.
    pub(super) async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_on(Queue::Writes, work).await
    }

    /// The same for a sync or a write-back. A store that lacks space keeps its rows in memory, so
    /// that fails with [`NoSpace`], and the node runs on.
    pub(super) async fn repeatable(
        &self,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let work = move || match work() {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                Ok(Err(NoSpace::if_full(error)))
            }
            done => done.map(Ok),
        };
        self.blocking(work).await?
    }

    /// As [`Self::blocking`], for work that must not queue behind syncs.
    pub(super) async fn promptly<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_on(Queue::Reads, work).await
    }

    pub(super) async fn run_on<T: Send + 'static>(
        &self,
        queue: Queue,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let under_way = self.tasks.token();
        let job = move || {
            let _under_way = under_way;
            work()
        };
        self.watch_over(self.database.disk().run(queue, job).await)
    }

    /// From a task, since the caller holds the replica's locks and a disk may run a job at once.
    pub(super) fn write_out_soon(self: &Arc<Self>, replica: Replica) {
        let home = self.clone();
        let write = async move { home.blocking(move || replica.write_out()).await };
        self.tasks.spawn_on(write, &self.runtime);
    }

    pub(super) fn watch_over<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if !is_confined(error) {
                let _ = self.failure.set(io::Error::new(error.kind(), error.to_string()));
            }
        })
    }

    pub async fn failed(&self) -> &io::Error {
        self.failure.wait().await
    }

    /// After a failure: would a restart meet it again? The first error may have hidden damage, so
    /// the rows are read.
    pub async fn is_damaged(self: &Arc<Self>) -> bool {
        let Some(failure) = self.failure.get() else { return false };
        let home = self.clone();
        is_damage(failure)
            || self.blocking(move || home.database.verify()).await.is_err_and(|e| is_damage(&e))
    }

    /// Waits for disk work under way, and lets go of the replicas so that the database can close.
    pub async fn close(self: &Arc<Self>) {
        self.closed.cancel();
        // Or the next start would have to apply it again.
        self.all.lock().values().for_each(|replica| self.write_out_soon(replica.clone()));
        self.tasks.close();
        self.tasks.wait().await;
        self.forget_all();
    }

    /// Each replica holds its home, so neither is freed before this.
    pub fn forget_all(&self) {
        self.all.lock().clear();
    }
}

type KeyRange = std::ops::Range<Vec<u8>>;

enum Cleared {
    UpTo(Vec<u8>),
    NoSpace,
    All,
}

fn newborn(batch: &mut Batch, range: Range, shelf: Shelf, birth: Birth) -> (Header, Ledger) {
    let Range { shape, mut ledger } = range;
    let applied = Applied::founded(&birth.founders);
    let header = Header { shape, applied, shelf, birth: Some(birth) };
    header.write_to(batch, ledger.take_changes());
    (header, ledger)
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_proto::catalog::Span;
    use keyfall_raft::{GroupKey, Machine};
    use keyfall_types::NodeId;

    use super::*;

    /// Otherwise, once it is added to the child, it has a replica that was announced too early to be served.
    #[tokio::test]
    async fn a_node_keeps_the_child_of_a_split_only_if_it_is_a_founder() {
        let (database, first) =
            (crate::disk::tests::open_on(&MemoryDisk::new(1 << 20)), Incarnation::FIRST);
        let founder = |node| ReplicaId::founder(NodeId(node), first);
        let (home, mut arrivals) =
            LocalReplicas::load(database, founder(1), Handle::current()).unwrap();
        let child = |id, founders| {
            let (span, voters) = (Span::everything(), Vec::new());
            let range = Range::new(RangeDescriptor {
                id: RangeId(id),
                span,
                generation: 1,
                voters,
                incarnations: Vec::new(),
            });
            (Child { range, founders, split_index: id }, Shelf::fresh())
        };
        let children = vec![child(2, vec![founder(2)]), child(3, vec![founder(2), founder(1)])];
        let reshaped = Reshaped { children, orphaned: Vec::new() };
        home.commit_reshaped(RangeId(1), reshaped, Batch::default()).unwrap();
        assert_eq!(arrivals.try_recv().unwrap().id(), RangeId(3));
        assert!(arrivals.is_empty());

        home.open(RangeId(2)).await.unwrap();
        let empty = arrivals.try_recv().unwrap();
        assert!(empty.header().is_none());

        // A split that comes after the child's first call still gives it its state.
        let reshaped =
            Reshaped { children: vec![child(2, vec![founder(1)])], orphaned: Vec::new() };
        home.commit_reshaped(RangeId(1), reshaped, Batch::default()).unwrap();
        empty.until_filled().await;
        assert!(empty.founding().is_some() && arrivals.is_empty());

        // It goes on naming its parent, for a founder that has missed the split.
        empty.apply(Vec::new(), empty.applied()).await.unwrap();
        assert!(empty.founding().is_none());
        assert_eq!(empty.parent(), Some((GroupKey(1), 2)));
        home.close().await;
    }
}
