//! What a replica tells a reader that asks the voters itself. `core::majority` has the rule.

use std::sync::Arc;

use openraft::EntryPayload;
use tokio::time::timeout;

use super::Replica;
use crate::core::majority::Vouch;
use crate::machine::Position;
use crate::wire::Commit;
use crate::{Entry, engine};

/// More than any voter that keeps up has yet to apply.
const MOST_TAIL_ENTRIES: usize = 256;
const MOST_TAIL_BYTES: usize = 1 << 20;

/// What a log has gained since it ended elsewhere.
#[derive(Debug, Default)]
pub struct LogTail {
    /// Entries up to here are left out: they are purged, too many, or end with a change of members.
    pub left_out: Position,
    pub entries: Vec<Entry>,
    pub end: Position,
}

impl Replica {
    pub fn vouch(&self) -> Option<Vouch> {
        let starts = &self.context.queues.starts;
        // A key voter's number can fall when all lose power, so it would not tell a copy from its original.
        if !self.is_complete() || self.stopped.is_cancelled() || starts.are_self_numbered() {
            return None;
        }
        let voters = Vec::from_iter(self.status.borrow().voters.iter().map(|voter| voter.node));
        let known = voters.into_iter().map(|node| (node, starts.of(node))).collect();
        let log = self.log.read();
        let (term, log_end) = (log.vote.leader_id.term, engine::position(log.last()?));
        Some(Vouch { replica: self.id, start: starts.own(), term, log_end, starts: known })
    }

    pub fn log_after(&self, seen: Position) -> LogTail {
        let log = self.log.read();
        let position = |id: Option<_>| id.map(engine::position).unwrap_or_default();
        let (mut tail, mut bytes) =
            (LogTail { end: position(log.last()), ..LogTail::default() }, 0);
        let mut before = position(log.purged);
        for entry in log.entries.iter().rev() {
            let at @ Position { term, index } = engine::position(entry.log_id);
            let is_wanted =
                at != seen && tail.entries.len() < MOST_TAIL_ENTRIES && bytes < MOST_TAIL_BYTES;
            match &entry.payload {
                EntryPayload::Normal(command) if is_wanted => {
                    bytes += command.0.len();
                    tail.entries.push(Entry { index, term, command: command.0.clone() });
                }
                EntryPayload::Blank if is_wanted => {}
                _ => {
                    before = at;
                    break;
                }
            }
        }
        if before != seen {
            tail.left_out = before;
        }
        tail
    }

    pub fn commit_if_leading(&self) -> Option<Position> {
        self.commit_for_reads().ok()?.map(|(commit, _)| engine::position(commit))
    }

    pub async fn apply_upto(self: &Arc<Self>, commits: &[Position]) {
        let announced = self.indexes.published.borrow().announced;
        let commits = commits.iter().copied().map(engine::log_id).chain(announced);
        // Logs that share an entry share all before it, so those are committed too.
        let upto = commits.filter(|id| self.log.read().contains(Some(*id))).max();
        let vote = self.vote();
        if vote.committed && vote.leader_id.voted_for != self.id {
            self.learn(vote.leader_id.voted_for, Commit { term: vote.leader_id.term, upto });
        }
        self.until_applied(upto.map_or(0, |id| id.index)).await;
    }

    pub async fn until_applied(&self, index: u64) {
        if *self.indexes.applied_index.borrow() < index {
            let mut applied = self.indexes.applied_index.subscribe();
            _ = timeout(self.ticks(1), applied.wait_for(|applied| *applied >= index)).await;
        }
    }
}
