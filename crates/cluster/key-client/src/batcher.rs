//! Turns single unwraps into calls: one goes at once, and those that queue behind it go together.

use std::sync::Arc;

use keyfall_proto::keys::{DataKey, Envelope, KeyError, UnwrapPath};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::router::{Route, Router};

/// Enough that one slow call holds nobody up, and few enough that a busy node sends real batches.
const CALLS_IN_FLIGHT: usize = 3;
const MAX_BATCH: usize = 512;
const MAX_QUEUED: usize = 8192;

type Waiter = (Envelope, oneshot::Sender<Result<DataKey, KeyError>>);

#[derive(Clone)]
pub(crate) struct Batcher(mpsc::Sender<Waiter>);

impl Batcher {
    /// Its task ends with the last clone.
    pub fn start(router: Router, path: UnwrapPath) -> Self {
        let (sender, queue) = mpsc::channel(MAX_QUEUED);
        tokio::spawn(dispatch(router, path, queue));
        Self(sender)
    }

    pub async fn unwrap(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        let (reply, answer) = oneshot::channel();
        let full = |_| KeyError::unavailable("too many unwraps are waiting");
        self.0.try_send((envelope, reply)).map_err(full)?;
        answer.await.map_err(|_| KeyError::unavailable("this node is stopping"))?
    }
}

async fn dispatch(router: Router, path: UnwrapPath, mut queue: mpsc::Receiver<Waiter>) {
    let slots = Arc::new(Semaphore::new(CALLS_IN_FLIGHT));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let mut batch = Vec::new();
        if queue.recv_many(&mut batch, MAX_BATCH).await == 0 {
            return;
        }
        batch.retain(|(_, reply)| !reply.is_closed());
        let router = router.clone();
        tokio::spawn(async move {
            let (envelopes, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let keys = router.unwrap(&envelopes, path, Route::FOREGROUND).await;
            drop(slot);
            let keys = keys.unwrap_or_else(|error| vec![Err(error); replies.len()]);
            for (reply, key) in replies.into_iter().zip(keys) {
                // The reader may have gone.
                let _ = reply.send(key);
            }
        });
    }
}
