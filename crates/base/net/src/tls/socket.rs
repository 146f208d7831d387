//! The TCP socket under TLS. It reads in large pieces, and notes signs of life.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_BYTES: usize = 256 << 10;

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
/// So once a read has filled what it asked for, the rest comes through a large buffer. That exists
/// only while it holds something, so idle connections stay small.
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
        let this = self.get_mut();
        if this.buffer.is_empty() && !this.expects_more {
            ready!(Pin::new(&mut this.tcp).poll_read(cx, out))?;
            this.expects_more = out.remaining() == 0;
            this.pulse.beat();
            return Poll::Ready(Ok(()));
        }
        if this.buffer.is_empty() {
            ready!(this.tcp.poll_read_ready(cx))?;
            let mut buffer = Vec::with_capacity(READ_BYTES);
            ready!(tokio_util::io::poll_read_buf(Pin::new(&mut this.tcp), cx, &mut buffer))?;
            this.expects_more = buffer.len() >= out.remaining();
            (this.buffer, this.consumed) = (buffer, 0);
            this.pulse.beat();
        }
        let end = this.buffer.len().min(this.consumed + out.remaining());
        out.put_slice(&this.buffer[this.consumed..end]);
        this.consumed = end;
        if end == this.buffer.len() {
            this.buffer = Vec::new();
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
