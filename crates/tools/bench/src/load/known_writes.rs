//! What this machine knows that the store must hold.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::dataset::{Dataset, Place};

/// Later writes of a very long run are checked only as their object's latest generation.
const MAX_LASTING_WRITES: usize = 4_000_000;

pub struct KnownWrites {
    /// For each preloaded object, the newest generation that this machine has written or read.
    newest: Vec<AtomicU64>,
    /// Objects with a write under way, or with one that failed and so may land at any time.
    claimed: Mutex<HashSet<u64>>,
    last_generation: AtomicU64,
    lasting: Mutex<Vec<LastingWrite>>,
}

/// An acknowledged write that nothing replaces: a held version, or a new name.
pub struct LastingWrite {
    pub place: Place,
    pub generation: u64,
    pub version_id: Option<String>,
}

impl KnownWrites {
    pub fn new(dataset: &Dataset) -> Self {
        Self {
            newest: (0..dataset.objects()).map(|_| AtomicU64::new(0)).collect(),
            claimed: Mutex::default(),
            last_generation: AtomicU64::new(0),
            lasting: Mutex::default(),
        }
    }

    /// A read that starts now must not return an older generation than this.
    pub fn newest(&self, object: u64) -> u64 {
        self.newest[object as usize].load(SeqCst)
    }

    pub fn saw(&self, object: u64, generation: u64) {
        self.newest[object as usize].fetch_max(generation, SeqCst);
    }

    /// Takes the sole right to write an object, if it is free.
    pub fn claim(&self, object: u64) -> bool {
        self.claimed.lock().insert(object)
    }

    pub fn release(&self, object: u64) {
        self.claimed.lock().remove(&object);
    }

    /// Generations are times, so that they also rise from one run to the next.
    pub fn next_generation(&self, now_us: u64) -> u64 {
        self.last_generation.fetch_max(now_us, SeqCst);
        self.last_generation.fetch_add(1, SeqCst)
    }

    pub fn keep(&self, write: LastingWrite) {
        let mut lasting = self.lasting.lock();
        if lasting.len() < MAX_LASTING_WRITES {
            lasting.push(write);
        }
    }

    pub fn take_lasting(&self) -> Vec<LastingWrite> {
        std::mem::take(&mut self.lasting.lock())
    }
}
