//! Splits of placement groups, in the midst of whatever else happens to them.

use keyfall_control::state::{Command, Step};
use tokio::time::sleep;

use super::choose_moment;
use crate::cluster::Cluster;
use crate::{one_of, random_ms};

/// More would only make a run slow.
const MOST_GROUPS_PER_NODE: usize = 75;

pub async fn keep_splitting(cluster: &Cluster) {
    let Some(longest_gap_ms) = one_of([None, None, Some(1000), Some(6000)]) else { return };
    loop {
        sleep(random_ms(0..=longest_gap_ms)).await;
        choose_moment(cluster, 0.0).await;
        let view = cluster.control.view();
        let seats: usize = view.groups.values().map(|group| group.members.len()).sum();
        if seats / view.codes().count() > MOST_GROUPS_PER_NODE * cluster.storage_nodes().len() {
            return;
        }
        let chosen = view.groups.iter().filter(|(id, group)| {
            let mut surveyed = view.surveys.values().flat_map(|survey| &survey.groups);
            let is_busy = group.moving.is_some()
                || view.witnesses_up(group).count() < group.members.len()
                || surveyed.any(|ids| ids.contains(id));
            rand::random_bool(if is_busy { 0.3 } else { 0.03 })
        });
        let split = Step::SplitGroups(chosen.map(|(id, _)| *id).collect());
        _ = cluster.commit(Command::Plan(vec![split])).await;
    }
}
