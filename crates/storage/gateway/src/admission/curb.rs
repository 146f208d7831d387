//! Keeps one tenant's surge from forming queues inside the cluster, where other tenants wait behind it.
//!
//! Every gateway's margin for bursts is a queue there once a tenant keeps it full. So beside other
//! tenants, a tenant that surges loses half that margin, and more as far as its requests get faster by
//! that. If they are slow for another reason they do not, and it keeps half its rate.

use std::time::Duration;

use super::{ALWAYS_AT_WORK, Load, TARGET, TICKS, WINDOW};

const LEAST_MARGIN: u64 = 2;
/// After a minute its requests are timed afresh.
const CURB_LASTS_TICKS: u64 = 1200;
/// A second shows whether a backlog grows under a curb, or clears without one.
const TRIAL_TICKS: u64 = 20;
/// Behind a load balancer, a tenant's clients would all end up waiting at the strictest gateway.
const BACKLOG_PER_FURTHER_REQUEST: u64 = 16;
const MOST_BACKLOG_GROWTH: u64 = 64;
const REQUESTS_IN_MEAN: u32 = 16;

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Calm,
    /// It is curbed at this tick, if it still surges.
    Watched {
        until: u64,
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
    mean_work: Duration,
    /// Of this surge.
    most_demand: u64,
}

impl Curb {
    pub fn note_work(&mut self, work: Duration) {
        self.mean_work =
            (self.mean_work * (REQUESTS_IN_MEAN - 1) + work.min(WINDOW)) / REQUESTS_IN_MEAN;
    }

    /// By how much its requests miss the target.
    fn delay(&self) -> Duration {
        self.mean_work.saturating_sub(TARGET)
    }

    /// How many requests the tenant may hold, if it is curbed.
    pub fn most_held(&mut self, load: &Load, has_company: bool) -> Option<u64> {
        let earlier = if let Phase::Calm = self.phase { 0 } else { self.most_demand };
        self.most_demand = earlier.max(load.demand());
        self.phase = if has_company { self.next_phase(load) } else { Phase::Calm };
        let Phase::Curbed { first_delay, first_demand, .. } = self.phase else { return None };
        let margin = ALWAYS_AT_WORK as f32 / 2.0 * self.delay().div_duration_f32(first_delay);
        let for_backlog = load.demand().saturating_sub(first_demand) / BACKLOG_PER_FURTHER_REQUEST;
        Some(
            LEAST_MARGIN.max(margin.ceil() as u64)
                + for_backlog
                + load.allowed_by_rate()
                + load.not_working(),
        )
    }

    /// Whether the curb is so new that it may yet be lifted for the backlog that it causes.
    pub fn is_on_trial(&self, now: u64) -> bool {
        matches!(self.phase, Phase::Curbed { since, .. } if now < since + TRIAL_TICKS)
    }

    fn next_phase(&self, load: &Load) -> Phase {
        let (now, surges) = (load.now, load.is_crowded() && load.has_unusual_arrivals());
        match self.phase {
            Phase::Calm if surges => Phase::Watched { until: now + TICKS as u64 },
            Phase::Watched { until } if now >= until && !surges => Phase::Calm,
            Phase::Watched { until } if now >= until && self.delay() >= TARGET => Phase::Curbed {
                since: now,
                first_delay: self.delay(),
                first_demand: self.most_demand,
            },
            // Its clients do not wait for their answers, so the curb would end in refusals.
            Phase::Curbed { first_demand, .. }
                if load.demand() > first_demand + MOST_BACKLOG_GROWTH =>
            {
                Phase::Watched { until: now + TRIAL_TICKS }
            }
            Phase::Curbed { since, .. } if now >= since + CURB_LASTS_TICKS => Phase::Calm,
            Phase::Curbed { .. } if now > load.last_waited + TRIAL_TICKS => Phase::Calm,
            unchanged => unchanged,
        }
    }
}
