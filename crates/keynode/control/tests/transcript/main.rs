//! Seeded random commands of every kind, in every format.
//!
//! The test demands that a replica which starts from a snapshot at any step goes on as the others do.
//! It also shows that a change to the state machine alters no reply and no stored byte. Run it with
//! `TRANSCRIPT=FOLDER SEEDS=200` before and after the change, and compare the two folders.

mod disasters;
mod leader;
mod nodes;
mod operators;
mod restores;
mod run;
mod thief;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;

use keyfall_types::FormatVersion;
use run::Run;

const STEPS: usize = 250;

fn replays_alike(format: FormatVersion) {
    let seeds = std::env::var("SEEDS").map_or(3, |seeds| seeds.parse().unwrap());
    let (mut transcript, mut panicked) = (Vec::new(), Vec::new());
    for seed in 0..seeds {
        let mut run = Run::found(format, seed);
        if catch_unwind(AssertUnwindSafe(|| (0..STEPS).for_each(|_| run.step()))).is_err() {
            run.transcript.push(format!("Seed panicked {seed}"));
            panicked.push(seed);
        }
        transcript.append(&mut run.transcript);
    }
    if let Some(folder) = std::env::var_os("TRANSCRIPT").map(PathBuf::from) {
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join(format!("format-{format}")), transcript.join("\n")).unwrap();
    }
    assert!(panicked.is_empty(), "these seeds panicked: {panicked:?}");
    let accepted = transcript.iter().filter_map(|line| line.split_once(" accepted "));
    let kinds = Vec::from_iter(accepted.map(|(kind, _)| kind));
    assert!(kinds.len() * 2 > transcript.len(), "most commands must be accepted");
    assert!(BTreeSet::from_iter(kinds).len() >= 25, "too few kinds of command were accepted");
}

macro_rules! formats {
    ($($name:ident: $format:ident),*) => {$(
        #[test]
        fn $name() {
            replays_alike(FormatVersion::$format);
        }
    )*};
}

formats!(format_1: V1, format_2: V2, format_3: V3, format_4: V4, format_5: V5, format_6: V6, format_7: V7, format_8: V8);
