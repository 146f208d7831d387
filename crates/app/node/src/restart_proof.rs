//! Where a node keeps its restart proof: a private folder in memory, for one data directory and one boot.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use keyfall_disk::{Disk, RealDisk};

/// Names another folder in memory to take the place of both defaults.
const VARIABLE: &str = "KEYFALL_PROOF_DIR";
/// systemd makes this one for the node's user.
const SERVICE_FOLDER: &str = "/run/keyfall";
const SHARED_MEMORY: &str = "/dev/shm";
/// With the user's id, names the folder of all that user's proofs.
const USER_PREFIX: &str = "keyfall-";
/// Has the boot's id, a line break, and the data directory's path.
const ORIGIN: &str = "origin";
/// Has the boot clock's seconds when an unheld proof was first seen as it is, a line break, and its files' dates.
const SEEN: &str = "seen";
const UPTIME: &str = "/proc/uptime";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const TMPFS_MAGIC: u32 = 0x0102_1994;
const RAMFS_MAGIC: u32 = 0x8584_58f6;
/// A data directory that seems gone may be in another mount namespace, so its node gets time to restart.
const KEEP_ORPHANS_FOR: Duration = Duration::from_mins(10);

/// Keeps other processes out of the folder until it is dropped.
pub struct ProofFolder {
    pub disk: Arc<dyn Disk>,
    _lock: File,
}

impl ProofFolder {
    /// `None`, with a warning, if there is no safe place. Every crash then counts as a power cut.
    pub fn claim(data_dir: &Path, node: &str) -> Option<Self> {
        let mut causes = Vec::new();
        for place in places() {
            match Self::claim_in(&place, data_dir, node) {
                Ok(folder) => return Some(folder),
                Err(cause) => causes.push(format!("{}: {cause:#}", place.display())),
            }
        }
        tracing::warn!(
            causes = causes.join("; "),
            "no restart proof can be kept, so a crash will count as a power cut; \
             set {VARIABLE} to a tmpfs folder that outlives this process"
        );
        None
    }

    fn claim_in(place: &Path, data_dir: &Path, node: &str) -> Result<Self> {
        let data_dir = data_dir.canonicalize()?;
        // On a disk it could go back together with the data.
        let kind = rustix::fs::statfs(place)?.f_type as u32;
        ensure!([TMPFS_MAGIC, RAMFS_MAGIC].contains(&kind), "it is not in memory");
        ensure!(!place.canonicalize()?.starts_with(&data_dir), "it is inside `data_dir`");
        let own = place.join(format!("{USER_PREFIX}{}", rustix::process::geteuid().as_raw()));
        make_private(&own)?;
        remove_orphans(&own, KEEP_ORPHANS_FOR);
        let folder = own.join(prefix_for(&data_dir) + &short_hash(node.as_bytes()));
        make_private(&folder)?;
        let lock = File::open(&folder)?;
        lock.try_lock().context("another process has this node's proof")?;
        _ = fs::remove_file(folder.join(SEEN));
        let boot = fs::read_to_string(BOOT_ID).context("the boot has no id")?;
        let origin = [boot.trim().as_bytes(), b"\n", data_dir.as_os_str().as_bytes()].concat();
        if fs::read(folder.join(ORIGIN)).ok().as_ref() != Some(&origin) {
            fs::read_dir(&folder)?.try_for_each(|file| fs::remove_file(file?.path()))?;
            fs::write(folder.join(ORIGIN), origin)?;
        }
        Ok(Self { disk: Arc::new(RealDisk::new(&folder)?), _lock: lock })
    }
}

/// Erases the proof for `data_dir`, as a reboot does. Root erases any user's. False if there was none.
pub fn erase_restart_proof(data_dir: &Path) -> io::Result<bool> {
    places().iter().try_fold(false, |found, place| Ok(erase_in(place, data_dir)? || found))
}

fn erase_in(place: &Path, data_dir: &Path) -> io::Result<bool> {
    let prefix = prefix_for(&data_dir.canonicalize()?);
    let users = folders_in(place, USER_PREFIX);
    let proofs: Vec<_> = users.iter().flat_map(|user| folders_in(user, &prefix)).collect();
    proofs.iter().try_for_each(fs::remove_dir_all)?;
    Ok(!proofs.is_empty())
}

fn places() -> Vec<PathBuf> {
    match std::env::var_os(VARIABLE).filter(|place| !place.is_empty()) {
        Some(place) => vec![place.into()],
        None => vec![SERVICE_FOLDER.into(), SHARED_MEMORY.into()],
    }
}

/// Anybody may make names in shared memory, so one that is there already is checked.
fn make_private(folder: &Path) -> Result<()> {
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        made => made?,
    }
    let found = fs::symlink_metadata(folder)?;
    let is_own = found.is_dir() && found.uid() == rustix::process::geteuid().as_raw();
    ensure!(is_own && found.mode() & 0o077 == 0, "{} is not this user's alone", folder.display());
    Ok(())
}

/// Removes the proofs that nobody has held or written for `idle`, and whose data directories are gone.
fn remove_orphans(own: &Path, idle: Duration) {
    // The wall clock may have jumped, so this only saves a closer look at most proofs.
    let seems_idle = |path: &Path| {
        let written = fs::metadata(path).and_then(|it| it.modified());
        written.is_ok_and(|at| at.elapsed().is_ok_and(|since| since >= idle))
    };
    for folder in folders_in(own, "").into_iter().filter(|folder| seems_idle(folder)) {
        let origin = fs::read(folder.join(ORIGIN)).unwrap_or_default();
        let data_dir = origin.splitn(2, |byte| *byte == b'\n').nth(1).unwrap_or_default();
        if let Ok(false) = Path::new(std::ffi::OsStr::from_bytes(data_dir)).try_exists()
            && let Ok(lock) = File::open(&folder)
            && lock.try_lock().is_ok()
            && time_unchanged(&folder).is_ok_and(|time| time >= Some(idle))
        {
            _ = fs::remove_dir_all(&folder);
        }
    }
}

/// How long ago an earlier call found the proof as it is now, by the boot clock. `None` if none did.
fn time_unchanged(folder: &Path) -> Result<Option<Duration>> {
    let mut dates = BTreeMap::new();
    for file in fs::read_dir(folder)?.flatten().filter(|file| file.file_name() != SEEN) {
        dates.insert(file.file_name(), file.metadata()?.modified()?);
    }
    let dates = format!("{dates:?}");
    let uptime = fs::read_to_string(UPTIME)?;
    let now: u64 = uptime.split('.').next().unwrap_or_default().parse()?;
    let note = fs::read_to_string(folder.join(SEEN)).unwrap_or_default();
    if let Some((then, _)) = note.split_once('\n').filter(|(_, seen)| *seen == dates) {
        return Ok(Some(Duration::from_secs(now.saturating_sub(then.parse()?))));
    }
    fs::write(folder.join(SEEN), format!("{now}\n{dates}"))?;
    Ok(None)
}

/// Links are left out. A folder that cannot be read has none.
fn folders_in(parent: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    let wanted = entries.filter(|entry| {
        entry.file_name().as_bytes().starts_with(prefix.as_bytes())
            && entry.file_type().is_ok_and(|kind| kind.is_dir())
    });
    wanted.map(|entry| entry.path()).collect()
}

fn prefix_for(data_dir: &Path) -> String {
    short_hash(data_dir.as_os_str().as_bytes()) + "-"
}

fn short_hash(bytes: &[u8]) -> String {
    digest(&SHA256, bytes).as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;

    /// A place in memory, and a data directory.
    fn machine() -> (TempDir, TempDir) {
        (tempfile::tempdir_in(SHARED_MEMORY).unwrap(), tempfile::tempdir().unwrap())
    }

    fn claim((place, data): &(TempDir, TempDir)) -> Result<ProofFolder> {
        ProofFolder::claim_in(place.path(), data.path(), "storage-1")
    }

    fn leave_proof(machine: &(TempDir, TempDir)) -> PathBuf {
        let folder = claim(machine).unwrap();
        folder.disk.replace_file("proof", b"kept").unwrap();
        folder.disk.path().to_owned()
    }

    fn finds_proof(machine: &(TempDir, TempDir)) -> bool {
        claim(machine).unwrap().disk.read_file("proof").unwrap().is_some()
    }

    #[test]
    fn a_proof_lasts_until_it_is_erased_or_the_boot_is_another() {
        let machine = machine();
        leave_proof(&machine);
        assert!(finds_proof(&machine));
        assert!(erase_in(machine.0.path(), machine.1.path()).unwrap());
        assert!(!erase_in(machine.0.path(), machine.1.path()).unwrap());
        assert!(!finds_proof(&machine));
        let origin = leave_proof(&machine).join(ORIGIN);
        fs::write(&origin, [b"0", &fs::read(&origin).unwrap()[..]].concat()).unwrap();
        assert!(!finds_proof(&machine));
    }

    #[test]
    fn each_data_directory_has_a_proof_of_its_own_for_one_process_at_a_time() {
        let machine = machine();
        leave_proof(&machine);
        let _running = claim(&machine).unwrap();
        assert!(claim(&machine).is_err());
        let other = tempfile::tempdir().unwrap();
        let other = ProofFolder::claim_in(machine.0.path(), other.path(), "storage-1").unwrap();
        assert_eq!(other.disk.read_file("proof").unwrap(), None);
    }

    #[test]
    fn a_folder_that_others_could_have_written_is_not_used() {
        let machine = machine();
        let own = leave_proof(&machine).parent().unwrap().to_owned();
        assert_eq!(fs::metadata(&own).unwrap().mode() & 0o777, 0o700);
        fs::set_permissions(&own, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(claim(&machine).is_err());
        fs::set_permissions(&own, fs::Permissions::from_mode(0o700)).unwrap();
        let elsewhere = machine.0.path().join("elsewhere");
        fs::rename(&own, &elsewhere).unwrap();
        std::os::unix::fs::symlink(&elsewhere, &own).unwrap();
        assert!(claim(&machine).is_err());
    }

    #[test]
    fn a_place_that_is_not_in_memory_or_is_among_the_data_is_not_used() {
        let (place, data) = machine();
        let error = ProofFolder::claim_in(Path::new("/proc"), data.path(), "a").err().unwrap();
        assert!(error.to_string().contains("not in memory"), "{error}");
        assert!(ProofFolder::claim_in(place.path(), place.path(), "a").is_err());
    }

    #[test]
    fn a_proof_goes_once_its_data_directory_is_gone_and_it_has_long_been_unused() {
        let machine = machine();
        let (folder, running) = (leave_proof(&machine), claim(&machine));
        let survives = |idle| {
            remove_orphans(folder.parent().unwrap(), idle);
            folder.try_exists().unwrap()
        };
        fs::remove_dir(machine.1.path()).unwrap();
        assert!(survives(Duration::ZERO) && survives(Duration::ZERO), "its node runs");
        drop(running);
        assert!(survives(Duration::ZERO), "it is seen without its node for the first time");
        assert!(survives(KEEP_ORPHANS_FOR));
        fs::create_dir(machine.1.path()).unwrap();
        assert!(survives(Duration::ZERO), "its node may start again");
        fs::remove_dir(machine.1.path()).unwrap();
        fs::write(folder.join("later"), "").unwrap();
        assert!(survives(Duration::ZERO), "it was written since it was seen");
        assert!(!survives(Duration::ZERO));
    }

    #[test]
    fn a_jump_of_the_wall_clock_costs_no_proof_whose_data_directory_is_out_of_sight() {
        let machine = machine();
        let folder = leave_proof(&machine);
        fs::remove_dir(machine.1.path()).unwrap();
        let before_jump = std::time::SystemTime::now() - 2 * KEEP_ORPHANS_FOR;
        for _ in 0..3 {
            let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
            for path in files.chain([folder.clone()]) {
                File::open(path).unwrap().set_modified(before_jump).unwrap();
            }
            remove_orphans(folder.parent().unwrap(), KEEP_ORPHANS_FOR);
            assert!(folder.join("proof").try_exists().unwrap());
        }
    }
}
