//! The write-ahead log that all of a host's groups share.
//!
//! Each group's unpurged entries live in memory; the files are replayed only at a start. Whatever
//! queues up during one sync goes out in the next. When the newest file has outgrown the live
//! data, a new one is begun, each group's image is copied into it between other writes, and the
//! older files are deleted. So an idle group pins nothing. The logs shrink as the volume fills, so that
//! the copy fits. After a sudden filling it waits until they have.
//!
//! Locks nest in this order: `groups`, a group's log, `queue`. A disk may run a job on the
//! caller's thread, so none is held while a write is started.

mod files;
mod record;
mod scrub;
mod space;
mod starts;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_disk::{Class, Disk};
use keyfall_types::{NodeId, Start};
use openraft::LogIdOptionExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use self::files::Files;
pub use self::files::Written;
pub use self::record::{Change, GroupLog};
use self::record::{CleanStop, CompleteLogs, Floors, Record};
use self::space::LogSpace;
use crate::engine::{LogEntry, LogId};
use crate::error::Failure;
use crate::proof::{self, Proof};
use crate::{GroupKey, HostConfig, OpenError, Timing};

/// More than the image of a group without entries takes.
const IMAGE_BYTES: u64 = 256;
/// Images are added to a write until they come to this much.
const COPY_STEP_BYTES: u64 = 256 << 10;

const WRITES: keyfall_disk::Queue = keyfall_disk::Queue::Writes;

/// Told when a record is synced, or never will be.
pub type Synced = Box<dyn FnOnce(io::Result<()>) + Send>;

pub struct Wal {
    pub proof: Arc<Proof>,
    pub space: LogSpace,
    disk: Arc<dyn Disk>,
    has_shown_damage: AtomicBool,
    is_sealed: AtomicBool,
    written: Mutex<Written>,
    /// The newest file must be replaced, whatever its size.
    is_rotten: AtomicBool,
    does_copy_wait: AtomicBool,
    synced_starts: Arc<Mutex<BTreeMap<NodeId, Start>>>,
    starts_aside: starts::StartsAside,
    groups: Mutex<Groups>,
    queue: Mutex<Queue>,
    failure: Failure,
}

struct Groups {
    live: BTreeMap<GroupKey, Arc<Mutex<GroupLog>>>,
    destroyed: BTreeMap<GroupKey, u64>,
    /// Includes what is not synced yet.
    starts: BTreeMap<NodeId, Start>,
}

/// Bounded by what groups admit: leaders limit proposals, and each has few appends in flight.
#[derive(Default)]
struct Queue {
    records: Vec<Record>,
    waiters: Vec<Synced>,
    /// Here while no write is under way.
    idle_writer: Option<Writer>,
    closed: bool,
}

struct Writer {
    files: Files,
    /// The groups whose images are still to be copied to the newest file.
    to_copy: Option<Vec<GroupKey>>,
    /// The newest file's size at which the live data is next counted, which locks every group.
    count_at_bytes: u64,
}

/// One group's log as a stopped host left it. Nothing is written.
pub async fn read_log(config: &HostConfig, group: GroupKey) -> Result<Option<GroupLog>, OpenError> {
    let HostConfig { disk, log_must_exist, log_key, .. } = config.clone();
    let read = move || files::read(&*disk, log_must_exist, &log_key);
    Ok(config.disk.run(keyfall_disk::Queue::Reads, read).await?.groups.remove(&group))
}

impl Wal {
    pub async fn open(
        config: &HostConfig,
        failure: Failure,
    ) -> Result<(Arc<Self>, CleanStop), OpenError> {
        let HostConfig { disk, log_must_exist, log_key, memory, .. } = config.clone();
        let (same_disk, same_memory) = (disk.clone(), memory.clone());
        let open = move || {
            let space = LogSpace::new(&*same_disk);
            let acknowledged = same_memory.as_deref().and_then(proof::read_end);
            Files::open(same_disk, log_must_exist, log_key, acknowledged)
                .map(|opened| (opened, space))
        };
        let ((files, mut replayed), space) = disk.run(WRITES, open).await?;
        let same_disk = disk.clone();
        let starts_aside = disk.run(WRITES, move || starts::StartsAside::load(&*same_disk)).await;
        let (same_disk, ends) = (disk.clone(), std::mem::take(&mut replayed.ends));
        let check = move || {
            let proof = Proof::open(memory, &*same_disk, &ends);
            if proof.shows_rollback {
                tracing::warn!("the Raft log is older than this machine last saw it");
                // If that fails, the suspicion still lasts as long as this process.
                _ = files::note_damage(&*same_disk);
            }
            // Or crashes in a row would leave the log more than one frame ahead.
            ends.last().map_or(Ok(()), |end| proof.raise(*end))?;
            io::Result::Ok((files::has_shown_damage(&*same_disk)? || proof.shows_rollback, proof))
        };
        let (has_shown_damage, proof) = disk.run(WRITES, check).await?;
        if proof.shows_rollback {
            replayed.complete.clear();
        }
        if has_shown_damage {
            proof.distrust_stop_record();
        }
        let (has_shown_damage, is_sealed) = (has_shown_damage.into(), files.is_sealed().into());
        let live = replayed.groups.into_iter().map(|(key, log)| (key, Arc::new(Mutex::new(log))));
        let written = Mutex::new(files.written());
        let idle_writer = Some(Writer { files, to_copy: None, count_at_bytes: 0 });
        let wal = Arc::new(Self {
            proof: Arc::new(proof),
            space,
            disk,
            has_shown_damage,
            is_sealed,
            written,
            is_rotten: AtomicBool::new(false),
            does_copy_wait: AtomicBool::new(false),
            synced_starts: Arc::new(Mutex::new(replayed.starts.clone())),
            starts_aside,
            groups: Mutex::new(Groups {
                live: live.collect(),
                destroyed: replayed.destroyed,
                starts: replayed.starts,
            }),
            queue: Mutex::new(Queue { idle_writer, ..Queue::default() }),
            failure,
        });
        wal.write(Record::Started).await?;
        Ok((wal, CleanStop { complete: replayed.complete, floors: replayed.floors }))
    }

    pub fn logs(self: &Arc<Self>) -> Vec<Log> {
        let groups = self.groups.lock();
        groups.live.iter().map(|(key, state)| Log::new(self, *key, state.clone())).collect()
    }

    /// Whether a start has dropped a last frame that may have been synced, and is not made up for.
    pub fn has_shown_damage(&self) -> bool {
        self.has_shown_damage.load(Ordering::SeqCst)
    }

    /// Call it once every group's log is complete in memory.
    pub async fn forget_damage(self: &Arc<Self>) -> io::Result<()> {
        self.write(Record::Started).await?;
        let disk = self.disk.clone();
        self.disk.run(WRITES, move || files::forget_damage(&*disk)).await?;
        self.has_shown_damage.store(false, Ordering::SeqCst);
        Ok(())
    }

    pub fn live_bytes(&self) -> u64 {
        self.groups.lock().live.values().map(|log| log.lock().bytes).sum()
    }

    /// Has the writer look at the volume, and take up a copy that waits for space.
    pub fn review_space(self: &Arc<Self>) {
        self.space.ask_for_review();
        // A waiter with no record runs the writer, and takes no space.
        let mut queue = self.queue.lock();
        if queue.waiters.is_empty() {
            queue.waiters.push(Box::new(drop));
        }
        drop(queue);
        self.start_writing();
    }

    pub fn was_destroyed(&self, group: GroupKey, serial: u64) -> bool {
        self.groups.lock().destroyed.get(&group).is_some_and(|highest| serial <= *highest)
    }

    pub async fn create(self: &Arc<Self>, group: GroupKey, log: GroupLog) -> io::Result<Log> {
        let state = Arc::new(Mutex::new(log.clone()));
        let synced = {
            let mut groups = self.groups.lock();
            groups.live.insert(group, state.clone());
            self.write(Record::Image(group, log))
        };
        synced.await.map(|()| Log::new(self, group, state))
    }

    pub async fn destroy(self: &Arc<Self>, group: GroupKey, serial: u64) -> io::Result<()> {
        let synced = {
            let mut groups = self.groups.lock();
            groups.live.remove(&group);
            groups.destroyed.insert(group, serial);
            self.write(Record::Destroyed(group, serial))
        };
        synced.await
    }

    /// Each write takes the move to a sealed file a step further.
    pub async fn seal(self: &Arc<Self>, timing: Timing) -> io::Result<()> {
        while !self.is_sealed.load(Ordering::Relaxed) {
            self.write(Record::Started).await?;
            while self.does_copy_wait.load(Ordering::Relaxed) && !self.is_closed() {
                sleep(timing.tick).await;
            }
        }
        Ok(())
    }

    /// Ends the log with the mark of a clean stop.
    pub async fn stop(self: &Arc<Self>, complete: CompleteLogs, floors: Floors) -> io::Result<()> {
        // The mark gets a frame of its own, so that damage to any other is known for corruption.
        self.write(Record::Floors(floors)).await?;
        let result = self.write(Record::Stopped(complete)).await;
        self.close();
        result
    }

    /// Call it after [`Self::stop`].
    pub async fn write_stop_record(&self) -> io::Result<()> {
        let (proof, disk, end) = (self.proof.clone(), self.disk.clone(), *self.written.lock());
        self.disk.run(WRITES, move || proof.write_stop_record(&*disk, end)).await
    }

    /// Refuses all further writes, and closes the files.
    pub fn close(&self) {
        let mut queue = self.queue.lock();
        let queue = std::mem::replace(&mut *queue, Queue { closed: true, ..Queue::default() });
        queue.waiters.into_iter().for_each(|waiter| waiter(Err(closed())));
    }

    pub fn is_closed(&self) -> bool {
        self.queue.lock().closed
    }

    /// Queues the record now. The future starts the write, and waits for the sync.
    fn write(self: &Arc<Self>, record: Record) -> impl Future<Output = io::Result<()>> + use<> {
        let ((synced, wait), wal) = (waiter(), self.clone());
        self.push(record, Some(synced));
        async move {
            wal.start_writing();
            wait.await
        }
    }

    /// A record with no waiter needs no sync, and goes out with the next that does.
    fn push(&self, record: Record, synced: Option<Synced>) {
        let mut queue = self.queue.lock();
        if queue.closed {
            return synced.into_iter().for_each(|waiter| waiter(Err(closed())));
        }
        queue.records.push(record);
        queue.waiters.extend(synced);
    }

    fn start_writing(self: &Arc<Self>) {
        let mut queue = self.queue.lock();
        if !queue.waiters.is_empty()
            && let Some(writer) = queue.idle_writer.take()
        {
            drop(queue);
            let wal = self.clone();
            self.disk.spawn(WRITES, Box::new(move || wal.drain(writer)));
        }
    }

    fn drain(self: Arc<Self>, mut writer: Writer) {
        loop {
            let (records, waiters) = {
                let mut queue = self.queue.lock();
                if queue.closed {
                    return;
                }
                if queue.records.is_empty() && queue.waiters.is_empty() {
                    queue.idle_writer = Some(writer);
                    return;
                }
                (std::mem::take(&mut queue.records), std::mem::take(&mut queue.waiters))
            };
            let stopping = matches!(records.last(), Some(Record::Stopped(_)));
            let written = self.append(&mut writer.files, &records, stopping);
            for waiter in waiters {
                waiter(written.as_ref().map(|_| ()).map_err(|error| error.kind().into()));
            }
            // After a failed sync the kernel may have dropped the pages, so there is no retry.
            match written.and_then(|()| if stopping { Ok(()) } else { self.compact(&mut writer) }) {
                Ok(()) => {}
                Err(error) => {
                    self.failure.report(format!(
                        "cannot write the Raft log: {error}; free or replace the disk, and restart"
                    ));
                    return self.close();
                }
            }
        }
    }

    fn append(&self, files: &mut Files, records: &[Record], stopping: bool) -> io::Result<()> {
        if !records.is_empty() {
            files.append(records)?;
            self.proof.raise(files.written())?;
        }
        if stopping {
            files.trim()?;
            *self.written.lock() = files.written();
        }
        Ok(())
    }

    /// One step of moving to a new file. All that earlier steps queued has been synced.
    fn compact(self: &Arc<Self>, writer: &mut Writer) -> io::Result<()> {
        let Writer { files, to_copy, count_at_bytes } = writer;
        // First, so that the scrub does not miss a file that is deleted here.
        *self.written.lock() = files.written();
        if to_copy.take_if(|groups| groups.is_empty()).is_some() {
            let deleted = files.delete_older_files()?;
            self.disk.spawn(keyfall_disk::Queue::Background, Box::new(move || drop(deleted)));
        }
        self.is_sealed.store(files.is_sealed(), Ordering::Relaxed);
        if self.space.is_review_due(files) {
            // If the volume cannot be measured, the last limits stay.
            _ = self.space.review(&*self.disk, files, self.live_bytes());
            *count_at_bytes = 0;
        }
        let is_due = files.has_older_files()
            || self.is_rotten.load(Ordering::Relaxed)
            || files.key.is_some() && !files.is_sealed()
            || self.is_mostly_dead(files.tail_bytes(), count_at_bytes);
        let fits = is_due && self.copy_fits(files, to_copy.as_deref());
        self.does_copy_wait.store(is_due && !fits, Ordering::Relaxed);
        if !fits {
            return Ok(());
        }
        if !files.has_older_files() {
            self.is_rotten.store(false, Ordering::Relaxed);
            *count_at_bytes = 0;
            files.start_next()?;
            _ = self.space.review(&*self.disk, files, self.live_bytes());
        }
        let groups = self.groups.lock();
        let to_copy = to_copy.get_or_insert_with(|| {
            for (group, serial) in &groups.destroyed {
                self.push(Record::Destroyed(*group, *serial), None);
            }
            if !groups.starts.is_empty() {
                self.push(Record::Starts(groups.starts.clone()), None);
            }
            groups.live.keys().copied().collect()
        });
        let mut copied_bytes = 0;
        while copied_bytes < COPY_STEP_BYTES
            && let Some(group) = to_copy.pop()
        {
            if let Some(log) = groups.live.get(&group) {
                let log = log.lock();
                copied_bytes += log.bytes;
                self.push(Record::Image(group, log.clone()), None);
            }
        }
        Ok(())
    }

    fn is_mostly_dead(&self, file_bytes: u64, count_at_bytes: &mut u64) -> bool {
        if file_bytes < *count_at_bytes {
            return false;
        }
        let slack_bytes = (self.space.most_live_bytes() / 4).max(COPY_STEP_BYTES);
        let is_mostly_dead = file_bytes >= slack_bytes + 4 * self.bytes_of(None);
        if !is_mostly_dead {
            *count_at_bytes = file_bytes + COPY_STEP_BYTES;
        }
        is_mostly_dead
    }

    fn copy_fits(&self, files: &Files, to_copy: Option<&[GroupKey]>) -> bool {
        let bytes = self.bytes_of(to_copy);
        // A new file frees the old one's runway, which another program may take. Only rot is worth that.
        let may_free_runway = self.is_rotten.load(Ordering::Relaxed) && !files.has_older_files();
        may_free_runway && bytes <= files.runway_bytes() / 2
            || self.disk.admit(Class::Recovery, bytes).is_ok()
    }

    /// What the images of `to_copy`, or else of all groups, take in a file.
    fn bytes_of(&self, to_copy: Option<&[GroupKey]>) -> u64 {
        let groups = self.groups.lock();
        let image_bytes = |log: &Arc<Mutex<GroupLog>>| IMAGE_BYTES + log.lock().bytes;
        match to_copy {
            Some(keys) => keys.iter().filter_map(|key| groups.live.get(key)).map(image_bytes).sum(),
            None => {
                let destroyed_bytes = groups.destroyed.len() * size_of::<(GroupKey, u64)>();
                let starts_bytes = groups.starts.len() * size_of::<(NodeId, Start)>();
                groups.live.values().map(image_bytes).sum::<u64>()
                    + (destroyed_bytes + starts_bytes) as u64
            }
        }
    }
}

fn closed() -> io::Error {
    io::Error::other("the Raft log is closed")
}

fn waiter() -> (Synced, impl Future<Output = io::Result<()>>) {
    let (sender, receiver) = oneshot::channel();
    let wait = async { receiver.await.unwrap_or_else(|_| Err(closed())) };
    (Box::new(|result| _ = sender.send(result)), wait)
}

/// One group's part of the log.
#[derive(Clone)]
pub struct Log {
    pub group: GroupKey,
    /// Woken by every change.
    pub changed: Arc<Notify>,
    wal: Arc<Wal>,
    state: Arc<Mutex<GroupLog>>,
}

impl Log {
    fn new(wal: &Arc<Wal>, group: GroupKey, state: Arc<Mutex<GroupLog>>) -> Self {
        Self { group, changed: Arc::default(), wal: wal.clone(), state }
    }

    /// Includes what is not synced yet.
    pub fn read(&self) -> MutexGuard<'_, GroupLog> {
        self.state.lock()
    }

    pub fn change(&self, change: Change, synced: Option<Synced>) {
        let mut state = self.state.lock();
        match &change {
            Change::Vote(vote) => {
                assert!(vote.leader_id.term >= state.vote.leader_id.term, "a term never falls")
            }
            Change::Append(entries) => {
                let follows = |last: Option<LogId>, entry: &LogEntry| {
                    let is_next =
                        entry.log_id.index == last.next_index() && Some(entry.log_id) > last;
                    is_next.then_some(Some(entry.log_id))
                };
                assert!(
                    entries.iter().try_fold(state.last(), follows).is_some(),
                    "a log has no gaps"
                );
            }
            Change::TruncateFrom(index) => {
                assert!(*index >= state.purged.next_index(), "what is purged was committed")
            }
            Change::Purge(_) | Change::Reset(_) | Change::Erase => {}
        }
        state.apply(change.clone());
        self.wal.push(Record::Change(self.group, change), synced);
        drop(state);
        self.wal.start_writing();
        self.changed.notify_waiters();
    }

    pub async fn change_durably(&self, change: Change) -> io::Result<()> {
        let (synced, wait) = waiter();
        self.change(change, Some(synced));
        wait.await
    }
}
