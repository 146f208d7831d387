//! Marks a stopped node's data directory, so that this release starts on it and no earlier one does.
//!
//! The mark is one write. Nothing here decides what is replicated: the voters replay their old logs by
//! the rules that wrote them, and their leader then logs the rise of the format.

use std::io;

use keyfall_disk::Disk;
use keyfall_types::FormatVersion;

use super::{Owner, VolumeKind, format_4, ownership, root};

/// Whether the directory was last used in a format that this release does not run. It only reads.
pub fn needs_migration(data_dir: &dyn Disk) -> io::Result<bool> {
    Ok(root::read(data_dir)?.is_some_and(|(root, file)| {
        // A superblock has the default until its node has first seen a view.
        let is_known = file.is_format_4() || root.disk.format != FormatVersion::default();
        is_known && root.disk.format < FormatVersion::OLDEST
    }))
}

/// Migrates the data directory of the stopped node `name`, and says whether it needed that.
pub fn migrate(data_dir: &dyn Disk, name: &str) -> io::Result<bool> {
    if !needs_migration(data_dir)? {
        return Ok(false);
    }
    let Some((mut root, mut file)) = root::read(data_dir)? else { return Ok(false) };
    let (me, data) = (Owner { name: name.into(), cluster: None, node: None }, VolumeKind::Data);
    format_4::check_name(data_dir, &me, Some(&root))?;
    ownership::check(data_dir.path(), (&root.owner, root.kind), (&me, data))?;
    if file.is_format_4() {
        format_4::mark_migrated(data_dir, name)?;
    } else {
        root.disk.format = FormatVersion::NEWEST;
        file.write(data_dir, &root)?;
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keyfall_disk::MemoryDisk;
    use keyfall_proto::lease::{ClusterId, DiskMark};
    use keyfall_proto::view::NodeKind;
    use keyfall_types::NodeId;

    use super::*;
    use crate::volumes::Volumes;

    const OLD: [FormatVersion; 3] = [FormatVersion::V4, FormatVersion::V5, FormatVersion::V6];

    fn open(disk: &MemoryDisk) -> Volumes {
        Volumes::open(Arc::new(disk.clone()), "node", NodeKind::Storage).unwrap()
    }

    fn registered() -> (MemoryDisk, Volumes) {
        let disk = MemoryDisk::new(1 << 20);
        let (volumes, (incarnation, counter, era)) = (open(&disk), Default::default());
        let mark = DiskMark { cluster: ClusterId(7), incarnation, counter, trusted: true, era };
        volumes.register(NodeId(1), mark).unwrap();
        (disk, volumes)
    }

    fn directory_of(format: FormatVersion) -> MemoryDisk {
        let (disk, volumes) = registered();
        volumes.run_in(format).unwrap();
        disk
    }

    #[test]
    fn only_a_used_directory_of_an_old_format_needs_migration() {
        assert!(!needs_migration(&MemoryDisk::new(1 << 20)).unwrap());
        assert!(!needs_migration(&registered().0).unwrap());
        for format in (4..=FormatVersion::NEWEST.0).map(FormatVersion) {
            assert_eq!(needs_migration(&directory_of(format)).unwrap(), format.0 < 7);
        }
        let with_damaged_owner: &dyn Disk = &directory_of(FormatVersion::V4);
        with_damaged_owner.replace_file("owner", b"damaged").unwrap();
        assert!(needs_migration(with_damaged_owner).unwrap());
    }

    #[test]
    fn a_power_cut_at_any_step_of_a_migration_leaves_the_disk_old_or_migrated() {
        for before in OLD.map(directory_of) {
            let mark = open(&before).mark();
            for steps in 0.. {
                let disk = before.image();
                disk.stop_after(steps);
                let has_ended = migrate(&disk, "node").is_ok() && !disk.has_stopped();
                for disk in [disk.synced_image(), disk.power_loss(steps)] {
                    assert!(!(migrate(&disk, "node").unwrap() && has_ended));
                    assert_eq!(open(&disk).mark(), mark, "after {steps} steps");
                    assert!(!needs_migration(&disk).unwrap());
                }
                if has_ended {
                    break;
                }
            }
        }
    }

    #[test]
    fn a_migrated_directory_shuts_earlier_releases_out_before_and_after_its_conversion() {
        for disk in OLD.map(directory_of) {
            assert!(migrate(&disk, "node").unwrap());
            let noted = || root::read(&disk).unwrap().unwrap().0.disk.format;
            assert_eq!(noted(), FormatVersion::NEWEST);
            assert!(open(&disk).note_format(FormatVersion::OLDEST).unwrap());
            assert_eq!(noted(), FormatVersion::NEWEST);
        }
    }

    #[test]
    fn another_nodes_directory_is_left_as_it_is() {
        for disk in OLD.map(directory_of) {
            let before = disk.files();
            assert!(migrate(&disk, "other").is_err());
            assert_eq!(disk.files(), before);
        }
    }
}
