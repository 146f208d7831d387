//! Making and revoking key versions.

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Act, ClusterView, KeyState, LiveKey};
use keyfall_types::{Fingerprint, FormatVersion, KeyVersion, TenantId};

use super::{Keys, VersionRecord, check_tenant, thefts};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Backups, Clock, FreshKey, KeyOrder, access, invalid};

impl Keys {
    /// Whether this key is destroyed. If a restore has left control no fingerprint for the version,
    /// its number decides, since the destruction proved that no object needs any key of that
    /// number.
    pub fn has_destroyed(
        &self,
        view: &ClusterView,
        tenant: TenantId,
        version: KeyVersion,
        key: Fingerprint,
    ) -> bool {
        match self.tenants.get(&tenant).and_then(|record| record.versions.get(&version)) {
            Some(record) => {
                record.destroyed_at.is_some()
                    && [key, Fingerprint::UNKNOWN].contains(&record.fingerprint)
            }
            None => view
                .tenants
                .get(&tenant)
                .is_some_and(|it| version < it.active && !it.live_keys.contains_key(&version)),
        }
    }

    /// The version that `change` would make, if any. Its key must be prepared before the command.
    pub fn version_to_prepare(
        &self,
        view: &ClusterView,
        clock: &Clock,
        order: &Order,
        change: &KeyOrder,
        id: TenantId,
    ) -> ControlResult<Option<KeyVersion>> {
        let (tenant, record) = (check_tenant(view, id)?, &self.tenants[&id]);
        let acts = match change {
            _ if record.lately_made_by(order).is_some() => false,
            KeyOrder::Rotate | KeyOrder::Reprotect { again: true } => true,
            KeyOrder::Revoke(versions) => {
                self.check_versions(view, id, versions)?;
                let is_news = |version: &KeyVersion| {
                    !tenant.is_fenced(*version) || self.is_revoked_by_routine(view, id, *version)
                };
                versions.is_empty() || versions.iter().any(is_news)
            }
            KeyOrder::Reprotect { again: false } => {
                record.clean_start != Some(tenant.active)
                    || !(record.reprotected || tenant.job.is_some())
            }
            KeyOrder::Rekey(()) if tenant.job.is_some() => false,
            KeyOrder::Rekey(()) => thefts::check_new_keys_are_safe(view).map(|()| true)?,
            KeyOrder::Prune(versions) => {
                self.check_versions(view, id, versions)?;
                tenant.job.is_none() && !retired_among(view, id, versions).is_empty()
            }
        };
        if acts {
            self.check_revocation_count(view, clock, order, id)?;
        }
        Ok(acts.then(|| tenant.active.next()))
    }

    pub(super) fn check_versions(
        &self,
        view: &ClusterView,
        id: TenantId,
        versions: &[KeyVersion],
    ) -> ControlResult<()> {
        match versions.iter().find(|version| !self.tenants[&id].versions.contains_key(*version)) {
            Some(version) => Err(ControlError::NotFound(format!(
                "tenant {:?} has no key version {version}; see `keyfall key list`",
                view.tenants[&id].name
            ))),
            None => Ok(()),
        }
    }

    /// Those of `tenants` for which `order` has made no version.
    pub fn left_out_by(&self, order: &Order, tenants: &[TenantId]) -> Vec<TenantId> {
        let is_left_out =
            |id: &TenantId| self.tenants.get(id).is_some_and(|it| !it.has_version_from(order));
        tenants.iter().copied().filter(is_left_out).collect()
    }

    pub(super) fn mark_revoked(
        &mut self,
        cx: &mut Context,
        order: &Order,
        id: TenantId,
        version: KeyVersion,
        detail: &str,
    ) {
        let incident = order.incident.clone();
        let cause = incident.as_ref().map(ToString::to_string).unwrap_or_default();
        cx.audit(&order.actor, "revoke", About::Key(id, version), format!("{detail}{cause}"));
        let stamp = cx.clock.stamp_revocation(cx.view);
        self.record_mut(id).versions[&version].revoked =
            Some(Act { incident, stamp, ..cx.clock.act(order) });
        self.record_mut(id).versions[&version].is_left_to_responders =
            access::defers_to_admins(cx.view, order);
        self.record_mut(id).versions[&version].revoked_for_gateways =
            cx.clock.time_if_leader_is_ahead(cx.view);
        cx.view.tenant_mut(id).live_keys.entry(version).and_modify(|key| key.revoked = true);
    }

    pub(in crate::state) fn schedule_rotation(
        &mut self,
        cx: &mut Context,
        order: &Order,
        tenants: &[TenantId],
        every_s: Option<u64>,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|id| check_tenant(cx.view, *id).map(drop))?;
        if every_s == Some(0) {
            return invalid("the time between rotations must be a second or more");
        }
        let detail = every_s.map_or("never".into(), |seconds| format!("every {seconds} s"));
        for id in tenants {
            cx.audit(&order.actor, "schedule-rotation", About::Tenant(*id), &detail);
            self.record_mut(*id).rotate_every_s = every_s;
        }
        Ok(())
    }

    fn check_revocation_count(
        &self,
        view: &ClusterView,
        clock: &Clock,
        order: &Order,
        id: TenantId,
    ) -> ControlResult<()> {
        if !access::judges_rights(view) {
            return Ok(());
        }
        let acts = self.tenants[&id].versions.values().filter_map(|it| it.revoked.as_ref());
        let own = acts.filter(|act| act.actor == order.actor).map(|act| act.time);
        order.grant().check_revocation(own, clock.now()).map_err(ControlError::Forbidden)
    }

    /// Makes `version` the tenant's active one.
    pub(in crate::state) fn activate(
        &mut self,
        cx: &mut Context,
        backups: &Backups,
        order: &Order,
        id: TenantId,
        FreshKey { version, fingerprint }: FreshKey,
    ) {
        let record = VersionRecord {
            fingerprint,
            created_at: cx.clock.now(),
            created_revision: cx.view.next_revision(),
            order: order.id,
            ..VersionRecord::default()
        };
        self.record_mut(id).versions.insert(version, record);
        let tenant = cx.view.tenant_mut(id);
        tenant.active = version;
        tenant.live_keys.insert(version, LiveKey { fingerprint, revoked: false });
        self.publish_history(cx.view, backups, id);
    }

    /// Revokes the `chosen` versions, or all if it names none. The caller then activates `fresh`.
    pub(in crate::state) fn revoke_versions(
        &mut self,
        cx: &mut Context,
        order: &Order,
        id: TenantId,
        chosen: &[KeyVersion],
        fresh: FreshKey,
    ) {
        self.end_routine(cx, order, id);
        let live = cx.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        let (revoked, kept): (Vec<_>, Vec<_>) = live
            .map(|(version, _)| *version)
            .partition(|version| chosen.is_empty() || chosen.contains(version));
        for version in revoked {
            let mut detail = format!("version {} is now active", fresh.version);
            detail.extend(
                order.time_allowed.map(|it| format!("; due by {}", cx.clock.now().plus(it))),
            );
            self.mark_revoked(cx, order, id, version, &detail);
        }
        let record = self.record_mut(id);
        (record.clean_start, record.reprotected) =
            (kept.is_empty().then_some(fresh.version), false);
    }

    /// Notes that these revoked versions have not leaked, and has them destroyed on proof.
    pub(in crate::state) fn mark_pruned(
        &mut self,
        cx: &mut Context,
        order: &Order,
        id: TenantId,
        versions: Vec<KeyVersion>,
    ) {
        for version in versions {
            self.record_mut(id).versions[&version].is_pruned = cx.view.format >= FormatVersion::V6;
            self.destroy_version_on_proof(cx, order, "prune", id, version);
        }
    }
}

pub(in crate::state) fn retired_among(
    view: &ClusterView,
    id: TenantId,
    versions: &[KeyVersion],
) -> Vec<KeyVersion> {
    let is_retired = |it: &KeyVersion| view.key_state(id, *it) == Some(KeyState::Retired);
    versions.iter().copied().filter(is_retired).collect()
}
