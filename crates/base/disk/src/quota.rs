//! Makes a disk quota look like a full disk.
//!
//! `statvfs` does not show user, group or btrfs quotas, and a write beyond one gives `EDQUOT`. From the
//! first such error on, the bytes that the volume then called free count as taken. So what the node
//! frees afterwards shows as free, and nothing more does.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, Mode, OFlags, StatVfs};

use crate::Space;

const SMALLEST_TRIAL_BYTES: u64 = 256 << 10;
/// A trial may take the rest of the quota for a moment, so trials are rare.
const TRY_EVERY: Duration = Duration::from_secs(10);

/// By device. A quota binds the whole process, whichever handle met it.
static QUOTAS: Mutex<BTreeMap<u64, Quota>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Default)]
struct Quota {
    /// The volume calls them free, but the quota forbids them.
    forbidden_bytes: u64,
    last_trial: Option<Instant>,
}

impl Quota {
    fn apply_to(self, volume: Space) -> Space {
        Space { free_bytes: volume.free_bytes.saturating_sub(self.forbidden_bytes), ..volume }
    }

    /// The first trial finds a quota that was used up before the start. Later ones find one that was
    /// raised, or correct for other users of the volume, once the estimate is about to refuse writes.
    fn begin_trial(&mut self, volume: Space, now: Instant) -> bool {
        let is_due = self.last_trial.is_none_or(|last| {
            self.forbidden_bytes > 0 && self.is_tight(volume) && now >= last + TRY_EVERY
        });
        if is_due {
            self.last_trial = Some(now);
        }
        is_due
    }

    fn is_tight(self, volume: Space) -> bool {
        self.apply_to(volume).free_bytes < 4 * volume.headroom_bytes()
    }

    /// Doubles the estimate for as long as `take` gets that many bytes.
    fn after_trial(mut self, volume: Space, take: impl Fn(u64) -> io::Result<()>) -> Self {
        if self.forbidden_bytes == 0 && take(SMALLEST_TRIAL_BYTES).is_err_and(|it| is_quota(&it)) {
            self.forbidden_bytes = volume.free_bytes;
            return self;
        }
        while self.forbidden_bytes > 0 && self.is_tight(volume) {
            let doubled = (2 * self.apply_to(volume).free_bytes).max(SMALLEST_TRIAL_BYTES);
            let bytes = doubled.min(volume.free_bytes);
            if take(bytes.max(1)).is_err() {
                break;
            }
            self.forbidden_bytes = volume.free_bytes - bytes;
        }
        self
    }
}

fn is_quota(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::QuotaExceeded
}

fn space_in(stat: &StatVfs) -> Space {
    Space { total_bytes: stat.f_blocks * stat.f_frsize, free_bytes: stat.f_bavail * stat.f_frsize }
}

/// Turns a quota's refusal of a change to `file` into [`io::ErrorKind::StorageFull`], and notes the quota.
pub fn as_full(error: io::Error, file: impl AsFd) -> io::Error {
    if !is_quota(&error) {
        return error;
    }
    if let (Ok(stat), Ok(volume)) = (rustix::fs::fstat(&file), rustix::fs::fstatvfs(&file)) {
        let mut quotas = QUOTAS.lock();
        let quota = quotas.entry(stat.st_dev).or_default();
        (quota.forbidden_bytes, quota.last_trial) =
            (space_in(&volume).free_bytes, Some(Instant::now()));
    }
    io::Error::new(io::ErrorKind::StorageFull, error)
}

/// The same for a change to the names in `dir`.
pub fn as_full_in(error: io::Error, dir: &Path) -> io::Error {
    match is_quota(&error).then(|| std::fs::File::open(dir)) {
        Some(Ok(dir)) => as_full(error, dir),
        Some(Err(_)) => io::Error::new(io::ErrorKind::StorageFull, error),
        None => error,
    }
}

/// The space of the volume that holds `dir`, less what a quota is known to forbid.
pub fn space(dir: &Path, may_write: bool) -> io::Result<Space> {
    let (device, volume) = (rustix::fs::stat(dir)?.st_dev, space_in(&rustix::fs::statvfs(dir)?));
    let mut quotas = QUOTAS.lock();
    let quota = quotas.entry(device).or_default();
    let is_due = may_write && quota.begin_trial(volume, Instant::now());
    let before = *quota;
    // A volume that hangs must not hold up the others.
    drop(quotas);
    if !is_due {
        return Ok(before.apply_to(volume));
    }
    let after = before.after_trial(volume, |bytes| take_briefly(dir, bytes));
    let mut quotas = QUOTAS.lock();
    let quota = quotas.entry(device).or_default();
    // A refusal that came meanwhile is the later news.
    if quota.last_trial == before.last_trial {
        *quota = after;
    }
    Ok(quota.apply_to(volume))
}

/// The file has no name, so not even a crash leaves it behind.
fn take_briefly(dir: &Path, bytes: u64) -> io::Result<()> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR)?;
    Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, bytes)?)
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;
    use crate::{Disk, RealDisk};

    const MIB: u64 = 1 << 20;

    fn volume(free_mib: u64) -> Space {
        Space { total_bytes: 1600 * MIB, free_bytes: free_mib * MIB }
    }

    fn allowing(mib: u64) -> impl Fn(u64) -> io::Result<()> {
        move |bytes| if bytes <= mib * MIB { Ok(()) } else { Err(Errno::DQUOT.into()) }
    }

    #[test]
    fn a_quotas_refusal_is_a_full_disk_for_every_handle_on_the_volume() {
        let dir = tempfile::tempdir().unwrap();
        let disk = RealDisk::new(dir.path()).unwrap().folder("inner").unwrap();
        let before = disk.space().unwrap().free_bytes;
        assert_eq!(as_full_in(Errno::IO.into(), dir.path()).raw_os_error(), Some(5));
        let error = as_full_in(Errno::DQUOT.into(), dir.path());
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        assert!(error.to_string().contains("uota"), "{error}");
        // Other programs may free some of this volume meanwhile.
        assert!(disk.space().unwrap().free_bytes < before / 2);
    }

    #[test]
    fn a_quota_that_was_used_up_before_the_start_leaves_only_what_is_freed_later() {
        let quota = Quota::default().after_trial(volume(1000), allowing(0));
        let free_mib = [1000, 1009, 900].map(|mib| quota.apply_to(volume(mib)).free_bytes / MIB);
        assert_eq!(free_mib, [0, 9, 0]);
        let none = Quota::default().after_trial(volume(1000), allowing(1));
        assert_eq!(none.apply_to(volume(1000)), volume(1000));
    }

    #[test]
    fn trials_find_a_raised_quota_and_never_promise_more_than_it_allows() {
        let met = Quota { forbidden_bytes: 1000 * MIB, last_trial: None };
        // In the second case another user of the volume has taken 100 MiB since.
        for (free, allowed, found) in [(1000, 0, 0), (900, 9, 8), (1000, 5000, 512), (3, 9, 3)] {
            let quota = met.after_trial(volume(free), allowing(allowed));
            assert_eq!(quota.apply_to(volume(free)).free_bytes, found * MIB);
        }
    }

    #[test]
    fn after_the_first_trial_only_a_tight_quota_is_tried_and_rarely() {
        let (start, mut quota) = (Instant::now(), Quota::default());
        assert!(quota.begin_trial(volume(1), start));
        assert!(!quota.begin_trial(volume(1), start + TRY_EVERY));
        quota.forbidden_bytes = 1000 * MIB;
        assert!(!quota.begin_trial(volume(1000), start + TRY_EVERY / 2));
        assert!(!quota.begin_trial(volume(1500), start + TRY_EVERY));
        assert!(quota.begin_trial(volume(1000), start + TRY_EVERY));
    }
}
