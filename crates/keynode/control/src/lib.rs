//! Control: the one Raft group that knows the nodes, the tenants, their key states and the proofs.
//!
//! - [`state`] is the replicated state machine. It alone decides what is safe.
//! - [`planner`] proposes where groups and ranges should be, and who should be evicted.
//! - [`report`] describes the state to operators.
//! - [`Control`] runs them on Raft, and serves the calls.
//!
//! The first three have no sockets and no clock.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod allowance;
pub mod client_waits;
pub mod congestion;
mod driver;
pub mod losses;
pub mod overrides;
pub mod planner;
pub mod rebuilds;
pub mod report;
pub mod sampler;
pub mod state;
mod tally;

pub use driver::{
    Control, ControlConfig, StartError, begin_restore, refuse_orders_until_open, salvage,
    stage_restore, stage_restorer, staged_cluster,
};
