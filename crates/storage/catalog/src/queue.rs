//! Requests that wait for a call to share. A few calls are under way at most, and whatever queues up
//! behind them leaves together in the next.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::oneshot;

const CALLS_UNDER_WAY: usize = 2;
const MAX_WAITING: usize = 16_384;
const MAX_BATCH_ITEMS: usize = 256;
const MAX_BATCH_BYTES: usize = 256 << 10;

pub struct Full;

pub struct Queue<T, Answer>(Mutex<State<T, Answer>>);

struct State<T, Answer> {
    waiting: VecDeque<(T, oneshot::Sender<Answer>)>,
    senders: usize,
}

impl<T, Answer> Default for Queue<T, Answer> {
    fn default() -> Self {
        Self(Mutex::new(State { waiting: VecDeque::new(), senders: 0 }))
    }
}

impl<T, Answer> Queue<T, Answer> {
    /// May call `start_sender`, whose task must then [`Self::take`] until nothing is left.
    pub fn push(
        &self,
        item: T,
        start_sender: impl FnOnce(),
    ) -> Result<oneshot::Receiver<Answer>, Full> {
        let (waiter, answer) = oneshot::channel();
        let mut state = self.0.lock();
        if state.waiting.len() >= MAX_WAITING {
            return Err(Full);
        }
        state.waiting.push_back((item, waiter));
        if state.senders < CALLS_UNDER_WAY {
            state.senders += 1;
            drop(state);
            start_sender();
        }
        Ok(answer)
    }

    /// The next batch, without those who have stopped waiting. `None` ends the sender that asked.
    pub fn take(
        &self,
        bytes_of: impl Fn(&T) -> usize,
    ) -> Option<Vec<(T, oneshot::Sender<Answer>)>> {
        let mut state = self.0.lock();
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < MAX_BATCH_ITEMS && bytes < MAX_BATCH_BYTES {
            let Some((item, waiter)) = state.waiting.pop_front() else { break };
            if !waiter.is_closed() {
                bytes += bytes_of(&item);
                batch.push((item, waiter));
            }
        }
        state.senders -= usize::from(batch.is_empty());
        (!batch.is_empty()).then_some(batch)
    }
}
