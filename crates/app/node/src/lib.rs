//! A running node: its config, and the wiring of its parts.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

pub mod backup;
mod btrfs;
mod config;
mod data_dir;
mod disks;
mod identities;
mod key;
mod node;
mod restart_proof;
mod run;
mod stop;
mod storage;
mod unlabelled;

pub use config::{KeyNode, NodeConfig, S3Config, read_toml};
pub use data_dir::{claim as claim_data_dir, refuse_copy_on_write};
use identities::Identities;
pub use identities::{LEFT_FILE, S3_FILE, TRUST_FILE, identity_file, load as load_identity};
pub use key::HasLeft;
pub use keyfall_gateway::abort_on_panics_outside_requests;
pub use node::{Host, Node};
pub use restart_proof::erase_restart_proof;
pub use run::{Exit, run};
pub use {key::KeyParts, storage::DiskParts, storage::StorageParts};
