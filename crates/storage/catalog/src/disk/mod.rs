//! Ranges on disk: one database for the node, and a Raft machine for each replica in it.
//!
//! Nothing here is synced on the write path. The Raft log is the durable record, and after a crash
//! each replica applies again whatever the database lost.

mod database;
mod keys;
mod replica;
mod replicas;
mod rows;
mod snapshot;
#[cfg(test)]
mod tests;

pub use database::Database;
pub use replica::{Reader, Replica};
pub use replicas::LocalReplicas;

use std::io;

/// Damage, unlike a full or failing disk, makes the node start a new incarnation.
pub fn damage(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the catalog's data is damaged: {what}"))
}

pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
