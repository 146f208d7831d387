//! What this node shows of its ranges.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::wire::LeaderLoad;

#[derive(Default)]
pub struct Metrics {
    replicas: Gauge,
    leaders: Gauge,
    requests_per_s: Gauge,
    call_wait: Gauge<f64, AtomicU64>,
    pub splits: Counter,
    pub handovers_for_stalls: Counter,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("catalog");
        registry.register("replicas", "Ranges with a replica here", self.replicas.clone());
        registry.register("leaders", "Ranges that this node leads", self.leaders.clone());
        let help = "Requests a second to the ranges that this node leads";
        registry.register("request_rate", help, self.requests_per_s.clone());
        registry.register("splits", "Splits that this node made", self.splits.clone());
        let help =
            "How long calls have lately waited at least, on average, for this node to read them";
        registry.register("call_wait_seconds", help, self.call_wait.clone());
        let help = "Ranges that this node has offered to a calmer voter";
        registry.register("stall_handovers", help, self.handovers_for_stalls.clone());
    }

    pub fn observe(&self, led: LeaderLoad) {
        self.replicas.set(led.replicas.into());
        self.call_wait.set(led.stalls.unwrap_or_default().at_least.as_secs_f64());
        self.leaders.set(led.ranges.into());
        self.requests_per_s.set(led.requests_per_s as i64);
    }
}
