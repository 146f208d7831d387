//! Tests in paused time draw the same random numbers in every run, and the product does not.

extern crate keyfall_replay;

use std::collections::{BTreeSet, HashSet};
use std::future::ready;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use keyfall_testing::files_under;

/// Prints what it drew from each source that the product uses.
#[tokio::test(start_paused = true)]
async fn select_takes_either_branch() {
    let mut branches = String::new();
    for _ in 0..64 {
        branches.push(tokio::select! { a = ready('a') => a, b = ready('b') => b });
    }
    assert!(branches.contains('a') && branches.contains('b'));
    println!("drew {branches}");
    println!("drew {}", rand::random::<u64>());
    println!("drew {:?}", (0..64).collect::<HashSet<_>>());
}

fn draws_with_seed(seed: &str) -> Vec<String> {
    let mut test = Command::new(env::current_exe().unwrap());
    test.args(["--exact", "select_takes_either_branch", "--show-output"]);
    let output = String::from_utf8(test.env("KEYFALL_TEST_SEED", seed).output().unwrap().stdout);
    output.unwrap().lines().filter(|line| line.starts_with("drew")).map(String::from).collect()
}

#[test]
fn a_test_replays_from_its_seed() {
    let [first, again, other] = ["0", "0", "1"].map(draws_with_seed);
    assert_eq!(first.len(), 3);
    assert_eq!(first, again);
    assert!(first.iter().zip(&other).all(|(first, other)| first != other), "{other:?}");
}

#[test]
fn threads_of_one_name_draw_different_numbers() {
    let draw = |_| thread::spawn(rand::random::<u64>).join().unwrap();
    assert_eq!((0..8).map(draw).collect::<HashSet<_>>().len(), 8);
}

fn crates() -> impl Iterator<Item = PathBuf> {
    let inside = |dir: PathBuf| fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let layers = inside(Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap().into());
    layers.filter(|layer| layer.is_dir() && !layer.ends_with("tools")).flat_map(inside)
}

fn has(file: &Path, text: &str) -> bool {
    fs::read_to_string(file).is_ok_and(|code| code.contains(text))
}

/// The first file of the program that `file` belongs to.
fn root_of(file: &Path, package: &Path) -> PathBuf {
    let top: PathBuf = file.strip_prefix(package).unwrap().iter().take(2).collect();
    let roots = match top.starts_with("src") {
        true => ["src/lib.rs".into(), "src/main.rs".into()],
        false => [top.join("main.rs"), top.with_extension("rs")],
    };
    roots.map(|root| package.join(root)).into_iter().find(|root| root.is_file()).unwrap_or(top)
}

#[test]
fn every_program_with_a_test_in_paused_time_is_seeded() {
    let mut roots = BTreeSet::new();
    for package in crates() {
        let files = ["src", "tests"].map(|dir| files_under(&package.join(dir))).concat();
        let paused = files.iter().filter(|it| has(it, "start_paused") || has(it, "time::pause"));
        roots.extend(paused.map(|file| root_of(file, &package)));
    }
    assert!(!roots.is_empty());
    roots.retain(|root| !has(root, "extern crate keyfall_replay;"));
    assert!(roots.is_empty(), "add `#[cfg(test)] extern crate keyfall_replay;` to {roots:#?}");
}

#[test]
fn the_product_has_real_randomness() {
    let mut tree = Command::new(env!("CARGO"));
    tree.args("tree --offline --package keyfall --all-features --edges normal".split(' '));
    let tree = String::from_utf8(tree.output().unwrap().stdout).unwrap();
    assert!(tree.contains("keyfall-node") && !tree.contains("keyfall-replay"), "{tree}");
}
