//! Turns single unwraps into calls: one goes at once, and those that queue behind it go together.

use std::time::Duration;

use keyfall_proto::keys::{DataKey, Envelope, KeyError, UnwrapPath};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::router::{Route, Router};

const LONGEST_GAP: Duration = Duration::from_millis(8);
/// The timer rounds up to this.
const SHORTEST_SLEEP: Duration = Duration::from_millis(1);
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

/// One call at a time: a slow one is hedged, so nothing waits long behind it.
async fn dispatch(router: Router, path: UnwrapPath, mut queue: mpsc::Receiver<Waiter>) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
        let sent_at = Instant::now();
        let wanted = batch.drain(..).filter(|(_, reply)| !reply.is_closed());
        let (envelopes, replies): (Vec<_>, Vec<_>) = wanted.unzip();
        let keys = router.unwrap(&envelopes, path, Route::FOREGROUND).await;
        let keys = keys.unwrap_or_else(|error| vec![Err(error); replies.len()]);
        for (reply, key) in replies.into_iter().zip(keys) {
            // The reader may have gone.
            let _ = reply.send(key);
        }
        // Where a round trip is dear, fewer and fuller calls are worth a short wait.
        let gap = (router.usual_time() * 2).min(LONGEST_GAP);
        if gap > sent_at.elapsed() + SHORTEST_SLEEP && queue.len() < MAX_BATCH {
            sleep_until(sent_at + gap).await;
        }
    }
}
