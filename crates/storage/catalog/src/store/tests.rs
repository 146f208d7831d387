//! What every store of rows must do.

use std::collections::BTreeMap;

use keyfall_crypto::SealingKey;
use keyfall_disk::{MemoryDisk, RealDisk};
use keyfall_proto::keys::KeyMaterial;
use rand::prelude::*;

use super::*;

pub type Model = BTreeMap<Bytes, Bytes>;

/// A store's disk, and what a process that is killed leaves on it.
enum Medium {
    Real(tempfile::TempDir),
    Memory(MemoryDisk),
    Sealed(MemoryDisk),
}

impl Medium {
    fn all() -> [Self; 3] {
        let disk = || MemoryDisk::new(1 << 30);
        [Self::Real(tempfile::tempdir().unwrap()), Self::Memory(disk()), Self::Sealed(disk())]
    }

    fn open(&self) -> Box<dyn RowStore> {
        let (rows_in, disk): (_, Arc<dyn Disk>) = match self {
            Self::Real(dir) => (RowsIn::Fjall, Arc::new(RealDisk::new(dir.path()).unwrap())),
            Self::Memory(disk) => (RowsIn::Memory, Arc::new(disk.clone())),
            Self::Sealed(disk) => return Box::new(open_moving(disk, Some(1)).unwrap()),
        };
        rows_in.open(&disk).unwrap()
    }

    /// The files as they are while the store is open, so without what it has only buffered.
    fn crash(&self, seed: u64) -> Self {
        match self {
            Self::Real(dir) => {
                let copy = tempfile::tempdir().unwrap();
                keyfall_testing::copy_dir(dir.path(), copy.path());
                Self::Real(copy)
            }
            Self::Memory(disk) => Self::Memory(disk.power_loss(seed)),
            Self::Sealed(disk) => Self::Sealed(disk.power_loss(seed)),
        }
    }
}

pub fn sealing_key(byte: u8) -> Arc<SealingKey> {
    Arc::new(SealingKey::new(&KeyMaterial((&[byte; 32]).into())))
}

pub fn open_moving(disk: &MemoryDisk, key: Option<u8>) -> io::Result<Moving> {
    let disk: Arc<dyn Disk> = Arc::new(disk.clone());
    Moving::open(&disk, RowsIn::Memory, key.map(sealing_key).as_ref())
}

fn some_key(rng: &mut StdRng) -> Vec<u8> {
    (0..rng.random_range(1..4)).map(|_| *[0, 1, b'a', 0xFE].choose(rng).unwrap()).collect()
}

fn change(store: &dyn RowStore, model: &mut Model, rng: &mut StdRng) {
    let mut writes = BTreeMap::new();
    for _ in 0..rng.random_range(1..8) {
        let value = vec![rng.random(); rng.random_range(0..900)];
        writes.insert(Bytes::from(some_key(rng)), rng.random_bool(0.7).then(|| value.into()));
    }
    for (key, value) in writes.clone() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
    store.commit(writes.into_iter().collect()).unwrap();
}

pub fn everything(store: &dyn RowStore) -> Model {
    store.view().scan(Vec::new()..vec![0xFF]).map(Result::unwrap).collect()
}

#[test]
fn a_view_reads_the_rows_of_its_moment_in_order() {
    for medium in Medium::all() {
        let (store, mut model, mut rng) = (medium.open(), Model::new(), StdRng::seed_from_u64(1));
        let mut moments = Vec::new();
        for _ in 0..200 {
            change(&*store, &mut model, &mut rng);
            moments.push((store.view(), model.clone()));
        }
        for (view, model) in moments {
            let mut ends = [some_key(&mut rng), some_key(&mut rng)];
            ends.sort();
            let [from, to] = ends;
            assert_eq!(view.get(&from).unwrap().as_ref(), model.get(&from[..]));
            let expected = model.into_iter().filter(|(key, _)| *key >= from && *key < to);
            assert!(view.scan(from.clone()..to.clone()).map(Result::unwrap).eq(expected));
        }
    }
}

#[test]
fn a_crash_keeps_whole_batches_in_order_and_all_that_were_synced() {
    for mut medium in Medium::all() {
        let (mut rng, mut lost_some) = (StdRng::seed_from_u64(2), false);
        let mut allowed = vec![Model::new()];
        for seed in 0..12 {
            let store = medium.open();
            let mut model = everything(&*store);
            assert!(allowed.contains(&model), "after crash {seed}");
            lost_some |= allowed.last() != Some(&model);
            (0..20).for_each(|_| change(&*store, &mut model, &mut rng));
            store.sync().unwrap();
            allowed = vec![model.clone()];
            for _ in 0..seed % 3 * 5 {
                change(&*store, &mut model, &mut rng);
                allowed.push(model.clone());
            }
            let crashed = medium.crash(seed);
            drop(store);
            medium = crashed;
        }
        assert!(lost_some, "no crash lost anything, so a missing sync would go unnoticed");
    }
}
