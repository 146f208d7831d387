//! Which key versions a thief may have.

use keyfall_proto::view::{ClusterView, Theft, TheftStep};
use keyfall_types::{KeyVersion, TenantId};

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

    /// The tenants for which the leader should begin a job now. A routine job is not enough, since
    /// it lists no exposed objects.
    pub fn tenants_to_reprotect(&self, view: &ClusterView, theft: &Theft) -> Vec<TenantId> {
        if !theft.is_contained() || !theft.awaits(TheftStep::TenantKeys) {
            return Vec::new();
        }
        let needs_job = |id: &TenantId| {
            let tenant = &view.tenants[id];
            let is_unanswered = |it| !tenant.is_fenced(it) || self.was_revoked_by_routine(*id, it);
            !tenant.is_emptied() && self.stolen_versions(view, theft, *id).any(is_unanswered)
        };
        view.tenants.keys().copied().filter(needs_job).collect()
    }
}
