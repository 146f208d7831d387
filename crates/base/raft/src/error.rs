//! What can go wrong.

use std::io;

use keyfall_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum RaftError {
    /// Nothing was appended, so it is safe to try elsewhere.
    #[error("this replica is not the leader")]
    NotLeader { leader: Option<NodeId> },
    #[error("the leader changed or timed out; the command may still commit")]
    Uncertain,
    #[error("a majority of the group did not answer in time")]
    NoQuorum,
    #[error("the group is busy; try again")]
    Busy,
    #[error("the command is larger than 4 MiB")]
    TooLarge,
    #[error("{0}")]
    Invalid(String),
    #[error("the replica has stopped")]
    Stopped,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Synced records are lost, so the node must start a new incarnation.
    #[error("the Raft log is damaged: {0}")]
    Corrupt(String),
    #[error("cannot open the Raft log: {0}")]
    Io(#[from] io::Error),
}

/// The first fatal error of a host's log or machines.
#[derive(Clone, Default)]
pub(crate) struct Failure(watch::Sender<Option<String>>);

impl Failure {
    pub fn report(&self, cause: String) {
        tracing::error!(cause, "Raft cannot go on");
        self.0.send_modify(|first| _ = first.get_or_insert(cause));
    }

    pub async fn wait(&self) -> String {
        let mut causes = self.0.subscribe();
        let cause = causes.wait_for(Option::is_some).await;
        cause.ok().and_then(|cause| cause.clone()).unwrap_or_default()
    }
}

/// Inside an [`io::Error`] from a [`crate::Machine`]: this machine cannot go on, though others can.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Stalled(pub String);

impl Stalled {
    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

/// Inside an [`io::Error`] from a [`crate::Machine`]: only its sync has failed, for lack of space, and
/// may be made again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoSpace(pub io::Error);

impl NoSpace {
    /// Marks the error of a full disk, and passes on any other.
    pub fn if_full(error: io::Error) -> io::Error {
        match error.kind() {
            kind @ io::ErrorKind::StorageFull => io::Error::new(kind, Self(error)),
            _ => error,
        }
    }

    pub fn is_cause_of(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}
