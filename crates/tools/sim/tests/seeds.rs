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
    let mut text = sim(&["--seeds", "0..64"]);
    assert!(text.lines().last().unwrap().starts_with("seeds 0..64: 64 passed, 0 failed"));
    // Any change to the code draws other faults, and 64 seeds meet the rarest only a few times.
    let mut further = (64..256).step_by(32).map(|first| format!("{first}..{}", first + 32));
    for event in [
        "destroyed",
        "revoke-during-job",
        "move",
        "group-split",
        "empty-disk",
        "old-disk",
        "rot",
        "several-disks",
        "restore",
        "routine-certificate",
        "leak-during-routine-job",
        "refused-as-suspended",
        "served-after-resumption",
    ] {
        while !text.contains(&format!(" {event}=")) {
            let seeds = further.next().unwrap_or_else(|| panic!("no seed met {event}: {text}"));
            text += &sim(&["--seeds", &seeds]);
        }
    }
}

#[test]
fn every_promise_holds_for_the_first_seeds_of_each_code() {
    for code in ["3+3", "4+2"] {
        let text = sim(&["--seeds", "0..12", "--code", code]);
        assert!(text.lines().last().unwrap().starts_with("seeds 0..12: 12 passed, 0 failed"));
        assert!(text.contains(" coded-chunk="), "no seed of {code} stored shards: {text}");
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
