//! The body of a 200 that was sent before its operation had ended. As in S3, spaces keep it going.
//!
//! S3 ends such a body with an error if the operation fails, but some clients take any whole document
//! for a result, and a move then deletes its source. So here a failure spoils both the XML and the
//! transfer. Either would do for a client that is connected directly, but a proxy can hide the break.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::header::CONTENT_TYPE;
use http::{HeaderValue, StatusCode};
use s3s::dto::StreamingBlob;
use s3s::{HttpResponse, S3Error, S3Result};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::logging::LogEntry;
use super::{Front, REQUEST_ID};
use crate::api::{Unfinished, element};
use crate::error::{bug, status_of};
use crate::panics::contain;

const SPACE_EVERY: Duration = Duration::from_secs(1);
/// The spaces stand in a comment, so that what a crash leaves of the body is no XML either. Some
/// clients take a declaration with no element for a result.
const BEFORE_SPACES: &str = r#"<?xml version="1.0" encoding="UTF-8"?><!--"#;
const AFTER_SPACES: &[u8] = b"-->";

enum Progress {
    Running(AbortOnDropHandle<S3Result<Bytes>>),
    Failed,
    Done,
}

impl Front {
    /// `operation` is given up if the client leaves.
    pub(super) fn answer_early(
        self: Arc<Self>,
        mut response: HttpResponse,
        operation: Unfinished,
        mut entry: LogEntry,
    ) -> HttpResponse {
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        // nginx would otherwise hold the spaces back until its buffer is full.
        response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
        let request_id = response.headers()[REQUEST_ID].to_str().unwrap_or_default().to_owned();
        entry.await_outcome();
        let running = tokio::spawn(async move {
            let outcome = contain(pin!(operation)).await.unwrap_or_else(|| Err(bug()));
            entry.note_outcome(match &outcome {
                Ok(_) => StatusCode::OK,
                Err(error) => self.report_late_failure(&request_id, error),
            });
            outcome
        });
        let rest = stream::unfold(Progress::Running(AbortOnDropHandle::new(running)), advance);
        let all = stream::iter([Ok(BEFORE_SPACES.into())]).chain(rest);
        response.map(|_| StreamingBlob::wrap(all).into())
    }

    fn report_late_failure(&self, request_id: &str, error: &S3Error) -> StatusCode {
        let status = status_of(error);
        let code = error.code().as_str();
        tracing::info!(
            request_id,
            status = status.as_u16(),
            code,
            "an S3 request failed after its answer had begun"
        );
        if status.is_server_error() {
            self.count_failure(error.message().unwrap_or(code).to_owned());
        }
        status
    }
}

async fn advance(progress: Progress) -> Option<(io::Result<Bytes>, Progress)> {
    match progress {
        Progress::Running(mut running) => Some(match timeout(SPACE_EVERY, &mut running).await {
            Err(_) => (Ok(" ".into()), Progress::Running(running)),
            Ok(ended) => {
                let (xml, next) = match ended.unwrap_or_else(|_| Err(bug())) {
                    Ok(result) => (result, Progress::Done),
                    Err(error) => (spoiled_xml(&error), Progress::Failed),
                };
                (Ok([AFTER_SPACES, &xml].concat().into()), next)
            }
        }),
        Progress::Failed => {
            // hyper drops what it has not yet sent when a body fails.
            tokio::task::yield_now().await;
            Some((Err(io::Error::other("the operation failed")), Progress::Done))
        }
        Progress::Done => None,
    }
}

/// No XML parser accepts it, while a person, or a client that searches the text, still finds the error.
/// Some clients search only for the unclosed element's name.
fn spoiled_xml(error: &S3Error) -> Bytes {
    String::from_utf8_lossy(&element(error)).replace("</Error>", "<InternalError></Error>").into()
}
