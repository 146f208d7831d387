//! Which members need deputies, and when a job may go on without a dead disk.
//!
//! What deputies report only says when a survey is worth starting. The survey is the proof.

use keyfall_proto::view::{Deputy, Excuse, Group};
use keyfall_types::{NodeId, TenantId};

use super::takers::is_in_the_way;
use super::{Hindrance, Loads, Outages, takers};
use crate::state::{Excuses, JobRecord, Stage, State, Step};

/// A step for each of thousands of jobs would make one large entry in the log.
const SURVEYS_PER_PLAN: usize = 256;

/// How far a tenant's share of one member's groups is. The greatest counts for the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    Fetched,
    /// No node has space for it.
    DoesNotFit,
    Fetching,
}

pub fn may_await_deputies(state: &State) -> bool {
    let is_leaving = |(id, _)| state.members[&id].departure.is_some();
    !state.jobs.is_empty() && state.view.storage_members().any(is_leaving)
}

pub fn has_work_for_deputies(state: &State) -> bool {
    may_await_deputies(state) || state.view.groups.values().any(|group| !group.deputies.is_empty())
}

/// The jobs that wait for the disk, or rest on its deputies.
fn jobs_without_report(state: &State, id: NodeId) -> impl Iterator<Item = &JobRecord> {
    let incarnation = state.view.nodes[&id].incarnation;
    state.jobs.values().filter(move |job| !job.has_report(id, incarnation))
}

/// Whether one of the dead disk's groups has too few seats left for any survey, and enough for one
/// with deputies. Only a coded group can. A job then needs them even if it has the disk's walk.
fn lacks_seats_without(state: &State, id: NodeId) -> bool {
    state.jobs.may_be_excused(&state.view, &state.recovery, &state.members, id)
        && state.view.groups_kept_on(id).any(|(_, group)| {
            let (code, up) = (group.code(), state.view.witnesses_up(group).count());
            (code.majority()..code.safe()).contains(&up)
        })
}

/// The leaving disks that will not sweep, or whose seats a survey needs. A drain waits out a restart.
pub(super) fn needing_deputies(state: &State, outages: &Outages) -> Vec<NodeId> {
    let cannot_sweep = |id: &NodeId| match state.view.condition(*id).draining {
        true => outages.outlasts_a_restart(*id),
        false => state.members[id].departure.is_some(),
    };
    let members = state.view.storage_members().map(|(id, _)| id).filter(cannot_sweep);
    let is_awaited = |id: &NodeId| {
        jobs_without_report(state, *id).next().is_some()
            || !state.jobs.is_empty() && lacks_seats_without(state, *id)
    };
    members
        .filter(|id| state.recovery.may_appoint_deputies(&state.view) && is_awaited(id))
        .collect()
}

pub fn share_of(state: &State, loads: &Loads, tenant: TenantId, member: NodeId) -> Share {
    let groups = state.view.groups.values().filter(|group| group.has_member(member));
    groups
        .map(|group| share_in(state, loads, tenant, member, group))
        .max()
        .unwrap_or(Share::Fetched)
}

/// Whether each of the member's groups has enough seats for a survey, though the tenant's shares
/// that fit nowhere are never copied. A deputy counts, but only beside a majority of witnesses.
pub fn is_safe_without_space(
    state: &State,
    loads: &Loads,
    tenant: TenantId,
    member: NodeId,
) -> bool {
    state.view.groups.values().filter(|group| group.has_member(member)).all(|group| {
        let counts = |node: &NodeId| {
            state.view.witnesses_up(group).any(|witness| witness == *node)
                || group.deputy_for(*node).is_some()
                    && share_in(state, loads, tenant, *node, group) != Share::DoesNotFit
        };
        group.nodes().filter(counts).count() >= group.code().safe()
            && state.view.witnesses_up(group).count() >= group.code().majority()
    })
}

fn share_in(
    state: &State,
    loads: &Loads,
    tenant: TenantId,
    member: NodeId,
    group: &Group,
) -> Share {
    let revoked_at = state.jobs[&tenant].revoked_revision;
    // A node that is down or sick may have space, so the share waits until it is fit or leaving.
    let mut takers = takers(state, group, member, Hindrance::Unfit);
    let Some(deputy) = group.deputy_for(member) else {
        return if takers.next().is_some() { Share::Fetching } else { Share::DoesNotFit };
    };
    let report = loads.get(&deputy.node).map(|load| &load.shares);
    match report.filter(|report| report.as_of >= deputy.since.max(revoked_at)) {
        Some(report)
            if report.too_large.contains_key(&tenant) && takers.all(|id| state.view.is_fit(id)) =>
        {
            Share::DoesNotFit
        }
        Some(report) if !report.unfetched.contains(&tenant) => Share::Fetched,
        _ => Share::Fetching,
    }
}

/// For the jobs that wait only for dead disks, and need them no more.
pub(super) fn surveys(state: &State, outages: &Outages, loads: &Loads) -> Vec<Step> {
    let mut dead = needing_deputies(state, outages);
    dead.retain(|id| state.jobs.may_be_excused(&state.view, &state.recovery, &state.members, *id));
    let needed = Vec::from_iter(dead.iter().copied().filter(|id| lacks_seats_without(state, *id)));
    let jobs = state.jobs.iter().filter(|(_, job)| {
        !dead.is_empty()
            && !state.jobs.awaits_fence(&state.view, job)
            && state.jobs.unreported(&state.view, job).all(|id| dead.contains(&id))
    });
    let steps = jobs.filter_map(|(&tenant, job)| {
        let excuse = |id| match share_of(state, loads, tenant, id) {
            Share::Fetched => Some((id, Excuse::AllCopies)),
            Share::DoesNotFit => Some((id, Excuse::SafeCopies)),
            Share::Fetching => None,
        };
        let further = match job.stage {
            Stage::Sweeping => Vec::from_iter(state.jobs.unreported(&state.view, job)),
            // Until it finds a chunk lacking, the survey may pass as it is.
            Stage::Verifying(survey) if state.surveys[&survey].lacking().next().is_some() => {
                Vec::from_iter(needed.iter().copied().filter(|id| !job.excused.contains_key(id)))
            }
            Stage::Verifying(_) | Stage::Proven(_) => return None,
        };
        let mut excuses: Excuses = further.iter().copied().map(excuse).collect::<Option<_>>()?;
        excuses.extend(&job.excused);
        (!further.is_empty()
            && state.jobs.are_valid(&state.view, &state.recovery, &state.members, &excuses))
        .then_some(Step::SurveyWithout((tenant, excuses)))
    });
    steps.take(SURVEYS_PER_PLAN).collect()
}

/// A deputy keeps its copies until its member has them again, a move has filled the seat, or a lost
/// seat needs its node.
pub(super) fn releases(state: &State, outages: &Outages) -> Vec<Step> {
    let (view, lost) = (&state.view, &outages.lost());
    let is_lost = |deputy: &Deputy| {
        state.members[&deputy.node].departure.is_some()
            || view.is_evicted(deputy.node)
            || view.condition(deputy.node).catalog_only
            || outages.outlasts_a_restart(deputy.node)
    };
    let steps = view.groups.iter().flat_map(|(&id, group)| {
        let is_needless = move |&Deputy { member, since, .. }: &Deputy| {
            let (record, condition) = (&state.members[&member], view.condition(member));
            let has_compared = record.standing.as_ref().is_some_and(|it| it.groups_uncompared == 0);
            group.deputy_for(member).is_none()
                || record.departure.is_none()
                    && group.moving.is_none()
                    && group.witnesses().any(|node| node == member)
                    && view.is_fit(member)
                    && has_compared
                    && !condition.groups_short.contains(&id)
                    && !condition.behind
                    && !jobs_without_report(state, member).any(|job| job.revoked_revision <= since)
        };
        let makes_way = move |deputy: &Deputy| {
            let mut seats = group.nodes().filter(|node| lost.contains(node));
            seats.any(|seat| is_in_the_way(state, group, deputy, seat))
        };
        let has_ended = move |it: &&Deputy| is_lost(it) || is_needless(it) || makes_way(it);
        let ended = group.deputies.iter().filter(has_ended);
        ended.map(move |deputy| Step::ReleaseDeputy((id, group.epoch, deputy.member)))
    });
    steps.collect()
}
