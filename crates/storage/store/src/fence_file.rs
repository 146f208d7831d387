//! Keeps the fences in a file that never has to grow in a hurry, so a full disk can still store one.

use std::io;

use keyfall_disk::{Access, BLOCK_BYTES, Disk, Format, SlotFile, Slotted, frame};
use serde::{Deserialize, Serialize};

use crate::fence::{FILE_NAME, Fences};

/// The file's name until the first fence, so that a disk without any need not be read for them.
pub const RESERVE: &str = "fences.reserve";
/// What a first revocation adds, and more.
const SPARE_BYTES_PER_TENANT: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Slot {
    serial: u64,
    fences: Fences,
}

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFFS";
    const VERSION: u16 = 1;
}

impl Slotted for Slot {
    fn serial(&self) -> u64 {
        self.serial
    }
}

pub struct FenceFile {
    /// Durable.
    saved: Slot,
    is_reserve: bool,
    /// The file has a bad block, or has no slots.
    must_be_replaced: bool,
}

/// A file that has only ever been replaced whole, or `None` if it has slots.
fn read_unslotted(disk: &dyn Disk, size: u64) -> io::Result<Option<Fences>> {
    if size.is_multiple_of(2 * BLOCK_BYTES as u64) {
        return Ok(None);
    }
    Ok(Some(disk.load_if_sound(FILE_NAME)?.unwrap_or_default()))
}

impl FenceFile {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        Self::read(disk).map_err(disk.naming(FILE_NAME))
    }

    /// Damage costs nothing: control's view has every fence, and no record enters before a lease
    /// under that view.
    fn read(disk: &dyn Disk) -> io::Result<Self> {
        let Some(slots) = SlotFile::<Slot>::open(disk, FILE_NAME)? else {
            return Ok(Self { saved: Slot::default(), is_reserve: true, must_be_replaced: false });
        };
        // The last process may have died before its sync, or after one that failed.
        let file = disk.open(FILE_NAME, Access::Cached)?;
        file.drop_cache()?;
        file.sync()?;
        if let Some(fences) = read_unslotted(disk, file.size()?)? {
            let saved = Slot { serial: 0, fences };
            return Ok(Self { saved, is_reserve: false, must_be_replaced: true });
        }
        let slots = slots.read()?;
        if let Some(error) = &slots.refusal {
            tracing::warn!(file = FILE_NAME, %error, "a block cannot be read");
        }
        let (saved, must_be_replaced) = (slots.newest.unwrap_or_default(), slots.refusal.is_some());
        Ok(Self { saved, is_reserve: false, must_be_replaced })
    }

    pub fn fences(&self) -> &Fences {
        &self.saved.fences
    }

    /// Makes `fences` durable, and then reserves space for each of so many tenants to be revoked.
    pub fn store(&mut self, disk: &dyn Disk, fences: &Fences, tenants: usize) -> io::Result<()> {
        if fences != self.fences() {
            let slot = Slot { serial: self.saved.serial + 1, fences: fences.clone() };
            match self.file_for(disk, &slot, 0)? {
                Some(file) => self.overwrite(disk, &file, &slot)?,
                None => {
                    self.is_reserve = false;
                    self.replace(disk, &slot, tenants * SPARE_BYTES_PER_TENANT)?;
                }
            }
            self.saved = slot;
        }
        let (slot, spare_bytes) = (self.saved.clone(), tenants * SPARE_BYTES_PER_TENANT);
        let reserved = match self.file_for(disk, &slot, spare_bytes) {
            Ok(None) => self.replace(disk, &slot, frame(&slot).len() + 2 * spare_bytes),
            found => found.map(drop),
        };
        if let Err(error) = reserved {
            tracing::warn!(%error, "cannot reserve space for later fences");
        }
        Ok(())
    }

    fn file_name(&self) -> &'static str {
        if self.is_reserve { RESERVE } else { FILE_NAME }
    }

    /// `None` unless the file can take `slot` in place, and `spare_bytes` more.
    fn file_for(
        &self,
        disk: &dyn Disk,
        slot: &Slot,
        spare_bytes: usize,
    ) -> io::Result<Option<SlotFile<Slot>>> {
        let file = SlotFile::open(disk, self.file_name())?;
        Ok(file.filter(|file| !self.must_be_replaced && file.fits(slot, spare_bytes)))
    }

    fn overwrite(&mut self, disk: &dyn Disk, file: &SlotFile<Slot>, slot: &Slot) -> io::Result<()> {
        file.write(slot)?;
        if self.is_reserve {
            disk.rename(RESERVE, FILE_NAME)?;
            self.is_reserve = false;
        }
        disk.sync_dir()
    }

    fn replace(&mut self, disk: &dyn Disk, slot: &Slot, spare_bytes: usize) -> io::Result<()> {
        SlotFile::create(disk, self.file_name(), slot, spare_bytes)?;
        self.must_be_replaced = false;
        Ok(())
    }
}
