//! Which key versions a thief may have.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::{ClusterView, Stolen, Theft, TheftStep};
use keyfall_types::{FormatVersion, KeyVersion, TenantId};

use super::Keys;

impl Keys {
    /// The live versions of the tenant's key that the thief may have.
    fn stolen_versions(
        &self,
        view: &ClusterView,
        theft: &Theft,
        id: TenantId,
    ) -> impl Iterator<Item = KeyVersion> {
        let live = view.tenants[&id].live_keys.keys().copied();
        live.filter(move |it| {
            theft.may_have_key_from(self.tenants[&id].versions[it].made_no_earlier())
        })
    }

    pub fn tenants_with_stolen_keys(&self, view: &ClusterView, theft: &Theft) -> Vec<TenantId> {
        let has_one = |id: &TenantId| self.stolen_versions(view, theft, *id).next().is_some();
        view.tenants.keys().copied().filter(has_one).collect()
    }

    pub fn tenants_with_unrevoked_stolen_keys(
        &self,
        view: &ClusterView,
        theft: &Theft,
    ) -> Vec<TenantId> {
        view.tenants.keys().copied().filter(|id| self.has_unrevoked(view, theft, *id)).collect()
    }

    fn has_unrevoked(&self, view: &ClusterView, theft: &Theft, id: TenantId) -> bool {
        let tenant = &view.tenants[&id];
        !tenant.is_emptied()
            && self.stolen_versions(view, theft, id).any(|it| !tenant.is_fenced(it))
    }

    /// Whether a stolen storage node may have copies under a version that is revoked now. A job
    /// lists its objects then, even if no key has leaked.
    pub(in crate::state) fn has_revoked_stolen_copies(
        &self,
        view: &ClusterView,
        id: TenantId,
    ) -> bool {
        let has_copies = |theft: &Theft| {
            matches!(theft.stolen(), Stolen::StorageNode(_))
                && self.stolen_versions(view, theft, id).any(|it| view.tenants[&id].is_fenced(it))
        };
        view.format >= FormatVersion::V8 && view.thefts.values().any(|it| has_copies(it))
    }

    /// Whether a routine job would end without telling of this theft, which a waiver of the step
    /// does not excuse. It would say that a stolen key has not leaked, or list no stolen copies.
    pub(in crate::state) fn has_stolen_key_in_routine_job(
        &self,
        view: &ClusterView,
        theft: &Theft,
        id: TenantId,
    ) -> bool {
        let has = |step| theft.steps().contains(&step);
        !view.tenants[&id].is_emptied()
            && (has(TheftStep::TenantKeys)
                || has(TheftStep::DataKeys) && !self.is_exposure_of_job(view, id))
            && self.stolen_versions(view, theft, id).any(|it| self.was_revoked_by_routine(id, it))
    }

    /// The tenants for which the leader should begin a job now. A routine job is not enough, since
    /// it lists no exposed objects.
    pub fn tenants_to_reprotect(&self, view: &ClusterView, theft: &Theft) -> Vec<TenantId> {
        if !theft.is_contained() || !theft.needs_watching() {
            return Vec::new();
        }
        let needs_job = |id: &TenantId| {
            self.has_stolen_key_in_routine_job(view, theft, *id)
                || theft.awaits(TheftStep::TenantKeys) && self.has_unrevoked(view, theft, *id)
        };
        view.tenants.keys().copied().filter(needs_job).collect()
    }
}

/// Refuses a routine job while a thief would get its new key.
pub(super) fn check_new_keys_are_safe(view: &ClusterView) -> ControlResult<()> {
    let gets_keys = |it: &Theft| !it.is_contained() && it.steps().contains(&TheftStep::TenantKeys);
    let Some((number, _)) = view.open_thefts().find(|(_, it)| gets_keys(it)) else { return Ok(()) };
    let advice = format!(
        "The thief would get the new key too, until the first step of incident {number} is done. \
         See `keyfall incident show {number}`."
    );
    Err(ControlError::Blocked(vec![Blocker::new("incident-open", advice)]))
}
