//! The folder that `mkfs` leaves at the top of a volume, which only root may open.

use std::path::Path;
use std::{fs, io};

/// Replaces such a folder in each folder of `dir` with one of this user's, so that a proof can
/// look inside. Only an empty folder can be removed, so nothing that `fsck` recovered is lost.
pub fn take_over_lost_and_found(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let folder = entry?.path().join("lost+found");
        let is_closed =
            fs::read_dir(&folder).is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied);
        if is_closed && fs::remove_dir(&folder).is_ok() {
            crate::create_dir(&folder)?;
        }
    }
    Ok(())
}
