//! A quick range of seeds, and the replay that a failing one relies on.

use std::process::Command;

fn sim(args: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_keyfall-sim")).args(args).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

#[test]
fn every_promise_holds_for_the_first_seeds() {
    let text = sim(&["--seeds", "0..64"]);
    assert!(text.lines().last().unwrap().starts_with("seeds 0..64: 64 passed, 0 failed"));
    for event in ["destroyed", "revoke-during-job", "move", "empty-disk", "old-disk", "rot"] {
        assert!(text.contains(&format!(" {event}=")), "no seed met {event}: {text}");
    }
}

#[test]
fn a_seed_replays_exactly_with_or_without_its_log() {
    let traces = ["1", "2", "3"].map(|seed| {
        let logged = || sim(&["--seed", seed, "--trace", "info"]);
        let log = logged();
        assert!(log == logged(), "seed {seed} gave two logs");
        assert!(log.ends_with(&sim(&["--seed", seed])), "the log changed seed {seed}");
        log.lines().take(500).collect::<String>()
    });
    assert!(traces[0] != traces[1], "the seed decides nothing");
}
