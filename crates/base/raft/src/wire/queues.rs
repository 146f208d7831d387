//! Sends messages, merging those that queue up for one peer into one call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Net, Queue, RpcError};
use keyfall_types::NodeId;
use parking_lot::Mutex;

use super::{Answer, Batch, Bulk, Envelope, Message};
use crate::{GroupKey, ReplicaId};

const MERGED_CALLS_UNDER_WAY: usize = 3;

/// With how long its sender will wait.
type Waiting = (Envelope, Duration);

/// A call is answered when its slowest message is, so those that wait for a disk travel apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    Quick,
    Synced,
}

type PeerQueue = Arc<Queue<Waiting, Answer>>;

pub struct PeerQueues {
    net: Net,
    queues: Mutex<BTreeMap<(NodeId, Pace), PeerQueue>>,
}

impl PeerQueues {
    pub fn new(net: Net) -> Arc<Self> {
        Arc::new(Self { net, queues: Mutex::default() })
    }

    async fn send_alone(&self, envelope: Envelope, timeout: Duration) -> Answer {
        let answer = self.net.call(envelope.to.node, Batch(vec![envelope]), timeout).await?.pop();
        answer.unwrap_or(Err(RpcError::Broken.into()))
    }

    async fn merge(&self, pace: Pace, envelope: Envelope, timeout: Duration) -> Answer {
        let to = envelope.to.node;
        let queue = self.queues.lock().entry((to, pace)).or_default().clone();
        // Other quick messages come from many groups at once, so they are worth a task that merges.
        let is_leaders_round =
            matches!(envelope.message, Message::Confirm { leader, .. } if leader == envelope.from);
        if (pace == Pace::Synced || is_leaders_round)
            && let Some(_turn) = queue.turn()
        {
            return self.send_alone(envelope, timeout).await;
        }
        let start = || _ = tokio::spawn(drain(self.net.clone(), to, queue.clone()));
        let answered = queue.push((envelope, timeout), MERGED_CALLS_UNDER_WAY, start);
        match tokio::time::timeout(timeout, answered.or(Err(RpcError::Overloaded))?).await {
            Ok(answer) => answer.unwrap_or(Err(RpcError::Broken.into())),
            Err(_) => Err(RpcError::Timeout.into()),
        }
    }
}

async fn drain(net: Net, to: NodeId, queue: PeerQueue) {
    while let Some(batch) = queue.take(|(envelope, _)| envelope.message.bytes() as usize) {
        let timeout = batch.iter().map(|((_, timeout), _)| *timeout).max().unwrap_or_default();
        let (envelopes, callers): (_, Vec<_>) =
            batch.into_iter().map(|((envelope, _), caller)| (envelope, caller)).unzip();
        let answers = net.call(to, Batch(envelopes), timeout).await;
        let answers = answers
            .unwrap_or_else(|error| callers.iter().map(|_| Err(error.clone().into())).collect());
        for (caller, answer) in callers.into_iter().zip(answers) {
            _ = caller.send(answer);
        }
    }
}

/// One replica's way out.
#[derive(Clone)]
pub struct Link {
    pub queues: Arc<PeerQueues>,
    pub group: GroupKey,
    pub me: ReplicaId,
}

impl Link {
    pub async fn send(&self, to: ReplicaId, message: Message, timeout: Duration) -> Answer {
        let (queues, net) = (&self.queues, &self.queues.net);
        let envelope = Envelope { group: self.group, from: self.me, to, message };
        match &envelope.message {
            Message::Append { request, pipelined } if *pipelined || !request.entries.is_empty() => {
                queues.merge(Pace::Synced, envelope, timeout).await
            }
            Message::Append { .. }
            | Message::Probe { .. }
            | Message::Confirm { .. }
            | Message::UnconfirmedIndex => queues.merge(Pace::Quick, envelope, timeout).await,
            Message::SnapshotPieces { .. } | Message::SnapshotEnd { .. } => {
                net.call(to.node, Bulk(envelope), timeout).await?
            }
            // The rest may wait for a third node, and must hold up nothing else.
            _ => queues.send_alone(envelope, timeout).await,
        }
    }
}
