//! Calls to a range's replicas, and from them to gateways.
//!
//! Commands, queries and replies travel encoded, so that a retry, a hedge or a shared read copies
//! nothing.

use std::time::Duration;

use bytes::Bytes;
use keyfall_net::requests;
use keyfall_proto::catalog::RangeDescriptor;
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_raft::{RaftError, ReplicaId};
use keyfall_types::{NodeId, RangeId, Start, Timestamp};
use serde::{Deserialize, Serialize};

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("catalog types always serialise").into()
}

/// The range that a call is for, as the caller knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Target {
    pub range: RangeId,
    pub generation: u64,
}

/// Any replica answers, once a quorum has confirmed that it is current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub target: Target,
    pub queries: Vec<Bytes>,
    /// The caller is spreading its reads over all voters, so each sees only a share.
    pub spread: bool,
}

/// Answered with an outcome for each commit of each submission.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub target: Target,
    pub submissions: Vec<Submission>,
    /// A follower should pass it on to the leader, and not decline.
    pub may_relay: bool,
}

/// Commits from one gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub from: NodeId,
    pub progress: Progress,
    pub retention_now: Timestamp,
    pub commits: Vec<Commit>,
}

/// What one start of a gateway has finished with, in all ranges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub start: Start,
    /// It will not retry any commit below this (rule 9).
    pub commit_floor: u64,
    /// It will not commit any write below this (rule 7).
    pub write_floor: u64,
}

impl Progress {
    pub fn first_open_write(self, node: NodeId) -> WriteId {
        WriteId { node, start: self.start, sequence: self.write_floor }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Commit {
    /// The same in every retry.
    pub sequence: u64,
    pub command: Bytes,
}

/// What became of one query or commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done(Bytes),
    /// Outside the range's bounds.
    Elsewhere,
    /// Left out, because the reply was full.
    Again,
    /// Below the sender's commit floor or write floor.
    Closed,
    Malformed,
}

/// For each chunk: is it garbage for good (rule 7)? `None` if it belongs to another range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Judge {
    pub target: Target,
    pub chunks: Vec<(ChunkRef, Owner)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeReply<T> {
    pub result: Result<T, Declined>,
    pub hint: Hint,
}

impl<T> Default for RangeReply<T> {
    fn default() -> Self {
        Self { result: Err(Declined::NoReplica), hint: Hint::default() }
    }
}

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Declined {
    #[error("it has no replica of the range")]
    NoReplica,
    #[error("{0}")]
    Raft(#[from] RaftError),
    #[error("its disk failed: {0}")]
    Disk(String),
}

impl From<std::io::Error> for Declined {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

/// What the caller should know for its next call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hint {
    pub leader: Option<NodeId>,
    pub spread: Spread,
    /// The range and its neighbours to the right, if the caller's picture is out of date.
    pub ranges: Vec<RangeDescriptor>,
}

/// The calls that a busy leader asks to have spread over its other voters too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spread {
    pub reads: bool,
    pub writes: bool,
}

/// From a range's leader to a gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskProgress;

/// From a replica that has heard nothing for a while. `None`: only the leader can tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskMembership {
    pub range: RangeId,
    pub replica: ReplicaId,
}

/// From a node that looks for another to hand a leadership to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskBurden;

/// Whether the receiver's calls to this node go unanswered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskIfSuspect(pub NodeId);

/// What a node leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burden {
    pub ranges: u32,
    pub busy_ranges: u32,
    pub requests_per_s: u64,
    /// It has a range that is too new to have been measured, so its load may be higher.
    pub uncertain: bool,
    /// How long its own clients usually wait, which shows a machine that cannot keep up.
    pub client_p50: Duration,
    /// It lately gave up a range for that reason, and wants no busy one back.
    pub resting: bool,
}

requests! {
    Read => RangeReply<Vec<Outcome>>, "catalog.read", Foreground, [Storage];
    Write => RangeReply<Vec<Outcome>>, "catalog.write", Foreground, [Storage];
    Judge => RangeReply<Vec<Option<bool>>>, "catalog.judge", Background, [Storage];
    AskProgress => Progress, "catalog.progress", Foreground, [Storage];
    AskMembership => Option<bool>, "catalog.membership", Foreground, [Storage];
    AskIfSuspect => bool, "catalog.suspect", Foreground, [Storage];
    AskBurden => Burden, "catalog.burden", Foreground, [Storage];
}
