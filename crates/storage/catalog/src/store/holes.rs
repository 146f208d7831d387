//! Freeing the blocks that a purge has cut off a run, once neither a start nor a reader can want them.

use std::sync::{Arc, Weak};

use keyfall_disk::{BLOCK_BYTES, File};

use super::Sealed;
use super::run::Run;

const BLOCK: u64 = BLOCK_BYTES as u64;

pub(super) struct Hole {
    file: Arc<dyn File>,
    end: u64,
    /// The run before the cut, which older views still read.
    uncut: Weak<Run>,
    pub is_in_manifest: bool,
}

impl Hole {
    pub fn between(uncut: &Arc<Run>, rest: &Run) -> Self {
        let (file, end) = (rest.file.clone(), rest.name.cut_at / BLOCK * BLOCK);
        Self { file, end, uncut: Arc::downgrade(uncut), is_in_manifest: false }
    }

    /// What the last process may not have freed.
    pub fn left_in(run: &Arc<Run>) -> Option<Self> {
        let hole = || Self { uncut: Weak::new(), is_in_manifest: true, ..Self::between(run, run) };
        (run.name.cut_at > 0).then(hole)
    }
}

/// Tries it past the file's end. Some file systems cannot, and a file with a second name must not.
pub(super) fn can_punch(run: &Run) -> bool {
    let end = run.name.bytes.next_multiple_of(BLOCK);
    run.file.punch_hole(end..end + BLOCK).is_ok()
}

impl Sealed {
    pub(super) fn has_holes_to_punch(&self) -> bool {
        !self.files.lock().holes.is_empty()
    }

    /// In order, since each hole includes the earlier ones of its file. A failure costs only space.
    pub(super) fn punch_holes(&self) {
        let mut files = self.files.lock();
        let is_due = |hole: &&Hole| hole.is_in_manifest && hole.uncut.strong_count() == 0;
        let count = files.holes.iter().take_while(is_due).count();
        let due: Vec<_> = files.holes.drain(..count).filter(|hole| hole.end > 0).collect();
        drop(files);
        for Hole { file, end, .. } in due {
            if let Err(error) = file.punch_hole(0..end) {
                tracing::warn!(%error, "cannot free the catalog's dead rows");
            }
        }
    }
}
