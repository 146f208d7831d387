//! Retention never ends early, whatever the nodes' clocks say (P5).

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use keyfall_s3_client::{Method, Request};
use tokio_util::sync::CancellationToken;

use crate::context::{Context, LOADED_TENANTS};
use crate::history::now_us;
use crate::nemesis::Kind;
use crate::record::fresh_body;
use crate::report::Problem;

const TENANT: &str = LOADED_TENANTS[0];
const BUCKET: &str = "retained";
const KEY: &str = "object";
const UNTIL_HEADER: &str = "x-amz-object-lock-retain-until-date";
const DEFAULT_RETENTION: &str = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>\
    <Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule>\
    </ObjectLockConfiguration>";
const DEFAULT_PERIOD: Duration = Duration::from_hours(24);
/// A node that corrects its clock by another's is behind by a message's time.
const DEFAULT_PERIOD_SLACK: Duration = Duration::from_secs(10);
/// Shorter than every jump of a clock, so that each jump would end it.
const SHORT_PERIOD: Duration = Duration::from_secs(30);
const TRY_EVERY: Duration = Duration::from_millis(50);
const VERSIONS_AT_ONCE: usize = 8;

struct Retained {
    version: String,
    until: SystemTime,
}

pub async fn prepare(context: &Context<'_>) -> Result<()> {
    let client = context.client(TENANT);
    client.create_locked_bucket(BUCKET).await?;
    let request = Request::new(Method::PUT, BUCKET, "").query("object-lock", "");
    Ok(client.send(request.digested_body(DEFAULT_RETENTION)).await.map(drop)?)
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) {
    let mut retained = VecDeque::<Retained>::new();
    while super::pause(TRY_EVERY, stop).await {
        if retained.len() < VERSIONS_AT_ONCE {
            retained.extend(write_with_short_period(context).await);
        } else if rand::random_bool(0.3) {
            check_default_period(context).await;
        } else if let Some(next) = retained.pop_front()
            && survives_attack(context, &next).await
        {
            retained.push_back(next);
        }
    }
}

fn put() -> Request {
    Request::new(Method::PUT, BUCKET, KEY).checksummed_body(fresh_body(64))
}

async fn write_with_short_period(context: &Context<'_>) -> Option<Retained> {
    let until = SystemTime::now() + SHORT_PERIOD;
    let request = put()
        .header("x-amz-object-lock-mode", "COMPLIANCE")
        .header(UNTIL_HEADER, format!("{:.0}", jiff::Timestamp::try_from(until).ok()?));
    let version = context.client(TENANT).send(request).await.ok()?.meta().version_id?;
    // The header drops the fraction.
    Some(Retained { version, until: until - Duration::from_secs(1) })
}

/// Tries to delete the version or to lift its retention. False once it is no longer retained.
async fn survives_attack(context: &Context<'_>, retained: &Retained) -> bool {
    let (attack, request) = if rand::random() {
        ("deleted", Request::new(Method::DELETE, BUCKET, KEY))
    } else {
        let request = Request::new(Method::PUT, BUCKET, KEY).query("retention", "");
        ("released", request.digested_body("<Retention></Retention>"))
    };
    let request = request
        .version(Some(&retained.version))
        .header("x-amz-bypass-governance-retention", "true");
    let outcome = context.client(TENANT).send(request).await;
    let Ok(left) = retained.until.duration_since(SystemTime::now()) else { return false };
    match outcome {
        Err(error) if error.status() != Some(404) => {
            context.tally("refusals under retention", (error.code() == "AccessDenied").into());
            true
        }
        _ => {
            let detail = format!("version {} was {attack} {left:.0?} early", retained.version);
            context.find(Problem::RetentionEndedEarly, detail);
            false
        }
    }
}

async fn check_default_period(context: &Context<'_>) {
    let (since_us, sent) = (now_us(), SystemTime::now());
    let Ok(written) = context.client(TENANT).send(put()).await else { return };
    let head =
        Request::new(Method::HEAD, BUCKET, KEY).version(written.meta().version_id.as_deref());
    let Ok(found) = context.client(TENANT).send(head).await else { return };
    let text = found.headers.get(UNTIL_HEADER).and_then(|value| value.to_str().ok());
    let until =
        text.and_then(|text| text.parse::<jiff::Timestamp>().and_then(SystemTime::try_from).ok());
    // No node can know the date while several clocks are wrong. The retention must last all the same.
    let nodes = context.cluster.nodes();
    let is_wrong = |node: &&_| context.was_hit(node, since_us, Kind::falsifies_clock);
    let shows_date = nodes.iter().filter(is_wrong).count() < 2;
    if shows_date && until < Some(sent + DEFAULT_PERIOD - DEFAULT_PERIOD_SLACK) {
        context.find(
            Problem::RetentionEndedEarly,
            format!("a default retention of one day ends at {text:?}"),
        );
    }
    context.tally("default retentions", 1);
}
