//! Which entry of a log last changed what a lookup of a name gives (rule 13).
//!
//! It may name a later entry than the true one, which costs a read time. It never names an earlier one.

use keyfall_disk::Format;
use keyfall_objects::Command;
use keyfall_proto::catalog::Position;
use keyfall_raft::{Entry, LogPosition, LogTail};
use serde::{Deserialize, Serialize};

use super::RangeOrder;
use crate::wire::{Commit, decode};

/// Names that share a slot delay each other only while a write of one is under way.
const SLOTS: usize = 512;

/// Too short to tell a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameHash(u16);

impl NameHash {
    pub fn of(position: &Position) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(&position.0) as u16)
    }

    fn slot(self) -> usize {
        usize::from(self.0) % SLOTS
    }
}

/// Positions only grow. One of an entry that a later leader has dropped is passed by that leader's first.
#[derive(Default)]
pub struct Changes {
    /// Where the log ended when it was last read.
    pub seen: LogPosition,
    of_all: LogPosition,
    /// Empty until a name has changed.
    of_names: Vec<LogPosition>,
}

impl Changes {
    pub fn last_of(&self, name: NameHash) -> LogPosition {
        self.of_names.get(name.slot()).map_or(self.of_all, |own| self.of_all.max(*own))
    }

    pub fn note(&mut self, tail: LogTail) {
        self.seen = tail.end;
        self.note_all(tail.left_out);
        for Entry { index, term, command } in tail.entries {
            let at = LogPosition { term, index };
            match RangeOrder::decode(&command) {
                Ok(RangeOrder::Commit { commits, .. }) => self.note_commits(&commits, at),
                Ok(RangeOrder::Relayed { submissions, .. }) => {
                    submissions.iter().for_each(|one| self.note_commits(&one.commits, at));
                }
                // A download that is given condemned chunks fares like one that asked just before.
                Ok(
                    RangeOrder::Condemn { .. }
                    | RangeOrder::Weighed { .. }
                    | RangeOrder::Surveying(_)
                    | RangeOrder::ForgetExposed(_),
                ) => {}
                _reshapes => self.note_all(at),
            }
        }
    }

    fn note_commits(&mut self, commits: &[Commit], at: LogPosition) {
        for commit in commits {
            match decode(&commit.command) {
                Ok(one @ (Command::Object(..) | Command::Discard(..) | Command::Home(..))) => {
                    self.of_names.resize(SLOTS, LogPosition::default());
                    let last = &mut self.of_names[NameHash::of(&one.position()).slot()];
                    *last = at.max(*last);
                }
                _changes_a_bucket => self.note_all(at),
            }
        }
    }

    fn note_all(&mut self, at: LogPosition) {
        self.of_all = self.of_all.max(at);
    }
}
