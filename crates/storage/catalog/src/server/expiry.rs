//! Carries out lifecycle rules in the ranges that this node leads.
//!
//! Each bucket's part of a range has its own pass. The passes take a page each in turn, so a new rule
//! never waits for a large bucket. Nothing is stored: a new leader begins again.

mod logging;

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use keyfall_access_log::Recorder;
use keyfall_objects::{
    Author, BucketName, Changed, Clock, Command, Commit, Expiry, ExpirySearch, Growth, Lifecycle,
    ObjectChange, Query, buckets_with_lifecycle, growth,
};
use keyfall_proto::catalog::{ObjectName, Position, Span};
use keyfall_proto::quota::{Activity, Quota};
use keyfall_proto::view::Credential;
use keyfall_sched::{Class, Scheduler};
use keyfall_types::{RangeId, Timestamp};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use self::logging::LogEntry;
use super::{Ranges, Server};
use crate::{Catalog, CatalogError, Warrant};

/// How often the ranges are searched for buckets with rules.
const PERIOD: Duration = Duration::from_secs(3);
/// For a node that leads very many buckets.
const REST_PER_WORK: u32 = 50;
const LONGEST_PERIOD: Duration = Duration::from_secs(30);
const ROWS_PER_PAGE: usize = 1000;
/// What a page is charged with the scheduler.
const PAGE_BYTES: usize = 256 << 10;
const BYTES_PER_EXPIRY: usize = 4 << 10;
const PASSES_AT_ONCE: usize = 4;
/// For the rules that all passes keep between pages. A pass with no room reads its rules for each page.
const KEPT_RULE_BYTES: usize = 16 << 20;
const EXPIRIES_IN_FLIGHT: usize = 16;
/// So small buckets are looked at each minute, and large ones each hour.
const REST_PER_PAGE: Duration = Duration::from_mins(1);
const LEAST_PASSES_PER_DAY: u32 = 24;
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

type Failure = Box<dyn Error + Send + Sync>;

struct Expirer {
    server: Arc<Server>,
    catalog: Catalog,
    scheduler: Scheduler,
    recorder: Arc<Recorder>,
    expired: Counter,
    failures: Counter,
    rule_memory: Arc<Semaphore>,
}

/// What a pass is about. If any of it changes, the pass begins again.
#[derive(PartialEq)]
struct Scope {
    range: RangeId,
    bucket: BucketName,
    span: Span,
    epoch: u64,
}

struct Pass {
    scope: Scope,
    next_page_at: Instant,
    /// With the number of pages so far, and whether it has met full disks. `None` between passes.
    search: Option<(ExpirySearch, u32, bool)>,
    rules: Option<(Lifecycle, OwnedSemaphorePermit)>,
}

impl Ranges {
    /// Runs until it is dropped.
    pub fn expire(
        &self,
        catalog: Catalog,
        scheduler: Scheduler,
        recorder: Arc<Recorder>,
    ) -> impl Future<Output = ()> + use<> {
        let (server, (expired, failures)) = (self.server.clone(), <(Counter, Counter)>::default());
        let mut registry = self.server.member.metrics().lock();
        registry.register(
            "lifecycle_expired",
            "Versions and uploads that lifecycle rules expired",
            expired.clone(),
        );
        registry.register(
            "lifecycle_failures",
            "Passes of lifecycle rules that had to begin again",
            failures.clone(),
        );
        let rule_memory = Arc::new(Semaphore::new(KEPT_RULE_BYTES));
        Expirer { server, catalog, scheduler, recorder, expired, failures, rule_memory }.run()
    }
}

impl Expirer {
    async fn run(self) {
        let (mut passes, mut refresh_at) = (BTreeMap::new(), Instant::now() + PERIOD);
        loop {
            let pages_at = passes.values().map(|pass: &Pass| pass.next_page_at);
            sleep_until(pages_at.fold(refresh_at, Instant::min)).await;
            let now = Instant::now();
            if now >= refresh_at {
                passes = self.refreshed(passes).await;
                let rest = (now.elapsed() * REST_PER_WORK).clamp(PERIOD, LONGEST_PERIOD);
                refresh_at = Instant::now() + rest;
            }
            let due: Vec<_> = passes.values_mut().filter(|pass| pass.next_page_at <= now).collect();
            stream::iter(due).for_each_concurrent(PASSES_AT_ONCE, |pass| self.advance(pass)).await;
        }
    }

    async fn refreshed(&self, mut old: BTreeMap<Position, Pass>) -> BTreeMap<Position, Pass> {
        let mut passes = BTreeMap::new();
        for hosted in self.server.all_hosted() {
            let Some(reader) = hosted.replica.reader().filter(|_| hosted.group.is_leader()) else {
                continue;
            };
            let bounds = reader.span().clone();
            let found =
                reader.scan_in_background(move |rows| buckets_with_lifecycle(rows, &bounds));
            for (bucket, epoch) in found.await.unwrap_or_default() {
                let Some(span) = bucket.span("").intersect(reader.span()) else { continue };
                let start = span.start.clone();
                let scope = Scope { range: hosted.replica.id(), bucket, span, epoch };
                let same = old.remove(&start).filter(|pass| pass.scope == scope);
                passes.insert(
                    start,
                    same.unwrap_or(Pass {
                        scope,
                        next_page_at: Instant::now(),
                        search: None,
                        rules: None,
                    }),
                );
            }
        }
        passes
    }

    async fn advance(&self, pass: &mut Pass) {
        let rest = self.take_page(pass).await.unwrap_or_else(|error| {
            tracing::info!(range = %pass.scope.range, %error, "lifecycle rules must wait");
            self.failures.inc();
            REST_AFTER_FAILURE
        });
        pass.next_page_at = Instant::now() + rest;
    }

    /// Returns how long to rest.
    async fn take_page(&self, pass: &mut Pass) -> Result<Duration, Failure> {
        let Scope { bucket, span, epoch, .. } = &pass.scope;
        if self.server.member.view().do_rules_rest(bucket.tenant) {
            return Ok(PERIOD);
        }
        let (rules, memory) = match pass.rules.take() {
            Some((rules, memory)) => (rules, Some(memory)),
            None => {
                let answer = self.catalog.read(Query::Lifecycle(bucket.clone())).await?;
                let rules = answer.ok().and_then(|answer| Lifecycle::try_from(answer).ok());
                // Otherwise a change of the bucket is on its way to this range.
                let Some(rules) = rules.filter(|rules| rules.epoch == *epoch) else {
                    return Ok(PERIOD);
                };
                let memory = self.rule_memory.clone().try_acquire_many_owned(rules.bytes() as u32);
                (rules, memory.ok())
            }
        };
        let begin = || (ExpirySearch::new(bucket.clone(), span.clone()), 0, false);
        let (mut search, pages, is_full) = pass.search.take().unwrap_or_else(begin);
        drop(self.scheduler.turn(Class::Compaction, PAGE_BYTES).await);
        let member = &self.server.member;
        let steady = member.steady_clock().filter(|_| !member.view().restoration.awaits_disks);
        let least_time = steady.and(member.least_time_for(&Credential::rules()));
        let least_time = least_time.ok_or("the steady clock is not known")?;
        let clock =
            Clock { now: Timestamp::now(), retention_now: member.retention_clock(), steady };
        let upgraded_at = member.view().clocks.upgraded_at;
        let (due, search, rules) = {
            let hosted = self.server.hosted(pass.scope.range);
            let reader = hosted.and_then(|hosted| hosted.replica.reader());
            let reader =
                reader.filter(|reader| reader.span().intersect(span).as_ref() == Some(span));
            let Some(reader) = reader else { return Ok(PERIOD) };
            let bounds = reader.span().clone();
            let page = reader.scan_in_background(move |rows| {
                let mut due =
                    search.next_page(&rules, rows, clock, least_time, upgraded_at, ROWS_PER_PAGE);
                // Markers wait for a later pass, so that this one goes on and frees space.
                if is_full {
                    due.retain(|(name, expiry, _)| {
                        let change = ObjectChange::Expire(expiry.clone().into());
                        growth(rows, &bounds, &Command::Object(name.clone(), change))
                            == Growth::None
                    });
                }
                (due, search, rules)
            });
            page.await?
        };
        let expire = |(name, expiry, shown_id)| self.expire(name, expiry, shown_id);
        let expiries = stream::iter(due).map(expire).buffer_unordered(EXPIRIES_IN_FLIGHT);
        let is_full = expiries.try_collect::<Vec<_>>().await?.contains(&true) || is_full;
        if search.is_done() {
            return Ok((REST_PER_PAGE * (pages + 1)).min(rules.day / LEAST_PASSES_PER_DAY));
        }
        pass.search = Some((search, pages + 1, is_full));
        pass.rules = memory.map(|memory| (rules, memory));
        Ok(Duration::ZERO)
    }

    /// A refusal is no failure: the version or the rule has changed since the search.
    /// Returns whether the disks were too full for it.
    async fn expire(
        &self,
        name: ObjectName,
        expiry: Expiry,
        shown_id: Option<String>,
    ) -> Result<bool, Failure> {
        drop(self.scheduler.turn(Class::Compaction, BYTES_PER_EXPIRY).await);
        let (member, tenant) = (&self.server.member, name.tenant);
        let commit = Commit {
            author: Author::Rule,
            nonce: rand::random(),
            exposure: member.view().exposure_to_note(tenant).cloned(),
            ..Commit::in_format(member.view().format)
        };
        let entry = LogEntry::begin(&self.recorder, &name, expiry.target, shown_id);
        let change = ObjectChange::Expire(Box::new(Expiry { commit, ..expiry }));
        let warrant = Some(Warrant::Rules(tenant));
        let reply = match self.catalog.write_under(warrant, Command::Object(name, change)).await {
            Err(CatalogError::Full) => {
                entry.end_for_lack_of_space();
                return Ok(true);
            }
            reply => reply?,
        };
        let changed = reply.clone().ok().and_then(|answer| Changed::try_from(answer).ok());
        entry.end(reply);
        if let Some(Changed { freed, .. }) = changed {
            self.expired.inc();
            if member.view().tenants.get(&tenant).is_some_and(|it| it.quota != Quota::default()) {
                let freed = Some(freed);
                let expired = Activity { has_deleted: true, freed, ..Activity::default() };
                member.update_load(|load| load.activity.entry(tenant).or_default().add(expired));
            }
        }
        Ok(false)
    }
}
