//! The calls to real disks that this process is waiting for. A disk that hangs gives no error, so
//! only their age shows it.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::{AsRawFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// In the order in which they began.
type Calls = BTreeMap<u64, (Instant, &'static str, Target)>;

pub(crate) enum Target {
    Open(RawFd),
    Named(PathBuf),
}

impl From<&fs::File> for Target {
    fn from(file: &fs::File) -> Self {
        Self::Open(file.as_raw_fd())
    }
}

impl From<&Path> for Target {
    fn from(path: &Path) -> Self {
        Self::Named(path.to_owned())
    }
}

fn calls_of_this_disk() -> MutexGuard<'static, Calls> {
    static CALLS: [Mutex<Calls>; 256] = [const { Mutex::new(Calls::new()) }; _];
    CALLS[usize::from(crate::numbers::current())].lock()
}

pub struct PendingCall {
    /// Such as "a sync of data/control/1/raft/3.log".
    pub what: String,
    pub age: Duration,
}

struct Listed(u64);

impl Drop for Listed {
    fn drop(&mut self) {
        calls_of_this_disk().remove(&self.0);
    }
}

pub(crate) fn watch<T>(
    kind: &'static str,
    target: impl Into<Target>,
    call: impl FnOnce() -> T,
) -> T {
    let _listed = {
        let (began, target, mut calls) = (Instant::now(), target.into(), calls_of_this_disk());
        let number = calls.last_key_value().map_or(0, |(last, _)| last + 1);
        calls.insert(number, (began, kind, target));
        Listed(number)
    };
    call()
}

/// The oldest call to this thread's disk that has not returned, if it began at least `least_age` ago.
pub fn oldest_call(least_age: Duration) -> Option<PendingCall> {
    // The lock keeps the call from ending, and so its file open.
    let calls = calls_of_this_disk();
    let (began, kind, target) = calls.values().next()?;
    let age = Some(began.elapsed()).filter(|age| *age >= least_age)?;
    let path = match target {
        Target::Open(file) => {
            fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_else(|_| "a file".into())
        }
        Target::Named(path) => path.clone(),
    };
    Some(PendingCall { what: format!("a {kind} of {}", path.display()), age })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_named_while_it_lasts() {
        let (folder, age) = (tempfile::tempdir().unwrap(), Duration::from_millis(50));
        let name = format!("a sync of {}", folder.path().canonicalize().unwrap().display());
        let is_named = || oldest_call(age).is_some_and(|call| call.what == name);
        watch("sync", &fs::File::open(&folder).unwrap(), || {
            // Another test's call may be older for a moment.
            assert!((0..200).inspect(|_| std::thread::sleep(age)).any(|_| is_named()));
            let of_another_disk = std::thread::spawn(move || {
                crate::work_for_disk(1);
                oldest_call(age)
            });
            assert!(of_another_disk.join().unwrap().is_none());
        });
        assert!(!is_named());
    }
}
