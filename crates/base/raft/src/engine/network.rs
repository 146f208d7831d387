//! A replica's [`Link`], as openraft's network.

use std::future::ready;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::{Followers, Snapshot, Types, Vote};
use crate::core::liveness::QUORUM_TIMEOUT_TICKS;
use crate::replica::snapshot;
use crate::wire::{Link, Message, Refusal, Reply};
use crate::{ReplicaId, SnapshotStream, Timing};

/// Enough to keep a follower's disk busy. More would only make the batches smaller.
const APPENDS_IN_FLIGHT: usize = 2;
/// Between the appends to a follower that no quorum needs. Short enough that it does not probe.
const LAZY_APPEND_TICKS: u32 = 2;
/// An append this large may have left entries behind, so the next follows at once.
const LARGE_APPEND_BYTES: u64 = 256 << 10;
/// For calls that wait for the peer's disk.
const SYNC_TIMEOUT_TICKS: u32 = 100;

type Rpc<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub struct Network {
    pub link: Link,
    pub timing: Timing,
    pub announce_commits: bool,
    pub followers: Arc<Followers>,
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
        let is_heartbeat = request.entries.is_empty() && !pipelined;
        let ticks = if is_heartbeat { QUORUM_TIMEOUT_TICKS / 2 } else { SYNC_TIMEOUT_TICKS };
        let (followers, call) =
            (&self.network.followers, self.send(Message::Append { request, pipelined }, ticks));
        match followers.watch(self.to, &followers.appends, call).await? {
            Reply::Appended(last) => Ok(Ok(last)),
            Reply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            Reply::Conflict { at, hint } => {
                Ok(Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) }))
            }
            _ => Err(unreachable(Refusal::No)),
        }
    }

    async fn ask_for_vote(&self, message: Message) -> Rpc<VoteResponse<Types>> {
        match self.send(message, SYNC_TIMEOUT_TICKS).await? {
            Reply::Voted(response) => Ok(response),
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
        // openraft fills a request when it is asked for one, so asking late makes it a batch.
        let paced = stream::unfold((wanted, false), move |(mut wanted, may_wait)| async move {
            let Network { followers, timing, announce_commits, .. } = &client.network;
            if may_wait && !announce_commits {
                followers.until_due(client.to, timing.ticks(LAZY_APPEND_TICKS)).await;
            }
            let (nth, request) = wanted.next().await?;
            let bytes: u64 = request.entries.iter().map(super::entry_bytes).sum();
            Some(((nth, request), (wanted, bytes < LARGE_APPEND_BYTES)))
        });
        let appends = paced.map(|(nth, request)| client.append(request, nth > 0));
        Box::pin(ready(Ok(appends.buffered(APPENDS_IN_FLIGHT).boxed())))
    }

    async fn vote(&mut self, ask: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        self.ask_for_vote(Message::Vote(ask)).await
    }

    async fn pre_vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Rpc<VoteResponse<Types>> {
        self.ask_for_vote(Message::PreVote(ask)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = snapshot::send(&self.network, self.to, vote, snapshot) => {
                sent.map(SnapshotResponse::new).map_err(unreachable)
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
