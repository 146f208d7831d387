//! Tells control how the sweeps stand, and the scheduler how fast their deadlines need them to go.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use keyfall_member::Member;
use keyfall_proto::control::SweepMeter;
use keyfall_proto::view::{ClusterView, Job, Steering};
use keyfall_sched::Class;
use keyfall_types::{NodeId, TenantId, Timestamp};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::steering::ByteCounts;
use crate::sweep::Sweep;

const PUBLISH_EVERY: Duration = Duration::from_millis(500);
/// Thousands of jobs may begin at once.
const PUBLISH_AT_MOST_EVERY: Duration = Duration::from_millis(25);
/// A report looks at every unfinished sweep, so with thousands the reports come less often.
const PAUSE_PER_SWEEP: Duration = Duration::from_micros(100);
/// A sweep goes in bursts, and the time left must not jump with them.
const RATE_WINDOW: Duration = Duration::from_secs(30);
const MAX_SWEEPS_SHOWN: usize = 32;

#[derive(Default)]
pub struct ProgressReports {
    unfinished: Mutex<BTreeMap<TenantId, Weak<Sweep>>>,
    changed: Notify,
    pub counts: Arc<ByteCounts>,
}

/// Whether another node is reached at the same host.
fn shares_machine(view: &ClusterView, me: NodeId) -> bool {
    let host_of = |id| Some(view.nodes.get(id)?.address.rsplit_once(':')?.0);
    let mut others = view.nodes.keys().filter(|id| id.node() != me.node() && view.is_up(**id));
    host_of(&me).is_some_and(|mine| others.any(|id| host_of(id) == Some(mine)))
}

/// Work aims at half time, which leaves time for the proof and for what goes wrong.
fn seconds_to_half_time(job: &Job, view: &ClusterView, now: Timestamp) -> f64 {
    let margin = job.time_allowed.unwrap_or(view.settings.job_deadline) / 2;
    job.deadline.since(now).saturating_sub(margin).as_secs_f64().max(1.0)
}

/// While a node is being evicted, jobs wait for copies too. This disk sends or takes no more of a
/// tenant than it holds.
pub fn set_need_of_rebuilds<'a>(member: &Member, sweeps: impl Iterator<Item = &'a Arc<Sweep>>) {
    let (view, now) = (member.view(), member.control_clock().unwrap_or_else(Timestamp::now));
    let is_leaving = |node: &NodeId| view.is_denied_keys(*node) && !view.is_evicted(*node);
    let is_any_leaving = view.nodes.keys().any(is_leaving);
    let needs = sweeps.filter(|sweep| is_any_leaving && !sweep.steered.is_paused()).map(|sweep| {
        let progress = sweep.progress();
        let bytes = progress.bytes_done + progress.bytes_left;
        bytes as f64 / seconds_to_half_time(&sweep.orders().job, &view, now)
    });
    member.scheduler().set_need(Class::Rebuild, needs.sum());
}

impl ProgressReports {
    pub fn show(&self, sweep: &Arc<Sweep>) {
        self.unfinished.lock().insert(sweep.tenant, Arc::downgrade(sweep));
        self.changed.notify_one();
    }

    pub fn hide(&self, member: &Member, tenant: TenantId) {
        let mut unfinished = self.unfinished.lock();
        if unfinished.remove(&tenant).is_some() {
            member.update_load(|load| load.sweeps.retain(|(shown, _)| *shown != tenant));
            self.changed.notify_one();
        }
    }

    pub fn count_unfinished(&self) -> u32 {
        self.unfinished.lock().len() as u32
    }

    pub async fn keep_publishing(&self, member: &Member) {
        let (began, mut samples) = (Instant::now(), VecDeque::new());
        loop {
            let (now, swept) = (Instant::now(), self.counts.tried.get());
            let works = |sweep: &Weak<Sweep>| {
                sweep.upgrade().is_some_and(|sweep| !sweep.steered.is_paused())
            };
            if !self.unfinished.lock().values().any(works) {
                samples.clear();
            }
            samples.retain(|(at, _)| now - *at <= RATE_WINDOW);
            samples.push_back((now, swept));
            let (since, before) = samples[0];
            let bytes_per_s =
                (swept - before) as f64 / (now - since).max(PUBLISH_EVERY).as_secs_f64();
            let meter =
                SweepMeter { at: now - began, bytes_done: swept, bytes_read: swept, bytes_left: 0 };
            if self.publish(member, bytes_per_s as u64, meter) {
                sleep(PUBLISH_AT_MOST_EVERY.max(PAUSE_PER_SWEEP * self.count_unfinished())).await;
                timeout(PUBLISH_EVERY, self.changed.notified()).await.ok();
            } else {
                self.changed.notified().await;
                samples.clear();
            }
        }
    }

    /// Returns whether any sweep is unfinished.
    fn publish(&self, member: &Member, bytes_per_s: u64, mut meter: SweepMeter) -> bool {
        let unfinished = self.unfinished.lock();
        let now = member.control_clock().unwrap_or_else(Timestamp::now);
        let view = member.view();
        let (mut need, mut sweeps) = (0.0, Vec::new());
        let all = unfinished.values().filter_map(Weak::upgrade);
        let all: Vec<_> = all.map(|sweep| (sweep.progress(), sweep)).collect();
        let any_lacks_keys = all.iter().any(|(progress, _)| progress.lacks_keys);
        for (mut progress, sweep) in all {
            let orders = sweep.orders();
            progress.lacks_keys |=
                any_lacks_keys && progress.trouble.is_none() && sweep.waits_for_turn_or_keys();
            if !sweep.steered.is_paused() {
                need += progress.bytes_left as f64 / seconds_to_half_time(&orders.job, &view, now);
            }
            if *sweep.steered.steering.borrow() == Steering::default() && !progress.is_held_up() {
                meter.bytes_left += progress.bytes_left;
            }
            sweeps.push((sweep.tenant, progress));
        }
        member.scheduler().set_need(Class::Sweep, need);
        sweeps.sort_by_key(|(_, p)| {
            (p.stuck.is_empty() && p.trouble.is_none(), p.lacks_keys, Reverse(p.bytes_left))
        });
        sweeps.truncate(MAX_SWEEPS_SHOWN);
        let is_busy = !sweeps.is_empty();
        let is_behind = is_busy && view.condition(member.me()).behind;
        member.scheduler().set_position(is_behind, shares_machine(&view, member.me()));
        member.update_load(|load| {
            load.sweep_bytes_per_s = if is_busy { bytes_per_s } else { 0 };
            (load.sweeps, load.meter) = (sweeps, meter);
        });
        is_busy
    }
}
