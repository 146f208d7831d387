//! A whole cluster of real nodes in one thread, on simulated clocks, an in-memory network and
//! in-memory disks.
//!
//! | Module | Job |
//! |---|---|
//! | `world` | Time, and processes that can be frozen and killed |
//! | `cluster` | The machines, their disks, and what control has decided so far |
//! | `clients` | S3 requests, and what their answers must be |
//! | `operator` | Rotations, revocations, destructions, drains and evictions |
//! | `suspensions` | A tenant that is suspended and resumed, and the checks of that |
//! | `runbook` | Following `status` when voters wait for a dead node |
//! | `nemesis` | Faults, within what the promises allow |
//! | `oracle` | What the disks must hold: after a write, a move and a destruction, and at the end |
//!
//! A broken promise is a panic. `docs/testing.md` says how to run it.

pub mod clients;
pub mod cluster;
mod nemesis;
pub mod operator;
pub mod oracle;
mod run;
pub mod runbook;
mod scenario;
mod suspensions;
pub mod trace;
pub mod world;

pub use run::{Report, run};
pub use scenario::simulate;

use std::ops::RangeInclusive;
use std::time::Duration;

fn random_ms(range: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(rand::random_range(range))
}

fn pick<T>(items: impl IntoIterator<Item = T>) -> Option<T> {
    rand::seq::IteratorRandom::choose(items.into_iter(), &mut rand::rng())
}

fn one_of<T: Copy, const N: usize>(choices: [T; N]) -> T {
    choices[rand::random_range(0..N)]
}
