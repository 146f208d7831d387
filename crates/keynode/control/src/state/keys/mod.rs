//! The tenants and their key versions, from creation to destruction, and the cluster's own keys.
//!
//! This machine writes the view's `tenants` and `cluster_keys`.

mod cluster_keys;
mod deletion;
mod destruction;
mod exposure;
mod history;
mod recall;
mod recalled_jobs;
mod routine_jobs;
mod settings;
mod thefts;
mod unlisted_reads;
mod versions;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Act, ClusterView, Tenant};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, Revision, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

pub(super) use self::cluster_keys::ClusterKeyRecord;
pub use self::deletion::DeletionStep;
pub(super) use self::recall::{is_emptied, is_unidentified, take_tenant, traced_keys};
pub(super) use self::routine_jobs::rank_as_routine;
pub(super) use self::settings::{change_tenants, take_late_limits};
pub(super) use self::versions::retired_among;
use super::invalid;
use super::stored::Stored;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keys {
    /// One for each entry of `view.tenants`.
    tenants: OrdMap<TenantId, Arc<TenantRecord>>,
    tenant_names: OrdMap<String, TenantId>,
    cluster_keys: ClusterKeyRecord,
}

impl Keys {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            tenants: take(&mut stored.tenants.records),
            tenant_names: take(&mut stored.tenant_names),
            cluster_keys: take(&mut stored.cluster_keys),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { tenants, tenant_names, cluster_keys } = self;
        stored.tenants.records = tenants;
        stored.tenant_names = tenant_names;
        stored.cluster_keys = cluster_keys;
    }

    pub fn tenants(&self) -> &OrdMap<TenantId, Arc<TenantRecord>> {
        &self.tenants
    }

    pub fn tenant_names(&self) -> &OrdMap<String, TenantId> {
        &self.tenant_names
    }
}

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
    /// A revision from before the version was made, if a lost control made it.
    #[serde(default, with = "keyfall_types::since_v4")]
    pub made_after: Option<Revision>,
    /// A restore has lost the time, so `created_at` is when control learned of the version.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub is_creation_undated: bool,
    /// A restore has lost the time of the revocation, so `revoked` says when control learned of it.
    #[serde(default, with = "keyfall_types::since_v5")]
    pub is_revocation_undated: bool,
    /// A responder or the cluster revoked it, and no admin has set or cancelled its destruction.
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
    /// From when to when the audit may not list each read under it, oldest first.
    #[serde(default, with = "keyfall_types::since_v8")]
    pub unlisted_reads: Vec<(Timestamp, Timestamp)>,
}

impl VersionRecord {
    pub fn made_no_earlier(&self) -> Revision {
        self.made_after.unwrap_or(self.created_revision)
    }
}

/// What control knows of a tenant beyond the view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantRecord {
    pub versions: OrdMap<KeyVersion, VersionRecord>,

    pub rotate_every_s: Option<u64>,
    /// The active version that the last revocation of every version made.
    pub(super) clean_start: Option<KeyVersion>,
    /// Whether a reprotection made `clean_start`, or attached to the job that did.
    pub(super) reprotected: bool,

    /// The order to delete the tenant, unless that was cancelled.
    pub(super) deleted_by: Option<Order>,
    /// Since `deleted_by` shut the tenant's clients out, a count has found no version held or retained.
    pub(super) is_clear_of_locks: bool,
    /// The versions whose revocations made the tenant's list of exposed objects.
    pub(super) exposing_versions: BTreeSet<KeyVersion>,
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

impl Keys {
    fn give_up_name(&mut self, view: &mut ClusterView, id: TenantId) {
        self.tenant_names.insert(view.tenants[&id].name_once_taken(id), id);
        if view.format >= FormatVersion::V5 {
            view.tenant_mut(id).is_name_taken = true;
        }
    }

    pub(super) fn made_at(&self, tenant: TenantId) -> Revision {
        self.tenants[&tenant].first().created_revision
    }

    /// Splits `tenants` into parts of at most `most`. Every copy of an order puts a tenant in the
    /// same part, since that goes by its place among all tenants that were ever made.
    pub fn parts_of(&self, tenants: &[TenantId], most: usize) -> Vec<Vec<TenantId>> {
        let mut oldest_first = Vec::from_iter(self.tenants.keys().copied());
        oldest_first.sort_by_cached_key(|id| (self.made_at(*id), *id));
        let meant = std::collections::BTreeSet::from_iter(tenants);
        let part = |all: &[TenantId]| all.iter().copied().filter(|id| meant.contains(id)).collect();
        oldest_first.chunks(most).map(part).collect()
    }

    pub(super) fn tenant_named(&self, view: &ClusterView, name: &str) -> ControlResult<TenantId> {
        let holder = self.tenant_names.get(name).copied();
        holder.or_else(|| self.tenant_with_lasting_name(view, name)).ok_or_else(|| {
            ControlError::NotFound(format!(
                "no tenant is named {name:?}; see `keyfall tenant list`"
            ))
        })
    }

    /// The name that the tenant will have once another has taken its own. It answers to that name
    /// from the start.
    pub fn lasting_name(&self, view: &ClusterView, id: TenantId) -> Option<String> {
        (view.format >= FormatVersion::V6).then(|| view.tenants[&id].name_once_taken(id))
    }

    pub(super) fn tenant_with_lasting_name(
        &self,
        view: &ClusterView,
        name: &str,
    ) -> Option<TenantId> {
        let id = *self.tenant_names.get(name.rsplit_once(" (")?.0)?;
        (self.lasting_name(view, id)? == name).then_some(id)
    }

    /// The tenant that has `name`, and the deleted ones that had it.
    pub(super) fn namesakes(
        &self,
        view: &ClusterView,
        name: &str,
    ) -> impl Iterator<Item = TenantId> {
        let names = self.tenant_names.range(name.to_owned()..);
        let ids = names.take_while(move |(other, _)| other.starts_with(name)).map(|(_, id)| *id);
        ids.filter(move |id| view.tenants[id].name == name)
    }

    fn record_mut(&mut self, id: TenantId) -> &mut TenantRecord {
        Arc::make_mut(&mut self.tenants[&id])
    }

    pub fn newest_key_revision(&self) -> Revision {
        self.tenants
            .values()
            .map(|record| record.active().created_revision)
            .fold(self.cluster_keys.made, Revision::max)
    }

    /// Adds a tenant with no key. The caller must give it a key version.
    pub(super) fn insert_tenant(&mut self, view: &mut ClusterView, id: TenantId, name: String) {
        self.tenant_names.insert(name.clone(), id);
        let tenant = Tenant { name, active: KeyVersion::FIRST, ..Tenant::default() };
        view.tenants.insert(id, Arc::new(tenant));
        self.tenants.insert(id, Arc::default());
    }
}

pub(super) fn refuse_if_deleting(view: &ClusterView, id: TenantId) -> ControlResult<()> {
    match view.tenants.get(&id).filter(|tenant| tenant.deletion.is_some()) {
        Some(tenant) => {
            invalid(format!("tenant {:?} is deleted, or is being deleted", tenant.name))
        }
        None => Ok(()),
    }
}

pub(super) fn check_tenant(view: &ClusterView, id: TenantId) -> ControlResult<&Tenant> {
    let tenant = view.tenants.get(&id).map(Arc::as_ref);
    let tenant =
        tenant.ok_or_else(|| ControlError::NotFound(format!("there is no tenant {id}")))?;
    if tenant.is_emptied() {
        refuse_if_deleting(view, id)?;
    }
    Ok(tenant)
}
