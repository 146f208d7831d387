//! Shares a node's disk and cores between its clients and its background work (rule 12).
//!
//! Clients never wait here; they only report how long the disk kept them. Background work takes a
//! [`Turn`] for each block, and four things bound it:
//!
//! | Bound | Decided by | Keeps |
//! |---|---|---|
//! | One read and one write at a time, of a few milliseconds | The disk's threads, `pace` | The disk's queue short |
//! | A rate that falls with the harm that clients come to | `pace` | Clear of caps on the disk and the cores |
//! | A ceiling on sweeps | Control | All nodes to one finish line |
//! | A share of that rate for each [`Class`] | `queue` | Every class moving |
//!
//! A hard disk gets long transfers instead, so that it spends little of its time on `seeks`.
//!
//! Jobs wait for each other in a [`Lane`], and moves wait for whatever has a [`Precedence`].
//!
//! Each piece of lasting work is a [`Task`], which the scheduler runs, retries and lists in the metrics.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod activity;
mod class;
mod lane;
mod metrics;
mod pace;
mod precedence;
mod queue;
mod scheduler;
mod seeks;
mod task;
mod throttle;

pub use activity::Activity;
pub use class::Class;
pub use lane::{Lane, Place, Rank, Way};
pub use scheduler::{Precedence, Scheduler, TURNS_AT_ONCE, Turn};
pub use seeks::SeekSample;
pub use task::{Next, Task};
pub use throttle::Throttle;
