//! Identifiers and small values that every layer shares.

mod backoff;
mod format;
mod ids;
mod time;

pub use backoff::{Backoff, jittered};
pub use format::{FormatVersion, from_marked, only_v2, since_v2, to_marked};
pub use ids::*;
pub use time::Timestamp;
