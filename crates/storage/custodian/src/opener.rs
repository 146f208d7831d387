//! Opens this node's copies for clients and for repair. Revoked data keys never leave this crate.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use keyfall_disk::Queue;
use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::chunk::{ChunkRef, Record, RecordHeader};
use keyfall_proto::keys::{DataKey, Envelope, KeyError, Purpose};
use keyfall_proto::store::{ReadChunk, StoreError};
use keyfall_store::{Place, Reader, SegmentKey, Store};
use keyfall_types::{ChunkId, GroupId, TenantId};

use crate::rekey::{Flaw, Rekey, fetch_keys};

const EXPORT_READS_AT_ONCE: usize = 4;

#[derive(Clone)]
pub struct Opener {
    pub(crate) store: Store,
    pub(crate) keys: KeyClient,
    pub(crate) custodian_keys: CustodianKeys,
    pub(crate) member: Member,
    pub(crate) shipping: std::sync::Arc<crate::ship::Shipping>,
}

fn envelope_of(header: &RecordHeader) -> Envelope {
    let SegmentKey { tenant, version } = SegmentKey::of(header);
    Envelope { tenant, version, chunk: header.chunk.id, wrapped: header.wrapped_key }
}

fn open(key: &DataKey, Record { header, ciphertext }: Record) -> Option<Bytes> {
    let mut buffer = BytesMut::from(ciphertext);
    let len = keyfall_crypto::open_in_place(key, &header, &mut buffer).ok()?.len();
    buffer.truncate(len);
    Some(buffer.freeze())
}

impl Opener {
    pub fn new(
        store: Store,
        keys: KeyClient,
        custodian_keys: CustodianKeys,
        member: Member,
    ) -> Self {
        Self { store, keys, custodian_keys, member, shipping: Default::default() }
    }

    pub fn serve(&self, net: &Net) {
        if *crate::ship::IS_ON {
            self.shipping.serve(net, &self.store, &self.member);
        }
        let opener = self.clone();
        net.handle(move |_, ReadChunk { tenant, chunk }| {
            let opener = opener.clone();
            async move { opener.read(tenant, &chunk).await }
        });
    }

    /// The chunk's plaintext. The caller checks it against the digest.
    pub async fn read(&self, tenant: TenantId, chunk: &ChunkRef) -> Result<Bytes, StoreError> {
        if !self.member.has_lease() {
            return Err(StoreError::NoLease);
        }
        loop {
            let (record, place) =
                self.store.read_placed(chunk.group, chunk.id, Reader::Client).await?;
            let envelope = envelope_of(&record.header);
            if envelope.tenant != tenant {
                return Err(StoreError::NotHere);
            }
            let plaintext = match self.unwrap(envelope).await {
                Ok(key) => open(&key, record),
                Err(KeyError::BadWrap) => None,
                Err(error) if self.store.is_at(chunk.group, chunk.id, place) => {
                    return Err(StoreError::Key(error.to_string()));
                }
                // The copy was rewritten and its key destroyed meanwhile: start again (rule 6).
                Err(_) => continue,
            };
            match plaintext {
                Some(plaintext) => return Ok(plaintext),
                None => _ = self.store.mark_damaged(chunk.group, chunk.id, place),
            }
        }
    }

    async fn unwrap(&self, envelope: Envelope) -> Result<DataKey, KeyError> {
        match self.keys.unwrap(envelope).await {
            Err(KeyError::Revoked) => self.custodian_keys.unwrap_for_read(envelope).await,
            other => other,
        }
    }

    /// Copies for a peer: as stored, or sealed again under the active key if theirs is revoked.
    pub async fn export(&self, copies: Vec<(GroupId, ChunkId)>) -> Vec<Result<Record, StoreError>> {
        let reads = stream::iter(copies)
            .map(|(group, chunk)| self.store.read_placed(group, chunk, Reader::Repair));
        let reads: Vec<_> = reads.buffered(EXPORT_READS_AT_ONCE).collect().await;
        let is_fenced = self.store.fenced();
        let mut exported = Vec::with_capacity(reads.len());
        let mut revoked = BTreeMap::<TenantId, (Vec<usize>, Vec<(Record, Place)>)>::new();
        for read in reads {
            if let Ok((record, place)) = &read
                && let key = SegmentKey::of(&record.header)
                && is_fenced(key)
            {
                let (positions, records) = revoked.entry(key.tenant).or_default();
                positions.push(exported.len());
                records.push((record.clone(), *place));
            }
            exported.push(read.map(|(record, _)| record));
        }
        for (tenant, (positions, records)) in revoked {
            let resealed = self.reseal_all(tenant, records).await;
            positions.into_iter().zip(resealed).for_each(|(at, record)| exported[at] = record);
        }
        exported
    }

    async fn reseal_all(
        &self,
        tenant: TenantId,
        records: Vec<(Record, Place)>,
    ) -> Vec<Result<Record, StoreError>> {
        let envelopes = records.iter().map(|(record, _)| envelope_of(&record.header)).collect();
        let fetch =
            fetch_keys(&self.keys, &self.custodian_keys, tenant, envelopes, Purpose::Repair);
        let keys = match fetch.await {
            Ok(keys) => keys,
            Err(error) => return vec![Err(StoreError::Key(error.to_string())); records.len()],
        };
        let resealed = self.store.disk().run(Queue::Background, || {
            let each = |((record, place), key): ((Record, Place), Result<Rekey, Flaw>)| {
                (record.header.chunk, place, key.and_then(|key| reseal(&key, record)))
            };
            records.into_iter().zip(keys).map(each).collect::<Vec<_>>()
        });
        let judge = |(chunk, place, resealed): (ChunkRef, Place, _)| match resealed {
            Ok(record) => Ok(record),
            Err(Flaw::NewRecord) => Err(StoreError::Key("a fresh key failed its check".into())),
            Err(Flaw::OldRecord) => {
                self.store.mark_damaged(chunk.group, chunk.id, place);
                Err(StoreError::Damaged)
            }
        };
        resealed.await.into_iter().map(judge).collect()
    }
}

fn reseal(key: &Rekey, record: Record) -> Result<Record, Flaw> {
    let mut ciphertext = vec![0; record.ciphertext.len()];
    let header = key.reseal(record.header, &record.ciphertext, &mut ciphertext)?;
    key.check(&header, &ciphertext, &mut vec![0; ciphertext.len()])?;
    Ok(Record { header, ciphertext: ciphertext.into() })
}
