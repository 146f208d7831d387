//! One client's choice of keys and requests.
//!
//! Half of the requests race on a few hot keys, a quarter spread over many that are written once or
//! twice, and a quarter go back to old keys. Every two seconds, all recorders move on to new keys.
//! The endpoints take turns to get only reads, since a gateway that does not write reads another way.

use std::time::Duration;

use futures::{StreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{MissedTickBehavior, interval, sleep};
use tokio_util::sync::CancellationToken;

use super::calls::Session;
use super::writes::Guard;
use super::{Load, body};
use crate::history::{Answer, Key, now_us};

const SLOT_US: u64 = 2_000_000;
/// In each bucket. Their names share all but the last digit, which no other key's does.
const HOT_KEYS: u32 = 3;
const SPREAD_KEYS: std::ops::Range<u32> = 16..80;
const FIRST_COPY_SOURCE: u32 = 1 << 16;
/// About as long as the longest fault.
const SPELL_US: u64 = 8_000_000;
/// Each endpoint gets only reads in one of this many spells.
const SPELLS: u64 = 4;
const GLANCE_EVERY: Duration = Duration::from_millis(40);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Worker {
    session: Session,
    one_bucket: bool,
    large_percent: u32,
    rng: SmallRng,
}

impl Worker {
    pub fn new(session: Session, load: &Load, seed: u64) -> Self {
        let (one_bucket, large_percent) = (load.hot_range, load.large_percent);
        Self { session, one_bucket, large_percent, rng: SmallRng::seed_from_u64(seed) }
    }

    pub async fn run(mut self, gap: Duration, stop: CancellationToken) {
        let mut turns = interval(gap.max(Duration::from_micros(1)));
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while stop.run_until_cancelled(turns.tick()).await.is_some() {
            if !self.take_turn().await {
                sleep(PAUSE_AFTER_ERROR).await;
            }
        }
    }

    /// Returns false after an error.
    async fn take_turn(&mut self) -> bool {
        let fresh = hot_key(&self.session, self.one_bucket, &mut self.rng);
        let (key, change_share) = match self.rng.random_range(0..4) {
            0 | 1 => (fresh, 0.6),
            2 => (Key { index: self.rng.random_range(SPREAD_KEYS), ..fresh }, 0.6),
            _ => {
                (self.session.recorder.memory.lock().any_key(&mut self.rng).unwrap_or(fresh), 0.14)
            }
        };
        let endpoints = self.session.recorder.endpoints.len();
        let may_change = !only_reads(self.session.endpoint, endpoints, now_us());
        // The source of a copy whose answer was lost must stay as it is.
        if may_change && key.index < FIRST_COPY_SOURCE && self.rng.random_bool(change_share) {
            !matches!(self.change(key).await, Some(Answer::Failed { .. }))
        } else {
            self.read(key).await
        }
    }

    async fn read(&mut self, key: Key) -> bool {
        let (session, rng) = (&self.session, &mut self.rng);
        let version = session
            .recorder
            .memory
            .lock()
            .any_version(key, rng)
            .filter(|version| !version.is_marker);
        let versions = key.versioned && rng.random_bool(0.7);
        match (rng.random_range(0..100), version) {
            (0..20, Some(version)) => session.get(key, Some(&version.id)).await,
            (20..30, Some(version)) => session.get_hold(key, &version.id).await,
            (30..40, _) => session.head(key).await,
            (40..50, _) => session.list(&[key], &key.name(), versions).await.is_some(),
            (50, _) => {
                let hot: Vec<Key> = (0..HOT_KEYS).map(|index| Key { index, ..key }).collect();
                let name = hot[0].name();
                session.list(&hot, &name[..name.len() - 1], versions).await.is_some()
            }
            _ => session.get(key, None).await,
        }
    }

    async fn change(&mut self, key: Key) -> Option<Answer> {
        let (session, rng) = (&self.session, &mut self.rng);
        let version = session.recorder.memory.lock().any_version(key, rng);
        match (rng.random_range(0..100), version) {
            (0..35, Some(version)) => {
                let answer = session.delete_version(key, &version.id, rng.random_bool(0.2)).await;
                // Some deleted versions stay in mind, so that clients also ask for what must be gone.
                if answer == Some(Answer::Done(None)) && rng.random_bool(0.8) {
                    session.recorder.memory.lock().forget(key, &version.id);
                }
                answer
            }
            (35..50, Some(version)) if !version.is_marker => {
                session.set_hold(key, &version.id, rng.random_bool(0.4)).await
            }
            (50..58, _) => session.delete(key).await,
            _ => self.write(key).await,
        }
    }

    async fn write(&mut self, key: Key) -> Option<Answer> {
        let (session, rng) = (&self.session, &mut self.rng);
        let (body, held) = (
            body::fresh(body::draw_size(rng, self.large_percent)),
            key.versioned && rng.random_bool(0.2),
        );
        let etag = session.recorder.memory.lock().etag(key);
        match (rng.random_range(0..100), etag) {
            (0..10, _) => session.put(key, body, held, Guard::IfAbsent).await,
            (10..25, Some(etag)) => session.put(key, body, held, Guard::IfMatch(etag)).await,
            (25..28, _) => {
                let source = Key {
                    versioned: false,
                    index: rand::random_range(FIRST_COPY_SOURCE..u32::MAX),
                    ..key
                };
                session.copy(source, key, body).await
            }
            (28..31, _) => {
                let body = if rng.random_ratio(1, 500) {
                    body::fresh(body::PART_BYTES + body.len())
                } else {
                    body
                };
                let upload = session.open_upload(key, body).await?;
                let older = session.recorder.memory.lock().swap_upload(upload, rng)?;
                session.complete(older).await
            }
            _ => session.put(key, body, held, Guard::None).await,
        }
    }
}

/// Reads hot keys without waiting for earlier answers. A fault soon has every client of its node
/// waiting, and then only these reads can show that the node would give a stale answer.
pub async fn glance(session: Session, one_bucket: bool, stop: CancellationToken) {
    let turns = stream::repeat(()).then(|()| sleep(GLANCE_EVERY)).take_until(stop.cancelled());
    let read = |()| {
        let key = hot_key(&session, one_bucket, &mut rand::rng());
        let session = &session;
        async move {
            if rand::random() {
                session.head(key).await
            } else {
                session.get(key, None).await
            };
        }
    };
    // The timeout of a request bounds how many are under way.
    turns.for_each_concurrent(None, read).await;
}

fn hot_key(session: &Session, one_bucket: bool, rng: &mut impl RngExt) -> Key {
    let tenants = if one_bucket { 1 } else { session.recorder.tenants.len() };
    Key {
        tenant: rng.random_range(0..tenants) as u16,
        versioned: one_bucket || rng.random(),
        slot: (now_us() / SLOT_US) as u32,
        index: rng.random_range(0..HOT_KEYS),
    }
}

pub fn only_reads(endpoint: u16, endpoints: usize, at_us: u64) -> bool {
    endpoints > 1 && (at_us / SPELL_US + u64::from(endpoint)).is_multiple_of(SPELLS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_endpoint_has_its_spell_of_reads_while_another_writes() {
        let spells = || (0..SPELLS).map(|spell| spell * SPELL_US);
        for endpoints in 2..10 {
            let only_reads = |endpoint, at_us| only_reads(endpoint, endpoints.into(), at_us);
            assert!((0..endpoints).all(|own| spells().any(|at_us| only_reads(own, at_us))));
            assert!(spells().all(|at_us| (0..endpoints).any(|own| !only_reads(own, at_us))));
        }
        assert!(spells().all(|at_us| !only_reads(0, 1, at_us)));
    }
}
