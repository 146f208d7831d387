//! The catalog's half of the proof (rule 4): every chunk that this range refers to has enough good
//! copies. Evictions use it too.
//!
//! A survey reads one snapshot, taken after the survey appeared in the view. What it finds lacking is
//! checked again until it is mended or deleted.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use keyfall_objects::Rows;
use keyfall_objects::extents::{self, Extent};
use keyfall_proto::catalog::Span;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::control::{LackingChunk, SurveyCounts, SurveyFinding};
use keyfall_proto::view::{Survey, changes};
use keyfall_types::{Backoff, SurveyId, Timestamp};
use tokio::sync::SemaphorePermit;
use tokio::time::sleep;

use super::witnesses::find_lacking;
use crate::disk::Reader;
use crate::server::{Hosted, Server};
use crate::wire::Declined;

const FIRST_BATCH_ROWS: usize = 512;
/// Rows or chunks, whichever comes first.
const BATCH_ROWS: usize = 8192;
const CHUNKS_PER_POLL: usize = 16_384;
/// With more lacking chunks than this, the range is scanned again once these are settled.
const MAX_DOUBTS: usize = 8192;
const LACKING_REPORTED: usize = 16;
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(50), Duration::from_secs(4));

pub async fn answer_surveys(server: &Server, hosted: &Hosted) -> Infallible {
    let mut views = server.member.watch();
    let mut known = Default::default();
    let mut running = FuturesUnordered::new();
    let mut handles: BTreeMap<SurveyId, AbortHandle> = BTreeMap::new();
    loop {
        let surveys = views.borrow_and_update().surveys.clone();
        for (id, survey) in changes(&known, &surveys) {
            handles.remove(id).iter().for_each(AbortHandle::abort);
            // A range only shrinks, so a survey that misses it now always will.
            if let Some(survey) = survey.filter(|survey| overlap(hosted, survey).is_some()) {
                let surveyor = Surveyor { server, hosted, id: *id, survey: Arc::clone(survey) };
                let (task, handle) = abortable(surveyor.run());
                running.push(task);
                handles.insert(*id, handle);
            }
        }
        known = surveys;
        tokio::select! {
            Ok(()) = views.changed() => {}
            Some(_) = running.next() => {}
            else => std::future::pending().await,
        }
    }
}

fn overlap(hosted: &Hosted, survey: &Survey) -> Option<Span> {
    hosted.replica.header()?.shape.descriptor.span.intersect(&survey.span)
}

struct Surveyor<'a> {
    server: &'a Server,
    hosted: &'a Hosted,
    id: SurveyId,
    survey: Arc<Survey>,
}

enum Answered {
    Finally,
    ScanAgain,
}

/// A chunk that had too few good copies.
struct Doubt {
    owner: Owner,
    chunk: ChunkRef,
    good_copies: u8,
}

/// The outcome of a scan, kept current as its doubts are settled.
struct Scanned {
    span: Span,
    counts: SurveyCounts,
    doubts: Vec<Doubt>,
    /// There were more doubts than are listed.
    overflowed: bool,
}

impl Surveyor<'_> {
    async fn run(self) {
        let mut backoff = BACKOFF;
        loop {
            match self.answer().await {
                Ok(Answered::Finally) => return,
                Ok(Answered::ScanAgain) => {}
                Err(error) => {
                    tracing::debug!(survey = %self.id, %error, "the survey starts again");
                    sleep(backoff.next_pause()).await;
                }
            }
        }
    }

    async fn answer(&self) -> Result<Answered, Declined> {
        let Some(mut scanned) = self.scan().await? else { return Ok(Answered::Finally) };
        let (mut backoff, mut is_first_pass) = (BACKOFF, true);
        while !scanned.doubts.is_empty() {
            // The first pass only drops what was deleted during the scan, which is no blocker.
            if !std::mem::take(&mut is_first_pass) {
                self.report(&scanned);
                sleep(backoff.next_pause()).await;
            }
            let reader = self.hosted.current().await?;
            if reader.span().intersect(&self.survey.span).as_ref() != Some(&scanned.span) {
                return Ok(Answered::ScanAgain);
            }
            scanned.doubts = self.recheck(&reader, scanned.doubts).await?;
        }
        if scanned.overflowed {
            return Ok(Answered::ScanAgain);
        }
        // It holds for the whole span that was scanned, even if the range has split since.
        self.report(&scanned);
        Ok(Answered::Finally)
    }

    async fn scan(&self) -> Result<Option<Scanned>, Declined> {
        let reader = self.hosted.current().await?;
        let Some(span) = reader.span().intersect(&self.survey.span) else { return Ok(None) };
        let mut scanned = Scanned {
            span: span.clone(),
            counts: SurveyCounts::default(),
            doubts: Vec::new(),
            overflowed: false,
        };
        let mut next = self.read_batch(&reader, Some(span), true).await?;
        while let Some((Batch { extents, counts, rest }, turn)) = next {
            let checking = async move {
                let _turn = turn;
                self.check(&extents).await
            };
            let (doubts, read) = tokio::join!(checking, self.read_batch(&reader, rest, false));
            next = read?;
            add(&mut scanned.counts, counts);
            scanned.doubts.extend(doubts);
            scanned.overflowed |= scanned.doubts.len() >= MAX_DOUBTS;
            scanned.doubts.truncate(MAX_DOUBTS);
        }
        Ok(Some(scanned))
    }

    /// The permit bounds the batches in memory on this node.
    async fn read_batch(
        &self,
        reader: &Reader,
        span: Option<Span>,
        first: bool,
    ) -> Result<Option<(Batch, Option<SemaphorePermit<'_>>)>, Declined> {
        let Some(span) = span else { return Ok(None) };
        let office = &self.server.office;
        let (queue, rows) = if first {
            (&office.small_batches, FIRST_BATCH_ROWS)
        } else {
            (&office.large_batches, BATCH_ROWS)
        };
        let turn = queue.acquire().await.ok();
        let _core = if first { None } else { office.long_scans.acquire().await.ok() };
        let survey = self.survey.clone();
        let batch = reader.scan(move |source| Batch::read(source, &survey, span, rows)).await?;
        Ok(Some((batch, turn)))
    }

    async fn check(&self, extents: &[Extent]) -> Vec<Doubt> {
        let owned = extents.iter().flat_map(|e| e.chunks.iter().map(|chunk| (&e.owner, *chunk)));
        let (owners, chunks): (Vec<&Owner>, Vec<ChunkRef>) = owned.unzip();
        let mut doubts = Vec::new();
        for (owners, chunks) in owners.chunks(CHUNKS_PER_POLL).zip(chunks.chunks(CHUNKS_PER_POLL)) {
            let Server { net, member, .. } = self.server;
            for (index, good_copies) in find_lacking(net, member, &self.survey, chunks).await {
                doubts.push(Doubt {
                    owner: owners[index].clone(),
                    chunk: chunks[index],
                    good_copies,
                });
            }
        }
        doubts
    }

    /// The doubts that are still live in `reader`, and still lacking.
    async fn recheck(&self, reader: &Reader, doubts: Vec<Doubt>) -> Result<Vec<Doubt>, Declined> {
        let live = reader.scan(move |rows| {
            let mut live: Vec<Extent> = Vec::new();
            for Doubt { owner, chunk, .. } in doubts {
                match live.last_mut().filter(|last| last.owner == owner) {
                    Some(last) => last.chunks.push(chunk),
                    None => live.push(Extent { owner, chunks: vec![chunk] }),
                }
            }
            live.retain(|extent| extents::is_live(rows, &extent.owner));
            live
        });
        Ok(self.check(&live.await?).await)
    }

    fn report(&self, scanned: &Scanned) {
        let describe = |doubt: &Doubt| LackingChunk {
            chunk: doubt.chunk.id,
            object: doubt.owner.object.clone(),
            good_copies: doubt.good_copies,
        };
        let range = self.hosted.replica.id();
        let finding = SurveyFinding {
            survey: self.id,
            range,
            span: scanned.span.clone(),
            counts: scanned.counts,
            lacking: scanned.doubts.iter().take(LACKING_REPORTED).map(describe).collect(),
        };
        self.server.office.findings.post((self.id, range), finding);
    }
}

/// The first part of a span.
struct Batch {
    /// With only the chunks that the survey asks about.
    extents: Vec<Extent>,
    counts: SurveyCounts,
    rest: Option<Span>,
}

impl Batch {
    fn read(rows: &dyn Rows, survey: &Survey, mut span: Span, max_rows: usize) -> Self {
        let (mut extents, mut size, mut rest) = (Vec::new(), 0, None);
        for mut extent in extents::scan(rows, &span) {
            size += extent.chunks.len().max(1);
            if size >= max_rows {
                rest = Some(Span { start: extents::after(&extent.owner), end: span.end.clone() });
            }
            if let Some(groups) = &survey.groups {
                extent.chunks.retain(|chunk| groups.contains(&chunk.group));
            }
            if survey.copies_needed > 0 && !extent.chunks.is_empty() {
                extents.push(extent);
            }
            if let Some(rest) = &rest {
                span.end = Some(rest.start.clone());
                break;
            }
        }
        Self { extents, counts: extents::count(rows, &span, Timestamp::now()), rest }
    }
}

fn add(sum: &mut SurveyCounts, more: SurveyCounts) {
    sum.chunks += more.chunks;
    sum.bytes += more.bytes;
    sum.versions += more.versions;
    sum.held_versions += more.held_versions;
    sum.held_bytes += more.held_bytes;
}
