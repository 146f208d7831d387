//! A `control/` whose superblock names no owner shows its cluster by the state that its files add up to.

use std::io;

use keyfall_member::{VolumeKind, Volumes};
use keyfall_net::Role;
use keyfall_proto::view::ClusterView;
use keyfall_raft::{HostConfig, Machine};
use keyfall_types::{Incarnation, NodeId};

use super::Control;
use super::directories::Directories;
use super::replica::Replica;
use super::service::GROUP;
use crate::state::State;

pub(super) async fn refuse_other_cluster(
    volumes: &Volumes,
    directories: &Directories,
    incarnation: Incarnation,
) -> io::Result<()> {
    if volumes.run(|it| it.names_its_owner(VolumeKind::Control)).await {
        return Ok(());
    }
    let its = state_in(directories, incarnation).await.and_then(|state| state.cluster);
    match its.zip(volumes.cluster()) {
        Some((its, mine)) if its != mine => {
            let folder = volumes.data_dir().path().join(VolumeKind::Control.path(incarnation));
            Err(io::Error::other(format!(
                "{} holds the state of another cluster; mount this node's own volume",
                folder.display()
            )))
        }
        _ => Ok(()),
    }
}

impl Control {
    /// The node whose log of control is in the volume. `None` also if that does not read.
    pub async fn stored_owner(volumes: &Volumes) -> Option<NodeId> {
        let directories = Directories(volumes.data_dir().clone());
        let incarnation = directories.find().await.ok()??;
        let [_, log] = directories.open(incarnation).await.ok()?;
        keyfall_raft::log_owner(&HostConfig::new(log, incarnation, Role::Key), GROUP).await.ok()?
    }

    /// The view that this node's files of control add up to, before it starts. Its end may be uncommitted.
    pub async fn stored_view(volumes: &Volumes) -> io::Result<Option<ClusterView>> {
        let directories = Directories(volumes.data_dir().clone());
        let Some(incarnation) = directories.find().await? else { return Ok(None) };
        refuse_other_cluster(volumes, &directories, incarnation).await?;
        let state = state_in(&directories, incarnation).await;
        Ok(state.filter(|state| state.cluster.is_some()).map(|state| state.view))
    }
}

/// As far as the files read. Opening the replica deals with those that do not.
async fn state_in(directories: &Directories, incarnation: Incarnation) -> Option<State> {
    let [folder, log] = directories.open(incarnation).await.ok()?;
    let replica = Replica::open(folder, Default::default()).await.ok()?;
    let config = HostConfig::new(log, incarnation, Role::Key);
    let entries = replica.applied().logged_since(&config, GROUP).await.unwrap_or_default();
    Some(replica.state_after(|_| entries).await.unwrap_or_else(|_| replica.state()))
}
