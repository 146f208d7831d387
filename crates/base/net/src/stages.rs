//! How long each stage of a request takes on this node. Every kind of [`crate::Ask`] is a stage.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

type ByStage<Metric> = Family<[(&'static str, &'static str); 1], Metric>;

/// Clones share their counts.
#[derive(Clone)]
pub struct Stages {
    seconds: ByStage<Histogram>,
    hedges: ByStage<Counter>,
}

impl Default for Stages {
    fn default() -> Self {
        // From 0.4 ms to 1.6 s, with a bound at the 50 ms that clients are promised.
        let buckets = || Histogram::new(exponential_buckets(0.05 / 128.0, 2f64.sqrt(), 25));
        Self { seconds: Family::new_with_constructor(buckets), hedges: Family::default() }
    }
}

impl Stages {
    pub fn record(&self, stage: &'static str, took: Duration) {
        self.seconds.get_or_create(&[("stage", stage)]).observe(took.as_secs_f64());
    }

    pub async fn time<T>(&self, stage: &'static str, work: impl Future<Output = T> + Unpin) -> T {
        let began = Instant::now();
        let outcome = work.await;
        self.record(stage, began.elapsed());
        outcome
    }

    pub(crate) fn count_hedge(&self, stage: &'static str) {
        self.hedges.get_or_create(&[("stage", stage)]).inc();
    }

    pub fn register(&self, registry: &mut Registry) {
        let Self { seconds, hedges } = self.clone();
        registry.register("stage_seconds", "Time that a stage of a request took", seconds);
        registry.register("stage_hedges", "Calls made because an earlier one was slow", hedges);
    }
}
