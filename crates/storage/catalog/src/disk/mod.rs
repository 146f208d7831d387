//! Ranges on disk: one database for the node, and a Raft machine for each replica in it.
//!
//! Nothing here is synced on the write path. The Raft log is the durable record, and after a crash
//! each replica applies again whatever the database lost.

mod bad_blocks;
mod database;
mod keys;
mod reclaim;
mod replica;
mod replicas;
mod rows;
mod snapshot;
#[cfg(test)]
mod tests;

pub use database::{Database, FOLDER, LOG_FOLDER, MARK_FILE};
pub use keys::OBJECT_ROWS;
pub use replica::{Reader, Replica};
pub use replicas::LocalReplicas;

use std::io;

use keyfall_raft::Stalled;

/// Damage, unlike a full or failing disk, makes the node start a new incarnation.
pub fn damage(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the catalog's data is damaged: {what}"))
}

pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Damage to [`OBJECT_ROWS`] alone, which costs only the replicas that have rows there.
pub fn confined(what: impl std::fmt::Display) -> io::Error {
    io::Error::other(Stalled(damage(what).to_string()))
}

pub fn is_confined(error: &io::Error) -> bool {
    Stalled::is_cause_of(error)
}
