//! What a gateway does for its clients, and the checks on each answer (P1, P2, P3 and P5).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use keyfall_catalog::{CatalogError, WriteTicket};
use keyfall_objects::{
    Amendment, Attributes, Body, Changed, Command, Commit, Found, Layout, Lock, ObjectChange,
    Query, Refusal, Selection, Wanted, Written,
};
use keyfall_proto::catalog::ObjectName;
use keyfall_proto::chunk::{Owner, WriteId};
use keyfall_replicas::ReplicaError;
use keyfall_store::SegmentKey;
use keyfall_types::{ChunkId, Timestamp, VersionId};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, LOCKED_BUCKET, PLAIN_BUCKET, Storage, TENANTS};
use crate::{pick, random_ms};

const KEYS_PER_BUCKET: u32 = 5;

/// Why a request got no answer. It may have had its effect all the same.
#[derive(Debug)]
pub enum Failure {
    Catalog(CatalogError),
    Replicas(ReplicaError),
}

type Answered<T> = Result<Result<T, Refusal>, Failure>;

/// What the clients were told of a version in the locked bucket.
#[derive(Clone, Copy)]
struct Promise {
    write: WriteId,
    modified: Timestamp,
    /// It was stored under a hold that nobody has tried to lift.
    held: bool,
    /// Somebody has tried to delete it while it was not held.
    may_be_gone: bool,
}

pub struct Clients {
    cluster: Arc<Cluster>,
    contents: Mutex<BTreeMap<WriteId, Bytes>>,
    promises: Mutex<BTreeMap<(ObjectName, VersionId), Promise>>,
}

fn commit() -> Commit {
    Commit { nonce: rand::random(), ..Commit::default() }
}

fn random_chunk() -> Bytes {
    let mut content =
        vec![0; rand::random_range(1..=if rand::random_bool(0.1) { 9000 } else { 600 })];
    rand::fill(&mut content[..]);
    content.into()
}

/// Applies one change through the node's catalog client.
pub async fn change(node: &Storage, name: &ObjectName, change: ObjectChange) -> Answered<Changed> {
    let reply = node.catalog.write(Command::Object(name.clone(), change)).await;
    Ok(reply.map_err(Failure::Catalog)?.map(|answer| answer.try_into().expect("it is a change")))
}

impl Clients {
    pub fn new(cluster: &Arc<Cluster>) -> Arc<Self> {
        let (contents, promises) = Default::default();
        Arc::new(Self { cluster: cluster.clone(), contents, promises })
    }

    /// Stores a body's chunks. They may be committed for as long as the ticket is kept.
    pub async fn upload(
        &self,
        node: &Storage,
        name: &ObjectName,
        chunks: usize,
    ) -> Result<(Body, WriteTicket), Failure> {
        let ticket = node.catalog.begin_write();
        let owner = Owner { object: name.clone(), write: ticket.id() };
        let contents: Vec<_> = (0..chunks).map(|_| random_chunk()).collect();
        self.contents.lock().insert(owner.write, contents.concat().into());
        let versions = &self.cluster.control.view().tenants[&name.tenant].live_keys;
        let keys = versions.keys().map(|&version| SegmentKey { tenant: name.tenant, version });
        let revoked: Vec<_> = keys.filter(|key| self.cluster.fences.covers(*key)).collect();
        let writes = contents.into_iter().map(|content| node.replicas.write(&owner, content));
        let chunks = try_join_all(writes).await.map_err(Failure::Replicas)?;
        chunks.iter().for_each(|chunk| crate::oracle::check_majority(&self.cluster, chunk));
        if !revoked.is_empty() {
            self.check_not_under(&revoked, chunks.iter().map(|chunk| chunk.id).collect());
        }
        let written = Written { write: owner.write, chunks };
        Ok((Body { written, md5: rand::random(), checksum: None }, ticket))
    }

    /// P3: a write that began after a revocation returned is not under its key on any disk.
    fn check_not_under(&self, revoked: &[SegmentKey], chunks: Vec<ChunkId>) {
        for node in self.cluster.storage_nodes() {
            let found = crate::oracle::chunks_under(&node, revoked);
            let late = chunks.iter().find(|chunk| found.contains(chunk));
            assert!(late.is_none(), "P3: node {} took {late:?} under a revoked key", node.id);
        }
    }

    /// Returns the version, in the locked bucket.
    pub async fn put(
        &self,
        node: &Storage,
        name: &ObjectName,
        chunks: usize,
        held: bool,
    ) -> Result<Option<VersionId>, Failure> {
        let (body, _ticket) = self.upload(node, name, chunks).await?;
        let write = body.written.write;
        // A slow client, whose commit a whole job may overtake.
        sleep(random_ms(if rand::random_bool(0.05) { 0..=3000 } else { 0..=0 })).await;
        let lock = Lock { legal_hold: held.then_some(true), retention: None };
        let attributes = Attributes { lock, ..Attributes::default() };
        let put = ObjectChange::Put { body, attributes, commit: commit() };
        let Changed { version, modified, .. } =
            change(node, name, put).await?.expect("no put is refused");
        if let Some(version) = version.filter(|_| name.bucket == LOCKED_BUCKET) {
            let promise = Promise { write, modified, held, may_be_gone: false };
            self.promises.lock().insert((name.clone(), version), promise);
        }
        Ok(version)
    }

    pub async fn delete(
        &self,
        node: &Storage,
        name: &ObjectName,
        version: Option<VersionId>,
    ) -> Result<(), Failure> {
        let key = version.map(|version| (name.clone(), version));
        let is_held = || key.as_ref().is_some_and(|key| self.promises.lock()[key].held);
        if let Some(key) = &key {
            // Even if it is held now, the hold may be lifted before this arrives.
            self.promises.lock().get_mut(key).expect("it was promised").may_be_gone = true;
        }
        let delete = ObjectChange::Delete { version, bypass_governance: true, commit: commit() };
        let outcome = change(node, name, delete).await?;
        assert!(!is_held() || outcome == Err(Refusal::Locked), "P5: {key:?} gave {outcome:?}");
        Ok(())
    }

    async fn lift_hold(&self, node: &Storage, key: (ObjectName, VersionId)) -> Result<(), Failure> {
        self.promises.lock().get_mut(&key).expect("it was promised").held = false;
        let amendment = Amendment::LegalHold(false);
        change(node, &key.0, ObjectChange::Amend { version: Some(key.1), amendment })
            .await
            .map(drop)
    }

    pub async fn get(
        &self,
        node: &Storage,
        name: &ObjectName,
        version: Option<VersionId>,
    ) -> Result<(), Failure> {
        let began = Instant::now();
        let query =
            Query::Version { name: name.clone(), version, bytes: Wanted::Chunks(Selection::All) };
        let reply = node.catalog.read(query).await.map_err(Failure::Catalog)?;
        let found = reply.ok().map(|answer| Found::try_from(answer).expect("it is a version"));
        let seen = found.as_ref().map(|found| found.version.clone());
        let write = seen.as_ref().and_then(|seen| match seen.object.as_ref()?.layout {
            Layout::Whole(write) => Some(write),
            Layout::Parts(_) => unreachable!("no upload is completed"),
        });
        if let Some(version) = version {
            let promise = self.promises.lock()[&(name.clone(), version)];
            let is_same = write == Some(promise.write)
                && seen.is_some_and(|v| v.modified == promise.modified);
            let may_be_gone = promise.may_be_gone && !promise.held;
            assert!(
                is_same || (found.is_none() && may_be_gone),
                "P1, P5: {name:?} {version}: {found:?}"
            );
        } else {
            let newest = self.cluster.ranges.newest_since(name, began);
            assert!(newest.contains(&seen), "P2: {name:?} gave {seen:?}, not one of {newest:?}");
        }
        match write.zip(found.and_then(|found| found.selected)) {
            Some((write, selected)) => {
                let chunks = selected.first.slices.into_iter().map(|(chunk, _)| chunk).collect();
                self.download(node, Owner { object: name.clone(), write }, chunks).await
            }
            None => Ok(()),
        }
    }

    async fn download(
        &self,
        node: &Storage,
        owner: Owner,
        chunks: Vec<keyfall_proto::chunk::ChunkRef>,
    ) -> Result<(), Failure> {
        let reads = chunks.iter().map(|chunk| node.replicas.read(owner.object.tenant, chunk));
        match try_join_all(reads).await {
            Ok(parts) => {
                let is_right = parts.concat() == self.contents.lock()[&owner.write];
                assert!(is_right, "P1: {owner:?} read back as other bytes");
                Ok(())
            }
            Err(error) => {
                let is_lost = error == ReplicaError::Missing
                    && self.cluster.ranges.is_live(&owner)
                    && self.cluster.failing_reader.get().is_none();
                assert!(!is_lost, "P1: node {} calls {owner:?} lost: {chunks:?}", node.member.me());
                Err(Failure::Replicas(error))
            }
        }
    }

    /// Reads back every version that was acknowledged.
    pub async fn read_everything(&self, node: &Storage) {
        let versions: Vec<_> = self.promises.lock().keys().cloned().collect();
        let versions = versions.into_iter().map(|(name, version)| (name, Some(version)));
        let names = TENANTS.into_iter().flat_map(|tenant| {
            (0..KEYS_PER_BUCKET).map(move |key| ObjectName {
                tenant,
                bucket: PLAIN_BUCKET.into(),
                key: key.to_string(),
            })
        });
        let all: Vec<_> = versions.chain(names.map(|name| (name, None))).collect();
        let reads = all.iter().map(|(name, version)| self.get(node, name, *version));
        try_join_all(reads).await.expect("P1: a cluster at rest answers every read");
    }

    /// Sends requests to any node, without waiting for answers. With `faultless`, none may fail.
    pub(crate) async fn keep_asking(self: Arc<Self>, faultless: bool) {
        let mut running = JoinSet::new();
        loop {
            sleep(random_ms(0..=150)).await;
            let nodes = self.cluster.storage_nodes();
            if let Some(node) = pick(nodes.iter().filter_map(|node| node.serving())) {
                running.spawn(self.clone().ask_and_note(node, faultless));
            }
        }
    }

    async fn ask_and_note(self: Arc<Self>, node: Storage, faultless: bool) {
        match node.ended.run_until_cancelled(self.ask(&node)).await {
            Some((event, Ok(()))) => self.cluster.trace.note(event, node.member.me()),
            Some((event, Err(failure))) => {
                let me = node.member.me();
                assert!(!faultless, "P3: a {event} on node {me} failed with no fault: {failure:?}");
                self.cluster.trace.note("request-failed", (node.member.me(), event, failure));
            }
            None => {}
        }
    }

    async fn ask(&self, node: &Storage) -> (&'static str, Result<(), Failure>) {
        let tenant = TENANTS[usize::from(rand::random_bool(0.2))];
        let is_locked = rand::random_bool(0.3);
        let bucket = if is_locked { LOCKED_BUCKET } else { PLAIN_BUCKET }.into();
        let name =
            ObjectName { tenant, bucket, key: rand::random_range(0..KEYS_PER_BUCKET).to_string() };
        let promised = pick(self.promises.lock().keys().cloned());
        let (chunks, held) = (rand::random_range(1..=3), is_locked && rand::random());
        match (rand::random_range(0..20), promised) {
            (0..=7, _) => ("put", self.put(node, &name, chunks, held).await.map(drop)),
            (8, _) => ("abandoned-put", self.upload(node, &name, chunks).await.map(drop)),
            (9, _) => ("delete", self.delete(node, &name, None).await),
            (10..=11, Some((name, id))) => ("delete", self.delete(node, &name, Some(id)).await),
            (12, Some(key)) => ("lift-hold", self.lift_hold(node, key).await),
            (13..=16, Some((name, id))) => ("get", self.get(node, &name, Some(id)).await),
            _ => ("get", self.get(node, &name, None).await),
        }
    }
}
