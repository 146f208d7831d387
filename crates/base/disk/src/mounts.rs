//! Where a folder lies among the mounts of this process.

use std::collections::BTreeSet;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::UNIX_EPOCH;
use std::{fs, io};

use crc_fast::{CrcAlgorithm, Digest};
use rustix::fs::{Mode, OFlags};

/// A line of `/proc/self/mountinfo`.
struct Mount {
    id: u64,
    parent: u64,
    device: String,
    /// The folder of its file system that it shows. A bind mount may show any.
    shown: PathBuf,
    point: PathBuf,
    /// It follows a mount of another namespace, as each of the host's does in a systemd service.
    has_master: bool,
}

struct Table(Vec<Mount>);

impl Mount {
    fn parse(line: &str) -> Option<Self> {
        let mut fields = line.split(' ');
        Some(Self {
            id: fields.next()?.parse().ok()?,
            parent: fields.next()?.parse().ok()?,
            device: fields.next()?.into(),
            shown: fields.next()?.into(),
            point: fields.next()?.into(),
            has_master: fields.take_while(|it| *it != "-").any(|it| it.starts_with("master:")),
        })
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

impl Table {
    fn parse(text: &str) -> Self {
        Self(text.lines().filter_map(Mount::parse).collect())
    }

    fn read() -> Option<Self> {
        Some(Self::parse(&String::from_utf8_lossy(&fs::read("/proc/self/mountinfo").ok()?)))
    }

    fn get(&self, id: u64) -> Option<&Mount> {
        self.0.iter().find(|mount| mount.id == id)
    }

    /// Passes over a folder that is bound onto itself, as systemd does for `ReadWritePaths`. Such a
    /// mount would make a bare mount point look mounted.
    fn volume(&self, id: u64) -> Option<&Mount> {
        let mut mount = self.get(id)?;
        while let Some(parent) = self.get(mount.parent).filter(|it| mount.repeats(it)) {
            mount = parent;
        }
        Some(mount)
    }

    fn followers(&self) -> BTreeSet<u64> {
        self.0.iter().filter(|mount| mount.has_master).map(|mount| mount.id).collect()
    }

    /// A mount loses its master as the host unmounts that. If all have lost theirs, the host has only
    /// stopped sharing.
    fn is_left_behind(&self, id: u64, earlier_followers: &BTreeSet<u64>) -> bool {
        let followers = self.followers();
        earlier_followers.contains(&id) && !followers.contains(&id) && !followers.is_empty()
    }

    fn held_point(&self, id: u64) -> Option<&Path> {
        let volume = self.volume(id)?;
        let is_held = self.get(id)?.point != volume.point && volume.point != Path::new("/");
        is_held.then_some(&volume.point)
    }
}

/// `statx` has this only from Linux 5.8.
fn mount_id(path: &Path) -> Option<u64> {
    let handle = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", handle.as_raw_fd())).ok()?;
    facts.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok())
}

pub(crate) fn is_mount_point(path: &Path) -> bool {
    let ids = || mount_id(path).zip(mount_id(path.canonicalize().ok()?.parent()?));
    ids().is_some_and(|(own, above)| own != above)
}

/// The other folders in the parent of `dir`, but no mounts, which might hang. A mount has none.
pub(crate) fn folders_beside(dir: &Path) -> Option<Vec<PathBuf>> {
    let (dir, table) = (dir.canonicalize().ok()?, Table::read()?);
    if table.volume(mount_id(&dir)?)?.point == dir {
        return None;
    }
    let entries = fs::read_dir(dir.parent()?).ok()?.flatten();
    let folders = entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir()));
    let is_other = |path: &PathBuf| *path != dir && table.0.iter().all(|it| it.point != *path);
    Some(folders.map(|it| it.path()).filter(is_other).collect())
}

/// The mount point of the volume that has `dir`, if this process would keep that volume after the host
/// has unmounted it. Linux passes no unmount on to a mount with a folder that is bound onto itself.
pub fn held_mount_point(dir: &Path) -> Option<PathBuf> {
    Table::read()?.held_point(mount_id(dir)?).map(Path::to_owned)
}

/// Fails if the host has unmounted such a volume since the first call for any folder.
pub fn check_host_has(dir: &Path) -> io::Result<()> {
    static FIRST_FOLLOWERS: OnceLock<BTreeSet<u64>> = OnceLock::new();
    let first = FIRST_FOLLOWERS
        .get_or_init(|| Table::read().map_or_else(BTreeSet::new, |it| it.followers()));
    let id = dir.ancestors().find_map(mount_id).filter(|id| first.contains(id));
    if id.is_some_and(|id| {
        Table::read().is_some_and(|it| it.held_point(id).is_some() && it.is_left_behind(id, first))
    }) {
        return Err(io::Error::other(format!(
            "the host has unmounted the volume of {}, but this process still sees it; mount the right \
             one, name its mount point in the unit's `ReadWritePaths`, and restart the node",
            dir.display()
        )));
    }
    Ok(())
}

fn count(path: &Path) -> u32 {
    path.iter().count() as u32
}

/// The [depth](crate::Disk::depth_of) of what lies `further` folders below `dir`.
pub(crate) fn depth_below(dir: &Path, further: u32) -> Option<u32> {
    let dir = dir.canonicalize().ok()?;
    Table::read()?.volume(mount_id(&dir)?)?.depth(&dir, further)
}

/// The [site](crate::Disk::site) of `dir`. Devices' numbers are reused, and some file systems have
/// no id, so the birth of the mount's top folder counts too.
pub(crate) fn site_of(dir: &Path) -> Option<u64> {
    let dir = dir.canonicalize().ok()?;
    let table = Table::read()?;
    let mount = table.volume(mount_id(&dir)?)?;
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
        Table::parse(&mounts.join("\n"))
            .volume(id)
            .unwrap()
            .depth(Path::new("/mnt/a/keyfall"), 1)
            .unwrap()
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
    fn only_a_bound_folder_holds_a_volume_that_can_be_unmounted() {
        let held = |last: &str| {
            let table = Table::parse(&[ROOT, DISK, last].join("\n"));
            table.held_point(3).map(Path::to_owned)
        };
        assert_eq!(held("3 2 8:16 /keyfall /mnt/a/keyfall rw"), Some("/mnt/a".into()));
        assert_eq!(held("3 1 8:1 /backups /backups rw"), None);
        assert_eq!(held("3 1 8:32 / /mnt/b rw"), None);
    }

    #[test]
    fn a_mount_is_left_behind_only_if_it_has_lost_its_master_and_others_have_not() {
        let table = |root: &str, disk: &str| {
            Table::parse(&format!("{ROOT} {root} - a master:9\n{DISK} {disk} - b"))
        };
        let both = table("master:1", "shared:7 master:2").followers();
        assert!(table("master:1", "shared:7").is_left_behind(2, &both));
        assert!(!table("master:1", "master:3").is_left_behind(2, &both));
        assert!(!table("", "").is_left_behind(2, &both));
        let never_followed = table("master:1", "");
        assert!(!never_followed.is_left_behind(2, &never_followed.followers()));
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
