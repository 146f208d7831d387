//! Gives up on clients that send or read too slowly, so that they cannot hold buffers for ever.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::Errno;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::time::{Instant, Sleep};

/// A client must move this much within each timeout, so a trickle counts as silence.
const STEP_BYTES: usize = 64 << 10;
/// How often within one timeout a full socket is tried again.
const TRIES_PER_TIMEOUT: u32 = 16;

/// A reader's kernel makes its progress known only after up to this many steps.
const HIDDEN_STEPS: u32 = 8;

/// Counts only the time spent waiting for the client.
pub struct Allowance {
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

    /// For the present step.
    fn waited(&self) -> Duration {
        self.step_waited
            + self.waiting.as_ref().map_or(Duration::ZERO, |(since, _)| since.elapsed())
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

/// Reads to the end of `stream`, unless that comes too slowly.
pub async fn discard_rest(
    stream: &mut (impl AsyncRead + Unpin),
    timeout: Duration,
) -> io::Result<()> {
    loop {
        let (mut step, mut sink) = (stream.take(STEP_BYTES as u64), tokio::io::sink());
        if tokio::time::timeout(timeout, tokio::io::copy(&mut step, &mut sink)).await?? == 0 {
            return Ok(());
        }
    }
}

/// A stream whose writes fail when the peer reads too slowly.
///
/// For several timeouts a slow reader looks like one that has stopped. Both are given that long,
/// unless the node needs what they hold.
pub struct WriteTimeout<S> {
    stream: S,
    allowance: Allowance,
    timeout: Duration,
    is_crowded: Box<dyn Fn() -> bool + Send + Sync>,
    next_try: Option<Pin<Box<Sleep>>>,
}

impl<S> WriteTimeout<S> {
    pub fn new(
        stream: S,
        timeout: Duration,
        is_crowded: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let allowance = Allowance::new(timeout.saturating_mul(HIDDEN_STEPS));
        Self { stream, allowance, timeout, is_crowded: Box::new(is_crowded), next_try: None }
    }
}

crate::read_through!(WriteTimeout);

impl<S: AsFd> WriteTimeout<S> {
    /// Linux calls a socket writable only once much of its buffer is free, which may be over a
    /// megabyte. It takes bytes as soon as any have left, and so shows a slow reader's progress.
    fn poll_write_unasked(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            match rustix::io::writev(&self.stream, slices) {
                Err(Errno::AGAIN) => {}
                outcome => return Poll::Ready(outcome.map_err(Into::into)),
            }
            if self.allowance.poll_exhausted(cx).is_ready()
                || self.allowance.waited() >= self.timeout && (self.is_crowded)()
            {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            let pause = || Box::pin(tokio::time::sleep(self.timeout / TRIES_PER_TIMEOUT));
            ready!(self.next_try.get_or_insert_with(pause).as_mut().poll(cx));
            self.next_try = None;
        }
    }
}

impl<S: AsyncWrite + AsFd + Unpin> AsyncWrite for WriteTimeout<S> {
    crate::write_as_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = match Pin::new(&mut self.stream).poll_write_vectored(cx, slices)? {
            Poll::Ready(written) => written,
            Poll::Pending => ready!(self.poll_write_unasked(cx, slices))?,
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
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// The reader takes `bytes` at once, every so many `seconds`.
    async fn send_to_reader(
        bytes: usize,
        seconds: u64,
        is_crowded: bool,
    ) -> Result<(), io::ErrorKind> {
        let (near, mut far) = tokio::net::UnixStream::pair().unwrap();
        tokio::spawn(async move {
            while far.read_exact(&mut vec![0; bytes]).await.is_ok() {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
            }
        });
        let mut near = WriteTimeout::new(near, Duration::from_secs(30), move || is_crowded);
        near.write_all(&vec![0; 1 << 20]).await.map_err(|error| error.kind())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_reader_is_served_and_a_trickle_is_not() {
        assert_eq!(send_to_reader(4096, 1, true).await, Ok(()));
        assert_eq!(send_to_reader(1024, 1, true).await, Err(io::ErrorKind::TimedOut));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_whose_progress_shows_late_is_served_unless_the_node_is_crowded() {
        assert_eq!(send_to_reader(256 << 10, 100, false).await, Ok(()));
        assert_eq!(send_to_reader(256 << 10, 100, true).await, Err(io::ErrorKind::TimedOut));
        assert_eq!(send_to_reader(256 << 10, 300, false).await, Err(io::ErrorKind::TimedOut));
    }
}
