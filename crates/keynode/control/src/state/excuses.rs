//! A job may do without the walk of a dead disk that is leaving, and without nothing else (rule 4).
//!
//! The excuse is part of one survey. It ends with that survey, or when the disk gets a lease again.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::{Excuse, Group};
use keyfall_types::{NodeId, TenantId};

use super::{Stage, State};

pub type Excuses = BTreeMap<NodeId, Excuse>;

impl State {
    /// A key was destroyed without its walk, and the start that has ended may be from before that.
    pub(super) fn may_have_destroyed_copies(&self, id: NodeId) -> bool {
        self.nodes[&id].closed && self.view.condition(id).missed_destruction
    }

    /// Whether the disk is leaving, and its lease has run out.
    pub fn may_be_excused(&self, id: NodeId) -> bool {
        self.may_appoint_deputies() && self.nodes[&id].departure.is_some() && !self.is_up(id)
    }

    /// A destruction leaves these disks no witnesses, so the others must still cover every write.
    pub fn are_valid(&self, excuses: &Excuses) -> bool {
        let is_valid = |(id, excuse): (&NodeId, &Excuse)| {
            self.view.is_evicted(*id)
                || self.may_be_excused(*id)
                    && (*excuse == Excuse::AllCopies || self.view.is_abandoned(*id))
        };
        let keeps_majority = |group: &Group| {
            let others = group.witnesses().filter(|node| !excuses.contains_key(node));
            group.nodes().all(|node| !excuses.contains_key(&node))
                || others.count() >= group.code().majority()
        };
        excuses.is_empty()
            || excuses.iter().all(is_valid) && self.view.groups.values().all(keeps_majority)
    }

    pub(super) fn survey_without(&mut self, tenant: TenantId, excuses: Excuses) {
        let Some(job) = self.jobs.get(&tenant) else { return };
        let is_due = match job.stage {
            Stage::Sweeping => !self.awaits_fence(job),
            // A survey begins again only to ask further deputies.
            Stage::Verifying(_) => {
                job.excused.keys().all(|id| excuses.contains_key(id))
                    && excuses.len() > job.excused.len()
            }
            Stage::Proven(_) => false,
        };
        if is_due
            && self.unreported(job).all(|id| excuses.contains_key(&id))
            && self.are_valid(&excuses)
        {
            self.void_catalog_proof(tenant);
            self.jobs[&tenant].excused = excuses;
            self.verify(tenant);
        }
    }

    pub(super) fn void_proofs_without(&mut self, disk: NodeId) {
        self.void_proofs_with(|excuses| excuses.contains_key(&disk));
    }

    /// After each command that has changed a node or a group.
    pub(super) fn end_lapsed_excuses(&mut self) {
        // Thousands of jobs may have the same.
        let all = BTreeSet::from_iter(self.jobs.values().map(|job| &job.excused));
        let lapsed = Vec::from_iter(all.into_iter().filter(|it| !self.are_valid(it)).cloned());
        if !lapsed.is_empty() {
            self.void_proofs_with(|excuses| lapsed.contains(excuses));
        }
    }

    fn void_proofs_with(&mut self, picks: impl Fn(&Excuses) -> bool) {
        let jobs = self.jobs.iter().filter(|(_, job)| picks(&job.excused));
        for tenant in Vec::from_iter(jobs.map(|(tenant, _)| *tenant)) {
            self.void_catalog_proof(tenant);
        }
    }

    /// The job's excuses, but for the disks that had given their walks or have been evicted since.
    pub(super) fn excused_members(&self, tenant: TenantId) -> Excuses {
        let job = &self.jobs[&tenant];
        let mut excuses = job.excused.clone();
        excuses.retain(|id, _| {
            !self.view.is_evicted(*id) && !job.has_report(*id, self.view.nodes[id].incarnation)
        });
        excuses
    }

    /// The disk has copies under a key that is being destroyed, and a summary would not tell them
    /// from good ones. So it must start again, which removes them, and then refill (rule 11).
    pub(super) fn bar_excused_disk(&mut self, id: NodeId) {
        let has_not_started_since = self.may_have_destroyed_copies(id);
        self.nodes[&id].closed = true;
        self.change_condition(id, |condition| condition.missed_destruction = true);
        let is_witness = |group: &Group| group.witnesses().any(|node| node == id);
        if !has_not_started_since || self.view.groups.values().any(is_witness) {
            self.unfill_seats(id);
        }
    }

    /// After each standing. The mark stays until the certificates are issued and the disk has refilled.
    pub(super) fn note_return_of_excused(&mut self, id: NodeId) {
        let walked_at = self.nodes[&id].standing.as_ref().and_then(|it| it.no_destroyed_keys_at);
        let is_unfilled =
            |group: &Group| group.members.iter().any(|it| it.node == id && !it.filled);
        let is_uncertified = |serial| self.destructions[serial].excused.contains_key(&id);
        if let Some(walked_at) = walked_at.filter(|_| self.view.condition(id).missed_destruction)
            && !self.view.groups.values().any(is_unfilled)
            && !self.uncertified.iter().any(is_uncertified)
        {
            self.change_condition(id, |condition| condition.missed_destruction = false);
            for (serial, facts) in self.destructions.clone() {
                if facts.excused.contains_key(&id) && facts.revision <= walked_at {
                    self.confirm_erasure(id, serial);
                }
            }
        }
    }
}
