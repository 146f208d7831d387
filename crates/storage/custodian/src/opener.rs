//! Opens this node's copies for clients and for repair. Revoked data keys never leave this crate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use keyfall_crypto::check_shard;
use keyfall_disk::Queue;
use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::keys::{DataKey, Envelope, KeyError, Purpose};
use keyfall_proto::operator::GetHoldings;
use keyfall_proto::store::{OpenSealed, ReadChunk, ReadSealed, StoreError};
use keyfall_proto::view::KeyState;
use keyfall_proto::write_off::Found;
use keyfall_sched::Class;
use keyfall_store::{Place, Reader, SegmentKey, Store};
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;

use crate::prefetch::Misses;
use crate::rekey::{Flaw, Rekey, fetch_each_key};

/// A larger read takes a task of its own, or its connection's other calls would wait for it.
const BRIEF_READ_BYTES: u32 = 256 << 10;
const SEALED_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A copy on its way between nodes, or why it is not.
type Fetched = Result<Record, StoreError>;

/// Copies on their way between nodes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    pub records: Vec<Fetched>,
    /// Those that may be forged, since the key nodes could not give their key just then.
    #[serde(default, with = "keyfall_types::since_v6")]
    pub unopened: Vec<ChunkId>,
    /// Those that are `Damaged` or `NotHere` only because the disk did not give their bytes.
    #[serde(default, with = "keyfall_types::since_v7")]
    pub unread: Vec<ChunkId>,
}

impl From<Vec<Fetched>> for Copies {
    fn from(records: Vec<Fetched>) -> Self {
        Self { records, ..Self::default() }
    }
}

/// Why a copy cannot be passed on.
enum Unsealed {
    Failed(StoreError),
    /// No key node has its key, though a backup may bring that back.
    KeyLost,
}

impl From<Unsealed> for StoreError {
    /// A peer takes a copy whose key is lost as withheld, and goes on with the rest of the group.
    fn from(why: Unsealed) -> Self {
        match why {
            Unsealed::Failed(error) => error,
            Unsealed::KeyLost => Self::Damaged,
        }
    }
}

#[derive(Clone)]
pub struct Opener {
    pub(crate) store: Store,
    pub(crate) keys: KeyClient,
    pub(crate) custodian_keys: CustodianKeys,
    pub(crate) member: Member,
    pub(crate) misses: Arc<Misses>,
}

pub(crate) fn envelope_of(header: &RecordHeader) -> Envelope {
    let SegmentKey { tenant, version } = SegmentKey::of(header);
    Envelope { tenant, version, chunk: header.chunk.id, wrapped: header.wrapped_key }
}

fn open(key: &DataKey, Record { header, ciphertext }: Record) -> Option<Bytes> {
    let mut buffer = BytesMut::from(ciphertext);
    let len = keyfall_crypto::open_in_place(key, &header, &mut buffer).ok()?.len();
    buffer.truncate(len);
    Some(buffer.freeze())
}

/// The plaintext, if it has the record's digest.
pub(crate) fn open_to_digest(key: &DataKey, record: &Record) -> Option<Bytes> {
    let plaintext = keyfall_crypto::open(key, record).ok()?;
    check_shard(&record.header.chunk, record.header.shard, &plaintext).is_ok().then_some(plaintext)
}

impl Opener {
    pub fn new(
        store: Store,
        keys: KeyClient,
        custodian_keys: CustodianKeys,
        member: Member,
    ) -> Self {
        Self { store, keys, custodian_keys, member, misses: Arc::default() }
    }

    pub fn serve(&self, net: &Net) {
        let (store, member) = (self.store.clone(), self.member.clone());
        net.handle(move |_, GetHoldings(tenant)| {
            let mut free_bytes = 0;
            member.update_load(|load| free_bytes = load.free_bytes);
            std::future::ready(crate::sweep::holdings(&store, tenant, free_bytes))
        });
        let opener = self.clone();
        net.handle(move |caller, ReadChunk { tenant, chunk, fenced_versions }| {
            let opener = opener.clone();
            async move {
                if chunk.len > BRIEF_READ_BYTES {
                    yield_now().await;
                }
                opener.check_caller(caller.node)?;
                opener.learn_fences(tenant, fenced_versions).await?;
                let has_unread_segments = opener.store.has_unread_segments();
                match opener.read(tenant, &chunk).await {
                    // The copy may be in one of them, so this must not count towards calling it lost.
                    Err(StoreError::NotHere) if has_unread_segments => {
                        Err(StoreError::Io("some segments cannot be read yet".into()))
                    }
                    read => read,
                }
            }
        });
        let (opener, own_net) = (self.clone(), net.clone());
        net.handle(move |caller, OpenSealed(holder, read)| {
            let (opener, net) = (opener.clone(), own_net.clone());
            async move {
                opener.check_caller(caller.node)?;
                opener.learn_fences(read.tenant, read.fenced_versions).await?;
                let opened = opener.read_from_barred(&net, holder, read.tenant, &read.chunk);
                opened.await?.ok_or_else(|| StoreError::Io(format!("node {holder} gave no copy")))
            }
        });
        let opener = self.clone();
        net.handle(move |caller, ReadSealed(chunk)| {
            let opener = opener.clone();
            async move {
                opener.check_caller(caller.node)?;
                Ok(opener.store.read_placed(chunk.group, chunk.id, Reader::Client).await?.0)
            }
        });
    }

    /// A node that is being evicted is only a source to copy from.
    pub fn check_caller(&self, caller: NodeId) -> Result<(), StoreError> {
        match self.member.view().is_denied_keys(caller) {
            true => Err(StoreError::Key("the calling node is being evicted".into())),
            false => Ok(()),
        }
    }

    /// Otherwise this node could open a copy with a kept key, and no audit, for a caller that knows
    /// the key to be revoked.
    async fn learn_fences(&self, tenant: TenantId, count: u32) -> Result<(), StoreError> {
        let view =
            self.member.view_showing_or_current(|view| view.fenced_versions(tenant) >= count);
        view.await.map(drop).map_err(|error| StoreError::Key(error.to_string()))
    }

    /// Opens the copy of a holder that is being evicted. `None` if it gives no sound one.
    async fn read_from_barred(
        &self,
        net: &Net,
        holder: NodeId,
        tenant: TenantId,
        chunk: &ChunkRef,
    ) -> Result<Option<Bytes>, StoreError> {
        let view = self.member.view();
        if !view.is_up(holder) || !view.is_denied_keys(holder) {
            return Ok(None);
        }
        let reply = net.call(holder, ReadSealed(*chunk), SEALED_READ_TIMEOUT).await;
        let Ok(Ok(record)) = reply else { return Ok(None) };
        let envelope = envelope_of(&record.header);
        if envelope.tenant != tenant || record.header.chunk != *chunk {
            return Ok(None);
        }
        let key = match self.keys.unwrap(envelope).await {
            Err(KeyError::Revoked) => self.custodian_keys.unwrap_for_read(envelope).await,
            other => other,
        };
        match key {
            Ok(key) => Ok(open_to_digest(&key, &record)),
            Err(KeyError::Lost(())) => Err(StoreError::KeyLost(())),
            Err(error @ KeyError::Unavailable(_)) => Err(StoreError::Key(error.to_string())),
            Err(_) => Ok(None),
        }
    }

    /// The plaintext of this node's copy or shard. The caller checks it against the digest.
    pub async fn read(&self, tenant: TenantId, chunk: &ChunkRef) -> Result<Bytes, StoreError> {
        if !self.member.has_lease() {
            return Err(StoreError::NoLease);
        }
        let (record, place) = self.store.read_placed(chunk.group, chunk.id, Reader::Client).await?;
        let envelope = envelope_of(&record.header);
        if envelope.tenant != tenant {
            return Err(StoreError::NotHere);
        }
        match self.unwrap(envelope, place).await.map(|key| open(&key, record)) {
            Ok(Some(plaintext)) => Ok(plaintext),
            Err(KeyError::Lost(())) => Err(StoreError::KeyLost(())),
            Err(error @ KeyError::Unavailable(_)) => Err(StoreError::Key(error.to_string())),
            _ => self.examine(chunk.group, chunk.id, Purpose::Read).await,
        }
    }

    /// Reads and opens once more a copy that has failed to open. Only this calls one unopenable, as
    /// the fault may have been a cached key's, a key node's or this node's memory's.
    pub(crate) async fn examine(
        &self,
        group: GroupId,
        chunk: ChunkId,
        purpose: Purpose,
    ) -> Result<Bytes, StoreError> {
        let reader = if purpose == Purpose::Read { Reader::Client } else { Reader::Repair };
        loop {
            let (record, place) = self.store.read_placed(group, chunk, reader).await?;
            let (envelope, mut plaintext) = (envelope_of(&record.header), None);
            let mut fits = |key: &DataKey| {
                plaintext = open_to_digest(key, &record);
                plaintext.is_some()
            };
            let mut unwrapped = self.keys.unwrap_fitting(envelope, &mut fits).await;
            if matches!(unwrapped, Err(KeyError::Revoked)) {
                unwrapped = self.custodian_keys.unwrap_fitting(envelope, purpose, fits).await;
            }
            match unwrapped {
                Ok(key) => {
                    self.store.keep_data_keys(place.segment, &[(place.offset, key)]);
                    return Ok(plaintext.expect("the key fitted"));
                }
                Err(KeyError::BadWrap) => self.store.mark_unopenable(group, chunk, place),
                Err(error) if self.store.is_at(group, chunk, place) => {
                    return Err(StoreError::Key(error.to_string()));
                }
                // The copy was rewritten and its key destroyed meanwhile: start again (rule 6).
                Err(_) => {}
            }
        }
    }

    async fn unwrap(&self, envelope: Envelope, place: Place) -> Result<DataKey, KeyError> {
        // The store raises a fence only a moment after the view shows it.
        let state = self.member.view().key_state(envelope.tenant, envelope.version);
        if state < Some(KeyState::Revoked)
            && let Some(key) = self.store.data_key(place)
        {
            return Ok(key);
        }
        match self.keys.unwrap(envelope).await {
            Err(KeyError::Revoked) => self.custodian_keys.unwrap_for_read(envelope).await,
            other => other.inspect(|_| self.misses.count(place.segment)),
        }
    }

    /// Copies for a peer, each opened first, and sealed again under the active key if its own is revoked.
    /// An evicted node gets no keys, so it leaves that to the peer.
    pub async fn export(&self, copies: Vec<(GroupId, ChunkId)>) -> Copies {
        self.export_as(Class::Rebuild, copies).await
    }

    /// A move may get only the first of them.
    pub async fn export_as(&self, class: Class, copies: Vec<(GroupId, ChunkId)>) -> Copies {
        // This comes first, since a segment's copies are in the index before it counts as read.
        let has_unread_segments = self.store.has_unread_segments();
        let reads = self.store.read_together(class, &copies).await;
        let (mut unread, mut damaged) = (Vec::new(), Vec::new());
        for (&(_, chunk), read) in copies.iter().zip(&reads) {
            match read {
                Err(StoreError::NotHere) if has_unread_segments => unread.push(chunk),
                Err(StoreError::Damaged) => damaged.push(chunk),
                _ => {}
            }
        }
        unread.extend(self.not_ruined(damaged).await);
        let places: Vec<_> = reads.iter().map(|read| Some(read.as_ref().ok()?.1)).collect();
        let records = Vec::from_iter(reads.into_iter().map(|read| read.map(|(record, _)| record)));
        if self.member.is_denied_keys() {
            return Copies { unread, ..records.into() };
        }
        let (mut exported, mut unopened) = (Vec::new(), Vec::new());
        let resealed = self.try_resealing(records, &mut unopened).await;
        for (((group, chunk), place), record) in copies.into_iter().zip(places).zip(resealed) {
            exported.push(match (record, place) {
                // The copy was rewritten, and its key perhaps destroyed: start again (rule 6).
                (Err(_), Some(place)) if !self.store.is_at(group, chunk, place) => {
                    let mut again = Box::pin(self.export(vec![(group, chunk)])).await;
                    unopened.append(&mut again.unopened);
                    unread.append(&mut again.unread);
                    again.records.remove(0)
                }
                (Err(Unsealed::Failed(StoreError::Damaged)), Some(_)) => {
                    let examined = self.examine(group, chunk, Purpose::Repair).await;
                    let passing = || StoreError::Key("a key node gave a wrong key".into());
                    unread.extend(self.not_ruined(vec![chunk]).await);
                    Err(examined.err().unwrap_or_else(passing))
                }
                (record, _) => record.map_err(Into::into),
            });
        }
        Copies { records: exported, unopened, unread }
    }

    /// Those of these damaged copies that a later read may give. A write-off judges by the same search.
    async fn not_ruined(&self, chunks: Vec<ChunkId>) -> Vec<ChunkId> {
        if chunks.is_empty() {
            return chunks;
        }
        let found = self.store.search_for(&chunks).await.into_iter().zip(chunks);
        found.filter(|(found, _)| *found != Found::NoCopy).map(|(_, chunk)| chunk).collect()
    }

    /// Opens each, and seals again under the active key those whose key is revoked. One that does not
    /// open, or whose revoked key is lost, becomes `Damaged`, and one whose key is destroyed `NotHere`.
    pub async fn reseal_revoked(&self, records: Vec<Fetched>) -> Copies {
        let mut unopened = Vec::new();
        let resealed = self.try_resealing(records, &mut unopened).await;
        let records = Vec::from_iter(resealed.into_iter().map(|it| it.map_err(Into::into)));
        Copies { unopened, ..records.into() }
    }

    async fn try_resealing(
        &self,
        records: Vec<Fetched>,
        unopened: &mut Vec<ChunkId>,
    ) -> Vec<Result<Record, Unsealed>> {
        let mut records: Vec<_> =
            records.into_iter().map(|it| it.map_err(Unsealed::Failed)).collect();
        let (is_fenced, view) = (self.store.fenced(), self.member.view());
        let mut revoked = BTreeMap::<TenantId, (Vec<usize>, Vec<Record>)>::new();
        let mut unrevoked = Vec::new();
        for (at, fetched) in records.iter_mut().enumerate() {
            let Ok(record) = fetched else { continue };
            let key = SegmentKey::of(&record.header);
            // Nothing refers to an emptied tenant's copies, and it has no key to seal them under.
            let is_emptied = view.tenants.get(&key.tenant).is_some_and(|it| it.is_emptied());
            if is_emptied || view.key_state(key.tenant, key.version) == Some(KeyState::Destroyed) {
                *fetched = Err(Unsealed::Failed(StoreError::NotHere));
            } else if is_fenced(key) {
                let (positions, of_tenant) = revoked.entry(key.tenant).or_default();
                positions.push(at);
                of_tenant.push(record.clone());
            } else if !view.restoration.is_key_unverified(key.tenant, key.version) {
                // Under a key that control may have wrong, a sound copy could seem forged.
                unrevoked.push((at, record.clone()));
            }
        }
        for (at, why) in self.find_unsound(unrevoked, unopened).await {
            records[at] = Err(Unsealed::Failed(why));
        }
        for (tenant, (positions, of_tenant)) in revoked {
            let resealed = self.reseal_all(tenant, of_tenant).await;
            positions.into_iter().zip(resealed).for_each(|(at, record)| records[at] = record);
        }
        records
    }

    /// The positions of those that must not be passed on. A forgery may have a sound checksum and
    /// claim the right digest, and a move would drop a good copy in its favour.
    async fn find_unsound(
        &self,
        mut records: Vec<(usize, Record)>,
        unopened: &mut Vec<ChunkId>,
    ) -> Vec<(usize, StoreError)> {
        let refused = |error: &KeyError| StoreError::Key(error.to_string());
        records.sort_by_key(|(_, record)| SegmentKey::of(&record.header));
        let envelopes = Vec::from_iter(records.iter().map(|(_, it)| envelope_of(&it.header)));
        let keys = match self.unwrap_those_at_hand(&envelopes).await {
            Ok(keys) => keys,
            Err(error) => return records.iter().map(|(at, _)| (*at, refused(&error))).collect(),
        };
        let mut doubtful = Vec::new();
        for ((at, record), key) in records.into_iter().zip(keys) {
            match key {
                Some(Ok(key)) if open_to_digest(&key, &record).is_some() => yield_now().await,
                // Its key is lost. A backup may bring that back, so the chunk must keep its copies.
                Some(Err(KeyError::Lost(()) | KeyError::Unavailable(_))) => {}
                // A key that no running voter has must not stop all repair.
                None => unopened.push(record.header.chunk.id),
                _ => doubtful.push((at, record)),
            }
        }
        let mut unsound = Vec::new();
        for (at, record) in doubtful {
            let fits = |key: &DataKey| open_to_digest(key, &record).is_some();
            match self.keys.unwrap_fitting(envelope_of(&record.header), fits).await {
                Ok(_) => {}
                Err(KeyError::BadWrap) => unsound.push((at, StoreError::Damaged)),
                Err(error) => unsound.push((at, refused(&error))),
            }
        }
        unsound
    }

    /// `None` for each that no key node answers for. One such key fails a whole call, so each
    /// tenant key's envelopes, which must be adjacent, are then sent by themselves.
    pub(crate) async fn unwrap_those_at_hand(
        &self,
        envelopes: &[Envelope],
    ) -> Result<Vec<Option<Result<DataKey, KeyError>>>, KeyError> {
        let unwrap = async |run: &[Envelope]| match self.keys.unwrap_many(run.into(), None).await {
            Ok(keys) => Ok(Vec::from_iter(keys.into_iter().map(Some))),
            Err(KeyError::Unavailable(_)) => Ok(run.iter().map(|_| None).collect()),
            Err(error) => Err(error),
        };
        let keys = unwrap(envelopes).await?;
        let runs = Vec::from_iter(
            envelopes.chunk_by(|a, b| (a.tenant, a.version) == (b.tenant, b.version)),
        );
        // While control grants no leases, no key node gives any key.
        if keys.iter().all(Option::is_some) || runs.len() == 1 || !self.member.has_lease() {
            return Ok(keys);
        }
        let mut keys = Vec::new();
        for answer in join_all(Vec::from_iter(runs.into_iter().map(unwrap))).await {
            keys.extend(answer?);
        }
        Ok(keys)
    }

    async fn reseal_all(
        &self,
        tenant: TenantId,
        records: Vec<Record>,
    ) -> Vec<Result<Record, Unsealed>> {
        let refused = |error: &KeyError| Unsealed::Failed(StoreError::Key(error.to_string()));
        let envelopes = records.iter().map(|record| envelope_of(&record.header)).collect();
        let fetch =
            fetch_each_key(&self.keys, &self.custodian_keys, tenant, envelopes, Purpose::Repair);
        let keys = match fetch.await {
            Ok(keys) => keys,
            Err(error) => return records.iter().map(|_| Err(refused(&error))).collect(),
        };
        let each = move |(record, key): (Record, Result<Result<Rekey, Flaw>, KeyError>)| {
            let key = key.map_err(|error| match error {
                // A key node that is merely unable to answer fails the whole call.
                KeyError::Lost(()) | KeyError::Unavailable(_) => Unsealed::KeyLost,
                other => refused(&other),
            })?;
            key.and_then(|key| reseal(&key, record)).map_err(|flaw| {
                Unsealed::Failed(match flaw {
                    Flaw::NewRecord => StoreError::Key("a fresh key failed its check".into()),
                    Flaw::OldRecord => StoreError::Damaged,
                })
            })
        };
        // The job takes the keys only as it begins, since it may wait for good on a disk that hangs.
        let (count, keys) = (records.len(), Arc::new(Mutex::new(keys)));
        let lent = Arc::downgrade(&keys);
        let job = move || {
            let keys = lent.upgrade().map(|keys| std::mem::take(&mut *keys.lock()));
            records.into_iter().zip(keys.unwrap_or_default()).map(each).collect()
        };
        let mut views = self.member.watch();
        tokio::select! {
            biased;
            resealed = self.store.disk().run(Queue::Background, job) => resealed,
            _ = views.wait_for(|view| view.is_denied_keys(self.member.me())) => {
                let error = KeyError::unavailable("this node is being evicted");
                (0..count).map(|_| Err(refused(&error))).collect()
            }
        }
    }
}

fn reseal(key: &Rekey, Record { header, ciphertext }: Record) -> Result<Record, Flaw> {
    let mut body = BytesMut::from(ciphertext);
    let header = key.reseal(header, &mut body)?;
    key.check(&header, &body, &mut vec![0; body.len()])?;
    Ok(Record { header, ciphertext: body.freeze() })
}
