//! Counts a tenant's data on demand, and whenever its gateways' activity could have taken it across
//! its quota. Word of activity can be lost, and not all that frees space is reported, so every count
//! also lapses. A tenant without a quota costs nothing.

mod line;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::Peer;
use keyfall_proto::catalog::Span;
use keyfall_proto::control::{ControlError, ControlResult, NodeLoad, SurveyFinding};
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::quota::{Activity, GetUsage, Quota, TenantUsage, Usage};
use keyfall_proto::view::Tenant;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use self::line::{Cause, Line};
use super::questions::COUNT_WAIT;
use super::service::Service;
use crate::state::{CLUSTER_ACTOR, Command, State, SurveyRecord};
use crate::tally::Tally;

const TICK: Duration = Duration::from_secs(1);
const COUNTS_AT_ONCE: usize = 8;
/// A count that has taken this long is no longer among those.
const SLOW_COUNT: Duration = Duration::from_secs(5);
/// While all nodes are fit, a count is taken to be merely slow for this long.
const SLOWEST_COUNT: Duration = Duration::from_secs(30);
/// A tenant that stays close to its quota is being counted for a fifth of the time at most.
const REST_PER_COUNT: u32 = 4;
/// How long a count holds with no word of activity. The first is short, as writes are being refused.
const LAPSE_AT_QUOTA: Duration = Duration::from_secs(10);
const LAPSE_BELOW_QUOTA: Duration = Duration::from_mins(10);
/// A count that took long holds for this many times as long, if that is more.
const LAPSE_PER_COUNT: u32 = 20;

/// What one leader has counted.
#[derive(Default)]
pub struct Counts {
    whole: Mutex<BTreeMap<TenantId, Counted>>,
    tallies: Mutex<BTreeMap<TenantId, Tally>>,
}

type ByRange = Vec<(Span, Usage)>;

struct Counted {
    quota: Quota,
    usage: Usage,
    by_range: ByRange,
    ended: Instant,
    took: Duration,
    /// The most that each node had running since the count began. One that stops as an upload
    /// commits never reports it.
    uploads: BTreeMap<NodeId, u64>,
}

impl Counted {
    fn note_uploads(&mut self, running: BTreeMap<NodeId, u64>) {
        for (node, bytes) in running {
            let most = self.uploads.entry(node).or_default();
            *most = bytes.max(*most);
        }
    }
}

/// A count whose ranges have answered.
struct Count {
    usage: Usage,
    /// `None` if `usage` is a bound, from some of the ranges.
    by_range: Option<ByRange>,
    took: Duration,
    /// Those that ran as it began.
    uploads: BTreeMap<NodeId, u64>,
    last: Option<Counted>,
}

/// Ranges count at different moments, so a count can hold both deleted data and what took its place.
/// This says which deletes during a count are taken off it, before a tenant is newly refused.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    None,
    /// The last count reached the quota too. Overwrites and deletes of unknown size must not put the
    /// refusal off for good. For those it has the sum of each range's lower figure in the two
    /// counts, in which data that moved meanwhile is at most once.
    KnownDeletes(Usage),
    AnyDelete,
}

fn plus(usage: Usage, bytes: u64) -> Usage {
    Usage { bytes: usage.bytes.saturating_add(bytes), ..usage }
}

fn usage_in(finding: &SurveyFinding) -> Usage {
    Usage { bytes: finding.counts.bytes + finding.record_bytes, objects: finding.counts.versions }
}

fn by_span(found: &SurveyRecord) -> impl Iterator<Item = (Span, Usage)> {
    found.findings().map(|finding| (finding.span.clone(), usage_in(finding)))
}

/// A range whose bounds have changed has only its later figure.
fn lower_figures(earlier: &ByRange, later: &ByRange) -> Usage {
    let earlier = BTreeMap::from_iter(earlier.iter().map(|it| (&it.0.start, it)));
    let lower = |(span, usage): &(Span, Usage)| match earlier.get(&span.start) {
        Some((same, before)) if same == span => usage.saturating_sub(usage.saturating_sub(*before)),
        _ => *usage,
    };
    later.iter().map(lower).sum()
}

fn unanswered() -> ControlError {
    ControlError::Unavailable("some ranges of the catalog did not answer".into())
}

fn is_due(tenant: &Tenant, counted: Option<&Counted>, since: Activity) -> bool {
    let Some(Counted { usage, ended, took, uploads, .. }) =
        counted.filter(|it| it.quota == tenant.quota)
    else {
        return true;
    };
    // Doubled, since a renewal may be lost.
    let at_most = Usage {
        bytes: usage.bytes.saturating_add(since.added.bytes.saturating_mul(2)),
        objects: usage.objects.saturating_add(since.added.objects.saturating_mul(2)),
    };
    let (may_have_crossed, lapse) = match tenant.is_at_quota {
        true => (since.has_deleted, LAPSE_AT_QUOTA),
        false => {
            (tenant.quota.is_reached_by(plus(at_most, uploads.values().sum())), LAPSE_BELOW_QUOTA)
        }
    };
    let rest = match may_have_crossed {
        true => *took * REST_PER_COUNT,
        false => lapse.max(*took * LAPSE_PER_COUNT),
    };
    ended.elapsed() >= rest
}

impl Service {
    pub async fn usage(
        self: Arc<Self>,
        _: Peer,
        GetUsage { tenant }: GetUsage,
    ) -> ControlResult<TenantUsage> {
        let state = self.read().await?;
        let id = state.tenant_named(&tenant)?;
        let found = self.count_exactly(id).await?;
        let (counts, quota) = (found.counts(), state.view.tenants[&id].quota);
        let record_bytes = found.findings().map(|it| it.record_bytes).sum();
        Ok(TenantUsage {
            tenant,
            bytes: counts.bytes,
            record_bytes,
            objects: counts.versions,
            quota,
        })
    }

    /// A count during a split or a merge can have some rows twice, and is then made again.
    async fn count_exactly(&self, id: TenantId) -> ControlResult<SurveyRecord> {
        const TRIES: usize = 3;
        for _ in 0..TRIES {
            let found = self.shared_count(id, COUNT_WAIT).await?.filter(SurveyRecord::has_passed);
            let found = found.ok_or_else(unanswered)?;
            if !found.has_overlap() {
                return Ok(found);
            }
        }
        Err(ControlError::Unavailable("ranges of the catalog changed during each count".into()))
    }

    /// Under one lock, so that an upload is never seen as running without word of its end.
    pub(super) fn note_load(&self, node: NodeId, load: NodeLoad) {
        let mut activity = self.activity.lock();
        for (tenant, more) in &load.activity {
            activity.entry(*tenant).or_default().add(*more);
        }
        self.loads.lock().insert(node, Arc::new(load));
    }

    /// Since the tenant's latest count began.
    fn activity_of(&self, id: TenantId) -> Activity {
        self.activity.lock().get(&id).copied().unwrap_or_default()
    }

    async fn count_whole(&self, counts: &Counts, id: TenantId) -> ControlResult<ByRange> {
        let is_exact = |found: &SurveyRecord| found.has_passed() && !found.has_overlap();
        let found =
            self.count_by_range(id, COUNT_WAIT).await?.filter(is_exact).ok_or_else(unanswered)?;
        counts.tallies.lock().entry(id).or_default().note_whole_count(by_span(&found));
        Ok(by_span(&found).collect())
    }

    /// A whole count may wait in vain for one range, while the tenant writes and deletes in the others.
    /// This returns once short counts of those show that it has crossed its quota, either way.
    /// It counts only on news of activity or of another quota. `has_news` is that from before.
    async fn count_until_crossed(
        &self,
        counts: &Counts,
        id: TenantId,
        has_news: bool,
    ) -> ControlResult<Usage> {
        let quota = self.replica.with(|state| state.view.tenants[&id].quota);
        let (began, mut judged) =
            (Instant::now(), (!has_news).then_some((Activity::default(), quota)));
        loop {
            sleep(SLOW_COUNT).await;
            let (tenant, are_all_fit) = self.replica.with(|state| {
                let are_all_fit = state.view.storage_members().all(|(id, _)| state.view.is_fit(id));
                (state.view.tenants[&id].clone(), are_all_fit)
            });
            let facts = (self.activity_of(id), tenant.quota);
            if are_all_fit && began.elapsed() < SLOWEST_COUNT
                || judged.replace(facts) == Some(facts)
            {
                continue;
            }
            let found = self.count_by_range(id, SLOW_COUNT).await?;
            let mut tallies = counts.tallies.lock();
            let tally = tallies.entry(id).or_default();
            tally.note_activity(facts.0);
            tally.note_count(found.iter().flat_map(by_span));
            let bound = match tenant.is_at_quota {
                true => tally.most(&Span::of_tenant(id)),
                false => Some(tally.least()),
            };
            if let Some(usage) =
                bound.filter(|it| tenant.quota.is_reached_by(*it) != tenant.is_at_quota)
            {
                return Ok(usage);
            }
        }
    }

    /// No count waits for another to end, since one tenant's ranges may be large or down.
    pub async fn enforce_quotas(&self, counts: &Counts) -> ControlResult<()> {
        let (mut counting, mut judging) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut line, mut began) = (Line::default(), BTreeMap::<TenantId, Instant>::new());
        let mut under_way = BTreeSet::new();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let ended = tokio::select! {
                biased;
                Some(ended) = judging.next() => Some(ended),
                _ = ticks.tick() => {
                    let due = self.due_counts(counts).into_iter();
                    line.renew(due.filter(|(id, _)| !under_way.contains(id)).collect());
                    None
                }
                // Judging a count may take half a lease, but asks nothing of the ranges.
                Some((id, count)) = counting.next() => {
                    began.remove(&id);
                    judging.push(async move { (id, self.judge(counts, id, count).await) });
                    None
                }
            };
            if let Some((id, outcome)) = ended {
                under_way.remove(&id);
                match outcome {
                    Ok(()) | Err(ControlError::NotLeader(_)) => {}
                    Err(error) => tracing::warn!(tenant = %id, %error, "cannot count for a quota"),
                }
            }
            while began.values().filter(|at| at.elapsed() < SLOW_COUNT).count() < COUNTS_AT_ONCE
                && let Some(id) = line.next()
            {
                began.insert(id, Instant::now());
                under_way.insert(id);
                counting.push(async move { (id, self.count_for_quota(counts, id).await) });
            }
        }
    }

    fn due_counts(&self, counts: &Counts) -> Vec<(TenantId, Cause)> {
        let tenants = self.replica.with(|state| state.view.tenants.clone());
        let is_limited = |it: &Arc<Tenant>| it.quota.limits_storage() && !it.is_emptied();
        // Gateways report no activity of the others, so their counts go out of date unseen.
        counts.whole.lock().retain(|id, _| tenants.get(id).is_some_and(is_limited));
        counts.tallies.lock().retain(|id, _| tenants.get(id).is_some_and(is_limited));
        let limited = tenants.into_iter().filter(|(_, tenant)| is_limited(tenant));
        let due = limited.filter_map(|(id, tenant)| {
            let since = self.activity_of(id);
            let (running, mut counts) = (self.uploads(id), counts.whole.lock());
            let is_active = since != Activity::default() || !running.is_empty();
            counts.entry(id).and_modify(|counted| counted.note_uploads(running));
            let cause = if is_active { Cause::Activity } else { Cause::Routine };
            is_due(&tenant, counts.get(&id), since).then_some((id, cause))
        });
        due.collect()
    }

    /// The bytes of the tenant's running uploads, as of each node's last renewal.
    fn uploads(&self, id: TenantId) -> BTreeMap<NodeId, u64> {
        let of_node =
            |(node, load): (&NodeId, &Arc<NodeLoad>)| Some((*node, *load.uploading.get(&id)?));
        let reported: Vec<_> = self.loads.lock().iter().filter_map(of_node).collect();
        let is_up = |node| self.replica.with(|state| state.view.is_up(node));
        reported.into_iter().filter(|(node, _)| is_up(*node)).collect()
    }

    /// Corrects a count that could reach the quota, by what gateways say of the time that it took.
    ///
    /// It adds the uploads that ran from before the count until after it. One that ended meanwhile may
    /// be in the count, and one that began later may have taken the place of something in it.
    async fn corrected(
        &self,
        id: TenantId,
        quota: Quota,
        usage: Usage,
        uploading: u64,
        doubt: Doubt,
    ) -> Usage {
        if !quota.is_reached_by(plus(usage, uploading))
            || quota.is_reached_by(usage) && doubt == Doubt::None
        {
            return usage;
        }
        // Only renewals from after the count tell of all that happened during it.
        sleep(self.replica.with(|state| state.view.settings.lease) / 2).await;
        let since = self.activity_of(id);
        let freed = since.most_freed();
        let usage = usage.saturating_sub(match (doubt, since.has_deleted) {
            (Doubt::None, _) | (Doubt::KnownDeletes(_), false) => Usage::default(),
            (Doubt::KnownDeletes(lower), true) => freed.unwrap_or(usage.saturating_sub(lower)),
            (Doubt::AnyDelete, true) => freed.unwrap_or(usage),
            // An overwrite can free bytes, but leaves as many objects.
            (Doubt::AnyDelete, false) => Usage { objects: 0, ..freed.unwrap_or_default() },
        });
        if quota.is_reached_by(usage) {
            return usage;
        }
        let after = self.uploads(id).values().sum();
        plus(usage, uploading.saturating_sub(since.added.bytes).min(after))
    }

    fn tenant_now(&self, id: TenantId) -> Option<Arc<Tenant>> {
        self.replica.with(|state| state.view.tenants.get(&id).cloned())
    }

    /// `None` if the tenant is gone.
    async fn count_for_quota(&self, counts: &Counts, id: TenantId) -> ControlResult<Option<Count>> {
        let Some(before) = self.tenant_now(id) else { return Ok(None) };
        let last = counts.whole.lock().remove(&id);
        let since = self.activity.lock().remove(&id).unwrap_or_default();
        counts.tallies.lock().entry(id).or_default().note_activity(since);
        // A tenant at its quota will delete, and by then it must be known which ranges are silent.
        let has_news = before.is_at_quota
            || since != Activity::default()
            || last.as_ref().is_some_and(|it| it.quota != before.quota);
        let (began, uploads) = (Instant::now(), self.uploads(id));
        let (usage, by_range) = tokio::select! {
            biased;
            by_range = self.count_whole(counts, id) => {
                let by_range = by_range?;
                (by_range.iter().map(|(_, usage)| *usage).sum(), Some(by_range))
            }
            bound = self.count_until_crossed(counts, id, has_news) => (bound?, None),
        };
        Ok(Some(Count { usage, by_range, took: began.elapsed(), uploads, last }))
    }

    async fn judge(
        &self,
        counts: &Counts,
        id: TenantId,
        count: ControlResult<Option<Count>>,
    ) -> ControlResult<()> {
        let Some((count, tenant)) = count?.zip(self.tenant_now(id)) else { return Ok(()) };
        let Count { usage, by_range, took, uploads, last } = count;
        let quota = tenant.quota;
        let was_reached =
            |it: &Counted| quota.is_reached_by(plus(it.usage, it.uploads.values().sum()));
        let doubt =
            match (by_range.as_ref().filter(|_| !tenant.is_at_quota), last.filter(was_reached)) {
                // A bound from some of the ranges has had the deletes taken off already.
                (None, _) => Doubt::None,
                (Some(now), Some(last)) => Doubt::KnownDeletes(lower_figures(&last.by_range, now)),
                (Some(_), None) => Doubt::AnyDelete,
            };
        let all = self.corrected(id, quota, usage, uploads.values().sum(), doubt).await;
        let is_news = |state: &State| {
            // The command has only its name, which a deleted tenant may have left to another.
            !state.view.tenants[&id].is_emptied()
                && (quota.is_reached_by(all), state.keys.reaches_object_quota(&state.view, id, all))
                    != (tenant.is_at_quota, tenant.is_at_object_quota)
        };
        if self.replica.with(is_news) {
            let change = Administration::NoteUsage { tenant: tenant.name.clone(), usage: all };
            self.commit(Command::Administer(Administer {
                order: Order::by(CLUSTER_ACTOR),
                change,
            }))
            .await?;
        }
        if let Some(by_range) = by_range {
            counts.whole.lock().insert(
                id,
                Counted { quota, usage, by_range, ended: Instant::now(), took, uploads },
            );
        }
        Ok(())
    }
}
