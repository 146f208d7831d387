//! Certificates and the audit.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query};
use axum::response::Html;
use keyfall_proto::audit::{AuditReport, ListAudit, NewestAudit, VerifyAudit};
use keyfall_proto::operator::{
    CertificateSummary, CertifiedHeads, GetCertificate, ListCertificates, ListKeys, Tenants,
};
use keyfall_types::TenantId;
use serde::Deserialize;

use super::bodies::{self, ApiError, AuditEntries, ErrorCode};
use super::caller::Caller;
use super::error::Answer;
use crate::printable;

const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const VERIFY_TIMEOUT: Duration = Duration::from_mins(10);
const MAX_PAGE_ENTRIES: u32 = 5000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Serial {
    serial: Option<u64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OfTenant {
    tenant: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    tenant: Option<String>,
    #[serde(default)]
    cursor: String,
    limit: Option<u32>,
}

pub async fn certificate(
    caller: Caller,
    Path(tenant): Path<String>,
    Query(Serial { serial }): Query<Serial>,
) -> Answer<serde_json::Value> {
    let Json(contents) = caller.control(GetCertificate { tenant, serial }).await?;
    Ok(Json(keyfall_audit::certificate::sign(&contents, &caller.node.identity())))
}

pub async fn printable_certificate(
    caller: Caller,
    tenant: Path<String>,
    serial: Query<Serial>,
) -> Result<Html<String>, ApiError> {
    let Json(signed) = certificate(caller, tenant, serial).await?;
    printable::html(&signed).map(Html).map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))
}

pub async fn certificates(
    caller: Caller,
    Query(of): Query<OfTenant>,
) -> Answer<Vec<CertificateSummary>> {
    caller.control(ListCertificates { tenants: of.tenant.map_or(Tenants::All, Tenants::one) }).await
}

pub async fn audit(caller: Caller, Query(page): Query<Page>) -> Answer<AuditEntries> {
    let cursor = page.cursor.parse().map_err(|cause| ApiError::new(ErrorCode::Invalid, cause))?;
    let (tenant, limit) = page.scope(&caller).await?;
    let page = caller.keys(ListAudit { tenant, cursor, limit }, LIST_TIMEOUT).await?;
    Ok(Json(AuditEntries { entries: page.lines, next: page.next.map(|next| next.to_string()) }))
}

pub async fn newest_audit(caller: Caller, Query(page): Query<Page>) -> Answer<AuditEntries> {
    let (tenant, limit) = page.scope(&caller).await?;
    let entries = caller.keys(NewestAudit { tenant, limit }, LIST_TIMEOUT).await?;
    Ok(Json(AuditEntries { entries, next: None }))
}

impl Page {
    async fn scope(self, caller: &Caller) -> Result<(Option<TenantId>, u32), ApiError> {
        let limit = self.limit.unwrap_or(MAX_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
        match self.tenant {
            Some(name) => Ok((Some(tenant_id(caller, name).await?), limit)),
            None => Ok((None, limit)),
        }
    }
}

async fn tenant_id(caller: &Caller, name: String) -> Result<TenantId, ApiError> {
    let view = caller.member()?.view();
    if let Some((id, _)) = view.tenants.iter().find(|(_, tenant)| tenant.name == name) {
        return Ok(*id);
    }
    // Control knows whether the name is mistyped or only too new for this node.
    let _known = caller.control(ListKeys { tenant: name }).await?;
    Err(ApiError::new(ErrorCode::Unavailable, "this key node has not heard of the tenant yet"))
}

pub async fn verify_audit(
    caller: Caller,
    Json(body): Json<bodies::VerifyAudit>,
) -> Answer<AuditReport> {
    let Json(heads) = caller.control(CertifiedHeads).await?;
    caller.keys(VerifyAudit { heads, repair: body.repair }, VERIFY_TIMEOUT).await.map(Json)
}
