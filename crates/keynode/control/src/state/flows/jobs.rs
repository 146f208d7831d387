//! A job from its revocation to its certificate. Keys are destroyed only here, on proof (rules 4 and 5).

use std::collections::BTreeSet;

use keyfall_proto::audit::ChainHead;
use keyfall_proto::control::{ControlError, ControlResult, IsAllRewritten, SurveyFinding};
use keyfall_proto::operator::{DestroyedDisk, Destruction, EventKind, Order};
use keyfall_proto::view::Group;
use keyfall_types::{FormatVersion, JobId, KeyVersion, NodeId, Revision, TenantId, Timestamp};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{
    Destroyed, Excuses, JobRecord, Notice, Outstanding, Proof, Stage, State, SurveyPurpose,
    Without, invalid, placement,
};

impl State {
    fn complete_proof(&self, tenant: TenantId) -> Option<Proof> {
        match self.jobs.get(&tenant)?.stage {
            Stage::Proven(proof) if self.is_safe(Without::RevokedKeys(tenant)) => Some(proof),
            _ => None,
        }
    }

    pub(in crate::state) fn order_destruction(
        &mut self,
        order: &Order,
        id: TenantId,
        chosen: &[KeyVersion],
        when: Destruction,
    ) -> ControlResult<()> {
        let versions = self.keys.revoked_among(&self.view, id, chosen)?;
        if versions.is_empty() {
            return match when {
                Destruction::Cancel => invalid("those versions are destroyed already, for good"),
                _ => Ok(()),
            };
        }
        if when == Destruction::Now && self.complete_proof(id).is_none() {
            for version in versions {
                self.audit(
                    &order.actor,
                    "destroy-refused",
                    About::Key(id, version),
                    "the proof is incomplete",
                );
            }
            return Err(ControlError::Blocked(Vec::new()));
        }
        for version in versions {
            self.keys.schedule_destruction(cx!(self), order, id, version, when);
            self.recovery.note_decision(id, version);
        }
        self.advance_jobs([id]);
        Ok(())
    }

    /// The only place where a key version is destroyed.
    fn destroy_due_versions(&mut self, id: TenantId) {
        let versions = self.keys.due_versions(&self.view, &self.clock, id, self.clock.now());
        if versions.is_empty() {
            return;
        }
        let Some(proof) = self.complete_proof(id) else { return };
        self.jobs
            .excused_members(&self.view, id)
            .into_keys()
            .for_each(|disk| self.bar_excused_disk(disk));
        for (job, versions) in self.jobs.split_by_job(&self.keys, id, versions) {
            let facts = self.gather_facts(id, job, &versions, proof);
            let serial = self.evidence.keep(cx!(self), &self.keys, facts);
            self.keys.destroy(cx!(self), serial, &self.evidence.destructions()[&serial]);
        }
        if self.view.tenants[&id].revoked_versions().next().is_none() {
            self.jobs.close(&mut self.view, id);
        }
    }

    fn gather_facts(
        &mut self,
        id: TenantId,
        number: JobId,
        versions: &[KeyVersion],
        mut proof: Proof,
    ) -> Destroyed {
        let since = self.keys.tenants()[&id].versions[&versions[0]].made_no_earlier();
        let backups = self.backups.note_destruction_in_backups(&self.view, since);
        let job = &self.jobs[&id];
        let mut list = job.list.clone();
        // After a restore, one sweep may do the work of several jobs. It counts for only one.
        let was_recalled = self.keys.tenants()[&id].versions[&versions[0]].job.is_some();
        if list.take_if(|list| was_recalled && list.exposure.job != number).is_some() {
            (proof.counts.exposed_versions, proof.counts.exposed_digest) = Default::default();
        }
        let made = Some(since);
        let evicted = self.members.iter().filter(|(node, _)| {
            self.members.evicted_unerased_at(&self.view, **node) >= made
                && (self.view.is_with_thief(**node) || !job.reports.contains_key(&node.disk()))
        });
        let disks_replaced = self.members.iter().filter(|(_, record)| record.disk_replaced >= made);
        let swapped =
            self.members.iter().filter(|(_, record)| record.former_disks.any_unerased_since(since));
        let (reports, summed) =
            self.evidence.reports_to_keep(&self.view, job, self.keys.tenant_names().len());
        Destroyed {
            tenant: id,
            job: number,
            versions: versions.to_vec(),
            active: self.view.tenants[&id].shown_active(),
            started_at: job.started_at,
            fenced_at: job.fenced_at,
            swept_at: job.swept_at,
            proof,
            destroyed_at: self.clock.now(),
            revision: self.view.next_revision(),
            reports,
            summed,
            excused: self.jobs.excused_members(&self.view, id),
            evicted: evicted.map(|(node, _)| *node).collect(),
            disks_replaced: disks_replaced.map(|(node, _)| *node).collect(),
            issued: None,
            list,
            held_back: job.held_back
                || self.format() >= FormatVersion::V2
                    && job
                        .reports
                        .keys()
                        .any(|disk| self.members[&disk.member()].interrupted_at >= job.started_at),
            backups,
            stolen_backups: crate::state::backups::stolen_backups_with(&self.view, since),
            written_off: self.view.tenants[&id].written_off.clone(),
            former_disks: swapped.map(|(node, _)| *node).collect(),
        }
    }

    pub(in crate::state) fn certify(&mut self, serials: &[u64], heads: Vec<ChainHead>) {
        if self.recovery.may_issue_certificates(&self.view) {
            let may_have_run_old_formats = self.may_have_run_old_formats();
            for serial in self.evidence.issue_all(
                cx!(self),
                &self.members,
                &self.keys,
                serials,
                heads,
                may_have_run_old_formats,
            ) {
                self.webhook.announce_certificate(
                    cx!(self),
                    &self.keys,
                    serial,
                    &self.evidence.destructions()[&serial],
                );
            }
        }
    }

    pub(in crate::state) fn take_notice(&mut self, notice: Notice) {
        match notice {
            Notice::Blocked(tenant, job, blockers) => {
                self.webhook.note_blocked(cx!(self), tenant, job, blockers)
            }
            Notice::Unblocked(tenant) => self.webhook.note_unblocked(tenant),
            Notice::Overdue(tenant) => self.webhook.note_overdue(cx!(self), &self.jobs, tenant),
            Notice::Delivery(report) => self.webhook.note_delivery(report),
            Notice::ChunksFound(found) => self.chunks_found(found),
        }
    }

    pub(super) fn survey_without(&mut self, tenant: TenantId, excuses: Excuses) {
        if self.jobs.needs_only(&self.view, tenant, &excuses)
            && self.jobs.are_valid(&self.view, &self.recovery, &self.members, &excuses)
        {
            self.jobs.verify_without(cx!(self), &self.keys, &mut self.surveys, tenant, excuses);
        }
    }

    /// The disk has copies under a key that is being destroyed, and a summary would not tell them
    /// from good ones. So it must start again, which removes them, and then refill (rule 11).
    fn bar_excused_disk(&mut self, id: NodeId) {
        let has_not_started_since = self.members.may_have_destroyed_copies(&self.view, id);
        self.members.note_missed_destruction(cx!(self), id);
        let is_witness = |group: &Group| group.witnesses().any(|node| node == id);
        if !has_not_started_since || self.view.groups.values().any(is_witness) {
            placement::unfill_seats(&mut self.view, id);
        }
    }

    /// Ends a disk's `missed_destruction` once it has removed the destroyed copies and refilled,
    /// and its certificates are issued. Call this after each standing.
    pub(super) fn note_return_of_excused(&mut self, id: NodeId) {
        let walked_at = self.members[&id].standing.as_ref().and_then(|it| it.no_destroyed_keys_at);
        let is_unfilled =
            |group: &Group| group.members.iter().any(|it| it.node == id && !it.filled);
        if let Some(walked_at) = walked_at.filter(|_| self.view.condition(id).missed_destruction)
            && !self.view.groups.values().any(is_unfilled)
            && !self.evidence.will_name_excused(id)
        {
            cx!(self).change_condition(id, |condition| condition.missed_destruction = false);
            self.evidence.confirm_walk(cx!(self), &self.members, id, walked_at);
        }
    }

    /// Opens a job for the tenant's revoked versions. If one is open they join it, and its evidence
    /// starts afresh.
    pub(super) fn open_job(&mut self, tenant: TenantId) {
        self.keys.note_exposing_versions(&self.view, &self.jobs, tenant);
        let job = self.jobs.open(cx!(self), &self.recovery, &mut self.surveys, tenant);
        self.keys.note_heir(&self.view, &self.clock, tenant);
        self.backups.hold_job(&mut self.view, &self.keys, tenant);
        if self.format() >= FormatVersion::V8 {
            self.keys.publish_history(&mut self.view, &self.backups, tenant);
        }
        if self.format() >= FormatVersion::V2 {
            let lists = self.evidence.lists_before(&self.view, tenant, job);
            let exposure = self.keys.exposure(&self.view, tenant, job, lists);
            self.view.tenant_mut(tenant).exposure = Some(exposure);
        }
    }

    /// Call this as the format rises to 4. Earlier formats did not mark the uploads that ended
    /// after a count, so an open job counts again. For a job that has ended, every upload from now
    /// on is late.
    pub(super) fn begin_marking_late_uploads(&mut self) {
        let listed = self.view.tenants.iter().filter(|(_, tenant)| tenant.exposure.is_some());
        for id in listed.map(|(id, _)| *id).collect::<Vec<_>>() {
            if self.jobs.contains_key(&id) {
                self.jobs.void_catalog_proof(&mut self.view, &mut self.surveys, id);
                self.advance_jobs([id]);
            } else if let Some(exposure) = &mut self.view.tenant_mut(id).exposure {
                exposure.counted_at = Some(Revision(0));
            }
        }
    }

    pub(in crate::state) fn fenced(&mut self, tenants: &[TenantId], revision: Revision) {
        for tenant in tenants {
            if self.jobs.note_fence(&self.clock, *tenant, revision) {
                self.webhook.announce_of_job(
                    cx!(self),
                    EventKind::Revoked,
                    *tenant,
                    self.jobs[tenant].id,
                );
            }
        }
        if self.format() >= FormatVersion::V4 {
            self.advance_jobs(tenants.iter().copied());
        }
    }

    /// The jobs that can take a step with no further report. The leader looks for these all the time,
    /// so a command that voids a proof need not start the next one.
    pub fn jobs_to_advance(&self, now: Timestamp) -> Vec<TenantId> {
        let is_ready = |id: TenantId, job: &JobRecord| match job.stage {
            Stage::Proven(_) => {
                !self.keys.due_versions(&self.view, &self.clock, id, now).is_empty()
                    && self.is_safe(Without::RevokedKeys(id))
            }
            _ => {
                self.jobs.awaits_survey(&self.view, job) && !self.jobs.awaits_fence(&self.view, job)
            }
        };
        self.jobs.iter().filter(|(id, job)| is_ready(**id, job)).map(|(id, _)| *id).collect()
    }

    /// Takes whatever step the evidence now allows.
    pub(in crate::state) fn advance_jobs(&mut self, tenants: impl IntoIterator<Item = TenantId>) {
        let mut members = None;
        for tenant in tenants {
            let Some(job) = self.jobs.get(&tenant) else { continue };
            // Counting first saves a walk over all nodes for each report but the last.
            let members = *members.get_or_insert_with(|| self.view.storage_members().count());
            match job.stage {
                _ if job.reports.len() + job.excused.len() < members
                    || self.jobs.awaits_fence(&self.view, job) => {}
                Stage::Sweeping if self.jobs.unreported(&self.view, job).next().is_none() => {
                    self.jobs.verify(cx!(self), &self.keys, &mut self.surveys, tenant)
                }
                Stage::Proven(_) => self.destroy_due_versions(tenant),
                Stage::Sweeping | Stage::Verifying(_) => {}
            }
        }
    }

    /// Whether the early survey has found every chunk rewritten. A further revocation ends that
    /// survey, so it speaks for every version that is revoked now. It counts a copy under any
    /// unrevoked key as good, so none of those keys may be lost (rule 5).
    pub fn is_all_rewritten(&self, asked: &IsAllRewritten) -> bool {
        let early = self.jobs.get(&asked.tenant).and_then(|job| job.early_survey);
        early.is_some_and(|(survey, began)| {
            let revoked = self.view.tenants[&asked.tenant].revoked_versions().collect();
            began > asked.after
                && asked.versions.is_subset(&revoked)
                && self.surveys[&survey].has_passed()
                && self.new_key_gaps(asked.tenant).next().is_none()
        })
    }

    /// Voids what the catalog has confirmed. Call this when a witness has lost its disk, since the
    /// copies that it confirmed may be gone.
    pub(super) fn void_surveys(&mut self) {
        self.jobs.void_catalog_proofs(&mut self.view, &mut self.surveys);
        self.void_departure_surveys();
        self.surveys.doubt_groups(cx!(self), BTreeSet::new());
    }

    pub(in crate::state) fn report_findings(&mut self, findings: Vec<SurveyFinding>) {
        let (mut advanced, counts_exactly) = (Vec::new(), self.format() >= FormatVersion::V4);
        for finding in findings {
            let id = finding.survey;
            let Some(record) = self.surveys.add_finding(&self.clock, finding) else { continue };
            match record.purpose {
                // The counts go into the certificate, so the job surveys again.
                SurveyPurpose::Destruction(tenant) if counts_exactly && record.has_overlap() => {
                    self.jobs.void_catalog_proof(&mut self.view, &mut self.surveys, tenant);
                    advanced.push(tenant);
                }
                SurveyPurpose::Destruction(tenant) => {
                    // A chunk that the survey did not excuse was found, or no version refers to it.
                    if let Some(excused) = record.excused() {
                        self.end_write_offs(tenant, |chunk| !excused.contains(chunk));
                    }
                    self.jobs.job_verified(cx!(self), &self.keys, &mut self.surveys, tenant, id);
                    self.keys.note_heir(&self.view, &self.clock, tenant);
                    advanced.push(tenant);
                }
                SurveyPurpose::Departure(node) => self.departure_verified(node, id),
                SurveyPurpose::Count { .. }
                | SurveyPurpose::Early(_)
                | SurveyPurpose::Unread(_) => {}
                SurveyPurpose::Doubt(()) => self.surveys.end_doubt(&mut self.view),
            }
        }
        self.advance_jobs(advanced);
    }

    /// The certificates that `word` is about, each with its entry for the disk.
    pub fn certificates_with(
        &self,
        word: &DestroyedDisk,
    ) -> ControlResult<Vec<(u64, Outstanding)>> {
        self.evidence.certificates_with(&self.view, &self.members, &self.keys, word)
    }
}
