//! The store's handle: opening it, admitting records, and what the index can answer.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use keyfall_disk::{Disk, File, Format, FormatError, Queue};
use keyfall_member::{FenceKeeper, Member};
use keyfall_proto::chunk::{ChunkRef, Record};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, GroupEpoch, GroupId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::append::{Append, Appenders};
use crate::bulk::ENTRIES_PER_LOCK;
use crate::door::{Admission, Door, Entrant};
use crate::drops::DropLog;
use crate::fence::{self, Fences};
use crate::format::footer::{Entry, ShortDigest};
use crate::format::record::Head;
use crate::format::{SegmentHeader, SegmentId, SegmentKey, SegmentName};
use crate::ledger::{Ledger, Phase};
use crate::load::load;
use crate::pace::Pacer;
use crate::space::SpaceKeeper;

const MAX_OPEN_FILES: usize = 256;
const TEND_EVERY: Duration = Duration::from_secs(1);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The copies on this node's disk.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub member: Member,
    pub door: Arc<Door>,
    pub ledger: Mutex<Ledger>,
    pub appenders: Mutex<Appenders>,
    pub files: Cache<SegmentId, Arc<dyn File>>,
    pub space: SpaceKeeper,
    pub pacer: Pacer,
    pub damage: Notify,
    drop_log: DropLog,
    /// The fences on the disk. Locked while they grow.
    saved_fences: tokio::sync::Mutex<Arc<Fences>>,
    fenced_view: watch::Sender<Arc<ClusterView>>,
}

pub(crate) fn store_error(error: io::Error) -> StoreError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::DiskFull,
        _ => StoreError::Io(error.to_string()),
    }
}

fn read_fences(disk: &dyn Disk) -> io::Result<Fences> {
    match disk.read_file(fence::FILE_NAME)?.map(|bytes| Fences::decode(&bytes)) {
        // Control's view has every fence, and no record enters before a lease under that view.
        None | Some(Err(FormatError::Damaged)) => Ok(Fences::default()),
        Some(other) => Ok(other?),
    }
}

impl Store {
    /// Loads the segments in `disk`, and registers with `member` as a keeper of fences.
    pub async fn open(disk: Arc<dyn Disk>, member: Member) -> io::Result<Self> {
        let job_disk = disk.clone();
        let (fences, space) = disk
            .run(Queue::Reads, || {
                io::Result::Ok((read_fences(&*job_disk)?, SpaceKeeper::new(job_disk)?))
            })
            .await?;
        let fences = Arc::new(fences);
        let door = Door::new(member.clone(), fences.clone());
        let ledger = load(&disk, member.view(), door.fenced()).await?;
        let shared = Arc::new(Shared {
            disk,
            door,
            ledger: Mutex::new(ledger),
            appenders: Mutex::default(),
            files: Cache::new(MAX_OPEN_FILES),
            space,
            pacer: Pacer::new(member.clone()),
            damage: Notify::new(),
            drop_log: DropLog::default(),
            saved_fences: fences.into(),
            fenced_view: watch::Sender::default(),
            member: member.clone(),
        });
        shared.tend().await;
        match shared.store_fences(&member.view()).await {
            // The node gets no lease until they are stored, and keeps trying to make the room.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::error!("the disk is full, so this node cannot serve; free some space");
            }
            other => other?,
        }
        member.add_fence_keeper(Arc::new(Keeper(Arc::downgrade(&shared))));
        tokio::spawn(keep_tending(Arc::downgrade(&shared)));
        let store = Self(shared);
        if !store.damaged().is_empty() {
            store.0.damage.notify_one();
        }
        Ok(store)
    }

    /// Stores a record from outside, in place of any earlier copy. Returns once it is synced.
    pub async fn admit(&self, record: Record, admission: Admission) -> Result<(), StoreError> {
        let head = Head::new(record.header, &record.ciphertext);
        if !head.is_within_limits() {
            return Err(StoreError::Invalid("its chunk or its object's name is too long".into()));
        }
        let (bytes, is_client) = (head.record_len(), admission != Admission::Repair);
        if !is_client {
            self.0.pacer.take(bytes).await;
        }
        let from_outside = Some((head.header.chunk.group, admission));
        let key = SegmentKey::of(&head.header);
        let pass = self.0.door.enter(Entrant { key, from_outside, bytes })?;
        let (began, (done, outcome)) = (Instant::now(), oneshot::channel());
        self.0.append(Append { head, body: record.ciphertext, is_clients: is_client, pass, done });
        let outcome = outcome.await.expect("the appender answers every record");
        if is_client {
            self.0.pacer.record_disk_wait(began.elapsed());
        }
        outcome
    }

    /// Returns once the view has the group at `epoch` or later, and every write that was admitted
    /// under an earlier one has finished (rule 10).
    pub async fn settle(&self, group: GroupId, epoch: GroupEpoch) -> Result<(), StoreError> {
        let mut views = self.0.member.watch();
        let reached =
            views.wait_for(|view| view.groups.get(&group).is_some_and(|g| g.epoch >= epoch));
        if !timeout(SETTLE_TIMEOUT, reached).await.is_ok_and(|view| view.is_ok()) {
            return Err(StoreError::GroupChanged(self.0.member.view().revision));
        }
        self.0.door.drain_group(group, epoch).await;
        Ok(())
    }

    /// Whether a sound copy is here.
    pub fn has(&self, group: GroupId, chunk: ChunkId) -> bool {
        self.entry(group, chunk).is_some_and(|entry| !entry.is_damaged())
    }

    /// Of a damaged copy too.
    pub fn entry(&self, group: GroupId, chunk: ChunkId) -> Option<Entry> {
        self.0.ledger.lock().index().get(group, chunk)
    }

    /// For each chunk, whether a sound copy with its digest is here, under an acceptable key.
    pub fn confirm(&self, chunks: &[ChunkRef], accepts_revoked: bool) -> Vec<bool> {
        let is_fenced = self.0.door.fenced();
        let ledger = self.0.ledger.lock();
        let is_good = |chunk: &ChunkRef| {
            let entry = ledger.index().get(chunk.group, chunk.id);
            let entry = entry.filter(|e| !e.is_damaged() && e.digest == chunk.digest.into());
            let segment = entry.and_then(|entry| ledger.segment(entry.segment));
            segment.is_some_and(|segment| accepts_revoked || !is_fenced(segment.name.key))
        };
        chunks.iter().map(is_good).collect()
    }

    /// The groups with copies on this disk.
    pub fn groups(&self) -> Vec<GroupId> {
        self.0.ledger.lock().index().groups()
    }

    /// Equal on two nodes where they have the same sound copies, by first byte of the chunk id.
    pub fn summary(&self, group: GroupId) -> [u64; 256] {
        self.0.ledger.lock().index().summary(group)
    }

    /// In order, damaged copies included.
    pub fn entries(&self, group: GroupId, first_byte: u8) -> Vec<Entry> {
        self.0.ledger.lock().index().entries(group, first_byte).to_vec()
    }

    pub fn damaged(&self) -> Vec<(GroupId, ChunkId)> {
        self.0.ledger.lock().index().damaged().collect()
    }

    /// Returns once damage has been found since the last call returned. For one waiter.
    pub async fn damage_found(&self) {
        self.0.damage.notified().await;
    }

    pub fn segments(&self) -> Vec<SegmentId> {
        self.0.ledger.lock().segments().map(|segment| segment.name.id).collect()
    }

    /// Only for chunks that their range has condemned (rule 7). Compaction frees the space.
    pub async fn drop_copies(&self, copies: &[(GroupId, ChunkId)]) {
        self.drop_each(copies, |ledger, (group, chunk)| ledger.drop_copy(*group, *chunk)).await;
    }

    /// The same, but spares a copy with another digest: it may have replaced a forged one just now.
    pub async fn drop_matching(&self, copies: &[(GroupId, ChunkId, ShortDigest)]) {
        self.drop_each(copies, |ledger, &(group, chunk, digest)| {
            if ledger.index().get(group, chunk).is_some_and(|entry| entry.digest == digest) {
                ledger.drop_copy(group, chunk);
            }
        })
        .await;
    }

    async fn drop_each<T>(&self, copies: &[T], drop_one: impl Fn(&mut Ledger, &T)) {
        for slice in copies.chunks(ENTRIES_PER_LOCK) {
            {
                let mut ledger = self.0.ledger.lock();
                slice.iter().for_each(|copy| drop_one(&mut ledger, copy));
            }
            tokio::task::yield_now().await;
        }
        self.0.run(Queue::Writes, Shared::save_drops).await;
    }

    /// Only for a group that has moved away (rule 10).
    pub async fn drop_group(&self, group: GroupId) {
        let copies: Vec<_> = (0..=u8::MAX)
            .flat_map(|first_byte| self.entries(group, first_byte))
            .map(|entry| (group, entry.chunk))
            .collect();
        self.drop_copies(&copies).await;
    }

    async fn unlink_empty_segments(&self) -> io::Result<()> {
        for segment in self.segment_infos().into_iter().filter(|s| s.live_copies == 0) {
            if let Some(claim) = self.claim(segment.name.id) {
                claim.unlink_if_empty().await?;
            }
        }
        Ok(())
    }

    /// Removes every segment for good. For an evicted node, which takes no more records.
    pub async fn erase_all(&self) -> io::Result<()> {
        const OWNERS_FINISH_IN: Duration = Duration::from_millis(20);
        loop {
            self.0.seal_where(|_| true);
            for group in self.groups() {
                self.drop_group(group).await;
            }
            for id in self.segments() {
                {
                    let mut ledger = self.0.ledger.lock();
                    if ledger.claim(id, Phase::Unreadable).is_some() {
                        ledger.release(id, Phase::Sealed);
                    }
                }
                if let Some(claim) = self.claim(id) {
                    claim.unlink_if_empty().await?;
                }
            }
            if self.segments().is_empty() {
                break;
            }
            sleep(OWNERS_FINISH_IN).await;
        }
        match self.walk().await?.into_values().next() {
            Some(file) => Err(io::Error::other(format!("{file} is not this node's; remove it"))),
            None => Ok(()),
        }
    }

    /// The latest view whose fences are stored: durable, with all earlier entrants gone.
    pub fn fenced_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.0.fenced_view.subscribe()
    }

    /// A test of keys against the fences as they are now, stored or not.
    pub fn fenced(&self) -> impl Fn(SegmentKey) -> bool + use<> {
        self.0.door.fenced()
    }

    pub fn pacer(&self) -> &Pacer {
        &self.0.pacer
    }

    pub fn disk(&self) -> &Arc<dyn Disk> {
        &self.0.disk
    }
}

impl Shared {
    pub fn run<T, F>(self: &Arc<Self>, queue: Queue, job: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let shared = self.clone();
        self.disk.run(queue, move || job(&shared))
    }

    pub fn new_segment(&self, key: SegmentKey, phase: Phase) -> SegmentName {
        let mut ledger = self.ledger.lock();
        let name = SegmentName { id: ledger.next_id(), key };
        ledger.add_segment(name, phase);
        name
    }

    pub fn header_of(&self, name: SegmentName) -> SegmentHeader {
        let tenant_name = self.member.view().tenants.get(&name.key.tenant).map(|t| t.name.clone());
        SegmentHeader { name, tenant_name: tenant_name.unwrap_or_default() }
    }

    async fn store_fences(self: &Arc<Self>, view: &ClusterView) -> io::Result<()> {
        let mut saved = self.saved_fences.lock().await;
        let mut fences = Fences::clone(&self.door.fences());
        fences.grow(&self.fenced_view.borrow(), view);
        let fences = Arc::new(fences);
        let saving = (fences != *saved).then(|| {
            let bytes = fences.encode();
            self.run(Queue::Writes, move |shared| shared.save_fences(&bytes))
        });
        self.door.raise(fences.clone()).await;
        self.seal_where(|key| fences.covers(key));
        if let Some(saving) = saving
            && let Err(error) = saving.await
        {
            // Room for the next try. The sweep would make it, but waits for these very fences.
            if error.kind() == io::ErrorKind::StorageFull {
                Store(self.clone()).unlink_empty_segments().await?;
            }
            return Err(error);
        }
        *saved = fences;
        self.fenced_view.send_replace(Arc::new(view.clone()));
        Ok(())
    }

    fn save_fences(&self, bytes: &[u8]) -> io::Result<()> {
        match self.disk.replace_file(fence::FILE_NAME, bytes) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.space.release_ballast()?;
                self.disk.replace_file(fence::FILE_NAME, bytes)
            }
            other => other,
        }
    }

    fn save_drops(&self) {
        if let Err(error) = self.drop_log.save(&*self.disk, &self.ledger) {
            tracing::warn!(%error, "cannot log dropped copies; a restart would drop them again");
        }
    }

    async fn tend(self: &Arc<Self>) {
        let stored_bytes = self.ledger.lock().file_bytes();
        let tended = self.run(Queue::Writes, move |shared| {
            let free_bytes = shared.space.tend(stored_bytes);
            shared.save_drops();
            // Freed here, once the lock is released.
            let _unused_buffers = shared.appenders.lock().shrink();
            free_bytes
        });
        let free_bytes = tended.await.unwrap_or(0);
        self.member
            .update_load(|load| (load.stored_bytes, load.free_bytes) = (stored_bytes, free_bytes));
    }
}

async fn keep_tending(shared: Weak<Shared>) {
    loop {
        sleep(TEND_EVERY).await;
        let Some(shared) = shared.upgrade() else { return };
        shared.tend().await;
    }
}

/// Weak, because the store holds the member that holds this.
struct Keeper(Weak<Shared>);

#[async_trait]
impl FenceKeeper for Keeper {
    async fn store_fences(&self, view: &ClusterView) -> io::Result<()> {
        match self.0.upgrade() {
            Some(shared) => shared.store_fences(view).await,
            None => Ok(()),
        }
    }
}
