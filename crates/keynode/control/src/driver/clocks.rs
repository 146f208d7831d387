//! The time on which most storage nodes agree. The leader's own clock may be the wrong one.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::view::ClockStep;
use keyfall_types::{NodeId, Timestamp};
use tokio::time::Instant;

/// Clocks agree if they are this close to the median.
const AGREEMENT: Duration = Duration::from_mins(5);

/// After a longer silence, another leader may have noted the same step.
const WATCH_LAPSES: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Clocks {
    /// Each node's last reading of its wall clock, and when that arrived.
    readings: BTreeMap<NodeId, (Timestamp, Instant)>,
    /// The same for the time on which most storage nodes agreed.
    watched: Option<(Timestamp, Instant)>,
    last_look: Option<Instant>,
}

impl Clocks {
    pub fn note(&mut self, node: NodeId, time: Timestamp) {
        self.readings.insert(node, (time, Instant::now()));
    }

    /// The step that most of `storage` have taken since they last agreed, if any.
    pub fn step(&mut self, storage: &[NodeId]) -> Option<ClockStep> {
        if self.last_look.replace(Instant::now()).is_some_and(|at| at.elapsed() >= WATCH_LAPSES) {
            self.watched = None;
        }
        let to = agreed(&self.times_of(storage), storage.len())?;
        let (before, at) = self.watched.replace((to, Instant::now()))?;
        ClockStep::between(before.plus(at.elapsed()), to)
    }

    /// `None` unless most of `storage` agree. Also if the key nodes' `voters` side with one that does not,
    /// or may yet: it could be the only one that serves, and must not be called unready.
    pub fn common_time(&self, storage: &[NodeId], voters: &[NodeId]) -> Option<Timestamp> {
        let (times, voters_times) = (self.times_of(storage), self.times_of(voters));
        let common = agreed(&times, storage.len())?;
        let is_disputed = agreed(&voters_times, voters.len()).is_some_and(|other| {
            times.iter().any(|time| agree(*time, other) && !agree(*time, common))
        });
        (voters_times.len() * 2 > voters.len() && !is_disputed).then_some(common)
    }

    /// In order. `None` until each of `nodes` has been heard.
    pub fn all_of(&self, nodes: &[NodeId]) -> Option<Vec<Timestamp>> {
        Some(self.times_of(nodes)).filter(|times| times.len() == nodes.len())
    }

    /// In order.
    pub fn times_of(&self, nodes: &[NodeId]) -> Vec<Timestamp> {
        let now = Instant::now();
        let readings = nodes.iter().filter_map(|node| self.readings.get(node));
        let mut times: Vec<_> = readings.map(|(time, at)| time.plus(now - *at)).collect();
        times.sort_unstable();
        times
    }
}

fn agree(a: Timestamp, b: Timestamp) -> bool {
    a.since(b).max(b.since(a)) <= AGREEMENT
}

/// The median of `times`, if most of `nodes` agree with it.
fn agreed(times: &[Timestamp], nodes: usize) -> Option<Timestamp> {
    let median = *times.get(times.len() / 2)?;
    (times.iter().filter(|time| agree(**time, median)).count() * 2 > nodes).then_some(median)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In hours, among four storage nodes and three voters.
    fn common_beside(readings: &[u64], of_voters: &[u64]) -> Option<u64> {
        let (mut clocks, nodes) = (Clocks::default(), [1, 2, 3, 4].map(NodeId));
        let voters = [5, 6, 7].map(NodeId);
        for (node, hours) in nodes.iter().zip(readings).chain(voters.iter().zip(of_voters)) {
            clocks.note(*node, Timestamp(hours * 3_600_000));
        }
        clocks.common_time(&nodes, &voters).map(|time| time.0 / 3_600_000)
    }

    fn common(readings: &[u64]) -> Option<u64> {
        common_beside(readings, &[5; 3])
    }

    #[tokio::test(start_paused = true)]
    async fn no_storage_node_is_outvoted_while_the_key_nodes_may_share_its_time() {
        assert_eq!(common_beside(&[9, 9, 9, 5], &[5, 5, 9]), None);
        assert_eq!(common_beside(&[9, 9, 9, 5], &[5]), None);
        assert_eq!(common_beside(&[9, 9, 9, 5], &[5, 9, 9]), Some(9));
        assert_eq!(common_beside(&[9, 9, 9, 5], &[1, 1, 1]), Some(9));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_step_of_most_clocks_is_noted_and_only_once() {
        let (mut clocks, nodes) = (Clocks::default(), [1, 2, 3].map(NodeId));
        let at = |hours: u64| Timestamp(hours * 3_600_000);
        let steps = [[5, 5, 5], [5, 5, 9], [5, 9, 9], [9, 9, 9]].map(|hours| {
            nodes.iter().zip(hours).for_each(|(node, hour)| clocks.note(*node, at(hour)));
            clocks.step(&nodes)
        });
        assert_eq!(steps, [None, None, ClockStep::between(at(5), at(9)), None]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_majority_of_the_clocks_sets_the_common_time() {
        assert_eq!([common(&[5, 5, 5, 9]), common(&[1, 5, 5, 5])], [Some(5); 2]);
        assert_eq!([common(&[5, 5, 9, 9]), common(&[9, 9]), common(&[])], [None; 3]);
    }
}
