//! One replica of a range: the Raft machine that applies entries to the database, and the readers
//! that see the result.
//!
//! Commits are applied in memory, and written to the database some hundreds at a time, behind the
//! machine's back. Until then the Raft log has them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use keyfall_disk::{Format, Queue};
use keyfall_objects::Rows;
use keyfall_proto::catalog::{Position, Span};
use keyfall_raft::{
    Applied, Entry, Founding, GroupKey, Machine, NoSpace, ReplicaId, SnapshotStream,
};
use keyfall_types::{NodeId, RangeId};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::database::{Batch, View};
use super::keys::{self, Orphaned, Shelf};
use super::rows::{Overlay, ShelfRows};
use super::{LocalReplicas, confined, damage, snapshot};
use crate::machine::ledger::{self, Ledger};
use crate::machine::merge::Offer;
use crate::machine::{Child, Range, RangeOrder, Shape};
use crate::store::{needs_disk, try_inline};
use crate::wire::{Progress, decode, encode};

/// Waking another thread and being woken by it costs more than applying this much.
const INLINE_BYTES: u64 = 16 << 10;
/// Of entries and the rows that they made.
const WRITE_OUT_BYTES: u64 = 256 << 10;
/// Only the database can seek past deletes, so few may wait in the overlay.
const DELETE_WEIGHT: u64 = 4;
/// Past this, entries wait for the database.
const MAX_UNWRITTEN_BYTES: u64 = 4 << 20;

/// Written with every batch of rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub shape: Shape,
    pub applied: Applied,
    pub shelf: Shelf,
    /// Its founders are kept until the first entry is applied, in case a crash comes before the
    /// group is created. Its parent is kept for good, and from format 6 snapshots have it too.
    pub birth: Option<Birth>,
}

impl Format for Header {
    const MAGIC: [u8; 4] = *b"KFCH";
    const VERSION: u16 = 1;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Birth {
    /// The first is to lead.
    pub founders: Vec<ReplicaId>,
    /// The parent, and the index of the split in its log.
    pub parent: Option<(RangeId, u64)>,
}

impl Header {
    pub fn id(&self) -> RangeId {
        self.shape.descriptor.id
    }

    pub fn orphaned(&self) -> Orphaned {
        Orphaned { shelf: self.shelf, span: self.shape.descriptor.span.clone() }
    }

    /// Adds this header, and what has changed in its ledger.
    pub fn write_to(&self, batch: &mut Batch, ledger: ledger::Changes) {
        batch.put(&keys::header(self.id()), &self.encode());
        for (key, value) in ledger {
            batch.set(keys::ledger(self.id(), &key), value);
        }
    }
}

#[derive(Default)]
struct Published {
    /// `None` while the replica waits for its first snapshot, and once it is erased.
    header: Option<Arc<Header>>,
    overlay: Overlay,
    /// While the state is being replaced, readers get the view from before. They neither wait for
    /// the write nor pair the new ledger with the old rows.
    before_replace: Option<View>,
}

/// Locked while entries are applied.
#[derive(Default)]
struct Applying {
    ledger: Ledger,
    /// Zero only if the database has everything, or is being given it.
    unwritten_bytes: u64,
    /// An apply failed, so nothing more may be written until the state is replaced (rules 7 and 9).
    is_torn: bool,
}

#[derive(Clone)]
pub struct Replica(Arc<Inner>);

struct Inner {
    id: RangeId,
    home: Arc<LocalReplicas>,
    /// Held while this replica writes to the database. The three locks are taken in this order,
    /// with the home's `births` after the first.
    writing: Mutex<()>,
    applying: Mutex<Applying>,
    published: Mutex<Published>,
    /// It was born on a volume that had no space to sync that.
    awaits_sync: AtomicBool,
    erased: CancellationToken,
    grown: Notify,
    frozen: Notify,
    filled: Notify,
}

/// A replica's state at one moment.
#[derive(Clone)]
pub struct Reader {
    pub(super) header: Arc<Header>,
    pub(super) view: View,
    overlay: Overlay,
    pub(super) home: Arc<LocalReplicas>,
}

impl Reader {
    pub fn shape(&self) -> &Shape {
        &self.header.shape
    }

    pub fn span(&self) -> &Span {
        &self.header.shape.descriptor.span
    }

    fn read<T>(&self, look: impl FnOnce(&dyn Rows) -> T) -> io::Result<T> {
        let rows = ShelfRows::new(self.view.clone(), self.header.shelf, self.overlay.clone());
        let seen = look(&rows);
        rows.check().map(|()| seen)
    }

    /// For a row or two, which in memory cost less than a change of threads. `look` may run twice.
    pub async fn look_up<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Rows) -> T + Clone + Send + 'static,
    ) -> io::Result<T> {
        match try_inline(|| self.read(look.clone())) {
            Some(seen) => self.home.watch_over(seen),
            None => self.scan(look).await,
        }
    }

    /// Reads off the async threads.
    pub async fn scan<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Rows) -> T + Send + 'static,
    ) -> io::Result<T> {
        let reader = self.clone();
        self.home.promptly(move || reader.read(look)).await
    }

    /// The same at a low priority, for scans that no client waits for (rule 12).
    pub async fn scan_in_background<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Rows) -> T + Send + 'static,
    ) -> io::Result<T> {
        let reader = self.clone();
        self.home.run_on(Queue::Background, move || reader.read(look)).await
    }

    /// Floors that the range has committed for a gateway (rule 7): those of the latest
    /// [`RangeOrder::Condemn`], or higher ones. They are never ahead of the rows.
    pub async fn progress_of(
        &self,
        nodes: BTreeSet<NodeId>,
    ) -> io::Result<BTreeMap<NodeId, Progress>> {
        let (view, range) = (self.view.clone(), self.header.id());
        let read = move |node| {
            let row = view.get(&keys::ledger(range, &ledger::progress_key(node)))?;
            Ok((node, row.map_or(Ok(Progress::default()), |row| decode(&row).map_err(damage))?))
        };
        self.home.promptly(move || nodes.into_iter().map(read).collect()).await
    }

    pub fn applied(&self) -> &Applied {
        &self.header.applied
    }
}

impl Replica {
    pub(super) fn new(
        home: Arc<LocalReplicas>,
        id: RangeId,
        state: Option<(Header, Ledger)>,
        awaits_sync: bool,
    ) -> Self {
        let (header, ledger) = state.unzip();
        Self(Arc::new(Inner {
            id,
            home,
            writing: Mutex::default(),
            applying: Mutex::new(Applying {
                ledger: ledger.unwrap_or_default(),
                ..Applying::default()
            }),
            published: Mutex::new(Published {
                header: header.map(Arc::new),
                ..Published::default()
            }),
            awaits_sync: awaits_sync.into(),
            erased: CancellationToken::new(),
            grown: Notify::new(),
            frozen: Notify::new(),
            filled: Notify::new(),
        }))
    }

    pub fn id(&self) -> RangeId {
        self.0.id
    }

    pub fn header(&self) -> Option<Arc<Header>> {
        self.0.published.lock().header.clone()
    }

    pub fn reader(&self) -> Option<Reader> {
        let published = self.0.published.lock();
        let header = published.header.clone()?;
        let view = published.before_replace.clone().unwrap_or_else(|| self.0.home.database.view());
        Some(Reader { header, view, overlay: published.overlay.clone(), home: self.0.home.clone() })
    }

    /// Present if the replica's Raft group may not have been created yet.
    pub fn founding(&self) -> Option<Founding> {
        let founders = self.header()?.birth.clone()?.founders;
        Some(Founding {
            group: GroupKey(self.0.id.0),
            first_leader: founders.first()?.node,
            members: founders,
            parent: self.parent(),
        })
    }

    pub fn is_erased(&self) -> bool {
        self.0.erased.is_cancelled()
    }

    pub async fn erased(&self) {
        self.0.erased.cancelled().await;
    }

    /// For one waiter: the range has absorbed another since the last call.
    pub async fn until_grown(&self) {
        self.0.grown.notified().await;
    }

    /// For one waiter: the range has frozen since the last call.
    pub async fn until_frozen(&self) {
        self.0.frozen.notified().await;
    }

    /// For one waiter: it was made empty, and a split has given it its state after all.
    pub async fn until_filled(&self) {
        self.0.filled.notified().await;
    }

    pub(super) fn fill(&self, header: Header, ledger: Ledger, awaits_sync: bool) {
        self.0.awaits_sync.store(awaits_sync, Ordering::SeqCst);
        self.0.applying.lock().ledger = ledger;
        self.0.published.lock().header = Some(Arc::new(header));
        self.0.filled.notify_one();
    }

    /// The whole range, if it is frozen.
    pub async fn offer(&self) -> io::Result<Option<Offer>> {
        let replica = self.clone();
        let read = move || {
            let state = replica.0.applying.lock();
            let reader = replica.reader().filter(|at| at.shape().is_frozen() && !state.is_torn);
            reader
                .map(|at| at.read(|rows| Offer::of(at.shape().clone(), &state.ledger, rows)))
                .transpose()
        };
        self.0.home.promptly(read).await
    }

    /// Changes the range outside its log, which is right only if no other replica will count again.
    pub async fn supersede(&self, cut_at: Option<Position>, generation: u64) -> io::Result<()> {
        let replica = self.clone();
        let change = move || {
            let (writing, mut state) = (replica.0.writing.lock(), replica.0.applying.lock());
            let Some(mut header) = replica.header().map(Arc::unwrap_or_clone) else {
                return Ok(());
            };
            header.shape.raise_generation(header.applied.index(), generation);
            let mut reshaped = Reshaped::default();
            if let Some(start) = cut_at.filter(|at| header.shape.descriptor.span.contains(at)) {
                let end = header.shape.descriptor.span.end.replace(start.clone());
                reshaped.orphaned.push(Orphaned { shelf: header.shelf, span: Span { start, end } });
            }
            header.shape.unreconciled.note_rebuild(&header.shape.descriptor.span);
            replica.0.published.lock().header = Some(Arc::new(header));
            state.unwritten_bytes += 1;
            drop(state);
            replica.write_with(&writing, reshaped)?;
            replica.0.home.database.sync()
        };
        self.0.home.blocking(change).await
    }

    /// Applies in memory.
    fn apply_now(&self, work: Work) -> io::Result<(Vec<Bytes>, Reshaped)> {
        let Work { orders, bytes, applied } = work;
        let mut state = self.0.applying.lock();
        let Some(Reader { header, view, overlay, .. }) = self.reader() else {
            return Err(io::Error::other(format!("range {} has no state to apply to", self.0.id)));
        };
        let mut range = Range { shape: header.shape.clone(), ledger: state.ledger.clone() };
        let mut rows = ShelfRows::new(view, header.shelf, overlay);
        let (mut replies, mut reshaped) = (Vec::with_capacity(orders.len()), Reshaped::default());
        let mut unwritten_bytes = state.unwritten_bytes + bytes.max(1);
        // A change of members comes before the entries that are applied with it.
        if applied.voters() != header.applied.voters() {
            range.change_voters(applied.voters_since(), &applied.voters());
        }
        for (index, term, order) in orders {
            if !range.shape.admits(term, &order) {
                replies.push(encode(&None::<()>));
                continue;
            }
            // This shelf may still hold an earlier life of the rows that come, or be losing them.
            if matches!(&order, RangeOrder::Absorb(offer) if range.shape.takes(offer)) {
                reshaped.orphaned.push(rows.move_to_fresh_shelf(&range.shape.descriptor.span));
            }
            let (outcomes, child) = range.apply(&mut rows, index, order);
            let bytes_put = rows.take_bytes_put();
            range.shape.bytes += bytes_put;
            unwritten_bytes += bytes_put + DELETE_WEIGHT * rows.take_bytes_deleted();
            replies.push(encode(&Some(outcomes)));
            reshaped.children.extend(child.map(|child| (child, rows.shelf())));
        }
        let has_frozen = range.shape.is_frozen() && !header.shape.is_frozen();
        let birth = header.birth.as_ref().map(|it| Birth { founders: Vec::new(), ..*it });
        let header = Header { shape: range.shape, applied, shelf: rows.shelf(), birth };
        let overlay =
            rows.into_overlay().inspect_err(|error| state.is_torn |= !needs_disk(error))?;
        *self.0.published.lock() =
            Published { header: Some(Arc::new(header)), overlay, before_replace: None };
        if state.unwritten_bytes < WRITE_OUT_BYTES && unwritten_bytes >= WRITE_OUT_BYTES {
            self.0.home.write_out_soon(self.clone());
        }
        *state = Applying { ledger: range.ledger, unwritten_bytes, is_torn: false };
        if has_frozen {
            self.0.frozen.notify_one();
        }
        if !reshaped.orphaned.is_empty() {
            self.0.grown.notify_one();
        }
        Ok((replies, reshaped))
    }

    /// A group must not start on a state that a crash would take back.
    pub async fn until_birth_is_durable(&self) -> io::Result<()> {
        if self.0.awaits_sync.load(Ordering::SeqCst) {
            self.0.home.sync_once_there_is_space().await?;
            self.0.awaits_sync.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    fn apply_and_write(&self, work: Work) -> io::Result<Vec<Bytes>> {
        // Taken first, so that a split's parent is never written without its child.
        let writing = self.0.writing.lock();
        let (replies, reshaped) = self.apply_now(work)?;
        self.write_with(&writing, reshaped).map(|()| replies)
    }

    /// Gives the database all that has been applied.
    pub(super) fn write_out(&self) -> io::Result<()> {
        self.write_with(&self.0.writing.lock(), Reshaped::default())
    }

    fn write_with(&self, _writing: &MutexGuard<()>, reshaped: Reshaped) -> io::Result<()> {
        let mut state = self.0.applying.lock();
        if state.is_torn {
            // If the cause was not confined, it has failed the node already.
            return Err(confined(format!("range {} failed to apply", self.0.id)));
        }
        let is_due = std::mem::take(&mut state.unwritten_bytes) > 0;
        let Some(Reader { header, overlay, home, .. }) = self.reader().filter(|_| is_due) else {
            return Ok(());
        };
        let ledger = state.ledger.take_changes();
        drop(state);
        let mut batch = Batch::default();
        overlay.write_to(&mut batch);
        header.write_to(&mut batch, ledger);
        if reshaped.children.is_empty() && reshaped.orphaned.is_empty() {
            home.database.commit(batch)?;
        } else {
            home.commit_reshaped(self.0.id, reshaped, batch)?;
        }
        let _state = self.0.applying.lock();
        let mut rest = self.0.published.lock().overlay.clone();
        rest.subtract(&overlay);
        self.0.published.lock().overlay = rest;
        Ok(())
    }

    /// Swaps the whole state for another, or for none, in one durable step.
    pub(super) fn replace(&self, new: Option<(Header, Ledger)>) -> io::Result<()> {
        let (id, home) = (self.0.id, &self.0.home);
        let writing = self.0.writing.lock();
        // So that the ledger in memory names the rows to delete.
        let is_torn = self.0.applying.lock().is_torn;
        if is_torn {
            let stored = Ledger::from_rows(home.database.view().under(&keys::ledger(id, &[]))?);
            self.0.applying.lock().ledger = stored.ok_or_else(|| damage("a range's ledger"))?;
        } else {
            self.write_with(&writing, Reshaped::default())?;
        }
        let _births = home.births.lock();
        let ledger = &mut self.0.applying.lock().ledger;
        let is_erasure = new.is_none();
        let (header, new_ledger) = new.unzip();
        let new_ledger = new_ledger.unwrap_or_default();
        let mut rows: ledger::Changes = ledger.rows().map(|(key, _)| (key, None)).collect();
        rows.extend(new_ledger.rows().map(|(key, value)| (key, Some(value))));

        let mut batch = Batch::default();
        rows.into_iter().for_each(|(key, value)| batch.set(keys::ledger(id, &key), value));
        batch.set(keys::header(id), header.as_ref().map(|header| header.encode().into()));
        if let Some(header) = &header {
            batch.delete(&header.orphaned().key());
        }
        let orphaned = self.header().map(|old| old.orphaned());
        if let Some(orphaned) = &orphaned {
            batch.put(&orphaned.key(), &orphaned.encode());
        }
        self.0.published.lock().before_replace = Some(home.database.view());
        home.database.commit(batch)?;
        *self.0.published.lock() =
            Published { header: header.map(Arc::new), ..Published::default() };
        *ledger = new_ledger;
        // A crash keeps no delete without the batch before it, so these need not wait for space to sync.
        let synced = home.database.sync();
        orphaned.into_iter().for_each(|orphaned| home.clear_away(orphaned));
        if is_erasure {
            home.forget(self);
        }
        synced
    }

    pub(super) fn home(&self) -> &Arc<LocalReplicas> {
        &self.0.home
    }

    pub(super) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// What splits and merges have left to write.
#[derive(Default)]
pub(super) struct Reshaped {
    pub children: Vec<(Child, Shelf)>,
    pub orphaned: Vec<Orphaned>,
}

#[derive(Clone)]
struct Work {
    /// With their indexes and terms.
    orders: Vec<(u64, u64, RangeOrder)>,
    bytes: u64,
    applied: Applied,
}

#[async_trait]
impl Machine for Replica {
    fn applied(&self) -> Applied {
        self.header().map(|header| header.applied.clone()).unwrap_or_default()
    }

    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>> {
        let home = &self.0.home;
        let bytes = entries.iter().map(|entry| entry.command.len() as u64).sum();
        let decode =
            |entry: &Entry| Ok((entry.index, entry.term, RangeOrder::decode(&entry.command)?));
        let orders: Vec<_> = home.watch_over(entries.iter().map(decode).collect())?;
        let only_commits = orders.iter().all(|(.., order)| order.is_from_clients());
        let (replica, work) = (self.clone(), Work { orders, bytes, applied });
        if !only_commits || self.0.applying.lock().unwritten_bytes > MAX_UNWRITTEN_BYTES {
            home.promptly(move || replica.apply_and_write(work)).await
        } else if bytes <= INLINE_BYTES
            && let Some(done) = try_inline(|| self.apply_now(work.clone()))
        {
            Ok(home.watch_over(done)?.0)
        } else {
            Ok(home.promptly(move || replica.apply_now(work)).await?.0)
        }
    }

    async fn make_durable(&self) -> io::Result<()> {
        let (replica, home) = (self.clone(), self.0.home.clone());
        self.0
            .home
            .repeatable(move || replica.write_out().and_then(|()| home.database.sync()))
            .await
    }

    async fn snapshot(&self) -> io::Result<SnapshotStream> {
        let replica = self.clone();
        self.0.home.blocking(move || replica.write_out()).await?;
        let reader = self.reader().ok_or_else(|| io::Error::other("the replica is empty"))?;
        Ok(snapshot::send(reader))
    }

    async fn install(&self, applied: Applied, pieces: SnapshotStream) -> io::Result<()> {
        snapshot::install(self, applied, pieces).await
    }

    fn awaits_space(&self) -> bool {
        self.0.home.database.store.is_backed_up()
    }

    async fn erase(&self) -> io::Result<()> {
        let (replica, home) = (self.clone(), &self.0.home);
        match home.repeatable(move || replica.replace(None)).await {
            Err(error) if NoSpace::is_cause_of(&error) => home.sync_once_there_is_space().await?,
            erased => erased?,
        }
        self.0.erased.cancel();
        Ok(())
    }

    fn is_split(&self, command: &[u8]) -> bool {
        matches!(RangeOrder::decode(command), Ok(RangeOrder::Split(_)))
    }

    fn proven_commit(&self, entries: &[Entry]) -> Option<u64> {
        let decode = |it: &Entry| Some((it.index, it.term, RangeOrder::decode(&it.command).ok()?));
        crate::machine::merge::last_proven(entries.iter().filter_map(decode))
    }

    fn parent(&self) -> Option<(GroupKey, u64)> {
        let (parent, index) = self.header()?.birth.as_ref()?.parent?;
        Some((GroupKey(parent.0), index))
    }

    /// A range splits again only once this is false, so such a child is its neighbour.
    fn has_uncommitted_child(&self) -> bool {
        let end = self.header().and_then(|header| header.shape.descriptor.span.end.clone());
        end.is_some_and(|end| self.0.home.has_newborn_at(&end))
    }
}
