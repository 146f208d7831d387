//! Times small reads all over the disk, by which the scheduler tells a hard disk.

use std::io;
use std::time::Duration;

use keyfall_disk::{Access, BLOCK_BYTES, Queue};
use keyfall_sched::SeekSample;
use tokio::time::Instant;

use crate::format::SegmentId;
use crate::format::window::aligned_bytes;
use crate::store::{Shared, Store};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The largest of so many neighbours is read, as a small one may be in the drive's cache.
const SEGMENTS_COMPARED: usize = 8;

impl Shared {
    /// `None` if the file that it picked has gone, or cannot be read. Blocks.
    pub fn time_seek(&self) -> Option<SeekSample> {
        let inventory = self.inventory.lock();
        let oldest = inventory.segments(SegmentId(0)).next()?.name.id;
        let any = SegmentId(rand::random_range(oldest.0..inventory.next_id().0));
        let near = inventory.segments(any).chain(inventory.segments(oldest));
        let segment = near.take(SEGMENTS_COMPARED).max_by_key(|segment| segment.live_bytes)?;
        drop(inventory);
        let block = rand::random_range(0..=(segment.file_bytes / BLOCK).checked_sub(2)?);
        let file = self.disk.open(&segment.name.file_name(), Access::Direct).ok()?;
        let mut buffer = aligned_bytes(BLOCK_BYTES);
        let mut time_read = |block: u64| -> io::Result<Duration> {
            let began = Instant::now();
            file.read_at(&mut buffer, block * BLOCK).map(|_| began.elapsed())
        };
        Some(SeekSample {
            elsewhere: time_read(block).ok()?,
            following: time_read(block + 1).ok()?,
        })
    }
}

impl Store {
    /// A hard disk would seek back and forth between a read and a write, so there they share a thread.
    pub fn queue_for_bulk_writes(&self) -> Queue {
        if self.0.scheduler.is_hard_disk() { Queue::BulkReads } else { Queue::BulkWrites }
    }
}
