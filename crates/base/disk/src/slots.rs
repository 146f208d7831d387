//! A small file that is overwritten in place, so that a full disk can still change it.
//!
//! It has two slots of whole blocks, which are written by turns, so a torn write leaves the value before.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;

use crate::{Access, BLOCK_BYTES, Disk, File, Format, FormatError, frame, is_refusal, unframe};

const TURNS: usize = 2;

/// A value that is kept in a [`SlotFile`].
pub trait Slotted: Format {
    /// How often the pair of slots is repeated. With two, one bad block cannot hide the newest value.
    const COPIES: usize = 1;

    /// Grows by one with each write that succeeds. Even ones go to the first slot.
    fn serial(&self) -> u64;
}

pub struct SlotFile<T> {
    file: Arc<dyn File>,
    slot_bytes: usize,
    value: PhantomData<fn(T) -> T>,
}

pub struct Slots<T> {
    /// `None` if no slot is sound.
    pub newest: Option<T>,
    /// The disk refused a slot that has no sound copy, and that may hold a newer value.
    pub refusal: Option<io::Error>,
}

impl<T: Slotted> SlotFile<T> {
    /// `None` if there is no such file.
    pub fn open(disk: &dyn Disk, name: &str) -> io::Result<Option<Self>> {
        let file = match disk.open(name, Access::Cached) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let slot_bytes = (file.size()? as usize / TURNS / T::COPIES).next_multiple_of(BLOCK_BYTES);
        Ok(Some(Self { file, slot_bytes, value: PhantomData }))
    }

    /// Durably replaces the file by one with `value` in every slot, and `spare_bytes` to grow into.
    pub fn create(disk: &dyn Disk, name: &str, value: &T, spare_bytes: usize) -> io::Result<Self> {
        let mut slot = frame(value);
        slot.resize((slot.len() + spare_bytes).next_multiple_of(BLOCK_BYTES), 0);
        disk.replace_file(name, &slot.repeat(TURNS * T::COPIES))?;
        let file = disk.open(name, Access::Cached)?;
        Ok(Self { file, slot_bytes: slot.len(), value: PhantomData })
    }

    /// Fails on a later format, and on an error that is not about the file's own blocks.
    pub fn read(&self) -> io::Result<Slots<T>> {
        let (mut sound, mut refusals) = (Vec::new(), Vec::new());
        for nth in 0..TURNS * T::COPIES {
            let (mut bytes, mut refusal) = (vec![0; self.slot_bytes], None);
            let offsets = ((nth * self.slot_bytes) as u64..).step_by(BLOCK_BYTES);
            for (block, offset) in bytes.chunks_mut(BLOCK_BYTES).zip(offsets) {
                match self.file.read_at(block, offset) {
                    // It may lie beyond the value.
                    Err(error) if is_refusal(&error) => refusal = Some((nth % TURNS, error)),
                    read => _ = read?,
                }
            }
            match unframe::<T>(&mut &bytes[..]) {
                Ok(value) => sound.push((nth % TURNS, value)),
                Err(FormatError::Damaged) => refusals.extend(refusal),
                Err(later) => return Err(later.into()),
            }
        }
        refusals.retain(|(turn, _)| sound.iter().all(|(other, _)| other != turn));
        Ok(Slots {
            newest: sound.into_iter().map(|(_, value)| value).max_by_key(T::serial),
            refusal: refusals.pop().map(|(_, error)| error),
        })
    }

    /// Whether a slot holds `value`, and `spare_bytes` more.
    pub fn fits(&self, value: &T, spare_bytes: usize) -> bool {
        frame(value).len() + spare_bytes <= self.slot_bytes
    }

    /// Syncs a value that [fits](Self::fits).
    pub fn write(&self, value: &T) -> io::Result<()> {
        let mut bytes = frame(value);
        assert!(bytes.len() <= self.slot_bytes, "the value would spill into the other slot");
        // To change part of a block the kernel reads it first, so a bad one can only be written whole.
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for copy in 0..T::COPIES {
            let nth = copy * TURNS + (value.serial() % TURNS as u64) as usize;
            self.file.write_at(&bytes, (nth * self.slot_bytes) as u64)?;
        }
        self.file.sync()
    }
}

#[cfg(all(test, feature = "memory"))]
mod tests {
    use serde::{Deserialize, Serialize};

    use super::*;
    use crate::MemoryDisk;

    const NAME: &str = "count";

    #[derive(Serialize, Deserialize)]
    struct Count(u64);

    impl Format for Count {
        const MAGIC: [u8; 4] = *b"TEST";
        const VERSION: u16 = 1;
    }

    impl Slotted for Count {
        const COPIES: usize = 2;

        fn serial(&self) -> u64 {
            self.0
        }
    }

    fn counted_to(last: u64) -> MemoryDisk {
        let disk = MemoryDisk::new(1 << 20);
        let file = SlotFile::create(&disk, NAME, &Count(0), 0).unwrap();
        disk.set_capacity(0);
        (1..=last).for_each(|count| file.write(&Count(count)).unwrap());
        disk.synced_image()
    }

    fn read(disk: &MemoryDisk) -> (Option<u64>, bool) {
        let slots = SlotFile::<Count>::open(disk, NAME).unwrap().unwrap().read().unwrap();
        (slots.newest.map(|count| count.0), slots.refusal.is_some())
    }

    #[test]
    fn a_value_outlasts_a_power_cut_and_a_torn_write_leaves_the_one_before() {
        let disk = counted_to(3);
        assert_eq!(read(&disk), (Some(3), false));
        [1, 3].into_iter().for_each(|slot| disk.flip_bit(NAME, slot * BLOCK_BYTES + 8, 0));
        assert_eq!(read(&disk), (Some(2), false));
    }

    #[test]
    fn one_bad_block_hides_nothing_and_a_slot_without_a_copy_is_reported() {
        for block in 0..4 {
            let disk = counted_to(3);
            disk.spoil_block(NAME, block * BLOCK_BYTES);
            assert_eq!(read(&disk.power_loss(0)), (Some(3), false));
        }
        let disk = counted_to(2);
        disk.fail_next_reads(3);
        assert_eq!(read(&disk), (Some(1), true));
    }
}
