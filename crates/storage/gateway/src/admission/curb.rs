//! Keeps one tenant's surge from forming queues inside the cluster, where other tenants wait behind it.
//!
//! Every gateway's margin for bursts is a queue there once a tenant keeps it full. So beside other
//! tenants, a surge with slow requests gets no more in until that queue has drained. It then gets back
//! as much margin as it needs for half its rate, which is little if the queue was what slowed it.

use std::time::Duration;

use super::{ALWAYS_AT_WORK, Load, TARGET, TICKS, WINDOW};

/// In place of the gate's target. On busy cores the others' p99 is about three times the mean.
const LEAST_TARGET: Duration = Duration::from_millis(5);
/// A surge whose requests take less than this is left alone.
const SLOW: Duration = Duration::from_millis(20);
/// A tenant whose requests keep this much of their delay under the curb is slow by itself.
const DELAY_LEFT_IF_NO_GAIN: f32 = 0.75;
const LEAST_MARGIN: u64 = 2;
const MARGIN_IN_GRACE: u64 = 8;
const MOST_MARGIN: u64 = ALWAYS_AT_WORK / 2 + 1;
/// After a minute its requests are timed afresh.
const CURB_LASTS_TICKS: u64 = 1200;
/// A second shows whether a backlog grows under a curb, or clears without one.
const TRIAL_TICKS: u64 = 20;
/// Behind a load balancer, a tenant's clients would all end up waiting at the strictest gateway.
const BACKLOG_PER_FURTHER_REQUEST: u64 = 16;
const MOST_BACKLOG_GROWTH: u64 = 64;
const REQUESTS_IN_MEAN: u32 = 16;
const REQUESTS_TO_FORGET: u32 = 1000;

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Calm,
    /// From this tick on, it is curbed if it surges and its requests are slow on average.
    Excused {
        until: u64,
    },
    /// Until so many more of its requests have ended.
    Draining {
        since: u64,
        left: u64,
    },
    Curbed {
        since: u64,
        first_delay: Duration,
        first_demand: u64,
    },
}

/// One tenant's decisions.
#[derive(Default)]
pub(super) struct Curb {
    phase: Phase,
    last_work: Duration,
    mean_work: Duration,
    /// The lowest mean of late. To go by the present one would let each slow spell feed itself.
    least_work: Duration,
    requests_timed: u32,
    /// Of this surge.
    most_demand: u64,
    grace_until: u64,
}

fn delay(work: Duration) -> Duration {
    work.saturating_sub(TARGET)
}

impl Curb {
    pub fn note_work(&mut self, work: Duration) {
        let count = (self.requests_timed + 1).min(REQUESTS_IN_MEAN);
        self.mean_work = (self.mean_work * (count - 1) + work.min(WINDOW)) / count;
        self.least_work = match count < REQUESTS_IN_MEAN {
            true => self.mean_work,
            false => self.mean_work.min(self.least_work + work / REQUESTS_TO_FORGET),
        };
        (self.last_work, self.requests_timed) = (work, count);
        if let Phase::Draining { left, .. } = &mut self.phase {
            *left = left.saturating_sub(1);
        }
    }

    /// How many requests the tenant may hold, if it is curbed.
    pub fn most_held(&mut self, load: &Load, may_curb: bool) -> Option<u64> {
        let earlier = if let Phase::Calm = self.phase { 0 } else { self.most_demand };
        self.most_demand = earlier.max(load.demand());
        let next = if may_curb { self.next_phase(load) } else { Phase::Calm };
        // The queue's own time and the time without it are each measured apart.
        match (std::mem::replace(&mut self.phase, next), next) {
            (Phase::Calm | Phase::Excused { .. }, Phase::Draining { .. }) => {
                self.requests_timed = 0
            }
            (Phase::Draining { .. }, Phase::Curbed { .. }) => {
                (self.least_work, self.requests_timed) = Default::default();
                self.grace_until = load.now + TRIAL_TICKS;
            }
            _ => {}
        }
        let margin = match next {
            Phase::Calm | Phase::Excused { .. } => return None,
            Phase::Draining { .. } => LEAST_MARGIN,
            Phase::Curbed { first_delay, first_demand, .. } => {
                let left = delay(self.least_work).div_duration_f32(first_delay);
                let own_share = (left / DELAY_LEFT_IF_NO_GAIN).min(1.0);
                let target = LEAST_TARGET + (TARGET - LEAST_TARGET).mul_f32(own_share);
                let margin = LEAST_MARGIN.max((MOST_MARGIN as f32 * own_share).round() as u64)
                    + load.demand().saturating_sub(first_demand) / BACKLOG_PER_FURTHER_REQUEST
                    + load.allowed_by_rate(target);
                self.with_grace(margin, load)
            }
        };
        Some(margin + load.not_working())
    }

    /// Clients that do not wait for their answers can clear their backlog in the first second in which
    /// their requests are quick. They are then let go, where a tight curb would keep them queueing.
    fn with_grace(&mut self, margin: u64, load: &Load) -> u64 {
        let has_cleared = load.now < self.grace_until && load.waiting == 0;
        if margin > MARGIN_IN_GRACE || has_cleared {
            self.grace_until = load.now + TRIAL_TICKS;
        }
        if load.now < self.grace_until { margin.max(MARGIN_IN_GRACE) } else { margin }
    }

    /// Whether the tenant's backlog may be the curb's doing. One that keeps growing lifts the curb.
    pub fn explains_backlog(&self, now: u64) -> bool {
        match self.phase {
            Phase::Calm => false,
            // The gate has yet to see the rate without it.
            Phase::Excused { until } => now + TRIAL_TICKS < until + TICKS as u64,
            Phase::Draining { .. } | Phase::Curbed { .. } => true,
        }
    }

    fn next_phase(&self, load: &Load) -> Phase {
        let (now, surges) = (load.now, load.is_crowded() && load.has_unusual_arrivals());
        let draining = Phase::Draining { since: now, left: load.working() };
        match self.phase {
            // One request is enough. The others' p99 allows for a tenth of a second in ten.
            Phase::Calm if surges && self.last_work >= SLOW => draining,
            Phase::Excused { until } if now >= until && !surges => Phase::Calm,
            Phase::Excused { until } if now >= until && self.mean_work >= SLOW => draining,
            Phase::Draining { since, left } if left == 0 || now >= since + TICKS as u64 => {
                match self.mean_work >= SLOW {
                    true => Phase::Curbed {
                        since: now,
                        first_delay: delay(self.mean_work),
                        first_demand: self.most_demand,
                    },
                    false => Phase::Excused { until: now },
                }
            }
            // Its clients do not wait for their answers, so the curb would end in refusals.
            Phase::Curbed { first_demand, .. }
                if load.demand() > first_demand + MOST_BACKLOG_GROWTH =>
            {
                Phase::Excused { until: now + TRIAL_TICKS }
            }
            Phase::Curbed { since, .. } if now >= since + CURB_LASTS_TICKS => Phase::Calm,
            Phase::Curbed { .. } if now > load.last_crowded + TRIAL_TICKS => Phase::Calm,
            unchanged => unchanged,
        }
    }
}
