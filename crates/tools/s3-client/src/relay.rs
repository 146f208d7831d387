//! A download that is passed on as another request's body.

use std::sync::{Arc, OnceLock};

use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Body, Download, Error};

/// How such a body has fared. Its clones see the same.
#[derive(Clone, Default)]
pub struct Relay(Arc<State>);

#[derive(Default)]
struct State {
    moved_at: Mutex<Option<Instant>>,
    failure: OnceLock<Error>,
}

impl Relay {
    /// Why the download broke off. The request that it fed then fails through no fault of its server.
    pub fn failure(&self) -> Option<Error> {
        self.0.failure.get().cloned()
    }

    pub(crate) fn moved_at(&self) -> Option<Instant> {
        *self.0.moved_at.lock()
    }

    pub(crate) fn body_of(self, download: Download) -> Body {
        let next = |(mut download, relay): (Download, Self)| async {
            *relay.0.moved_at.lock() = Some(Instant::now());
            let piece =
                download.next().await.map_err(|cause| relay.0.failure.set(cause)).ok()??;
            *relay.0.moved_at.lock() = Some(Instant::now());
            Some((Ok(Frame::data(piece)), (download, relay)))
        };
        StreamBody::new(futures::stream::unfold((download, self), next)).boxed_unsync()
    }
}
