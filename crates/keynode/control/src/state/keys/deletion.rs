//! Deleting a tenant: first its objects, one by one, and then its keys, on the proof of any job.

use keyfall_proto::operator::Order;
use keyfall_proto::view::{ClusterView, Deletion, Steering};
use keyfall_types::{FormatVersion, TenantId};
use serde::{Deserialize, Serialize};

use super::{DestroyOrder, Keys};
use crate::state::Backups;
use crate::state::audit::About;
use crate::state::context::Context;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeletionStep {
    Begin(Order, TenantId),
    /// A storage node has found that the tenant has no bucket.
    Emptied(TenantId),
    /// A version is held or retained (rule 8).
    Cancel(TenantId),
    /// A count that began after the fence of the order with this id has found no version held or
    /// retained.
    #[serde(with = "keyfall_types::only_v4")]
    Cleared((TenantId, u64)),
}

impl Keys {
    /// The id of the order to delete the tenant, while no count has yet shown that it has no locked
    /// version. Until then nothing is deleted.
    pub fn uncleared_deletion(&self, id: TenantId) -> Option<u64> {
        let record = &self.tenants[&id];
        record.deleted_by.as_ref().filter(|_| !record.is_clear_of_locks).map(|order| order.id)
    }

    /// Shuts the tenant's clients out. The storage nodes then delete its objects.
    pub(in crate::state) fn begin_deletion(
        &mut self,
        view: &mut ClusterView,
        order: Order,
        id: TenantId,
    ) {
        if view.format >= FormatVersion::V4 {
            view.tenant_mut(id).deletion_order = Some(order.id);
        }
        view.tenant_mut(id).deletion = Some(Deletion::Emptying);
        let record = self.record_mut(id);
        (record.deleted_by, record.is_clear_of_locks) = (Some(order), false);
    }

    pub(in crate::state) fn note_clear_of_locks(&mut self, id: TenantId) {
        self.record_mut(id).is_clear_of_locks = true;
    }

    pub(in crate::state) fn cancel_deletion(
        &mut self,
        cx: &mut Context,
        actor: &str,
        id: TenantId,
    ) {
        cx.audit(actor, "delete-tenant-refused", About::Tenant(id), "a version is locked");
        let tenant = cx.view.tenant_mut(id);
        (tenant.deletion, tenant.deletion_order) = (None, None);
        self.record_mut(id).deleted_by = None;
    }

    /// A restore drops the deletions that were under way. A lost control may have cancelled them, and
    /// the tenants may be in use again.
    pub(in crate::state) fn drop_open_deletions(&mut self, view: &mut ClusterView) {
        for (id, tenant) in view.tenants.clone() {
            if tenant.deletion == Some(Deletion::Emptying) {
                (view.tenant_mut(id).deletion, self.record_mut(id).deleted_by) = (None, None);
            }
        }
    }

    /// Revokes every key of a tenant that has no objects left, and has them destroyed on proof.
    pub(in crate::state) fn revoke_last_keys(
        &mut self,
        cx: &mut Context,
        backups: &Backups,
        order: &Order,
        id: TenantId,
    ) {
        let act = cx.clock.act(order);
        for (version, key) in cx.view.tenants[&id].live_keys.clone() {
            if !key.revoked {
                cx.audit(&order.actor, "revoke", About::Key(id, version), "the tenant is deleted");
            }
            let record = &mut self.record_mut(id).versions[&version];
            record.revoked.get_or_insert_with(|| act.clone());
            record.destroy = Some(DestroyOrder::on_proof(act.clone()));
        }
        self.record_mut(id).rotate_every_s = None;
        let tenant = cx.view.tenant_mut(id);
        tenant.live_keys.values_mut().for_each(|key| key.revoked = true);
        tenant.rekey_after = None;
        // A fence covers only versions below the active one.
        tenant.active = tenant.active.next();
        (tenant.deletion, tenant.steering) = (Some(Deletion::Emptied), Steering::default());
        self.publish_history(cx.view, backups, id);
    }

    /// Takes its name from a deleted tenant, which then answers only to its lasting name.
    pub(in crate::state) fn release_name(
        &mut self,
        view: &mut ClusterView,
        name: &str,
        id: TenantId,
    ) {
        self.tenant_names.remove(name);
        self.give_up_name(view, id);
    }
}
