//! Counts a tenant's data on demand, and whenever its gateways' activity could have taken it across
//! its quota. Word of activity can be lost, and not all that frees space is reported, so every count
//! also lapses. A tenant without a quota costs nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::Peer;
use keyfall_proto::control::{ControlError, ControlResult};
use keyfall_proto::operator::{Administer, Administration, Order};
use keyfall_proto::quota::{Activity, GetUsage, Quota, TenantUsage, Usage};
use keyfall_proto::view::Tenant;
use keyfall_types::TenantId;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use super::service::Service;
use crate::state::{CLUSTER_ACTOR, Command};

const TICK: Duration = Duration::from_secs(1);
const COUNT_WAIT: Duration = Duration::from_secs(100);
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
}

fn is_due(tenant: &Tenant, counted: Option<&Counted>, since: Activity) -> bool {
    let Some(Counted { usage, ended, took, .. }) = counted.filter(|it| it.quota == tenant.quota)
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
        false => (tenant.quota.is_reached_by(at_most), LAPSE_BELOW_QUOTA),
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
        let tenants = self.replica.with(|state| state.view.tenants.clone()).into_iter();
        let due = tenants.filter(|(id, tenant)| {
            let since = self.activity.lock().get(id).copied().unwrap_or_default();
            tenant.quota != Quota::default() && is_due(tenant, counts.0.lock().get(id), since)
        });
        due.map(|(id, _)| id).collect()
    }

    async fn enforce_quota(&self, counts: &Counts, id: TenantId) -> ControlResult<()> {
        let tenant = self.replica.with(|state| state.view.tenants.get(&id).cloned());
        let Some(tenant) = tenant else { return Ok(()) };
        counts.0.lock().remove(&id);
        self.activity.lock().remove(&id);
        let began = Instant::now();
        let usage = self.count_usage(id).await?;
        if tenant.quota.is_reached_by(usage) != tenant.is_at_quota {
            let change = Administration::NoteUsage { tenant: tenant.name.clone(), usage };
            self.commit(Command::Administer(Administer {
                order: Order::by(CLUSTER_ACTOR),
                change,
            }))
            .await?;
        }
        let (ended, took) = (Instant::now(), began.elapsed());
        counts.0.lock().insert(id, Counted { quota: tenant.quota, usage, ended, took });
        Ok(())
    }
}
