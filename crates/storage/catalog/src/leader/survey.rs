//! The catalog's half of the proof (rule 4): every chunk that this range refers to has enough good
//! copies. Evictions use it too.
//!
//! A survey reads one snapshot, taken after the survey appeared in the view. What it finds lacking is
//! checked again until it is mended or deleted. A write that commits after the snapshot, with chunks
//! from before the survey, is confirmed by its gateway (see `client::recheck`).

mod claims;
mod shared;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use keyfall_objects::extents::{self, Census, Extent};
use keyfall_objects::{Clock, Rows};
use keyfall_proto::catalog::Span;
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::control::{LackingChunk, SurveyCounts, SurveyFinding};
use keyfall_proto::exposure::{Exposure, PartHasher};
use keyfall_proto::view::{Survey, changes};
use keyfall_raft::{RaftError, Status};
use keyfall_sched::Rank;
use keyfall_types::{Backoff, ChunkId, Revision, SurveyId, Timestamp};
use tokio::time::sleep;

pub use self::claims::{Claims, is_surveying};
use self::shared::SharedScans;
use super::witnesses::find_lacking;
use crate::disk::Reader;
use crate::machine::RangeOrder;
use crate::server::{Hosted, Server};
use crate::wire::Declined;

/// A span with no more chunks than this is a small survey.
const FIRST_SLICE_CHUNKS: usize = 512;
/// Read in one go: a few milliseconds of a core.
const SLICE_CHUNKS: usize = 2048;
/// A batch costs a call to nearly every node, so it grows with the cluster.
const BATCH_CHUNKS_PER_NODE: usize = 1024;
const BATCH_CHUNKS: RangeInclusive<usize> = 4096..=131_072;
/// With more lacking chunks than this, the range is scanned again once these are made up.
const MAX_SHORTFALLS: usize = 8192;
const STAGGER_PER_NODE: Duration = Duration::from_millis(10);
const STAGGERED_NODES: usize = 200;
const LACKING_REPORTED: usize = 16;
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(50), Duration::from_secs(4));

fn leads_in(status: &Status, term: u64) -> bool {
    status.is_leader && status.term == term
}

/// For the leader of `term`. The scans that it has begun go on after that term, while their surveys last.
pub async fn answer_surveys(server: &Server, hosted: &Hosted, term: u64) {
    let (mut views, mut status) = (server.member.watch(), hosted.group.watch());
    let first_revision = views.borrow().revision;
    let mut known = Default::default();
    let announcing = tokio::sync::Mutex::new(());
    let scans = SharedScans::default();
    let mut running = FuturesUnordered::new();
    let mut handles: BTreeMap<SurveyId, AbortHandle> = BTreeMap::new();
    loop {
        let view = views.borrow_and_update().clone();
        let (surveys, revision) = (view.surveys.clone(), view.revision);
        let leads = leads_in(&status.borrow(), term);
        if !leads && (running.is_empty() || !claims::may_carry_on(server)) {
            return;
        }
        for (id, survey) in changes(&known, &surveys) {
            handles.remove(id).iter().for_each(AbortHandle::abort);
            if let Some(survey) = survey.filter(|survey| leads && overlap(hosted, survey).is_some())
            {
                let surveyor = Surveyor {
                    server,
                    hosted,
                    id: *id,
                    survey: Arc::clone(survey),
                    revision,
                    term,
                    announcing: &announcing,
                    scans: &scans,
                };
                let (task, handle) = abortable(surveyor.run(revision == first_revision));
                running.push(task);
                handles.insert(*id, handle);
            }
        }
        known = surveys;
        let deposed = async { status.wait_for(|now| !leads_in(now, term)).await.is_ok() };
        tokio::select! {
            Ok(()) = views.changed() => {}
            Some(_) = running.next() => {}
            true = deposed, if leads => {}
            () = hosted.replica.until_grown(), if leads => {
                std::mem::take(&mut handles).values().for_each(AbortHandle::abort);
                known = Default::default();
            }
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
    /// A view that has the survey.
    revision: Revision,
    term: u64,
    /// So that the surveys of one view share an entry.
    announcing: &'a tokio::sync::Mutex<()>,
    scans: &'a SharedScans,
}

enum Answered {
    Finally,
    ScanAgain,
}

/// A chunk that had too few good copies.
#[derive(Clone)]
struct Shortfall {
    owner: Owner,
    chunk: ChunkRef,
    good_copies: u8,
}

/// What the tenant's newest job exposed, as far as it is hashed.
type List = Option<(Exposure, PartHasher)>;

/// The outcome of a scan, kept current as its shortfalls are made up.
#[derive(Clone)]
struct Scanned {
    span: Span,
    counts: SurveyCounts,
    record_bytes: u64,
    shortfalls: Vec<Shortfall>,
    /// There were more shortfalls than are listed.
    overflowed: bool,
    excused: BTreeSet<ChunkId>,
    list: List,
}

impl Surveyor<'_> {
    fn leads(&self) -> bool {
        leads_in(&self.hosted.group.watch().borrow(), self.term)
    }

    /// An earlier leader may have begun a survey that `is_inherited`.
    async fn run(self, is_inherited: bool) {
        if is_inherited {
            self.leave_to_others().await;
        }
        let mut backoff = BACKOFF;
        while self.leads() {
            let _claim = self.claim().map(|claim| self.server.leaders.claims.add(claim));
            match self.answer().await {
                // The claim spares later leaders a scan, until the survey ends.
                Ok(Answered::Finally) => std::future::pending().await,
                Ok(Answered::ScanAgain) => {}
                Err(error) => {
                    tracing::debug!(survey = %self.id, %error, "the survey starts again");
                    sleep(backoff.next_pause()).await;
                }
            }
        }
    }

    async fn answer(&self) -> Result<Answered, Declined> {
        let Some(mut scanned) = self.scan_with_others().await? else {
            return Ok(Answered::Finally);
        };
        let (mut backoff, mut is_first_pass) = (BACKOFF, true);
        while !scanned.shortfalls.is_empty() {
            // The first pass only drops what was deleted during the scan, which is no blocker.
            if !std::mem::take(&mut is_first_pass) {
                self.report(&scanned);
                // The next leader may reach more witnesses.
                if !self.leads() {
                    return Ok(Answered::ScanAgain);
                }
                sleep(backoff.next_pause()).await;
            }
            let reader = self.hosted.current().await?;
            if reader.span().intersect(&self.survey.span).as_ref() != Some(&scanned.span) {
                return Ok(Answered::ScanAgain);
            }
            scanned.shortfalls =
                self.recheck(&reader, scanned.shortfalls, &mut scanned.excused).await?;
        }
        if scanned.overflowed {
            return Ok(Answered::ScanAgain);
        }
        // It holds for the whole span that was scanned, even if the range has split since.
        self.report(&scanned);
        Ok(Answered::Finally)
    }

    async fn announce(&self) -> Result<(), Declined> {
        let _turn = self.announcing.lock().await;
        let is_known =
            self.hosted.replica.header().is_some_and(|at| at.shape.surveyed >= self.revision);
        if self.survey.copies_needed > 0 && !is_known {
            self.hosted.commit(&RangeOrder::Surveying(self.revision)).await?;
        }
        Ok(())
    }

    fn exposure(&self) -> Option<Exposure> {
        let tenant = self.survey.span.start.tenant()?;
        self.server.member.view().exposure_to_note(tenant).cloned()
    }

    /// The surveys that belong to no job take their turns as one.
    fn rank(&self) -> Rank {
        let view = self.server.member.view();
        let job = self.survey.span.start.tenant().and_then(|id| view.tenants.get(&id)?.job);
        job.map(|job| Rank {
            deadline: job.own_deadline(),
            order: job.order_number(),
            is_routine: job.is_routine,
        })
        .unwrap_or_default()
    }

    async fn scan(&self) -> Result<Option<Scanned>, Declined> {
        self.announce().await?;
        if self.survey.span == Span::everything() {
            // It may be a leaving node's.
            super::voters::report_leaving_voters(self.server, self.hosted).await?;
        }
        let reader = self.hosted.current().await?;
        // Only a leader knows which voters are on their way.
        self.leads().then_some(()).ok_or(RaftError::NotLeader { leader: None })?;
        let Some(span) = reader.span().intersect(&self.survey.span) else { return Ok(None) };
        let mut scanned = Scanned {
            span: span.clone(),
            counts: SurveyCounts::default(),
            record_bytes: 0,
            shortfalls: Vec::new(),
            overflowed: false,
            excused: BTreeSet::new(),
            list: self.exposure().map(|exposure| (exposure, PartHasher::default())),
        };
        let leaders = &self.server.leaders;
        let large =
            if self.survey.copies_needed > 0 { &leaders.large_batches } else { &leaders.counts };
        let mut turn = leaders.small_batches.join(self.rank());
        turn.served().await;
        let (mut start, mut batch) = (span.start.clone(), Census::default());
        self.read_into(&mut batch, &mut scanned.list, &reader, span, FIRST_SLICE_CHUNKS).await?;
        let mut turn = Some(turn);
        if batch.rest.is_some() && self.survey.copies_needed > 0 {
            turn.take();
            sleep(self.stagger()).await;
        }
        loop {
            if batch.rest.is_some() {
                // The places bound the batches in memory on this node.
                turn.insert(large.join(self.rank())).served().await;
                self.fill(&mut batch, &mut scanned.list, &reader).await?;
            }
            let Census { chunks, counts, record_bytes, rest } = batch;
            let end = rest.as_ref().map(|rest| rest.start.clone()).or(scanned.span.end.clone());
            scanned.counts = scanned.counts + counts;
            scanned.record_bytes += record_bytes;
            let checked = self.check(&reader, Span { start, end }, chunks, &mut scanned.excused);
            scanned.shortfalls.extend(checked.await?);
            scanned.overflowed |= scanned.shortfalls.len() >= MAX_SHORTFALLS;
            scanned.shortfalls.truncate(MAX_SHORTFALLS);
            let Some(rest) = rest else { return Ok(Some(scanned)) };
            (start, batch) = (rest.start.clone(), Census { rest: Some(rest), ..Census::default() });
        }
    }

    /// All nodes hear of a survey in the same moment, and would all call each witness together.
    fn stagger(&self) -> Duration {
        let nodes = self.server.member_count().clamp(1, STAGGERED_NODES) as u32;
        STAGGER_PER_NODE * (self.server.member.me().0 % nodes)
    }

    async fn fill(
        &self,
        batch: &mut Census,
        list: &mut List,
        reader: &Reader,
    ) -> Result<(), Declined> {
        let full = self.server.member_count() * BATCH_CHUNKS_PER_NODE;
        let full = full.clamp(*BATCH_CHUNKS.start(), *BATCH_CHUNKS.end());
        while batch.chunks.len() < full
            && let Some(span) = batch.rest.take()
        {
            self.read_into(batch, list, reader, span, SLICE_CHUNKS).await?;
        }
        Ok(())
    }

    /// Keeps only the chunks that the survey asks about.
    async fn read_into(
        &self,
        batch: &mut Census,
        list: &mut List,
        reader: &Reader,
        span: Span,
        enough: usize,
    ) -> Result<(), Declined> {
        let (now, steady) = (Timestamp::now(), self.server.member.steady_clock());
        let clock = Clock { now, retention_now: self.server.member.retention_clock(), steady };
        let mut lent = list.take();
        let read = move |rows: &dyn Rows| {
            (extents::census(rows, &span, lent.as_mut(), clock, enough), lent)
        };
        let (Census { chunks, counts, record_bytes, rest }, lent) = match enough {
            // A small tenant's survey does not wait behind other background work.
            FIRST_SLICE_CHUNKS => reader.scan(read).await?,
            _ => reader.scan_in_background(read).await?,
        };
        let is_asked =
            |chunk: &ChunkRef| self.survey.copies_needed > 0 && self.survey.covers(chunk);
        batch.chunks.extend(chunks.into_iter().filter(is_asked));
        batch.counts = batch.counts + counts;
        batch.record_bytes += record_bytes;
        (batch.rest, *list) = (rest, lent);
        Ok(())
    }

    /// Polls `chunks`, which were read from `span`. Owners are looked up only for those that lack.
    async fn check(
        &self,
        reader: &Reader,
        span: Span,
        chunks: Vec<ChunkRef>,
        excused: &mut BTreeSet<ChunkId>,
    ) -> Result<Vec<Shortfall>, Declined> {
        let Server { net, member, .. } = self.server;
        let lacking = find_lacking(net, member, &self.survey, &chunks, excused).await;
        if lacking.is_empty() {
            return Ok(Vec::new());
        }
        let lacking: BTreeMap<_, _> =
            lacking.into_iter().map(|(index, good)| (chunks[index].id, good)).collect();
        let count = lacking.len();
        let shortfalls = reader.scan(move |rows| {
            let mut shortfalls = Vec::new();
            for Extent { owner, chunks } in extents::scan(rows, &span) {
                shortfalls.extend(chunks.into_iter().filter_map(|chunk| {
                    let good_copies = *lacking.get(&chunk.id)?;
                    Some(Shortfall { owner: owner.clone(), chunk, good_copies })
                }));
            }
            shortfalls
        });
        let shortfalls = shortfalls.await?;
        assert!(shortfalls.len() >= count, "one snapshot gave two answers");
        Ok(shortfalls)
    }

    /// The shortfalls that are still live in `reader`, and still lacking.
    async fn recheck(
        &self,
        reader: &Reader,
        mut shortfalls: Vec<Shortfall>,
        excused: &mut BTreeSet<ChunkId>,
    ) -> Result<Vec<Shortfall>, Declined> {
        let live = reader.scan(move |rows| {
            // The chunks of one large write come together, and its row is long.
            let mut last: Option<(Owner, bool)> = None;
            shortfalls.retain(|Shortfall { owner, .. }| {
                last.take_if(|(other, _)| other != owner);
                last.get_or_insert_with(|| (owner.clone(), extents::is_live(rows, owner))).1
            });
            shortfalls
        });
        let live = live.await?;
        let chunks: Vec<_> = live.iter().map(|shortfall| shortfall.chunk).collect();
        let Server { net, member, .. } = self.server;
        let lacking = find_lacking(net, member, &self.survey, &chunks, excused).await.into_iter();
        Ok(lacking
            .map(|(index, good_copies)| Shortfall { good_copies, ..live[index].clone() })
            .collect())
    }

    fn report(&self, scanned: &Scanned) {
        let describe = |shortfall: &Shortfall| LackingChunk {
            chunk: shortfall.chunk.id,
            object: shortfall.owner.object.clone(),
            good_copies: shortfall.good_copies,
        };
        let range = self.hosted.replica.id();
        let finding = SurveyFinding {
            exposed: scanned.list.as_ref().map(|(_, it)| it.part()),
            excused: Some(scanned.excused.clone()),
            survey: self.id,
            range,
            span: scanned.span.clone(),
            counts: scanned.counts,
            record_bytes: scanned.record_bytes,
            lacking: scanned.shortfalls.iter().take(LACKING_REPORTED).map(describe).collect(),
        };
        self.server.leaders.findings.post((self.id, range), finding);
    }
}
