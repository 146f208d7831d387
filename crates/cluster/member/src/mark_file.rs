//! The file that holds a node's incarnation and counter (rule 11).
//!
//! It has two slots, each `length (1) | encoded mark`, written in place by turns. So a torn write
//! spares the previous mark, and a full disk does not cost the node its lease.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format, FormatError, Queue};
use keyfall_proto::lease::DiskMark;
use keyfall_types::{DiskCounter, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "member";
const SLOT_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Slot(
    DiskMark,
    /// The steady clock at the last renewal.
    #[serde(default, with = "keyfall_types::since_v4")]
    Option<Timestamp>,
);

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFMB";
    const VERSION: u16 = 1;
}

fn encode_slot(mark: DiskMark, steady: Option<Timestamp>) -> Vec<u8> {
    let mut bytes = Slot(mark, steady).encode();
    bytes.insert(0, u8::try_from(bytes.len()).expect("a mark takes a few dozen bytes"));
    bytes.resize(SLOT_BYTES, 0);
    bytes
}

fn decode_slot(bytes: &[u8]) -> Result<Slot, FormatError> {
    let body = bytes.split_first().and_then(|(length, rest)| rest.get(..usize::from(*length)));
    Slot::decode(body.ok_or(FormatError::Damaged)?)
}

/// The newest sound mark in a data directory. A disk without one counts as empty.
pub fn read_disk_mark(disk: &dyn Disk) -> io::Result<Option<DiskMark>> {
    Ok(newest_slot(disk)?.map(|slot| slot.0))
}

pub(crate) fn read_steady_clock(disk: &dyn Disk) -> io::Result<Option<Timestamp>> {
    Ok(newest_slot(disk)?.and_then(|slot| slot.1))
}

fn newest_slot(disk: &dyn Disk) -> io::Result<Option<Slot>> {
    let mut marks = Vec::new();
    let bytes = disk.read_file(FILE_NAME).map_err(disk.naming(FILE_NAME))?;
    for slot in bytes.unwrap_or_default().chunks(SLOT_BYTES) {
        match decode_slot(slot) {
            Ok(mark) => marks.push(mark),
            Err(FormatError::Damaged) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(marks.into_iter().max_by_key(|slot| slot.0.counter))
}

/// The nonce under which an empty disk registers, kept until the disk has its mark. A start that
/// ends in between leaves the next one to ask for the same answer, so the disk is not taken for lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct FirstNonce(u64);

impl Format for FirstNonce {
    const MAGIC: [u8; 4] = *b"KFNC";
    const VERSION: u16 = 1;
}

impl FirstNonce {
    const FILE_NAME: &str = "first-nonce";

    /// Returns an earlier start's nonce, or else stores this one.
    pub async fn recall_or_store(disk: &Arc<dyn Disk>, nonce: u64) -> io::Result<Option<u64>> {
        let folder = disk.clone();
        let recall = move || match folder.read_file(Self::FILE_NAME)?.map(|it| Self::decode(&it)) {
            Some(Ok(Self(earlier))) => Ok(Some(earlier)),
            _ => folder.save(Self::FILE_NAME, &Self(nonce)).map(|()| None),
        };
        disk.run(Queue::Writes, recall).await
    }

    pub async fn forget(disk: &Arc<dyn Disk>) -> io::Result<()> {
        let folder = disk.clone();
        disk.run(Queue::Writes, move || folder.remove(Self::FILE_NAME).map(drop)).await
    }
}

#[derive(Clone)]
pub(crate) struct MarkFile {
    disk: Arc<dyn Disk>,
    slots: Arc<Mutex<Slots>>,
}

struct Slots {
    file: Arc<dyn File>,
    mark: DiskMark,
    steady: Option<Timestamp>,
}

impl MarkFile {
    /// Opens the file, which holds `found`, and makes it hold `mark`.
    pub async fn open(
        disk: &Arc<dyn Disk>,
        found: Option<DiskMark>,
        mut mark: DiskMark,
    ) -> io::Result<Self> {
        // A new counter or era alone waits for the first advance, which works on a full disk too.
        let kept = found
            .filter(|found| mark == DiskMark { counter: mark.counter, era: mark.era, ..*found });
        // That advance must spare the slot with the counter that was found.
        mark.counter.0 += kept.map_or(0, |found| (found.counter.0 ^ mark.counter.0) % 2);
        let folder = disk.clone();
        let open = move || {
            let steady = read_steady_clock(&*folder)?;
            if kept.is_none() {
                folder.replace_file(FILE_NAME, &encode_slot(mark, steady).repeat(2))?;
            }
            folder.open(FILE_NAME, Access::Cached).map(|file| Slots { file, mark, steady })
        };
        let slots = disk.run(Queue::Writes, open).await?;
        Ok(Self { disk: disk.clone(), slots: Arc::new(Mutex::new(slots)) })
    }

    /// Syncs the next counter, and returns it. With no `steady`, the last reading stays.
    pub async fn advance(&self, steady: Option<Timestamp>) -> io::Result<DiskCounter> {
        let slots = self.slots.clone();
        let advance = move || {
            let mut slots = slots.lock();
            slots.steady = steady.or(slots.steady);
            slots.advance()
        };
        self.disk.run(Queue::Writes, advance).await
    }

    /// Also takes the counter back, so that control sees only an old copy of the disk that it knew.
    pub fn disown(&self) -> io::Result<DiskMark> {
        let mut slots = self.slots.lock();
        slots.mark = DiskMark { counter: DiskCounter(0), trusted: false, ..slots.mark };
        drop(slots);
        self.distrust()
    }

    /// Writes both slots, so that damage to one cannot bring the trust back.
    pub fn distrust(&self) -> io::Result<DiskMark> {
        let mut slots = self.slots.lock();
        slots.mark.trusted = false;
        slots.advance().and_then(|_| slots.advance()).map(|_| slots.mark)
    }
}

impl Slots {
    fn advance(&mut self) -> io::Result<DiskCounter> {
        let mark = DiskMark { counter: self.mark.counter.next(), ..self.mark };
        self.file
            .write_at(&encode_slot(mark, self.steady), mark.counter.0 % 2 * SLOT_BYTES as u64)?;
        self.file.sync()?;
        self.mark = mark;
        Ok(mark.counter)
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;
    use keyfall_proto::lease::ClusterId;
    use keyfall_types::Incarnation;

    use super::*;

    const FIRST: DiskMark = DiskMark {
        cluster: ClusterId(7),
        incarnation: Incarnation::FIRST,
        counter: DiskCounter(0),
        trusted: true,
        era: keyfall_types::Start(0),
    };

    async fn marked_disk() -> (MemoryDisk, MarkFile) {
        let disk = MemoryDisk::new(1 << 20);
        assert_eq!(read_disk_mark(&disk).unwrap(), None);
        let file = MarkFile::open(&(Arc::new(disk.clone()) as _), None, FIRST).await.unwrap();
        (disk, file)
    }

    #[tokio::test]
    async fn a_counter_outlasts_a_power_cut_and_a_torn_write_leaves_the_one_before() {
        let (disk, file) = marked_disk().await;
        for _ in 0..3 {
            file.advance(None).await.unwrap();
        }
        let disk = disk.synced_image();
        assert_eq!(read_disk_mark(&disk).unwrap().unwrap().counter, DiskCounter(3));
        disk.flip_bit(FILE_NAME, SLOT_BYTES + 8, 0);
        assert_eq!(read_disk_mark(&disk).unwrap().unwrap().counter, DiskCounter(2));
    }

    #[tokio::test]
    async fn a_small_file_that_cannot_be_read_is_named() {
        let (disk, _file) = marked_disk().await;
        disk.fail_next_reads(2);
        let disk: &dyn Disk = &disk;
        for error in [read_disk_mark(disk).err(), disk.load::<Slot>(FILE_NAME).err()] {
            assert!(error.unwrap().to_string().contains("member: "));
        }
    }

    #[tokio::test]
    async fn distrust_outlasts_damage_to_either_slot() {
        for offset in [0, SLOT_BYTES] {
            let (disk, file) = marked_disk().await;
            file.distrust().unwrap();
            disk.flip_bit(FILE_NAME, offset + 8, 0);
            assert!(!read_disk_mark(&disk).unwrap().unwrap().trusted);
        }
    }
}
