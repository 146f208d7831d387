//! Checks objects that all machines overwrite, whose generations need not rise.
//!
//! Once a request has written or read one generation, every other that was seen before it began has
//! been replaced. Each is written once, so no later read may return it.

use std::collections::{HashMap, VecDeque};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The most popular ones. The others keep their one writer.
pub const SHARED_OBJECTS: u64 = 1000;
const GENERATIONS_KEPT: usize = 256;

struct Sighting {
    generation: u64,
    first_seen: Instant,
    replaced: Option<Instant>,
}

#[derive(Default)]
pub struct Sightings(Mutex<HashMap<u64, VecDeque<Sighting>>>);

impl Sightings {
    /// Notes a request that has just ended. False if `generation` was replaced before it began.
    pub fn note(&self, object: u64, generation: u64, began: Instant) -> bool {
        let (mut objects, now) = (self.0.lock(), Instant::now());
        let sightings = objects.entry(object).or_default();
        match sightings.iter().find(|seen| seen.generation == generation) {
            Some(same) if same.replaced.is_some_and(|at| at < began) => return false,
            Some(_) => {}
            None => sightings.push_front(Sighting { generation, first_seen: now, replaced: None }),
        }
        sightings.truncate(GENERATIONS_KEPT);
        for other in
            sightings.iter_mut().filter(|it| it.generation != generation && it.first_seen < began)
        {
            other.replaced.get_or_insert(now);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn later() -> Instant {
        std::thread::sleep(std::time::Duration::from_millis(1));
        Instant::now()
    }

    #[test]
    fn only_a_read_that_began_after_a_replacement_is_stale() {
        let sightings = Sightings::default();
        assert!(sightings.note(0, 9, later()));
        let before_the_replacement_ended = later();
        assert!(sightings.note(0, 5, later()));
        assert!(sightings.note(0, 9, before_the_replacement_ended));
        assert!(!sightings.note(0, 9, later()));
        assert!(sightings.note(0, 5, later()));
    }

    #[test]
    fn either_of_two_concurrent_writes_may_win_but_not_both() {
        let (sightings, began) = (Sightings::default(), later());
        assert!(sightings.note(0, 1, began) && sightings.note(0, 2, began));
        assert!(sightings.note(0, 1, later()) && !sightings.note(0, 2, later()));
    }
}
