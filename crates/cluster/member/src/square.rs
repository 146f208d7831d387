//! Who relays for whom, when too many gateways want one range or one chunk.
//!
//! The N storage nodes stand in √N rows. The relays for a range or a chunk are one column, so it hears
//! from at most √N nodes, and each of those from about as many. A node keeps its place while it is
//! down, so that the others keep theirs.

use std::sync::{Arc, Mutex, PoisonError};

use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::NodeId;

/// Fewer gateways cannot crowd anything, since each has only a few calls under way.
const FEWEST_NODES: usize = 25;

/// The square as one of its nodes sees it.
#[derive(Clone)]
pub struct Square {
    nodes: Arc<[NodeId]>,
    own_place: usize,
}

impl Square {
    fn of(view: &ClusterView, me: NodeId) -> Option<Self> {
        let nodes = view.gateways().filter(|(_, node)| node.membership != Membership::Evicted);
        let nodes: Arc<[_]> = nodes.map(|(id, _)| *id).collect();
        let own_place = nodes.binary_search(&me).ok()?;
        (nodes.len() >= FEWEST_NODES).then_some(Self { nodes, own_place })
    }

    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn rows(&self) -> usize {
        self.nodes.len().isqrt()
    }

    /// This node's relay while `count` are in use, and then the nodes of its own row, which stand in
    /// for that. `lot` is a hash of the range or the chunk.
    pub fn relays(&self, lot: u64, count: usize) -> impl Iterator<Item = NodeId> {
        let (nodes, rows) = (self.nodes.len(), self.rows());
        let own_row = self.own_place * rows / nodes;
        let shared_row = (1..rows)
            .contains(&count)
            .then(|| (self.own_place % count + (lot >> 32) as usize) % rows);
        let from_column = move |row: usize| {
            let row = &self.nodes[(row * nodes).div_ceil(rows)..((row + 1) * nodes).div_ceil(rows)];
            let (before, rest) = row.split_at(lot as u32 as usize % row.len());
            rest.iter().chain(before).copied()
        };
        let shared =
            shared_row.filter(|row| *row != own_row).and_then(|row| from_column(row).next());
        shared.into_iter().chain(from_column(own_row))
    }
}

/// Lays the square out once for each change of the nodes.
#[derive(Default)]
pub struct SquareCache(Mutex<(ClusterView, Option<Square>)>);

impl SquareCache {
    /// `None` if the cluster is too small to need relays.
    pub fn get(&self, view: &ClusterView, me: NodeId) -> Option<Square> {
        let (seen, square) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if !seen.nodes.ptr_eq(&view.nodes) {
            (seen.nodes, *square) = (view.nodes.clone(), Square::of(view, me));
        }
        square.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn relays_have_equal_teams_and_fewer_relays_are_among_the_same() {
        for size in [25_usize, 35, 150, 1000] {
            let (nodes, mut wider) = (Arc::from_iter((0..size as u32).map(NodeId)), None);
            for count in (1..=size.isqrt()).rev() {
                let mut teams = BTreeMap::<_, usize>::new();
                for own_place in 0..size {
                    let square = Square { nodes: Arc::clone(&nodes), own_place };
                    let relays = Vec::from_iter(square.relays(0x1234_5678_9abc_def1, count));
                    assert!(relays.contains(&square.nodes[own_place]));
                    *teams.entry(relays[0]).or_default() += 1;
                }
                assert_eq!(teams.len(), count);
                assert!(teams.values().all(|team| team.abs_diff(size / count) <= 1));
                let wider = wider.replace(teams.clone());
                assert!(wider.is_none_or(|wider| teams.keys().all(|it| wider.contains_key(it))));
            }
        }
    }
}
