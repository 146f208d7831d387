//! How much work one tenant may have in the cluster at once, beside other tenants. It reads no clock.
//!
//! The cluster's own queues know no tenants, so a tenant with a backlog should keep it at the gateway.
//! Its work is timed with one turn at a time, which shows what that takes with no queue. Its window
//! then grows while turns take about that long, and shrinks while they take longer. So a tenant whose
//! work is slow by itself keeps its rate, and one that fills the cluster leaves only short queues there.

use std::time::Duration;

/// The window stops growing where turns take this many times as long as with no queue.
const TOLERATED_SLOWDOWN: f32 = 1.5;
/// A round of cached chunks can be far quicker than the next.
const MOST_GROWTH_A_ROUND: f32 = 2.0;
/// A turn may always take so long. Less would leave the cluster idle between turns.
const LEAST_TARGET: Duration = Duration::from_millis(3);
/// A backlog whose turns are quicker than this holds nobody up.
const SLOW: Duration = Duration::from_millis(20);
/// A window grows once a round, and each timing narrows it. With turns that take this long by
/// themselves, as while stores fail, it would never grow back, so it opens.
const TOO_SLOW_TO_GROW: Duration = Duration::from_secs(1);
/// A demand is a backlog once it passes this, and the cost of a usual second besides.
const LEAST_BACKLOG: f32 = 24.0;
const MOST_USUAL_BACKLOG: f32 = 256.0;
/// The usual load is a mean over about this long.
const USUAL_OVER: Duration = Duration::from_secs(5);
/// A round ends after so many turns, or with any turn after the time below.
const TURNS_PER_ROUND: u32 = 8;
const LONGEST_ROUND: Duration = Duration::from_millis(100);
/// A shorter drain may only have waited for its slowest turn.
const DEEP_QUEUE: Duration = Duration::from_millis(300);
/// Timings go by the clock, so that all gateways empty the cluster's queues together.
const SECONDS_BETWEEN_TIMINGS: u64 = 8;
/// The window widens as the backlog grows. Otherwise clients that do not wait for their answers
/// would pile up behind a timing that is out of date.
const TURNS_PER_FURTHER_COST: f32 = 8.0;

/// A tenant's work at one moment, by cost.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// Since the epoch.
    pub now: Duration,
    /// Of the turns that are under way, and have not stalled.
    pub at_work: u64,
    pub waiting: u64,
    /// Far more than usual has kept arriving. Clients that wait for their answers fill the cluster
    /// so with a small backlog, which soon passes for part of a usual second.
    pub is_surge: bool,
}

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Open,
    /// It gets one turn at a time. Those that begin after `drained` are timed.
    Timing {
        rate_before: f32,
        drained: Option<Duration>,
    },
    Narrow {
        size: f32,
        first_demand: f32,
    },
}

#[derive(Default)]
struct Round {
    began: Duration,
    turns: u32,
    cost: u64,
    /// Each turn's seconds, times its cost.
    cost_s: f32,
}

#[derive(Default)]
pub(super) struct Window {
    phase: Phase,
    /// What a turn took with no queue, and when that was.
    unqueued: Duration,
    timed: Duration,
    /// When the timed turn began, if it has outlasted its timing.
    slow_turn_from: Option<Duration>,
    round: Round,
    /// The mean time of the last round's turns.
    latest: Duration,
    /// The cost that ended in a second, while the window was open.
    usual_rate: f32,
    last_end: Duration,
}

impl Demand {
    fn total(self) -> f32 {
        (self.at_work + self.waiting) as f32
    }
}

impl Window {
    /// A turn may begin while less than this is at work. `None` if there is no limit.
    pub fn limit(&mut self, demand: Demand, has_neighbours: bool) -> Option<u64> {
        if !has_neighbours {
            self.phase = Phase::Open;
        }
        if let Phase::Timing { rate_before, drained } = self.phase {
            match drained.map(|at| demand.now.saturating_sub(at)) {
                None if demand.at_work == 0 => {
                    // The first turn to end may have passed a deep queue, which only the drain shows.
                    let drain = demand.now.saturating_sub(self.round.began);
                    let rate_before = match drain > DEEP_QUEUE.max(self.latest) {
                        true => rate_before * self.latest.div_duration_f32(drain),
                        false => rate_before,
                    };
                    self.phase = Phase::Timing { rate_before, drained: Some(demand.now) };
                }
                // A slow turn is not awaited, since the backlog may grow meanwhile.
                Some(length) if length >= LONGEST_ROUND => {
                    self.slow_turn_from = drained.filter(|_| self.round.turns == 0);
                    self.end_timing(length / self.round.turns.max(1), rate_before, demand);
                }
                _ => {}
            }
        }
        match self.phase {
            Phase::Open => None,
            Phase::Timing { .. } => Some(1),
            Phase::Narrow { size, .. } => Some(size as u64),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    pub fn is_timing(&self) -> bool {
        matches!(self.phase, Phase::Timing { .. })
    }

    pub fn latest_time(&self) -> Duration {
        self.latest
    }

    /// `demand` no longer has the turn.
    pub fn note_turn(&mut self, cost: u64, took: Duration, demand: Demand) {
        let now = demand.now;
        let began = now.saturating_sub(took);
        if self.slow_turn_from.take_if(|from| (*from..self.timed).contains(&began)).is_some() {
            self.unqueued = took;
            if took >= TOO_SLOW_TO_GROW {
                self.phase = Phase::Open;
                return;
            }
        }
        match self.phase {
            Phase::Open => {
                self.learn_usual_rate(cost, now);
                if took >= SLOW && (demand.is_surge || demand.total() > self.backlog_from()) {
                    self.latest = took;
                    let rate = (demand.at_work + cost) as f32 / took.as_secs_f32();
                    match self.is_timing_due(now) {
                        true => self.begin_timing(rate, now),
                        false => self.narrow(rate, demand),
                    }
                }
            }
            Phase::Timing { drained, .. } if drained.is_none_or(|drained| began < drained) => {}
            Phase::Timing { rate_before, .. } => {
                if self.end_round(cost, took, now).is_some() {
                    self.end_timing(self.latest, rate_before, demand);
                }
            }
            Phase::Narrow { size, first_demand } => {
                let Some(mean_cost) = self.end_round(cost, took, now) else { return };
                // By Little's law. One turn is always at work, whatever it costs.
                let at_work = size.min(demand.total() + cost as f32).max(mean_cost);
                let rate = at_work / self.latest.max(LEAST_TARGET / 2).as_secs_f32();
                let further_turns = (demand.total() - first_demand).max(0.0) / mean_cost;
                if self.latest <= self.target() && demand.total() <= size.min(self.backlog_from()) {
                    self.phase = Phase::Open;
                } else if self.is_timing_due(now) {
                    self.begin_timing(rate, now);
                } else {
                    let size = self.size_for(rate).min(at_work * MOST_GROWTH_A_ROUND)
                        + further_turns / TURNS_PER_FURTHER_COST;
                    self.phase = Phase::Narrow { size, first_demand };
                }
            }
        }
    }

    fn target(&self) -> Duration {
        self.unqueued.mul_f32(TOLERATED_SLOWDOWN).max(LEAST_TARGET)
    }

    fn size_for(&self, rate: f32) -> f32 {
        (rate * self.target().as_secs_f32()).max(1.0)
    }

    fn narrow(&mut self, rate: f32, demand: Demand) {
        self.phase = Phase::Narrow { size: self.size_for(rate), first_demand: demand.total() };
        self.round = Round { began: demand.now, ..Round::default() };
    }

    fn is_timing_due(&self, now: Duration) -> bool {
        now.as_secs() / SECONDS_BETWEEN_TIMINGS > self.timed.as_secs() / SECONDS_BETWEEN_TIMINGS
    }

    pub fn backlog_from(&self) -> f32 {
        LEAST_BACKLOG + self.usual_rate.min(MOST_USUAL_BACKLOG)
    }

    fn learn_usual_rate(&mut self, cost: u64, now: Duration) {
        let pause = now.saturating_sub(std::mem::replace(&mut self.last_end, now));
        let kept = (-pause.div_duration_f32(USUAL_OVER)).exp();
        self.usual_rate = self.usual_rate * kept + cost as f32 / USUAL_OVER.as_secs_f32();
    }

    fn begin_timing(&mut self, rate_before: f32, now: Duration) {
        self.phase = Phase::Timing { rate_before, drained: None };
        self.round = Round { began: now, ..Round::default() };
    }

    fn end_timing(&mut self, unqueued: Duration, rate_before: f32, demand: Demand) {
        (self.unqueued, self.timed) = (unqueued, demand.now);
        self.narrow(rate_before, demand);
    }

    /// Adds the turn to the round. If that ends it, returns the mean cost of its turns.
    fn end_round(&mut self, cost: u64, took: Duration, now: Duration) -> Option<f32> {
        let round = &mut self.round;
        if round.turns == 0 {
            round.began = round.began.max(now.saturating_sub(took));
        }
        (round.turns, round.cost) = (round.turns + 1, round.cost + cost);
        round.cost_s += cost as f32 * took.as_secs_f32();
        // A change of the window shows only in the turns that began after it.
        let length = now.saturating_sub(round.began);
        if length < took || round.turns < TURNS_PER_ROUND && length < LONGEST_ROUND {
            return None;
        }
        let Round { turns, cost, cost_s, .. } =
            std::mem::replace(round, Round { began: now, ..Round::default() });
        self.latest = Duration::from_secs_f32(cost_s / cost as f32);
        Some(cost as f32 / turns as f32)
    }
}
