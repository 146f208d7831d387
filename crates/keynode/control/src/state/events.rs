//! The events that wait for the webhook. Nothing else ever waits for them.

use imbl::{OrdMap, Vector};
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{
    Blocker, Event, EventBlocker, EventKind, JobFacts, ReportDelivery, Webhook, WebhookChange,
    WebhookState,
};
use keyfall_types::{ChunkId, JobId, NodeId, TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{About, State, invalid};

/// About 5 MB. Beyond that, the oldest are dropped.
pub const EVENTS_KEPT: usize = 50_000;
const EVENTS_PER_CALL: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Events {
    webhook: Option<Webhook>,
    waiting: Vector<Event>,
    /// The number of the first that waits.
    first: u64,
    dropped: u64,
    failure: Option<String>,
    /// The jobs that were announced as blocked, and have not gone on since.
    blocked: OrdMap<TenantId, JobId>,
    /// Each tenant's last deadline that was announced as passed.
    overdue: OrdMap<TenantId, Timestamp>,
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

impl Events {
    fn forget_before(&mut self, number: u64) {
        while self.first < number && self.waiting.pop_front().is_some() {
            self.first += 1;
        }
    }
}

impl State {
    /// The version of the credential key that the webhook's secret derives from.
    pub(super) fn webhook_credential(&self) -> Option<keyfall_types::KeyVersion> {
        self.events.webhook.as_ref().map(|it| it.secret.credential_version)
    }

    pub fn webhook_state(&self) -> WebhookState {
        let Events { webhook, waiting, first, dropped, failure, .. } = self.events.clone();
        let next = (first..).zip(waiting.iter().cloned()).take(EVENTS_PER_CALL).collect();
        WebhookState { webhook, waiting: waiting.len() as u64, next, dropped, failure }
    }

    pub fn has_waiting_events(&self) -> bool {
        !self.events.waiting.is_empty()
    }

    /// Viewers see this, so it has neither the address nor the cause, which may quote that.
    pub fn failing_webhook(&self) -> Option<Blocker> {
        self.events.failure.as_ref()?;
        let advice = format!(
            "{} event(s) wait, since the webhook's receiver does not accept them. The cluster goes \
             on trying. An admin sees why with `keyfall webhook show`.",
            self.events.waiting.len()
        );
        Some(Blocker::new("webhook-failing", advice))
    }

    pub fn announced_as_blocked(&self) -> &OrdMap<TenantId, JobId> {
        &self.events.blocked
    }

    /// The job's deadline, if that has passed and has not been announced.
    pub fn newly_overdue(&self, tenant: TenantId, now: Timestamp) -> Option<Timestamp> {
        self.jobs.get(&tenant)?;
        let deadline = self.view.tenants[&tenant].job?.deadline;
        (deadline < now && self.events.overdue.get(&tenant) != Some(&deadline)).then_some(deadline)
    }

    pub(super) fn change_webhook(
        &mut self,
        actor: &str,
        change: WebhookChange,
    ) -> ControlResult<()> {
        let (action, detail) = match change {
            WebhookChange::Set(webhook) => {
                // The rest of an address is often a secret, and viewers read the audit.
                let host = webhook.url.split(['/', '?', '#']).nth(2).unwrap_or_default().to_owned();
                (self.events.webhook, self.events.dropped) = (Some(webhook), 0);
                ("set-webhook", host)
            }
            WebhookChange::Remove => {
                let detail = format!("{} event(s) undelivered", self.events.waiting.len());
                (self.events.webhook, self.events.dropped) = (None, 0);
                self.events.forget_before(u64::MAX);
                ("remove-webhook", detail)
            }
            WebhookChange::Test if self.events.webhook.is_none() => {
                return invalid("no webhook is set; run `keyfall webhook set URL` first");
            }
            WebhookChange::Test => {
                self.announce(EventKind::Test, None);
                ("test-webhook", String::new())
            }
        };
        // The next attempt then comes at once.
        self.events.failure = None;
        self.audit(actor, action, About::Cluster, detail);
        Ok(())
    }

    pub(super) fn take_notice(&mut self, notice: Notice) {
        match notice {
            Notice::Blocked(tenant, job, blockers) => {
                if self.events.blocked.insert(tenant, job) != Some(job) {
                    let facts = JobFacts { blockers, ..self.job_facts(tenant, job) };
                    self.announce(EventKind::Blocked, Some(facts));
                }
            }
            Notice::Unblocked(tenant) => _ = self.events.blocked.remove(&tenant),
            Notice::ChunksFound(found) => self.chunks_found(found),
            Notice::Overdue(tenant) => {
                if let Some(deadline) = self.newly_overdue(tenant, self.now) {
                    self.events.overdue.insert(tenant, deadline);
                    self.announce_of_open_job(EventKind::Overdue, tenant);
                }
            }
            Notice::Delivery(ReportDelivery { accepted, failure }) => {
                self.events.forget_before(accepted.map_or(0, |number| number.saturating_add(1)));
                self.events.failure = failure.filter(|_| self.has_waiting_events());
            }
        }
    }

    pub(super) fn announce_of_open_job(&mut self, kind: EventKind, tenant: TenantId) {
        self.announce(kind, Some(self.job_facts(tenant, self.jobs[&tenant].id)));
    }

    pub(super) fn announce_certificate(&mut self, serial: u64) {
        let destroyed = &self.destructions[&serial];
        let facts = JobFacts {
            versions: destroyed.versions.clone(),
            certificate: Some(serial),
            routine: destroyed
                .versions
                .iter()
                .all(|it| self.was_revoked_by_routine(destroyed.tenant, *it)),
            ..self.job_facts(destroyed.tenant, destroyed.job)
        };
        self.announce(EventKind::Certified, Some(facts));
    }

    fn job_facts(&self, id: TenantId, job: JobId) -> JobFacts {
        let tenant = &self.view.tenants[&id];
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

    fn announce(&mut self, kind: EventKind, data: Option<JobFacts>) {
        let (events, timestamp) = (&mut self.events, self.now);
        if events.webhook.is_none() {
            return;
        }
        let cluster = format!("{:016x}", self.cluster.map_or(0, |id| id.0));
        // A restored control gives the same numbers again, so the time is part of the id.
        let id =
            format!("{cluster}-{}-{}", timestamp.0, events.first + events.waiting.len() as u64);
        events.waiting.push_back(Event { id, kind, timestamp, cluster, data });
        if events.waiting.len() > EVENTS_KEPT {
            events.forget_before(events.first + 1);
            events.dropped += 1;
        }
    }
}
