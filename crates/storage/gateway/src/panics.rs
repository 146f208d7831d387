//! A panic while one S3 request is handled fails that request. Any other ends the process: a node
//! that restarts is safe, and one with a dead task may not be.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::task::Poll;

thread_local! {
    /// Whether the code that this thread is running can be stopped halfway.
    static CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// From now on a panic aborts the process before anything unwinds, unless it is a request's own.
pub fn abort_on_panics_outside_requests() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !CONTAINED.get() {
            report(panic);
            std::process::abort();
        }
        // The message is left out, since it may quote the request and its signature.
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        tracing::error!("an S3 request panicked at {place}; only that request failed");
    }));
}

/// `None` if `work` panicked. Tasks that it spawns are not covered.
///
/// It is borrowed, as a future that is moved in takes its space twice and is copied.
pub(crate) fn contain<F: Future>(mut work: Pin<&mut F>) -> impl Future<Output = Option<F::Output>> {
    poll_fn(move |cx| {
        let poll = AssertUnwindSafe(|| with_containment(true, || work.as_mut().poll(cx)));
        panic::catch_unwind(poll).map_or(Poll::Ready(None), |poll| poll.map(Some))
    })
}

/// For a request's calls into state that outlives it, which a panic could leave half changed.
pub(crate) fn uncontained<F: Future>(mut call: Pin<&mut F>) -> impl Future<Output = F::Output> {
    poll_fn(move |cx| with_containment(false, || call.as_mut().poll(cx)))
}

fn with_containment<T>(contained: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            CONTAINED.set(self.0);
        }
    }
    let _restore = Restore(CONTAINED.replace(contained));
    work()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::pin::pin;
    use std::process::Command;

    use super::*;

    const CASE: &str = "KEYFALL_PANIC_CASE";
    const SIGABRT: i32 = 6;

    async fn fail() {
        tokio::task::yield_now().await;
        panic!("on purpose");
    }

    #[tokio::main(flavor = "current_thread")]
    async fn play(case: &str) {
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)
            .unwrap();
        abort_on_panics_outside_requests();
        assert_eq!(contain(pin!(fail())).await, None);
        assert_eq!(contain(pin!(contain(pin!(fail())))).await, Some(None));
        let after_a_call = async { (uncontained(pin!(async {})).await, fail().await) };
        assert_eq!(contain(pin!(after_a_call)).await, None);
        assert_eq!(contain(pin!(async { 7 })).await, Some(7));
        match case {
            "task" => drop(contain(pin!(tokio::spawn(fail()))).await),
            "thread" => drop(std::thread::spawn(|| panic!("on purpose")).join()),
            "shared state" => _ = contain(pin!(uncontained(pin!(fail())))).await,
            _ => {}
        }
    }

    /// Runs itself again for each case, since the hook belongs to the whole process.
    #[test]
    fn only_a_requests_own_panic_is_survived() {
        if let Ok(case) = std::env::var(CASE) {
            return play(&case);
        }
        let end_of = |case| {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("only_a_requests_own_panic_is_survived").env(CASE, case);
            command.output().unwrap().status
        };
        assert!(end_of("request").success());
        for case in ["task", "thread", "shared state"] {
            assert_eq!(end_of(case).signal(), Some(SIGABRT), "{case}");
        }
    }
}
