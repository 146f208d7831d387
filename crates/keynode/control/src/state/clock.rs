//! Control's clocks, and the view's record of how the wall clocks stand to them.
//!
//! The steady clock counts only the time for which control has run. The least time adds the downtime
//! that some machine has measured, so the true time is never earlier than that.

use std::mem::take;
use std::time::Duration;

use keyfall_proto::access_log::TOLERATED_LEAD;
use keyfall_proto::grant::Grant;
use keyfall_proto::operator::Order;
use keyfall_proto::view::{
    Act, ClockHistory, ClockStep, ClusterView, Credential, Succession, changes, one_of_each_node,
};
use keyfall_types::{FormatVersion, Timestamp};

use super::stored::Stored;

/// The leader logs the lag again once it has changed by more than this.
pub(super) const LAG_PRECISION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Clock {
    /// The time of the latest command, by the wall clock of its leader.
    now: Timestamp,
    /// Counts the time for which control has run, under all its leaders and on no wall clock.
    uptime: Duration,
    /// As much of control's downtime as some machine's boot clock has measured.
    known_downtime: Duration,
    /// How far the least time is behind the storage nodes' clocks, once control has compared them.
    lag: Option<Duration>,
    /// How far restores have put the steady clock back, because a later era's clock was behind.
    setback: Duration,
    /// The most downtime that a machine has lately measured, whatever the wall clocks say, and the
    /// uptime then.
    measured: Option<(Duration, Duration)>,
}

impl Clock {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            now: take(&mut stored.now),
            uptime: take(&mut stored.uptime),
            known_downtime: take(&mut stored.known_downtime),
            lag: take(&mut stored.clock_lag),
            setback: take(&mut stored.clock_setback),
            measured: take(&mut stored.measured_downtime),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { now, uptime, known_downtime, lag, setback, measured } = self;
        stored.now = now;
        stored.uptime = uptime;
        stored.known_downtime = known_downtime;
        stored.clock_lag = lag;
        stored.clock_setback = setback;
        stored.measured_downtime = measured;
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn uptime(&self) -> Duration {
        self.uptime
    }
}

impl Clock {
    /// How far the least time is ahead of the wall clocks, if the leader should log that.
    /// `wall_clocks` has the reading of each storage node that is up, sorted.
    pub fn new_clock_lead(
        &self,
        view: &ClusterView,
        wall_clocks: &[Timestamp],
    ) -> Option<Duration> {
        view.clocks.new_lead(self.comparable_least_time(view)?, wall_clocks)
    }

    /// The lead for lifecycle rules, if the leader should log a higher one. Only an order lowers it, so no
    /// one machine may raise it. Either most of all storage nodes must be that far behind, those
    /// that are down included, or most of those that are up and most of all key voters. `of_voters`
    /// has the voters' readings, sorted.
    pub fn new_lead_of_rules(
        &self,
        view: &ClusterView,
        wall_clocks: &[Timestamp],
        of_voters: &[Timestamp],
    ) -> Option<Duration> {
        let (least_time, old) = (self.comparable_least_time(view)?, view.lead_of_rules());
        let members = one_of_each_node(view.storage_members().map(|(id, _)| id)).count();
        let with_voters = wall_clocks
            .get(wall_clocks.len() / 2)
            .zip(of_voters.get(view.key_voters().count() / 2))
            .map(|(storage, voters)| storage.max(voters));
        let time = wall_clocks.get(members / 2).into_iter().chain(with_voters).min()?;
        let lead = ClockHistory::default().new_lead(least_time, &[*time])?;
        let new = Credential::rules().lead_after(old, lead, least_time);
        (new > old + LAG_PRECISION).then_some(new)
    }

    /// How far the least time is behind the storage nodes' median wall clock, if the leader should
    /// log that.
    pub fn new_clock_lag(&self, view: &ClusterView, wall_clocks: &[Timestamp]) -> Option<Duration> {
        let lag = wall_clocks.get(wall_clocks.len() / 2)?.since(self.comparable_least_time(view)?);
        self.lag.is_none_or(|old| old.abs_diff(lag) > LAG_PRECISION).then_some(lag)
    }

    /// Whether a gateway whose wall clock shows `now` would refuse the key as expired.
    pub fn has_access_key_expired(&self, view: &ClusterView, id: &str, now: Timestamp) -> bool {
        let lead = view.credential_leads.get(&Credential::access_key(id)).copied();
        let least_time = self.least_time(view).unwrap_or_default().minus(lead.unwrap_or_default());
        view.has_access_key_ended(id, || (now.max(least_time), Some(self.steady_now())))
    }

    /// The date to show for the end of an overlap. The steady clock comes first if the wall clocks
    /// were ahead as it began.
    pub fn end_of_overlap(&self, view: &ClusterView, succession: &Succession) -> Timestamp {
        let now = self.latest_now(view);
        let end = now.plus(succession.steady_end.since(self.steady_now()));
        // The clocks never agree exactly, and the date that was first shown should stay.
        if succession.ends_at.since(end) > LAG_PRECISION * 5 { end } else { succession.ends_at }
    }

    fn comparable_least_time(&self, view: &ClusterView) -> Option<Timestamp> {
        // A restored control's steady clock may still leap, as disks bring their readings.
        self.least_time(view).filter(|_| view.format >= FormatVersion::V6 && !view.awaits_disks())
    }

    /// The later of the storage nodes' time and the least time. The leader's clock has no part in it.
    pub(super) fn gateways_time(&self, view: &ClusterView) -> Option<Timestamp> {
        Some(self.comparable_least_time(view)?.plus(self.lag?))
    }

    /// The leader's time, as far as the gateways' bears it out. Control knows the latter only
    /// roughly, so it alone would begin a period early even when all clocks are right.
    pub(super) fn now_near_gateways(&self, view: &ClusterView) -> Timestamp {
        let Some(time) = self.gateways_time(view) else { return self.now };
        self.now.clamp(time, time.plus(LAG_PRECISION * 2))
    }

    pub(super) fn note_clock_lead(&mut self, view: &mut ClusterView, lead: Duration) {
        let Some(least_time) = self.least_time(view) else { return };
        let steady = self.steady_now();
        view.clocks.upgraded_at.get_or_insert(steady);
        view.clocks.note_lead(lead, least_time);
        let mut leads = view.credential_leads.clone();
        leads.remove(&Credential::rules());
        for (credential, own) in leads {
            let own = credential.lead_after(own, lead, least_time);
            set_lead(view, credential, own);
        }
    }

    pub(super) fn time_credentials_since(&mut self, view: &mut ClusterView, before: &ClusterView) {
        let has_lead = view.clocks.lead().is_some_and(|lead| !lead.is_zero());
        let Some(least_time) = self.least_time(view).filter(|_| has_lead) else { return };
        let keys = changes(&before.access_keys, &view.access_keys).map(|(id, key)| {
            (Credential::access_key(id), key.and_then(|it| it.rights.expires_at()))
        });
        let tokens = changes(&before.admins, &view.admins).map(|(name, entry)| {
            let end = entry.and_then(|it| Grant::of_entry(it.as_ref()?)?.1.expires_at);
            (Credential::token(name), end)
        });
        for (credential, end) in Vec::from_iter(keys.chain(tokens)) {
            let lead = end.map(|end| view.clocks.lead_for(end, least_time));
            set_lead(view, credential, lead.unwrap_or_default());
        }
    }

    /// Tells the state, before a command, what control's steady clock read as that was proposed.
    pub fn run_until(&mut self, steady: Timestamp) {
        self.uptime = self.uptime.max(Duration::from_millis(steady.0));
    }

    /// The reading that commands carry, which never goes back.
    pub fn logged_clock(&self) -> Timestamp {
        Timestamp(0).plus(self.uptime)
    }

    /// The steady clock, as of the latest command.
    pub fn steady_now(&self) -> Timestamp {
        self.steady_at(self.logged_clock())
    }

    pub fn steady_at(&self, logged: Timestamp) -> Timestamp {
        Timestamp(0).plus(logged.since(Timestamp(0).plus(self.setback)))
    }

    /// A time that has come whatever the wall clocks say. `None` before format 4.
    pub fn least_time(&self, view: &ClusterView) -> Option<Timestamp> {
        (view.format >= FormatVersion::V4).then(|| self.steady_now().plus(self.known_downtime))
    }

    /// Notes that `time` has come, and counts the difference as downtime. The steady clock itself
    /// must not catch up, since periods have been set on it meanwhile. The wall clock caps `time`,
    /// so that a boot clock that runs fast does not add up.
    pub fn note_least_time(&mut self, time: Timestamp) {
        self.known_downtime = self.known_downtime.max(time.min(self.now).since(self.steady_now()));
    }

    /// Takes a node's word that `time` has come, and returns the outage that only this shows.
    pub(super) fn new_outage(&mut self, view: &ClusterView, time: Timestamp) -> Option<Duration> {
        if view.format < FormatVersion::V8 {
            return None;
        }
        let downtime = time.since(self.steady_now());
        // Nodes forget what control has not taken, at the rate by which their clocks may gain.
        let known = self.measured.map_or(downtime, |(measured, at)| {
            measured.saturating_sub(self.uptime.saturating_sub(at) / 50)
        });
        self.measured = Some((known.max(downtime), self.uptime));
        Some(downtime.saturating_sub(known)).filter(|it| *it > LAG_PRECISION * 2)
    }

    /// The gateways' time, if the leader's clock is ahead of that. No record of the access log that
    /// is made from now on has an earlier date.
    pub(super) fn time_if_leader_is_ahead(&self, view: &ClusterView) -> Option<Timestamp> {
        let time =
            self.gateways_time(view).filter(|time| self.now.since(*time) > TOLERATED_LEAD)?;
        Some(time.minus(LAG_PRECISION))
    }

    /// The later of the leader's time and the gateways'. A leader whose clock is behind must not
    /// end a gap in the access log early.
    pub(super) fn latest_now(&self, view: &ClusterView) -> Timestamp {
        let time = self.gateways_time(view).filter(|time| time.since(self.now) > LAG_PRECISION);
        time.map_or(self.now, |time| time.plus(LAG_PRECISION))
    }

    /// Moves the clock on by time that passed between a backup and the disks' last readings.
    pub(super) fn skip_time(&mut self, missed: Duration) {
        self.uptime += missed;
        // Control may already have counted that time as downtime.
        self.known_downtime = self.known_downtime.saturating_sub(missed);
    }

    pub(super) fn act(&self, order: &Order) -> Act {
        Act { actor: order.actor.clone(), time: self.now, ..Act::default() }
    }

    /// The stamp of a revocation, below which no request's will be from now on.
    pub(super) fn stamp_revocation(&self, view: &mut ClusterView) -> Option<Timestamp> {
        view.stamp(self.steady_now()).inspect(|stamp| view.clocks.least_stamp = *stamp)
    }

    pub(super) fn set_back(&mut self, by: Duration) {
        self.setback += by;
    }

    pub(super) fn note_lag(&mut self, lag: Duration) {
        self.lag = Some(lag);
    }

    pub(super) fn begin_command(&mut self, time: Timestamp) {
        self.now = time;
    }
}

pub(super) fn note_clock_step(view: &mut ClusterView, step: ClockStep) {
    view.clocks.note_step(step);
    if view.format >= FormatVersion::V7 {
        let jobs = view.tenants.values().filter_map(|it| Some(it.exposure.as_ref()?.job));
        let last_job = jobs.max().unwrap_or_default();
        view.clocks.note_setback(step, last_job);
    }
}

/// Takes the lead for lifecycle rules from a later view. Control cannot measure it again, as the
/// clocks may have been corrected since the backup and be fast again now.
pub(super) fn take_lead_of_rules(view: &mut ClusterView, later: &ClusterView) {
    if view.format >= FormatVersion::V6 {
        raise_lead_of_rules(view, later.lead_of_rules());
    }
}

pub(super) fn take_order_of_reads(view: &mut ClusterView, later: &ClusterView) {
    if view.format >= FormatVersion::V7 {
        view.clocks.take_setbacks(&later.clocks);
    }
    view.clocks.least_stamp = view.clocks.least_stamp.max(later.clocks.least_stamp);
}

pub(super) fn end_delay_of_rules(view: &mut ClusterView) {
    set_lead(view, Credential::rules(), view.lead_of_rules() - view.delay_of_rules());
}

pub(super) fn raise_lead_of_rules(view: &mut ClusterView, lead: Duration) {
    set_lead(view, Credential::rules(), view.lead_of_rules().max(lead));
}

fn set_lead(view: &mut ClusterView, credential: Credential, lead: Duration) {
    match lead {
        Duration::ZERO => view.credential_leads.remove(&credential),
        _ => view.credential_leads.insert(credential, lead),
    };
}
