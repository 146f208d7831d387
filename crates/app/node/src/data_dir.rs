//! What a node checks before it trusts its data directory.

use std::convert::Infallible;
use std::fs::{File, Permissions, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keyfall_disk::{Access, AlignedBuffer, BLOCK_BYTES, Disk, Pin, RealDisk, check_host_has};
use keyfall_member::{SUPERBLOCK_FILE, Volumes, check_volumes, claim_file, needs_migration};
use keyfall_proto::view::NodeKind;
use keyfall_store::segments_dir;

use crate::NodeConfig;

const CHECK_PINS_EVERY: Duration = Duration::from_secs(1);
/// A disk that takes longer is checked as it is claimed, and must not keep the node's others down.
const MIGRATION_CHECK_LIMIT: Duration = Duration::from_secs(10);
const NEEDS_MIGRATION: &str = "its format is too old for this release, and nothing was changed. Stop every \
    node, and run `keyfall migrate --node FILE` with each node's keyfall.toml, or `keyfall migrate \
    --dir D` for a cluster on one machine";

/// Keeps a node with several disks from starting any of them before its migration.
pub(crate) async fn refuse_if_unmigrated(dir: &Path) -> Result<()> {
    let path = dir.to_owned();
    let check = tokio::task::spawn_blocking(move || needs_migration(&RealDisk::read_only(&path)?));
    if let Ok(Ok(Ok(true))) = tokio::time::timeout(MIGRATION_CHECK_LIMIT, check).await {
        bail!("cannot use {} as `data_dir`: {NEEDS_MIGRATION}", dir.display());
    }
    Ok(())
}

/// Keeps other processes out of the directory for as long as the returned handle is open.
pub fn claim(config: &NodeConfig) -> Result<(File, Volumes)> {
    let dir = &config.data_dir;
    let is_further_disk = config.disks.values().any(|disk| disk == dir);
    let claimed = check_host_has(dir).map_err(Into::into).and_then(|()| lock(dir)).and_then(|lock| {
        // A further disk follows its node, whose own directory has the mark of the migration.
        if !is_further_disk && needs_migration(&RealDisk::read_only(dir)?)? {
            bail!(NEEDS_MIGRATION);
        }
        if config.kind == NodeKind::Storage {
            let check = || check_volumes(&RealDisk::read_only(dir)?, &config.name, config.kind);
            crate::btrfs::turn_copy_on_write_off(dir, || check().is_ok());
        }
        let volumes = Volumes::open(Arc::new(RealDisk::new(dir)?), &config.name, config.kind)?;
        if let Err(cause) = lock.set_permissions(Permissions::from_mode(0o700)) {
            tracing::warn!(%cause, "cannot make `data_dir` private; give it to the node's user");
        }
        if config.kind == NodeKind::Storage {
            check_direct_io(dir)?;
        }
        Ok((lock, volumes))
    });
    let what = if is_further_disk { "a disk" } else { "`data_dir`" };
    claimed.with_context(|| format!("cannot use {} as {what}", dir.display()))
}

/// Refuses a new key node a volume on which it could erase no key. One that has run must still start,
/// so that it can answer a leak.
pub fn refuse_copy_on_write(config: &NodeConfig) -> Result<()> {
    // A folder that cannot be read is refused later, with better advice.
    let is_new = |_: &_| matches!(claim_file(&config.data_dir), Ok(None));
    let Some(root_key) = config.root_key.clone().filter(is_new) else { return Ok(()) };
    let paths = [config.data_dir.join("keys"), root_key];
    paths.iter().try_for_each(|path| check_erases_keys(path, "give --allow-copy-on-write"))
}

/// `path` need not exist yet. `way_around` is how the operator overrides this.
pub(crate) fn check_erases_keys(path: &Path, way_around: &str) -> Result<()> {
    let path = std::path::absolute(path)?;
    let found = path.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_default();
    ensure!(
        keyfall_disk::overwrites_in_place(&found)?,
        "{} is on a file system that may keep an erased key, as copy-on-write ones do. Use XFS, or \
         ext4 without data=journal and inline_data. To accept that risk, {way_around}",
        path.display()
    );
    Ok(())
}

/// What keeps the node from following a volume that is replaced while it runs, with the advice.
pub(crate) fn mount_warning(config: &NodeConfig, data_dir: &dyn Disk) -> Option<String> {
    if data_dir.site().is_none() {
        return Some(
            "It cannot read its mounts, so it would start on a bare mount point. Give it /proc."
                .into(),
        );
    }
    let further_disk = config.disks.values().find(|disk| **disk == config.data_dir);
    let dir = further_disk.or(config.backup.as_ref().map(|backup| &backup.dir))?;
    let point = keyfall_disk::held_mount_point(dir)?;
    Some(format!(
        "It cannot see another volume at {point}, since its unit binds {}. Name {point} in the unit's \
         `ReadWritePaths` instead, and restart the node.",
        dir.display(),
        point = point.display()
    ))
}

fn lock(dir: &Path) -> Result<File> {
    keyfall_disk::create_dir(dir)?;
    let handle = File::open(dir)?;
    match handle.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another Keyfall node is using it; give each node its own")
        }
        locked => Ok(locked.map(|()| handle)?),
    }
}

/// The node's directories, and the folders in them that are mounts of their own.
#[derive(Default)]
pub struct Pins(Vec<Arc<Pin>>);

impl Pins {
    /// Each of `folders` is pinned even if it is no mount, since it may get one later.
    pub fn open(&mut self, dir: &Path, folders: &[&str]) -> Result<Arc<dyn Disk>> {
        let (mut disk, mut pins) = (RealDisk::new(dir)?, vec![Pin::new(dir)?]);
        for folder in folders {
            let pin = Pin::new(disk.folder(folder)?.path())?;
            // If `keys/` is deleted on every voter, their memory has the last copies.
            pins.push(if *folder == "keys" { pin.outlasting_deletion() } else { pin });
        }
        for pin in pins.into_iter().chain(Pin::of_mounts_in(dir)?).map(Arc::new) {
            self.0.push(pin.clone());
            disk = disk.within(pin);
        }
        Ok(Arc::new(disk))
    }

    pub async fn check(&self) -> Result<()> {
        let pins = self.0.clone();
        Ok(tokio::task::spawn_blocking(move || {
            pins.iter().try_for_each(|pin| pin.check_with_mounts())
        })
        .await??)
    }

    pub async fn watch(&self) -> Result<Infallible> {
        loop {
            tokio::time::sleep(CHECK_PINS_EVERY).await;
            self.check().await?;
        }
    }
}

/// Otherwise the lack would first show during a leak, when the sweep opens a segment.
fn check_direct_io(dir: &Path) -> Result<()> {
    let disk = RealDisk::read_only(dir)?;
    let open = |file: &Path| {
        Ok::<_, anyhow::Error>(
            disk.open(&file.strip_prefix(dir)?.to_string_lossy(), Access::Direct)?,
        )
    };
    let file = open(&claim_file(dir)?.context("its files have gone")?)
        .context("its file system has no direct I/O (O_DIRECT); use ext4 or XFS")?;
    // The segments may have a volume of their own.
    let file = open(&segments_dir(dir).join(SUPERBLOCK_FILE)).unwrap_or(file);
    // A block that cannot be read is no reason to refuse the whole disk.
    match file.read_at(&mut AlignedBuffer::new(BLOCK_BYTES), BLOCK_BYTES as u64) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            bail!(
                "its sectors are too large for direct I/O; use a device with sectors of at most 4 KiB"
            )
        }
        _ => Ok(()),
    }
}
