//! Decisions, with no clock and no socket.

pub mod checkpoint;
pub mod lineage;
pub mod liveness;
pub mod majority;
mod quorum;

pub mod recovery;
pub mod starts;
pub mod terms;
