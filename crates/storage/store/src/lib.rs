//! A storage node's copies: segment files, the index derived from them, and the one fenced door.
//!
//! | What | Goes through |
//! |---|---|
//! | A write | `serve`, `admit`, `door`, `append`, `inventory` |
//! | A read | `inventory`, `read`, `data_keys`; or only `lookup` |
//! | A revocation | `fencing`, `fence`, `fence_file`, `door` |
//! | A rewrite by the custodian | `claim`, `space`, `bulk`, `output`, `inventory`; and `holes` on a full disk |
//! | A drop | `discard`, `inventory`, `drops` |
//! | A start | `store`, `load`; and `reload` for what it could not read |

mod admit;
mod append;
mod bulk;
mod claim;
mod data_keys;
mod deleted;
mod discard;
mod door;
mod drops;
mod fence;
mod fence_file;
mod fencing;
pub mod format;
mod groups;
mod health;
mod holes;
mod index;
mod inspect;
mod inventory;
mod latest_writes;
mod leaves;
mod load;
mod lookup;
mod output;
mod pages;
mod read;
mod reload;
mod search;
mod serve;
mod space;
mod store;
mod traces;

pub use bulk::{Block, Listing, MAX_BLOCK_BYTES};
pub use claim::{Claim, UNOPENED_FILE};
pub use data_keys::PlacedKey;
pub use door::Admission;
pub use format::{Hiding, Place, SegmentId, SegmentKey, SegmentName};
pub use inspect::{Holding, all_records, inspect, segments_dir};
pub use inventory::{Amount, Phase, SegmentInfo, Unmended};
pub use output::{Output, Rewritten};
pub use read::Reader;
pub use space::{MAX_SEGMENT_COPIES, Reservation};
pub use store::Store;
pub use traces::find_traces;
