//! Resizes a cluster under control's real decisions, and measures its placement.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::operator::NodeChange;
use keyfall_types::NodeId;

use crate::world::World;

#[derive(Debug)]
pub struct Figures {
    /// Over the mean, of the data that the founders had.
    pub fullest: f64,
    pub triples: usize,
    /// That eight nodes which fail together include a triple.
    pub odds_of_loss: f64,
    /// Of a lost node's groups, the part that its busiest partner sends: the median and the worst.
    pub rebuild_parts: [f64; 2],
}

pub fn figures(world: &World, founders: u32) -> Figures {
    let (mut old_data, mut triples) = (BTreeMap::<_, f64>::new(), BTreeSet::new());
    let mut shared = BTreeMap::<NodeId, BTreeMap<NodeId, u32>>::new();
    for (id, group) in &world.state.view.groups {
        triples.insert(BTreeSet::from_iter(group.nodes()));
        let size = f64::from(id.origin().0 <= founders * 10) / f64::from(1 << id.splits());
        for node in group.nodes() {
            *old_data.entry(node).or_default() += size;
            group
                .nodes()
                .for_each(|it| *shared.entry(node).or_default().entry(it).or_default() += 1);
        }
    }
    let parts = shared.into_iter().map(|(node, mut partners)| {
        let own = partners.remove(&node).unwrap();
        f64::from(partners.into_values().max().unwrap()) / f64::from(2 * own)
    });
    let mut parts = Vec::from_iter(parts);
    parts.sort_by(f64::total_cmp);
    let nodes = world.state.view.staying_disks().count() as f64;
    let one_triple = 8.0 * 7.0 * 6.0 / (nodes * (nodes - 1.0) * (nodes - 2.0));
    Figures {
        fullest: old_data.into_values().fold(0.0, f64::max) * nodes / f64::from(founders * 30),
        triples: triples.len(),
        odds_of_loss: 1.0 - (1.0 - one_triple).powi(triples.len() as i32),
        rebuild_parts: [parts[parts.len() / 2], parts[parts.len() - 1]],
    }
}

/// Adds or drains `at_once` nodes at a time. Returns the moves that it took.
pub fn resize(world: &mut World, nodes: usize, at_once: usize) -> usize {
    let mut moves = 0;
    loop {
        let staying = Vec::from_iter(world.state.view.staying_disks().map(|(id, _)| id.0));
        let next = world.state.view.nodes.get_max().unwrap().0.0 + 1;
        let count = staying.len().abs_diff(nodes).min(at_once);
        if count == 0 {
            return moves;
        } else if staying.len() < nodes {
            (next..).take(count).for_each(|id| _ = world.start(id));
        } else {
            for id in &staying[..count] {
                world.change_node(*id, NodeChange::Drain).unwrap();
            }
        }
        moves += world.finish_group_moves();
    }
}
