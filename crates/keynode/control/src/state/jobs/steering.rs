//! An operator pauses, resumes or limits the sweeps of a tenant's jobs.

use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{Order, Steer};
use keyfall_types::TenantId;

use super::Jobs;
use crate::state::audit::About;
use crate::state::context::Context;
use crate::state::{backups, invalid, keys};

impl Jobs {
    pub(in crate::state) fn steer(
        &mut self,
        cx: &mut Context,
        order: &Order,
        tenants: &[TenantId],
        steer: Steer,
    ) -> ControlResult<()> {
        tenants.iter().try_for_each(|id| keys::check_tenant(cx.view, *id).map(drop))?;
        let (action, detail) = match steer {
            Steer::WithoutBackup(()) => {
                for id in tenants {
                    backups::sweep_without_backup(cx, &order.actor, *id, "by order");
                }
                return Ok(());
            }
            Steer::Pause => ("sweep-pause", String::new()),
            Steer::Resume => ("sweep-resume", String::new()),
            Steer::Limit(None) => ("sweep-limit", "none".into()),
            Steer::Limit(Some(0)) => return invalid("to stop a sweep, use `keyfall sweep pause`"),
            Steer::Limit(Some(limit)) => ("sweep-limit", format!("{limit} bytes/s on each node")),
        };
        for id in tenants {
            cx.audit(&order.actor, action, About::Tenant(*id), &detail);
            self.note_held_back(cx.view, *id);
            let steering = &mut cx.view.tenant_mut(*id).steering;
            match steer {
                Steer::Pause | Steer::Resume => steering.paused = steer == Steer::Pause,
                Steer::Limit(limit) => steering.limit_bytes_per_s = limit,
                Steer::WithoutBackup(()) => {}
            }
        }
        Ok(())
    }
}
