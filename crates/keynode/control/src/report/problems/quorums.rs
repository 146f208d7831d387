//! Catalog ranges that have no working majority, and what gives them one.

use std::collections::BTreeSet;

use keyfall_proto::catalog::{Position, RangeDescriptor};
use keyfall_proto::limping::Symptom;
use keyfall_proto::operator::{Blocker, abandon_command};
use keyfall_proto::standing::Work;
use keyfall_types::{NodeId, Start};

use super::Reporter;

impl Reporter {
    /// Whether most voters count. A node that has come back on another disk has no vote until the range
    /// gives it one. Where most have, the problem is `range-lost`.
    fn has_votes(&self, range: &RangeDescriptor, counts: impl Fn(NodeId) -> bool) -> bool {
        let lost = crate::rebuilds::lost_voters(&self.state, range);
        let is_range_lost = lost.len() * 2 >= range.voters.len();
        let votes = |node: &&NodeId| counts(**node) && (is_range_lost || !lost.contains(node));
        range.voters.iter().filter(votes).count() * 2 > range.voters.len()
    }

    /// Ranges that lack a majority, or whose restarted voters wait for a node that is down.
    pub(crate) fn ranges_without_quorum(&self) -> Option<Blocker> {
        let state = &self.state;
        let answers = |node| state.view.is_up(node) && !self.takes_no_calls(node);
        let ranges = crate::rebuilds::voter_sets(state, &self.loads);
        let lacking: Vec<_> = ranges.filter(|range| !self.has_votes(range, answers)).collect();
        let voters = || lacking.iter().flat_map(|range| &range.voters).copied();
        let standings = state.members.values().filter_map(|record| record.standing.as_ref());
        let awaited = standings.flat_map(|standing| &standing.awaited).copied();
        let mut missed: BTreeSet<_> =
            awaited.chain(voters()).filter(|node| self.is_missed(*node)).collect();
        let deaf: BTreeSet<_> = voters().filter(|node| self.takes_no_calls(*node)).collect();
        let why = match BTreeSet::from_iter(lacking.iter().map(|range| &range.span.start)).len() {
            _ if missed.is_empty() && deaf.is_empty() => return None,
            0 => "Restarted nodes cannot vote in some catalog ranges before they hear from all others".into(),
            count => format!("{count} catalog range(s) have no majority of their nodes"),
        };
        let mut advice = format!("{why}, so requests for their objects fail.");
        if !missed.is_empty() {
            advice += &format!(
                " Start {}, on an empty disk where its own is gone.",
                self.listed(&missed)
            );
        }
        let is_locked_out = |node: &NodeId| state.view.is_locked_out(*node);
        let locked_out = BTreeSet::from_iter(missed.iter().copied().filter(is_locked_out));
        if !locked_out.is_empty() {
            advice += &format!(
                " These are locked out as stolen: {}. Such a node starts only after `keyfall incident \
                 waive shut-out` while it is a member, or `keyfall node evict NAME --share-names` \
                 while it leaves.",
                self.listed(&locked_out)
            );
        }
        let mut stop = String::new();
        if !deaf.is_empty() {
            advice +=
                &format!(" Mend the network, since calls to {} are lost.", self.listed(&deaf));
            stop = format!("stop {} and ", self.listed(&deaf));
        }
        let (as_long, lately) = self.down_beside(&missed);
        missed.extend(deaf.into_iter().chain(as_long));
        let command = abandon_command(missed.iter().map(|node| self.name_of_what_is_down(*node)));
        advice += &format!(" If that cannot be done, {stop}run `{command}`.");
        if !lately.is_empty() {
            let names = self.listed(&lately);
            advice += &format!(" That needs every other node, so start or add {names} too.");
        }
        Some(Blocker::new("no-quorum", advice))
    }

    /// A range does without abandoned voters only once every other storage node has said what
    /// replicas it has. These are down too: first those that went with `missed` or are overdue, then
    /// those that may only be rebooting.
    fn down_beside(&self, missed: &BTreeSet<NodeId>) -> (BTreeSet<NodeId>, BTreeSet<NodeId>) {
        let (state, settings) = (&self.state, &self.state.view.settings);
        let shortest = missed.iter().map(|node| {
            state.members.unfit_for(&state.clock, *node).saturating_sub(settings.lease)
        });
        let long = shortest.fold(settings.evict_after, Ord::min);
        let started = state.view.gateways().filter(|(id, _)| !state.view.is_evicted(**id));
        let started = started.filter(|(_, node)| node.start > Start(0));
        let others =
            started.map(|(id, _)| *id).filter(|id| self.is_missed(*id) && !missed.contains(id));
        others.partition(|id| state.members.unfit_for(&state.clock, *id) >= long)
    }

    /// A full voter may have fallen behind by more than it has space for.
    pub(super) fn needed_full_voters(&self) -> Option<Blocker> {
        let state = &self.state;
        let is_full = |node: NodeId| {
            let standing = state.members.get(&node).and_then(|record| record.standing.as_ref());
            standing.is_some_and(|it| it.is_full() || it.troubles.contains_key(&Work::CatalogSpace))
        };
        let ranges =
            state.placement.directory().onward_from(&Position::default()).filter(|range| {
                self.has_votes(range, |node| state.view.is_up(node))
                    && !self.has_votes(range, |node| state.view.is_up(node) && !is_full(node))
                    && range.voters.iter().any(|node| self.is_missed(*node))
            });
        let ranges = Vec::from_iter(ranges);
        let voters = || ranges.iter().flat_map(|range| &range.voters).copied();
        let advice = format!(
            "{} catalog range(s) have a majority only with a full node, so requests for their \
             objects may fail, deletes too. Start {}, or give {} more disk space.",
            ranges.len(),
            self.listed(&voters().filter(|node| self.is_missed(*node)).collect()),
            self.listed(
                &voters().filter(|node| state.view.is_up(*node) && is_full(*node)).collect()
            ),
        );
        (!ranges.is_empty()).then(|| Blocker::new("full-voter-needed", advice))
    }

    fn is_missed(&self, node: NodeId) -> bool {
        let view = &self.state.view;
        view.nodes.contains_key(&node) && !view.is_up(node) && !view.is_abandoned(node)
    }

    fn takes_no_calls(&self, node: NodeId) -> bool {
        let limp = self.state.view.condition(node).limp;
        self.state.view.is_up(node) && limp.is_some_and(|limp| limp.symptom == Symptom::NoAnswers)
    }

    fn listed(&self, nodes: &BTreeSet<NodeId>) -> String {
        Vec::from_iter(nodes.iter().map(|node| self.name_of_what_is_down(*node))).join(", ")
    }
}
