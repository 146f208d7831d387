//! A request's body on its way from hyper to s3s.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use hyper::body::{Body, Frame, SizeHint};
use keyfall_objects::Algorithm;
use parking_lot::{Mutex, MutexGuard};
use s3s::{S3Error, S3Result, StdError, s3_error};

use super::aws_chunked::Reframer;
use super::slow_clients::Allowance;
use crate::admission::Pass;
use crate::budget::Share;
use crate::checksum::{self, Claims, Digests, Hasher};
use crate::error::{lacking, sha256_mismatch};

/// What the layers on either side of s3s tell each other about one request.
#[derive(Clone)]
pub(super) struct Exchange(Arc<Mutex<ExchangeState>>);

#[derive(Default)]
pub(super) struct ExchangeState {
    /// Why the body failed. It replaces s3s's answer, which would be `InternalError`.
    pub failure: Option<S3Error>,
    pub body_unread: bool,
    pub received_bytes: u64,
    pub waited_for_client: Duration,
    /// Whether the request's latency counts as the foreground's.
    pub is_timed: bool,
    /// Set if s3s will read the body itself.
    pub document: Option<DocumentCheck>,
    pub document_memory: Option<Share>,
    pub pass: Option<Pass>,
}

impl Exchange {
    pub fn new(body: &s3s::Body) -> Self {
        let body_unread = !body.is_end_stream();
        Self(Arc::new(Mutex::new(ExchangeState { body_unread, ..ExchangeState::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, ExchangeState> {
        self.0.lock()
    }
}

/// Checks an XML body against its headers, which s3s does not.
pub(super) struct DocumentCheck {
    claims: Claims,
    digests: Digests,
    sha256: Option<([u8; 32], Hasher)>,
    /// How much of `CDATA_START` the body ends with, or all of it once it has been seen.
    cdata_bytes: usize,
}

/// s3s skips such a section, so `<Key>a<![CDATA[b]]></Key>` would delete the object `a`.
const CDATA_START: &[u8] = b"<![";

impl DocumentCheck {
    pub fn new(claims: Claims, headers: &HeaderMap) -> Self {
        let digests = Digests::new(claims.algorithm().unwrap_or(checksum::DEFAULT));
        let signed = headers.get("x-amz-content-sha256");
        let signed = signed.and_then(|value| hex::FromHex::from_hex(value).ok());
        let sha256 = signed.map(|hash| (hash, Hasher::new(Algorithm::Sha256)));
        Self { claims, digests, sha256, cdata_bytes: 0 }
    }

    fn update(&mut self, bytes: &[u8]) {
        self.digests.update(bytes);
        self.sha256.iter_mut().for_each(|(_, hasher)| hasher.update(bytes));
        for byte in bytes {
            self.cdata_bytes = match CDATA_START.get(self.cdata_bytes) {
                None => break,
                Some(next) if next == byte => self.cdata_bytes + 1,
                Some(_) => usize::from(*byte == CDATA_START[0]),
            };
        }
    }

    fn finish(self) -> S3Result {
        if self.sha256.is_some_and(|(signed, hasher)| hasher.finish() != signed) {
            return Err(sha256_mismatch());
        }
        if self.cdata_bytes == CDATA_START.len() {
            return Err(lacking("CDATA sections; escape the text instead"));
        }
        let (md5, checksum) = self.digests.finish();
        self.claims.check(md5, &checksum, None)
    }
}

pub(super) struct RequestBody {
    incoming: s3s::Body,
    exchange: Exchange,
    allowance: Allowance,
    reframer: Option<Reframer>,
    reframed: VecDeque<Bytes>,
}

impl RequestBody {
    pub fn new(
        incoming: s3s::Body,
        head: &HeaderMap,
        exchange: Exchange,
        timeout: Duration,
    ) -> Self {
        let reframer =
            head.get("x-amz-content-sha256").and_then(|form| Reframer::new(form.as_bytes()));
        let allowance = Allowance::new(timeout);
        Self { incoming, exchange, allowance, reframer, reframed: VecDeque::new() }
    }

    fn poll_bytes(&mut self, cx: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        loop {
            if let Some(bytes) = self.reframed.pop_front() {
                return Poll::Ready(Ok(Some(bytes)));
            }
            match (ready!(self.poll_client(cx))?, &mut self.reframer) {
                (Some(bytes), Some(reframer)) => reframer.push(bytes, &mut self.reframed)?,
                (bytes, _) => return Poll::Ready(Ok(bytes)),
            }
        }
    }

    fn poll_client(&mut self, cx: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        let polled = Pin::new(&mut self.incoming).poll_frame(cx);
        self.exchange.lock().pass.iter_mut().for_each(|pass| pass.set_working(polled.is_ready()));
        let Poll::Ready(frame) = polled else {
            ready!(self.allowance.poll_exhausted(cx));
            return Poll::Ready(Err(s3_error!(RequestTimeout, "The body arrived too slowly.")));
        };
        let frame =
            frame.transpose().map_err(|_| s3_error!(IncompleteBody, "The body broke off."))?;
        let bytes = frame.map(|frame| frame.into_data().unwrap_or_default());
        let received = bytes.as_deref().unwrap_or_default();
        let mut state = self.exchange.lock();
        state.received_bytes += received.len() as u64;
        state.waited_for_client += self.allowance.progress(received.len());
        state.document.iter_mut().for_each(|document| document.update(received));
        if bytes.is_none() || self.incoming.is_end_stream() {
            state.body_unread = false;
            state.document.take().map_or(Ok(()), DocumentCheck::finish)?;
        }
        Poll::Ready(Ok(bytes))
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let bytes = ready!(self.poll_bytes(cx)).map_err(|failure| {
            self.exchange.lock().failure = Some(failure);
            StdError::from("the request's body was refused")
        });
        Poll::Ready(bytes.map(|bytes| bytes.map(Frame::data)).transpose())
    }

    fn size_hint(&self) -> SizeHint {
        if self.reframer.is_some() { SizeHint::new() } else { self.incoming.size_hint() }
    }
}
