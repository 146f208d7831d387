//! No node accepts a revoked access key, or lets any key do more than it may.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use keyfall_bench::Tenant;
use keyfall_s3_client::{Client, Credentials, Endpoint, Method, Request};
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use crate::context::{Context, LOADED_TENANTS};
use crate::record::fresh_body;
use crate::report::Problem;

const TENANT: &str = LOADED_TENANTS[0];
const STRANGER: &str = LOADED_TENANTS[1];
const BUCKET: &str = "guarded";
const KEY: &str = "held";
const NEW_KEY_EVERY: Duration = Duration::from_millis(300);
/// A node waits a second for a key that it does not know.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

pub async fn prepare(context: &Context<'_>) -> Result<()> {
    let client = context.client(TENANT);
    client.create_locked_bucket(BUCKET).await?;
    Ok(client.put_held(BUCKET, KEY, fresh_body(64)).await.map(drop)?)
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    let mut revoked = Vec::new();
    while super::pause(NEW_KEY_EVERY, stop).await {
        let read_only = rand::random();
        let line =
            format!("access-key add {TENANT} {}", if read_only { "--read-only" } else { "" });
        let key: Tenant = context
            .eventually("an access key", async || context.cluster.cli.json(&line).await)
            .await?;
        // This also makes every node cache the key's secret.
        let works = async || {
            ensure!(!accepting(context, &key).await.is_empty(), "no node accepts it");
            Ok(())
        };
        context.eventually("a new access key to work", works).await?;
        overstep(context, &key, read_only).await;

        context.order(&format!("access-key revoke {TENANT} {} --yes", key.access_key)).await?;
        // A node that has restarted, perhaps from an old disk, must not take up an earlier key again.
        let earlier = revoked.choose(&mut rand::rng());
        join_all(earlier.into_iter().chain([&key]).map(|key| confirm_revoked(context, key))).await;
        context.tally("access keys revoked", 1);
        revoked.push(key);
    }
    Ok(())
}

pub async fn confirm_revoked(context: &Context<'_>, key: &Tenant) {
    for node in accepting(context, key).await {
        context
            .find(Problem::AccessAllowed, format!("{node} accepts the revoked {}", key.access_key));
    }
}

/// The gateways that let the key in. They are asked for a feature that they lack, since even one that is
/// cut off from the catalog can say so, and says it only to a caller whom it has accepted.
pub async fn accepting<'a>(context: &'a Context<'_>, key: &Tenant) -> Vec<&'a str> {
    let ask = async |endpoint: &'a Endpoint| {
        let request = Request::new(Method::GET, BUCKET, "").query("session", "");
        let outcome = client(endpoint, key).send(request).await;
        let is_refused = outcome.is_err_and(|error| error.code() != "NotImplemented");
        (!is_refused).then(|| endpoint.authority())
    };
    join_all(context.recorder.endpoints().iter().map(ask)).await.into_iter().flatten().collect()
}

async fn overstep(context: &Context<'_>, key: &Tenant, read_only: bool) {
    let endpoints = context.recorder.writable_endpoints();
    let own = client(&endpoints[rand::random_range(0..endpoints.len())], key);
    let outcome = match read_only {
        true => own.put(BUCKET, "other", fresh_body(64)).await.map(|_| "a read-only key wrote"),
        false => own.set_hold(BUCKET, KEY, None, false).await.map(|_| "a plain key lifted a hold"),
    };
    let strangers = context.client(STRANGER).get(BUCKET, KEY, None).await;
    for outcome in [outcome, strangers.map(|_| "a tenant read another's object")] {
        match outcome {
            Ok(deed) => context.find(Problem::AccessAllowed, deed),
            Err(error) => context.tally("refusals of access", (!error.may_have_applied()).into()),
        }
    }
}

fn client(endpoint: &Endpoint, key: &Tenant) -> Client {
    let credentials = Credentials::new(&key.access_key, &key.secret_key);
    Client::new(endpoint.clone(), credentials).with_timeout(REQUEST_TIMEOUT)
}
