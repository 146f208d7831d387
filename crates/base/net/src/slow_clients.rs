//! Gives up on clients that send or read too slowly, so that they cannot hold buffers for ever.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::ioctl::{Getter, Opcode, ioctl};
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

/// How often a flush looks whether the socket has sent everything.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Keeps things until all that was written before has left this host, or never will.
#[derive(Clone, Default)]
pub struct UntilSent(Arc<Mutex<Vec<Box<dyn Send>>>>);

impl UntilSent {
    pub fn keep(&self, thing: impl Send + 'static) {
        self.0.lock().push(Box::new(thing));
    }
}

/// The bytes of a TCP socket that wait for the peer to make room. Zero for any other socket.
#[expect(unsafe_code, reason = "no library has this request")]
fn unsent_bytes(socket: impl AsFd) -> usize {
    const SIOCOUTQNSD: Opcode = 0x894B;
    // SAFETY: This request only writes one `int`.
    let bytes = unsafe { ioctl(socket, Getter::<SIOCOUTQNSD, std::ffi::c_int>::new()) };
    bytes.map_or(0, |it| it as usize)
}

/// A stream whose writes fail when the peer reads too slowly.
///
/// For several timeouts a slow reader looks like one that has stopped. Both are given that long,
/// unless the node needs what they hold.
pub struct WriteTimeout<S: AsFd> {
    stream: S,
    allowance: Allowance,
    timeout: Duration,
    is_crowded: Box<dyn Fn() -> bool + Send + Sync>,
    next_try: Option<Pin<Box<Sleep>>>,
    until_sent: UntilSent,
    /// As of the last look during a flush.
    unsent: usize,
}

impl<S: AsFd> WriteTimeout<S> {
    pub fn new(
        stream: S,
        timeout: Duration,
        is_crowded: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let allowance = Allowance::new(timeout.saturating_mul(HIDDEN_STEPS));
        let (is_crowded, until_sent) = (Box::new(is_crowded), UntilSent::default());
        Self { stream, allowance, timeout, is_crowded, next_try: None, until_sent, unsent: 0 }
    }

    /// While that keeps anything, a flush waits for the socket's own buffer too.
    pub fn until_sent(&self) -> UntilSent {
        self.until_sent.clone()
    }
}

impl<S: AsFd> Drop for WriteTimeout<S> {
    fn drop(&mut self) {
        // Otherwise the kernel would go on sending after the close.
        if !self.until_sent.0.lock().is_empty() && unsent_bytes(&self.stream) > 0 {
            _ = socket2::SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        }
    }
}

crate::read_through!(WriteTimeout, AsFd);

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
            ready!(self.poll_pause(cx, self.timeout / TRIES_PER_TIMEOUT))?;
        }
    }

    fn poll_sent(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.until_sent.0.lock().is_empty() {
            let before = std::mem::replace(&mut self.unsent, unsent_bytes(&self.stream));
            if self.unsent < before {
                self.allowance.progress(before - self.unsent);
            }
            match self.unsent {
                0 => self.until_sent.0.lock().clear(),
                _ => ready!(self.poll_pause(cx, LOOK_EVERY))?,
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Waits before the next try, or fails if the reader has had its time.
    fn poll_pause(&mut self, cx: &mut Context<'_>, pause: Duration) -> Poll<io::Result<()>> {
        if self.allowance.poll_exhausted(cx).is_ready()
            || self.allowance.waited() >= self.timeout && (self.is_crowded)()
        {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        let next_try = self.next_try.get_or_insert_with(|| Box::pin(tokio::time::sleep(pause)));
        // A longer pause may be left over from a write.
        if next_try.deadline() > Instant::now() + pause {
            next_try.as_mut().reset(Instant::now() + pause);
        }
        ready!(next_try.as_mut().poll(cx));
        self.next_try = None;
        Poll::Ready(Ok(()))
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
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.poll_sent(cx)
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
