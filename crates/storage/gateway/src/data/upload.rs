//! Cuts a body into chunks and stores them, a few at a time, then commits them.

mod hashing;

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use futures::{Stream, TryStreamExt};
use keyfall_catalog::{Warrant, WriteTicket};
use keyfall_objects::{Algorithm, Body, Changed, Checksum, Command, ObjectChange, Written};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_types::KeyVersion;
use s3s::{S3Result, s3_error};
use tokio::task::JoinHandle;

use self::hashing::Hashing;
use super::quota::Uploading;
use super::{Backend, CHUNKS_IN_FLIGHT};
use crate::error::{store_failed, unavailable};

/// A body whose chunks are stored, but to which nothing refers yet.
pub(crate) struct Staged {
    pub md5: [u8; 16],
    pub checksum: Checksum,
    chunks: Chunks,
}

/// If dropped while it still lists chunks, it tells the catalog that they are garbage. That is safe
/// even with a commit under way, since a write that commits after all stays live.
struct Chunks {
    backend: Arc<Backend>,
    owner: Arc<Owner>,
    stored: Vec<ChunkRef>,
    storing: VecDeque<JoinHandle<S3Result<(ChunkRef, KeyVersion)>>>,
    key_versions: BTreeSet<KeyVersion>,
    /// Keeps the floor below this write, so that its chunks cannot be condemned (rule 7).
    _ticket: WriteTicket,
}

/// Stores `body`, which must have exactly `size` bytes.
pub(crate) async fn stage(
    backend: &Arc<Backend>,
    object: ObjectName,
    size: u64,
    algorithm: Algorithm,
    body: impl Stream<Item = S3Result<Bytes>>,
) -> S3Result<Staged> {
    backend.check_quota(object.tenant)?;
    let ticket = backend.catalog.begin_write();
    let mut chunks = Chunks {
        backend: backend.clone(),
        owner: Arc::new(Owner { object, write: ticket.id() }),
        stored: Vec::new(),
        storing: VecDeque::new(),
        key_versions: BTreeSet::new(),
        _ticket: ticket,
    };
    let mut digests = Hashing::new(algorithm);
    let mut uploading = Uploading::new(backend, chunks.owner.object.tenant);
    chunks.receive(size, body, &mut digests, &mut uploading).await?;
    chunks.wait_until_storing(0).await?;
    backend.check_quota(chunks.owner.object.tenant)?;
    let (md5, checksum) = backend.replicas.stages().time("digests", pin!(digests.finish())).await?;
    Ok(Staged { md5, checksum, chunks })
}

impl Staged {
    pub async fn commit(
        mut self,
        warrant: Warrant,
        change: impl FnOnce(Body) -> ObjectChange,
    ) -> S3Result<Changed> {
        let Chunks { backend, owner, stored, key_versions, .. } = &mut self.chunks;
        let written = Written { write: owner.write, chunks: stored.clone() };
        let key_versions = std::mem::take(key_versions);
        let body = Body {
            written,
            md5: self.md5,
            checksum: Some(self.checksum),
            key_versions,
            second_checksum: None,
        };
        let changed = backend.change(warrant, owner.object.clone(), change(body)).await?;
        stored.clear();
        Ok(changed)
    }
}

impl Chunks {
    async fn receive(
        &mut self,
        size: u64,
        body: impl Stream<Item = S3Result<Bytes>>,
        digests: &mut Hashing,
        uploading: &mut Uploading<'_>,
    ) -> S3Result {
        let wrong_size = || s3_error!(IncompleteBody, "The body is not of the announced length.");
        let mut body = pin!(body);
        let (mut left, mut unused) = (size, Bytes::new());
        while left > 0 {
            let chunk_bytes = left.min(self.backend.chunk_bytes as u64) as usize;
            // Always a copy: a slice would keep the connection's whole buffer alive in a cache.
            let mut chunk = BytesMut::with_capacity(chunk_bytes);
            while chunk.len() < chunk_bytes {
                if unused.is_empty() {
                    unused = body.try_next().await?.ok_or_else(wrong_size)?;
                }
                chunk.extend_from_slice(
                    &unused.split_to(unused.len().min(chunk_bytes - chunk.len())),
                );
                uploading.reach(size - left + chunk.len() as u64);
            }
            left -= chunk_bytes as u64;
            self.store(chunk.freeze(), digests).await?;
        }
        // Reading to the end is what checks the last signature, and brings the trailers.
        while unused.is_empty() {
            let Some(more) = body.try_next().await? else { return Ok(()) };
            unused = more;
        }
        Err(wrong_size())
    }

    /// The chunk is hashed while the replicas sync. The task that is started last runs first.
    async fn store(&mut self, chunk: Bytes, digests: &mut Hashing) -> S3Result {
        self.wait_until_storing(CHUNKS_IN_FLIGHT - 1).await?;
        self.backend.check_quota(self.owner.object.tenant)?;
        digests.add(chunk.clone()).await?;
        let (backend, owner) = (self.backend.clone(), self.owner.clone());
        self.storing.push_back(tokio::spawn(async move {
            backend.replicas.write(&owner, chunk).await.map_err(store_failed)
        }));
        Ok(())
    }

    async fn wait_until_storing(&mut self, at_most: usize) -> S3Result {
        while self.storing.len() > at_most
            && let Some(oldest) = self.storing.front_mut()
        {
            let stored = oldest.await;
            self.storing.pop_front();
            let (chunk, key_version) = stored.map_err(|error| unavailable("store", error))??;
            self.stored.push(chunk);
            self.key_versions.insert(key_version);
        }
        Ok(())
    }
}

impl Drop for Chunks {
    fn drop(&mut self) {
        if self.stored.is_empty() && self.storing.is_empty() {
            return;
        }
        let (backend, owner) = (self.backend.clone(), self.owner.clone());
        let (mut chunks, storing) =
            (std::mem::take(&mut self.stored), std::mem::take(&mut self.storing));
        tokio::spawn(async move {
            chunks.extend(
                join_all(storing).await.into_iter().flatten().flatten().map(|(chunk, _)| chunk),
            );
            if !chunks.is_empty() {
                let written = Written { write: owner.write, chunks };
                // If this is lost, the next scrub finds the chunks.
                _ = backend.catalog.write(Command::Discard(owner.object.clone(), written)).await;
            }
        });
    }
}
