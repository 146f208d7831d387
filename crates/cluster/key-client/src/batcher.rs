//! Turns single unwraps into calls: one goes at once, and those that queue behind it go together.

use std::sync::Arc;

use keyfall_net::Queue;
use keyfall_proto::keys::{DataKey, Envelope, KeyError, UnwrapPath};

use crate::router::{Route, Router};

/// A slow call is hedged, so little waits long behind it.
const CALLS_UNDER_WAY: usize = 1;

#[derive(Clone)]
pub(crate) struct Batcher {
    router: Router,
    path: UnwrapPath,
    queue: Arc<Queue<Envelope, Result<DataKey, KeyError>>>,
}

impl Batcher {
    pub fn start(router: Router, path: UnwrapPath) -> Self {
        Self { router, path, queue: Arc::default() }
    }

    pub async fn unwrap(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        let start = || _ = tokio::spawn(self.clone().dispatch());
        let answer = self.queue.push(envelope, CALLS_UNDER_WAY, start);
        let answer = answer.map_err(|_| KeyError::unavailable("too many unwraps are waiting"))?;
        answer.await.map_err(|_| KeyError::unavailable("this node is stopping"))?
    }

    async fn dispatch(self) {
        while let Some(batch) = self.queue.take(|_| 0) {
            let (envelopes, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let keys = self.router.unwrap(&envelopes, self.path, Route::FOREGROUND).await;
            let keys = keys.unwrap_or_else(|error| vec![Err(error); replies.len()]);
            for (reply, key) in replies.into_iter().zip(keys) {
                // The reader may have gone.
                let _ = reply.send(key);
            }
        }
    }
}
