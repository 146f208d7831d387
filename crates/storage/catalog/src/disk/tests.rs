use std::sync::Arc;

use keyfall_disk::{Disk, Format, MemoryDisk};
use keyfall_objects::{BucketName, BucketState, Command, Phase, Table};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_raft::{Entry, Machine, ReplicaId};
use keyfall_types::{Incarnation, NodeId, RangeId, TenantId, Timestamp};

use super::*;
use crate::machine::{RangeOrder, Split, Stamp};
use crate::store::tests::{open_store, sealing_key};
use crate::wire::{Commit, Progress, encode};

const ME: NodeId = NodeId(1);

fn found() -> (Arc<LocalReplicas>, Replica) {
    found_in(open_on(&MemoryDisk::new(1 << 30)))
}

fn found_in(database: Database) -> (Arc<LocalReplicas>, Replica) {
    let first = Incarnation::FIRST;
    let (home, mut arrivals) = LocalReplicas::load(
        database,
        ReplicaId::founder(ME, first),
        tokio::runtime::Handle::current(),
    )
    .unwrap();
    let (span, voters) = (Span::everything(), vec![ME]);
    home.found(vec![RangeDescriptor {
        id: RangeId(1),
        span,
        generation: 1,
        voters,
        incarnations: Vec::new(),
    }])
    .unwrap();
    (home, arrivals.try_recv().unwrap())
}

fn bucket(number: u64) -> BucketName {
    BucketName { tenant: TenantId(number), name: "bucket".into() }
}

fn state(epoch: u64) -> BucketState {
    BucketState { epoch, phase: Phase::Open, config: Default::default() }
}

/// Commit number `epoch` gives that epoch to a bucket.
async fn install(replica: &Replica, bucket: BucketName, epoch: u64) {
    try_install(replica, bucket, epoch).await.unwrap();
}

async fn try_install(replica: &Replica, bucket: BucketName, epoch: u64) -> io::Result<()> {
    let install = Command::Install { at: bucket.span("").start, bucket, state: state(epoch) };
    let order = RangeOrder::Commit {
        from: ME,
        progress: Progress { commit_floor: epoch, ..Progress::default() },
        stamp: Stamp { now: Timestamp(1), retention_now: Timestamp(1), steady: None },
        commits: vec![Commit {
            sequence: epoch,
            command: encode(&install),
            stored_as_of: Default::default(),
            warrant: None,
        }],
    };
    let entry = Entry { index: epoch, term: 1, command: order.encode().into() };
    replica.apply(vec![entry], replica.applied()).await.map(drop)
}

async fn epoch_in(reader: &Reader, bucket: BucketName) -> Option<u64> {
    let row = reader.look_up(move |rows| rows.get(Table::Buckets, &bucket.object("").position().0));
    Some(postcard::from_bytes::<BucketState>(&row.await.unwrap()?[1..]).unwrap().epoch)
}

#[tokio::test]
async fn a_reader_keeps_its_moment_while_rows_change_and_are_written_out() {
    let (home, replica) = found();
    let mut readers = Vec::new();
    // Several times what is written out at once.
    for epoch in 1..=10_000 {
        install(&replica, bucket(epoch % 50), epoch).await;
        let reader = replica.reader().unwrap();
        assert_eq!(epoch_in(&reader, bucket(epoch % 50)).await, Some(epoch));
        readers.extend((epoch % 100 == 0).then_some((epoch, reader)));
    }
    for (epoch, reader) in readers {
        assert_eq!(epoch_in(&reader, bucket(0)).await, Some(epoch));
        assert_eq!(epoch_in(&reader, bucket(1)).await, Some(epoch - 49));
    }
    home.close().await;
}

#[tokio::test]
async fn making_a_replica_durable_writes_out_its_rows_and_its_ledger() {
    let (home, replica) = found();
    let stored = |prefix: &[u8]| home.database.view().under(prefix).unwrap().len();
    for epoch in 1..=10 {
        install(&replica, bucket(epoch), epoch).await;
        assert_eq!(stored(b"r") as u64, epoch - 1);
        replica.make_durable().await.unwrap();
        assert_eq!((stored(b"r") as u64, stored(b"l")), (epoch, 2), "one floor and one reply");
    }
    install(&replica, bucket(11), 11).await;
    replica.erase().await.unwrap();
    assert_eq!((stored(b"l"), stored(keys::HEADERS)), (0, 0));
    home.close().await;
}

#[tokio::test]
async fn a_commit_whose_rows_are_only_on_the_disk_is_applied_whole() {
    let (home, replica) = found();
    for number in 1..=2000 {
        install(&replica, bucket(number), number).await;
    }
    replica.make_durable().await.unwrap();
    home.database.store.empty_cache();
    install(&replica, bucket(1000), 2001).await;
    home.database.store.empty_cache();
    let reader = replica.reader().unwrap();
    assert_eq!(epoch_in(&reader, bucket(1000)).await, Some(2001));
    assert_eq!(epoch_in(&reader, bucket(1001)).await, Some(1001));
    replica.make_durable().await.unwrap();
    home.close().await;
}

#[tokio::test]
async fn rule_9_after_a_failed_apply_no_rows_are_written_without_their_ledger() {
    let disk = MemoryDisk::new(1 << 30);
    let (home, replica) = found_in(open_on(&disk));
    // So many that some blocks are not kept in memory.
    for number in 1..=2000 {
        install(&replica, bucket(number), number).await;
    }
    replica.make_durable().await.unwrap();
    install(&replica, bucket(2), 2001).await;
    home.database.store.empty_cache();
    disk.at("sealed-rows").fail_reads(true);
    assert!(try_install(&replica, bucket(1000), 2002).await.is_err());
    disk.at("sealed-rows").fail_reads(false);
    assert!(replica.make_durable().await.is_err());
    home.close().await;
}

/// Raft cuts its log once `make_durable` has returned.
#[tokio::test]
async fn real_files_have_all_that_was_applied_before_the_log_may_be_cut() {
    let open = |dir: &tempfile::TempDir| {
        let disk: Arc<dyn Disk> = Arc::new(keyfall_disk::RealDisk::new(dir.path()).unwrap());
        let store =
            crate::store::Sealed::open(&disk.folder("rows").unwrap(), &sealing_key(1)).unwrap();
        found_in(Database::open(store, disk, Incarnation::FIRST).unwrap())
    };
    let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (home, replica) = open(&dir);
    // A merge would replace the files while they are copied, and would sync them itself.
    let no_merges = home.database.store.pause_merges();
    install(&replica, bucket(1), 7).await;
    replica.make_durable().await.unwrap();
    keyfall_testing::copy_dir(dir.path(), copy.path());
    let unsynced = keyfall_testing::files_under(dir.path()).into_iter().filter(had_unsynced_bytes);
    assert_eq!(unsynced.collect::<Vec<_>>(), [] as [std::path::PathBuf; 0]);
    drop(no_merges);
    home.close().await;

    let (home, replica) = open(&copy);
    assert_eq!(epoch_in(&replica.reader().unwrap(), bucket(1)).await, Some(7));
    home.close().await;
}

/// Empties the file. The kernel counts the unsynced bytes that it thereby need not write.
fn had_unsynced_bytes(path: &std::path::PathBuf) -> bool {
    let cancelled = || {
        let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find(|line| line.starts_with("cancelled_write_bytes")).unwrap().to_owned()
    };
    let before = cancelled();
    std::fs::write(path, []).unwrap();
    cancelled() != before
}

pub fn open_on(disk: &MemoryDisk) -> Database {
    Database::open(open_store(disk, 1).unwrap(), Arc::new(disk.clone()), Incarnation::FIRST)
        .unwrap()
}

async fn split(replica: &Replica) -> io::Result<()> {
    let (at, founders) = (bucket(1).home(), vec![ReplicaId::founder(ME, Incarnation::FIRST)]);
    let split =
        Split { at, child: RangeId(2), founders, left_bytes: 0, right_bytes: 0, scatter: false };
    let entry = Entry { index: 2, term: 1, command: RangeOrder::Split(split).encode().into() };
    replica.apply(vec![entry], replica.applied()).await.map(drop)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Found,
    MakeDurable,
    Split,
    Supersede,
    Erase,
}

#[tokio::test]
async fn each_step_that_raft_or_control_relies_on_outlasts_a_power_cut() {
    const STEPS: [Step; 5] =
        [Step::Found, Step::MakeDurable, Step::Split, Step::Supersede, Step::Erase];
    let stored = |database: &Database| {
        [keys::HEADERS, b"l"].map(|prefix| database.view().under(prefix).unwrap())
    };
    for (step, seed) in STEPS.into_iter().flat_map(|step| (0..16).map(move |seed| (step, seed))) {
        let disk = MemoryDisk::new(1 << 20);
        let (home, replica) = found_in(open_on(&disk));
        match step {
            Step::Found => {}
            Step::MakeDurable => {
                install(&replica, bucket(1), 2).await;
                replica.make_durable().await.unwrap();
            }
            Step::Split => split(&replica).await.unwrap(),
            Step::Supersede => replica.supersede(None, 100).await.unwrap(),
            Step::Erase => replica.erase().await.unwrap(),
        }
        let before = stored(&home.database);
        assert_eq!(stored(&open_on(&disk.power_loss(seed))), before, "{step:?}, seed {seed}");
        home.close().await;
    }
}

#[test]
fn a_damaged_mark_that_was_forgotten_stays_gone_after_a_power_cut() {
    for seed in 0..16 {
        let disk = MemoryDisk::new(1 << 20);
        let data_dir: Arc<dyn Disk> = Arc::new(disk.clone());
        data_dir.replace_file("catalog.mark", b"damaged").unwrap();
        Database::forget_damaged_mark(&data_dir).unwrap();
        open_on(&disk.power_loss(seed));
    }
}

#[test]
fn a_sync_beside_a_full_data_directory_still_exposes_rows_that_go_back() {
    let (rows, data_dir) = (MemoryDisk::new(1 << 30), MemoryDisk::new(1 << 20));
    let open = |rows: &MemoryDisk, data_dir: &MemoryDisk| {
        Database::open(open_store(rows, 1).unwrap(), Arc::new(data_dir.clone()), Incarnation::FIRST)
    };
    let database = open(&rows, &data_dir).unwrap();
    database.sync().unwrap();
    let earlier_rows = rows.image();
    data_dir.set_capacity(0);
    database.sync().unwrap();
    assert!(open(&rows.image(), &data_dir.synced_image()).is_ok());
    assert!(open(&earlier_rows, &data_dir.synced_image()).is_err_and(|it| is_damage(&it)));
}

#[tokio::test]
async fn a_log_with_permits_replays_as_it_was_first_applied() {
    let (home, replica) = found();
    let (incarnation, pairing) = (Incarnation::FIRST, Default::default());
    let permit = crate::machine::Permit { leader: ME, incarnation, term: 2, pairing };
    // The commits are all of term 1, so they apply only while no permit of term 2 stands.
    for (epoch, (term, ordered_in, permit), shown) in
        [(1, (2, 2, Some(permit)), None), (2, (3, 2, None), None), (3, (3, 3, None), Some(3))]
    {
        let command = RangeOrder::Permit((ordered_in, permit)).encode().into();
        replica
            .apply(vec![Entry { index: epoch, term, command }], replica.applied())
            .await
            .unwrap();
        install(&replica, bucket(1), epoch).await;
        assert_eq!(epoch_in(&replica.reader().unwrap(), bucket(1)).await, shown);
    }
    home.close().await;
}

#[tokio::test]
async fn a_bad_block_is_dropped_only_once_no_crash_can_bring_its_replica_back() {
    let disk = MemoryDisk::new(1 << 30);
    let (home, replica) = found_in(open_on(&disk));
    for number in 2..3000 {
        install(&replica, bucket(number), number).await;
    }
    replica.make_durable().await.unwrap();
    while home.database.store.write_back().unwrap() {}
    let (run, bytes) = disk.files().into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap();
    disk.flip_bit(&run, bytes.len() / 2, 0);
    home.scrub().await.unwrap();
    home.write_off_bad_blocks().await.unwrap();
    assert!(home.has_bad_blocks() && replica.reader().unwrap().is_damaged());

    // As in an erasure that has yet to sync.
    let mut batch = database::Batch::default();
    batch.delete(&keys::header(replica.id()));
    home.database.commit(batch).unwrap();
    home.write_off_bad_blocks().await.unwrap();
    while home.database.store.write_back().unwrap() {}
    assert!(!disk.files().contains_key(&run));
    assert_eq!(open_on(&disk.power_loss(0)).view().under(keys::HEADERS).unwrap(), []);
    home.close().await;
}

#[tokio::test]
async fn a_rotten_manifest_is_replaced() {
    let disk = MemoryDisk::new(1 << 30);
    let (home, _) = found_in(open_on(&disk));
    while home.database.store.write_back().unwrap() {}
    disk.flip_bit("sealed-rows/manifest", 8, 0);
    home.mend_vital_parts().await.unwrap();
    open_on(&disk.power_loss(0));
    home.close().await;
}

#[tokio::test]
async fn sealed_rows_open_beside_a_damaged_or_unreadable_mark() {
    for is_unreadable in [false, true] {
        let disk = MemoryDisk::new(1 << 30);
        found_in(open_on(&disk)).0.close().await;
        match is_unreadable {
            true => disk.spoil_block("catalog.mark", 0),
            false => disk.flip_bit("catalog.mark", 8, 0),
        }
        assert_eq!(open_on(&disk.power_loss(0)).view().under(keys::HEADERS).unwrap().len(), 1);
    }
}

/// A sealed store with 300 KB of rows in memory, and their keys.
fn with_unflushed_rows(disk: &MemoryDisk) -> (Arc<LocalReplicas>, Vec<Vec<u8>>) {
    let (home, _) = found_in(open_on(disk));
    let keys: Vec<_> = (0..300).map(|number| format!("z{number}").into_bytes()).collect();
    let mut batch = database::Batch::default();
    for key in &keys {
        batch.put(key, &std::array::from_fn::<u8, 1000, _>(|_| rand::random()));
    }
    home.database.commit(batch).unwrap();
    (home, keys)
}

#[tokio::test]
async fn rows_in_memory_are_written_out_before_space_is_refused() {
    let (home, _) = with_unflushed_rows(&MemoryDisk::new(500_000));
    assert!(!home.make_space_for(400_000));
    assert_eq!(home.database.store.unflushed_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn deletes_that_are_still_in_memory_free_a_cramped_disk() {
    let disk = MemoryDisk::new(500_000);
    let (home, keys) = with_unflushed_rows(&disk);
    home.database.sync().unwrap();
    let mut batch = database::Batch::default();
    keys.iter().for_each(|key| batch.delete(key));
    home.database.commit(batch).unwrap();

    let write_back = async {
        loop {
            home.database.until_write_back_is_due().await;
            home.database.write_back().unwrap();
        }
    };
    tokio::select! {
        reclaimed = home.reclaim(Vec::new()) => reclaimed.unwrap(),
        () = write_back => {}
    }
    assert!(disk.space().unwrap().free_bytes > 400_000);
}

/// The rows in memory do not fit.
fn with_no_space_to_sync(disk: &MemoryDisk) -> (Arc<LocalReplicas>, Replica) {
    let (home, replica) = found_in(open_on(disk));
    let mut batch = database::Batch::default();
    batch.put(b"z", &Vec::from_iter((0..100_000).map(|_| rand::random::<u8>())));
    home.database.commit(batch).unwrap();
    disk.set_capacity((1 << 30) - disk.space().unwrap().free_bytes + 50_000);
    (home, replica)
}

#[tokio::test(start_paused = true)]
async fn a_split_on_a_full_disk_fails_no_node_and_its_child_starts_once_there_is_space() {
    let disk = MemoryDisk::new(1 << 30);
    let (home, replica) = with_no_space_to_sync(&disk);
    split(&replica).await.unwrap();
    let child = home.open(replica.reader().unwrap().shape().neighbours[0].id).await.unwrap();
    let mut birth = std::pin::pin!(child.until_birth_is_durable());
    assert!(tokio::time::timeout(std::time::Duration::from_secs(10), &mut birth).await.is_err());
    assert!(futures::FutureExt::now_or_never(home.failed()).is_none());

    disk.set_capacity(1 << 30);
    birth.await.unwrap();
    assert_eq!(open_on(&disk.power_loss(0)).view().under(keys::HEADERS).unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_on_a_full_disk_fails_no_node_and_ends_once_it_is_durable() {
    let disk = MemoryDisk::new(1 << 30);
    let (home, replica) = with_no_space_to_sync(&disk);
    let mut erasure = replica.erase();
    assert!(tokio::time::timeout(std::time::Duration::from_secs(10), &mut erasure).await.is_err());
    assert!(futures::FutureExt::now_or_never(home.failed()).is_none() && !replica.is_erased());

    disk.set_capacity(1 << 30);
    erasure.await.unwrap();
    assert!(home.is_empty());
    assert!(open_on(&disk.power_loss(0)).view().under(keys::HEADERS).unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_install_on_a_disk_that_has_filled_fails_no_node_and_is_synced_later() {
    let (source, sender) = found_in(open_on(&MemoryDisk::new(1 << 30)));
    install(&sender, bucket(1), 2).await;
    sender.make_durable().await.unwrap();
    // So many that a commit has to flush.
    let (shelf, mut batch) = (sender.header().unwrap().shelf, database::Batch::default());
    for number in 0..400_u32 {
        batch.put(&shelf.row(Table::Buckets, &number.to_be_bytes()), &[0; 100 << 10]);
    }
    source.database.commit(batch).unwrap();
    let disk = MemoryDisk::new(1 << 30);
    let (home, replica) = found_in(open_on(&disk));
    while home.database.store.write_back().unwrap() {}
    let files = disk.files().len();

    disk.set_capacity((1 << 30) - disk.space().unwrap().free_bytes + 1000);
    let installed = replica.install(sender.applied(), sender.snapshot().await.unwrap()).await;
    assert!(keyfall_raft::NoSpace::is_cause_of(&installed.unwrap_err()));
    let failure = tokio::time::timeout(std::time::Duration::from_secs(10), home.failed()).await;
    assert!(failure.is_err() && disk.files().len() == files);

    disk.set_capacity(1 << 30);
    replica.make_durable().await.unwrap();
    let (_, reopened) = {
        let (me, runtime) =
            (ReplicaId::founder(ME, Incarnation::FIRST), tokio::runtime::Handle::current());
        LocalReplicas::load(open_on(&disk.power_loss(0)), me, runtime).unwrap()
    };
    let reader = { reopened }.try_recv().unwrap().reader().unwrap();
    assert_eq!(epoch_in(&reader, bucket(1)).await, Some(2));
}
