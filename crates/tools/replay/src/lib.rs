//! Replaces the system's clocks and randomness, so that a simulation on one thread replays from its
//! seed. A program that links this crate has no real randomness, so the product must never do so.
//!
//! A test program needs only `extern crate keyfall_replay;` to have every test's randomness seeded.
//! Its clocks stay real.

mod clock;
mod entropy;

pub use clock::{ELAPSED, SUSPENDED, WALL_AHEAD_MS};
pub use entropy::{seed_this_thread, test_seed};
