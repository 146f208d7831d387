//! Minted keys that wait for writes: a few for a quiet tenant, and hundreds for a busy one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use keyfall_proto::keys::{KeyError, MintedKey};
use keyfall_proto::view::ClusterView;
use keyfall_types::TenantId;
use tokio::time::Instant;

const LEAST_BATCH: usize = 8;
const MOST_BATCH: usize = 512;
/// A batch is sized to last about this long at the recent rate of writes.
const BATCH_LASTS: Duration = Duration::from_secs(1);
/// A tenant that wrote this recently gets keys under a new version before it asks.
const RECENT: Duration = Duration::from_secs(1);

/// A refill under way, which any number of writers may wait for.
pub(crate) type Refill = Shared<BoxFuture<'static, Result<(), KeyError>>>;

pub(crate) type Pools = BTreeMap<TenantId, Pool>;

pub(crate) struct Pool {
    /// All under one version.
    keys: VecDeque<MintedKey>,
    pub refill: Option<Refill>,
    batch: usize,
    last_take: Instant,
    last_refill: Instant,
    taken_since_refill: usize,
}

impl Default for Pool {
    fn default() -> Self {
        Self {
            keys: VecDeque::new(),
            refill: None,
            batch: LEAST_BATCH,
            last_take: Instant::now(),
            last_refill: Instant::now(),
            taken_since_refill: 0,
        }
    }
}

impl Pool {
    pub fn take(&mut self) -> Option<MintedKey> {
        self.last_take = Instant::now();
        let key = self.keys.pop_front()?;
        self.taken_since_refill += 1;
        Some(key)
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn needs_refill(&self) -> bool {
        self.refill.is_none()
            && self.keys.len() <= self.batch / 4
            && self.last_take.elapsed() < RECENT
    }

    /// How many keys to ask for now. It grows at most fourfold at a time, so a burst costs little.
    pub fn next_batch(&mut self) -> usize {
        let elapsed = self.last_refill.elapsed().max(Duration::from_millis(1));
        let wanted = self.taken_since_refill as f64 * BATCH_LASTS.div_duration_f64(elapsed);
        self.batch = (wanted as usize).clamp(self.batch / 4, self.batch * 4);
        self.batch = self.batch.clamp(LEAST_BATCH, MOST_BATCH);
        (self.last_refill, self.taken_since_refill) = (Instant::now(), 0);
        self.batch
    }

    pub fn add(&mut self, keys: Vec<MintedKey>) {
        if self.keys.front().map(|key| key.version) != keys.first().map(|key| key.version) {
            self.keys.clear();
        }
        self.keys.extend(keys);
    }

    /// Drops keys whose version is no longer the active one.
    pub fn drop_stale(&mut self, view: &ClusterView, tenant: TenantId) {
        let active = view.tenants.get(&tenant).map(|tenant| tenant.active);
        if self.keys.front().is_some_and(|key| Some(key.version) < active) {
            self.keys = VecDeque::new();
        }
    }
}
