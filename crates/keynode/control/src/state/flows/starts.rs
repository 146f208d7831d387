//! A node's start, its renewals and the end of its lease, and what each means for groups and jobs (rule 11).

use std::collections::BTreeSet;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::lease::{DiskMark, Register, Registered, Renewal, StopCleanly};
use keyfall_proto::settings::Founder;
use keyfall_proto::standing::Standing;
use keyfall_proto::view::{Membership, Node, NodeKind};
use keyfall_types::{FormatVersion, NodeId, Revision, Start, TenantId};

use crate::rebuilds::is_needed_for_majority;
use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{CLUSTER_ACTOR, Outcome, State, check_name, invalid, members, placement};

impl State {
    /// Refuses an earlier disk while the cluster needs the present one, since the earlier one lacks
    /// what was written meanwhile. It may displace a witness or a voter only if the others are a
    /// majority. An empty disk or a stand-in is always taken, since that is a fault and nobody's
    /// choice.
    fn check_returning_disk(&self, id: NodeId, disk: Option<DiskMark>) -> ControlResult<()> {
        let returns = (self.members.get(&id).zip(disk)).is_some_and(|(record, mark)| {
            record.former_disks.would_resume(mark)
                && mark.incarnation < self.view.nodes[&id].incarnation
        });
        if !returns || self.format() < FormatVersion::V4 {
            return Ok(());
        }
        let mut groups = self.view.groups_kept_on(id).map(|(_, group)| group);
        let short = groups.find(|group| {
            group.witnesses().any(|node| node == id)
                && group.witnesses().count() <= group.code().majority()
        });
        let unfilled = short.and_then(|group| group.members.iter().find(|member| !member.filled));
        let (why, awaited) = match unfilled {
            Some(awaited) => {
                ("may have the only copy of some writes", &*self.view.nodes[&awaited.node].name)
            }
            None if self.format() >= FormatVersion::V6 && is_needed_for_majority(self, id) => {
                ("is needed for a range's majority", "every storage node")
            }
            None => return Ok(()),
        };
        invalid(format!(
            "the disk that this node last ran on {why}. Start it on that one, and put this disk back \
             once {awaited} has settled. If that one is gone, start it once on an empty directory first"
        ))
    }

    /// A folder of the node seems to be missing, so what it has proved lapses. It keeps its
    /// incarnation, as the folder may yet be mounted, and then reports again.
    fn distrust_folder(&mut self, id: NodeId) {
        if !self.view.is_evicted(id) {
            self.jobs.void_disk_reports(id);
            self.jobs.void_catalog_proofs(&mut self.view, &mut self.surveys);
        }
    }

    /// What the last disk proved lapses. The node's copies count again only once it has refilled, as
    /// another disk may have taken writes meanwhile.
    fn change_disk(&mut self, id: NodeId, disk: Option<DiskMark>, suspects_folder: bool) {
        self.evidence.keep_theft_of_disk(&self.view, &self.members, id);
        self.members.swap_disk(
            cx!(self),
            &self.recovery,
            &self.placement,
            id,
            disk,
            suspects_folder,
        );
        self.jobs.void_disk_reports(id);
        if self.view.is_storage(id) && !self.view.is_evicted(id) {
            placement::unfill(cx!(self), id);
            self.void_surveys();
        }
    }

    fn note_standing(&mut self, id: NodeId, mut standing: Standing) {
        let fell_sick = self.members.judge_standing(cx!(self), id, &mut standing);
        if fell_sick {
            self.backups.end_waits_for_backup(cx!(self), &self.keys);
        }
        let takes_no_groups = standing.catalog_only && self.format() >= FormatVersion::V6;
        if standing.is_full() || standing.fill_failure.is_some() || takes_no_groups {
            placement::give_up_returns(cx!(self), id);
        }
        let handed_over_at = standing.log_handed_over_at;
        let earlier = self
            .members
            .keep_standing(cx!(self), id, standing)
            .and_then(|it| it.log_handed_over_at);
        self.note_return_of_excused(id);
        self.members.publish_emptied_disk(cx!(self), &self.recovery, id);
        // No departure waits for a sick node to copy the access log.
        if handed_over_at.is_some() && (handed_over_at != earlier || fell_sick) {
            self.advance_departures();
        }
    }

    pub fn would_start(&self, node: NodeId, request: &Register) -> bool {
        let misplaced = || {
            self.members.why_misplaced(
                &self.view,
                &self.clock,
                &self.recovery,
                &self.placement,
                node,
                request,
            )
        };
        !self.members.is_registered(node, request.nonce)
            && self.check_registration(node, request).is_ok()
            && misplaced().is_none()
    }

    pub(super) fn add_node(&mut self, founder: Founder) {
        self.members.add(&mut self.view, founder, self.evidence.last_serial());
    }

    pub(in crate::state) fn register(
        &mut self,
        id: NodeId,
        request: Register,
    ) -> ControlResult<Registered> {
        if let Some(answer) = self.members.earlier_answer(id, request.nonce) {
            return Ok(answer);
        }
        self.check_registration(id, &request)?;
        self.admit_place(id, &request)?;
        let is_unconfirmed = self.recovery.missed_confirmation(&self.members, id, &request);
        let Register { name, kind, address, zone, disk, suspects_folder, .. } = request.clone();
        if !self.members.contains_key(&id) {
            self.audit(CLUSTER_ACTOR, "node-join", About::Cluster, &name);
            self.add_node(Founder { id, name, kind, address, zone });
        }
        self.members.note_end_of_start(&self.view, &self.clock, &self.recovery, id);
        if !self.members.is_same_disk(&self.view, id, disk) {
            self.change_disk(id, disk, suspects_folder);
        } else if suspects_folder {
            self.distrust_folder(id);
        }
        if request.forgoes_folder && self.format() >= FormatVersion::V5 {
            self.members.note_former_folder(cx!(self), id, "its `segments` or `catalog`");
        }
        members::note_folder_wait(cx!(self), id, suspects_folder);
        self.view.restoration.unconfirmed_key_nodes.remove(&id);
        placement::end_writes_of_earlier_start(&mut self.view, &self.members, id);
        let answer = self.members.begin_start(cx!(self), &self.recovery, id, request);
        if is_unconfirmed {
            self.bar_unconfirmed(id);
        }
        Ok(answer)
    }

    fn check_registration(&self, id: NodeId, request: &Register) -> ControlResult<()> {
        check_name("node", &request.name)?;
        self.view.check_release(request.reads)?;
        if request.disk.is_some_and(|mark| Some(mark.cluster) != self.cluster) {
            return invalid(
                "this data directory belongs to another cluster; check `key_nodes`, or if the key \
                 nodes have lost their disks, restore them from a backup",
            );
        }
        self.recovery.check_era(&self.clock, request)?;
        self.recovery.check_confirmed(&self.view, &self.members, id, request)?;
        self.members.check_further_disk(&self.view, id, request)?;
        let latest = self.view.nodes.get(&id).map(|node| node.start).unwrap_or_default();
        match self.view.nodes.get(&id) {
            None if self.view.node_named(&request.name).is_ok() => {
                invalid(format!("another node is named {:?}; choose a new name", request.name))
            }
            Some(node) if node.kind != request.kind || !node.goes_by(&request.name) => {
                let Node { name, kind, .. } = node;
                invalid(format!(
                    "this certificate belongs to {name:?} ({kind:?}); check the config"
                ))
            }
            Some(node)
                if node.kind != NodeKind::Storage && node.membership != Membership::Member =>
            {
                invalid("this key node was evicted; erase its disk, and add it as a new node")
            }
            Some(node) if node.kind != NodeKind::Storage && self.view.is_abandoned(id) => {
                invalid("this key node was abandoned; erase its disk, and add it as a new node")
            }
            _ if request.follows.is_some_and(|start| start != latest) => {
                Err(ControlError::StartedSince(latest))
            }
            _ => {
                // The node may have moved to this host after the backup that control was restored
                // from. A voter may have too, since it lost its disk with control.
                let may_have_moved = latest < self.recovery.least_start()
                    && (self.recovery.has_recall() && request.disk.is_some()
                        || request.kind == NodeKind::KeyVoter && latest == Start(0));
                self.members.check_host(
                    &self.view,
                    &self.clock,
                    id.node().first_disk(),
                    request.token,
                    may_have_moved,
                )?;
                self.check_returning_disk(id, request.disk)
            }
        }
    }

    pub(in crate::state) fn renew(&mut self, renewals: Vec<(NodeId, Renewal)>) -> Outcome {
        for (id, renewal) in &renewals {
            // Only the present start proves a loss here. Any other is refused a lease, and shows
            // its disk as it starts again.
            if self.recovery.has_forgotten(renewal.fenced)
                && self.view.is_present_start(*id, renewal.start)
            {
                self.recall_if_forgotten(renewal.fenced);
            }
        }
        let (mut reported, conditions) = (BTreeSet::new(), self.view.conditions.clone());
        let keys_reported = renewals.iter().any(|(_, renewal)| renewal.keys.is_some());
        let granted =
            renewals.into_iter().map(|(id, renewal)| self.renew_one(id, renewal, &mut reported));
        let granted = granted.collect();
        if keys_reported {
            self.identify_restored_keys();
        }
        // A voter that has fallen sick need not hold the new key (rule 5).
        if keys_reported || !self.view.conditions.ptr_eq(&conditions) {
            reported.extend(self.jobs.proven_jobs());
        }
        self.advance_jobs(reported);
        Outcome::Renewed { revision: Revision::default(), granted }
    }

    fn renew_one(
        &mut self,
        id: NodeId,
        mut renewal: Renewal,
        reported: &mut BTreeSet<TenantId>,
    ) -> bool {
        if !self.members.grant_lease(cx!(self), &self.recovery, id, &mut renewal) {
            return false;
        }
        self.evidence.note_erased_keys(cx!(self), &self.members, id);
        if let Some(time) = renewal.least_time {
            self.clock.note_least_time(time);
            if let Some(outage) = self.clock.new_outage(&self.view, time) {
                self.access.count_outage_in_overlaps(&mut self.view, outage);
            }
        }
        renewal.standing.into_iter().for_each(|standing| self.note_standing(id, standing));
        self.members.note_fitness(cx!(self), &self.recovery, &mut self.surveys, id);
        for report in renewal.clean {
            if self.jobs.accept_disk_report(&self.view, &self.clock, id, &report) {
                self.keys.note_heir(&self.view, &self.clock, report.tenant);
                reported.insert(report.tenant);
            }
        }
        true
    }

    pub(in crate::state) fn stop(&mut self, id: NodeId, stop: &StopCleanly) {
        if self.view.is_present_start(id, stop.start) {
            let renewals = self.members.stop_cleanly(id, stop.counter);
            self.expire(&[(id, renewals)]);
        }
    }

    pub(in crate::state) fn expire(&mut self, leases: &[(NodeId, u64)]) {
        for (id, renewals) in leases {
            if self.members.end_lease(cx!(self), *id, *renewals) {
                if !self.view.is_storage(*id) {
                    self.backups.end_waits_for_backup(cx!(self), &self.keys);
                }
                self.members.note_fitness(cx!(self), &self.recovery, &mut self.surveys, *id);
            }
        }
        self.advance_departures();
        for (id, _) in leases.iter().filter(|(id, _)| !self.view.is_up(*id)) {
            self.members.forget_standing(*id);
        }
        // A key node that is no longer reachable need not hold the new key (rule 5).
        self.advance_jobs(self.jobs.proven_jobs());
    }

    /// Refuses a start where the node's disk seems to be missing. Call this as the last check of a
    /// registration.
    fn admit_place(&mut self, id: NodeId, request: &Register) -> ControlResult<()> {
        let was_refused = self.members.get(&id).is_some_and(|record| record.misplaced.is_some());
        let Some(why) = self.members.judge_place(
            &self.view,
            &self.clock,
            &self.recovery,
            &self.placement,
            id,
            request,
        ) else {
            return Ok(());
        };
        if !was_refused && self.view.is_storage(id) {
            self.distrust_folder(id);
        }
        invalid(self.members.advice_for_misplaced(&self.view, id, why))
    }
}
