//! Sends messages, merging those that queue up for one peer into one call.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Net, RpcError};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Answer, Batch, Bulk, Envelope, Message};
use crate::{GroupKey, ReplicaId};

const MAX_CALLS_IN_FLIGHT: usize = 3;
const MAX_QUEUED: usize = 8192;
/// A batch stops growing at this size.
const BATCH_BYTES: u64 = 1 << 20;

/// A call is answered when its slowest message is, so those that wait for a disk travel apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    Quick,
    Synced,
}

pub struct Outbox {
    pub net: Net,
    queues: Mutex<BTreeMap<(NodeId, Pace), Queue>>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    senders: usize,
    /// A sender has been spawned and has not looked at the queue yet.
    sender_starting: bool,
}

struct Waiting {
    envelope: Envelope,
    timeout: Duration,
    answer: oneshot::Sender<Answer>,
}

impl Outbox {
    pub fn new(net: Net) -> Arc<Self> {
        Arc::new(Self { net, queues: Mutex::default() })
    }

    async fn merge(self: &Arc<Self>, pace: Pace, envelope: Envelope, timeout: Duration) -> Answer {
        let key = (envelope.to.node, pace);
        let (answer, answered) = oneshot::channel();
        {
            let mut queues = self.queues.lock();
            let queue = queues.entry(key).or_default();
            if queue.waiting.len() >= MAX_QUEUED {
                return Err(RpcError::Overloaded.into());
            }
            queue.waiting.push_back(Waiting { envelope, timeout, answer });
            if !queue.sender_starting && queue.senders < MAX_CALLS_IN_FLIGHT {
                queue.senders += 1;
                queue.sender_starting = true;
                tokio::spawn(self.clone().drain(key));
            }
        }
        match tokio::time::timeout(timeout, answered).await {
            Ok(answer) => answer.unwrap_or(Err(RpcError::Broken.into())),
            Err(_) => Err(RpcError::Timeout.into()),
        }
    }

    async fn drain(self: Arc<Self>, key: (NodeId, Pace)) {
        while let Some(batch) = self.next_batch(key) {
            let timeout = batch.iter().map(|waiting| waiting.timeout).max().unwrap_or_default();
            let (envelopes, callers): (_, Vec<_>) =
                batch.into_iter().map(|waiting| (waiting.envelope, waiting.answer)).unzip();
            let answers = self.net.call(key.0, Batch(envelopes), timeout).await;
            let answers = answers.unwrap_or_else(|error| {
                callers.iter().map(|_| Err(error.clone().into())).collect()
            });
            for (caller, answer) in callers.into_iter().zip(answers) {
                _ = caller.send(answer);
            }
        }
    }

    /// `None` retires the sender.
    fn next_batch(&self, key: (NodeId, Pace)) -> Option<Vec<Waiting>> {
        let mut queues = self.queues.lock();
        let queue = queues.get_mut(&key)?;
        queue.sender_starting = false;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(waiting) = queue.waiting.pop_front()
        {
            if !waiting.answer.is_closed() {
                bytes += waiting.envelope.message.bytes();
                batch.push(waiting);
            }
        }
        if batch.is_empty() {
            queue.senders -= 1;
            return None;
        }
        Some(batch)
    }
}

/// One replica's way out.
#[derive(Clone)]
pub struct Link {
    pub outbox: Arc<Outbox>,
    pub group: GroupKey,
    pub me: ReplicaId,
}

impl Link {
    pub async fn send(&self, to: ReplicaId, message: Message, timeout: Duration) -> Answer {
        let (outbox, net) = (&self.outbox, &self.outbox.net);
        let envelope = Envelope { group: self.group, from: self.me, to, message };
        match &envelope.message {
            Message::Append { request, pipelined } if *pipelined || !request.entries.is_empty() => {
                outbox.merge(Pace::Synced, envelope, timeout).await
            }
            Message::Append { .. } | Message::Probe { .. } | Message::Confirm { .. } => {
                outbox.merge(Pace::Quick, envelope, timeout).await
            }
            Message::SnapshotPieces { .. } | Message::SnapshotEnd { .. } => {
                net.call(to.node, Bulk(envelope), timeout).await?
            }
            // The rest may wait for a third node, and must hold up nothing else.
            _ => {
                let answer = net.call(to.node, Batch(vec![envelope]), timeout).await?.pop();
                answer.unwrap_or(Err(RpcError::Broken.into()))
            }
        }
    }
}
