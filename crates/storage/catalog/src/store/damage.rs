//! Finding bad blocks, and carrying on around them.
//!
//! A bad block fails only the reads that need it. Its run, and so all older ones, stay as they are
//! until the owner has no more use for the block and writes it off. A merge then leaves it out. None
//! of this is stored: after a start, the first scrub finds the block again.

use std::io;
use std::sync::{Arc, Weak};

use keyfall_disk::is_refusal;

use super::run::Run;
use super::{Layers, MANIFEST, Sealed};
use crate::disk::is_damage;

const BLOCKS_PER_STEP: usize = 128;

/// One pass over the runs that there were at its start. A merge reads those that it replaces.
pub struct Scrub {
    runs: Vec<Weak<Run>>,
    /// In the last of `runs`.
    next_block: usize,
}

impl Scrub {
    /// Returns whether there is more. After an error, the next step begins with the same block.
    pub fn step(&mut self) -> io::Result<bool> {
        if let Some(run) = self.runs.last().and_then(Weak::upgrade) {
            for nth in
                (self.next_block.max(run.blocks().start)..run.blocks().end).take(BLOCKS_PER_STEP)
            {
                run.scrub(nth)?;
                self.next_block = nth + 1;
            }
            if self.next_block < run.blocks().end {
                return Ok(true);
            }
        }
        self.next_block = 0;
        Ok(self.runs.pop().is_some())
    }
}

impl Sealed {
    pub fn scrub(&self) -> Scrub {
        Scrub { runs: self.view().runs.iter().map(Arc::downgrade).collect(), next_block: 0 }
    }

    /// False also if it was never written.
    pub fn has_sound_manifest(&self) -> bool {
        self.folder.disk.check_small_file(MANIFEST).is_some()
    }

    /// A store that rows have just moved to has none until its first sync.
    pub fn has_lost_manifest(&self) -> bool {
        !self.has_sound_manifest() && self.files.lock().has_manifest && !self.has_sound_manifest()
    }

    /// Has each run written again that a start could not open. Returns the bytes that it read.
    pub fn check_runs(&self) -> u64 {
        let check = |run: &Arc<Run>| {
            run.check_vital_parts().unwrap_or_else(|error| {
                // A bad sector, unlike a disk that fails for a while, leaves the rest readable.
                let is_lost = is_damage(&error)
                    || error.kind() == io::ErrorKind::NotFound
                    || is_refusal(&error)
                        && self.has_sound_manifest()
                        && run.check_vital_parts().is_err()
                        && self.has_sound_manifest();
                if is_lost && self.view().runs.iter().any(|it| Arc::ptr_eq(it, run)) {
                    let file = run.name.file_name();
                    tracing::warn!(file, %error, "the file will be written again");
                    run.flaws.lock().has_bad_vital_part = true;
                }
                0
            })
        };
        self.view().runs.iter().map(check).sum()
    }

    pub fn has_run_to_rewrite(&self) -> bool {
        self.view().runs.iter().any(|run| run.flaws.lock().has_bad_vital_part)
    }

    /// Those that are not written off.
    pub fn bad_blocks(&self) -> Vec<(u64, usize)> {
        let layers = self.view();
        layers.runs.iter().flat_map(|run| layers.bad_blocks(run)).collect()
    }

    /// From now on these blocks read as empty, so rows that they had hidden may show again.
    pub fn write_off(&self, blocks: Vec<(u64, usize)>) {
        self.change(|layers| {
            Arc::make_mut(&mut layers.written_off).extend(blocks);
            layers.gaps.forget();
        });
    }

    /// No key with this prefix has been written yet. Reads within it pass the known bad blocks by.
    pub fn note_unused(&self, prefix: &[u8]) {
        for run in &self.view().runs {
            let mut flaws = run.flaws.lock();
            if !flaws.bad_blocks.is_empty() {
                flaws.lacked_prefixes.push(prefix.to_vec());
            }
        }
    }
}

impl Layers {
    fn bad_blocks(&self, run: &Run) -> Vec<(u64, usize)> {
        let flaws = run.flaws.lock();
        let blocks = flaws.bad_blocks.iter().map(|nth| (run.name.id, *nth));
        blocks.filter(|block| !self.written_off.contains(block)).collect()
    }

    pub(super) fn can_merge(&self, run: &Run) -> bool {
        self.bad_blocks(run).is_empty()
    }
}

impl Run {
    pub(super) fn is_flawed(&self) -> bool {
        let flaws = self.flaws.lock();
        flaws.has_bad_vital_part || !flaws.bad_blocks.is_empty()
    }
}
