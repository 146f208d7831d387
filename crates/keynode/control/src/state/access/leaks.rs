//! What follows from a leak of the credential key, from which every S3 secret derives.
//!
//! The view keeps only the leaked version, and each tenant's waiver. So whatever ends an access key
//! also ends its risk, and a restore finds both on the storage nodes' disks.

use std::collections::BTreeMap;

use keyfall_proto::operator::Order;
use keyfall_proto::view::ClusterView;
use keyfall_types::{FormatVersion, KeyVersion, TenantId, Timestamp};

use super::Access;
use crate::state::Clock;
use crate::state::audit::About;
use crate::state::context::Context;

impl Access {
    /// The order to log for a revocation of every tenant's key.
    pub fn suspecting_key_node(&self, view: &ClusterView, order: Order) -> Order {
        Order { suspects_key_node: view.format >= FormatVersion::V7, ..order }
    }

    /// The access keys whose secrets a thief can work out, by tenant. Expired ones are left out.
    pub fn access_keys_at_risk(
        &self,
        view: &ClusterView,
        clock: &Clock,
        now: Timestamp,
    ) -> BTreeMap<TenantId, Vec<String>> {
        let mut by_tenant = BTreeMap::<_, Vec<_>>::new();
        for (id, key) in view.access_keys_at_risk() {
            if !clock.has_access_key_expired(view, id, now) {
                by_tenant.entry(key.tenant).or_default().push(id.clone());
            }
        }
        by_tenant
    }

    /// An operator accepts that the tenants in `meant` keep their access keys that are at risk.
    pub(in crate::state) fn waive(
        &mut self,
        cx: &mut Context,
        order: &Order,
        meant: Vec<TenantId>,
        reason: &str,
    ) {
        let mut at_risk = self.access_keys_at_risk(cx.view, cx.clock, cx.clock.now());
        if cx.view.format >= FormatVersion::V8 && !meant.iter().any(|id| at_risk.contains_key(id)) {
            let detail = format!("none was at risk; reason: {reason}");
            cx.audit(&order.actor, "waive-no-access-key", About::Cluster, detail);
        }
        for id in meant {
            let Some(keys) = at_risk.remove(&id) else { continue };
            let detail = format!("{}; reason: {reason}", keys.join(", "));
            cx.audit(&order.actor, "waive-access-keys", About::Tenant(id), detail);
            cx.view.tenant_mut(id).waived_credential_version = cx.view.leaked_credential_version;
        }
    }
}

pub(in crate::state) fn leak_credential_key(view: &mut ClusterView) -> KeyVersion {
    let version = view.credential_version();
    view.leaked_credential_version = view.leaked_credential_version.max(Some(version));
    if view.format >= FormatVersion::V8 {
        // A waiver covers no later leak, also if the credential key has not been replaced since.
        let waived =
            view.tenants.iter().filter(|(_, it)| it.waived_credential_version >= Some(version));
        for id in Vec::from_iter(waived.map(|(id, _)| *id)) {
            view.tenant_mut(id).waived_credential_version = None;
        }
    }
    version
}

/// Marks the credential key as leaked, if the order suspects a key node. A later part or a repeat
/// of the order must not count the key's replacement as leaked.
pub(in crate::state) fn note_credential_leak(
    view: &mut ClusterView,
    order: &Order,
    is_replaced_since: bool,
) {
    if order.suspects_key_node && !is_replaced_since && !view.is_credential_key_leaked() {
        view.leaked_credential_version = Some(view.credential_version());
    }
}
