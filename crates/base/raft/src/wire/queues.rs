//! Sends messages, merging those that queue up for one peer into one call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keyfall_net::{Net, Queue, RpcError};
use keyfall_types::NodeId;
use parking_lot::Mutex;

use super::{Answer, Batch, Bulk, Envelope, Message, Refusal};
use crate::core::starts::Starts;
use crate::{Absence, GroupKey, ReplicaId};

/// With how long its sender will wait.
type Waiting = (Envelope, Duration);

/// A call is answered when its slowest message is, so each kind travels apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// Answered from memory, and the same for all readers of a group.
    Read,
    Quick,
    Synced,
}

type PeerQueue = Queue<Waiting, Answer>;

/// Besides that of a message which found none under way.
const CALLS_UNDER_WAY: usize = 3;

fn answer_at(answers: &Result<Vec<Answer>, RpcError>, at: usize) -> Answer {
    answers
        .as_ref()
        .map_err(RpcError::clone)?
        .get(at)
        .cloned()
        .unwrap_or(Err(RpcError::Broken.into()))
}

pub struct PeerQueues {
    net: Net,
    pub starts: Starts,
    absence: Arc<dyn Fn(NodeId) -> Absence + Send + Sync>,
    may_have_gone_back: Arc<dyn Fn(NodeId) -> bool + Send + Sync>,
    queues: Mutex<BTreeMap<(NodeId, Kind), Arc<PeerQueue>>>,
}

impl PeerQueues {
    pub fn new(net: Net, starts: Starts, config: &crate::HostConfig) -> Arc<Self> {
        let (absence, may_have_gone_back) =
            (config.absence.clone(), config.may_have_gone_back.clone());
        Arc::new(Self { net, starts, absence, may_have_gone_back, queues: Mutex::default() })
    }

    pub fn refuse_if_in_doubt(&self, node: NodeId) -> Result<(), Refusal> {
        if (self.may_have_gone_back)(node) { Err(Refusal::No) } else { Ok(()) }
    }

    pub fn refuse_if_abandoned(&self, node: NodeId) -> Result<(), Refusal> {
        match (self.absence)(node) {
            Absence::Abandoned => Err(Refusal::failed("an order has abandoned that node")),
            Absence::Awaited | Absence::Excused => Ok(()),
        }
    }

    async fn call(
        &self,
        to: NodeId,
        envelopes: Vec<Envelope>,
        timeout: Duration,
    ) -> Result<Vec<Answer>, RpcError> {
        self.net.call(to, Batch(envelopes, self.starts.ends_of_call_to(to)), timeout).await
    }

    async fn drain(self: Arc<Self>, queue: Arc<PeerQueue>, to: NodeId) {
        while let Some(batch) = queue.take(|(envelope, _)| envelope.message.bytes() as usize) {
            let timeout = batch.iter().map(|((_, timeout), _)| *timeout).max().unwrap_or_default();
            let (mut envelopes, mut callers) = (Vec::<Envelope>::new(), Vec::new());
            for ((envelope, _), caller) in batch {
                let same = envelopes.iter().position(|earlier| earlier.is_same_read(&envelope));
                callers.push((caller, same.unwrap_or(envelopes.len())));
                envelopes.extend(same.is_none().then_some(envelope));
            }
            let answers = self.call(to, envelopes, timeout).await;
            callers.into_iter().for_each(|(caller, at)| _ = caller.send(answer_at(&answers, at)));
        }
    }

    /// A message joins only a call that has not left, so its answer is later than it is.
    async fn merge(self: &Arc<Self>, kind: Kind, envelope: Envelope, timeout: Duration) -> Answer {
        let to = envelope.to.node;
        let queue = self.queues.lock().entry((to, kind)).or_default().clone();
        // Quick messages come from many groups at once, so they are worth a task that merges.
        if kind != Kind::Quick
            && let Some(_turn) = queue.turn()
        {
            return answer_at(&self.call(to, vec![envelope], timeout).await, 0);
        }
        let start = || _ = tokio::spawn(self.clone().drain(queue.clone(), to));
        let answered = queue.push((envelope, timeout), CALLS_UNDER_WAY, start);
        match tokio::time::timeout(timeout, answered.or(Err(RpcError::Overloaded))?).await {
            Ok(answer) => answer.unwrap_or(Err(RpcError::Broken.into())),
            Err(_) => Err(RpcError::Timeout.into()),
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
        queues.refuse_if_abandoned(to.node)?;
        if matches!(message, Message::PreVote(_) | Message::Vote(_)) {
            queues.refuse_if_in_doubt(to.node)?;
        }
        let envelope = Envelope { group: self.group, from: self.me, to, message };
        let kind = match &envelope.message {
            Message::Append { request, pipelined, .. }
                if *pipelined || !request.entries.is_empty() =>
            {
                Kind::Synced
            }
            Message::Append { .. } | Message::Probe { .. } | Message::Find => Kind::Quick,
            Message::Confirm { .. } | Message::UnconfirmedIndex => Kind::Read,
            Message::SnapshotPieces { .. } | Message::SnapshotEnd { .. } => {
                let ends = queues.starts.ends_of_call_to(to.node);
                return net.call(to.node, Bulk(envelope, ends), timeout).await?;
            }
            // The rest may wait for a third node, and must hold up nothing else.
            _ => return answer_at(&queues.call(to.node, vec![envelope], timeout).await, 0),
        };
        queues.merge(kind, envelope, timeout).await
    }
}
