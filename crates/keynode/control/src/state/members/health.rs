//! What each node can do, by its own word and its peers', and for how long it has been unable to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::control::KeyGaps;
use keyfall_proto::limping::Limp;
use keyfall_proto::standing::{Standing, Work};
use keyfall_proto::view::{ClusterView, Condition};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, NodeId, TenantId};

use super::Members;
use super::departures::Reason;
use super::places::note_place;
use crate::state::context::Context;
use crate::state::{Clock, Recovery, Surveys};

impl Members {
    /// For how long control has run while the node was down or sick.
    pub fn unfit_for(&self, clock: &Clock, id: NodeId) -> Duration {
        self.records[&id].unfit_since.map_or(Duration::ZERO, |since| clock.uptime() - since)
    }

    /// Marks the nodes that limp. A mark makes its node sick or well at the node's next renewal.
    pub(in crate::state) fn set_limping(
        &mut self,
        cx: &mut Context,
        limps: &BTreeMap<NodeId, Limp>,
    ) {
        for id in self.records.keys().copied().collect::<Vec<_>>() {
            cx.change_condition(id, |condition| condition.limp = limps.get(&id).copied());
        }
    }

    pub(in crate::state) fn set_restless(
        &mut self,
        cx: &mut Context,
        grades: &BTreeMap<NodeId, u8>,
    ) {
        for id in self.records.keys().copied().collect::<Vec<_>>() {
            cx.change_condition(id, |it| it.restlessness = grades.get(&id).copied().unwrap_or(0));
        }
    }

    /// Call this whenever the node may have become fit or unfit.
    pub(in crate::state) fn note_fitness(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        id: NodeId,
    ) {
        if cx.view.is_fit(id) {
            self.records[&id].unfit_since = None;
            self.forgive_silence(cx, recovery, surveys, id);
        } else if cx.view.format >= FormatVersion::V2 {
            let record = &mut self.records[&id];
            record.unfit_since.get_or_insert(cx.clock.uptime());
            record.interrupted_at = cx.clock.now();
            record.service.stamp = cx.view.stamp(cx.clock.steady_now());
        }
    }

    /// Call this whenever the node's departure may have begun or ended.
    pub(in crate::state) fn note_rights(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
    ) {
        let leaving = self.records[&id].departure.as_ref();
        // An operator may resume a node that is gone, so that a restore goes on without it. Its
        // disk is still empty then.
        let stays_empty = leaving.is_some() || !recovery.has_started_since_restore(cx.view, id);
        let barred = leaving.is_some_and(|leaving| leaving.reason == Reason::Evict);
        let draining = leaving.is_some_and(|leaving| leaving.reason == Reason::Drain)
            && cx.view.format >= FormatVersion::V5;
        cx.change_condition(id, |it| {
            (it.barred, it.draining, it.has_erased_all) = (barred, draining, false);
            it.gets_names &= barred;
            it.has_emptied_disk &= stays_empty;
        });
    }

    pub(in crate::state) fn mark(
        &mut self,
        cx: &mut Context,
        marked: &BTreeSet<NodeId>,
        flag: fn(&mut Condition) -> &mut bool,
    ) {
        for id in self.records.keys().copied().collect::<Vec<_>>() {
            cx.change_condition(id, |condition| *flag(condition) = marked.contains(&id));
        }
    }

    /// Whether every voter that is up has looked for this key in vain.
    pub fn has_lost_key(&self, view: &ClusterView, owner: TenantId, version: KeyVersion) -> bool {
        let mut up = view.key_voters().filter(|voter| view.is_up(*voter)).peekable();
        up.peek().is_some() && up.all(|voter| self.records[&voter].keys.lacks(owner, version))
    }

    pub(in crate::state) fn unrivalled_files(
        &self,
        view: &ClusterView,
        files: fn(&KeyGaps) -> &Vec<(TenantId, KeyVersion, Fingerprint)>,
    ) -> Vec<((TenantId, KeyVersion), Fingerprint)> {
        let mut found = BTreeMap::<_, BTreeSet<_>>::new();
        let gaps = view.key_voters().filter_map(|id| self.records[&id].keys.gaps.as_ref());
        for (tenant, version, fingerprint) in gaps.flat_map(files) {
            found.entry((*tenant, *version)).or_default().insert(*fingerprint);
        }
        found.retain(|_, keys| keys.len() == 1);
        found.into_iter().filter_map(|(name, keys)| Some((name, *keys.first()?))).collect()
    }

    /// Puts the node's own word into its condition. Returns whether that has made it unfit.
    pub(in crate::state) fn judge_standing(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        standing: &mut Standing,
    ) -> bool {
        let was_fit = cx.view.is_fit(id);
        let crashes = self.records[&id].crashes.trouble(cx.clock.uptime());
        standing.troubles.extend(crashes.map(|why| (Work::Running, why)));
        let format = cx.view.format;
        cx.change_condition(id, |condition| {
            condition.sick =
                standing.is_sick(format) || condition.limp.is_some_and(|it| it.is_sickness);
            condition.full = standing.is_full();
            condition.catalog_only = standing.catalog_only;
            condition.groups_short = standing.copies_missing.keys().copied().collect();
        });
        was_fit && !cx.view.is_fit(id)
    }

    /// Returns the standing that it replaces.
    pub(in crate::state) fn keep_standing(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        standing: Standing,
    ) -> Option<Standing> {
        // From format 7 a node sends its place, and control refuses a start on a bare mount point.
        // Only older nodes are marked as unmounted instead.
        if standing.place.is_none() || cx.view.condition(id).is_unmounted() {
            self.note_segments_depth(cx, id, standing.segments_depth);
        }
        note_place(cx, id, standing.place);
        let record = &mut self.records[&id];
        // Each change of capacity moves groups, so control ignores the small ones that a shared
        // file system causes.
        if standing.capacity_bytes.abs_diff(record.capacity_bytes) > record.capacity_bytes / 10
            && standing.capacity_bytes > 0
        {
            record.capacity_bytes = standing.capacity_bytes;
        }
        let earlier = record.standing.replace(standing);
        self.note_log_hand_over(cx.view, id);
        earlier
    }

    /// Shows in the view whether a leaving node has emptied its disk, so that a restore learns it.
    pub(in crate::state) fn publish_emptied_disk(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
    ) {
        let is_empty =
            cx.view.format >= FormatVersion::V6 && self.has_emptied_disk(cx.view, recovery, id);
        cx.change_condition(id, |condition| condition.has_emptied_disk = is_empty);
    }

    /// Control's uptime has leapt by time in which it saw no node, so no outage may grow by that.
    pub(in crate::state) fn postpone_outages(&mut self, by: Duration) {
        for id in self.records.keys().copied().collect::<Vec<_>>() {
            let since = &mut self.records[&id].unfit_since;
            *since = since.map(|since| since + by);
        }
    }
}
