//! A running node: its config, and the wiring of its parts.

mod config;
mod identities;

pub use config::{KeyNode, NodeConfig, S3Config, read_toml};
pub use identities::{Identities, TRUST_FILE, identity_file};

/// Why a node's run ended.
pub enum Exit {
    Stopped,
    /// The process must start again.
    Restart,
}

/// Runs a node until `shutdown` is cancelled.
pub async fn run(
    config: NodeConfig,
    _shutdown: tokio_util::sync::CancellationToken,
) -> anyhow::Result<Exit> {
    anyhow::bail!("cannot run {}: this build has no node wiring yet", config.name)
}
