//! A pid file that is locked while its process lives, so a stale or reused pid is never believed.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};

/// Holds `path` for as long as the returned file is open.
pub fn claim(path: &Path) -> Result<File> {
    let mut file = (File::options().write(true).create(true).truncate(false).open(path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).with_context(|| {
        format!("this node is already running; its pid is in {}", path.display())
    })?;
    file.set_len(0)?;
    writeln!(file, "{}", std::process::id())?;
    Ok(file)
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
