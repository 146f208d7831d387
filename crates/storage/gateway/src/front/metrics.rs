//! The S3 server's metrics. No label holds a client's text, so their number is bounded.

use http::StatusCode;
use keyfall_member::Member;
use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// S3's name for an operation that Keyfall has, or `Other`.
pub(super) type Operation = &'static str;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Answered {
    operation: Operation,
    status: u16,
}

type Latencies = Family<[(&'static str, Operation); 1], Histogram, fn() -> Histogram>;

pub(super) struct Metrics {
    requests: Family<Answered, Counter>,
    latency: Latencies,
    pub failures: Counter,
    pub received_bytes: Counter,
    pub sent_bytes: Counter,
}

impl Metrics {
    pub fn register(member: &Member) -> Self {
        let (requests, failures, received_bytes, sent_bytes) = Default::default();
        let buckets = || Histogram::new(exponential_buckets(0.05 / 128.0, 2.0, 15));
        let latency = Latencies::new_with_constructor(buckets);
        let metrics = Self { requests, latency, failures, received_bytes, sent_bytes };
        // A query finds no series for a family that has none yet.
        drop(metrics.requests.get_or_create(&Answered { operation: "GetObject", status: 200 }));
        let mut registry = member.metrics().lock();
        registry.register("s3_requests", "S3 requests answered", metrics.requests.clone());
        let help = "S3 answers with a 5xx status other than 501";
        registry.register("s3_failures", help, metrics.failures.clone());
        let help = "Time to answer an object read or write of up to 1 MiB";
        registry.register("s3_latency_seconds", help, metrics.latency.clone());
        let help = "Of objects and parts that clients uploaded";
        registry.register("s3_received_bytes", help, metrics.received_bytes.clone());
        let help = "Of objects that clients downloaded";
        registry.register("s3_sent_bytes", help, metrics.sent_bytes.clone());
        metrics
    }

    pub fn count_answer(&self, operation: Operation, status: StatusCode) {
        self.requests.get_or_create(&Answered { operation, status: status.as_u16() }).inc();
    }

    pub fn observe_latency(&self, operation: Operation, seconds: f64) {
        self.latency.get_or_create(&[("operation", operation)]).observe(seconds);
    }
}
