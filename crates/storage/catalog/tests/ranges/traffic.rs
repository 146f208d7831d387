//! Commands for one versioned bucket, and clients that check what they read.

use std::time::Duration;

use keyfall_catalog::{Catalog, CatalogError};
use keyfall_objects::*;
use keyfall_proto::chunk::{ChunkRef, Owner, WriteId};
use keyfall_types::{ChunkId, Digest, GroupId, TenantId, VersionId};
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub const TENANT: TenantId = TenantId(7);

pub fn bucket() -> BucketName {
    BucketName { tenant: TENANT, name: "bucket".into() }
}

pub fn open_bucket() -> Command {
    let config = BucketConfig { versioning: Versioning::Enabled, ..BucketConfig::default() };
    let state = BucketState { epoch: 1, phase: Phase::Open, config };
    Command::Install { bucket: bucket(), at: bucket().span("").start, state }
}

pub fn reference(chunk: ChunkId) -> ChunkRef {
    ChunkRef { id: chunk, group: GroupId(1), digest: Digest::default(), len: 10 }
}

pub fn put_command(key: &str, write: WriteId, chunk: ChunkId) -> Command {
    put_command_in(GroupId(1), key, write, chunk)
}

pub fn put_command_in(group: GroupId, key: &str, write: WriteId, chunk: ChunkId) -> Command {
    let chunks = vec![ChunkRef { group, ..reference(chunk) }];
    let body = Body {
        second_checksum: None,
        written: Written { write, chunks },
        md5: [0; 16],
        checksum: None,
        key_versions: Default::default(),
    };
    let commit = Commit { nonce: rand::random(), ..Commit::default() };
    let put = ObjectChange::Put { body, attributes: Attributes::default(), commit };
    Command::Object(bucket().object(key), put)
}

pub struct Stored {
    pub chunk: ChunkId,
    pub owner: Owner,
    pub version: VersionId,
}

pub async fn put(catalog: &Catalog, key: &str) -> Stored {
    let (ticket, chunk) = (catalog.begin_write(), ChunkId::random());
    let answer = catalog.write(put_command(key, ticket.id(), chunk)).await.unwrap().unwrap();
    let version = Changed::try_from(answer).unwrap().version.unwrap();
    Stored { chunk, owner: Owner { object: bucket().object(key), write: ticket.id() }, version }
}

/// An object with about this much metadata, which does not compress.
pub async fn put_padded(
    catalog: &Catalog,
    key: &str,
    bytes: usize,
) -> Result<Stored, CatalogError> {
    let (ticket, chunk) = (catalog.begin_write(), ChunkId::random());
    let mut command = put_command(key, ticket.id(), chunk);
    if let Command::Object(_, ObjectChange::Put { attributes, .. }) = &mut command {
        let noise = (0..bytes).map(|_| rand::random_range('!'..='~')).collect();
        attributes.headers = [("x-amz-meta-noise".into(), noise)].into();
    }
    let version =
        Changed::try_from(catalog.write(command).await?.unwrap()).unwrap().version.unwrap();
    Ok(Stored { chunk, owner: Owner { object: bucket().object(key), write: ticket.id() }, version })
}

pub async fn put_many(catalog: &Catalog, count: usize) -> Vec<Stored> {
    let put = async |n| put(catalog, &format!("many-{n:06}")).await;
    let mut stored = Vec::new();
    for from in (0..count).step_by(500) {
        stored.extend(futures::future::join_all((from..count.min(from + 500)).map(put)).await);
    }
    stored
}

pub async fn delete(catalog: &Catalog, stored: &Stored) {
    let (version, commit) = (Some(stored.version), Commit::default());
    let change = ObjectChange::Delete { version, bypass_governance: false, commit };
    catalog.write(Command::Object(stored.owner.object.clone(), change)).await.unwrap().unwrap();
}

pub async fn newest(catalog: &Catalog, key: &str) -> VersionId {
    let query =
        Query::Version { name: bucket().object(key), version: None, bytes: Wanted::Nothing };
    Found::try_from(catalog.read(query).await.unwrap().unwrap()).unwrap().version.id
}

/// Every version in the bucket, listed across all its ranges.
pub async fn all_versions(catalog: &Catalog) -> Vec<VersionId> {
    let (mut versions, mut next) = (Vec::new(), Some(bucket().span("").start));
    while let Some(from) = next {
        let (prefix, delimiter) = Default::default();
        let (of, after_id, limit) = (Listed::Versions, None, 1_000_000);
        let listing = Listing { bucket: bucket(), of, prefix, delimiter, from, after_id, limit };
        let page = catalog.read(Query::List(listing)).await.unwrap().unwrap();
        let page = Page::try_from(page).unwrap();
        versions.extend(page.entries.iter().filter_map(|entry| match entry.item {
            Item::Version { id, .. } => Some(id),
            _ => None,
        }));
        next = page.next;
    }
    versions.sort();
    versions
}

/// Clients that each write their own keys and read them back. Any error or stale read panics.
pub struct Traffic {
    catalog: Catalog,
    stop: CancellationToken,
    clients: JoinSet<(Vec<VersionId>, Duration)>,
}

impl Traffic {
    pub fn start(catalog: &Catalog, pause: Duration) -> Self {
        let (stop, mut clients) = (CancellationToken::new(), JoinSet::new());
        for client in 0..16 {
            let (catalog, stop) = (catalog.clone(), stop.clone());
            clients.spawn(async move {
                let _stop_all = stop.clone().drop_guard();
                let (mut written, mut slowest) = (Vec::new(), Duration::ZERO);
                while !stop.is_cancelled() {
                    let key = format!("{:03}-{client}", rand::random_range(0..300));
                    let began = Instant::now();
                    let version = put(&catalog, &key).await.version;
                    assert_eq!(newest(&catalog, &key).await, version);
                    slowest = slowest.max(began.elapsed());
                    written.push(version);
                    tokio::time::sleep(pause).await;
                }
                (written, slowest)
            });
        }
        Self { catalog: catalog.clone(), stop, clients }
    }

    /// False once a client has failed.
    pub fn is_running(&self) -> bool {
        !self.stop.is_cancelled()
    }

    /// Checks that each acknowledged write made exactly one version, and returns them.
    pub async fn finish(self) -> Vec<VersionId> {
        self.stop.cancel();
        let (written, slowest): (Vec<_>, Vec<_>) =
            self.clients.join_all().await.into_iter().unzip();
        let mut written = written.concat();
        written.sort();
        println!("{} writes; slowest with its read: {:?}", written.len(), slowest.iter().max());
        assert!(!written.is_empty());
        assert!(all_versions(&self.catalog).await == written, "versions were lost or doubled");
        written
    }
}
