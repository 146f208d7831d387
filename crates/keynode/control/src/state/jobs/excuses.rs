//! A job may do without the walk of a dead disk that is leaving, and without nothing else (rule 4).
//!
//! The excuse is part of one survey. It ends with that survey, or when the disk gets a lease again.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::view::{ClusterView, Excuse, Group};
use keyfall_types::{NodeId, TenantId};

use super::{Jobs, Stage};
use crate::state::context::Context;
use crate::state::{Keys, Members, Recovery, Surveys};

pub type Excuses = BTreeMap<NodeId, Excuse>;

impl Jobs {
    /// Whether the disk is leaving, and its lease has run out.
    pub fn may_be_excused(
        &self,
        view: &ClusterView,
        recovery: &Recovery,
        members: &Members,
        id: NodeId,
    ) -> bool {
        recovery.may_appoint_deputies(view) && members[&id].departure.is_some() && !view.is_up(id)
    }

    /// Whether each of these disks may still be excused. A destruction unfills them, so each of
    /// their groups must keep a majority of other witnesses.
    pub fn are_valid(
        &self,
        view: &ClusterView,
        recovery: &Recovery,
        members: &Members,
        excuses: &Excuses,
    ) -> bool {
        let is_valid = |(id, excuse): (&NodeId, &Excuse)| {
            view.is_evicted(*id)
                || self.may_be_excused(view, recovery, members, *id)
                    && (*excuse == Excuse::AllCopies || view.is_abandoned(*id))
        };
        let keeps_majority = |group: &Group| {
            let others = group.witnesses().filter(|node| !excuses.contains_key(node));
            group.nodes().all(|node| !excuses.contains_key(&node))
                || others.count() >= group.code().majority()
        };
        excuses.is_empty()
            || excuses.iter().all(is_valid) && view.groups.values().all(keeps_majority)
    }

    pub(in crate::state) fn void_proofs_without(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
        disk: NodeId,
    ) {
        self.void_proofs_with(view, surveys, |excuses| excuses.contains_key(&disk));
    }

    /// Voids the proofs that may have counted a copy on this disk.
    pub(in crate::state) fn void_proofs_counting(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
        disk: NodeId,
    ) {
        self.void_proofs_with(view, surveys, |excuses| !excuses.contains_key(&disk));
    }

    /// Voids the proofs whose excuses have stopped being valid. Call this after each command that
    /// has changed a node or a group.
    pub(in crate::state) fn end_lapsed_excuses(
        &mut self,
        view: &mut ClusterView,
        recovery: &Recovery,
        members: &Members,
        surveys: &mut Surveys,
    ) {
        // Thousands of jobs may have the same excuses, so each set is judged once.
        let all = BTreeSet::from_iter(self.open.values().map(|job| &job.excused));
        let lapsed = Vec::from_iter(
            all.into_iter().filter(|it| !self.are_valid(view, recovery, members, it)).cloned(),
        );
        if !lapsed.is_empty() {
            self.void_proofs_with(view, surveys, |excuses| lapsed.contains(excuses));
        }
    }

    fn void_proofs_with(
        &mut self,
        view: &mut ClusterView,
        surveys: &mut Surveys,
        picks: impl Fn(&Excuses) -> bool,
    ) {
        let jobs = self.open.iter().filter(|(_, job)| picks(&job.excused));
        for tenant in Vec::from_iter(jobs.map(|(tenant, _)| *tenant)) {
            self.void_catalog_proof(view, surveys, tenant);
        }
    }

    /// The job's excuses, but for the disks that had given their walks or have been evicted since.
    pub(in crate::state) fn excused_members(
        &self,
        view: &ClusterView,
        tenant: TenantId,
    ) -> Excuses {
        let job = &self.open[&tenant];
        let mut excuses = job.excused.clone();
        excuses.retain(|id, _| {
            !view.is_evicted(*id) && !job.has_report(*id, view.nodes[id].incarnation)
        });
        excuses
    }

    /// Whether the job's survey could begin now, if it did without these disks.
    pub(in crate::state) fn needs_only(
        &self,
        view: &ClusterView,
        tenant: TenantId,
        excuses: &Excuses,
    ) -> bool {
        let Some(job) = self.open.get(&tenant) else { return false };
        let is_due = match job.stage {
            Stage::Sweeping => !self.awaits_fence(view, job),
            // A survey begins again only to ask further deputies.
            Stage::Verifying(_) => {
                job.excused.keys().all(|id| excuses.contains_key(id))
                    && excuses.len() > job.excused.len()
            }
            Stage::Proven(_) => false,
        };
        is_due && self.unreported(view, job).all(|id| excuses.contains_key(&id))
    }

    pub(in crate::state) fn verify_without(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        surveys: &mut Surveys,
        tenant: TenantId,
        excuses: Excuses,
    ) {
        self.void_catalog_proof(cx.view, surveys, tenant);
        self.open[&tenant].excused = excuses;
        self.verify(cx, keys, surveys, tenant);
    }
}
