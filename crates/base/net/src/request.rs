//! What a call is: its name, its reply, its lane and who may make it.

use bytes::Bytes;
use keyfall_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What a certificate lets its holder do. A storage node holds two: `Storage` and `Custodian`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Storage,
    Custodian,
    Key,
}

/// A caller, as its certificate names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Peer {
    pub node: NodeId,
    pub role: Role,
}

/// Each lane has its own connection, so Raft and leases never queue behind chunk data (rule 12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Consensus,
    Foreground,
    Background,
}

/// A message that expects a reply. Declare it with [`requests!`](crate::requests).
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique in the cluster, and part of the wire format.
    const METHOD: &'static str;
    const LANE: Lane;
    /// Any other role gets [`RpcError::Forbidden`], and the handler is not run.
    const CALLERS: &'static [Role];
    /// Otherwise a node that was evicted gets [`RpcError::Evicted`], whatever its role, and one
    /// that has never joined gets [`RpcError::NotJoined`].
    const OPEN_TO_EVICTED: bool = Self::OPEN_TO_ANY_HOST;
    /// For the calls that a node makes before control has pinned its host. Otherwise a host with a used
    /// or expired join token gets [`RpcError::OtherHost`], and is not called either.
    const OPEN_TO_ANY_HOST: bool = false;
    /// Its handler mostly answers from memory, in less time than a task costs. So it starts in the task
    /// that has the call, and gets its own only if it has to wait. It must yield before any long work.
    const IS_BRIEF: bool = false;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// A large field that travels behind the rest, so that neither end copies it.
    fn attachment(&mut self) -> Option<&mut Bytes> {
        None
    }

    fn reply_attachment(_: &mut Self::Reply) -> Option<&mut Bytes> {
        None
    }
}

/// Why a call got no reply. Only after `Timeout` and `Broken` may the handler have run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RpcError {
    #[error("cannot connect: {0}")]
    Unreachable(String),
    #[error("no answer in time")]
    Timeout,
    #[error("the connection broke")]
    Broken,
    #[error("too many calls are waiting")]
    Overloaded,
    #[error("this certificate's role may not make that call")]
    Forbidden,
    #[error("the node does not serve that call yet")]
    NotServed,
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("the calling node was evicted, and may not make that call")]
    Evicted,
    #[error("the calling node has not joined the cluster, as far as the one that it called knows")]
    NotJoined,
    #[error("the caller's join token was used or has expired, and its node runs on another host")]
    OtherHost,
}

/// Implements [`Request`]: `Type => Reply, "method", Lane, [Role, ...];`
///
/// One flag, such as `, OPEN_TO_EVICTED`, may follow the roles, and then methods in braces.
#[macro_export]
macro_rules! requests {
    ($(
        $request:ty => $reply:ty, $method:literal, $lane:ident, [$($role:ident),+] $(, $flag:ident)?
        $({ $($methods:tt)* })?;
    )*) => {$(
        impl $crate::Request for $request {
            const METHOD: &'static str = $method;
            const LANE: $crate::Lane = $crate::Lane::$lane;
            const CALLERS: &'static [$crate::Role] = &[$($crate::Role::$role),+];
            $(const $flag: bool = true;)?
            type Reply = $reply;
            $($($methods)*)?
        }
    )*};
}

impl Lane {
    pub const ALL: [Self; 3] = [Self::Consensus, Self::Foreground, Self::Background];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Consensus => "consensus",
            Self::Foreground => "foreground",
            Self::Background => "background",
        }
    }
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Storage, Self::Custodian, Self::Key];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Storage => "storage",
            Self::Custodian => "custodian",
            Self::Key => "key",
        }
    }
}
