//! The program's allocator, which wipes what it frees: keys pass through buffers of the TLS library
//! that nothing else can reach (journal/keys-in-memory.md).

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};

use tikv_jemallocator::Jemalloc;

/// More than a TLS record. The rest of a larger block is a chunk, or else its owner wipes it.
const WIPED_BYTES: usize = 20 << 10;

struct Wiping;

#[global_allocator]
static ALLOCATOR: Wiping = Wiping;

/// Huge pages save CPU, and few arenas keep them from wasting memory (journal/allocator-and-build.md).
/// A thread trims its cache once in 4 MiB, since one request passes the default of 64 KiB. A thread of
/// its own gives unused memory back, so that no request pays for that.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 =
    &c"thp:always,metadata_thp:auto,narenas:4,tcache_gc_incr_bytes:4194304,background_thread:true,max_background_threads:1".to_bytes_with_nul()[0];

// SAFETY: every block is jemalloc's, with its own layout. The default `realloc` uses these three.
unsafe impl GlobalAlloc for Wiping {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller still owns the block, which has that size.
        unsafe {
            block.write_bytes(0, layout.size().min(WIPED_BYTES));
            Jemalloc.dealloc(block, layout);
        }
    }
}
