//! Which ranges have lost most of their voters' disks, and from which replica each can be rebuilt.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor, Span};
use keyfall_proto::operator::{RebuildReplica, ReplicaReport};
use keyfall_types::{Incarnation, NodeId, Start};

use crate::planner::Loads;
use crate::state::State;

/// No node has it, so a voter on it counts as lost.
const NO_SUCH_DISK: Incarnation = Incarnation(u32::MAX - 1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rebuild {
    pub span: Span,
    pub lost: BTreeSet<NodeId>,
    /// `None` if no replica is left.
    pub survivor: Option<(NodeId, RebuildReplica)>,
    /// False too if the survivor is only what a move has left behind, and so may be of any age.
    pub has_voter: bool,
    pub undoes_merge: bool,
}

impl Rebuild {
    fn without_replica(span: Span, lost: BTreeSet<NodeId>) -> Self {
        Self { span, lost, survivor: None, has_voter: false, undoes_merge: false }
    }
}

fn is_gone(state: &State, node: NodeId) -> bool {
    state.view.is_evicted(node) || state.view.is_abandoned(node)
}

fn has_had_another_disk(state: &State, node: NodeId) -> bool {
    state.view.nodes.get(&node).is_some_and(|it| it.incarnation > Incarnation::FIRST)
}

fn is_lost(state: &State, (id, disk): (NodeId, Incarnation)) -> bool {
    let is_replaced = state.view.nodes.get(&id).is_some_and(|node| node.incarnation != disk);
    is_gone(state, id) || is_replaced && disk != NO_REPLICA
}

fn disks(range: &RangeDescriptor) -> impl Iterator<Item = (NodeId, Incarnation)> {
    range.voters.iter().copied().zip(range.incarnations.iter().copied())
}

/// The nodes on which a voter's disk is gone.
fn lost_among(
    state: &State,
    voters: impl Iterator<Item = (NodeId, Incarnation)>,
) -> BTreeSet<NodeId> {
    voters.filter(|voter| is_lost(state, *voter)).map(|(id, _)| id).collect()
}

/// The same for a range in the directory.
pub(crate) fn lost_voters(state: &State, range: &RangeDescriptor) -> BTreeSet<NodeId> {
    lost_among(state, disks(range))
}

/// The same, if the rest are no majority.
pub(crate) fn lost_majority(state: &State, range: &RangeDescriptor) -> Option<BTreeSet<NodeId>> {
    Some(lost_voters(state, range)).filter(|lost| lost.len() * 2 >= range.voters.len().max(1))
}

/// Whether a range has lost a voter, and would stop without the present disk of `id` too.
pub(crate) fn is_needed_for_majority(state: &State, id: NodeId) -> bool {
    let present = (id, state.view.nodes[&id].incarnation);
    let mut ranges = state.placement.directory().onward_from(&Position::default());
    !is_gone(state, id)
        && ranges.any(|range| {
            let lost = lost_voters(state, range).len();
            disks(range).any(|it| it == present) && lost > 0 && (lost + 1) * 2 >= range.voters.len()
        })
}

/// Each range, once for each set of voters of which it needs a majority.
///
/// The directory has what the ranges last reported. A range that has stopped in a change of voters
/// could not report that, so its replicas do.
pub fn voter_sets<'a>(
    state: &'a State,
    loads: &'a Loads,
) -> impl Iterator<Item = Cow<'a, RangeDescriptor>> {
    let live = loads.iter().filter(|(node, _)| state.view.is_up(**node));
    let current = live.flat_map(|(_, load)| &load.stopped_replicas).filter_map(|report| {
        let listed = state.placement.directory().onward_from(&report.range.span.start).next()?;
        // In a change, the directory lists the old and the new voters together.
        let is_current = listed.generation <= report.range.generation
            || report.voters.iter().all(|(node, _)| listed.voters.contains(node));
        (listed.id == report.range.id && is_current).then_some((listed, report))
    });
    let reported = current.flat_map(|(listed, report)| {
        report.sets().iter().map(|set| {
            let disk_of = |(id, disk): &(NodeId, Incarnation)| {
                (*id, if report.departed.contains(id) { NO_SUCH_DISK } else { *disk })
            };
            let (voters, incarnations) = set.iter().map(disk_of).unzip();
            Cow::Owned(RangeDescriptor { voters, incarnations, ..listed.clone() })
        })
    });
    state.placement.directory().onward_from(&Position::default()).map(Cow::Borrowed).chain(reported)
}

/// The lost voters of each, by where it starts. This asks no node.
pub fn ranges_without_majority(
    state: &State,
    loads: &Loads,
) -> BTreeMap<Position, BTreeSet<NodeId>> {
    let mut ranges = BTreeMap::<_, BTreeSet<_>>::new();
    for range in voter_sets(state, loads) {
        if let Some(lost) = lost_majority(state, &range) {
            ranges.entry(range.span.start.clone()).or_default().extend(lost);
        }
    }
    ranges
}

/// One range's replicas on the nodes that answered.
#[derive(Default)]
struct Found<'a>(BTreeMap<NodeId, &'a ReplicaReport>);

impl<'a> Found<'a> {
    fn best(&self) -> (NodeId, &'a ReplicaReport) {
        let all = self.0.iter().map(|(node, report)| (*node, *report));
        all.min_by_key(|(_, report)| Reverse(report.log_end)).expect("it was found on some node")
    }

    /// Whether a replica could still be elected. That need not be the best, whose last change of
    /// voters may have reached too few others to last.
    fn can_elect(&self, state: &State, has_answered: impl Fn(NodeId) -> bool) -> bool {
        let best = self.best().1;
        let mut voters =
            self.0.iter().filter(|(id, it)| it.voters.iter().any(|(node, _)| node == *id));
        voters.any(|(_, candidate)| {
            let may_vote = |(node, disk): &&(NodeId, Incarnation)| match self.0.get(node) {
                _ if is_lost(state, (*node, *disk)) => false,
                Some(voter) => voter.log_end <= candidate.log_end,
                None => {
                    candidate.sets() == best.sets()
                        && !candidate.departed.contains(node)
                        && !has_left(state, &best.range, *node, has_answered(*node))
                }
            };
            candidate.sets().iter().all(|set| set.iter().filter(may_vote).count() * 2 > set.len())
        })
    }
}

/// Whether a voter that has shown no replica has left the range since `known`. Otherwise it may only
/// be silent, or be a founder that has yet to get its replica.
fn has_left(state: &State, known: &RangeDescriptor, node: NodeId, has_answered: bool) -> bool {
    state.placement.directory().onward_from(&known.span.start).next().is_some_and(|listed| {
        let is_newer = listed.generation > known.generation;
        if listed.voters.contains(&node) {
            let had_replica = disks(listed).any(|(id, disk)| id == node && disk != NO_REPLICA);
            is_newer && has_answered && had_replica
        } else {
            is_newer || has_answered && listed.id == known.id
        }
    })
}

/// After a change of voters that neither this replica nor control has heard of, any node may have had a vote.
fn unknown_voters(state: &State, best: &ReplicaReport) -> Vec<NodeId> {
    let listed = state.placement.directory().onward_from(&best.range.span.start).next();
    if best.departed.is_empty() || listed.is_some_and(|it| it.generation > best.range.generation) {
        return Vec::new();
    }
    let started = state.view.gateways().filter(|(_, node)| node.start > Start(0));
    started.map(|(id, _)| *id).filter(|id| !state.view.is_evicted(*id)).collect()
}

/// What is left of a lost range's entry once a part has been rebuilt, if that was before format 6. It
/// names no disks, like the other half of a split, but no living range has its rows.
fn remnants<'a>(
    state: &'a State,
    replicas: &BTreeMap<NodeId, Vec<ReplicaReport>>,
    living: &[&RangeDescriptor],
) -> impl Iterator<Item = (&'a RangeDescriptor, BTreeSet<NodeId>)> {
    let is_gone = |node: &NodeId| is_gone(state, *node);
    let has_changed = move |node: &NodeId| is_gone(node) || has_had_another_disk(state, *node);
    let remnants =
        state.placement.directory().onward_from(&Position::default()).filter(move |range| {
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
    let mut found = BTreeMap::<_, Found>::new();
    for (node, reports) in replicas {
        for report in reports {
            found.entry(report.range.id).or_default().0.insert(*node, report);
        }
    }
    let ensure_heard = |voters: &[NodeId], lost: &BTreeSet<NodeId>| {
        let silent =
            voters.iter().find(|node| !lost.contains(node) && !replicas.contains_key(node));
        silent.map_or(Ok(()), |node| Err(*node))
    };
    let (mut living, mut stopped) = (Vec::new(), BTreeMap::new());
    for (id, found) in &found {
        if found.can_elect(state, |node| replicas.contains_key(&node)) {
            living.push(&found.best().1.range);
        } else {
            stopped.insert(*id, found.best());
        }
    }
    let hosted = || living.iter().copied().chain(stopped.values().map(|(_, best)| &best.range));
    // An entry from the middle of a change has the old and the new voters together, and most of those
    // may be left. Once they have all answered, their replicas know better.
    let lost_in_change = |listed: &RangeDescriptor| {
        let (_, best) = stopped.get(&listed.id)?;
        let lost = lost_among(state, disks(listed).chain(best.voters.iter().copied()));
        let is_meant = best.range.span.start == listed.span.start && !lost.is_empty();
        (is_meant && ensure_heard(&listed.voters, &lost).is_ok()).then_some(lost)
    };
    let lost_ranges =
        state.placement.directory().onward_from(&Position::default()).filter_map(|listed| {
            Some((listed, lost_majority(state, listed).or_else(|| lost_in_change(listed))?))
        });
    let lost_ranges: Vec<_> = lost_ranges.chain(remnants(state, replicas, &living)).collect();
    let is_alive = |at: &&RangeDescriptor| lost_ranges.iter().all(|(lost, _)| lost != at);
    let mut rebuilds = Vec::new();
    for (node, best @ ReplicaReport { range, voters, has_unapplied_merge, .. }) in stopped.values()
    {
        // The disks of voters that it has never heard of must not come back as a majority either.
        let entries = lost_ranges.iter().filter(|(at, _)| at.span.intersect(&range.span).is_some());
        let later_voters = entries.flat_map(|(at, _)| disks(at));
        let mut lost = lost_among(state, voters.iter().copied().chain(later_voters));
        let unknown_voters = unknown_voters(state, best);
        lost.extend(unknown_voters.iter().filter(|id| {
            let is_empty = replicas.contains_key(id) && !found[&range.id].0.contains_key(id);
            state.view.is_abandoned(**id) || is_empty && has_had_another_disk(state, **id)
        }));
        if lost.is_empty() {
            continue;
        }
        let overlaps = |other: &&RangeDescriptor| other.span.intersect(&range.span).is_some();
        let listed: Vec<_> = state
            .placement
            .directory()
            .onward_from(&range.span.start)
            .take_while(overlaps)
            .collect();
        // A replica that a merge or a move has left behind counts only if nothing later has its rows.
        let mut later = hosted().chain(listed.iter().copied().filter(is_alive));
        if later.any(|at| at.generation > range.generation && at.span.contains(&range.span.start)) {
            continue;
        }
        ensure_heard(&voters.iter().map(|(node, _)| *node).collect::<Vec<_>>(), &lost)?;
        ensure_heard(&unknown_voters, &lost)?;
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
        let has_moved_on = |at: &&RangeDescriptor| {
            at.generation > range.generation
                && at.span.intersect(&span).is_some()
                && !at.voters.contains(node)
        };
        let has_voter = !listed.iter().any(has_moved_on);
        rebuilds.push(Rebuild {
            span,
            lost,
            survivor: Some((*node, order)),
            has_voter,
            undoes_merge: *has_unapplied_merge,
        });
    }
    for (range, lost) in &lost_ranges {
        ensure_heard(&range.voters, lost)?;
        let newer =
            living.iter().filter(|at| at.id == range.id || at.generation > range.generation);
        let covered = rebuilds.iter().map(|one| &one.span).chain(newer.map(|at| &at.span));
        let spans = uncovered(&range.span, covered);
        rebuilds.extend(spans.into_iter().map(|span| Rebuild::without_replica(span, lost.clone())));
    }
    rebuilds.sort_by(|a, b| a.span.start.cmp(&b.span.start));
    Ok(rebuilds)
}
