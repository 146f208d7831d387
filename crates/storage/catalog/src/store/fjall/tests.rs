use std::fs;

use keyfall_disk::{Disk, RealDisk};
use keyfall_types::Incarnation;

use super::*;
use crate::disk::{Database, is_damage};
use crate::store::RowsIn;

const ROWS: u32 = 400;

fn open(dir: &Path) -> io::Result<Database> {
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(dir)?);
    Database::open(RowsIn::Fjall.open(&disk.folder("rows")?)?, disk, Incarnation::FIRST)
}

fn key(number: u32) -> Bytes {
    format!("r{number:05}").into()
}

fn row(number: u32) -> Writes {
    vec![(key(number), Some(number.to_le_bytes().to_vec().into()))]
}

/// Half of the rows end up in a table, and half only in the journal.
fn fill(dir: &Path) {
    fs::create_dir_all(dir.join("rows")).unwrap();
    let store = Fjall::open(&dir.join("rows")).unwrap();
    for number in 0..ROWS {
        store.commit(row(number)).unwrap();
        if number == ROWS / 2 {
            store.keyspace.rotate_memtable_and_wait().unwrap();
        }
    }
    drop(store);
    open(dir).unwrap().sync().unwrap();
}

#[test]
fn a_full_memtable_is_flushed_only_when_asked() {
    let dir = tempfile::tempdir().unwrap();
    let store = Fjall::open(dir.path()).unwrap();
    // Twice as many commits to the full memtable as the worker's queue holds.
    for number in 0..(MEMTABLE_BYTES / 4096) as u32 + 2000 {
        store.commit(vec![(key(number), Some(Bytes::from_static(&[0; 4096])))]).unwrap();
    }
    assert!(store.commit(Vec::new()).unwrap());
    store.write_back().unwrap();
    while store.keyspace.sealed_memtable_count() > 0 {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    assert!(store.keyspace.table_count() > 0 && !store.commit(Vec::new()).unwrap());
}

fn is_whole(dir: &Path) -> io::Result<bool> {
    let database = open(dir)?;
    database.verify()?;
    let view = database.view();
    let holds = |n: u32| Ok(view.get(&key(n))?.is_some_and(|row| row[..] == n.to_le_bytes()));
    (0..ROWS).try_fold(true, |whole, number| holds(number).map(|held: bool| whole && held))
}

fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let of = |path: PathBuf| {
        if path.is_dir() { contents(&path) } else { vec![(path.clone(), fs::read(path).unwrap())] }
    };
    fs::read_dir(dir).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
}

#[test]
fn rule_11_a_flipped_bit_is_harmless_or_reported_as_damage() {
    let dir = tempfile::tempdir().unwrap();
    let dir = &dir.path().join("node");
    fill(dir);
    assert!(is_whole(dir).unwrap());
    let files = contents(dir);
    for (victim, bytes) in &files {
        // The last bytes of the journal take in a whole batch, with its number.
        let end = bytes.len().saturating_sub(if victim.ends_with("0.jnl") { 140 } else { 0 });
        for at in (0..end).step_by(end / 30 + 1).chain(end..bytes.len()) {
            fs::remove_dir_all(dir).unwrap();
            for (path, bytes) in &files {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, bytes).unwrap();
            }
            let mut flipped = bytes.clone();
            flipped[at] ^=
                1 << if flipped[at] == 0 { at % 8 } else { flipped[at].ilog2() as usize };
            fs::write(victim, flipped).unwrap();
            let outcome = is_whole(dir);
            let is_safe = outcome.as_ref().map_or_else(is_damage, |whole| *whole);
            assert!(is_safe, "byte {at} of {}: {outcome:?}", victim.display());
        }
    }
}

#[test]
fn a_hole_in_what_was_never_synced_is_not_damage() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path());
    let unsynced = vec![("unsynced".into(), Some(Bytes::from_static(&[7; 1000])))];
    Fjall::open(&dir.path().join("rows")).unwrap().commit(unsynced).unwrap();
    let journal = dir.path().join("rows/0.jnl");
    let mut bytes = fs::read(&journal).unwrap();
    let end = bytes.len();
    assert_eq!(bytes[end - 500], 7);
    bytes[end - 500..end - 100].fill(0);
    fs::write(journal, bytes).unwrap();
    assert!(is_whole(dir.path()).unwrap());
}

#[test]
fn a_later_format_of_fjall_is_refused_and_no_file_is_touched() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path());
    fs::write(dir.path().join("rows/version"), b"FJL\x04").unwrap();
    fs::write(dir.path().join("rows/0.jnl"), "a journal in a layout of the future").unwrap();
    let before = contents(dir.path());
    let error = is_whole(dir.path()).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported, "{error}");
    assert_eq!(contents(dir.path()), before);
}

#[test]
fn a_missing_version_file_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path());
    fs::remove_file(dir.path().join("rows/version")).unwrap();
    let error = is_whole(dir.path()).unwrap_err();
    assert!(is_damage(&error), "{error}");
}
