//! Which calls a server drops unstarted: those that have expired, and those in a persistent queue.
//!
//! Most of a call's wait is in buffers that neither end can see. So each carries its sender's steady
//! clock, and has waited as much longer than the quickest recent call on its connection. No safety
//! rests on those clocks, and a call that is dropped here was not run.

use std::time::Duration;

use keyfall_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Lane, RpcError};

/// The quickest call is forgotten after twice this, since clocks drift or stop.
const QUICKEST_KEPT: Duration = Duration::from_secs(1);
/// A queue stands once no call has been prompt for this long. A stall's backlog clears sooner.
const PERSISTENT_AFTER: Duration = Duration::from_millis(200);
/// Of background calls in a persistent queue, every so-manieth is served, so that a job still ends.
const LEAST_BACKGROUND_SHARE: u32 = 4;

fn prompt_within(lane: Lane) -> Duration {
    match lane {
        Lane::Consensus => Duration::MAX,
        Lane::Foreground => Duration::from_millis(100),
        Lane::Background => Duration::from_millis(25),
    }
}

/// Travels with a request.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deadline {
    /// Since the sender started.
    pub sent_ms: u64,
    pub left_ms: u64,
}

/// One connection's measure of waits.
pub(crate) struct Transit {
    opened: Instant,
    period_began: Instant,
    /// The least of arrival less departure, in this period and the one before.
    quickest_ms: [i64; 2],
}

impl Default for Transit {
    fn default() -> Self {
        Self { opened: Instant::now(), period_began: Instant::now(), quickest_ms: [i64::MAX; 2] }
    }
}

impl Transit {
    /// When a call that has just been read would have arrived if nothing had held it up.
    pub fn due(&mut self, deadline: Deadline) -> Instant {
        let now = Instant::now();
        if now - self.period_began >= QUICKEST_KEPT {
            (self.period_began, self.quickest_ms) = (now, [i64::MAX, self.quickest_ms[0]]);
        }
        let took =
            ((now - self.opened).as_millis() as i64).saturating_sub_unsigned(deadline.sent_ms);
        self.quickest_ms[0] = self.quickest_ms[0].min(took);
        let waited = took.abs_diff(self.quickest_ms[0].min(self.quickest_ms[1]));
        now.checked_sub(Duration::from_millis(waited)).unwrap_or(now)
    }
}

/// A run of calls of which none was prompt.
#[derive(Clone, Copy)]
struct LateCalls {
    first: Instant,
    latest: Instant,
    /// `None` once they have come from several. One caller's may only have queued on its own link.
    only_from: Option<NodeId>,
}

#[derive(Default)]
struct Backlog {
    late: Option<LateCalls>,
    late_calls: u32,
}

#[derive(Default)]
pub(crate) struct Shedder(Mutex<[Backlog; Lane::ALL.len()]>);

impl Shedder {
    pub fn admit(
        &self,
        from: NodeId,
        lane: Lane,
        due: Instant,
        deadline: Deadline,
    ) -> Result<(), RpcError> {
        let now = Instant::now();
        if now - due > Duration::from_millis(deadline.left_ms) {
            return Err(RpcError::Overloaded);
        }
        let backlog = &mut self.0.lock()[lane as usize];
        if now - due <= prompt_within(lane) {
            backlog.late = None;
            return Ok(());
        }
        backlog.late.take_if(|late| now - late.latest >= PERSISTENT_AFTER);
        let late = backlog.late.get_or_insert(LateCalls {
            first: now,
            latest: now,
            only_from: Some(from),
        });
        (late.latest, late.only_from) = (now, late.only_from.filter(|only| *only == from));
        if now - late.first < PERSISTENT_AFTER || late.only_from.is_some() {
            return Ok(());
        }
        backlog.late_calls = (backlog.late_calls + 1) % LEAST_BACKGROUND_SHARE;
        let is_share = lane == Lane::Background && backlog.late_calls == 0;
        is_share.then_some(()).ok_or(RpcError::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Calls arrive 10 ms apart, after these waits, and have a second. Says which are served.
    async fn served(lane: Lane, waits_ms: impl IntoIterator<Item = u64>) -> Vec<bool> {
        served_from(2, lane, waits_ms).await
    }

    async fn served_from(
        callers: u32,
        lane: Lane,
        waits_ms: impl IntoIterator<Item = u64>,
    ) -> Vec<bool> {
        let (shedder, mut transit, mut served) = (Shedder::default(), Transit::default(), vec![]);
        advance(Duration::from_secs(10)).await;
        for (nth, wait_ms) in (0..).zip([0].into_iter().chain(waits_ms)) {
            let deadline = Deadline { sent_ms: 70_000 + nth * 10 - wait_ms, left_ms: 1000 };
            served.push(
                shedder
                    .admit(NodeId(nth as u32 % callers), lane, transit.due(deadline), deadline)
                    .is_ok(),
            );
            advance(Duration::from_millis(10)).await;
        }
        served.split_off(1)
    }

    #[tokio::test(start_paused = true)]
    async fn an_expired_call_is_dropped_on_every_lane_and_a_burst_on_none() {
        for lane in Lane::ALL {
            assert_eq!(served(lane, [1500, 900, 300, 0]).await, [false, true, true, true]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_persistent_queue_sheds_background_first_and_consensus_never() {
        for (wait_ms, expected) in [(50, [100, 100, 40]), (150, [100, 20, 40])] {
            for (lane, expected) in Lane::ALL.into_iter().zip(expected) {
                let served = served(lane, [wait_ms; 100]).await;
                assert_eq!(served.iter().filter(|served| **served).count(), expected, "{lane:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_slow_link_is_no_persistent_queue() {
        assert_eq!(served_from(1, Lane::Foreground, [150; 100]).await, [true; 100]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_whose_clock_had_stopped_is_soon_served_again() {
        let served = served(Lane::Foreground, [5000; 300]).await;
        assert!(served[200..].iter().all(|served| *served));
    }
}
