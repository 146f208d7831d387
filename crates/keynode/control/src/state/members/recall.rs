//! What a restored control takes from a later view about each node and its disks.

use keyfall_proto::settings::Founder;
use keyfall_proto::view::{ClusterView, Condition, Membership, Node, NodeKind};
use keyfall_types::{DiskCounter, FormatVersion, Incarnation, NodeId, Revision, Start};

use super::departures::Reason;
use super::{Members, NodeRecord};
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Recovery, Surveys};

impl Members {
    /// Whether control was restored, and the node has not yet said which keys it knows.
    pub fn awaits_known_keys(&self, recovery: &Recovery, node: NodeId) -> bool {
        let is_news =
            |told: Start| recovery.takes_reports_of_keys() && told <= recovery.least_start();
        self.records.get(&node).is_some_and(|record| is_news(record.told_known_keys))
    }

    /// The nodes that a new key version must wait for, since only they may know its number. Two
    /// nodes know the version of every acknowledged write, so one may stay silent.
    pub fn nodes_with_unheard_keys(&self, view: &ClusterView, recovery: &Recovery) -> Vec<NodeId> {
        let members = view.storage_members().map(|(id, _)| id);
        let unheard: Vec<_> = members.filter(|id| self.awaits_known_keys(recovery, *id)).collect();
        if unheard.len() > 1 { unheard } else { Vec::new() }
    }

    /// Whether the disk that the node had at the restore may yet come back, and know more than its
    /// present one. Revisions jumped to the same number as starts did.
    pub fn may_have_stand_in(&self, view: &ClusterView, recovery: &Recovery, node: NodeId) -> bool {
        let former = &self.records[&node].former_disks;
        view.format >= FormatVersion::V3
            && former.any_since(Revision(recovery.least_start().0))
            && self.awaits_earlier_disk(view, node)
    }

    /// Puts in the view what only the node's record would know, so that a restore learns it.
    pub(in crate::state) fn publish_record(&self, cx: &mut Context, id: NodeId) {
        let NodeRecord { stays_out, needs_kms, .. } = self.records[&id];
        let known = cx.view.condition(id);
        if (known.stays_out, known.needs_kms) != (stays_out, needs_kms)
            && cx.view.format >= FormatVersion::V8
        {
            cx.change_condition(id, |it| (it.stays_out, it.needs_kms) = (stays_out, needs_kms));
        }
    }

    /// Adds to the node's record what a later view holds against the node. This only takes rights
    /// away, so it is safe at any time.
    pub(in crate::state) fn take_record(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        id: NodeId,
        later: &ClusterView,
    ) {
        if cx.view.format < FormatVersion::V8 {
            return;
        }
        let is_sent_away = cx.view.is_storage(id) && self.is_sent_away_in(cx.view, later, id);
        // A new field of the record does not compile until it is in one of these classes.
        let NodeRecord {
            // These are taken here.
            stays_out,
            needs_kms,
            tokens,
            disk_replaced,
            // These follow from the later view's membership, condition and incarnation, in the
            // other functions of this file.
            departure: _,
            unerased_since: _,
            evicted_at: _,
            was_drained: _,
            former_disks: _,
            counter: _,
            renamed_after: _,
            // These count as unknown after a restore, which is their strictest value.
            closed: _,
            stopped_cleanly: _,
            has_unspent_stop: _,
            former_groups: _,
            told_known_keys: _,
            joined: _,
            service: _,
            // The node says these again, or control judges them again, as it starts and renews.
            keys: _,
            standing: _,
            capacity_bytes: _,
            fenced: _,
            stored_view: _,
            is_outdated: _,
            misplaced: _,
            // These are the restored control's own counts and timers.
            renewals: _,
            registration: _,
            unfit_since: _,
            refilling_since: _,
            interrupted_at: _,
            lapsed_at: _,
            crashes: _,
            left_disk_behind: _,
            let_back_at: _,
            added_at,
            // No format since 2 uses these.
            ranges_to_mend: _,
            slower_by_percent: _,
        } = &mut self.records[&id];
        *stays_out |= is_sent_away;
        *needs_kms |= later.condition(id).needs_kms;
        if later.nodes[&id].kind == NodeKind::KeyVoter && !recovery.recalls_lost_end() {
            let spent = later.pins.get(&id).into_iter().flat_map(|pin| &pin.used_tokens);
            spent.for_each(|deadline| tokens.note_spent(*deadline));
            if let Some(mut pin) = cx.view.pins.get(&id).cloned() {
                pin.used_tokens.extend(tokens.deadlines());
                cx.view.pins.insert(id, pin);
            }
            // The backup lacks this voter, so it has joined as a new one. But it had another disk.
            if later.nodes[&id].start > Start(0) && Some(*added_at) > recovery.restored_revision() {
                disk_replaced.get_or_insert(cx.view.next_revision());
            }
        }
        self.publish_record(cx, id);
        self.publish_former_disks(cx, id);
    }

    /// Whether an operator had sent the node away by `later`, and none has let it back since in
    /// the knowledge of that. Views before format 8 do not say who evicted a node.
    pub(in crate::state) fn is_sent_away_in(
        &self,
        view: &ClusterView,
        later: &ClusterView,
        id: NodeId,
    ) -> bool {
        let theirs = later.condition(id);
        let stays_out = match later.format >= FormatVersion::V8 {
            true => theirs.stays_out,
            false => later.is_denied_keys(id) || theirs.draining,
        };
        stays_out && (self.records[&id].let_back_at <= later.revision || view.is_with_thief(id))
    }

    /// Forgets that the backup keeps this storage node out, so that a later view alone decides.
    pub(in crate::state) fn forget_dismissal(&mut self, cx: &mut Context, id: NodeId) {
        let record = &mut self.records[&id];
        (record.stays_out, record.let_back_at) = Default::default();
        self.publish_record(cx, id);
    }

    /// Takes from a later view whether an evicted storage node was drained, and whether
    /// certificates must list its disk.
    pub(in crate::state) fn take_exit(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        later: &ClusterView,
        had_erased_all: bool,
    ) {
        let is_out = later.nodes[&id].kind == NodeKind::Storage && later.is_evicted(id);
        if is_out && cx.view.format >= FormatVersion::V6 {
            let (theirs, revision) = (later.condition(id), cx.view.next_revision());
            let (was_erased, record) =
                (self.has_erased_copies(cx.view, id), &mut self.records[&id]);
            if later.format < FormatVersion::V6 {
                // `has_erased_all` outlasts a start on an earlier disk, of which the backup may
                // know. So only a new mark counts.
                record.unerased_since.take_if(|_| theirs.has_erased_all && !had_erased_all);
            } else if theirs.has_erased_copies {
                record.unerased_since = None;
            } else if was_erased {
                // It has been a member again since the backup, or has run on another disk.
                record.unerased_since = Some(revision);
            }
            if later.format >= FormatVersion::V6 {
                record.was_drained = theirs.was_drained;
            }
            let evicted_at = theirs.unerased_since.min(Some(revision));
            record.unerased_since = evicted_at.or(record.unerased_since);
        }
        self.publish_exit(cx, id);
    }

    /// Takes the node's entry and its pin from a later view. Its incarnation, its start and its
    /// membership stay, since other steps change those together with the node's record.
    pub(in crate::state) fn take_node(
        &mut self,
        view: &mut ClusterView,
        recovery: &Recovery,
        id: NodeId,
        later: &ClusterView,
    ) {
        // A voter that has registered since the restore has told control newer facts than the view
        // has.
        if view.format >= FormatVersion::V5 && !recovery.has_started_since_restore(view, id) {
            let Node { incarnation, start, membership, .. } = view.nodes[&id];
            view.nodes[&id] = Node { incarnation, start, membership, ..later.nodes[&id].lasting() };
            self.take_pin(view, id, later.pins.get(&id));
            // The node is down now, and an evicted voter may have had a lease until here.
            if view.format >= FormatVersion::V7 {
                self.records[&id].standing = None;
            }
        }
    }

    /// Adds a node that only a later view has. It may hold keys or copies, so proofs wait for it
    /// and certificates name it.
    pub(in crate::state) fn add_later_node(
        &mut self,
        view: &mut ClusterView,
        recovery: &Recovery,
        id: NodeId,
        theirs: &Node,
        last_serial: u64,
    ) {
        let voters = view.key_voters().map(|id| view.nodes[&id].incarnation);
        let (of_voters, revision) = (voters.max().unwrap_or_default(), view.next_revision());
        let Node { name, kind, address, zone, .. } = theirs.clone();
        // It joined after the nodes that the backup knows, so its access log begins no earlier.
        let joined = self.records.values().filter_map(|record| record.joined).min();
        let joined =
            joined.filter(|it| it.0 <= recovery.least_start() && view.format >= FormatVersion::V6);
        self.add(view, Founder { id, name, kind, address, zone }, last_serial);
        let (mine, record) = (&mut view.nodes[&id], &mut self.records[&id]);
        record.joined = joined;
        record.closed = true;
        match kind {
            // Like the backup's own voters, it has lost its disk and its replica.
            NodeKind::KeyVoter => {
                (mine.incarnation, record.disk_replaced) = (of_voters, Some(revision))
            }
            NodeKind::KeyLearner => {
                (mine.incarnation, mine.start) = (theirs.incarnation, theirs.start.min(Start(1)))
            }
            NodeKind::Storage => {}
        }
    }

    pub(in crate::state) fn take_disk(
        &mut self,
        view: &mut ClusterView,
        id: NodeId,
        later: &ClusterView,
    ) {
        let (theirs, revision) = (&later.nodes[&id], view.next_revision());
        let (mine, record) = (&mut view.nodes[&id], &mut self.records[&id]);
        if mine.incarnation != theirs.incarnation {
            record.former_disks.take_up(mine.incarnation, theirs.incarnation);
            record.counter = DiskCounter(0);
            // An evicted node that has started may have been a member again, with later keys.
            if view.format >= FormatVersion::V8 && later.format < FormatVersion::V8 {
                record.unerased_since = record.unerased_since.and(Some(revision));
            }
            // A later view says whether the new incarnation is on another disk.
            if later.format < FormatVersion::V6 {
                record.disk_replaced = Some(revision);
            }
        }
        (mine.incarnation, mine.zone) = (theirs.incarnation, theirs.zone.clone());
        // A lost control's start numbers mean nothing here, except that the node has started at
        // all.
        mine.start = mine.start.max(theirs.start.min(Start(1)));
    }

    fn left_disk_at(&self, id: NodeId) -> Option<Revision> {
        let record = &self.records[&id];
        record.former_disks.last_left().max(record.disk_replaced)
    }

    pub(super) fn publish_former_disks(&mut self, cx: &mut Context, id: NodeId) {
        if cx.view.format >= FormatVersion::V6 {
            let left = self.left_disk_at(id);
            cx.change_condition(id, |condition| condition.left_disk_at = left);
        }
    }

    /// Notes the disks that nodes have left by a later view. The view does not say which disk it
    /// was, so certificates list it even if it comes back.
    pub(in crate::state) fn take_former_disks(&mut self, cx: &mut Context, later: &ClusterView) {
        for &id in self.records.clone().keys() {
            let theirs = later.condition(id).left_disk_at.min(Some(cx.view.next_revision()));
            if theirs > self.left_disk_at(id) {
                self.records[&id].disk_replaced = theirs;
            }
            self.publish_former_disks(cx, id);
        }
    }

    /// After a restore every node must start again. The voters have lost their disks with control, and
    /// found the new Raft group.
    pub(in crate::state) fn reset_for_restore(&mut self, cx: &mut Context) {
        let has_eras = cx.view.format >= FormatVersion::V4;
        for id in self.records.keys().copied().collect::<Vec<_>>() {
            let (node, record) = (&mut cx.view.nodes[&id], &mut self.records[&id]);
            if node.kind == NodeKind::KeyVoter && record.unerased_since.is_none() {
                // The founders of the new Raft group.
                let incarnation = if has_eras { node.incarnation } else { Incarnation::FIRST };
                (node.incarnation, node.start) = (incarnation, Start(0));
                let former = std::mem::take(record);
                record.needs_kms = former.needs_kms;
                if cx.view.format >= FormatVersion::V6 {
                    record.tokens = former.tokens;
                }
                record.disk_replaced = Some(cx.view.revision);
            }
            (node.up, record.closed, record.stopped_cleanly) = (false, true, false);
            record.has_unspent_stop = false;
            (record.standing, record.unfit_since) = (None, None);
            // Groups may have moved to this node since the backup.
            record.former_groups = None;
            self.publish_former_disks(cx, id);
            self.publish_record(cx, id);
        }
        self.outdate_pins(cx);
    }

    /// The node must start again, so that control reads its disk. It stays up, so that fences outwait its lease.
    pub(in crate::state) fn close_for_recall(&mut self, id: NodeId) {
        let record = &mut self.records[&id];
        (record.closed, record.stopped_cleanly, record.has_unspent_stop) = (true, false, false);
        (record.standing, record.former_groups) = (None, None);
    }

    /// An evicted node has copies that control does not know. Returns the reason for which it leaves again.
    pub(in crate::state) fn note_unknown_copies(&mut self, id: NodeId) -> Reason {
        let record = &mut self.records[&id];
        (record.unerased_since, record.former_groups) = (None, None);
        if record.stays_out { Reason::Evict } else { Reason::Silent }
    }

    /// A lost control saw the node change its disk, so certificates list the earlier one.
    pub(in crate::state) fn note_replaced_disk(&mut self, view: &ClusterView, id: NodeId) {
        self.records[&id].disk_replaced = Some(view.next_revision());
    }

    /// A lost control has taken back the departure or the eviction that the backup has.
    pub(in crate::state) fn take_return(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        surveys: &mut Surveys,
        id: NodeId,
    ) {
        self.records[&id].unerased_since = None;
        if cx.view.format >= FormatVersion::V8 {
            // It is a member whatever is held against it, since groups may count on it.
            cx.view.nodes[&id].membership = Membership::Member;
            self.end_departure(cx, recovery, surveys, id);
        } else {
            _ = self.resume(cx, recovery, surveys, CLUSTER_ACTOR, id);
        }
    }

    /// The node has told a restored control of all the keys that its disk knows.
    pub(in crate::state) fn note_keys_told(
        &mut self,
        view: &ClusterView,
        recovery: &Recovery,
        id: NodeId,
        start: Start,
    ) {
        if !self.may_have_stand_in(view, recovery, id) {
            self.records[&id].told_known_keys = start;
        }
    }
}

pub(in crate::state) fn take_condition(cx: &mut Context, id: NodeId, later: &ClusterView) {
    if cx.view.format >= FormatVersion::V5 {
        cx.change_condition(id, |mine| {
            // These follow the node's record.
            let Condition { barred, draining, stays_out, needs_kms, .. } = *mine;
            let theirs = later.condition(id).lasting();
            *mine = Condition { barred, draining, stays_out, needs_kms, ..theirs };
        });
    }
}
