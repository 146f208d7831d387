//! A lifecycle rule removes no version early, and none that is held or current (P1, P5).

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context as _, Result};
use keyfall_s3_client::{Endpoint, Error, Method, Request};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::cluster::Role;
use crate::context::{Context, LOADED_TENANTS};
use crate::record::fresh_body;
use crate::report::Problem;

const TENANT: &str = LOADED_TENANTS[0];
const BUCKET: &str = "expiring";
const RULE: &str = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>\
    <NoncurrentVersionExpiration><NoncurrentDays>3</NoncurrentDays></NoncurrentVersionExpiration>\
    </Rule></LifecycleConfiguration>";
/// The rule's three days of a second each, less what a node's steady clock may lag.
const LEAST_LIFE: Duration = Duration::from_secs(2);
/// Holds come at any time up to this, so some come before the expiry, some with it, and some after.
const LATEST_HOLD_MS: u64 = 6000;
const WRITE_EVERY: Duration = Duration::from_millis(50);
const KEPT_KEYS: usize = 200;

/// A key with a noncurrent version and a current one.
struct Pair {
    key: String,
    old: String,
    new: String,
    overwritten: Instant,
    hold_at: Instant,
    is_held: bool,
}

/// A rule keeps the length of day that it was set with, so one node needs short days.
pub async fn prepare(context: &Context<'_>) -> Result<()> {
    let (cluster, node) = (context.cluster, &context.cluster.nodes_of(Role::Storage)[0]);
    let config = std::fs::read_to_string(node.config())?;
    context.is_restoring.store(true, Ordering::Relaxed);
    cluster.stop(node).await?;
    std::fs::write(node.config(), config.replace("[s3]", "[s3]\nlifecycle_day = \"1s\""))?;
    cluster.start(node).await?;
    context.is_restoring.store(false, Ordering::Relaxed);
    let endpoint = Endpoint::new(node.s3_url.as_deref().context("a storage node has no URL")?)?;
    let client = context.client_of(TENANT, &[endpoint]);
    let set_rule = async || {
        client.create_locked_bucket(BUCKET).await?;
        let request = Request::new(Method::PUT, BUCKET, "").query("lifecycle", "");
        Ok(client.send(request.digested_body(RULE)).await.map(drop)?)
    };
    context.eventually("a lifecycle rule", set_rule).await
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    let (mut racing, mut raced) = (Vec::<Pair>::new(), VecDeque::new());
    while super::pause(WRITE_EVERY, stop).await {
        racing.extend(Pair::write(context).await);
        while let Some(nth) = racing.iter().position(|pair| pair.hold_at <= Instant::now()) {
            raced.push_back(racing.swap_remove(nth).race(context).await);
        }
        while raced.len() > KEPT_KEYS
            && let Some(oldest) = raced.pop_front()
        {
            oldest.check(context).await?;
        }
    }
    for pair in raced {
        pair.check(context).await?;
    }
    Ok(())
}

fn is_gone(error: &Error) -> bool {
    error.status() == Some(404)
}

impl Pair {
    async fn write(context: &Context<'_>) -> Option<Self> {
        let key = format!("{:016x}", rand::random::<u64>());
        let put = async || {
            context.client(TENANT).put(BUCKET, &key, fresh_body(64)).await.ok()?.version_id
        };
        let (old, overwritten, new) = (put().await?, Instant::now(), put().await?);
        let hold_at = overwritten + Duration::from_millis(rand::random_range(0..LATEST_HOLD_MS));
        Some(Self { key, old, new, overwritten, hold_at, is_held: false })
    }

    async fn race(self, context: &Context<'_>) -> Self {
        let held = context.client(TENANT).set_hold(BUCKET, &self.key, Some(&self.old), true).await;
        let (has_expired, age) = (held.as_ref().is_err_and(is_gone), self.overwritten.elapsed());
        if has_expired && age < LEAST_LIFE {
            context.find(Problem::WronglyExpired, format!("{} went after {age:.1?}", self.old));
        }
        context.tally("holds before an expiry", held.is_ok().into());
        context.tally("expiries before a hold", has_expired.into());
        Self { is_held: held.is_ok(), ..self }
    }

    async fn check(self, context: &Context<'_>) -> Result<()> {
        let held = self.is_held.then_some(("held", &self.old));
        for (kind, version) in held.into_iter().chain([("current", &self.new)]) {
            let exists =
                async || match context.client(TENANT).get(BUCKET, &self.key, Some(version)).await {
                    Err(error) if is_gone(&error) => Ok(false),
                    outcome => Ok(outcome.map(|_| true)?),
                };
            if !context.eventually("a version that no rule expires", exists).await? {
                context.find(Problem::WronglyExpired, format!("the {kind} {version} is gone"));
            }
        }
        Ok(())
    }
}
