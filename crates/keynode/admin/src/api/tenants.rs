//! Tenants and their S3 access keys.

use std::time::Duration;

use axum::Json;
use axum::extract::Path;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::keys::AccessSecret;
use keyfall_proto::operator::{
    AccessKeyInfo, AddAccessKey, Administration, ChangeTenants, CreateTenants, CreatedTenant,
    DeleteTenant, GetMeantStatus, GetTenantStatus, GetTimeline, Incident, JobTimeline,
    ListAccessKeys, ListTenants, RevokeAccessKey, TenantChange, TenantStatus, TenantSummary,
};
use keyfall_proto::quota::{GetUsage, Quota, TenantUsage};
use keyfall_proto::view::{AccessKey, Rights};
use keyfall_types::Timestamp;

use super::bodies::{
    AccessKeyAtRisk, ApiError, Done, ErrorCode, MaxRetention, NewAccessKey, NewTenants,
    SomeTenants, TenantCredentials, WaiveAccessKeys, Which,
};
use super::caller::Caller;
use super::error::Answer;

pub(super) const SECRET_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const SECRETS_AT_ONCE: usize = 64;

pub async fn list(caller: Caller) -> Answer<Vec<TenantSummary>> {
    let (Json(mut tenants), own) = (caller.control(ListTenants).await?, caller.own_tenant()?);
    tenants.retain(|summary| own.as_ref().is_none_or(|own| summary.tenant == *own));
    Ok(Json(tenants))
}

pub async fn status(caller: Caller, Path(tenant): Path<String>) -> Answer<TenantStatus> {
    caller.tenant_status(tenant).await
}

impl Caller {
    pub(super) async fn change_tenants(&self, which: Which, change: TenantChange) -> Answer<Done> {
        self.check_tenants(&which)?;
        let order = ChangeTenants { order: self.order(), tenants: which.into(), change };
        self.control(order).await.map(|_| Json(Done {}))
    }

    pub(super) async fn tenant_status(&self, tenant: String) -> Answer<TenantStatus> {
        match self.grant.tenant {
            Some(_) => self.control(GetMeantStatus { order: self.order(), tenant }).await,
            None => self.control(GetTenantStatus { tenant }).await,
        }
    }
}

pub async fn create(
    caller: Caller,
    Json(body): Json<NewTenants>,
) -> Answer<Vec<TenantCredentials>> {
    let Json(tenants) =
        caller.control(CreateTenants { order: caller.order(), names: body.names }).await?;
    let credentials = stream::iter(tenants).map(|tenant| with_secret(&caller, tenant));
    credentials.buffered(SECRETS_AT_ONCE).try_collect().await.map(Json)
}

async fn with_secret(
    caller: &Caller,
    tenant: CreatedTenant,
) -> Result<TenantCredentials, ApiError> {
    let CreatedTenant { tenant, created, access_key, revision } = tenant;
    let mut secret_key = None;
    if let Some(access_key) = access_key.clone() {
        let secret = caller.keys(AccessSecret { access_key, revision }, SECRET_TIMEOUT).await?;
        secret_key = Some(secret.0.clone());
    }
    Ok(TenantCredentials { tenant, created, access_key, secret_key })
}

pub async fn access_keys(caller: Caller, Path(tenant): Path<String>) -> Answer<Vec<AccessKeyInfo>> {
    caller.control(ListAccessKeys { tenant }).await
}

pub async fn add_access_key(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(NewAccessKey { write, release_locks, terms }): Json<NewAccessKey>,
) -> Answer<TenantCredentials> {
    let rights = Rights { write, release_locks, terms: terms.map(Into::into) };
    let add = AddAccessKey { order: caller.order(), tenant: tenant.clone(), rights };
    let Json(AccessKeyInfo { access_key, revision, .. }) = caller.control(add).await?;
    let created = CreatedTenant { tenant, created: true, access_key: Some(access_key), revision };
    with_secret(&caller, created).await.map(Json)
}

pub async fn revoke_access_key(
    caller: Caller,
    Path((tenant, access_key)): Path<(String, String)>,
) -> Answer<Done> {
    let revoke = RevokeAccessKey { order: caller.order(), tenant, access_key };
    caller.control(revoke).await.map(|_| Json(Done {}))
}

pub async fn access_keys_at_risk(caller: Caller) -> Answer<Vec<AccessKeyAtRisk>> {
    // An earlier format notes no leak, so an empty list would be a false one.
    let member = caller.member()?;
    let view = member.view_showing_or_current(|_| false).await;
    let view = view.map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?;
    let is_listed = |(id, key): &(&String, &AccessKey)| {
        caller.grant.tenant.is_none_or(|own| own == key.tenant)
            && !member.has_access_key_ended(&view, id)
    };
    let describe = |(id, key): (&String, &AccessKey)| AccessKeyAtRisk {
        tenant: view.tenants[&key.tenant].name.clone(),
        access_key: id.clone(),
        label: key.rights.terms.as_ref().and_then(|terms| terms.label.clone()),
    };
    let mut keys = Vec::from_iter(view.access_keys_at_risk().filter(is_listed).map(describe));
    keys.sort();
    Ok(Json(keys))
}

pub(super) fn check_reason(reason: &str) -> Result<(), ApiError> {
    if reason.trim().is_empty() {
        return Err(ApiError::new(ErrorCode::Invalid, "give a reason, for the audit"));
    }
    let checked = Incident { reason: Some(reason.into()), ..Incident::default() };
    checked.check(Timestamp::now()).map_err(|why| ApiError::new(ErrorCode::Invalid, why))
}

pub async fn waive_access_keys(
    caller: Caller,
    Json(WaiveAccessKeys { tenants, reason }): Json<WaiveAccessKeys>,
) -> Answer<Done> {
    check_reason(&reason)?;
    caller.administer(Administration::WaiveAccessKeys((tenants.into(), reason))).await
}

pub async fn confirm_access_keys(caller: Caller) -> Answer<Done> {
    caller.administer(Administration::ConfirmAccessKeys(())).await
}

pub async fn delete(caller: Caller, Path(tenant): Path<String>) -> Answer<TenantStatus> {
    let _begun =
        caller.control(DeleteTenant { order: caller.order(), tenant: tenant.clone() }).await?;
    caller.control(GetMeantStatus { order: caller.order(), tenant }).await
}

pub async fn drop_list(caller: Caller, Path(tenant): Path<String>) -> Answer<Done> {
    caller.refuse_during_upgrade()?;
    caller.administer(Administration::DropList(tenant)).await
}

pub async fn usage(caller: Caller, Path(tenant): Path<String>) -> Answer<TenantUsage> {
    caller.control(GetUsage { tenant }).await
}

pub async fn set_quota(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(quota): Json<Quota>,
) -> Answer<Done> {
    caller.administer(Administration::SetQuota { tenant, quota }).await
}

pub async fn suspend(caller: Caller, Json(body): Json<SomeTenants>) -> Answer<Done> {
    caller.change_tenants(body.tenants, TenantChange::Suspend).await
}

pub async fn resume(caller: Caller, Json(body): Json<SomeTenants>) -> Answer<Done> {
    caller.change_tenants(body.tenants, TenantChange::Resume).await
}

pub async fn pause_rules(caller: Caller, Json(body): Json<SomeTenants>) -> Answer<Done> {
    caller.refuse_during_upgrade()?;
    caller.change_tenants(body.tenants, TenantChange::PauseRules(true)).await
}

pub async fn resume_rules(caller: Caller, Json(body): Json<SomeTenants>) -> Answer<Done> {
    caller.refuse_during_upgrade()?;
    caller.change_tenants(body.tenants, TenantChange::PauseRules(false)).await
}

pub async fn set_max_retention(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(MaxRetention { max_retention_s }): Json<MaxRetention>,
) -> Answer<Done> {
    let change = TenantChange::MaxRetention(max_retention_s.map(Duration::from_secs));
    caller.change_tenants(Which::Named(vec![tenant]), change).await
}

pub async fn timeline(caller: Caller, Path(tenant): Path<String>) -> Answer<JobTimeline> {
    caller.control(GetTimeline { tenant }).await
}
