//! Commands that work on files alone: making a cluster, adding hosts, certificates and tokens.

pub mod attestation;
mod bundle;
mod cluster_dir;
pub mod hosts;
mod inventory;
pub mod pki;
mod stolen;
pub mod tokens;

pub use bundle::CONFIG_FILE;
pub use cluster_dir::{ClusterDir, DirArg};
pub use inventory::{
    Inventory, NewNode, NodeEntry, PORTS_PER_NODE, Placement, parse_settings, settings_with,
};
