//! Emptying, copying, damaging and filling a data directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use md5::{Digest, Md5};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rustix::fs::{SeekFrom, seek};
use tokio::process::Command;
use walkdir::WalkDir;

use super::execute;

const MEMORY_DISK_BYTES: u64 = 16 << 30;

/// The files under `dir` that are not empty, with their sizes. Its node may be running.
pub fn files(dir: &Path) -> Vec<(PathBuf, u64)> {
    let entries = WalkDir::new(dir)
        .sort_by_file_name()
        .into_iter()
        .flatten()
        .filter(|entry| entry.file_type().is_file());
    entries
        .filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len())))
        .filter(|file| file.1 > 0)
        .collect()
}

/// Of each file under `dir`, whose node must be stopped.
pub fn digests(dir: &Path) -> Result<BTreeMap<PathBuf, [u8; 16]>> {
    let digest = |(path, _): (PathBuf, u64)| {
        let bytes = read_without_tail_hole(&path)?;
        // Space that was only allocated stops being a hole once it has been read.
        let end = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        Ok((path, Md5::digest(&bytes[..end]).into()))
    };
    files(dir).into_iter().map(digest).collect()
}

/// Journals are made long in advance, and reading their holes would be most of the work.
pub fn read_without_tail_hole(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut file = File::open(path)?;
    let mut end = 0;
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start))?;
    }
    file.rewind()?;
    let mut bytes = Vec::with_capacity(end as usize);
    file.take(end).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Leaves the directory itself, which may be a mount point.
pub fn empty(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// Makes `to` hold just what `from` does.
pub async fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    empty(to)?;
    execute(Command::new("cp").arg("-a").arg(from.join(".")).arg(to)).await?.success().map(drop)
}

/// Draws a folder first, so that the few small files that matter most are hit as often as the many segments.
pub fn choose_file(dir: &Path, rng: &mut impl RngExt) -> Option<(PathBuf, u64)> {
    let files = files(dir);
    let mut folders: Vec<_> = files.iter().map(|(path, _)| path.parent()).collect();
    folders.sort();
    folders.dedup();
    let folder = folders.choose(rng).copied().flatten();
    let in_folder: Vec<_> = files.iter().filter(|(path, _)| path.parent() == folder).collect();
    in_folder.choose(rng).map(|file| (*file).clone())
}

/// Flips one bit of a random file, and says where.
pub fn flip_bit(dir: &Path, rng: &mut impl RngExt) -> Result<Option<(PathBuf, u64)>> {
    let Some((path, size)) = choose_file(dir, rng) else { return Ok(None) };
    let file = match File::options().read(true).write(true).open(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    // The zeroes that are written ahead of a log's end are of no interest.
    let mut end = size;
    while end > 0 {
        let (offset, mut around) = (rng.random_range(0..end), [0; 16]);
        if file.read_at(&mut around, offset)? > 0 && around != [0; 16] {
            file.write_all_at(&[around[0] ^ (1 << rng.random_range(0..8))], offset)?;
            return Ok(Some((path, offset)));
        }
        end = offset;
    }
    Ok(None)
}

/// Mounts a tmpfs over a stopped node's directory, with the same files. Its size can change under the node.
pub async fn move_to_memory(dir: &Path) -> Result<()> {
    let saved = tempfile::tempdir_in(dir.parent().context("a data directory has a parent")?)?;
    copy(dir, saved.path()).await?;
    empty(dir)?;
    mount(&["-t", "tmpfs", "-o", &format!("size={MEMORY_DISK_BYTES}"), "tmpfs"], dir).await?;
    copy(saved.path(), dir).await
}

/// Leaves no folder at `from`.
pub async fn move_mount(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    mount(&["--move", &from.to_string_lossy()], to).await?;
    Ok(fs::remove_dir(from)?)
}

/// Shrinks a tmpfs until it has about `free_bytes` left.
pub async fn fill(dir: &Path, free_bytes: u64) -> Result<()> {
    let mut outcome = Ok(());
    // The node may outgrow the new size before it is set.
    for slack_bytes in (0..16).map(|attempt| 4096 << attempt) {
        let space = rustix::fs::statvfs(dir)?;
        outcome = resize(
            dir,
            (space.f_blocks - space.f_bfree) * space.f_frsize + free_bytes + slack_bytes,
        )
        .await;
        if outcome.is_ok() {
            break;
        }
    }
    outcome
}

pub async fn free_space(dir: &Path) -> Result<()> {
    resize(dir, MEMORY_DISK_BYTES).await
}

async fn resize(dir: &Path, bytes: u64) -> Result<()> {
    mount(&["-o", &format!("remount,size={bytes}")], dir).await
}

async fn mount(args: &[&str], dir: &Path) -> Result<()> {
    execute(Command::new("mount").arg("--no-mtab").args(args).arg(dir)).await?.success().map(drop)
}
