//! Tells a tenant's backlog from its usual load, which no window may hold back. It reads no clock.

use std::time::Duration;

/// A demand is a backlog once it passes this, and the cost of a usual second besides.
const LEAST_BACKLOG: f32 = 24.0;
const MOST_USUAL_BACKLOG: f32 = 256.0;
/// The usual load is a mean over about this long, or over as long as it has lasted.
const USUAL_OVER: Duration = Duration::from_secs(5);
const LEAST_USUAL_OVER: Duration = Duration::from_secs(1);
const UNUSUAL_FROM_TIMES: f32 = 1.5;
const DUE_TIMES: f32 = 1.25;
/// Behind a window nothing shows whether the usual load goes on.
const DUE_FADES_OVER: Duration = Duration::from_secs(20);
/// Such a pause is put down to a stall. After a longer one, the load is a new one.
const STALL: std::ops::Range<Duration> = Duration::from_millis(100)..Duration::from_secs(3);

/// All is by cost.
#[derive(Default)]
pub(super) struct Usual {
    /// What ended in a second, while the window was open.
    rate: f32,
    /// What has lately ended beyond that. Clients that wait for their answers can fill the cluster
    /// with less than a usual second's work. It is negative while a stall has yet to be made up for.
    surge: f32,
    began: Duration,
    last_end: Duration,
}

impl Usual {
    /// A turn has ended, which leaves `demand`.
    pub fn learn(&mut self, cost: u64, demand: f32, now: Duration) {
        let pause = now.saturating_sub(std::mem::replace(&mut self.last_end, now));
        if pause >= STALL.end {
            *self = Self { began: now, last_end: now, ..Self::default() };
        }
        let expected = self.rate * pause.as_secs_f32();
        let missed = if STALL.contains(&pause) { expected } else { 0.0 };
        let least = (self.surge.min(0.0) - missed).max(-self.rate * STALL.end.as_secs_f32());
        let surge = (self.surge - expected * UNUSUAL_FROM_TIMES).max(least);
        self.surge = surge.min(self.backlog_from()) + cost as f32;

        let over = now.saturating_sub(self.began).clamp(LEAST_USUAL_OVER, USUAL_OVER);
        let kept = (-pause.div_duration_f32(over)).exp();
        // A flood is not usual for having begun with nobody beside it.
        let cost = if demand > LEAST_BACKLOG + MOST_USUAL_BACKLOG { 0.0 } else { cost as f32 };
        self.rate = self.rate * kept + cost / over.as_secs_f32();
    }

    pub fn backlog_from(&self) -> f32 {
        LEAST_BACKLOG + self.rate.min(MOST_USUAL_BACKLOG)
    }

    pub fn is_backlog(&self, demand: f32) -> bool {
        demand > LEAST_BACKLOG && demand + self.surge > self.backlog_from()
    }

    /// What a narrow window must let through in a second, so that the usual load catches up.
    pub fn due_rate(&self, now: Duration) -> f32 {
        let kept = (-now.saturating_sub(self.last_end).div_duration_f32(DUE_FADES_OVER)).exp();
        self.rate * DUE_TIMES * kept
    }
}
