//! Streams the selected bytes of a version, reading a few chunks ahead.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use keyfall_objects::{ChunkPage, Piece, Query, Selected};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::ChunkRef;
use keyfall_types::TenantId;
use s3s::S3Result;
use tokio_util::task::AbortOnDropHandle;

use super::Backend;
use crate::error::unavailable;
use crate::panics::uncontained;

type Slice = (ChunkRef, Range<u32>);

struct Download {
    backend: Arc<Backend>,
    name: ObjectName,
    reading: VecDeque<AbortOnDropHandle<S3Result<Bytes>>>,
    /// Known chunks that are not yet being read.
    slices: VecDeque<Slice>,
    /// What the catalog has yet to be asked about.
    pieces: VecDeque<Piece>,
}

/// Reads the first chunk before it returns, so that most failures can still be told in a status.
pub(crate) async fn download(
    backend: &Arc<Backend>,
    name: ObjectName,
    selected: Selected,
) -> S3Result<impl Stream<Item = S3Result<Bytes>> + Send + Unpin + use<>> {
    let mut download = Download {
        backend: backend.clone(),
        name,
        reading: VecDeque::new(),
        slices: selected.first.slices.into(),
        pieces: selected.first.rest.into_iter().chain(selected.later).collect(),
    };
    let first = download.next().await?;
    let rest = (!download.is_finished()).then(|| {
        Box::pin(stream::try_unfold(download, |mut download| async move {
            Ok(download.next().await?.map(|bytes| (bytes, download)))
        }))
    });
    Ok(stream::iter(first.map(Ok)).chain(stream::iter(rest).flatten()))
}

impl Download {
    fn is_finished(&self) -> bool {
        self.reading.is_empty() && self.slices.is_empty() && self.pieces.is_empty()
    }

    async fn next(&mut self) -> S3Result<Option<Bytes>> {
        let tenant = self.name.tenant;
        while self.backend.may_add_chunk(self.reading.len())
            && let Some(slice) = self.next_slice().await?
        {
            let read = read(self.backend.clone(), tenant, slice);
            if self.is_finished() {
                // The only chunk needs no task of its own.
                return read.await.map(Some);
            }
            self.reading.push_back(AbortOnDropHandle::new(tokio::spawn(read)));
        }
        let Some(oldest) = self.reading.pop_front() else { return Ok(None) };
        oldest.await.map_err(|error| unavailable("store", error))?.map(Some)
    }

    async fn next_slice(&mut self) -> S3Result<Option<Slice>> {
        if self.slices.is_empty()
            && let Some(piece) = self.pieces.pop_front()
        {
            let page: ChunkPage =
                self.backend.read(Query::Chunks(self.name.clone(), piece)).await?;
            self.slices = page.slices.into();
            page.rest.into_iter().for_each(|rest| self.pieces.push_front(rest));
        }
        Ok(self.slices.pop_front())
    }
}

async fn read(backend: Arc<Backend>, tenant: TenantId, (chunk, wanted): Slice) -> S3Result<Bytes> {
    Ok(backend.read_chunk(tenant, &chunk).await?.slice(wanted.start as usize..wanted.end as usize))
}

impl Backend {
    pub async fn read_chunk(&self, tenant: TenantId, chunk: &ChunkRef) -> S3Result<Bytes> {
        let plain = uncontained(pin!(self.replicas.read(tenant, chunk))).await;
        plain.map_err(|error| unavailable("store", error))
    }
}
