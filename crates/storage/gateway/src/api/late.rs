//! An answer that begins before its operation has ended, so that the client does not time out.
//!
//! As in S3, the status is 200, spaces follow, and the XML at the end may be an error.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use s3s::dto::StreamingBlob;
use s3s::xml::{Serialize, Serializer};
use s3s::{Body, S3Error, S3Result};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::panics::contain;

/// How long an operation may keep its client waiting for a byte.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(5);
const SPACE_EVERY: Duration = Duration::from_secs(1);
/// Nothing may come before it, not even a space.
const DECLARATION: &str = r#"<?xml version="1.0" encoding="UTF-8"?>"#;

/// An operation puts this in its response's extensions, in place of the XML that s3s writes.
#[derive(Clone)]
pub(super) struct LateBody(Arc<Mutex<Body>>);

impl LateBody {
    /// `operation` is given up if the client leaves.
    pub fn new<T: Serialize>(
        operation: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> Self {
        let operation = Box::pin(async { xml_of(operation.await) });
        let running = tokio::spawn(async { contain(std::pin::pin!(operation)).await });
        let rest = stream::unfold(Some(AbortOnDropHandle::new(running)), |running| async {
            let mut running = running?;
            Some(match timeout(SPACE_EVERY, &mut running).await {
                Err(_) => (Bytes::from(" "), Some(running)),
                Ok(xml) => {
                    (xml.ok().flatten().unwrap_or_else(|| error_xml(crate::error::bug())), None)
                }
            })
        });
        let all = stream::iter([DECLARATION.into()]).chain(rest).map(Ok::<_, Infallible>);
        Self(Arc::new(Mutex::new(StreamingBlob::wrap(all).into())))
    }

    pub fn take(self) -> Body {
        std::mem::take(&mut self.0.lock())
    }
}

fn xml_of(outcome: S3Result<impl Serialize>) -> Bytes {
    outcome.map_or_else(error_xml, |result| element(&result))
}

fn error_xml(error: S3Error) -> Bytes {
    tracing::info!(code = error.code().as_str(), "an S3 request failed after its answer had begun");
    element(&error)
}

fn element(value: &impl Serialize) -> Bytes {
    let mut xml = Vec::new();
    value.serialize(&mut Serializer::new(&mut xml)).expect("text and bounded dates can be written");
    xml.into()
}
