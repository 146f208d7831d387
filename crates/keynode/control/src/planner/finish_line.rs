//! A job ends with its slowest node. The median node's end is the *finish line*, and a node that will
//! miss it is *behind*: others take its clients' work, and its share of the job if it crawls.
//!
//! Only the leader keeps this, and the caller brings the time. Nothing here bears on a proof.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use keyfall_proto::control::SweepMeter;
use keyfall_types::NodeId;

use super::Loads;
use super::relief::{self, Outlook};
use crate::state::{State, Step};

/// A node's rate is judged over a quarter of its sweep so far, within these bounds.
const RATE_WINDOW: RangeInclusive<Duration> = Duration::from_secs(3)..=Duration::from_mins(1);
const SHORTEST_SWEEP_JUDGED: Duration = Duration::from_millis(1500);
/// How much longer than the median node one must need to count as behind, and to stay so.
const FALLS_BEHIND_AT: f64 = 1.2;
const CATCHES_UP_AT: f64 = 1.1;
/// Leaderships and groups take a few seconds to move.
const LEAST_SECONDS_BEHIND: f64 = 2.0;
/// The rest must carry what these shed.
const NODES_PER_NODE_BEHIND: usize = 4;
/// Most nodes may have ended before this leader saw two of their readings.
const RATE_IF_UNSEEN: f64 = 500e6;

#[derive(Clone, Default)]
pub struct FinishLine {
    /// Relief would then only add to the load.
    pub is_cluster_congested: bool,
    sweeping: BTreeMap<NodeId, Sweeper>,
    /// The median node's, when most were last seen to sweep.
    usual_rate: Option<f64>,
}

#[derive(Clone, Default)]
struct Sweeper {
    /// From the oldest on. Their times are the node's own.
    readings: VecDeque<SweepMeter>,
    first_reading_at: Duration,
    behind_since: Option<Duration>,
    /// By the latest plan that gives it deputies.
    relief_ends_at: Option<Duration>,
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

impl Sweeper {
    fn note(&mut self, reading: SweepMeter) {
        match self.readings.back() {
            Some(last) if last.at == reading.at => return,
            Some(last) if last.at < reading.at && last.bytes_done <= reading.bytes_done => {}
            _ => *self = Self { first_reading_at: reading.at, ..Self::default() },
        }
        self.readings.retain(|earlier| reading.at - earlier.at <= *RATE_WINDOW.end());
        self.readings.push_back(reading);
    }

    fn last(&self) -> &SweepMeter {
        self.readings.back().expect("a sweeper is made for a reading")
    }

    fn watched_for(&self) -> Duration {
        self.last().at - self.first_reading_at
    }

    fn rate(&self, window: Duration) -> f64 {
        let (last, readings) = (self.last(), self.readings.iter().rev().skip(1));
        let first = readings.min_by_key(|first| (last.at - first.at).abs_diff(window));
        first.map_or(0.0, |first| {
            (last.bytes_done - first.bytes_done) as f64 / (last.at - first.at).as_secs_f64()
        })
    }

    /// A node that has just sped up is judged by its new rate.
    fn seconds_left(&self) -> f64 {
        let window = (self.watched_for() / 4).clamp(*RATE_WINDOW.start(), *RATE_WINDOW.end());
        let [long, short] = [window, window / 3].map(|window| self.rate(window));
        self.last().bytes_left as f64 / long.max(short).max(1.0)
    }
}

impl FinishLine {
    /// In how long the nodes that get relief should be rid of their shares.
    /// A plan counts bytes alone, and deputies may stall, so one that is overdue is given as long again.
    pub fn reliefs(&self, now: Duration) -> BTreeMap<NodeId, Duration> {
        let sweepers = self.sweeping.iter();
        sweepers.filter_map(|(id, it)| Some((*id, it.relief_ends_at?.abs_diff(now)))).collect()
    }

    /// Call this each second.
    pub fn advance(&mut self, state: &State, loads: &Loads, now: Duration) -> Vec<Step> {
        let members = state.view.storage_members().map(|(id, _)| id);
        let fit =
            members.filter(|id| state.view.is_fit(*id) && !state.view.condition(*id).catalog_only);
        let meters: BTreeMap<_, _> =
            fit.filter_map(|id| Some((id, loads.get(&id)?.meter))).collect();
        self.sweeping.retain(|id, _| meters.get(id).is_some_and(|meter| meter.bytes_left > 0));
        for (id, meter) in meters.iter().filter(|(_, meter)| meter.bytes_left > 0) {
            self.sweeping.entry(*id).or_default().note(*meter);
        }

        let seconds_left = |id| self.sweeping.get(id).map_or(0.0, Sweeper::seconds_left);
        let line_s = median(meters.keys().map(seconds_left));
        let rate = |id| self.sweeping.get(id).map_or(0.0, |it| it.rate(*RATE_WINDOW.end()));
        let usual_rate = Some(median(meters.keys().map(rate))).filter(|rate| *rate > 0.0);
        self.usual_rate = usual_rate.or(self.usual_rate).filter(|_| !self.sweeping.is_empty());
        self.find_nodes_behind(line_s, meters.len().div_ceil(NODES_PER_NODE_BEHIND), now);
        let mut steps = Vec::new();
        self.forget_lapsed_plans(state);
        if !self.is_cluster_congested {
            steps.extend(self.relieve(state, loads, line_s, now));
        }
        steps.extend(self.marks(state));
        steps
    }

    fn find_nodes_behind(&mut self, line_s: f64, most: usize, now: Duration) {
        let mut sweepers =
            Vec::from_iter(self.sweeping.values_mut().map(|it| (it.seconds_left(), it)));
        sweepers.sort_by(|(a, _), (b, _)| b.total_cmp(a));
        for (rank, (seconds_left, sweeper)) in sweepers.into_iter().enumerate() {
            let factor =
                if sweeper.behind_since.is_some() { CATCHES_UP_AT } else { FALLS_BEHIND_AT };
            let is_behind = rank < most
                && sweeper.watched_for() >= SHORTEST_SWEEP_JUDGED
                && seconds_left > line_s * factor + LEAST_SECONDS_BEHIND;
            sweeper.behind_since = is_behind.then(|| sweeper.behind_since.unwrap_or(now));
        }
    }

    fn forget_lapsed_plans(&mut self, state: &State) {
        let deputies = state.view.groups.values().flat_map(|group| &group.deputies);
        let relieved = BTreeSet::from_iter(deputies.map(|deputy| deputy.member));
        for (_, sweeper) in self.sweeping.iter_mut().filter(|(id, _)| !relieved.contains(id)) {
            sweeper.relief_ends_at = None;
        }
    }

    fn relieve(&mut self, state: &State, loads: &Loads, line_s: f64, now: Duration) -> Vec<Step> {
        let behind = self.sweeping.iter().filter_map(|(id, sweeper)| {
            let behind_for = now - sweeper.behind_since?;
            Some((*id, Outlook { seconds_left: sweeper.seconds_left(), behind_for }))
        });
        let usual_rate = self.usual_rate.unwrap_or(RATE_IF_UNSEEN);
        let plan = relief::plan(state, loads, &behind.collect(), line_s, usual_rate);
        for (id, sweeper) in &mut self.sweeping {
            let ends_at = plan.ends_in.get(id).map(|time| now + *time);
            sweeper.relief_ends_at = ends_at.or(sweeper.relief_ends_at);
        }
        plan.steps
    }

    /// `None` if no mark changes.
    fn marks(&self, state: &State) -> Option<Step> {
        let trailing = self.sweeping.iter().filter(|(_, sweeper)| sweeper.behind_since.is_some());
        let behind: BTreeSet<_> = trailing.map(|(id, _)| *id).collect();
        let conditions = &state.view.conditions;
        let marked = conditions.iter().filter(|(_, it)| it.behind).map(|(id, _)| id);
        (!marked.eq(&behind)).then_some(Step::SetBehind(behind))
    }
}
