//! What the log records, and the state that replaying it gives.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use keyfall_types::{NodeId, Start};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::Written;
use crate::core::starts::raise;
use crate::engine::{self, LogEntry, LogId, Vote};
use crate::machine::Position;
use crate::{GroupKey, ReplicaId};

#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// All of a group's log: when it is made, and again before older files are deleted.
    Image(GroupKey, GroupLog),
    Change(GroupKey, Change),
    /// The replica with this serial is gone, and no id up to it may return.
    Destroyed(GroupKey, u64),
    Started,
    /// A clean stop. Lists the replicas that had nothing left to recover, and whom they had not cleared.
    Stopped(CompleteLogs),
    /// Ahead of `Stopped`: the floor of each replica's last recovery.
    Floors(Floors),
    /// From format 5: the latest start that a key voter knows of each node.
    Starts(BTreeMap<NodeId, Start>),
}

pub type CompleteLogs = BTreeMap<GroupKey, BTreeSet<ReplicaId>>;
pub type Floors = BTreeMap<GroupKey, Position>;

pub struct CleanStop {
    pub complete: CompleteLogs,
    pub floors: Floors,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Vote(Vote),
    Append(Vec<LogEntry>),
    TruncateFrom(u64),
    Purge(LogId),
    /// Drops every entry, and goes on from where the machine is.
    Reset(Option<LogId>),
    /// The machine is about to be erased.
    Erase,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupLog {
    pub id: ReplicaId,
    pub vote: Vote,
    pub purged: Option<LogId>,
    /// Consecutive, and following `purged`.
    pub entries: VecDeque<LogEntry>,
    /// The sum of `engine::entry_bytes` over `entries`.
    pub bytes: u64,
    pub is_erasing: bool,
}

impl GroupLog {
    pub fn new(id: ReplicaId, purged: Option<LogId>) -> Self {
        let vote = Vote::new(0, ReplicaId::NOBODY);
        Self { id, vote, purged, entries: VecDeque::new(), bytes: 0, is_erasing: false }
    }

    /// This log under a new id, and ending with an entry that makes that id the only voter.
    pub fn alone(&self) -> Self {
        let index = self.last().map_or(0, |last| last.index + 1);
        let term =
            self.vote.leader_id.term.max(self.last().map_or(0, |last| last.leader_id.term)) + 1;
        let id = self.id.rebuilt_at(index);
        let mut log = Self { id, vote: Vote::new(term, ReplicaId::NOBODY), ..self.clone() };
        let members = openraft::Membership::new_with_defaults(vec![[id].into()], []);
        let (log_id, payload) =
            (LogId::new_term_index(term, index), EntryPayload::Membership(members));
        log.apply(Change::Append(vec![LogEntry { log_id, payload }]));
        log
    }

    /// Takes the chosen commands out of the entries after `index`. No other log may have those.
    pub fn blank_after(&mut self, index: u64, is_chosen: impl Fn(&[u8]) -> bool) {
        for entry in self.entries.iter_mut().filter(|entry| entry.log_id.index > index) {
            if matches!(&entry.payload, EntryPayload::Normal(command) if is_chosen(&command.0)) {
                entry.payload = EntryPayload::Blank;
            }
        }
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// The entries held with indexes in `start..end`.
    pub fn range(&self, start: u64, end: u64) -> impl Iterator<Item = &LogEntry> {
        let start = self.offset(start);
        self.entries.range(start..self.offset(end).max(start))
    }

    pub fn contains(&self, id: Option<LogId>) -> bool {
        let held = |id: LogId| self.range(id.index, id.index + 1).any(|entry| entry.log_id == id);
        id == self.purged || id.is_some_and(held)
    }

    fn offset(&self, index: u64) -> usize {
        let first = self.entries.front().map_or(0, |entry| entry.log_id.index);
        index.saturating_sub(first).min(self.entries.len() as u64) as usize
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Vote(vote) => self.vote = vote,
            Change::Append(entries) => {
                self.bytes += entries.iter().map(engine::entry_bytes).sum::<u64>();
                self.entries.extend(entries);
            }
            Change::TruncateFrom(index) => self.remove(self.offset(index)..self.entries.len()),
            Change::Purge(id) => {
                self.remove(0..self.offset(id.index + 1));
                self.entries.shrink_to(2 * self.entries.len());
                self.purged = Some(id);
            }
            Change::Reset(id) => {
                self.remove(0..self.entries.len());
                self.purged = id;
            }
            Change::Erase => self.is_erasing = true,
        }
    }

    fn remove(&mut self, offsets: std::ops::Range<usize>) {
        self.bytes -= self.entries.drain(offsets).map(|old| engine::entry_bytes(&old)).sum::<u64>();
    }
}

#[derive(Debug, Default)]
pub struct Replayed {
    pub groups: BTreeMap<GroupKey, GroupLog>,
    pub destroyed: BTreeMap<GroupKey, u64>,
    /// Empty unless the log ends with a clean stop.
    pub complete: CompleteLogs,
    pub floors: Floors,
    pub starts: BTreeMap<NodeId, Start>,
    /// Of the last two frames, in order.
    pub ends: Vec<Written>,
}

impl Replayed {
    pub fn note_end(&mut self, end: Written) {
        self.ends.drain(..self.ends.len().saturating_sub(1));
        self.ends.push(end);
    }

    pub fn apply(&mut self, record: Record) {
        self.complete.clear();
        match record {
            Record::Image(group, log) => _ = self.groups.insert(group, log),
            // A change whose image was in a deleted file is covered by a later image.
            Record::Change(group, change) => {
                if let Some(log) = self.groups.get_mut(&group) {
                    log.apply(change);
                }
            }
            Record::Destroyed(group, serial) => {
                self.destroyed.insert(group, serial);
                if self.groups.get(&group).is_some_and(|log| log.id.serial <= serial) {
                    self.groups.remove(&group);
                }
            }
            Record::Started => self.floors.clear(),
            Record::Floors(floors) => self.floors = floors,
            Record::Starts(starts) => raise(&mut self.starts, &starts),
            Record::Stopped(complete) => self.complete = complete,
        }
    }
}
