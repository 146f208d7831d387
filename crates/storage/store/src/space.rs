//! Keeps room on the disk for sweeps, Raft logs and the lease counter (rule 2).
//!
//! New records are refused while less than the headroom is free. Something else may still fill the
//! disk, so a ballast file holds more space, and is given up when the headroom is gone.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use keyfall_disk::{Access, Disk, File, Queue, Space};
use parking_lot::Mutex;

pub const BALLAST: &str = "ballast";
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
const HEADROOM_SEGMENTS: u64 = 4;
/// Bounds a footer, and the memory that a rewrite needs for keys.
pub const MAX_SEGMENT_COPIES: usize = 8192;

pub struct SpaceKeeper {
    disk: Arc<dyn Disk>,
    /// Grows with the disk. Reserves that were sized for a smaller one would not hold what the
    /// next start needs.
    segment_bytes: AtomicU64,
    /// `None` until it is measured or changed, as an earlier start may have left some.
    ballast_bytes: Mutex<Option<u64>>,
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
        Ok(Self { disk, segment_bytes, ballast_bytes: Mutex::new(None) })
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

    pub fn check_room_for_records(&self, bytes: u64) -> io::Result<()> {
        self.check_free(self.headroom_bytes() + bytes)
    }

    /// Takes the space for a rewrite's output, from the reserves if need be.
    pub fn allocate_output(&self, file: &dyn File, bytes: u64) -> io::Result<()> {
        let mut ballast = self.ballast_bytes.lock();
        if self.check_free(self.floor_bytes() + bytes).is_err() {
            self.release(&mut ballast)?;
            self.check_free(self.floor_bytes() + bytes)?;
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
        let step = self.floor_bytes().max(1);
        let wanted =
            2 * step + stored_bytes.next_multiple_of(step).min(self.segment_bytes() * 5 / 4);
        let missing = wanted.saturating_sub(ballast.unwrap_or(0));
        if free_bytes < self.floor_bytes() {
            self.release(&mut ballast)?;
        } else if missing > 0 && free_bytes > self.headroom_bytes() / 2 + missing {
            let file = self.disk.open(BALLAST, Access::Cached);
            let file = file.or_else(|_| self.disk.create(BALLAST, Access::Cached))?;
            *ballast = None;
            file.allocate(wanted)?;
            *ballast = Some(wanted);
        }
        Ok(free_bytes.saturating_sub(self.headroom_bytes()))
    }
}
