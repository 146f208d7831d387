//! Sends control's events to the webhook, in order, for as long as this node leads control.

mod receiver;
mod signing;

use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::operator::{
    AwaitEvents, Event, GetWebhook, ReportDelivery, Webhook, WebhookState,
};
use keyfall_types::Backoff;
use tokio::time::{Instant, sleep};

pub(crate) use self::receiver::Receiver;
pub(crate) use self::signing::SigningKey;

const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(1);
const RETRIES: Backoff = Backoff::between(PAUSE, Duration::from_mins(1));
/// After so long control is asked again, so that a change of the webhook or the leader soon counts.
const LONGEST_ROUND: Duration = Duration::from_secs(1);

pub(crate) async fn keep_delivering(net: Net, member: Member) {
    let (mut retries, mut retry_at) = (RETRIES, Instant::now());
    loop {
        let state = net.call(net.me(), AwaitEvents, POLL_TIMEOUT).await.ok().flatten();
        let state = state.filter(|state| state.failure.is_none() || Instant::now() >= retry_at);
        let Some(WebhookState { webhook: Some(webhook), next, waiting, failure: earlier, .. }) =
            state
        else {
            sleep(PAUSE).await;
            continue;
        };
        let mut accepted = None;
        let mut failure = deliver(&net, &webhook, &next, &mut accepted).await.err();
        let is_replaced = |now: WebhookState| now.webhook != Some(webhook);
        if failure.is_some() && member.call_control(GetWebhook).await.is_ok_and(is_replaced) {
            failure = None;
        }
        if accepted.is_some() || earlier.is_none() {
            retries = RETRIES;
        }
        if let Some(cause) = &failure {
            tracing::warn!(cause, waiting, "cannot deliver an event to the webhook");
            retry_at = Instant::now() + retries.next_pause();
        }
        if member.call_control(ReportDelivery { accepted, failure }).await.is_err() {
            sleep(PAUSE).await;
        }
    }
}

/// Sets `accepted` to the number of each event that is.
async fn deliver(
    net: &Net,
    webhook: &Webhook,
    events: &[(u64, Event)],
    accepted: &mut Option<u64>,
) -> Result<(), String> {
    let (receiver, key) = (Receiver::new(webhook).await?, SigningKey::of(webhook, net).await?);
    let began = Instant::now();
    for (number, event) in events {
        receiver.post(key.sign(event)).await?;
        *accepted = Some(*number);
        if began.elapsed() > LONGEST_ROUND {
            break;
        }
    }
    Ok(())
}
