//! Keeps the fences in a file that never has to grow in a hurry, so a full disk can still store one.
//!
//! The file has two slots, which are overwritten by turns, so a torn write leaves the one before.

use std::cmp::max_by_key;
use std::io;

use keyfall_disk::{Access, BLOCK_BYTES, Disk, File, Format, FormatError, frame, unframe};
use serde::{Deserialize, Serialize};

use crate::fence::{FILE_NAME, Fences};
use crate::format::window::is_about_the_bytes;

/// The file's name until the first fence, so that a disk without any need not be read for them.
pub const RESERVE: &str = "fences.reserve";
/// What a first revocation adds, and more.
const SPARE_BYTES_PER_TENANT: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Slot {
    /// Counts the saves. Even ones go to the first slot.
    serial: u64,
    fences: Fences,
}

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFFS";
    const VERSION: u16 = 1;
}

pub struct FenceFile {
    /// Durable.
    saved: Slot,
    is_reserve: bool,
    /// Zero if there is no file yet, it has a bad block, or it is release 0.1.0's, which has no slots.
    slot_bytes: usize,
}

/// Control's view has every fence, and no record enters before a lease under that view.
fn unless_damaged<T: Default>(decoded: Result<T, FormatError>) -> io::Result<T> {
    match decoded {
        Err(FormatError::Damaged) => Ok(T::default()),
        other => Ok(other?),
    }
}

/// Blocks that the disk refuses read as zeroes, and so as damage. Also returns whether there was none.
fn read_what_is_left(file: &dyn File) -> io::Result<(Vec<u8>, bool)> {
    let (mut bytes, mut is_whole) = (vec![0; file.size()? as usize], true);
    for (block, offset) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        match file.read_at(block, offset) {
            Err(error) if is_about_the_bytes(&error) => {
                tracing::warn!(file = FILE_NAME, offset, %error, "a block cannot be read");
                is_whole = false;
            }
            other => _ = other?,
        }
    }
    Ok((bytes, is_whole))
}

impl FenceFile {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Self::read(disk).map_err(disk.naming(FILE_NAME))
    }

    fn read(disk: &dyn Disk) -> io::Result<Self> {
        let file = match disk.open(FILE_NAME, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let reserve = disk.open(RESERVE, Access::Cached).and_then(|file| file.size());
                let slot_bytes = reserve.unwrap_or(0) as usize / 2;
                return Ok(Self { saved: Slot::default(), is_reserve: true, slot_bytes });
            }
            other => other?,
        };
        // The last process may have died before its sync, or after one that failed.
        file.drop_cache()?;
        file.sync()?;
        let (bytes, is_whole) = read_what_is_left(&*file)?;
        if bytes.starts_with(&Fences::MAGIC) || !bytes.len().is_multiple_of(2 * BLOCK_BYTES) {
            let saved = Slot { serial: 0, fences: unless_damaged(Fences::decode(&bytes))? };
            return Ok(Self { saved, is_reserve: false, slot_bytes: 0 });
        }
        let (mut even, mut odd) = bytes.split_at(bytes.len() / 2);
        let (even, odd) = (unless_damaged(unframe(&mut even))?, unless_damaged(unframe(&mut odd))?);
        let saved = max_by_key(even, odd, |slot: &Slot| slot.serial);
        let slot_bytes = if is_whole { bytes.len() / 2 } else { 0 };
        Ok(Self { saved, is_reserve: false, slot_bytes })
    }

    pub fn fences(&self) -> &Fences {
        &self.saved.fences
    }

    /// Makes `fences` durable, and then room for each of so many tenants to be revoked.
    pub fn store(&mut self, disk: &dyn Disk, fences: &Fences, tenants: usize) -> io::Result<()> {
        let is_news = fences != self.fences();
        let slot = Slot { serial: self.saved.serial + u64::from(is_news), fences: fences.clone() };
        let bytes = frame(&slot);
        let roomy_bytes = bytes.len() + tenants * SPARE_BYTES_PER_TENANT;
        if is_news && bytes.len() > self.slot_bytes {
            self.is_reserve = false;
            self.replace(disk, &bytes, roomy_bytes)?;
        } else if is_news {
            self.overwrite(disk, &bytes, slot.serial % 2 * self.slot_bytes as u64)?;
        }
        self.saved = slot;
        if roomy_bytes > self.slot_bytes
            && let Err(error) = self.replace(disk, &bytes, 2 * roomy_bytes)
        {
            tracing::warn!(%error, "cannot reserve room for later fences");
        }
        Ok(())
    }

    fn file_name(&self) -> &'static str {
        if self.is_reserve { RESERVE } else { FILE_NAME }
    }

    fn overwrite(&mut self, disk: &dyn Disk, bytes: &[u8], offset: u64) -> io::Result<()> {
        let file = disk.open(self.file_name(), Access::Cached)?;
        file.write_at(bytes, offset)?;
        file.sync()?;
        if self.is_reserve {
            disk.rename(RESERVE, FILE_NAME)?;
            self.is_reserve = false;
        }
        disk.sync_dir()
    }

    fn replace(&mut self, disk: &dyn Disk, bytes: &[u8], least_bytes: usize) -> io::Result<()> {
        let mut slot = bytes.to_vec();
        slot.resize(least_bytes.next_multiple_of(BLOCK_BYTES), 0);
        let replaced = disk.replace_file(self.file_name(), &slot.repeat(2));
        // After an error the name may lead to either file.
        let size = disk.open(self.file_name(), Access::Cached).and_then(|file| file.size());
        if size.is_ok_and(|size| size == 2 * slot.len() as u64) {
            self.slot_bytes = slot.len();
        }
        replaced
    }
}
