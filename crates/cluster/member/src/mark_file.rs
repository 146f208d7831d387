//! The file that holds a node's incarnation and counter (rule 11).
//!
//! It has two slots, each `length (1) | encoded mark`, written in place by turns. So a torn write
//! spares the previous mark, and a full disk does not cost the node its lease. A second copy of each
//! slot follows, so that a bad block does not make the disk look old.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format, FormatError, Queue, is_refusal};
use keyfall_proto::lease::DiskMark;
use keyfall_types::{DiskCounter, Start, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::boot::Clocks;

const FILE_NAME: &str = "member";
const SLOT_BYTES: usize = 4096;
const PAIR_BYTES: u64 = 2 * SLOT_BYTES as u64;

#[derive(Serialize, Deserialize)]
struct Slot(DiskMark, #[serde(default, with = "keyfall_types::since_v4")] Option<Clocks>);

impl Format for Slot {
    const MAGIC: [u8; 4] = *b"KFMB";
    const VERSION: u16 = 1;
}

fn encode_slot(mark: DiskMark, clocks: Option<Clocks>) -> Vec<u8> {
    let mut bytes = Slot(mark, clocks).encode();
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

pub(crate) fn read_clocks(disk: &dyn Disk) -> io::Result<Option<Clocks>> {
    Ok(newest_slot(disk)?.and_then(|slot| slot.1))
}

fn newest_slot(disk: &dyn Disk) -> io::Result<Option<Slot>> {
    let file = match disk.open(FILE_NAME, Access::Cached) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        opened => opened.map_err(disk.naming(FILE_NAME))?,
    };
    let (mut slots, mut refusals) = (Vec::new(), Vec::new());
    for nth in 0..4 {
        let mut bytes = [0; SLOT_BYTES];
        match file.read_at(&mut bytes, nth * SLOT_BYTES as u64).map(|_| decode_slot(&bytes)) {
            Ok(Ok(slot)) => slots.push((nth % 2, slot)),
            Ok(Err(FormatError::Damaged)) => {}
            Ok(Err(error)) => return Err(error.into()),
            Err(error) => refusals.push((nth % 2, error)),
        }
    }
    // The error may pass, so it must not make the disk look old or empty.
    let has_copy = |turn| slots.iter().any(|(other, _)| *other == turn);
    match refusals.into_iter().find(|(turn, error)| !is_refusal(error) || !has_copy(*turn)) {
        Some((_, error)) => Err(disk.naming(FILE_NAME)(error)),
        None => Ok(slots.into_iter().map(|(_, slot)| slot).max_by_key(|slot| slot.0.counter)),
    }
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
    era: Start,
    slots: Arc<Mutex<Slots>>,
}

struct Slots {
    file: Arc<dyn File>,
    has_copies: bool,
    mark: DiskMark,
    /// The file has at least this counter.
    synced: DiskCounter,
    clocks: Option<Clocks>,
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
            let mut clocks = read_clocks(&*folder)?;
            if found.is_some_and(|found| found.era != mark.era) {
                clocks.iter_mut().for_each(|clocks| clocks.steady = Timestamp(0));
            }
            if kept.is_none() {
                folder.replace_file(FILE_NAME, &encode_slot(mark, clocks).repeat(4))?;
            }
            let file = folder.open(FILE_NAME, Access::Cached)?;
            // Earlier releases kept no copies, and a full disk goes on without.
            let has_copies =
                file.size()? >= 2 * PAIR_BYTES || file.allocate(2 * PAIR_BYTES).is_ok();
            let synced = kept.unwrap_or(mark).counter;
            io::Result::Ok(Slots { file, has_copies, mark, synced, clocks })
        };
        let slots = disk.run(Queue::Writes, open).await?;
        Ok(Self { disk: disk.clone(), era: mark.era, slots: Arc::new(Mutex::new(slots)) })
    }

    pub fn era(&self) -> Start {
        self.era
    }

    /// Each start begins far above the one before.
    pub fn counter(&self) -> DiskCounter {
        self.slots.lock().mark.counter
    }

    /// Syncs the next counter, and returns it. With no `clocks`, the last readings stay.
    /// Fails with [`io::ErrorKind::Interrupted`] if the file has gone back.
    pub async fn advance(&self, clocks: Option<Clocks>) -> io::Result<DiskCounter> {
        let (slots, disk) = (self.slots.clone(), self.disk.clone());
        let advance = move || {
            let mut slots = slots.lock();
            slots.clocks = clocks.or(slots.clocks);
            // The write would cover an old copy that has come into the same file.
            if read_disk_mark(&*disk).ok().flatten().is_some_and(|it| it.counter < slots.synced) {
                return Err(gone_back());
            }
            let counter = slots.advance()?;
            match slots.restore_if_lost(&*disk) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot check the file `{FILE_NAME}`"),
                Ok(()) => {}
            }
            Ok(counter)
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

/// The old copy stays, as the only sign that other files may have gone back too.
fn gone_back() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "an old copy has replaced it")
}

impl Slots {
    fn advance(&mut self) -> io::Result<DiskCounter> {
        let mark = DiskMark { counter: self.mark.counter.next(), ..self.mark };
        let (bytes, offset) =
            (encode_slot(mark, self.clocks), mark.counter.0 % 2 * SLOT_BYTES as u64);
        self.file.write_at(&bytes, offset)?;
        if self.has_copies {
            self.file.write_at(&bytes, PAIR_BYTES + offset)?;
        }
        self.file.sync()?;
        (self.mark, self.synced) = (mark, mark.counter);
        Ok(mark.counter)
    }

    /// The name may no longer lead to the open file, and the next start would find an empty disk.
    fn restore_if_lost(&mut self, disk: &dyn Disk) -> io::Result<()> {
        match read_disk_mark(disk)? {
            Some(found) if found == self.mark => Ok(()),
            Some(_) => Err(gone_back()),
            None => {
                tracing::warn!("the file `{FILE_NAME}` was deleted or emptied; writing it again");
                disk.replace_file(FILE_NAME, &encode_slot(self.mark, self.clocks).repeat(4))?;
                (self.file, self.has_copies) = (disk.open(FILE_NAME, Access::Cached)?, true);
                Ok(())
            }
        }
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
        era: Start(0),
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
        for slot in [1, 3] {
            disk.flip_bit(FILE_NAME, slot * SLOT_BYTES + 8, 0);
        }
        assert_eq!(read_disk_mark(&disk).unwrap().unwrap().counter, DiskCounter(2));
    }

    #[tokio::test]
    async fn a_small_file_that_cannot_be_read_is_named() {
        let (disk, _file) = marked_disk().await;
        disk.fail_reads(true);
        let disk: &dyn Disk = &disk;
        for error in [read_disk_mark(disk).err(), disk.load::<Slot>(FILE_NAME).err()] {
            assert!(error.unwrap().to_string().contains("member: "));
        }
    }

    #[tokio::test]
    async fn no_one_bad_block_hides_the_latest_counter_or_stops_a_start() {
        for block in 0..4 {
            let (disk, file) = marked_disk().await;
            let counter = file.advance(None).await.unwrap();
            disk.spoil_block(FILE_NAME, block * SLOT_BYTES);
            let disk: Arc<dyn Disk> = Arc::new(disk.power_loss(0));
            let found = read_disk_mark(&*disk).unwrap();
            assert_eq!(found.unwrap().counter, counter);
            let file = MarkFile::open(&disk, found, found.unwrap()).await.unwrap();
            assert_eq!(file.advance(None).await.unwrap(), counter.next());
        }
    }

    #[tokio::test]
    async fn a_mark_that_is_deleted_while_its_node_runs_is_back_after_a_renewal() {
        let (disk, file) = marked_disk().await;
        disk.remove(FILE_NAME).and_then(|()| disk.sync_dir()).unwrap();
        for _ in 0..2 {
            let counter = file.advance(None).await.unwrap();
            assert_eq!(read_disk_mark(&disk.synced_image()).unwrap().unwrap().counter, counter);
        }
    }

    #[tokio::test]
    async fn an_old_copy_that_is_written_in_place_is_noticed_and_stays() {
        let (disk, file) = marked_disk().await;
        let old = disk.files().remove(FILE_NAME).unwrap();
        file.advance(None).await.unwrap();
        disk.open(FILE_NAME, Access::Cached).unwrap().write_at(&old, 0).unwrap();
        for _ in 0..2 {
            assert_eq!(file.advance(None).await.unwrap_err().kind(), io::ErrorKind::Interrupted);
        }
        assert_eq!(read_disk_mark(&disk).unwrap(), Some(FIRST));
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
