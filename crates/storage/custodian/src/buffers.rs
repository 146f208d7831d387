//! The memory of all rewrites on a node. Each is used with a turn, so there are few.

use keyfall_disk::AlignedBuffer;
use keyfall_proto::chunk::MAX_CHUNK_BYTES;
use keyfall_store::MAX_BLOCK_BYTES;
use keyfall_store::format::buffer_for;
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Buffers {
    /// Read from the old segment, changed in place, and written to the new one.
    pub block: AlignedBuffer,
    /// One record's plaintext.
    pub scratch: AlignedBuffer,
}

#[derive(Default)]
pub struct BufferPool(Mutex<Idle>);

#[derive(Default)]
struct Idle {
    buffers: Vec<Buffers>,
    were_used: bool,
}

impl BufferPool {
    pub fn take(&self) -> Buffers {
        let idle = self.0.lock().buffers.pop();
        idle.unwrap_or_else(|| Buffers {
            block: AlignedBuffer::new(MAX_BLOCK_BYTES.next_multiple_of(HUGE_PAGE_BYTES)),
            scratch: buffer_for(MAX_CHUNK_BYTES),
        })
    }

    pub fn give_back(&self, buffers: Buffers) {
        let mut idle = self.0.lock();
        idle.buffers.push(buffers);
        idle.were_used = true;
    }

    /// Gives the memory back to the system, if none was used since the last call.
    pub fn shrink(&self) {
        let mut idle = self.0.lock();
        if !std::mem::take(&mut idle.were_used) {
            idle.buffers.clear();
        }
    }
}
