//! Who is asking, and whether they may.

use std::pin::pin;
use std::sync::Arc;

use async_trait::async_trait;
use http::request::Parts;
use http::{HeaderMap, Method};
use keyfall_key_client::KeyClient;
use keyfall_member::Member;
use keyfall_proto::view::ClusterView;
use s3s::access::{S3Access, S3AccessContext};
use s3s::{S3Result, s3_error};

use super::body::Exchange;
use super::documents::{self, Document};
use super::guards::{self, Parameters};
use super::logging::Target;
use super::signature::{Chain, Claim};
use super::write_headers;
use crate::api::{self, Caller};
use crate::budget::Share;
use crate::checksum::Claims;
use crate::config::{MAX_CLOCK_SKEW, MAX_XML_BYTES};
use crate::data::Backend;
use crate::error::{lacking, unavailable, unknown_key};
use crate::panics::uncontained;

/// A view by which the access key may be refused. The key may be newer than the one at hand.
pub(super) async fn view_for_key(member: &Member, id: &str) -> S3Result<Arc<ClusterView>> {
    let view = member.view_showing_or_current(|view| view.access_keys.contains_key(id)).await;
    view.map_err(|error| unavailable("key service", error))
}

/// Whose signature a request has. Every name that it goes on to use is looked up under that tenant.
pub(super) async fn authenticate(
    backend: &Arc<Backend>,
    keys: &KeyClient,
    claim: Claim<'_>,
    head: &Parts,
    parameters: &Parameters<'_>,
    exchange: &Exchange,
) -> S3Result<(Caller, Chain)> {
    let (member, id) = (&backend.member, claim.access_key);
    if let Some(end) = claim.expires_at.filter(|end| *end < member.url_clock(claim.signed_at)) {
        return Err(s3_error!(AccessDenied, "The URL expired at {end}, by the cluster's clocks."));
    }
    if claim.expires_at.is_none()
        && let Some(now) = member.time_of_others()
        && now.since(claim.signed_at) > MAX_CLOCK_SKEW
    {
        return Err(match member.has_clock_lately_kept_up() {
            true => s3_error!(ServiceUnavailable, "The cluster's clocks disagree. Try again."),
            false => s3_error!(RequestTimeTooSkewed, "The cluster's clocks say {now}."),
        });
    }
    let key =
        view_for_key(member, id).await?.known_access_key(id).cloned().ok_or_else(unknown_key)?;
    let secret = uncontained(pin!(keys.secret(id))).await;
    let secret = secret.map_err(|error| unavailable("key service", error))?;
    let chain = claim.verify(head, parameters, &secret)?;
    let caller = Caller::new(backend.clone(), id, key, claim.signed_at, exchange.clone());
    // Before the request can use any of its tenant's rate, turns or buffers.
    caller.check_key()?;
    backend.key_uses.note(member, id);
    Ok((caller, chain))
}

/// Runs once the signature holds, and before any of the body is read.
pub(super) struct Rights;

#[async_trait]
impl S3Access for Rights {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let caller: Caller = request.extensions_mut().remove().expect("the front adds it");
        let target = Target::new(Some(request.s3_op().name()), request.s3_path());
        let exchange = request.extensions_mut().get::<Exchange>().expect("the front adds it");
        // A form has its target already.
        exchange.lock().target.get_or_insert(target);
        check_operation(request, &caller)?;
        let operation = request.s3_op().name();
        let is_timed =
            matches!(operation, "GetObject" | "HeadObject" | "PutObject" | "DeleteObject");
        let has_document = matches!(*request.method(), Method::PUT | Method::POST)
            && !matches!(operation, "PutObject" | "UploadPart");
        let (document, memory) = match has_document {
            true => admit_document(request.headers(), operation, &caller).await?.unzip(),
            false => (None, None),
        };
        let extensions = request.extensions_mut();
        extensions.insert(caller);
        let mut state = extensions.get::<Exchange>().expect("the front adds it").lock();
        (state.is_timed, state.document, state.document_memory) = (is_timed, document, memory);
        Ok(())
    }
}

fn check_operation(request: &S3AccessContext<'_>, caller: &Caller) -> S3Result {
    let operation = request.s3_op().name();
    let known = api::parameters_of(operation).ok_or_else(|| lacking(operation))?;
    let writes = !matches!(*request.method(), Method::GET | Method::HEAD);
    caller.authorize_operation(operation, request.method(), request.s3_path())?;
    // s3s ignores what it does not know: `DELETE /bucket?versioning` would delete the bucket.
    for (name, value) in guards::parameters(request.uri()) {
        let is_common = name == "x-id"
            || name.get(..6).is_some_and(|start| start.eq_ignore_ascii_case("x-amz-"));
        if !is_common
            && !known.split(' ').any(|known| known == name)
            && (writes || value.is_empty())
        {
            return Err(lacking(format_args!("the parameter {name:?} in this request")));
        }
    }
    if writes {
        let mut headers = request.headers().iter().chain(&caller.withheld);
        headers.try_for_each(|(name, value)| write_headers::check(operation, name, value))?;
    }
    for header in ["x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"] {
        if request.headers().get(header).is_some_and(|owner| *owner != caller.owner_id()) {
            return Err(s3_error!(AccessDenied, "The bucket's owner is not the expected one."));
        }
    }
    Ok(())
}

async fn admit_document(
    headers: &HeaderMap,
    operation: &str,
    caller: &Caller,
) -> S3Result<Option<(Document, Share)>> {
    let bytes = match api::number_header(headers, "content-length") {
        None if headers.contains_key("transfer-encoding") => {
            return Err(s3_error!(MissingContentLength, "An XML body needs a Content-Length."));
        }
        None | Some(0) => return Ok(None),
        Some(bytes @ 1..=MAX_XML_BYTES) => bytes,
        Some(_) => return Err(s3_error!(MaxMessageLengthExceeded, "The XML body exceeds 4 MiB.")),
    };
    let mut claims = Claims::from_headers(headers)?;
    if operation == "CompleteMultipartUpload" {
        // That checksum is the object's.
        claims.checksum = None;
    }
    let memory = documents::memory_for(operation, bytes);
    let memory = caller.buffers(memory).await?;
    Ok(Some((Document::new(claims, bytes as usize), memory)))
}
