//! Deleting a bucket races with held writes to it: one side must lose, in every range (P1, P5, rule 8).

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::{Client, Entry, Error, Method, Request};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::context::{Context, LOADED_TENANTS};
use crate::record::fresh_body;
use crate::report::Problem;

const TENANT: &str = LOADED_TENANTS[1];
/// Is deleted and made again throughout. The cuts between its ranges outlast that.
const WIDE_BUCKET: &str = "wide";
/// With their metadata, these fill more than two ranges.
const FILLERS: u16 = 400;
const FILLER_METADATA_BYTES: usize = 7000;
const RACE_EVERY: Duration = Duration::from_millis(100);
/// About as long as a deletion takes, so that writes meet each of its steps.
const LATEST_WRITE: Duration = Duration::from_millis(12);
const WRITES_PER_RACE: usize = 2;

struct Bucket<'a> {
    context: &'a Context<'a>,
    name: String,
    /// After a creation with no answer, the bucket may come back at any time.
    may_reappear: bool,
    /// Keys whose one write was refused, or whose version was deleted.
    absent: BTreeSet<String>,
}

/// Spreads the wide bucket over several ranges, and empties it again.
pub async fn prepare(context: &Context<'_>) -> Result<()> {
    let (client, ranges) = (context.client(TENANT), context.cluster.range_count().await?);
    let client = &client.with_timeout(context.round.options.patience);
    client.create_locked_bucket(WIDE_BUCKET).await?;
    let fill = |number: u16| async move {
        let key = format!("{:04x}", number * (u16::MAX / FILLERS));
        let put = Request::new(Method::PUT, WIDE_BUCKET, &key);
        let put = put.header("x-amz-meta-filler", "x".repeat(FILLER_METADATA_BYTES));
        Ok::<_, Error>((key, client.send(put).await?.meta().version_id))
    };
    let fillers: Vec<_> =
        stream::iter(0..FILLERS).map(fill).buffer_unordered(16).try_collect().await?;
    let has_split = async || {
        ensure!(context.cluster.range_count().await? >= ranges + 2, "it has too few ranges");
        Ok(())
    };
    context.eventually("the wide bucket to split", has_split).await?;
    let versions: Vec<_> = fillers.iter().map(|(key, id)| (key.as_str(), id.as_deref())).collect();
    let refused = client.delete_many(WIDE_BUCKET, &versions).await?;
    ensure!(refused.is_empty(), "the wide bucket keeps {refused:?}");
    Ok(())
}

pub async fn watch(context: &Context<'_>, stop: &CancellationToken) -> Result<()> {
    let mut wide = Bucket::new(context, WIDE_BUCKET.into());
    while super::pause(RACE_EVERY, stop).await {
        if rand::random_bool(0.8) {
            wide.race().await?;
        } else {
            Bucket::new(context, format!("narrow-{:016x}", rand::random::<u64>())).race().await?;
        }
    }
    Ok(())
}

impl<'a> Bucket<'a> {
    fn new(context: &'a Context<'a>, name: String) -> Self {
        Self { context, name, may_reappear: false, absent: BTreeSet::new() }
    }

    /// Each request goes through a gateway of its own choice.
    fn client(&self) -> Client {
        self.context.client(TENANT)
    }

    async fn race(&mut self) -> Result<()> {
        if let Err(error) = self.client().create_locked_bucket(&self.name).await {
            self.may_reappear |= error.may_have_applied();
            return Ok(());
        }
        let (client, writes) = (self.client(), (0..WRITES_PER_RACE).map(|_| self.write_soon()));
        let (deletion, writes) = tokio::join!(client.delete_bucket(&self.name), join_all(writes));
        let mut acknowledged = Vec::new();
        for (key, outcome) in writes {
            match outcome {
                Ok(()) => acknowledged.push(key),
                Err(error) if error.may_have_applied() => {}
                Err(_) => _ = self.absent.insert(key),
            }
        }
        if deletion.is_ok() {
            self.context.tally("buckets deleted beside writes", 1);
            if !acknowledged.is_empty() && !self.may_reappear {
                self.blame(format!("was deleted, though it took {acknowledged:?}"));
            }
        } else if deletion.is_err_and(|error| error.code() == "BucketNotEmpty") {
            self.context.tally("buckets kept by a write", 1);
        }

        let listed = self.list().await?;
        for lost in acknowledged.iter().filter(|key| listed.iter().all(|entry| entry.key != **key))
        {
            self.blame(format!("lost the held object {lost}"));
        }
        for entry in listed {
            if self.absent.contains(&entry.key) {
                self.blame(format!("lists {}, which was refused or deleted", entry.key));
            }
            self.remove(&entry).await?;
            self.absent.insert(entry.key);
        }
        Ok(())
    }

    async fn write_soon(&self) -> (String, Result<(), Error>) {
        sleep(LATEST_WRITE.mul_f64(rand::random())).await;
        let key = format!("{:016x}", rand::random::<u64>());
        let outcome = self.client().put_held(&self.name, &key, fresh_body(64)).await;
        (key, outcome.map(drop))
    }

    async fn list(&self) -> Result<Vec<Entry>> {
        let attempt = async || match self.client().versions(&self.name, "").await {
            Err(error) if error.code() == "NoSuchBucket" => Ok(Vec::new()),
            listed => Ok(listed?),
        };
        self.context.eventually("a listing", attempt).await
    }

    async fn remove(&self, entry: &Entry) -> Result<()> {
        let (bucket, key, version) = (&self.name, &entry.key, entry.version_id.as_deref());
        let attempt = async || {
            let client = self.client();
            let removal = async {
                client.set_hold(bucket, key, version, false).await?;
                client.delete(bucket, key, version).await
            };
            match removal.await {
                Err(error) if error.status() != Some(404) => Err(error.into()),
                _ => Ok(()),
            }
        };
        self.context.eventually("a deletion", attempt).await
    }

    fn blame(&self, detail: String) {
        self.context.find(Problem::BucketRace, format!("the bucket {} {detail}", self.name));
    }
}
