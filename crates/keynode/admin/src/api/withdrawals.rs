//! Tells whoever withdraws a right if a restore of the key nodes would give it back (rule 14).

use axum::extract::Request;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use keyfall_proto::operator::FindUnstoredOrders;

use super::bodies::WARNING_HEADER;
use super::caller::Caller;

const UNKNOWN: &str = "The order is in force, but control did not say whether a storage node has \
                       stored it. See `keyfall status`.";

fn may_withdraw(request: &Request) -> bool {
    let route = Vec::from_iter(request.uri().path().split('/').skip(1));
    let is_listed = matches!(
        route[..],
        ["revoke" | "reprotect" | "rekey" | "suspend" | "incidents" | "admin-tokens"]
            | ["tenants", _, "prune"]
            | ["access-keys", "rotate"]
            | ["nodes", _, "change"]
    );
    request.method() == Method::DELETE || request.method() == Method::POST && is_listed
}

pub(super) async fn warn_if_unstored(request: Request, next: Next) -> Response {
    let caller = request.extensions().get::<Caller>().filter(|_| may_withdraw(&request));
    // No storage node starts before the confirmation, and another restore would ask for one too.
    let caller = caller.filter(|caller| !caller.node.is_unconfirmed());
    let asker = caller.and_then(|caller| Some((caller.clone(), caller.member().ok()?.clone())));
    let mut response = next.run(request).await;
    let asker = asker.filter(|(_, it)| !it.is_evicted());
    if let Some((caller, _)) = asker.filter(|_| response.status().is_success()) {
        let up_to = Some(caller.order.id);
        let warning = match caller.control(FindUnstoredOrders { up_to }).await {
            Ok(warning) => warning.0.map(|it| it.advice),
            Err(_) => Some(UNKNOWN.into()),
        };
        if let Some(value) = warning.and_then(|text| HeaderValue::try_from(text).ok()) {
            response.headers_mut().insert(WARNING_HEADER, value);
        }
    }
    response
}
