//! Whether a gateway calls a range itself, or through how many relays. Its timers choose paths, never
//! answers.

use std::time::Duration;

use keyfall_types::NodeId;
use tokio::time::Instant;

use crate::wire::Batch;

/// A relay merges little below this rate, and a small machine has time for little more.
const REQUESTS_PER_RELAY_S: u32 = 500;
/// Divided by the number of gateways, this is the rate from which a range is crowded. The fewer they
/// are, the more each merges by itself, and the shorter is the queue that they can make.
const CROWDED_REQUESTS_BY_GATEWAYS: u32 = 400_000;
const ALWAYS_CROWDED_PER_S: u32 = 4000;
/// All gateways together may have so many calls to a range under way without its leave. A small
/// machine answers them before Raft misses it.
const UNASKED_CALLS: usize = 512;
/// A range that has said that it is not crowded allows one more call for this long.
const GRANT_LASTS: Duration = Duration::from_secs(2);
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);
const RATE_KEPT: Duration = Duration::from_secs(10);
/// A follower sees no writes, and a new leader has seen nothing. So a higher rate fades slowly.
const RATE_HALVES_IN: Duration = Duration::from_secs(1);
/// After a relay's refusal a gateway refuses by itself for this long, since a refusal costs a call too.
const REFUSES_FOR: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    /// So many of this gateway's calls may go straight to the range at once.
    pub direct_calls: usize,
    /// The others go through one of so many relays.
    pub relays: usize,
}

/// What a gateway has lately heard about one range, and when.
#[derive(Clone, Copy, Default)]
pub struct Crowding {
    requests_per_s: Option<(f64, Instant)>,
    /// By kind of batch.
    refused: [Option<Instant>; Batch::KINDS],
    asked_in_vain: Option<(NodeId, Instant)>,
}

impl Crowding {
    pub fn handle_rate(&mut self, requests_per_s: u32, now: Instant) {
        self.requests_per_s = Some((self.faded_rate(now).max(requests_per_s.into()), now));
    }

    /// Calls get no answer, or back up. The range may be more crowded than it can say.
    pub fn handle_trouble(&mut self, gateways: usize, now: Instant) {
        let for_all_relays = REQUESTS_PER_RELAY_S * gateways.isqrt() as u32;
        self.handle_rate(for_all_relays.max(2 * crowded_from(gateways)), now);
    }

    pub fn handle_refusal(&mut self, kind: usize, now: Instant) {
        self.refused[kind] = Some(now);
    }

    pub fn refuses(&self, kind: usize, now: Instant) -> bool {
        self.refused[kind].is_some_and(|at| now - at < REFUSES_FOR)
    }

    /// It heard nothing from the range, so it may be cut off from it.
    pub fn handle_relay_asked_in_vain(&mut self, relay: NodeId, now: Instant) {
        self.asked_in_vain = Some((relay, now));
    }

    pub fn relay_asked_in_vain(&self, now: Instant) -> Option<NodeId> {
        self.asked_in_vain.filter(|(_, at)| now - *at < PASSED_OVER_FOR).map(|(relay, _)| relay)
    }

    pub fn faded_rate(&self, now: Instant) -> f64 {
        self.requests_per_s.map_or(0.0, |(rate, heard)| {
            rate * 0.5f64.powf((now - heard).div_duration_f64(RATE_HALVES_IN))
        })
    }

    pub fn way(&self, gateways: usize, now: Instant) -> Way {
        let (unasked, all_relays) = (UNASKED_CALLS / gateways, gateways.isqrt());
        match self.requests_per_s.map(|(rate, heard)| (rate as u32, now - heard)) {
            Some((rate, age)) if age < RATE_KEPT && rate >= crowded_from(gateways) => {
                let relays = all_relays.min(rate.div_ceil(REQUESTS_PER_RELAY_S) as usize);
                Way { direct_calls: 0, relays }
            }
            Some((_, age)) if age < GRANT_LASTS => {
                Way { direct_calls: unasked + 1, relays: all_relays }
            }
            _ => Way { direct_calls: unasked, relays: all_relays },
        }
    }
}

fn crowded_from(gateways: usize) -> u32 {
    (CROWDED_REQUESTS_BY_GATEWAYS / gateways as u32)
        .clamp(REQUESTS_PER_RELAY_S, ALWAYS_CROWDED_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn way(gateways: usize, rate: u32, age_s: u64) -> (usize, usize) {
        let (mut crowding, now) = (Crowding::default(), Instant::now());
        crowding.handle_rate(rate, now);
        let way = crowding.way(gateways, now + Duration::from_secs(age_s));
        (way.direct_calls, way.relays)
    }

    #[test]
    fn a_thousand_gateways_call_directly_only_by_a_grant_that_lapses() {
        assert_eq!([way(1000, 400, 1), way(1000, 400, 3)], [(1, 31), (0, 31)]);
        assert_eq!([way(1000, 2700, 1), way(1000, 90_000, 1)], [(0, 6), (0, 31)]);
    }

    #[test]
    fn the_reference_cluster_reads_even_its_hottest_key_directly() {
        assert_eq!([way(150, 2000, 1), way(150, 0, 3600)], [(4, 12), (3, 12)]);
    }

    #[test]
    fn one_low_rate_does_not_end_the_relaying_but_a_lasting_one_does() {
        let (mut crowding, now) = (Crowding::default(), Instant::now());
        crowding.handle_trouble(1000, now);
        for (seconds, direct_calls) in [(0, 0), (1, 0), (6, 1)] {
            let now = now + Duration::from_secs(seconds);
            crowding.handle_rate(0, now);
            assert_eq!(crowding.way(1000, now).direct_calls, direct_calls);
        }
    }
}
