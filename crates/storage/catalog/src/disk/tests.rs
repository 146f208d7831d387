use std::sync::Arc;

use keyfall_disk::Format;
use keyfall_objects::{BucketName, BucketState, Command, Phase, Table};
use keyfall_proto::catalog::{RangeDescriptor, Span};
use keyfall_raft::{Entry, Machine, ReplicaId};
use keyfall_types::{Incarnation, NodeId, RangeId, TenantId, Timestamp};

use super::*;
use crate::machine::{Order, Stamp};
use crate::wire::{Commit, Progress, encode};

const ME: NodeId = NodeId(1);

fn found(dir: &tempfile::TempDir) -> (Arc<Replicas>, Replica) {
    let (dir, first) = (dir.path(), Incarnation::FIRST);
    let database = Database::open(&dir.join("rows"), dir.join("mark"), first).unwrap();
    let (home, mut arrivals) = Replicas::load(database, ReplicaId::founder(ME, first)).unwrap();
    let (span, voters) = (Span::everything(), vec![ME]);
    home.found(vec![RangeDescriptor { id: RangeId(1), span, generation: 1, voters }]).unwrap();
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
    let order = Order::Commit {
        from: ME,
        progress: Progress { commit_floor: epoch, ..Progress::default() },
        stamp: Stamp { now: Timestamp(1), retention_now: Timestamp(1) },
        commits: vec![Commit { sequence: epoch, command: encode(&install) }],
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
    let dir = tempfile::tempdir().unwrap();
    let (home, replica) = found(&dir);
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
    let dir = tempfile::tempdir().unwrap();
    let (home, replica) = found(&dir);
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
async fn rule_9_after_a_failed_apply_no_rows_are_written_without_their_ledger() {
    let dir = tempfile::tempdir().unwrap();
    let (home, replica) = found(&dir);
    install(&replica, bucket(1), 1).await;
    replica.make_durable().await.unwrap();
    install(&replica, bucket(2), 2).await;
    home.database.flush();
    let mut tables = keyfall_testing::files_under(dir.path());
    tables.retain(|file| file.parent().is_some_and(|folder| folder.ends_with("tables")));
    tables.iter().for_each(|table| std::fs::write(table, []).unwrap());
    assert!(try_install(&replica, bucket(1), 3).await.is_err());
    assert!(replica.make_durable().await.is_err());
    home.close().await;
}
