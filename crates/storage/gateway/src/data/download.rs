//! Streams the selected bytes of a version, reading a few chunks ahead.
//!
//! A download owns the memory for one chunk, so it can always go on. It reads ahead only with memory
//! that is to spare, so slow clients cannot fill the node.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use keyfall_objects::{ChunkPage, Piece, Query, Selected};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{ChunkRef, MAX_CHUNK_BYTES};
use keyfall_replicas::Demand;
use keyfall_types::TenantId;
use s3s::S3Result;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio_util::task::AbortOnDropHandle;

use super::{Backend, CHUNKS_IN_FLIGHT};
use crate::admission::Step;
use crate::budget::{Share, counted};
use crate::error::{store_failed, unavailable};
use crate::front::{Exchange, await_lease};
use crate::panics::uncontained;

/// A download that has begun cannot be sent to another node, so it waits out a short outage of
/// control. It sends nothing meanwhile.
pub(crate) const DOWNLOAD_LEASE_PATIENCE: Duration = Duration::from_secs(60);

type Slice = (ChunkRef, Range<u32>);

struct Download {
    backend: Arc<Backend>,
    exchange: Exchange,
    name: ObjectName,
    demand: Demand,
    own_memory: Arc<Mutex<Share>>,
    reading: VecDeque<(Slice, AbortOnDropHandle<S3Result<Bytes>>)>,
    /// Known chunks that are not yet being read.
    slices: VecDeque<Slice>,
    /// What the catalog has yet to be asked about.
    pieces: VecDeque<Piece>,
}

enum Memory {
    Own { _held: OwnedMutexGuard<Share> },
    Spare { _held: Share },
}

/// The memory that a download must own. A slice keeps its whole chunk in memory.
pub(crate) fn download_bytes(selected: &Selected) -> u64 {
    match selected.first.rest.is_none() && selected.later.is_empty() {
        true => selected.first.slices.iter().map(|(chunk, _)| chunk.len.into()).max().unwrap_or(0),
        false => MAX_CHUNK_BYTES as u64,
    }
}

/// Reads the first chunk before it returns, so that most failures can still be told in a status.
pub(crate) async fn download(
    backend: &Arc<Backend>,
    exchange: &Exchange,
    name: ObjectName,
    selected: Selected,
    memory: Share,
) -> S3Result<impl Stream<Item = S3Result<Bytes>> + Send + Unpin + use<>> {
    let mut download = Download {
        demand: backend.replicas.note_download((name.position(), selected.bytes.start)),
        own_memory: Arc::new(Mutex::new(memory)),
        backend: backend.clone(),
        exchange: exchange.clone(),
        name,
        reading: VecDeque::new(),
        slices: selected.first.slices.into(),
        pieces: selected.first.rest.into_iter().chain(selected.later).collect(),
    };
    let first = download.next().await?;
    let rest = (!download.is_finished()).then(|| {
        Box::pin(stream::try_unfold(download, |mut download| async move {
            Ok(download.next_with_patience().await?.map(|bytes| (bytes, download)))
        }))
    });
    Ok(stream::iter(first.map(Ok)).chain(stream::iter(rest).flatten()))
}

impl Download {
    fn is_finished(&self) -> bool {
        self.reading.is_empty() && self.slices.is_empty() && self.pieces.is_empty()
    }

    /// A read may have failed while control was away, long before its bytes are wanted.
    async fn next_with_patience(&mut self) -> S3Result<Option<Bytes>> {
        if let Ok(bytes) = self.next().await {
            return Ok(bytes);
        }
        while let Some((slice, _aborted)) = self.reading.pop_back() {
            self.slices.push_front(slice);
        }
        await_lease(&self.backend.member, DOWNLOAD_LEASE_PATIENCE).await?;
        self.next().await
    }

    /// A failure skips no bytes.
    async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let tenant = self.name.tenant;
        while self.reading.len() < CHUNKS_IN_FLIGHT
            && let Some(slice) = self.next_slice().await?
        {
            let Some(memory) = self.memory_for(&slice.0).await else {
                self.slices.push_front(slice);
                break;
            };
            let (backend, exchange) = (self.backend.clone(), self.exchange.clone());
            let read = read(backend, exchange, tenant, slice.clone(), self.demand, memory);
            if self.is_finished() {
                // The only chunk needs no task of its own.
                return read.await.map(Some).inspect_err(|_| self.slices.push_front(slice));
            }
            self.reading.push_back((slice, AbortOnDropHandle::new(tokio::spawn(read))));
        }
        let Some((_, oldest)) = self.reading.front_mut() else { return Ok(None) };
        let bytes = oldest.await.map_err(|error| unavailable("store", error))??;
        self.reading.pop_front();
        Ok(Some(bytes))
    }

    /// `None` if reading ahead must wait.
    async fn memory_for(&self, chunk: &ChunkRef) -> Option<Memory> {
        if let Ok(_held) = self.own_memory.clone().try_lock_owned() {
            Some(Memory::Own { _held })
        } else if let Some(_held) =
            self.backend.buffers.take_spare(self.name.tenant, chunk.len.into())
        {
            Some(Memory::Spare { _held })
        } else if self.reading.is_empty() {
            Some(Memory::Own { _held: self.own_memory.clone().lock_owned().await })
        } else {
            None
        }
    }

    async fn next_slice(&mut self) -> S3Result<Option<Slice>> {
        if self.slices.is_empty()
            && let Some(&piece) = self.pieces.front()
        {
            let page: ChunkPage =
                self.backend.read(Query::Chunks(self.name.clone(), piece)).await?;
            self.pieces.pop_front();
            self.slices = page.slices.into();
            page.rest.into_iter().for_each(|rest| self.pieces.push_front(rest));
        }
        Ok(self.slices.pop_front())
    }
}

async fn read(
    backend: Arc<Backend>,
    exchange: Exchange,
    tenant: TenantId,
    (chunk, wanted): Slice,
    demand: Demand,
    memory: Memory,
) -> S3Result<Bytes> {
    let read = pin!(backend.replicas.read(tenant, &chunk, demand));
    let step = Step::Read { bytes: chunk.len.into() };
    // The readers of a lost chunk would pile up in the queue for turns, ahead of sound chunks' readers.
    let plain = match step.takes_a_turn() && backend.replicas.is_stuck(tenant, &chunk) {
        true => uncontained(read).await,
        false => backend.turns.take(tenant, &exchange, step, uncontained(read)).await,
    };
    let plain = plain.map_err(store_failed)?;
    let bytes = plain.slice(wanted.start as usize..wanted.end as usize);
    Ok(counted(bytes, memory))
}
