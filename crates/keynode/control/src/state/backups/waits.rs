//! Once there is a backup, no sweep moves data under a key that none has, unless an admin says so.
//!
//! Before format 8 a leak's job went on once every backup that voters keep was failing.

use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, Revision, TenantId};

use super::{BackupRecord, Backups};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, Keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BackupMaker {
    Voter,
    Operator,
}

impl Backups {
    pub fn is_any_made(&self) -> bool {
        self.by_place.values().any(BackupRecord::is_made)
    }

    fn has_active_key(&self, keys: &Keys, id: TenantId) -> bool {
        self.has_key_from(keys.tenants()[&id].active().created_revision)
    }

    fn has_key_from(&self, made: Revision) -> bool {
        self.by_place.values().any(|it| made <= it.revision.max(it.without_lost_keys))
    }

    /// When the tenant got the first key that no backup has.
    pub fn unsaved_since(&self, keys: &Keys, id: TenantId) -> Option<Revision> {
        let made = keys.tenants()[&id].versions.values().map(|it| it.created_revision);
        made.filter(|made| !self.has_key_from(*made)).min()
    }

    /// Call this whenever a job opens, or its tenant gets a new key.
    pub(in crate::state) fn hold_job(&self, view: &mut ClusterView, keys: &Keys, id: TenantId) {
        let tenant = &view.tenants[&id];
        if view.format >= FormatVersion::V8
            && tenant.job.is_some()
            && !tenant.is_emptied()
            && self.is_any_made()
            && !self.has_active_key(keys, id)
        {
            view.tenant_mut(id).awaits_backup = true;
        }
    }

    /// For the first backup, which may have copied the keys before a job opened.
    pub(super) fn hold_open_jobs(&self, view: &mut ClusterView, keys: &Keys) {
        let open = view.tenants.iter().filter(|(_, tenant)| tenant.job.is_some());
        for id in Vec::from_iter(open.map(|(id, _)| *id)) {
            self.hold_job(view, keys, id);
        }
    }

    /// Who is to bring a new key into a backup. `None` while every voter that keeps a backup fails
    /// at it, is down, or is sick and so never hears of the key.
    pub fn backup_maker(&self, view: &ClusterView) -> Option<BackupMaker> {
        let keeper = |place: &str| {
            let (name, _) = place.split_once(':')?;
            view.key_voters().find(|id| view.nodes[id].name == name)
        };
        let made = || self.by_place.iter().filter(|(_, record)| record.is_made());
        let works = |place| keeper(place).is_some_and(|id| view.is_fit(id));
        if made().any(|(place, record)| record.is_kept && works(place)) {
            return Some(BackupMaker::Voter);
        }
        let is_by_hand = self.is_any_made()
            && made().all(|(place, record)| !record.has_keeper || keeper(place).is_none());
        (is_by_hand && view.format >= FormatVersion::V7).then_some(BackupMaker::Operator)
    }

    /// Whether there are backups, and no voter that keeps one can update it.
    pub(in crate::state) fn are_all_failing(&self, view: &ClusterView) -> bool {
        view.format >= FormatVersion::V7 && self.is_any_made() && self.backup_maker(view).is_none()
    }

    /// Whether a job waits while no backup has its key.
    fn holds(&self, view: &ClusterView, is_routine: bool) -> bool {
        self.backup_maker(view).is_some()
            || self.are_all_failing(view) && (is_routine || view.format >= FormatVersion::V8)
    }

    /// Whether a job would be held until an operator makes, mends or waives a backup.
    pub fn would_await_operator(&self, view: &ClusterView, is_routine: bool) -> bool {
        self.holds(view, is_routine) && self.backup_maker(view) != Some(BackupMaker::Voter)
    }

    pub fn is_operator_awaited(&self, view: &ClusterView, id: TenantId) -> bool {
        let tenant = &view.tenants[&id];
        tenant.is_held_for_backup() && self.would_await_operator(view, tenant.has_routine_job())
    }

    /// Lets the tenant's job go on if no backup holds it.
    pub(in crate::state) fn end_needless_wait(&self, cx: &mut Context, id: TenantId) {
        if !self.holds(cx.view, cx.view.tenants[&id].has_routine_job()) {
            let why = match cx.view.format >= FormatVersion::V8 {
                true => "every backup is forgotten",
                false => "no voter can update its backup",
            };
            sweep_without_backup(cx, CLUSTER_ACTOR, id, why);
        }
    }

    /// Lets each job go on whose key a backup has now, or which no backup holds any longer.
    pub(in crate::state) fn end_waits_for_backup(&mut self, cx: &mut Context, keys: &Keys) {
        let waiting = cx.view.tenants.iter().filter(|(_, tenant)| tenant.awaits_backup);
        for id in Vec::from_iter(waiting.map(|(id, _)| *id)) {
            if self.has_active_key(keys, id) {
                cx.view.tenant_mut(id).awaits_backup = false;
            } else {
                self.end_needless_wait(cx, id);
            }
        }
    }
}

pub(in crate::state) fn sweep_without_backup(
    cx: &mut Context,
    actor: &str,
    id: TenantId,
    why: &str,
) {
    if cx.view.tenants[&id].is_held_for_backup() {
        cx.audit(actor, "sweep-without-backup", About::Tenant(id), why);
    }
    cx.view.tenant_mut(id).awaits_backup = false;
}
