//! What the scheduler shows of itself.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::activity::Activities;

pub type Tasks = Family<[(&'static str, String); 4], Gauge>;
type Seconds = Counter<f64, AtomicU64>;

#[derive(Default)]
pub struct Metrics {
    pub bytes: Family<[(&'static str, &'static str); 1], Counter>,
    pub tasks: Tasks,
    pub rewrites: Activities,
    pub disk: Seconds,
    pub harm_by_disk: Seconds,
    pub harm_by_lag: Seconds,
    pub allowed_bytes_per_s: Gauge,
    pub transfer_bytes: Gauge,
    pub seek: Gauge<f64, AtomicU64>,
}

impl Metrics {
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("background");
        registry.register("task", "Each task that is running, and its state", self.tasks.clone());
        registry.register("bytes", "Bytes that each class has worked on", self.bytes.clone());
        let help = "Where the time of sweeps and compaction goes";
        registry.register("rewrite_seconds", help, self.rewrites.seconds.clone());
        registry.register("disk_seconds", "Time in its reads and writes", self.disk.clone());
        let help = "Seconds' worth of requests that waited too long for the disk beside it";
        registry.register("harm_by_disk_seconds", help, self.harm_by_disk.clone());
        let help = "Time for which the node was kept from running beside it";
        registry.register("harm_by_lag_seconds", help, self.harm_by_lag.clone());
        let help = "Its limit beside clients, or 0 without any";
        registry.register("allowed_bytes_per_second", help, self.allowed_bytes_per_s.clone());
        let help = "What a seek takes on a hard disk, or 0 on any other";
        registry.register("seek_seconds", help, self.seek.clone());
        registry.register(
            "transfer_bytes",
            "How much it reads or writes at once",
            self.transfer_bytes.clone(),
        );
    }
}
