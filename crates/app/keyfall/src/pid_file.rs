//! A pid file that is locked while its process lives, so a stale or reused pid is never believed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

/// The pid of a process that has its lock from before it restarted.
const HELD_BY: &str = "KEYFALL_PID_FILE_HELD_BY";

/// Holds `path` for as long as the returned file is open. `None` if this process holds it already.
pub fn claim(path: &Path) -> Result<Option<File>> {
    if std::env::var(HELD_BY) == Ok(std::process::id().to_string()) {
        return Ok(None);
    }
    let mut file = (File::options().write(true).create(true).truncate(false).open(path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).with_context(|| {
        format!("this node is already running; its pid is in {}", path.display())
    })?;
    file.set_len(0)?;
    writeln!(file, "{}", std::process::id())?;
    Ok(Some(file))
}

/// Keeps the lock while this process starts afresh with `environment`. In a gap the node would count as
/// stopped, so a second one could start, and a stop would miss it.
pub fn hand_over(
    file: &File,
    environment: &mut BTreeMap<OsString, OsString>,
) -> std::io::Result<()> {
    environment.insert(HELD_BY.into(), std::process::id().to_string().into());
    Ok(fcntl_setfd(file, FdFlags::empty())?)
}

/// The process that holds `path`, if any. Asking takes no lock.
pub fn holder(path: &Path) -> Result<Option<Pid>> {
    match File::open(path) {
        Ok(file) => {
            Ok(fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.and_then(|lock| lock.pid))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}
