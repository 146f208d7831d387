//! Replacing access keys. Gateways refuse an old key once its overlap ends, and control then revokes it.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Blocker, Order};
use keyfall_proto::view::{ClusterView, Rights, Succession, Theft};
use keyfall_types::{FormatVersion, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::Access;
use super::keys::{MAX_ACCESS_KEYS, NewAccessKey};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Clock, by_cluster, invalid, keys};

const LONGEST_OVERLAP: Duration = Duration::from_hours(366 * 24);
/// The limit is doubled during an overlap, so that a tenant at its limit can still replace its
/// keys.
const MAX_KEYS_IN_OVERLAP: usize = MAX_ACCESS_KEYS * 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rotation {
    pub order: Order,
    pub tenants: Vec<TenantId>,
    pub overlap: Duration,
    pub is_for_tenant: bool,
    /// By the id of the key that each replaces.
    pub successors: BTreeMap<String, NewSuccessor>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewSuccessor {
    pub access_key: String,
    pub salt: [u8; 16],
}

impl Access {
    /// The tenant's access keys that a rotation gives successors, each with its rights. A key that a
    /// restore has lost gets one too, unless the key that it replaced still works and so gets it.
    pub fn access_keys_to_replace(
        &self,
        view: &ClusterView,
        clock: &Clock,
        tenant: TenantId,
    ) -> Vec<(String, Rights)> {
        let working = Vec::from_iter(self.working_keys_without_successor(view, clock, tenant));
        let successions = &view.tenants[&tenant].successions;
        let lost = lost_keys_of(view, tenant).into_iter().filter_map(|id| {
            let follows = |old: &&String| {
                successions.get(*old).is_some_and(|it| it.successor.as_ref() == Some(&id))
            };
            let rights = view.restoration.lost_rights.get(&id)?;
            let is_needed = !successions.contains_key(&id)
                && !working.iter().any(follows)
                && rights.expires_at().is_none_or(|end| end > clock.now());
            is_needed.then(|| (id, rights.clone()))
        });
        let with_rights = |id: &&String| ((*id).clone(), view.access_keys[*id].rights.clone());
        working.iter().map(with_rights).chain(lost).collect()
    }

    /// A successor may have been revoked, or lost in a restore.
    fn working_keys_without_successor(
        &self,
        view: &ClusterView,
        clock: &Clock,
        tenant: TenantId,
    ) -> impl Iterator<Item = &String> {
        let has_successor = |id: &str| {
            view.succession_of(id).is_some_and(|it| {
                it.successor.as_ref().is_some_and(|new| view.access_keys.contains_key(new))
            })
        };
        let ids = self.keys_of(tenant).iter().map(|(id, _)| id);
        ids.filter(move |id| {
            view.known_access_key(id).is_some()
                && !has_successor(id)
                && !clock.has_access_key_expired(
                    view,
                    id,
                    time_for_overlaps(view, clock, clock.now()),
                )
        })
    }

    pub(in crate::state) fn rotate_access_keys(
        &mut self,
        cx: &mut Context,
        rotation: &Rotation,
    ) -> ControlResult<()> {
        if rotation.overlap > LONGEST_OVERLAP {
            return invalid("an overlap lasts a year at most");
        }
        check_secrets_are_safe(cx.view)?;
        for &tenant in &rotation.tenants {
            let name = &keys::check_tenant(cx.view, tenant)?.name;
            let old = self.access_keys_to_replace(cx.view, cx.clock, tenant);
            let is_free = |new: &NewSuccessor| !cx.view.access_keys.contains_key(&new.access_key);
            if !old.iter().all(|(id, _)| rotation.successors.get(id).is_some_and(is_free)) {
                // Another order came between the leader's look and this. The caller starts again.
                return Err(ControlError::NotLeader(None));
            }
            let count = self.keys_of(tenant).len() + old.len();
            if count > MAX_KEYS_IN_OVERLAP && !rotation.overlap.is_zero() {
                return invalid(format!(
                    "tenant {name:?} would have {count} access keys; revoke some, or give no overlap"
                ));
            }
        }
        rotation.tenants.iter().for_each(|tenant| self.rotate_keys_of(cx, *tenant, rotation));
        Ok(())
    }

    /// The steady clock has missed this time, and an overlap's date may be late too.
    pub(in crate::state) fn count_outage_in_overlaps(
        &self,
        view: &mut ClusterView,
        outage: std::time::Duration,
    ) {
        let tenants = view.tenants.iter().filter(|(_, it)| !it.successions.is_empty());
        for id in Vec::from_iter(tenants.map(|(id, _)| *id)) {
            for it in view.tenant_mut(id).successions.values_mut() {
                it.steady_end = it.steady_end.minus(outage);
            }
        }
    }

    fn rotate_keys_of(&mut self, cx: &mut Context, tenant: TenantId, rotation: &Rotation) {
        let Rotation { order, overlap, is_for_tenant, successors, .. } = rotation;
        // The gateways judge the end, and the leader's clock may be wrong.
        let ends_at = cx.clock.now_near_gateways(cx.view).plus(*overlap);
        let steady_end = cx.clock.steady_now().plus(*overlap);
        let mut successions = cx.view.tenants[&tenant].successions.clone();
        successions.retain(|old, _| cx.view.access_keys.contains_key(old));
        for (old, rights) in self.access_keys_to_replace(cx.view, cx.clock, tenant) {
            let NewSuccessor { access_key: successor, salt } = successors[&old].clone();
            // A use that was dated by fast clocks must not pass for one in the overlap.
            if let Some(at) = self.key_uses.get_mut(&old) {
                *at = cx.clock.now().min(*at);
            }
            let successor = (!rights.imports()).then_some(successor);
            if let Some(id) = successor.clone() {
                self.insert_access_key(cx, order, NewAccessKey { tenant, id, rights, salt });
            }
            // A client that still has an older key goes straight to the newest.
            for earlier in successions.values_mut().filter(|it| it.successor.as_ref() == Some(&old))
            {
                earlier.successor.clone_from(&successor);
            }
            let (ends_at, steady_end) = successions
                .get(&old)
                .map_or((ends_at, steady_end), |it| (it.ends_at, it.steady_end));
            successions.insert(
                old,
                Succession {
                    successor,
                    began_at: cx.clock.now(),
                    ends_at,
                    steady_end,
                    is_for_tenant: false,
                },
            );
        }
        for (old, it) in &mut successions {
            (it.ends_at, it.is_for_tenant) = (it.ends_at.min(ends_at), *is_for_tenant);
            it.steady_end = it.steady_end.min(steady_end);
            let whose = if *is_for_tenant { "; the tenant may fetch it" } else { "" };
            let new = it.successor.as_deref().unwrap_or("none");
            let end = cx.clock.end_of_overlap(cx.view, it);
            let detail = format!("{old} ends at {end}; successor {new}{whose}");
            cx.audit(&order.actor, "rotate-access-key", About::Tenant(tenant), detail);
            if overlap.is_zero() {
                _ = self.revoke_access_key(cx, order, tenant, old);
            }
        }
        cx.view.tenant_mut(tenant).successions = successions;
        // Otherwise a later restore from a newer backup would bring these back, with no end.
        if cx.view.format >= FormatVersion::V8 {
            for lost in lost_keys_of(cx.view, tenant) {
                _ = self.revoke_access_key(cx, order, tenant, &lost);
            }
        }
    }

    pub fn ended_overlaps(&self, view: &ClusterView, clock: &Clock, now: Timestamp) -> Vec<String> {
        // The gateways' time is that of the last command, which may be a moment ago.
        let now = time_for_overlaps(view, clock, now);
        let replaced = view.tenants.values().flat_map(|tenant| tenant.successions.keys());
        replaced.filter(|id| clock.has_access_key_expired(view, id, now)).cloned().collect()
    }

    pub(in crate::state) fn end_overlaps(&mut self, cx: &mut Context, ids: &[String]) {
        let (order, now) = (by_cluster(), time_for_overlaps(cx.view, cx.clock, cx.clock.now()));
        for id in ids {
            if cx.view.succession_of(id).is_some()
                && cx.clock.has_access_key_expired(cx.view, id, now)
            {
                _ = self.revoke_access_key(cx, &order, cx.view.access_keys[id].tenant, id);
            }
        }
    }

    /// Whether a gateway's word that it has accepted this key adds to what control knows.
    pub fn is_use_news(&self, view: &ClusterView, id: &str, now: Timestamp) -> bool {
        self.key_uses.get(id).is_none_or(|at| {
            now.since(*at).max(at.since(now)) >= view.note_use_every(id)
                || view.succession_of(id).is_some_and(|it| *at <= it.began_at)
        })
    }
}

fn lost_keys_of(view: &ClusterView, tenant: TenantId) -> Vec<String> {
    let lost = view.restoration.lost_access_keys.iter();
    lost.filter(|(_, owner)| **owner == tenant).map(|(id, _)| id.clone()).collect()
}

/// A use must count as one in the overlap, though the clocks have gone back since that began.
pub(super) fn note_use_in_overlap(view: &mut ClusterView, id: &str, now: Timestamp) {
    if view.succession_of(id).is_some_and(|it| it.began_at > now) {
        let successions = &mut view.tenant_mut(view.access_keys[id].tenant).successions;
        let began_at = now.minus(Duration::from_millis(1));
        successions.entry(id.into()).and_modify(|it| it.began_at = began_at);
    }
}

/// Refuses while a thief could work out the secret of a new access key.
fn check_secrets_are_safe(view: &ClusterView) -> ControlResult<()> {
    // A storage node knows only the secrets that it has asked for, and can ask for no more.
    let is_locked_out = |theft: &Theft| {
        view.format >= FormatVersion::V8
            && theft.stolen().node().is_some_and(|id| view.is_storage(id) && view.is_locked_out(id))
    };
    let mut thefts = view.open_thefts();
    if let Some((number, _)) = thefts.find(|(_, it)| !it.is_contained() && !is_locked_out(it)) {
        let advice = format!(
            "The thief would get the new secrets too, until the first step of incident {number} \
                 is done. See `keyfall incident show {number}`."
        );
        return Err(ControlError::Blocked(vec![Blocker::new("incident-open", advice)]));
    }
    if view.is_credential_key_leaked() {
        let advice = "The key from which secrets derive has leaked, and the cluster is replacing \
                          it. Try again, or see `keyfall status`.";
        return Err(ControlError::Blocked(vec![Blocker::new("credential-key-leaked", advice)]));
    }
    Ok(())
}

/// The leader's clock alone must not end an overlap, since nothing brings a revoked key back.
fn time_for_overlaps(view: &ClusterView, clock: &Clock, now: Timestamp) -> Timestamp {
    clock.gateways_time(view).map_or(now, |time| time.min(now))
}
