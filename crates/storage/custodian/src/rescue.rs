//! A record that fails to open is replaced from a peer, never skipped (rule 3).

use async_trait::async_trait;
use futures::{StreamExt, stream};
use keyfall_proto::chunk::Owner;
use keyfall_store::{Claim, Store};
use keyfall_types::{ChunkId, GroupId};

const RESCUES_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rescue {
    /// A peer's copy has been admitted in its place.
    Replaced,
    /// Its range says that nothing refers to this copy's content, or ever can (rule 7).
    Condemned,
    NoGoodCopy,
}

#[async_trait]
pub trait Rescuer: Send + Sync + 'static {
    /// `owner` is `None` if the damage reaches the record's head.
    async fn rescue(&self, group: GroupId, chunk: ChunkId, owner: Option<Owner>) -> Rescue;
}

/// Tries to rid a segment of its damaged copies. Returns those that must stay.
pub async fn rescue_damaged(
    store: &Store,
    rescuer: &dyn Rescuer,
    claim: &Claim,
) -> Vec<(ChunkId, Option<Owner>)> {
    let rescues = stream::iter(claim.damaged()).map(|copy| rescue_one(store, rescuer, copy));
    rescues.buffered(RESCUES_AT_ONCE).filter_map(std::future::ready).collect().await
}

async fn rescue_one(
    store: &Store,
    rescuer: &dyn Rescuer,
    (group, chunk): (GroupId, ChunkId),
) -> Option<(ChunkId, Option<Owner>)> {
    // A verdict is about one digest. A good copy may take a forged one's place while it is awaited.
    let digest = store.entry(group, chunk)?.digest;
    let owner = store.header(group, chunk).await.ok().map(|header| header.owner);
    match rescuer.rescue(group, chunk, owner.clone()).await {
        Rescue::Replaced => None,
        Rescue::Condemned => {
            store.drop_matching(&[(group, chunk, digest)]).await;
            None
        }
        // Even without its head: the survey would miss a chunk whose write has yet to commit.
        Rescue::NoGoodCopy => Some((chunk, owner)),
    }
}
