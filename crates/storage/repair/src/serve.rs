//! Answers other nodes' repairs.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use keyfall_custodian::Copies;
use keyfall_net::{Peer, Request};
use keyfall_proto::store::{MendCopies, StoreError};
use keyfall_sched::Class;

use crate::Repair;
use crate::copy::BYTES_PER_FETCH;
use crate::wire::{
    CompareCopies, Comparison, DescribeCopies, DropCondemned, FetchCopies, InspectCopies,
    ListCopies, ListedCopy, LocateCopies, LocatedCopy, MeasureShares, OfferCopies, ShedShares,
};

/// Even if all such copies turn out to be full chunks, the reply stays well inside a frame.
const ABSENT_COPY_BYTES: usize = BYTES_PER_FETCH / 16;

impl Repair {
    pub(crate) fn serve(&self) {
        self.answer(|this, _, request: CompareCopies| async move {
            this.differing_slices(request).await
        });
        self.answer(|this, _, ListCopies { group, slices }| async move {
            let entries = slices.into_iter().flat_map(|slice| this.store.entries(group, slice));
            entries
                .map(|e| ListedCopy {
                    content: e.into(),
                    is_damaged: e.is_damaged(),
                    shard: e.shard(),
                })
                .collect()
        });
        self.answer(|this, _, request: LocateCopies| async move { this.locate(request) });
        self.answer(|this, _, MeasureShares { group, tenants }| async move {
            this.measure_shares(group, &tenants).await
        });
        self.answer(|this, peer, call: ShedShares| async move {
            this.shed(peer.node, call).await.is_ok()
        });
        self.answer(|this, _, InspectCopies { group, chunks }| async move {
            stream::iter(chunks).then(|chunk| this.condition(group, chunk)).collect().await
        });
        self.answer(|this, _, DropCondemned { chunks }| async move { this.discard(&chunks).await });
        self.answer(|this, peer, DescribeCopies { group, chunks }| async move {
            if this.opener.check_caller(peer.node).is_err() {
                return Vec::new();
            }
            this.store.headers(group, &chunks).await
        });
        self.answer(|this, peer, request: FetchCopies| async move {
            match this.opener.check_caller(peer.node) {
                Ok(()) => this.export(request).await,
                Err(refusal) => vec![Err(refusal)].into(),
            }
        });
        self.answer(|this, peer, OfferCopies { group, epoch }| async move {
            this.take_offer(peer.node, group, epoch).await
        });
        self.answer(
            |this, _, MendCopies { chunks }| async move { this.mend_for_survey(chunks).await },
        );
    }

    fn answer<R: Request, F>(&self, handler: fn(Self, Peer, R) -> F)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let this = self.clone();
        self.net.handle(move |peer, request| handler(this.clone(), peer, request));
    }

    async fn differing_slices(&self, request: CompareCopies) -> Result<Comparison, StoreError> {
        self.store.drain_writes(request.group, request.epoch).await?;
        let has_recovered = self.has_recovered(request.group);
        // The summary leaves damage out, which may be found or mended while it is taken.
        let has_unread_segments = self.may_hide_writes();
        let mut damaged = self.damaged_in(request.group);
        let mine = self.store.summary_of_all_shards(request.group);
        damaged.extend(self.damaged_in(request.group));
        let differs = |slice: &u8| {
            let slice = usize::from(*slice);
            mine[slice] != 0 && request.summary.get(slice) != Some(&mine[slice])
        };
        let mut slices: BTreeSet<_> = (0..=u8::MAX).filter(differs).collect();
        slices.extend(damaged.iter().map(|chunk| request.group.slice_of(*chunk)));
        let (slices, start) = (slices.into_iter().collect(), Some(self.member.start()));
        Ok(Comparison { slices, has_unread_segments, start, has_recovered })
    }

    async fn export(&self, FetchCopies { group, chunks, is_move }: FetchCopies) -> Copies {
        let mut bytes = 0;
        let fitting = chunks.into_iter().take_while(|chunk| {
            let fits = bytes < BYTES_PER_FETCH;
            // A copy that is absent now may arrive before it is read.
            bytes += self.store.entry(group, *chunk).map_or(ABSENT_COPY_BYTES, |it| it.bytes());
            fits
        });
        let class = if is_move { Class::Move } else { Class::Rebuild };
        let copies =
            self.opener.export_as(class, fitting.map(|chunk| (group, chunk)).collect()).await;
        // A disk that takes no writes must still give its copies.
        if let Err(error) = self.note_unopened(group, &copies.unopened).await {
            tracing::warn!(%group, %error, "cannot store that copies are unopened");
        }
        copies
    }

    fn locate(&self, LocateCopies { group, slices, tenants }: LocateCopies) -> Vec<LocatedCopy> {
        let is_fenced = self.store.fenced();
        let entries = slices.into_iter().flat_map(|slice| self.store.entries(group, slice));
        let located = entries.filter(|entry| !entry.is_damaged()).filter_map(|entry| {
            let (place, bytes) = (entry.place(), entry.bytes());
            let key = self.store.segment(place.segment)?.name.key;
            let is_asked = tenants.as_ref().is_none_or(|tenants| tenants.contains(&key.tenant));
            let is_revoked = is_fenced(key);
            is_asked.then(|| LocatedCopy { content: entry.into(), place, bytes, is_revoked })
        });
        located.collect()
    }
}
