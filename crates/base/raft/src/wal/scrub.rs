//! Finds rot in the log while all that it holds is still in memory. At a start it would be too late.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use keyfall_disk::{Queue, is_refusal};
use tokio::time::sleep;

use super::Wal;
use super::files::{self, Written};
use super::record::Record;
use crate::Timing;

const PIECE_BYTES: u64 = 256 << 10;
const TICKS_PER_PIECE: u32 = 20;
const TICKS_BETWEEN_PASSES: u32 = 60;

impl Wal {
    /// Reads the newest file over and over, and has it replaced if it has changed or is gone.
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
            let (disk, span) = (self.disk.clone(), offset..written.bytes.min(offset + PIECE_BYTES));
            let read = move || disk.read_past_cache(&written.name(), span);
            match self.disk.run(Queue::BulkReads, read).await {
                Ok(piece) => digest.update(&piece),
                Err(error) if is_refusal(&error) || error.kind() == io::ErrorKind::NotFound => {
                    return Some(error.to_string());
                }
                Err(_) => return None,
            }
        }
        (digest.finalize() != written.crc).then(|| "its bytes have changed".into())
    }
}
