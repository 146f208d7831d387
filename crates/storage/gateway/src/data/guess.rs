//! Fetches the chunk that an object had at its last read, while the catalog is asked what it has now.
//!
//! A guess decides nothing: its bytes are used only if the catalog names that very chunk.

use std::hash::{BuildHasher, RandomState};
use std::pin::pin;

use futures::future::maybe_done;
use keyfall_objects::Selected;
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_types::TenantId;
use quick_cache::sync::Cache;
use s3s::S3Result;

/// About 100 bytes each.
const REMEMBERED_OBJECTS: usize = 32_768;

/// The only chunk of each small object that was read lately, by a hash of its name.
pub(crate) struct Guesses {
    chunks: Cache<(TenantId, u64), ChunkRef>,
    hasher: RandomState,
}

impl Guesses {
    pub fn new() -> Self {
        Self { chunks: Cache::new(REMEMBERED_OBJECTS), hasher: RandomState::new() }
    }

    /// Runs `look_up`, which selects a whole object, and beside it a `fetch` of the remembered chunk.
    /// Returns what was fetched too, if the guess was right.
    pub async fn look_up_and_fetch<T, C>(
        &self,
        name: &ObjectName,
        mut look_up: impl Future<Output = S3Result<(T, Selected)>> + Unpin,
        fetch: impl AsyncFnOnce(ChunkRef) -> Option<C>,
    ) -> S3Result<(T, Selected, Option<C>)> {
        let key = (name.tenant, self.hasher.hash_one((&name.bucket, &name.key)));
        let guess = self.chunks.get(&key);
        let mut fetch = pin!(maybe_done(async { fetch(guess?).await }));
        let found = tokio::select! {
            biased;
            found = &mut look_up => found,
            () = &mut fetch => look_up.await,
        };
        let actual = found.as_ref().ok().and_then(|(_, selected)| only_chunk(selected));
        match actual {
            Some(_) if actual == guess => fetch.as_mut().await,
            Some(chunk) => self.chunks.insert(key, chunk),
            None => _ = self.chunks.remove(&key),
        }
        let content = fetch.take_output().flatten().filter(|_| actual == guess);
        found.map(|(head, selected)| (head, selected, content))
    }
}

fn only_chunk(selected: &Selected) -> Option<ChunkRef> {
    let [(chunk, wanted)] = &selected.first.slices[..] else { return None };
    let is_all = selected.bytes == (0..chunk.len.into()) && *wanted == (0..chunk.len);
    is_all.then_some(*chunk)
}

#[cfg(test)]
mod tests {
    use keyfall_objects::ChunkPage;
    use keyfall_types::{ChunkId, Digest, GroupId};
    use s3s::s3_error;

    use super::*;

    fn name(tenant: u64) -> ObjectName {
        ObjectName { tenant: TenantId(tenant), bucket: "b".into(), key: "k".into() }
    }

    /// The catalog's answer, once the fetch has had its turn. A chunk's one byte is its `version`.
    async fn catalog(version: Option<u8>) -> S3Result<((), Selected)> {
        tokio::task::yield_now().await;
        let version = version.ok_or_else(|| s3_error!(NoSuchKey))?;
        let (id, digest) = (ChunkId([version; 16]), Digest([version; 32]));
        let slices = vec![(ChunkRef { id, group: GroupId(1), digest, len: 1 }, 0..1)];
        let first = ChunkPage { slices, rest: None };
        Ok(((), Selected { bytes: 0..1, first, ..Selected::default() }))
    }

    async fn early_byte(guesses: &Guesses, tenant: u64, version: Option<u8>) -> Option<u8> {
        let fetch = async |chunk: ChunkRef| Some(chunk.id.0[0]);
        let read = guesses.look_up_and_fetch(&name(tenant), pin!(catalog(version)), fetch).await;
        assert_eq!(read.is_ok(), version.is_some());
        read.ok()?.2
    }

    #[tokio::test]
    async fn early_bytes_are_used_only_if_the_catalog_names_their_chunk() {
        let guesses = Guesses::new();
        assert_eq!(early_byte(&guesses, 1, Some(1)).await, None);
        assert_eq!(early_byte(&guesses, 1, Some(1)).await, Some(1));
        assert_eq!(early_byte(&guesses, 2, Some(1)).await, None, "another tenant");
        assert_eq!(early_byte(&guesses, 1, Some(2)).await, None, "overwritten");
        assert_eq!(early_byte(&guesses, 1, Some(2)).await, Some(2));
        assert_eq!(early_byte(&guesses, 1, None).await, None, "deleted");
    }

    #[tokio::test]
    async fn a_wrong_guess_is_not_waited_for() {
        let guesses = Guesses::new();
        early_byte(&guesses, 1, Some(1)).await;
        let stalled = async |_| std::future::pending::<Option<u8>>().await;
        let read = guesses.look_up_and_fetch(&name(1), pin!(catalog(Some(2))), stalled).await;
        assert_eq!(read.unwrap().2, None);
    }
}
