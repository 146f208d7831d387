//! Handing a backup of control to a key node, which then founds control from it.

use std::io;
use std::path::{Path, PathBuf};

use keyfall_disk::Format;
use keyfall_member::read_disk_mark;
use keyfall_proto::control::ControlResult;
use keyfall_proto::settings::{Founder, Genesis};
use keyfall_proto::view::Node;

use super::service::Service;
use crate::state::{Backup, BackupPiece, Command};

const PIECE_BYTES: usize = 1 << 20;

fn staged_path(data_dir: &Path) -> PathBuf {
    data_dir.join("control.restore")
}

/// Makes the node's next start found control from `backup`, if no voter has a state of its own.
pub fn stage_restore(data_dir: &Path, backup: &Backup) -> io::Result<()> {
    if read_disk_mark(data_dir)?.is_some() {
        let dir = data_dir.display();
        return Err(io::Error::other(format!(
            "{dir} has been in use; control is restored only to empty data directories"
        )));
    }
    keyfall_disk::create_dir(data_dir)?;
    backup.save(&staged_path(data_dir))
}

pub(super) struct Staged(Backup);

impl Staged {
    pub fn load(data_dir: &Path) -> io::Result<Option<Self>> {
        Ok(Backup::load(&staged_path(data_dir))?.map(Self))
    }

    /// Once the node has registered, control runs.
    pub fn discard(data_dir: &Path) -> io::Result<()> {
        keyfall_disk::remove(&staged_path(data_dir))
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
    pub async fn restore(&self, Staged(backup): &Staged) -> ControlResult<()> {
        let bytes = backup.encode();
        let count = bytes.len().div_ceil(PIECE_BYTES);
        for (index, bytes) in bytes.chunks(PIECE_BYTES).enumerate() {
            let piece = BackupPiece {
                is_first: index == 0,
                is_last: index + 1 == count,
                bytes: bytes.into(),
            };
            self.commit(Command::Restore(piece)).await?;
        }
        Ok(())
    }
}
