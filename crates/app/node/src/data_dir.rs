//! What a node checks before it trusts its data directory.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail};
use keyfall_disk::{Access, Disk, Format, RealDisk};
use keyfall_proto::view::NodeKind;
use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const OWNER_FILE: &str = "owner";

/// The name of the node whose data this is. Another node would take its promises for its own.
#[derive(Serialize, Deserialize)]
struct Owner(String);

impl Format for Owner {
    const MAGIC: [u8; 4] = *b"KFOW";
    const VERSION: u16 = 1;
}

/// Keeps other processes out of the directory for as long as the returned handle is open.
pub fn claim(config: &NodeConfig) -> Result<File> {
    let dir = &config.data_dir;
    let claimed = lock(dir).and_then(|lock| {
        check_owner(dir, &config.name)?;
        if config.kind == NodeKind::Storage {
            check_direct_io(dir)?;
        }
        Ok(lock)
    });
    claimed.with_context(|| format!("cannot use {} as `data_dir`", dir.display()))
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

fn check_owner(dir: &Path, name: &str) -> Result<()> {
    let path = dir.join(OWNER_FILE);
    match Owner::load(&path) {
        Ok(Some(Owner(owner))) if owner == name => Ok(()),
        Ok(Some(Owner(owner))) => {
            bail!("it holds the data of {owner}; mount the disk of {name} there, or an empty one")
        }
        Err(error) if error.kind() != ErrorKind::InvalidData => Err(error.into()),
        Ok(None) | Err(_) => Ok(Owner(name.into()).save(&path)?),
    }
}

/// Otherwise the lack would first show during a leak, when the sweep opens a segment.
fn check_direct_io(dir: &Path) -> Result<()> {
    let opened = RealDisk::read_only(dir)?.open(OWNER_FILE, Access::Direct);
    opened.map(drop).context("its file system has no direct I/O (O_DIRECT); use ext4 or XFS")
}
