//! What a node checks before it trusts its data directory.

use std::convert::Infallible;
use std::fs::{File, Permissions, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keyfall_disk::{Access, Disk, Format, FormatError, Pin, RealDisk, is_refusal};
use keyfall_member::Member;
use keyfall_proto::view::NodeKind;
use keyfall_types::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const OWNER_FILE: &str = "owner";
/// Says the same, for when the disk will not give the first.
const SPARE_OWNER_FILE: &str = "owner.spare";
const MOUNTS_FILE: &str = "mounts";
const CHECK_PINS_EVERY: Duration = Duration::from_secs(1);

/// The name of the node whose data this is. Another node would take its promises for its own.
/// It has the cluster's format too, and is read first, so an earlier release refuses the directory.
#[derive(Serialize, Deserialize)]
struct Owner(String, #[serde(default, with = "keyfall_types::since_v2")] FormatVersion);

impl Format for Owner {
    const MAGIC: [u8; 4] = *b"KFOW";
    const VERSION: u16 = 1;
}

/// How many folders of a key node's directory were mounts at its last start.
#[derive(Serialize, Deserialize)]
struct Mounts(usize);

impl Format for Mounts {
    const MAGIC: [u8; 4] = *b"KFMN";
    const VERSION: u16 = 1;
}

/// Keeps other processes out of the directory for as long as the returned handle is open.
pub fn claim(config: &NodeConfig) -> Result<File> {
    let dir = &config.data_dir;
    let claimed = lock(dir).and_then(|lock| {
        keyfall_migrate::refuse_if_needed(&RealDisk::read_only(dir)?)?;
        check_owner(&RealDisk::new(dir)?, &config.name)?;
        if config.kind == NodeKind::Storage {
            check_direct_io(dir)?;
        } else {
            check_mounts(dir)?;
        }
        Ok(lock)
    });
    claimed.with_context(|| format!("cannot use {} as `data_dir`", dir.display()))
}

/// A file that a node has made there, if one has run in it.
pub fn claim_file(dir: &Path) -> Option<PathBuf> {
    [OWNER_FILE, SPARE_OWNER_FILE].into_iter().map(|file| dir.join(file)).find(|it| it.exists())
}

fn lock(dir: &Path) -> Result<File> {
    keyfall_disk::create_dir(dir)?;
    let handle = File::open(dir)?;
    // This also hides the files that release 0.1.0 left open to all.
    if let Err(cause) = handle.set_permissions(Permissions::from_mode(0o700)) {
        tracing::warn!(%cause, "cannot make `data_dir` private; give it to the node's user");
    }
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another Keyfall node is using it; give each node its own")
        }
        locked => Ok(locked.map(|()| handle)?),
    }
}

fn check_owner(disk: &dyn Disk, name: &str) -> Result<()> {
    let (mut to_write, mut is_known, mut refusal) = (Vec::new(), false, None);
    for file in [OWNER_FILE, SPARE_OWNER_FILE] {
        let read = match disk.read_file(file) {
            Err(error) if is_refusal(&error) => {
                refusal = Some(disk.naming(file)(error));
                None
            }
            read => read.map_err(disk.naming(file))?,
        };
        match read.map(|bytes| Owner::decode(&bytes)) {
            Some(Ok(Owner(owner, _))) if owner == name => is_known = true,
            Some(Ok(Owner(owner, _))) => {
                bail!(
                    "it holds the data of {owner}; mount the disk of {name} there, or an empty one"
                )
            }
            None | Some(Err(FormatError::Damaged)) => to_write.push(file),
            Some(Err(error)) => return Err(disk.naming(file)(error.into()).into()),
        }
    }
    // The error may pass, and the file then show another name.
    if let Some(error) = refusal.filter(|_| !is_known) {
        bail!("{error}; if that lasts and this is the disk of {name}, remove the file");
    }
    for file in to_write {
        match disk.save(file, &Owner(name.into(), FormatVersion::OLDEST)) {
            Err(error) if file == OWNER_FILE => return Err(error.into()),
            Err(error) => tracing::warn!(file, %error, "doing without"),
            Ok(()) => {}
        }
    }
    Ok(())
}

/// A key node has no stamps. Without its volume it would fill the folder beneath, and then report
/// keys as erased that the volume still has.
fn check_mounts(dir: &Path) -> Result<()> {
    let (disk, found): (&dyn Disk, _) = (&RealDisk::new(dir)?, Pin::of_mounts_in(dir)?.len());
    let before = disk.load_if_sound(MOUNTS_FILE)?.map_or(0, |Mounts(count)| count);
    if found < before {
        bail!(
            "{before} of its folders were mounts, and now {found} are; mount what is missing. If a \
             volume is gone for good, erase it, and remove the file `{MOUNTS_FILE}`"
        );
    } else if found > before
        && let Err(error) = disk.save(MOUNTS_FILE, &Mounts(found))
    {
        tracing::warn!(%error, "cannot note the mounts in `data_dir`");
    }
    Ok(())
}

/// The node's directories, and the folders in them that are mounts of their own.
#[derive(Default)]
pub struct Pins(Vec<Arc<Pin>>);

impl Pins {
    /// `folder` is pinned even if it is no mount, since it may get one later.
    pub fn open(&mut self, dir: &Path, folder: Option<&str>) -> Result<Arc<dyn Disk>> {
        let (mut disk, mut pins) = (RealDisk::new(dir)?, vec![Pin::new(dir)?]);
        if let Some(folder) = folder {
            pins.push(Pin::new(disk.folder(folder)?.path())?);
        }
        for pin in pins.into_iter().chain(Pin::of_mounts_in(dir)?).map(Arc::new) {
            self.0.push(pin.clone());
            disk = disk.within(pin);
        }
        Ok(Arc::new(disk))
    }

    pub async fn check(&self) -> Result<()> {
        let pins = self.0.clone();
        Ok(tokio::task::spawn_blocking(move || pins.iter().try_for_each(|pin| pin.check()))
            .await??)
    }

    pub async fn watch(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(CHECK_PINS_EVERY).await;
            self.check().await?;
        }
    }
}

/// Waits until the cluster has the newest format, and notes that in the directory.
pub async fn follow_format(config: &NodeConfig, member: &Member) -> Result<Infallible> {
    member.watch().wait_for(|view| view.format == FormatVersion::NEWEST).await?;
    // An earlier release looks only at the version in the file's head.
    let owner = Owner(config.name.clone(), FormatVersion::NEWEST).encode_as(FormatVersion::NEWEST);
    let owner = owner.expect("the newest version has every field");
    let path = config.data_dir.join(OWNER_FILE);
    let save = move || keyfall_disk::replace(&path, &owner);
    if let Err(error) = tokio::task::spawn_blocking(save).await? {
        tracing::warn!(%error, "cannot note the cluster's format in the data directory");
    }
    std::future::pending().await
}

/// Otherwise the lack would first show during a leak, when the sweep opens a segment.
fn check_direct_io(dir: &Path) -> Result<()> {
    let opened = RealDisk::read_only(dir)?.open(OWNER_FILE, Access::Direct);
    opened.map(drop).context("its file system has no direct I/O (O_DIRECT); use ext4 or XFS")
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    #[test]
    fn no_read_error_hands_a_disk_to_another_node() {
        for (has_spare, errors) in [(true, 1), (true, 2), (false, 1)] {
            let disk = MemoryDisk::new(1 << 20);
            check_owner(&disk, "first").unwrap();
            if !has_spare {
                disk.remove(SPARE_OWNER_FILE).unwrap();
            }
            let before = disk.files();
            disk.fail_next_reads(errors);
            assert!(check_owner(&disk, "second").is_err());
            assert_eq!(disk.files(), before);
            check_owner(&disk, "first").unwrap();
        }
    }

    #[test]
    fn a_bad_block_in_one_of_the_owners_files_stops_no_start() {
        for file in [OWNER_FILE, SPARE_OWNER_FILE] {
            let disk = MemoryDisk::new(1 << 20);
            check_owner(&disk, "first").unwrap();
            let before = disk.files();
            disk.spoil_block(file, 0);
            let disk = disk.power_loss(0);
            assert!(check_owner(&disk, "second").is_err());
            check_owner(&disk, "first").unwrap();
            assert_eq!(disk.files(), before);
        }
    }
}
