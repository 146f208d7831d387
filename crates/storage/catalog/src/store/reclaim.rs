//! Freeing the space of dead rows when the runs are too large to be merged.
//!
//! A *purge* writes one run again without them, so it needs space only for what is left of that run.
//! The oldest goes first, since the deletes in newer ones are then dead too. If that much does not
//! fit, it writes a *piece*: what is left of the run's first blocks, which are then cut off and freed.

use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::block::Row;
use super::holes::can_punch;
use super::run::{Draft, KeyHash, Run};
use super::{Layers, Merge, Sealed, Writes, spare_bytes};
use crate::disk::is_confined;

/// For a filter, a manifest and a few blocks.
const SLACK_BYTES: u64 = 64 << 10;
const SLACK_BYTES_PER_ROW: u64 = 2;
const BLOCKS_SAMPLED: usize = 32;
const ROWS_SAMPLED_PER_BLOCK: usize = 4;
/// A run is purged if one part in so many is dead.
const DEAD_ONE_IN: u64 = 8;
/// Each piece is a run that reads must look at, so there are few and none is tiny.
const MOST_RUNS: usize = 64;
const LEAST_PIECE_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
pub(super) struct Purge {
    /// For a piece, the first block that it leaves.
    pub end_block: Option<usize>,
    rows: u64,
}

pub(super) struct Reclaiming {
    /// Since the last round began.
    deletes: u64,
    /// The runs that this round has yet to look at, the oldest last. `None` between rounds.
    runs: Option<Vec<u64>>,
    has_freed: bool,
}

impl Default for Reclaiming {
    /// A start does not know what was deleted before it.
    fn default() -> Self {
        Self { deletes: u64::MAX, runs: None, has_freed: false }
    }
}

impl Layers {
    /// Whether a row of the `nth` run is hidden by a newer one, or is a delete that hides nothing.
    fn is_dead(&self, nth: usize, (key, value): &Row) -> io::Result<bool> {
        let hash = KeyHash::of(key);
        let is_in = |runs: &[Arc<Run>]| {
            let row = runs.iter().find_map(|run| run.get(key, hash, &self.written_off).transpose());
            row.transpose().map(|row| row.is_some())
        };
        Ok(is_in(&self.runs[..nth])? || value.is_none() && !is_in(&self.runs[nth + 1..])?)
    }

    /// Of the `nth` run, by a sample.
    fn dead_bytes(&self, nth: usize) -> io::Result<u64> {
        let (run, mut dead, mut all) = (&self.runs[nth], 0, 0);
        let stride = run.blocks().len().div_ceil(BLOCKS_SAMPLED).max(1);
        for block in run.blocks().step_by(stride) {
            for row in self.source(run, run.block_key(block), None).take(ROWS_SAMPLED_PER_BLOCK) {
                let row = row?;
                let bytes = (row.0.len() + row.1.as_ref().map_or(0, Bytes::len)) as u64;
                all += bytes;
                dead += bytes * u64::from(self.is_dead(nth, &row)?);
            }
        }
        Ok(run.name.kept_bytes() * (dead * 1024 / all.max(1)) / 1024)
    }
}

impl Sealed {
    pub(super) fn note_deletes(&self, writes: &Writes) {
        let count = writes.iter().filter(|(_, value)| value.is_none()).count();
        let deletes = &mut self.reclaiming.lock().deletes;
        *deletes = deletes.saturating_add(count as u64);
    }

    /// Whether merges lack the space to take in all the runs.
    pub fn is_cramped(&self) -> io::Result<bool> {
        let bytes: u64 = self.view().runs.iter().map(|run| run.name.kept_bytes()).sum();
        Ok(bytes > spare_bytes(self.folder.disk.space()?))
    }

    /// Whether a round of purges may free something, and there is space for the sync that comes first.
    pub fn is_worth_reclaiming(&self) -> io::Result<bool> {
        let (space, layers) = (self.folder.disk.space()?, self.view());
        let rows: u64 = layers.runs.iter().map(|run| run.name.rows).sum();
        let is_nearly_full = space.free_bytes < 2 * space.headroom_bytes();
        let too_few = if is_nearly_full { 0 } else { rows / DEAD_ONE_IN };
        let Reclaiming { deletes, has_freed, .. } = *self.reclaiming.lock();
        // What the last round freed may be enough for a larger run.
        Ok((deletes > too_few || has_freed || self.has_holes_to_punch())
            && self.unflushed_bytes() + SLACK_BYTES < space.free_bytes)
    }

    pub fn unflushed_bytes(&self) -> u64 {
        let layers = self.view();
        let unflushed = layers.recent.iter().chain(&layers.flushing);
        let sizes = unflushed.map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        sizes.sum::<usize>() as u64
    }

    /// Write-backs do the work.
    pub fn begin_reclaiming(&self) {
        let runs = Some(self.view().runs.iter().map(|run| run.name.id).collect());
        *self.reclaiming.lock() = Reclaiming { deletes: 0, runs, has_freed: false };
    }

    /// Once the round is over, whether it has freed anything.
    pub fn reclaimed(&self) -> Option<bool> {
        let reclaiming = self.reclaiming.lock();
        reclaiming.runs.is_none().then_some(reclaiming.has_freed)
    }

    fn next_candidate(&self) -> Option<u64> {
        let runs = &mut self.reclaiming.lock().runs;
        runs.take_if(|runs| runs.is_empty());
        runs.as_mut()?.pop()
    }

    pub(super) fn next_purge(&self) -> io::Result<Option<Merge>> {
        while let Some(id) = self.next_candidate() {
            let layers = self.view();
            let mut sound = layers.runs.iter().take_while(|run| layers.can_merge(run));
            let Some(nth) = sound.position(|run| run.name.id == id) else { continue };
            let dead = match layers.dead_bytes(nth) {
                Err(error) if is_confined(&error) => continue,
                dead => dead?,
            };
            let name = layers.runs[nth].name;
            if dead < name.kept_bytes() / DEAD_ONE_IN {
                continue;
            }
            let run = &layers.runs[nth];
            let purge = if self.fits(name.kept_bytes() - dead, name.rows, 0)? {
                Purge { end_block: None, rows: name.rows }
            } else if let Some(piece) = self.piece_of(run)? {
                piece
            } else {
                continue;
            };
            let end = purge.end_block.map(|nth| run.block_key(nth));
            let rows = layers.source(run, Bytes::new(), end).filter_map(move |row| {
                let live = |row| Ok((!layers.is_dead(nth, &row)?).then_some(row));
                row.and_then(live).transpose()
            });
            let draft = Draft::create(&self.folder, purge.rows)?;
            let rows = Box::new(rows);
            return Ok(Some(Merge { inputs: vec![name], rows, draft, purge: Some(purge) }));
        }
        Ok(None)
    }

    /// The largest that fits even if none of its rows is dead.
    fn piece_of(&self, run: &Run) -> io::Result<Option<Purge>> {
        // While a reader holds on to the last piece's blocks, another would only take more space.
        if self.has_holes_to_punch()
            || self.view().runs.len() >= MOST_RUNS
            || run.is_flawed()
            || !can_punch(run)
        {
            return Ok(None);
        }
        let (blocks, mut count) = (run.blocks(), run.blocks().len());
        loop {
            count = count * 7 / 8;
            let (bytes, rows) = run.size_before(blocks.start + count);
            if bytes < LEAST_PIECE_BYTES {
                return Ok(None);
            } else if self.fits(bytes + bytes / 16, rows, 0)? {
                return Ok(Some(Purge { end_block: Some(blocks.start + count), rows }));
            }
        }
    }

    pub(super) fn has_space_for(&self, Merge { draft, purge, .. }: &Merge) -> io::Result<bool> {
        let written = draft.name.bytes - draft.unwritten_bytes() as u64;
        purge.map_or(Ok(true), |purge| self.fits(draft.name.bytes, purge.rows, written))
    }

    /// After a piece, the round goes on with the rest of its run.
    pub(super) fn note_purged(&self, run: u64, purge: Purge) {
        let mut reclaiming = self.reclaiming.lock();
        reclaiming.has_freed = true;
        if let Some(runs) = &mut reclaiming.runs {
            runs.extend(purge.end_block.map(|_| run));
        }
    }

    /// Whether a run of `bytes` may be made, of which the disk has `written` already.
    fn fits(&self, bytes: u64, most_rows: u64, written: u64) -> io::Result<bool> {
        let space = self.folder.disk.space()?;
        let free = space.free_bytes + written;
        let allowed = free.saturating_sub(2 * space.headroom_bytes()).max(free / 2);
        Ok(bytes + SLACK_BYTES + most_rows * SLACK_BYTES_PER_ROW <= allowed)
    }
}
