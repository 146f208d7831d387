//! Finding control's leader.

use std::time::Duration;

use futures::future::BoxFuture;
use keyfall_net::{Ask, Miss, Net, Request, RpcError};
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A leader that is silent for this long may be frozen, so the other voters are asked as well.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(400);

/// One try at a voter, which keeps its answer by itself.
type Attempt<'a> = dyn Fn(NodeId) -> BoxFuture<'a, Result<(), Miss<String>>> + Sync + 'a;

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

    pub fn is_leader_silent(&self) -> bool {
        let leader = *self.leader.lock();
        leader.is_some_and(|leader| self.net.is_silent(leader))
    }

    /// Repeats `request` until the leader answers, and ends within twice `patience`.
    pub async fn call<R, T>(&self, request: R, patience: Duration) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        self.call_for(request, patience, patience).await
    }

    /// Begins no try after `patience`. A node that shows signs of life gets `work` for one.
    pub async fn call_for<R, T>(
        &self,
        request: R,
        patience: Duration,
        work: Duration,
    ) -> ControlResult<T>
    where
        R: Request<Reply = ControlResult<T>> + Clone,
        T: Send,
    {
        let ask = Ask {
            name: R::METHOD,
            lane: R::LANE,
            soonest_hedge: ASK_ANOTHER_AFTER,
            transfer: Duration::ZERO,
            resend_after: work,
            retries: true,
            limit: patience + work,
        };
        let answer = &Mutex::new(None::<R::Reply>);
        let attempt = |node| -> BoxFuture<_> {
            let call = self.net.call(node, request.clone(), work);
            Box::pin(async move {
                let reply = self.judge(node, call.await)?;
                *answer.lock() = Some(reply);
                Ok(())
            })
        };
        self.ask_voters(ask, patience, &attempt).await?;
        answer.lock().take().expect("the try that succeeded has left its answer")
    }

    /// It knows no request's type, so it is compiled once for all of them.
    fn ask_voters<'a>(
        &'a self,
        ask: Ask,
        patience: Duration,
        attempt: &'a Attempt<'a>,
    ) -> BoxFuture<'a, ControlResult<()>> {
        let began = Instant::now();
        let voters = move || {
            let leader = *self.leader.lock();
            let others = self.voters().into_iter().filter(|voter| Some(*voter) != leader);
            leader.into_iter().chain(others).filter(|_| began.elapsed() < patience).collect()
        };
        Box::pin(async move {
            self.net.ask(&ask, voters, |node, _| attempt(node)).await.map_err(|cause| {
                ControlError::Unavailable(cause.unwrap_or_else(|| "no key node answers".into()))
            })
        })
    }

    fn judge<T>(
        &self,
        node: NodeId,
        reply: Result<ControlResult<T>, RpcError>,
    ) -> Result<ControlResult<T>, Miss<String>> {
        match reply {
            Ok(Err(ControlError::NotLeader(hint))) => {
                hint.inspect(|hint| *self.leader.lock() = Some(*hint));
                Err(Miss::Elsewhere("the key nodes have no leader; most of them must be up".into()))
            }
            Ok(reply) => {
                *self.leader.lock() = Some(node);
                Ok(reply)
            }
            Err(error @ (RpcError::Forbidden | RpcError::Malformed(_))) => {
                Ok(Err(ControlError::Invalid(error.to_string())))
            }
            Err(error) => Err(Miss::Elsewhere(format!("key node {node}: {error}"))),
        }
    }
}
