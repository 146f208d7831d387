//! Each volume of a node has a superblock, which says whose it is and how far it has come (rule 11).

mod superblock;

pub use superblock::{Owner, SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind};
