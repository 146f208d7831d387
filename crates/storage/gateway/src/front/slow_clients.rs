//! Gives up on clients that send or read too slowly, so that they cannot hold buffers for ever.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

/// A client must move this much within each timeout, so a trickle counts as silence.
const STEP_BYTES: usize = 64 << 10;

/// Counts only the time spent waiting for the client.
pub(super) struct Allowance {
    timeout: Duration,
    step_bytes: usize,
    step_waited: Duration,
    waiting: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Allowance {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, step_bytes: 0, step_waited: Duration::ZERO, waiting: None }
    }

    /// To be polled when the client is not ready. Ready once it has had its time.
    pub fn poll_exhausted(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let left = self.timeout.saturating_sub(self.step_waited);
        let start = || (Instant::now(), Box::pin(tokio::time::sleep(left)));
        self.waiting.get_or_insert_with(start).1.as_mut().poll(cx)
    }

    /// Returns how long these bytes were waited for.
    pub fn progress(&mut self, bytes: usize) -> Duration {
        let waited = self.waiting.take().map_or(Duration::ZERO, |(since, _)| since.elapsed());
        self.step_waited += waited;
        self.step_bytes += bytes;
        if self.step_bytes >= STEP_BYTES {
            (self.step_bytes, self.step_waited) = (0, Duration::ZERO);
        }
        waited
    }
}

/// A stream whose writes fail when the peer reads too slowly.
pub(super) struct WriteTimeout<S> {
    stream: S,
    allowance: Allowance,
}

impl<S> WriteTimeout<S> {
    pub fn new(stream: S, timeout: Duration) -> Self {
        Self { stream, allowance: Allowance::new(timeout) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WriteTimeout<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WriteTimeout<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(written) = Pin::new(&mut self.stream).poll_write_vectored(cx, slices)?
        else {
            ready!(self.allowance.poll_exhausted(cx));
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        };
        self.allowance.progress(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn send_to_reader_of(bytes_per_s: usize) -> io::Result<()> {
        let (near, mut far) = tokio::io::duplex(bytes_per_s);
        tokio::spawn(async move {
            while far.read_exact(&mut vec![0; bytes_per_s]).await.is_ok() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        WriteTimeout::new(near, Duration::from_secs(30)).write_all(&vec![0; 1 << 20]).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_is_served_and_a_trickle_is_not() {
        assert!(send_to_reader_of(4096).await.is_ok());
        assert_eq!(send_to_reader_of(1024).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
