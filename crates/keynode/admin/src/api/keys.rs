//! The life of a tenant's key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, header};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::operator::*;
use keyfall_proto::view::{KeyState, Tenant};
use keyfall_types::{TenantId, Timestamp};

use super::bodies::{self, ApiError, Done, ErrorCode, SweepAction, When, Which};
use super::caller::Caller;
use super::error::Answer;

const TENANTS_AT_ONCE: usize = 32;
const SIZES_WAIT: Duration = Duration::from_secs(1);

#[derive(serde::Deserialize)]
pub struct Sizes {
    #[serde(default)]
    bytes: bool,
}

pub async fn list(
    caller: Caller,
    Path(tenant): Path<String>,
    Query(Sizes { bytes }): Query<Sizes>,
) -> Answer<Vec<KeyInfo>> {
    let Json(mut keys) = caller.control(ListKeys { tenant: tenant.clone() }).await?;
    // This node may not have heard of a new tenant yet, and the states matter more than the sizes.
    if bytes && let Ok(id) = super::evidence::tenant_id(&caller, tenant).await {
        add_bytes(&caller, id, &mut keys).await?;
    }
    Ok(Json(keys))
}

async fn add_bytes(caller: &Caller, id: TenantId, keys: &mut [KeyInfo]) -> Result<(), ApiError> {
    let view = caller.member()?.view();
    let ask = async |disk| {
        let call =
            view.is_up(disk).then(|| caller.node.net.call(disk, GetBytesByVersion(id), SIZES_WAIT));
        call?.await.ok()
    };
    let disks =
        view.nodes.keys().copied().filter(|it| view.is_storage(*it) && !view.is_evicted(*it));
    let answers = join_all(Vec::from_iter(disks.map(ask))).await;
    let mut sums = BTreeMap::<_, u64>::new();
    for (version, bytes) in answers.iter().flatten().flatten() {
        *sums.entry(*version).or_default() += bytes;
    }
    for key in keys {
        key.bytes = Some(sums.get(&key.version).copied().unwrap_or(0));
        key.disks_unknown = answers.iter().filter(|it| it.is_none()).count() as u32;
    }
    Ok(())
}

pub async fn rekey(
    caller: Caller,
    Json(body): Json<bodies::SomeTenants>,
) -> Answer<Vec<KeyChange>> {
    caller.control(Rekey { order: caller.order(), tenants: body.tenants.into() }).await
}

pub async fn schedule_rekey(
    caller: Caller,
    Json(body): Json<bodies::ScheduleRekey>,
) -> Answer<Done> {
    let change = TenantChange::RekeyAfter(body.older_than_s.map(Duration::from_secs));
    caller.change_tenants(body.tenants, change).await
}

pub async fn dry_run(caller: Caller, Path(tenant): Path<String>) -> Answer<DryRunReport> {
    caller.control(DryRun { tenant, reader: caller.grant.tenant }).await
}

pub async fn rotate(
    caller: Caller,
    Json(body): Json<bodies::SomeTenants>,
) -> Answer<Vec<KeyChange>> {
    caller.control(RotateKeys { order: caller.order(), tenants: body.tenants.into() }).await
}

pub async fn schedule_rotation(caller: Caller, Json(body): Json<bodies::Schedule>) -> Answer<Done> {
    let (order, tenants) = (caller.order(), body.tenants.into());
    let schedule = ScheduleRotation { order, tenants, every_s: body.every_s };
    caller.control(schedule).await.map(|_| Json(Done {}))
}

pub async fn revoke(caller: Caller, Json(body): Json<bodies::Revoke>) -> Answer<Vec<KeyChange>> {
    caller.admit_revocation(&body.tenants)?;
    let (order, tenants) = (caller.order(), body.tenants.into());
    caller.control(RevokeKeys { order, tenants, versions: body.versions }).await
}

pub async fn prune(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(bodies::Prune { versions }): Json<bodies::Prune>,
) -> Answer<Vec<KeyChange>> {
    caller.control(PruneKeys { order: caller.order(), tenant, versions }).await
}

pub async fn reprotect(
    mut caller: Caller,
    headers: HeaderMap,
    Json(body): Json<bodies::Reprotect>,
) -> Answer<Vec<KeyChange>> {
    let bodies::Reprotect { tenants, again, attach, reason, leaked_at, deadline_s } = body;
    if let Some(time) = deadline_s.map(Duration::from_secs) {
        caller.admit_deadline()?;
        check_deadline(time, attach).map_err(|why| {
            ApiError::new(ErrorCode::Invalid, format!("{why}; nothing was revoked"))
        })?;
        caller.order.time_allowed = Some(time);
    }
    let mut incident = Incident { reason, leaked_at, ..Incident::default() };
    if incident != Incident::default() {
        let (member, date) = (caller.member()?, callers_clock(&headers));
        let checked = match attach {
            true => Err("`attach` records no reason, and no time of a leak".into()),
            false => {
                date_incident(&mut incident, date, member.common_clock(), member.steady_estimate())
            }
        };
        checked.map_err(|why| {
            ApiError::new(ErrorCode::Invalid, format!("{why}; nothing was revoked"))
        })?;
        caller.order.incident = Some(incident.into());
    }
    match (again, attach) {
        (true, true) => {
            Err(ApiError::new(ErrorCode::Invalid, "give `again` or `attach`, not both"))
        }
        (_, true) => newest_jobs(&caller, tenants).await.map(Json),
        (_, false) => {
            caller.admit_revocation(&tenants)?;
            let order = Reprotect { order: caller.order(), tenants: tenants.into(), again };
            let Json(changes) = caller.control(order).await?;
            ApiError::unless_all_revoked(&changes).map(|()| Json(changes))
        }
    }
}

fn check_deadline(time: Duration, attach: bool) -> Result<(), &'static str> {
    if attach {
        Err("`attach` sets no deadline, but `again` does")
    } else if time.is_zero() || time > Duration::from_hours(365 * 24) {
        Err("a deadline is between a second and 365 days away")
    } else {
        Ok(())
    }
}

/// Of all tenants, those that never had a job are left out.
async fn newest_jobs(caller: &Caller, tenants: Which) -> Result<Vec<KeyChange>, ApiError> {
    caller.check_tenants(&tenants)?;
    let names = match tenants {
        Which::Named(names) => names,
        Which::All => {
            let tenants = caller.control(ListTenants).await?.0.into_iter();
            tenants.filter(|tenant| tenant.phase != Phase::Idle).map(|t| t.tenant).collect()
        }
    };
    let jobs = stream::iter(names).map(|tenant| newest_job(caller, tenant));
    jobs.buffered(TENANTS_AT_ONCE).try_collect().await
}

async fn newest_job(caller: &Caller, tenant: String) -> Result<KeyChange, ApiError> {
    let Json(status) = caller.tenant_status(tenant.clone()).await?;
    if status.job.is_none() {
        let start = format!("keyfall reprotect {}", quoted(&tenant));
        let why = format!("tenant {tenant:?} never had a job to attach to; `{start}` starts one");
        return Err(ApiError::new(ErrorCode::NotFound, why));
    }
    let (Json(keys), now) = (caller.control(ListKeys { tenant }).await?, Timestamp::now());
    let kept = keys.iter().filter(|key| {
        key.state == KeyState::Revoked && key.destroy_at.is_none_or(|time| time > now)
    });
    // The job's fence has told this node of the tenant.
    let view = caller.member()?.view();
    let is_it = |(_, it): &(_, &Arc<Tenant>)| {
        it.name == status.tenant && it.job.as_ref().map(|job| job.id) == status.job
    };
    Ok(KeyChange {
        needs_backup: status.blockers.iter().any(|it| it.kind == Blocker::BACKUP_NEEDED),
        tenant_id: view.tenants.iter().find(is_it).map(|(id, _)| *id),
        tenant: status.tenant,
        active_version: status.active_version,
        revoked_versions: status.revoked_versions,
        kept_versions: kept.map(|key| key.version).collect(),
        job: status.job,
        attached: true,
        routine: status.routine,
    })
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The time was reckoned from the caller's clock, so only its distance from `Date` is meant.
    #[serde(default)]
    delay: bool,
}

pub async fn destroy(
    caller: Caller,
    Path(tenant): Path<String>,
    Query(Timing { delay }): Query<Timing>,
    headers: HeaderMap,
    Json(body): Json<bodies::Destroy>,
) -> Answer<Vec<KeyInfo>> {
    // A key node's clock may be ahead, so only the caller's can say how long the wait is.
    let member = caller.member()?;
    // That may be ahead too, so a date is taken as a wait only if this makes it no earlier.
    let from = callers_clock(&headers).filter(|from| delay || Some(*from) <= member.least_time());
    let when = match body.when {
        When::Now => Destruction::Now,
        When::Never => Destruction::Cancel,
        When::At(until) => {
            from.map_or(Destruction::At(until), |from| Destruction::After(Wait { from, until }))
        }
    };
    caller
        .control(DestroyKeys { order: caller.order(), tenant, versions: body.versions, when })
        .await
}

/// Records how far the cluster is behind the caller, or reads that it dated before the leak would be missed.
pub(super) fn date_incident(
    incident: &mut Incident,
    of_caller: Option<Timestamp>,
    of_cluster: Timestamp,
    steady: Option<Timestamp>,
) -> Result<(), String> {
    incident.compare_clocks(of_caller, of_cluster);
    incident.stamp_leak(of_caller.unwrap_or(of_cluster), steady.unwrap_or_default());
    incident.check(Timestamp::now().max(of_caller.unwrap_or_default()))
}

pub(super) fn callers_clock(headers: &HeaderMap) -> Option<Timestamp> {
    let date = headers.get(header::DATE)?.to_str().ok()?;
    httpdate::parse_http_date(date).ok().map(Timestamp::from)
}

pub async fn steer(caller: Caller, Json(body): Json<bodies::Sweep>) -> Answer<Done> {
    let steer = match body.action {
        SweepAction::Pause => Steer::Pause,
        SweepAction::Resume => Steer::Resume,
        SweepAction::WithoutBackup => Steer::WithoutBackup(()),
        SweepAction::Limit => Steer::Limit(body.bytes_per_s),
    };
    let steer = SteerSweep { order: caller.order(), tenants: body.tenants.into(), steer };
    caller.control(steer).await.map(|_| Json(Done {}))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_leak_far_ahead_of_the_cluster_is_taken_and_the_difference_is_recorded() {
        let (now, behind) = (Timestamp::now(), Duration::from_hours(1));
        let mut incident = Incident { leaked_at: Some(now.plus(behind)), ..Incident::default() };
        date_incident(&mut incident, Some(now.plus(behind)), now, None).unwrap();
        assert_eq!(incident.cluster_behind, Some(behind));
    }
}
