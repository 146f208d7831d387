//! Placements that ranges have been given but have not reported yet.
//!
//! Without them, every range that asked would be sent to the same empty node.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::standing::Work;
use keyfall_proto::view::Membership;
use keyfall_types::{NodeId, RangeId};
use tokio::time::Instant;

use crate::planner;
use crate::state::State;

const FORGET_AFTER: Duration = Duration::from_mins(1);

struct Placement {
    start: Position,
    to: Vec<NodeId>,
    given: Instant,
}

#[derive(Default)]
pub(super) struct Placements(BTreeMap<RangeId, Placement>);

fn listed_voters<'a>(state: &'a State, start: &Position) -> &'a [NodeId] {
    state.placement.directory().onward_from(start).next().map_or(&[], |range| &range.voters)
}

fn same_nodes(a: &[NodeId], b: &[NodeId]) -> bool {
    a.len() == b.len() && a.iter().all(|node| b.contains(node))
}

impl Placements {
    pub fn place(&mut self, state: &State, range: &RangeDescriptor) -> Vec<NodeId> {
        let has_space = |id: NodeId| {
            let standing = state.members.get(&id).and_then(|record| record.standing.as_ref());
            state.view.has_space(id)
                && standing.is_none_or(|it| !it.troubles.contains_key(&Work::CatalogSpace))
        };
        // A new replica must hear from most voters before it takes entries, and one that limps may never.
        let is_good = |id: NodeId| {
            has_space(id) && (state.view.condition(id).limp.is_none() || range.voters.contains(&id))
        };
        let is_ready =
            |id: &NodeId| is_good(*id) && state.view.nodes[id].membership == Membership::Member;
        self.0.retain(|_, placement| {
            placement.given.elapsed() < FORGET_AFTER
                && !same_nodes(&placement.to, listed_voters(state, &placement.start))
        });
        let earlier = self.0.remove(&range.id).filter(|old| old.to.iter().all(is_ready));
        let mut pending = BTreeMap::<NodeId, i32>::new();
        for Placement { start, to, .. } in self.0.values() {
            listed_voters(state, start)
                .iter()
                .for_each(|node| *pending.entry(*node).or_default() -= 1);
            to.iter().for_each(|node| *pending.entry(*node).or_default() += 1);
        }
        let load = |node| {
            state
                .placement
                .directory()
                .ranges_on(node)
                .saturating_add_signed(pending.get(&node).copied().unwrap_or(0))
        };
        let mut to = planner::place_range(state, &range.voters, load, is_good);
        let stays = |id: &NodeId| {
            state.view.nodes.get(id).is_some_and(|it| it.membership == Membership::Member)
        };
        // A voter that limps is better than a missing one, or a crowded zone.
        let is_short = to.iter().filter(|id| stays(id)).count() < planner::voters_wanted(state);
        if is_short || !state.view.outlast_a_zone(&to) {
            let any = planner::place_range(state, &range.voters, load, has_space);
            if is_short || state.view.outlast_a_zone(&any) {
                to = any;
            }
        }
        // A move that is under way goes on, unless the range can now do better.
        let is_as_good =
            |old: &Placement| old.to.len() >= to.len() && state.view.is_as_safe(&old.to, &to);
        if let Some(earlier) = earlier.filter(is_as_good) {
            return self.0.entry(range.id).or_insert(earlier).to.clone();
        }
        if !to.is_empty() && !same_nodes(&to, &range.voters) {
            let start = range.span.start.clone();
            self.0.insert(range.id, Placement { start, to: to.clone(), given: Instant::now() });
        }
        to
    }
}
