//! Numbers for this start's writes and commits, and the floors below which all have finished.

use std::collections::BTreeMap;
use std::sync::Arc;

use keyfall_proto::chunk::WriteId;
use keyfall_types::{NodeId, Revision, Start};
use parking_lot::Mutex;

use crate::wire::{OpenWrites, Progress};

#[derive(Default)]
struct Window {
    next: u64,
    /// With the view in which each began.
    open: BTreeMap<u64, Revision>,
}

impl Window {
    fn begin(&mut self, view: Revision) -> u64 {
        let sequence = self.next;
        self.next += 1;
        self.open.insert(sequence, view);
        sequence
    }

    fn floor(&self) -> u64 {
        self.open.keys().next().copied().unwrap_or(self.next)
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
        let write_floor = self.writes.lock().floor();
        Progress { start: self.start, commit_floor, write_floor, above_floor: None }
    }

    pub fn open_writes(&self) -> OpenWrites {
        let writes = self.writes.lock();
        OpenWrites { begun: writes.next, open: writes.open.keys().copied().collect() }
    }

    /// The view in which `write` began, or the oldest of all if it is not open here.
    pub fn began_in(&self, write: WriteId) -> Revision {
        let is_mine = (write.node, write.start) == (self.node, self.start);
        self.writes
            .lock()
            .open
            .get(&write.sequence)
            .copied()
            .filter(|_| is_mine)
            .unwrap_or_default()
    }

    pub fn begin_write(self: &Arc<Self>, view: Revision) -> WriteTicket {
        let sequence = self.writes.lock().begin(view);
        let id = WriteId { node: self.node, start: self.start, sequence };
        WriteTicket { id, sequences: self.clone() }
    }

    pub fn begin_commit(&self) -> OpenCommit<'_> {
        OpenCommit { sequence: self.commits.lock().begin(Revision::default()), sequences: self }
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
