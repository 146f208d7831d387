//! Fetches records from a peer, in batches of a size that it can deliver in time.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use keyfall_net::RpcError;
use keyfall_proto::chunk::Record;
use keyfall_proto::store::StoreError;
use keyfall_sched::Class;
use keyfall_store::Admission;
use keyfall_types::{GroupId, NodeId};
use tokio::time::Instant;

use crate::obtain::{Awaited, Obtainer, Withheld};
use crate::wire::{Content, FetchCopies};
use crate::{Repair, RepairError, SLOW_CALL};

/// The source gets the keys for a fetch's revoked copies in one call.
pub const CHUNKS_PER_FETCH: usize = 1024;
/// A reply ends with the record that takes it past this.
pub const BYTES_PER_FETCH: usize = 2 << 20;

/// What a peer has answered for one chunk.
pub(crate) struct Answer {
    pub record: Result<Record, StoreError>,
    /// The peer's disk did not give the record, and may do so later.
    pub is_unread: bool,
}

/// How many chunks a fetch asks for. A reply that a slow link or disk cannot deliver in time would
/// otherwise be asked for again and again.
pub(crate) struct FetchSize(AtomicUsize);

impl Default for FetchSize {
    fn default() -> Self {
        Self(CHUNKS_PER_FETCH.into())
    }
}

impl FetchSize {
    fn note(&self, asked: usize, took: Duration) {
        if took >= SLOW_CALL {
            self.0.fetch_min((asked / 16).max(1), Relaxed);
        } else if took < SLOW_CALL / 8 {
            self.0.fetch_max((2 * asked).min(CHUNKS_PER_FETCH), Relaxed);
        }
    }
}

impl Repair {
    /// A handle whose fetches yield to jobs, here and at their sources.
    pub(crate) fn for_fill(&self) -> Self {
        Self { class: Class::Move, ..self.clone() }
    }

    /// Asked for each batch, since a further member may die during a fill.
    pub(crate) fn class_in(&self, group: GroupId) -> Class {
        if self.member.view().bears_further_loss(group) { self.class } else { Class::Rebuild }
    }

    /// On success this node has its own shard of each of `wanted` that `peer` has, except those that
    /// are returned: the peer's copies of them are damaged or have another digest, or too few other
    /// shards were to be had, or their key is lost.
    ///
    /// A record that a revocation overtakes is refused at the door (rule 1). That is an error
    /// here, and the next try gets it sealed again by the peer's custodian.
    pub(crate) async fn copy_from(
        &self,
        peer: NodeId,
        group: GroupId,
        wanted: &[Content],
        admission: Admission,
    ) -> Result<Vec<Withheld>, RepairError> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        self.review_undecodable().await;
        let needs_decoding =
            Obtainer::new(self, &self.member.view(), group, admission)?.has_other_seat(peer);
        let (in_vain, wanted): (Vec<Content>, Vec<Content>) =
            wanted.iter().partition(|it| needs_decoding && self.undecodable.contains(it.chunk));
        let in_vain = in_vain.iter().map(|it| Withheld::for_good(it.chunk));
        let (mut rest, mut withheld) = (&wanted[..], Vec::from_iter(in_vain));
        while !rest.is_empty() {
            let is_move = self.class_in(group) == Class::Move;
            let fetches = if is_move { &self.fetches_of_moves } else { &self.fetches };
            let (_turn, view) = (fetches.acquire().await, self.member.view());
            let obtainer = Obtainer::new(self, &view, group, admission)?;
            if obtainer.is_hopeless(peer) {
                let awaits = Some(Awaited::Members);
                withheld.extend(rest.iter().map(|wanted| Withheld { chunk: wanted.chunk, awaits }));
                break;
            }
            let records = self.fetch(peer, group, rest).await?;
            let answered = records.len().max(1);
            let answers = rest.iter().copied().zip(records);
            withheld.extend(Box::pin(obtainer.obtain(peer, answers)).await?);
            rest = rest.get(answered..).unwrap_or_default();
        }
        Ok(withheld)
    }

    /// What `peer` has of the first of `wanted`, as many as fit in one reply.
    pub(crate) async fn fetch(
        &self,
        peer: NodeId,
        group: GroupId,
        wanted: &[Content],
    ) -> Result<Vec<Answer>, RepairError> {
        let (asked, began) = (wanted.len().min(self.fetch_size.0.load(Relaxed)), Instant::now());
        let chunks = wanted[..asked].iter().map(|wanted| wanted.chunk).collect();
        let is_move = self.class_in(group) == Class::Move;
        let records = self.net.call(peer, FetchCopies { group, chunks, is_move }, SLOW_CALL).await;
        if matches!(records, Ok(_) | Err(RpcError::Timeout)) {
            self.fetch_size.note(asked, began.elapsed());
        }
        let mut copies = records?;
        let unread = BTreeSet::from_iter(std::mem::take(&mut copies.unread));
        if self.member.view().is_denied_keys(peer) {
            copies = self.opener.reseal_revoked(copies.records).await;
        }
        self.note_unopened(group, &copies.unopened).await?;
        let answers = wanted.iter().zip(copies.records);
        Ok(answers
            .map(|(it, record)| Answer { record, is_unread: unread.contains(&it.chunk) })
            .collect())
    }
}
