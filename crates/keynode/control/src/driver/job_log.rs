//! The lines that control's leader logs for each order, and for each phase of a job.

use std::collections::BTreeMap;

use keyfall_proto::audit::OperatorAction;
use keyfall_proto::control::ControlResult;
use keyfall_types::{JobId, TenantId};

use super::service::Service;
use crate::state::{Notice, Stage, State};

fn name(state: &State, tenant: TenantId) -> Option<&str> {
    state.view.tenants.get(&tenant).map(|tenant| &*tenant.name)
}

pub(super) fn log_action(state: &State, entry: &OperatorAction) {
    let OperatorAction { actor, action, tenant, version, detail, .. } = entry;
    let (tenant, version) = (tenant.and_then(|id| name(state, id)), version.map(|it| it.0));
    tracing::info!(actor, action, tenant, version, detail, "audited an action");
}

pub(super) fn log_notice(state: &State, notice: &Notice) {
    match notice {
        Notice::Blocked(id, job, blockers) => {
            let (kind, node) = blockers.first().map(|it| (&it.kind, it.node.as_ref())).unzip();
            tracing::warn!(tenant = name(state, *id), job = job.0, kind, node, "a job is blocked");
        }
        Notice::Unblocked(id) => {
            tracing::info!(tenant = name(state, *id), "a job is no longer blocked");
        }
        Notice::Overdue(id) => tracing::warn!(tenant = name(state, *id), "a job is overdue"),
        Notice::Delivery(_) | Notice::ChunksFound(_) => {}
    }
}

/// Of the jobs that lack a certificate.
fn phases(state: &State) -> BTreeMap<(TenantId, JobId), &'static str> {
    let destroyed =
        state.evidence.uncertified().iter().map(|serial| &state.evidence.destructions()[serial]);
    let open = state.jobs.iter().map(|(tenant, job)| {
        let phase = match job.stage {
            Stage::Sweeping => "sweeping",
            Stage::Verifying(_) => "verifying",
            Stage::Proven(_) => "proven",
        };
        ((*tenant, job.id), phase)
    });
    destroyed.map(|facts| ((facts.tenant, facts.job), "erasing")).chain(open).collect()
}

impl Service {
    /// A new leader begins with a line for each open job.
    pub(super) async fn log_phases(&self) -> ControlResult<()> {
        let mut logged = BTreeMap::new();
        loop {
            let state = self.replica.state();
            let present = phases(&state);
            let ended = logged.keys().filter(|job| !present.contains_key(job));
            let changed = present.iter().filter(|(job, phase)| logged.get(*job) != Some(*phase));
            for ((id, job), phase) in ended.map(|job| (job, &"done")).chain(changed) {
                tracing::info!(
                    tenant = name(&state, *id),
                    job = job.0,
                    phase,
                    "a job has a new phase"
                );
            }
            logged = present;
            let is_same = |next: &State| {
                next.jobs.ptr_eq(&state.jobs)
                    && next.evidence.uncertified().ptr_eq(state.evidence.uncertified())
            };
            self.replica.wait_until(|next| !is_same(next)).await;
        }
    }
}
