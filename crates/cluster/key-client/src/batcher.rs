//! Turns single unwraps into calls: each goes at once, and only those of a burst or a backlog go together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use keyfall_net::Queue;
use keyfall_proto::keys::{DataKey, Envelope, KeyError, UnwrapPath};

use crate::router::{Route, Router};

/// How many unwraps may wait before further ones queue, and how many calls those then get.
fn limits(path: UnwrapPath) -> (usize, usize) {
    match path {
        // Few reads miss a key, unless a node starts cold and all do. More calls would then only queue there.
        UnwrapPath::Routine => (4, 1),
        // Each goes to four voters, and in a job's first minutes every node makes them for most reads.
        UnwrapPath::Custodian(_) => (2, 1),
    }
}

#[derive(Clone)]
pub(crate) struct Batcher {
    router: Router,
    path: UnwrapPath,
    queue: Arc<Queue<Envelope, Result<DataKey, KeyError>>>,
    waiting: Arc<AtomicUsize>,
}

struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Batcher {
    pub fn start(router: Router, path: UnwrapPath) -> Self {
        Self { router, path, queue: Arc::default(), waiting: Arc::default() }
    }

    pub async fn unwrap(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        let (alone, calls) = limits(self.path);
        let (others, _waiting) = (self.waiting.fetch_add(1, Relaxed), Waiting(&self.waiting));
        if others < alone {
            let key = self.call(&[envelope]).await?.pop();
            return key.ok_or_else(|| KeyError::unavailable("the answer had no key"))?;
        }
        let start = || _ = tokio::spawn(self.clone().dispatch());
        let answer = self.queue.push(envelope, calls, start);
        let answer = answer.map_err(|_| KeyError::unavailable("too many unwraps are waiting"))?;
        answer.await.map_err(|_| KeyError::unavailable("this node is stopping"))?
    }

    async fn call(
        &self,
        envelopes: &[Envelope],
    ) -> Result<Vec<Result<DataKey, KeyError>>, KeyError> {
        // Boxed, so that a read which needs no call carries none of its state.
        match self.path {
            UnwrapPath::Routine => {
                Box::pin(self.router.unwrap(envelopes, self.path, Route::FOREGROUND)).await
            }
            UnwrapPath::Custodian(_) => Box::pin(self.router.unwrap_for_reads(envelopes)).await,
        }
    }

    async fn dispatch(self) {
        while let Some(batch) = self.queue.take(|_| 0) {
            let (envelopes, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
            let keys = self.call(&envelopes).await;
            let keys = keys.unwrap_or_else(|error| vec![Err(error); replies.len()]);
            for (reply, key) in replies.into_iter().zip(keys) {
                // The reader may have gone.
                let _ = reply.send(key);
            }
        }
    }
}
