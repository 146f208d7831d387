//! Time and processes. Each process has a tokio runtime of its own, whose clock moves only while
//! it runs. They take turns of one tick, after the story that directs them has had its own.

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

pub use keyfall_replay::seed_this_thread;
use keyfall_replay::{ELAPSED, SUSPENDED, WALL_AHEAD_MS};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{advance, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::Span;

/// A message takes at least this long, and no two running clocks differ by more.
pub const TICK: Duration = Duration::from_millis(4);

type Running = Rc<(Process, Runtime)>;

thread_local! {
    /// A failed seed exits at once, and no runtime can be dropped then.
    static RUNNING: ManuallyDrop<RefCell<Vec<Running>>> = const { ManuallyDrop::new(RefCell::new(Vec::new())) };
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// Since the simulation began.
pub fn elapsed() -> Duration {
    ELAPSED.get().unwrap_or_default()
}

fn runtime() -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true);
    // No seed would replay.
    builder.on_thread_start(|| {
        eprintln!("a node used `spawn_blocking`; it should use `Disk::run`");
        std::process::abort();
    });
    builder.build().expect("a runtime with no I/O always starts")
}

/// Runs `story`, and every process that it starts, until it ends. A panic in any task ends it too.
pub fn run_story<T>(story: impl Future<Output = T>) -> T {
    static NOTICE_PANICS: Once = Once::new();
    NOTICE_PANICS.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            report(panic);
        }));
    });
    ELAPSED.set(Some(Duration::ZERO));
    let (director, _ends_processes) = (runtime(), Ending);
    let mut story = pin!(story);
    loop {
        let outcome = director.block_on(async { timeout(TICK, &mut story).await });
        for running in RUNNING.with(|all| all.borrow().clone()) {
            running.0.take_turn(&running.1);
        }
        let is_dead = |running: &mut Running| !running.0.is_alive();
        drop(RUNNING.with(|all| all.borrow_mut().extract_if(.., is_dead).collect::<Vec<_>>()));
        assert!(!HAS_PANICKED.take(), "a task panicked");
        if let Ok(output) = outcome {
            return output;
        }
        ELAPSED.set(Some(elapsed() + TICK));
    }
}

/// As if every machine had been suspended for `time`, and had just woken.
pub fn suspend_all(time: Duration) {
    SUSPENDED.set(SUSPENDED.get() + time);
}

pub fn kill_all() {
    RUNNING.with(|all| all.borrow().iter().for_each(|running| running.0.set_state(State::Killed)));
}

struct Ending;

impl Drop for Ending {
    fn drop(&mut self) {
        drop(RUNNING.with(|all| all.take()));
        ELAPSED.set(None);
    }
}

/// A machine's wall clock, which outlives its processes.
#[derive(Clone, Default)]
pub struct WallClock(Arc<AtomicI64>);

impl WallClock {
    pub fn ahead_ms(&self) -> i64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set_ahead_ms(&self, ahead_ms: i64) {
        self.0.store(ahead_ms, Ordering::Relaxed);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    /// As by SIGSTOP: its clocks go on.
    Frozen,
    /// As a virtual machine may be: its clocks stop with it.
    Paused,
    Killed,
}

#[derive(Clone)]
pub struct Process(Arc<Inner>);

struct Inner {
    handle: Handle,
    span: Span,
    wall: WallClock,
    state: Mutex<State>,
    /// The time that passed while it was frozen.
    missed: Mutex<Duration>,
}

impl Process {
    pub fn start(span: Span, wall: WallClock) -> Self {
        let (runtime, state, missed) = (runtime(), Mutex::new(State::Running), Mutex::default());
        let process =
            Self(Arc::new(Inner { handle: runtime.handle().clone(), span, wall, state, missed }));
        RUNNING.with(|all| all.borrow_mut().push(Rc::new((process.clone(), runtime))));
        process
    }

    pub fn handle(&self) -> &Handle {
        &self.0.handle
    }

    pub fn state(&self) -> State {
        *self.0.state.lock()
    }

    pub fn is_alive(&self) -> bool {
        self.state() != State::Killed
    }

    /// A killed process stays so. Its tasks are dropped at the end of the tick.
    pub fn set_state(&self, new: State) {
        let mut state = self.0.state.lock();
        if *state != State::Killed {
            *state = new;
        }
    }

    /// Runs `task` in this process. `None` if that was killed before the answer was out.
    pub async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let process = self.clone();
        let task = async move { Some(task.await).filter(|_| process.is_alive()) };
        AbortOnDropHandle::new(self.0.handle.spawn(task)).await.ok().flatten()
    }

    /// Calls `read` with this process's monotonic clock as tokio's. That clock learns of a freeze
    /// only at the process's next turn, so until then the boot clock tells leases of the missed time.
    pub fn by_its_clock<T>(&self, read: impl FnOnce() -> T) -> T {
        let _inside = self.0.handle.enter();
        let suspended = SUSPENDED.replace(SUSPENDED.get() + *self.0.missed.lock());
        let value = read();
        SUSPENDED.set(suspended);
        value
    }

    fn take_turn(&self, runtime: &Runtime) {
        let Inner { span, wall, missed, .. } = &*self.0;
        match self.state() {
            State::Running => {
                let (_named, missed) = (span.enter(), std::mem::take(&mut *missed.lock()));
                WALL_AHEAD_MS.set(wall.ahead_ms());
                runtime.block_on(async {
                    if !missed.is_zero() {
                        advance(missed).await;
                    }
                    sleep(TICK).await;
                });
                WALL_AHEAD_MS.set(0);
            }
            State::Frozen => *missed.lock() += TICK,
            State::Paused => wall.set_ahead_ms(wall.ahead_ms() - TICK.as_millis() as i64),
            State::Killed => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use keyfall_types::Timestamp;
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn a_frozen_process_finds_that_time_has_passed_and_a_paused_one_does_not() {
        for (state, passed_s) in [(State::Frozen, 10), (State::Paused, 0)] {
            run_story(async {
                let process = Process::start(Span::none(), WallClock::default());
                let clocks = || process.run(async { (Instant::now(), Timestamp::now()) });
                let before = clocks().await.unwrap();
                process.set_state(state);
                assert!(timeout(Duration::from_secs(10), clocks()).await.is_err());
                process.set_state(State::Running);
                let after = clocks().await.unwrap();
                let passed = [after.0 - before.0, after.1.since(before.1)];
                assert_eq!(passed.map(|time| time.as_secs()), [passed_s; 2]);
                process.set_state(State::Killed);
                assert_eq!(clocks().await, None);
            });
        }
    }
}
