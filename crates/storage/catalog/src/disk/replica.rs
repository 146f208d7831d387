//! One replica of a range: the Raft machine that applies entries to the database, and the readers
//! that see the result.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use keyfall_disk::Format;
use keyfall_objects::Rows;
use keyfall_proto::catalog::Span;
use keyfall_raft::{Applied, Entry, Founding, GroupKey, Machine, ReplicaId, SnapshotStream};
use keyfall_types::{NodeId, RangeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::database::{Batch, View};
use super::keys::{self, Litter, Shelf};
use super::rows::ShelfRows;
use super::{Replicas, damage, snapshot};
use crate::machine::ledger::{self, Ledger};
use crate::machine::{Order, Range, Shape};
use crate::wire::{Progress, encode};

const INLINE_BYTES: usize = 4 << 10;

/// Rewritten with every batch of entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub shape: Shape,
    pub applied: Applied,
    pub shelf: Shelf,
    /// Kept until the first entry is applied, in case a crash comes before the group is created.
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

    pub fn litter(&self) -> Litter {
        Litter { shelf: self.shelf, span: self.shape.descriptor.span.clone() }
    }

    /// Adds this header, and what has changed in its ledger.
    pub fn write_to(&self, batch: &mut Batch, ledger: &mut Ledger) {
        batch.put(&keys::header(self.id()), &self.encode());
        for (key, value) in ledger.take_changes() {
            batch.set(&keys::ledger(self.id(), &key), value.as_deref());
        }
    }
}

#[derive(Default)]
struct Published {
    /// `None` while the replica waits for its first snapshot, and once it is erased.
    header: Option<Arc<Header>>,
    /// While a batch is being written, readers get the view from before it. They neither wait for
    /// the write nor pair its rows with the old header.
    before_write: Option<View>,
}

#[derive(Clone)]
pub struct Replica(Arc<Inner>);

struct Inner {
    id: RangeId,
    home: Arc<Replicas>,
    published: Mutex<Published>,
    ledger: Mutex<Ledger>,
    erased: CancellationToken,
}

/// A replica's state at one moment.
#[derive(Clone)]
pub struct Reader {
    pub(super) header: Arc<Header>,
    pub(super) view: View,
    pub(super) home: Arc<Replicas>,
}

impl Reader {
    pub fn shape(&self) -> &Shape {
        &self.header.shape
    }

    pub fn span(&self) -> &Span {
        &self.header.shape.descriptor.span
    }

    fn read<T>(&self, look: impl FnOnce(&dyn Rows) -> T) -> io::Result<T> {
        let rows = ShelfRows::new(self.view.clone(), self.header.shelf);
        let seen = look(&rows);
        self.home.watch_over(rows.check()).map(|()| seen)
    }

    /// For a row or two, which are nearly always in memory and cost less than a change of threads.
    pub async fn look_up<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Rows) -> T + Send + 'static,
    ) -> io::Result<T> {
        if self.home.database.is_calm() { self.read(look) } else { self.scan(look).await }
    }

    /// Reads off the async threads.
    pub async fn scan<T: Send + 'static>(
        &self,
        look: impl FnOnce(&dyn Rows) -> T + Send + 'static,
    ) -> io::Result<T> {
        let reader = self.clone();
        self.home.blocking(move || reader.read(look)).await
    }

    /// The floors that the range has committed for a gateway (rule 7).
    pub fn progress_of(&self, node: NodeId) -> io::Result<Progress> {
        let row = self.view.get(&keys::ledger(self.header.id(), &ledger::progress_key(node)));
        let row = self.home.watch_over(row)?;
        row.map_or(Ok(Progress::default()), |row| postcard::from_bytes(&row).map_err(damage))
    }

    pub fn applied(&self) -> &Applied {
        &self.header.applied
    }
}

impl Replica {
    pub(super) fn new(home: Arc<Replicas>, id: RangeId, state: Option<(Header, Ledger)>) -> Self {
        let (header, ledger) = state.unzip();
        Self(Arc::new(Inner {
            id,
            home,
            published: Mutex::new(Published { header: header.map(Arc::new), before_write: None }),
            ledger: Mutex::new(ledger.unwrap_or_default()),
            erased: CancellationToken::new(),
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
        let view = published.before_write.clone().unwrap_or_else(|| self.0.home.database.view());
        Some(Reader { header, view, home: self.0.home.clone() })
    }

    /// Present if the replica's Raft group may not have been created yet.
    pub fn founding(&self) -> Option<Founding> {
        let Birth { founders, parent } = self.header()?.birth.clone()?;
        Some(Founding {
            group: GroupKey(self.0.id.0),
            first_leader: founders.first()?.node,
            members: founders,
            parent: parent.map(|(parent, index)| (GroupKey(parent.0), index)),
        })
    }

    pub async fn erased(&self) {
        self.0.erased.cancelled().await;
    }

    /// Commits `batch`, and shows it to readers together with `header`.
    fn publish(&self, batch: Batch, header: Option<Header>) -> io::Result<()> {
        self.0.published.lock().before_write = Some(self.0.home.database.view());
        self.0.home.commit(batch)?;
        *self.0.published.lock() = Published { header: header.map(Arc::new), before_write: None };
        Ok(())
    }

    fn apply_now(&self, entries: Vec<(u64, Order)>, applied: Applied) -> io::Result<Vec<Bytes>> {
        let home = &self.0.home;
        let Some(Reader { header, view, .. }) = self.reader() else {
            return Err(io::Error::other(format!("range {} has no state to apply to", self.0.id)));
        };
        let mut ledger = self.0.ledger.lock();
        let mut range = Range { shape: header.shape.clone(), ledger: std::mem::take(&mut ledger) };
        let mut rows = ShelfRows::new(view, header.shelf);
        let (mut replies, mut children) = (Vec::with_capacity(entries.len()), Vec::new());
        for (index, order) in entries {
            let (outcomes, child) = range.apply(&mut rows, index, order);
            range.shape.bytes += rows.take_bytes_put();
            replies.push(encode(&outcomes));
            children.extend(child);
        }
        if applied.voters() != header.applied.voters() {
            range.change_voters(applied.index(), &applied.voters());
        }

        let mut batch = home.database.batch();
        rows.write_to(&mut batch)?;
        let header = Header { shape: range.shape, applied, shelf: header.shelf, birth: None };
        header.write_to(&mut batch, &mut range.ledger);
        *ledger = range.ledger;
        if children.is_empty() {
            self.publish(batch, Some(header))?;
        } else {
            let parent = (self.0.id, header.shelf);
            home.bear(parent, children, batch, |batch| self.publish(batch, Some(header)))?;
        }
        Ok(replies)
    }

    /// Swaps the whole state for another, or for none, in one durable step.
    pub(super) fn replace(&self, new: Option<(Header, Ledger)>) -> io::Result<()> {
        let (id, home) = (self.0.id, &self.0.home);
        let mut ledger = self.0.ledger.lock();
        let (header, new_ledger) = new.unzip();
        let new_ledger = new_ledger.unwrap_or_default();
        let mut rows: ledger::Changes = ledger.rows().map(|(key, _)| (key, None)).collect();
        rows.extend(new_ledger.rows().map(|(key, value)| (key, Some(value))));

        let mut batch = home.database.batch();
        rows.iter().for_each(|(key, value)| batch.set(&keys::ledger(id, key), value.as_deref()));
        batch.set(&keys::header(id), header.as_ref().map(Format::encode).as_deref());
        if let Some(header) = &header {
            batch.delete(&header.litter().key());
        }
        let litter = self.header().map(|old| old.litter());
        if let Some(litter) = &litter {
            batch.put(&litter.key(), &litter.encode());
        }
        self.publish(batch, header)?;
        *ledger = new_ledger;
        home.database.sync()?;
        litter.into_iter().for_each(|litter| home.clear_away(litter));
        Ok(())
    }

    pub(super) fn home(&self) -> &Arc<Replicas> {
        &self.0.home
    }

    pub(super) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[async_trait]
impl Machine for Replica {
    fn applied(&self) -> Applied {
        self.header().map(|header| header.applied.clone()).unwrap_or_default()
    }

    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>> {
        let home = &self.0.home;
        let bytes: usize = entries.iter().map(|entry| entry.command.len()).sum();
        let decode = |entry: &Entry| Ok((entry.index, Order::decode(&entry.command)?));
        let orders: Vec<_> = home.watch_over(entries.iter().map(decode).collect())?;
        let syncs = orders.iter().any(|(_, order)| matches!(order, Order::Split(_)));
        // Waking another thread and being woken by it costs more than a small batch does.
        if bytes <= INLINE_BYTES
            && !syncs
            && let Some(_no_sync) = home.database.unhindered()
        {
            return home.watch_over(self.apply_now(orders, applied));
        }
        let replica = self.clone();
        home.blocking(move || replica.apply_now(orders, applied)).await
    }

    async fn make_durable(&self) -> io::Result<()> {
        let home = self.0.home.clone();
        self.0.home.blocking(move || home.database.sync()).await
    }

    async fn snapshot(&self) -> io::Result<SnapshotStream> {
        let reader = self.reader().ok_or_else(|| io::Error::other("the replica is empty"))?;
        Ok(snapshot::send(reader))
    }

    async fn install(&self, applied: Applied, pieces: SnapshotStream) -> io::Result<()> {
        snapshot::install(self, applied, pieces).await
    }

    async fn erase(&self) -> io::Result<()> {
        let replica = self.clone();
        self.0.home.blocking(move || replica.replace(None)).await?;
        self.0.home.forget(self);
        self.0.erased.cancel();
        Ok(())
    }
}
