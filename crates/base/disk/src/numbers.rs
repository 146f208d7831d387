//! Which of a node's disks a thread works for. Each disk has threads of its own, so one that hangs or
//! fills is told from the others by that.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};

use tracing::span::EnteredSpan;

/// By disk, the jobs that are queued or running.
static JOBS: [AtomicUsize; 256] = [const { AtomicUsize::new(0) }; _];

thread_local! {
    static NUMBER: Cell<Option<u8>> = const { Cell::new(None) };
    static LOG_SPAN: RefCell<Option<EnteredSpan>> = const { RefCell::new(None) };
}

/// For the rest of this thread's life, and for the threads of each `RealDisk` that it opens. Their
/// lines in the log name the disk.
pub fn work_for_disk(number: u8) {
    NUMBER.set(Some(number));
    let span = tracing::error_span!("disk", disk = number).entered();
    LOG_SPAN.set(Some(span));
}

/// Whether the disk of this thread has a job that is queued or running.
pub fn has_jobs() -> bool {
    JOBS[usize::from(current())].load(Ordering::Acquire) > 0
}

/// `None` on a node with one disk.
pub(crate) fn assigned() -> Option<u8> {
    NUMBER.get()
}

pub(crate) fn current() -> u8 {
    assigned().unwrap_or(0)
}

/// Counts as a job until it is dropped.
pub(crate) struct Counted(&'static AtomicUsize);

impl Counted {
    pub fn on_disk(number: u8) -> Self {
        let jobs = &JOBS[usize::from(number)];
        jobs.fetch_add(1, Ordering::AcqRel);
        Self(jobs)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::AcqRel);
    }
}
