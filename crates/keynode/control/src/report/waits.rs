//! Naming the node that a move, a drain or a survey waits for.

use std::collections::BTreeSet;
use std::time::Duration;

use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::operator::Blocker;
use keyfall_proto::view::{Membership, NodeKind};
use keyfall_types::{NodeId, SurveyId, TenantId};

use super::Reporter;
use crate::planner;
use crate::state::SurveyRecord;

/// A step that gets nowhere for this long has its nodes named.
const STALL: Duration = Duration::from_secs(30);

impl Reporter {
    /// Why the node is sick or full.
    pub(super) fn trouble(&self, node: NodeId) -> Option<Blocker> {
        let is_sick = self.state.view.condition(node).sick;
        self.own_trouble(node).or_else(|| self.limping(node).filter(|_| is_sick))
    }

    /// What the node says that it cannot do.
    pub(super) fn own_trouble(&self, node: NodeId) -> Option<Blocker> {
        let standing = self.state.members[&node].standing.as_ref();
        let standing = standing.filter(|standing| !standing.troubles.is_empty())?;
        let causes = Vec::from_iter(standing.troubles.iter().map(|(work, cause)| {
            self.quote_node(cause, &format!("It reports the trouble `{}`", work.name()))
        }));
        let causes = causes.join("; ");
        let next = if !standing.is_sick(self.state.format()) {
            "Free space on its disk, delete objects, or add a node: `keyfall node add`.".into()
        } else if self.state.view.nodes[&node].kind == NodeKind::Storage
            && !self.state.view.condition(node).draining
        {
            format!(
                "Mend that, or {}. After `evict_after` the cluster evicts it by itself, if it can \
                 spare the node.",
                self.way_without(node)
            )
        } else {
            format!("Mend that, or {}.", self.way_without(node))
        };
        Some(self.on_node(node, "node-trouble", format!("{causes}. {next}")))
    }

    fn unfit(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Blocker> {
        let nodes = BTreeSet::from_iter(nodes).into_iter();
        let known = nodes.filter(|node| self.state.members.contains_key(node));
        let why = |node| {
            if self.seems_down(node) { Some(self.node_down(node)) } else { self.trouble(node) }
        };
        known.filter_map(why).collect()
    }

    pub(super) fn fill_failure(&self, node: NodeId) -> Option<Blocker> {
        let cause = self.state.members[&node].standing.as_ref()?.fill_failure.as_ref()?;
        let cause = self.quote_node(cause, "a group");
        let advice = format!("It cannot fetch {cause}. Mend that; the cluster goes on trying.");
        Some(self.on_node(node, "fill-failing", advice))
    }

    pub(super) fn hand_over_failure(&self, node: NodeId) -> Option<Blocker> {
        let cause = self.state.members[&node].standing.as_ref()?.hand_over_failure.as_ref()?;
        let cause = self.quote_node(cause, "its log says why");
        let advice = format!(
            "It cannot hand its last copies over: {cause}. Start or mend the nodes that \
             `keyfall node list` names; the cluster goes on trying."
        );
        Some(self.on_node(node, "hand-over-failing", advice))
    }

    /// For the groups that `node` is filling or giving up.
    pub(super) fn group_waits(&self, node: NodeId) -> Vec<Blocker> {
        let (mut fillers, mut sources) = (BTreeSet::new(), BTreeSet::new());
        for (_, group) in self.state.view.groups_kept_on(node) {
            let step = group.moving.filter(|step| [step.from, step.to].contains(&node));
            let refills = group.has_member(node) && group.witnesses().all(|other| other != node);
            if step.is_some() || refills {
                fillers.insert(step.map_or(node, |step| step.to));
                sources.extend(group.nodes().filter(|other| *other != node));
            }
        }
        if fillers.is_empty() {
            return self.unplanned(node);
        }
        let failing = fillers.iter().filter_map(|id| self.fill_failure(*id));
        let mut blockers: Vec<_> = failing.chain(self.other_disk(node)).collect();
        let copying =
            fillers.iter().map(|id| self.on_node(*id, "copying", "It is fetching groups."));
        if blockers.is_empty() {
            blockers.extend(copying);
        } else {
            blockers.extend(self.unfit(sources));
        }
        blockers
    }

    /// A leaving node has groups, but none of them moves.
    fn unplanned(&self, node: NodeId) -> Vec<Blocker> {
        let mut blockers = self.explain_gaps(&self.state.departure_gaps(node));
        let held = self
            .state
            .jobs
            .held_for_backup(&self.state.view)
            .filter(|_| planner::can_wait(&self.state, node));
        blockers.extend(held.map(|tenant| self.backup_wait(tenant)));
        if blockers.is_empty() {
            let staying = || self.state.view.staying_storage().map(|(id, _)| id);
            blockers = self.unfit(staying());
            let without_room = planner::without_room(&self.state, &self.loads);
            let advice = "It has no space for another group. Delete objects, or add a node: \
                          `keyfall node add`.";
            let lacks_room =
                |id| without_room.contains(&id).then(|| self.on_node(id, "fill-failing", advice));
            blockers.extend(
                staying().filter_map(|id| self.fill_failure(id).or_else(|| lacks_room(id))),
            );
        }
        blockers
    }

    /// A range changes its voters only while most of them can vote, and another node has space.
    pub(super) fn range_waits(&self, node: NodeId) -> Vec<Blocker> {
        let ranges = self.state.placement.directory().onward_from(&Default::default());
        let ranges: Vec<_> = ranges.filter(|range| range.voters.contains(&node)).collect();
        let staying = || self.state.view.staying_nodes().map(|(id, _)| id);
        let wanted = planner::voters_wanted(&self.state);
        let leaves =
            self.state.view.nodes.get(&node).is_some_and(|it| it.membership != Membership::Member);
        let needs_a_node = |range: &&&RangeDescriptor| leaves || range.voters.len() < wanted;
        let lacks_a_node = ranges.iter().filter(needs_a_node).any(|range| {
            let has_space = |id| self.state.view.has_space(id);
            let placed = planner::place_range(&self.state, &range.voters, |_| 0, has_space);
            placed.len() < wanted || (leaves && placed.contains(&node))
        });
        let awaited = staying().filter(|_| lacks_a_node);
        let partners = ranges.iter().copied().flat_map(voters).chain(awaited);
        let mut blockers = self.unfit(partners.filter(|other| *other != node));
        let advice = "Ranges are changing their voters here. If that lasts, see `keyfall status`.";
        blockers.push(self.on_node(node, "ranges-moving", advice));
        blockers
    }

    /// Empty unless a job is between its two proofs, or a destruction has had no certificate for long.
    pub(super) fn certificate_waits(&self, tenant: TenantId) -> Vec<Blocker> {
        if let Some(job) = self
            .state
            .jobs
            .get(&tenant)
            .filter(|it| self.state.jobs.awaits_survey(&self.state.view, it))
        {
            let advice = if self.state.jobs.awaits_fence(&self.state.view, job) {
                "The disks are clean. The catalog is asked once every node has stored the fence or \
                 lost its lease, which takes a lease at most."
            } else {
                "The disks are clean, and the catalog is about to be asked."
            };
            return vec![Blocker::new("surveying", advice)];
        }
        let serials = self.state.evidence.serials_of(tenant).iter();
        let mut waiting =
            serials.filter(|serial| self.state.evidence.uncertified().contains(*serial));
        let is_late = |serial: &u64| {
            self.now.since(self.state.evidence.destructions()[serial].destroyed_at) >= STALL
        };
        if !waiting.any(is_late) {
            return Vec::new();
        }
        let mut blockers = self.unfit(self.state.view.key_nodes().map(|(id, _)| id));
        let advice = "The key is destroyed, but this node, which leads control, has not issued the \
                      certificate. That needs the audit on most voters; read its log.";
        blockers.push(self.on_node(self.leader, "certifying", advice));
        blockers
    }

    pub(super) fn has_stalled(&self, survey: &SurveyRecord) -> bool {
        self.state.clock.uptime() - survey.advanced_at >= STALL
    }

    /// Empty while the survey gets on.
    pub(super) fn survey_waits(&self, survey: SurveyId) -> Vec<Blocker> {
        let survey = &self.state.surveys[&survey];
        let ranges = self.state.placement.directory().onward_from(&survey.span().start);
        let ranges = ranges.map_while(|range| Some((range, range.span.intersect(survey.span())?)));
        let silent = ranges.filter(|(_, span)| !survey.has_heard_of(&span.start));
        let nodes: BTreeSet<_> = silent.flat_map(|(range, _)| voters(range)).collect();
        if !self.has_stalled(survey) || nodes.is_empty() {
            return Vec::new();
        }
        let unfit = self.unfit(self.state.view.storage_members().map(|(id, _)| id));
        if !unfit.is_empty() {
            return unfit;
        }
        let advice = "It has a range that has not answered for half a minute. A large range may \
                      take longer; if it lasts, read this node's log and check its links.";
        let known = nodes.into_iter().filter(|node| self.state.members.contains_key(node));
        known.map(|node| self.on_node(node, "range-silent", advice)).collect()
    }
}

fn voters(range: &RangeDescriptor) -> impl Iterator<Item = NodeId> {
    range.voters.iter().copied()
}
