//! Lets a storage node overwrite its files on a full btrfs volume, which would otherwise want new blocks.

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags, statfs};
use walkdir::WalkDir;

const BTRFS: u32 = 0x9123_683e;

/// Call it before any file in `data_dir` is opened. Elsewhere than on btrfs it changes nothing.
/// Nor does it unless the volumes `are_its_own`, since another node may have their files open.
pub fn turn_copy_on_write_off(data_dir: &Path, are_its_own: impl FnOnce() -> bool) {
    let are_its_own = LazyCell::new(are_its_own);
    // A folder comes before its files. One that cannot be listed is none of the node's.
    for entry in WalkDir::new(data_dir).follow_links(true).into_iter().flatten() {
        let (path, kind) = (entry.path(), entry.file_type());
        if (kind.is_dir() || kind.is_file() && is_overwritten(path))
            && statfs(path).is_ok_and(|it| it.f_type as u32 == BTRFS)
            && *are_its_own
            && let Err(cause) = convert(path)
            && cause.kind() != io::ErrorKind::PermissionDenied
        {
            tracing::warn!(%cause, path = %path.display(), "cannot turn copy-on-write off");
        }
    }
}

fn is_overwritten(path: &Path) -> bool {
    let names =
        ["superblock", "fences", "fences.reserve", "catalog.mark", "last-view.0", "last-view.1"];
    let is_in_log = path.parent().is_some_and(|folder| folder.ends_with("raft"));
    names.iter().any(|name| path.ends_with(name))
        || is_in_log && path.extension().is_some_and(|it| it == "log")
}

fn convert(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    match ioctl_getflags(&file)? {
        flags if flags.contains(IFlags::NOCOW) => Ok(()),
        flags if file.metadata()?.is_dir() => Ok(ioctl_setflags(&file, flags | IFlags::NOCOW)?),
        // A file with data cannot take the attribute, but a new one has its folder's.
        _ => keyfall_disk::replace(path, &fs::read(path)?),
    }
}
