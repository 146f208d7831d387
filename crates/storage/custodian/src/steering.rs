//! Applies the operator's pause and limit to a job's rewrites, and counts their blocks.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use keyfall_proto::view::Steering;
use keyfall_sched::{Lane, Place, Rank, Scheduler, Throttle};
use keyfall_store::Amount;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::rewriter::RewriteError;

/// Of all the sweeps of a node.
#[derive(Default)]
pub struct ByteCounts {
    /// Also what came to nothing, since that took the disk's time too.
    pub tried: Counter,
    /// It grows with each block, as an output may take hours under a limit.
    pub swept: Counter,
    /// What `swept` has of outputs that were given up. A counter cannot fall, so later blocks make up for it.
    excess: Mutex<u64>,
}

impl ByteCounts {
    fn add_swept(&self, bytes: u64) {
        let mut excess = self.excess.lock();
        self.swept.inc_by(bytes.saturating_sub(*excess));
        *excess = excess.saturating_sub(bytes);
    }
}

/// The default is for work that nobody steers or watches.
#[derive(Default)]
pub struct Steered {
    pub steering: watch::Sender<Steering>,
    pub rank: watch::Sender<Rank>,
    /// Where the blocks of all jobs wait for the disk.
    pub blocks: Option<Lane>,
    /// Held while waiting for the limit.
    pub limit: tokio::sync::Mutex<Throttle>,
    /// Whether the present pass began under a limit. Only then may its runs wait for one.
    pub is_pass_limited: AtomicBool,
    /// On a hard disk, held while an output is filled.
    pub filling: tokio::sync::Mutex<()>,
    /// Written, but not yet swapped.
    pub pending: Mutex<Amount>,
    pub counts: Arc<ByteCounts>,
    /// Cloned by each rewrite while it waits for space.
    pub awaiting_space: Arc<()>,
}

impl Steered {
    /// Gives up the `last` place, and waits for the next. A job that becomes urgent moves up.
    pub async fn place_in(&self, lane: &Lane, mut last: Option<Place>) -> Place {
        let mut rank = self.rank.subscribe();
        loop {
            let mut place = lane.join(*rank.borrow_and_update());
            drop(last.take());
            tokio::select! {
                biased;
                () = place.served() => return place,
                _ = rank.changed() => {}
            }
        }
    }

    pub async fn place_for_block(&self) -> Option<Place> {
        Some(self.place_in(self.blocks.as_ref()?, None).await)
    }

    pub fn yields_to_urgent_job(&self) -> bool {
        self.blocks.as_ref().is_some_and(|lane| lane.serves_more_urgent(*self.rank.borrow()))
    }

    /// Holds less urgent jobs back, and the moves of `moves`, also between this job's blocks. Nobody is in
    /// a hurry for a routine job, or for one under a limit.
    pub async fn keep_ahead(&self, moves: Option<&Scheduler>) -> Infallible {
        let mut ranks = self.rank.subscribe();
        loop {
            let rank = *ranks.borrow_and_update();
            let lane =
                self.blocks.as_ref().filter(|_| !rank.is_routine && self.limit_of_pass().is_none());
            let _ahead = lane
                .map(|lane| (lane.hold_others_back(rank), moves.map(Scheduler::go_before_moves)));
            _ = ranks.changed().await;
        }
    }

    pub fn waits_for_space(&self) -> bool {
        Arc::strong_count(&self.awaiting_space) > 1
    }

    pub fn is_paused(&self) -> bool {
        self.steering.borrow().paused
    }

    /// Returns whether the pass is under a limit.
    pub fn begin_pass(&self) -> bool {
        let is_limited = self.steering.borrow().limit_bytes_per_s.is_some();
        self.is_pass_limited.store(is_limited, Ordering::Relaxed);
        is_limited
    }

    /// A pause ends it, so that no revoked data key waits that out in memory. So does a limit that
    /// is set or lifted, as its runs are then in the wrong lane.
    fn ends_pass(&self, steering: &Steering) -> bool {
        let was_limited = self.is_pass_limited.load(Ordering::Relaxed);
        steering.paused || steering.limit_bytes_per_s.is_some() != was_limited
    }

    pub fn is_pass_ended(&self) -> bool {
        self.ends_pass(&self.steering.borrow())
    }

    pub async fn pass_ended(&self) {
        _ = self.steering.subscribe().wait_for(|steering| self.ends_pass(steering)).await;
    }

    /// The operator's limit in bytes a second, if this pass has to wait for one.
    pub fn limit_of_pass(&self) -> Option<u64> {
        let limit = self.steering.borrow().limit_bytes_per_s;
        self.is_pass_limited.load(Ordering::Relaxed).then(|| limit.unwrap_or(u64::MAX))
    }

    /// A tenth of a second's worth, so that a low limit is not met in bursts.
    pub fn max_block_bytes(&self) -> usize {
        let limit = self.steering.borrow().limit_bytes_per_s;
        limit.map_or(usize::MAX, |bytes_per_s| bytes_per_s as usize / 10)
    }

    pub async fn before_block(&self, bytes: usize) -> Result<(), RewriteError> {
        let mut limit = self.limit.lock().await;
        let mut steering = self.steering.subscribe();
        loop {
            let bytes_per_s = match *steering.borrow_and_update() {
                now if self.ends_pass(&now) => return Err(RewriteError::Paused),
                Steering { limit_bytes_per_s: None, .. } => return Ok(()),
                Steering { limit_bytes_per_s: Some(limit), .. } => limit as f64,
            };
            tokio::select! {
                biased;
                _ = steering.changed() => *limit = Throttle::default(),
                () = sleep_until(limit.book(Instant::now(), bytes, bytes_per_s)) => return Ok(()),
            }
        }
    }
}

/// One output's part of [`Steered::pending`], until it is dropped.
pub struct Pending<'a> {
    pub steered: &'a Steered,
    /// The output has waited for the limit as a whole.
    has_waited: bool,
    amount: Mutex<Amount>,
    /// Of the records that were rewritten, until the index points to them.
    unswapped_bytes: Mutex<u64>,
}

impl<'a> Pending<'a> {
    pub fn new(steered: &'a Steered, has_waited: bool) -> Self {
        Self { steered, has_waited, amount: Mutex::default(), unswapped_bytes: Mutex::default() }
    }

    pub fn max_block_bytes(&self) -> usize {
        if self.has_waited { usize::MAX } else { self.steered.max_block_bytes() }
    }

    pub async fn before_block(&self, bytes: usize) -> Result<(), RewriteError> {
        if self.has_waited { Ok(()) } else { self.steered.before_block(bytes).await }
    }

    pub fn is_empty(&self) -> bool {
        self.amount.lock().copies == 0
    }

    pub fn note_swap(&self) {
        *self.unswapped_bytes.lock() = 0;
    }

    /// Only `sound_bytes` of what is written are records. The other slots are blank.
    pub fn add(&self, written: Amount, sound_bytes: u64) {
        self.steered.counts.tried.inc_by(written.bytes);
        self.steered.counts.add_swept(sound_bytes);
        *self.unswapped_bytes.lock() += sound_bytes;
        *self.amount.lock() += written;
        *self.steered.pending.lock() += written;
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        *self.steered.pending.lock() -= *self.amount.get_mut();
        *self.steered.counts.excess.lock() += *self.unswapped_bytes.get_mut();
    }
}
