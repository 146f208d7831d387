//! Starts, incarnations and leases (rule 11).

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::control::{KeyReport, KmsUse};
use keyfall_proto::lease::{DiskMark, Register, Registered, Renewal};
use keyfall_proto::view::{ClusterView, Membership, NodeKind};
use keyfall_types::{DiskCounter, FormatVersion, NodeId, Revision, Start};

use super::Members;
use super::disks::note_folder_wait;
use super::further_disks::take_disks_along;
use crate::state::context::Context;
use crate::state::{Clock, Recovery};

impl Members {
    /// Whether a process with this nonce is the node's latest start.
    pub fn is_registered(&self, node: NodeId, nonce: u64) -> bool {
        self.earlier_answer(node, nonce).is_some()
    }

    fn lapse_with_start(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        recovery: &Recovery,
        id: NodeId,
        disk: Option<DiskMark>,
    ) {
        if view.format >= FormatVersion::V2 {
            let record = &mut self.records[&id];
            (record.standing, record.interrupted_at) = (None, clock.now());
            // A disk that has run may have joined after the backup that control was restored from.
            if view.nodes[&id].start == Start(0) && disk.is_none() {
                record.former_groups.get_or_insert_default();
                let is_noted = view.format >= FormatVersion::V5;
                record.joined = is_noted.then_some((recovery.least_start().next(), clock.now()));
            }
        }
    }

    /// Whether the renewal was sent before the node's lease last ran out. The network may deliver
    /// it late, when the node has missed writes, so its word on compared copies does not count. A
    /// node uses its next lease only with a later view.
    fn is_outdated_renewal(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        id: NodeId,
        renewal: &Renewal,
    ) -> bool {
        if view.format < FormatVersion::V5 {
            return false;
        }
        if !view.is_up(id) {
            self.records[&id].lapsed_at = view.revision;
        }
        // A new leader may get the renewal before it has committed the lease's end, so its age
        // counts too.
        let age = renewal.least_time.zip(clock.least_time(view)).map(|(sent, now)| now.since(sent));
        renewal.fenced < self.records[&id].lapsed_at || age > Some(view.longest_silence())
    }

    /// The answer that the node's latest start got, if that had this nonce.
    pub(in crate::state) fn earlier_answer(&self, id: NodeId, nonce: u64) -> Option<Registered> {
        let (registered, answer) = self.records.get(&id)?.registration.clone()?;
        (registered == nonce).then_some(answer)
    }

    /// Gives the node its next start. Call this once its disk is known.
    pub(in crate::state) fn begin_start(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
        request: Register,
    ) -> Registered {
        let Register { nonce, kind, address, zone, disk, token, .. } = request;
        let counter = self.first_counter(cx.view, id, disk);
        self.lapse_with_start(cx.view, cx.clock, recovery, id, disk);
        cx.change_condition(id, |condition| condition.has_emptied_disk = false);
        let (node, record) = (&mut cx.view.nodes[&id], &mut self.records[&id]);
        record.tokens.note(token, cx.clock.now());
        if token.join_by.is_none() && token.host.is_none() && cx.view.format >= FormatVersion::V4 {
            record.tokens.note_unnumbered_host(cx.clock.now());
        }
        (node.address, node.zone, node.start) =
            (address, zone, node.start.max(recovery.least_start()).next());
        if kind == NodeKind::Storage && cx.view.format >= FormatVersion::V6 {
            let evict_after = cx.view.settings.evict_after;
            // An eviction ends the node's run. If that counted, it would be evicted again as it rejoins.
            let was_meant = record.stopped_cleanly || node.membership == Membership::Evicted;
            record.crashes.note_start(cx.clock.uptime(), was_meant, evict_after);
        }
        // A start that goes by the stop without spending it must leave none for the next.
        record.has_unspent_stop |= record.stopped_cleanly;
        record.has_unspent_stop &= cx.view.format >= FormatVersion::V8
            && kind == NodeKind::Storage
            && !id.is_further_disk()
            && node.membership != Membership::Evicted;
        // A start that was still recovering has reported none.
        let mut audit_ends = std::mem::take(&mut record.keys.audit_ends);
        if let Some((_, earlier)) = &record.registration
            && audit_ends.is_empty()
            && earlier.disk.incarnation == node.incarnation
        {
            audit_ends.clone_from(&earlier.audit_ends);
        }
        let answer = Registered {
            audit_ends,
            disk: DiskMark {
                cluster: cx.cluster.unwrap_or_default(),
                incarnation: node.incarnation,
                counter,
                trusted: true,
                era: if cx.view.format >= FormatVersion::V4 {
                    recovery.least_start()
                } else {
                    Start(0)
                },
            },
            start: node.start,
            stopped_cleanly: std::mem::take(&mut record.stopped_cleanly),
            revision: Revision::default(),
            time: cx.clock.now(),
            has_unspent_stop: record.has_unspent_stop,
        };
        if cx.view.format >= FormatVersion::V2 {
            record.keys = KeyReport::default();
        }
        (record.registration, record.closed) = (Some((nonce, answer.clone())), false);
        record.is_outdated = false;
        if !id.is_further_disk() {
            self.pin(cx, recovery, id, token);
        }
        take_disks_along(cx.view, id);
        answer
    }

    /// Extends the node's lease and keeps what it says of its keys. Returns false if it must start again.
    pub(in crate::state) fn grant_lease(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
        renewal: &mut Renewal,
    ) -> bool {
        if !cx.view.is_present_start(id, renewal.start)
            || recovery.is_ahead(cx.view, renewal.fenced)
        {
            return false;
        }
        let record = &mut self.records[&id];
        // A running node waits for no renewal that a later one has overtaken. So one that sends a
        // lower counter was rolled back together with its memory, and must start again (rule 11).
        if record.closed || renewal.counter < record.counter {
            return false;
        }
        record.counter = renewal.counter;
        record.renewals += 1;
        if cx.view.format >= FormatVersion::V4 {
            record.fenced = record.fenced.max((renewal.start, renewal.fenced));
        }
        record.stored_view = renewal.stored_view;
        if self.is_outdated_renewal(cx.view, cx.clock, id, renewal)
            && let Some(standing) = &mut renewal.standing
        {
            standing.groups_uncompared = standing.groups_uncompared.max(1);
        }
        note_folder_wait(cx, id, false);
        // A report of a revision that control has not reached comes from another cluster's files,
        // and would vouch for every destruction.
        let (latest, checks) = (cx.view.revision, cx.view.format >= FormatVersion::V5);
        let record = &mut self.records[&id];
        match renewal.keys.take().filter(|report| !checks || report.revision() <= latest) {
            Some(report) if cx.view.format >= FormatVersion::V2 => record.keys = report,
            Some(KeyReport { held, erased, .. }) => {
                record.keys.held = record.keys.held.max(held);
                record.keys.erased = record.keys.erased.max(erased);
            }
            None => {}
        }
        match record.keys.kms_use.filter(|_| cx.view.format >= FormatVersion::V6) {
            Some(KmsUse::Wraps) => record.needs_kms = true,
            Some(KmsUse::Leaves) => record.needs_kms = false,
            Some(KmsUse::None) | None => {}
        }
        self.publish_record(cx, id);
        self.note_root_at_upgrade(cx, id);
        if !cx.view.is_up(id) {
            cx.view.nodes[&id].up = true;
        }
        true
    }

    /// Ends the node's start. Returns its count of renewals, which names the lease to end.
    pub(in crate::state) fn stop_cleanly(&mut self, id: NodeId, counter: DiskCounter) -> u64 {
        let record = &mut self.records[&id];
        record.counter = record.counter.max(counter);
        (record.closed, record.stopped_cleanly) = (true, true);
        record.renewals
    }

    pub(in crate::state) fn spend_clean_stop(
        &mut self,
        view: &ClusterView,
        id: NodeId,
        start: Start,
    ) -> ControlResult<()> {
        if !view.is_present_start(id, start) || self.records[&id].closed {
            return Err(ControlError::Invalid("that start of the node has ended".into()));
        }
        self.records[&id].has_unspent_stop = false;
        Ok(())
    }

    /// Marks the node as down, unless it has renewed again since. Returns whether it did.
    pub(in crate::state) fn end_lease(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        renewals: u64,
    ) -> bool {
        let has_run_out = cx.view.is_up(id) && self.records[&id].renewals == renewals;
        if has_run_out {
            cx.view.nodes[&id].up = false;
            self.note_end_of_lease(cx.view, cx.clock, id);
        }
        has_run_out
    }

    /// What a node has said of itself holds only while its lease does.
    pub(in crate::state) fn forget_standing(&mut self, id: NodeId) {
        self.records[&id].standing = None;
    }
}
