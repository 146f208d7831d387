//! Trial: clients' records of all tenants go first to one write log, and share its syncs.
//!
//! The log is written like a segment, under a key of its own. Once a record is synced there it is
//! acknowledged, and appended to its own segment without a sync. A full log is unlinked after the
//! segments that it fed are synced. A start replays what is left.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::pin;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_disk::{Access, Queue};
use keyfall_proto::view::KeyState;
use keyfall_types::{ChunkId, KeyVersion, TenantId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::append::Append;
use crate::format::{SegmentId, SegmentKey, SegmentName, scan};
use crate::ledger::Phase;
use crate::store::Shared;

pub static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var("KEYFALL_TRIAL_SHARED_LOG").is_ok_and(|value| value == "1"));

pub const LOG_KEY: SegmentKey = SegmentKey { tenant: TenantId(u64::MAX), version: KeyVersion(0) };
/// The longer a log, the more records share each segment's one sync.
pub const SEGMENTS_PER_LOG: usize = 4;
const MAX_LOGS: usize = 4;
const SYNCS_AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Logs {
    state: Mutex<State>,
    changed: Notify,
    pub log_ended: Arc<Notify>,
    retiring: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    logs: BTreeMap<SegmentId, Log>,
    /// Acknowledged, but not yet in the index.
    on_the_way: BTreeSet<ChunkId>,
    unsynced: BTreeMap<SegmentId, SegmentName>,
}

#[derive(Default)]
struct Log {
    keys: BTreeSet<SegmentKey>,
    on_the_way: usize,
    has_ended: bool,
    /// A record did not reach its segment, so the log stays for the next start.
    is_needed: bool,
}

impl Logs {
    pub fn has_room(&self) -> bool {
        self.state.lock().logs.len() <= MAX_LOGS
    }

    /// Before the records are written, as even a failed write may leave them in the file.
    pub fn note_keys(&self, log: SegmentId, batch: &[Append]) {
        let keys = batch.iter().map(|append| SegmentKey::of(&append.head.header));
        self.state.lock().logs.entry(log).or_default().keys.extend(keys);
    }

    pub fn note_logged(&self, log: SegmentId, batch: &[Append]) {
        let mut state = self.state.lock();
        state.logs.entry(log).or_default().on_the_way += batch.len();
        state.on_the_way.extend(batch.iter().map(|append| append.head.header.chunk.id));
    }

    pub fn note_unsynced(&self, segment: SegmentName) {
        self.state.lock().unsynced.insert(segment.id, segment);
    }

    pub fn note_arrival(&self, log: SegmentId, chunk: ChunkId, is_written: bool) {
        let mut state = self.state.lock();
        state.on_the_way.remove(&chunk);
        let log = state.logs.get_mut(&log).expect("a log outlasts its records");
        log.on_the_way -= 1;
        log.is_needed |= !is_written;
        drop(state);
        self.changed.notify_waiters();
    }

    pub fn keep_all(&self) {
        self.state.lock().logs.values_mut().for_each(|log| log.is_needed = true);
    }

    pub fn note_end(&self, log: SegmentId) {
        self.state.lock().logs.entry(log).or_default().has_ended = true;
        self.changed.notify_waiters();
        self.log_ended.notify_one();
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = pin!(self.changed.notified());
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }

    /// A read of an acknowledged record waits for the index to have it.
    pub async fn arrival_of(&self, chunk: ChunkId) {
        if *IS_ON && self.state.lock().on_the_way.contains(&chunk) {
            self.until(|state| !state.on_the_way.contains(&chunk)).await;
        }
    }
}

impl Shared {
    /// Unlinks every log that has a record under a fenced key (rule 4).
    pub(crate) async fn purge_logs(self: &Arc<Self>) -> io::Result<()> {
        let is_fenced = self.door.fenced();
        let is_tainted = |log: &Log| log.keys.iter().any(|key| is_fenced(*key));
        let tainted: Vec<_> = {
            let state = self.logs.state.lock();
            let logs = state.logs.iter().filter(|(_, log)| is_tainted(log));
            logs.map(|(id, log)| (*id, log.has_ended)).collect()
        };
        let Some(&(last, has_ended)) = tainted.last() else { return Ok(()) };
        if !has_ended {
            self.seal_soon(LOG_KEY);
            self.logs.until(|state| state.logs.get(&last).is_none_or(|log| log.has_ended)).await;
        }
        self.retire_logs().await
    }

    /// Syncs what the ended logs fed, and unlinks them.
    pub(crate) async fn retire_logs(self: &Arc<Self>) -> io::Result<()> {
        let _alone = self.logs.retiring.lock().await;
        let ended: Vec<SegmentId> = {
            let state = self.logs.state.lock();
            state.logs.iter().filter(|(_, log)| log.has_ended).map(|(id, _)| *id).collect()
        };
        if ended.is_empty() {
            return Ok(());
        }
        self.logs.until(|state| ended.iter().all(|id| state.logs[id].on_the_way == 0)).await;
        let unsynced: Vec<_> =
            std::mem::take(&mut self.logs.state.lock().unsynced).into_values().collect();
        let sync = |name: SegmentName| {
            self.run(Queue::Background, move |shared| {
                match shared.disk.open(&name.file_name(), Access::Cached) {
                    // It was synced when it was sealed.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                    file => file?.sync(),
                }
            })
        };
        let syncs = stream::iter(unsynced).map(sync).buffer_unordered(SYNCS_AT_ONCE);
        syncs.try_collect::<()>().await.inspect_err(|_| self.logs.keep_all())?;
        self.run(Queue::Background, move |shared| {
            shared.disk.sync_dir()?;
            ended.into_iter().try_for_each(|id| shared.unlink_log(id))
        })
        .await
    }

    fn unlink_log(&self, id: SegmentId) -> io::Result<()> {
        if self.logs.state.lock().logs[&id].is_needed {
            return Err(io::Error::other("a write log has the only copy of a record; restart"));
        }
        self.files.remove(&id);
        self.disk.remove(&SegmentName { id, key: LOG_KEY }.file_name())?;
        self.logs.state.lock().logs.remove(&id);
        let mut ledger = self.ledger.lock();
        ledger.release(id, Phase::Claimed);
        ledger.forget(id);
        Ok(())
    }

    /// These records passed the door before the last stop, so a later fence does not refuse them.
    pub(crate) fn replay_logs(&self) -> io::Result<()> {
        let files = self.disk.list()?;
        let names = files.iter().filter_map(|file| SegmentName::parse(file));
        let logs: Vec<_> = names.filter(|name| name.key == LOG_KEY).collect();
        logs.iter().for_each(|log| self.ledger.lock().never_reuse(log.id));
        for log in logs {
            let mut missing = BTreeMap::<SegmentKey, Vec<Append>>::new();
            let file = self.disk.open(&log.file_name(), Access::Direct)?;
            scan::for_each_record(&*file, log.id, |_, head, body| {
                let (chunk, key) = (head.header.chunk, SegmentKey::of(&head.header));
                let entry = self.ledger.lock().index().get(chunk.group, chunk.id);
                let tenant = self.member.view().tenants.get(&key.tenant).cloned();
                if let Some(body) = body.map(Bytes::copy_from_slice)
                    && entry.is_none_or(|entry| entry.is_damaged())
                    && tenant.and_then(|t| t.key_state(key.version)) != Some(KeyState::Destroyed)
                {
                    let append =
                        Append { head, body, is_clients: false, pass: None, done: None, log: None };
                    missing.entry(key).or_default().push(append);
                }
            })?;
            missing.into_iter().try_for_each(|(key, records)| self.restore(key, &records))?;
            self.disk.remove(&log.file_name())?;
        }
        Ok(())
    }
}

pub async fn keep_retiring(shared: std::sync::Weak<Shared>, log_ended: Arc<Notify>) {
    loop {
        log_ended.notified().await;
        let Some(shared) = shared.upgrade() else { return };
        if let Err(error) = shared.retire_logs().await {
            tracing::error!(%error, "cannot retire a write log");
        }
    }
}
