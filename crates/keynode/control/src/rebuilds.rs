//! Which ranges have lost most of their voters' disks, and from which replica each can be rebuilt.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor, Span};
use keyfall_proto::operator::{RebuildReplica, ReplicaReport};
use keyfall_types::{Incarnation, NodeId};

use crate::state::State;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rebuild {
    pub span: Span,
    pub lost: BTreeSet<NodeId>,
    /// `None` if no replica is left.
    pub survivor: Option<(NodeId, RebuildReplica)>,
}

fn is_gone(state: &State, node: NodeId) -> bool {
    state.view.is_evicted(node) || state.view.is_abandoned(node)
}

/// The nodes on which a voter's disk is gone, if the rest are no majority.
fn lost_majority(state: &State, voters: &[(NodeId, Incarnation)]) -> Option<BTreeSet<NodeId>> {
    let is_lost = |(id, disk): &&(NodeId, Incarnation)| {
        let is_replaced = state.view.nodes.get(id).is_some_and(|node| node.incarnation != *disk);
        is_gone(state, *id) || is_replaced && *disk != NO_REPLICA
    };
    let lost: Vec<_> = voters.iter().filter(is_lost).map(|(id, _)| *id).collect();
    (lost.len() * 2 >= voters.len().max(1)).then(|| lost.into_iter().collect())
}

/// As the ranges last reported themselves.
pub fn ranges_without_majority(
    state: &State,
) -> impl Iterator<Item = (&RangeDescriptor, BTreeSet<NodeId>)> {
    state.directory.onward_from(&Position::default()).filter_map(|range| {
        let voters: Vec<_> =
            range.voters.iter().copied().zip(range.incarnations.iter().copied()).collect();
        Some((range, lost_majority(state, &voters)?))
    })
}

/// What is left of a lost range's entry once a part has been rebuilt. It names no disks, like the
/// other half of a split, but no living range has its rows.
fn remnants<'a>(
    state: &'a State,
    replicas: &BTreeMap<NodeId, Vec<ReplicaReport>>,
    living: &[&RangeDescriptor],
) -> impl Iterator<Item = (&'a RangeDescriptor, BTreeSet<NodeId>)> {
    let is_gone = |node: &NodeId| is_gone(state, *node);
    let has_changed = move |node: &NodeId| {
        is_gone(node)
            || state.view.nodes.get(node).is_some_and(|it| it.incarnation > Incarnation::FIRST)
    };
    let remnants = state.directory.onward_from(&Position::default()).filter(move |range| {
        range.incarnations.is_empty()
            && range.voters.iter().all(|node| is_gone(node) || replicas.contains_key(node))
            && !living.iter().any(|at| at.span.contains(&range.span.start))
    });
    remnants.map(move |range| (range, range.voters.iter().copied().filter(has_changed).collect()))
}

/// The parts of `span` that lie in none of `covered`.
fn uncovered<'a>(span: &Span, covered: impl Iterator<Item = &'a Span>) -> Vec<Span> {
    covered.fold(vec![span.clone()], |parts, covered| {
        let before = Span { start: Position::default(), end: Some(covered.start.clone()) };
        let after = covered.end.clone().map(|start| Span { start, end: None });
        let sides = [Some(before), after];
        let outside = |part| sides.iter().flatten().filter_map(move |side| side.intersect(part));
        parts.iter().flat_map(outside).collect()
    })
}

/// `replicas` has the list of every node that answered. Fails with a node whose answer is needed.
pub fn plan(
    state: &State,
    replicas: &BTreeMap<NodeId, Vec<ReplicaReport>>,
) -> Result<Vec<Rebuild>, NodeId> {
    let mut best = BTreeMap::new();
    for (node, report) in
        replicas.iter().flat_map(|(node, all)| all.iter().map(move |one| (*node, one)))
    {
        let known = best.entry(report.range.id).or_insert((node, report));
        if report.log_end > known.1.log_end {
            *known = (node, report);
        }
    }
    let ensure_heard = |voters: &[NodeId], lost: &BTreeSet<NodeId>| {
        let silent =
            voters.iter().find(|node| !lost.contains(node) && !replicas.contains_key(node));
        silent.map_or(Ok(()), |node| Err(*node))
    };
    let hosted = || best.values().map(|(_, report)| &report.range);
    let living = best.values().filter(|(_, report)| lost_majority(state, &report.voters).is_none());
    let living: Vec<_> = living.map(|(_, report)| &report.range).collect();
    let lost_ranges: Vec<_> =
        ranges_without_majority(state).chain(remnants(state, replicas, &living)).collect();
    let is_alive = |at: &&RangeDescriptor| lost_ranges.iter().all(|(lost, _)| lost != at);
    let mut rebuilds = Vec::new();
    for (node, ReplicaReport { range, voters, .. }) in best.values() {
        let Some(lost) = lost_majority(state, voters) else { continue };
        let overlaps = |other: &&RangeDescriptor| other.span.intersect(&range.span).is_some();
        let listed: Vec<_> =
            state.directory.onward_from(&range.span.start).take_while(overlaps).collect();
        // A replica that a merge or a move has left behind counts only if nothing later has its rows.
        let mut later = hosted().chain(listed.iter().copied().filter(is_alive));
        if later.any(|at| at.generation > range.generation && at.span.contains(&range.span.start)) {
            continue;
        }
        ensure_heard(&voters.iter().map(|(node, _)| *node).collect::<Vec<_>>(), &lost)?;
        let alive = listed.iter().copied().filter(is_alive);
        let children = hosted().filter(overlaps).chain(alive).filter(|other| {
            other.span.start > range.span.start && other.generation > range.generation
        });
        let cut_at = children.map(|child| child.span.start.clone()).min();
        let span = Span {
            start: range.span.start.clone(),
            end: cut_at.clone().or(range.span.end.clone()),
        };
        let generation = listed.iter().map(|at| at.generation).max().unwrap_or(0);
        let order = RebuildReplica { range: range.id, cut_at, generation };
        rebuilds.push(Rebuild { span, lost, survivor: Some((*node, order)) });
    }
    for (range, lost) in &lost_ranges {
        ensure_heard(&range.voters, lost)?;
        let newer =
            living.iter().filter(|at| at.id == range.id || at.generation > range.generation);
        let covered = rebuilds.iter().map(|one| &one.span).chain(newer.map(|at| &at.span));
        for span in uncovered(&range.span, covered) {
            rebuilds.push(Rebuild { span, lost: lost.clone(), survivor: None });
        }
    }
    rebuilds.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    Ok(rebuilds)
}
