//! The catalog: object metadata, cut into ranges that are each a Raft group.
//!
//! | Module | Job |
//! |---|---|
//! | `client` | [`Catalog`]: finds ranges and their leaders, shares calls, retries |
//! | `wire` | The calls between the two sides |
//! | `server` | [`Ranges`]: hosts this node's replicas and answers those calls |
//! | `machine` | What a log entry does to a range. Pure: no disk, socket or clock |
//! | `disk` | The machine's rows in the node's database, and snapshots of them |
//! | `store` | What that database is kept in: sorted runs, sealed under the node's key |
//! | `leader` | What a leader does unasked: splits, moves, garbage, surveys |
//!
//! The catalog knows nothing of S3: `keyfall_objects` gives commands and queries their meaning.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod client;
pub mod disk;
mod leader;
pub mod machine;
mod server;
pub mod store;
pub mod wire;

pub use client::{Catalog, CatalogError, WriteTicket, proven_outcomes};
pub use leader::higher_floors;
pub use server::Ranges;
pub use wire::Warrant;

/// Between three and five quarters of `period`, so that nodes and ranges do not act in step.
fn jittered(period: std::time::Duration) -> std::time::Duration {
    period.mul_f64(rand::random_range(0.75..1.25))
}
