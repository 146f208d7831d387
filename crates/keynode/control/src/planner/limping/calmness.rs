//! Which nodes stall more often than the others, though too briefly to limp.
//!
//! A request's slowest steps wait for stalls, which hardly show in a mean. So this counts them.

use std::collections::BTreeMap;

use keyfall_proto::view::ClusterView;
use keyfall_types::NodeId;

use super::symptoms::{Reports, lower_median};

/// For each grade, the stalls at which a node gets it and loses it, in percent of the median node's.
const GRADES: [(u32, u32); 2] = [(160, 120), (320, 240)];
/// Stalls that are rarer than this leave p99 alone, so the median counts as no less.
const LEAST_USUAL_PER_MILLE: u32 = 8;
/// The watchers' figures rest on about 2,400 probes. So the root of this many times the median is five
/// standard deviations, which chance hardly reaches.
const CHANCE: u32 = 10;

/// The grades above zero.
pub fn grades(view: &ClusterView, reports: &Reports) -> BTreeMap<NodeId, u8> {
    let mut seen = BTreeMap::<_, Vec<_>>::new();
    for (id, waits) in reports.values().flat_map(|report| &report.peers) {
        seen.entry(*id).or_default().push(u32::from(waits.stalled_per_mille));
    }
    let stalls = seen.into_iter().filter_map(|(id, seen)| Some((id, mean_without_highest(&seen)?)));
    let (storage, key_nodes) = stalls.partition(|(id, _)| view.is_storage(*id));
    let grades = [storage, key_nodes].into_iter().flat_map(|alike| grades_among(view, alike));
    grades.flat_map(|(id, grade)| view.disks_beside(id).map(move |disk| (disk, grade))).collect()
}

/// So one watcher, or one bad link, grades nobody.
fn mean_without_highest(values: &[u32]) -> Option<u32> {
    (values.iter().sum::<u32>() - values.iter().max()?).checked_div(values.len() as u32 - 1)
}

fn grades_among(
    view: &ClusterView,
    stalls: Vec<(NodeId, u32)>,
) -> impl Iterator<Item = (NodeId, u8)> {
    let usual = lower_median(stalls.iter().map(|(_, stalls)| *stalls)).max(LEAST_USUAL_PER_MILLE);
    stalls.into_iter().filter_map(move |(id, stalls)| {
        let held = view.condition(id).restlessness;
        let deserves = |(grade, (gets, loses)): &(u8, (u32, u32))| {
            if held >= *grade {
                stalls * 100 > usual * loses
            } else {
                stalls * 100 > usual * gets && stalls > usual + (usual * CHANCE).isqrt()
            }
        };
        (1..).zip(GRADES).filter(deserves).last().map(|(grade, _)| (id, grade))
    })
}
