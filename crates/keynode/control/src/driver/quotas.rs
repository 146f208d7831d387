//! Counts a tenant's data on demand, and whenever its gateways' activity could have taken it across
//! its quota. Word of activity can be lost, and not all that frees space is reported, so every count
//! also lapses. A tenant without a quota costs nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult, NodeLoad};
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::quota::{Activity, GetUsage, Quota, TenantUsage, Usage};
use keyfall_proto::view::Tenant;
use keyfall_types::{NodeId, TenantId};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::questions::COUNT_WAIT;
use super::service::Service;
use crate::state::{CLUSTER_ACTOR, Command, State};

const TICK: Duration = Duration::from_secs(1);
const COUNTS_AT_ONCE: usize = 8;
/// A count that has taken this long is no longer among those.
const SLOW_COUNT: Duration = Duration::from_secs(5);
/// A tenant that stays close to its quota is being counted for a fifth of the time at most.
const REST_PER_COUNT: u32 = 4;
/// How long a count holds with no word of activity. The first is short, as writes are being refused.
const LAPSE_AT_QUOTA: Duration = Duration::from_secs(10);
const LAPSE_BELOW_QUOTA: Duration = Duration::from_mins(10);
/// A count that took long holds for this many times as long, if that is more.
const LAPSE_PER_COUNT: u32 = 20;

/// What one leader has counted.
#[derive(Default)]
pub struct Counts(Mutex<BTreeMap<TenantId, Counted>>);

struct Counted {
    quota: Quota,
    usage: Usage,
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

fn plus(usage: Usage, bytes: u64) -> Usage {
    Usage { bytes: usage.bytes.saturating_add(bytes), ..usage }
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
        let Usage { bytes, objects } = self.count_usage(id).await?;
        Ok(TenantUsage { tenant, bytes, objects, quota: state.view.tenants[&id].quota })
    }

    async fn count_usage(&self, tenant: TenantId) -> ControlResult<Usage> {
        let (counts, true) = self.count(tenant, COUNT_WAIT).await? else {
            return Err(ControlError::Unavailable(
                "some ranges of the catalog did not answer".into(),
            ));
        };
        Ok(Usage { bytes: counts.bytes, objects: counts.versions })
    }

    /// Returns once the ranges that answer have reached the quota by themselves. While a node is down,
    /// a count may wait in vain for one range, and the tenant goes on writing to the others.
    async fn part_at_quota(&self, tenant: TenantId, quota: Quota) -> ControlResult<Usage> {
        loop {
            sleep(SLOW_COUNT).await;
            let are_all_fit =
                |state: &State| state.storage_members().all(|(id, _)| state.view.is_fit(id));
            let is_active = self.activity.lock().contains_key(&tenant);
            if !is_active || self.replica.with(are_all_fit) {
                continue;
            }
            let (counts, _) = self.count(tenant, SLOW_COUNT).await?;
            let least = Usage { bytes: counts.bytes, objects: counts.versions };
            if quota.is_reached_by(least) {
                return Ok(least);
            }
        }
    }

    /// No count waits for another to end, since one tenant's ranges may be large or down.
    pub async fn enforce_quotas(&self, counts: &Counts) -> ControlResult<()> {
        let (mut due, mut running) = (VecDeque::new(), FuturesUnordered::new());
        let mut began = BTreeMap::<TenantId, Instant>::new();
        let mut ticks = interval_at(Instant::now() + TICK, TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some((id, outcome)) = running.next() => {
                    began.remove(&id);
                    match outcome {
                        Ok(()) | Err(ControlError::NotLeader(_)) => {}
                        Err(error) => tracing::warn!(tenant = %id, %error, "cannot count for a quota"),
                    }
                }
                _ = ticks.tick() => if due.is_empty() {
                    due.extend(self.due_counts(counts).into_iter().filter(|id| !began.contains_key(id)));
                }
            }
            while began.values().filter(|at| at.elapsed() < SLOW_COUNT).count() < COUNTS_AT_ONCE
                && let Some(id) = due.pop_front()
            {
                began.insert(id, Instant::now());
                running.push(async move { (id, self.enforce_quota(counts, id).await) });
            }
        }
    }

    fn due_counts(&self, counts: &Counts) -> Vec<TenantId> {
        let tenants = self.replica.with(|state| state.view.tenants.clone());
        let is_limited = |it: &Arc<Tenant>| it.quota.limits_storage() && !it.is_emptied();
        // Gateways report no activity of the others, so their counts go out of date unseen.
        counts.0.lock().retain(|id, _| tenants.get(id).is_some_and(is_limited));
        let due = tenants.into_iter().filter(|(id, tenant)| {
            let since = self.activity.lock().get(id).copied().unwrap_or_default();
            is_limited(tenant) && {
                let (running, mut counts) = (self.uploads(*id), counts.0.lock());
                counts.entry(*id).and_modify(|counted| counted.note_uploads(running));
                is_due(tenant, counts.get(id), since)
            }
        });
        due.map(|(id, _)| id).collect()
    }

    /// The bytes of the tenant's running uploads, as of each node's last renewal.
    fn uploads(&self, id: TenantId) -> BTreeMap<NodeId, u64> {
        let of_node =
            |(node, load): (&NodeId, &Arc<NodeLoad>)| Some((*node, *load.uploading.get(&id)?));
        let reported: Vec<_> = self.loads.lock().iter().filter_map(of_node).collect();
        let is_up = |node| self.replica.with(|state| state.is_up(node));
        reported.into_iter().filter(|(node, _)| is_up(*node)).collect()
    }

    async fn enforce_quota(&self, counts: &Counts, id: TenantId) -> ControlResult<()> {
        let tenant = self.replica.with(|state| state.view.tenants.get(&id).cloned());
        let Some(tenant) = tenant else { return Ok(()) };
        counts.0.lock().remove(&id);
        self.activity.lock().remove(&id);
        let (began, uploads) = (Instant::now(), self.uploads(id));
        let (usage, is_whole) = tokio::select! {
            biased;
            usage = self.count_usage(id) => (usage?, true),
            least = self.part_at_quota(id, tenant.quota), if !tenant.is_at_quota => (least?, false),
        };
        let took = began.elapsed();
        let (mut all, quota) = (usage, tenant.quota);
        let with_uploads = || plus(usage, self.uploads(id).values().sum());
        if !quota.is_reached_by(usage) && quota.is_reached_by(with_uploads()) {
            // Only renewals from after the count leave out the uploads that it found complete.
            sleep(self.replica.with(|state| state.view.settings.lease) / 2).await;
            all = with_uploads();
        }
        let is_news = |state: &State| {
            // The command has only its name, which a deleted tenant may have left to another.
            !state.view.tenants[&id].is_emptied()
                && (quota.is_reached_by(all), state.reaches_object_quota(id, all))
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
        if is_whole {
            counts
                .0
                .lock()
                .insert(id, Counted { quota, usage, ended: Instant::now(), took, uploads });
        }
        Ok(())
    }
}
