//! Computes a shard that no node has from other shards of its chunk, and seals it (rule 3).

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_crypto::{DecodeError, Decoder, seal_rebuilt};
use keyfall_disk::Queue;
use keyfall_proto::chunk::{Record, RecordHeader};
use keyfall_proto::keys::{DataKey, KeyError};
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, KeyState, ShardId};
use keyfall_sched::Class;
use keyfall_store::SegmentKey;
use tokio::task::yield_now;

use crate::opener::{Opener, envelope_of, open_to_digest};

/// Why a shard was not computed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unbuilt {
    /// No key node answered for the key of a source.
    KeyUnavailable,
    /// Too few of the sources open, or they do not give the shard that the digest lists.
    BadSources,
}

/// A shard that has opened to its digest.
struct Source<'a> {
    header: &'a RecordHeader,
    key: DataKey,
    body: Bytes,
}

/// The source whose header and key the new shard gets.
///
/// No digest covers the owner, so it must be the one that most sources name. Among those the newest
/// key wins, so that no shard goes back under an older one.
fn template<'a, 'b>(sources: &'a [Source<'b>]) -> Option<&'a Source<'b>> {
    let votes = |one: &Source| {
        sources.iter().filter(|other| other.header.owner == one.header.owner).count()
    };
    sources.iter().max_by_key(|one| (votes(one), one.header.key_version))
}

impl Opener {
    /// For each set of records, which are of one chunk and under unrevoked keys, that chunk's `shard`.
    pub async fn rebuild(
        &self,
        shard: ShardId,
        chunks: &[&[Record]],
        class: Class,
    ) -> Result<Vec<Result<Record, Unbuilt>>, StoreError> {
        let refused = |error: KeyError| StoreError::Key(error.to_string());
        let numbered = chunks.iter().enumerate();
        let mut records =
            Vec::from_iter(numbered.flat_map(|(at, all)| all.iter().map(move |it| (at, it))));
        records.sort_by_key(|(_, record)| SegmentKey::of(&record.header));
        let envelopes = Vec::from_iter(records.iter().map(|(_, it)| envelope_of(&it.header)));
        let keys = self.unwrap_those_at_hand(&envelopes).await.map_err(refused)?;
        let mut sources = Vec::from_iter(chunks.iter().map(|_| Vec::new()));
        let mut causes = vec![Unbuilt::BadSources; chunks.len()];
        for ((at, record), key) in records.into_iter().zip(keys) {
            match key {
                Some(Ok(key)) => {
                    let body = open_to_digest(&key, record);
                    sources[at].extend(body.map(|body| Source {
                        header: &record.header,
                        key,
                        body,
                    }));
                    yield_now().await;
                }
                // The next try gets the source sealed again by its holder.
                Some(Err(error @ KeyError::Revoked)) => return Err(refused(error)),
                Some(Err(_)) => {}
                None => causes[at] = Unbuilt::KeyUnavailable,
            }
        }
        let rebuild_all = async {
            let mut rebuilt = Vec::new();
            for (sources, cause) in sources.into_iter().zip(causes) {
                rebuilt.push(self.rebuild_one(shard, &sources, class).await.ok_or(cause));
            }
            rebuilt
        };
        // A disk may hang for good, and must not keep keys or plaintext here past a revocation.
        let in_use = BTreeSet::from_iter(envelopes.iter().map(|it| (it.tenant, it.version)));
        let is_forbidden = |view: &Arc<ClusterView>| {
            let is_revoked =
                |&(tenant, version): &_| view.key_state(tenant, version) >= Some(KeyState::Revoked);
            view.is_denied_keys(self.member.me()) || in_use.iter().any(is_revoked)
        };
        let mut views = self.member.watch();
        tokio::select! {
            biased;
            rebuilt = rebuild_all => Ok(rebuilt),
            _ = views.wait_for(is_forbidden) => Err(refused(KeyError::Revoked)),
        }
    }

    /// Whether the key nodes say that none of them has the record's key.
    pub async fn is_key_lost(&self, header: &RecordHeader) -> bool {
        let keys = self.unwrap_those_at_hand(&[envelope_of(header)]).await;
        matches!(keys.as_deref(), Ok([Some(Err(KeyError::Lost(())))]))
    }

    async fn rebuild_one(
        &self,
        shard: ShardId,
        sources: &[Source<'_>],
        class: Class,
    ) -> Option<Record> {
        let Source { header, key, .. } = template(sources)?;
        let mut decoder = Decoder::new(header.chunk, shard.code());
        for source in sources {
            // A forger's shard is sound by another digest, and then does not count here.
            decoder.add(source.header.shard, source.body.clone()).ok();
        }
        // Decoding is paced by the bytes that were fetched for it (rule 12).
        let bytes = sources.iter().map(|source| source.body.len()).sum();
        let turn = self.store.scheduler().turn(class, bytes).await;
        let decoder = Arc::new(decoder);
        let lent = Arc::downgrade(&decoder);
        let decode = move || {
            let _turn = turn;
            Some(lent.upgrade()?.rebuild(shard))
        };
        match self.store.disk().run(Queue::Background, decode).await? {
            Ok(body) => seal_rebuilt(key, RecordHeader::clone(header), shard, &body).ok(),
            Err(DecodeError::TooFew) => None,
            Err(error @ DecodeError::Mismatch) => {
                tracing::error!(chunk = %header.chunk.id, %error, "cannot rebuild a shard");
                None
            }
        }
    }
}
