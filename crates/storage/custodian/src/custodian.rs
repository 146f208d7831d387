//! Starts a sweep for each job in the view, and keeps compaction and progress reports running.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keyfall_key_client::{CustodianKeys, KeyClient};
use keyfall_member::Member;
use keyfall_proto::view::{ClusterView, changes};
use keyfall_store::Store;
use keyfall_types::TenantId;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::compact::keep_compacting;
use crate::opener::Opener;
use crate::progress::Progress;
use crate::rescue::Rescuer;
use crate::rewriter::Rewriter;
use crate::sweep::{Orders, Sweep};
use crate::walk::Walks;

pub const LARGE_RUNS_AT_ONCE: usize = 3;
/// A small run is mostly waiting, for keys and for syncs.
const SMALL_RUNS_AT_ONCE: usize = 16;

/// What all sweeps on a node share.
pub struct Workshop {
    pub store: Store,
    pub member: Member,
    pub keys: KeyClient,
    pub custodian_keys: CustodianKeys,
    pub rescuer: Arc<dyn Rescuer>,
    pub rewriter: Rewriter,
    pub walks: Walks,
    pub progress: Progress,
    /// These bound the keys in memory and the space that outputs take. Small jobs have their own, as
    /// the operator may have limited a large one to a crawl.
    pub small_lane: Semaphore,
    pub large_lane: Semaphore,
}

/// Works until it is stopped or dropped.
pub struct Custodian {
    tasks: [AbortOnDropHandle<()>; 3],
}

impl Custodian {
    pub fn start(opener: Opener, rescuer: Arc<dyn Rescuer>) -> Self {
        let Opener { store, keys, custodian_keys, member } = opener.clone();
        let rewriter = Rewriter { store: store.clone(), opener, buffers: Arc::default() };
        let progress = Progress::default();
        let help = "Bytes that sweeps have rewritten on this node";
        member.metrics().lock().register("swept_bytes", help, progress.swept_bytes.clone());
        let shop = Arc::new(Workshop {
            store,
            member,
            keys,
            custodian_keys,
            rescuer,
            rewriter: rewriter.clone(),
            walks: Walks::default(),
            progress,
            small_lane: Semaphore::new(SMALL_RUNS_AT_ONCE),
            large_lane: Semaphore::new(LARGE_RUNS_AT_ONCE),
        });
        let tasks = [
            tokio::spawn(keep_compacting(rewriter)),
            tokio::spawn(follow_jobs(shop.clone())),
            tokio::spawn(
                async move { shop.progress.keep_publishing(&shop.store, &shop.member).await },
            ),
        ];
        Self { tasks: tasks.map(AbortOnDropHandle::new) }
    }

    /// As safe at any moment as a crash is.
    pub fn stop(&self) {
        self.tasks.iter().for_each(AbortOnDropHandle::abort);
    }
}

/// The versions come from the view whose fences are stored, and the steering from the newest.
fn orders_for(tenant: TenantId, fenced: &ClusterView, newest: &ClusterView) -> Option<Orders> {
    let (fenced, newest) = (fenced.tenants.get(&tenant)?, newest.tenants.get(&tenant)?);
    let revoked = fenced.revoked_versions().collect();
    Some(Orders { job: fenced.job?, revoked, steering: newest.steering })
}

async fn follow_jobs(shop: Arc<Workshop>) {
    let (mut fenced_views, mut views) = (shop.store.fenced_view(), shop.member.watch());
    let mut seen: [Arc<ClusterView>; 2] = Default::default();
    let mut sweeps = BTreeMap::<TenantId, (Arc<Sweep>, AbortOnDropHandle<()>)>::new();
    loop {
        let now = [&mut fenced_views, &mut views].map(|views| views.borrow_and_update().clone());
        let pairs = seen.iter().zip(&now);
        let changed = pairs.flat_map(|(old, new)| changes(&old.tenants, &new.tenants));
        let mut changed: BTreeSet<_> = changed.map(|(tenant, _)| *tenant).collect();
        let lacks_keys = now[1].is_denied_keys(shop.member.me());
        if lacks_keys != seen[1].is_denied_keys(shop.member.me()) {
            changed.extend(sweeps.keys());
        }
        for tenant in changed {
            let mut orders = orders_for(tenant, &now[0], &now[1]);
            // An evicted node gets no keys. It erases its files instead, and reports all the same.
            orders.iter_mut().for_each(|orders| orders.steering.paused |= lacks_keys);
            if let Some(((sweep, _), orders)) = sweeps.get(&tenant).zip(orders.as_ref())
                && sweep.orders().job.id == orders.job.id
            {
                sweep.give_orders(orders.clone());
                continue;
            }
            sweeps.remove(&tenant);
            shop.progress.hide(&shop.member, tenant);
            if let Some(orders) = orders {
                let sweep = Sweep::new(tenant, orders);
                let task = tokio::spawn(sweep.clone().run(shop.clone()));
                sweeps.insert(tenant, (sweep, AbortOnDropHandle::new(task)));
            }
        }
        seen = now;
        tokio::select! {
            biased;
            _ = fenced_views.changed() => {}
            _ = views.changed() => {}
        }
    }
}
