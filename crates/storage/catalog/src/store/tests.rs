use std::collections::BTreeMap;

use keyfall_disk::{Access, Ballast, MemoryDisk};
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

/// As many rows as the volume admits, of which every `one_in`th is then deleted.
fn filled_and_deleted(one_in: usize) -> (MemoryDisk, Arc<Ballast>, Sealed, Model) {
    let memory = MemoryDisk::new(8 << 20);
    let (ballast, store) = open_with_ballast(&memory);
    let (mut model, mut rng) = (Model::new(), StdRng::seed_from_u64(5));
    let write = |writes: Writes| {
        store.commit(writes).unwrap();
        store.sync().unwrap();
    };
    while ballast.tend().unwrap().allows(Class::Metadata, 0) {
        let mut row = || {
            let value: Bytes = (0..1000).map(|_| rng.random::<u8>()).collect();
            let key = [crate::disk::OBJECT_ROWS.start, &rng.random::<[u8; 4]>()].concat();
            (Bytes::from(key), value)
        };
        let rows: Model = (0..50).map(|_| row()).collect();
        model.extend(rows.clone());
        write(rows.into_iter().map(|(key, value)| (key, Some(value))).collect());
        while store.write_back().unwrap() {}
    }
    let doomed: Vec<_> = model.keys().skip(1).step_by(one_in).cloned().collect();
    doomed.iter().for_each(|key| _ = model.remove(key));
    write(doomed.into_iter().map(|key| (key, None)).collect());
    (memory, ballast, store, model)
}

fn open_with_ballast(memory: &MemoryDisk) -> (Arc<Ballast>, Sealed) {
    let disk: Arc<dyn Disk> = Arc::new(memory.clone());
    (Ballast::open(&disk).unwrap(), Sealed::open(&disk, &sealing_key(1)).unwrap())
}

fn reclaim(store: &Sealed) -> io::Result<()> {
    store.begin_reclaiming();
    while store.is_reclaiming() {
        store.write_back()?;
    }
    Ok(())
}

fn run_bytes(disk: &MemoryDisk) -> usize {
    let files = disk.shared_files().into_iter();
    files.filter(|(name, _)| name.ends_with(".run")).map(|(_, bytes)| bytes.len()).sum()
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
fn deletes_free_a_volume_that_rows_and_then_another_program_have_filled() {
    let (disk, _ballast, store, model) = filled_and_deleted(3);
    disk.create("stranger", Access::Cached).unwrap().allocate(free_bytes(&disk)).unwrap();
    let before = run_bytes(&disk);
    assert!(store.is_cramped().unwrap() && store.is_worth_reclaiming().unwrap());
    reclaim(&store).unwrap();
    assert!(run_bytes(&disk) < before - (1 << 20), "from {before} to {}", run_bytes(&disk));
    assert!(!store.is_worth_reclaiming().unwrap());
    assert_holds(&store, &model);
}

#[test]
fn views_from_before_and_during_a_reclaiming_keep_their_rows() {
    let (disk, _ballast, store, model) = filled_and_deleted(3);
    let (before, mut views) = (run_bytes(&disk), vec![store.view()]);
    let check = |view: &Arc<Layers>| {
        let rows = view.scan(Vec::new()..vec![0xFF]).map(Result::unwrap);
        assert!(rows.eq(model.clone()));
    };
    store.begin_reclaiming();
    while store.is_reclaiming() {
        store.write_back().unwrap();
        store.empty_cache();
        views.push(store.view());
        views[views.len() - 2..].iter().for_each(check);
    }
    assert!(run_bytes(&disk) < before - (1 << 20), "nothing was reclaimed");
    store.empty_cache();
    views.iter().for_each(check);
}

#[test]
fn without_its_reserve_a_merge_goes_on_only_while_its_output_fits() {
    for one_in in [1, 3] {
        let (disk, _ballast, store, model) = filled_and_deleted(one_in);
        (&disk as &dyn Disk).release_ballast().unwrap();
        let stranger = disk.create("stranger", Access::Cached).unwrap();
        stranger.allocate(free_bytes(&disk) - 400_000).unwrap();
        let before = run_bytes(&disk);
        store.begin_reclaiming();
        while store.is_reclaiming() {
            store.write_back().unwrap();
            assert!(free_bytes(&disk) > 100_000);
        }
        assert_eq!(run_bytes(&disk) < before - (1 << 20), one_in == 1);
        assert!(!store.is_worth_reclaiming().unwrap());
        stranger.truncate(0).unwrap();
        assert_eq!(store.is_worth_reclaiming().unwrap(), one_in == 3);
        assert_holds(&store, &model);
    }
}

#[test]
#[should_panic = "open bug: merge-needs-its-whole-output"]
fn deletes_free_a_volume_whose_reserve_another_program_has_taken_too() {
    let (disk, _ballast, store, _) = filled_and_deleted(3);
    (&disk as &dyn Disk).release_ballast().unwrap();
    disk.create("stranger", Access::Cached).unwrap().allocate(free_bytes(&disk) - 400_000).unwrap();
    let before = run_bytes(&disk);
    reclaim(&store).unwrap();
    assert!(run_bytes(&disk) < before - (1 << 20), "open bug: merge-needs-its-whole-output");
}

#[test]
fn reclaiming_outlasts_a_failure_or_a_power_cut_at_any_step() {
    let (full, _, _, model) = filled_and_deleted(3);
    let mut has_ended = false;
    for (steps, goes_on) in (0..140).flat_map(|steps| [(steps, false), (steps, true)]) {
        let disk = full.image();
        let (_ballast, store) = open_with_ballast(&disk);
        disk.stop_after(steps);
        has_ended = reclaim(&store).is_ok();
        if goes_on {
            disk.end_failures();
            store.write_back().unwrap();
            assert_holds(&store, &model);
        }
        let disk = disk.power_loss(steps);
        let (_ballast, store) = open_with_ballast(&disk);
        assert_holds(&store, &model);
        store.sync().unwrap();
        reclaim(&store).unwrap();
        assert!(run_bytes(&disk) < run_bytes(&full) - (1 << 20), "after {steps} steps");
        assert_holds(&store, &model);
    }
    assert!(has_ended, "the last steps were not tried");
}

#[test]
fn a_run_that_format_4_has_cut_opens_and_merges_without_its_first_blocks() {
    let disk = MemoryDisk::new(1 << 30);
    let store = open_with_ballast(&disk).1;
    let row = |number: u32| {
        let value: Bytes = (0..9000).map(|_| rand::random::<u8>()).collect();
        (Bytes::from([crate::disk::OBJECT_ROWS.start, &number.to_be_bytes()].concat()), value)
    };
    let mut model: Model = (0..20).map(row).collect();
    store.commit(model.clone().into_iter().map(|(key, row)| (key, Some(row))).collect()).unwrap();
    store.sync().unwrap();
    // Each row fills a block.
    let (run, model) = (store.view().runs[0].clone(), model.split_off(&row(5).0));
    let mut name = run.name;
    name.cut_at = run.span_of(5).start;
    let manifest = Manifest { key_id: sealing_key(1).id(), runs: vec![name] };
    (&disk as &dyn Disk).save(MANIFEST, &manifest).unwrap();
    disk.open(&name.file_name(), Access::Cached).unwrap().punch_hole(0..40_960).unwrap();

    let store = open_with_ballast(&disk.crash()).1;
    assert_holds(&store, &model);
    reclaim(&store).unwrap();
    assert_holds(&store, &model);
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

fn numbered(number: u32) -> Bytes {
    format!("{NAME} {number:08}").into()
}

fn set(store: &Sealed, model: &mut Model, numbers: Range<u32>, is_live: bool) {
    for key in numbers.clone().map(numbered) {
        _ = if is_live { model.insert(key, Bytes::new()) } else { model.remove(&key) };
    }
    store
        .commit(numbers.map(|number| (numbered(number), is_live.then(Bytes::new))).collect())
        .unwrap();
}

#[test]
fn deleted_rows_are_walked_once_though_rows_come_and_go_among_them() {
    let (store, mut model) = (open_store(&MemoryDisk::new(1 << 30), 1).unwrap(), Model::new());
    set(&store, &mut model, 0..30_000, true);
    store.sync().unwrap();
    set(&store, &mut model, 0..10_000, false);
    store.sync().unwrap();
    set(&store, &mut model, 10_000..20_000, false);
    let deletes_walked_to = |number| {
        let (view, before) = (store.view(), store.view().gaps.looks());
        assert_eq!(view.scan(Vec::new()..vec![0xFF]).next().unwrap().unwrap().0, numbered(number));
        (view.gaps.looks() - before) * gaps::DELETES_PER_LOOK
    };
    assert!(deletes_walked_to(20_000) > 19_000);
    for head in (20_000..25_000).step_by(50) {
        for is_live in [true, false] {
            set(&store, &mut model, head % 7000..head % 7000 + 1, is_live);
        }
        set(&store, &mut model, head..head + 50, false);
        assert!(deletes_walked_to(head + 50) < 300);
    }
}

#[test]
fn old_and_new_views_that_share_gaps_each_see_their_own_rows() {
    for seed in 0..20 {
        let (store, mut model) = (open_store(&MemoryDisk::new(1 << 30), 1).unwrap(), Model::new());
        let (mut rng, mut views) = (StdRng::seed_from_u64(seed), Vec::new());
        for _ in 0..200 {
            let (first, is_live) = (rng.random_range(0..1500), rng.random_bool(0.7));
            let most = if is_live { *[2, 2, 60, 300].choose(&mut rng).unwrap() } else { 900 };
            set(&store, &mut model, first..first + rng.random_range(1..most), is_live);
            if rng.random_bool(0.05) {
                store.sync().unwrap();
                store.write_back().unwrap();
            }
            views.truncate(8);
            views.insert(0, (store.view(), model.clone()));
            for (view, model) in [views.choose(&mut rng).unwrap(), &views[0]] {
                let first = rng.random_range(0..1500);
                let [from, to] = [first, first + rng.random_range(0..1500)].map(numbered);
                let found = view.scan(from.to_vec()..to.to_vec()).map(|row| row.unwrap().0);
                assert!(found.eq(model.range(from..to).map(|row| row.0.clone())), "seed {seed}");
            }
        }
    }
}
