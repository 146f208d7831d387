//! Numbers for this start's writes and commits, and the floors below which all have finished.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_proto::chunk::WriteId;
use keyfall_types::{NodeId, Start};
use parking_lot::Mutex;

use crate::wire::Progress;

#[derive(Default)]
struct Window {
    next: u64,
    open: BTreeSet<u64>,
}

impl Window {
    fn begin(&mut self) -> u64 {
        let sequence = self.next;
        self.next += 1;
        self.open.insert(sequence);
        sequence
    }

    fn floor(&self) -> u64 {
        self.open.first().copied().unwrap_or(self.next)
    }
}

pub struct Sequences {
    node: NodeId,
    start: Start,
    writes: Mutex<Window>,
    commits: Mutex<Window>,
}

impl Sequences {
    pub fn new(node: NodeId, start: Start) -> Self {
        Self { node, start, writes: Mutex::default(), commits: Mutex::default() }
    }

    pub fn progress(&self) -> Progress {
        let commit_floor = self.commits.lock().floor();
        Progress { start: self.start, commit_floor, write_floor: self.writes.lock().floor() }
    }

    pub fn begin_write(self: &Arc<Self>) -> WriteTicket {
        let sequence = self.writes.lock().begin();
        let id = WriteId { node: self.node, start: self.start, sequence };
        WriteTicket { id, sequences: self.clone() }
    }

    pub fn begin_commit(&self) -> OpenCommit<'_> {
        OpenCommit { sequence: self.commits.lock().begin(), sequences: self }
    }
}

/// The right to commit one upload. Once it is dropped, ranges may refuse the write and condemn its
/// chunks (rule 7).
pub struct WriteTicket {
    id: WriteId,
    sequences: Arc<Sequences>,
}

impl WriteTicket {
    pub fn id(&self) -> WriteId {
        self.id
    }
}

impl Drop for WriteTicket {
    fn drop(&mut self) {
        self.sequences.writes.lock().open.remove(&self.id.sequence);
    }
}

/// While it lives, ranges remember the commit's reply (rule 9).
pub struct OpenCommit<'a> {
    sequence: u64,
    sequences: &'a Sequences,
}

impl OpenCommit<'_> {
    pub fn sequence(&self) -> u64 {
        self.sequence
    }
}

impl Drop for OpenCommit<'_> {
    fn drop(&mut self) {
        self.sequences.commits.lock().open.remove(&self.sequence);
    }
}
