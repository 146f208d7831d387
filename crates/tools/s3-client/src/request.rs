//! A request before it is signed.

use std::borrow::Cow;
use std::convert::Infallible;
use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::Method;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Empty, Full, StreamBody};
use hyper::body::Frame;
use md5::{Digest, Md5};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{Content, Download, Relay};

pub type Body = UnsyncBoxBody<Bytes, Infallible>;

const QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const PATH: &AsciiSet = &QUERY.remove(b'/');
const CONTENT_PIECE_BYTES: u64 = 256 << 10;

/// Any S3 request. [`Client`](crate::Client) has shorthands for the usual ones.
pub struct Request {
    pub(crate) method: Method,
    /// Percent-encoded, like the values in `query`.
    pub(crate) path: String,
    pub(crate) query: Vec<(&'static str, String)>,
    pub(crate) headers: Vec<(Cow<'static, str>, String)>,
    pub(crate) body: Body,
    pub(crate) body_bytes: u64,
    pub(crate) relay: Option<Relay>,
}

impl Request {
    /// An empty `key` addresses the bucket, and an empty `bucket` the service.
    pub fn new(method: Method, bucket: &str, key: &str) -> Self {
        let body = Empty::new().boxed_unsync();
        Self {
            method,
            path: path_of(bucket, key),
            query: Vec::new(),
            headers: Vec::new(),
            body,
            body_bytes: 0,
            relay: None,
        }
    }

    pub fn query(mut self, name: &'static str, value: &str) -> Self {
        self.query.push((name, utf8_percent_encode(value, QUERY).to_string()));
        self
    }

    /// Adds the parameter if it has a value.
    pub fn optional_query(self, name: &'static str, value: Option<&str>) -> Self {
        match value {
            Some(value) => self.query(name, value),
            None => self,
        }
    }

    /// Addresses one version, or the latest.
    pub fn version(self, version_id: Option<&str>) -> Self {
        self.optional_query("versionId", version_id)
    }

    /// Adds a signed header. `name` must be in lower case.
    pub fn header(mut self, name: impl Into<Cow<'static, str>>, value: impl Into<String>) -> Self {
        self.headers.push((name.into(), value.into()));
        self
    }

    /// Puts the version that this request writes under legal hold.
    pub fn held(self) -> Self {
        self.header("x-amz-object-lock-legal-hold", "ON")
    }

    /// Makes this PUT a copy.
    pub fn copy_of(self, bucket: &str, key: &str) -> Self {
        self.header("x-amz-copy-source", path_of(bucket, key))
    }

    pub fn body(mut self, body: Bytes) -> Self {
        self.body_bytes = body.len() as u64;
        self.body = Full::new(body).boxed_unsync();
        self
    }

    /// A body with `Content-MD5`, which S3 demands for XML and for writes under Object Lock.
    pub fn digested_body(self, body: impl Into<Bytes>) -> Self {
        let body = body.into();
        self.header("content-md5", BASE64_STANDARD.encode(Md5::digest(&body))).body(body)
    }

    /// A body with a CRC32, which Object Lock accepts in place of the far slower MD5.
    pub fn checksummed_body(self, body: Bytes) -> Self {
        let crc = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, &body) as u32;
        self.header("x-amz-checksum-crc32", BASE64_STANDARD.encode(crc.to_be_bytes())).body(body)
    }

    /// A body that is passed on while it arrives. If it breaks off, so does this request.
    pub fn relayed_body(mut self, download: Download, bytes: u64) -> (Self, Relay) {
        let relay = Relay::default();
        self.body_bytes = bytes;
        self.body = relay.clone().body_of(download);
        self.relay = Some(relay.clone());
        (self, relay)
    }

    /// A body that is generated while it is sent, so that its size costs no memory.
    pub fn content(mut self, content: Content, range: Range<u64>) -> Self {
        self.body_bytes = range.end - range.start;
        let end = range.end;
        let pieces = range.step_by(CONTENT_PIECE_BYTES as usize).map(move |start| {
            Ok(Frame::data(content.slice(start..end.min(start + CONTENT_PIECE_BYTES))))
        });
        self.body = StreamBody::new(futures::stream::iter(pieces)).boxed_unsync();
        self
    }
}

fn path_of(bucket: &str, key: &str) -> String {
    let separator = if key.is_empty() { "" } else { "/" };
    format!("/{}{separator}{}", utf8_percent_encode(bucket, QUERY), utf8_percent_encode(key, PATH))
}
