//! Noticing that a job is blocked or overdue. The caller brings the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::operator::EventBlocker;
use keyfall_types::TenantId;

use super::Reporter;
use super::tenants::latest_job;
use crate::state::Notice;

/// A job counts as blocked, or as free again, once it has been for so long. A restart takes less.
const LASTING: Duration = Duration::from_secs(10);
/// Finding a job's blockers takes a walk over all nodes, so thousands of jobs have to take turns.
const NODES_WALKED_AT_ONCE: usize = 5000;
const MOST_BLOCKERS: usize = 10;
const MOST_NOTICES: usize = 2000;

#[derive(Default)]
pub struct JobWatch {
    /// Since when each job has been other than it was last announced.
    differs_since: BTreeMap<TenantId, Duration>,
    next_turn: usize,
}

impl JobWatch {
    pub fn look(&mut self, reporter: &Reporter, now: Duration) -> Vec<Notice> {
        let state = &reporter.state;
        let uncertified = state
            .evidence
            .uncertified()
            .iter()
            .map(|serial| &state.evidence.destructions()[serial].tenant);
        let all =
            state.jobs.keys().chain(uncertified).chain(state.webhook.announced_as_blocked().keys());
        let all = BTreeSet::from_iter(all.copied());
        let most = NODES_WALKED_AT_ONCE.div_ceil(state.members.len().max(50));
        let first = if self.next_turn < all.len() { self.next_turn } else { 0 };
        self.next_turn = first + most;
        let due = self.differs_since.iter().filter(|(_, since)| now >= **since + LASTING);
        let mut chosen = BTreeSet::from_iter(due.map(|(tenant, _)| *tenant).take(most));
        chosen.extend(all.into_iter().skip(first).take(most));

        let changes = chosen.into_iter().filter_map(|tenant| self.judge(reporter, tenant, now));
        let is_overdue = |id: &TenantId| {
            state.webhook.newly_overdue(&state.view, &state.jobs, *id, reporter.now).is_some()
        };
        let overdue = state.jobs.keys().copied().filter(is_overdue).map(Notice::Overdue);
        changes.chain(overdue).take(MOST_NOTICES).collect()
    }

    fn judge(&mut self, reporter: &Reporter, tenant: TenantId, now: Duration) -> Option<Notice> {
        let since = self.differs_since.remove(&tenant).unwrap_or(now);
        let blockers =
            reporter.destruction_blockers(tenant).into_iter().filter(|it| !it.is_routine());
        let mut causes =
            Vec::from_iter(blockers.map(|it| EventBlocker { kind: it.kind, node: it.node }));
        causes.dedup();
        // Each kind is named before any is named twice.
        let mut kinds = BTreeSet::new();
        let (mut causes, further): (Vec<_>, Vec<_>) =
            causes.into_iter().partition(|it| kinds.insert(it.kind.clone()));
        causes.extend(further);
        causes.truncate(MOST_BLOCKERS);
        let blocked =
            latest_job(&reporter.state, tenant).map(|(job, _)| job).filter(|_| !causes.is_empty());
        let (view, webhook) = (&reporter.state.view, &reporter.state.webhook);
        let is_told = match blocked {
            Some(job) => webhook.has_told(view, tenant, job, &causes),
            None => !webhook.announced_as_blocked().contains_key(&tenant),
        };
        if is_told {
            return None;
        }
        if now < since + LASTING {
            self.differs_since.insert(tenant, since);
            return None;
        }
        Some(blocked.map_or(Notice::Unblocked(tenant), |job| Notice::Blocked(tenant, job, causes)))
    }
}
