//! The store's handle: what its parts share, opening it, and its upkeep.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use keyfall_disk::{Access, Disk, File, Queue};
use keyfall_member::Member;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Group};
use keyfall_sched::Scheduler;
use keyfall_types::Start;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use crate::admit::Arriving;
use crate::append::Appenders;
use crate::data_keys::DataKeys;
use crate::deleted::watch_for_deleted_files;
use crate::door::Door;
use crate::drops::DropLog;
use crate::fence_file::{self, FenceFile};
use crate::fencing::Keeper;
use crate::format::{Hiding, SegmentHeader, SegmentId, SegmentKey, SegmentName};
use crate::health::Health;
use crate::inventory::{Inventory, Phase};
use crate::latest_writes::LatestWrites;
use crate::load::load;
use crate::reload::keep_reloading;
use crate::space::SpaceKeeper;

/// Half of what Linux lets any process have.
const MAX_OPEN_FILES: usize = 2048;
const DIRECT_FILES_KEPT: usize = 16;
const TEND_EVERY: Duration = Duration::from_secs(1);

/// Under a low limit, S3 connections get another quarter, and the catalog and peers the rest.
fn files_to_keep_open(disks: usize) -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / 4 / disks as u64).min(MAX_OPEN_FILES as u64) as usize
}

/// The copies on this node's disk.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub member: Member,
    pub door: Arc<Door>,
    pub inventory: Mutex<Inventory>,
    pub appenders: Mutex<Appenders>,
    pub files: Cache<SegmentId, Arc<dyn File>>,
    /// Of open segments. Each tending closes them, so an append soon notices a file that has gone.
    pub direct_files: Cache<SegmentId, Arc<dyn File>>,
    pub space: SpaceKeeper,
    pub scheduler: Scheduler,
    pub health: Health,
    pub data_keys: DataKeys,
    pub latest_writes: LatestWrites,
    pub damage: Notify,
    drop_log: DropLog,
    pub fence_file: Mutex<FenceFile>,
    pub arriving: Arriving,
    pub growing_fences: tokio::sync::Mutex<()>,
    pub fenced_view: watch::Sender<Arc<ClusterView>>,
}

pub(crate) fn store_error(error: io::Error) -> StoreError {
    match error.kind() {
        io::ErrorKind::StorageFull => StoreError::DiskFull,
        _ => StoreError::Io(error.to_string()),
    }
}

pub(crate) fn hiding_of(name: SegmentName, member: &Member) -> Hiding<'_> {
    name.hiding(Some(member.sealing_key()))
}

/// Each start leaves a file for the fences. So a witness whose folder is empty at a later start has
/// lost it, though the rest of its disk is there (rule 11).
async fn check_folder_is_kept(disk: &Arc<dyn Disk>, member: &Member) -> io::Result<()> {
    let is_witness = |group: &Group| group.witnesses().any(|node| node == member.me());
    let is_empty = |disk: &dyn Disk| Ok(disk.list()?.is_empty());
    let folder = disk.clone();
    if member.start() == Start(1)
        || !member.view().groups.values().any(is_witness)
        || !disk.run(Queue::Reads, move || is_empty(&*folder)).await?
    {
        return Ok(());
    }
    member.wait_to_give_up(disk, is_empty).await?;
    let (folder, member) = (disk.clone(), member.clone());
    let give_up = move || {
        member.disown_disk();
        // Or the next start might come to the same end.
        folder.create(fence_file::RESERVE, Access::Cached).map(drop)
    };
    disk.run(Queue::Writes, give_up).await?;
    let cause = format!("{} has lost all its files", disk.path().display());
    Err(io::Error::new(io::ErrorKind::Interrupted, cause))
}

impl Store {
    /// Before an empty disk registers, so that a start that ends early is not taken for a loss.
    pub async fn begin_folder(disk: &Arc<dyn Disk>) -> io::Result<()> {
        let folder = disk.clone();
        let begin = move || match folder.list()?.is_empty() {
            true => folder.replace_file(fence_file::RESERVE, &[]),
            false => Ok(()),
        };
        disk.run(keyfall_disk::Queue::Writes, begin).await
    }

    /// Loads the segments in `disk`, and registers with `member` as a keeper of fences.
    pub async fn open(disk: Arc<dyn Disk>, member: Member) -> io::Result<Self> {
        check_folder_is_kept(&disk, &member).await?;
        let job_disk = disk.clone();
        let (fence_file, space) = disk
            .run(Queue::Reads, move || {
                io::Result::Ok((FenceFile::open(&*job_disk)?, SpaceKeeper::new(job_disk)?))
            })
            .await?;
        let door = Door::new(member.clone(), Arc::new(fence_file.fences().clone()));
        let (inventory, contested) = load(&disk, &member).await?;
        let shared = Arc::new(Shared {
            disk,
            door,
            inventory: Mutex::new(inventory),
            appenders: Mutex::default(),
            files: Cache::new(files_to_keep_open(member.disks_on_node())),
            direct_files: Cache::new(DIRECT_FILES_KEPT),
            space,
            scheduler: member.scheduler().clone(),
            health: Health::default(),
            data_keys: DataKeys::default(),
            latest_writes: LatestWrites::default(),
            damage: Notify::new(),
            drop_log: DropLog::default(),
            fence_file: Mutex::new(fence_file),
            arriving: watch::Sender::default(),
            growing_fences: tokio::sync::Mutex::default(),
            fenced_view: watch::Sender::default(),
            member: member.clone(),
        });
        shared.scheduler.register_metrics(&mut member.metrics().lock());
        let store = Self(shared.clone());
        for id in contested {
            // What fails here stays unread, and is tried again.
            store.reload(id).await.ok();
        }
        shared.tend().await;
        match shared.store_fences(&member.view()).await {
            // The node gets no lease until they are stored, and keeps trying to free the space.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                tracing::error!("the disk is full, so this node cannot serve; free some space");
            }
            other => other?,
        }
        member.add_fence_keeper(Arc::new(Keeper(Arc::downgrade(&shared))));
        tokio::spawn(keep_tending(Arc::downgrade(&shared)));
        tokio::spawn(watch_for_deleted_files(Arc::downgrade(&shared)));
        tokio::spawn(keep_reloading(Arc::downgrade(&shared)));
        shared.announce_any_damage();
        Ok(store)
    }

    pub fn scheduler(&self) -> &Scheduler {
        &self.0.scheduler
    }

    pub fn hiding(&self, name: SegmentName) -> Hiding<'_> {
        self.0.hiding(name)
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
        let view = self.member.view();
        let live = view.tenants.get(&key.tenant).and_then(|t| t.live_keys.get(&key.version));
        let live = live.filter(|_| !view.restoration.is_key_unverified(key.tenant, key.version));
        let fingerprint = live.map(|key| key.fingerprint);
        let fingerprint = fingerprint.filter(|it| *it != keyfall_types::Fingerprint::UNKNOWN);
        let hidden_by = Some(self.member.sealing_key().id());
        let mut inventory = self.inventory.lock();
        let name = SegmentName { id: inventory.next_id(), key, fingerprint, hidden_by };
        inventory.add_segment(name, phase);
        name
    }

    pub fn hiding(&self, name: SegmentName) -> Hiding<'_> {
        hiding_of(name, &self.member)
    }

    pub fn header_of(&self, name: SegmentName) -> SegmentHeader {
        let tenant_name = self.member.view().tenants.get(&name.key.tenant).map(|t| t.name.clone());
        SegmentHeader { name, tenant_name: tenant_name.unwrap_or_default() }
    }

    pub fn save_drops(&self) {
        if let Err(error) = self.drop_log.save(self) {
            tracing::warn!(%error, "cannot log dropped copies; a restart would drop them again");
        }
    }

    /// Returns whether every drop so far is durable.
    pub fn sync_drops(&self) -> bool {
        self.save_drops();
        self.drop_log.make_durable().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot sync the log of dropped copies");
            false
        })
    }

    async fn tend(self: &Arc<Self>) {
        let stored_bytes = self.inventory.lock().file_bytes();
        let tended = self.run(Queue::Writes, move |shared| {
            let free_bytes = shared.space.tend(stored_bytes);
            if let Ok(space) = shared.disk.space() {
                shared.member.report_volume_bytes(space.total_bytes);
            }
            shared.save_drops();
            if free_bytes.is_err() {
                shared.health.note_failure();
            }
            let spare_bytes = *free_bytes.as_ref().unwrap_or(&u64::MAX);
            shared.report_health(spare_bytes);
            let is_nearly_full = shared.space.keep_from_moves(stored_bytes, spare_bytes);
            shared.member.report_nearly_full(is_nearly_full);
            shared.direct_files.clear();
            // Freed here, once the lock is released.
            let _unused_buffers = shared.appenders.lock().shrink();
            free_bytes
        });
        let free_bytes = tended.await.unwrap_or(0);
        let coded_bytes = self.inventory.lock().coded_bytes.clone();
        self.member.update_load(|load| {
            (load.stored_bytes, load.free_bytes) = (stored_bytes, free_bytes);
            load.coded_bytes = coded_bytes;
        });
    }
}

async fn keep_tending(shared: Weak<Shared>) {
    loop {
        sleep(TEND_EVERY).await;
        let Some(shared) = shared.upgrade() else { return };
        shared.tend().await;
    }
}
