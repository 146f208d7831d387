//! Setting the webhook, which only admins may do or see.

use axum::Json;
use keyfall_proto::operator::{
    Administer, Administration, GetWebhook, Order, Webhook, WebhookChange, WebhookSecret,
    WebhookState,
};
use serde::{Deserialize, Serialize};

use super::bodies::{ApiError, Done, ErrorCode};
use super::caller::Caller;
use super::error::Answer;
use crate::webhook::{Receiver, SigningKey};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewWebhook {
    pub url: String,
    pub ca_pem: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct WebhookCredentials {
    pub url: String,
    pub secret: String,
}

#[derive(Serialize, Deserialize)]
pub struct WebhookInfo {
    pub url: Option<String>,
    pub waiting: u64,
    pub dropped: u64,
    pub failure: Option<String>,
}

impl Caller {
    async fn change_webhook(&self, change: WebhookChange) -> Answer<Done> {
        self.administer(Administration::Webhook(change)).await
    }
}

pub(super) async fn show(caller: Caller) -> Answer<WebhookInfo> {
    let WebhookState { webhook, waiting, dropped, failure, .. } =
        caller.control(GetWebhook).await?.0;
    Ok(Json(WebhookInfo { url: webhook.map(|it| it.url), waiting, dropped, failure }))
}

pub(super) async fn set(
    caller: Caller,
    Json(NewWebhook { url, ca_pem }): Json<NewWebhook>,
) -> Answer<WebhookCredentials> {
    let view = caller.member()?.view();
    let (salt, id) = (rand::random::<[u8; 16]>(), caller.order.id.to_le_bytes());
    let secret = WebhookSecret { credential_version: view.credential_version(), salt };
    let order = Some(caller.order.id);
    let webhook = Webhook { url: url.clone(), ca_pem, secret, order };
    Receiver::new(&webhook).await.map_err(|why| ApiError::new(ErrorCode::Invalid, why))?;
    let _done = caller.change_webhook(WebhookChange::Set(webhook)).await?;
    // A repeated order has kept the salt that it first came with.
    // Format 5 did not store which order set the webhook, so half of the salt says it.
    let is_own = |stored: &Webhook| {
        stored.secret == secret || stored.order == order || stored.secret.salt.starts_with(&id)
    };
    let stored = caller.control(GetWebhook).await?.0.webhook.filter(is_own).ok_or_else(|| {
        let why = "a later order may have changed the webhook; to get a secret, set it again with a \
                   new Idempotency-Key";
        ApiError::new(ErrorCode::Invalid, why)
    })?;
    if stored.secret != secret {
        // Each showing is an order of its own, or only the first would be audited.
        let order = Order { id: rand::random(), key: None, ..caller.order() };
        let change =
            Administration::Note { action: "show-webhook-secret".into(), detail: String::new() };
        let Json(()) = caller.control(Administer { order, change }).await?;
    }
    let key = SigningKey::of(&stored, &caller.node.net).await;
    let key = key.map_err(|why| ApiError::new(ErrorCode::Unavailable, why))?;
    Ok(Json(WebhookCredentials { url, secret: key.for_receiver() }))
}

pub(super) async fn remove(caller: Caller) -> Answer<Done> {
    caller.change_webhook(WebhookChange::Remove).await
}

pub(super) async fn test(caller: Caller) -> Answer<Done> {
    caller.change_webhook(WebhookChange::Test).await
}
