//! What follows from a leak of the credential key, from which every S3 secret derives.
//!
//! The view keeps only the leaked version, and each tenant's waiver. So whatever ends an access key
//! also ends its risk, and a restore finds both on the storage nodes' disks.

use std::collections::BTreeMap;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, Tenants};
use keyfall_types::{FormatVersion, TenantId, Timestamp};

use super::{About, State};

impl State {
    /// The order to log for a revocation of every tenant's key.
    pub fn suspecting_key_node(&self, order: Order) -> Order {
        Order { suspects_key_node: self.format() >= FormatVersion::V7, ..order }
    }

    /// A later part or a repeat of the order must not count the replacement as leaked.
    pub(super) fn note_credential_leak(&mut self, order: &Order) {
        if order.suspects_key_node
            && !self.has_new_credential_key_since(order)
            && !self.is_credential_key_leaked()
        {
            self.view.leaked_credential_version = Some(self.view.credential_version());
        }
    }

    /// Whether new access keys would be at risk too.
    pub fn is_credential_key_leaked(&self) -> bool {
        self.view.leaked_credential_version >= Some(self.view.credential_version())
    }

    /// By tenant, without those that have expired.
    pub fn access_keys_at_risk(&self, now: Timestamp) -> BTreeMap<TenantId, Vec<String>> {
        let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
        for (id, key) in self.view.access_keys_at_risk() {
            if !self.has_access_key_expired(id, now) {
                by_tenant.entry(key.tenant).or_default().push(id.clone());
            }
        }
        by_tenant
    }

    pub(super) fn waive_access_keys(
        &mut self,
        order: &Order,
        tenants: &Tenants,
        reason: &str,
    ) -> ControlResult<()> {
        let meant = match tenants {
            Tenants::All => self.all_tenants_meant(order),
            Tenants::Named(names) => {
                let ids = names.iter().map(|name| self.tenant_meant(order, name));
                ids.collect::<ControlResult<_>>()?
            }
        };
        let mut at_risk = self.access_keys_at_risk(self.now);
        for id in meant {
            let Some(keys) = at_risk.remove(&id) else { continue };
            let detail = format!("{}; reason: {reason}", keys.join(", "));
            self.audit(&order.actor, "waive-access-keys", About::Tenant(id), detail);
            self.tenant_mut(id).waived_credential_version = self.view.leaked_credential_version;
        }
        Ok(())
    }
}
