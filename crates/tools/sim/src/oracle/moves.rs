//! Why a move may have ended without a chunk, judged by the faults that its holders really met.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::chunk::ChunkRef;
use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::{GroupId, NodeId};
use parking_lot::Mutex;

use crate::cluster::Cluster;

/// It is not the product's constant, so that a change to that one is noticed.
const PATIENCE: Duration = Duration::from_secs(10);

/// Control's word that a node is down or limps outlasts the fault by no more than this.
const AFTERMATH: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Moves {
    running: Mutex<BTreeMap<GroupId, Beginning>>,
    /// When each move that has ended began, in the order of their ends.
    ended: Mutex<Vec<(GroupId, Duration)>>,
    /// How many of a node's messages have been hindered, and when that was last seen to grow.
    hindered: Mutex<BTreeMap<NodeId, (u64, Duration)>>,
}

struct Beginning {
    at: Duration,
    hindered_messages: u64,
}

impl Moves {
    /// Whether the last move of the chunk's group had a reason to do without this node's good copy.
    pub(super) fn may_have_missed(&self, cluster: &Cluster, chunk: &ChunkRef, id: NodeId) -> bool {
        let (group, node) = (chunk.narrowest_group(), cluster.node(id));
        let last = self.ended.lock().iter().rfind(|(moved, _)| moved.contains(group)).copied();
        let Some(since) = last.map(|(_, began)| began.saturating_sub(AFTERMATH)) else {
            return false;
        };
        // With one copy damaged, two members that answer are not enough.
        let had_too_few = cluster.rotted.lock().contains(&chunk.id)
            || cluster.moved_from_few.lock().iter().any(|moved| moved.contains(group))
            || cluster.storage_nodes().iter().any(|it| it.has_failed_a_read_since(since));
        let was_hindered = self.hindered.lock().get(&id).is_some_and(|(_, at)| *at >= since);
        had_too_few
            && (was_hindered
                || node.had_a_fault_since(since)
                || node.has_failed_a_read_since(since))
    }

    fn note_hindrances(&self, cluster: &Cluster, now: Duration) {
        let (nodes, mut hindered) = (cluster.nodes(), self.hindered.lock());
        for node in &nodes {
            let links = nodes.iter().map(|peer| cluster.network.hindered_between(node.id, peer.id));
            let count = links.sum();
            if count > hindered.get(&node.id).map_or(0, |(before, _)| *before) {
                hindered.insert(node.id, (count, now));
            }
        }
    }

    pub(super) fn note(&self, cluster: &Cluster, old: &ClusterView, new: &ClusterView) {
        let (now, mut begun) = (crate::world::elapsed(), self.running.lock());
        self.note_hindrances(cluster, now);
        let step = |view: &ClusterView, id: &GroupId| view.groups.get(id)?.moving;
        let overdue = begun.iter().filter(|(id, began)| {
            now - began.at >= PATIENCE
                && step(old, id).is_some_and(|it| !old.is_up(it.from))
                && has_met_a_fault(cluster, &old.groups[*id], began)
        });
        cluster.moved_from_few.lock().extend(overdue.map(|(id, _)| *id));
        let ended = begun.extract_if(.., |id, _| step(old, id) != step(new, id));
        self.ended.lock().extend(ended.map(|(id, began)| (id, began.at)));
        for (id, group) in new.groups.iter().filter(|(_, group)| group.moving.is_some()) {
            begun.entry(*id).or_insert_with(|| Beginning {
                at: now,
                hindered_messages: hindered_messages(cluster, group),
            });
        }
    }
}

/// How many members rule 10 lets a fill copy from. This is the manual's rule, and not the product's.
pub(super) fn sources(view: &ClusterView, group: &Group) -> usize {
    let is_sick = |id: &NodeId| view.condition(*id).limp.is_some_and(|it| it.is_sickness);
    let up = Vec::from_iter(group.witnesses().filter(|id| view.is_up(*id)));
    let well = up.iter().filter(|id| !is_sick(id)).count();
    let leaves_out_the_sick =
        well >= group.code().needed() && group.nodes().any(|id| !view.is_up(id));
    if leaves_out_the_sick { well } else { up.len() }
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
