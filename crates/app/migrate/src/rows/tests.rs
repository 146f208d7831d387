use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use keyfall_catalog::disk::Database;
use keyfall_disk::{MemoryDisk, RealDisk};
use rand::prelude::*;

use super::*;

const ROWS: u32 = 400;
const NAME: &str = "a telling name";
const FIRST: Incarnation = Incarnation::FIRST;

type Model = BTreeMap<Bytes, Bytes>;

fn sealing_key() -> Arc<SealingKey> {
    Arc::new(SealingKey::new(&Default::default()))
}

fn folder_of(data_dir: &dyn Disk) -> Arc<dyn Disk> {
    data_dir.folder(FOLDER).unwrap().folder("1").unwrap()
}

fn open_sealed(data_dir: &dyn Disk) -> io::Result<Sealed> {
    Sealed::open(&folder_of(data_dir).folder(SEALED_FOLDER)?, &sealing_key())
}

fn everything(store: &Sealed) -> Model {
    store.view().scan(Vec::new()..vec![0xFF]).map(Result::unwrap).collect()
}

fn some_rows(count: u32, value_bytes: usize) -> Model {
    let mut rng = StdRng::seed_from_u64(1);
    let mut row = |number| {
        let mut value = vec![0; value_bytes];
        rng.fill_bytes(&mut value);
        (format!("r{NAME} {number:05}").into(), value.into())
    };
    (0..count).map(&mut row).collect()
}

/// A disk in memory cannot hold fjall, so a file stands in for it. Its rows can be read while that is there.
fn with_clear_file(capacity_bytes: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(capacity_bytes);
    let folder = folder_of(&disk);
    folder.folder(LOG_FOLDER).unwrap();
    folder.folder(CLEAR_FOLDER).unwrap().replace_file("table", NAME.as_bytes()).unwrap();
    disk
}

fn seal_file(disk: &MemoryDisk, rows: &Model) -> io::Result<()> {
    seal(&(Arc::new(disk.clone()) as _), FIRST, &sealing_key(), |clear| {
        clear.read_file("table")?.expect("the clear rows are whole");
        Ok(Box::new(rows.clone().into_iter().map(Ok)))
    })
}

fn has_clear_names(disk: &MemoryDisk) -> bool {
    disk.files().values().any(|bytes| bytes.windows(NAME.len()).any(|at| at == NAME.as_bytes()))
}

/// Cuts the first try short at each step in turn, and the next few at random.
fn seal_through_failures(rows: &Model, seeds: u64) {
    for (steps, seed) in (0..).flat_map(|steps| (0..seeds).map(move |seed| (steps, seed))) {
        let (mut disk, mut stop) = (with_clear_file(1 << 30), steps);
        let (mut rng, mut outcomes) = (StdRng::seed_from_u64(steps * seeds + seed), Vec::new());
        for _ in 0..4 {
            disk.stop_after(stop);
            outcomes.push(seal_file(&disk, rows).is_ok());
            assert!(outcomes.ends_with(&[true]) || disk.has_stopped());
            disk = if rng.random() { disk.crash() } else { disk.power_loss(rng.random()) };
            stop = rng.random_range(0..steps + 5);
        }
        seal_file(&disk, rows).unwrap();
        let disk = disk.power_loss(seed);
        assert!(everything(&open_sealed(&disk).unwrap()) == *rows, "{steps} steps, seed {seed}");
        assert!(!has_clear_names(&disk), "{steps} steps, seed {seed}");
        if outcomes[0] {
            return assert!(steps > 10);
        }
    }
}

#[test]
fn rows_move_to_a_sealed_store_through_crashes_and_power_cuts_at_any_step() {
    seal_through_failures(&some_rows(3000, 50), 30);
}

#[test]
fn so_do_rows_that_take_several_runs() {
    seal_through_failures(&some_rows(600, 20_000), 1);
}

#[test]
fn a_copy_that_does_not_fit_gives_its_space_back_and_loses_nothing() {
    let (disk, rows) = (with_clear_file(12 << 20), some_rows(1200, 20_000));
    let before = disk.files();
    assert_eq!(seal_file(&disk, &rows).unwrap_err().kind(), io::ErrorKind::StorageFull);
    assert!(disk.files() == before);
    disk.set_capacity(1 << 30);
    seal_file(&disk, &rows).unwrap();
    assert!(everything(&open_sealed(&disk).unwrap()) == rows);
}

#[test]
fn clear_rows_never_replace_sealed_ones_that_have_moved_on() {
    let (disk, later) = (with_clear_file(1 << 30), some_rows(5, 9));
    let store = open_sealed(&disk).unwrap();
    store.commit(later.clone().into_iter().map(|(key, row)| (key, Some(row))).collect()).unwrap();
    store.sync().unwrap();
    seal_file(&disk, &some_rows(3, 7)).unwrap();
    assert!(everything(&open_sealed(&disk).unwrap()) == later && !has_clear_names(&disk));
}

fn clear_dir(dir: &Path) -> PathBuf {
    dir.join("catalog/1/rows")
}

fn open_fjall(dir: &Path) -> (fjall::Database, fjall::Keyspace) {
    let engine = fjall::Database::builder(clear_dir(dir)).open().unwrap();
    let keyspace = engine.keyspace("catalog", Default::default).unwrap();
    (engine, keyspace)
}

/// Half of the rows end up in a table, and half only in the journal. The last is the mark of a sync.
fn fill(dir: &Path) {
    let (engine, keyspace) = open_fjall(dir);
    for (nth, (key, value)) in (0..).zip(some_rows(ROWS, 4)) {
        keyspace.insert(&key[..], &value[..]).unwrap();
        if nth == ROWS / 2 {
            keyspace.rotate_memtable_and_wait().unwrap();
        }
    }
    // Opening it again cuts the zeroes off the journal.
    drop((engine, keyspace));
    let (_engine, keyspace) = open_fjall(dir);
    let other = MemoryDisk::new(1 << 20);
    let database = Database::open(open_sealed(&other).unwrap(), Arc::new(other.clone()), FIRST);
    database.unwrap().sync().unwrap();
    keyspace.insert("m", &other.files()[MARK_FILE][..]).unwrap();
    fs::write(dir.join(MARK_FILE), &other.files()[MARK_FILE]).unwrap();
}

/// Seals the rows, and opens them as a node does. All but fjall's files are in memory, for speed.
fn is_whole(dir: &Path) -> io::Result<bool> {
    let disk: Arc<dyn Disk> = Arc::new(with_clear_file(1 << 30));
    disk.replace_file(MARK_FILE, &fs::read(dir.join(MARK_FILE))?)?;
    seal(&disk, FIRST, &sealing_key(), |_| read_fjall(&clear_dir(dir)))?;
    let store = Sealed::open_catalog(&folder_of(&*disk), &sealing_key())?;
    let view = Database::open(store, disk, FIRST)?.view();
    Ok(view.scan(b"r".into()..b"s".into()).collect::<io::Result<Model>>()? == some_rows(ROWS, 4))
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
    let files = contents(dir);
    assert!(is_whole(dir).unwrap());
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
    let (engine, keyspace) = open_fjall(dir.path());
    keyspace.insert("unsynced", [7; 1000]).unwrap();
    drop((engine, keyspace));
    let journal = clear_dir(dir.path()).join("0.jnl");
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
    fs::write(clear_dir(dir.path()).join("version"), b"FJL\x04").unwrap();
    fs::write(clear_dir(dir.path()).join("0.jnl"), "a journal in a layout of the future").unwrap();
    let before = contents(dir.path());
    let error = is_whole(dir.path()).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported, "{error}");
    assert_eq!(contents(dir.path()), before);
}

#[test]
fn a_missing_version_file_is_damage() {
    let dir = tempfile::tempdir().unwrap();
    fill(dir.path());
    fs::remove_file(clear_dir(dir.path()).join("version")).unwrap();
    let error = is_whole(dir.path()).unwrap_err();
    assert!(is_damage(&error), "{error}");
}

#[test]
fn rule_11_a_journal_that_lost_synced_writes_is_damage_even_beside_a_damaged_mark() {
    for is_mark_damaged in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        fill(dir.path());
        let (engine, keyspace) = open_fjall(dir.path());
        if is_mark_damaged {
            // The rows then keep an earlier sync's mark, in a table.
            keyspace.rotate_memtable_and_wait().unwrap();
            keyspace.insert("rlost", "row").unwrap();
            fs::write(dir.path().join(MARK_FILE), "damaged").unwrap();
        }
        drop((engine, keyspace));
        // fjall takes a journal that is cut short for a torn tail, and opens without a word.
        fs::write(clear_dir(dir.path()).join("0.jnl"), "").unwrap();
        assert!(is_damage(&is_whole(dir.path()).unwrap_err()));
    }
}

#[test]
fn a_database_that_a_first_start_left_half_made_is_dropped() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(clear_dir(dir.path())).unwrap();
    fs::write(clear_dir(dir.path()).join("lock"), "").unwrap();
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::new(dir.path()).unwrap());
    seal_rows(&disk, FIRST, &sealing_key()).unwrap();
    assert!(Sealed::open_catalog(&folder_of(&*disk), &sealing_key()).unwrap().is_draft());
}
