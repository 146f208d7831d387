//! Who is calling, and the ways on to the rest of the cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{self, FromRequest, FromRequestParts, State};
use axum::http::{HeaderMap, Method, header, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use keyfall_member::Member;
use keyfall_net::Request;
use keyfall_proto::control::ControlResult;
use keyfall_proto::keys::KeyError;
use keyfall_proto::operator::{Administer, Administration, CheckCurrent, Order};
use keyfall_types::Timestamp;
use tokio::time::timeout;

use super::bodies::{ApiError, ErrorCode, Grant, IDEMPOTENCY_HEADER, Role};
use super::error::Answer;
use super::refusals::Asked;
use crate::{Admins, Node};

/// An admin whose token has been checked.
#[derive(Clone)]
pub(super) struct Caller {
    pub node: Arc<Node>,
    pub order: Order,
    pub grant: Grant,
    /// All whose tokens this node accepts.
    pub admins: Arc<Admins>,
    /// The token was checked under no lease, so the order counts only once most voters accept it.
    pub is_way_out: bool,
}

/// Such as the creation of thousands of tenants.
const LONGEST_ORDER: Duration = Duration::from_mins(2);
/// Outlasts an election.
const LEASE_PATIENCE: Duration = Duration::from_secs(10);
const BODY_PATIENCE: Duration = Duration::from_secs(30);

pub(super) async fn authenticate(
    State((node, tokens)): State<(Arc<Node>, Arc<PathBuf>)>,
    request: extract::Request,
    next: Next,
) -> Result<Response, ApiError> {
    let (mut head, body) = request.into_parts();
    let token = bearer_token(&head.headers).map(String::from).ok_or_else(|| {
        let why = "send an admin token as `Authorization: Bearer TOKEN`";
        ApiError::new(ErrorCode::Unauthorized, why)
    })?;
    let path = head.uri.path();
    // Only under a lease does a node know of every withdrawal. These orders are for getting one, so
    // the other voters are asked instead.
    let is_way_out = path.starts_with("/nodes/") && path.ends_with("/skip-recovery")
        || path == "/nodes/abandon" && !node.member.get().is_some_and(Member::has_lease);
    let bearer = Bearer { node: &node, tokens, token, is_way_out };
    let caller = bearer.check().await?;
    let (holder, role) = (&caller.order.actor, caller.grant.role);
    let _place = (role != Role::Admin).then(|| node.places.take(holder, role)).transpose()?;
    let mut asked = Asked::of(&mut head).await;
    let response = bearer.serve(&caller, head, body, next, &mut asked).await.into_response();
    let (answer, body) = response.into_parts();
    if let Some(asked) = asked {
        caller.record_if_refused(asked, &answer).await;
    }
    Ok(Response::from_parts(answer, body))
}

/// A request's token, which may be withdrawn at any time.
struct Bearer<'a> {
    node: &'a Arc<Node>,
    tokens: Arc<PathBuf>,
    token: String,
    is_way_out: bool,
}

impl Bearer<'_> {
    async fn check(&self) -> Result<Caller, ApiError> {
        let Self { node, ref tokens, ref token, is_way_out } = *self;
        let admins = load_admins(tokens.clone()).await?;
        let admins =
            if is_way_out { node.overruling(admins) } else { leased(node, admins, token).await? };
        let actor = admins.holder(token).ok_or_else(unknown_token)?.to_owned();
        node.check_confirmer(admins.hash_of(&actor))?;
        let grant = admins.grant_of(&actor).ok_or_else(unknown_token)?;
        node.check_expiry(&actor, grant)?;
        let token_hash = admins.hash_of(&actor).map(String::from);
        let taken_at = node.member.get().map(|member| member.view().revision);
        let order = Order { token_hash, taken_at, ..Order::by(&actor) };
        Ok(Caller { node: node.clone(), order, grant, admins: Arc::new(admins), is_way_out })
    }

    /// No stranger's body is read, and no token that was withdrawn while its body came counts.
    async fn serve(
        &self,
        caller: &Caller,
        mut head: Parts,
        body: Body,
        next: Next,
        asked: &mut Option<Asked>,
    ) -> Result<Response, ApiError> {
        let path = &*head.uri.path().to_owned();
        caller.check_route(&mut head).await?;
        let confirms = self.node.is_unconfirmed() && is_needed_to_confirm(&head.method, path);
        if !is_needed_for_restore(&head.method, path) && !confirms {
            self.node.refuse_while_restoring().await?;
        }
        let body = Bytes::from_request(extract::Request::from_parts(head.clone(), body), &());
        let body = match timeout(BODY_PATIENCE, body).await {
            Ok(Ok(body)) => body,
            Ok(Err(rejection)) => return Ok(rejection.into_response()),
            Err(_) => {
                return Err(ApiError::new(ErrorCode::Invalid, "the body did not come in time"));
            }
        };
        if let Some(asked) = asked {
            asked.note_body(&body);
        }
        let mut caller = self.check().await?;
        caller.check_route(&mut head).await?;
        if !head.method.is_safe() {
            refuse_ignored_input(&head, &body)?;
        }
        if !self.is_way_out {
            caller.have_token_adopted(&caller.order.actor).await?;
        }
        if let Some(key) = head.headers.get(IDEMPOTENCY_HEADER) {
            name_order(&mut caller.order, path, key.as_bytes(), &body);
        }
        head.extensions.insert(caller.clone());
        caller.unless_name_passes(next.run(extract::Request::from_parts(head, body.into()))).await
    }
}

/// An order must not be carried out without a part of it, such as `dry_run`.
fn refuse_ignored_input(head: &Parts, body: &[u8]) -> Result<(), ApiError> {
    let route = Vec::from_iter(head.uri.path().split('/').skip(1));
    let takes_query = matches!(route[..], ["tenants", _, "destroy"]);
    let takes_no_body = head.method == Method::DELETE
        || matches!(
            route[..],
            ["access-keys", "confirm"]
                | ["audit", "close"]
                | ["nodes", _, "skip-recovery"]
                | ["rotate-root-keys"]
        );
    let says_something = || {
        let text = Vec::from_iter(body.iter().copied().filter(|it| !it.is_ascii_whitespace()));
        !matches!(&text[..], b"" | b"null" | b"{}")
    };
    let why = if !takes_query && head.uri.query().is_some_and(|query| !query.is_empty()) {
        "this order takes no query"
    } else if takes_no_body && says_something() {
        "this order takes no body"
    } else if head.headers.get(IDEMPOTENCY_HEADER).is_some_and(|key| key.is_empty()) {
        // As from a variable that is not set. Each later order would pass for a repeat.
        "the Idempotency-Key is empty"
    } else {
        return Ok(());
    };
    Err(ApiError::new(ErrorCode::Invalid, format!("{why}; nothing was done")))
}

/// The states of nodes, jobs and keys, and the ways to go on without a node.
fn is_needed_for_restore(method: &Method, path: &str) -> bool {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        ["status" | "tenants"] | ["tenants", _] | ["tenants", _, "keys"] => method == Method::GET,
        ["nodes", ..] | ["rebuild-ranges"] => true,
        _ => false,
    }
}

/// Seeing and withdrawing credentials. Control refuses these orders until it has heard the disks.
fn is_needed_to_confirm(method: &Method, path: &str) -> bool {
    match Vec::from_iter(path.split('/').skip(1))[..] {
        ["admin-tokens", ..] | ["tenants", _, "access-keys", ..] => method != Method::POST,
        ["access-keys", "confirm"] => true,
        _ => false,
    }
}

async fn load_admins(path: Arc<PathBuf>) -> Result<Admins, ApiError> {
    Admins::load_in_time(path.to_path_buf()).await.map_err(|cause| {
        tracing::error!(%cause, "cannot read the admins' tokens");
        ApiError::new(ErrorCode::Unavailable, "this key node cannot read its admins; see its log")
    })
}

/// Without a lease a node may have missed a new token too, so it calls none unknown. But it holds
/// no stranger's connection while it waits for one.
async fn leased(node: &Node, admins: Admins, token: &str) -> Result<Admins, ApiError> {
    let is_known = node.overruling(admins.clone()).holder(token).is_some();
    let patience = if is_known { LEASE_PATIENCE } else { Duration::ZERO };
    if let Some(member) = node.member.get().filter(|member| !member.is_evicted())
        && (member.has_lease() || timeout(patience, member.wait_for_lease()).await.is_ok())
    {
        return Ok(node.overruling(admins));
    }
    let why = node.trouble().await.unwrap_or_else(|| "it had no lease just now".into());
    Err(ApiError::new(ErrorCode::Unavailable, format!("{}: {why}", node.name)))
}

pub(super) fn unknown_token() -> ApiError {
    tracing::warn!("refused an unknown admin token");
    let why = "the admin token is unknown; get one with `keyfall admin-token add`";
    ApiError::new(ErrorCode::Unauthorized, why)
}

impl Node {
    /// A disk that a restored control has not heard may know that the caller's token was withdrawn.
    pub(super) async fn refuse_while_restoring(&self) -> Result<(), ApiError> {
        let Some(member) = self.member.get().filter(|it| it.view().restoration.awaits_disks) else {
            return Ok(());
        };
        member.call_control(CheckCurrent).await?;
        let mut views = member.watch();
        let is_current = views.wait_for(|view| !view.restoration.awaits_disks);
        timeout(LEASE_PATIENCE, is_current).await.map(drop).map_err(|_| {
            ApiError::new(ErrorCode::Unavailable, format!("{} is behind control", self.name))
        })
    }

    fn confirmer(&self) -> Option<String> {
        self.member.get()?.view().restoration.confirmer.clone()
    }

    pub(super) fn is_unconfirmed(&self) -> bool {
        self.confirmer().is_some()
    }

    /// Any other token may have been removed, though both the backup and this node's file have it.
    fn check_confirmer(&self, hash: Option<&str>) -> Result<(), ApiError> {
        if self.confirmer().is_some_and(|only| Some(&*only) != hash) {
            let why = "control was restored, and for now accepts only the admin token that \
                       `keyfall backup restore` was run with";
            return Err(ApiError::new(ErrorCode::Unauthorized, why));
        }
        Ok(())
    }

    fn check_expiry(&self, holder: &str, grant: Grant) -> Result<(), ApiError> {
        let token = keyfall_proto::view::Credential::token(holder);
        let now = self.member.get().map_or_else(Timestamp::now, |it| it.expiry_clock(&token));
        let Some(end) = grant.expires_at.filter(|end| *end <= now) else { return Ok(()) };
        let why = format!("the token expired at {end}; get another with `keyfall admin-token add`");
        Err(ApiError::new(ErrorCode::Unauthorized, why))
    }

    fn overruling(&self, admins: Admins) -> Admins {
        match self.member.get() {
            Some(member) => admins.under(&member.view()),
            None => admins,
        }
    }
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// Gives the order the id that every key node gives to a repeat of it.
fn name_order(order: &mut Order, path: &str, key: &[u8], body: &[u8]) {
    let key = digest(&[order.actor.as_bytes(), path.as_bytes(), key]);
    // The same JSON may be spaced and ordered in another way.
    let mut json = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
    json.sort_all_objects();
    order.id = digest(&[&key.to_le_bytes(), json.to_string().as_bytes()]);
    order.key = Some(key);
}

fn digest(parts: &[&[u8]]) -> u64 {
    let hash = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, &parts.join(&0));
    u64::from_le_bytes(*hash.as_ref().first_chunk().expect("a hash has 32 bytes"))
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parts.extensions.remove().ok_or_else(|| ApiError::new(ErrorCode::Unauthorized, "no token"))
    }
}

impl Caller {
    /// So that a token that was put into a key node's file is on the audit's record before it is used.
    pub async fn have_token_adopted(&self, name: &str) -> Result<(), ApiError> {
        let (view, name) = (self.member()?.view(), name.to_owned());
        if view.admins.contains_key(&name) {
            return Ok(());
        }
        let token_hash = self.admins.hash_of(&name).unwrap_or_default().to_owned();
        let order = Order::by(format!("key:{}", self.node.name));
        let change = Administration::AdoptAdmin { name, token_hash };
        self.control(Administer { order, change }).await.map(drop)
    }

    pub fn order(&self) -> Order {
        self.order.clone()
    }

    pub fn member(&self) -> Result<&Member, ApiError> {
        self.node.member.get().ok_or_else(|| {
            let message =
                format!("{} is starting, and waits for the other key nodes", self.node.name);
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    pub async fn control<R, T>(&self, request: R) -> Answer<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        Ok(Json(self.member()?.call_control_for(request, LONGEST_ORDER).await?))
    }

    /// Asks this node's own key service or audit.
    pub async fn keys<R, T>(&self, request: R, timeout: Duration) -> Result<T, ApiError>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        Ok(self.node.net.call(self.member()?.me(), request, timeout).await??)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_gets_the_id_that_the_previous_release_gives_it() {
        let mut order = Order::by("admin");
        name_order(&mut order, "/reprotect", b"once", br#"{"again": true}"#);
        assert_eq!(order.id, 0xc5b0_2f3b_48f6_63d1);
    }
}
