//! Makes each request's record for the access log, and counts it for its tenant's bill.

use std::borrow::Cow;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, HOST};
use http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use hyper::body::{Frame, SizeHint};
use keyfall_access_log::{Download, Refusal};
use keyfall_net::slow_clients::UntilSent;
use keyfall_proto::access_log::{AccessRecord, COPYING, LoggedObject, NO_ANSWER, NO_TENANT};
use keyfall_proto::usage::Traffic;
use keyfall_types::TenantId;
use percent_encoding::percent_decode_str;
use prometheus_client::metrics::counter::Counter;
use s3s::dto::CopySource;
use s3s::path::{S3Path, parse_virtual_hosted_style};
use s3s::{Body, HttpResponse, StdError};

use super::body::{Exchange, ExchangeState};
use super::{Front, REQUEST_ID, form, guards, metrics};
use crate::api::{self, number_header};
use crate::config::AddressRange;

/// Of an access key or a version id. Nothing longer is either.
const MAX_ID_BYTES: usize = 256;

/// The connection that a request came by.
#[derive(Clone)]
pub(super) struct Connection {
    pub peer: IpAddr,
    pub is_tls: bool,
    pub until_sent: UntilSent,
}

/// What a request asks for.
#[derive(Clone)]
pub(super) struct Target {
    operation: Option<String>,
    bucket: Option<String>,
    key: Option<String>,
}

impl Target {
    pub fn new(operation: Option<&str>, path: &S3Path) -> Self {
        let [operation, bucket, key] = [operation, path.get_bucket_name(), path.get_object_key()]
            .map(|it| it.map(String::from));
        Self { operation, bucket, key }
    }
}

pub(super) fn label_of(target: Option<&Target>) -> metrics::Operation {
    match target.and_then(|target| target.operation.as_deref()) {
        Some(form::OPERATION) => form::OPERATION,
        name => name.and_then(api::known_operation).unwrap_or("Other"),
    }
}

/// Goes into the log when it is dropped, so a request that is cut short has its record too.
pub(super) struct LogEntry {
    front: Arc<Front>,
    exchange: Exchange,
    record: AccessRecord,
    method: Method,
    uri: Uri,
    host: Option<HeaderValue>,
    authorization: Option<HeaderValue>,
    copy_source: Option<HeaderValue>,
    announced_version: Option<String>,
    /// It ends only once the copy has its record.
    copying: Option<Download>,
    until_sent: Option<UntilSent>,
    is_recorded: bool,
}

impl LogEntry {
    pub fn begin(front: &Arc<Front>, request: &Request<Body>, exchange: &Exchange) -> Self {
        front.recorder.begin_request();
        let (headers, connection) = (request.headers(), request.extensions().get::<Connection>());
        let address = connection.map(|it| client_address(it.peer, headers, &front.trusted_proxies));
        Self {
            front: front.clone(),
            exchange: exchange.clone(),
            record: AccessRecord { address, status: NO_ANSWER, ..AccessRecord::default() },
            method: request.method().clone(),
            uri: request.uri().clone(),
            host: front.domain.as_ref().and(headers.get(HOST)).cloned(),
            authorization: headers.get(AUTHORIZATION).cloned(),
            copy_source: (request.method() == Method::PUT).then(|| copy_source(request)).flatten(),
            announced_version: None,
            copying: None,
            until_sent: connection.map(|it| it.until_sent.clone()),
            is_recorded: false,
        }
    }

    pub fn operation(&self, state: &ExchangeState) -> metrics::Operation {
        let guessed = state.target.is_none().then(|| self.guess_target()).flatten();
        label_of(state.target.as_ref().or(guessed.as_ref()))
    }

    pub fn note_answer(&mut self, response: &HttpResponse) {
        let (record, headers) = (&mut self.record, response.headers());
        let text = |name| Some(headers.get(name)?.to_str().ok()?.to_owned());
        record.status = response.status().as_u16();
        record.request_id = text(REQUEST_ID).unwrap_or_default();
        record.version_id = text("x-amz-version-id");
        if self.method == Method::GET && response.status().is_success() {
            let known = || response.body().bytes().map(|body| body.len() as u64);
            record.bytes =
                number_header(headers, CONTENT_LENGTH.as_str()).or_else(known).unwrap_or(0);
        }
    }

    /// For an answer that has begun before its operation has ended.
    pub fn await_outcome(&mut self) {
        self.record.status = NO_ANSWER;
        self.announced_version = self.record.version_id.take();
        self.copying = self.note_copying();
    }

    /// Has the copy's source count as read from now on.
    fn note_copying(&self) -> Option<Download> {
        let state = self.exchange.lock();
        let (tenant, touched) = (state.tenant?, state.touched.as_ref()?.so_far());
        let Target { operation, bucket, key } = state.target.clone()?;
        let note = AccessRecord {
            access_key: state.access_key.clone(),
            operation,
            bucket,
            key,
            status: COPYING,
            modified: touched.version.map(|it| it.1),
            objects: touched.objects,
            ..AccessRecord::default()
        };
        self.front.recorder.begin_request();
        Some(self.front.recorder.record_download(tenant, note))
    }

    pub fn note_outcome(&mut self, status: StatusCode) {
        self.record.status = status.as_u16();
        self.record.version_id = self.announced_version.take().filter(|_| status.is_success());
    }

    /// Records the answer, and has the log follow a download to its end.
    pub fn follow(mut self, response: HttpResponse) -> HttpResponse {
        let is_streamed = response.status().is_success() && response.body().bytes().is_none();
        if self.method != Method::GET || !is_streamed {
            return response;
        }
        let (tenant, record) = self.finish();
        let download = Some(self.front.recorder.record_download(tenant, record));
        let (sent_bytes, until_sent) =
            (self.front.metrics.sent_bytes.clone(), self.until_sent.take());
        response.map(|body| Body::http_body(LoggedBody { body, download, sent_bytes, until_sent }))
    }

    fn parameter(&self, name: &str) -> Option<String> {
        guards::parameters(&self.uri).find(|pair| pair.0 == name).map(|pair| pair.1.into_owned())
    }

    fn claimed_key(&self) -> Option<String> {
        let header = self.authorization.as_ref().map(text_of);
        let header = header.as_deref();
        let of_version_4 = || {
            let credential =
                header.and_then(|text| Some(text.split_once("Credential=")?.1.to_owned()));
            let credential = credential.or_else(|| self.parameter("X-Amz-Credential"))?;
            Some(credential.split('/').next()?.to_owned())
        };
        let of_version_2 = || Some(header?.strip_prefix("AWS ")?.split(':').next()?.to_owned());
        let id = of_version_4().or_else(of_version_2).or_else(|| self.parameter("AWSAccessKeyId"));
        id.filter(|id| id.len() <= MAX_ID_BYTES)
    }

    /// For a copy that was refused before it had found its source.
    fn claimed_source(&self) -> Option<LoggedObject> {
        let source = CopySource::parse(&text_of(self.copy_source.as_ref()?)).ok()?;
        let CopySource::Bucket { bucket, key, version_id } = source else { return None };
        let version_id = version_id.filter(|id| id.len() <= MAX_ID_BYTES).map(String::from);
        Some(LoggedObject { bucket: bucket.into(), key: key.into(), version_id, status: None })
    }

    /// For a request that was refused before s3s read it.
    fn guess_target(&self) -> Option<Target> {
        let host = self.host.as_ref().zip(self.front.domain.as_ref());
        let bucket = host.and_then(|(host, domain)| domain.bucket_in(&text_of(host)));
        let path = percent_decode_str(self.uri.path()).decode_utf8_lossy();
        let path = parse_virtual_hosted_style(bucket.as_deref(), &path).ok()?;
        let is_plain = guards::parameters(&self.uri).all(|(name, _)| {
            ["versionId", "x-id", "X-Amz-", "response-"].iter().any(|it| name.starts_with(it))
                || ["AWSAccessKeyId", "Signature", "Expires"].contains(&&*name)
        });
        let operation = match self.method {
            _ if !is_plain || path.get_object_key().is_none() => None,
            Method::GET => Some("GetObject"),
            Method::HEAD => Some("HeadObject"),
            Method::PUT if self.copy_source.is_some() => Some("CopyObject"),
            Method::PUT => Some("PutObject"),
            Method::DELETE => Some("DeleteObject"),
            _ => None,
        };
        Some(Target::new(operation, &path))
    }

    fn finish(&mut self) -> (TenantId, AccessRecord) {
        self.is_recorded = true;
        let mut record = std::mem::take(&mut self.record);
        let mut state = self.exchange.lock();
        let in_form = state.key_in_form.take().filter(|id| id.len() <= MAX_ID_BYTES);
        record.access_key = state.access_key.take().or(in_form).or_else(|| self.claimed_key());
        let owner =
            || Some(self.front.member.view().access_keys.get(record.access_key.as_ref()?)?.tenant);
        let tenant = state.tenant.or_else(owner);
        if let Some(Target { operation, bucket, key }) =
            state.target.take().or_else(|| self.guess_target())
        {
            record.operation = operation;
            // Names go with their tenant when it is deleted, so none is kept without one.
            if tenant.is_some() {
                (record.bucket, record.key) = (bucket, key);
            }
        }
        if !self.method.is_safe() {
            record.bytes = state.received_bytes;
        }
        let touched = state.touched.take().map(|it| it.take()).unwrap_or_default();
        // Anyone can name a tenant's access key, so only a request whose signature holds is billed.
        let (signer, object_bytes) = (state.tenant, state.object_bytes);
        drop(state);
        if let Some(signer) = signer {
            self.front.metrics.received_bytes.inc_by(object_bytes);
            self.front.recorder.count(signer, traffic_of(&self.method, &record, object_bytes));
        }
        (record.objects, record.modified) =
            (touched.objects, touched.version.as_ref().map(|it| it.1));
        if record.objects.is_empty() && tenant.is_some() {
            record.objects.extend(self.claimed_source());
        }
        if record.version_id.is_none() && record.key.is_some() {
            let found = touched.version.filter(|_| self.copy_source.is_none()).map(|it| it.0);
            let asked = || self.parameter("versionId").filter(|id| id.len() <= MAX_ID_BYTES);
            record.version_id = found.or_else(asked);
        }
        (tenant.unwrap_or(NO_TENANT), record)
    }
}

impl Drop for LogEntry {
    fn drop(&mut self) {
        if !self.is_recorded {
            let (tenant, record) = self.finish();
            let state = self.exchange.lock();
            let refusal = match (state.tenant, &record.access_key) {
                (Some(_), _) => state.is_over_rate.then_some(Refusal::OverRate),
                (None, Some(_)) => Some(Refusal::Unverified),
                (None, None) => Some(Refusal::Unsigned),
            };
            drop(state);
            match refusal {
                Some(kind) => self.front.recorder.record_refusal(tenant, record, kind),
                None => self.front.recorder.record(tenant, record),
            }
        }
    }
}

fn traffic_of(method: &Method, record: &AccessRecord, bytes_in: u64) -> Traffic {
    let mut traffic = Traffic { bytes_in, may_change_data: !method.is_safe(), ..Traffic::NONE };
    let (requests, operation) = (&mut traffic.requests, record.operation.as_deref().unwrap_or(""));
    *match record.status {
        403 | 500.. => &mut requests.refused,
        _ if operation.starts_with("List") => &mut requests.list,
        _ if method == Method::DELETE || operation == "DeleteObjects" => &mut requests.delete,
        _ if method.is_safe() => &mut requests.read,
        _ => &mut requests.write,
    } = 1;
    traffic
}

struct LoggedBody {
    body: Body,
    download: Option<Download>,
    sent_bytes: Counter,
    until_sent: Option<UntilSent>,
}

impl Drop for LoggedBody {
    fn drop(&mut self) {
        // A client that pauses can still fetch megabytes from this host's buffers.
        if let Some(until_sent) = &self.until_sent {
            until_sent.keep(self.download.take());
        }
    }
}

impl hyper::body::Body for LoggedBody {
    type Data = Bytes;
    type Error = StdError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, StdError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(cx));
        if let (Some(download), Some(Ok(frame))) = (&self.download, &frame) {
            let bytes = frame.data_ref().map_or(0, Bytes::len);
            download.count_sent(bytes);
            self.sent_bytes.inc_by(bytes as u64);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A presigned request may have it in its query.
fn copy_source(request: &Request<Body>) -> Option<HeaderValue> {
    const NAME: &str = "x-amz-copy-source";
    request.headers().get(NAME).cloned().or_else(|| {
        let mut parameters = guards::parameters(request.uri());
        let (_, value) = parameters.find(|(name, _)| name.eq_ignore_ascii_case(NAME))?;
        HeaderValue::from_bytes(value.as_bytes()).ok()
    })
}

/// One odd byte must not hide the rest of a header from the log.
fn text_of(value: &HeaderValue) -> Cow<'_, str> {
    String::from_utf8_lossy(value.as_bytes())
}

/// Each proxy adds its own client at the end of `X-Forwarded-For`. Whatever comes before the last
/// address that is no trusted proxy's may be made up.
fn client_address(peer: IpAddr, headers: &HeaderMap, proxies: &[AddressRange]) -> IpAddr {
    let lines = Vec::from_iter(headers.get_all("x-forwarded-for").into_iter().map(text_of));
    let mut hops = lines.iter().rev().flat_map(|line| line.rsplit(',').map(str::trim));
    let with_port = |hop: &str| hop.parse::<std::net::SocketAddr>().ok().map(|it| it.ip());
    let mut address = peer.to_canonical();
    while proxies.iter().any(|range| range.contains(address))
        && let Some(earlier) = hops
            .next()
            .and_then(|hop| hop.trim_matches(['[', ']']).parse().ok().or_else(|| with_port(hop)))
    {
        address = earlier.to_canonical();
    }
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_proxy_is_believed_about_its_client() {
        let proxies = ["10.0.0.0/24", "fd00::1", "::ffff:10.9.0.0/120"]
            .map(|it| AddressRange::try_from(it.to_owned()).unwrap());
        let client = |peer: &str, lines: &[&str]| {
            let mut headers = HeaderMap::new();
            lines.iter().for_each(|it| {
                _ = headers
                    .append("x-forwarded-for", HeaderValue::from_bytes(it.as_bytes()).unwrap())
            });
            client_address(peer.parse().unwrap(), &headers, &proxies).to_string()
        };
        assert_eq!(client("10.0.1.1", &["192.0.2.1"]), "10.0.1.1");
        assert_eq!(client("::ffff:10.0.0.9", &["192.0.2.66, 192.0.2.1"]), "192.0.2.1");
        assert_eq!(client("fd00::1", &["192.0.2.66", "192.0.2.1:80, 10.0.0.2"]), "192.0.2.1");
        assert_eq!(client("10.0.0.9", &["192.0.2.66, unknown"]), "10.0.0.9");
        assert_eq!(client("10.0.0.9", &["é, 192.0.2.1"]), "192.0.2.1");
        assert_eq!(client("10.9.0.9", &["[2001:db8::1]"]), "2001:db8::1");
        assert_eq!(client("10.9.1.9", &["192.0.2.1"]), "10.9.1.9");
        assert!(
            ["10.0.0.0/33", "proxy"]
                .iter()
                .all(|it| AddressRange::try_from(it.to_string()).is_err())
        );
    }
}
