//! The demo's S3 clients: the data that they load, and traffic that checks every answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Content};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub const BUCKET: &str = "records";
const SEED: u64 = 1;
const MEAN_BYTES: u64 = 133_000;
const REQUESTS_AT_ONCE: usize = 16;
const THINKING_TIME: Duration = Duration::from_millis(10);

/// A version whose write was acknowledged.
#[derive(Clone)]
pub struct Written {
    pub key: String,
    pub version_id: String,
    pub content: Arc<Content>,
    pub held: bool,
}

async fn write(client: &Client, key: String, generation: u64, held: bool) -> Result<Written> {
    let content = Content::new(SEED, &key, generation, rand::random_range(0..2 * MEAN_BYTES));
    let stored = match held {
        true => client.put_held(BUCKET, &key, content.bytes()).await,
        false => client.put(BUCKET, &key, content.bytes()).await,
    };
    let version_id =
        stored.with_context(|| format!("writing {key}"))?.version_id.context("no version id")?;
    Ok(Written { key, version_id, content: content.into(), held })
}

async fn read(client: &Client, written: &Written) -> Result<()> {
    let Written { key, version_id, content, .. } = written;
    let object = client
        .get(BUCKET, key, Some(version_id))
        .await
        .with_context(|| format!("reading {key}"))?;
    ensure!(object.body == content.bytes(), "{key} read back wrong");
    Ok(())
}

/// Writes two versions of each of `objects` objects, and holds a fifth of all versions.
pub async fn load(client: &Client, objects: u64) -> Result<Vec<Written>> {
    client.create_locked_bucket(BUCKET).await.context("creating the bucket")?;
    let write = |n: u64| {
        write(client, format!("case-{:03}", n % objects), n / objects, n.is_multiple_of(5))
    };
    stream::iter(0..2 * objects).map(write).buffered(REQUESTS_AT_ONCE).try_collect().await
}

pub async fn read_all(client: &Client, versions: &[Written]) -> Result<()> {
    let reads = stream::iter(versions).map(|written| read(client, written));
    reads.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
}

#[derive(Default)]
pub struct Tally {
    pub written: Vec<Written>,
    pub latencies: Vec<Duration>,
}

/// Each client reads old versions and writes new objects, until stopped or until its first error.
pub struct Traffic {
    stop: CancellationToken,
    clients: JoinSet<Result<Tally>>,
}

impl Traffic {
    pub fn start(clients: &[Client], old: &[Written]) -> Self {
        let stop = CancellationToken::new();
        let work = |(number, client): (usize, &Client)| {
            work(number, client.clone(), old.to_vec(), stop.clone())
        };
        Self { clients: clients.iter().enumerate().map(work).collect(), stop }
    }

    pub async fn finish(self) -> Result<Tally> {
        self.stop.cancel();
        let mut total = Tally::default();
        for tally in self.clients.join_all().await {
            let tally = tally.context("a client failed during the job")?;
            total.written.extend(tally.written);
            total.latencies.extend(tally.latencies);
        }
        total.latencies.sort();
        Ok(total)
    }
}

async fn work(
    number: usize,
    client: Client,
    old: Vec<Written>,
    stop: CancellationToken,
) -> Result<Tally> {
    let mut tally = Tally::default();
    for turn in (0u64..).take_while(|_| !stop.is_cancelled()) {
        let started = Instant::now();
        if turn.is_multiple_of(10) {
            tally.written.push(write(&client, format!("live-{number}-{turn}"), 0, false).await?);
        } else {
            read(&client, &old[rand::random_range(0..old.len())]).await?;
        }
        tally.latencies.push(started.elapsed());
        sleep(THINKING_TIME).await;
    }
    Ok(tally)
}
