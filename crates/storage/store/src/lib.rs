//! A storage node's copies: segment files, the index derived from them, and the one fenced door.
//!
//! A write goes `serve` → `door` → `append` → `ledger`, and a read `ledger` → `read`. The custodian
//! rewrites segments through `claim`, `bulk` and `output`, at the speed that `pace` allows.

mod append;
mod bulk;
mod claim;
mod door;
mod drops;
mod fence;
pub mod format;
mod index;
mod inspect;
mod ledger;
mod load;
mod output;
pub mod pace;
mod read;
mod reload;
mod serve;
mod space;
mod store;

pub use bulk::{Block, Listing, MAX_BLOCK_BYTES};
pub use claim::Claim;
pub use door::Admission;
pub use drops::read as dropped_records;
pub use format::{Place, SegmentId, SegmentKey, SegmentName};
pub use inspect::{Holding, all_records, inspect, segments_dir};
pub use ledger::{Phase, SegmentInfo};
pub use output::{Output, Rewritten};
pub use read::Reader;
pub use space::MAX_SEGMENT_COPIES;
pub use store::Store;
