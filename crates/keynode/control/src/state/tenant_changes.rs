//! The rules that an operator sets for a tenant. They are in the view, so they outlast a restore.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, TenantChange};
use keyfall_proto::view::ClusterView;
use keyfall_types::{TenantId, duration};

use super::{About, CLUSTER_ACTOR, State, invalid};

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

impl State {
    pub(super) fn change_tenants(
        &mut self,
        order: &Order,
        tenants: &[TenantId],
        change: TenantChange,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|id| self.check_tenant(*id).map(drop))?;
        let (action, detail) = match change {
            TenantChange::RekeyAfter(age) => ("schedule-rekey", in_words(age)?),
            TenantChange::Suspend => ("suspend-tenant", String::new()),
            TenantChange::Resume => ("resume-tenant", String::new()),
            TenantChange::MaxRetention(most) => ("set-max-retention", in_words(most)?),
        };
        for id in tenants {
            self.audit(&order.actor, action, About::Tenant(*id), &detail);
            let tenant = self.tenant_mut(*id);
            match change {
                TenantChange::RekeyAfter(age) => tenant.rekey_after = age,
                TenantChange::Suspend => tenant.is_suspended = true,
                TenantChange::Resume => tenant.is_suspended = false,
                TenantChange::MaxRetention(most) => tenant.max_retention = most.map(to_whole_days),
            }
        }
        Ok(())
    }

    /// For a disk that is heard after the others have started. Its word can only take a right away.
    pub(super) fn take_late_suspensions(&mut self, later: &ClusterView, source: &str) {
        for (id, theirs) in &later.tenants {
            if theirs.is_suspended && self.view.tenants.get(id).is_some_and(|it| !it.is_suspended) {
                self.audit(CLUSTER_ACTOR, "suspend-tenant", About::Tenant(*id), source);
                self.tenant_mut(*id).is_suspended = true;
            }
        }
    }
}
