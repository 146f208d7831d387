//! Computes a body's digests beside its receipt and its copies, so that neither waits for MD5.

use bytes::Bytes;
use futures::future::{Either, Ready, ready};
use keyfall_objects::{Algorithm, Checksum};
use s3s::S3Result;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::checksum::Digests;
use crate::error::unavailable;

/// MD5 takes about 35 us for this much, which is less than a task costs.
const INLINE_BYTES: usize = 16 << 10;
/// Half a millisecond's work, which is as long as other requests should have to wait.
const STEP_BYTES: usize = 256 << 10;

/// The digests of all chunks so far, or the task that is adding the latest.
pub(super) struct Hashing(Either<Ready<Result<Digests, JoinError>>, AbortOnDropHandle<Digests>>);

impl Hashing {
    pub fn new(algorithm: Algorithm) -> Self {
        Self::idle(Digests::new(algorithm))
    }

    fn idle(digests: Digests) -> Self {
        Self(Either::Left(ready(Ok(digests))))
    }

    /// Waits only for the chunk before.
    pub async fn add(&mut self, chunk: Bytes) -> S3Result {
        let mut digests = self.take().await?;
        if chunk.len() <= INLINE_BYTES {
            digests.update(&chunk);
            *self = Self::idle(digests);
            return Ok(());
        }
        self.0 = Either::Right(AbortOnDropHandle::new(tokio::spawn(async move {
            for (nth, step) in chunk.chunks(STEP_BYTES).enumerate() {
                if nth > 0 {
                    tokio::task::yield_now().await;
                }
                digests.update(step);
            }
            digests
        })));
        Ok(())
    }

    pub async fn finish(mut self) -> S3Result<([u8; 16], Checksum)> {
        Ok(self.take().await?.finish())
    }

    async fn take(&mut self) -> S3Result<Digests> {
        (&mut self.0).await.map_err(|error| unavailable("store", error))
    }
}
