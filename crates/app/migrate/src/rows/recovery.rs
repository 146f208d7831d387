//! Checks that fjall 3.1 leaves out when it opens a database. They read its files, so look at them
//! again when the pinned version changes. Numbers are little-endian.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek};
use std::path::{Path, PathBuf};

use keyfall_catalog::disk::damage;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// Numbers are skipped only by flushes and compactions.
const LARGEST_STEP: u64 = 1 << 24;
const KNOWN_FORMAT: u8 = 3;

pub fn prepare(database: &Path) -> io::Result<()> {
    check_version(database)?;
    for keyspace in if_present(fs::read_dir(database.join("keyspaces")))?.into_iter().flatten() {
        verify_manifest(&keyspace?.path())?;
    }
    let mut journals = journals(database)?;
    let active = journals.pop();
    for sealed in journals {
        if first_flaw(&sealed)?.is_some() {
            return Err(damage(sealed.display()));
        }
    }
    // A power cut can leave holes in the unsynced tail, which fjall would refuse as corruption.
    // Whether the cut loses anything that was synced is for the database's mark to say.
    if let Some(path) = active
        && let Some(flaw) = first_flaw(&path)?
    {
        let file = File::options().write(true).open(path)?;
        file.set_len(flaw)?;
        file.sync_all()?;
    }
    Ok(())
}

/// Comes first, since the other checks would take a later format for damage, and cut its journal.
fn check_version(database: &Path) -> io::Result<()> {
    match if_present(fs::read(database.join("version")))?.as_deref() {
        Some([b'F', b'J', b'L', KNOWN_FORMAT, ..]) => Ok(()),
        Some([b'F', b'J', b'L', later, ..]) if *later > KNOWN_FORMAT => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "its rows have fjall's format {later}, but this release reads {KNOWN_FORMAT}; \
                 upgrade Keyfall"
            ),
        )),
        None if fs::read_dir(database)?.next().is_none() => Ok(()),
        _ => Err(damage(format!("{} is missing or wrong", database.join("version").display()))),
    }
}

/// Oldest first. The last is the one being written.
fn journals(database: &Path) -> io::Result<Vec<PathBuf>> {
    let mut journals = BTreeMap::new();
    for entry in if_present(fs::read_dir(database))?.into_iter().flatten() {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl"));
        if let Some(number) = name.and_then(|name| name.parse::<u64>().ok()) {
            journals.insert(number, path);
        }
    }
    Ok(journals.into_values().collect())
}

/// fjall stores a checksum of its list of tables but never compares it, so a flipped bit there would
/// panic at every start, or hide a table. `current` is `version (8) | XXH3-128 of v<version> (16)`.
fn verify_manifest(keyspace: &Path) -> io::Result<()> {
    let Some(current) = if_present(fs::read(keyspace.join("current")))? else { return Ok(()) };
    let unsound = || damage(format!("the list of tables in {}", keyspace.display()));
    let (version, rest) = current.split_first_chunk().ok_or_else(unsound)?;
    let checksum = u128::from_le_bytes(*rest.first_chunk().ok_or_else(unsound)?);
    let manifest = fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*version))));
    match if_present(manifest)? {
        Some(bytes) if xxh3_128(&bytes) == checksum => Ok(()),
        _ => Err(unsound()),
    }
}

/// The offset from which a journal cannot be trusted.
///
/// No checksum covers a batch's number, and with a wrong one fjall skips the batch or applies it out
/// of order. Where two numbers do not ascend, either may be the wrong one.
fn first_flaw(path: &Path) -> io::Result<Option<u64>> {
    let mut journal = BufReader::with_capacity(1 << 16, File::open(path)?);
    // The last process may have ended because it could not sync this file.
    keyfall_disk::drop_cache(journal.get_ref())?;
    let length = journal.get_ref().metadata()?.len();
    let mut previous: Option<(u64, u64)> = None;
    let mut offset = 0;
    while offset < length {
        let number = match read_batch(&mut journal) {
            Ok(Found::Batch(number)) => number,
            Ok(Found::Padding) => break,
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            Ok(Found::Flaw) | Err(_) => return Ok(Some(offset)),
        };
        if let Some((before, its_offset)) = previous
            && !(1..LARGEST_STEP).contains(&number.wrapping_sub(before))
        {
            return Ok(Some(its_offset));
        }
        previous = Some((number, offset));
        offset = journal.stream_position()?;
    }
    Ok(None)
}

enum Found {
    Batch(u64),
    Padding,
    Flaw,
}

/// `01 | count (4) | number (8)`, the items, then `03 | XXH3-64 of the items (8) | "FJL" 03`. An item
/// is `02 | 10 bytes | key length (2) | 4 bytes | value length (4) | key | value`.
fn read_batch(journal: &mut impl Read) -> io::Result<Found> {
    let start: [u8; 13] = read(journal)?;
    if start[0] != 1 {
        return Ok(if start == [0; 13] { Found::Padding } else { Found::Flaw });
    }
    let mut hasher = Xxh3::new();
    let mut buffer = [0; 1024];
    for _ in 0..number(&start[1..5]) {
        let head: [u8; 21] = read(journal)?;
        if head[0] != 2 {
            return Ok(Found::Flaw);
        }
        hasher.update(&head);
        let mut left = number(&head[11..13]) + number(&head[17..]);
        while left > 0 {
            let piece = &mut buffer[..left.min(1024) as usize];
            journal.read_exact(piece)?;
            hasher.update(piece);
            left -= piece.len() as u64;
        }
    }
    let end: [u8; 13] = read(journal)?;
    let sound = end[0] == 3 && number(&end[1..9]) == hasher.digest() && end.ends_with(b"FJL\x03");
    Ok(if sound { Found::Batch(number(&start[5..])) } else { Found::Flaw })
}

fn read<const N: usize>(source: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    source.read_exact(&mut bytes).map(|()| bytes)
}

fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |sum, byte| sum << 8 | u64::from(*byte))
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
