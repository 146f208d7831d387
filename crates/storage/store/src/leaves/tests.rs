use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::format::footer::ShortDigest;
use crate::format::{Place, SegmentId};

const ALL: RangeInclusive<ChunkId> = ChunkId([0; 16])..=ChunkId([0xff; 16]);

fn entry(id: u128, offset: u32) -> Entry {
    let place = Place { segment: SegmentId(1), offset };
    // So rare that most leaves have only one shard.
    let shard = ShardId::from_bits(8 + u8::from(offset % 200 == 1)).unwrap();
    Entry::new(ChunkId(id.to_be_bytes()), ShortDigest([offset as u8; 16]), shard, place, 1)
}

fn bytes_per_entry(leaves: &Leaves) -> usize {
    let capacity: usize = leaves.0.values().map(|leaf| leaf.entries.capacity()).sum();
    capacity * size_of::<Entry>() / leaves.entries(ALL).count()
}

#[test]
fn leaves_answer_as_a_sorted_map_does_while_they_grow_and_shrink() {
    let mut random = StdRng::seed_from_u64(1);
    // The least and the greatest id are among them.
    let any = |random: &mut StdRng| {
        entry(u128::MAX / 4369 * random.random_range(0..=4369), random.random())
    };
    let (mut unsorted, mut model) = (Unsorted::default(), BTreeMap::<ChunkId, Entry>::new());
    for entry in (0..2000).map(|_| any(&mut random)) {
        unsorted.push(entry);
        let kept = model.entry(entry.chunk).or_insert(entry);
        *kept = std::cmp::min_by_key(*kept, entry, Entry::place);
    }
    let Sorted { mut leaves, rivals, .. } = unsorted.sort();
    assert_eq!(rivals.len(), 2000 - model.len());
    for inserts in [0.9, 0.0, 0.5, 0.02] {
        for step in 0..60_000 {
            let entry = any(&mut random);
            assert_eq!(leaves.get(entry.chunk), model.get(&entry.chunk).copied());
            match random.random_bool(inserts) {
                true => assert_eq!(leaves.insert(entry), model.insert(entry.chunk, entry)),
                false => assert_eq!(leaves.remove(entry.chunk), model.remove(&entry.chunk)),
            }
            assert_eq!(leaves.is_empty(), model.is_empty());
            let other = any(&mut random).chunk;
            for chunks in [ALL, entry.chunk.min(other)..=entry.chunk.max(other)] {
                if step % 200 == 0 {
                    let expected = Vec::from_iter(model.range(chunks.clone()).map(|(_, it)| *it));
                    assert!(leaves.entries(chunks.clone()).eq(&expected));
                    for only in [0, 8, 9, 255].map(ShardId::from_bits) {
                        assert_eq!(
                            leaves.summary(chunks.clone(), only),
                            summary_of(&expected, only)
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn an_entry_takes_little_more_than_its_size_in_any_order_and_after_churn() {
    let mut random = StdRng::seed_from_u64(1);
    let scattered: Vec<u128> = (0..50_000).map(|_| random.random()).collect();
    for mut ids in [scattered, (0..50_000).collect(), (0..50_000).rev().collect()] {
        let mut leaves = Leaves::default();
        ids.iter().for_each(|id| _ = leaves.insert(entry(*id, 0)));
        assert!(bytes_per_entry(&leaves) <= 53, "{}", bytes_per_entry(&leaves));
        for _ in 0..150_000 {
            let id = &mut ids[random.random_range(0..50_000)];
            leaves.remove(entry(std::mem::replace(id, random.random()), 0).chunk);
            leaves.insert(entry(*id, 0));
        }
        assert!(bytes_per_entry(&leaves) <= 53, "{}", bytes_per_entry(&leaves));
        ids[5000..].iter().for_each(|id| _ = leaves.remove(entry(*id, 0).chunk));
        assert!(bytes_per_entry(&leaves) <= 64, "{}", bytes_per_entry(&leaves));
    }
}
