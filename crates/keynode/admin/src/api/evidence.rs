//! Certificates and the audit.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Html;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_evidence::certificate::{CertificateError, sign, verify, verify_voters};
use keyfall_evidence::receipt::{self, Export, Receipt};
use keyfall_net::Request;
use keyfall_net::pki::Signature;
use keyfall_proto::audit::{
    AuditFilter, AuditLine, AuditReport, BadCursor, ListAudit, ListReadChunks, NewestAudit,
    VerifyAudit,
};
use keyfall_proto::operator::{
    Administer, Administration, AwaitRecorded, CertificateSummary, CertifiedHeads, GetCertificate,
    GetVoterList, ListCertificates, ListKeys, Names, Order, SignCertificate, Tenants,
};
use keyfall_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use super::bodies::{self, ApiError, AuditEntries, Base64, ErrorCode, ReadIds};
use super::caller::Caller;
use super::error::Answer;
use crate::printable;

const LIST_TIMEOUT: Duration = Duration::from_secs(30);
const SIGN_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const VERIFY_TIMEOUT: Duration = Duration::from_mins(10);
const EXPORTS_PER_ENTRY: usize = 500;
const MAX_NEWEST_ENTRIES: u32 = 500;
const MAX_PAGE_ENTRIES: u32 = 5000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Serial {
    pub serial: Option<u64>,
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Search {
    tenant: Option<String>,
    #[serde(default)]
    cursor: String,
    limit: Option<u32>,
    #[serde(default)]
    orders: bool,
    #[serde(default)]
    text: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Since {
    #[serde(default)]
    since: Timestamp,
    #[serde(default)]
    cursor: String,
}

/// The signed form has no place for what an older certificate needs said of it, so headers say that.
pub async fn certificate(
    caller: Caller,
    tenant: Path<String>,
    serial: Query<Serial>,
) -> Result<(HeaderMap, Json<serde_json::Value>), ApiError> {
    let signed = signed_certificate(caller, tenant, serial).await?;
    let contents = keyfall_proto::certificate::Certificate::deserialize(&signed.0)
        .map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))?;
    let notes = printable::unsigned_notes(&contents).join(" ");
    let warning = HeaderValue::try_from(notes).ok().filter(|it| !it.is_empty());
    let mut headers = HeaderMap::new();
    warning.map(|text| headers.insert(bodies::WARNING_HEADER, text));
    Ok((headers, signed))
}

async fn signed_certificate(
    caller: Caller,
    Path(tenant): Path<String>,
    Query(Serial { serial }): Query<Serial>,
) -> Answer<serde_json::Value> {
    let Json(contents) = caller.control(GetCertificate { tenant, serial }).await?;
    cosigned(&caller, &contents, SignCertificate { serial: contents.serial }).await.map(Json)
}

/// Has most voters sign `contents`. Each makes that anew from `request` and its own copy of control.
pub(super) async fn cosigned(
    caller: &Caller,
    contents: &impl Serialize,
    request: impl Request<Reply = Option<Signature>> + Clone,
) -> Result<serde_json::Value, ApiError> {
    let (identity, view, net) = (caller.node.identity(), caller.member()?.view(), &caller.node.net);
    let majority = view.key_voters().count() / 2 + 1;
    let ask = |voter| net.call(voter, request.clone(), SIGN_TIMEOUT);
    let others = view.key_voters().filter(|voter| *voter != net.me());
    let mut answers: FuturesUnordered<_> = others.map(ask).collect();
    let (mut cosignatures, mut voter_list) = (Vec::new(), None);
    let mut may_have_list = true;
    loop {
        let signed = sign(contents, &identity, cosignatures.clone(), voter_list.clone());
        let found = match verify(&signed.to_string(), identity.trust()) {
            Ok(verified) if verified.signers.len() >= majority => return Ok(signed),
            Ok(verified) => verified.signers.len(),
            // The identities are from a time of more voters.
            Err(CertificateError::TooFewSigners { found, .. })
                if found >= majority && std::mem::take(&mut may_have_list) =>
            {
                voter_list = caller.control(GetVoterList).await?.0.filter(|list| {
                    view.key_voters().all(|voter| list.voters.contains(&voter))
                        && verify_voters(list, identity.trust()).is_ok()
                });
                continue;
            }
            Err(CertificateError::TooFewSigners { found, .. }) => found,
            // That voter has other contents, or an identity that this node does not trust.
            Err(_) if cosignatures.pop().is_some() => continue,
            Err(cause) => return Err(ApiError::new(ErrorCode::Unavailable, cause)),
        };
        let Some(answer) = answers.next().await else {
            let advice = match found < majority {
                true => "start the others",
                false => "their identities ask for more, so run `keyfall pki renew`, and deliver",
            };
            let why = format!(
                "only {found} of the voting key nodes could sign the certificate; {advice}"
            );
            return Err(ApiError::new(ErrorCode::Unavailable, why));
        };
        cosignatures.extend(answer.ok().flatten());
    }
}

pub async fn printable_certificate(
    caller: Caller,
    Path(tenant): Path<String>,
    serial: Query<Serial>,
) -> Result<Html<String>, ApiError> {
    let Json(signed) = signed_certificate(caller.clone(), Path(tenant.clone()), serial).await?;
    let addenda = super::addenda::signed(&caller, tenant, signed["serial"].as_u64()).await?;
    printable::html(&signed, &addenda)
        .map(Html)
        .map_err(|cause| ApiError::new(ErrorCode::Unavailable, cause))
}

pub async fn certificates(
    caller: Caller,
    Query(of): Query<OfTenant>,
) -> Answer<Vec<CertificateSummary>> {
    let tenants = caller.narrow(of.tenant)?.map_or(Tenants::All, Tenants::one);
    caller.control(ListCertificates { tenants }).await
}

pub async fn audit(caller: Caller, Query(page): Query<Page>) -> Answer<AuditEntries> {
    let cursor = page.cursor.parse().map_err(|cause| ApiError::new(ErrorCode::Invalid, cause))?;
    let (tenant, limit) = page.scope(&caller).await?;
    let page = caller.keys(ListAudit { tenant, cursor, limit }, LIST_TIMEOUT).await?;
    let next = page.next.map(|next| next.to_string());
    audit_page(&caller, page.lines, next)
}

pub async fn chunks_read(
    caller: Caller,
    Path(name): Path<String>,
    Query(Since { since, cursor }): Query<Since>,
) -> Answer<ReadIds> {
    let cursor = cursor.parse().map_err(|cause| ApiError::new(ErrorCode::Invalid, cause))?;
    let tenant = tenant_id(&caller, name).await?;
    let page = caller.keys(ListReadChunks { tenant, since, cursor }, LIST_TIMEOUT).await?;
    let ids = Base64(page.chunks.iter().flat_map(|chunk| chunk.0).collect());
    let next = page.next.map(|next| next.to_string());
    Ok(Json(ReadIds { ids, has_gaps: false, only_doubtful: None, next }))
}

fn audit_page(
    caller: &Caller,
    entries: Vec<AuditLine>,
    next: Option<String>,
) -> Answer<AuditEntries> {
    let member = caller.member()?;
    let (was_restored, has_archives) =
        (member.era().0 > 0, !member.view().archived_chains.is_empty());
    Ok(Json(AuditEntries { entries, was_restored, has_archives, next }))
}

pub async fn newest_audit(caller: Caller, Query(search): Query<Search>) -> Answer<AuditEntries> {
    let Search { tenant, cursor, limit, orders, text } = search;
    let before = (!cursor.is_empty()).then(|| serde_json::from_str(&cursor)).transpose();
    let before = before.map_err(|_| ApiError::new(ErrorCode::Invalid, BadCursor))?;
    let (tenant, limit) = Page { tenant, cursor, limit }.scope(&caller).await?;
    let (limit, filter) =
        (limit.min(MAX_NEWEST_ENTRIES), AuditFilter { orders_only: orders, text, before });
    let entries = caller.keys(NewestAudit { tenant, limit, filter }, LIST_TIMEOUT).await?;
    let last = entries.last().filter(|_| entries.len() >= limit as usize);
    let next = last.map(|last| serde_json::json!(last.rank()).to_string());
    audit_page(&caller, entries, next)
}

impl Page {
    async fn scope(self, caller: &Caller) -> Result<(Option<TenantId>, u32), ApiError> {
        let limit = self.limit.unwrap_or(MAX_PAGE_ENTRIES);
        if !(1..=MAX_PAGE_ENTRIES).contains(&limit) {
            let why = format!("`limit` must be from 1 to {MAX_PAGE_ENTRIES}");
            return Err(ApiError::new(ErrorCode::Invalid, why));
        }
        let tenant = match caller.narrow(self.tenant)? {
            Some(name) => Some(tenant_id(caller, name).await?),
            None => None,
        };
        if self.cursor.is_empty() {
            await_recorded(caller, tenant).await?;
        }
        Ok((tenant, limit))
    }
}

/// Control commits an action before the audit has it, and goes on while the audit takes nothing.
async fn await_recorded(caller: &Caller, tenant: Option<TenantId>) -> Result<(), ApiError> {
    caller.control(AwaitRecorded { tenant }).await.map(drop).map_err(|error| {
        match error.blockers.first() {
            Some(blocker) => ApiError::new(ErrorCode::Unavailable, &blocker.advice),
            None => error,
        }
    })
}

pub(super) async fn tenant_id(caller: &Caller, name: String) -> Result<TenantId, ApiError> {
    if let [id] = Names::of(&caller.member()?.view()).tenants_called(&name)[..] {
        return Ok(id);
    }
    // Control knows whether the name is mistyped or only too new for this node.
    let _known = caller.control(ListKeys { tenant: name }).await?;
    Err(ApiError::new(ErrorCode::Unavailable, "this key node has not heard of the tenant yet"))
}

pub async fn receipt(caller: Caller, Json(body): Json<bodies::NewReceipt>) -> Answer<Receipt> {
    let bodies::NewReceipt { tenants, sha256 } = body;
    caller.check_tenants(&bodies::Which::Named(tenants.clone()))?;
    if tenants.is_empty() || !is_sha256(&sha256) {
        return Err(ApiError::new(
            ErrorCode::Invalid,
            "give `tenants`, and `sha256` in hexadecimal",
        ));
    }
    let hash = receipt::name_exports(std::slice::from_ref(&sha256));
    let detail = format!("{} tenant(s), {hash}", tenants.len());
    let _done = caller
        .administer(Administration::Note { action: receipt::EXPORT_ACTION.into(), detail })
        .await?;
    let export = Export { at: Timestamp::now(), by: caller.order.actor.clone(), sha256, tenants };
    Ok(Json(export.sign(&caller.node.identity())))
}

fn is_sha256(text: &str) -> bool {
    hex::decode_to_slice(text, &mut [0; 32]).is_ok()
}

/// Records exports again before their entries are archived, so that a later attestation lists them.
pub(super) async fn keep_exports(caller: &Caller, hashes: &[String]) -> Result<(), ApiError> {
    if !hashes.iter().all(|hash| is_sha256(hash)) {
        return Err(ApiError::new(ErrorCode::Invalid, "give `exports` as SHA-256 in hexadecimal"));
    }
    for hashes in hashes.chunks(EXPORTS_PER_ENTRY) {
        let action = receipt::ARCHIVED_EXPORTS_ACTION.into();
        let change = Administration::Note { action, detail: receipt::name_exports(hashes) };
        // The caller's own id is for the archiving, which must not pass for a repeat.
        let order = Order::by(&caller.order.actor);
        let Json(()) = caller.control(Administer { order, change }).await?;
    }
    Ok(())
}

pub async fn verify_audit(
    caller: Caller,
    Json(body): Json<bodies::VerifyAudit>,
) -> Answer<AuditReport> {
    if body.repair {
        caller.require(bodies::Role::Admin)?;
    }
    let Json(heads) = caller.control(CertifiedHeads).await?;
    caller.keys(VerifyAudit { heads, repair: body.repair }, VERIFY_TIMEOUT).await.map(Json)
}
