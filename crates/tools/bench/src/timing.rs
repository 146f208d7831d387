//! `bench time`: the calls that the load does not make, each checked, in a bucket that is removed afterwards.

mod hot_keys;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_histogram::Histogram;
use keyfall_s3_client::{Client, Content, ContentCheck, Marker, Method, Request};
use serde::Serialize;
use tokio::time::Instant;

use crate::args::{TimeArgs, Timed};
use crate::load::checked_download;
use crate::target::Target;

const SEED: u64 = 1;
const MAX_KEYS_PER_DELETE: usize = 1000;
const MIN_PART_BYTES: u64 = 5 << 20;
/// A transfer gets the usual timeout, plus its time at this rate.
const SLOWEST_BYTES_PER_S: u64 = 5_000_000;

#[derive(Serialize)]
struct Step {
    name: &'static str,
    calls: u64,
    seconds: f64,
    bytes: u64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

struct Timer<'a> {
    args: &'a TimeArgs,
    target: Target,
    bucket: String,
    objects: u64,
    size: u64,
}

pub async fn run(args: &TimeArgs) -> Result<()> {
    ensure!(args.part_size.0 >= MIN_PART_BYTES, "--part-size must be at least 5MiB");
    ensure!(
        args.existing.is_none() || args.what == Timed::List,
        "--existing goes only with `bench time list`"
    );
    let (objects, size) = if matches!(args.what, Timed::Multipart | Timed::Large) {
        (3, 256 << 20)
    } else {
        (5000, 1024)
    };
    let timer = Timer {
        args,
        target: Target::new(&args.target)?,
        bucket: args.existing.clone().unwrap_or(format!(
            "{}-time-{:08x}",
            args.target.bucket,
            rand::random::<u32>()
        )),
        objects: args.objects.unwrap_or(objects),
        size: args.size.map_or(size, |size| size.0.max(Content::MIN_BYTES)),
    };
    let steps = if args.existing.is_some() {
        timer.listings(None).await
    } else {
        timer.in_new_bucket().await
    };
    let steps = steps.with_context(|| format!("in the bucket {}", timer.bucket))?;
    if args.json {
        println!("{}", serde_json::to_string(&steps)?);
        return Ok(());
    }
    println!(
        "{:20}{:>9}{:>10}{:>9}{:>10}{:>10}{:>10}",
        "", "calls", "calls/s", "MB/s", "p50 ms", "p99", "max"
    );
    for Step { name, calls, seconds, bytes, p50_ms, p99_ms, max_ms } in steps {
        let (rate, megabytes) = (calls as f64 / seconds, bytes as f64 / 1e6 / seconds);
        println!(
            "{name:20}{calls:9}{rate:10.1}{megabytes:9.1}{p50_ms:10.1}{p99_ms:10.1}{max_ms:10.1}"
        );
    }
    Ok(())
}

impl Timer<'_> {
    async fn in_new_bucket(&self) -> Result<Vec<Step>> {
        let (client, parallel) = (self.client(), self.args.parallel);
        match self.args.what {
            Timed::Holds => client.create_locked_bucket(&self.bucket).await?,
            _ => client.create_bucket(&self.bucket).await?,
        }
        let mut steps = match self.args.what {
            Timed::Multipart => {
                vec![self.each("multipart upload", 1, |key| self.upload(key)).await?]
            }
            Timed::Large => vec![self.each("put", 1, |key| self.put(key)).await?],
            Timed::List | Timed::Holds | Timed::BulkDelete => {
                vec![self.each("put", parallel, |key| self.put(key)).await?]
            }
            Timed::HotKeys => self.hot_keys().await?,
        };
        match self.args.what {
            Timed::List => steps.extend(self.listings(Some(self.objects)).await?),
            Timed::Multipart | Timed::Large => {
                steps.push(self.each("get", 1, |key| self.get(key)).await?)
            }
            Timed::BulkDelete | Timed::HotKeys => {}
            Timed::Holds => steps.extend([
                self.each("place hold", parallel, |key| self.set_hold(key, true)).await?,
                self.each("read hold", parallel, |key| self.confirm_hold(key)).await?,
                self.each("lift hold", parallel, |key| self.set_hold(key, false)).await?,
            ]),
        }
        steps.push(self.delete_all().await?);
        client.delete_bucket(&self.bucket).await?;
        Ok(steps)
    }

    fn client(&self) -> Client {
        let timeout =
            self.args.target.timeout + Duration::from_secs(self.size / SLOWEST_BYTES_PER_S);
        self.target.client(0).with_timeout(timeout)
    }

    /// Times `call` on every key.
    async fn each<F>(
        &self,
        name: &'static str,
        parallel: u64,
        call: impl Fn(String) -> F,
    ) -> Result<Step>
    where
        F: Future<Output = Result<u64>>,
    {
        time_all(name, parallel, (0..self.objects).map(|index| call(format!("{index:010}")))).await
    }

    async fn put(&self, key: String) -> Result<u64> {
        let content = Content::new(SEED, &key, 0, self.size);
        self.client()
            .send(Request::new(Method::PUT, &self.bucket, &key).content(content, 0..self.size))
            .await?;
        Ok(self.size)
    }

    async fn upload(&self, key: String) -> Result<u64> {
        let (client, part_bytes) = (self.client(), self.args.part_size.0);
        let upload = client.start_upload(&self.bucket, &key).await?;
        let parts = (0..self.size).step_by(part_bytes as usize).zip(1..).map(|(start, number)| {
            let range = start..self.size.min(start + part_bytes);
            let request =
                upload.part(number).content(Content::new(SEED, &key, 0, self.size), range);
            async { self.client().send(request).await.map(|response| response.meta().etag) }
        });
        let etags: Vec<_> =
            stream::iter(parts).buffered(self.args.parallel as usize).try_collect().await?;
        client.complete_upload(&upload, &etags).await?;
        Ok(self.size)
    }

    async fn get(&self, key: String) -> Result<u64> {
        let request = Request::new(Method::GET, &self.bucket, &key);
        Ok(checked_download(&self.client(), request, ContentCheck::new(SEED, &key)).await?.size())
    }

    async fn set_hold(&self, key: String, on: bool) -> Result<u64> {
        self.client().set_hold(&self.bucket, &key, None, on).await?;
        Ok(0)
    }

    async fn confirm_hold(&self, key: String) -> Result<u64> {
        ensure!(self.client().hold(&self.bucket, &key, None).await?, "the hold on {key} is gone");
        Ok(0)
    }

    async fn listings(&self, expected: Option<u64>) -> Result<Vec<Step>> {
        let mut steps = Vec::new();
        for (name, versions) in [("list page", false), ("list versions page", true)] {
            let (started, client, mut latency) =
                (Instant::now(), self.client(), Histogram::default());
            let (mut from, mut listed): (Option<Marker>, u64) = (None, 0);
            while latency.count() == 0 || from.is_some() {
                let asked = Instant::now();
                let page = match versions {
                    true => client.versions_page(&self.bucket, "", from.as_ref()).await?,
                    false => client.list_page(&self.bucket, "", from.as_ref()).await?,
                };
                latency.record(asked.elapsed());
                ensure!(
                    page.entries.is_sorted_by_key(|entry| &entry.key),
                    "a page is out of order"
                );
                listed += page.entries.len() as u64;
                from = page.next;
            }
            ensure!(
                expected.is_none_or(|count| count == listed),
                "{listed} of {} objects are listed",
                self.objects
            );
            steps.push(Step::new(name, started, &latency, 0));
        }
        Ok(steps)
    }

    async fn delete_all(&self) -> Result<Step> {
        let entries = self.client().versions(&self.bucket, "").await?;
        let objects: Vec<_> =
            entries.iter().map(|entry| (entry.key.as_str(), entry.version_id.as_deref())).collect();
        let calls = objects.chunks(MAX_KEYS_PER_DELETE).map(|batch| async {
            let refused = self.client().delete_many(&self.bucket, batch).await?;
            ensure!(refused.is_empty(), "a bulk delete refused {:?}", refused[0]);
            Ok(0)
        });
        time_all("bulk delete", 1, calls).await
    }
}

/// Times calls that each return the bytes that they moved.
async fn time_all<F>(
    name: &'static str,
    parallel: u64,
    calls: impl Iterator<Item = F>,
) -> Result<Step>
where
    F: Future<Output = Result<u64>>,
{
    let timed = calls.map(|call| async {
        let started = Instant::now();
        call.await.map(|bytes| (started.elapsed(), bytes))
    });
    let (started, mut latency, mut total_bytes) = (Instant::now(), Histogram::default(), 0);
    let mut outcomes = stream::iter(timed).buffer_unordered(parallel as usize);
    while let Some((elapsed, bytes)) = outcomes.try_next().await.context(name)? {
        latency.record(elapsed);
        total_bytes += bytes;
    }
    Ok(Step::new(name, started, &latency, total_bytes))
}

impl Step {
    fn new(name: &'static str, started: Instant, latency: &Histogram, bytes: u64) -> Self {
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|quantile| latency.quantile_ms(quantile, 0));
        Self {
            name,
            calls: latency.count(),
            seconds: started.elapsed().as_secs_f64(),
            bytes,
            p50_ms,
            p99_ms,
            max_ms,
        }
    }
}
