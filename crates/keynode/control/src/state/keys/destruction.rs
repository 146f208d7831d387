//! The orders to destroy revoked key versions, and when each comes due.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Destruction, Order, Wait};
use keyfall_proto::view::{ClusterView, KeyState};
use keyfall_types::{FormatVersion, KeyVersion, TenantId, Timestamp};

use super::{DestroyOrder, Keys, check_tenant};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{Clock, Destroyed, Jobs, Recovery, access, invalid};

impl Keys {
    /// The revoked versions among `chosen`, or all if it is empty. Destroyed versions are left out.
    pub(in crate::state) fn revoked_among(
        &self,
        view: &ClusterView,
        id: TenantId,
        chosen: &[KeyVersion],
    ) -> ControlResult<Vec<KeyVersion>> {
        let tenant = check_tenant(view, id)?;
        self.check_versions(view, id, chosen)?;
        if let Some(version) = chosen.iter().find(|version| !tenant.is_fenced(**version)) {
            return invalid(format!(
                "version {version} is not revoked; run `keyfall key revoke` first"
            ));
        }
        let mut states =
            self.tenants[&id].versions.keys().map(|version| tenant.key_state(*version));
        if states.all(|state| state < Some(KeyState::Revoked)) {
            return invalid("no version is revoked; run `keyfall key revoke` first");
        }
        let is_chosen = |version: &KeyVersion| chosen.is_empty() || chosen.contains(version);
        Ok(tenant.revoked_versions().filter(is_chosen).collect())
    }

    fn destroy_on_proof(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        order: &Order,
        id: TenantId,
    ) {
        for version in cx.view.tenants[&id].revoked_versions().collect::<Vec<_>>() {
            if self.may_destroy(cx.view, recovery, order, id, version) {
                self.destroy_version_on_proof(cx, order, "reprotect", id, version);
            }
        }
    }

    /// Has the version destroyed once the proof is complete, unless its destruction is scheduled
    /// already.
    pub(in crate::state) fn destroy_version_on_proof(
        &mut self,
        cx: &mut Context,
        order: &Order,
        action: &str,
        id: TenantId,
        version: KeyVersion,
    ) {
        if self.tenants[&id].versions[&version].destroy.is_none() {
            cx.audit(&order.actor, action, About::Key(id, version), "destroy on proof");
            let destroy = DestroyOrder::on_proof(cx.clock.act(order));
            self.record_mut(id).versions[&version].destroy = Some(destroy);
        }
    }

    /// The revoked versions that are to be destroyed by `now`, if the steady clock agrees.
    pub fn due_versions(
        &self,
        view: &ClusterView,
        clock: &Clock,
        id: TenantId,
        now: Timestamp,
    ) -> Vec<KeyVersion> {
        let order = |version: &KeyVersion| self.tenants[&id].versions[version].destroy.as_ref();
        let is_due = |version: &KeyVersion| {
            order(version).is_some_and(|order| {
                order.not_before <= now && steady_wait(view, clock, order).is_zero()
            })
        };
        view.tenants[&id].revoked_versions().filter(is_due).collect()
    }

    /// When the order comes due, as far as the two clocks can tell.
    pub fn earliest_destruction(
        &self,
        view: &ClusterView,
        clock: &Clock,
        order: &DestroyOrder,
    ) -> Timestamp {
        // The clocks never agree exactly, and the date that was ordered is the one to show.
        const NOTEWORTHY: Duration = Duration::from_mins(1);
        let date = order.not_before.max(order.ordered.time);
        let left = steady_wait(view, clock, order);
        let is_later = !left.is_zero() && clock.now().plus(left).since(date) > NOTEWORTHY;
        if is_later { clock.now().plus(left) } else { date }
    }

    /// Gives each ordered destruction a time on the steady clock, as the format rises to 4. Without
    /// one it would be put off by all earlier downtime, which that clock has not counted.
    pub(in crate::state) fn time_open_destructions(
        &mut self,
        view: &ClusterView,
        clock: &Clock,
        jobs: &Jobs,
    ) {
        let (now, steady) = (clock.now(), clock.steady_now());
        for id in jobs.keys().copied() {
            for version in view.tenants[&id].revoked_versions().collect::<Vec<_>>() {
                // A cluster of format 1 has no reading yet, and takes its first from the wall.
                if let Some(order) = &mut self.record_mut(id).versions[&version].destroy
                    && steady > Timestamp(0)
                {
                    order.steady_not_before = Some(steady.plus(order.not_before.since(now)));
                }
            }
        }
    }

    /// Neither a responder nor the cluster destroys a revoked version that an admin may have chosen to
    /// keep. After a restore that choice may be unknown.
    fn may_destroy(
        &self,
        view: &ClusterView,
        recovery: &Recovery,
        order: &Order,
        id: TenantId,
        version: KeyVersion,
    ) -> bool {
        let is_undecided = recovery.is_undecided(id, version);
        !access::defers_to_admins(view, order)
            || self.tenants[&id].versions[&version].is_left_to_responders && !is_undecided
    }

    /// Sets or cancels the time from which a revoked version may be destroyed.
    pub(in crate::state) fn schedule_destruction(
        &mut self,
        cx: &mut Context,
        order: &Order,
        id: TenantId,
        version: KeyVersion,
        when: Destruction,
    ) {
        let steady_not_before = match when {
            Destruction::Now if cx.view.format >= FormatVersion::V4 => Some(Timestamp(0)),
            Destruction::After(Wait { from, until }) => {
                Some(cx.clock.steady_now().plus(until.since(from)))
            }
            _ => None,
        };
        let about = About::Key(id, version);
        let not_before = match when {
            Destruction::Now => Some(cx.clock.now()),
            Destruction::At(time) | Destruction::After(Wait { until: time, .. }) => {
                // `key destroy --wait` names no date.
                let is_on_proof = time == Timestamp(0) && cx.view.format >= FormatVersion::V7;
                let detail = if is_on_proof { "destroy on proof".into() } else { time.to_string() };
                cx.audit(&order.actor, "schedule-destroy", about, detail);
                Some(time)
            }
            Destruction::Cancel => {
                cx.audit(&order.actor, "cancel-destroy", about, "");
                None
            }
        };
        let destroy = not_before.map(|not_before| DestroyOrder {
            ordered: cx.clock.act(order),
            not_before,
            steady_not_before,
        });
        let record = &mut self.record_mut(id).versions[&version];
        (record.destroy, record.is_left_to_responders) = (destroy, false);
    }

    /// Takes the versions of certificate `serial` out of the view, which makes the key nodes erase them.
    pub(in crate::state) fn destroy(&mut self, cx: &mut Context, serial: u64, facts: &Destroyed) {
        for &version in &facts.versions {
            let record = &mut self.record_mut(facts.tenant).versions[&version];
            record.destroyed_at = Some(cx.clock.now());
            let actor = record.destroy.clone().unwrap_or_default().ordered.actor;
            cx.audit(
                &actor,
                "destroy",
                About::Key(facts.tenant, version),
                format!("certificate {serial}"),
            );
            cx.view.tenant_mut(facts.tenant).live_keys.remove(&version);
        }
        self.publish_destruction(cx.view, facts);
    }

    /// Orders the destruction of every revoked version, unless a reprotection has done so since the last
    /// revocation. A repeat must not undo an operator's cancellation.
    pub(in crate::state) fn reprotect(
        &mut self,
        cx: &mut Context,
        recovery: &Recovery,
        order: &Order,
        id: TenantId,
    ) {
        if !self.tenants[&id].reprotected {
            self.record_mut(id).reprotected = true;
            self.destroy_on_proof(cx, recovery, order, id);
        }
    }

    /// Drops the orders to destroy the tenant's revoked versions.
    pub(in crate::state) fn cancel_destructions(&mut self, view: &ClusterView, id: TenantId) {
        for version in view.tenants[&id].revoked_versions() {
            let record = self.record_mut(id);
            (record.versions[&version].destroy, record.reprotected) = (None, false);
        }
    }
}

fn steady_wait(view: &ClusterView, clock: &Clock, order: &DestroyOrder) -> Duration {
    let Some(least_time) = clock.least_time(view) else { return Duration::ZERO };
    match order.steady_not_before {
        Some(due) => due.since(clock.steady_now()),
        None => order.not_before.since(least_time),
    }
}
