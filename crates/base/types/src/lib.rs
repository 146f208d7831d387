//! Identifiers and small values that every layer shares.

mod ids;
mod time;

pub use ids::*;
pub use time::Timestamp;
