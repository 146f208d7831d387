//! Everything on a storage node that uses a revoked key, and the rewriter that it shares with
//! compaction.
//!
//! A segment's way through a job: `sweep` has `plan` pick it and `rekey` fetch its keys; `rewriter`
//! reads it, has `rekey` seal and check each copy, swaps the index and unlinks it; repair replaces
//! what would not open; and `walk` proves that no file is left.

mod buffers;
mod compact;
mod custodian;
mod head_start;
mod opener;
mod plan;
mod prefetch;
mod progress;
mod rebuild;
mod rekey;
mod rewriter;
mod sorted;
mod steering;
mod sweep;
mod walk;

pub use custodian::Custodian;
pub use opener::{Copies, Opener};
pub use rebuild::Unbuilt;
