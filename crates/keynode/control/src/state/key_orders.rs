//! Rotation and revocation: the orders that give a tenant a new key version.

use std::collections::BTreeMap;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::Order;
use keyfall_proto::view::{Act, KeyState, LiveKey};
use keyfall_types::{FormatVersion, KeyVersion, TenantId};

use super::{About, CLUSTER_ACTOR, FreshKey, KeyOrder, State, VersionRecord, invalid};

impl State {
    /// The version that `change` would make, if any. Its key must be prepared before the command.
    pub fn version_to_prepare(
        &self,
        order: &Order,
        change: &KeyOrder,
        id: TenantId,
    ) -> ControlResult<Option<KeyVersion>> {
        let (tenant, record) = (self.check_tenant(id)?, &self.tenants[&id]);
        let acts = match change {
            _ if record.lately_made_by(order).is_some() => false,
            KeyOrder::Rotate | KeyOrder::Reprotect { again: true } => true,
            KeyOrder::Revoke(versions) => {
                self.check_versions(id, versions)?;
                let is_news = |version: &KeyVersion| {
                    !tenant.is_fenced(*version) || self.is_revoked_by_routine(id, *version)
                };
                versions.is_empty() || versions.iter().any(is_news)
            }
            KeyOrder::Reprotect { again: false } => {
                record.clean_start != Some(tenant.active)
                    || !(record.reprotected || tenant.job.is_some())
            }
            KeyOrder::Rekey(()) => tenant.job.is_none(),
            KeyOrder::Prune(versions) => {
                self.check_versions(id, versions)?;
                tenant.job.is_none() && !self.retired_among(id, versions).is_empty()
            }
        };
        if acts {
            self.check_revocation_count(order, id)?;
        }
        Ok(acts.then(|| tenant.active.next()))
    }

    fn retired_among(&self, id: TenantId, versions: &[KeyVersion]) -> Vec<KeyVersion> {
        let is_retired = |it: &KeyVersion| self.view.key_state(id, *it) == Some(KeyState::Retired);
        versions.iter().copied().filter(is_retired).collect()
    }

    pub(super) fn check_versions(
        &self,
        id: TenantId,
        versions: &[KeyVersion],
    ) -> ControlResult<()> {
        match versions.iter().find(|version| !self.tenants[&id].versions.contains_key(*version)) {
            Some(version) => Err(ControlError::NotFound(format!(
                "tenant {:?} has no key version {version}; see `keyfall key list`",
                self.view.tenants[&id].name
            ))),
            None => Ok(()),
        }
    }

    pub(super) fn change_keys(
        &mut self,
        order: &Order,
        change: &KeyOrder,
        tenants: &[(TenantId, Option<FreshKey>)],
    ) -> ControlResult<()> {
        let mut checked = BTreeMap::new();
        for (id, fresh) in tenants {
            let needed = self.version_to_prepare(order, change, *id)?;
            if needed.is_some() && needed != fresh.map(|fresh| fresh.version) {
                // Another order came between the preparation and this. The caller starts again.
                return Err(ControlError::NotLeader(None));
            }
            checked.insert(*id, needed.and(*fresh));
        }
        self.note_credential_leak(order);
        for (id, fresh) in &checked {
            match (change, *fresh) {
                (KeyOrder::Rotate, Some(fresh)) => {
                    self.audit(&order.actor, "rotate", About::Key(*id, fresh.version), "");
                    self.rotate(order, *id, fresh);
                }
                (KeyOrder::Revoke(versions), Some(fresh)) => {
                    self.revoke(order, *id, versions, fresh)
                }
                (KeyOrder::Prune(versions), Some(fresh)) => {
                    self.prune(order, *id, self.retired_among(*id, versions), fresh)
                }
                (KeyOrder::Rekey(()), Some(fresh)) => self.rekey(order, *id, fresh),
                (_, Some(fresh)) => self.revoke(order, *id, &[], fresh),
                // A late copy must not order the destruction of what was revoked since.
                (_, None) if self.format() >= FormatVersion::V2 => continue,
                (_, None) => {}
            }
            // Attaching to an earlier reprotection must not undo a cancellation made since.
            if matches!(change, KeyOrder::Reprotect { .. }) && !self.tenants[id].reprotected {
                self.record_mut(*id).reprotected = true;
                self.destroy_on_proof(order, *id);
            }
        }
        self.advance_jobs(checked.into_keys());
        Ok(())
    }

    /// Those of `tenants` for which `order` has made no version.
    pub fn left_out_by(&self, order: &Order, tenants: &[TenantId]) -> Vec<TenantId> {
        let is_left_out =
            |id: &TenantId| self.tenants.get(id).is_some_and(|it| !it.has_version_from(order));
        tenants.iter().copied().filter(is_left_out).collect()
    }

    pub(super) fn refuse_reprotection(&mut self, order: &Order, tenants: &[TenantId]) {
        // Another copy of the order may have revoked their keys meanwhile.
        let left_out = self.left_out_by(order, tenants);
        if !left_out.is_empty() {
            self.orders.reopen(order, &left_out, left_out.len() < tenants.len());
        }
    }

    pub(super) fn add_version(
        &mut self,
        order: &Order,
        id: TenantId,
        FreshKey { version, fingerprint }: FreshKey,
    ) {
        let record = VersionRecord {
            fingerprint,
            created_at: self.now,
            created_revision: self.next_revision(),
            order: order.id,
            ..VersionRecord::default()
        };
        self.record_mut(id).versions.insert(version, record);
        let tenant = self.tenant_mut(id);
        tenant.active = version;
        tenant.live_keys.insert(version, LiveKey { fingerprint, revoked: false });
        self.publish_history(id);
        self.await_backup(id);
    }

    /// An open job cannot end while the tenant has an unrevoked key that is lost (rule 5). So the
    /// job takes such keys along, and its proof shows whether anything needs them.
    /// Only the operator knows that no backup has them, so a scheduled rotation revokes nothing.
    fn rotate(&mut self, order: &Order, id: TenantId, fresh: FreshKey) {
        let lost = self.lost_keys_in_the_way(id);
        if lost.is_empty() || order.actor == CLUSTER_ACTOR {
            return self.add_version(order, id, fresh);
        }
        self.prune(order, id, lost, fresh);
    }

    /// The lost versions that a rotation would add to the tenant's open job.
    pub fn lost_keys_in_the_way(&self, id: TenantId) -> Vec<KeyVersion> {
        if !self.jobs.contains_key(&id) || self.format() < FormatVersion::V7 {
            return Vec::new();
        }
        let unrevoked = self.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        unrevoked.map(|(version, _)| *version).filter(|it| self.has_lost_key(id, *it)).collect()
    }

    pub(super) fn revoke(
        &mut self,
        order: &Order,
        id: TenantId,
        chosen: &[KeyVersion],
        fresh: FreshKey,
    ) {
        self.end_routine(&order.actor, id);
        let live = self.view.tenants[&id].live_keys.iter().filter(|(_, key)| !key.revoked);
        let (revoked, kept): (Vec<_>, Vec<_>) = live
            .map(|(version, _)| *version)
            .partition(|version| chosen.is_empty() || chosen.contains(version));
        for version in revoked {
            let mut detail = format!("version {} is now active", fresh.version);
            detail.extend(order.time_allowed.map(|it| format!("; due by {}", self.now.plus(it))));
            self.mark_revoked(order, id, version, &detail);
        }
        let record = self.record_mut(id);
        (record.clean_start, record.reprotected) =
            (kept.is_empty().then_some(fresh.version), false);
        self.add_version(order, id, fresh);
        self.open_job(id);
        self.rank_job(order, id);
        self.await_backup(id);
    }

    fn prune(&mut self, order: &Order, id: TenantId, versions: Vec<KeyVersion>, fresh: FreshKey) {
        // An open job's own list must cover every version that joins it.
        let joins_list = self.jobs.contains_key(&id) && self.is_exposure_of_job(id);
        let earlier = self.view.tenants[&id].exposure.clone().filter(|_| !joins_list);
        let exposing = self.tenants[&id].exposing_versions.clone();
        self.revoke(order, id, &versions, fresh);
        for version in versions {
            self.record_mut(id).versions[&version].is_pruned = self.format() >= FormatVersion::V6;
            self.destroy_version_on_proof(order, "prune", id, version);
        }
        // Nothing has leaked, so the list of what the last leak exposed stays.
        if earlier.is_some() {
            self.tenant_mut(id).exposure = earlier;
            self.record_mut(id).exposing_versions = exposing;
        }
    }

    pub(super) fn mark_revoked(
        &mut self,
        order: &Order,
        id: TenantId,
        version: KeyVersion,
        detail: &str,
    ) {
        let incident = order.incident.clone();
        let cause = incident.as_ref().map(ToString::to_string).unwrap_or_default();
        self.audit(&order.actor, "revoke", About::Key(id, version), format!("{detail}{cause}"));
        self.record_mut(id).versions[&version].revoked = Some(Act { incident, ..self.act(order) });
        self.record_mut(id).versions[&version].is_left_to_responders =
            self.is_from_responder(order);
        self.record_mut(id).versions[&version].revoked_for_gateways =
            self.time_if_leader_is_ahead();
        self.tenant_mut(id).live_keys.entry(version).and_modify(|key| key.revoked = true);
    }

    pub(super) fn schedule_rotation(
        &mut self,
        order: &Order,
        tenants: &[TenantId],
        every_s: Option<u64>,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|id| self.check_tenant(*id).map(drop))?;
        if every_s == Some(0) {
            return invalid("the time between rotations must be a second or more");
        }
        let detail = every_s.map_or("never".into(), |seconds| format!("every {seconds} s"));
        for id in tenants {
            self.audit(&order.actor, "schedule-rotation", About::Tenant(*id), &detail);
            self.record_mut(*id).rotate_every_s = every_s;
        }
        Ok(())
    }
}
