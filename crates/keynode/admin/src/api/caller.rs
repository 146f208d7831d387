//! Who is calling, and the ways on to the rest of the cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{self, FromRequestParts, State};
use axum::http::{HeaderMap, header, request::Parts};
use axum::middleware::Next;
use axum::response::Response;
use keyfall_member::Member;
use keyfall_net::Request;
use keyfall_proto::control::ControlResult;
use keyfall_proto::keys::KeyError;
use keyfall_proto::operator::Order;

use super::bodies::{ApiError, ErrorCode, IDEMPOTENCY_HEADER};
use super::error::Answer;
use crate::{Admins, Node};

/// An admin whose token has been checked.
#[derive(Clone)]
pub(super) struct Caller {
    pub node: Arc<Node>,
    pub order: Order,
}

pub(super) async fn authenticate(
    State((node, tokens)): State<(Arc<Node>, Arc<PathBuf>)>,
    mut request: extract::Request,
    next: Next,
) -> Result<Response, ApiError> {
    let refuse = |why| ApiError::new(ErrorCode::Unauthorized, why);
    let token = bearer_token(request.headers())
        .ok_or_else(|| refuse("send an admin token as `Authorization: Bearer TOKEN`"))?;
    let admins = tokio::task::spawn_blocking(move || Admins::load(&tokens)).await;
    let admins = admins.map_err(std::io::Error::from).flatten().map_err(|cause| {
        tracing::error!(%cause, "cannot read the admins' tokens");
        ApiError::new(ErrorCode::Unavailable, "this key node cannot read its admins; see its log")
    })?;
    let Some(actor) = admins.holder(token) else {
        tracing::warn!(path = request.uri().path(), "refused an unknown admin token");
        return Err(refuse("the admin token is unknown; get one with `keyfall admin-token add`"));
    };
    let mut order = Order::by(actor);
    if let Some(key) = request.headers().get(IDEMPOTENCY_HEADER) {
        order.id = order_id(&[actor.as_bytes(), request.uri().path().as_bytes(), key.as_bytes()]);
    }
    request.extensions_mut().insert(Caller { node, order });
    Ok(next.run(request).await)
}

fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn order_id(parts: &[&[u8]]) -> u64 {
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
    {
        Ok(Json(self.member()?.call_control(request).await?))
    }

    /// Asks this node's own key service or audit.
    pub async fn keys<R, T>(&self, request: R, timeout: Duration) -> Result<T, ApiError>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        Ok(self.node.net.call(self.member()?.me(), request, timeout).await??)
    }
}
