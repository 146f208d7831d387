//! When key versions were made and revoked, and by whom, in a form that outlasts a restore.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use keyfall_proto::view::{ClusterView, KeyHistory, KeyState, changes};
use keyfall_types::{FormatVersion, TenantId};

use super::{State, TenantRecord};

/// A destroyed version is certified again if the backup has it, so the view keeps some of those too.
const LATEST_VERSIONS: usize = 16;
const UNKNOWN_ACTOR: &str = "unknown";

impl State {
    /// Call this whenever the tenant's versions were added to or revoked.
    pub(super) fn publish_history(&mut self, id: TenantId) {
        if self.format() < FormatVersion::V5 {
            return;
        }
        let (tenant, versions) = (&self.view.tenants[&id], &self.tenants[&id].versions);
        let latest = versions.keys().rev().take(LATEST_VERSIONS).copied();
        let history = latest.chain(tenant.revoked_versions()).map(|version| {
            let record = &versions[&version];
            let created_at = (!record.is_creation_undated).then_some(record.created_at);
            let revoked = record.revoked.clone().filter(|_| !record.is_revocation_undated);
            (version, KeyHistory { created_at, revoked })
        });
        let history = BTreeMap::from_iter(history);
        if history != tenant.history {
            self.tenant_mut(id).history = history;
        }
    }

    /// Whatever a disk has added to the records since `before` bears the present time and the cluster's
    /// name. This takes the true ones from `later`, and marks the rest as unknown.
    pub(super) fn recall_history(
        &mut self,
        before: &OrdMap<TenantId, Arc<TenantRecord>>,
        later: Option<&ClusterView>,
    ) {
        if self.format() < FormatVersion::V5 {
            return;
        }
        let changed = Vec::from_iter(changes(before, &self.tenants).map(|(id, _)| *id));
        for id in changed {
            self.mark_undated(id, before.get(&id).map(Arc::as_ref));
            self.publish_history(id);
        }
        for (id, theirs) in later.iter().flat_map(|view| &view.tenants) {
            for (version, history) in &theirs.history {
                let record = self.tenants.get(id).and_then(|it| it.versions.get(version));
                // What is certified is never worded anew.
                let is_live = self.view.key_state(*id, *version) != Some(KeyState::Destroyed);
                if !record.is_some_and(|it| it.is_creation_undated || it.is_revocation_undated)
                    || !is_live
                {
                    continue;
                }
                let record = &mut self.record_mut(*id).versions[version];
                if let Some(time) = history.created_at.filter(|_| record.is_creation_undated) {
                    (record.created_at, record.is_creation_undated) = (time, false);
                }
                if history.revoked.is_some() && record.is_revocation_undated {
                    (record.revoked, record.is_revocation_undated) =
                        (history.revoked.clone(), false);
                }
            }
            if self.tenants.get(id) != before.get(id) {
                self.publish_history(*id);
            }
        }
    }

    fn mark_undated(&mut self, id: TenantId, before: Option<&TenantRecord>) {
        let versions = &mut self.record_mut(id).versions;
        for version in Vec::from_iter(versions.keys().copied()) {
            let (old, new) =
                (before.and_then(|it| it.versions.get(&version)), &mut versions[&version]);
            new.is_creation_undated |= old.is_none();
            if let Some(act) =
                new.revoked.as_mut().filter(|_| old.is_none_or(|it| it.revoked.is_none()))
            {
                (act.actor, new.is_revocation_undated) = (UNKNOWN_ACTOR.into(), true);
            }
        }
    }
}
