//! Lets different tasks read and write one stream.
//!
//! With `tokio::io::split`, a thread that stalls in a write would block the thread that reads. Here a
//! half that finds the stream in use is woken later.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

pub(super) trait Stream: AsyncRead + AsyncWrite + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + Send + 'static> Stream for S {}

struct Slot {
    /// Taken for the length of one poll.
    stream: Option<Pin<Box<dyn Stream>>>,
    other_half: Option<Waker>,
}

/// Dropping it closes the stream.
pub(super) struct ReadHalf(Arc<Mutex<Slot>>);

pub(super) struct WriteHalf(Weak<Mutex<Slot>>);

pub(super) fn split(stream: impl Stream) -> (ReadHalf, WriteHalf) {
    let slot = Arc::new(Mutex::new(Slot { stream: Some(Box::pin(stream)), other_half: None }));
    let write_half = WriteHalf(Arc::downgrade(&slot));
    (ReadHalf(slot), write_half)
}

fn poll_in<T>(
    slot: &Mutex<Slot>,
    cx: &mut Context,
    poll: impl FnOnce(Pin<&mut dyn Stream>, &mut Context) -> Poll<T>,
) -> Poll<T> {
    let mut locked = slot.lock();
    let Some(mut stream) = locked.stream.take() else {
        locked.other_half = Some(cx.waker().clone());
        return Poll::Pending;
    };
    drop(locked);
    let polled = poll(stream.as_mut(), cx);
    let free = Slot { stream: Some(stream), other_half: None };
    let Slot { other_half, .. } = std::mem::replace(&mut *slot.lock(), free);
    other_half.into_iter().for_each(Waker::wake);
    polled
}

impl AsyncRead for ReadHalf {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        poll_in(&self.0, cx, |stream, cx| stream.poll_read(cx, out))
    }
}

impl WriteHalf {
    fn slot(&self) -> io::Result<Arc<Mutex<Slot>>> {
        self.0.upgrade().ok_or_else(|| io::ErrorKind::BrokenPipe.into())
    }
}

impl AsyncWrite for WriteHalf {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        data: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        poll_in(&*self.slot()?, cx, |stream, cx| stream.poll_write_vectored(cx, data))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        poll_in(&*self.slot()?, cx, AsyncWrite::poll_flush)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        poll_in(&*self.slot()?, cx, AsyncWrite::poll_shutdown)
    }
}
