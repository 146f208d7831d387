//! Serving what storage nodes report and ask.

use std::sync::Arc;
use std::time::Duration;

use keyfall_net::Peer;
use keyfall_proto::control::{
    CatalogsErased, ControlError, ControlResult, DiskErased, FindHolders, FindRanges, GroupFilled,
    IsAllRewritten, IsAllSafe, PlaceRange, ReportRanges, ReportSurveys, SpendCleanStop,
};
use keyfall_proto::keys::FindFingerprints;
use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::GroupId;
use tokio::time::sleep_until;

use super::service::Service;
use crate::state::{Command, Step};

const MAX_RANGES_PER_REPLY: usize = 4096;
const MANY_MOVES: usize = 8;
const FILLS_END_EVERY: Duration = Duration::from_secs(1);

/// Of those that neither a group's safety nor a job waits for.
fn is_one_of_many_moves(view: &ClusterView, id: GroupId) -> bool {
    let serves = |node| view.is_fit(node) && !view.condition(node).behind;
    let is_whole = |group: &Group| group.members.iter().all(|it| it.filled && serves(it.node));
    let mut moving = view.groups.values().filter(|group| group.moving.is_some());
    view.groups.get(&id).is_some_and(is_whole) && moving.nth(MANY_MOVES).is_some()
}

impl Service {
    /// Each new view goes to every node. So while many groups move, those that lack no member end
    /// their moves together. The answer does not wait: a node whose fill has not ended repeats it.
    async fn end_fill(self: Arc<Self>, peer: Peer, filled: GroupFilled) -> ControlResult<()> {
        let can_wait = self.replica.with(|state| is_one_of_many_moves(&state.view, filled.group));
        let command = Command::GroupFilled(peer.node, filled);
        if !can_wait {
            return self.commit(command).await;
        }
        self.check_leader().await?;
        let periods = self.opened_at.elapsed().div_duration_f64(FILLS_END_EVERY).ceil();
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(async move {
            sleep_until(self.opened_at + FILLS_END_EVERY.mul_f64(periods)).await;
            self.commit(command).await
        }));
        Ok(())
    }

    pub fn serve_nodes(self: &Arc<Self>) {
        self.handle_relayed(Self::is_all_rewritten);
        self.handle_relayed(Self::is_all_safe);
        self.handle_relayed(Self::end_fill);
        self.handle_relayed(|service, peer, DiskErased { incarnation }| async move {
            service.commit(Command::DiskErased(peer.node, incarnation)).await
        });
        self.handle_relayed(|service, peer, SpendCleanStop { start }| async move {
            service.commit(Command::SpendCleanStop((peer.node, start))).await
        });
        self.handle_relayed(|service, peer, CatalogsErased { start }| async move {
            // A node asks for as long as it hands copies over, which need not go in the log.
            let state = service.read().await?;
            state.members.check_catalogs_erased(&state.view, peer.node, start)?;
            service.commit(Command::CatalogsErased((peer.node, start))).await
        });
        self.handle_relayed(|service, _, ReportRanges { mut ranges }| async move {
            service.check_leader().await?;
            service
                .replica
                .with(|state| ranges.retain(|range| state.placement.directory().is_news(range)));
            if ranges.is_empty() { Ok(()) } else { service.commit(Command::Ranges(ranges)).await }
        });
        self.handle_relayed(|service, _, ReportSurveys { findings }| async move {
            service.commit(Command::Findings(findings)).await
        });
        self.handle(|service, _, FindRanges { from, limit }| async move {
            let directory = service.replica.with(|state| state.placement.directory().clone());
            let limit = MAX_RANGES_PER_REPLY.min(limit as usize);
            match directory.range_count() {
                0 => Err(ControlError::NotLeader(None)),
                _ => Ok(directory.onward_from(&from).take(limit).cloned().collect()),
            }
        });
        self.handle_relayed(|service, _, FindHolders(group)| async move {
            let state = service.read().await?;
            Ok(state.members.possible_holders(&state.view, group))
        });
        self.handle_relayed(|service, _, FindFingerprints(keys)| async move {
            let state = service.read().await?;
            let find = |(tenant, version)| {
                Some(state.keys.tenants().get(&tenant)?.versions.get(&version)?.fingerprint)
            };
            Ok(keys.into_iter().map(find).collect())
        });
        self.handle_relayed(|service, _, PlaceRange { range }| async move {
            let state = service.read().await?;
            let voters = service.placements.lock().place(&state, &range);
            let too_few = || ControlError::Unavailable("too few storage nodes are up".into());
            Some(voters).filter(|voters| !voters.is_empty()).ok_or_else(too_few)
        });
    }

    async fn is_all_safe(self: Arc<Self>, peer: Peer, asked: IsAllSafe) -> ControlResult<bool> {
        let (state, IsAllSafe(tenant)) = (self.read().await?, asked);
        if state.surveys.lacks_unread(&state.view, peer.node, tenant) {
            self.commit(Command::Plan(vec![Step::SurveyUnread((peer.node, tenant))])).await?;
        }
        let survey = state.surveys.unread(&state.view, peer.node, tenant);
        let Some(passed) = survey.filter(|id| state.surveys[id].has_passed()) else {
            return Ok(false);
        };
        self.commit(Command::EndCount(passed)).await.map(|()| true)
    }

    async fn is_all_rewritten(
        self: Arc<Self>,
        _: Peer,
        asked: IsAllRewritten,
    ) -> ControlResult<bool> {
        let (state, tenant) = (self.read().await?, asked.tenant);
        // The survey would only find lacking what the other nodes have yet to rewrite.
        let is_sweeping = |node| {
            let load = self.loads.lock().get(&node).cloned();
            let mut sweeps = load.iter().flat_map(|load| &load.sweeps);
            sweeps.any(|(id, it)| {
                *id == tenant && it.copies_left > 0 && it.trouble.is_none() && it.awaited.is_none()
            })
        };
        if state.jobs.needs_early_survey(tenant, asked.after)
            && !state.jobs.unreported(&state.view, &state.jobs[&tenant]).any(is_sweeping)
        {
            self.commit(Command::SurveyEarly((tenant, asked.after))).await?;
        }
        Ok(state.is_all_rewritten(&asked))
    }
}
