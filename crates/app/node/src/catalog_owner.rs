//! Names the node that a `catalog/` belongs to. Its stamp alone would let another node take a
//! volume that is mounted by mistake for its own, gone back, and erase it.

use std::io;
use std::sync::Arc;

use anyhow::{Result, ensure};
use keyfall_disk::{Disk, Format, Queue};
use keyfall_member::read_disk_mark;
use keyfall_proto::lease::ClusterId;
use serde::{Deserialize, Serialize};

pub const FOLDER: &str = "catalog";
const FILE: &str = "owner";

#[derive(PartialEq, Serialize, Deserialize)]
struct CatalogOwner {
    name: String,
    cluster: ClusterId,
}

impl Format for CatalogOwner {
    const MAGIC: [u8; 4] = *b"KFOC";
    const VERSION: u16 = 1;
}

fn cluster_of(data_dir: &dyn Disk) -> Option<ClusterId> {
    Some(read_disk_mark(data_dir).ok()??.cluster)
}

/// A file that does not read stops no start.
pub fn check(data_dir: &dyn Disk, name: &str) -> Result<()> {
    let folder = data_dir.folder(FOLDER)?;
    let Ok(Some(owner)) = folder.load::<CatalogOwner>(FILE) else { return Ok(()) };
    let is_of_this_cluster = cluster_of(data_dir).is_none_or(|mine| mine == owner.cluster);
    ensure!(
        owner.name == name && is_of_this_cluster,
        "{} holds the catalog of {}{}; mount that of {name} there, or an empty volume",
        folder.path().display(),
        owner.name,
        if is_of_this_cluster { "" } else { " of another cluster" }
    );
    Ok(())
}

/// For a node that has started, and so has taken the folder for its own.
pub async fn note(data_dir: Arc<dyn Disk>, name: String) {
    let disk = data_dir.clone();
    let save = move || {
        let Some(cluster) = cluster_of(&*disk) else { return Ok(()) };
        let (folder, owner) = (disk.folder(FOLDER)?, CatalogOwner { name, cluster });
        if folder.load(FILE).ok().flatten().as_ref() != Some(&owner) {
            folder.save(FILE, &owner)?;
        }
        io::Result::Ok(())
    };
    if let Err(error) = data_dir.run(Queue::Writes, save).await {
        tracing::warn!(%error, "cannot name this node in `{FOLDER}`");
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    #[test]
    fn only_a_file_that_names_another_node_stops_a_start() {
        let disk: &dyn Disk = &MemoryDisk::new(1 << 20);
        check(disk, "second").unwrap();
        let owner = CatalogOwner { name: "first".into(), cluster: ClusterId::default() };
        let folder = disk.folder(FOLDER).unwrap();
        folder.save(FILE, &owner).unwrap();
        check(disk, "first").unwrap();
        assert!(check(disk, "second").is_err());
        folder.replace_file(FILE, b"damaged").unwrap();
        check(disk, "second").unwrap();
    }
}
