//! What each node can do, by its own word and its peers', and for how long it has been unable to.

pub(super) mod crashes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::limping::Limp;
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::Condition;
use keyfall_types::{FormatVersion, NodeId, Timestamp};

use super::{Reason, State};

impl State {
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
        let setback = self.recall.as_ref().map_or(Duration::ZERO, |recall| recall.clock_setback);
        Timestamp(0).plus(logged.since(Timestamp(0).plus(setback)))
    }

    /// A time that has come whatever the wall clocks say. `None` before format 4.
    pub fn least_time(&self) -> Option<Timestamp> {
        (self.format() >= FormatVersion::V4).then(|| self.steady_now().plus(self.known_downtime))
    }

    /// The steady clock itself must not catch up, since periods have been set on it meanwhile. The
    /// wall clock only keeps a boot clock that runs fast from adding up.
    pub fn note_least_time(&mut self, time: Timestamp) {
        self.known_downtime = self.known_downtime.max(time.min(self.now).since(self.steady_now()));
    }

    /// For how long control has run while the node was down or sick.
    pub fn unfit_for(&self, id: NodeId) -> Duration {
        self.nodes[&id].unfit_since.map_or(Duration::ZERO, |since| self.uptime - since)
    }

    pub(super) fn note_standing(&mut self, id: NodeId, mut standing: Standing) {
        let was_fit = self.view.is_fit(id);
        let crashes = self.nodes[&id].crashes.trouble(self.uptime);
        standing.troubles.extend(crashes.map(|why| (Work::Running, why)));
        let format = self.format();
        self.change_condition(id, |condition| {
            condition.sick =
                standing.is_sick(format) || condition.limp.is_some_and(|it| it.is_sickness);
            condition.full = standing.is_full();
            condition.catalog_only = standing.catalog_only;
            condition.groups_short = standing.copies_missing.keys().copied().collect();
        });
        if was_fit && !self.view.is_fit(id) {
            self.end_waits_for_backup();
        }
        // A node sends its place from format 7 on, and is then refused where it used to be marked.
        if standing.place.is_none() || self.view.condition(id).is_unmounted() {
            self.note_segments_depth(id, standing.segments_depth);
        }
        self.note_place(id, standing.place);
        let takes_no_groups = standing.catalog_only && format >= FormatVersion::V6;
        if standing.is_full() || standing.fill_failure.is_some() || takes_no_groups {
            self.give_up_returns(id);
        }
        let record = &mut self.nodes[&id];
        // Groups move with each change, so the small ones of a shared file system do not count.
        if standing.capacity_bytes.abs_diff(record.capacity_bytes) > record.capacity_bytes / 10
            && standing.capacity_bytes > 0
        {
            record.capacity_bytes = standing.capacity_bytes;
        }
        let handed_over_at = standing.log_handed_over_at;
        let earlier = record.standing.replace(standing).and_then(|it| it.log_handed_over_at);
        self.note_log_hand_over(id);
        self.note_return_of_excused(id);
        let is_empty = format >= FormatVersion::V6 && self.has_emptied_disk(id);
        self.change_condition(id, |condition| condition.has_emptied_disk = is_empty);
        // Departures wait for no node that is sick.
        if handed_over_at.is_some()
            && (handed_over_at != earlier || was_fit && !self.view.is_fit(id))
        {
            self.advance_departures();
        }
    }

    /// A node becomes sick or well by this with its next renewal, as it does by its own word.
    pub(super) fn set_limping(&mut self, limps: &BTreeMap<NodeId, Limp>) {
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.change_condition(id, |condition| condition.limp = limps.get(&id).copied());
        }
    }

    pub(super) fn set_restless(&mut self, grades: &BTreeMap<NodeId, u8>) {
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.change_condition(id, |it| it.restlessness = grades.get(&id).copied().unwrap_or(0));
        }
    }

    /// Call this whenever the node may have become fit or unfit.
    pub(super) fn note_fitness(&mut self, id: NodeId) {
        if self.view.is_fit(id) {
            self.nodes[&id].unfit_since = None;
            self.forgive_silence(id);
        } else if self.format() >= FormatVersion::V2 {
            let record = &mut self.nodes[&id];
            record.unfit_since.get_or_insert(self.uptime);
            record.interrupted_at = self.now;
        }
    }

    /// Call this whenever the node's departure may have begun or ended.
    pub(super) fn note_rights(&mut self, id: NodeId) {
        let leaving = self.nodes[&id].departure.as_ref();
        // An operator resumes a node that is gone, so that a restore goes on without it.
        let stays_empty = leaving.is_some() || !self.has_started_since_restore(id);
        let barred = leaving.is_some_and(|leaving| leaving.reason == Reason::Evict);
        let draining = leaving.is_some_and(|leaving| leaving.reason == Reason::Drain)
            && self.format() >= FormatVersion::V5;
        self.change_condition(id, |it| {
            (it.barred, it.draining, it.has_erased_all) = (barred, draining, false);
            it.gets_names &= barred;
            it.has_emptied_disk &= stays_empty;
        });
    }

    pub(super) fn mark(
        &mut self,
        marked: &BTreeSet<NodeId>,
        flag: fn(&mut Condition) -> &mut bool,
    ) {
        for id in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.change_condition(id, |condition| *flag(condition) = marked.contains(&id));
        }
    }

    pub(super) fn change_condition(&mut self, id: NodeId, change: impl FnOnce(&mut Condition)) {
        let mut condition = self.view.condition(id).clone();
        change(&mut condition);
        if condition == *self.view.condition(id) || self.format() < FormatVersion::V2 {
            return;
        }
        if condition == Condition::default() {
            self.view.conditions.remove(&id);
        } else {
            self.view.conditions.insert(id, condition);
        }
    }
}
