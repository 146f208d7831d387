//! A request's body on its way from hyper to s3s.

use std::ops::RangeInclusive;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use http::{HeaderMap, HeaderValue};
use hyper::body::{Body, Frame};
use keyfall_net::slow_clients::Allowance;
use keyfall_objects::Algorithm;
use keyfall_types::TenantId;
use parking_lot::{Mutex, MutexGuard};
use s3s::{S3Error, S3Result, StdError, s3_error};

use super::aws_chunked::Decoder;
use super::documents::Document;
use super::form::{self, Form};
use super::key_watch::KeyWatch;
use super::signature::{Chain, PAYLOAD_HEADER, UNSIGNED_PAYLOAD};
use super::unparsed::BusyConnection;
use crate::admission::{Pass, Requester};
use crate::api::{Caller, Trailers, number_header};
use crate::budget::Share;
use crate::checksum::Hasher;
use crate::error::sha256_mismatch;
use crate::rates::{Pace, Throttle};

/// What the layers on either side of s3s tell each other about one request.
#[derive(Clone)]
pub(crate) struct Exchange(Arc<Mutex<ExchangeState>>);

#[derive(Default)]
pub(super) struct ExchangeState {
    /// Why the body failed. It replaces s3s's answer, which would be `InternalError`.
    pub failure: Option<S3Error>,
    /// Once its signature holds.
    pub access_key: Option<String>,
    pub tenant: Option<TenantId>,
    /// The operation and what it is on, once s3s has read those.
    pub target: Option<super::logging::Target>,
    pub touched: Option<crate::api::Touched>,
    pub body_unread: bool,
    pub received_bytes: u64,
    /// Those of them that are an object's or a part's.
    pub object_bytes: u64,
    /// Or for its tenant's rates.
    pub waited_for_client: Duration,
    /// Whether the request's latency counts as the foreground's.
    pub is_timed: bool,
    /// Set if s3s will read the body itself.
    pub document: Option<Document>,
    pub document_memory: Option<Share>,
    pub pass: Option<Pass>,
    pub connection: Option<BusyConnection>,
    pub throttle: Option<Throttle>,
    /// The request was refused for its tenant's rates, which is no failure of this node.
    pub is_over_rate: bool,
    pub cors_headers: Option<HeaderMap>,
    pub request_id: u64,
    pub is_form: bool,
    /// The access key that a form names, whether or not its signature holds.
    pub key_in_form: Option<String>,
    /// The XML body as s3s got it.
    pub checked_document: Option<Bytes>,
}

pub(super) fn request_id_text(id: u64) -> String {
    format!("{id:016X}")
}

impl ExchangeState {
    pub fn note_form(&mut self, form: &Form) {
        self.target = Some(super::logging::Target::new(Some(form::OPERATION), &form.path()));
        self.key_in_form = form.access_key().map(String::from);
    }

    pub fn request_id(&self) -> String {
        request_id_text(self.request_id)
    }
}

impl Exchange {
    pub fn new(body: &s3s::Body) -> Self {
        let body_unread = !body.is_end_stream();
        Self(Arc::new(Mutex::new(ExchangeState {
            body_unread,
            request_id: rand::random(),
            ..ExchangeState::default()
        })))
    }

    pub fn request_id(&self) -> String {
        self.lock().request_id()
    }

    /// For what s3s skips in an XML body.
    pub fn document(&self) -> Option<Bytes> {
        self.lock().checked_document.clone()
    }

    /// Admission does not count the request as load meanwhile.
    pub async fn idle_during<T>(&self, wait: impl Future<Output = T>) -> T {
        let _idle = self.idle();
        wait.await
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, ExchangeState> {
        self.0.lock()
    }
}

impl Requester for Exchange {
    fn with_pass(&self, change: impl FnOnce(&mut Pass)) {
        self.lock().pass.as_mut().map(change);
    }
}

/// What the request's signature says of its body.
pub(super) enum Payload {
    Unsigned,
    Hashed {
        sha256: [u8; 32],
        hasher: Hasher,
    },
    Chunked(Box<Decoder>),
    /// A plain one that calls itself `aws-chunked`, as a copy of an object's headers may. It has a
    /// decoder for as long as it reads as chunks.
    MaybeChunked(Box<Self>, Option<Box<Decoder>>),
    /// The file of a form, with the sizes that its policy allows and its size so far.
    File {
        sizes: RangeInclusive<u64>,
        size: u64,
    },
}

impl Payload {
    /// Leaves the headers as those of the decoded body.
    pub fn of(headers: &mut HeaderMap, withheld: &HeaderMap, chain: Chain) -> S3Result<Self> {
        const DECODED_LENGTH: &str = "x-amz-decoded-content-length";
        let decoded = number_header(headers, DECODED_LENGTH);
        let sent = number_header(headers, CONTENT_LENGTH.as_str());
        let names_chunks = withheld.get(CONTENT_ENCODING).is_some_and(names_aws_chunked);
        let plain = |plain| match names_chunks {
            true => Self::MaybeChunked(Box::new(plain), Some(Decoder::new(None, u64::MAX).into())),
            false => plain,
        };
        let form = headers.get(PAYLOAD_HEADER).map(|form| form.to_str().unwrap_or_default());
        let chain = match form.unwrap_or(UNSIGNED_PAYLOAD) {
            "STREAMING-UNSIGNED-PAYLOAD-TRAILER" => None,
            "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" | "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" => {
                Some(chain)
            }
            _ if decoded.is_some() && decoded != sent => return Err(unannounced_chunks()),
            UNSIGNED_PAYLOAD => return Ok(plain(Self::Unsigned)),
            hash => {
                let sha256 = hex::FromHex::from_hex(hash).map_err(|_| {
                    s3_error!(InvalidArgument, "{PAYLOAD_HEADER} is no SHA-256, and no known word.")
                })?;
                return Ok(plain(Self::Hashed { sha256, hasher: Hasher::new(Algorithm::Sha256) }));
            }
        };
        let decoded = decoded.ok_or_else(|| {
            s3_error!(MissingContentLength, "The {DECODED_LENGTH} header is missing.")
        })?;
        headers.insert(CONTENT_LENGTH, decoded.into());
        Ok(Self::Chunked(Box::new(Decoder::new(chain, decoded))))
    }

    fn next(&mut self, input: &mut Bytes) -> S3Result<Option<Bytes>> {
        match self {
            Self::Chunked(decoder) => return decoder.next(input),
            Self::MaybeChunked(plain, decoder) => {
                let mut copy = input.clone();
                while let Some(chunks) = decoder.as_mut().filter(|_| !copy.is_empty()) {
                    if chunks.next(&mut copy).is_err() {
                        *decoder = None;
                    }
                }
                return plain.next(input);
            }
            Self::Hashed { hasher, .. } => hasher.update(input),
            Self::Unsigned => {}
            Self::File { sizes, size } => {
                *size += input.len() as u64;
                form::check_size(*size, false, sizes)?;
            }
        }
        Ok(Some(std::mem::take(input)).filter(|data| !data.is_empty()))
    }

    /// Returns the trailers.
    fn finish(self) -> S3Result<HeaderMap> {
        match self {
            Self::Chunked(mut decoder) => decoder.finish(),
            Self::MaybeChunked(_, Some(decoder)) if decoder.has_seen_last_chunk() => {
                Err(unannounced_chunks())
            }
            Self::MaybeChunked(plain, _) => plain.finish(),
            Self::Hashed { sha256, hasher } => {
                (hasher.finish() == sha256).then(HeaderMap::new).ok_or_else(sha256_mismatch)
            }
            Self::Unsigned => Ok(HeaderMap::new()),
            Self::File { sizes, size } => {
                form::check_size(size, true, &sizes).map(|()| HeaderMap::new())
            }
        }
    }
}

/// The chunks' framing would be stored as part of the object.
fn unannounced_chunks() -> S3Error {
    s3_error!(InvalidRequest, "An aws-chunked body needs a STREAMING- value in {PAYLOAD_HEADER}.")
}

fn names_aws_chunked(encodings: &HeaderValue) -> bool {
    encodings.as_bytes().split(|byte| *byte == b',').any(|name| name.trim_ascii() == b"aws-chunked")
}

/// Ends without an error only if it is what was signed.
pub(super) struct RequestBody {
    incoming: s3s::Body,
    exchange: Exchange,
    allowance: Allowance,
    /// `None` if there is no body to wait for.
    key_watch: Option<KeyWatch>,
    /// `None` after the end.
    payload: Option<Payload>,
    undecoded: Bytes,
    pace: Option<Pace>,
    pub trailers: Trailers,
}

impl RequestBody {
    pub fn new(
        incoming: s3s::Body,
        payload: Payload,
        exchange: Exchange,
        caller: &Caller,
        timeout: Duration,
    ) -> Self {
        let (allowance, (undecoded, trailers)) = (Allowance::new(timeout), Default::default());
        let pace = exchange.lock().throttle.clone().map(Pace::new);
        let key_watch = (!incoming.is_end_stream()).then(|| KeyWatch::new(caller.clone()));
        let payload = Some(payload);
        Self { incoming, exchange, allowance, key_watch, pace, payload, undecoded, trailers }
    }

    fn poll_bytes(&mut self, cx: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        self.key_watch.iter_mut().try_for_each(|watch| watch.check(cx))?;
        while let Some(payload) = &mut self.payload {
            if let Some(data) = payload.next(&mut self.undecoded)? {
                let mut state = self.exchange.lock();
                let Some(document) = &mut state.document else {
                    state.object_bytes += data.len() as u64;
                    return Poll::Ready(Ok(Some(data)));
                };
                document.push(&data)?;
                continue;
            }
            if let Some(received) = ready!(self.poll_at_pace(cx))? {
                self.undecoded = received;
            } else if let Some(payload) = self.payload.take() {
                let trailers = payload.finish()?;
                let document = self.exchange.lock().document.take();
                let document = document.map(|document| document.finish(&trailers)).transpose()?;
                self.exchange.lock().checked_document.clone_from(&document);
                self.trailers.get_or_init(|| trailers);
                return Poll::Ready(Ok(document));
            }
        }
        Poll::Ready(Ok(None))
    }

    fn poll_at_pace(&mut self, cx: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        let Some(mut pace) = self.pace.take() else { return self.poll_client(cx) };
        let polled = pace.poll_next(cx, |cx| self.poll_client(cx));
        let mut state = self.exchange.lock();
        state.pass.iter_mut().for_each(|pass| pass.set_working(polled.is_ready()));
        state.waited_for_client += std::mem::take(&mut pace.paused);
        self.pace = Some(pace);
        polled
    }

    fn poll_client(&mut self, cx: &mut Context<'_>) -> Poll<S3Result<Option<Bytes>>> {
        let polled = Pin::new(&mut self.incoming).poll_frame(cx);
        self.exchange.lock().pass.iter_mut().for_each(|pass| pass.set_working(polled.is_ready()));
        let Poll::Ready(frame) = polled else {
            ready!(self.allowance.poll_exhausted(cx));
            return Poll::Ready(Err(s3_error!(RequestTimeout, "The body arrived too slowly.")));
        };
        let frame = frame.transpose().map_err(|error| match error.downcast::<s3s::S3Error>() {
            Ok(refusal) => *refusal,
            Err(_) => s3_error!(IncompleteBody, "The body broke off."),
        })?;
        let bytes = frame.map(|frame| frame.into_data().unwrap_or_default());
        let received = bytes.as_deref().unwrap_or_default();
        let mut state = self.exchange.lock();
        state.received_bytes += received.len() as u64;
        state.waited_for_client += self.allowance.progress(received.len());
        state.body_unread = bytes.is_some() && !self.incoming.is_end_stream();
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
}
