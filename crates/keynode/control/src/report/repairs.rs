//! What keeps repair, an eviction or a job from ending, for the cluster's status.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keyfall_proto::catalog::Position;
use keyfall_proto::operator::{Blocker, quoted};
use keyfall_proto::view::{Code, Group, NodeKind};
use keyfall_types::{GroupId, NodeId, TenantId};

use super::Reporter;
use super::blockers::passes_unaided;
use crate::planner::{self, Ages, Outages};
use crate::state::{Gap, Stage, SurveyPurpose};

/// Of each kind. `node list` and a tenant's status have the rest.
const MOST_LISTED: usize = 10;

impl Ages for Reporter {
    fn silence(&self, node: NodeId) -> Duration {
        Reporter::silence(self, node)
    }

    fn move_stall(&self, _: GroupId) -> Duration {
        Duration::ZERO
    }
}

/// The cause, under the kind of what waits for it.
fn waiting(kind: &str, what: &str, cause: Blocker) -> Blocker {
    let advice = format!("{what} ({}). {}", cause.kind, cause.advice);
    Blocker { kind: kind.into(), advice, ..cause }
}

impl Reporter {
    pub(super) fn repair_problems(&self) -> Vec<Blocker> {
        // The storage nodes count as down, though most of them run and wait for control.
        if self.state.recovery.is_gathering() {
            return Vec::new();
        }
        let outages = Outages::of(&self.state, self);
        let mut problems = Vec::from_iter(self.widespread_outage(&outages));
        problems.extend(self.groups_without_source());
        problems.extend(self.groups_without_target(&outages));
        problems.extend(self.waiting_refills());
        problems.extend(self.chunks_left_behind());
        problems.extend(self.waiting_evictions(&outages));
        problems.extend(self.waiting_erasures());
        problems.extend(self.waiting_jobs());
        problems.extend(self.cut_links());
        problems.extend(self.shared_zones());
        problems
    }

    fn words_for(&self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        Vec::from_iter(nodes.into_iter().map(|node| quoted(self.name(node)))).join(" ")
    }

    fn widespread_outage(&self, outages: &Outages) -> Option<Blocker> {
        let overdue = outages.overdue();
        (outages.is_widespread() && !overdue.is_empty()).then_some(())?;
        let (sick, down): (Vec<_>, Vec<_>) =
            overdue.into_iter().partition(|node| self.state.view.is_up(*node));
        let mut advice = "Nothing is rebuilt unasked, since more storage nodes are down or sick \
                          than one zone and a third of the rest. Check the network, and start or \
                          mend them."
            .to_owned();
        if !down.is_empty() {
            let names = self.words_for(down);
            advice += &format!(" If they are gone for good, run `keyfall node abandon {names}`.");
        }
        if let Some(node) = sick.first() {
            let (name, way) = (self.name(*node), self.way_without(*node));
            advice += &format!(" Evict each that stays sick. For {name}, {way}.");
        }
        Some(Blocker::new("repair-waits", advice))
    }

    fn groups_without_source(&self) -> Option<Blocker> {
        let view = &self.state.view;
        let awaited = |group: &Group| {
            let is_out = view.witnesses_up(group).count() < group.code().needed();
            let down = group.witnesses().filter(|node| !view.is_up(*node));
            Vec::from_iter(down.filter(|node| is_out && !view.is_abandoned(*node)))
        };
        let lists: Vec<_> = view.groups.values().map(awaited).filter(|it| !it.is_empty()).collect();
        let (count, names) = (lists.len(), self.words_for(BTreeSet::from_iter(lists.concat())));
        let advice = format!(
            "{count} group(s) have no copy, or too few shards, on nodes that are up, so their objects \
             cannot be read or rebuilt. Start their nodes. If those are gone for good, give up that data with \
             `keyfall node abandon {names}`."
        );
        (count > 0).then(|| Blocker::new("repair-waits", advice))
    }

    /// Of the groups that lack a member for good.
    fn groups_without_target(&self, outages: &Outages) -> Option<Blocker> {
        let stuck = planner::groups_without_taker(&self.state, outages, &self.loads);
        let count = Some(stuck.count()).filter(|count| *count > 0)?;
        let advice = format!(
            "{count} group(s) lack a copy, and no other node is up and has space for it. Start or \
             mend the nodes that `keyfall node list` names, delete objects, or add a node: \
             `keyfall node add`."
        );
        Some(Blocker::new("repair-waits", advice))
    }

    fn waiting_refills(&self) -> Vec<Blocker> {
        let members = self.state.view.groups.values().flat_map(|group| group.members);
        let refilling = BTreeSet::from_iter(members.filter(|it| !it.filled).map(|it| it.node));
        let up = refilling.into_iter().filter(|node| !self.seems_down(*node));
        let causes = up.filter_map(|node| self.fill_failure(node)).take(MOST_LISTED);
        causes.map(|cause| waiting("repair-waits", "This node's refill waits", cause)).collect()
    }

    fn chunks_left_behind(&self) -> Vec<Blocker> {
        let mut surveys = self.state.surveys.iter();
        let doubt = surveys.find(|(_, survey)| matches!(survey.purpose, SurveyPurpose::Doubt(())));
        let causes = self.explain_gaps(doubt.map(|(id, _)| Gap::Unverified(*id)).as_slice());
        let causes = causes.into_iter().filter(|cause| !passes_unaided(cause)).take(MOST_LISTED);
        causes.map(|cause| waiting("repair-waits", "A rebuilt group is in doubt", cause)).collect()
    }

    /// Each cause is given once, though a whole zone's nodes may wait for it.
    fn waiting_evictions(&self, outages: &Outages) -> Vec<Blocker> {
        let mut nodes = if outages.is_widespread() { BTreeSet::new() } else { outages.overdue() };
        let leaving = self.state.members.iter().filter(|(_, record)| record.departure.is_some());
        nodes.extend(leaving.map(|(id, _)| *id));
        let names: BTreeSet<_> = nodes.iter().map(|node| self.name(*node)).collect();
        // Nodes that leave together name each other, though repair is about to part them.
        let is_fellow = |cause: &Blocker| {
            matches!(&*cause.kind, "node-down" | "data-at-risk")
                && cause.node.as_deref().is_some_and(|name| names.contains(name))
        };
        // Every range must answer a departure's survey.
        let no_quorum = self.ranges_without_quorum();
        let mut waits: Vec<(Blocker, Vec<&str>)> = Vec::new();
        for node in nodes {
            let is_storage = self.state.view.nodes[&node].kind == NodeKind::Storage;
            let no_quorum = no_quorum.clone().filter(|_| is_storage);
            let causes = no_quorum.into_iter().chain(self.departure_blockers(node));
            for cause in causes.filter(|cause| !passes_unaided(cause) && !is_fellow(cause)) {
                match waits.iter_mut().find(|(known, _)| *known == cause) {
                    Some((_, names)) => names.push(self.name(node)),
                    None => waits.push((cause, vec![self.name(node)])),
                }
            }
        }
        let describe = |(cause, names): (Blocker, Vec<&str>)| {
            waiting("eviction-waits", &format!("{} cannot leave yet", names.join(", ")), cause)
        };
        waits.into_iter().take(MOST_LISTED).map(describe).collect()
    }

    fn waiting_erasures(&self) -> Vec<Blocker> {
        let view = &self.state.view;
        let evicted = view.nodes.keys().filter(|id| view.is_evicted(**id));
        let causes = evicted.filter_map(|id| self.hand_over_failure(*id)).take(MOST_LISTED);
        let what = "This evicted node cannot erase its disk yet";
        causes.map(|cause| waiting("eviction-waits", what, cause)).collect()
    }

    /// A node holds up all jobs alike, so it is named once. Other causes are a tenant's own.
    fn waiting_jobs(&self) -> Vec<Blocker> {
        let (state, view) = (&self.state, &self.state.view);
        let down = state.view.storage_members().filter(|(_, node)| !node.up);
        let for_nodes = down.filter_map(|(id, node)| {
            let jobs = state.jobs.iter().filter(|(_, job)| {
                !job.has_report(id, node.incarnation) && !job.excused.contains_key(&id)
            });
            let count = Some(jobs.clone().count()).filter(|count| *count > 0)?;
            let what = format!("{count} job(s) wait for this node");
            let mut looked_at = jobs.take(MOST_LISTED);
            let cause = looked_at.find_map(|(tenant, _)| self.share_without_space(id, *tenant));
            Some(waiting("job-waits", &what, cause.unwrap_or_else(|| self.node_down(id))))
        });
        let for_nodes = BTreeMap::from_iter(for_nodes.map(|it| (it.node.clone(), it)));
        let mut problems: Vec<_> = for_nodes.into_values().take(MOST_LISTED).collect();
        for tenant in self.jobs_in_trouble().into_iter().take(MOST_LISTED) {
            let mut causes = self.destruction_blockers(tenant).into_iter();
            let cause = causes.find(|cause| !passes_unaided(cause) && cause.kind != "node-down");
            let what = format!("The job of {} waits", quoted(&view.tenants[&tenant].name));
            problems.extend(cause.map(|cause| waiting("job-waits", &what, cause)));
        }
        problems
    }

    /// A cheap first look, since there may be thousands of jobs.
    fn jobs_in_trouble(&self) -> BTreeSet<TenantId> {
        let (state, view) = (&self.state, &self.state.view);
        let sweeps = self.live_loads().flat_map(|load| &load.sweeps);
        let stuck = sweeps.filter(|(_, sweep)| sweep.is_held_up());
        let stuck: BTreeSet<_> = stuck.map(|(tenant, _)| *tenant).collect();
        let sick = state.view.storage_members().filter(|(id, _)| view.condition(*id).sick);
        let sick: BTreeMap<_, _> = sick.map(|(id, node)| (id, node.incarnation)).collect();
        let troubled = state.jobs.iter().filter(|(tenant, job)| match job.stage {
            Stage::Sweeping => {
                stuck.contains(tenant)
                    || view.tenants[*tenant].pace().paused
                    || sick.iter().any(|(id, incarnation)| !job.has_report(*id, *incarnation))
            }
            Stage::Verifying(id) => {
                let survey = &state.surveys[&id];
                survey.lacking().next().is_some() || self.has_stalled(survey)
            }
            Stage::Proven(_) => false,
        });
        let uncertified = state
            .evidence
            .uncertified()
            .iter()
            .map(|serial| state.evidence.destructions()[serial].tenant);
        troubled.map(|(tenant, _)| *tenant).chain(uncertified).collect()
    }

    fn shared_zones(&self) -> Option<Blocker> {
        let (state, view) = (&self.state, &self.state.view);
        let is_crowded = |group: &&Group| {
            planner::most_in_a_zone(state, group.nodes()) > group.code().seats_per_zone()
        };
        let groups = Vec::from_iter(view.groups.values().filter(is_crowded));
        let zones_for = |code: Code| code.seats() / code.seats_per_zone();
        let zones_needed = groups.iter().map(|group| zones_for(group.code())).max();
        let ranges = state
            .placement
            .directory()
            .onward_from(&Position::default())
            .filter(|range| !view.outlast_a_zone(&range.voters));
        let (groups, ranges) = (groups.len(), ranges.count());
        (groups + ranges > 0).then_some(())?;
        let takers = state.view.staying_storage().filter(|(id, _)| planner::can_fill(state, *id));
        let zones: BTreeSet<_> = takers.map(|(_, node)| &node.zone).collect();
        let next = match zones.len() {
            zones if zones < Code::Copies.seats() => {
                "Start the nodes of the missing zone, or add nodes in a third zone"
            }
            zones if Some(zones) < zones_needed => {
                "Start the nodes of the missing zone, or add nodes in another, since 4+2 needs six"
            }
            _ => {
                "The cluster moves them apart by itself. If this lasts, the smallest zones have too \
                 few nodes with free space, so add some there"
            }
        };
        let advice = format!(
            "{groups} group(s) have too many copies or shards in one zone, and {ranges} catalog range(s) \
             would lose their majority with one zone. {next}: `keyfall node add`."
        );
        Some(Blocker::new("zones-shared", advice))
    }
}
