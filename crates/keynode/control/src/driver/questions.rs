//! Serving the operator's calls that change nothing.

mod addenda;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keyfall_net::Peer;
use keyfall_proto::access_log::GetLogBounds;
use keyfall_proto::certificate::Certificate;
use keyfall_proto::control::{ControlError, ControlResult, SurveyCounts};
use keyfall_proto::exposure::FindExposureList;
use keyfall_proto::operator::*;
use keyfall_types::{NodeId, Revision, TenantId};
use tokio::time::{Instant, timeout};

use super::orders::tenant_ids;
use super::service::Service;
use crate::report::{self, Reporter};
use crate::state::{Command, Outcome, SurveyRecord};

const HOLDINGS_WAIT: Duration = Duration::from_secs(5);
const RECORD_WAIT: Duration = Duration::from_secs(10);
const SIGN_OF_LIFE_WAIT: Duration = Duration::from_secs(1);
/// For `status`, as the last order may be on its way to the nodes.
const STORE_WAIT: Duration = Duration::from_millis(500);
/// Under the time after which the leader ends a count. A full range takes about 20 s.
pub(super) const COUNT_WAIT: Duration = Duration::from_secs(100);
/// For a dry run, while some range may not answer at all.
const PARTIAL_COUNT_WAIT: Duration = Duration::from_secs(20);
const REGISTRATION_WAIT: Duration = Duration::from_secs(4);

fn counts_of(found: Option<SurveyRecord>) -> (SurveyCounts, bool) {
    found.map(|it| (it.counts(), it.has_passed())).unwrap_or_default()
}

impl Service {
    pub fn serve_questions(self: &Arc<Self>) {
        self.handle(Self::dry_run);
        self.handle(Self::usage);
        self.handle(Self::write_off);
        self.handle_order(Self::delete_tenant);
        self.handle(Self::is_being_emptied);
        self.handle(Self::certificate);
        self.handle(Self::await_recorded);
        self.serve_addenda();
        self.handle(|service, _, ListKeys { tenant }| async move {
            let state = service.read().await?;
            Ok(report::keys(&state, state.tenant_named(&tenant)?))
        });
        self.handle(|service, _, ListAccessKeys { tenant }| async move {
            let state = service.read().await?;
            Ok(report::access_keys(&state, state.tenant_named(&tenant)?))
        });
        self.handle(|service, _, ListCertificates { tenants }| async move {
            let state = service.read().await?;
            let with_deleted = state.keys.tenants().keys().copied().collect();
            let ids = if tenants == Tenants::All {
                with_deleted
            } else {
                tenant_ids(&state, None, &tenants)?
            };
            Ok(report::certificate_summaries(&state, &ids))
        });
        self.handle(|service, _, GetLogBounds(tenant)| async move {
            Ok(service.read().await?.log_bounds(tenant))
        });
        self.handle(|service, _, FindExposureList { tenant, serial, job }| async move {
            let state = service.read().await?;
            Ok((
                match serial {
                    Some(_) => {
                        state.evidence.exposure_list(&state.view, &state.keys, tenant, serial)?
                    }
                    None => state.evidence.list_of_job(&state.view, &state.keys, tenant, job)?,
                },
                state.placement.range_starts(tenant),
            ))
        });
        self.handle(|service, _, CertifiedHeads| async move {
            Ok(service.read().await?.evidence.certified_heads().values().cloned().collect())
        });
        self.handle(|service, _, GetTenantStatus { tenant }| async move {
            let reporter = service.fresh_reporter().await?;
            Ok(service.status_with_latency(&reporter, reporter.state.tenant_named(&tenant)?))
        });
        self.handle(|service, _, GetMeantStatus { order, tenant }| async move {
            let reporter =
                Reporter { reader: order.grant().tenant, ..service.fresh_reporter().await? };
            Ok(service
                .status_with_latency(&reporter, reporter.state.tenant_meant(&order, &tenant)?))
        });
        self.handle(|service, _, GetTimeline { tenant }| async move {
            let state = service.read().await?;
            Ok(service.timeline(&state, state.tenant_named(&tenant)?))
        });
        self.handle(|service, _, ListTenants| async move {
            Ok(service.fresh_reporter().await?.tenants())
        });
        self.handle(|service, _, ListNodes| async move { service.list_nodes().await });
        self.handle(|service, _, GetClusterStatus| async move {
            let mut status = service.fresh_reporter().await?.cluster_status();
            // A restored control waits for the storage nodes anyway, and says so.
            if !service.replica.with(|state| state.view.awaits_disks()) {
                let latest = service.replica.fence_of(None);
                _ = timeout(STORE_WAIT, service.await_store(latest)).await;
                status.warnings.extend(service.unless_stored(latest));
            }
            status.warnings.extend(service.replica.with(|state| state.webhook.failing_webhook()));
            Ok(status)
        });
        self.handle(|service, _, FindUnstoredOrders { up_to }| async move {
            let (state, revision) = (service.read().await?, service.replica.fence_of(up_to));
            // A restored control takes orders just before its storage nodes have registered.
            if state.recovery.was_restored() && state.may_forget(revision) {
                let mut stored = service.view_stored.subscribe();
                let is_stored = stored.wait_for(|stored| *stored >= revision);
                _ = timeout(REGISTRATION_WAIT, is_stored).await.map(drop);
            }
            service.await_store(revision).await;
            Ok(service.unless_stored(revision))
        });
    }

    async fn await_recorded(
        self: Arc<Self>,
        _: Peer,
        AwaitRecorded { tenant }: AwaitRecorded,
    ) -> ControlResult<()> {
        let state = self.read().await?;
        let last =
            state.audit.unrecorded().iter().rposition(|it| tenant.is_none() || it.tenant == tenant);
        let Some(last) = last.map(|place| state.audit.recorded() + place as u64) else {
            return Ok(());
        };
        let recorded = self.replica.wait_until(|state| state.audit.recorded() > last);
        tokio::time::timeout(RECORD_WAIT, recorded).await.map(drop).map_err(|_| {
            let advice = "The audit lacks the latest orders, which control keeps until most key \
                          voters can write them. See `keyfall status`. If their disks are full, \
                          free some space, or run `keyfall audit archive`.";
            ControlError::Blocked(vec![Blocker::new("audit-waits", advice)])
        })
    }

    /// Gives up once every node has answered, or a lease after the order, as a revocation does.
    async fn await_store(&self, revision: Revision) {
        let mut stored = self.view_stored.subscribe();
        if self.replica.with(|state| state.may_forget(revision)) {
            tokio::select! {
                biased;
                _ = stored.wait_for(|stored| *stored >= revision) => {}
                () = self.fence_up_to(revision) => {}
            }
        }
    }

    fn unless_stored(&self, revision: Revision) -> Option<Blocker> {
        let advice = "The latest orders are in force, but no storage node has stored them, so a \
                      restore of the key nodes from an earlier backup would undo them. Start a \
                      storage node, or free space on one, or run `keyfall backup create` on each backup.";
        let is_stored = *self.view_stored.borrow() >= revision;
        (!is_stored && self.replica.with(|state| state.may_forget(revision)))
            .then(|| Blocker::new("order-unstored", advice))
    }

    /// A lease outlasts a crash or a cut, so only a node that is heard from during this call is settled.
    async fn list_nodes(&self) -> ControlResult<Vec<NodeInfo>> {
        let (began, state) = (Instant::now(), self.read().await?);
        let ping =
            async |id: NodeId| (!self.net.is_running(id, SIGN_OF_LIFE_WAIT).await).then_some(id);
        let up =
            Vec::from_iter(state.view.nodes.keys().copied().filter(|id| state.view.is_up(*id)));
        let silent = join_all(up.into_iter().map(ping)).await;
        let reporter = self.reporter();
        let has_not_renewed = |id: &NodeId| reporter.silences.get(id) > Some(&began.elapsed());
        let mut nodes = reporter.nodes();
        for id in silent.into_iter().flatten().filter(has_not_renewed) {
            for node in nodes.iter_mut().filter(|node| node.id.node() == id.node()) {
                node.settled = false;
                node.disks.iter_mut().for_each(|disk| disk.settled &= disk.id != id);
            }
        }
        Ok(nodes)
    }

    async fn fresh_reporter(&self) -> ControlResult<Reporter> {
        self.read().await.map(|_| self.reporter())
    }

    /// Has the catalog count the tenant's data. Also returns whether all of it answered in time.
    pub async fn count(
        &self,
        tenant: TenantId,
        patience: Duration,
    ) -> ControlResult<(SurveyCounts, bool)> {
        self.count_by_range(tenant, patience).await.map(counts_of)
    }

    pub(super) async fn count_by_range(
        &self,
        tenant: TenantId,
        patience: Duration,
    ) -> ControlResult<Option<SurveyRecord>> {
        let id = match self.propose(Command::Count(tenant)).await? {
            Outcome::Counting(survey) => survey,
            other => unreachable!("a count gave {other:?}"),
        };
        let counted = self
            .replica
            .wait_until(|state| state.surveys.get(&id).is_none_or(|survey| survey.has_passed()));
        _ = timeout(patience, counted).await;
        let found = self.replica.with(|state| state.surveys.get(&id).cloned());
        self.commit(Command::EndCount(id)).await?;
        Ok(found)
    }

    async fn dry_run(self: Arc<Self>, _: Peer, request: DryRun) -> ControlResult<DryRunReport> {
        let state = self.read().await?;
        let (tenant, net) = (state.tenant_named(&request.tenant)?, &self.net);
        let asked = state.view.storage_members().filter(|(_, node)| node.up);
        let ask = |node| async move {
            Some((node, net.call(node, GetHoldings(tenant), HOLDINGS_WAIT).await.ok()?))
        };
        let holdings = join_all(asked.map(|(node, _)| ask(node)).collect::<Vec<_>>());
        let may_lack_ranges = self.reporter().ranges_without_quorum().is_some();
        let patience = if may_lack_ranges { PARTIAL_COUNT_WAIT } else { COUNT_WAIT };
        let (counted, holdings) = tokio::join!(self.shared_count(tenant, patience), holdings);
        let reporter = Reporter { reader: request.reader, ..self.reporter() };
        Ok(reporter.dry_run(tenant, counts_of(counted?), holdings.into_iter().flatten().collect()))
    }

    /// Waits long enough for a dead key node's lease to run out.
    pub async fn await_certificate(&self, tenant: TenantId) {
        let patience = self.replica.with(|state| state.view.settings.lease * 2);
        let issued = self.replica.wait_until(|state| {
            state
                .evidence
                .serials_of(tenant)
                .last()
                .is_none_or(|last| !state.evidence.uncertified().contains(last))
        });
        _ = timeout(patience, issued).await;
    }

    async fn certificate(
        self: Arc<Self>,
        _: Peer,
        request: GetCertificate,
    ) -> ControlResult<Certificate> {
        let tenant = self.read().await?.tenant_named(&request.tenant)?;
        self.await_certificate(tenant).await;
        let state = self.replica.state();
        let mut serials = state.evidence.serials_of(tenant).iter();
        let serial = serials.rfind(|serial| request.serial.is_none_or(|wanted| wanted == **serial));
        serial.and_then(|serial| report::certificate(&state, *serial)).ok_or_else(|| {
            let which =
                request.serial.map_or("yet".into(), |serial| format!("with serial {serial}"));
            ControlError::NotFound(format!(
                "tenant {:?} has no certificate {which}; one is issued when a key is destroyed, \
                 and `keyfall status` shows how far a job is",
                request.tenant
            ))
        })
    }
}
