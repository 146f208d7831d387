//! One tenant's job on this node: rewrite all that is under its revoked versions, then report.
//!
//! It keeps nothing on disk. The files that remain are its list of work, so any start resumes it.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keyfall_proto::control::{LackingChunk, SweepProgress, SweepTotals};
use keyfall_proto::keys::{Envelope, Purpose};
use keyfall_proto::view::{Job, Steering};
use keyfall_sched::{Class, Throttle};
use keyfall_store::{Amount, Claim, Phase, SegmentId, SegmentInfo, SegmentKey, Store};
use keyfall_types::{Backoff, KeyVersion, TenantId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::custodian::{LARGE_RUNS_AT_ONCE, Workshop};
use crate::plan;
use crate::rekey::{CALLS_PER_FETCH, fetch_keys};
use crate::rescue::rescue_damaged;
use crate::rewriter::{Overseer, RewriteError, Source};

/// Small enough that a key node is soon free for clients' calls.
const KEYS_PER_CALL: usize = 2048;
const FETCHES_AT_ONCE: usize = 2;
const LISTINGS_AT_ONCE: usize = 4;
/// A job with no more than this left is in the class of small jobs.
const SMALL_JOB: Amount = Amount { bytes: 16 << 20, copies: 4096 };
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(2), Duration::from_secs(4));
/// Listing a full node's segments takes the store's lock for a millisecond or two.
const ORDER_HOLDS_FOR: Duration = Duration::from_secs(2);
const MAX_STUCK_SHOWN: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Orders {
    pub job: Job,
    /// Their fences are stored.
    pub revoked: BTreeSet<KeyVersion>,
    pub steering: Steering,
}

pub struct Sweep {
    pub tenant: TenantId,
    orders: watch::Sender<Orders>,
    /// Held while waiting for the operator's limit.
    limit: tokio::sync::Mutex<Throttle>,
    pass: Mutex<Pass>,
    state: Mutex<State>,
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
    /// Since this start.
    key_calls: u64,
    /// Written, but not yet swapped.
    pending: Amount,
    stuck: Vec<LackingChunk>,
    trouble: Option<String>,
}

impl Sweep {
    pub fn new(tenant: TenantId, orders: Orders) -> Arc<Self> {
        let (limit, pass, state) = Default::default();
        Arc::new(Self { tenant, orders: watch::Sender::new(orders), limit, pass, state })
    }

    pub fn orders(&self) -> Orders {
        self.orders.borrow().clone()
    }

    pub fn give_orders(&self, orders: Orders) {
        self.orders.send_if_modified(|old| std::mem::replace(old, orders.clone()) != orders);
    }

    fn segments_left(&self, store: &Store) -> Vec<SegmentInfo> {
        let (mut segments, orders) = (store.segments_of(self.tenant), self.orders.borrow());
        segments.retain(|segment| orders.revoked.contains(&segment.name.key.version));
        segments
    }

    fn totals(&self, store: &Store) -> SweepTotals {
        let keys = self.orders().revoked.into_iter();
        let keys = keys.map(|version| SegmentKey { tenant: self.tenant, version });
        let Amount { bytes, copies } = keys.map(|key| store.rewritten(key)).sum();
        SweepTotals { bytes, copies, key_calls: self.state.lock().key_calls }
    }

    pub fn progress(&self, store: &Store) -> SweepProgress {
        let (left, totals) = (live_amount(&self.segments_left(store)), self.totals(store));
        let state = self.state.lock();
        SweepProgress {
            bytes_left: left.bytes.saturating_sub(state.pending.bytes),
            copies_left: left.copies.saturating_sub(state.pending.copies),
            bytes_done: totals.bytes + state.pending.bytes,
            copies_done: totals.copies + state.pending.copies,
            key_calls: totals.key_calls,
            stuck: state.stuck.clone(),
            trouble: state.trouble.clone(),
        }
    }

    fn note_trouble(&self, trouble: impl ToString) {
        let trouble = trouble.to_string();
        if self.state.lock().trouble.replace(trouble.clone()).as_ref() != Some(&trouble) {
            tracing::warn!(tenant = %self.tenant, trouble, "the sweep is held up; trying again");
        }
    }

    /// Runs until it is dropped, as a further revocation may bring more work.
    pub async fn run(self: Arc<Self>, shop: Arc<Workshop>) {
        let (mut orders, mut retry) = (self.orders.subscribe(), BACKOFF);
        loop {
            let Orders { revoked, steering, .. } = orders.borrow_and_update().clone();
            if !self.segments_left(&shop.store).is_empty() {
                shop.progress.show(&self);
                if !steering.paused {
                    self.make_pass(&shop).await;
                }
            }
            if self.segments_left(&shop.store).is_empty() && self.report(&shop, &revoked).await {
                orders.wait_for(|orders| orders.revoked != revoked).await.ok();
                retry = BACKOFF;
            } else if timeout(retry.next_pause(), orders.changed()).await.is_ok() {
                retry = BACKOFF;
            }
        }
    }

    /// The disk proof (rule 4). Returns whether it could be given.
    async fn report(self: &Arc<Self>, shop: &Workshop, revoked: &BTreeSet<KeyVersion>) -> bool {
        let keys = revoked.iter().map(|&version| SegmentKey { tenant: self.tenant, version });
        let found = shop.walks.fresh(&shop.store).await;
        match found.map(|found| keys.filter_map(|key| found.get(&key).cloned()).next()) {
            Ok(None) => {
                let totals = self.totals(&shop.store);
                tracing::info!(tenant = %self.tenant, ?totals, "nothing revoked is left on disk");
                shop.progress.hide(&shop.member, self.tenant);
                shop.member.report_clean(self.tenant, revoked.clone(), totals);
                return true;
            }
            Ok(Some(file)) => self.note_trouble(format_args!(
                "the file {file:?} is under a revoked key, but this node did not put it among its \
                 segments; remove it"
            )),
            Err(error) => self.note_trouble(format_args!("cannot walk the files: {error}")),
        }
        shop.progress.show(self);
        false
    }

    /// Tries each segment once. What would not open waits for the end, so it holds up nothing else.
    async fn make_pass(&self, shop: &Workshop) {
        *self.pass.lock() = Pass::default();
        join_all((0..LARGE_RUNS_AT_ONCE).map(|_| self.work(shop))).await;
        let mut stuck = Vec::new();
        for segment in self.segments_left(&shop.store) {
            if let Err(error) = self.clear_leftovers(shop, segment, &mut stuck).await {
                let file = segment.name.file_name();
                self.note_trouble(format_args!(
                    "{file}: {error}; check the disk or evict the node"
                ));
            }
        }
        stuck.truncate(MAX_STUCK_SHOWN);
        self.state.lock().stuck = stuck;
    }

    async fn clear_leftovers(
        &self,
        shop: &Workshop,
        segment: SegmentInfo,
        stuck: &mut Vec<LackingChunk>,
    ) -> std::io::Result<()> {
        if segment.name.is_foreign(&shop.member.view()) {
            self.note_trouble(format_args!(
                "{} is under another key than control has for that version; restore the newest backup",
                segment.name.file_name()
            ));
            return Ok(());
        } else if segment.phase == Phase::Unread {
            return shop.store.reload(segment.name.id).await;
        }
        let Some(claim) = shop.store.claim(segment.name.id) else { return Ok(()) };
        for (chunk, owner) in rescue_damaged(&shop.store, &*shop.rescuer, &claim).await {
            match owner {
                Some(owner) => stuck.push(LackingChunk { chunk, object: owner.object, good_copies: 0 }),
                None => self.note_trouble(format_args!(
                    "chunk {chunk} cannot be read, and no peer has it; check the disk, and start any node that is down"
                )),
            }
        }
        claim.unlink_if_empty().await.map(drop)
    }

    /// Several of these overlap one run's key calls, sync and unlink with another's copying.
    async fn work(&self, shop: &Workshop) {
        let mut retry = BACKOFF;
        loop {
            let (steps, is_small) = self.claim_run(shop);
            // A job takes its turn for each run, so jobs in one lane share it evenly.
            let lane = if is_small { &shop.small_lane } else { &shop.large_lane };
            if steps.is_empty() || self.orders.borrow().steering.paused {
                return;
            }
            let turn = lane.acquire().await;
            let outcome = self.rewrite_run(shop, steps, is_small).await;
            drop(turn);
            match outcome {
                Ok(()) => (self.state.lock().trouble, retry) = (None, BACKOFF),
                Err(RewriteError::Paused) => return,
                Err(error) => {
                    self.note_trouble(error);
                    sleep(retry.next_pause()).await;
                }
            }
        }
    }

    /// And whether the job is small.
    fn claim_run(&self, shop: &Workshop) -> (Vec<Vec<Arc<Claim>>>, bool) {
        let (store, mut pass) = (&shop.store, self.pass.lock());
        if pass.untried.is_empty()
            || pass.ordered_at.is_none_or(|at| at.elapsed() > ORDER_HOLDS_FOR)
        {
            let (mut segments, view) = (self.segments_left(store), shop.member.view());
            let left = live_amount(&segments);
            pass.is_small = left.bytes <= SMALL_JOB.bytes && left.copies <= SMALL_JOB.copies;
            segments.retain(|s| s.phase == Phase::Sealed && !s.name.is_foreign(&view));
            segments.retain(|s| !pass.tried.contains(&s.name.id));
            (pass.untried, pass.ordered_at) = (plan::sweep_order(segments), Some(Instant::now()));
        }
        let run = plan::next_run(&mut pass.untried, store.segment_bytes());
        pass.tried.extend(run.iter().flatten().map(|segment| segment.name.id));
        let claim_all =
            |step: plan::Step| step.iter().filter_map(|s| store.claim(s.name.id)).collect();
        (run.into_iter().map(claim_all).collect(), pass.is_small)
    }

    async fn rewrite_run(
        &self,
        shop: &Workshop,
        steps: Vec<Vec<Arc<Claim>>>,
        is_small: bool,
    ) -> Result<(), RewriteError> {
        let step_lens: Vec<_> = steps.iter().map(Vec::len).collect();
        let claims: Vec<_> = steps.into_iter().flatten().collect();
        let sources = stream::iter(claims).map(|claim| shop.rewriter.source(claim));
        let mut sources: Vec<_> = sources.buffered(LISTINGS_AT_ONCE).try_collect().await?;
        let version = self.add_keys(shop, &mut sources).await?;
        for len in step_lens {
            let step = sources.drain(..len).collect();
            let overseer = StepOverseer { sweep: self, shop, is_small, written: Mutex::default() };
            let key = SegmentKey { tenant: self.tenant, version };
            shop.rewriter.rewrite(step, key, &overseer).await?;
        }
        Ok(())
    }

    /// Returns the version of the new keys.
    async fn add_keys(
        &self,
        shop: &Workshop,
        sources: &mut [Source],
    ) -> Result<KeyVersion, RewriteError> {
        let envelopes: Vec<_> = sources.iter().flat_map(envelopes_of).collect();
        let batch_len = envelopes.len().div_ceil(envelopes.len().div_ceil(KEYS_PER_CALL).max(1));
        let batches: Vec<_> = envelopes.chunks(batch_len.max(1)).map(<[_]>::to_vec).collect();
        let fetches = stream::iter(batches).map(|batch| {
            self.state.lock().key_calls += CALLS_PER_FETCH;
            fetch_keys(&shop.keys, &shop.custodian_keys, self.tenant, batch, Purpose::Sweep)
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
        let active = || shop.member.view().tenants.get(&self.tenant).map(|tenant| tenant.active);
        Ok(versions.first().copied().or_else(active).unwrap_or_default())
    }
}

fn live_amount(segments: &[SegmentInfo]) -> Amount {
    segments.iter().map(|s| Amount { bytes: s.live_bytes, copies: s.live_copies }).sum()
}

fn envelopes_of(source: &Source) -> impl Iterator<Item = Envelope> {
    let SegmentKey { tenant, version } = source.listing.name.key;
    let copies = source.listing.copies.iter();
    copies.map(move |c| Envelope { tenant, version, chunk: c.entry.chunk, wrapped: c.wrapped_key })
}

/// Applies the operator's steering to one step, and shows its blocks as progress while it lasts.
struct StepOverseer<'a> {
    sweep: &'a Sweep,
    shop: &'a Workshop,
    is_small: bool,
    written: Mutex<Amount>,
}

impl Overseer for StepOverseer<'_> {
    fn class(&self) -> Class {
        if self.is_small { Class::SmallJob } else { Class::Sweep }
    }

    /// A tenth of a second's worth, so that a low limit is not met in bursts.
    fn max_block_bytes(&self) -> usize {
        let limit = self.sweep.orders.borrow().steering.limit_bytes_per_s;
        limit.map_or(usize::MAX, |bytes_per_s| bytes_per_s as usize / 10)
    }

    async fn before_block(&self, bytes: usize) -> Result<(), RewriteError> {
        let mut limit = self.sweep.limit.lock().await;
        let mut orders = self.sweep.orders.subscribe();
        loop {
            let steering = orders.borrow_and_update().steering;
            // A pause gives up the step, so that no revoked data key waits it out in memory.
            let bytes_per_s = match steering {
                Steering { paused: true, .. } => return Err(RewriteError::Paused),
                Steering { limit_bytes_per_s: None, .. } => return Ok(()),
                Steering { limit_bytes_per_s: Some(limit), .. } => limit as f64,
            };
            tokio::select! {
                biased;
                _ = orders.changed() => *limit = Throttle::default(),
                () = sleep_until(limit.book(Instant::now(), bytes, bytes_per_s)) => return Ok(()),
            }
        }
    }

    fn after_block(&self, amount: Amount) {
        self.shop.progress.swept_bytes.inc_by(amount.bytes);
        *self.written.lock() += amount;
        self.sweep.state.lock().pending += amount;
    }

    fn after_swap(&self) {
        self.sweep.state.lock().pending -= std::mem::take(&mut *self.written.lock());
    }
}
