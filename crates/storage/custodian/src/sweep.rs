//! One tenant's job on this node: rewrite all that is under its revoked versions, then report.
//!
//! It keeps nothing on disk. The files that remain are its list of work, so any start resumes it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::control::{IsAllRewritten, LackingChunk, SweepProgress, SweepTotals};
use keyfall_proto::keys::{KeyError, Purpose};
use keyfall_proto::operator::Holdings;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Job, Steering};
use keyfall_sched::{Activity, Class, Lane, Next, Rank, TURNS_AT_ONCE, Task, Way};
use keyfall_store::{
    Amount, Claim, Phase, SegmentId, SegmentInfo, SegmentKey, SegmentName, Store, Unmended,
};
use keyfall_types::{Backoff, ChunkId, GroupId, KeyVersion, NodeId, Revision, TenantId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::opener::Opener;
use crate::plan;
use crate::progress::ProgressReports;
use crate::rekey::{CALLS_PER_FETCH, fetch_keys};
use crate::rewriter::{RewriteError, Rewriter, Source, envelopes_of};
use crate::steering::Steered;
use crate::walk::Walks;

const LARGE_RUNS_AT_ONCE: usize = 3;
/// A small run is mostly waiting, for keys and for syncs.
const SMALL_RUNS_AT_ONCE: usize = 16;
/// Each job under a limit has one run, which is mostly waiting for that.
const LIMITED_RUNS_AT_ONCE: usize = 16;
/// Small enough that a key node is soon free for clients' calls.
const KEYS_PER_CALL: usize = 2048;
const FETCHES_AT_ONCE: usize = 2;
const LISTINGS_AT_ONCE: usize = 4;
/// A job with no more than this left is in the class of small jobs.
const SMALL_JOB: Amount = Amount { bytes: 16 << 20, copies: 4096 };
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(2), LONGEST_PAUSE);
/// Repair has this long to replace a damaged copy before it is shown as stuck.
const STUCK_AFTER: Duration = Duration::from_secs(3);
/// Listing a full node's segments takes the store's lock for a millisecond or two.
const ORDER_HOLDS_FOR: Duration = Duration::from_secs(2);
/// Under a limit the next run may take hours. One that fails too does so sooner than this, or stalls.
const FAILURE_LAPSES: Duration = Duration::from_secs(15);
/// Longer than the pauses and the key call of the next try.
const LACK_LAPSES: Duration = Duration::from_secs(25);
const COUNT_COPIES_EVERY: Duration = Duration::from_millis(250);
/// All the sweeps of a node together count no more often, since thousands may be waiting for their turn.
const PAUSE_PER_COUNT: Duration = Duration::from_millis(2);
const MAX_STUCK_SHOWN: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Orders {
    pub job: Job,
    /// Their fences are stored.
    pub revoked: BTreeSet<KeyVersion>,
    /// Each revocation changes this, and has control forget the disks' reports. One that names a version
    /// of a routine job may change nothing else.
    pub active: KeyVersion,
}

pub fn rank_of(job: &Job) -> Rank {
    Rank { deadline: job.own_deadline(), order: job.order_number(), is_routine: job.is_routine }
}

pub fn is_small(amount: Amount) -> bool {
    amount.bytes <= SMALL_JOB.bytes && amount.copies <= SMALL_JOB.copies
}

/// What the sweeps of a node share.
pub struct AllSweeps {
    pub rewriter: Rewriter,
    pub reports: ProgressReports,
    walks: Walks,
    /// These bound the keys in memory. Each kind of job has a lane of
    /// its own, as a large run takes long, and one under a limit may take days.
    small_runs: Lane,
    large_runs: Lane,
    limited_runs: Lane,
    /// The scheduler serves a class in the order of arrival, so no more blocks ask it than it serves at once.
    pub blocks: Lane,
}

impl AllSweeps {
    pub fn new(rewriter: Rewriter) -> Self {
        let [small_runs, large_runs, limited_runs] =
            [SMALL_RUNS_AT_ONCE, LARGE_RUNS_AT_ONCE, LIMITED_RUNS_AT_ONCE]
                .map(|places| Lane::with_way(places, Way::Overtakes));
        let (reports, walks) = Default::default();
        let blocks = Lane::with_way(TURNS_AT_ONCE, Way::HoldsOthersBack);
        Self { rewriter, reports, walks, small_runs, large_runs, limited_runs, blocks }
    }
}

pub struct Sweep {
    all: Arc<AllSweeps>,
    pub tenant: TenantId,
    orders: watch::Sender<Orders>,
    /// Tells of each change of its tenant, or of this node's right to keys. If a sweep watched the
    /// view, each job's end would wake all the others.
    news: watch::Sender<()>,
    pub steered: Steered,
    /// Of the view as it began, which is after the start that left any segment unread.
    began: Revision,
    pass: Mutex<Pass>,
    state: Mutex<State>,
    /// Cloned by each worker while it waits for its turn or for keys.
    waiting: Arc<()>,
}

/// One try at each segment.
#[derive(Default)]
struct Pass {
    tried: BTreeSet<SegmentId>,
    untried: VecDeque<SegmentInfo>,
    ordered_at: Option<Instant>,
    is_small: bool,
}

#[derive(Default)]
struct State {
    /// Since when passes have ended with damaged copies.
    damaged_since: Option<Instant>,
    stuck: Vec<(GroupId, LackingChunk)>,
    awaited: Option<NodeId>,
    /// What the last pass or walk found.
    trouble: Option<String>,
    /// The last run that failed, and when.
    failed_run: Option<(String, Instant)>,
    /// The last time that it lacked a key, which is no fault of this node.
    missing_key: Option<(String, Instant)>,
    lacked: plan::LackedKeys,
    /// Those of the lacked keys that no key node has.
    lost: BTreeSet<KeyVersion>,
}

impl State {
    fn trouble(&self) -> Option<String> {
        let missing_key = self.missing_key.as_ref().filter(|(_, at)| at.elapsed() < LACK_LAPSES);
        self.own_trouble().or_else(|| missing_key.map(|(cause, _)| cause.clone()))
    }

    fn own_trouble(&self) -> Option<String> {
        let failed_run = self.failed_run.as_ref().filter(|(_, at)| at.elapsed() < FAILURE_LAPSES);
        self.trouble.clone().or_else(|| failed_run.map(|(cause, _)| cause.clone()))
    }
}

/// Runs until it is dropped, as a further revocation may bring more work.
pub struct SweepTask {
    sweep: Arc<Sweep>,
    orders: watch::Receiver<Orders>,
    steering: watch::Receiver<Steering>,
    /// The orders that the last clean report answered.
    reported: Option<Orders>,
}

impl SweepTask {
    fn has_answered(&self, orders: &Orders) -> bool {
        orders.revoked.is_empty() || self.reported.as_ref() == Some(orders)
    }
}

impl Task for SweepTask {
    const NAME: &'static str = "sweep";
    const CLASS: Class = Class::Sweep;
    const RETRY: Backoff = BACKOFF;
    type Error = String;

    fn subject(&self) -> String {
        self.sweep.tenant.to_string()
    }

    async fn step(&mut self) -> Result<Next, String> {
        let (sweep, orders) = (&self.sweep, self.orders.borrow_and_update().clone());
        let is_paused = self.steering.borrow_and_update().paused;
        if self.has_answered(&orders) {
            return Ok(Next::Wait);
        } else if !sweep.segments_left().is_empty() {
            if is_paused {
                // Nothing is tried now, so nothing would show that a trouble has passed.
                sweep.forget_trouble();
            }
            sweep.all.reports.show(sweep);
            if is_paused {
                return Ok(Next::Wait);
            }
            sweep.make_pass().await;
        }
        if sweep.segments_left().is_empty() && sweep.report(&orders.revoked).await {
            self.reported = Some(orders);
            return Ok(Next::Wait);
        }
        Err(sweep.state.lock().trouble().unwrap_or_else(|| "segments are left".into()))
    }

    async fn wait(&mut self) {
        // A node that leaves erases its files while its sweep is paused.
        let is_reported = self.has_answered(&self.orders.borrow());
        tokio::select! {
            biased;
            _ = self.orders.changed() => {}
            _ = self.steering.changed() => {}
            () = sleep(LONGEST_PAUSE), if !is_reported => {}
        }
    }
}

impl Sweep {
    pub fn new(
        all: Arc<AllSweeps>,
        tenant: TenantId,
        orders: Orders,
        steering: Steering,
        rank: Rank,
    ) -> Arc<Self> {
        let (steering, counts) = (watch::Sender::new(steering), all.reports.counts.clone());
        let (rank, blocks) = (watch::Sender::new(rank), Some(all.blocks.clone()));
        let steered = Steered { steering, rank, blocks, counts, ..Steered::default() };
        let orders = watch::Sender::new(orders);
        let (news, pass, state, waiting) = Default::default();
        let began = all.rewriter.opener.member.view().revision;
        Arc::new(Self { all, tenant, orders, news, steered, began, pass, state, waiting })
    }

    pub fn task(self: &Arc<Self>) -> SweepTask {
        let (orders, steering) = (self.orders.subscribe(), self.steered.steering.subscribe());
        SweepTask { sweep: self.clone(), orders, steering, reported: None }
    }

    fn opener(&self) -> &Opener {
        &self.all.rewriter.opener
    }

    fn store(&self) -> &Store {
        &self.opener().store
    }

    pub fn orders(&self) -> Orders {
        self.orders.borrow().clone()
    }

    pub fn give_orders(&self, orders: Orders, steering: Steering, rank: Rank) {
        self.steered.rank.send_if_modified(|old| std::mem::replace(old, rank) != rank);
        self.orders.send_if_modified(|old| std::mem::replace(old, orders.clone()) != orders);
        self.steered.steering.send_if_modified(|old| std::mem::replace(old, steering) != steering);
        self.news.send_replace(());
    }

    /// A deleted tenant has no bucket, so nothing refers to its copies, and no key to rewrite them under.
    async fn drop_copies_if_deleted(&self) {
        let (store, newest) = (self.store(), self.opener().member.view());
        if !self.is_emptied_in(&newest) {
            return;
        }
        // Until the fence is stored, more copies may come.
        let mut fenced = store.fenced_view();
        let fenced = fenced.wait_for(|it| self.is_emptied_in(it) || it.revision > newest.revision);
        let view = fenced.await.map(|view| view.clone()).expect("the store has the sender");
        if !self.is_emptied_in(&view) {
            return;
        }
        // The orders may not yet name the version that the deletion has revoked.
        let segments = store.segments_of(self.tenant).into_iter();
        let segments = segments.filter(|segment| !segment.name.is_foreign(&view));
        self.drop_copies_in(&segments.map(|segment| segment.name.id).collect()).await;
    }

    async fn drop_copies_in(&self, segments: &BTreeSet<SegmentId>) {
        if segments.is_empty() {
            return;
        }
        for group in self.store().groups() {
            self.store().drop_where(group, |entry| segments.contains(&entry.segment)).await;
        }
    }

    fn is_emptied_in(&self, view: &ClusterView) -> bool {
        view.tenants.get(&self.tenant).is_some_and(|tenant| tenant.is_emptied())
    }

    fn segments_left(&self) -> Vec<SegmentInfo> {
        let (mut segments, orders) = (self.store().segments_of(self.tenant), self.orders.borrow());
        segments.retain(|segment| orders.revoked.contains(&segment.name.key.version));
        segments
    }

    fn totals(&self) -> SweepTotals {
        let revoked = self.orders().revoked;
        let keys = revoked.iter().map(|&version| SegmentKey { tenant: self.tenant, version });
        let Amount { bytes, copies } = keys.clone().map(|key| self.store().rewritten(key)).sum();
        SweepTotals { bytes, copies, key_calls: keys.map(|key| self.store().key_calls(key)).sum() }
    }

    pub fn progress(&self) -> SweepProgress {
        let (left, totals) = (live_amount(&self.segments_left()), self.totals());
        let (pending, state) = (*self.steered.pending.lock(), self.state.lock());
        // A pause or a limit may put the next pass off for long.
        let stuck = state.stuck.iter().filter(|(group, it)| self.store().is_lost(*group, it.chunk));
        SweepProgress {
            bytes_left: left.bytes.saturating_sub(pending.bytes),
            copies_left: left.copies.saturating_sub(pending.copies),
            bytes_done: totals.bytes + pending.bytes,
            copies_done: totals.copies + pending.copies,
            key_calls: totals.key_calls,
            stuck: stuck.map(|(_, chunk)| chunk.clone()).collect(),
            awaited: state.awaited,
            trouble: state.trouble(),
            lacks_keys: state.own_trouble().is_none() && state.trouble().is_some(),
            is_queued: self.waits_for_turn_or_keys()
                || self.steered.waits_for_space()
                || self.steered.yields_to_urgent_job(),
        }
    }

    /// Then another tenant's lack of keys may be what holds it up.
    pub fn waits_for_turn_or_keys(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }

    fn note_trouble(&self, trouble: impl ToString) {
        let trouble = trouble.to_string();
        if self.state.lock().trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!(tenant = %self.tenant, trouble, "the sweep is held up; trying again");
        }
    }

    fn note_failed_run(&self, error: &RewriteError) {
        let mut state = self.state.lock();
        let last = match error {
            // A further order, or the end of a lease, has overtaken the run.
            RewriteError::Rotated
            | RewriteError::Store(StoreError::Fenced(_) | StoreError::NoLease) => return,
            RewriteError::Keys(_) => &mut state.missing_key,
            _ => &mut state.failed_run,
        };
        self.note_failure(last, error.to_string());
    }

    fn note_failure(&self, last: &mut Option<(String, Instant)>, cause: String) {
        if last.replace((cause.clone(), Instant::now())).is_none_or(|(earlier, _)| earlier != cause)
        {
            tracing::warn!(tenant = %self.tenant, trouble = cause, "the sweep is held up; trying again");
        }
    }

    fn forget_trouble(&self) {
        let mut state = self.state.lock();
        (state.trouble, state.failed_run, state.missing_key) = (None, None, None);
    }

    /// The disk proof (rule 4). Returns whether it could be given.
    async fn report(self: &Arc<Self>, revoked: &BTreeSet<KeyVersion>) -> bool {
        let keys = revoked.iter().map(|&version| SegmentKey { tenant: self.tenant, version });
        let found = self.all.walks.fresh(self.store()).await;
        match found.map(|found| keys.filter_map(|key| found.get(&key).cloned()).next()) {
            // The report must not outlive the folder that it describes.
            Ok(None) => match self.opener().member.stamp_folders_now().await {
                Ok(()) => {
                    let totals = self.totals();
                    tracing::info!(tenant = %self.tenant, ?totals, "nothing revoked is left on disk");
                    self.all.reports.hide(&self.opener().member, self.tenant);
                    self.opener().member.report_clean(self.tenant, revoked.clone(), totals);
                    return true;
                }
                Err(error) => self.note_trouble(format_args!("cannot stamp its folders: {error}")),
            },
            Ok(Some(file)) => self.note_trouble(format_args!(
                "the file {file:?} is under a revoked key, but this node did not put it among its \
                 segments; remove it"
            )),
            Err(error) => self.note_trouble(format_args!("cannot walk the files: {error}")),
        }
        self.all.reports.show(self);
        false
    }

    /// Tries each segment once. Repair replaces what would not open, or has it condemned (rule 3).
    async fn make_pass(&self) {
        loop {
            let before = self.opener().member.view();
            self.drop_copies_if_deleted().await;
            *self.pass.lock() = Pass::default();
            let is_limited = self.steered.begin_pass();
            let workers = if is_limited { 1 } else { LARGE_RUNS_AT_ONCE };
            tokio::select! {
                biased;
                _ = join_all((0..workers).map(|_| self.work(is_limited))) => {}
                // The runs have listed their copies, and would go on to rewrite the dropped ones.
                () = self.many_copies_dropped() => continue,
                // The runs have data keys, and may wait for a limit or for a disk that hangs.
                () = self.keys_forbidden(&before) => continue,
            }
            if self.steered.is_paused() || !self.steered.is_pass_ended() {
                break;
            }
        }
        let (mut damaged, mut unread) = (Vec::new(), Vec::new());
        let lost = self.state.lock().lost.clone();
        for segment in self.segments_left() {
            let file = segment.name.file_name();
            if segment.name.is_foreign(&self.opener().member.view()) {
                let cause = format!(
                    "{file} is under another key than control has for that version; restore the newest backup"
                );
                self.note_failure(&mut self.state.lock().missing_key, cause);
            } else if segment.phase == Phase::Unread
                && let Err(error) = self.store().reload(segment.name.id).await
            {
                self.note_trouble(format_args!(
                    "{file}: {error}; check the disk or evict the node"
                ));
                unread.push(segment.name);
            } else if lost.contains(&segment.name.key.version) {
                unread.push(segment.name);
            } else if damaged.len() < MAX_STUCK_SHOWN {
                damaged.extend(self.store().damaged_in(segment.name.id));
            }
        }
        damaged.truncate(MAX_STUCK_SHOWN);
        self.show_stuck(damaged).await;
        self.give_up_if_all_is_rewritten(&unread).await;
    }

    /// Returns once this node is denied keys, or a version that is active from `before` on is revoked.
    /// A deletion does that too.
    async fn keys_forbidden(&self, before: &ClusterView) {
        let member = &self.opener().member;
        let me = member.me();
        let active = before.tenants.get(&self.tenant).map(|tenant| tenant.active);
        let revoked = |view: &ClusterView| {
            let newest = view.tenants.get(&self.tenant)?.revoked_versions().last();
            newest.filter(|_| newest >= active)
        };
        let is_forbidden = |view: &ClusterView| {
            revoked(view) != revoked(before) || view.is_denied_keys(me) != before.is_denied_keys(me)
        };
        _ = self.news.subscribe().wait_for(|()| is_forbidden(&member.view())).await;
    }

    /// Returns once a quarter of the copies that would be left have been dropped, as after a move.
    async fn many_copies_dropped(&self) {
        let count = || (live_amount(&self.segments_left()).copies, self.totals().copies);
        let (left_before, done_before) = count();
        loop {
            let sweeps = self.all.reports.count_unfinished();
            sleep(COUNT_COPIES_EVERY.max(PAUSE_PER_COUNT * sweeps)).await;
            let (left, done) = count();
            if (left_before + done_before).saturating_sub(left + done) > left / 3 {
                return;
            }
        }
    }

    /// These segments cannot be read, or their key is lost. The catalog knows all the chunks that
    /// matter, and takes the same survey as a destruction, after which they could not be opened anyway.
    async fn give_up_if_all_is_rewritten(&self, unread: &[SegmentName]) {
        let member = &self.opener().member;
        // The survey passes over a chunk that is written off, whose last copy may be in one of them.
        if unread.is_empty() || member.view().is_written_off_without(self.tenant, member.me()) {
            return;
        }
        let versions = unread.iter().map(|name| name.key.version).collect();
        let ask = IsAllRewritten { tenant: self.tenant, versions, after: self.began };
        if member.call_control(ask).await == Ok(true) {
            for name in unread {
                let file = name.file_name();
                tracing::warn!(file, "giving up a segment that cannot be read; no chunk needs it");
                self.store().give_up_unread(name.id);
            }
            let lost = self.state.lock().lost.clone();
            let keyless = unread.iter().filter(|name| lost.contains(&name.key.version));
            self.drop_copies_in(&keyless.map(|name| name.id).collect()).await;
        }
    }

    async fn show_stuck(&self, damaged: Vec<(GroupId, ChunkId)>) {
        let since = self.state.lock().damaged_since.unwrap_or_else(Instant::now);
        let (mut stuck, has_lasted) = (Vec::new(), since.elapsed() >= STUCK_AFTER);
        let mut awaited = None;
        for &(group, chunk) in if has_lasted { &damaged[..] } else { &[] } {
            // That says nothing against this node, which must not turn sick for it.
            if let Some(Unmended::Awaits(member)) = self.store().why_unmended(group, chunk) {
                awaited = Some(member);
                continue;
            }
            match self.store().header(group, chunk).await.map(|header| header.owner.object) {
                Ok(object) if self.store().is_lost(group, chunk) => {
                    stuck.push((group, LackingChunk { chunk, object, good_copies: 0 }));
                }
                Err(StoreError::NotHere) => {}
                _ => self.note_trouble(format_args!(
                    "chunk {chunk} cannot be read, and no peer has replaced it; check the disk, and start any node that is down"
                )),
            }
        }
        let mut state = self.state.lock();
        (state.stuck, state.awaited) = (stuck, awaited);
        state.damaged_since = damaged.first().map(|_| since);
    }

    /// Several of these overlap one run's key calls, sync and unlink with another's copying.
    async fn work(&self, is_limited: bool) {
        let (mut retry, mut last) = (BACKOFF, None);
        loop {
            let (steps, is_small) = self.claim_run();
            // A job takes its turn for each run, so that an urgent one soon has every place.
            let runs = match (is_limited, is_small) {
                (true, _) => &self.all.limited_runs,
                (false, true) => &self.all.small_runs,
                (false, false) => &self.all.large_runs,
            };
            if steps.is_empty() {
                return;
            }
            let waiting = self.waiting.clone();
            let turn = tokio::select! {
                biased;
                () = self.steered.pass_ended() => return,
                turn = self.steered.place_in(runs, last.take()) => turn,
            };
            drop(waiting);
            let outcome = self.rewrite_run(steps, is_small).await;
            match outcome {
                Ok(()) => {
                    self.forget_trouble();
                    (retry, last) = (BACKOFF, Some(turn));
                }
                Err(RewriteError::Paused) => return,
                Err(error) => {
                    drop(turn);
                    self.note_failed_run(&error);
                    sleep(retry.next_pause()).await;
                }
            }
        }
    }

    /// And whether the job is small.
    fn claim_run(&self) -> (Vec<Vec<Arc<Claim>>>, bool) {
        let lacked = self.state.lock().lacked.clone();
        let (store, mut pass) = (self.store(), self.pass.lock());
        if pass.untried.is_empty()
            || pass.ordered_at.is_none_or(|at| at.elapsed() > ORDER_HOLDS_FOR)
        {
            let (mut segments, view) = (self.segments_left(), self.opener().member.view());
            pass.is_small = is_small(live_amount(&segments));
            // An unread segment goes only once other copies are rewritten, and those may be in one too.
            let has_work = |s: &SegmentInfo| {
                s.phase == Phase::Sealed || s.phase == Phase::Unread && s.live_copies > 0
            };
            segments.retain(|s| has_work(s) && !s.name.is_foreign(&view));
            segments.retain(|s| !pass.tried.contains(&s.name.id));
            (pass.untried, pass.ordered_at) =
                (plan::sweep_order(segments, &lacked), Some(Instant::now()));
        }
        let run = plan::next_run(&mut pass.untried, store.segment_bytes(), &lacked);
        pass.tried.extend(run.iter().flatten().map(|segment| segment.name.id));
        let claim = |segment: &SegmentInfo| store.claim_even_if_unread(segment.name.id);
        let claim_all = |step: plan::Step| step.iter().filter_map(claim).collect();
        (run.into_iter().map(claim_all).collect(), pass.is_small)
    }

    async fn rewrite_run(
        &self,
        steps: Vec<Vec<Arc<Claim>>>,
        is_small: bool,
    ) -> Result<(), RewriteError> {
        let step_lens: Vec<_> = steps.iter().map(Vec::len).collect();
        let claims: Vec<_> = steps.into_iter().flatten().collect();
        let versions: Vec<_> = claims.iter().map(|claim| claim.info.name.key.version).collect();
        let sources = stream::iter(claims).map(|claim| self.all.rewriter.source(claim));
        let mut sources: Vec<_> = sources.buffered(LISTINGS_AT_ONCE).try_collect().await?;
        let added = self.all.rewriter.during(Activity::Keys, self.add_keys(&mut sources)).await;
        self.note_keys(&versions, added.as_ref().err());
        let version = added?;
        let class = if is_small { Class::SmallJob } else { Class::Sweep };
        for len in step_lens {
            let step = sources.drain(..len).collect();
            let key = SegmentKey { tenant: self.tenant, version };
            self.all.rewriter.rewrite(step, key, class, &self.steered).await?;
        }
        Ok(())
    }

    fn note_keys(&self, versions: &[KeyVersion], error: Option<&RewriteError>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.lost.retain(|version| !versions.contains(version));
        // A run of several versions does not show which of them is lost.
        if matches!(error, Some(RewriteError::Keys(KeyError::Lost(()))))
            && versions.iter().all(|version| *version == versions[0])
        {
            state.lost.extend(versions.first());
        }
        let lacked = &mut state.lacked.0;
        if matches!(error, Some(RewriteError::Keys(_))) {
            lacked.extend(versions.iter().map(|version| (*version, now)));
        } else {
            lacked.retain(|version, _| !versions.contains(version));
        }
    }

    /// Returns the version of the new keys.
    async fn add_keys(&self, sources: &mut [Source]) -> Result<KeyVersion, RewriteError> {
        let _waiting = self.waiting.clone();
        let envelopes: Vec<_> =
            sources.iter().flat_map(|source| envelopes_of(&source.listing)).collect();
        let batch_len = envelopes.len().div_ceil(envelopes.len().div_ceil(KEYS_PER_CALL).max(1));
        let batches: Vec<_> = envelopes.chunks(batch_len.max(1)).map(<[_]>::to_vec).collect();
        let fetches = stream::iter(batches).map(|batch| {
            let key = SegmentKey { tenant: self.tenant, version: batch[0].version };
            self.store().count_key_calls(key, CALLS_PER_FETCH);
            fetch_keys(
                &self.opener().keys,
                &self.opener().custodian_keys,
                self.tenant,
                batch,
                Purpose::Sweep,
            )
        });
        let keys = fetches.buffered(FETCHES_AT_ONCE).try_concat().await?;
        let versions: BTreeSet<_> = keys.iter().flatten().map(|key| key.new.version).collect();
        if versions.len() > 1 {
            return Err(RewriteError::Rotated);
        }
        let mut keys = keys.into_iter();
        for source in sources {
            source.keys = Some(keys.by_ref().take(source.listing.copies.len()).collect());
        }
        let active =
            || self.opener().member.view().tenants.get(&self.tenant).map(|tenant| tenant.active);
        Ok(versions.first().copied().or_else(active).unwrap_or_default())
    }
}

/// What a sweep of all the tenant's versions would have to do on this node.
pub fn holdings(store: &Store, tenant: TenantId, free_bytes: u64) -> Holdings {
    let Amount { bytes, copies } = live_amount(&store.segments_of(tenant));
    let free_bytes_needed = bytes.min(LARGE_RUNS_AT_ONCE as u64 * store.segment_bytes());
    Holdings { bytes, copies, free_bytes_needed, free_bytes }
}

pub fn live_amount(segments: &[SegmentInfo]) -> Amount {
    segments.iter().map(|s| Amount { bytes: s.live_bytes, copies: s.live_copies }).sum()
}
