//! A move off a member that is down may pass over a source, if a fault has held it up for long.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::{GroupId, NodeId};
use parking_lot::Mutex;

use crate::cluster::Cluster;

/// It is not the product's constant, so that a change to that one is noticed.
const PATIENCE: Duration = Duration::from_secs(10);

/// Those that are running.
#[derive(Default)]
pub struct Moves(Mutex<BTreeMap<GroupId, Beginning>>);

struct Beginning {
    at: Duration,
    hindered_messages: u64,
}

impl Moves {
    pub(super) fn note_overdue(&self, cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
        let (now, mut begun) = (crate::world::elapsed(), self.0.lock());
        let step = |view: &ClusterView, id: &GroupId| view.groups.get(id)?.moving;
        let overdue = begun.iter().filter(|(id, began)| {
            now - began.at >= PATIENCE
                && step(old, id).is_some_and(|it| !old.is_up(it.from))
                && has_met_a_fault(cluster, &old.groups[*id], began)
        });
        cluster.moved_from_few.lock().extend(overdue.map(|(id, _)| *id));
        begun.retain(|id, _| step(old, id) == step(new, id));
        for (id, group) in new.groups.iter().filter(|(_, group)| group.moving.is_some()) {
            begun.entry(*id).or_insert_with(|| Beginning {
                at: now,
                hindered_messages: hindered_messages(cluster, group),
            });
        }
    }
}

fn has_met_a_fault(cluster: &Cluster, group: &Group, began: &Beginning) -> bool {
    hindered_messages(cluster, group) > began.hindered_messages
        || sources_and_target(group).iter().any(|id| cluster.node(*id).had_a_fault_since(began.at))
}

fn sources_and_target(group: &Group) -> Vec<NodeId> {
    let step = group.moving.expect("the group moves");
    group.nodes().filter(|id| *id != step.from).chain([step.to]).collect()
}

/// Those between the target and a source. Both also need keys and views from the key nodes.
fn hindered_messages(cluster: &Cluster, group: &Group) -> u64 {
    let (nodes, key_nodes) = (sources_and_target(group), cluster.key_nodes());
    let (target, sources) = nodes.split_last().expect("there is a target");
    let to_keys = nodes.iter().flat_map(|id| key_nodes.iter().map(|key| (*id, key.id)));
    let links = sources.iter().map(|source| (*source, *target)).chain(to_keys);
    links.map(|(a, b)| cluster.network.hindered_between(a, b)).sum()
}
