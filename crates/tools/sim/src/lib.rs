//! A whole cluster in one thread, on a paused clock, an in-memory network and in-memory disks.
//!
//! | Module | Job |
//! |---|---|
//! | `cluster` | The nodes: real members, stores, custodians and repair, with stand-ins for Raft |
//! | `clients` | S3's operations, and what their answers must be |
//! | `operator` | Rotations, revocations, destructions, drains and evictions |
//! | `nemesis` | Faults, within what the promises allow |
//! | `oracle` | What the disks must hold, at a destruction and at the end |
//!
//! A broken promise is a panic. `docs/simulation.md` says what is real and what stands in.

pub mod clients;
pub mod cluster;
mod nemesis;
pub mod operator;
pub mod oracle;
mod run;
pub mod trace;

pub use run::{Report, run};

use std::ops::RangeInclusive;
use std::time::Duration;

fn random_ms(range: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(rand::random_range(range))
}

fn pick<T>(items: impl IntoIterator<Item = T>) -> Option<T> {
    rand::seq::IteratorRandom::choose(items.into_iter(), &mut rand::rng())
}
