//! How much work one tenant may have in the cluster at once, beside other tenants. It reads no clock.
//!
//! The cluster's own queues know no tenants, so a tenant with a backlog should keep it at the gateway.
//! Its work is timed with one turn at a time, which shows what that takes with no queue. Its window
//! then grows while turns take about that long, and shrinks while they take longer. So a tenant whose
//! work is slow by itself keeps its rate, and one that fills the cluster leaves only short queues there.
//!
//! A window is a share of the tenant's demand. With fixed sizes, the clients behind a load balancer
//! would all end up at the strictest gateway, and the others would see no backlog.

use std::time::Duration;

use super::usual::Usual;
use crate::budget::PATIENCE;

/// For requests, and for any turns that are slow by themselves, whose few rounds must each gain much.
const LENIENT: Strictness = Strictness {
    tolerated_slowdown: 1.5,
    least_target: Duration::from_micros(1500),
    most_growth: 2.0,
};
/// A costly step slows a small request far more than it slows another such step.
const STRICT: Strictness = Strictness {
    tolerated_slowdown: 1.25,
    least_target: Duration::from_millis(1),
    most_growth: 1.25,
};
/// A request that waited twice as long would be refused.
const LONGEST_HOLD: Duration = PATIENCE.checked_div(2).unwrap();
/// Gateways can fill their cores even with one turn each. A smaller window rests between turns.
const LEAST_TURNS: f32 = 0.25;
const TURNS_WHILE_TIMING: f32 = 0.33;
/// No rate is taken from a shorter time.
const LEAST_TIME: Duration = Duration::from_micros(250);
/// A backlog whose turns are quicker than this holds nobody up.
const SLOW: Duration = Duration::from_millis(20);
/// A window grows once a round, and each timing narrows it. With turns that take this long by
/// themselves, as while stores fail, it would never grow back, so it opens.
const TOO_SLOW_TO_GROW: Duration = Duration::from_secs(1);
/// A round ends after so many turns, or with any turn after the time below.
const TURNS_PER_ROUND: u32 = 8;
const LONGEST_ROUND: Duration = Duration::from_millis(100);
/// A shorter drain may only have waited for its slowest turn.
const DEEP_QUEUE: Duration = Duration::from_millis(300);
/// Timings go by the clock, so that all gateways empty the cluster's queues together. In a first
/// one the others may still be draining, so the time between them begins short, and doubles.
const EARLY_TIMING_EVERY: Duration = Duration::from_millis(500);
const TIMING_EVERY: Duration = Duration::from_secs(8);
/// Clients that wait for their answers send nothing new during a timing. A load balancer may still
/// bring a gateway so many of them from the others.
const MOST_TURNS_FROM_WAITING_CLIENTS: f32 = 32.0;
/// A steady load that is taken for a surge leaves no such backlog before it is let go.
const FLOOD_FROM_TURNS: f32 = 250.0;
/// The window widens as the backlog grows, or clients would pile up at a gateway whose timing was
/// too quick.
const TURNS_PER_FURTHER_COST: f32 = 8.0;

struct Strictness {
    /// The window stops growing where turns take this many times as long as with no queue.
    tolerated_slowdown: f32,
    /// A turn may always take so long. Less would leave the cluster idle between turns.
    least_target: Duration,
    /// In one round, which by chance can be far quicker than the next.
    most_growth: f32,
}

#[derive(Clone, Copy)]
pub(super) enum Work {
    Requests,
    CostlySteps,
}

/// A tenant's work at one moment, by cost.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// Since the epoch.
    pub now: Duration,
    /// Of the turns that are under way, and have not stalled.
    pub at_work: u64,
    pub waiting: u64,
    pub work: Work,
    /// The gateway has lately refused requests, which hides a backlog.
    pub is_overloaded: bool,
}

#[derive(Clone, Copy, Default, Debug)]
enum Phase {
    #[default]
    Open,
    /// It gets one turn at a time, with rests between them.
    Timing(Timing),
    Narrow {
        /// Of the demand.
        share: f32,
        first_demand: f32,
    },
}

#[derive(Clone, Copy, Debug)]
struct Timing {
    began: Duration,
    rate_before: f32,
    demand_before: f32,
    time_before: Duration,
    /// Turns that begin after this are timed.
    drained: Option<Duration>,
}

#[derive(Default)]
struct Round {
    began: Duration,
    last_end: Duration,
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
    next_timing: Duration,
    /// How many have followed one another, and whether the backlog grew in the last.
    timings: u32,
    has_grown: bool,
    /// When the timed turn began, if it has outlasted its timing.
    slow_turn_from: Option<Duration>,
    round: Round,
    /// The mean time and cost of the last round's turns.
    latest: Duration,
    turn_cost: f32,
    usual: Usual,
}

impl Demand {
    fn total(self) -> f32 {
        (self.at_work + self.waiting) as f32
    }
}

impl Round {
    fn mean_time(&self) -> Duration {
        Duration::from_secs_f32(self.cost_s / self.cost as f32).max(LEAST_TIME)
    }
}

impl Window {
    /// A turn may begin while less than this is at work. `None` if there is no limit.
    pub fn limit(&mut self, demand: Demand, has_neighbours: bool) -> Option<u64> {
        let now = demand.now;
        match self.phase {
            _ if !has_neighbours => self.phase = Phase::Open,
            Phase::Narrow { .. } if demand.total() == 0.0 && !demand.is_overloaded => {
                self.phase = Phase::Open
            }
            Phase::Narrow { .. } if now >= self.next_timing => {
                self.begin_timing(self.rate(demand), demand)
            }
            Phase::Timing(timing) if self.timings > 0 && self.grows(timing, demand) => {
                self.give_timing_up(timing, demand)
            }
            Phase::Timing(mut timing @ Timing { drained: None, .. }) if demand.at_work == 0 => {
                // The first turn to end may have passed a deep queue, which only the drain shows.
                let drain = now.saturating_sub(timing.began);
                if drain > DEEP_QUEUE.max(self.latest) {
                    timing.rate_before *= self.latest.div_duration_f32(drain);
                }
                self.phase = Phase::Timing(Timing { drained: Some(now), ..timing });
            }
            Phase::Timing(timing @ Timing { drained: Some(drained), .. }) => {
                // A slow turn is not awaited, since the backlog may grow meanwhile.
                let longest = if self.timings == 0 { LONGEST_ROUND } else { LONGEST_ROUND * 2 };
                if now >= drained + longest || self.round.turns >= TURNS_PER_ROUND {
                    self.end_timing(timing, drained, demand);
                }
            }
            _ => {}
        }
        // The last turn to begin exceeds the limit, by half its cost on average.
        self.size(demand).map(|size| ((size - self.turn_cost / 2.0).ceil() as u64).max(1))
    }

    /// How long a turn that has ended keeps its place in the window.
    pub fn rest(&self, demand: Demand) -> Duration {
        let turns = self.size(demand).map_or(1.0, |size| size / self.turn_cost);
        self.latest.min(SLOW).mul_f32((1.0 / turns - 1.0).max(0.0))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.phase, Phase::Open)
    }

    pub fn is_timing(&self) -> bool {
        matches!(self.phase, Phase::Timing(_))
    }

    /// A timing holds nearly all work back, so the backlog that it makes is no sign of an overload.
    /// Slow timings follow one another with no gap, and must not hide a flood that was there before.
    pub fn causes_the_backlog(&self) -> bool {
        matches!(self.phase, Phase::Timing(timing) if !self.began_in_a_flood(timing))
    }

    pub fn latest_time(&self) -> Duration {
        self.latest
    }

    pub fn backlog_from(&self) -> f32 {
        self.usual.backlog_from()
    }

    /// `demand` no longer has the turn.
    pub fn note_turn(&mut self, cost: u64, took: Duration, demand: Demand) {
        let now = demand.now;
        let began = now.saturating_sub(took);
        if self.slow_turn_from.take_if(|from| (*from..self.timed).contains(&began)).is_some() {
            (self.unqueued, self.latest) = (took, took);
            if took >= TOO_SLOW_TO_GROW {
                self.phase = Phase::Open;
                return;
            }
        }
        match self.phase {
            Phase::Open => {
                self.usual.learn(cost, demand.total(), now);
                if took >= SLOW && self.usual.is_backlog(demand.total()) {
                    (self.latest, self.turn_cost) = (took, cost as f32);
                    let rate = (demand.at_work + cost) as f32 / took.as_secs_f32();
                    match now >= self.next_timing {
                        true => self.begin_timing(rate, demand),
                        false if self.has_grown && !demand.is_overloaded => {}
                        false => self.narrow(rate, demand),
                    }
                }
            }
            Phase::Timing(timing) if timing.drained.is_none_or(|drained| began < drained) => {}
            Phase::Timing(_) => {
                self.add_to_round(cost, took, now);
                self.latest = self.round.mean_time();
            }
            Phase::Narrow { first_demand, .. } => {
                self.add_to_round(cost, took, now);
                if !self.end_round(took, now) {
                    return;
                }
                // Behind a load balancer, a gateway's part of the clients varies by chance.
                let further = (demand.total() - first_demand - 2.0 * first_demand.sqrt()).max(0.0);
                let rate = self.rate(demand);
                let growth = self.strictness(demand).most_growth;
                let most = rate * self.latest.as_secs_f32() * growth;
                let size = self.size_for(rate, demand).min(most)
                    + further / self.turn_cost / TURNS_PER_FURTHER_COST;
                self.phase = match demand.waiting {
                    0 if demand.total() <= self.backlog_from() && !demand.is_overloaded => {
                        Phase::Open
                    }
                    _ => Phase::Narrow { share: (size / demand.total()).min(1.0), first_demand },
                };
            }
        }
    }

    /// By cost.
    fn size(&self, demand: Demand) -> Option<f32> {
        match self.phase {
            Phase::Open => None,
            Phase::Timing(_) => Some(self.turn_cost * TURNS_WHILE_TIMING),
            Phase::Narrow { share, .. } => {
                let least_share = match demand.work {
                    Work::Requests => self.latest.div_duration_f32(LONGEST_HOLD),
                    Work::CostlySteps => 0.0,
                };
                let size = demand.total() * share.max(least_share);
                let usual = self.usual.due_rate(demand.now) * self.latest.as_secs_f32();
                Some(size.max(usual).max(self.turn_cost * LEAST_TURNS))
            }
        }
    }

    /// The cost that passes a narrow window in a second, by Little's law.
    fn rate(&self, demand: Demand) -> f32 {
        self.size(demand).unwrap_or(0.0) / self.latest.as_secs_f32()
    }

    fn strictness(&self, demand: Demand) -> Strictness {
        match demand.work {
            Work::CostlySteps if self.unqueued < SLOW => STRICT,
            _ => LENIENT,
        }
    }

    fn size_for(&self, rate: f32, demand: Demand) -> f32 {
        let Strictness { tolerated_slowdown, least_target, .. } = self.strictness(demand);
        rate * self.unqueued.mul_f32(tolerated_slowdown).max(least_target).as_secs_f32()
    }

    fn narrow(&mut self, rate: f32, demand: Demand) {
        let first_demand = demand.total().max(1.0);
        let share = (self.size_for(rate, demand) / first_demand).min(1.0);
        self.phase = Phase::Narrow { share, first_demand };
        self.round = Round { began: demand.now, ..Round::default() };
    }

    fn begin_timing(&mut self, rate_before: f32, demand: Demand) {
        if demand.now >= self.timed + TIMING_EVERY * 2 {
            (self.timings, self.has_grown) = (0, false);
        }
        self.phase = Phase::Timing(Timing {
            began: demand.now,
            rate_before,
            demand_before: demand.total(),
            time_before: self.latest,
            drained: None,
        });
        self.round = Round::default();
    }

    fn end_timing(&mut self, timing: Timing, drained: Duration, demand: Demand) {
        let now = demand.now;
        self.slow_turn_from = (self.round.turns == 0).then_some(drained);
        self.unqueued = match self.round.turns {
            0 => now.saturating_sub(drained),
            // The turn that is cut short counts too, or only quick ones would.
            turns if demand.at_work > 0 => {
                let began = self.round.last_end + self.rest(demand);
                self.round.mean_time() + now.saturating_sub(began) / turns
            }
            _ => self.round.mean_time(),
        };
        if self.timings > 0 {
            // A few turns can meet a stall, but a queue makes none quicker.
            self.unqueued = self.unqueued.min(timing.time_before);
            self.slow_turn_from.take_if(|_| timing.time_before < LONGEST_ROUND);
        }
        (self.latest, self.timed) = (self.unqueued, now);
        (self.timings, self.has_grown) = (self.timings + 1, false);
        let every = EARLY_TIMING_EVERY.saturating_mul(2u32.saturating_pow(self.timings - 1));
        self.time_again(every.min(TIMING_EVERY), now);
        self.narrow(timing.rate_before, demand);
    }

    /// Whether the backlog grows as that of a steady load does. A flood's timing goes on.
    fn grows(&self, timing: Timing, demand: Demand) -> bool {
        let length = demand.now.saturating_sub(timing.began);
        let usual = self.usual.due_rate(demand.now) * length.as_secs_f32();
        let growth = demand.total() - timing.demand_before;
        let is_flood = demand.is_overloaded || self.began_in_a_flood(timing);
        !is_flood && growth > usual + self.turn_cost * MOST_TURNS_FROM_WAITING_CLIENTS
    }

    fn began_in_a_flood(&self, timing: Timing) -> bool {
        timing.demand_before > self.turn_cost * FLOOD_FROM_TURNS
    }

    /// The first time, the other gateways may not have been timing. The second time, its clients do
    /// not wait for their answers, and a window would only pile them up.
    fn give_timing_up(&mut self, timing: Timing, demand: Demand) {
        let now = demand.now;
        self.latest = timing.time_before;
        if std::mem::replace(&mut self.has_grown, true) {
            self.time_again(TIMING_EVERY, now + TIMING_EVERY / 2);
            self.phase = Phase::Open;
        } else {
            self.time_again(EARLY_TIMING_EVERY, now);
            self.narrow(timing.rate_before, demand);
        }
    }

    fn time_again(&mut self, every: Duration, now: Duration) {
        let next_ms = (now.as_millis() + 1).next_multiple_of(every.as_millis());
        self.next_timing = Duration::from_millis(next_ms as u64);
    }

    fn add_to_round(&mut self, cost: u64, took: Duration, now: Duration) {
        let round = &mut self.round;
        if round.turns == 0 {
            round.began = round.began.max(now.saturating_sub(took));
        }
        (round.turns, round.cost) = (round.turns + 1, round.cost + cost);
        round.last_end = now;
        round.cost_s += cost as f32 * took.as_secs_f32();
    }

    /// Whether the round ends with a turn that `took` so long.
    fn end_round(&mut self, took: Duration, now: Duration) -> bool {
        // A change of the window shows only in the turns that began after it.
        let length = now.saturating_sub(self.round.began);
        if length < took || self.round.turns < TURNS_PER_ROUND && length < LONGEST_ROUND {
            return false;
        }
        let round = std::mem::replace(&mut self.round, Round { began: now, ..Round::default() });
        (self.latest, self.turn_cost) = (round.mean_time(), round.cost as f32 / round.turns as f32);
        true
    }
}
