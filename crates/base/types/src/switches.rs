//! A trial build's switches, which are letters in the file that `KEYFALL_TRIAL` names, and its timings.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Once, OnceLock};
use std::time::{Duration, Instant};

unsafe extern "C" {
    fn sched_setscheduler(thread: i32, policy: i32, priority: *const i32) -> i32;
}

pub fn on(letter: char) -> bool {
    static ON: AtomicU32 = AtomicU32::new(0);
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let Ok(path) = std::env::var("KEYFALL_TRIAL") else { return };
        std::thread::spawn(move || loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            ON.store(text.bytes().filter(u8::is_ascii_lowercase).fold(0, |on, b| on | 1 << (b - b'a')), Relaxed);
            std::thread::sleep(Duration::from_millis(250));
        });
    });
    ON.load(Relaxed) & 1 << (letter as u8 - b'a') != 0
}

pub fn set_idle(is_idle: bool) {
    unsafe { sched_setscheduler(0, if is_idle { 5 } else { 0 }, &0) };
}

type Recorder = Box<dyn Fn(&'static str, Duration) + Send + Sync>;
static RECORDER: OnceLock<Recorder> = OnceLock::new();

pub fn record(stage: &'static str, took: Duration) {
    RECORDER.get().inspect(|record| record(stage, took));
}

pub fn record_with(recorder: Recorder) {
    on('a');
    if RECORDER.set(recorder).is_err() {
        return;
    }
    for (stage, is_real_time) in [("late wake", false), ("late wake rt", true)] {
        std::thread::spawn(move || {
            if is_real_time && unsafe { sched_setscheduler(0, 1, &1) } != 0 {
                return;
            }
            loop {
                let (began, nap) = (Instant::now(), Duration::from_millis(37));
                std::thread::sleep(nap);
                record(stage, began.elapsed().saturating_sub(nap));
            }
        });
    }
}
