//! The events that wait for the webhook. Nothing else ever waits for them.

use std::collections::BTreeSet;

use imbl::{OrdMap, Vector};
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{
    Blocker, Event, EventBlocker, EventKind, JobFacts, ReportDelivery, Webhook, WebhookChange,
    WebhookState,
};
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, FormatVersion, JobId, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::audit::About;
use super::context::Context;
use super::{Destroyed, Jobs, Keys, invalid};

/// So many events take about 5 MB. Beyond that, the oldest are dropped.
pub const EVENTS_KEPT: usize = 50_000;
const EVENTS_PER_CALL: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WebhookQueue {
    webhook: Option<Webhook>,
    waiting: Vector<Event>,
    /// The number of the first event that waits.
    first: u64,
    dropped: u64,
    failure: Option<String>,
    /// The jobs that were announced as blocked, and have not gone on since.
    blocked: OrdMap<TenantId, JobId>,
    /// Each tenant's last deadline that was announced as passed.
    overdue: OrdMap<TenantId, Timestamp>,
    /// For each of `blocked`, the kinds of blocker that its event named, and whether it was routine.
    #[serde(default, with = "keyfall_types::since_v8")]
    told: OrdMap<TenantId, (BTreeSet<String>, bool)>,
}

/// What control's leader has noticed. A repeat changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Blocked(TenantId, JobId, Vec<EventBlocker>),
    Unblocked(TenantId),
    Overdue(TenantId),
    Delivery(ReportDelivery),
    /// Chunks that are written off, each with a node that has a sound copy.
    #[serde(with = "keyfall_types::only_v6")]
    ChunksFound(std::collections::BTreeMap<ChunkId, NodeId>),
}

impl WebhookQueue {
    fn forget_before(&mut self, number: u64) {
        while self.first < number && self.waiting.pop_front().is_some() {
            self.first += 1;
        }
    }
}

impl WebhookQueue {
    /// The version of the credential key that the webhook's secret derives from.
    pub fn webhook_credential(&self) -> Option<keyfall_types::KeyVersion> {
        self.webhook.as_ref().map(|it| it.secret.credential_version)
    }

    pub fn webhook_state(&self) -> WebhookState {
        let Self { webhook, waiting, first, dropped, failure, .. } = self.clone();
        let next = (first..).zip(waiting.iter().cloned()).take(EVENTS_PER_CALL).collect();
        WebhookState { webhook, waiting: waiting.len() as u64, next, dropped, failure }
    }

    pub fn has_waiting_events(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// A warning while deliveries fail. Viewers see it, so it has neither the webhook's address nor
    /// the error, which may quote the address.
    pub fn failing_webhook(&self) -> Option<Blocker> {
        self.failure.as_ref()?;
        let advice = format!(
            "{} event(s) wait, since the webhook's receiver does not accept them. The cluster goes \
             on trying. An admin sees why with `keyfall webhook show`.",
            self.waiting.len()
        );
        Some(Blocker::new("webhook-failing", advice))
    }

    pub fn announced_as_blocked(&self) -> &OrdMap<TenantId, JobId> {
        &self.blocked
    }

    /// Whether the last event has told all this. A receiver may ignore pauses, or routine jobs.
    pub fn has_told(
        &self,
        view: &ClusterView,
        tenant: TenantId,
        job: JobId,
        blockers: &[EventBlocker],
    ) -> bool {
        let tells_all = |(kinds, was_routine): &(BTreeSet<String>, bool)| {
            blockers.iter().all(|it| kinds.contains(&it.kind))
                && (!was_routine || view.tenants[&tenant].job.is_none_or(|it| it.is_routine))
        };
        self.blocked.get(&tenant) == Some(&job)
            && (view.format < FormatVersion::V8 || self.told.get(&tenant).is_some_and(tells_all))
    }

    /// The job's deadline, if that has passed and has not been announced.
    pub fn newly_overdue(
        &self,
        view: &ClusterView,
        jobs: &Jobs,
        tenant: TenantId,
        now: Timestamp,
    ) -> Option<Timestamp> {
        jobs.get(&tenant)?;
        let deadline = view.tenants[&tenant].job?.deadline;
        (deadline < now && self.overdue.get(&tenant) != Some(&deadline)).then_some(deadline)
    }

    pub(super) fn change_webhook(
        &mut self,
        cx: &mut Context,
        actor: &str,
        change: WebhookChange,
    ) -> ControlResult<()> {
        let (action, detail) = match change {
            WebhookChange::Set(webhook) => {
                // The rest of an address is often a secret, and viewers read the audit.
                let host = webhook.url.split(['/', '?', '#']).nth(2).unwrap_or_default().to_owned();
                // What was noted with no webhook has reached nobody.
                if self.webhook.is_none() && cx.view.format >= FormatVersion::V8 {
                    (self.blocked, self.overdue, self.told) = Default::default();
                }
                (self.webhook, self.dropped) = (Some(webhook), 0);
                ("set-webhook", host)
            }
            WebhookChange::Remove => {
                let detail = format!("{} event(s) undelivered", self.waiting.len());
                (self.webhook, self.dropped) = (None, 0);
                self.forget_before(u64::MAX);
                ("remove-webhook", detail)
            }
            WebhookChange::Test if self.webhook.is_none() => {
                return invalid("no webhook is set; run `keyfall webhook set URL` first");
            }
            WebhookChange::Test => {
                self.announce(cx, EventKind::Test, None);
                ("test-webhook", String::new())
            }
        };
        // With no failure noted, the next delivery is tried at once.
        self.failure = None;
        cx.audit(actor, action, About::Cluster, detail);
        Ok(())
    }

    pub(super) fn announce_certificate(
        &mut self,
        cx: &mut Context,
        keys: &Keys,
        serial: u64,
        destroyed: &Destroyed,
    ) {
        let facts = JobFacts {
            versions: destroyed.versions.clone(),
            certificate: Some(serial),
            routine: destroyed
                .versions
                .iter()
                .all(|it| keys.was_revoked_by_routine(destroyed.tenant, *it)),
            ..job_facts(cx.view, destroyed.tenant, destroyed.job)
        };
        self.announce(cx, EventKind::Certified, Some(facts));
    }

    fn announce(&mut self, cx: &mut Context, kind: EventKind, data: Option<JobFacts>) {
        let timestamp = cx.clock.now();
        if self.webhook.is_none() {
            return;
        }
        let cluster = format!("{:016x}", cx.cluster.map_or(0, |id| id.0));
        // A restored control gives the same numbers again, so the time is part of the id.
        let id = format!("{cluster}-{}-{}", timestamp.0, self.first + self.waiting.len() as u64);
        self.waiting.push_back(Event { id, kind, timestamp, cluster, data });
        if self.waiting.len() > EVENTS_KEPT {
            self.forget_before(self.first + 1);
            self.dropped += 1;
        }
    }

    /// Announces the job as blocked, unless the last event has told the same.
    pub(super) fn note_blocked(
        &mut self,
        cx: &mut Context,
        tenant: TenantId,
        job: JobId,
        blockers: Vec<EventBlocker>,
    ) {
        if !self.has_told(cx.view, tenant, job, &blockers) {
            self.blocked.insert(tenant, job);
            if cx.view.format >= FormatVersion::V8 {
                let kinds = blockers.iter().map(|it| it.kind.clone()).collect();
                self.told.insert(tenant, (kinds, cx.view.tenants[&tenant].has_routine_job()));
            }
            let facts = JobFacts { blockers, ..job_facts(cx.view, tenant, job) };
            self.announce(cx, EventKind::Blocked, Some(facts));
        }
    }

    pub(super) fn note_unblocked(&mut self, tenant: TenantId) {
        self.blocked.remove(&tenant);
        self.told.remove(&tenant);
    }

    pub(super) fn note_overdue(&mut self, cx: &mut Context, jobs: &Jobs, tenant: TenantId) {
        if let Some(deadline) = self.newly_overdue(cx.view, jobs, tenant, cx.clock.now()) {
            self.overdue.insert(tenant, deadline);
            self.announce_of_job(cx, EventKind::Overdue, tenant, jobs[&tenant].id);
        }
    }

    pub(super) fn note_delivery(&mut self, ReportDelivery { accepted, failure }: ReportDelivery) {
        self.forget_before(accepted.map_or(0, |number| number.saturating_add(1)));
        self.failure = failure.filter(|_| self.has_waiting_events());
    }

    pub(super) fn announce_of_job(
        &mut self,
        cx: &mut Context,
        kind: EventKind,
        tenant: TenantId,
        job: JobId,
    ) {
        let facts = job_facts(cx.view, tenant, job);
        self.announce(cx, kind, Some(facts));
    }
}

fn job_facts(view: &ClusterView, id: TenantId, job: JobId) -> JobFacts {
    let tenant = &view.tenants[&id];
    JobFacts {
        tenant: tenant.name.clone(),
        job,
        versions: tenant.revoked_versions().collect(),
        deadline: tenant.job.map(|job| job.deadline),
        certificate: None,
        routine: tenant.has_routine_job(),
        blockers: Vec::new(),
    }
}
