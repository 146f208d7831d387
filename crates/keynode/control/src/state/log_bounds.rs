//! What a reader of the access log needs of control: when each gateway can have served, and when a leak began.

use keyfall_proto::access_log::{GatewayLife, LogBounds};
use keyfall_types::{FormatVersion, Start, TenantId, Timestamp};

use super::State;

impl State {
    /// Call this before a revocation opens or joins a job.
    pub(super) fn note_exposing_versions(&mut self, id: TenantId) {
        if self.format() >= FormatVersion::V5 {
            let (revoked, joins) = (
                Vec::from_iter(self.view.tenants[&id].revoked_versions()),
                self.jobs.contains_key(&id),
            );
            let versions = &mut self.record_mut(id).exposing_versions;
            versions.retain(|_| joins);
            versions.extend(revoked);
        }
    }

    /// Where control does not know when a version was revoked, every read counts.
    pub fn exposed_since(&self, id: TenantId) -> Timestamp {
        let Some(tenant) = self.tenants.get(&id) else { return Timestamp(0) };
        let times = tenant.exposing_versions.iter().map(|version| {
            let record = tenant.versions.get(version).filter(|it| !it.is_revocation_undated)?;
            let act = record.revoked.as_ref()?;
            Some(act.incident.iter().filter_map(|it| it.leaked_at).fold(act.time, Timestamp::min))
        });
        times.min().flatten().unwrap_or_default()
    }

    pub fn log_bounds(&self, tenant: TenantId) -> LogBounds {
        let started = self.view.gateways().filter(|(_, node)| node.start > Start(0));
        let gateways = started.map(|(&id, node)| {
            let record = &self.nodes[&id];
            // It may have served until control was restored, and an era is no lower than that date.
            let restored = if self.has_started_since_restore(id) { 0 } else { self.least_start.0 };
            let down_since =
                (!node.up).then(|| record.interrupted_at.max(Timestamp(restored).min(self.now)));
            GatewayLife { id, joined: record.joined, latest_start: node.start, down_since }
        });
        let former_keys = self.tenants.get(&tenant).map(|it| it.revoked_access_keys.clone());
        LogBounds { gateways: gateways.collect(), former_keys: former_keys.unwrap_or_default() }
    }
}
