//! The memory of all rewrites on a node. It bounds the I/O that they have in flight (rule 12).

use std::sync::Arc;

use keyfall_disk::AlignedBuffer;
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use keyfall_store::MAX_BLOCK_BYTES;
use keyfall_store::format::buffer_for;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each block is read, then sealed, then written, so this many keep disk and cores busy.
const BLOCKS_AT_ONCE: usize = 4;
const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Buffers {
    /// Read from the old segment, changed in place, and written to the new one.
    pub block: AlignedBuffer,
    /// One record's plaintext.
    pub scratch: AlignedBuffer,
}

pub struct BufferPool {
    turns: Arc<Semaphore>,
    idle: Mutex<Vec<Buffers>>,
}

/// Goes back to the pool when dropped.
pub struct Loan {
    buffers: Option<Buffers>,
    pool: Arc<BufferPool>,
    _turn: OwnedSemaphorePermit,
}

impl BufferPool {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { turns: Arc::new(Semaphore::new(BLOCKS_AT_ONCE)), idle: Mutex::default() })
    }

    /// First come, first served.
    pub async fn borrow(self: &Arc<Self>) -> Loan {
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        Loan { buffers: self.idle.lock().pop(), pool: self.clone(), _turn: turn }
    }

    /// Gives the memory back to the system, if no rewrite is using any.
    pub fn shrink(&self) {
        if self.turns.available_permits() == BLOCKS_AT_ONCE {
            self.idle.lock().clear();
        }
    }
}

impl Loan {
    pub fn buffers(&mut self) -> &mut Buffers {
        self.buffers.get_or_insert_with(|| Buffers {
            block: AlignedBuffer::new(MAX_BLOCK_BYTES.next_multiple_of(HUGE_PAGE_BYTES)),
            scratch: buffer_for(MAX_CHUNK_BYTES),
        })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.pool.idle.lock().extend(self.buffers.take());
    }
}
