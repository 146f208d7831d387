//! Notices a volume that is older than the data directory, or is another one in its place (rule 11).
//!
//! A stamp is synced in the volume first, and then noted in the data directory. So the volume's is never lower.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Disk, SlotFile};
use keyfall_types::{DiskCounter, Incarnation, VolumeId};
use parking_lot::Mutex;

use super::superblock::Note;
use super::{SUPERBLOCK_FILE, Stamp, Superblock, VolumeKind, Volumes, format_4, ownership};

/// More stamps than a volume can be ahead of its note by, if that could not be written.
const ABOVE_ANY_VOLUME: u64 = 1 << 32;
pub(super) const WENT_BACK: &str = "is older than the rest of the data directory";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    Current,
    /// It is an old copy, or another volume, or empty.
    Behind,
    /// Its superblock does not read, which costs no disk.
    Unknown,
}

#[derive(Clone, Copy)]
pub(super) enum Reading {
    Missing,
    Unreadable,
    Found(Stamp, Option<VolumeId>),
}

impl Stamp {
    /// Each start counts from above the one before. So a later incarnation with a higher counter has
    /// stood in for the rest of the disk since, and the node's copies count again only once they are
    /// level. An earlier one's counter may be from before a restore of control, and says nothing.
    pub(super) fn is_behind(self, other: Self) -> bool {
        self.incarnation < other.incarnation || self.counter < other.counter
    }
}

impl Note {
    /// That shows even if the superblock does not read.
    pub(super) fn is_of_another_file(self, data_dir: &dyn Disk, kind: VolumeKind) -> bool {
        let name = format!("{}/{SUPERBLOCK_FILE}", kind.path(self.stamp.incarnation));
        self.file.zip(data_dir.file_id(&name)).is_some_and(|(noted, file)| noted != file)
    }

    fn judge(self, reading: Reading) -> Age {
        match reading {
            Reading::Missing => Age::Behind,
            Reading::Unreadable => Age::Unknown,
            Reading::Found(stamp, volume) => {
                let is_other = self.volume.zip(volume).is_some_and(|(noted, it)| noted != it);
                if is_other || stamp.is_behind(self.stamp) { Age::Behind } else { Age::Current }
            }
        }
    }
}

pub(super) fn went_back(folder: &dyn Disk) -> io::Error {
    let cause = format!("{} {WENT_BACK}", folder.path().display());
    io::Error::new(io::ErrorKind::Interrupted, cause)
}

impl Volumes {
    /// A key node refills `keys/` as it runs, so that volume's counter runs on through every incarnation.
    fn incarnation_of(&self, kind: VolumeKind) -> Incarnation {
        match kind {
            VolumeKind::Keys => Incarnation::FIRST,
            _ => self.0.root.lock().stamp.incarnation,
        }
    }

    fn note_of(&self, kind: VolumeKind) -> Option<Note> {
        self.0.root.lock().disk.notes.get(&kind).copied()
    }

    /// `prefix` leads from `disk` to the volume.
    fn read_stamp(&self, disk: &dyn Disk, prefix: &str) -> Reading {
        if self.is_format_4() {
            let reading = format_4::read_stamp(disk, prefix);
            // Its files go as that format ends.
            if self.is_format_4() {
                return reading;
            }
        }
        let file = SlotFile::<Superblock>::open(disk, &format!("{prefix}{SUPERBLOCK_FILE}"));
        let Ok(file) = file else { return Reading::Unreadable };
        let Some(file) = file else { return Reading::Missing };
        let whole = file.read().ok().filter(|slots| slots.refusal.is_none());
        let newest = whole.and_then(|slots| slots.newest);
        newest.map_or(Reading::Unreadable, |it| Reading::Found(it.stamp, Some(it.volume)))
    }

    /// Blocks.
    pub(crate) fn age_of(&self, kind: VolumeKind) -> Age {
        let incarnation = self.incarnation_of(kind);
        // A new incarnation relies on nothing that the volume should have.
        let note = self.note_of(kind).filter(|note| note.stamp.incarnation == incarnation);
        note.map_or(Age::Current, |note| self.age_by(note, kind))
    }

    /// Whether it is the volume that was last stamped, as it was then, in whichever incarnation. Blocks.
    pub(crate) fn is_as_last_noted(&self, kind: VolumeKind) -> bool {
        self.note_of(kind).is_none_or(|note| self.age_by(note, kind) == Age::Current)
    }

    /// Whether a copy of the volume's files has taken its place. It serves as well, but the original
    /// keeps what it had. Blocks.
    pub(crate) fn is_a_copy(&self, kind: VolumeKind) -> bool {
        self.note_of(kind).is_some_and(|note| note.is_of_another_file(&*self.0.data_dir, kind))
    }

    /// Whether a volume is in doubt that only an earlier incarnation has stamped. No check waits for
    /// such a volume, though it may have copies. Blocks.
    pub(crate) fn forgoes_a_volume(&self) -> bool {
        let notes = self.0.root.lock().disk.notes.clone();
        notes.into_iter().any(|(kind, note)| {
            note.stamp.incarnation != self.incarnation_of(kind) && !self.is_as_last_noted(kind)
        })
    }

    fn age_by(&self, note: Note, kind: VolumeKind) -> Age {
        let data_dir = &*self.0.data_dir;
        let prefix = format!("{}/", kind.path(note.stamp.incarnation));
        if kind == VolumeKind::Keys && note.is_of_another_file(data_dir, kind) {
            return Age::Behind;
        }
        note.judge(self.read_stamp(data_dir, &prefix))
    }

    /// What to do about a volume that is [`Age::Behind`].
    pub(super) fn advice_on_age(&self, kind: VolumeKind) -> String {
        let is_format_4 = self.is_format_4();
        let name = if is_format_4 { format_4::STAMP_FILE } else { SUPERBLOCK_FILE };
        let file = self.0.data_dir.path().join(kind.path(self.incarnation_of(kind))).join(name);
        let file = file.display();
        format!("Mount the right folder. If only {file} was deleted, make an empty file there")
    }
}

/// Writes one volume's stamps. Every call blocks.
pub(super) struct Stamper {
    volumes: Volumes,
    pub kind: VolumeKind,
    pub folder: Arc<dyn Disk>,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The highest counter that may have reached the volume.
    tried: DiskCounter,
    /// The last that this process has synced there.
    synced: Option<Note>,
}

impl Stamper {
    /// It counts on from `floor`, which is above any counter of an earlier start. A stamp that could
    /// not be read would otherwise be followed by a lower one.
    pub fn new(
        volumes: Volumes,
        kind: VolumeKind,
        folder: Arc<dyn Disk>,
        floor: DiskCounter,
    ) -> Self {
        let progress = Mutex::new(Progress { tried: floor, synced: None });
        Self { volumes, kind, folder, progress }
    }

    /// Fails with [`io::ErrorKind::Interrupted`] if the volume has gone back since the last call.
    pub fn advance(&self) -> io::Result<()> {
        self.advance_from(&mut self.progress.lock())
    }

    fn advance_from(&self, progress: &mut Progress) -> io::Result<()> {
        let (volumes, folder) = (&self.volumes, &*self.folder);
        let (reading, noted) = (volumes.read_stamp(folder, ""), volumes.note_of(self.kind));
        let mut counter = progress.tried.max(noted.unwrap_or_default().stamp.counter);
        if let Reading::Found(found, _) = reading {
            // To write over an old stamp would hide that the volume went back under the running node.
            let last = progress.synced.filter(|it| it.volume.is_some() || volumes.is_format_4());
            if last.is_some_and(|last| last.judge(reading) == Age::Behind) {
                return Err(went_back(folder));
            }
            counter = counter.max(found.counter);
        }
        // A try that failed, or an earlier process, may have left the file's name unsynced.
        let is_named = progress.synced.is_some_and(|last| last.stamp.counter == progress.tried);
        progress.tried = counter.next();
        let stamp =
            Stamp { incarnation: volumes.incarnation_of(self.kind), counter: counter.next() };
        let known = progress.synced.or(noted.filter(|_| !matches!(reading, Reading::Missing)));
        let written = match self.write(stamp, known.and_then(|note| note.volume)) {
            Err(error) if ownership::is_about_a_stranger(&error) => return Err(error),
            written => written,
        };
        let volume = match volumes.is_format_4() {
            true => format_4::write_stamp(folder, stamp).map(|()| written.ok())?,
            false => Some(written?),
        };
        if !is_named {
            folder.sync_dir()?;
        }
        let note = Note { stamp, volume, file: folder.file_id(SUPERBLOCK_FILE) };
        progress.synced = Some(note);
        volumes.store_note(self.kind, note)
    }

    /// A volume whose superblock is lost gets the id that it is `known` by, or else a new one.
    fn write(&self, stamp: Stamp, known: Option<VolumeId>) -> io::Result<VolumeId> {
        let owner = self.volumes.0.root.lock().owner.clone();
        let mut next = Superblock::first(owner, self.kind, stamp);
        next.volume = known.unwrap_or(next.volume);
        let file = SlotFile::<Superblock>::open(&*self.folder, SUPERBLOCK_FILE)?;
        let Some(file) = file.filter(|file| file.fits(&next, 0)) else {
            return SlotFile::create(&*self.folder, SUPERBLOCK_FILE, &next, 0).map(|_| next.volume);
        };
        let mut slots = file.read()?;
        // It may be a stranger's.
        if let Some(error) = slots.refusal.take_if(|_| slots.newest.is_none()) {
            return Err(self.folder.naming(SUPERBLOCK_FILE)(error));
        }
        if let Some(found) = slots.newest {
            let (theirs, mine) = ((&found.owner, found.kind), (&next.owner, self.kind));
            ownership::check(self.folder.path(), theirs, mine)?;
            (next.serial, next.volume) = (found.serial + 1, found.volume);
        }
        file.write(&next)?;
        // The other slot may yet read, with a later serial.
        if slots.refusal.is_some() {
            file.write(&Superblock { serial: next.serial + 1, ..next.clone() })?;
        }
        Ok(next.volume)
    }
}

impl Volumes {
    fn store_note(&self, kind: VolumeKind, note: Note) -> io::Result<()> {
        let store = |root: &mut Superblock| {
            // Format 4 may have ended since a stamp that reached only its own file.
            if note.volume.is_some() || self.is_format_4() {
                root.disk.notes.insert(kind, note);
            }
        };
        self.update(store).map(drop)
    }

    /// Before a swapped `keys/` is given a key. From then on the former counts as swapped too.
    pub fn note_stand_in_for_keys(&self) -> io::Result<()> {
        if self.age_of(VolumeKind::Keys) != Age::Behind {
            return Ok(());
        }
        self.distrust_keys_volume()
    }

    /// How many stamps `keys/` has had that the data directory has not noted. A crash explains one.
    pub fn unnoted_stamps_of_keys(&self) -> u64 {
        let prefix = format!("{}/", VolumeKind::Keys.path(Incarnation::FIRST));
        match (self.read_stamp(&*self.0.data_dir, &prefix), self.note_of(VolumeKind::Keys)) {
            (Reading::Found(found, _), Some(note)) => {
                found.counter.0.saturating_sub(note.stamp.counter.0)
            }
            _ => 0,
        }
    }

    /// Makes any `keys/` count as swapped until control has recorded that, if the node has run.
    /// Releases before format 4 stamped none.
    pub fn distrust_keys_volume(&self) -> io::Result<()> {
        if self.note_of(VolumeKind::Keys).is_none() && self.mark().is_none() {
            return Ok(());
        }
        let raise = |root: &mut Superblock| {
            let stamp = Stamp { incarnation: Incarnation::FIRST, counter: DiskCounter(0) };
            let note = root.disk.notes.entry(VolumeKind::Keys);
            note.or_insert(Note { stamp, ..Note::default() }).stamp.counter.0 += ABOVE_ANY_VOLUME;
        };
        self.update(raise).map(drop)
    }
}

/// A key node refills this volume as it runs, so another in its place needs no new incarnation.
/// Every call blocks.
pub struct KeysVolume(Stamper);

impl KeysVolume {
    pub fn new(volumes: Volumes, folder: Arc<dyn Disk>) -> Self {
        Self(Stamper::new(volumes, VolumeKind::Keys, folder, DiskCounter(0)))
    }

    /// Whether another volume, or a copy, is in the place of the one that was last stamped.
    pub fn is_swapped(&self) -> bool {
        let _not_being_written = self.0.progress.lock();
        self.0.volumes.age_of(VolumeKind::Keys) == Age::Behind
    }

    /// See [`Volumes::note_stand_in_for_keys`].
    pub fn note_stand_in(&self) -> io::Result<()> {
        // The usual case waits for no stamp's syncs.
        if self.0.volumes.age_of(VolumeKind::Keys) != Age::Behind {
            return Ok(());
        }
        let _not_being_written = self.0.progress.lock();
        self.0.volumes.note_stand_in_for_keys()
    }

    /// Takes the volume that is there now for the node's own.
    pub fn renew(&self) -> io::Result<()> {
        let mut progress = self.0.progress.lock();
        progress.synced = None;
        self.0.advance_from(&mut progress)
    }
}
