//! The one account of the disk's headroom, which is for sweeps, Raft logs and the lease counter (rule 2).
//!
//! | Free, in segments | Below that |
//! |---|---|
//! | 12 | No rewrite holds space while it waits for an operator's limit |
//! | 4, the headroom | New records are refused. Rewrites take turns, in parts as large as fit |
//! | 2½ | Copies that a survey misses are refused too, and the ballast is not renewed |
//! | 2¼ | Parts are an eighth of a segment, as the catalog refuses deletes below 2 |
//! | ⅛, the floor | The ballast is given up, and damaged copies are no longer replaced |
//!
//! The ballast is a file that holds more space, as something else may fill the disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use keyfall_disk::{Access, Disk, File, Queue, Space};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::store::Store;

pub const BALLAST: &str = "ballast";
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
const HEADROOM_SEGMENTS: u64 = 4;
/// What a rewrite that may take days leaves to clients, above the headroom.
const SEGMENTS_LEFT_BY_SLOW_REWRITES: u64 = 8;
/// Likewise kept for sweeps and logs.
const HEADROOM_INODES: u64 = 32;
/// Bounds a footer, and the memory that a rewrite needs for keys.
pub const MAX_SEGMENT_COPIES: usize = 8192;

pub struct SpaceKeeper {
    disk: Arc<dyn Disk>,
    /// Grows with the disk. Reserves that were sized for a smaller one would not hold what the
    /// next start needs.
    segment_bytes: AtomicU64,
    /// `None` until it is measured or changed, as an earlier start may have left some.
    ballast_bytes: Mutex<Option<u64>>,
    /// Of the outputs that have a reservation, and have yet to allocate it.
    promised_bytes: Arc<Mutex<u64>>,
    headroom_turn: Arc<tokio::sync::Mutex<()>>,
    lacks_inodes: AtomicBool,
    /// Above the headroom.
    kept_from_moves: AtomicU64,
}

/// How much of the headroom a record may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Of a group that is moving here. It leaves some space to clients as well.
    MovedCopy,
    NewData,
    /// A proof waits for it.
    MissingCopy,
    /// It takes the place of a damaged one, whose space then comes free.
    Replacement,
}

/// Space for one output. If it is of the headroom, no other output gets any until this is dropped.
pub struct Reservation {
    pub bytes: u64,
    promised_bytes: Option<Arc<Mutex<u64>>>,
    turn: Option<OwnedMutexGuard<()>>,
}

impl Reservation {
    pub fn is_of_headroom(&self) -> bool {
        self.turn.is_some()
    }

    /// From now on the disk itself counts the output.
    pub fn note_allocated(&mut self) {
        if let Some(promised_bytes) = self.promised_bytes.take() {
            *promised_bytes.lock() -= self.bytes;
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.note_allocated();
    }
}

impl Store {
    /// Reserves all of `bytes` above the headroom, if there is so much.
    pub async fn reserve_spare(
        &self,
        bytes: u64,
        is_slow: bool,
    ) -> io::Result<Option<Reservation>> {
        let job = self.0.run(Queue::Writes, move |shared| {
            let (space, mut promised) = (&shared.space, shared.space.promised_bytes.lock());
            let left = u64::from(is_slow) * SEGMENTS_LEFT_BY_SLOW_REWRITES * space.segment_bytes();
            let needed = space.headroom_bytes() + left + *promised + bytes;
            let fits = space.disk.space()?.free_bytes >= needed;
            Ok(fits.then(|| space.promise(&mut promised, bytes, None)))
        });
        job.await
    }

    /// Reserves as much of `bytes` as fits, or all that cannot be split. Whoever has it must not
    /// wait for long.
    pub async fn reserve_part(&self, bytes: u64, can_split: bool) -> io::Result<Reservation> {
        let turn = self.0.space.headroom_turn.clone().lock_owned().await;
        let job = self.0.run(Queue::Writes, move |shared| {
            let space = &shared.space;
            if space.check_free(2 * space.floor_bytes()).is_err() {
                space.release_ballast()?;
            }
            let mut promised = space.promised_bytes.lock();
            let free_bytes = space.disk.space()?.free_bytes.saturating_sub(*promised);
            let bytes = if can_split { bytes.min(space.part_bytes(free_bytes)) } else { bytes };
            Ok(space.promise(&mut promised, bytes, Some(turn)))
        });
        job.await
    }

    /// The bytes free for new records, and the largest output that fits. Blocks.
    pub fn measure_space(&self) -> io::Result<(u64, u64)> {
        let (space, free_bytes) = (&self.0.space, self.0.disk.space()?.free_bytes);
        Ok((free_bytes.saturating_sub(space.headroom_bytes()), space.part_bytes(free_bytes)))
    }
}

fn segment_bytes_for(space: Space) -> u64 {
    (space.total_bytes / 64).min(MAX_SEGMENT_BYTES)
}

/// Whether something that the node can do without leaves the headroom alone.
pub fn can_spare(disk: &dyn Disk, bytes: u64) -> io::Result<bool> {
    let space = disk.space()?;
    Ok(space.free_bytes >= HEADROOM_SEGMENTS * segment_bytes_for(space) + bytes)
}

/// For a start, before any part of the node writes. A running store does the same each second.
pub async fn release_ballast_if_full(disk: &Arc<dyn Disk>) -> io::Result<()> {
    let job_disk = disk.clone();
    let job = move || {
        let keeper = SpaceKeeper::new(job_disk)?;
        keeper.check_free(keeper.floor_bytes()).or_else(|_| keeper.release_ballast())
    };
    disk.run(Queue::Writes, job).await
}

impl SpaceKeeper {
    pub fn new(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let segment_bytes = segment_bytes_for(disk.space()?).into();
        let (ballast_bytes, promised_bytes, headroom_turn, lacks_inodes, kept_from_moves) =
            Default::default();
        Ok(Self {
            disk,
            segment_bytes,
            ballast_bytes,
            promised_bytes,
            headroom_turn,
            lacks_inodes,
            kept_from_moves,
        })
    }

    /// The size at which a segment is sealed. Smaller on a small disk, and the reserves with it.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes.load(Ordering::Relaxed)
    }

    fn measure_free_bytes(&self) -> io::Result<u64> {
        let space = self.disk.space()?;
        self.segment_bytes.fetch_max(segment_bytes_for(space), Ordering::Relaxed);
        Ok(space.free_bytes)
    }

    fn headroom_bytes(&self) -> u64 {
        HEADROOM_SEGMENTS * self.segment_bytes()
    }

    /// What even a rewrite leaves for the node's other files.
    fn floor_bytes(&self) -> u64 {
        self.segment_bytes() / 8
    }

    fn check_free(&self, needed_bytes: u64) -> io::Result<()> {
        let enough = self.disk.space()?.free_bytes >= needed_bytes;
        if enough { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    pub fn lacks_inodes(&self) -> bool {
        self.lacks_inodes.load(Ordering::Relaxed)
    }

    /// Keeps a share of `stored_bytes` free for clients. Returns whether moves are getting near
    /// that, so that control can end them before they are refused.
    pub fn keep_from_moves(&self, stored_bytes: u64, spare_bytes: u64) -> bool {
        self.kept_from_moves.store(stored_bytes / 32, Ordering::Relaxed);
        spare_bytes < stored_bytes / 20
    }

    pub fn check_space_for_records(&self, need: Need, bytes: u64) -> io::Result<()> {
        match need {
            Need::MovedCopy => {
                let kept_bytes = self.kept_from_moves.load(Ordering::Relaxed);
                self.check_space_for_records(Need::NewData, kept_bytes + bytes)
            }
            Need::NewData if self.lacks_inodes() => Err(io::ErrorKind::StorageFull.into()),
            Need::NewData => self.check_free(self.headroom_bytes() + bytes),
            Need::MissingCopy => self.check_free(self.segment_bytes() * 5 / 2 + bytes),
            Need::Replacement => self.check_free(self.floor_bytes() + bytes).or_else(|_| {
                self.release_ballast()?;
                self.check_free(self.floor_bytes() + bytes)
            }),
        }
    }

    fn part_bytes(&self, free_bytes: u64) -> u64 {
        let segment_bytes = self.segment_bytes();
        if free_bytes < 2 * segment_bytes {
            return free_bytes / 2;
        }
        free_bytes.saturating_sub(segment_bytes * 9 / 4).max(segment_bytes / 8)
    }

    fn promise(
        &self,
        promised: &mut u64,
        bytes: u64,
        turn: Option<OwnedMutexGuard<()>>,
    ) -> Reservation {
        *promised += bytes;
        Reservation { bytes, promised_bytes: Some(self.promised_bytes.clone()), turn }
    }

    /// Takes the space for a rewrite's output, from the reserves if need be. A small one may go
    /// below the floor, as nothing else would ever free space.
    pub fn allocate_output(&self, file: &dyn File, bytes: u64) -> io::Result<()> {
        let mut ballast = self.ballast_bytes.lock();
        if self.check_free(self.floor_bytes() + bytes).is_err() {
            self.release(&mut ballast)?;
            self.check_free(self.floor_bytes().min(bytes / 2) + bytes)?;
        }
        file.allocate(bytes)
    }

    /// For when a write that the node cannot do without has met a full disk.
    pub fn release_ballast(&self) -> io::Result<()> {
        self.release(&mut self.ballast_bytes.lock())
    }

    fn release(&self, ballast: &mut Option<u64>) -> io::Result<()> {
        if *ballast != Some(0) {
            self.disk.remove(BALLAST)?;
            *ballast = Some(0);
        }
        Ok(())
    }

    /// Sizes the ballast for one rewrite of what is stored. Returns the bytes free for records.
    pub fn tend(&self, stored_bytes: u64) -> io::Result<u64> {
        let mut ballast = self.ballast_bytes.lock();
        let free_bytes = self.measure_free_bytes()?;
        let lacks_inodes = self.disk.free_inodes()?.is_some_and(|free| free < HEADROOM_INODES);
        self.lacks_inodes.store(lacks_inodes, Ordering::Relaxed);
        let step = self.floor_bytes().max(1);
        let wanted =
            2 * step + stored_bytes.next_multiple_of(step).min(self.segment_bytes() * 5 / 4);
        let missing = wanted.saturating_sub(ballast.unwrap_or(0));
        if free_bytes < self.floor_bytes() {
            self.release(&mut ballast)?;
        } else if missing > 0 && free_bytes > self.segment_bytes() * 5 / 2 + missing {
            let file = self.disk.open(BALLAST, Access::Cached);
            let file = file.or_else(|_| self.disk.create(BALLAST, Access::Cached))?;
            // One that was copied may have its size and no blocks, and not every `allocate` fills holes.
            if ballast.take().is_none() {
                file.truncate(0)?;
            }
            file.allocate(wanted)?;
            *ballast = Some(wanted);
        }
        Ok(free_bytes.saturating_sub(self.headroom_bytes()))
    }
}
