//! Signs events as the Standard Webhooks specification says, so that its libraries verify them.

use std::time::Duration;

use aws_lc_rs::hmac;
use axum::http::{Request, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use keyfall_net::Net;
use keyfall_proto::keys::Secret;
use keyfall_proto::operator::{Event, Webhook};
use keyfall_types::Timestamp;

const SECRET_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct SigningKey(Secret);

impl SigningKey {
    pub async fn of(webhook: &Webhook, net: &Net) -> Result<Self, String> {
        let reply = net.call(net.me(), webhook.secret, SECRET_TIMEOUT).await;
        let secret = reply.map_err(|e| e.to_string()).and_then(|it| it.map_err(|e| e.to_string()));
        secret.map(Self).map_err(|why| format!("cannot derive the webhook's secret: {why}"))
    }

    pub fn for_receiver(&self) -> String {
        format!("whsec_{}", BASE64_STANDARD.encode(&self.0.0))
    }

    /// The time is that of the attempt, so a receiver can refuse a replay.
    pub fn sign(&self, event: &Event) -> Request<String> {
        let body = serde_json::to_string(event).expect("an event is plain data");
        let seconds = Timestamp::now().0 / 1000;
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.0.as_bytes());
        let signature = hmac::sign(&key, format!("{}.{seconds}.{body}", event.id).as_bytes());
        Request::post("/")
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, concat!("keyfall/", env!("CARGO_PKG_VERSION")))
            .header("webhook-id", &event.id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(signature)))
            .body(body)
            .expect("every header is ASCII")
    }
}
