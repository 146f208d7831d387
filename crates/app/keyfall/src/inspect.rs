//! `keyfall inspect`: what a storage node's files hold.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use keyfall_disk::{Disk, RealDisk};
use keyfall_member::{SUPERBLOCK_FILE, claim_file};
use keyfall_store::{Holding, segments_dir};

use crate::output::{self, Output};

pub fn holdings(data_dir: &Path) -> Result<Vec<Holding>> {
    let read = || {
        let holdings = keyfall_store::inspect(data_dir)?;
        ensure!(
            !holdings.is_empty() || is_in_place(data_dir)?,
            "no node has used its `segments`; mount that volume"
        );
        Ok(holdings)
    };
    read().with_context(|| {
        format!(
            "cannot inspect {}, which should be a storage node's data_dir or disk",
            data_dir.display()
        )
    })
}

/// A bare mount point must not pass for an erased disk. From format 5, each volume has a superblock.
/// Earlier formats left other files there, such as the fences.
fn is_in_place(data_dir: &Path) -> Result<bool> {
    let is_older = claim_file(data_dir)?.is_some_and(|claim| !claim.ends_with(SUPERBLOCK_FILE));
    let has_files =
        || RealDisk::read_only(&segments_dir(data_dir))?.list().map(|it| !it.is_empty());
    Ok(is_older && has_files()? || claim_file(&segments_dir(data_dir))?.is_some())
}

pub fn run(data_dir: &Path, out: Output) -> Result<()> {
    let holdings = holdings(data_dir)?;
    let row = |h: &Holding| {
        [h.tenant.clone(), h.key_version.to_string(), h.copies.to_string(), output::bytes(h.bytes)]
    };
    out.report(&holdings, || {
        output::table(["TENANT", "KEY VERSION", "COPIES", "SIZE"], holdings.iter().map(row))
    })
}
