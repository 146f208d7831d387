//! What happened in a run: as a log, as counts, and as a hash that a replay must match.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use keyfall_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

/// In the past, so that a member, which takes the lower of its own clock and control's, follows it.
const FIRST_DAY: Timestamp = Timestamp(1_000_000_000_000);

pub struct Trace {
    began: Instant,
    seen: Mutex<(DefaultHasher, BTreeMap<&'static str, u64>)>,
}

impl Default for Trace {
    fn default() -> Self {
        Self { began: Instant::now(), seen: Mutex::default() }
    }
}

impl Trace {
    pub fn now(&self) -> Timestamp {
        FIRST_DAY.plus(self.began.elapsed())
    }

    pub fn note(&self, event: &'static str, detail: impl fmt::Debug) {
        let detail = format!("{detail:?}");
        tracing::info!("{event} {detail}");
        let (hasher, counts) = &mut *self.seen.lock();
        (self.now(), event, detail).hash(hasher);
        *counts.entry(event).or_default() += 1;
    }

    pub fn hash(&self) -> u64 {
        self.seen.lock().0.finish()
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.seen.lock().1.clone()
    }
}
