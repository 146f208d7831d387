//! What happened in a run: as a log, as counts, and as a hash that a replay must match.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use parking_lot::Mutex;

#[derive(Default)]
pub struct Trace(Mutex<(DefaultHasher, BTreeMap<&'static str, u64>)>);

impl Trace {
    pub fn note(&self, event: &'static str, detail: impl fmt::Debug) {
        let detail = format!("{detail:?}");
        tracing::info!("{event} {detail}");
        let (hasher, counts) = &mut *self.0.lock();
        (crate::world::elapsed(), event, detail).hash(hasher);
        *counts.entry(event).or_default() += 1;
    }

    pub fn hash(&self) -> u64 {
        self.0.lock().0.finish()
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.0.lock().1.clone()
    }
}
