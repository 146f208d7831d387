//! Where control's replica lives: `control/INCARNATION/` in the data directory.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, Queue};
use keyfall_types::Incarnation;

const ROOT: &str = "control";

pub(super) struct Directories(pub Arc<dyn Disk>);

fn existing(root: &dyn Disk) -> io::Result<Vec<Incarnation>> {
    Ok(root.folders()?.iter().filter_map(|name| name.parse().ok()).map(Incarnation).collect())
}

impl Directories {
    async fn in_root<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let disk = self.0.clone();
        self.0.run(Queue::Writes, move || job(&*disk.folder(ROOT)?)).await
    }

    /// The incarnation of the replica on this disk.
    pub async fn find(&self) -> io::Result<Option<Incarnation>> {
        self.in_root(|root| Ok(existing(root)?.into_iter().max())).await
    }

    /// The folders for the checkpoint and for the log, made if need be.
    pub async fn open(&self, incarnation: Incarnation) -> io::Result<[Arc<dyn Disk>; 2]> {
        self.in_root(move |root| {
            let folder = root.folder(&incarnation.to_string())?;
            let log = folder.folder("raft")?;
            Ok([folder, log])
        })
        .await
    }

    /// Makes the folder of `incarnation` the only one. The other replicas must have lost their vote.
    pub async fn keep_only(&self, incarnation: Incarnation) -> io::Result<()> {
        self.in_root(move |root| {
            root.folder(&incarnation.to_string())?;
            root.finish_removals()?;
            let mut others = existing(root)?.into_iter().filter(|other| *other != incarnation);
            others.try_for_each(|other| root.remove_folder(&other.to_string()))
        })
        .await
    }

    /// Keeps a damaged replica for inspection. The volume itself stays, since it may be a mount.
    pub async fn set_aside(&self) -> io::Result<()> {
        self.in_root(|root| {
            // The newest goes last, so that a crash brings no older one back.
            let all = BTreeSet::from_iter(existing(root)?);
            all.iter().try_for_each(|replica| root.set_aside(&replica.to_string()))
        })
        .await
    }
}
