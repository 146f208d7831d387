//! Clients that send a random mix of requests, and write down every one with its answer.

mod body;
mod calls;
mod memory;
mod worker;
mod writes;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use keyfall_s3_client::{Client, Credentials, Endpoint};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use body::{LARGE_BYTES, PART_BYTES, PLAINTEXT_MARKER, fresh as fresh_body};

use crate::history::{Event, Key, Writer, now_us};
use calls::Session;
use memory::Memory;
use worker::Worker;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);
const READ_BACK_PARALLEL: usize = 64;
const READ_BACK_ATTEMPTS: usize = 5;
/// So that a dead cluster ends the read-back soon.
const MAX_UNREADABLE_KEYS: usize = 20;

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Clients, each with one request under way, spread over the endpoints
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub clients: u32,
    /// The most requests a second from all clients together. Each endpoint gets 25 more reads
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Write only to one bucket, at its end. Over 1,000 requests a second make that range hot
    #[arg(long)]
    pub hot_range: bool,
    /// So many writes in 100 are large enough to be stored as shards
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    pub large_percent: u32,
}

pub struct Recorder {
    endpoints: Vec<Endpoint>,
    tenants: Vec<Credentials>,
    bucket_prefix: String,
    memory: Mutex<Memory>,
    /// Keeps the first failure to write.
    history: Mutex<Result<Writer>>,
}

impl Recorder {
    /// Creates the history file, and two buckets for each tenant.
    pub async fn new(
        urls: &[String],
        ca: Option<&[u8]>,
        tenants: &[Credentials],
        buckets: &str,
        out: &Path,
    ) -> Result<Arc<Self>> {
        let mut recorder = Self {
            endpoints: urls
                .iter()
                .map(|url| Endpoint::with_ca(url, ca))
                .collect::<Result<_, _>>()?,
            tenants: tenants.into(),
            bucket_prefix: buckets.to_owned(),
            memory: Mutex::default(),
            history: Mutex::new(Err(anyhow::anyhow!("the history is not open"))),
        };
        for tenant in 0..u16::try_from(tenants.len())? {
            let client = recorder.client(0, tenant);
            client
                .create_bucket(&recorder.bucket(tenant, false))
                .await
                .context("cannot create a bucket")?;
            client
                .create_locked_bucket(&recorder.bucket(tenant, true))
                .await
                .context("cannot create a bucket")?;
        }
        recorder.history = Mutex::new(Ok(Writer::create(out, urls)?));
        Ok(Arc::new(recorder))
    }

    /// Sends requests until `stop`, and waits for those under way.
    pub async fn send_load(self: &Arc<Self>, load: &Load, seed: u64, stop: &CancellationToken) {
        let gap = Duration::from_secs(load.clients.into()) / load.rate;
        let mut clients = JoinSet::new();
        for number in 0..load.clients {
            let session = self.session(number as usize);
            clients.spawn(
                Worker::new(session, load, seed.wrapping_mul(1000).wrapping_add(number.into()))
                    .run(gap, stop.clone()),
            );
        }
        for number in 0..self.endpoints.len() {
            clients.spawn(worker::glance(self.session(number), load.hot_range, stop.clone()));
        }
        clients.join_all().await;
    }

    /// Reads every version of every key that this recorder wrote to. Returns the keys that gave only errors.
    pub async fn read_back(self: &Arc<Self>) -> Vec<Key> {
        let keys = self.memory.lock().keys();
        let read = |(number, key)| async move {
            for attempt in 0..READ_BACK_ATTEMPTS {
                if self.session(number + attempt).read_everything(key).await {
                    return None;
                }
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            Some(key)
        };
        let outcomes = stream::iter(keys.into_iter().enumerate())
            .map(read)
            .buffer_unordered(READ_BACK_PARALLEL);
        outcomes.filter_map(std::future::ready).take(MAX_UNREADABLE_KEYS).collect().await
    }

    pub fn endpoints(&self) -> &[Endpoint] {
        &self.endpoints
    }

    /// All but those that are in their spell of reads.
    pub fn writable_endpoints(&self) -> Vec<Endpoint> {
        let (count, at_us) = (self.endpoints.len(), now_us());
        let writable = |(_, number): &(_, u16)| !worker::only_reads(*number, count, at_us);
        self.endpoints.iter().zip(0..).filter(writable).map(|(own, _)| own.clone()).collect()
    }

    /// Whether an endpoint answers reads and writes, of a key that is not recorded.
    pub async fn is_served_by(&self, url: &str) -> bool {
        let probe = async {
            let client = Client::new(Endpoint::new(url)?, self.tenants[0].clone())
                .with_timeout(Duration::from_secs(2));
            let bucket = self.bucket(0, false);
            client.put(&bucket, "probe", "probe".into()).await?;
            client.get(&bucket, "probe", None).await
        };
        probe.await.is_ok()
    }

    /// Through any one endpoint, and not recorded.
    pub async fn list_every_bucket(&self) -> Result<()> {
        let endpoint = rand::random_range(0..self.endpoints.len()) as u16;
        for tenant in 0..self.tenants.len() as u16 {
            for versioned in [false, true] {
                self.client(endpoint, tenant).list(&self.bucket(tenant, versioned), "").await?;
            }
        }
        Ok(())
    }

    /// Writes out the events so far, and returns their number.
    pub(crate) fn flush(&self) -> Result<usize> {
        self.history.lock().as_mut().map_err(|error| anyhow::anyhow!("{error:#}"))?.flush()
    }

    pub fn finish(&self) -> Result<()> {
        let closed = Err(anyhow::anyhow!("the history is closed"));
        std::mem::replace(&mut *self.history.lock(), closed)
            .and_then(|mut writer| writer.finish())
            .context("cannot write the history")
    }

    fn session(self: &Arc<Self>, number: usize) -> Session {
        Session { recorder: self.clone(), endpoint: (number % self.endpoints.len()) as u16 }
    }

    fn client(&self, endpoint: u16, tenant: u16) -> Client {
        let (endpoint, tenant) =
            (&self.endpoints[usize::from(endpoint)], &self.tenants[usize::from(tenant)]);
        Client::new(endpoint.clone(), tenant.clone()).with_timeout(REQUEST_TIMEOUT)
    }

    pub(crate) fn bucket(&self, tenant: u16, versioned: bool) -> String {
        format!("{}-{tenant}-{}", self.bucket_prefix, if versioned { "locked" } else { "plain" })
    }

    fn write_down(&self, event: &Event) {
        let mut history = self.history.lock();
        if let Ok(writer) = &mut *history
            && let Err(error) = writer.append(event)
        {
            *history = Err(error);
        }
    }
}
