//! Durable files: small ones that are replaced whole, and large ones behind [`Disk`].

mod buffer;
mod disk;
mod ledger;
mod lost_and_found;
#[cfg(feature = "memory")]
mod memory;
mod mounts;
mod numbers;
mod overwriting;
mod pending;
mod real;
mod rot;
mod slots;
mod small_file;
mod text;
mod threads;

pub use buffer::AlignedBuffer;
pub use disk::{Access, BLOCK_BYTES, Disk, File, Job, Queue, REPLACED, SET_ASIDE, Space, Stat};
pub use ledger::{BALLAST, Balance, Ballast, Class, Earmark, Ledger, Reserved};
pub use lost_and_found::take_over_lost_and_found;
#[cfg(feature = "memory")]
pub use memory::{MemoryDisk, is_removed as is_sync_removed};
pub use mounts::{check_host_has, held_mount_point};
pub use numbers::{has_jobs, work_for_disk};
pub use overwriting::overwrites_in_place;
pub use pending::{PendingCall, oldest_call};
pub use real::{Pin, RealDisk, drop_cache};
pub use rot::{is_refusal, pause_after_check};
pub use slots::{SlotFile, Slots, Slotted};
pub use small_file::{
    Format, FormatError, create_dir, existing, frame, remove, replace, sync_dir, unframe,
};
pub use text::{decode_text, read_text};
pub use threads::Threads;
