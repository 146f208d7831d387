//! An owner's [`Machine`], as openraft's state machine.
//!
//! No snapshot is ever stored. To openraft, "building" one is making the machine durable, and the
//! "current" one is taken from the machine when a follower needs it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use openraft::storage::{ApplyResponder, EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, alias};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{LogId, Snapshot, StoredMembership, Types};
use crate::machine::Members;
use crate::wal::Log;
use crate::{Applied, Entry, Machine, NoSpace, SnapshotStream, Stalled};

type SnapshotMeta = alias::SnapshotMetaOf<Types>;

const SYNC_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// What the replica sees of its machine's work.
#[derive(Default)]
pub struct MachineIndexes {
    pub applied_index: watch::Sender<u64>,
    pub published: watch::Sender<Published>,
    pub durable_index: AtomicU64,
    /// While it starts, openraft asks for the current snapshot but reads only its position.
    pub started: AtomicBool,
    /// Cancelled once openraft has let go of the machine.
    pub released: CancellationToken,
    /// The replica's own. An error after it does not stop the host.
    pub stopped: CancellationToken,
}

/// What a leader's reads go by. It is raised before a commit can show anywhere, which openraft's
/// metrics are not.
#[derive(Default)]
pub struct Published {
    /// The last entry that the machine has been given, and the members as of it.
    applying: Option<LogId>,
    members: Arc<Members>,
    /// The latest commit that a follower has been told of, though it may apply it later.
    pub announced: Option<LogId>,
}

impl Published {
    /// The next change of members begins only once `members` has the last, so a quorum of them
    /// overlaps any that could elect another leader.
    pub fn in_term(&self, term: u64) -> Option<(LogId, Arc<Members>)> {
        self.applying.filter(|id| id.leader_id.term == term)?;
        let latest = self.applying.max(self.announced).filter(|id| id.leader_id.term == term)?;
        Some((latest, self.members.clone()))
    }
}

impl MachineIndexes {
    pub fn announce(&self, commit: Option<LogId>) {
        self.published.send_if_modified(|published| {
            published.announced = published.announced.max(commit);
            false
        });
    }
}

struct Shared {
    machine: Arc<dyn Machine>,
    indexes: Arc<MachineIndexes>,
    /// Keeps `make_durable`, which runs in a task of its own, apart from `install`.
    replacing: Mutex<()>,
    _release: DropGuard,
}

impl Shared {
    /// Ends with an error if the replica stops while the machine awaits space.
    fn paced(&self, pieces: SnapshotStream) -> SnapshotStream {
        let (machine, stopped) = (self.machine.clone(), self.indexes.stopped.clone());
        let paced = pieces.and_then(move |piece| {
            let (machine, stopped) = (machine.clone(), stopped.clone());
            async move {
                while machine.awaits_space() {
                    let pause = stopped.run_until_cancelled(sleep(SYNC_AGAIN_AFTER)).await;
                    pause.ok_or_else(|| io::Error::other("the replica has stopped"))?;
                }
                Ok(piece)
            }
        });
        paced.boxed()
    }

    async fn once_there_is_space(&self, mut synced: io::Result<()>) -> io::Result<()> {
        if synced.as_ref().is_err_and(NoSpace::is_cause_of) {
            tracing::warn!("no room to store a replica's state; waiting for some");
        }
        while synced.as_ref().is_err_and(NoSpace::is_cause_of)
            && self.indexes.stopped.run_until_cancelled(sleep(SYNC_AGAIN_AFTER)).await.is_some()
        {
            synced = self.machine.make_durable().await;
        }
        synced
    }

    async fn unless_stalled<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(Stalled::is_cause_of) {
            self.indexes.stopped.cancelled().await;
        }
        result
    }
}

pub struct MachineAdapter {
    shared: Arc<Shared>,
    meta: SnapshotMeta,
}

#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    responders: Vec<Option<ApplyResponder<Types>>>,
    /// Of entries that hold no command.
    other_responders: Vec<ApplyResponder<Types>>,
    changes_members: bool,
}

impl MachineAdapter {
    pub fn new(machine: Arc<dyn Machine>, applied: &Applied, indexes: Arc<MachineIndexes>) -> Self {
        indexes.applied_index.send_replace(applied.index());
        let _release = indexes.released.clone().drop_guard();
        let shared = Arc::new(Shared { machine, indexes, replacing: Mutex::new(()), _release });
        let meta =
            SnapshotMeta { last_log_id: applied.log_id(), last_membership: applied.membership() };
        Self { shared, meta }
    }

    fn applied(&self) -> Applied {
        Applied::new(self.meta.last_log_id, &self.meta.last_membership)
    }

    async fn flush(&self, batch: Batch) -> io::Result<()> {
        let applied = self.applied();
        let index = applied.index();
        self.shared.indexes.published.send_modify(|published| {
            assert!(published.applying <= self.meta.last_log_id, "entries are applied in order");
            published.applying = self.meta.last_log_id;
            if published.members.since != self.meta.last_membership.log_id().map(super::position) {
                published.members = Arc::new(super::members(&self.meta.last_membership));
            }
        });
        let replies = self.shared.machine.apply(batch.entries, applied).await;
        let replies = self.shared.unless_stalled(replies).await?;
        if replies.len() != batch.responders.len() {
            return Err(io::Error::other("the machine did not give one reply for each entry"));
        }
        self.shared.indexes.applied_index.send_replace(index);
        for (responder, reply) in batch.responders.into_iter().zip(replies) {
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        batch.other_responders.into_iter().for_each(|responder| responder.send(Bytes::new()));
        Ok(())
    }
}

/// Call it before the replica starts. See [`Machine::proven_commit`].
pub async fn apply_proven_commits(log: &Log, machine: &Arc<dyn Machine>) -> io::Result<()> {
    let applied = machine.applied();
    let unapplied = applied.entries_after(&log.read());
    let Some(last) = machine.proven_commit(&unapplied) else { return Ok(()) };
    let entries = Vec::from_iter(log.read().range(applied.index() + 1, last + 1).cloned());
    // A machine that stalls must not hold up the start.
    let indexes = Arc::<MachineIndexes>::default();
    indexes.stopped.cancel();
    let mut adapter = MachineAdapter::new(machine.clone(), &applied, indexes);
    let result = adapter.apply(stream::iter(entries).map(|entry| Ok((entry, None)))).await;
    result.or_else(|error| if Stalled::is_cause_of(&error) { Ok(()) } else { Err(error) })
}

impl RaftStateMachine<Types> for MachineAdapter {
    type SnapshotData = SnapshotStream;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batch = Batch::default();
        while let Some((entry, responder)) = entries.try_next().await? {
            let id = entry.log_id;
            assert_eq!(id.index, self.meta.last_log_id.next_index(), "each entry is applied once");
            match entry.payload {
                EntryPayload::Normal(command) => {
                    let (index, term) = (id.index, id.leader_id.term);
                    batch.entries.push(Entry { index, term, command: command.0 });
                    batch.responders.push(responder);
                }
                EntryPayload::Blank => batch.other_responders.extend(responder),
                EntryPayload::Membership(membership) => {
                    if !batch.entries.is_empty() || batch.changes_members {
                        self.flush(std::mem::take(&mut batch)).await?;
                    }
                    batch.changes_members = true;
                    self.meta.last_membership = StoredMembership::new(Some(id), membership);
                    batch.other_responders.extend(responder);
                }
            }
            self.meta.last_log_id = Some(id);
        }
        self.flush(batch).await
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self { shared: self.shared.clone(), meta: self.meta.clone() }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        pieces: SnapshotStream,
    ) -> io::Result<()> {
        self.meta = meta.clone();
        let Shared { machine, indexes, replacing, .. } = &*self.shared;
        let _replacing = replacing.lock().await;
        let applied = self.applied();
        let index = applied.index();
        let installed = machine.install(applied, self.shared.paced(pieces)).await;
        self.shared.once_there_is_space(installed).await?;
        indexes.durable_index.fetch_max(index, Ordering::SeqCst);
        indexes.applied_index.send_replace(index);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = if self.shared.indexes.started.load(Ordering::SeqCst) {
            self.shared.machine.snapshot().await?
        } else {
            stream::empty().boxed()
        };
        Ok(Some(Snapshot { meta: self.meta.clone(), snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for MachineAdapter {
    type SnapshotData = SnapshotStream;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Shared { machine, indexes, replacing, .. } = &*self.shared;
        let _replacing = replacing.lock().await;
        let synced = self.shared.once_there_is_space(machine.make_durable().await).await;
        self.shared.unless_stalled(synced).await?;
        indexes.durable_index.fetch_max(self.applied().index(), Ordering::SeqCst);
        Ok(Snapshot { meta: self.meta.clone(), snapshot: stream::empty().boxed() })
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use tokio::time::timeout;

    use super::*;

    #[derive(Default)]
    struct Cramped {
        is_full: AtomicBool,
        holds_back_pieces: bool,
        pieces: AtomicU64,
    }

    #[async_trait]
    impl Machine for Cramped {
        fn applied(&self) -> Applied {
            Applied::default()
        }

        async fn apply(&self, _: Vec<Entry>, _: Applied) -> io::Result<Vec<Bytes>> {
            unreachable!()
        }

        async fn make_durable(&self) -> io::Result<()> {
            match self.is_full.load(Ordering::SeqCst) {
                true => Err(io::Error::other(NoSpace(io::ErrorKind::StorageFull.into()))),
                false => Ok(()),
            }
        }

        async fn snapshot(&self) -> io::Result<SnapshotStream> {
            unreachable!()
        }

        async fn install(&self, _: Applied, mut pieces: SnapshotStream) -> io::Result<()> {
            while pieces.try_next().await?.is_some() {
                self.pieces.fetch_add(1, Ordering::SeqCst);
            }
            self.make_durable().await
        }

        fn awaits_space(&self) -> bool {
            self.holds_back_pieces && self.is_full.load(Ordering::SeqCst)
        }

        async fn erase(&self) -> io::Result<()> {
            unreachable!()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_install_waits_until_there_is_space_or_the_replica_stops() {
        for (holds_back_pieces, stops) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let machine =
                Arc::new(Cramped { is_full: true.into(), holds_back_pieces, ..Cramped::default() });
            let indexes = Arc::<MachineIndexes>::default();
            let mut adapter =
                MachineAdapter::new(machine.clone(), &Applied::default(), indexes.clone());
            let at = Applied::founded(&[crate::ReplicaId::NOBODY]);
            let meta = SnapshotMeta { last_log_id: at.log_id(), last_membership: at.membership() };
            let pieces = stream::iter([Ok(Bytes::new())]).boxed();
            let mut install = std::pin::pin!(adapter.install_snapshot(&meta, pieces));
            assert!(timeout(Duration::from_mins(1), &mut install).await.is_err());
            assert_eq!(machine.pieces.load(Ordering::SeqCst), u64::from(!holds_back_pieces));
            assert_eq!(indexes.durable_index.load(Ordering::SeqCst), 0);

            match stops {
                true => indexes.stopped.cancel(),
                false => machine.is_full.store(false, Ordering::SeqCst),
            }
            assert_eq!(install.await.is_err(), stops);
            assert_eq!(indexes.durable_index.load(Ordering::SeqCst), u64::from(!stops));
        }
    }
}
