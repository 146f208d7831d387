//! What the leader does unasked. Each chore waits for work, does one piece, and is called again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Request;
use keyfall_proto::audit::{AuditHeads, RecordActions};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::KeyError;
use keyfall_proto::lease::ClusterId;
use keyfall_proto::operator::{MAX_TENANTS_PER_CALL, Order};
use keyfall_proto::settings::Genesis;
use keyfall_proto::view::ClusterView;
use keyfall_types::{GroupId, NodeId, Revision, TenantId, Timestamp, until_bytes};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::replica::Renewals;
use super::restore::Staged;
use super::service::Service;
use crate::planner::{self, Ages, Stalls};
use crate::state::{CLUSTER_ACTOR, Command, KeyOrder, State};

const TICK: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);
const AUDIT_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ACTIONS_PER_CALL: usize = 4096;
const ACTION_BYTES_PER_CALL: usize = 1 << 20;
/// After this long, a certificate names even a live key node as outstanding.
const ERASURE_WAIT: Duration = Duration::from_secs(30);

async fn repeat<F: Future<Output = ControlResult<()>>>(name: &str, chore: impl Fn() -> F) {
    loop {
        if let Err(error) = chore().await {
            if !matches!(error, ControlError::NotLeader(_)) {
                tracing::warn!(chore = name, %error, "will try again");
            }
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

/// What the planner last saw, and when.
#[derive(Default)]
struct Planning {
    view: ClusterView,
    shares: BTreeMap<NodeId, u64>,
    without_room: BTreeSet<NodeId>,
    /// A fill's failure is in the node's standing, and so comes and goes with no change of the view.
    able_to_fill: BTreeSet<NodeId>,
    stalls: Stalls,
    at: Option<Instant>,
}

struct Timings {
    renewals: Renewals,
    stalls: Stalls,
    now: Instant,
}

impl Ages for Timings {
    fn silence(&self, node: NodeId) -> Duration {
        self.now - self.renewals.last(node)
    }

    fn move_stall(&self, group: GroupId) -> Duration {
        self.stalls.of(group)
    }
}

impl Service {
    pub async fn do_chores(self: Arc<Self>, genesis: Option<Genesis>, staged: Option<Arc<Staged>>) {
        loop {
            let turn = async {
                let mut status = self.group().ok()?.watch();
                // Another replica may take the place of one that is removed.
                let now = status.wait_for(|now| now.is_leader || now.removed).await.ok()?.clone();
                now.is_leader.then_some((status, now.term))
            };
            let Some((mut status, term)) = turn.await else {
                sleep(PAUSE_AFTER_FAILURE / 4).await;
                continue;
            };
            tracing::info!(term, "this node leads control");
            tokio::select! {
                _ = status.wait_for(|status| !status.is_leader || status.term != term) => {}
                () = self.lead(genesis.as_ref(), staged.as_deref()) => {}
            }
        }
    }

    async fn lead(&self, genesis: Option<&Genesis>, staged: Option<&Staged>) {
        while self.read().await.is_err() {
            let found = |genesis| Command::Found { cluster: ClusterId(rand::random()), genesis };
            let command = genesis.cloned().map_or(Command::Nothing, found);
            let committed = match staged {
                Some(staged) => self.restore(staged).await,
                None => self.commit(command).await,
            };
            if committed.is_err() || genesis.is_none() {
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
        while self.leave_migrated_format().await.is_err() {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        let (planning, counts) = (Mutex::default(), super::quotas::Counts::default());
        let judge = Mutex::default();
        *self.pacing.lock() = Default::default();
        self.searches.lock().clear();
        tokio::join!(
            repeat("format", || self.raise_format()),
            repeat("leases", || self.expire_leases()),
            repeat("audit", || self.record_actions()),
            repeat("fences", || self.record_fences()),
            repeat("certificates", || self.issue_certificates()),
            repeat("cluster keys", || self.once_current(self.make_cluster_keys())),
            repeat("deletions", || self.once_current(self.empty_tenants())),
            repeat("schedules", || self.once_current(self.keep_schedules())),
            repeat("overlaps", || self.once_current(self.end_overlaps())),
            repeat("incidents", || self.once_current(self.advance_incidents())),
            repeat("stolen nodes", || self.once_current(self.evict_stolen_nodes())),
            repeat("placement", || self.once_current(self.plan(&planning))),
            repeat("forgotten groups", || self.once_current(self.remake_groups())),
            repeat("limping nodes", || self.mark_limping(&judge)),
            repeat("own limp", || self.hand_over_if_limping()),
            repeat("searches", || self.search_for_lacking_chunks()),
            repeat("write-offs", || self.once_current(self.search_for_written_off_chunks())),
            repeat("pace", || self.keep_pace()),
            repeat("samples", || self.sample_jobs()),
            repeat("notices", || self.once_current(self.watch_jobs())),
            repeat("phases", || self.log_phases()),
            repeat("quotas", || self.once_current(self.enforce_quotas(&counts))),
            repeat("voters", || self.adjust_voters()),
            repeat("voter list", || self.keep_voter_list()),
        );
    }

    /// A restored state may be outdated until every disk has been heard (rule 14).
    async fn once_current<T>(&self, chore: impl Future<Output = T>) -> T {
        self.replica.wait_until(|state| !state.view.awaits_disks()).await;
        chore.await
    }

    async fn ask_audit<R, T>(&self, request: R) -> ControlResult<T>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        let reply = self.ask_own_node(request, AUDIT_TIMEOUT).await;
        reply.map_err(|why| ControlError::Unavailable(format!("the audit: {why}")))
    }

    /// After a change of leader, the last few may be recorded twice.
    async fn record_actions(&self) -> ControlResult<()> {
        self.replica.wait_until(|state| !state.audit.unrecorded().is_empty()).await;
        let queue = self.replica.state().audit;
        let (recorded, unrecorded) = (queue.recorded(), queue.unrecorded().clone());
        let actions: Vec<_> =
            until_bytes(unrecorded.iter().take(MAX_ACTIONS_PER_CALL), ACTION_BYTES_PER_CALL)
                .cloned()
                .collect();
        let recorded = recorded + actions.len() as u64;
        self.ask_audit(RecordActions { actions: actions.clone() }).await?;
        let state = self.replica.state();
        actions.iter().for_each(|action| super::job_log::log_action(&state, action));
        self.commit(Command::Recorded(recorded)).await
    }

    /// Waits until the audit holds every action so far.
    pub async fn audit_caught_up(&self) {
        let count = self.replica.with(|state| state.audit.action_count());
        self.replica.wait_until(|state| state.audit.recorded() >= count).await;
    }

    /// Whatever opened the job, and whoever led then.
    async fn record_fences(&self) -> ControlResult<()> {
        self.replica.wait_until(|state| unfenced(state).next().is_some()).await;
        let jobs = self.replica.with(|state| unfenced(state).take(MAX_TENANTS_PER_CALL).unzip());
        let (tenants, revisions): (Vec<_>, Vec<_>) = jobs;
        let revision = revisions.into_iter().max().unwrap_or_default();
        self.fence_up_to(revision).await;
        self.commit(Command::Fenced { tenants, revision }).await
    }

    async fn issue_certificates(&self) -> ControlResult<()> {
        self.replica.wait_until(|state| certifiable(state).next().is_some()).await;
        let serials = certifiable(&self.replica.state()).collect();
        // The heads must cover the destruction itself.
        self.audit_caught_up().await;
        let heads = self.ask_audit(AuditHeads).await?;
        self.commit(Command::Certify { serials, heads }).await
    }

    async fn keep_schedules(&self) -> ControlResult<()> {
        sleep(TICK).await;
        let (state, now) = (self.replica.state(), Timestamp::now());
        let to_advance = state.jobs_to_advance(now);
        if !to_advance.is_empty() {
            self.commit(Command::Advance(to_advance)).await?;
        }
        for survey in state.surveys.unwanted(&state.view, &state.clock, now) {
            self.commit(Command::EndCount(survey)).await?;
        }
        // Each rotation keeps a file for good, and the voters' reserve is for revocations.
        if self.voters_use_their_reserve() {
            return Ok(());
        }
        let (order, rekey) = (Order::by(CLUSTER_ACTOR), KeyOrder::Rekey(()));
        self.commit_key_change(
            &order,
            &state.keys.tenants_to_rekey(&state.view, &state.jobs, &state.backups, now),
            &rekey,
        )
        .await?;
        let to_rotate = state.keys.tenants().iter().filter(|(_, record)| {
            // A version that was made under a clock that was ahead would otherwise stay as long.
            let age_s = now.0.abs_diff(record.active().created_at.0) / 1000;
            record.rotate_every_s.is_some_and(|every| age_s >= every)
        });
        let to_rotate: Vec<_> = to_rotate.map(|(id, _)| *id).collect();
        self.commit_key_change(&Order::by(CLUSTER_ACTOR), &to_rotate, &KeyOrder::Rotate).await
    }

    async fn plan(&self, planning: &Mutex<Planning>) -> ControlResult<()> {
        let seen = planning.lock().view.clone();
        let changed = self.replica.wait_until(|state| {
            !state.view.nodes.ptr_eq(&seen.nodes)
                || !state.view.groups.ptr_eq(&seen.groups)
                || state.view.settings.code != seen.settings.code
        });
        // Deputies report with their loads, which do not change the state.
        let is_awaited = self.replica.with(planner::may_await_deputies);
        let unchanged = timeout(if is_awaited { TICK / 5 } else { TICK }, changed).await.is_err();
        let ((state, renewals), now) = (self.replica.state_and_renewals(), Instant::now());
        let (earlier, loads) = (planning.lock().stalls.clone(), self.loads.lock().clone());
        // Time alone matters only to moves, refills and nodes that are down or sick.
        let (shares, without_room) =
            (planner::shares(&state), planner::without_room(&state, &loads));
        let disks = state.view.staying_disks().map(|(id, _)| id);
        let able_to_fill = BTreeSet::from_iter(disks.filter(|id| planner::can_fill(&state, *id)));
        if unchanged
            && earlier.is_empty()
            && !planner::awaits_coded_groups(&state)
            && without_room == planning.lock().without_room
            && able_to_fill == planning.lock().able_to_fill
            && state.view.degraded_groups().next().is_none()
            && !planner::has_work_for_deputies(&state)
            && state.view.staying_storage().all(|(id, _)| state.view.is_fit(id))
            && !state.view.storage_members().any(|(id, _)| state.is_drain_stuck(id))
            && (&shares, &state.view.conditions) == (&planning.lock().shares, &seen.conditions)
        {
            return Ok(());
        }
        let elapsed = planning.lock().at.map_or(Duration::ZERO, |at| now - at);
        let stalls = earlier.after(elapsed, &state.view, &loads);
        let timings = Timings { renewals, stalls: stalls.clone(), now };
        let (view, at) = (state.view.clone(), Some(now));
        let planned = Planning { view, shares, without_room, able_to_fill, stalls, at };
        let steps = self.replica.compute(move || planner::plan(&state, &timings, &loads)).await;
        if !steps.is_empty() {
            self.commit(Command::Plan(steps)).await?;
        }
        *planning.lock() = planned;
        Ok(())
    }
}

/// The jobs whose fence is not known to hold, each with the revision that made it.
fn unfenced(state: &State) -> impl Iterator<Item = (TenantId, Revision)> {
    let jobs = state.jobs.iter().filter(|(_, job)| job.fenced_at.is_none());
    jobs.map(|(tenant, job)| (*tenant, job.revoked_revision))
}

/// The destructions whose erasure every live key node has confirmed, or had time to.
fn certifiable(state: &State) -> impl Iterator<Item = u64> {
    let serials = state
        .evidence
        .uncertified()
        .iter()
        .copied()
        .filter(|_| state.recovery.may_issue_certificates(&state.view));
    serials.filter(|serial| {
        let facts = &state.evidence.destructions()[serial];
        state.evidence.is_erased_where_up(&state.view, &state.members, facts)
            || state.clock.now().since(facts.destroyed_at) > ERASURE_WAIT
    })
}
