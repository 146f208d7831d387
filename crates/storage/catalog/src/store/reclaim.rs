//! Freeing the space of deleted rows on a nearly full volume, by a merge of all runs. The store
//! earmarks the space for that, so it fits however full clients make the volume.

use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use keyfall_disk::{Balance, Class};

use super::run::Draft;
use super::{Sealed, Writes};

/// The merge is worth it once one row in so many has been deleted.
const DELETED_ONE_IN: u64 = 64;

pub(super) struct Reclaiming {
    /// Since the last such merge was called for.
    deletes: u64,
    /// If the last one did not fit, the bytes that it had.
    too_few_bytes: Option<u64>,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    CalledFor,
    Merging,
}

impl Default for Reclaiming {
    /// A start does not know what was deleted before it.
    fn default() -> Self {
        Self { deletes: u64::MAX, too_few_bytes: None, phase: Phase::Idle }
    }
}

impl Sealed {
    /// The rows in memory count twice: they are flushed, and then merged like the rest.
    pub(super) fn update_earmark(&self) {
        let layers = self.view();
        let in_memory = (layers.recent_bytes + layers.flushing_bytes) as u64;
        let unmerged = layers.run_bytes().saturating_sub(self.merged_bytes.load(Ordering::Relaxed));
        self.earmark.set(unmerged + 2 * in_memory);
    }

    pub(super) fn note_deletes(&self, writes: &Writes) {
        let count = writes.iter().filter(|(_, value)| value.is_none()).count();
        let deletes = &mut self.reclaiming.lock().deletes;
        *deletes = deletes.saturating_add(count as u64);
    }

    /// Whether little more is left for new data than the runs take.
    pub fn is_cramped(&self) -> io::Result<bool> {
        let balance = self.folder.disk.balance()?;
        Ok(!balance.allows(Class::Data, balance.space.headroom_bytes() + self.view().run_bytes()))
    }

    pub fn is_worth_reclaiming(&self) -> io::Result<bool> {
        let usable_bytes = self.folder.disk.balance()?.bytes_for(Class::Recovery);
        let rows: u64 = self.view().runs.iter().map(|run| run.name.rows).sum();
        let Reclaiming { deletes, too_few_bytes, .. } = *self.reclaiming.lock();
        Ok(deletes > rows / DELETED_ONE_IN
            || too_few_bytes.is_some_and(|bytes| usable_bytes > bytes + bytes / 8))
    }

    pub fn unflushed_bytes(&self) -> u64 {
        let layers = self.view();
        let unflushed = layers.recent.iter().chain(&layers.flushing);
        let sizes = unflushed.map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        sizes.sum::<usize>() as u64
    }

    /// Write-backs do the work.
    pub fn begin_reclaiming(&self) {
        *self.reclaiming.lock() =
            Reclaiming { deletes: 0, too_few_bytes: None, phase: Phase::CalledFor };
    }

    pub fn is_reclaiming(&self) -> bool {
        self.reclaiming.lock().phase != Phase::Idle
    }

    pub(super) fn take_call_to_reclaim(&self) -> bool {
        self.change_phase(Phase::CalledFor, Phase::Merging)
    }

    pub(super) fn end_reclaiming(&self) {
        self.change_phase(Phase::Merging, Phase::Idle);
    }

    fn change_phase(&self, from: Phase, to: Phase) -> bool {
        let phase = &mut self.reclaiming.lock().phase;
        let changes = *phase == from;
        if changes {
            *phase = to;
        }
        changes
    }

    /// Another program may have taken the earmarked space. The merge is tried all the same, since its
    /// output may be far smaller than its inputs, but it leaves some of the rest to the log.
    pub(super) fn may_go_on_reclaiming(&self, output: &Draft, balance: Balance) -> bool {
        let more = output.unwritten_bytes() as u64;
        let usable_bytes = balance.bytes_for(Class::Recovery) + output.name.bytes - more;
        let fits =
            balance.allows(Class::Deferrable, more) || output.name.bytes <= usable_bytes / 4 * 3;
        if !fits {
            self.reclaiming.lock().too_few_bytes = Some(usable_bytes);
        }
        fits
    }
}
