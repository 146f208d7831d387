//! Copies buckets from another S3 store into Keyfall, with their history and locks.
//!
//! It keeps no state. For each key it compares the two stores' versions and appends those that
//! Keyfall lacks, oldest first, so a run that follows a kill or comes later does only what is left.

mod again;
mod bucket;
mod checksum;
mod copy;
mod cross_check;
mod current;
mod description;
mod gate;
mod history;
mod key;
mod listing;
mod opening;
mod parts;
mod profile;
mod retry;
mod seen;
mod settings;
mod verify;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_s3_client::Client;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::bucket::Bucket;
use crate::gate::Gate;
use crate::listing::Store;
pub use crate::opening::open_buckets;
pub use crate::profile::{follow_profile, public_roots, source_client};

const BUCKETS_AT_ONCE: usize = 4;

/// What an import can be told to do without.
pub fn dispensable() -> impl Iterator<Item = &'static str> {
    settings::setting_names().chain(description::NOT_CARRIED.map(|(name, _)| name)).chain([
        description::OBJECT_TAGGING,
        copy::ETAG_CHECK,
        parts::PARTS,
        checksum::CHECKSUM,
    ])
}

pub struct Import {
    source: Client,
    /// Keyfall's nodes, under an access key that may import.
    targets: Vec<Client>,
    next_target: AtomicUsize,
    /// Tasks that were given up since the last success.
    given_up: AtomicUsize,
    /// The source has said so of its keys.
    keys_have_expired: AtomicBool,
    options: Options,
    /// One permit for each body that is on its way.
    transfers: Semaphore,
    counts: Mutex<Counts>,
    on_problem: Box<dyn Fn(Problem) + Send + Sync>,
}

pub struct Options {
    pub verifies: bool,
    /// The source is no longer in use, so clients and its lifecycle rules may act in Keyfall.
    pub is_final: bool,
    /// Versions that clients have deleted in Keyfall are copied again, also into open buckets.
    pub undeletes: bool,
    /// What the operator can do without, of all that is [`dispensable`].
    pub left_out: Vec<String>,
    pub parallel: usize,
}

/// Versions include delete markers.
#[derive(Clone, Default, Serialize)]
pub struct Counts {
    pub buckets: u64,
    pub versions_seen: u64,
    pub versions_copied: u64,
    pub bytes_copied: u64,
    /// Those whose tags or locks had changed since an earlier run.
    pub versions_updated: u64,
    pub versions_verified: u64,
    pub problems: u64,
    /// The buckets whose lifecycle rules wait for a final run.
    pub rules_waiting: BTreeSet<String>,
    /// The buckets that take no writes of clients until then.
    pub closed: BTreeSet<String>,
}

/// Something that is not in Keyfall as it is in the source.
#[derive(Serialize)]
pub struct Problem {
    pub bucket: String,
    pub key: Option<String>,
    pub version_id: Option<String>,
    pub problem: String,
}

impl Import {
    /// `targets` must not be empty.
    pub fn new(
        source: Client,
        targets: Vec<Client>,
        options: Options,
        on_problem: impl Fn(Problem) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (next_target, given_up, keys_have_expired, counts) = Default::default();
        let (transfers, on_problem) = (Semaphore::new(options.parallel), Box::new(on_problem));
        Arc::new(Self {
            source,
            targets,
            next_target,
            given_up,
            keys_have_expired,
            options,
            transfers,
            counts,
            on_problem,
        })
    }

    pub fn counts(&self) -> Counts {
        self.counts.lock().clone()
    }

    /// Imports these buckets, or with none all of the source's. Fails only if it cannot go on.
    pub async fn run(self: &Arc<Self>, mut buckets: Vec<String>) -> Result<()> {
        let takes_all = buckets.is_empty();
        if takes_all {
            buckets = self.source_buckets().await.context("cannot list the source's buckets")?;
        }
        buckets.sort();
        buckets.dedup();
        if takes_all {
            cross_check::buckets(self, &buckets).await?;
        }
        let import = |name: String| async move {
            self.import_bucket(&name).await.with_context(|| format!("in the bucket {name:?}"))
        };
        stream::iter(buckets).map(Ok).try_for_each_concurrent(BUCKETS_AT_ONCE, import).await?;
        // Another command may have opened some meanwhile.
        for name in self.counts().closed {
            let gate = self.patiently(|target| Gate::of(target, &name)).await;
            if gate.is_ok_and(|it| !it.is_closed) {
                self.counts.lock().closed.remove(&name);
            }
        }
        Ok(())
    }

    async fn import_bucket(self: &Arc<Self>, name: &str) -> Result<()> {
        let prepared = self.patiently(|target| Bucket::prepare(self.clone(), target, name)).await;
        let Some(bucket) = self.note((name, None), prepared)?.map(Arc::new) else { return Ok(()) };
        if bucket.gate.is_closed {
            self.counts.lock().closed.insert(name.into());
        }
        // First of all, since they count toward the quota.
        if bucket.gate.check().is_ok() {
            bucket.note(None, self.patiently(|it| opening::abort_uploads(it, name)).await)?;
        }
        settings::carry_privacy(&bucket).await?;
        let import_key = |versions| key::import(bucket.clone(), versions);
        let keys = listing::keys(&bucket, Store::Source, "");
        keys.try_for_each_concurrent(self.options.parallel, import_key).await?;
        cross_check::versions(&bucket).await?;
        bucket.note(None, self.patiently(|_| bucket.check_source_is_as_before()).await)?;
        settings::carry_rest(&bucket).await?;
        if self.options.is_final && bucket.gate.check().is_ok() && !bucket.has_problems() {
            let opened = self.patiently(|target| opening::open(target, name)).await;
            if bucket.note(None, opened)?.is_some() {
                self.counts.lock().closed.remove(name);
            }
        }
        self.counts.lock().buckets += 1;
        Ok(())
    }
}
