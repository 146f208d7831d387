//! What waits because a node that an operator evicts is denied names or its sealing key.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{NO_REPLICA, Position, RangeDescriptor, Span};
use keyfall_proto::operator::{Blocker, CheckEviction, quoted};
use keyfall_types::NodeId;

use super::Reporter;

const ITEMS_SHOWN: usize = 8;

fn some_of(items: Vec<String>) -> String {
    let shown = items[..items.len().min(ITEMS_SHOWN)].join(", ");
    match items.len().saturating_sub(ITEMS_SHOWN) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

impl Reporter {
    pub(super) fn eviction_problems(&self) -> Vec<Blocker> {
        let nodes = self.state.view.conditions.keys();
        nodes.filter_map(|id| self.names_withheld(*id).or_else(|| self.sealed_disk(*id))).collect()
    }

    /// The ranges that cannot commit, and could if their barred voters were sent new names.
    pub(super) fn names_withheld(&self, node: NodeId) -> Option<Blocker> {
        let view = &self.state.view;
        if !view.is_denied_names(node) {
            return None;
        }
        let waits = |range: &&RangeDescriptor| {
            let present = self.present_voters(range);
            let unbarred = present.iter().filter(|id| !view.is_denied_names(**id));
            let half = range.voters.len() / 2;
            present.contains(&node) && present.len() > half && unbarred.count() <= half
        };
        let ranges = self.state.placement.directory().onward_from(&Position::default());
        let ranges: Vec<_> =
            ranges.filter(|range| range.voters.contains(&node)).filter(waits).collect();
        if ranges.is_empty() {
            return None;
        }
        let tenants = view.tenants.iter().filter(|(id, _)| {
            let span = Span::of_tenant(**id);
            self.may_show(**id)
                && !self.state.is_deleted(**id)
                && ranges.iter().any(|it| it.span.intersect(&span).is_some())
        });
        let tenants = match some_of(tenants.map(|(_, it)| quoted(&it.name).to_string()).collect()) {
            none if none.is_empty() => none,
            names => format!(", with objects of {names},"),
        };
        let voters = ranges.iter().flat_map(|range| range.voters.iter().copied());
        let down: BTreeSet<_> =
            voters.filter(|id| view.nodes.contains_key(id) && self.seems_down(*id)).collect();
        let start = match down.is_empty() {
            true => String::new(),
            false => {
                let names = some_of(down.iter().map(|id| self.name(*id).into()).collect());
                format!("Start {names}. If that cannot be done: ")
            }
        };
        let name = quoted(self.name(node));
        let ids = some_of(ranges.iter().map(|range| range.id.to_string()).collect());
        let advice = format!(
            "It gets no new object names, so the catalog range(s) {ids}{tenants} take no writes, and may \
             not serve reads. {start}`keyfall node evict {name} --share-names` lets it see them until its \
             ranges have moved."
        );
        Some(self.on_node(node, "names-withheld", advice))
    }

    /// Evicting this node as well would leave a range no majority that gets names. Such a range cannot
    /// even replace its voters, so it would stay down with every node up. A node that is down may
    /// return, so it counts like any other.
    pub fn would_stop_ranges(&self, node: NodeId) -> Option<Blocker> {
        let view = &self.state.view;
        if !self.would_lose_names(node) {
            return None;
        }
        let mut earlier = BTreeSet::new();
        let ranges = self.state.placement.directory().onward_from(&Position::default());
        for range in ranges.filter(|range| range.voters.contains(&node)) {
            let mut denied = self.remaining_voters(range);
            denied.retain(|id| view.is_denied_names(*id));
            if range.voters.len() - denied.len() - 1 <= range.voters.len() / 2 {
                earlier.extend(denied);
            }
        }
        self.ranges_need(node, &earlier)
    }

    fn would_lose_names(&self, node: NodeId) -> bool {
        let view = &self.state.view;
        // While a restored control waits, its directory may be of any age.
        !view.condition(node).barred && !view.is_abandoned(node) && !view.awaits_disks()
    }

    /// The same question for the ranges' replicas, and the nodes to ask. `None` for a lone eviction.
    /// No node that is evicted has a say, since it may be in the wrong hands.
    pub fn eviction_check(&self, node: NodeId) -> Option<(CheckEviction, BTreeSet<NodeId>)> {
        let view = &self.state.view;
        let others = || view.gateways().map(|(id, _)| *id).filter(|id| *id != node);
        let denied = others().filter(|id| view.is_denied_names(*id) && !view.is_abandoned(*id));
        let question = CheckEviction { node, denied: denied.collect() };
        let asked = others().filter(|id| {
            self.would_lose_names(*id) && !self.seems_down(*id) && !view.is_evicted(*id)
        });
        let is_due = self.would_lose_names(node) && !question.denied.is_empty();
        is_due.then(|| (question, asked.collect()))
    }

    pub fn ranges_need(&self, node: NodeId, earlier: &BTreeSet<NodeId>) -> Option<Blocker> {
        let names = some_of(earlier.iter().map(|id| self.name(*id).into()).collect());
        let advice = format!(
            "Some catalog ranges would stop, with no majority beside this node and {names}. Let the \
             earlier eviction end first, or add `--share-names`: this node then loses its keys at once, \
             but sees new object names until its ranges have moved."
        );
        (!earlier.is_empty()).then(|| self.on_node(node, "ranges-need-it", advice))
    }

    /// Those that are up, on the disk that the range knows.
    fn present_voters(&self, range: &RangeDescriptor) -> Vec<NodeId> {
        self.remaining_voters(range).into_iter().filter(|id| !self.seems_down(*id)).collect()
    }

    /// Those that are on the disk that the range knows, or may return on it.
    fn remaining_voters(&self, range: &RangeDescriptor) -> Vec<NodeId> {
        let is_present = |(index, id): &(usize, NodeId)| {
            self.state.view.nodes.get(id).is_some_and(|node| {
                let disk = range.incarnations.get(*index).filter(|disk| **disk != NO_REPLICA);
                !self.state.view.is_abandoned(*id)
                    && disk.is_none_or(|disk| *disk == node.incarnation)
            })
        };
        range.voters.iter().copied().enumerate().filter(is_present).map(|(_, id)| id).collect()
    }

    /// A stolen node is meant to get no key, so that is no problem.
    fn sealed_disk(&self, node: NodeId) -> Option<Blocker> {
        let waits = self.state.view.condition(node).has_erased_all
            && !self.state.view.is_with_thief(node)
            && self.state.members[&node].unerased_since.is_some();
        let advice = || {
            format!(
                "It had erased its disk after its eviction, and has started on an earlier one, for which it \
                 gets no key. If you trust the machine, run `keyfall node resume {}`: it then offers its \
                 copies, erases them and rejoins.",
                quoted(self.name(node))
            )
        };
        waits.then(|| self.on_node(node, "sealing-key-withheld", advice()))
    }
}
