//! Makes a test's story replay exactly.
//!
//! tokio seeds each runtime from a counter that the whole process shares, so tests that run side by
//! side would change each other's order of events. Each therefore runs in a process of its own.

use std::cell::Cell;
use std::process::Command;
use std::{env, thread};

use crate::world;

const IS_ALONE: &str = "KEYFALL_SCENARIO_IS_ALONE";

thread_local! {
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
}

/// Call it from a test that does nothing else. The first call runs that whole test again, alone.
pub fn simulate(story: impl Future<Output = ()>) {
    let is_first = !HAS_BEGUN.replace(true);
    if env::var_os(IS_ALONE).is_some() {
        if is_first {
            world::seed_this_thread(keyfall_replay::test_seed());
        }
        world::run_story(story);
    } else if is_first {
        let test = thread::current();
        let mut alone = Command::new(env::current_exe().expect("a test knows its program"));
        alone.args(["--exact", test.name().expect("a test's thread has its name")]);
        let output = alone
            .arg("--show-output")
            .env(IS_ALONE, "")
            .output()
            .expect("a test can run its program");
        let [log, errors] =
            [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        let has_passed = log.contains("test result: ok. 1 passed");
        // An open bug's test passes by a panic, which is repeated here only if it was the right one.
        let should_panic = log.contains(" - should panic ...");
        assert!(has_passed != should_panic, "{log}{errors}");
        if !has_passed {
            eprintln!("{log}{errors}");
        }
    }
}
