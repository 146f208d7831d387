//! Many Raft groups on one node, over openraft.
//!
//! A process opens one [`Host`], which keeps a replica of each of its groups and hands out
//! [`Group`] handles. The owner supplies each replica's state as a [`Machine`].
//!
//! | Module | Job |
//! |---|---|
//! | `core` | Decisions with no clock or socket: when to campaign, and when a restarted voter may vote |
//! | `wal` | The one log, and the one sync, that all groups share |
//! | `proof` | What shows the next process that the log has not gone back |
//! | `wire` | Messages, merged per peer |
//! | `engine` | openraft's storage and network traits, over those two |
//! | `replica` | One replica at work: its timers, elections, reads, recovery and snapshots |

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod config;
mod core;
mod engine;
mod error;
mod group;
mod host;
mod ids;
mod machine;
mod proof;
mod replica;
mod wal;
mod wire;

pub use config::{HostConfig, LogKey, Timing, VoteGate};
pub use core::majority::{Source, Vouch, Vouched};
pub use core::recovery::Absence;
pub use core::terms::is_gap_in_terms;
pub use error::{NoSpace, OpenError, RaftError, Stalled};
pub use group::{Group, MAX_COMMAND_BYTES, Status};
pub use host::{Founding, Host};
pub use ids::{GroupKey, ReplicaId};
pub use machine::{
    Applied, Entry, Factory, Machine, Position as LogPosition, SnapshotStream, log_owner,
};
pub use proof::{
    note_clean_stop, note_start, pass_on_clean_stop, pass_on_first_start, take_first_start,
};
pub use replica::vouch::LogTail;
