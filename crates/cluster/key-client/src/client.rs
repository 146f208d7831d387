//! Keys of active and retired versions, for a node's gateway and store.

use std::sync::{Arc, Weak};

use async_trait::async_trait;
use futures::FutureExt;
use keyfall_member::{FenceKeeper, Member};
use keyfall_net::{Fetches, Net};
use keyfall_proto::keys::{DataKey, Envelope, KeyError, MintedKey, UnwrapPath};
use keyfall_proto::view::ClusterView;
use keyfall_types::{ChunkId, NodeId, TenantId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::batcher::Batcher;
use crate::cache::{KeyCache, check_routine};
use crate::pools::{Pool, Pools};
use crate::router::{FOR_A_SECRET, Route, Router, too_late};
use crate::signer::Signer;

const CACHED_SECRETS: usize = 32_768;

#[derive(Clone)]
pub struct KeyClient(Arc<Inner>);

struct Inner {
    router: Router,
    unwraps: Batcher,
    cache: KeyCache,
    /// Whoever adds or takes a key reads the view under this lock, so a fence misses none.
    pools: Mutex<Pools>,
    /// By id and salt, since an id can be made again.
    secrets: Cache<(String, [u8; 16]), Arc<Signer>>,
    secret_fetches: Fetches<(String, [u8; 16]), KeyError>,
}

impl KeyClient {
    /// Registers with `member`, which then acknowledges a fence only once its keys are dropped.
    pub fn new(net: Net, member: Member) -> Self {
        let router = Router::new(net, member.clone());
        let inner = Arc::new(Inner {
            unwraps: Batcher::start(router.clone(), UnwrapPath::Routine),
            router,
            cache: KeyCache::new(&member.view()),
            pools: Mutex::default(),
            secrets: Cache::new(CACHED_SECRETS),
            secret_fetches: Fetches::default(),
        });
        member.add_fence_keeper(Arc::new(Keeper(Arc::downgrade(&inner))));
        Self(inner)
    }

    /// A new chunk id and its data key under the active version, checked by a second key node.
    pub async fn take(&self, tenant: TenantId) -> Result<MintedKey, KeyError> {
        loop {
            let refill = {
                let mut pools = self.0.pools.lock();
                let pool = pools.entry(tenant).or_default();
                pool.drop_stale(&self.member().view(), tenant);
                let key = pool.take();
                self.top_up(tenant, pool);
                match key {
                    Some(key) => return Ok(key),
                    None => pool.refill.clone(),
                }
            };
            if let Some(refill) = refill {
                refill.await?;
            }
        }
    }

    /// After [`KeyError::Revoked`] this node's view shows the revocation: use the custodian.
    pub async fn unwrap(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        // Without a lease the view may lack a fence that the operator was told holds.
        let leased = self.member().has_lease();
        check_routine(&self.member().view(), &envelope)?;
        if leased && let Some(key) = self.0.cache.get(&envelope) {
            return Ok(key);
        }
        let key = self.0.unwraps.unwrap(envelope).await?;
        self.0.cache.insert(self.member(), envelope, key.clone())?;
        Ok(key)
    }

    /// For a key that has failed: asks past the cache for one that `fits`. `BadWrap` is then the
    /// word of two key nodes.
    pub async fn unwrap_fitting(
        &self,
        envelope: Envelope,
        fits: impl FnMut(&DataKey) -> bool,
    ) -> Result<DataKey, KeyError> {
        check_routine(&self.member().view(), &envelope)?;
        let key = unwrap_fitting(&self.0.router, envelope, UnwrapPath::Routine, fits).await?;
        self.0.cache.insert(self.member(), envelope, key.clone())?;
        Ok(key)
    }

    /// For background work, and never cached. While only `avoid` can be reached, this waits for
    /// some seconds and then fails: a key node never checks its own work (rule 2).
    pub async fn unwrap_many(
        &self,
        envelopes: Vec<Envelope>,
        avoid: Option<NodeId>,
    ) -> Result<Vec<Result<DataKey, KeyError>>, KeyError> {
        self.0.router.unwrap(&envelopes, UnwrapPath::Routine, Route { avoid, ..Route::BULK }).await
    }

    /// New keys for existing chunks, all from one key node and not checked by another. At most
    /// [`MAX_KEYS_PER_CALL`](keyfall_proto::keys::MAX_KEYS_PER_CALL).
    pub async fn mint_for(
        &self,
        tenant: TenantId,
        chunks: Vec<ChunkId>,
    ) -> Result<Vec<MintedKey>, KeyError> {
        self.0.router.mint(tenant, chunks, Route::BULK).await
    }

    /// The secret of an access key that this node's view has.
    pub async fn secret(&self, access_key: &str) -> Result<Arc<Signer>, KeyError> {
        let salt =
            self.member().view().access_keys.get(access_key).ok_or(KeyError::NoSuchAccessKey)?.salt;
        // The box keeps the rare call out of each request's future.
        let fetch =
            async { Ok(Arc::new(Signer::new(Box::pin(self.0.router.secret(access_key)).await?))) };
        let key = (access_key.to_owned(), salt);
        let secret = self.0.secret_fetches.get(&self.0.secrets, &key, FOR_A_SECRET.limit, fetch);
        secret.await.map_err(|cause| cause.unwrap_or_else(too_late))
    }

    /// How many data keys this node has in its pools and its cache.
    pub fn keys_held(&self) -> usize {
        self.0.cache.len() + self.0.pools.lock().values().map(Pool::len).sum::<usize>()
    }

    fn member(&self) -> &Member {
        &self.0.router.member
    }

    fn top_up(&self, tenant: TenantId, pool: &mut Pool) {
        if pool.needs_refill() {
            let task = tokio::spawn(self.clone().refill(tenant, pool.next_batch()));
            let ended = task.map(|ended| ended.map_err(KeyError::unavailable)?);
            pool.refill = Some(ended.boxed().shared());
        }
    }

    async fn refill(self, tenant: TenantId, count: usize) -> Result<(), KeyError> {
        let minted = self.mint_checked(tenant, count).await;
        let mut pools = self.0.pools.lock();
        let pool = pools.entry(tenant).or_default();
        pool.refill = None;
        if self.member().is_denied_keys() {
            return Err(KeyError::unavailable("this node is being evicted"));
        }
        pool.add(minted?);
        pool.drop_stale(&self.member().view(), tenant);
        Ok(())
    }

    /// One key node's bad processor must not make all three copies of a chunk unreadable.
    /// Gives nothing if a revocation came between the two calls.
    async fn mint_checked(
        &self,
        tenant: TenantId,
        count: usize,
    ) -> Result<Vec<MintedKey>, KeyError> {
        let chunks = (0..count).map(|_| ChunkId::random()).collect();
        let minted = self.0.router.mint(tenant, chunks, Route::FOREGROUND).await?;
        let envelopes: Vec<_> = minted.iter().map(|key| key.envelope(tenant)).collect();
        let route = Route { avoid: minted.first().map(|key| key.minted_by), ..Route::FOREGROUND };
        let unwrapped = self.0.router.unwrap(&envelopes, UnwrapPath::Routine, route).await?;
        let mut sound = Vec::with_capacity(count);
        for (key, unwrapped) in minted.into_iter().zip(unwrapped) {
            match unwrapped {
                Ok(again) if again.0 == key.key.0 => sound.push(key),
                Ok(_) | Err(KeyError::BadWrap) => {}
                Err(KeyError::Revoked | KeyError::Destroyed) => return Ok(Vec::new()),
                Err(error) => return Err(error),
            }
        }
        if sound.is_empty() {
            return Err(KeyError::unavailable("two key nodes disagree about freshly minted keys"));
        }
        Ok(sound)
    }
}

/// Leaves out each key node in turn, so no single one has the last word.
pub(crate) async fn unwrap_fitting(
    router: &Router,
    envelope: Envelope,
    path: UnwrapPath,
    mut fits: impl FnMut(&DataKey) -> bool,
) -> Result<DataKey, KeyError> {
    let key_nodes: Vec<_> = router.member.view().key_nodes().map(|(id, _)| Some(id)).collect();
    for avoid in [None].into_iter().chain(key_nodes) {
        let route = Route { avoid, ..Route::FOREGROUND };
        match router.unwrap(&[envelope], path, route).await?.pop() {
            Some(Ok(key)) if fits(&key) => return Ok(key),
            Some(Err(error)) if error != KeyError::BadWrap => return Err(error),
            _ => {}
        }
    }
    Err(KeyError::BadWrap)
}

struct Keeper(Weak<Inner>);

#[async_trait]
impl FenceKeeper for Keeper {
    async fn forget_keys(&self, view: &ClusterView) {
        if let Some(client) = self.0.upgrade().map(KeyClient) {
            if view.is_denied_keys(client.member().me()) {
                client.0.cache.clear();
                client.0.pools.lock().clear();
                client.0.secrets.clear();
            }
            client.0.cache.purge(view);
            for (tenant, pool) in client.0.pools.lock().iter_mut() {
                pool.drop_stale(view, *tenant);
                client.top_up(*tenant, pool);
            }
        }
    }
}
