//! Where a folder lies among the mounts of this process.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use crc_fast::{CrcAlgorithm, Digest};
use rustix::fs::{AtFlags, CWD, StatxFlags};

/// A line of `/proc/self/mountinfo`.
struct Mount {
    id: u64,
    parent: u64,
    device: String,
    /// The folder of its file system that it shows. A bind mount may show any.
    shown: PathBuf,
    point: PathBuf,
}

impl Mount {
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split(' ');
        Some(Self {
            id: fields.next()?.parse().ok()?,
            parent: fields.next()?.parse().ok()?,
            device: fields.next()?.into(),
            shown: fields.next()?.into(),
            point: fields.next()?.into(),
        })
    }

    /// The mount that has `dir`, which must be canonical.
    fn of(dir: &Path) -> Option<Self> {
        let stat = rustix::fs::statx(CWD, dir, AtFlags::empty(), StatxFlags::MNT_ID).ok()?;
        let table = fs::read("/proc/self/mountinfo").ok()?;
        Self::find(&String::from_utf8_lossy(&table), stat.stx_mnt_id)
    }

    /// Passes over a folder that is bound onto itself, as systemd does for `ReadWritePaths`. Such a
    /// mount would make a bare mount point look mounted.
    fn find(table: &str, id: u64) -> Option<Self> {
        let with_id = |id| table.lines().filter_map(Self::parse).find(|mount| mount.id == id);
        let mut mount = with_id(id)?;
        while let Some(parent) = with_id(mount.parent).filter(|it| mount.repeats(it)) {
            mount = parent;
        }
        Some(mount)
    }

    fn repeats(&self, parent: &Self) -> bool {
        let hidden = self.point.strip_prefix(&parent.point).map(|rest| parent.shown.join(rest));
        self.id != parent.id && self.device == parent.device && hidden == Ok(self.shown.clone())
    }

    fn depth(&self, dir: &Path, further: u32) -> Option<u32> {
        let in_mount = (count(dir) + further).checked_sub(count(&self.point))?;
        Some(in_mount << 16 | (count(&self.shown) + in_mount).checked_sub(1)?)
    }
}

fn count(path: &Path) -> u32 {
    path.iter().count() as u32
}

/// The [depth](crate::Disk::depth_of) of what lies `further` folders below `dir`.
pub(crate) fn depth_below(dir: &Path, further: u32) -> Option<u32> {
    let dir = dir.canonicalize().ok()?;
    Mount::of(&dir)?.depth(&dir, further)
}

/// The [site](crate::Disk::site) of `dir`. Devices' numbers are reused, and some file systems have
/// no id, so the birth of the mount's top folder counts too.
pub(crate) fn site_of(dir: &Path) -> Option<u64> {
    let dir = dir.canonicalize().ok()?;
    let mount = Mount::of(&dir)?;
    let top = dir.ancestors().find(|above| count(above) == count(&mount.point))?;
    let born = fs::metadata(top).and_then(|stat| stat.created()).unwrap_or(UNIX_EPOCH);
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(&rustix::fs::statvfs(&dir).ok()?.f_fsid.to_le_bytes());
    digest.update(&born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_le_bytes());
    digest.update(mount.device.as_bytes());
    digest.update(dir.as_os_str().as_bytes());
    Some(digest.finalize())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOT: &str = "1 1 8:1 / / rw";
    const DISK: &str = "2 1 8:16 / /mnt/a rw";

    /// The last of `mounts` has the data directory.
    fn depth(mounts: &[&str]) -> u32 {
        let id = Mount::parse(mounts[mounts.len() - 1]).unwrap().id;
        let mount = Mount::find(&mounts.join("\n"), id).unwrap();
        mount.depth(Path::new("/mnt/a/keyfall"), 1).unwrap()
    }

    #[test]
    fn a_folder_lies_as_deep_under_systemd_as_by_hand() {
        let bound = "3 2 8:16 /keyfall /mnt/a/keyfall rw";
        let bare = "3 1 8:1 /mnt/a/keyfall /mnt/a/keyfall rw";
        assert_eq!(depth(&[ROOT, DISK, bound]), depth(&[ROOT, DISK]));
        assert_eq!(depth(&[ROOT, bare]), depth(&[ROOT]));
        assert!(depth(&[ROOT, bare]) > depth(&[ROOT, DISK]));
    }

    #[test]
    fn a_deep_folder_that_is_bound_in_place_lies_higher_than_its_mount_point() {
        let volume = "2 1 8:1 /var/lib/docker/volumes/keyfall/_data /mnt/a/keyfall rw";
        assert!(depth(&[ROOT, volume]) < depth(&[ROOT]));
    }

    #[test]
    fn a_folder_keeps_its_site_when_it_is_made_again() {
        let scratch = tempfile::tempdir().unwrap();
        let [one, other] = ["one", "other"].map(|name| scratch.path().join(name));
        fs::create_dir(&one).unwrap();
        let site = site_of(&one).unwrap();
        fs::rename(&one, &other).unwrap();
        fs::create_dir(&one).unwrap();
        assert_eq!(site_of(&one), Some(site));
        assert_ne!(site_of(&other), Some(site));
    }
}
