//! Finding control's leader.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::{Net, Request, RpcError};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_types::{Backoff, NodeId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A leader that is silent for this long may be frozen, so the other voters are asked as well.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(400);
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(20), Duration::from_millis(200));
/// How long a live leader may work on one call, such as the creation of thousands of tenants.
const CALL_TIMEOUT: Duration = Duration::from_mins(2);

pub(crate) struct LeaderFinder {
    net: Net,
    voters: Mutex<Vec<NodeId>>,
    leader: Mutex<Option<NodeId>>,
}

impl LeaderFinder {
    pub fn new(net: Net, voters: Vec<NodeId>) -> Self {
        Self { net, voters: Mutex::new(voters), leader: Mutex::default() }
    }

    pub fn net(&self) -> &Net {
        &self.net
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.voters.lock().clone()
    }

    pub fn set_voters(&self, voters: Vec<NodeId>) {
        *self.voters.lock() = voters;
    }

    /// Repeats `request` until the leader answers. Gives up after `patience`, unless a node that
    /// shows signs of life is still working on it.
    pub async fn call<R, T>(&self, request: R, patience: Duration) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
    {
        let give_up_at = Instant::now() + patience;
        let voters = self.voters();
        let mut turns = voters.iter().copied().cycle();
        let mut running = FuturesUnordered::new();
        let mut asked = Vec::new();
        let mut next = *self.leader.lock();
        let (mut next_at, mut backoff) = (Instant::now(), BACKOFF);
        let mut trouble = "no key node answers".to_owned();
        loop {
            if Instant::now() >= next_at {
                let idle = |node: &NodeId| !asked.contains(node);
                let in_turn = || turns.by_ref().take(voters.len()).find(idle);
                if let Some(node) = next.take().filter(idle).or_else(in_turn) {
                    let call = self.net.call(node, request.clone(), CALL_TIMEOUT);
                    running.push(async move { (node, call.await) });
                    asked.push(node);
                }
                next_at = Instant::now() + ASK_ANOTHER_AFTER;
            }
            let answer = tokio::select! {
                biased;
                Some(answer) = running.next() => Some(answer),
                () = sleep_until(next_at) => None,
            };
            if let Some((node, reply)) = answer {
                asked.retain(|other| *other != node);
                match reply {
                    Ok(Err(ControlError::NotLeader(hint))) => {
                        trouble = "the key nodes have no leader; most of them must be up".into();
                        next = hint.filter(|hint| *hint != node);
                    }
                    Ok(reply) => {
                        *self.leader.lock() = Some(node);
                        return reply;
                    }
                    Err(error @ (RpcError::Forbidden | RpcError::Malformed(_))) => {
                        return Err(ControlError::Invalid(error.to_string()));
                    }
                    Err(error) => trouble = format!("key node {node}: {error}"),
                }
                let follow_at_once =
                    backoff.is_at_first() && next.is_some_and(|n| !asked.contains(&n));
                let pause = backoff.next_pause();
                next_at = Instant::now() + if follow_at_once { Duration::ZERO } else { pause };
            }
            if Instant::now() >= give_up_at && asked.iter().all(|node| self.net.is_suspect(*node)) {
                return Err(ControlError::Unavailable(trouble));
            }
        }
    }
}
