//! Serving what storage nodes report and ask.

use std::sync::Arc;

use keyfall_net::Peer;
use keyfall_proto::control::{
    CatalogsErased, ControlError, ControlResult, DiskErased, FindHolders, FindRanges, GroupFilled,
    IsAllRewritten, PlaceRange, ReportRanges, ReportSurveys, SpendCleanStop,
};
use keyfall_proto::keys::FindFingerprints;

use super::service::Service;
use crate::state::Command;

const MAX_RANGES_PER_REPLY: usize = 4096;

impl Service {
    pub fn serve_nodes(self: &Arc<Self>) {
        self.handle_relayed(Self::is_all_rewritten);
        self.handle_relayed(|service, peer, filled: GroupFilled| async move {
            service.commit(Command::GroupFilled(peer.node, filled)).await
        });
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
            sweeps.any(|(id, it)| *id == tenant && it.copies_left > 0 && it.trouble.is_none())
        };
        if state.jobs.needs_early_survey(tenant, asked.after)
            && !state.jobs.unreported(&state.view, &state.jobs[&tenant]).any(is_sweeping)
        {
            self.commit(Command::SurveyEarly((tenant, asked.after))).await?;
        }
        Ok(state.is_all_rewritten(&asked))
    }
}
