//! Notices a folder that is older than the rest of the data directory, as on a volume of its own
//! that was reverted (rule 11). The counter in `member` speaks only for that file.
//!
//! A count is synced in the folder first, and then noted beside `member`. So the folder's is never lower.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use keyfall_disk::{Access, Disk, Format, Queue};
use keyfall_types::Incarnation;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::mark_file::MarkFile;
use crate::member::{Member, Shared};

/// In each folder that is stamped.
pub const STAMP_FILE: &str = "stamp";
/// As often as `member` is written. Besides, at each start, each clean stop and each disk proof.
const STAMPS_PER_LEASE: u32 = 5;
/// More stamps than a folder can be ahead of its note by, if that could not be written.
const ABOVE_ANY_FOLDER: u64 = 1 << 32;
const WENT_BACK: &str = "is older than the rest of the data directory";

/// Of a fixed length, so that it is written in place, on a full disk too.
#[derive(Serialize, Deserialize)]
struct Stamp {
    incarnation: [u8; 8],
    count: [u8; 8],
}

impl Format for Stamp {
    const MAGIC: [u8; 4] = *b"KFSP";
    const VERSION: u16 = 1;
}

impl Stamp {
    fn new(incarnation: Incarnation, count: u64) -> Self {
        Self { incarnation: u64::from(incarnation.0).to_le_bytes(), count: count.to_le_bytes() }
    }

    fn count(&self) -> u64 {
        u64::from_le_bytes(self.count)
    }

    /// Each start counts from above the one before. So a later incarnation with a higher count has
    /// stood in for the rest of the disk since, and the node's copies count again only once they are
    /// level. An earlier one's count may be from before a restore of control, and says nothing.
    fn is_behind(&self, other: &Self) -> bool {
        let [mine, theirs] = [self, other].map(|it| u64::from_le_bytes(it.incarnation));
        mine < theirs || self.count() < other.count()
    }

    fn write(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        match disk.open(name, Access::Cached) {
            Ok(file) => file.write_at(&self.encode(), 0).and_then(|()| file.sync()),
            Err(_) => disk.save(name, self),
        }
    }
}

pub(crate) struct StampedFolder {
    data_dir: Arc<dyn Disk>,
    note: String,
    folder: Arc<dyn Disk>,
    count: Mutex<u64>,
    /// The last count that this process has synced in the folder.
    written: AtomicU64,
    /// Stampings are numbered, so that all who wait for the next can share it.
    begun: AtomicU64,
    synced: tokio::sync::Mutex<u64>,
}

impl StampedFolder {
    /// It counts on from `floor`, which is above any count of an earlier start. A stamp that could
    /// not be read would otherwise be followed by a lower one.
    fn new(data_dir: Arc<dyn Disk>, name: &str, folder: Arc<dyn Disk>, floor: u64) -> Self {
        let (note, count) = (note_of(name), Mutex::new(floor));
        let (written, begun, synced) = Default::default();
        Self { data_dir, note, folder, count, written, begun, synced }
    }

    /// Counts on from above both stamps.
    fn recall(&self) {
        let noted = self.data_dir.load::<Stamp>(&self.note).ok().flatten();
        let found = self.folder.load::<Stamp>(STAMP_FILE).ok().flatten();
        let mut count = self.count.lock();
        *count = found.iter().chain(&noted).map(Stamp::count).fold(*count, u64::max);
    }

    fn advance(&self, incarnation: Incarnation) -> io::Result<()> {
        let mut count = self.count.lock();
        // To write over an old stamp would hide that the folder went back under the running node.
        let written = Stamp::new(incarnation, self.written.load(Ordering::SeqCst));
        let found = self.folder.load::<Stamp>(STAMP_FILE).ok().flatten();
        if written.count() > 0 && found.is_some_and(|found| found.is_behind(&written)) {
            return Err(went_back(&*self.folder));
        }
        *count += 1;
        let stamp = Stamp::new(incarnation, *count);
        stamp.write(&*self.folder, STAMP_FILE)?;
        // A try that failed, or an earlier process, may have left the file's name unsynced.
        if written.count() == 0 || written.count() + 1 != *count {
            self.folder.sync_dir()?;
        }
        self.written.store(*count, Ordering::SeqCst);
        stamp.write(&*self.data_dir, &self.note)
    }
}

fn note_of(name: &str) -> String {
    format!("{name}.{STAMP_FILE}")
}

/// A folder with no stamp may be from before format 4. `None` if a stamp does not read.
fn is_behind_note(
    (data_dir, note): (&dyn Disk, &str),
    (folder, stamp): (&dyn Disk, &str),
    incarnation: Incarnation,
) -> Option<bool> {
    let noted = data_dir.load::<Stamp>(note).ok()?;
    // A new incarnation relies on nothing that the folder should have.
    let noted = noted.filter(|it| it.incarnation == Stamp::new(incarnation, 0).incarnation);
    let Some(noted) = noted else { return Some(false) };
    Some(folder.load::<Stamp>(stamp).ok()?.is_none_or(|it| it.is_behind(&noted)))
}

/// A stamp that does not read costs no disk.
fn has_gone_back(
    note: (&dyn Disk, &str),
    stamp: (&dyn Disk, &str),
    incarnation: Incarnation,
) -> bool {
    is_behind_note(note, stamp, incarnation).unwrap_or(false)
}

/// A stamp that does not read now may do so at the check that follows.
pub(crate) fn may_have_gone_back(
    (data_dir, name): (&dyn Disk, &str),
    stamp: (&dyn Disk, &str),
    incarnation: Incarnation,
) -> bool {
    is_behind_note((data_dir, &note_of(name)), stamp, incarnation).unwrap_or(true)
}

fn went_back(folder: &dyn Disk) -> io::Error {
    let cause = format!("{} {WENT_BACK}", folder.path().display());
    io::Error::new(io::ErrorKind::Interrupted, cause)
}

/// For a folder that its node refills as it runs, so that another in its place needs no new
/// incarnation. Its count runs on through all of them. Every call blocks.
pub struct FolderStamp(StampedFolder);

impl FolderStamp {
    pub fn new(data_dir: Arc<dyn Disk>, name: &str, folder: Arc<dyn Disk>) -> Self {
        Self(StampedFolder::new(data_dir, name, folder, 0))
    }

    /// Whether another folder, or an older copy, is in the place of the one that was last stamped.
    pub fn is_swapped(&self) -> bool {
        let _not_being_written = self.0.count.lock();
        self.is_behind()
    }

    fn is_behind(&self) -> bool {
        let StampedFolder { data_dir, note, folder, .. } = &self.0;
        has_gone_back((&**data_dir, note), (&**folder, STAMP_FILE), Incarnation::FIRST)
    }

    /// Before a swapped folder is given anything. From then on the former counts as swapped too.
    pub fn note_stand_in(&self) -> io::Result<()> {
        // The usual case waits for no stamp's syncs.
        if !self.is_behind() {
            return Ok(());
        }
        let StampedFolder { data_dir, note, count, .. } = &self.0;
        let _not_being_written = count.lock();
        let Some(noted) = data_dir.load::<Stamp>(note)?.filter(|_| self.is_behind()) else {
            return Ok(());
        };
        Stamp::new(Incarnation::FIRST, noted.count() + ABOVE_ANY_FOLDER).write(&**data_dir, note)
    }

    /// Takes the folder that is there now for the node's own.
    pub fn renew(&self) -> io::Result<()> {
        self.0.recall();
        self.0.written.store(0, Ordering::SeqCst);
        self.0.advance(Incarnation::FIRST)
    }
}

impl Member {
    /// Fails with [`io::ErrorKind::Interrupted`] if the stamp at the path `stamp` in `folder` has gone
    /// back. The next start is then a new incarnation, unless the right folder came back meanwhile.
    pub async fn check_stamp(
        &self,
        data_dir: &Arc<dyn Disk>,
        name: &str,
        folder: &Arc<dyn Disk>,
        stamp: String,
    ) -> io::Result<()> {
        let (noted_in, note, incarnation) = (data_dir.clone(), note_of(name), self.incarnation());
        let advice = format!(
            "Mount the right folder. If only the file `{STAMP_FILE}` was deleted, delete {} too",
            data_dir.path().join(&note).display()
        );
        let is_old = move |folder: &dyn Disk| {
            Ok(has_gone_back((&*noted_in, &note), (folder, &stamp), incarnation))
        };
        let (looked_at, look) = (folder.clone(), is_old.clone());
        if !folder.run(Queue::Reads, move || look(&*looked_at)).await? {
            return Ok(());
        }
        // It may be what lies beneath a mount, and then perhaps on every node.
        // But it may hold revoked copies, so it waits no longer than it must.
        self.wait_beside_loss(folder, is_old, Duration::ZERO, WENT_BACK, &advice).await?;
        let member = self.clone();
        data_dir.run(Queue::Writes, move || member.disown_disk()).await;
        Err(went_back(&**folder))
    }

    /// Keeps `folder` stamped from now on, if it passes [`Self::check_stamp`].
    pub async fn stamp_folder(
        &self,
        data_dir: Arc<dyn Disk>,
        name: &str,
        folder: Arc<dyn Disk>,
    ) -> io::Result<()> {
        self.check_stamp(&data_dir, name, &folder, STAMP_FILE.into()).await?;
        let floor = self.shared.mark.as_ref().map_or(0, |mark| mark.counter().0);
        let stamped = Arc::new(StampedFolder::new(data_dir, name, folder, floor));
        let recalled = stamped.clone();
        stamped.data_dir.run(Queue::Writes, move || recalled.recall()).await;
        self.shared.stamp(&stamped).await;
        self.shared.stamped.lock().push(stamped.clone());
        self.spawn(|shared| async move {
            loop {
                // So a folder alone is noticed as soon as a whole disk that goes back.
                sleep(shared.view.load().settings.lease / STAMPS_PER_LEASE).await;
                shared.stamp(&stamped).await;
            }
        });
        Ok(())
    }

    /// Once this succeeds, a start notices any folder from before the call.
    pub async fn stamp_folders_now(&self) -> io::Result<()> {
        let all = self.shared.stamped.lock().clone();
        for stamped in &all {
            self.shared.try_stamp(stamped).await?;
        }
        Ok(())
    }
}

impl Shared {
    async fn try_stamp(&self, stamped: &Arc<StampedFolder>) -> io::Result<()> {
        let begun_before = stamped.begun.load(Ordering::SeqCst);
        let mut synced = stamped.synced.lock().await;
        if *synced <= begun_before {
            let number = stamped.begun.fetch_add(1, Ordering::SeqCst) + 1;
            let (incarnation, job) = (self.incarnation, stamped.clone());
            let (mark, superseded) = (self.mark.clone(), self.superseded.clone());
            let advance = move || match job.advance(incarnation) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                    let disowned = mark.as_ref().map(MarkFile::disown).transpose();
                    superseded.cancel();
                    disowned.and(Err(error))
                }
                advanced => advanced,
            };
            stamped.folder.run(Queue::Writes, advance).await?;
            *synced = number;
        }
        Ok(())
    }

    async fn stamp(&self, stamped: &Arc<StampedFolder>) {
        if let Err(error) = self.try_stamp(stamped).await {
            tracing::warn!(%error, folder = %stamped.folder.path().display(), "cannot stamp");
        }
    }

    pub(crate) async fn stamp_all(&self) {
        let all = std::mem::take(&mut *self.stamped.lock());
        for stamped in &all {
            self.stamp(stamped).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use keyfall_disk::MemoryDisk;

    use super::*;

    fn looks_old(stamped: &StampedFolder) -> bool {
        stamped.recall();
        let StampedFolder { data_dir, note, folder, .. } = stamped;
        has_gone_back((&**data_dir, note), (&**folder, STAMP_FILE), Incarnation::FIRST)
    }

    #[test]
    fn a_stamp_whose_name_was_never_synced_does_not_make_its_folder_look_old() {
        let stamped_on = |disk: MemoryDisk| {
            let folder = disk.folder("segments").unwrap();
            StampedFolder::new(Arc::new(disk), "segments", folder, 0)
        };
        let disk = MemoryDisk::new(1 << 20);
        let stamped = stamped_on(disk.clone());
        stamped.folder.create(STAMP_FILE, Access::Cached).unwrap();
        stamped.advance(Incarnation::FIRST).unwrap();
        assert!(!looks_old(&stamped_on(disk.synced_image())));
    }

    #[test]
    fn a_start_that_cannot_read_its_stamps_counts_on_from_above_them() {
        let disk = MemoryDisk::new(1 << 20);
        let start = |floor| {
            let folder = disk.folder("segments").unwrap();
            StampedFolder::new(Arc::new(disk.clone()), "segments", folder, floor)
        };
        let first = start(100);
        (0..3).for_each(|_| first.advance(Incarnation::FIRST).unwrap());
        let note = disk.files()[&first.note].clone();

        let second = start(200);
        disk.fail_reads(true);
        assert!(!looks_old(&second));
        disk.fail_reads(false);
        second.advance(Incarnation::FIRST).unwrap();
        // As if it had ended before it noted that stamp.
        second.data_dir.replace_file(&second.note, &note).unwrap();
        assert!(!looks_old(&start(300)));
    }

    #[test]
    fn a_stamp_that_is_written_in_place_outlasts_a_power_cut() {
        let disk = MemoryDisk::new(1 << 20);
        for count in 1..=2 {
            Stamp::new(Incarnation::FIRST, count).write(&disk, STAMP_FILE).unwrap();
            let image: &dyn Disk = &disk.synced_image();
            assert_eq!(image.load::<Stamp>(STAMP_FILE).unwrap().unwrap().count(), count);
        }
    }

    #[test]
    fn a_stand_ins_stamp_is_old_only_once_the_disk_itself_has_run_again() {
        let stand_in = Stamp::new(Incarnation(2), 200);
        assert!(!stand_in.is_behind(&Stamp::new(Incarnation::FIRST, 100)));
        assert!(stand_in.is_behind(&Stamp::new(Incarnation::FIRST, 300)));
    }
}
