//! What recent calls say about each peer. A hint for choosing among replicas, never a safety input.

use std::collections::HashMap;
use std::time::Duration;

use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// After this long without any answer, a peer that owes one is probed.
const PROBE_AFTER: Duration = Duration::from_millis(100);
/// A probe that has waited this long makes its peer suspect.
const PROBE_PATIENCE: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// In a large cluster probes are rarer, or all the callers of a crowded peer would keep it crowded.
const PROBE_INTERVAL_PER_PEER: Duration = Duration::from_millis(4);
/// A latency estimate fades while it has no samples, so that a once slow peer is tried again.
const LATENCY_HALF_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Record {
    failed: bool,
    /// The first call made since the last answer.
    silent_since: Option<Instant>,
    last_probe: Option<Instant>,
    probing: bool,
    latency: Option<(Duration, Instant)>,
}

impl Record {
    fn latency(&self) -> Duration {
        self.latency.map_or(Duration::ZERO, |(latency, at)| {
            latency.mul_f64(0.5f64.powf(at.elapsed().div_duration_f64(LATENCY_HALF_LIFE)))
        })
    }
}

pub(crate) struct Verdict {
    pub suspect: bool,
    /// The caller must now send a probe, and then call [`Health::probed`].
    pub probe: bool,
}

#[derive(Default)]
pub(crate) struct Health(Mutex<HashMap<NodeId, Record>>);

impl Health {
    fn with<T>(&self, node: NodeId, change: impl FnOnce(&mut Record) -> T) -> T {
        change(self.0.lock().entry(node).or_default())
    }

    pub fn asked(&self, node: NodeId) {
        self.with(node, |record| _ = record.silent_since.get_or_insert_with(Instant::now));
    }

    pub fn answered(&self, node: NodeId) {
        self.with(node, |record| (record.failed, record.silent_since) = (false, None));
    }

    pub fn failed(&self, node: NodeId) {
        self.with(node, |record| record.failed = true);
    }

    pub fn probed(&self, node: NodeId) {
        self.with(node, |record| record.probing = false);
    }

    /// An unanswered call shows only that the latency is at least `waited`.
    pub fn sample(&self, node: NodeId, waited: Duration, answered: bool) {
        self.with(node, |record| {
            let before = record.latency();
            if answered || waited > before {
                let after =
                    if record.latency.is_none() { waited } else { (before * 7 + waited) / 8 };
                record.latency = Some((after, Instant::now()));
            }
        });
    }

    pub fn latency(&self, node: NodeId) -> Duration {
        self.with(node, |record| record.latency())
    }

    /// Silence alone proves nothing, since the call may be a long poll: a probe decides.
    pub fn judge(&self, node: NodeId, peers: usize) -> Verdict {
        let older = |at: Option<Instant>, age| at.is_some_and(|at| at.elapsed() >= age);
        let interval = PROBE_INTERVAL.max(PROBE_INTERVAL_PER_PEER * peers as u32);
        self.with(node, |record| {
            let silent = older(record.silent_since, PROBE_AFTER);
            let suspect = record.failed
                || (silent && record.probing && older(record.last_probe, PROBE_PATIENCE));
            let due = record.last_probe.is_none() || older(record.last_probe, interval);
            let probe = (record.failed || silent) && due && !record.probing;
            if probe {
                (record.probing, record.last_probe) = (true, Some(Instant::now()));
            }
            Verdict { suspect, probe }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn probes_in_ten_seconds(peers: usize) -> u32 {
        let (health, node, mut probes) = (Health::default(), NodeId(1), 0);
        health.failed(node);
        for _ in 0..1000 {
            probes += u32::from(health.judge(node, peers).probe);
            health.probed(node);
            tokio::time::advance(Duration::from_millis(10)).await;
        }
        probes
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_probed_less_often_the_more_nodes_probe_it() {
        assert_eq!([probes_in_ten_seconds(8).await, probes_in_ten_seconds(1000).await], [50, 3]);
    }
}
