//! A `control/` whose superblock names no owner shows its cluster by the state that its files add up to.

use std::io;

use keyfall_member::{VolumeKind, Volumes};
use keyfall_net::Role;
use keyfall_proto::lease::ClusterId;
use keyfall_raft::{HostConfig, Machine};
use keyfall_types::Incarnation;

use super::directories::Directories;
use super::replica::Replica;
use super::service::GROUP;

pub(super) async fn refuse_other_cluster(
    volumes: &Volumes,
    directories: &Directories,
    incarnation: Incarnation,
) -> io::Result<()> {
    if volumes.run(|it| it.names_its_owner(VolumeKind::Control)).await {
        return Ok(());
    }
    match cluster_in(directories, incarnation).await.zip(volumes.cluster()) {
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

/// `None` also for files that do not read, which opening the replica deals with.
async fn cluster_in(directories: &Directories, incarnation: Incarnation) -> Option<ClusterId> {
    let [folder, log] = directories.open(incarnation).await.ok()?;
    let replica = Replica::open(folder, Default::default()).await.ok()?;
    if let Some(cluster) = replica.with(|state| state.cluster) {
        return Some(cluster);
    }
    let config = HostConfig::new(log, incarnation, Role::Key);
    let entries = replica.applied().logged_since(&config, GROUP).await.ok()?;
    replica.state_after(|_| entries).await.ok()?.cluster
}
