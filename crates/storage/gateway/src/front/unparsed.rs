//! Writes what hyper has no hook for: `100 Continue` for an empty body, and a request id in hyper's own
//! refusals of requests that it cannot parse. Those are all that it writes while no answer is under way.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http::Response;
use hyper::body::{Frame, SizeHint};
use s3s::{Body, HttpResponse, StdError};
use tokio::io::AsyncWrite;

use super::REQUEST_ID;
use super::body::request_id_text;
use crate::budget::Share;

/// Of one connection.
#[derive(Default)]
pub(super) struct Answers {
    /// Those of which hyper has not yet taken the last byte.
    open: AtomicUsize,
    /// hyper may still have bytes of one in its buffer.
    are_unflushed: AtomicBool,
    owes_continue: AtomicBool,
}

impl Answers {
    /// Puts `100 Continue` before the next answer. False if an earlier answer is still on its way.
    pub fn try_continue(&self) -> bool {
        let is_next = !self.are_unflushed.load(Relaxed);
        self.owes_continue.store(is_next, Relaxed);
        is_next
    }
}

/// A connection's place in its tenant's share, from the request until the end of the answer.
#[derive(Clone)]
pub(super) struct BusyConnection {
    pub _share: Arc<Share>,
}

/// A body that counts as open until it is dropped.
pub(super) struct Answer {
    body: Body,
    _busy: Option<BusyConnection>,
    answers: Arc<Answers>,
}

impl Answer {
    /// Call this as soon as the request is there.
    pub fn begin(answers: &Arc<Answers>) -> Self {
        answers.open.fetch_add(1, Relaxed);
        answers.are_unflushed.store(true, Relaxed);
        Self { body: Body::empty(), _busy: None, answers: answers.clone() }
    }

    pub fn with(mut self, mut response: HttpResponse) -> Response<Self> {
        self._busy = response.extensions_mut().remove();
        response.map(|body| {
            self.body = body;
            self
        })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.answers.open.fetch_sub(1, Relaxed);
    }
}

impl hyper::body::Body for Answer {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

pub(super) struct Identifying<S> {
    stream: S,
    answers: Arc<Answers>,
    /// It goes out before hyper's next write or flush.
    own: Bytes,
}

impl<S> Identifying<S> {
    pub fn new(stream: S, answers: Arc<Answers>) -> Self {
        Self { stream, answers, own: Bytes::new() }
    }

    fn take_if_refusal(&mut self, bytes: &[u8]) -> Option<usize> {
        if self.answers.are_unflushed.load(Relaxed) {
            return None;
        }
        let head = bytes.strip_suffix(b"\r\n\r\n")?;
        let request_id = request_id_text(rand::random());
        tracing::info!(request_id, "refused a request that cannot be parsed");
        let end = format!("\r\n{REQUEST_ID}: {request_id}\r\n\r\n");
        self.own = [head, end.as_bytes()].concat().into();
        Some(bytes.len())
    }
}

impl<S: AsyncWrite + Unpin> Identifying<S> {
    fn poll_send_own(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.own.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.own))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.own.advance(written),
            }
        }
        Poll::Ready(Ok(()))
    }
}

keyfall_net::read_through!(Identifying);

impl<S: AsyncWrite + Unpin> AsyncWrite for Identifying<S> {
    keyfall_net::write_as_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.answers.owes_continue.swap(false, Relaxed) {
            self.own = Bytes::from_static(b"HTTP/1.1 100 Continue\r\n\r\n");
        }
        ready!(self.poll_send_own(cx))?;
        match slices.first().and_then(|first| self.take_if_refusal(first)) {
            Some(taken) => Poll::Ready(Ok(taken)),
            None => Pin::new(&mut self.stream).poll_write_vectored(cx, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // hyper flushes only once its own buffer is empty.
        if self.answers.open.load(Relaxed) == 0 {
            self.answers.are_unflushed.store(false, Relaxed);
        }
        ready!(self.poll_send_own(cx))?;
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
