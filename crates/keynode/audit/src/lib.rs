//! The audit: hash chains of who used which key. `keyfall-evidence` has their layout and their checks.
//!
//! Each start of a key node begins a chain (`author`). Every voter keeps a copy of every chain
//! (`library`): the author pushes new entries, and voters fetch from each other what they missed.
//! A voter that may have lost entries (`proof`) counts for nothing until it has them again (`recovery`).

mod archive;
mod audit;
mod author;
mod backup;
mod copy;
mod entry;
mod heads;
mod library;
mod list;
mod listed;
mod peers;
mod proof;
mod recovery;
mod reserve;
mod unlabelled;
mod unnamed;
mod verify;

pub use archive::Archive;
pub use audit::Audit;
pub use backup::{
    ARCHIVE_NAMES_FILE, Copied, chains_in, chains_within, copy_chains, erase_chains_within,
    update_chains, wait_for_heads,
};
pub use entry::{Counted, Release, Share};
pub use proof::note_start;
pub use reserve::Reserve;
pub use unlabelled::{
    is_this_clusters_audit, refuse_audit_of_other_tenants, refuse_other_clusters_audit,
};
