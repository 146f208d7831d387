//! A node's life, from its first socket to its last.

use std::sync::Arc;

use anyhow::Result;
use keyfall_admin::Admin;
use keyfall_disk::RealDisk;
use keyfall_member::MemberConfig;
use keyfall_proto::view::NodeKind;
use tokio_util::sync::CancellationToken;

use crate::key::KeyParts;
use crate::storage::StorageParts;
use crate::{Identities, NodeConfig, data_dir};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Stopped,
    /// The process must start afresh, as a new incarnation if its disk cannot be trusted.
    Restart,
}

/// The parts of one kind of node.
pub(crate) trait Parts: Sized {
    async fn start(config: &NodeConfig, identities: &Identities) -> Result<Self>;
    fn member(&self) -> &keyfall_member::Member;
    /// Resolves, with the cause, if a part can acknowledge nothing more.
    async fn failed(&self) -> String;
    async fn stop(self);
}

/// Runs the node until `shutdown`, which makes it stop cleanly.
pub async fn run(config: NodeConfig, shutdown: CancellationToken) -> Result<Exit> {
    match config.kind {
        NodeKind::Storage => run_as::<StorageParts>(config, shutdown).await,
        NodeKind::KeyVoter | NodeKind::KeyLearner => run_as::<KeyParts>(config, shutdown).await,
    }
}

async fn run_as<P: Parts>(config: NodeConfig, shutdown: CancellationToken) -> Result<Exit> {
    let identities = Identities::listen(&config).await?;
    let _data_dir = data_dir::claim(&config)?;
    let admin = Admin::start(&config.name, config.admin.clone(), identities.net.clone()).await?;
    tracing::info!(node = config.name, "starting; this needs a majority of the key nodes");
    let Some(parts) = shutdown.run_until_cancelled(P::start(&config, &identities)).await else {
        return Ok(Exit::Stopped);
    };
    let parts = match parts {
        // A part found its files damaged, and has arranged for the next start to do without them.
        Err(error) if error.downcast_ref().is_some_and(is_interrupted) => {
            tracing::warn!(%error, "restarting as a new incarnation");
            return Ok(Exit::Restart);
        }
        parts => parts?,
    };
    let member = parts.member().clone();
    admin.attach(member.clone());
    tracing::info!(node = config.name, incarnation = %member.incarnation(), "started");
    tokio::select! {
        () = shutdown.cancelled() => {}
        Err(error) = data_dir::follow_format(&config, &member) => return Err(error),
        () = member.superseded() => {
            tracing::warn!("control no longer knows this start of the node; restarting");
            return Ok(Exit::Restart);
        }
        cause = parts.failed() => {
            tracing::error!(cause, "a part of the node failed; restarting");
            return Ok(Exit::Restart);
        }
    }
    parts.stop().await;
    tracing::info!("stopped");
    Ok(Exit::Stopped)
}

fn is_interrupted(error: &std::io::Error) -> bool {
    error.kind() == std::io::ErrorKind::Interrupted
}

impl From<&NodeConfig> for MemberConfig {
    fn from(config: &NodeConfig) -> Self {
        Self {
            disk: Arc::new(RealDisk::new(&config.data_dir).expect("the node has claimed it")),
            name: config.name.clone(),
            kind: config.kind,
            address: config.advertise.clone(),
            zone: config.zone.clone(),
            key_nodes: config
                .key_nodes
                .iter()
                .map(|node| (node.id, node.address.clone()))
                .collect(),
        }
    }
}
