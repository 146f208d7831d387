//! An operation whose answer begins before it has ended, so that the client does not time out.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http::HeaderMap;
use parking_lot::Mutex;
use s3s::xml::{Serialize, Serializer};
use s3s::{HttpResponse, S3Result};

/// How long an operation may keep its client waiting for a byte.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// Whether the client waits for the body of a 200 before it believes it. AWS's SDKs do, and send this
/// header. Some other clients go by the status alone, and a move would then delete its source.
pub(super) fn expects_early_answers(headers: &HeaderMap) -> bool {
    headers.contains_key("amz-sdk-invocation-id")
}

/// The rest of an operation, which gives the root element of its answer.
pub(crate) type Unfinished = BoxFuture<'static, S3Result<Bytes>>;

/// An operation puts this in its response's extensions, in place of the XML that s3s writes.
#[derive(Clone)]
pub(crate) struct Late(Arc<Mutex<Option<Unfinished>>>);

impl Late {
    pub(super) fn new<T: Serialize>(
        operation: impl Future<Output = S3Result<T>> + Send + 'static,
    ) -> Self {
        Self(Arc::new(Mutex::new(Some(operation.map_ok(|result| element(&result)).boxed()))))
    }

    pub fn take_from(response: &mut HttpResponse) -> Option<Unfinished> {
        response.extensions_mut().remove::<Self>()?.0.lock().take()
    }
}

pub(crate) fn element(value: &impl Serialize) -> Bytes {
    let mut xml = Vec::new();
    value.serialize(&mut Serializer::new(&mut xml)).expect("text and bounded dates can be written");
    xml.into()
}
