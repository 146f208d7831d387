//! What this node shows of its ranges.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::wire::LeaderLoad;

#[derive(Default)]
pub struct Metrics {
    replicas: Gauge,
    leaders: Gauge,
    requests_per_s: Gauge,
    pub splits: Counter,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("catalog");
        registry.register("replicas", "Ranges with a replica here", self.replicas.clone());
        registry.register("leaders", "Ranges that this node leads", self.leaders.clone());
        let help = "Requests a second to the ranges that this node leads";
        registry.register("request_rate", help, self.requests_per_s.clone());
        registry.register("splits", "Splits that this node made", self.splits.clone());
    }

    pub fn observe(&self, replicas: usize, led: LeaderLoad) {
        self.replicas.set(replicas as i64);
        self.leaders.set(led.ranges.into());
        self.requests_per_s.set(led.requests_per_s as i64);
    }
}
