//! Decisions, with no clock and no socket.

pub mod checkpoint;
pub mod lineage;
pub mod liveness;
mod quorum;

pub mod recovery;
pub mod spacing;
pub mod starts;
pub mod terms;
