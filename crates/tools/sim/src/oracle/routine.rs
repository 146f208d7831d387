//! A routine job never hides a leak: a reported leak makes it a real job for good, with a list of what is exposed.

use keyfall_control::report::certificate;
use keyfall_proto::view::Tenant;
use keyfall_types::{KeyVersion, TenantId};

use crate::cluster::Cluster;

/// `None` if the version is not revoked, or is too old for the view's history.
fn is_routine(tenant: &Tenant, version: KeyVersion) -> Option<bool> {
    Some(tenant.history.get(&version)?.revoked.as_ref()?.is_routine)
}

/// As `reprotect` returns. The operator gave that order while `leaked` was the newest version.
pub fn check_leak_counts(cluster: &Cluster, id: TenantId, leaked: KeyVersion) {
    let tenant = &cluster.control.view().tenants[&id];
    for version in tenant.live_keys.keys().filter(|version| **version <= leaked) {
        let has_leaked = is_routine(tenant, *version) != Some(true);
        assert!(has_leaked, "tenant {id}'s leaked version {version} passes for routine");
    }
}

/// At the moment when control's view of a tenant changes.
pub(super) fn check_change(cluster: &Cluster, id: TenantId, was: &Tenant, is: &Tenant) {
    for version in is.revoked_versions() {
        let marks = (is_routine(was, version), is_routine(is, version));
        assert!(
            marks != (Some(false), Some(true)),
            "the leak of {id}'s version {version} is forgotten"
        );
        assert!(
            marks.1 != Some(false) || !is.has_routine_job(),
            "tenant {id}'s job yields to others, though version {version} has leaked"
        );
        if marks == (Some(true), Some(false)) {
            cluster.trace.note("leak-during-routine-job", id);
        }
    }
}

/// At rest, each certificate either says that its job was routine, or counts what was exposed.
pub fn check_certificates(cluster: &Cluster) {
    let state = cluster.state();
    for it in state.evidence.destructions().keys().filter_map(|serial| certificate(&state, *serial))
    {
        let counts_exposure = it.verified.exposed_versions.is_some();
        assert!(it.routine != counts_exposure, "P4: {it:?} misstates what was exposed");
        if it.routine {
            cluster.trace.note("routine-certificate", it.serial);
        }
    }
}
