//! The time on which most storage nodes agree. The leader's own clock may be the wrong one.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_types::{NodeId, Timestamp};
use tokio::time::Instant;

/// Clocks agree if they are this close to the median.
const AGREEMENT: Duration = Duration::from_mins(5);

/// Each node's last reading of its wall clock, and when that arrived.
#[derive(Default)]
pub(super) struct Clocks(BTreeMap<NodeId, (Timestamp, Instant)>);

impl Clocks {
    pub fn note(&mut self, node: NodeId, time: Timestamp) {
        self.0.insert(node, (time, Instant::now()));
    }

    /// `None` unless most of `nodes` agree.
    pub fn common_time(&self, nodes: &[NodeId]) -> Option<Timestamp> {
        let now = Instant::now();
        let readings = nodes.iter().filter_map(|node| self.0.get(node));
        let mut times: Vec<_> = readings.map(|(time, at)| time.plus(now - *at)).collect();
        times.sort_unstable();
        let median = *times.get(times.len() / 2)?;
        let agrees = |time: &&Timestamp| time.since(median).max(median.since(**time)) <= AGREEMENT;
        (times.iter().filter(agrees).count() * 2 > nodes.len()).then_some(median)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In hours, among four nodes.
    fn common(readings: &[u64]) -> Option<u64> {
        let (mut clocks, nodes) = (Clocks::default(), [1, 2, 3, 4].map(NodeId));
        for (node, hours) in nodes.iter().zip(readings) {
            clocks.note(*node, Timestamp(hours * 3_600_000));
        }
        clocks.common_time(&nodes).map(|time| time.0 / 3_600_000)
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_majority_of_the_clocks_sets_the_common_time() {
        assert_eq!([common(&[5, 5, 5, 9]), common(&[1, 5, 5, 5])], [Some(5); 2]);
        assert_eq!([common(&[5, 5, 9, 9]), common(&[9, 9]), common(&[])], [None; 3]);
    }
}
