//! Keeps one tenant's surge from forming queues inside the cluster, where other tenants wait behind it.
//!
//! Every gateway's margin for bursts is a queue there once a tenant keeps it full. So beside other
//! tenants, a surge with slow requests gets no more in until that queue has drained. It then gets back
//! as much margin as it needs for half its rate, which is little if the queue was what slowed it.
//!
//! A curb slows only clients that wait for their answers, and would keep any others queueing. The
//! drain tells them apart: a tenant whose requests keep coming while it gets no answers is excused.
//! A flood would pile up thousands of requests meanwhile, so the gate first gets time to refuse it.

use std::time::Duration;

use super::{ALWAYS_AT_WORK, Load, TARGET, TICKS, WINDOW};

/// In place of the gate's target. On busy cores the others' p99 is about three times the mean.
const LEAST_TARGET: Duration = Duration::from_millis(5);
/// A surge whose requests take less than this is left alone.
const SLOW: Duration = Duration::from_millis(20);
/// A tenant whose requests keep this much of their delay under the curb is slow by itself.
const DELAY_LEFT_IF_NO_GAIN: f32 = 0.75;
const LEAST_MARGIN: u64 = 2;
const MOST_MARGIN: u64 = ALWAYS_AT_WORK / 2 + 1;
/// After a minute its requests are timed afresh.
const CURB_LASTS_TICKS: u64 = 1200;
const CALM_AFTER_TICKS: u64 = 20;
/// By then a steady load has become the usual one.
const LEAST_EXCUSE_TICKS: u64 = 180;
/// Excuses end by the clock, so that the gateways behind a load balancer then drain together.
const EXCUSES_END_EVERY_TICKS: u64 = 200;
/// Behind a load balancer, clients that wait still arrive until the other gateways have drained too.
const DRAIN_TICKS_TO_EXCUSE: u64 = 6;
const MOST_DRAIN_TICKS: u64 = 10;
/// A drain is judged by what has arrived and ended in so many whole ticks.
const TICKS_JUDGED: u64 = 2;
/// So many may come from clients that were only slow to send their next request.
const LATE_ARRIVALS: u64 = 3;
/// Behind a load balancer, a tenant's clients would all end up waiting at the strictest gateway.
const BACKLOG_PER_FURTHER_REQUEST: u64 = 16;
const MOST_BACKLOG_GROWTH: u64 = 64;
/// A backlog that grows by more in each tick of a drain is a flood.
const FLOOD_FROM_GROWTH_A_TICK: u64 = 64;
/// By then the gate has refused a flood that is an overload.
const DRAIN_POSTPONED_TICKS: u64 = 10;
const REQUESTS_IN_MEAN: u32 = 16;
const REQUESTS_TO_FORGET: u32 = 1000;

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Calm,
    /// It surges, and is curbed once its requests are slow on average.
    Watched,
    /// Its clients do not wait for their answers.
    Excused {
        since: u64,
    },
    /// It gets no more in. `left` of its requests have yet to end.
    Draining {
        since: u64,
        left: u64,
        ticks_to_excuse: u64,
        /// `None` if this drain may not be postponed.
        first_demand: Option<u64>,
    },
    /// A flood has cut its drain short.
    Postponed {
        since: u64,
        ticks_drained: u64,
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
}

fn delay(work: Duration) -> Duration {
    work.saturating_sub(TARGET)
}

fn end_of_excuse(since: u64) -> u64 {
    (since + LEAST_EXCUSE_TICKS).next_multiple_of(EXCUSES_END_EVERY_TICKS)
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
            (Phase::Calm | Phase::Watched | Phase::Postponed { .. }, Phase::Draining { .. }) => {
                self.requests_timed = 0
            }
            (Phase::Draining { .. }, Phase::Curbed { .. }) => {
                (self.least_work, self.requests_timed) = Default::default();
            }
            _ => {}
        }
        let margin = match next {
            Phase::Calm | Phase::Watched | Phase::Excused { .. } | Phase::Postponed { .. } => {
                return None;
            }
            Phase::Draining { .. } => 0,
            Phase::Curbed { first_delay, first_demand, .. } => {
                let left = delay(self.least_work).div_duration_f32(first_delay);
                let own_share = (left / DELAY_LEFT_IF_NO_GAIN).min(1.0);
                let target = LEAST_TARGET + (TARGET - LEAST_TARGET).mul_f32(own_share);
                LEAST_MARGIN.max((MOST_MARGIN as f32 * own_share).round() as u64)
                    + load.demand().saturating_sub(first_demand) / BACKLOG_PER_FURTHER_REQUEST
                    + load.allowed_by_rate(target)
            }
        };
        Some(margin + load.not_working())
    }

    /// Whether the tenant's backlog may be the curb's doing. One that keeps growing lifts the curb.
    pub fn explains_backlog(&self, now: u64) -> bool {
        match self.phase {
            Phase::Calm | Phase::Watched => false,
            // The gate has yet to see the rate without it.
            Phase::Excused { since } => now < since + TICKS as u64,
            Phase::Postponed { since, ticks_drained } => {
                now < since + ticks_drained.min(TICKS as u64)
            }
            Phase::Draining { .. } | Phase::Curbed { .. } => true,
        }
    }

    fn next_phase(&self, load: &Load) -> Phase {
        let (now, surges) = (load.now, load.is_crowded() && load.has_unusual_arrivals());
        let drain = |ticks_to_excuse, first_demand| Phase::Draining {
            since: now,
            left: load.working(),
            ticks_to_excuse,
            first_demand,
        };
        let first_drain = || drain(DRAIN_TICKS_TO_EXCUSE, Some(load.demand()));
        let is_refused = || load.sum(|tick| tick.refused) > 0;
        match self.phase {
            // One request is enough. The others' p99 allows for a tenth of a second in ten.
            Phase::Calm if surges && self.last_work >= SLOW => first_drain(),
            Phase::Watched if !surges => Phase::Calm,
            Phase::Watched if self.mean_work >= SLOW => first_drain(),
            Phase::Excused { since } if now < end_of_excuse(since) => self.phase,
            // A drain would only add to the refusals.
            Phase::Excused { .. } if is_refused() => self.phase,
            // A steady load would have caught up, so the last drain may have been too short.
            Phase::Excused { .. } if surges && self.mean_work >= SLOW => {
                drain(MOST_DRAIN_TICKS, None)
            }
            Phase::Excused { .. } => Phase::Watched,
            Phase::Postponed { .. } if is_refused() => Phase::Excused { since: now },
            Phase::Postponed { since, .. } if now < since + DRAIN_POSTPONED_TICKS => self.phase,
            // Clients that wait look like a flood while they connect.
            Phase::Postponed { .. } if surges && self.mean_work >= SLOW => {
                drain(DRAIN_TICKS_TO_EXCUSE, None)
            }
            Phase::Postponed { .. } => Phase::Watched,
            Phase::Draining { since, first_demand: Some(first), .. }
                if load.demand() > first + (now - since + 1) * FLOOD_FROM_GROWTH_A_TICK =>
            {
                Phase::Postponed { since: now, ticks_drained: now - since }
            }
            Phase::Draining { since, left, ticks_to_excuse, .. }
                if left < LEAST_MARGIN || now >= since + TICKS as u64 =>
            {
                self.judge_drain(load, now - since, ticks_to_excuse)
            }
            Phase::Curbed { first_demand, .. }
                if load.demand() > first_demand + MOST_BACKLOG_GROWTH =>
            {
                Phase::Excused { since: now }
            }
            Phase::Curbed { since, .. } if now >= since + CURB_LASTS_TICKS => Phase::Calm,
            Phase::Curbed { .. } if now > load.last_crowded + CALM_AFTER_TICKS => Phase::Calm,
            unchanged => unchanged,
        }
    }

    /// The next phase of a drain that has lasted for `ticks`.
    fn judge_drain(&self, load: &Load, ticks: u64, ticks_to_excuse: u64) -> Phase {
        let arrived = load.sum_of_last(TICKS_JUDGED, |tick| tick.arrived);
        let ended = load.sum_of_last(TICKS_JUDGED, |tick| tick.ended);
        if self.mean_work < SLOW {
            Phase::Watched
        } else if ticks >= ticks_to_excuse && arrived > ended * 2 + LATE_ARRIVALS {
            Phase::Excused { since: load.now }
        } else if ticks >= MOST_DRAIN_TICKS || ticks >= TICKS_JUDGED && arrived <= 1 {
            let (first_delay, first_demand) = (delay(self.mean_work), self.most_demand);
            Phase::Curbed { since: load.now, first_delay, first_demand }
        } else {
            self.phase
        }
    }
}
