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

/// The nodes on which a voter's disk is gone, if the rest are no majority.
fn lost_majority(state: &State, voters: &[(NodeId, Incarnation)]) -> Option<BTreeSet<NodeId>> {
    let is_lost = |(id, disk): &&(NodeId, Incarnation)| {
        let is_replaced = state.view.nodes.get(id).is_some_and(|node| node.incarnation != *disk);
        state.view.is_evicted(*id) || is_replaced && *disk != NO_REPLICA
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
    let mut rebuilds = Vec::new();
    for (node, ReplicaReport { range, voters, .. }) in best.values() {
        let Some(lost) = lost_majority(state, voters) else { continue };
        let overlaps = |other: &&RangeDescriptor| other.span.intersect(&range.span).is_some();
        let listed: Vec<_> =
            state.directory.onward_from(&range.span.start).take_while(overlaps).collect();
        // A replica that a merge or a move has left behind is no range's last.
        let later = listed.first().filter(|at| at.generation > range.generation);
        if later.is_some_and(|at| {
            at.id != range.id || !ranges_without_majority(state).any(|(lost, _)| lost == *at)
        }) {
            continue;
        }
        ensure_heard(&voters.iter().map(|(node, _)| *node).collect::<Vec<_>>(), &lost)?;
        let hosted = best.values().map(|(_, other)| &other.range).filter(overlaps);
        let alive = listed
            .iter()
            .copied()
            .filter(|at| !ranges_without_majority(state).any(|(lost, _)| lost == *at));
        let children = hosted.chain(alive).filter(|other| {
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
    for (range, lost) in ranges_without_majority(state) {
        ensure_heard(&range.voters, &lost)?;
        if !best.contains_key(&range.id)
            && !rebuilds.iter().any(|one| one.span.contains(&range.span.start))
        {
            rebuilds.push(Rebuild { span: range.span.clone(), lost, survivor: None });
        }
    }
    rebuilds.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    Ok(rebuilds)
}
