//! Deleting a tenant: first its objects, one by one, and then its keys, on the proof of any job.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Deletion, Steering};
use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{About, DestroyOrder, State, invalid};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeletionStep {
    Begin(Order, TenantId),
    /// A storage node has found that the tenant has no bucket.
    Emptied(TenantId),
    /// The catalog has refused to delete a version (rule 8).
    Abandon(TenantId),
}

impl State {
    pub(super) fn delete_tenant(&mut self, step: DeletionStep) -> ControlResult<()> {
        let (DeletionStep::Begin(_, id) | DeletionStep::Emptied(id) | DeletionStep::Abandon(id)) =
            step;
        let deletion = self.view.tenants.get(&id).and_then(|tenant| tenant.deletion);
        match (step, deletion, self.tenants.get(&id).and_then(|record| record.deleted_by.clone())) {
            (DeletionStep::Begin(order, _), None, _) => {
                self.check_tenant(id)?;
                self.audit(&order.actor, "delete-tenant", About::Tenant(id), "");
                for (access_key, _) in self.tenants[&id].access_keys.clone() {
                    self.revoke_access_key(&order, id, &access_key)?;
                }
                self.tenant_mut(id).deletion = Some(Deletion::Emptying);
                self.record_mut(id).deleted_by = Some(order);
            }
            (DeletionStep::Abandon(_), Some(Deletion::Emptying), Some(order)) => {
                self.audit(
                    &order.actor,
                    "delete-tenant-refused",
                    About::Tenant(id),
                    "a version is locked",
                );
                self.tenant_mut(id).deletion = None;
                self.record_mut(id).deleted_by = None;
            }
            (DeletionStep::Emptied(_), Some(Deletion::Emptying), Some(order)) => {
                self.give_up_keys(&order, id)
            }
            _ => {}
        }
        Ok(())
    }

    fn give_up_keys(&mut self, order: &Order, id: TenantId) {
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
            record.destroy = Some(DestroyOrder { ordered: act.clone(), not_before: Timestamp(0) });
        }
        self.record_mut(id).rotate_every_s = None;
        let tenant = self.tenant_mut(id);
        tenant.live_keys.values_mut().for_each(|key| key.revoked = true);
        // A fence covers only versions below the active one.
        tenant.active = tenant.active.next();
        (tenant.deletion, tenant.steering) = (Some(Deletion::Emptied), Steering::default());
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
            self.tenant_names.insert(self.view.tenants[&id].name_once_taken(id), id);
        }
    }
}
