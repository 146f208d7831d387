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

use super::Recall;
use crate::state::State;

impl Recall {
    /// The latest era before this one that control knows of.
    pub(super) fn previous_era(&self) -> Start {
        self.lowest_readings.keys().copied().fold(self.clock_era, Start::max)
    }
}

impl State {
    /// A backup's steady clock is as old as the backup. Each storage disk brings its last reading.
    /// Only those of the latest era count: it may have missed time, and then set periods on its clock.
    pub fn resume_clock(&mut self, era: Start, recalled: Timestamp) {
        // A control that was restored in format 5 corrects its clock once it has gathered.
        if self.is_gathering()
            || self.awaits_disks() && self.view.restoration.resumptions.is_empty()
        {
            let (now, is_gathering) = (self.steady_now(), self.is_gathering());
            let recall = self.recall_mut();
            let era = era.max(recall.unmarked_era);
            if era > recall.clock_era {
                recall.clock_era = era;
                recall.clock_setback += now.since(recalled);
            }
            // Once storage nodes have leases, they may set periods on what those say.
            if era == recall.clock_era && is_gathering {
                self.skip_time(recalled.since(now));
            }
        }
        self.note_reading(era, recalled);
        self.note_least_time(recalled);
    }

    fn skip_time(&mut self, missed: Duration) {
        self.uptime += missed;
        // That time may have passed for downtime.
        self.known_downtime = self.known_downtime.saturating_sub(missed);
        // No node was seen to be unfit in that time.
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            let since = &mut self.nodes[&id].unfit_since;
            *since = since.map(|since| since + missed);
        }
    }

    fn note_reading(&mut self, era: Start, reading: Timestamp) {
        let is_own = !self.is_gathering() && era >= self.least_start;
        if self.format() < FormatVersion::V5 || self.recall.is_none() || is_own {
            return;
        }
        let recall = self.recall_mut();
        let lowest = recall.lowest_readings.entry(era.max(recall.unmarked_era)).or_insert(reading);
        *lowest = reading.min(*lowest);
        if !self.is_gathering() {
            let gain = self.take_gains();
            self.set_running_clock_back(gain);
        }
    }

    /// Takes what a view that is newer than all others says of the clock.
    pub(in crate::state) fn take_resumptions(&mut self, later: &ClusterView) {
        let Some(theirs) = later.restoration.resumptions.last() else { return };
        if self.is_gathering() {
            self.view.restoration.resumptions = later.restoration.resumptions.clone();
        } else if let Some(mine) =
            self.view.restoration.resumptions.iter_mut().find(|it| it.era == theirs.era)
        {
            let unknown = theirs.setback.saturating_sub(mine.setback);
            mine.setback += unknown;
            self.set_running_clock_back(unknown);
        }
        // A disk has no reading of its own until its second renewal in an era.
        if theirs.era > self.recall_mut().previous_era() {
            self.note_reading(theirs.era, theirs.reading);
        }
    }

    /// Call this as the gathering ends, before any storage node has a lease.
    pub(super) fn begin_own_clock(&mut self) {
        if self.format() < FormatVersion::V5 {
            return;
        }
        let from = self.recall_mut().clock_era;
        // The highest reading of that era may be from before it set its clock back.
        let inherited = self.view.restoration.resumptions.iter().find(|it| it.era == from);
        let inherited = inherited.map_or(Duration::ZERO, |it| it.setback);
        self.recall_mut().clock_setback += inherited;
        let (era, reading, setback) = (self.least_start, self.steady_now(), Duration::ZERO);
        self.view.restoration.resumptions.push(Resumption { from, era, reading, setback });
        let gain = self.take_gains();
        self.recall_mut().clock_setback += gain;
    }

    /// A restore in format 4 did not note where it took the clock up. That was no later than now, so a
    /// disk of an era that it did not hear sets the clock back by at least what was gained.
    pub(in crate::state) fn note_resumption_of_format_4(&mut self) {
        let is_unnoted = self.view.restoration.resumptions.is_empty() && !self.is_gathering();
        if let Some(from) = self.recall.as_ref().map(|it| it.clock_era).filter(|_| is_unnoted) {
            let (era, reading, setback) = (self.least_start, self.steady_now(), Duration::ZERO);
            self.view.restoration.resumptions.push(Resumption { from, era, reading, setback });
        }
    }

    /// How far restores have put the clock ahead of eras that they did not hear. The caller sets it back.
    fn take_gains(&mut self) -> Duration {
        let readings = self.recall_mut().lowest_readings.clone();
        let mut gain = Duration::ZERO;
        for resumption in &mut self.view.restoration.resumptions {
            let carried_on = Timestamp(0).plus(resumption.reading.since(Timestamp(0).plus(gain)));
            let skipped = |era: &Start| resumption.from < *era && *era < resumption.era;
            let unheard = readings.iter().filter(|(era, _)| skipped(era)).map(|(_, it)| *it);
            resumption.reading = unheard.fold(carried_on, Timestamp::min);
            gain += carried_on.since(resumption.reading);
        }
        gain
    }

    fn set_running_clock_back(&mut self, by: Duration) {
        if let Some(own) = self.view.restoration.resumptions.last_mut().filter(|_| !by.is_zero()) {
            own.setback += by;
            let leases_end = self.uptime + self.longest_lease();
            let recall = self.recall_mut();
            recall.clock_setback += by;
            recall.old_clock_until = leases_end;
        }
    }

    /// A node learns of a setback with its next lease. Until all have, no earlier era's disk starts.
    pub(super) fn check_clock(&self, disk_era: Start) -> ControlResult<()> {
        let is_stale = self.recall.as_ref().is_some_and(|it| self.uptime < it.old_clock_until);
        if is_stale && disk_era != self.least_start {
            let why =
                "it has set its steady clock back, and waits a few seconds for the nodes to follow";
            return Err(ControlError::Unavailable(why.into()));
        }
        Ok(())
    }
}
