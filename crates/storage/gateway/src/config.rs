//! What an operator can set, and the limits that are fixed.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// One PUT, copy or part.
pub(crate) const MAX_BODY_BYTES: u64 = 5 << 30;
pub(crate) const MAX_OBJECT_BYTES: u64 = 5 << 40;
/// Every part but the last.
pub(crate) const MIN_PART_BYTES: u64 = 5 << 20;
pub(crate) const MAX_PARTS: u16 = 10_000;
pub(crate) const MAX_KEY_BYTES: usize = 1024;
/// The request line and all headers.
pub(crate) const MAX_HEAD_BYTES: usize = 32 << 10;
pub(crate) const MAX_HEADERS: usize = 100;
/// Names and values of the headers that are kept with an object.
pub(crate) const MAX_METADATA_BYTES: usize = 8 << 10;
pub(crate) const MAX_XML_BYTES: u64 = 4 << 20;
/// Of an HTML form before its file.
pub(crate) const MAX_FORM_BYTES: usize = 64 << 10;
pub(crate) const MAX_PRESIGNED_SECONDS: u64 = 7 * 24 * 3600;
/// Between a node's clock and the time of a signature that it accepts.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_mins(15);
/// Entries in a page of any listing, and keys in one `DeleteObjects`.
pub(crate) const MAX_PAGE: i32 = 1000;

/// Asked for each connection, so that a renewed certificate is used at once.
pub type TlsSource = Arc<dyn Fn() -> Arc<rustls::ServerConfig> + Send + Sync>;

#[derive(Clone)]
pub struct GatewayConfig {
    /// With this set, `BUCKET.DOMAIN` names a bucket. Path-style requests always work.
    pub domain: Option<String>,
    /// Reported to clients. A request signed for any region is accepted.
    pub region: String,
    pub limits: Limits,
    pub trusted_proxies: Vec<AddressRange>,
    pub proxy_protocol_from: Vec<AddressRange>,
    /// The length of a day in new lifecycle rules.
    pub lifecycle_day: Duration,
    /// Where a body is cut. At most `MAX_CHUNK_BYTES`.
    pub chunk_bytes: usize,
}

/// For one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// At this many, the oldest connection is closed, between requests, so that a new one gets in.
    pub connections: usize,
    /// Requests being worked on. Further ones wait briefly, then get `SlowDown`.
    pub requests: u64,
    /// For bodies in flight, shared out in the same way.
    pub buffer_memory: ByteSize,
    /// How long a client may take over its first request's head, or over each 64 KiB of a body.
    #[serde(with = "keyfall_types::duration")]
    pub client_timeout: Duration,
    /// How long a connection may wait for its next request. Longer than a load balancer's, or
    /// that one would now and then send a request on a connection that is closing.
    #[serde(with = "keyfall_types::duration", skip_serializing_if = "is_default_idle")]
    pub idle_timeout: Duration,
    /// How long a stopping node still takes requests, if something checks its readiness.
    #[serde(with = "keyfall_types::duration", skip_serializing_if = "is_default_delay")]
    pub stop_delay: Duration,
    /// How long a stop waits for running requests.
    #[serde(with = "keyfall_types::duration", skip_serializing_if = "is_default_stop")]
    pub stop_timeout: Duration,
}

fn is_default_idle(timeout: &Duration) -> bool {
    *timeout == Limits::default().idle_timeout
}

fn is_default_delay(delay: &Duration) -> bool {
    *delay == Limits::default().stop_delay
}

fn is_default_stop(timeout: &Duration) -> bool {
    *timeout == Limits::default().stop_timeout
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            requests: 2048,
            buffer_memory: ByteSize::mib(192),
            client_timeout: Duration::from_secs(30),
            idle_timeout: Duration::from_secs(620),
            stop_delay: Duration::from_secs(10),
            stop_timeout: Duration::from_mins(5),
        }
    }
}

impl Limits {
    /// As many as leave the node the files that it needs for segments, the catalog and its peers.
    pub(crate) fn connections_within(&self, open_files: u64) -> usize {
        const FOR_THE_REST: u64 = 4096;
        let allowed = open_files.saturating_sub(FOR_THE_REST).max(open_files / 4);
        (self.connections as u64).min(allowed) as usize
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        let complaint = if !(1..=1_000_000).contains(&self.connections) {
            "connections must be between 1 and 1000000"
        } else if self.requests == 0 {
            "requests must be at least 1"
        } else if self.buffer_memory < ByteSize::mib(32) {
            "buffer_memory must be at least 32 MiB"
        } else if self.client_timeout.min(self.idle_timeout) < Duration::from_millis(100) {
            "client_timeout and idle_timeout must be at least 100ms"
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, format!("in the S3 limits, {complaint}")))
    }
}

/// An address, or a network such as `10.0.0.0/24`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressRange {
    first: IpAddr,
    fixed_bits: u32,
}

impl AddressRange {
    pub(crate) fn contains(self, address: IpAddr) -> bool {
        let same_bits = match (self.first, address) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        same_bits >= self.fixed_bits
    }
}

impl TryFrom<String> for AddressRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (first, bits) = text.split_once('/').map_or((&*text, None), |it| (it.0, Some(it.1)));
        let range = first.parse().ok().and_then(|first: IpAddr| {
            let all: u32 = if first.is_ipv4() { 32 } else { 128 };
            let fixed_bits = bits.map_or(Some(all), |bits| bits.parse().ok())?;
            // Peers are compared as IPv4 addresses even if they come in IPv6's form.
            let first = first.to_canonical();
            let mapping_bits = if first.is_ipv4() { all - 32 } else { 0 };
            (fixed_bits <= all)
                .then_some(Self { first, fixed_bits: fixed_bits.checked_sub(mapping_bits)? })
        });
        range.ok_or_else(|| format!("{text:?} is no IP address, nor a network such as 10.0.0.0/24"))
    }
}

impl From<AddressRange> for String {
    fn from(range: AddressRange) -> Self {
        format!("{}/{}", range.first, range.fixed_bits)
    }
}
