//! Serving the operator's calls that change something.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_evidence::receipt::EXPORT_ACTION;
use keyfall_net::Peer;
use keyfall_proto::access_log::access_key_prefix;
use keyfall_proto::audit::{AuditProblem, CheckRemaining, OperatorAction};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::keys::CREDENTIAL_KEY;
use keyfall_proto::operator::*;
use keyfall_types::{KeyVersion, NodeId, TenantId, Timestamp};
use tokio::time::timeout;

use super::service::Service;
use crate::allowance::Author;
use crate::planner;
use crate::report;
use crate::state::{Command, FreshKey, KeyOrder, NewTenant, State};

const COMMITS_AT_ONCE: usize = 256;
const MAX_AUDIT_BLOCKERS: usize = 20;
const AUDIT_CHECK_TIMEOUT: Duration = Duration::from_secs(100);
const OVERRIDE_TIMEOUT: Duration = Duration::from_secs(5);
/// An order waits this long for its audit entry, which is committed and so cannot be lost.
const AUDIT_WAIT: Duration = Duration::from_millis(500);
/// A change that takes nothing away waits this long for nodes that may be dead.
const SPREAD_WAIT: Duration = Duration::from_secs(1);

pub(super) fn tenant_ids(
    state: &State,
    order: Option<&Order>,
    tenants: &Tenants,
) -> ControlResult<Vec<TenantId>> {
    match tenants {
        Tenants::All => Ok(match order {
            Some(order) => state.orders.all_tenants_meant(&state.view, &state.keys, order),
            None => {
                let ids = state.keys.tenant_names().values().copied();
                ids.filter(|id| !state.view.tenants[id].is_emptied()).collect()
            }
        }),
        Tenants::Named(names) => {
            check_count(names)?;
            let mut seen = BTreeSet::new();
            names
                .iter()
                .filter(|name| seen.insert(*name))
                .map(|name| match order {
                    Some(order) => state.tenant_meant(order, name),
                    None => state.tenant_named(name),
                })
                .collect()
        }
    }
}

fn check_count(names: &[String]) -> ControlResult<()> {
    if names.len() > MAX_TENANTS_PER_CALL {
        return Err(ControlError::Invalid(format!(
            "name at most {MAX_TENANTS_PER_CALL} tenants at once"
        )));
    }
    Ok(())
}

/// The same for a retried order. An access key's id is no secret.
pub(super) fn access_key_id(tenant: TenantId, order: u64) -> String {
    format!("{}{:016X}", access_key_prefix(tenant), order ^ tenant.0)
}

pub(super) fn audit_entry(
    actor: String,
    action: &str,
    tenant: Option<TenantId>,
    detail: String,
) -> Command {
    let (time, action) = (Timestamp::now(), action.into());
    Command::Audit(OperatorAction { time, actor, action, tenant, version: None, detail })
}

fn name_bucket(created: Timestamp, request_id: Option<String>) -> String {
    let request = request_id.map(|id| format!(", request {id}")).unwrap_or_default();
    format!("bucket created at {created}{request}")
}

impl Service {
    pub fn serve_orders(self: &Arc<Self>) {
        self.handle(Self::create_tenants);
        self.handle_order(Self::add_access_key);
        self.handle_order(Self::destroy_keys);
        self.handle_order(|service, _, request| async move { service.change_node(request).await });
        self.handle(Self::override_recovery);
        self.handle(Self::rebuild_ranges);
        self.handle(Self::administer);
        self.handle(Self::record_refusal);
        self.handle_relayed(Self::record_lock_release);
        self.handle_relayed(Self::record_lock_change);
        self.handle(Self::note_key_uses);
        self.handle_relayed(Self::record_lifecycle_change);
        self.handle_order(|service, _, RevokeAccessKey { order, tenant, access_key }| async move {
            let tenant = service.read().await?.tenant_meant(&order, &tenant)?;
            service.commit(Command::RevokeAccessKey { order, tenant, access_key }).await?;
            tokio::join!(service.fence(), service.await_audit());
            Ok(())
        });
        self.handle_order(|service, _, RotateKeys { order, tenants }| async move {
            service.change_keys(order, &tenants, KeyOrder::Rotate).await
        });
        self.handle_order(|service, _, RevokeKeys { order, tenants, versions }| async move {
            service.change_keys(order, &tenants, KeyOrder::Revoke(versions)).await
        });
        self.handle_order(|service, _, Reprotect { order, tenants, again }| async move {
            service.change_keys(order, &tenants, KeyOrder::Reprotect { again }).await
        });
        self.handle_order(|service, _, PruneKeys { order, tenant, versions }| async move {
            service.change_keys(order, &Tenants::one(tenant), KeyOrder::Prune(versions)).await
        });
        self.handle_order(|service, _, Rekey { order, tenants }| async move {
            service.change_keys(order, &tenants, KeyOrder::Rekey(())).await
        });
        self.handle_order(|service, _, ChangeTenants { order, tenants, change }| async move {
            let tenants = tenant_ids(&service.read().await?, Some(&order), &tenants)?;
            service.commit(Command::ChangeTenants((order, tenants, change))).await?;
            tokio::join!(service.fence(), service.await_audit());
            Ok(())
        });
        self.handle_order(|service, _, ScheduleRotation { order, tenants, every_s }| async move {
            let tenants = tenant_ids(&service.read().await?, Some(&order), &tenants)?;
            service.commit(Command::ScheduleRotation { order, tenants, every_s }).await?;
            service.await_audit().await;
            Ok(())
        });
        self.handle_order(|service, _, SteerSweep { order, tenants, steer }| async move {
            let tenants = tenant_ids(&service.read().await?, Some(&order), &tenants)?;
            service.commit(Command::Steer { order, tenants, steer }).await?;
            service.await_spread().await;
            Ok(())
        });
    }

    async fn administer(self: Arc<Self>, _: Peer, request: Administer) -> ControlResult<()> {
        // A key node that has a lease and has not heard of a new token would call it unknown.
        let changes_tokens = matches!(request.change, Administration::SetAdmin { .. });
        let only_records = matches!(request.change, Administration::AdoptAdmin { .. });
        let ends_trust = matches!(&request.change, Administration::Settings(it) if it.trust_syncs == Some(false));
        if matches!(&request.change, Administration::Note { action, .. } if action == EXPORT_ACTION)
        {
            self.admit_entry(Author::Token(request.order.actor.clone())).await?;
        }
        let sets_code =
            matches!(&request.change, Administration::Settings(it) if it.code.is_some());
        self.commit(Command::Administer(request)).await?;
        // The planner would make the groups too, but the next write should find them.
        if sets_code && let Some(step) = planner::coded_groups(&self.replica.state()) {
            self.commit(Command::Plan(vec![step])).await?;
        }
        if ends_trust {
            self.await_end_of_trust().await?;
        }
        if changes_tokens {
            tokio::join!(self.fence(), self.await_audit());
        } else if !only_records {
            self.await_spread().await;
        }
        Ok(())
    }

    /// Key voters on old disks go by most storage nodes, which report their views as they renew.
    async fn await_end_of_trust(&self) -> ControlResult<()> {
        let (revision, lease) =
            (self.replica.trust_ended_at(), self.replica.with(|state| state.view.longest_lease()));
        let blockers =
            |state: &State| state.members.nodes_that_could_confirm_trust(&state.view, revision);
        let stored = self.replica.wait_until(|state| blockers(state).is_empty());
        timeout(lease, stored).await.or_else(|_| match self.replica.with(blockers) {
            blockers if blockers.is_empty() => Ok(()),
            blockers => Err(ControlError::Blocked(blockers)),
        })
    }

    async fn record_lock_release(
        self: Arc<Self>,
        _: Peer,
        RecordLockRelease { tenant, access_key, bypasses_retention, version }: RecordLockRelease,
    ) -> ControlResult<()> {
        // Plain use releases millions of versions at once.
        if self.voters_are_nearly_full() {
            self.admit_entry(Author::Tenant(tenant)).await?;
        }
        let action = if bypasses_retention { "bypass-governance" } else { "lift-hold" };
        let detail = format!("object version {version}");
        self.commit(audit_entry(access_key, action, Some(tenant), detail)).await
    }

    async fn record_lifecycle_change(
        self: Arc<Self>,
        _: Peer,
        change: RecordLifecycleChange,
    ) -> ControlResult<()> {
        let RecordLifecycleChange { tenant, access_key, bucket_created, enabled_rules, request_id } =
            change;
        let bucket = name_bucket(bucket_created, request_id);
        self.admit_entry(Author::Tenant(tenant)).await?;
        let detail = format!("{bucket}; enabled rules: {enabled_rules}");
        self.commit(audit_entry(access_key, "set-lifecycle", Some(tenant), detail)).await
    }

    async fn record_lock_change(
        self: Arc<Self>,
        _: Peer,
        change: RecordLockChange,
    ) -> ControlResult<()> {
        let RecordLockChange { tenant, access_key, bucket_created, default_retention, request_id } =
            change;
        let bucket = name_bucket(bucket_created, request_id);
        self.admit_entry(Author::Tenant(tenant)).await?;
        let detail = format!("default retention {default_retention}, in the {bucket}");
        self.commit(audit_entry(access_key, "change-object-lock", Some(tenant), detail)).await
    }

    /// Every gateway reports a busy key, and one of them is enough.
    async fn note_key_uses(
        self: Arc<Self>,
        _: Peer,
        NoteKeyUses(mut ids): NoteKeyUses,
    ) -> ControlResult<()> {
        let (state, now) = (self.read().await?, keyfall_types::Timestamp::now());
        ids.retain(|id| state.access.is_use_news(&state.view, id, now));
        if ids.is_empty() { Ok(()) } else { self.commit(Command::KeysUsed(ids)).await }
    }

    pub async fn await_audit(&self) {
        _ = timeout(AUDIT_WAIT, self.audit_caught_up()).await;
    }

    pub(super) async fn commit_all(&self, commands: Vec<Command>) -> ControlResult<()> {
        let commits = stream::iter(commands).map(|command| self.commit(command));
        commits.buffer_unordered(COMMITS_AT_ONCE).try_collect().await
    }

    async fn await_spread(&self) {
        _ = tokio::join!(timeout(SPREAD_WAIT, self.fence()), self.await_audit());
    }

    async fn create_tenants(
        self: Arc<Self>,
        _: Peer,
        request: CreateTenants,
    ) -> ControlResult<Vec<CreatedTenant>> {
        let CreateTenants { order, names } = request;
        check_count(&names)?;
        let turn = self.making_keys.lock().await;
        let state = self.read().await?;
        state.orders.check_repeated_creation(&state.view, &state.keys, &order, &names)?;
        let new = state.new_tenant_names(&names)?;
        let ids: Vec<_> = new.iter().map(|_| TenantId(rand::random_range(1..u64::MAX))).collect();
        let lacks_credential_key = state.view.credential_key.is_none() && !new.is_empty();
        let versions = ids.iter().map(|id| (*id, KeyVersion::FIRST));
        let versions = versions.chain(lacks_credential_key.then_some(CREDENTIAL_KEY)).collect();
        let keys = self.prepare(versions).await?;
        let fingerprints = keys.fingerprints.clone();
        let credential_key = fingerprints.get(ids.len()).copied();
        let made: BTreeSet<_> = ids.iter().copied().collect();
        let tenants =
            new.into_iter().zip(ids).zip(fingerprints).map(|((name, id), fingerprint)| NewTenant {
                id,
                name: name.clone(),
                fingerprint,
                access_key: access_key_id(id, order.id),
                salt: rand::random(),
            });
        let tenants = tenants.collect();
        self.commit_with(
            &keys,
            Command::CreateTenants { order: order.clone(), credential_key, tenants },
        )
        .await?;
        drop(turn);
        let state = self.replica.state();
        let mut shown_again = Vec::new();
        let created = |tenant: String| {
            let id = state.tenant_named(&tenant)?;
            let record = &state.keys.tenants()[&id];
            let keys = state.access.keys_of(id).iter().map(|(id, _)| id);
            let keys = keys.filter_map(|id| Some((id, &state.view.access_keys.get(id)?.rights)));
            // An import's key can backdate versions, so its secret is only for the import.
            let keys = keys.filter(|(id, rights)| {
                !rights.imports()
                    && !state.clock.has_access_key_expired(&state.view, id, Timestamp::now())
            });
            let is_ending = |id: &str| state.view.succession_of(id).is_some();
            let best = keys.min_by_key(|(id, rights)| (rights.is_limited(), is_ending(id)));
            let access_key = best.map(|(id, _)| id.clone());
            let (created, revision) = (record.has_version_from(&order), state.view.revision);
            // A repeat of the order that made the tenant shows a secret again, and maybe a later one.
            if let Some(key) = access_key.clone().filter(|_| !made.contains(&id)) {
                shown_again.push(audit_entry(
                    order.actor.clone(),
                    "show-access-key",
                    Some(id),
                    key,
                ));
            }
            Ok(CreatedTenant { tenant, created, access_key, revision })
        };
        let created = names.into_iter().map(created).collect::<ControlResult<_>>()?;
        self.commit_all(shown_again).await?;
        self.await_spread().await;
        Ok(created)
    }

    async fn add_access_key(
        self: Arc<Self>,
        _: Peer,
        request: AddAccessKey,
    ) -> ControlResult<AccessKeyInfo> {
        let AddAccessKey { order, tenant, rights } = request;
        let state = self.read().await?;
        if let Some(terms) = &rights.terms {
            terms.check(rights.write).map_err(ControlError::Invalid)?;
        }
        let tenant = state.tenant_meant(&order, &tenant)?;
        let add = |access_key: &String| Command::AddAccessKey {
            order: order.clone(),
            tenant,
            access_key: access_key.clone(),
            rights: rights.clone(),
            salt: rand::random(),
        };
        // A forgotten order may come again. Under its first id, a restore would bring the first secret back.
        // One from format 4 keeps its id, by which it is known for a repeat.
        let mut ids = (0..).map(|skip| access_key_id(tenant, order.id.wrapping_add(skip)));
        let id = ids
            .find(|id| {
                !state.access.has_ended_access_key(&state.view, tenant, id)
                    || state.orders.obeyed_in_format_4(&state.view, &add(id))
            })
            .expect("few have ended");
        if state.view.access_keys.contains_key(&id) {
            let actor = order.actor.clone();
            self.commit(audit_entry(actor, "show-access-key", Some(tenant), id.clone())).await?;
        }
        self.commit(add(&id)).await?;
        self.await_spread().await;
        let keys = report::access_keys(&self.replica.state(), tenant);
        let added = keys.into_iter().find(|key| key.access_key == id);
        added.ok_or_else(|| ControlError::NotFound("the new access key is revoked already".into()))
    }

    /// For an order that nobody repeats.
    pub async fn commit_key_change(
        &self,
        order: &Order,
        ids: &[TenantId],
        change: &KeyOrder,
    ) -> ControlResult<()> {
        let parts = ids.chunks(MAX_TENANTS_PER_CALL).map(Vec::from).collect();
        self.commit_key_parts(order, parts, change, false).await
    }

    async fn commit_key_parts(
        &self,
        order: &Order,
        parts: Vec<Vec<TenantId>>,
        change: &KeyOrder,
        is_for_all: bool,
    ) -> ControlResult<()> {
        for (part, ids) in (0..).zip(parts).filter(|(_, ids)| !ids.is_empty()) {
            let _turn = self.making_keys.lock().await;
            let (state, order) = (self.replica.state(), &Order { part, ..order.clone() });
            if state.orders.is_done(order) {
                continue;
            }
            // No key is made for an order that is sure to be refused.
            state.orders.check_earlier_outcome(&state.view, order)?;
            let skips_open_jobs = *change == KeyOrder::Reprotect { again: false };
            let ids = ids.iter().filter(|id| {
                !(state.keys.tenants()[*id].lately_made_by(order).is_some()
                    || is_for_all && state.view.tenants[*id].is_emptied()
                    || skips_open_jobs
                        && (state.jobs.contains_key(*id)
                            || state.keys.tenants()[*id].has_version_from(order)))
            });
            // A job that opens before the commit takes the prepared version, and all starts again.
            let change =
                &if skips_open_jobs { KeyOrder::Reprotect { again: true } } else { change.clone() };
            let needed = ids.map(|id| {
                Ok((
                    *id,
                    state.keys.version_to_prepare(&state.view, &state.clock, order, change, *id)?,
                ))
            });
            let needed = needed.collect::<ControlResult<Vec<_>>>()?;
            let versions =
                needed.iter().filter_map(|(id, version)| Some((*id, (*version)?))).collect();
            let keys = self.prepare(versions).await?;
            let mut fingerprints = keys.fingerprints.iter().copied();
            let mut fresh = |version| Some(FreshKey { version, fingerprint: fingerprints.next()? });
            let tenants =
                needed.into_iter().map(|(id, version)| (id, version.and_then(&mut fresh)));
            let (order, change, tenants) = (order.clone(), change.clone(), tenants.collect());
            self.commit_with(&keys, Command::ChangeKeys { order, change, tenants }).await?;
        }
        Ok(())
    }

    async fn change_keys(
        self: Arc<Self>,
        order: Order,
        tenants: &Tenants,
        change: KeyOrder,
    ) -> ControlResult<Vec<KeyChange>> {
        let (state, is_all) = (self.read().await?, *tenants == Tenants::All);
        let is_incident = is_all && state.reports_leak_of_all(&change);
        let order = if is_all { state.order_for_all(order, &change) } else { order };
        let tenants = tenant_ids(&state, Some(&order), tenants)?;
        let parts = if is_all {
            state.keys.parts_of(&tenants, MAX_TENANTS_PER_CALL)
        } else {
            vec![tenants.clone()]
        };
        let outcome = self.commit_key_parts(&order, parts, &change, is_all).await;
        let state = self.replica.state();
        // What an earlier copy revoked needs the steps below, even if the rest is refused.
        let refusal = match outcome {
            Ok(()) => None,
            Err(error) => Some(
                state
                    .orders
                    .refusal_of_the_rest(&state.view, &state.keys, &order, &tenants)
                    .ok_or(error)?,
            ),
        };
        let changes =
            Vec::from_iter(tenants.iter().map(|id| report::key_change(&state, &order, *id)));
        let refuse = |action, id: &TenantId| {
            audit_entry(order.actor.clone(), action, Some(*id), "a job is open".into())
        };
        if refusal.is_none() && change == KeyOrder::Rekey(()) {
            let busy = tenants.iter().zip(&changes).filter(|(_, it)| it.attached && !it.routine);
            self.commit_all(busy.map(|(id, _)| refuse("rekey-refused", id)).collect()).await?;
        }
        if refusal.is_none() && change == (KeyOrder::Reprotect { again: false }) {
            let refused = state.keys.left_out_by(&order, &tenants);
            if !refused.is_empty() {
                self.commit(Command::RefuseReprotection((order.clone(), tenants.clone()))).await?;
            }
            self.commit_all(refused.iter().map(|id| refuse("reprotect-refused", id)).collect())
                .await?;
        }
        if change == KeyOrder::Rotate {
            self.await_spread().await;
        } else {
            // A repeated order must not wait for a node that has stored its fence, and died since.
            let revoked =
                |id| state.jobs.get(id).map_or(state.fence_revision, |job| job.revoked_revision);
            let revision = tenants.iter().map(revoked).max().unwrap_or_default();
            tokio::join!(self.fence_up_to(revision), self.await_audit());
        }
        if is_incident {
            self.replace_credential_key(&order).await?;
        }
        refusal.map_or(Ok(changes), Err)
    }

    async fn destroy_keys(
        self: Arc<Self>,
        _: Peer,
        request: DestroyKeys,
    ) -> ControlResult<Vec<KeyInfo>> {
        let DestroyKeys { order, tenant, versions, when } = request;
        let tenant = self.read().await?.tenant_meant(&order, &tenant)?;
        let command = Command::Destroy { order, tenant, versions, when };
        let attempt = async || match self.commit(command.clone()).await {
            Err(ControlError::Blocked(_)) => {
                Err(ControlError::Blocked(self.reporter().destruction_blockers(tenant)))
            }
            outcome => outcome,
        };
        let outcome = match attempt().await {
            // The proof has just been completed. Each refusal is audited, so there is no third attempt.
            Err(ControlError::Blocked(blockers)) if blockers.is_empty() => attempt().await,
            outcome => outcome,
        };
        if let Err(ControlError::Blocked(_)) = outcome {
            self.await_audit().await;
        }
        outcome?;
        tokio::join!(self.await_certificate(tenant), self.await_audit());
        Ok(report::keys(&self.replica.state(), tenant))
    }

    /// Reports say nothing of damage that nobody has read, so the other voters read their audit now.
    async fn audit_blockers(&self, leaving: NodeId) -> ControlResult<Vec<Blocker>> {
        if self.replica.with(|state| state.view.key_voters().all(|voter| voter != leaving)) {
            return Ok(Vec::new());
        }
        let report = self.ask_own_node(CheckRemaining { leaving }, AUDIT_CHECK_TIMEOUT).await;
        let report =
            report.map_err(|why| ControlError::Unavailable(format!("the audit: {why}")))?;
        let unread = report.unreachable.iter().map(|node| {
            let advice = "It has not read a complete audit. Start it if it is down, and see `keyfall status`. \
                          If its disk is full, or the audit takes over 90 s to read, run \
                          `keyfall audit archive`.";
            Blocker::new("audit-unread", advice).on(node)
        });
        let damaged = |problem: &AuditProblem| {
            let advice = format!(
                "The voter that is to leave may have the last sound copy: {problem}. Start it if it \
                 is down, and run `keyfall audit verify --repair`."
            );
            Blocker::new("audit-damaged", advice).on(&problem.node)
        };
        Ok(unread.chain(report.problems.iter().map(damaged)).take(MAX_AUDIT_BLOCKERS).collect())
    }

    /// The directory lags behind a change of voters, and does not show that the change needs two
    /// majorities. So the replicas are asked too.
    async fn range_blocker(&self, node: NodeId) -> Option<Blocker> {
        let reporter = self.reporter();
        if let Some(blocker) = reporter.would_stop_ranges(node) {
            return Some(blocker);
        }
        let (question, asked) = reporter.eviction_check(node)?;
        let ask = |id| self.net.call(id, question.clone(), reporter.state.view.longest_silence());
        let answers = join_all(asked.into_iter().map(ask)).await.into_iter().flatten();
        let earlier = answers.flatten().filter(|id| question.denied.contains(id)).collect();
        reporter.ranges_need(node, &earlier)
    }

    pub(super) async fn change_node(&self, request: ChangeNode) -> ControlResult<NodeInfo> {
        let ChangeNode { order, node, change } = request;
        let before = self.read().await?;
        let addressee = before.view.addressee(&node)?;
        let leaves = change == NodeChange::Drain || change.evicts();
        let node = before.view.node_named(&node)?;
        if leaves && !before.recovery.awaits_confirmation() {
            before.check_current()?;
        }
        let mut blockers = if leaves { self.audit_blockers(node).await? } else { Vec::new() };
        let turn = self.changing_voters.lock().await;
        let state = self.read().await?;
        if state.view.key_holders() != before.view.key_holders() {
            // The check may have counted a disk that has gone since. The caller starts again.
            return Err(ControlError::NotLeader(None));
        }
        if change == NodeChange::Evict {
            blockers.extend(self.range_blocker(node).await);
            blockers.extend(self.reporter().eviction_that_needs_backup(node));
        }
        let outcome = if !leaves || blockers.is_empty() && self.take_vote(node).await? {
            self.commit(Command::ChangeNode { order, node: addressee, change }).await
        } else {
            // By the time of its commit the state might allow the order, and evict a node that votes.
            let name = self.replica.with(|state| state.view.nodes[&node].name.clone());
            let action =
                if change == NodeChange::Drain { "drain-refused" } else { "evict-refused" };
            self.commit(audit_entry(order.actor, action, None, name))
                .await
                .and(Err(ControlError::Blocked(Vec::new())))
        };
        drop(turn);
        let reporter = self.reporter();
        self.await_audit().await;
        if let Err(ControlError::Blocked(_)) = outcome {
            return Err(ControlError::Blocked(
                [reporter.refusal_blockers(addressee, change), blockers].concat(),
            ));
        }
        outcome?;
        if reporter.state.view.is_former_key_node(node) {
            // Now, as the operator may go on to stop another voter. If this fails, a chore tries again.
            _ = self.update_voter_list().await;
        }
        if change.evicts() {
            // Until then, a key node that has not heard of it would still give the node keys.
            self.fence().await;
        } else {
            // So that a restore finds the order on the disks.
            self.await_spread().await;
        }
        Ok(reporter.info_on(addressee))
    }

    async fn override_recovery(
        self: Arc<Self>,
        _: Peer,
        request: OverrideRecovery,
    ) -> ControlResult<u32> {
        let OverrideRecovery { order, node: name } = request;
        let state = self.read().await?;
        let node = state.view.node_named(&name)?;
        let record = crate::overrides::skip_record(&state, order.clone(), name.clone());
        let record = Command::Administer(record);
        // The node may have crashed again since, with a disk that has gone back.
        let is_repeat = state.orders.has_obeyed(&state.view, &record);
        self.commit(record).await?;
        if is_repeat {
            return Ok(0);
        }
        let reply = self.net.call(node, SkipRecovery { order }, OVERRIDE_TIMEOUT).await;
        reply.map_err(|error| {
            ControlError::Invalid(format!("{name}: {error}; start that node first"))
        })
    }
}
