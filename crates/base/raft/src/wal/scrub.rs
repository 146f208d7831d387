//! Finds rot in the log while all that it holds is still in memory. At a start it would be too late.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use keyfall_disk::{Access, AlignedBuffer, Queue};
use tokio::time::sleep;

use super::Wal;
use super::files::{self, Written};
use super::record::Record;
use crate::Timing;

const PIECE_BYTES: u64 = 256 << 10;
const TICKS_PER_PIECE: u32 = 20;
const TICKS_BETWEEN_PASSES: u32 = 60;

impl Wal {
    /// Reads the newest file over and over, and has it replaced if it has changed.
    pub async fn scrub(self: Arc<Self>, timing: Timing) -> io::Result<()> {
        loop {
            sleep(timing.ticks(TICKS_BETWEEN_PASSES)).await;
            let written = *self.written.lock();
            let Some(cause) = self.find_rot(written, timing).await else { continue };
            if self.written.lock().number == written.number {
                tracing::warn!(file = written.name(), cause, "writing the Raft log afresh");
                self.is_rotten.store(true, Ordering::Relaxed);
                self.write(Record::Started).await?;
            }
        }
    }

    async fn find_rot(&self, written: Written, timing: Timing) -> Option<String> {
        let mut digest = files::digest();
        for offset in (0..written.bytes).step_by(PIECE_BYTES as usize) {
            sleep(timing.ticks(TICKS_PER_PIECE)).await;
            let (disk, wanted) =
                (self.disk.clone(), PIECE_BYTES.min(written.bytes - offset) as usize);
            let read = move || {
                // It may have been replaced. And the page cache would hide what the disk has.
                let file = disk.open(&written.name(), Access::Direct).ok()?;
                let mut piece = AlignedBuffer::new(wanted);
                Some(file.read_at(&mut piece, offset).map(|read| {
                    digest.update(&piece[..read.min(wanted)]);
                    digest
                }))
            };
            digest = match self.disk.run(Queue::BulkReads, read).await? {
                Ok(digest) => digest,
                Err(error) => return Some(error.to_string()),
            };
        }
        (digest.finalize() != written.crc).then(|| "its bytes have changed".into())
    }
}
