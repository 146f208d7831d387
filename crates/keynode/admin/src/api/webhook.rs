//! Setting the webhook, which only admins may do or see.

use axum::Json;
use keyfall_proto::operator::{
    Administration, GetWebhook, Webhook, WebhookChange, WebhookSecret, WebhookState,
};
use keyfall_types::FormatVersion;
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
        self.refuse_before(FormatVersion::V5)?;
        self.administer(Administration::Webhook(change)).await
    }
}

pub(super) async fn show(caller: Caller) -> Answer<WebhookInfo> {
    caller.refuse_before(FormatVersion::V5)?;
    let WebhookState { webhook, waiting, dropped, failure, .. } =
        caller.control(GetWebhook).await?.0;
    Ok(Json(WebhookInfo { url: webhook.map(|it| it.url), waiting, dropped, failure }))
}

pub(super) async fn set(
    caller: Caller,
    Json(NewWebhook { url, ca_pem }): Json<NewWebhook>,
) -> Answer<WebhookCredentials> {
    let credential_version = caller.member()?.view().credential_version();
    let secret = WebhookSecret { credential_version, salt: rand::random() };
    let webhook = Webhook { url: url.clone(), ca_pem, secret };
    Receiver::new(&webhook).await.map_err(|why| ApiError::new(ErrorCode::Invalid, why))?;
    let _done = caller.change_webhook(WebhookChange::Set(webhook)).await?;
    // A repeated order has kept the salt that it first came with.
    let stored = caller.control(GetWebhook).await?.0.webhook.filter(|it| it.url == url);
    let overtaken = || ApiError::new(ErrorCode::Invalid, "a later order has changed the webhook");
    let key = SigningKey::of(&stored.ok_or_else(overtaken)?, &caller.node.net).await;
    let key = key.map_err(|why| ApiError::new(ErrorCode::Unavailable, why))?;
    Ok(Json(WebhookCredentials { url, secret: key.for_receiver() }))
}

pub(super) async fn remove(caller: Caller) -> Answer<Done> {
    caller.change_webhook(WebhookChange::Remove).await
}

pub(super) async fn test(caller: Caller) -> Answer<Done> {
    caller.change_webhook(WebhookChange::Test).await
}
