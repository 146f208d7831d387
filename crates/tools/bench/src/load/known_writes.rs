//! What this machine knows that the store must hold.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;

use super::dataset::Place;
use crate::args::DataArgs;

/// Later writes of a very long run are checked only as their object's latest generation.
const MAX_LASTING_WRITES: usize = 4_000_000;
/// Those that were met longest ago are then checked only for their content.
const MAX_OVERWRITTEN_OBJECTS: usize = 4_000_000;
/// A map stops its users while it grows, which would show as the store's latency.
const MAPS: usize = 256;

pub struct KnownWrites {
    /// For each overwritten object, the newest generation that this machine has written or read.
    newest: [Mutex<Generations>; MAPS],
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

/// A stale read most likely follows a recent write, so it is the older half that is forgotten.
#[derive(Default)]
struct Generations {
    recent: HashMap<u64, u64>,
    older: HashMap<u64, u64>,
}

impl Generations {
    fn newest(&self, object: u64) -> u64 {
        self.recent.get(&object).or_else(|| self.older.get(&object)).copied().unwrap_or(0)
    }

    fn saw(&mut self, object: u64, generation: u64) {
        let newest = generation.max(self.newest(object));
        if newest > 0 {
            self.recent.insert(object, newest);
        }
        if self.recent.len() >= MAX_OVERWRITTEN_OBJECTS / MAPS / 2 {
            std::mem::swap(&mut self.recent, &mut self.older);
            self.recent.clear();
        }
    }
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
        self.newest[object as usize % MAPS].lock().newest(object)
    }

    pub fn saw(&self, object: u64, generation: u64) {
        self.newest[object as usize % MAPS].lock().saw(object, generation);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_and_popular_objects_are_remembered_however_many_came_before() {
        let (mut known, most) = (Generations::default(), MAX_OVERWRITTEN_OBJECTS / MAPS);
        let last = 5 * most as u64;
        known.saw(0, 9);
        for object in 1..=last {
            known.saw(object, 7);
            known.saw(0, 3);
            assert!(known.recent.len() + known.older.len() <= most);
        }
        assert!((last - most as u64 / 3..=last).all(|object| known.newest(object) == 7));
        assert_eq!((known.newest(0), known.newest(1)), (9, 0));
    }
}
