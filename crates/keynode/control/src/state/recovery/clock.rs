//! The steady clock across restores.
//!
//! A retention ends at a reading of the clock of the era that set it. So no later era's clock may be
//! ahead of where that one stopped, plus the time since. A restore that hears no disk of the latest era
//! can be, but such a retention comes back only with a disk of that era. Before that disk's node
//! starts, control therefore sets the clock back by whatever it may have gained.

use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::view::{ClusterView, Resumption};
use keyfall_types::{FormatVersion, Start, Timestamp};

use super::{Recall, Recovery};
use crate::state::Clock;
use crate::state::context::Context;

impl Recall {
    /// The latest era before this one that control knows of.
    pub(super) fn previous_era(&self) -> Start {
        self.lowest_readings.keys().copied().fold(self.clock_era, Start::max)
    }
}

impl Recovery {
    pub(in crate::state) fn note_reading(
        &mut self,
        view: &mut ClusterView,
        clock: &mut Clock,
        era: Start,
        reading: Timestamp,
    ) {
        let is_own = !self.is_gathering() && era >= self.least_start;
        if view.format < FormatVersion::V5 || self.recall.is_none() || is_own {
            return;
        }
        let recall = self.recall_mut();
        let lowest = recall.lowest_readings.entry(era.max(recall.unmarked_era)).or_insert(reading);
        *lowest = reading.min(*lowest);
        if !self.is_gathering() {
            let gain = self.take_gains(view);
            self.set_running_clock_back(view, clock, gain);
        }
    }

    /// Takes what a view that is newer than all others says of the clock.
    pub(in crate::state) fn take_resumptions(
        &mut self,
        view: &mut ClusterView,
        clock: &mut Clock,
        later: &ClusterView,
    ) {
        let Some(theirs) = later.restoration.resumptions.last() else { return };
        if self.is_gathering() {
            view.restoration.resumptions = later.restoration.resumptions.clone();
        } else if let Some(mine) =
            view.restoration.resumptions.iter_mut().find(|it| it.era == theirs.era)
        {
            let unknown = theirs.setback.saturating_sub(mine.setback);
            mine.setback += unknown;
            self.set_running_clock_back(view, clock, unknown);
        }
        // A disk has no reading of its own until its second renewal in an era.
        if theirs.era > self.recall_mut().previous_era() {
            self.note_reading(view, clock, theirs.era, theirs.reading);
        }
    }

    /// Call this as the gathering ends, before any storage node has a lease.
    pub(super) fn begin_own_clock(&mut self, view: &mut ClusterView, clock: &mut Clock) {
        if view.format < FormatVersion::V5 {
            return;
        }
        let from = self.recall_mut().clock_era;
        // The highest reading of that era may be from before it set its clock back.
        let inherited = view.restoration.resumptions.iter().find(|it| it.era == from);
        let inherited = inherited.map_or(Duration::ZERO, |it| it.setback);
        clock.set_back(inherited);
        let (era, reading, setback) = (self.least_start, clock.steady_now(), Duration::ZERO);
        view.restoration.resumptions.push(Resumption { from, era, reading, setback });
        let gain = self.take_gains(view);
        clock.set_back(gain);
    }

    /// Notes where a restore in format 4 took up the steady clock, which that format did not
    /// record. It was no later than now. So a disk of an era that the restore did not hear sets the
    /// clock back by at least what was gained.
    pub(in crate::state) fn note_resumption_of_format_4(&mut self, cx: &mut Context) {
        let is_unnoted = cx.view.restoration.resumptions.is_empty() && !self.is_gathering();
        if let Some(from) = self.recall.as_ref().map(|it| it.clock_era).filter(|_| is_unnoted) {
            let (era, reading, setback) = (self.least_start, cx.clock.steady_now(), Duration::ZERO);
            cx.view.restoration.resumptions.push(Resumption { from, era, reading, setback });
        }
    }

    /// How far restores have put the clock ahead of eras that they did not hear. The caller sets it back.
    fn take_gains(&mut self, view: &mut ClusterView) -> Duration {
        let readings = self.recall_mut().lowest_readings.clone();
        let mut gain = Duration::ZERO;
        for resumption in &mut view.restoration.resumptions {
            let carried_on = Timestamp(0).plus(resumption.reading.since(Timestamp(0).plus(gain)));
            let skipped = |era: &Start| resumption.from < *era && *era < resumption.era;
            let unheard = readings.iter().filter(|(era, _)| skipped(era)).map(|(_, it)| *it);
            resumption.reading = unheard.fold(carried_on, Timestamp::min);
            gain += carried_on.since(resumption.reading);
        }
        gain
    }

    fn set_running_clock_back(&mut self, view: &mut ClusterView, clock: &mut Clock, by: Duration) {
        if let Some(own) = view.restoration.resumptions.last_mut().filter(|_| !by.is_zero()) {
            own.setback += by;
            let leases_end = clock.uptime() + view.longest_lease();
            clock.set_back(by);
            self.recall_mut().old_clock_until = leases_end;
        }
    }

    /// A node learns of a setback with its next lease. Until all have, no earlier era's disk starts.
    pub(super) fn check_clock(&self, clock: &Clock, disk_era: Start) -> ControlResult<()> {
        let is_stale = self.recall.as_ref().is_some_and(|it| clock.uptime() < it.old_clock_until);
        if is_stale && disk_era != self.least_start {
            let why =
                "it has set its steady clock back, and waits a few seconds for the nodes to follow";
            return Err(ControlError::Unavailable(why.into()));
        }
        Ok(())
    }

    /// Takes up the clock of the disk's era, if that is the latest so far. Returns how much time the
    /// steady clock has missed by the disk's reading, if it may still catch up.
    pub(in crate::state) fn follow_era(
        &mut self,
        view: &ClusterView,
        clock: &mut Clock,
        era: Start,
        recalled: Timestamp,
    ) -> Option<Duration> {
        let (now, is_gathering) = (clock.steady_now(), self.is_gathering());
        // A control that was restored in format 5 or later corrects its clock once it has gathered.
        if !(is_gathering || view.awaits_disks() && view.restoration.resumptions.is_empty()) {
            return None;
        }
        let recall = self.recall_mut();
        let era = era.max(recall.unmarked_era);
        if era > recall.clock_era {
            recall.clock_era = era;
            clock.set_back(now.since(recalled));
        }
        // Once storage nodes have leases, they may set periods on the readings in those.
        (era == recall.clock_era && is_gathering).then(|| recalled.since(now))
    }
}
