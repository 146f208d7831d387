//! Every failure of the API is an [`ApiError`] in JSON.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use keyfall_net::RpcError;
use keyfall_proto::control::ControlError;
use keyfall_proto::keys::KeyError;
use keyfall_proto::operator::{Blocker, KeyChange, OverrideError, quoted};

use super::bodies::{ApiError, ErrorCode};
use super::refusals::Causes;

const MAX_REJECTION_BYTES: usize = 64 << 10;

pub(super) type Answer<T> = Result<Json<T>, ApiError>;

impl ApiError {
    pub(super) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), blockers: Vec::new() }
    }

    /// A reprotection that left any tenant's current key in use is no success.
    pub fn unless_all_revoked(changes: &[KeyChange]) -> Result<(), Self> {
        let job_open = |KeyChange { tenant, active_version, routine, .. }: &KeyChange| {
            let command = format!("keyfall reprotect {}", quoted(tenant));
            if *routine {
                let advice = format!(
                    "{tenant} has a routine job, which is no answer to a leak, so its current version, \
                     {active_version}, was NOT revoked. Run `{command} --again`. `--attach` would only \
                     follow that job."
                );
                return Blocker::new("job-open", advice);
            }
            let advice = format!(
                "{tenant} has a job already, so its current version, {active_version}, was NOT \
                 revoked. To revoke that too, run `{command} --again`. Only to follow the job, run \
                 `{command} --attach`."
            );
            Blocker::new("job-open", advice)
        };
        let blockers: Vec<_> = changes.iter().filter(|one| one.attached).map(job_open).collect();
        let message = match changes.len() - blockers.len() {
            _ if blockers.is_empty() => return Ok(()),
            0 => "nothing was revoked".into(),
            others => {
                format!("the keys of {others} tenant(s) are revoked, but not those of the rest")
            }
        };
        Err(Self { code: ErrorCode::NotSafeYet, message, blockers })
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.code {
            ErrorCode::Invalid => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => {
                let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
                return (StatusCode::UNAUTHORIZED, challenge, Json(self)).into_response();
            }
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::NotSafeYet => StatusCode::CONFLICT,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let causes = Causes(self.blockers.iter().map(|it| it.kind.clone()).collect());
        (status, Extension(causes), Json(self)).into_response()
    }
}

impl From<ControlError> for ApiError {
    fn from(error: ControlError) -> Self {
        let message = error.to_string();
        match error {
            ControlError::NotFound(_) => Self::new(ErrorCode::NotFound, message),
            ControlError::Invalid(_) => Self::new(ErrorCode::Invalid, message),
            ControlError::Forbidden(_) => Self::new(ErrorCode::Forbidden, message),
            ControlError::Blocked(blockers) => {
                Self { code: ErrorCode::NotSafeYet, message, blockers }
            }
            ControlError::NotLeader(_)
            | ControlError::Unavailable(_)
            | ControlError::StartedSince(_) => Self::new(ErrorCode::Unavailable, message),
        }
    }
}

impl From<OverrideError> for ApiError {
    fn from(error: OverrideError) -> Self {
        match error {
            OverrideError::TokenWithdrawn => super::caller::unknown_token(),
            OverrideError::Control(error) => error.into(),
        }
    }
}

impl From<KeyError> for ApiError {
    fn from(error: KeyError) -> Self {
        Self::new(ErrorCode::Unavailable, error)
    }
}

impl From<RpcError> for ApiError {
    fn from(error: RpcError) -> Self {
        Self::new(ErrorCode::Unavailable, error)
    }
}

pub(super) async fn no_such_route() -> ApiError {
    ApiError::new(ErrorCode::NotFound, "no such route; /openapi.yaml lists them")
}

/// axum words its own refusals, of a malformed body for one, in plain text.
pub(super) async fn rejections_as_json(response: Response) -> Response {
    let status = response.status();
    let is_json =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|t| t == "application/json");
    if !status.is_client_error() || is_json {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await;
    let text = text.ok().filter(|text| !text.is_empty());
    let message = text.map_or(status.to_string(), |text| String::from_utf8_lossy(&text).into());
    (status, Json(ApiError::new(ErrorCode::Invalid, message))).into_response()
}
