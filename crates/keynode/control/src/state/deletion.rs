//! Deleting a tenant: first its objects, one by one, and then its keys, on the proof of any job.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Deletion, Steering};
use keyfall_types::{FormatVersion, TenantId};
use serde::{Deserialize, Serialize};

use super::{About, DestroyOrder, State, invalid};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeletionStep {
    Begin(Order, TenantId),
    /// A storage node has found that the tenant has no bucket.
    Emptied(TenantId),
    /// A version is held or retained (rule 8).
    Cancel(TenantId),
    /// A count that began after the fence of the order with this id has found none.
    #[serde(with = "keyfall_types::only_v4")]
    Cleared((TenantId, u64)),
}

impl State {
    pub(super) fn delete_tenant(&mut self, step: DeletionStep) -> ControlResult<()> {
        let (DeletionStep::Begin(_, id)
        | DeletionStep::Emptied(id)
        | DeletionStep::Cancel(id)
        | DeletionStep::Cleared((id, _))) = step;
        let deletion = self.view.tenants.get(&id).and_then(|tenant| tenant.deletion);
        match (step, deletion, self.tenants.get(&id).and_then(|record| record.deleted_by.clone())) {
            (DeletionStep::Begin(order, _), None, _) => {
                self.check_tenant(id)?;
                self.audit(&order.actor, "delete-tenant", About::Tenant(id), "");
                // From format 4 they are only out of use, until the deletion is sure to go on.
                if self.format() < FormatVersion::V4 {
                    self.revoke_access_keys(&order, id)?;
                } else {
                    self.tenant_mut(id).deletion_order = Some(order.id);
                }
                self.tenant_mut(id).deletion = Some(Deletion::Emptying);
                let record = self.record_mut(id);
                (record.deleted_by, record.is_clear_of_locks) = (Some(order), false);
            }
            (DeletionStep::Cleared((_, counted_for)), Some(Deletion::Emptying), Some(order))
                if order.id == counted_for =>
            {
                self.revoke_access_keys(&order, id)?;
                self.record_mut(id).is_clear_of_locks = true;
            }
            (DeletionStep::Cancel(_), Some(Deletion::Emptying), Some(order)) => {
                self.audit(
                    &order.actor,
                    "delete-tenant-refused",
                    About::Tenant(id),
                    "a version is locked",
                );
                let tenant = self.tenant_mut(id);
                (tenant.deletion, tenant.deletion_order) = (None, None);
                self.record_mut(id).deleted_by = None;
            }
            (DeletionStep::Emptied(_), Some(Deletion::Emptying), Some(order)) => {
                self.revoke_access_keys(&order, id)?;
                self.give_up_keys(&order, id)
            }
            _ => {}
        }
        Ok(())
    }

    fn revoke_access_keys(&mut self, order: &Order, id: TenantId) -> ControlResult<()> {
        let access_keys = self.tenants[&id].access_keys.clone();
        access_keys.iter().try_for_each(|(key, _)| self.revoke_access_key(order, id, key))
    }

    /// The id of the order whose deletion may delete nothing until the tenant is counted again.
    pub fn uncleared_deletion(&self, id: TenantId) -> Option<u64> {
        let record = &self.tenants[&id];
        record.deleted_by.as_ref().filter(|_| !record.is_clear_of_locks).map(|order| order.id)
    }

    pub(super) fn give_up_keys(&mut self, order: &Order, id: TenantId) {
        let act = self.act(order);
        for (version, key) in self.view.tenants[&id].live_keys.clone() {
            if !key.revoked {
                self.audit(
                    &order.actor,
                    "revoke",
                    About::Key(id, version),
                    "the tenant is deleted",
                );
            }
            let record = &mut self.record_mut(id).versions[&version];
            record.revoked.get_or_insert_with(|| act.clone());
            record.destroy = Some(DestroyOrder::on_proof(act.clone()));
        }
        self.record_mut(id).rotate_every_s = None;
        let tenant = self.tenant_mut(id);
        tenant.live_keys.values_mut().for_each(|key| key.revoked = true);
        tenant.rekey_after = None;
        // A fence covers only versions below the active one.
        tenant.active = tenant.active.next();
        (tenant.deletion, tenant.steering) = (Some(Deletion::Emptied), Steering::default());
        self.publish_history(id);
        self.open_job(id);
    }

    /// Whether its keys are destroyed, and the certificate is issued.
    pub fn is_deleted(&self, id: TenantId) -> bool {
        let is_certified = |serial| !self.uncertified.contains(serial);
        self.view.tenants[&id].is_emptied()
            && !self.jobs.contains_key(&id)
            && self.tenants[&id].destructions.iter().all(is_certified)
    }

    pub(super) fn refuse_if_deleting(&self, id: TenantId) -> ControlResult<()> {
        match self.view.tenants.get(&id).filter(|tenant| tenant.deletion.is_some()) {
            Some(tenant) => {
                invalid(format!("tenant {:?} is deleted, or is being deleted", tenant.name))
            }
            None => Ok(()),
        }
    }

    /// A deleted tenant's name may be taken again. Its evidence then moves to a name of its own.
    pub(super) fn free_name(&mut self, name: &str) {
        if let Some(id) = self.tenant_names.get(name).copied().filter(|id| self.is_deleted(*id)) {
            self.tenant_names.remove(name);
            self.give_up_name(id);
        }
    }

    pub(super) fn give_up_name(&mut self, id: TenantId) {
        self.tenant_names.insert(self.view.tenants[&id].name_once_taken(id), id);
        if self.format() >= FormatVersion::V5 {
            self.tenant_mut(id).is_name_taken = true;
        }
    }
}
