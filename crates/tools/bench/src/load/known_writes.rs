//! What this machine knows that the store must hold.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;

use super::dataset::Place;
use crate::args::DataArgs;

/// Later writes of a very long run are checked only as their object's latest generation.
const MAX_LASTING_WRITES: usize = 4_000_000;
/// Further objects are checked only for their content. The popular ones are among the first.
const MAX_OVERWRITTEN_OBJECTS: usize = 4_000_000;
/// A map stops its users while it grows, which would show as the store's latency.
const MAPS: usize = 256;

pub struct KnownWrites {
    /// For each overwritten object, the newest generation that this machine has written or read.
    newest: [Mutex<HashMap<u64, u64>>; MAPS],
    /// Objects with a write under way, or with one that failed and so may land at any time.
    claimed: Mutex<HashSet<u64>>,
    last_generation: Mutex<u64>,
    machines: u64,
    lasting: Mutex<Vec<LastingWrite>>,
}

/// An acknowledged write that nothing replaces: a held version, or a new name.
pub struct LastingWrite {
    pub place: Place,
    pub generation: u64,
    pub version_id: Option<String>,
}

impl KnownWrites {
    pub fn new(args: &DataArgs) -> Self {
        Self {
            newest: std::array::from_fn(|_| Mutex::default()),
            claimed: Mutex::default(),
            last_generation: Mutex::new(args.machine),
            machines: args.machines,
            lasting: Mutex::default(),
        }
    }

    /// A read that starts now must not return an older generation than this.
    pub fn newest(&self, object: u64) -> u64 {
        self.newest[object as usize % MAPS].lock().get(&object).copied().unwrap_or(0)
    }

    pub fn saw(&self, object: u64, generation: u64) {
        let mut newest = self.newest[object as usize % MAPS].lock();
        if let Some(known) = newest.get_mut(&object) {
            *known = generation.max(*known);
        } else if generation > 0 && newest.len() < MAX_OVERWRITTEN_OBJECTS / MAPS {
            newest.insert(object, generation);
        }
    }

    /// Takes the sole right to write an object, if it is free.
    pub fn claim(&self, object: u64) -> bool {
        self.claimed.lock().insert(object)
    }

    pub fn release(&self, object: u64) {
        self.claimed.lock().remove(&object);
    }

    /// Generations are times, so that they also rise from one run to the next. Each machine
    /// takes every so-manieth, so that no two have the same.
    pub fn next_generation(&self, now_us: u64) -> u64 {
        let mut last = self.last_generation.lock();
        *last += (now_us.saturating_sub(*last) / self.machines + 1) * self.machines;
        *last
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
