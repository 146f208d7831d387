//! The rules that an operator sets for a tenant. They are in the view, so they outlast a restore.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, TenantChange};
use keyfall_proto::quota::{Quota, Usage};
use keyfall_proto::view::{ClusterView, Succession};
use keyfall_types::{FormatVersion, TenantId, duration};

use super::{Keys, check_tenant};
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{CLUSTER_ACTOR, invalid};

const LONGEST_TIME: Duration = Duration::from_hours(10_000 * 366 * 24);

fn in_words(time: Option<Duration>) -> ControlResult<String> {
    match time {
        None => Ok("none".into()),
        Some(time) if (Duration::from_secs(1)..=LONGEST_TIME).contains(&time) => {
            Ok(duration::format(time))
        }
        Some(_) => invalid("give a time between a second and 10,000 years"),
    }
}

/// Years have leap days, and a cap of ten years must admit a retention of any ten.
fn to_whole_days(time: Duration) -> Duration {
    const DAY_S: u64 = 86_400;
    let days = time.as_secs().div_ceil(DAY_S);
    if days > 365 { Duration::from_secs(days * DAY_S) } else { time }
}

impl Keys {
    /// Always false before format 4, whose view cannot say that a tenant is at its quota of
    /// objects.
    pub fn reaches_object_quota(&self, view: &ClusterView, tenant: TenantId, usage: Usage) -> bool {
        view.format >= FormatVersion::V4
            && view.tenants[&tenant].quota.are_objects_reached_by(usage)
    }

    pub(in crate::state) fn set_quota(
        &mut self,
        cx: &mut Context,
        actor: &str,
        tenant: &str,
        quota: Quota,
    ) -> ControlResult<()> {
        let id = self.tenant_named(cx.view, tenant)?;
        cx.view.tenant_mut(id).quota = quota;
        cx.view.tenant_mut(id).is_at_quota &= quota.limits_storage();
        cx.view.tenant_mut(id).is_at_object_quota &= quota.objects.is_some();
        let limit = |most: Option<u64>| most.map_or("any".into(), |most| most.to_string());
        let mut detail = format!("{} bytes, {} objects", limit(quota.bytes), limit(quota.objects));
        detail.extend(quota.requests_per_s.map(|most| format!(", {most} requests a second")));
        detail.extend(quota.bytes_per_s.map(|most| format!(", {most} bytes a second")));
        cx.audit(actor, "set-quota", About::Tenant(id), detail);
        Ok(())
    }

    /// Notes whether the tenant has reached its quota, by the leader's latest count.
    pub(in crate::state) fn note_usage(
        &mut self,
        cx: &mut Context,
        actor: &str,
        tenant: &str,
        usage: Usage,
    ) -> ControlResult<()> {
        let id = self.tenant_named(cx.view, tenant)?;
        let is_reached = cx.view.tenants[&id].quota.is_reached_by(usage);
        cx.view.tenant_mut(id).is_at_quota = is_reached;
        cx.view.tenant_mut(id).is_at_object_quota = self.reaches_object_quota(cx.view, id, usage);
        let action = if is_reached { "quota-reached" } else { "quota-cleared" };
        let detail = format!("{} bytes, {} objects", usage.bytes, usage.objects);
        cx.audit(actor, action, About::Tenant(id), detail);
        Ok(())
    }
}

pub(in crate::state) fn change_tenants(
    cx: &mut Context,
    order: &Order,
    tenants: &[TenantId],
    change: TenantChange,
) -> ControlResult<()> {
    tenants.iter().try_for_each(|id| check_tenant(cx.view, *id).map(drop))?;
    let (action, detail) = match change {
        TenantChange::RekeyAfter(age) => ("schedule-rekey", in_words(age)?),
        TenantChange::Suspend => ("suspend-tenant", String::new()),
        TenantChange::Resume => ("resume-tenant", String::new()),
        TenantChange::MaxRetention(most) => ("set-max-retention", in_words(most)?),
        TenantChange::PauseRules(true) => ("pause-rules", String::new()),
        TenantChange::PauseRules(false) => ("resume-rules", String::new()),
    };
    for id in tenants {
        cx.audit(&order.actor, action, About::Tenant(*id), &detail);
        let tenant = cx.view.tenant_mut(*id);
        match change {
            TenantChange::RekeyAfter(age) => tenant.rekey_after = age,
            TenantChange::Suspend => tenant.is_suspended = true,
            TenantChange::Resume => tenant.is_suspended = false,
            TenantChange::MaxRetention(most) => tenant.max_retention = most.map(to_whole_days),
            TenantChange::PauseRules(are_paused) => tenant.are_rules_paused = are_paused,
        }
    }
    Ok(())
}

/// Takes the tenants' rules from a disk that is heard after the others have started. Such a disk's
/// word can only make them stricter.
pub(in crate::state) fn take_late_limits(cx: &mut Context, later: &ClusterView, source: &str) {
    for (&id, theirs) in &later.tenants {
        let Some(mine) = cx.view.tenants.get(&id).cloned() else { continue };
        let about = About::Tenant(id);
        if theirs.is_suspended && !mine.is_suspended {
            cx.audit(CLUSTER_ACTOR, "suspend-tenant", about, source);
            cx.view.tenant_mut(id).is_suspended = true;
        }
        if theirs.are_rules_paused && !mine.are_rules_paused {
            cx.audit(CLUSTER_ACTOR, "pause-rules", about, source);
            cx.view.tenant_mut(id).are_rules_paused = true;
        }
        if cx.view.format < FormatVersion::V8 {
            continue;
        }
        let shorter = |theirs: Option<Duration>, mine: Option<Duration>| {
            theirs.filter(|time| mine.is_none_or(|mine| *time < mine))
        };
        let detail = |time| format!("{}, {source}", duration::format(time));
        if let Some(most) = shorter(theirs.max_retention, mine.max_retention) {
            cx.audit(CLUSTER_ACTOR, "set-max-retention", about, detail(most));
            cx.view.tenant_mut(id).max_retention = Some(most);
        }
        if let Some(age) = shorter(theirs.rekey_after, mine.rekey_after) {
            cx.audit(CLUSTER_ACTOR, "schedule-rekey", about, detail(age));
            cx.view.tenant_mut(id).rekey_after = Some(age);
        }
        for (key, overlap) in &theirs.successions {
            let known = mine.successions.get(key);
            if cx.view.access_keys.contains_key(key)
                && known.is_none_or(|it| overlap.ends_at < it.ends_at)
            {
                let detail = format!("{key} ends at {}, {source}", overlap.ends_at);
                cx.audit(CLUSTER_ACTOR, "rotate-access-key", about, detail);
                let (ends_at, steady_end) = (overlap.ends_at, overlap.steady_end);
                let merged = Succession { ends_at, steady_end, ..known.unwrap_or(overlap).clone() };
                cx.view.tenant_mut(id).successions.insert(key.clone(), merged);
            }
        }
    }
}
