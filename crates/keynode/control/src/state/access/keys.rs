//! Adding and revoking the tenants' access keys.

use keyfall_proto::access_log::access_key_prefix;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::view::{AccessKey, ClusterView, Rights, changes};
use keyfall_types::{FormatVersion, KeyVersion, TenantId, Timestamp};

use super::Access;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Clock, invalid, keys};

pub(super) const MAX_ACCESS_KEYS: usize = 100;

pub(in crate::state) struct NewAccessKey {
    pub tenant: TenantId,
    pub id: String,
    pub rights: Rights,
    pub salt: [u8; 16],
}

impl Access {
    pub(in crate::state) fn revoke_access_keys(
        &mut self,
        cx: &mut Context,
        order: &Order,
        id: TenantId,
    ) -> ControlResult<()> {
        let access_keys = self.keys_of(id).to_vec();
        access_keys.iter().try_for_each(|(key, _)| self.revoke_access_key(cx, order, id, key))
    }

    pub(in crate::state) fn add_access_key(
        &mut self,
        cx: &mut Context,
        order: &Order,
        key: NewAccessKey,
    ) -> ControlResult<()> {
        let tenant = key.tenant;
        keys::check_tenant(cx.view, tenant)?;
        keys::refuse_if_deleting(cx.view, tenant)?;
        match cx.view.access_keys.get(&key.id) {
            Some(existing) if existing.tenant == tenant => return Ok(()),
            Some(_) => return invalid("that access key is taken; try again"),
            None if self.keys_of(tenant).len() >= MAX_ACCESS_KEYS => {
                return invalid(format!(
                    "a tenant may have {MAX_ACCESS_KEYS} access keys; revoke one"
                ));
            }
            None => {}
        }
        self.insert_access_key(cx, order, key);
        Ok(())
    }

    pub(super) fn insert_access_key(&mut self, cx: &mut Context, order: &Order, key: NewAccessKey) {
        let NewAccessKey { tenant, id: access_key, rights, salt } = key;
        let now = cx.clock.now();
        let terms = rights.terms.as_ref().map(ToString::to_string).unwrap_or_default();
        cx.audit(
            &order.actor,
            "add-access-key",
            About::Tenant(tenant),
            format!("{access_key}{terms}"),
        );
        self.by_tenant.entry(tenant).or_default().live.push((access_key.clone(), now));
        let credential_version =
            Some(cx.view.credential_version()).filter(|v| *v > KeyVersion::FIRST);
        cx.view
            .access_keys
            .insert(access_key, AccessKey { tenant, rights, salt, credential_version });
    }

    pub(in crate::state) fn note_key_uses(
        &mut self,
        view: &mut ClusterView,
        clock: &Clock,
        mut ids: Vec<String>,
    ) {
        ids.retain(|id| view.access_keys.contains_key(id));
        ids.iter().for_each(|id| super::successors::note_use_in_overlap(view, id, clock.now()));
        self.key_uses.extend(ids.into_iter().map(|id| (id, clock.now())));
    }

    /// Whether it was revoked lately, or lost in a restore.
    pub fn has_ended_access_key(&self, view: &ClusterView, tenant: TenantId, id: &str) -> bool {
        !view.access_keys.contains_key(id)
            && (view.restoration.lost_access_keys.contains_key(id) || self.was_revoked(tenant, id))
    }

    pub(in crate::state) fn revoke_access_key(
        &mut self,
        cx: &mut Context,
        order: &Order,
        tenant: TenantId,
        access_key: &str,
    ) -> ControlResult<()> {
        keys::check_tenant(cx.view, tenant)?;
        // A repeated order may have made the id again.
        let is_back =
            cx.view.format >= FormatVersion::V2 && cx.view.access_keys.contains_key(access_key);
        let is_lost = cx.view.restoration.lost_access_keys.get(access_key) == Some(&tenant);
        if !is_back && !is_lost && self.was_revoked(tenant, access_key) {
            return Ok(());
        }
        // A typing error must not pass for a revocation.
        if !is_lost && !self.keys_of(tenant).iter().any(|(id, _)| id == access_key) {
            let why = format!("the tenant has no access key {access_key:?}; list its access keys");
            return Err(ControlError::NotFound(why));
        }
        cx.audit(&order.actor, "revoke-access-key", About::Tenant(tenant), access_key);
        // The access log finds revoked keys by how their ids begin. A tenant that shares its prefix
        // must keep all their ids instead.
        let keeps_all =
            cx.view.format >= FormatVersion::V6 && own_key_prefix(cx.view, tenant).is_none();
        let record = self.by_tenant.entry(tenant).or_default();
        record.live.retain(|(id, _)| id != access_key);
        record.revoked.insert(0, access_key.into());
        if !keeps_all {
            record.revoked.truncate(MAX_ACCESS_KEYS);
        }
        cx.view.access_keys.remove(access_key);
        self.key_uses.remove(access_key);
        cx.view.restoration.lost_access_keys.remove(access_key);
        cx.view.restoration.lost_rights.remove(access_key);
        Ok(())
    }

    /// The tenant's access keys, each with the time at which it was made, oldest first.
    pub fn keys_of(&self, tenant: TenantId) -> &[(String, Timestamp)] {
        self.by_tenant.get(&tenant).map_or(&[], |it| &it.live)
    }

    fn was_revoked(&self, tenant: TenantId, id: &str) -> bool {
        self.by_tenant.get(&tenant).is_some_and(|it| it.revoked.iter().any(|revoked| revoked == id))
    }

    /// About when a gateway last accepted this access key.
    pub fn last_use(&self, id: &str) -> Option<Timestamp> {
        self.key_uses.get(id).copied()
    }

    /// The ids, and the beginnings of ids, by which the access log finds the tenant's revoked keys.
    pub(in crate::state) fn former_keys(
        &self,
        view: &ClusterView,
        tenant: TenantId,
    ) -> Vec<String> {
        let prefix = own_key_prefix(view, tenant).filter(|_| view.tenants.contains_key(&tenant));
        let revoked = self.by_tenant.get(&tenant).into_iter().flat_map(|it| it.revoked.clone());
        prefix.into_iter().chain(revoked).collect()
    }

    pub(in crate::state) fn tenants_changed_since(&self, before: &Self) -> Vec<TenantId> {
        changes(&before.by_tenant, &self.by_tenant).map(|(id, _)| *id).collect()
    }
}

/// How the ids of the tenant's access keys begin, unless another tenant's begin so too.
fn own_key_prefix(view: &ClusterView, id: TenantId) -> Option<String> {
    let prefix = access_key_prefix(id);
    let before = view.tenants.range(..id).next_back();
    let mut neighbours = before.into_iter().chain(view.tenants.range(id..).nth(1));
    neighbours.all(|(other, _)| access_key_prefix(*other) != prefix).then_some(prefix)
}
