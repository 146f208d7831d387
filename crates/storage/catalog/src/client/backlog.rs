//! What waits at a relay for its next call to a range, and when the relay refuses more.
//!
//! A backlog that a failover or a burst has left may take a while to clear. One that would take longer
//! means that the range is past its capacity. The relay then keeps only enough to fill its calls.

use std::collections::VecDeque;
use std::time::Duration;

use keyfall_net::Overloaded;
use tokio::time::Instant;

const LONGEST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT_IN_OVERLOAD: Duration = Duration::from_millis(100);
/// Overload lasts until nothing has been refused for this long.
const OVERLOAD_ENDS_AFTER: Duration = Duration::from_secs(1);
const MOST_WAITING: usize = 16_384;

pub struct Backlog<T> {
    /// Each with the share of a call that it fills.
    waiting: VecDeque<(f64, T)>,
    full_calls: f64,
    has_sender: bool,
    /// The median of these counts, since one that met a failover says nothing of the next.
    call_times: [Duration; 3],
    refused: Option<Instant>,
}

impl<T> Default for Backlog<T> {
    fn default() -> Self {
        let (waiting, full_calls, has_sender, call_times, refused) = Default::default();
        Self { waiting, full_calls, has_sender, call_times, refused }
    }
}

impl<T> Backlog<T> {
    /// True if the caller must start a sender, which calls [`Self::take`] until nothing is left.
    pub fn push(&mut self, item: T, share_of_call: f64, now: Instant) -> Result<bool, Overloaded> {
        let longest = if self.is_overloaded(now) { LONGEST_WAIT_IN_OVERLOAD } else { LONGEST_WAIT };
        if self.wait() > longest || self.waiting.len() >= MOST_WAITING {
            self.refused = Some(now);
            return Err(Overloaded);
        }
        self.waiting.push_back((share_of_call.min(1.0), item));
        self.full_calls += share_of_call.min(1.0);
        Ok(!std::mem::replace(&mut self.has_sender, true))
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        self.refused.is_some_and(|at| now - at < OVERLOAD_ENDS_AFTER)
    }

    fn wait(&self) -> Duration {
        *self.call_times.clone().select_nth_unstable(1).1 * self.full_calls as u32
    }

    /// The newest item, if it was taken in before the range turned out to be too slow for it.
    pub fn shed(&mut self, now: Instant) -> Option<T> {
        let is_too_long = self.wait() > LONGEST_WAIT;
        let (share, item) = self.waiting.pop_back_if(|_| is_too_long)?;
        (self.full_calls, self.refused) = (self.full_calls - share, Some(now));
        Some(item)
    }

    /// What the next call carries. `None` ends the sender.
    pub fn take(&mut self, is_wanted: impl Fn(&T) -> bool) -> Option<Vec<T>> {
        let (mut batch, mut filled) = (Vec::new(), 0.0);
        while let Some((share, item)) =
            self.waiting.pop_front_if(|(share, _)| filled + *share <= 1.0)
        {
            self.full_calls -= share;
            if is_wanted(&item) {
                batch.push(item);
                filled += share;
            }
        }
        self.has_sender = !batch.is_empty();
        self.has_sender.then_some(batch)
    }

    pub fn is_backed_up(&self, now: Instant) -> bool {
        self.full_calls >= 2.0 || self.is_overloaded(now)
    }

    pub fn handle_answered(&mut self, took: Duration) {
        self.call_times.rotate_left(1);
        self.call_times[0] = took;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_calls_of(times_ms: [u64; 3]) -> Backlog<()> {
        let mut backlog = Backlog::default();
        times_ms.into_iter().for_each(|ms| backlog.handle_answered(Duration::from_millis(ms)));
        backlog
    }

    /// How many calls' worth it takes before it refuses. It is emptied again afterwards.
    fn capacity(backlog: &mut Backlog<()>, now: Instant) -> usize {
        while backlog.push((), 0.25, now).is_ok() {}
        std::iter::from_fn(|| backlog.take(|()| true)).count()
    }

    #[test]
    fn a_burst_may_wait_a_second_but_in_overload_little_waits() {
        let (mut backlog, now) = (after_calls_of([50; 3]), Instant::now());
        let times = [now, now, now + OVERLOAD_ENDS_AFTER];
        assert_eq!(times.map(|now| capacity(&mut backlog, now)), [21, 3, 21]);
    }

    #[test]
    fn a_failover_is_not_taken_for_the_ranges_pace() {
        assert_eq!(capacity(&mut after_calls_of([50, 50, 3000]), Instant::now()), 21);
    }
}
