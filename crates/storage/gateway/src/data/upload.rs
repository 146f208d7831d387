//! Cuts a body into chunks and stores them, a few at a time, then commits them.

mod hashing;

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use futures::{Stream, StreamExt, TryStreamExt};
use keyfall_catalog::{Warrant, WriteTicket};
use keyfall_objects::{Algorithm, Body, Changed, Checksum, Command, ObjectChange, Written};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_replicas::Demand;
use keyfall_types::KeyVersion;
use s3s::{S3Result, s3_error};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use self::hashing::Hashing;
use super::quota::Uploading;
use super::{Backend, CHUNKS_IN_FLIGHT};
use crate::admission::Step;
use crate::error::{store_failed, unavailable};
use crate::front::Exchange;

/// A body whose chunks are stored, but to which nothing refers yet.
pub(crate) struct Staged {
    pub size: u64,
    pub md5: [u8; 16],
    pub checksum: Checksum,
    chunks: Chunks,
}

/// If dropped while it still lists chunks, it tells the catalog that they are garbage. That is safe
/// even with a commit under way, since a write that commits after all stays live.
struct Chunks {
    backend: Arc<Backend>,
    exchange: Exchange,
    owner: Arc<Owner>,
    stored: Vec<ChunkRef>,
    storing: VecDeque<JoinHandle<S3Result<(ChunkRef, KeyVersion)>>>,
    key_versions: BTreeSet<KeyVersion>,
    /// Keeps the floor below this write, so that its chunks cannot be condemned (rule 7).
    _ticket: WriteTicket,
}

/// Stores `body`, whose size must be among `sizes`.
pub(crate) async fn stage(
    backend: &Arc<Backend>,
    exchange: &Exchange,
    object: ObjectName,
    sizes: RangeInclusive<u64>,
    algorithm: Algorithm,
    body: impl Stream<Item = S3Result<Bytes>>,
) -> S3Result<Staged> {
    backend.check_quota(object.tenant)?;
    let writable = backend.catalog.check_writable(&object.position());
    writable.map_err(|error| unavailable("catalog", error))?;
    let ticket = backend.catalog.begin_write();
    let mut chunks = Chunks {
        backend: backend.clone(),
        exchange: exchange.clone(),
        owner: Arc::new(Owner { object, write: ticket.id() }),
        stored: Vec::new(),
        storing: VecDeque::new(),
        key_versions: BTreeSet::new(),
        _ticket: ticket,
    };
    let mut digests = Hashing::new(algorithm);
    let mut uploading = Uploading::new(backend, chunks.owner.object.tenant);
    let size = chunks.receive(sizes, body, &mut digests, &mut uploading).await?;
    chunks.wait_until_storing(0).await?;
    backend.check_quota(chunks.owner.object.tenant)?;
    let (md5, checksum) = backend.replicas.stages().time("digests", pin!(digests.finish())).await?;
    Ok(Staged { size, md5, checksum, chunks })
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

/// Replaces those chunks of the command's body by new ones. A chunk that bears no further loss may not
/// commit, but it can be read, and another group may have all its members. The scrub finds the old ones.
pub(super) async fn store_again(
    backend: &Backend,
    command: &mut Command,
    indexes: &[usize],
) -> Option<()> {
    let Command::Object(
        object,
        ObjectChange::Put { body, .. } | ObjectChange::PutPart { body, .. },
    ) = command
    else {
        return None;
    };
    let owner = Owner { object: object.clone(), write: body.written.write };
    for &index in indexes {
        let chunk = &mut body.written.chunks[index];
        let content = backend.replicas.read(object.tenant, chunk, Demand::Once).await.ok()?;
        let (stored, key_version) = backend.replicas.write(&owner, content).await.ok()?;
        *chunk = stored;
        body.key_versions.insert(key_version);
    }
    (!indexes.is_empty()).then_some(())
}

impl Chunks {
    /// Returns the body's size.
    async fn receive(
        &mut self,
        sizes: RangeInclusive<u64>,
        body: impl Stream<Item = S3Result<Bytes>>,
        digests: &mut Hashing,
        uploading: &mut Uploading<'_>,
    ) -> S3Result<u64> {
        let wrong_size = || s3_error!(IncompleteBody, "The body is not of the announced length.");
        let mut body = pin!(body.fuse());
        let (mut size, mut most, mut unused) = (0, *sizes.end(), Bytes::new());
        while size < most {
            let chunk_bytes = (most - size).min(self.backend.chunk_bytes as u64) as usize;
            // Always a copy: a slice would keep the connection's whole buffer alive in a cache.
            let mut chunk = BytesMut::with_capacity(chunk_bytes);
            while chunk.len() < chunk_bytes && size < most {
                if unused.is_empty() {
                    match body.try_next().await? {
                        Some(more) => unused = more,
                        // The copy frees the unused space, which a cache would not count.
                        None if sizes.contains(&size) => (most, chunk) = (size, chunk[..].into()),
                        None => return Err(wrong_size()),
                    }
                }
                let taken = unused.split_to(unused.len().min(chunk_bytes - chunk.len()));
                chunk.extend_from_slice(&taken);
                size += taken.len() as u64;
                uploading.reach(size);
            }
            if !chunk.is_empty() {
                self.store(chunk.freeze(), digests).await?;
            }
        }
        // Reading to the end is what checks the last signature, and brings the trailers.
        while unused.is_empty() {
            let Some(more) = body.try_next().await? else { return Ok(size) };
            unused = more;
        }
        Err(wrong_size())
    }

    /// The chunk is hashed while the replicas sync. The task that is started last runs first.
    async fn store(&mut self, chunk: Bytes, digests: &mut Hashing) -> S3Result {
        self.wait_until_storing(CHUNKS_IN_FLIGHT - 1).await?;
        self.backend.check_quota(self.owner.object.tenant)?;
        let step = Step::Write { bytes: chunk.len() as u64 };
        if !step.takes_a_turn() {
            digests.add(chunk.clone()).await?;
            self.spawn_write(step, chunk, || ());
            return Ok(());
        }
        // Hashing a large chunk and receiving the next cost as much as the write, so they wait for its turn.
        let (begin, begun) = oneshot::channel();
        self.spawn_write(step, chunk.clone(), move || _ = begin.send(()));
        _ = begun.await;
        digests.add(chunk).await
    }

    fn spawn_write(&mut self, step: Step, chunk: Bytes, on_turn: impl FnOnce() + Send + 'static) {
        let (backend, owner) = (self.backend.clone(), self.owner.clone());
        let exchange = self.exchange.clone();
        self.storing.push_back(tokio::spawn(async move {
            let write = async {
                on_turn();
                backend.replicas.write(&owner, chunk).await
            };
            backend
                .turns
                .take(owner.object.tenant, &exchange, step, write)
                .await
                .map_err(store_failed)
        }));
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
