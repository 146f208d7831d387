//! What a restored control takes from a view that is newer than its backup.
//!
//! Settings, groups, and the entries of nodes and tenants are taken whole, so a new field of theirs
//! comes back by itself. The exceptions are named here. A storage node's word can withdraw a
//! credential, but never grants one.

use keyfall_proto::operator::Order;
use keyfall_proto::settings::Founder;
use keyfall_proto::view::{AccessKey, ClusterView, Condition, Membership, Node, NodeKind, Tenant};
use keyfall_types::{DiskCounter, FormatVersion, NodeId, Start, TenantId};

use super::{About, CLUSTER_ACTOR, Reason, State};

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
        self.withdraw_credentials(later, source);
        thefts.iter().for_each(|(number, theft)| self.recall_theft(*number, theft));
        self.take_resumptions(later);
        self.take_backup_places(later);
        self.take_lead_of_rules(later);
        self.take_forgotten_disks(later);
        tenants.keys().for_each(|id| self.take_exposure(*id, later));
        let version = &mut self.recall_mut().credential_version;
        *version = later.credential_version().max(*version);
        let leaked = &mut self.view.leaked_credential_version;
        *leaked = (*leaked_credential_version).max(*leaked);
        // Once nodes have started, they have acted on control's own groups and settings.
        if self.is_gathering() {
            self.view.settings = settings.clone();
            self.view.ca_bundle.clone_from(ca_bundle);
            tenants.iter().for_each(|(id, theirs)| self.take_tenant(*id, theirs));
            self.take_nodes_and_groups(later);
        } else {
            self.take_late_suspensions(later, source);
        }
    }

    /// Its name, its keys and the work on them follow from what `later_keys` has recalled.
    fn take_tenant(&mut self, id: TenantId, theirs: &Tenant) {
        if !self.view.tenants.contains_key(&id) {
            return;
        }
        let mine = self.tenant_mut(id);
        let Tenant {
            name,
            active,
            live_keys,
            history,
            job,
            exposure,
            deletion,
            deletion_order,
            ..
        } = std::mem::take(mine);
        *mine = Tenant {
            name,
            active,
            live_keys,
            history,
            job,
            exposure,
            deletion,
            deletion_order,
            ..theirs.clone()
        };
    }

    fn withdraw_credentials(&mut self, later: &ClusterView, source: &str) {
        let order = Order { actor: CLUSTER_ACTOR.into(), ..Order::default() };
        let (waits, recall) = (self.awaits_disks(), self.recall_mut().clone());
        let mut valid = later.restoration.lost_access_keys.clone();
        valid.extend(later.access_keys.iter().map(|(id, key)| (id.clone(), key.tenant)));
        for (id, key) in self.view.access_keys.clone() {
            // One whose rights have changed is withdrawn too. Disks store no salts.
            let is_changed = later.access_keys.get(&id).is_some_and(|theirs| {
                self.format() >= FormatVersion::V5
                    && key != AccessKey { salt: key.salt, ..theirs.clone() }
            });
            if (valid.remove(&id).is_none() || is_changed)
                && (waits || recall.access_keys.contains(&id))
            {
                _ = self.revoke_access_key(&order, key.tenant, &id);
            }
        }
        let lost = &mut self.view.restoration.lost_access_keys;
        // One that is missing here after the wait has been revoked since.
        *lost = if waits { valid } else { lost.clone().intersection(valid) };
        let unused =
            later.restoration.later_admins.iter().map(|(name, it)| (name, Some(it.clone())));
        for (name, theirs) in unused.chain(later.admins.iter().map(|(name, it)| (name, it.clone())))
        {
            let mine = self.view.admins.get(name);
            let is_withdrawn = match (mine, theirs) {
                (Some(mine), theirs) => mine.is_some() && *mine != theirs,
                (None, Some(hash)) => {
                    self.view.restoration.later_admins.insert(name.clone(), hash);
                    continue;
                }
                (None, None) => true,
            };
            if is_withdrawn && (waits || recall.admins.get(name).is_none_or(|it| Some(it) == mine))
            {
                self.withdraw_admin(name, source);
            }
        }
    }

    pub(super) fn withdraw_admin(&mut self, name: &str, source: &str) {
        self.set_admin(name, None);
        let detail = format!("{name}, {source}");
        self.audit(CLUSTER_ACTOR, "remove-admin-token", About::Cluster, detail);
    }

    fn take_nodes_and_groups(&mut self, later: &ClusterView) {
        let voters = Vec::from_iter(self.view.key_voters());
        for (&id, node) in &later.nodes {
            if !self.nodes.contains_key(&id) {
                self.add_later_node(id, node);
            }
        }
        self.note_later_cohorts(later);
        self.view.groups = later.groups.clone();
        for id in later.nodes.keys() {
            // The voters have abandoned one since, and the others have told control better.
            if !(self.recalls_lost_end() && voters.contains(id)) {
                self.take_whole_node(*id, later);
            }
        }
        self.void_surveys();
    }

    pub(super) fn take_whole_node(&mut self, id: NodeId, later: &ClusterView) {
        let had_erased_all = self.view.condition(id).has_erased_all;
        // A departure goes by some marks, and clears others, so they are taken on both sides of it.
        self.take_condition(id, later);
        match later.nodes[&id].kind {
            NodeKind::Storage => self.take_storage_node(id, later),
            _ if later.is_evicted(id) => self.take_former_key_node(id, later),
            _ => {}
        }
        self.take_condition(id, later);
        self.take_node(id, later);
        self.take_segments_depth(id, later);
        self.take_exit(id, later, had_erased_all);
    }

    /// Whether an evicted storage node was drained, and whether certificates must list its disk.
    fn take_exit(&mut self, id: NodeId, later: &ClusterView, had_erased_all: bool) {
        let is_out = later.nodes[&id].kind == NodeKind::Storage && later.is_evicted(id);
        if is_out && self.format() >= FormatVersion::V6 {
            let (theirs, revision) = (later.condition(id), self.next_revision());
            let (was_erased, record) = (self.has_erased_copies(id), &mut self.nodes[&id]);
            if later.format < FormatVersion::V6 {
                // That mark outlasts a start on an earlier disk, of which the backup may know.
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
        }
        self.publish_exit(id);
    }

    fn take_condition(&mut self, id: NodeId, later: &ClusterView) {
        if self.format() >= FormatVersion::V5 {
            self.change_condition(id, |mine| {
                let Condition { barred, draining, .. } = *mine;
                *mine = Condition { barred, draining, ..later.condition(id).lasting() };
            });
        }
    }

    /// Its disk and its departure are left to the steps that keep control's records with them.
    fn take_node(&mut self, id: NodeId, later: &ClusterView) {
        // A voter that has registered since the restore has told control better.
        if self.format() >= FormatVersion::V5 && !self.has_started_since_restore(id) {
            let Node { incarnation, start, membership, .. } = self.view.nodes[&id];
            self.view.nodes[&id] =
                Node { incarnation, start, membership, ..later.nodes[&id].lasting() };
            self.take_pin(id, later.pins.get(&id));
        }
    }

    /// It may hold keys or copies, so proofs wait for it and certificates name it.
    pub(super) fn add_later_node(&mut self, id: NodeId, theirs: &Node) {
        let voters = self.view.key_voters().map(|id| self.view.nodes[&id].incarnation);
        let (of_voters, revision) = (voters.max().unwrap_or_default(), self.next_revision());
        let Node { name, kind, address, zone, .. } = theirs.clone();
        // It joined after the nodes that the backup knows, so its access log begins no earlier.
        let joined = self.nodes.values().filter_map(|record| record.joined).min();
        let joined =
            joined.filter(|it| it.0 <= self.least_start && self.format() >= FormatVersion::V6);
        self.add_node(Founder { id, name, kind, address, zone });
        let (mine, record) = (&mut self.view.nodes[&id], &mut self.nodes[&id]);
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

    /// A voter that has started since the restore may be needed for a majority, so Raft drops it first.
    fn take_former_key_node(&mut self, id: NodeId, later: &ClusterView) {
        if self.view.is_evicted(id) {
            return;
        }
        let votes = self.view.nodes[&id].kind == NodeKind::KeyVoter;
        if !votes && !self.has_started_since_restore(id) && self.format() >= FormatVersion::V6 {
            // Only its last disk can confirm an erasure.
            self.take_disk(id, later);
        }
        if votes && self.has_started_since_restore(id) || !self.has_a_started_voter() {
            self.nodes[&id].stays_out = true;
        } else {
            self.evict(CLUSTER_ACTOR, id);
        }
    }

    fn take_disk(&mut self, id: NodeId, later: &ClusterView) {
        let (theirs, revision) = (&later.nodes[&id], self.next_revision());
        let (mine, record) = (&mut self.view.nodes[&id], &mut self.nodes[&id]);
        if mine.incarnation != theirs.incarnation {
            record.former_disks.take_up(mine.incarnation, theirs.incarnation);
            record.counter = DiskCounter(0);
            // A later view says whether the new incarnation is on another disk.
            if later.format < FormatVersion::V6 {
                record.disk_replaced = Some(revision);
            }
        }
        (mine.incarnation, mine.zone) = (theirs.incarnation, theirs.zone.clone());
        // Only whether it has ever started still counts.
        mine.start = mine.start.max(theirs.start.min(Start(1)));
    }

    fn take_storage_node(&mut self, id: NodeId, later: &ClusterView) {
        let (before, theirs) = (self.view.nodes[&id].membership, &later.nodes[&id]);
        self.take_disk(id, later);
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
            self.nodes[&id].unerased_since = None;
            _ = self.resume(CLUSTER_ACTOR, id);
        }
        // The view does not say who evicted a node.
        if theirs.membership == Membership::Evicted {
            self.nodes[&id].stays_out = true;
            self.evict(CLUSTER_ACTOR, id);
        } else if barred || draining {
            self.nodes[&id].stays_out = true;
            self.begin_departure(
                CLUSTER_ACTOR,
                id,
                if barred { Reason::Evict } else { Reason::Drain },
            );
        }
    }
}
