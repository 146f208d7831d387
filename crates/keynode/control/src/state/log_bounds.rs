//! What a reader of the access log needs of control: when each gateway can have served, and when a leak began.

use keyfall_proto::access_log::{
    GatewayLife, LogBounds, Refusing, TOLERATED_LEAD, access_key_prefix,
};
use keyfall_types::{FormatVersion, NodeId, Start, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::State;
use super::clocks::LAG_PRECISION;

/// Until when a node can have served clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Service {
    lease_ended_at: Timestamp,
    eviction: Option<Eviction>,
    /// The end of the last of its earlier starts that did not stop cleanly.
    crashed_at: Option<Timestamp>,
}

/// A node may run and hold leases after its eviction, but only refuses requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Eviction {
    at: Timestamp,
    last_start: Start,
    served_until: Timestamp,
}

impl State {
    /// Call this before a revocation opens or joins a job.
    pub(super) fn note_exposing_versions(&mut self, id: TenantId) {
        if self.format() >= FormatVersion::V5 {
            let tenant = &self.view.tenants[&id];
            // During a prune, the list is still that of an earlier leak.
            let joins = self.jobs.get(&id).is_some_and(|job| {
                self.format() < FormatVersion::V6
                    || tenant.exposure.as_ref().is_none_or(|it| it.job == job.id)
            });
            let revoked = Vec::from_iter(tenant.revoked_versions());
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
            let earlier = act.incident.iter().filter_map(|it| it.leaked_at);
            let time = earlier.chain(record.revoked_for_gateways).fold(act.time, Timestamp::min);
            // A prune's time counts only until a leak joins its job.
            Some((record.is_pruned, time))
        });
        times.min().flatten().unwrap_or_default().1
    }

    /// No record that is made from now on has an earlier date.
    pub(super) fn time_if_leader_is_ahead(&self) -> Option<Timestamp> {
        let time = self.gateways_time().filter(|time| self.now.since(*time) > TOLERATED_LEAD)?;
        Some(time.minus(LAG_PRECISION))
    }

    /// A leader whose clock is behind must not end a gap early.
    fn latest_now(&self) -> Timestamp {
        let time = self.gateways_time().filter(|time| time.since(self.now) > LAG_PRECISION);
        time.map_or(self.now, |time| time.plus(LAG_PRECISION))
    }

    pub(super) fn note_end_of_lease(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 {
            self.nodes[&id].service.lease_ended_at = self.latest_now();
        }
    }

    /// Call this just before a node's next start is noted.
    pub(super) fn note_end_of_start(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 && self.has_unstopped_start(id) {
            let ended = self.life_of(id).down_since.unwrap_or_else(|| self.latest_now());
            self.nodes[&id].service.crashed_at = Some(ended);
        }
    }

    fn has_unstopped_start(&self, id: NodeId) -> bool {
        self.view.nodes[&id].start > Start(0) && !self.nodes[&id].stopped_cleanly
    }

    /// When a gateway last fell silent that may not have reported which access keys it had served.
    pub fn key_uses_lost_at(&self) -> Option<Timestamp> {
        let of_gateway = |id: NodeId| {
            let present = self.life_of(id).down_since.filter(|_| self.has_unstopped_start(id));
            present.max(self.nodes[&id].service.crashed_at)
        };
        self.view.gateways().filter_map(|(id, _)| of_gateway(*id)).max()
    }

    /// Call this just before the node is evicted.
    pub(super) fn note_end_of_service(&mut self, id: NodeId) {
        if self.format() >= FormatVersion::V6 {
            let (at, (last_start, ended)) = (self.latest_now(), self.last_service(id));
            let served_until = ended.unwrap_or(at.plus(self.longest_lease()));
            self.nodes[&id].service.eviction = Some(Eviction { at, last_start, served_until });
        }
    }

    /// The last start in which a member can have served, and when that ended if it has.
    fn last_service(&self, id: NodeId) -> (Start, Option<Timestamp>) {
        let (node, record) = (&self.view.nodes[&id], &self.nodes[&id]);
        let (mut start, mut ended) =
            (node.start, record.interrupted_at.max(record.service.lease_ended_at));
        if !self.has_started_since_restore(id) {
            // It may have started and served until control was restored.
            ended = ended.max(self.restored_at().max(self.date_of_era()).unwrap_or_default());
            if !self.view.is_evicted(id) {
                start = self.least_start;
            }
        }
        (start, (!node.up).then_some(ended))
    }

    /// About when control was last restored, or found that it had lost the end of its log.
    pub fn restored_at(&self) -> Option<Timestamp> {
        self.went_back_at.or(self.date_of_era())
    }

    /// An era is no lower than the date of its restore.
    fn date_of_era(&self) -> Option<Timestamp> {
        (self.least_start > Start(0)).then(|| Timestamp(self.least_start.0).min(self.now))
    }

    fn life_of(&self, id: NodeId) -> GatewayLife {
        let (node, record) = (&self.view.nodes[&id], &self.nodes[&id]);
        let is_evicted = self.view.is_evicted(id);
        let eviction = record.service.eviction.filter(|_| is_evicted);
        let (latest_start, down_since) = match (eviction, record.registration) {
            (Some(eviction), _) => (eviction.last_start, Some(eviction.served_until)),
            // An eviction before format 6 has no date, but it closed the start that was running.
            (None, Some((_, started))) if is_evicted && !record.closed => {
                (node.start, Some(started.time))
            }
            (None, _) => self.last_service(id),
        };
        // Control cannot tell a dead node from one that is cut off. An operator's eviction ends the doubt.
        let is_gone = !node.up && (record.stopped_cleanly || is_evicted && record.stays_out);
        let evicted_at = eviction.filter(|_| !record.stopped_cleanly).map(|it| it.at);
        let until = is_gone.then(|| record.interrupted_at.max(evicted_at.unwrap_or_default()));
        let refusing = down_since.map(|_| Refusing { latest_start: node.start, until });
        GatewayLife { id, joined: record.joined, latest_start, down_since, refusing }
    }

    /// How the ids of the tenant's access keys begin, unless another tenant's begin so too.
    pub(super) fn own_key_prefix(&self, id: TenantId) -> Option<String> {
        let prefix = access_key_prefix(id);
        let before = self.tenants.range(..id).next_back();
        let mut neighbours = before.into_iter().chain(self.tenants.range(id..).nth(1));
        neighbours.all(|(other, _)| access_key_prefix(*other) != prefix).then_some(prefix)
    }

    pub fn log_bounds(&self, tenant: TenantId) -> LogBounds {
        let started = self.view.gateways().filter(|(_, node)| node.start > Start(0));
        let former_keys = self.tenants.get(&tenant).into_iter().flat_map(|record| {
            self.own_key_prefix(tenant).into_iter().chain(record.revoked_access_keys.clone())
        });
        LogBounds {
            gateways: started.map(|(id, _)| self.life_of(*id)).collect(),
            former_keys: former_keys.collect(),
        }
    }
}
