//! The webhook, and the events that wait for it.

use keyfall_net::requests;
use keyfall_types::{JobId, KeyVersion, Timestamp};
use serde::{Deserialize, Serialize};

use crate::control::ControlResult;
use crate::keys::{KeyError, Secret};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Webhook {
    pub url: String,
    /// The only CAs to trust. Without it, those of the key node's machine are.
    pub ca_pem: Option<String>,
    pub secret: WebhookSecret,
    /// The id of the order that set it. No other may be shown its secret.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub order: Option<u64>,
}

/// The key service derives the secret from this, so control's log and backups do not have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookSecret {
    pub credential_version: KeyVersion,
    pub salt: [u8; 16],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WebhookChange {
    /// The events that wait go to the new one.
    Set(Webhook),
    /// The events that wait are dropped.
    Remove,
    Test,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    #[serde(rename = "job.revoked")]
    Revoked,
    #[serde(rename = "job.blocked")]
    Blocked,
    #[serde(rename = "job.overdue")]
    Overdue,
    #[serde(rename = "job.certified")]
    Certified,
    #[serde(rename = "webhook.test")]
    Test,
}

/// As JSON, this is what the receiver gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The same in every attempt to deliver it.
    pub id: String,
    #[serde(rename = "type")]
    pub kind: EventKind,
    pub timestamp: Timestamp,
    pub cluster: String,
    pub data: Option<JobFacts>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFacts {
    pub tenant: String,
    pub job: JobId,
    /// Those that are revoked, or those that the certificate is for.
    pub versions: Vec<KeyVersion>,
    pub deadline: Option<Timestamp>,
    pub certificate: Option<u64>,
    pub blockers: Vec<EventBlocker>,
    /// The job answers no leak.
    #[serde(default, with = "keyfall_types::since_v7")]
    #[serde(skip_serializing_if = "keyfall_types::is_default_before_v7")]
    pub routine: bool,
}

/// It names no object, since those names must stay sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventBlocker {
    pub kind: String,
    pub node: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetWebhook;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebhookState {
    pub webhook: Option<Webhook>,
    pub waiting: u64,
    /// The oldest of the events that wait, each with its number.
    pub next: Vec<(u64, Event)>,
    /// For lack of space, since the webhook was set.
    pub dropped: u64,
    /// Why the last attempt failed.
    pub failure: Option<String>,
}

/// A voter asks only itself this. The answer comes once an event waits, and is `None` unless it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitEvents;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportDelivery {
    /// The number of the last event that the receiver has accepted.
    pub accepted: Option<u64>,
    pub failure: Option<String>,
}

requests! {
    GetWebhook => ControlResult<WebhookState>, "operator.webhook", Background, [Key];
    AwaitEvents => Option<WebhookState>, "control.await-events", Background, [Key];
    ReportDelivery => ControlResult<()>, "control.report-delivery", Background, [Key];
    WebhookSecret => Result<Secret, KeyError>, "keys.webhook-secret", Background, [Key];
}
