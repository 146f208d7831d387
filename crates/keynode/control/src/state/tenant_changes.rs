//! The rules that an operator sets for a tenant. They are in the view, so they outlast a restore.

use std::time::Duration;

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, TenantChange};
use keyfall_types::{TenantId, duration};

use super::{About, State, invalid};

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
        };
        for id in tenants {
            self.audit(&order.actor, action, About::Tenant(*id), &detail);
            let tenant = self.tenant_mut(*id);
            match change {
                TenantChange::RekeyAfter(age) => tenant.rekey_after = age,
            }
        }
        Ok(())
    }
}
