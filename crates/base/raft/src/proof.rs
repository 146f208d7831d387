//! The restart proof: where the log ends, and its [`Lineage`], in memory that outlives the process.
//!
//! The end is raised after each sync and before anybody is told of that sync. So a log that ends there
//! has all that was ever acknowledged. It may have one frame more, which nobody was told of. The end has
//! a checksum of the whole file, so a copy that went its own way does not pass either.
//!
//! A reboot takes that memory. So a key voter that stops beside a dead one also leaves both on its
//! disk, as a *stop record*. An old image has that too, so it counts only once its witnesses confirm it.

use std::io;
use std::sync::Arc;

use keyfall_disk::{Access, Disk, File, Format};
use keyfall_types::{Incarnation, Start};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::GroupKey;
use crate::core::lineage::Lineage;
use crate::machine::Position;
use crate::wal::Written;

const END: &str = "log-end";
const LINEAGE: &str = "lineage";
const DRAFT: &str = "lineage.draft";
const UNOPENED_SINCE_STOP: &str = "log-unopened";
const NEVER_OPENED: &str = "log-never-opened";
/// In the log's folder.
const STOP_RECORD: &str = "clean-stop";

impl Format for Written {
    const MAGIC: [u8; 4] = *b"KFLE";
    const VERSION: u16 = 5;
}

impl Format for Lineage {
    const MAGIC: [u8; 4] = *b"KFLN";
    const VERSION: u16 = 5;
}

#[derive(Serialize, Deserialize)]
struct StopRecord(Written, Lineage);

impl Format for StopRecord {
    const MAGIC: [u8; 4] = *b"KFLS";
    const VERSION: u16 = 5;
}

/// Tells a storage node's restart proof of a start that control has just registered. Without this, a
/// process that dies before it opens its log would look like a copy that had run elsewhere.
pub fn note_start(memory: &dyn Disk, start: Start, era: Start) {
    if let Ok(Some(mut lineage)) = memory.load::<Lineage>(LINEAGE) {
        lineage.follow_with(start, era);
        // The next start then finds a gap, which is safe.
        _ = store(memory, &lineage);
    }
}

/// Call it once a storage node's log has stopped. Control must not record the stop unless this succeeds.
pub fn note_clean_stop(memory: &dyn Disk) -> io::Result<()> {
    let Ok(Some(mut lineage)) = memory.load::<Lineage>(LINEAGE) else { return Ok(()) };
    lineage.note_clean_stop();
    store(memory, &lineage).or_else(|_| memory.remove(LINEAGE))
}

/// In memory. Every start since a clean stop that control recorded, or since the very first, up to this
/// one, ran on this machine and disk, and none has opened the log.
#[derive(PartialEq, Serialize, Deserialize)]
struct Unopened(Incarnation, Start);

impl Format for Unopened {
    const MAGIC: [u8; 4] = *b"KFLU";
    const VERSION: u16 = 5;
}

/// Before format 8, control tells only one start of a clean stop. This passes its word on to the next, in
/// case this one ends before it opens the log, as when it waits for a mount.
pub fn pass_on_clean_stop(memory: &dyn Disk, disk: Incarnation, start: Start, is_told: bool) {
    pass_on(memory, UNOPENED_SINCE_STOP, disk, start, is_told);
}

/// The same for control's word that a start is the node's first.
pub fn pass_on_first_start(memory: &dyn Disk, disk: Incarnation, start: Start) {
    pass_on(memory, NEVER_OPENED, disk, start, start == Start(1));
}

fn pass_on(memory: &dyn Disk, name: &str, disk: Incarnation, start: Start, is_told: bool) {
    let noted = memory.load(name).ok().flatten();
    let follows = noted.is_some_and(|Unopened(same, last)| (same, last.next()) == (disk, start));
    if (is_told || follows)
        && let Err(error) = memory.save(name, &Unopened(disk, start))
    {
        tracing::warn!(%error, "cannot note this start in the restart proof");
    }
}

/// Whether a clean stop was passed on to this start. Call it before the log acknowledges anything.
pub fn take_clean_stop(memory: &dyn Disk, disk: Incarnation, start: Start) -> io::Result<bool> {
    take(memory, UNOPENED_SINCE_STOP, disk, start)
}

/// Whether no start before this one has had a log. Call it before the log acknowledges anything.
pub fn take_first_start(memory: &dyn Disk, disk: Incarnation, start: Start) -> io::Result<bool> {
    take(memory, NEVER_OPENED, disk, start)
}

fn take(memory: &dyn Disk, name: &str, disk: Incarnation, start: Start) -> io::Result<bool> {
    let noted = memory.load::<Unopened>(name);
    if !matches!(noted, Ok(None)) {
        let removed = memory.remove(name);
        // Memory that can be neither read nor changed gives no start a proof, and must stop none.
        if noted.is_ok() {
            removed?;
        }
    }
    Ok(noted.is_ok_and(|noted| noted == Some(Unopened(disk, start))))
}

pub struct Proof {
    /// The memory knew of a longer log than the disk has.
    pub shows_rollback: bool,
    /// Held while the memory is written, so that nobody acts on what it does not have yet.
    lineage: Mutex<Lineage>,
    /// Of the stop record that the log ends with, while nothing better is known.
    unconfirmed: Mutex<Option<Lineage>>,
    keeper: Mutex<Keeper>,
}

enum Keeper {
    None,
    Memory {
        folder: Arc<dyn Disk>,
        end: Arc<dyn File>,
    },
    /// The memory has an outdated proof, and takes no change. Nothing more may be acknowledged.
    Stuck,
}

impl Proof {
    /// `ends` are those of the log's last two frames, in order.
    pub fn open(memory: Option<Arc<dyn Disk>>, log: &dyn Disk, ends: &[Written]) -> Self {
        let known_end = memory.as_deref().and_then(read_end);
        let holds = known_end.is_some_and(|end| ends.contains(&end));
        let place = |end: &Written| (end.number, end.bytes);
        let shows_rollback = known_end.is_some_and(|known| {
            !holds && ends.last().is_some_and(|last| place(last) <= place(&known))
        });
        let kept = memory.as_ref().filter(|_| holds).and_then(|it| it.load(LINEAGE).ok()?);
        let lineage: Lineage = kept.unwrap_or_default();
        let record = log
            .load(STOP_RECORD)
            .ok()
            .flatten()
            .filter(|StopRecord(end, _)| ends.last() == Some(end) && lineage.floors.is_empty());
        let keeper = memory.map_or(Keeper::None, |folder| match begin(&*folder, &lineage) {
            Ok(end) => Keeper::Memory { folder, end },
            Err(error) => give_up(&*folder, &error),
        });
        Self {
            shows_rollback,
            lineage: Mutex::new(lineage),
            unconfirmed: Mutex::new(record.map(|StopRecord(_, lineage)| lineage)),
            keeper: Mutex::new(keeper),
        }
    }

    /// Call it after each sync, before anybody is told of that.
    pub fn raise(&self, written: Written) -> io::Result<()> {
        self.keep(|_, end| end.write_at(&keyfall_disk::frame(&written), 0))
    }

    pub fn read<T>(&self, read: impl FnOnce(&Lineage) -> T) -> T {
        read(&self.lineage.lock())
    }

    /// Returns once the next process would find the change, or no proof.
    pub fn change(&self, change: impl FnOnce(&mut Lineage)) {
        let mut lineage = self.lineage.lock();
        let before = lineage.clone();
        change(&mut lineage);
        if *lineage != before {
            // If it is stuck, the log's next write says so and ends the process.
            _ = self.keep(|folder, _| store(folder, &lineage));
        }
    }

    pub fn vouches_for(&self, group: GroupKey, last: Option<Position>) -> bool {
        self.read(|lineage| lineage.vouches_for(group, last))
    }

    /// The replica is about to be erased or replaced.
    pub fn forget(&self, group: GroupKey) {
        self.distrust_stop_record();
        self.change(|lineage| {
            lineage.forget(group);
            lineage.shortened.remove(&group);
        });
    }

    /// The replica is about to drop entries that it may have acknowledged.
    pub fn note_shortened(&self, group: GroupKey) {
        self.distrust_stop_record();
        self.change(|lineage| {
            lineage.forget(group);
            lineage.shortened.insert(group);
        });
    }

    pub fn distrust_stop_record(&self) {
        self.unconfirmed.lock().take();
    }

    /// Takes the stop record's lineage, if `is_confirmed` accepts it.
    pub fn take_stop_record(&self, is_confirmed: impl FnOnce(&Lineage) -> bool) -> Option<Lineage> {
        self.unconfirmed.lock().take_if(|lineage| is_confirmed(lineage))
    }

    /// Call it once the log has stopped at `end`, and the lineage has its witnesses.
    pub fn write_stop_record(&self, log: &dyn Disk, end: Written) -> io::Result<()> {
        log.save(STOP_RECORD, &StopRecord(end, self.read(Lineage::clone)))
    }

    /// Leaves the memory to the next host. This one must answer nobody from now on.
    pub fn close(&self) {
        *self.keeper.lock() = Keeper::Stuck;
    }

    fn keep(&self, write: impl FnOnce(&dyn Disk, &dyn File) -> io::Result<()>) -> io::Result<()> {
        let mut keeper = self.keeper.lock();
        if let Keeper::Memory { folder, end } = &*keeper
            && let Err(error) = write(&**folder, &**end)
        {
            *keeper = give_up(&**folder, &error);
        }
        match *keeper {
            Keeper::Stuck => Err(io::Error::other("cannot change or remove the restart proof")),
            _ => Ok(()),
        }
    }
}

pub fn read_end(memory: &dyn Disk) -> Option<Written> {
    keyfall_disk::unframe(&mut &memory.read_file(END).ok()??[..]).ok()
}

/// A kill leaves the old lineage or the new. Memory needs no sync.
fn store(memory: &dyn Disk, lineage: &Lineage) -> io::Result<()> {
    memory.remove(DRAFT)?;
    memory.create(DRAFT, Access::Cached)?.write_at(&lineage.encode(), 0)?;
    memory.rename(DRAFT, LINEAGE)
}

/// Stores the lineage first, so that no earlier one passes for that of a new end.
fn begin(memory: &dyn Disk, lineage: &Lineage) -> io::Result<Arc<dyn File>> {
    store(memory, lineage)?;
    memory.open(END, Access::Cached).or_else(|_| memory.create(END, Access::Cached))
}

fn give_up(memory: &dyn Disk, error: &io::Error) -> Keeper {
    tracing::warn!(
        %error,
        folder = %memory.path().display(),
        "cannot keep the restart proof; this node's next crash will count as a power cut"
    );
    memory.remove(END).map_or(Keeper::Stuck, |()| Keeper::None)
}
