//! What a group's owner implements.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};

use crate::engine::{self, LogId, StoredMembership};
use crate::wal::read_log;
use crate::{GroupKey, HostConfig, OpenError, ReplicaId};

/// The node whose replica of `group` is in that log, which is only read.
pub async fn log_owner(
    config: &HostConfig,
    group: GroupKey,
) -> Result<Option<keyfall_types::NodeId>, OpenError> {
    Ok(read_log(config, group).await?.map(|log| log.id.node))
}

/// A committed command.
#[derive(Clone, Debug)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub command: Bytes,
}

/// Pieces of up to 4 MiB. They arrive with the same boundaries.
pub type SnapshotStream = BoxStream<'static, io::Result<Bytes>>;

/// A replica's state.
///
/// `apply`, `snapshot`, `install` and `erase` never overlap. `make_durable`, and the reading of a
/// snapshot, may overlap `apply`. An error from any of these calls stops the host. But after
/// [`crate::Stalled`] from `apply` or `make_durable`, the replica only applies no more. It keeps its log
/// and its vote until it is removed. After [`crate::NoSpace`] from `install` or `make_durable`, it calls
/// `make_durable` until that succeeds.
#[async_trait]
pub trait Machine: Send + Sync + 'static {
    fn applied(&self) -> Applied;

    /// Returns one reply for each entry, and stores `applied` atomically with the state.
    /// `entries` may be empty, and never spans a change of membership. Each change comes in a call of
    /// its own, so that every replica sees the same ones.
    async fn apply(&self, entries: Vec<Entry>, applied: Applied) -> io::Result<Vec<Bytes>>;

    /// Once this returns, all that was applied before the call survives a crash.
    async fn make_durable(&self) -> io::Result<()>;

    /// The state as it is now. Should return quickly, and make the pieces on demand.
    async fn snapshot(&self) -> io::Result<SnapshotStream>;

    /// Replaces the state, durably. A crash may leave the old state, the new one or an empty one.
    async fn install(&self, applied: Applied, pieces: SnapshotStream) -> io::Result<()>;

    /// While this is true, an install is given no further piece.
    fn awaits_space(&self) -> bool {
        false
    }

    /// Removes the state, durably. Called again after a crash.
    async fn erase(&self) -> io::Result<()>;

    /// Whether a group that this one has split off has yet to commit. Until then only this group's
    /// logs hold enough copies of it, so this group keeps its members and finishes no snapshot.
    fn has_uncommitted_child(&self) -> bool {
        false
    }

    /// Whether this command would found a group on the present voters. A rebuild leaves it out if it
    /// is not applied yet, since those voters are lost.
    fn is_split(&self, _command: &[u8]) -> bool {
        false
    }

    /// The index up to which these unapplied commands prove, by themselves, that the log is committed.
    /// A start applies that much, though it may never hear from a leader again.
    fn proven_commit(&self, _entries: &[Entry]) -> Option<u64> {
        None
    }

    /// The group that this one was split off, and the index of that entry, if this replica knows.
    fn parent(&self) -> Option<(GroupKey, u64)> {
        None
    }
}

/// Opens machines: at the start, and when a leader adds this node to a group.
#[async_trait]
pub trait Factory: Send + Sync + 'static {
    /// A group with no state here gets an empty machine, which a snapshot then fills.
    async fn open(&self, group: GroupKey) -> io::Result<Arc<dyn Machine>>;

    /// Whether an empty replica may be made now. If not, callers are told that the replica is lost,
    /// and ask again.
    fn admits(&self, _group: GroupKey) -> bool {
        true
    }
}

/// How far a machine has got, and the group's members at that point. The default is "empty".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    pub(crate) last: Option<Position>,
    pub(crate) members: Members,
}

/// A log entry's place. Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    /// The entry that set them.
    pub since: Option<Position>,
    /// One set of voters, or two during a change.
    pub configs: Vec<std::collections::BTreeSet<ReplicaId>>,
    pub learners: Vec<ReplicaId>,
}

impl Applied {
    /// Where a founder starts. No log leads here, so every other replica needs a snapshot.
    pub fn founded(members: &[ReplicaId]) -> Self {
        let start = Some(Position { term: 0, index: 1 });
        let configs = vec![members.iter().copied().collect()];
        Self { last: start, members: Members { since: start, configs, learners: Vec::new() } }
    }

    pub fn index(&self) -> u64 {
        self.last.map_or(0, |last| last.index)
    }

    pub fn position(&self) -> Position {
        self.last.unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.last.is_none()
    }

    /// Whether this is where a founder starts.
    pub fn is_founding(&self) -> bool {
        self.index() == 1
    }

    pub fn voters(&self) -> Vec<ReplicaId> {
        self.members.voters().into_iter().collect()
    }

    /// The index of the entry that set the members.
    pub fn voters_since(&self) -> u64 {
        self.members.since.map_or(0, |since| since.index)
    }

    pub fn learners(&self) -> Vec<ReplicaId> {
        self.members.learners.clone()
    }

    /// The commands that follow this place in a stopped host's log, for a group that has lost its
    /// majority for good. The last few may never have been committed.
    pub async fn logged_since(
        &self,
        config: &HostConfig,
        group: GroupKey,
    ) -> Result<Vec<Entry>, OpenError> {
        Ok(read_log(config, group).await?.map(|log| self.entries_after(&log)).unwrap_or_default())
    }

    pub(crate) fn entries_after(&self, log: &crate::wal::GroupLog) -> Vec<Entry> {
        // Otherwise the machine has had a snapshot since, and is ahead of the log.
        let entries = log.range(self.index() + 1, u64::MAX).filter(|_| log.contains(self.log_id()));
        let commands = entries.filter_map(|entry| match &entry.payload {
            openraft::EntryPayload::Normal(command) => {
                let Position { term, index } = engine::position(entry.log_id);
                Some(Entry { index, term, command: command.0.clone() })
            }
            _ => None,
        });
        commands.collect()
    }

    pub(crate) fn new(last: Option<LogId>, membership: &StoredMembership) -> Self {
        Self { last: last.map(engine::position), members: engine::members(membership) }
    }

    pub(crate) fn log_id(&self) -> Option<LogId> {
        self.last.map(engine::log_id)
    }

    pub(crate) fn membership(&self) -> StoredMembership {
        engine::membership(&self.members)
    }
}
