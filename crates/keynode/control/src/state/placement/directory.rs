//! Where the catalog's ranges last said they were.

use imbl::OrdMap;
use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor, Span};
use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};

/// Its entries never overlap, and always cover the whole key space.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    by_start: OrdMap<Position, RangeDescriptor>,
    voter_counts: OrdMap<NodeId, u32>,
}

impl Directory {
    pub fn range_count(&self) -> usize {
        self.by_start.len()
    }

    /// How many ranges have a voter on `node`.
    pub fn ranges_on(&self, node: NodeId) -> u32 {
        self.voter_counts.get(&node).copied().unwrap_or(0)
    }

    /// The range that holds `position`, and those after it.
    pub fn onward_from(
        &self,
        position: &Position,
    ) -> impl Iterator<Item = &RangeDescriptor> + use<'_> {
        let start = self.by_start.get_prev(position).map_or(position, |(start, _)| start);
        self.by_start.range(start.clone()..).map(|(_, range)| range)
    }

    pub(in crate::state) fn overlapping<'a>(
        &'a self,
        span: &'a Span,
    ) -> impl Iterator<Item = &'a RangeDescriptor> {
        self.onward_from(&span.start)
            .take_while(|range| span.end.as_ref().is_none_or(|end| range.span.start < *end))
            .filter(|range| range.span.intersect(span).is_some())
    }

    /// Whether `range` says anything that is not known or outdated.
    pub fn is_news(&self, range: &RangeDescriptor) -> bool {
        let range = &self.completed(range.clone());
        range.span.intersect(&range.span).is_some()
            && self
                .overlapping(&range.span)
                .all(|old| old.generation <= range.generation && old != range)
    }

    /// Returns `range` with the voters' incarnations that only the stored entry for the same
    /// replicas knows.
    fn completed(&self, range: RangeDescriptor) -> RangeDescriptor {
        let old = self.by_start.get(&range.span.start).filter(|old| {
            (old.id, &old.span, &old.voters) == (range.id, &range.span, &range.voters)
                && old.generation >= range.generation
                && !range.incarnations.is_empty()
        });
        let Some(old) = old else { return range };
        // A new leader has not yet heard from every voter that its predecessor had. And one that
        // ran under version 1 may number the same change of voters lower than its predecessor.
        let (mut newer, other) = match old.generation == range.generation {
            true => (range, old.incarnations.clone()),
            false => (old.clone(), range.incarnations),
        };
        newer.incarnations.resize(newer.voters.len(), NO_REPLICA);
        let pairs = newer.incarnations.iter_mut().zip(other);
        pairs.filter(|(known, _)| **known == NO_REPLICA).for_each(|(known, other)| *known = other);
        newer
    }

    pub fn insert(&mut self, range: RangeDescriptor) {
        self.insert_beside(range, &[]);
    }

    /// Inserts `range`. Where it covers only part of an entry in `lost`, the rest keeps its voters'
    /// incarnations, so that it still shows as lost.
    pub(super) fn insert_beside(&mut self, range: RangeDescriptor, lost: &[RangeDescriptor]) {
        let range = self.completed(range);
        if !self.is_news(&range) {
            return;
        }
        for old in self.overlapping(&range.span).cloned().collect::<Vec<_>>() {
            self.by_start.remove(&old.span.start);
            old.voters.iter().for_each(|node| self.voter_counts[node] -= 1);
            // The other half of a split starts on the same nodes. Until it reports, this stands in
            // for it, so that an eviction does not overlook its voters.
            let before = Span { start: Position::default(), end: Some(range.span.start.clone()) };
            let after = range.span.end.clone().map(|start| Span { start, end: None });
            for span in
                [Some(before), after].iter().flatten().filter_map(|s| s.intersect(&old.span))
            {
                let incarnations =
                    if lost.contains(&old) { old.incarnations.clone() } else { Vec::new() };
                self.put(RangeDescriptor { span, incarnations, ..old.clone() });
            }
        }
        self.put(range);
    }

    fn put(&mut self, range: RangeDescriptor) {
        range.voters.iter().for_each(|node| *self.voter_counts.entry(*node).or_default() += 1);
        self.by_start.insert(range.span.start.clone(), range);
    }
}
