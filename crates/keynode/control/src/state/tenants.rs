//! Tenants, their records and their access keys.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Order, Steer};
use keyfall_proto::view::{AccessKey, Act, Rights, Tenant};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, Revision, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{About, FreshKey, NewTenant, State, check_name, invalid};

pub(super) const MAX_ACCESS_KEYS: usize = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DestroyOrder {
    pub ordered: Act,
    pub not_before: Timestamp,
    /// The same moment on the steady clock. If it is unknown, the least time must reach `not_before`.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub steady_not_before: Option<Timestamp>,
}

impl DestroyOrder {
    pub(super) fn on_proof(ordered: Act) -> Self {
        Self { ordered, ..Self::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    pub fingerprint: Fingerprint,
    pub created_at: Timestamp,
    pub created_revision: Revision,
    /// The id of the order that made it.
    pub order: u64,
    pub revoked: Option<Act>,
    pub destroy: Option<DestroyOrder>,
    pub destroyed_at: Option<Timestamp>,
    /// The versions that its copies may have been rewritten under: those that were active from its
    /// revocation to its last proof. `None` if it was revoked before format 4.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub heirs: Option<std::ops::RangeInclusive<KeyVersion>>,
    /// If a control that is lost made it: a revision from before that.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub made_after: Option<Revision>,
    /// A restore has lost the time, so `created_at` is when control learned of the version.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub is_creation_undated: bool,
    /// The same for `revoked`.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub is_revocation_undated: bool,
    /// A responder revoked it, and no admin has set or cancelled its destruction.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub is_left_to_responders: bool,
    /// A prune or a routine job revoked it, which answers no leak.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub is_pruned: bool,
    /// When it was revoked by the gateways' clocks, if the leader's was ahead of those.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub revoked_for_gateways: Option<Timestamp>,
    /// The job that revoked it, once it is destroyed or control has recalled it. Until then that is the open job.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub job: Option<keyfall_types::JobId>,
}

impl VersionRecord {
    pub fn made_no_earlier(&self) -> Revision {
        self.made_after.unwrap_or(self.created_revision)
    }
}

/// What control knows of a tenant beyond the view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantRecord {
    pub versions: OrdMap<KeyVersion, VersionRecord>,
    /// When each was made, oldest first.
    pub access_keys: Vec<(String, Timestamp)>,
    /// The latest few, so that revoking one again is no error.
    pub(super) revoked_access_keys: Vec<String>,
    pub rotate_every_s: Option<u64>,
    /// The active version that the last revocation of every version made.
    pub(super) clean_start: Option<KeyVersion>,
    /// Whether a reprotection made `clean_start`, or attached to the job that did.
    pub(super) reprotected: bool,
    /// The serials of its destructions, oldest first.
    pub destructions: Vec<u64>,
    #[serde(default, with = "keyfall_types::since_v2")]
    pub(super) deleted_by: Option<Order>,
    /// Since `deleted_by` shut its clients out, a count has found no version held or retained.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub(super) is_clear_of_locks: bool,
    /// The ids of the latest orders about it in format 4, oldest first.
    #[serde(default, with = "keyfall_types::since_v3")]
    pub(super) orders: Vec<u64>,
    /// The versions whose revocations made its list of exposed objects.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub(super) exposing_versions: std::collections::BTreeSet<KeyVersion>,
}

impl TenantRecord {
    pub fn active(&self) -> &VersionRecord {
        &self.versions.get_max().expect("a tenant is made with a key").1
    }

    pub fn first(&self) -> &VersionRecord {
        &self.versions.get_min().expect("a tenant is made with a key").1
    }

    pub fn has_version_from(&self, order: &Order) -> bool {
        self.versions.values().rev().any(|key| key.order == order.id)
    }
}

impl State {
    pub fn tenant_named(&self, name: &str) -> ControlResult<TenantId> {
        let holder = self.tenant_names.get(name).copied();
        holder.or_else(|| self.tenant_with_lasting_name(name)).ok_or_else(|| {
            ControlError::NotFound(format!(
                "no tenant is named {name:?}; see `keyfall tenant list`"
            ))
        })
    }

    /// A tenant answers to the name that it has once another has taken its own, even before that.
    pub fn lasting_name(&self, id: TenantId) -> Option<String> {
        (self.format() >= FormatVersion::V6).then(|| self.view.tenants[&id].name_once_taken(id))
    }

    fn tenant_with_lasting_name(&self, name: &str) -> Option<TenantId> {
        let id = *self.tenant_names.get(name.rsplit_once(" (")?.0)?;
        (self.lasting_name(id)? == name).then_some(id)
    }

    /// The tenant that has `name`, and the deleted ones that had it.
    pub(super) fn namesakes(&self, name: &str) -> impl Iterator<Item = TenantId> {
        let names = self.tenant_names.range(name.to_owned()..);
        let ids = names.take_while(move |(other, _)| other.starts_with(name)).map(|(_, id)| *id);
        ids.filter(move |id| self.view.tenants[id].name == name)
    }

    pub(super) fn check_tenant(&self, id: TenantId) -> ControlResult<&Tenant> {
        let tenant = self.view.tenants.get(&id).map(Arc::as_ref);
        let tenant =
            tenant.ok_or_else(|| ControlError::NotFound(format!("there is no tenant {id}")))?;
        if tenant.is_emptied() {
            self.refuse_if_deleting(id)?;
        }
        Ok(tenant)
    }

    pub(super) fn tenant_mut(&mut self, id: TenantId) -> &mut Tenant {
        Arc::make_mut(&mut self.view.tenants[&id])
    }

    pub(super) fn record_mut(&mut self, id: TenantId) -> &mut TenantRecord {
        Arc::make_mut(&mut self.tenants[&id])
    }

    pub(super) fn act(&self, order: &Order) -> Act {
        Act { actor: order.actor.clone(), time: self.now, ..Act::default() }
    }

    pub fn newest_key_revision(&self) -> Revision {
        self.tenants
            .values()
            .map(|record| record.active().created_revision)
            .fold(self.cluster_keys.made, Revision::max)
    }

    /// Those of `names` that no tenant has yet.
    pub fn new_tenant_names<'a>(&self, names: &'a [String]) -> ControlResult<BTreeSet<&'a String>> {
        names.iter().try_for_each(|name| check_name("tenant", name))?;
        let holder =
            |name: &String| self.tenant_names.get(name).filter(|id| !self.is_deleted(**id));
        names.iter().filter_map(holder).try_for_each(|id| self.refuse_if_deleting(*id))?;
        let new: BTreeSet<_> = names.iter().filter(|name| holder(name).is_none()).collect();
        // Not in `check_name`, since an old log may have made such a tenant.
        if let Some(name) = new.iter().find(|it| self.tenant_with_lasting_name(it).is_some()) {
            return invalid(format!("another tenant answers to {name:?}; choose another name"));
        }
        match new.iter().find(|name| matches!(name.as_str(), "." | "..")) {
            Some(name) => {
                invalid(format!("browsers drop {name:?} from a URL; choose another name"))
            }
            None => Ok(new),
        }
    }

    pub(super) fn create_tenants(
        &mut self,
        order: &Order,
        credential_key: Option<Fingerprint>,
        tenants: Vec<NewTenant>,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|tenant| check_name("tenant", &tenant.name))?;
        for NewTenant { id, name, fingerprint, access_key, salt } in tenants {
            if !self.tenants.contains_key(&id) {
                self.free_name(&name);
            }
            if self.tenant_names.contains_key(&name) || self.tenants.contains_key(&id) {
                continue;
            }
            self.view.credential_key = self.view.credential_key.or(credential_key);
            self.audit(&order.actor, "create-tenant", About::Key(id, KeyVersion::FIRST), "");
            self.insert_tenant(id, name);
            self.add_version(order, id, FreshKey { version: KeyVersion::FIRST, fingerprint });
            self.add_access_key(
                order,
                id,
                access_key,
                Rights { write: true, release_locks: true, terms: None },
                salt,
            )?;
        }
        Ok(())
    }

    /// The caller gives it a key version.
    pub(super) fn insert_tenant(&mut self, id: TenantId, name: String) {
        self.tenant_names.insert(name.clone(), id);
        let tenant = Tenant { name, active: KeyVersion::FIRST, ..Tenant::default() };
        self.view.tenants.insert(id, Arc::new(tenant));
        self.tenants.insert(id, Arc::default());
    }

    pub(super) fn add_access_key(
        &mut self,
        order: &Order,
        tenant: TenantId,
        access_key: String,
        rights: Rights,
        salt: [u8; 16],
    ) -> ControlResult<()> {
        self.check_tenant(tenant)?;
        self.refuse_if_deleting(tenant)?;
        match self.view.access_keys.get(&access_key) {
            Some(existing) if existing.tenant == tenant => return Ok(()),
            Some(_) => return invalid("that access key is taken; try again"),
            None if self.tenants[&tenant].access_keys.len() >= MAX_ACCESS_KEYS => {
                return invalid(format!(
                    "a tenant may have {MAX_ACCESS_KEYS} access keys; revoke one"
                ));
            }
            None => {}
        }
        self.insert_access_key(order, tenant, access_key, rights, salt);
        Ok(())
    }

    pub(super) fn insert_access_key(
        &mut self,
        order: &Order,
        tenant: TenantId,
        access_key: String,
        rights: Rights,
        salt: [u8; 16],
    ) {
        let now = self.now;
        let terms = rights.terms.as_ref().map(ToString::to_string).unwrap_or_default();
        self.audit(
            &order.actor,
            "add-access-key",
            About::Tenant(tenant),
            format!("{access_key}{terms}"),
        );
        self.record_mut(tenant).access_keys.push((access_key.clone(), now));
        let credential_version =
            Some(self.view.credential_version()).filter(|v| *v > KeyVersion::FIRST);
        self.view
            .access_keys
            .insert(access_key, AccessKey { tenant, rights, salt, credential_version });
    }

    pub(super) fn note_key_uses(&mut self, mut ids: Vec<String>) {
        ids.retain(|id| self.view.access_keys.contains_key(id));
        self.key_uses.extend(ids.into_iter().map(|id| (id, self.now)));
    }

    /// Whether it was revoked lately, or lost in a restore.
    pub fn has_ended_access_key(&self, tenant: TenantId, id: &str) -> bool {
        !self.view.access_keys.contains_key(id)
            && (self.view.restoration.lost_access_keys.contains_key(id)
                || self.tenants[&tenant].revoked_access_keys.iter().any(|revoked| revoked == id))
    }

    pub(super) fn revoke_access_key(
        &mut self,
        order: &Order,
        tenant: TenantId,
        access_key: &str,
    ) -> ControlResult<()> {
        self.check_tenant(tenant)?;
        let record = &self.tenants[&tenant];
        // A repeated order may have made the id again.
        let is_back =
            self.format() >= FormatVersion::V2 && self.view.access_keys.contains_key(access_key);
        let is_lost = self.view.restoration.lost_access_keys.get(access_key) == Some(&tenant);
        if !is_back
            && !is_lost
            && record.revoked_access_keys.iter().any(|revoked| revoked == access_key)
        {
            return Ok(());
        }
        // A typing error must not pass for a revocation.
        if !is_lost && !record.access_keys.iter().any(|(id, _)| id == access_key) {
            let why = format!("the tenant has no access key {access_key:?}; list its access keys");
            return Err(ControlError::NotFound(why));
        }
        self.audit(&order.actor, "revoke-access-key", About::Tenant(tenant), access_key);
        // The access log finds the others by how their ids begin.
        let keeps_all = self.format() >= FormatVersion::V6 && self.own_key_prefix(tenant).is_none();
        let record = self.record_mut(tenant);
        record.access_keys.retain(|(id, _)| id != access_key);
        record.revoked_access_keys.insert(0, access_key.into());
        if !keeps_all {
            record.revoked_access_keys.truncate(MAX_ACCESS_KEYS);
        }
        self.view.access_keys.remove(access_key);
        self.key_uses.remove(access_key);
        self.view.restoration.lost_access_keys.remove(access_key);
        Ok(())
    }

    pub(super) fn steer(
        &mut self,
        order: &Order,
        tenants: &[TenantId],
        steer: Steer,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|id| self.check_tenant(*id).map(drop))?;
        let (action, detail) = match steer {
            Steer::WithoutBackup(()) => {
                for id in tenants {
                    self.sweep_without_backup(&order.actor, *id, "by order");
                }
                return Ok(());
            }
            Steer::Pause => ("sweep-pause", String::new()),
            Steer::Resume => ("sweep-resume", String::new()),
            Steer::Limit(None) => ("sweep-limit", "none".into()),
            Steer::Limit(Some(0)) => return invalid("to stop a sweep, use `keyfall sweep pause`"),
            Steer::Limit(Some(limit)) => ("sweep-limit", format!("{limit} bytes/s on each node")),
        };
        for id in tenants {
            self.audit(&order.actor, action, About::Tenant(*id), &detail);
            self.note_held_back(*id);
            let steering = &mut self.tenant_mut(*id).steering;
            match steer {
                Steer::Pause | Steer::Resume => steering.paused = steer == Steer::Pause,
                Steer::Limit(limit) => steering.limit_bytes_per_s = limit,
                Steer::WithoutBackup(()) => {}
            }
        }
        Ok(())
    }
}
