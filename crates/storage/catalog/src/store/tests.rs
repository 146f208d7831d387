use std::collections::BTreeMap;

use keyfall_disk::MemoryDisk;
use keyfall_proto::keys::KeyMaterial;
use rand::prelude::*;

use super::*;

const NAME: &str = "a telling name";

type Model = BTreeMap<Bytes, Bytes>;

impl Sealed {
    pub fn empty_cache(&self) {
        self.folder.empty_cache();
    }
}

pub fn sealing_key(byte: u8) -> Arc<SealingKey> {
    Arc::new(SealingKey::new(&KeyMaterial((&[byte; 32]).into())))
}

pub fn open_store(disk: &MemoryDisk, key: u8) -> io::Result<Sealed> {
    Sealed::open(&disk.folder(SEALED_FOLDER)?, &sealing_key(key))
}

fn everything(store: &Sealed) -> Model {
    store.view().scan(Vec::new()..vec![0xFF]).map(Result::unwrap).collect()
}

fn some_key(rng: &mut StdRng, keys: u32) -> Bytes {
    format!("{NAME} {}", rng.random_range(0..keys)).into()
}

/// A batch of about `rows`, which `model` gets too.
fn batch(model: &mut Model, rng: &mut StdRng, rows: usize, keys: u32) -> Writes {
    let mut writes = BTreeMap::new();
    for _ in 0..rng.random_range(rows / 3..=rows) {
        let value = Bytes::from(vec![rng.random(); rng.random_range(0..90)]);
        writes.insert(some_key(rng, keys), rng.random_bool(0.7).then_some(value));
    }
    for (key, value) in writes.clone() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    writes.into_iter().collect()
}

fn has_clear_names(disk: &MemoryDisk) -> bool {
    disk.files().values().any(|bytes| bytes.windows(NAME.len()).any(|at| at == NAME.as_bytes()))
}

fn filled(disk: &MemoryDisk) -> (Sealed, Model) {
    let (store, mut model) = (open_store(disk, 1).unwrap(), Model::new());
    store.commit(batch(&mut model, &mut StdRng::seed_from_u64(1), 3000, 3000)).unwrap();
    store.sync().unwrap();
    (store, model)
}

#[test]
fn rows_stay_right_and_runs_few_through_merges_within_merges() {
    let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new(1 << 30));
    let store = Sealed::open(&disk, &sealing_key(1)).unwrap();
    let (mut model, mut rng, mut most_merges) = (Model::new(), StdRng::seed_from_u64(3), 0);
    for _ in 0..150 {
        store.commit(batch(&mut model, &mut rng, 2000, 50_000)).unwrap();
        store.sync().unwrap();
        store.write_back().unwrap();
        most_merges = most_merges.max(store.merges.lock().len());
        for _ in 0..20 {
            let (view, key) = (store.view(), some_key(&mut rng, 50_000));
            assert_eq!(view.get(&key).unwrap().as_ref(), model.get(&key));
            let found = view.scan(key.to_vec()..vec![0xFF]).take(3).map(Result::unwrap);
            assert!(found.eq(model.range(key..).take(3).map(|(k, v)| (k.clone(), v.clone()))));
        }
    }
    while store.write_back().unwrap() {}
    assert!(most_merges > 1 && everything(&store) == model);
    let runs = store.view().runs.len();
    assert!(runs < 10 && disk.list().unwrap().len() == runs + 1, "{runs} runs");

    store.commit(model.into_keys().map(|key| (key, None)).collect()).unwrap();
    store.sync().unwrap();
    while store.write_back().unwrap() {}
    assert_eq!(store.view().runs.iter().map(|run| run.name.rows).sum::<u64>(), 0);
    assert!(everything(&Sealed::open(&disk, &sealing_key(1)).unwrap()).is_empty());
}

/// `allowed` gains what each commit makes, and a sync leaves only the last.
fn work(disk: &MemoryDisk, rng: &mut StdRng, allowed: &mut Vec<Model>) -> io::Result<()> {
    let store = open_store(disk, 1)?;
    let read_all = || store.view().scan(Vec::new()..vec![0xFF]).collect::<io::Result<Model>>();
    let mut model = read_all()?;
    assert!(allowed.contains(&model));
    for _ in 0..40 {
        match rng.random_range(0..3) {
            0 => store.sync().map(|()| *allowed = vec![model.clone()])?,
            1 => _ = store.write_back()?,
            _ => {
                let writes = batch(&mut model, rng, 30, 3000);
                allowed.push(model.clone());
                store.commit(writes)?;
            }
        }
    }
    assert!(read_all()? == model);
    Ok(())
}

#[test]
fn synced_rows_outlast_crashes_and_power_cuts_at_any_step() {
    for seed in 0..150 {
        let (mut disk, mut rng) = (MemoryDisk::new(1 << 30), StdRng::seed_from_u64(seed));
        let mut allowed = vec![filled(&disk).1];
        for _ in 0..5 {
            disk.stop_after(rng.random_range(1..90));
            assert!(work(&disk, &mut rng, &mut allowed).is_ok() || disk.has_stopped());
            disk = if rng.random() { disk.crash() } else { disk.power_loss(rng.random()) };
        }
        let store = open_store(&disk, 1).unwrap();
        assert!(allowed.contains(&everything(&store)), "seed {seed}");
        assert!(!has_clear_names(&disk.power_loss(seed)), "seed {seed}");
    }
}

#[test]
fn without_its_key_the_store_is_refused_and_not_taken_for_damaged() {
    let disk = MemoryDisk::new(1 << 30);
    let (model, before) = (filled(&disk).1, disk.files());
    assert_eq!(open_store(&disk, 2).err().unwrap().kind(), io::ErrorKind::Unsupported);
    assert!(disk.files() == before && everything(&open_store(&disk, 1).unwrap()) == model);
}

#[test]
fn a_changed_or_missing_part_of_a_run_is_damage() {
    let memory = MemoryDisk::new(1 << 30);
    filled(&memory);
    let disk = memory.folder("sealed-rows").unwrap();
    let name = disk.list().unwrap().into_iter().find(|name| name.ends_with(".run")).unwrap();
    let sound = disk.read_file(&name).unwrap().unwrap();
    let is_damaged = || open_store(&memory, 1).is_err_and(|e| crate::disk::is_damage(&e));
    for at in (0..sound.len()).step_by(211) {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for bytes in [&flipped, &sound[..at]] {
            disk.replace_file(&name, bytes).unwrap();
            assert!(is_damaged(), "byte {at}");
        }
    }
    disk.remove(&name).unwrap();
    assert!(is_damaged());
}

#[test]
fn a_start_makes_the_manifest_that_it_finds_durable() {
    let (first, disk) = (Arc::new(MemoryDisk::new(1 << 20)), MemoryDisk::new(1 << 20));
    let store = Sealed::open(&(first.clone() as _), &sealing_key(1)).unwrap();
    store.commit(vec![(NAME.into(), Some(NAME.into()))]).unwrap();
    store.sync().unwrap();
    // As a process leaves them that is killed before it syncs their names.
    for (name, bytes) in first.files() {
        let file = disk.create(&name, keyfall_disk::Access::Cached).unwrap();
        file.write_at(&bytes, 0).and_then(|()| file.sync()).unwrap();
    }
    Sealed::open(&(Arc::new(disk.clone()) as _), &sealing_key(1)).unwrap();
    assert_eq!(disk.synced_image().files(), first.files());
}

/// A first sync is tried again after a failure, and merges go on meanwhile.
#[test]
fn a_merge_after_a_failed_first_sync_keeps_the_runs_that_a_manifest_lists() {
    for steps in 0..20 {
        let (memory, key) = (MemoryDisk::new(1 << 30), sealing_key(1));
        let store = Sealed::open(&(Arc::new(memory.clone()) as _), &key).unwrap();
        for name in ["a", "b"] {
            store.commit(vec![(name.into(), Some(NAME.into()))]).unwrap();
            store.flush_if_over(0).unwrap();
        }
        memory.stop_after(steps);
        _ = store.sync();
        memory.end_failures();
        while store.write_back().unwrap() {}
        let opened = Sealed::open(&(Arc::new(memory.crash()) as _), &key).unwrap();
        assert!(opened.is_draft() || everything(&opened).len() == 2);
    }
}

#[test]
fn purges_free_a_full_disk_whose_rows_are_mostly_deleted_and_revive_no_row() {
    let memory = MemoryDisk::new(8 << 20);
    let disk: Arc<dyn Disk> = Arc::new(memory.clone());
    let store = Sealed::open(&disk, &sealing_key(1)).unwrap();
    let (mut model, mut rng) = (Model::new(), StdRng::seed_from_u64(5));
    let free = || disk.space().unwrap().free_bytes;
    let write = |writes: Writes| {
        store.commit(writes).unwrap();
        store.sync().unwrap();
        while store.write_back().unwrap() {}
    };
    while free() > disk.space().unwrap().headroom_bytes() {
        let mut row = || {
            let value: Bytes = (0..1000).map(|_| rng.random::<u8>()).collect();
            (some_key(&mut rng, 100_000), value)
        };
        let rows: Model = (0..50).map(|_| row()).collect();
        model.extend(rows.clone());
        write(rows.into_iter().map(|(key, value)| (key, Some(value))).collect());
    }
    let doomed: Vec<_> = model.keys().filter(|key| !key.ends_with(b"0")).cloned().collect();
    doomed.iter().for_each(|key| _ = model.remove(key));
    write(doomed.into_iter().map(|key| (key, None)).collect());
    let before = free();

    while store.is_cramped().unwrap() && store.is_worth_reclaiming().unwrap() {
        store.begin_reclaiming();
        while store.reclaimed().is_none() {
            store.write_back().unwrap();
            let after_cut: Arc<dyn Disk> = Arc::new(memory.image().power_loss(rng.random()));
            let reopened = Sealed::open(&after_cut, &sealing_key(1)).unwrap();
            assert!(everything(&reopened) == model);
        }
    }
    assert!(free() > before + (5 << 20), "from {before} to {}", free());
    assert!(everything(&store) == model);
}

/// One run takes most of the disk, and every third of its rows is deleted.
fn with_a_third_deleted() -> (MemoryDisk, Sealed, Model) {
    let (memory, mut rng) = (MemoryDisk::new(4 << 20), StdRng::seed_from_u64(7));
    let store = Sealed::open(&(Arc::new(memory.clone()) as _), &sealing_key(1)).unwrap();
    let mut row = |number: u32| {
        let value: Bytes = (0..1000).map(|_| rng.random::<u8>()).collect();
        (Bytes::from([crate::disk::OBJECT_ROWS.start, &number.to_be_bytes()].concat()), value)
    };
    let mut model: Model = (0..3600).map(&mut row).collect();
    store.commit(model.clone().into_iter().map(|(key, row)| (key, Some(row))).collect()).unwrap();
    store.sync().unwrap();
    let doomed: Vec<_> = model.keys().step_by(3).cloned().collect();
    doomed.iter().for_each(|key| _ = model.remove(key));
    store.commit(doomed.into_iter().map(|key| (key, None)).collect()).unwrap();
    store.sync().unwrap();
    (memory, store, model)
}

fn reclaim(store: &Sealed) -> io::Result<()> {
    store.begin_reclaiming();
    while store.reclaimed().is_none() {
        store.write_back()?;
    }
    Ok(())
}

fn free_bytes(disk: &MemoryDisk) -> u64 {
    disk.space().unwrap().free_bytes
}

fn assert_holds(store: &Sealed, model: &Model) {
    assert!(everything(store) == *model);
    let (view, mut scrub) = (store.view(), store.scrub());
    assert!(model.iter().all(|(key, value)| view.get(key).unwrap().as_ref() == Some(value)));
    while scrub.step().unwrap() {}
    store.check_runs();
    assert!(store.bad_blocks().is_empty() && !store.has_run_to_rewrite());
}

#[test]
fn a_run_whose_live_rows_do_not_fit_is_purged_in_pieces() {
    let (disk, store, model) = with_a_third_deleted();
    let before = free_bytes(&disk);
    reclaim(&store).unwrap();
    assert!(free_bytes(&disk) > before + (1 << 20), "from {before} to {}", free_bytes(&disk));
    assert_holds(&store, &model);
}

#[test]
fn a_purge_goes_on_beside_rows_that_do_not_fit_and_makes_space_for_them() {
    let (disk, store, mut model) = with_a_third_deleted();
    let value: Bytes = (0..free_bytes(&disk)).map(|_| rand::random::<u8>()).collect();
    model.insert("late".into(), value.clone());
    store.commit([("late".into(), Some(value))].into()).unwrap();
    assert_eq!(store.sync().unwrap_err().kind(), io::ErrorKind::StorageFull);
    reclaim(&store).unwrap();
    store.sync().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(disk.power_loss(0));
    assert_holds(&Sealed::open(&disk, &sealing_key(1)).unwrap(), &model);
}

#[test]
fn the_blocks_of_a_piece_stay_while_an_older_view_may_read_them() {
    let (disk, store, model) = with_a_third_deleted();
    let (before, view) = (free_bytes(&disk), store.view());
    for _ in 0..5 {
        reclaim(&store).unwrap();
    }
    assert!((before / 2..before).contains(&free_bytes(&disk)));
    assert!(view.scan(Vec::new()..vec![0xFF]).map(Result::unwrap).eq(model.clone()));
    assert_holds(&store, &model);
    drop(view);
    assert!(store.is_worth_reclaiming().unwrap());
    reclaim(&store).unwrap();
    assert!(free_bytes(&disk) > before + (1 << 20));
}

#[test]
fn a_purge_in_pieces_outlasts_a_failure_or_a_power_cut_at_any_step() {
    let (full, _, model) = with_a_third_deleted();
    let open =
        |disk: &MemoryDisk| Sealed::open(&(Arc::new(disk.clone()) as _), &sealing_key(1)).unwrap();
    for (steps, goes_on) in (0..30).flat_map(|steps| [(steps, false), (steps, true)]) {
        let disk = full.image();
        let store = open(&disk);
        disk.stop_after(steps);
        _ = reclaim(&store);
        if goes_on {
            disk.end_failures();
            store.write_back().unwrap();
            assert_holds(&store, &model);
        }
        let disk = disk.power_loss(steps);
        let store = open(&disk);
        assert_holds(&store, &model);
        store.sync().unwrap();
        reclaim(&store).unwrap();
        assert!(free_bytes(&disk) > free_bytes(&full) + (1 << 20), "after {steps} steps");
        assert_holds(&store, &model);
    }
}

fn short_key(rng: &mut StdRng) -> Vec<u8> {
    (0..rng.random_range(1..4)).map(|_| *[0, 1, b'a', 0xFE].choose(rng).unwrap()).collect()
}

fn change(store: &Sealed, model: &mut Model, rng: &mut StdRng) {
    let mut writes = BTreeMap::new();
    for _ in 0..rng.random_range(1..8) {
        let value = vec![rng.random(); rng.random_range(0..900)];
        writes.insert(Bytes::from(short_key(rng)), rng.random_bool(0.7).then(|| value.into()));
    }
    for (key, value) in writes.clone() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    store.commit(writes.into_iter().collect()).unwrap();
}

#[test]
fn a_view_reads_the_rows_of_its_moment_in_order() {
    let (store, mut model, mut rng) =
        (open_store(&MemoryDisk::new(1 << 30), 1).unwrap(), Model::new(), StdRng::seed_from_u64(1));
    let mut moments = Vec::new();
    for _ in 0..200 {
        change(&store, &mut model, &mut rng);
        moments.push((store.view(), model.clone()));
    }
    for (view, model) in moments {
        let mut ends = [short_key(&mut rng), short_key(&mut rng)];
        ends.sort();
        let [from, to] = ends;
        assert_eq!(view.get(&from).unwrap().as_ref(), model.get(&from[..]));
        let expected = model.into_iter().filter(|(key, _)| *key >= from && *key < to);
        assert!(view.scan(from.clone()..to.clone()).map(Result::unwrap).eq(expected));
    }
}

#[test]
fn a_crash_keeps_whole_batches_in_order_and_all_that_were_synced() {
    let mut disk = MemoryDisk::new(1 << 30);
    let (mut rng, mut lost_some) = (StdRng::seed_from_u64(2), false);
    let mut allowed = vec![Model::new()];
    for seed in 0..12 {
        let store = open_store(&disk, 1).unwrap();
        let mut model = everything(&store);
        assert!(allowed.contains(&model), "after crash {seed}");
        lost_some |= allowed.last() != Some(&model);
        (0..20).for_each(|_| change(&store, &mut model, &mut rng));
        store.sync().unwrap();
        allowed = vec![model.clone()];
        for _ in 0..seed % 3 * 5 {
            change(&store, &mut model, &mut rng);
            allowed.push(model.clone());
        }
        disk = disk.power_loss(seed);
    }
    assert!(lost_some, "no crash lost anything, so a missing sync would go unnoticed");
}
