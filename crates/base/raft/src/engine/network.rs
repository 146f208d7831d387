//! A replica's [`Link`], as openraft's network.

use std::future::ready;
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::{Followers, MachineIndexes, Snapshot, Types, Vote};
use crate::core::liveness::QUORUM_TIMEOUT_TICKS;
use crate::replica::snapshot;
use crate::wire::{Link, Message, Refusal, Reply};
use crate::{Machine, ReplicaId, SnapshotStream, Timing};

/// Enough to keep a follower's disk busy. More would only make the batches smaller.
const APPENDS_IN_FLIGHT: usize = 2;
/// For calls that wait for the peer's disk.
const SYNC_TIMEOUT_TICKS: u32 = 100;

type Rpc<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub struct Network {
    pub link: Link,
    pub timing: Timing,
    pub announce_commits: bool,
    pub followers: Arc<Followers>,
    pub indexes: Arc<MachineIndexes>,
    /// openraft's tasks may outlive the replica, and must not keep its files open.
    pub machine: Weak<dyn Machine>,
    /// Has a subscriber for each snapshot that is being sent.
    pub snapshot_senders: tokio::sync::watch::Sender<()>,
}

pub struct Client {
    network: Network,
    to: ReplicaId,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Client;

    async fn new_client(&mut self, to: ReplicaId, (): &()) -> Client {
        Client { network: self.clone(), to }
    }
}

impl Client {
    async fn send(&self, message: Message, timeout_ticks: u32) -> Rpc<Reply> {
        let timeout = self.network.timing.ticks(timeout_ticks);
        self.network.link.send(self.to, message, timeout).await.map_err(unreachable)
    }

    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
        pipelined: bool,
    ) -> Rpc<AppendResult<Types>> {
        self.network.indexes.announce(request.leader_commit);
        let has_entries = !request.entries.is_empty();
        let is_heartbeat = !has_entries && !pipelined;
        let ticks = if is_heartbeat { QUORUM_TIMEOUT_TICKS / 2 } else { SYNC_TIMEOUT_TICKS };
        let followers = &self.network.followers;
        if has_entries && followers.is_left_behind(self.to) {
            return Err(unreachable(Refusal::No));
        }
        let is_lazy = followers.is_off_watch(self.to) && !self.network.announce_commits;
        let left_behind = followers.all_left_behind();
        let call = self.send(Message::Append { request, pipelined, is_lazy, left_behind }, ticks);
        // A follower that is behind, or has no space, answers heartbeats promptly too.
        let is_appended = |answer: &Rpc<Reply>| matches!(answer, Ok(Reply::Appended(_)));
        let answer = if has_entries {
            followers.watch(self.to, call, is_appended).await
        } else {
            call.await
        };
        if has_entries && is_appended(&answer) {
            followers.awaiting_snapshot.lock().remove(&self.to);
        }
        match answer? {
            Reply::Appended(last) => Ok(Ok(last)),
            Reply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            Reply::Conflict { at, hint } => {
                Ok(Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) }))
            }
            _ => Err(unreachable(Refusal::No)),
        }
    }
}

/// The one kind of error after which openraft always backs off.
fn unreachable<E: From<Unreachable<Types>>>(refusal: Refusal) -> E {
    Unreachable::new(&refusal).into()
}

impl RaftNetworkV2<Types> for Client {
    type SnapshotData = SnapshotStream;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Rpc<AppendResult<Types>> {
        self.append(request, false).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Rpc<BoxStream<'s, Rpc<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let client = &*self;
        // After the first of a stream, an empty append only announces a commit.
        let wanted = requests.enumerate().filter(|(nth, request)| {
            ready(*nth == 0 || !request.entries.is_empty() || client.network.announce_commits)
        });
        let appends = wanted.map(|(nth, request)| client.append(request, nth > 0));
        Box::pin(ready(Ok(appends.buffered(APPENDS_IN_FLIGHT).boxed())))
    }

    async fn vote(&mut self, ask: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        match self.send(Message::Vote(ask), SYNC_TIMEOUT_TICKS).await? {
            Reply::Voted(response) => Ok(response),
            _ => Err(unreachable(Refusal::No)),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let awaiting = &self.network.followers.awaiting_snapshot;
        awaiting.lock().insert(self.to);
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = snapshot::send(&self.network, self.to, vote, snapshot) => {
                let vote = sent.map_err(unreachable::<StreamingError<Types>>)?;
                awaiting.lock().remove(&self.to);
                Ok(SnapshotResponse::new(vote))
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        self.send(Message::TransferLeader(request), QUORUM_TIMEOUT_TICKS).await.map(|_| Ok(()))
    }
}
