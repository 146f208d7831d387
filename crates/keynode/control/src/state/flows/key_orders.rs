//! Rotation and revocation: the orders that give a tenant a new key version.

use std::collections::BTreeMap;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_types::{FormatVersion, KeyVersion, TenantId};

use crate::state::audit::About;
use crate::state::context::cx;
use crate::state::{
    CLUSTER_ACTOR, FreshKey, KeyCommand, KeyOrder, Outcome, State, access, audit, jobs, keys,
};

impl State {
    /// Holds the tenant's job until a backup has its new active key. The sweep would put all data
    /// under that key, and so make every earlier backup useless.
    fn await_backup(&mut self, id: TenantId) {
        if self.format() >= FormatVersion::V8 {
            self.backups.hold_job(&mut self.view, &self.keys, id);
        } else if self.jobs.contains_key(&id) && self.backups.backup_maker(&self.view).is_some() {
            self.view.tenant_mut(id).awaits_backup = true;
        }
    }

    /// Format 7 treats a job that gets a key while every backup fails as if they had failed just
    /// afterwards. Call this once it is settled whether the job is routine.
    fn await_failing_backup(&mut self, id: TenantId) {
        if self.format() < FormatVersion::V8
            && self.jobs.contains_key(&id)
            && self.backups.are_all_failing(&self.view)
        {
            self.view.tenant_mut(id).awaits_backup = true;
            self.backups.end_needless_wait(cx!(self), id);
        }
    }

    pub(in crate::state) fn key_command(&mut self, command: KeyCommand) -> ControlResult<Outcome> {
        match command {
            // A disk that was replaced or left meanwhile may have been counted toward the majority,
            // and no certificate would name it. The caller starts again, with other keys.
            KeyCommand::WithNewKeys(holders, _) if holders != self.view.key_holders() => {
                return Err(ControlError::NotLeader(None));
            }
            KeyCommand::WithNewKeys(_, command) => return self.dispatch_once(*command),
            KeyCommand::AddClusterKey(name, fingerprint) => {
                self.keys.add_cluster_key(cx!(self), name, fingerprint)
            }
            KeyCommand::KnownKeys(node, start, known) => self.learn_keys(node, start, known, true),
            KeyCommand::SomeKnownKeys((node, start, known)) => {
                self.learn_keys(node, start, known, false)
            }
            KeyCommand::ListVoters(list) => self.keys.list_voters(&self.view, list),
            KeyCommand::OtherKeysFolder(node) => {
                self.members.note_other_keys_folder(cx!(self), node)?
            }
            KeyCommand::Backup(record) => {
                self.backups.record_step(cx!(self), &self.keys, record)?
            }
            KeyCommand::UnlistedReads((id, version)) => {
                self.keys.allow_unlisted_reads(cx!(self), &self.backups, id, version)?
            }
            KeyCommand::ArchiveAudit(order) => audit::archive_audit(cx!(self), order),
        }
        Ok(Outcome::Done)
    }

    /// Whether an order for all tenants reports a leak of the credential key. One that revokes nothing
    /// does not, if that key was replaced for a leak after every open job began.
    pub fn reports_leak_of_all(&self, change: &KeyOrder) -> bool {
        let (leaked, version) =
            (self.view.leaked_credential_version, self.view.credential_version());
        let is_answered = |id: &TenantId| {
            self.view.tenants[id].is_emptied()
                || self
                    .jobs
                    .get(id)
                    .is_some_and(|it| it.revoked_revision < self.keys.newest_cluster_key())
        };
        match change {
            KeyOrder::Rotate | KeyOrder::Rekey(()) => false,
            KeyOrder::Reprotect { again: false }
                if leaked.map(KeyVersion::next) == Some(version) =>
            {
                self.jobs.is_empty() || !self.view.tenants.keys().all(is_answered)
            }
            _ => true,
        }
    }

    /// An order for all tenants, as the leader logs it.
    pub fn order_for_all(&self, order: Order, change: &KeyOrder) -> Order {
        match self.reports_leak_of_all(change) {
            true => self.access.suspecting_key_node(&self.view, order),
            false => order,
        }
    }

    pub(in crate::state) fn change_keys(
        &mut self,
        order: &Order,
        change: &KeyOrder,
        tenants: &[(TenantId, Option<FreshKey>)],
    ) -> ControlResult<()> {
        let mut checked = BTreeMap::new();
        for (id, fresh) in tenants {
            let needed =
                self.keys.version_to_prepare(&self.view, &self.clock, order, change, *id)?;
            if needed.is_some() && needed != fresh.map(|fresh| fresh.version) {
                // Another order came between the preparation and this. The caller starts again.
                return Err(ControlError::NotLeader(None));
            }
            checked.insert(*id, needed.and(*fresh));
        }
        let is_replaced_since = self.orders.has_new_credential_key_since(&self.keys, order);
        access::note_credential_leak(&mut self.view, order, is_replaced_since);
        for (id, fresh) in &checked {
            match (change, *fresh) {
                (KeyOrder::Rotate, Some(fresh)) => {
                    self.audit(&order.actor, "rotate", About::Key(*id, fresh.version), "");
                    self.rotate(order, *id, fresh);
                }
                (KeyOrder::Revoke(versions), Some(fresh)) => {
                    self.revoke(order, *id, versions, fresh)
                }
                (KeyOrder::Prune(versions), Some(fresh)) => {
                    self.prune(order, *id, keys::retired_among(&self.view, *id, versions), fresh)
                }
                (KeyOrder::Rekey(()), Some(fresh)) => self.rekey(order, *id, fresh),
                (_, Some(fresh)) => self.revoke(order, *id, &[], fresh),
                // A late copy must not order the destruction of what was revoked since.
                (_, None) if self.format() >= FormatVersion::V2 => continue,
                (_, None) => {}
            }
            self.await_failing_backup(*id);
            if matches!(change, KeyOrder::Reprotect { .. }) {
                self.keys.reprotect(cx!(self), &self.recovery, order, *id);
            }
        }
        self.advance_jobs(checked.into_keys());
        Ok(())
    }

    pub(in crate::state) fn refuse_reprotection(&mut self, order: &Order, tenants: &[TenantId]) {
        // Another copy of the order may have revoked their keys meanwhile.
        let left_out = self.keys.left_out_by(order, tenants);
        if !left_out.is_empty() {
            self.orders.reopen(order, &left_out, left_out.len() < tenants.len());
        }
    }

    pub(super) fn add_version(&mut self, order: &Order, id: TenantId, fresh: FreshKey) {
        self.keys.activate(cx!(self), &self.backups, order, id, fresh);
        self.await_backup(id);
    }

    /// Gives the tenant a new key. An open job cannot end while the tenant has an unrevoked key
    /// that is lost (rule 5), so an operator's rotation adds such keys to the job, whose proof
    /// shows whether anything needs them. A scheduled rotation does not, since only an operator
    /// knows that no backup has them.
    fn rotate(&mut self, order: &Order, id: TenantId, fresh: FreshKey) {
        let lost = self.lost_keys_in_the_way(id);
        if lost.is_empty() || order.actor == CLUSTER_ACTOR {
            return self.add_version(order, id, fresh);
        }
        self.prune(order, id, lost, fresh);
    }

    /// The lost versions that a rotation would add to the tenant's open job.
    pub fn lost_keys_in_the_way(&self, id: TenantId) -> Vec<KeyVersion> {
        if !self.jobs.contains_key(&id) || self.format() < FormatVersion::V7 {
            return Vec::new();
        }
        let unrevoked = self.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        unrevoked
            .map(|(version, _)| *version)
            .filter(|it| self.members.has_lost_key(&self.view, id, *it))
            .collect()
    }

    fn revoke(&mut self, order: &Order, id: TenantId, chosen: &[KeyVersion], fresh: FreshKey) {
        self.keys.revoke_versions(cx!(self), order, id, chosen, fresh);
        self.add_version(order, id, fresh);
        self.open_job(id);
        jobs::rank_job(cx!(self), order, id);
        self.await_backup(id);
    }

    fn prune(&mut self, order: &Order, id: TenantId, versions: Vec<KeyVersion>, fresh: FreshKey) {
        // An open job's own list must cover every version that joins it.
        let joins_list =
            self.jobs.contains_key(&id) && self.keys.is_exposure_of_job(&self.view, id);
        let list = self.keys.save_list(&self.view, id);
        self.revoke(order, id, &versions, fresh);
        self.keys.mark_pruned(cx!(self), order, id, versions);
        // Nothing has leaked, so the list of what the last leak exposed stays.
        if list.exposure.is_some()
            && !joins_list
            && !self.keys.has_revoked_stolen_copies(&self.view, id)
        {
            self.keys.put_list_back(&mut self.view, id, list);
        }
    }

    fn rekey(&mut self, order: &Order, id: TenantId, fresh: FreshKey) {
        let list = self.keys.save_list(&self.view, id);
        self.revoke(order, id, &[], fresh);
        self.keys.mark_rekeyed(cx!(self), &self.backups, order, id);
        if !self.keys.has_revoked_stolen_copies(&self.view, id) {
            // Nothing has leaked, so the list of what the last leak exposed stays the newest.
            self.keys.put_list_back(&mut self.view, id, list);
        }
        keys::rank_as_routine(cx!(self), id);
    }
}
