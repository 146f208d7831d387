//! Identifiers and small values that every layer shares.

mod backoff;
mod ids;
mod time;

pub use backoff::Backoff;
pub use ids::*;
pub use time::Timestamp;
