//! Starts a sweep for each job in the view, and keeps compaction and progress reports running.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::view::{ClusterView, Steering, changes};
use keyfall_types::TenantId;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::compact::Compaction;
use crate::head_start::HeadStarts;
use crate::opener::Opener;
use crate::prefetch::Prefetch;
use crate::progress::set_need_of_rebuilds;
use crate::rewriter::Rewriter;
use crate::sweep::{AllSweeps, Orders, Sweep};

const JUDGE_NEED_EVERY: Duration = Duration::from_secs(1);

/// Works until it is stopped or dropped.
pub struct Custodian {
    tasks: [AbortOnDropHandle<()>; 4],
}

impl Custodian {
    pub fn start(opener: Opener) -> Self {
        let Opener { member, misses, .. } = opener.clone();
        let rewriter = Rewriter { opener: opener.clone(), buffers: Arc::default() };
        let all = Arc::new(AllSweeps::new(rewriter.clone()));
        let help = "Bytes that sweeps have rewritten on this node";
        member.metrics().lock().register("swept_bytes", help, all.reports.counts.swept.clone());
        let tasks = [
            tokio::spawn(member.scheduler().run(Compaction(rewriter))),
            tokio::spawn(member.scheduler().run(Prefetch { opener, misses })),
            tokio::spawn(follow_jobs(all.clone())),
            tokio::spawn(async move { all.reports.keep_publishing(&member).await }),
        ];
        Self { tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// As safe at any moment as a crash is.
    pub fn stop(&self) {
        self.tasks.iter().for_each(AbortOnDropHandle::abort);
    }
}

/// The versions come from the view whose fences are stored, and the steering from the newest.
fn orders_for(
    tenant: TenantId,
    fenced: &ClusterView,
    newest: &ClusterView,
) -> Option<(Orders, Steering)> {
    let (fenced, newest) = (fenced.tenants.get(&tenant)?, newest.tenants.get(&tenant)?);
    let revoked = fenced.revoked_versions().collect();
    Some((Orders { job: fenced.job?, revoked, active: fenced.active }, newest.pace()))
}

async fn follow_jobs(all: Arc<AllSweeps>) {
    let Opener { store, member, .. } = &all.rewriter.opener;
    let (mut fenced_views, mut views) = (store.fenced_view(), member.watch());
    let mut seen: [Arc<ClusterView>; 2] = Default::default();
    let mut sweeps = BTreeMap::<TenantId, (Arc<Sweep>, AbortOnDropHandle<()>)>::new();
    let mut judged_at: Option<Instant> = None;
    let mut head_starts = HeadStarts::new();
    loop {
        let now = [&mut fenced_views, &mut views].map(|views| views.borrow_and_update().clone());
        let pairs = seen.iter().zip(&now);
        let changed = pairs.flat_map(|(old, new)| changes(&old.tenants, &new.tenants));
        let mut changed: BTreeSet<_> = changed.map(|(tenant, _)| *tenant).collect();
        changed.extend(head_starts.end_those_due(&now[1]));
        // It begins with the newest view, since the fence is the first step to wait for the disk.
        head_starts.begin([&seen[1], &now[1]], &changed, store, &all.blocks);
        let lacks_keys = now[1].is_denied_keys(member.me());
        if lacks_keys != seen[1].is_denied_keys(member.me()) {
            changed.extend(sweeps.keys());
        }
        for tenant in changed {
            let mut orders = orders_for(tenant, &now[0], &now[1]);
            // An evicted node gets no keys. It erases its files instead, and reports all the same.
            orders.iter_mut().for_each(|(_, steering)| steering.paused |= lacks_keys);
            if let Some(((sweep, _), (orders, steering))) = sweeps.get(&tenant).zip(orders.as_ref())
                && sweep.orders().job.id == orders.job.id
            {
                sweep.give_orders(orders.clone(), *steering, head_starts.rank(tenant, &orders.job));
                continue;
            }
            sweeps.remove(&tenant);
            all.reports.hide(member, tenant);
            if let Some((orders, steering)) = orders {
                let rank = head_starts.rank(tenant, &orders.job);
                let sweep = Sweep::new(all.clone(), tenant, orders, steering, rank);
                let task = tokio::spawn(member.scheduler().run(sweep.task()));
                sweeps.insert(tenant, (sweep, AbortOnDropHandle::new(task)));
            }
        }
        seen = now;
        if sweeps.is_empty() || judged_at.is_none_or(|at| at.elapsed() >= JUDGE_NEED_EVERY) {
            set_need_of_rebuilds(member, sweeps.values().map(|(sweep, _)| sweep));
            judged_at = (!sweeps.is_empty()).then(Instant::now);
        }
        let next_end = head_starts.next_end();
        tokio::select! {
            biased;
            () = sleep_until(next_end.unwrap_or_else(Instant::now)), if next_end.is_some() => {}
            () = sleep(JUDGE_NEED_EVERY), if !sweeps.is_empty() => {}
            _ = fenced_views.changed() => {}
            _ = views.changed() => {}
        }
    }
}
