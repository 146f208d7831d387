//! The TCP socket under TLS. It reads in large pieces, and notes signs of life.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BYTES: usize = 256 << 10;

thread_local! {
    /// The allocator keeps no block this large at hand. It has held only ciphertext.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Counts up whenever the peer shows that it is there.
#[derive(Clone, Default)]
pub(super) struct Pulse(Arc<AtomicU64>);

impl Pulse {
    pub fn count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    fn beat(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

/// rustls asks for as little as 4 KiB at a time, which would cost a chunk dozens of system calls.
/// So once a read has filled what it asked for, the rest comes through a large buffer. The socket has
/// that only while it holds something, so idle connections stay small.
pub(super) struct Socket {
    tcp: TcpStream,
    buffer: Vec<u8>,
    consumed: usize,
    expects_more: bool,
    write_blocked: bool,
    pulse: Pulse,
}

impl Socket {
    pub fn new(tcp: TcpStream, pulse: Pulse) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        Ok(Self {
            tcp,
            buffer: Vec::new(),
            consumed: 0,
            expects_more: false,
            write_blocked: false,
            pulse,
        })
    }

    /// From now on the caller's runtime watches the socket, and not the one that opened it.
    pub fn adopt(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = self.get_mut().poll_fill(cx, out);
        if read.is_pending() {
            // rustls decrypts in this buffer, and an idle connection would keep its last keys there.
            out.initialize_unfilled().fill(0);
        }
        read
    }
}

impl Socket {
    fn poll_fill(&mut self, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() && !self.expects_more {
            ready!(Pin::new(&mut self.tcp).poll_read(cx, out))?;
            self.expects_more = out.remaining() == 0;
            self.pulse.beat();
            return Poll::Ready(Ok(()));
        }
        if self.buffer.is_empty() {
            ready!(self.tcp.poll_read_ready(cx))?;
            let mut buffer = SPARE_BUFFER.take();
            buffer.clear();
            buffer.reserve_exact(READ_BYTES);
            ready!(tokio_util::io::poll_read_buf(Pin::new(&mut self.tcp), cx, &mut buffer))?;
            self.expects_more = buffer.len() >= out.remaining();
            (self.buffer, self.consumed) = (buffer, 0);
            self.pulse.beat();
        }
        let end = self.buffer.len().min(self.consumed + out.remaining());
        out.put_slice(&self.buffer[self.consumed..end]);
        self.consumed = end;
        if end == self.buffer.len() {
            SPARE_BUFFER.set(std::mem::take(&mut self.buffer));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        data: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.tcp).poll_write_vectored(cx, data);
        // A full socket drains only if the peer acknowledges, so a slow link is not taken for dead.
        if self.write_blocked && written.is_ready() {
            self.pulse.beat();
        }
        self.write_blocked = written.is_pending();
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
