//! Brings a stopped node's data to [`FormatVersion::OLDEST`], from which upgrades roll.
//!
//! Each directory is migrated by itself, in any order. Nothing here decides what is replicated: the
//! voters replay their old logs by the rules that wrote them, and their leader then logs the rise.

mod rows;

use std::io;

use anyhow::{Result, bail, ensure};
use keyfall_disk::{Disk, Format, FormatError};
use keyfall_types::FormatVersion;
use serde::{Deserialize, Serialize};

pub use self::rows::seal_rows;

const OWNER: &str = "owner";
/// Is there from a migration's first step until its last.
const UNFINISHED: &str = "migrating";
/// A node of an old format wrote this once it had joined its cluster.
const JOINED: &str = "member";
/// Only later formats have these. Their `owner` may name format 1, if it was written anew.
const LATER_FILES: [&str; 5] =
    ["superblock", "last-view.0", "segments.stamp", "catalog.stamp", "keys.stamp"];

/// A node's name, and its cluster's format. An old release refuses a later version in the file's head.
#[derive(Serialize, Deserialize)]
struct Owner(String, #[serde(default, with = "keyfall_types::since_v2")] FormatVersion);

impl Format for Owner {
    const MAGIC: [u8; 4] = *b"KFOW";
    const VERSION: u16 = 1;
}

/// Whether this data directory is of a format before [`FormatVersion::OLDEST`]. It only reads.
pub fn is_needed(disk: &dyn Disk) -> io::Result<bool> {
    let files = disk.list()?;
    let has = |name: &str| files.iter().any(|file| file == name);
    if has(UNFINISHED) {
        return Ok(true);
    }
    if !has(JOINED) || LATER_FILES.into_iter().any(has) {
        return Ok(false);
    }
    Ok(match disk.read_file(OWNER)?.map(|bytes| Owner::decode(&bytes)) {
        Some(Ok(Owner(_, format))) => format < FormatVersion::OLDEST,
        None | Some(Err(FormatError::Damaged)) => true,
        Some(Err(_later_format)) => false,
    })
}

pub fn refuse_if_needed(disk: &dyn Disk) -> Result<()> {
    ensure!(
        !is_needed(disk)?,
        "its format is too old for this release, and nothing was changed. Stop every node, and run \
         `keyfall migrate --node FILE` with each node's keyfall.toml, or `keyfall migrate --dir D` \
         for a cluster on one machine"
    );
    Ok(())
}

/// Migrates the data directory of the stopped node `name`, and says whether it needed that.
/// Every step can be cut short and repeated.
pub fn migrate(disk: &dyn Disk, name: &str) -> Result<bool> {
    if !is_needed(disk)? {
        return Ok(false);
    }
    if let Some(Ok(Owner(owner, _))) = disk.read_file(OWNER)?.map(|bytes| Owner::decode(&bytes))
        && owner != name
    {
        bail!("it holds the data of {owner}; mount the disk of {name} there");
    }
    // These two keep this release and the old ones from starting on half of a migration.
    disk.replace_file(UNFINISHED, &[])?;
    let owner = Owner(name.into(), FormatVersion::OLDEST).encode_as(FormatVersion::OLDEST);
    disk.replace_file(OWNER, &owner.expect("that version has every field"))?;

    disk.remove(UNFINISHED)?;
    disk.sync_dir()?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    fn directory_of(format: FormatVersion) -> MemoryDisk {
        let disk = MemoryDisk::new(1 << 20);
        let files: &dyn Disk = &disk;
        files.save(OWNER, &Owner("node".into(), format)).unwrap();
        files.replace_file(JOINED, b"joined").unwrap();
        disk
    }

    #[test]
    fn only_a_used_directory_of_an_old_format_needs_migration() {
        assert!(!is_needed(&MemoryDisk::new(1 << 20)).unwrap());
        for format in (1..=FormatVersion::NEWEST.0).map(FormatVersion) {
            assert_eq!(is_needed(&directory_of(format)).unwrap(), format.0 < 4);
        }
        let with_new_owner: &dyn Disk = &directory_of(FormatVersion::V1);
        with_new_owner.replace_file("keys.stamp", b"stamp").unwrap();
        assert!(!is_needed(with_new_owner).unwrap());
        let with_damaged_owner: &dyn Disk = &directory_of(FormatVersion::V1);
        with_damaged_owner.replace_file(OWNER, b"damaged").unwrap();
        assert!(is_needed(with_damaged_owner).unwrap());
    }

    #[test]
    fn a_finished_migration_outlasts_a_power_cut_and_shuts_old_releases_out() {
        let disk = directory_of(FormatVersion::V1);
        assert!(migrate(&disk, "node").unwrap());
        let disk = disk.synced_image();
        refuse_if_needed(&disk).unwrap();
        assert_eq!(disk.files()[OWNER][4..6], FormatVersion::OLDEST.0.to_le_bytes());
        assert!(!migrate(&disk, "node").unwrap());
    }

    #[test]
    fn no_node_starts_on_an_unfinished_migration() {
        let disk: &dyn Disk = &directory_of(FormatVersion::OLDEST);
        disk.replace_file(UNFINISHED, &[]).unwrap();
        assert!(refuse_if_needed(disk).is_err());
        assert!(migrate(disk, "node").unwrap());
        refuse_if_needed(disk).unwrap();
    }

    #[test]
    fn another_nodes_directory_is_left_as_it_is() {
        let disk = directory_of(FormatVersion::V3);
        let before = disk.files();
        assert!(migrate(&disk, "other").is_err());
        assert_eq!(disk.files(), before);
    }
}
