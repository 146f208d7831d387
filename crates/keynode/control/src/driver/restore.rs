//! Handing a backup of control to a key node, which then founds control from it.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Format, Queue};
use keyfall_member::read_disk_mark;
use keyfall_net::Role;
use keyfall_proto::control::ControlResult;
use keyfall_proto::lease::ClusterId;
use keyfall_proto::settings::{Founder, Genesis};
use keyfall_proto::view::Node;
use keyfall_raft::{Entry, HostConfig, Machine};
use keyfall_types::Incarnation;
use serde::{Deserialize, Serialize};

use super::directories::Directories;
use super::replica::{Logged, Replica};
use super::service::{GROUP, Service};
use crate::state::{Backup, BackupPiece, Command, Era, Progress};

const STAGED: &str = "control.restore";
const BEGUN: &str = "control.restoring";
const PIECE_BYTES: usize = 1 << 20;

/// Makes the node's next start found control from `backup`, if no voter has a state of its own.
pub fn stage_restore(disk: &dyn Disk, backup: &Backup) -> io::Result<()> {
    if read_disk_mark(disk)?.is_some() {
        let dir = disk.path().display();
        return Err(io::Error::other(format!(
            "{dir} has been in use; control is restored only to empty data directories"
        )));
    }
    disk.save(STAGED, &Backup(backup.0.clone().in_newest_format()))
}

#[derive(Serialize, Deserialize)]
struct RestoredCluster(ClusterId);

impl Format for RestoredCluster {
    const MAGIC: [u8; 4] = *b"KFRC";
    const VERSION: u16 = 1;
}

/// Call it before anything of the backup is copied, since the restore may be cut short.
pub fn begin_restore(disk: &dyn Disk, Backup(state): &Backup) -> io::Result<()> {
    state.cluster.map_or(Ok(()), |cluster| disk.save(BEGUN, &RestoredCluster(cluster)))
}

/// The cluster of the backup that was restored to this data directory, even in part, until the node starts.
pub fn staged_cluster(disk: &dyn Disk) -> io::Result<Option<ClusterId>> {
    Ok(disk.load(BEGUN)?.map(|RestoredCluster(cluster)| cluster))
}

/// Control's state as a stopped voter's own files have it. That may be behind, as any backup may.
pub async fn salvage(disk: Arc<dyn Disk>) -> io::Result<Backup> {
    let nothing = || io::Error::other("this node has no state of control; use another voter");
    let directories = Directories(disk);
    let incarnation = directories.find().await?.ok_or_else(nothing)?;
    let [folder, log] = directories.open(incarnation).await?;
    let replica = Replica::open(folder, Default::default()).await?;
    let (mut config, applied) = (HostConfig::new(log, incarnation, Role::Key), replica.applied());
    config.log_must_exist = true;
    let mut certain = applied.logged_since(&config, GROUP).await.map_err(io::Error::other)?;
    let uncertain = certain.split_off(count_committed(&certain));
    replica.apply(certain, applied.clone()).await?;
    let committed = replica.state().view;
    replica.apply(uncertain, applied).await?;
    let mut state = Some(replica.state()).filter(|it| it.cluster.is_some()).ok_or_else(nothing)?;
    state.recovery.distrust_changes_since(&state.view, &committed);
    state.recovery.distrust_credential_key_since(&state.view, &committed);
    Ok(Backup(state))
}

/// No log says how far it was committed. But a leader logs renewals only once its last ones are
/// committed, so of the last three at most two are open: its own, and those of the leader before it.
fn count_committed(entries: &[Entry]) -> usize {
    let renews =
        |it: &Entry| matches!(Logged::decode(&it.command), Ok(Logged(_, Command::Renew(_), ..)));
    let mut renewals = entries.iter().enumerate().rev().filter(|(_, it)| renews(it));
    renewals.nth(2).map_or(0, |(index, _)| index + 1)
}

pub(super) struct Staged(Backup);

impl Staged {
    pub async fn load(disk: &Arc<dyn Disk>) -> io::Result<Option<Self>> {
        let folder = disk.clone();
        Ok(disk.run(Queue::Reads, move || folder.load(STAGED)).await?.map(Self))
    }

    /// One that this node has had under no earlier control, whose voters may yet come back and call its replica.
    pub fn draw_incarnation() -> Incarnation {
        Incarnation(rand::random_range(1 << 20..1 << 30))
    }

    /// Once the node has registered, control runs.
    pub async fn discard(disk: &Arc<dyn Disk>) -> io::Result<()> {
        let folder = disk.clone();
        let discard = move || {
            // A directory that is in use names its cluster itself, so this file is never read again.
            _ = folder.remove(BEGUN);
            folder.remove(STAGED)?;
            match folder.remove(super::restored_hosts::SECRET) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => folder.sync_dir(),
            }
        };
        disk.run(Queue::Writes, discard).await
    }

    pub fn state(&self) -> &crate::state::State {
        &self.0.0
    }

    pub fn progress(&self) -> Progress {
        self.0.0.progress()
    }

    pub fn era(&self) -> Option<Era> {
        self.0.0.era()
    }

    /// The voters at the time of the backup, who need not be those that first founded the cluster.
    pub fn founders(&self) -> Genesis {
        let view = &self.0.0.view;
        let founder = |id| {
            let Node { name, kind, address, zone, .. } = view.nodes[&id].clone();
            Founder { id, name, kind, address, zone }
        };
        Genesis { settings: view.settings.clone(), nodes: view.key_voters().map(founder).collect() }
    }
}

impl Service {
    pub async fn restore(&self, Staged(Backup(state)): &Staged) -> ControlResult<()> {
        let (mut state, founders) = (state.clone(), self.group()?.status().voters);
        for id in state.view.key_voters().collect::<Vec<_>>() {
            let founder = founders.iter().find(|founder| founder.node == id);
            state.view.nodes[&id].incarnation =
                founder.map_or(self.incarnation, |it| it.incarnation);
        }
        for piece in pieces_of(&Backup(state).encode()) {
            self.commit(Command::Restore(piece)).await?;
        }
        Ok(())
    }
}

pub(super) fn pieces_of(bytes: &[u8]) -> Vec<BackupPiece> {
    let count = bytes.len().div_ceil(PIECE_BYTES);
    let piece = |(index, bytes): (usize, &[u8])| BackupPiece {
        is_first: index == 0,
        is_last: index + 1 == count,
        bytes: bytes.into(),
    };
    bytes.chunks(PIECE_BYTES).enumerate().map(piece).collect()
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_types::FormatVersion;

    use super::*;

    #[tokio::test]
    async fn a_discarded_backup_does_not_come_back_after_a_power_cut() {
        let disk = MemoryDisk::new(1 << 20);
        stage_restore(&disk, &Backup(Default::default())).unwrap();
        assert!(disk.synced_image().files().contains_key(STAGED));
        Staged::discard(&(Arc::new(disk.clone()) as _)).await.unwrap();
        assert!(!disk.synced_image().files().contains_key(STAGED));
    }

    #[tokio::test]
    async fn a_backup_from_before_an_upgrade_does_not_take_the_format_back() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(1 << 20));
        stage_restore(&*disk, &Backup(Default::default())).unwrap();
        let Staged(Backup(state)) = Staged::load(&disk).await.unwrap().unwrap();
        assert_eq!(state.format(), FormatVersion::NEWEST);
    }
}
