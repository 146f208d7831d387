//! Makes the system's clocks follow simulated time, on a thread that simulates.
//!
//! The standard library reads both of its clocks through the C library's `clock_gettime`. This
//! crate defines that symbol itself, so neither the product nor a library needs a hook.

use std::cell::Cell;
use std::ffi::c_int;
use std::time::Duration;

use keyfall_types::Timestamp;
use rustix::time::{ClockId, DynamicClockId, Timespec, clock_gettime_dynamic};

const FIRST_DAY: Timestamp = Timestamp(1_800_000_000_000);
/// The product may compute an instant that is before its start.
const UPTIME_AT_FIRST: Duration = Duration::from_hours(1000);

thread_local! {
    /// `None` outside a simulation.
    pub static ELAPSED: Cell<Option<Duration>> = const { Cell::new(None) };
    /// How far ahead the wall clock is on the machine whose process is running.
    pub static WALL_AHEAD_MS: Cell<i64> = const { Cell::new(0) };
    /// For how long all machines have been suspended, which only the boot clock counts.
    pub static SUSPENDED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

fn read(clock: c_int) -> Timespec {
    let is_wall = clock == ClockId::Realtime as c_int;
    let time = match ELAPSED.get() {
        Some(elapsed) if is_wall => {
            let millis = FIRST_DAY.plus(elapsed).0.saturating_add_signed(WALL_AHEAD_MS.get());
            Duration::from_millis(millis)
        }
        Some(elapsed) if clock == ClockId::Boottime as c_int => {
            UPTIME_AT_FIRST + elapsed + SUSPENDED.get()
        }
        Some(elapsed) => UPTIME_AT_FIRST + elapsed,
        None => {
            let clock = if is_wall { ClockId::Realtime } else { ClockId::Monotonic };
            return clock_gettime_dynamic(DynamicClockId::Known(clock)).expect("Linux has both");
        }
    };
    time.try_into().expect("no run lasts that long")
}

/// # Safety
///
/// `time` must be valid for a write.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    // SAFETY: the caller vouches for `time`, and on 64-bit Linux this is C's `timespec`.
    unsafe { time.write(read(clock)) };
    0
}
