//! What hosts say to each other.

mod queues;

use std::collections::BTreeSet;

use bytes::Bytes;
use keyfall_net::RpcError;
use keyfall_types::{NodeId, Start};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

pub use self::queues::{Link, PeerQueues};
use crate::core::recovery::PeerState;
use crate::core::starts::Ends;
use crate::engine::{self, LogId, Types, Vote};
use crate::machine::Position;
use crate::{Applied, GroupKey, RaftError, ReplicaId};

// An evicted voter takes part until its group has removed it.
keyfall_net::requests! {
    Batch => Vec<Answer>, "raft.batch.v1", Consensus, [Storage, Key], OPEN_TO_EVICTED;
    Bulk => Answer, "raft.bulk.v1", Background, [Storage, Key], OPEN_TO_EVICTED;
}

/// Messages for any of one node's groups. Answered in the same order.
#[derive(Serialize, Deserialize)]
pub struct Batch(pub Vec<Envelope>, pub Ends);

/// A part of a snapshot.
#[derive(Serialize, Deserialize)]
pub struct Bulk(pub Envelope, pub Ends);

#[derive(Serialize, Deserialize)]
pub struct Envelope {
    pub group: GroupKey,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub message: Message,
}

impl Envelope {
    /// Whether one answer serves both.
    fn is_same_read(&self, other: &Self) -> bool {
        (self.group, self.from, self.to) == (other.group, other.from, other.to)
            && match (&self.message, &other.message) {
                (Message::Confirm { term, .. }, Message::Confirm { term: same, .. }) => {
                    term == same
                }
                (Message::UnconfirmedIndex, Message::UnconfirmedIndex) => true,
                _ => false,
            }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// `pipelined`: the append before it may still be on its way.
    Append {
        request: AppendEntriesRequest<Types>,
        pipelined: bool,
        /// Another follower watches the leader, so this one probes only after a longer silence.
        is_lazy: bool,
        /// The members that this leader sends no entries.
        #[serde(default, with = "keyfall_types::since_v7")]
        left_behind: Vec<ReplicaId>,
    },
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    /// Would you campaign, if told to?
    CanLead,
    TransferLeader(TransferLeaderRequest<Types>),
    /// Do you lead? `last` is the end of the sender's log.
    Probe {
        term: u64,
        last: Option<LogId>,
    },
    /// Have you voted in no term above this one, which `leader` won?
    Confirm {
        term: u64,
        leader: ReplicaId,
    },
    /// How far must I apply before I serve a read?
    ReadIndex,
    /// The same, but I will ask a quorum myself whether you still lead.
    UnconfirmedIndex,
    /// Withdraw clearances, and then tell me your state (rule 11).
    Recover {
        /// Always empty. It keeps the layout of format 4.
        silent: BTreeSet<ReplicaId>,
        keep: Keep,
        /// Always false, likewise.
        shows_election: bool,
    },
    /// Say when you wait for no quorum that you had begun to gather before now. With the latest
    /// starts that I know of the members.
    Clear(Vec<(NodeId, Start)>),
    /// Would you take a snapshot now?
    SnapshotOffer,
    SnapshotPieces {
        transfer: u64,
        first: u64,
        pieces: Vec<Bytes>,
    },
    SnapshotEnd {
        transfer: u64,
        pieces: u64,
        vote: Vote,
        applied: Applied,
    },
    /// Which replica of this group does your node have? Only an order of format 5 leads to this.
    Find,
    /// Does your log end by this commit, though you would take more, and could lead?
    #[serde(with = "keyfall_types::only_v5")]
    AwaitsEntries(Option<LogId>),
}

/// Whose clearance a replica may keep as it answers a recovery.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub enum Keep {
    /// No release sends this any more. It keeps the others' places on the wire.
    AllButSilent,
    Everybody,
    Only(BTreeSet<ReplicaId>),
}

impl Message {
    /// These go only to members, and their sender cannot go on without them. So they are reason to
    /// make a replica that is missing.
    pub fn is_invitation(&self) -> bool {
        matches!(
            self,
            Self::Append { .. } | Self::SnapshotOffer | Self::PreVote(_) | Self::Recover { .. }
        )
    }

    fn bytes(&self) -> u64 {
        let Self::Append { request, .. } = self else { return 64 };
        request.entries.iter().map(engine::entry_bytes).sum::<u64>() + 64
    }
}

/// How far the leader of `term` has committed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Commit {
    pub term: u64,
    pub upto: Option<LogId>,
}

pub type Answer = Result<Reply, Refusal>;

#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    Yes,
    Appended(Option<LogId>),
    Conflict {
        at: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Voted(VoteResponse<Types>),
    Leading(Commit),
    /// The sender is no member, and never will be again.
    Removed,
    ReadIndex(Result<Commit, RaftError>),
    /// With the place in the log of the members, of whom a quorum must confirm it.
    UnconfirmedIndex(Commit, Option<Position>),
    State(PeerState),
    Installed(Vote),
    Found(Option<ReplicaId>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error("the peer said no")]
    No,
    #[error("the peer has no such replica")]
    UnknownReplica,
    #[error("the peer is recovering from a restart")]
    Recovering,
    #[error("the peer has not cleared this replica")]
    NotCleared,
    #[error("the peer failed: {0}")]
    Failed(String),
    #[error(transparent)]
    Network(#[from] RpcError),
}

impl Refusal {
    pub fn failed(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }
}
