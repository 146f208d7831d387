//! What a restored control takes from a view that is newer than its backup.
//!
//! Settings, groups, and the entries of nodes and tenants are taken whole, so a new field of theirs
//! comes back by itself. The exceptions are named here. A storage node's word can withdraw a
//! credential, but never grants one.

use std::collections::BTreeSet;

use keyfall_proto::operator::AbandonedNodes;
use keyfall_proto::view::{ClusterView, Condition, Membership, NodeKind};
use keyfall_types::{FormatVersion, NodeId, TenantId};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::recovery::{Dismissal, NodeBaseline, dismissal};
use crate::state::{
    CLUSTER_ACTOR, Reason, State, access, by_cluster, clock, incidents, jobs, keys, members,
    recovery,
};

impl State {
    pub(super) fn take_later_view(&mut self, later: &ClusterView, source: &str) {
        // A new field of the view does not compile until it is in one of these classes.
        let ClusterView {
            // These are taken whole.
            settings,
            tenants,
            nodes: _,
            conditions: _,
            groups: _,
            pins: _,
            // These are credentials, which can only be withdrawn.
            access_keys: _,
            admins: _,
            // These have rules of their own, here and in `later_keys`.
            credential_key: _,
            cluster_keys: _,
            restoration: _,
            backup_places: _,
            former_backup_keys: _,
            credential_leads: _,
            leaked_credential_version,
            thefts,
            ca_bundle,
            // Key nodes erase what is archived, so only control may say so.
            archived_chains: _,
            // These are the restored control's own.
            revision: _,
            format: _,
            first_ranges: _,
            surveys: _,
            pairing: _,
            clocks: _,
        } = later;
        self.view.restoration.confirmer = None;
        self.access.withdraw_credentials(cx!(self), &self.recovery, later, source);
        thefts
            .iter()
            .for_each(|(number, theft)| incidents::recall_theft(&mut self.view, *number, theft));
        self.recovery.take_resumptions(&mut self.view, &mut self.clock, later);
        self.backups.take_backup_places(&mut self.view, later);
        clock::take_lead_of_rules(&mut self.view, later);
        clock::take_order_of_reads(&mut self.view, later);
        recovery::take_forgotten_disks(&mut self.view, later);
        tenants.keys().for_each(|id| self.take_exposure(*id, later));
        self.recovery.note_credential_version(later.credential_version());
        let leaked = &mut self.view.leaked_credential_version;
        *leaked = (*leaked_credential_version).max(*leaked);
        // Once nodes have started, they have acted on control's own groups and settings.
        if self.recovery.is_gathering() {
            self.view.settings = settings.clone();
            self.view.ca_bundle.clone_from(ca_bundle);
            tenants.iter().for_each(|(id, theirs)| keys::take_tenant(&mut self.view, *id, theirs));
            self.take_nodes_and_groups(later);
            let mut unconfirmed = Vec::from_iter(later.restoration.unconfirmed_key_nodes.clone());
            unconfirmed.retain(|id| !self.recovery.has_started_since_restore(&self.view, *id));
            self.view.restoration.unconfirmed_key_nodes = unconfirmed.into_iter().collect();
        } else {
            keys::take_late_limits(cx!(self), later, source);
            self.take_late_nodes(later);
        }
        if self.format() >= FormatVersion::V8 {
            self.evidence.note_theft(cx!(self));
        }
    }

    /// Takes what a disk holds against nodes, if it is heard after the others have started. After a
    /// lost end of the log, [`Self::merge_lost_view`] does that.
    fn take_late_nodes(&mut self, later: &ClusterView) {
        if self.format() < FormatVersion::V8 || self.recovery.recalls_lost_end() {
            return;
        }
        for &id in later.nodes.keys() {
            if !self.members.contains_key(&id) {
                self.add_later_node(id, later);
                self.take_whole_node(id, later);
            } else if later.is_former_key_node(id) {
                self.take_former_key_node(id, later);
                if !self.view.is_evicted(id) {
                    self.recovery.name_lost_eviction(cx!(self), id);
                }
            } else if self.view.is_storage(id)
                && self.members.is_sent_away_in(&self.view, later, id)
            {
                let has_started = self.recovery.has_started_since_restore(&self.view, id);
                self.take_dismissal(id, later, None, has_started);
            }
            self.members.take_record(cx!(self), &self.recovery, id, later);
        }
    }

    fn add_later_node(&mut self, id: NodeId, later: &ClusterView) {
        let (theirs, last_serial) = (&later.nodes[&id], self.evidence.last_serial());
        self.members.add_later_node(&mut self.view, &self.recovery, id, theirs, last_serial);
    }

    fn take_nodes_and_groups(&mut self, later: &ClusterView) {
        let voters = Vec::from_iter(self.view.key_voters());
        for &id in later.nodes.keys() {
            if !self.members.contains_key(&id) {
                self.add_later_node(id, later);
            }
        }
        self.placement.take_groups(&mut self.view, later);
        for id in later.nodes.keys() {
            // After a lost end of the log, control's own entries for the voters are newer than the
            // view's.
            if !(self.recovery.recalls_lost_end() && voters.contains(id)) {
                self.take_whole_node(*id, later);
            }
        }
        self.void_surveys();
    }

    fn take_whole_node(&mut self, id: NodeId, later: &ClusterView) {
        let had_erased_all = self.view.condition(id).has_erased_all;
        // Taking a departure reads some marks of the condition and clears others, so the condition
        // is taken before and after.
        members::take_condition(cx!(self), id, later);
        match later.nodes[&id].kind {
            NodeKind::Storage => self.take_storage_node(id, later),
            _ if later.is_evicted(id) => self.take_former_key_node(id, later),
            _ => {}
        }
        members::take_condition(cx!(self), id, later);
        self.members.take_node(&mut self.view, &self.recovery, id, later);
        self.members.take_segments_depth(&self.view, id, later);
        self.members.take_exit(cx!(self), id, later, had_erased_all);
        if later.is_storage(id) && later.format >= FormatVersion::V8 {
            self.members.forget_dismissal(cx!(self), id);
        }
        self.members.take_record(cx!(self), &self.recovery, id, later);
    }

    /// Evicts a key node that a later view has as evicted. A voter that has started since the
    /// restore is only marked, since it may be needed for a majority until Raft has dropped it.
    fn take_former_key_node(&mut self, id: NodeId, later: &ClusterView) {
        if self.view.is_evicted(id) {
            return;
        }
        if self.recovery.has_started_since_restore(&self.view, id) {
            if self.view.is_with_thief(id) {
                self.note_return_of_thief(id);
            } else if self.format() >= FormatVersion::V7 {
                self.recovery.name_rejoined_node(cx!(self), id);
            }
        }
        let votes = self.view.nodes[&id].kind == NodeKind::KeyVoter;
        if !votes
            && !self.recovery.has_started_since_restore(&self.view, id)
            && self.format() >= FormatVersion::V6
        {
            // Only its last disk can confirm an erasure.
            self.members.take_disk(&mut self.view, id, later);
        }
        if votes && self.recovery.has_started_since_restore(&self.view, id)
            || !self.recovery.has_a_started_voter(&self.view)
        {
            self.members.keep_out(cx!(self), id);
        } else {
            self.evict(CLUSTER_ACTOR, id);
        }
    }

    fn take_storage_node(&mut self, id: NodeId, later: &ClusterView) {
        let (before, theirs) = (self.view.nodes[&id].membership, &later.nodes[&id]);
        self.members.take_disk(&mut self.view, id, later);
        let &Condition { barred, mut draining, .. } = later.condition(id);
        // Such a view does not tell a drain from a silence, and only an operator may undo a drain.
        if later.format < FormatVersion::V5 && self.format() >= FormatVersion::V6 {
            draining = theirs.membership == Membership::Leaving && !barred;
        }
        let known = self.view.condition(id);
        if (before, known.barred, known.draining) == (theirs.membership, barred, draining) {
            return;
        }
        if before != Membership::Member {
            self.members.forget_dismissal(cx!(self), id);
            self.members.take_return(cx!(self), &self.recovery, &mut self.surveys, id);
        }
        // A view before format 8 does not say who evicted a node, so an operator may have.
        if theirs.membership == Membership::Evicted {
            self.members.keep_out(cx!(self), id);
            self.evict(CLUSTER_ACTOR, id);
        } else if barred || draining {
            self.members.keep_out(cx!(self), id);
            self.begin_departure(
                CLUSTER_ACTOR,
                id,
                if barred { Reason::Evict } else { Reason::Drain },
            );
        }
    }

    /// The catalog has noted deleted versions under the jobs' numbers, so the open job takes the
    /// number of the latest job whose work it does.
    fn take_exposure(&mut self, id: TenantId, later: &ClusterView) {
        let (Some(mine), theirs) = (self.view.tenants.get(&id), &later.tenants[&id]) else {
            return;
        };
        let is_newest = mine.exposure.as_ref().map(|it| it.job)
            <= theirs.exposure.as_ref().map(|it| it.job)
            && mine.revoked_versions().all(|version| theirs.is_fenced(version));
        if !is_newest {
            return;
        }
        self.view.tenant_mut(id).exposure = theirs.exposure.clone();
        let newest = theirs.exposure.as_ref();
        // A routine job or a prune is later than the job of the newest list.
        let of_versions = self.view.tenants[&id].revoked_versions();
        let job = of_versions.filter_map(|version| theirs.job_of(version));
        let job = job.filter(|job| *job != jobs::UNKNOWN_JOB).max();
        let job = job.filter(|_| self.format() >= FormatVersion::V8);
        let Some(job) = job.or(newest.map(|it| it.job)) else { return };
        self.jobs.take_job_id(&mut self.view, id, theirs, job);
        if self.format() >= FormatVersion::V6 {
            self.keys.take_jobs_of_versions(
                &mut self.view,
                &self.jobs,
                &self.backups,
                id,
                theirs,
                newest,
            );
        }
    }

    pub(super) fn merge_lost_view(&mut self, lost: &ClusterView, source: &str) {
        let Some(base) = self.recovery.baseline_of(lost.revision).cloned() else { return };
        let (access_keys, admins) = self.recovery.withdrawn_in(&self.view, lost);
        let order = by_cluster();
        for id in access_keys {
            let tenant = self.view.access_keys[&id].tenant;
            _ = self.access.revoke_access_key(cx!(self), &order, tenant, &id);
        }
        admins.iter().for_each(|name| access::withdraw_admin(cx!(self), name, source));
        for (&id, theirs) in &lost.nodes {
            if self.members.contains_key(&id) {
                self.merge_lost_node(id, lost, base.node(id));
            } else {
                self.add_later_node(id, lost);
                self.take_whole_node(id, lost);
                let detail = format!("{}, {source}", theirs.name);
                self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, detail);
            }
        }
        self.doubt_lost_moves(lost);
        self.recovery.name_lost_orders(cx!(self), &base, lost);
    }

    fn merge_lost_node(&mut self, id: NodeId, lost: &ClusterView, base: NodeBaseline) {
        let mine = &self.view.nodes[&id];
        if lost.nodes[&id].incarnation != base.incarnation {
            self.members.note_replaced_disk(&self.view, id);
        }
        // A node that has started since the gap has told control newer facts than the lost view
        // has.
        let has_started = mine.start != base.start;
        if !has_started {
            self.members.take_pin(&mut self.view, id, lost.pins.get(&id));
        }
        self.take_dismissal(id, lost, base.dismissal, has_started);
        if self.view.is_evicted(id) {
            self.members.take_record(cx!(self), &self.recovery, id, lost);
        }
    }

    /// Sends the node away as `lost` has, unless control has, or had by the order `before`.
    fn take_dismissal(
        &mut self,
        id: NodeId,
        lost: &ClusterView,
        before: Option<Dismissal>,
        has_started: bool,
    ) {
        let mine = self.view.nodes[&id].clone();
        let known = before.max(dismissal(&self.view, id));
        let Some(order) = dismissal(lost, id).filter(|theirs| Some(*theirs) > known) else {
            return;
        };
        match mine.kind {
            _ if self.view.is_evicted(id) => self.members.keep_out(cx!(self), id),
            // This voter may be one of the majority that control runs on, so an operator decides.
            NodeKind::KeyVoter => self.recovery.name_lost_eviction(cx!(self), id),
            NodeKind::KeyLearner => self.evict(CLUSTER_ACTOR, id),
            NodeKind::Storage if order == Dismissal::Abandoned && !has_started => {
                let order = AbandonedNodes { nodes: vec![id], is_in_effect: true };
                _ = self.abandon(CLUSTER_ACTOR, &order);
            }
            // Control's own groups may count on it, so it leaves only after their moves and a survey.
            NodeKind::Storage => {
                let (action, reason) = match order {
                    Dismissal::Drained => ("drain", Reason::Drain),
                    _ => ("evict", Reason::Evict),
                };
                self.audit(CLUSTER_ACTOR, action, About::Cluster, mine.name);
                self.members.keep_out(cx!(self), id);
                self.begin_departure(CLUSTER_ACTOR, id, reason);
            }
        }
    }

    /// Surveys the groups that had other members in the lost view. A chunk that was written to
    /// those may be on one of control's members, or on none.
    fn doubt_lost_moves(&mut self, lost: &ClusterView) {
        let moved = lost.groups.iter().filter(|(id, theirs)| {
            let mut mine = self.view.groups_overlapping(**id).peekable();
            mine.peek().is_none() || mine.any(|(_, mine)| mine.members != theirs.members)
        });
        let moved = BTreeSet::from_iter(moved.map(|(id, _)| *id));
        self.placement.add_lost_groups(&mut self.view, lost, self.recovery.least_start().0);
        self.void_surveys();
        if !moved.is_empty() {
            let detail = format!("{} group(s) had other members, and are surveyed.", moved.len());
            self.audit(CLUSTER_ACTOR, "lost-order", About::Cluster, detail);
            self.surveys.doubt_groups(cx!(self), moved);
        }
    }
}
