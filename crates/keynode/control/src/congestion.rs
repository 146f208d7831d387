//! How many requests each gateway may have at work while the whole cluster is out of CPU or bandwidth.
//!
//! A gateway of a large cluster has so few requests that its own limit never closes, and it cannot
//! tell an overload from a slow range. Control can: most nodes' probes then wait in queues.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use keyfall_types::{NodeId, WholeNode};

/// Well under the waits at which calls begin to multiply, by probes, hedges and relays.
pub const TOLERATED_QUEUEING_MS: f64 = 25.0;
/// One second of queues may be a burst.
const SECONDS_TO_BEGIN: u32 = 2;
/// A gateway's own limit is about this.
const FIRST_AT_WORK: f64 = 24.0;
const LIFTED_AT_WORK: f64 = 64.0;
const LEAST_AT_WORK: f64 = 3.0;
/// Fewer could leave the cluster idle. So a small one is left to its gateways' own limits.
const LEAST_AT_WORK_IN_CLUSTER: f64 = 512.0;
const FACTOR_PER_SECOND: RangeInclusive<f64> = 0.6..=1.2;
/// A limit shows its effect only two or three seconds later.
const GAIN: f64 = 0.25;

#[derive(Default)]
pub struct Congestion {
    /// Reported in this second.
    queueing_ms: BTreeMap<WholeNode, u32>,
    congested_s: u32,
    most_at_work: Option<f64>,
}

impl Congestion {
    pub fn note(&mut self, node: NodeId, queueing_ms: u32) {
        self.queueing_ms.insert(node.node(), queueing_ms);
    }

    pub fn most_at_work(&self) -> Option<u32> {
        self.most_at_work.map(|most| most.round() as u32)
    }

    /// Call this each second.
    pub fn advance(&mut self) {
        let mut reports = Vec::from_iter(std::mem::take(&mut self.queueing_ms).into_values());
        reports.sort_unstable();
        let median_ms = f64::from(reports.get(reports.len() / 2).copied().unwrap_or(0));
        self.congested_s = if median_ms > TOLERATED_QUEUEING_MS { self.congested_s + 1 } else { 0 };
        let factor = (TOLERATED_QUEUEING_MS / median_ms).powf(GAIN);
        let factor = factor.clamp(*FACTOR_PER_SECOND.start(), *FACTOR_PER_SECOND.end());
        let first = (self.congested_s >= SECONDS_TO_BEGIN).then_some(FIRST_AT_WORK);
        let least = LEAST_AT_WORK.max(LEAST_AT_WORK_IN_CLUSTER / reports.len() as f64);
        let most = self.most_at_work.map(|most| most * factor).or(first);
        self.most_at_work = most.map(|most| most.max(least)).filter(|most| *most < LIFTED_AT_WORK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after each second. `queueing_ms` gets the second, the node and the limit in force.
    fn limits(
        nodes: u32,
        queueing_ms: impl Fn(usize, u32, Option<u32>) -> u32,
    ) -> Vec<Option<u32>> {
        let (mut congestion, mut limits) = (Congestion::default(), Vec::new());
        for second in 0..90_usize {
            let in_force = second.checked_sub(3).and_then(|then| limits[then]);
            for node in 0..nodes {
                congestion.note(NodeId(node), queueing_ms(second, node, in_force));
            }
            congestion.advance();
            limits.push(congestion.most_at_work());
        }
        limits
    }

    #[test]
    fn the_limit_levels_off_where_queues_are_short_and_ends_with_the_overload() {
        let limits = limits(500, |second, _, limit| match second {
            ..60 => limit.unwrap_or(300) * 3,
            _ => 2,
        });
        assert!(limits[2..60].iter().all(Option::is_some), "{limits:?}");
        assert!(limits[30..60].iter().all(|limit| matches!(limit, Some(7..=10))), "{limits:?}");
        assert_eq!(limits[75], None);
    }

    #[test]
    fn bursts_a_minority_of_slow_nodes_and_small_clusters_bring_no_limit() {
        let bursts = limits(500, |second, _, _| if second % 2 == 0 { 900 } else { 2 });
        let minority = limits(500, |_, node, _| if node < 240 { 900 } else { 2 });
        let small = limits(8, |_, _, _| 900);
        assert!([bursts, minority, small].concat().iter().all(Option::is_none));
    }
}
