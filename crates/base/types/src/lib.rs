//! Identifiers and small values that every layer shares.

mod backoff;
mod disks;
pub mod duration;
mod format;
mod group_id;
mod ids;
mod sizes;
mod time;

pub use backoff::{Backoff, jittered};
pub use disks::{DiskId, WholeNode};
pub use format::with::*;
pub use format::{
    FormatVersion, from_marked, is_default_before_v5, is_default_before_v6, is_default_before_v7,
    is_default_before_v8, take_marked, to_marked,
};
pub use group_id::GroupId;
pub use ids::*;
pub use sizes::{encoded_bytes, until_bytes};
pub use time::Timestamp;
