//! The life of a tenant's key.

use axum::Json;
use axum::extract::Path;
use keyfall_proto::operator::{
    DestroyKeys, Destruction, DryRun, DryRunReport, KeyChange, KeyInfo, ListKeys, Reprotect,
    RevokeKeys, RotateKeys, ScheduleRotation, Steer, SteerSweep,
};

use super::bodies::{self, Done, SweepAction, When};
use super::caller::Caller;
use super::error::Answer;

pub async fn list(caller: Caller, Path(tenant): Path<String>) -> Answer<Vec<KeyInfo>> {
    caller.control(ListKeys { tenant }).await
}

pub async fn dry_run(caller: Caller, Path(tenant): Path<String>) -> Answer<DryRunReport> {
    caller.control(DryRun { tenant }).await
}

pub async fn rotate(caller: Caller, Json(body): Json<bodies::Rotate>) -> Answer<Vec<KeyChange>> {
    caller.control(RotateKeys { order: caller.order(), tenants: body.tenants.into() }).await
}

pub async fn schedule_rotation(caller: Caller, Json(body): Json<bodies::Schedule>) -> Answer<Done> {
    let (order, tenants) = (caller.order(), body.tenants.into());
    let schedule = ScheduleRotation { order, tenants, every_s: body.every_s };
    caller.control(schedule).await.map(|_| Json(Done {}))
}

pub async fn revoke(caller: Caller, Json(body): Json<bodies::Revoke>) -> Answer<Vec<KeyChange>> {
    let (order, tenants) = (caller.order(), body.tenants.into());
    caller.control(RevokeKeys { order, tenants, versions: body.versions }).await
}

pub async fn reprotect(
    caller: Caller,
    Json(body): Json<bodies::Reprotect>,
) -> Answer<Vec<KeyChange>> {
    let (order, tenants) = (caller.order(), body.tenants.into());
    caller.control(Reprotect { order, tenants, again: body.again }).await
}

pub async fn destroy(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(body): Json<bodies::Destroy>,
) -> Answer<Vec<KeyInfo>> {
    let when = match body.when {
        When::Now => Destruction::Now,
        When::Never => Destruction::Cancel,
        When::At(time) => Destruction::At(time),
    };
    caller
        .control(DestroyKeys { order: caller.order(), tenant, versions: body.versions, when })
        .await
}

pub async fn steer(caller: Caller, Json(body): Json<bodies::Sweep>) -> Answer<Done> {
    let steer = match body.action {
        SweepAction::Pause => Steer::Pause,
        SweepAction::Resume => Steer::Resume,
        SweepAction::Limit => Steer::Limit(body.bytes_per_s),
    };
    let steer = SteerSweep { order: caller.order(), tenants: body.tenants.into(), steer };
    caller.control(steer).await.map(|_| Json(Done {}))
}
