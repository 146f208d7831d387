//! Fetches the shares of tenants with jobs, in the groups for which this node is a deputy.
//!
//! This only saves time. A job's survey asks the deputy about each chunk (rule 4).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use keyfall_proto::control::ShareReport;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::{ClusterView, Group};
use keyfall_sched::{Class, Next, Task};
use keyfall_types::{Backoff, GroupId, NodeId, Revision, TenantId};
use tokio::time::timeout;

use crate::bulk::BulkCopy;
use crate::wire::{MeasureShares, ShedShares};
use crate::{Repair, RepairError, SLOW_CALL};

/// Small shares go together, since each batch costs its sources a pass over their indexes.
const LEAST_BATCH_BYTES: u64 = 16 << 20;

pub type Sizes = BTreeMap<TenantId, u64>;

/// What a view asks of this node.
#[derive(Default)]
struct Orders {
    /// With the revision of each appointment.
    groups: BTreeSet<(GroupId, Revision)>,
    /// With a number that each further revocation raises.
    tenants: BTreeSet<(TenantId, u32)>,
}

impl Orders {
    fn of(view: &ClusterView, me: NodeId) -> Self {
        let terms = view.groups.iter().filter_map(|(id, group)| {
            Some((*id, group.deputies.iter().find(|deputy| deputy.node == me)?.since))
        });
        let groups = BTreeSet::from_iter(terms);
        let tenants = view.tenants.iter().take_while(|_| !groups.is_empty());
        let tenants = tenants.filter(|(_, tenant)| tenant.job.is_some());
        let tenants = tenants.map(|(id, _)| (*id, view.fenced_versions(*id))).collect();
        Self { groups, tenants }
    }

    fn ask_more_than(&self, earlier: &Self) -> bool {
        !self.groups.is_subset(&earlier.groups) || !self.tenants.is_subset(&earlier.tenants)
    }
}

pub(crate) struct Shares {
    repair: Repair,
    orders: Orders,
    /// Later passes add only what these have written since, which no job waits for.
    fetched: BTreeSet<TenantId>,
}

impl Task for Shares {
    const NAME: &'static str = "shares";
    const CLASS: Class = Class::Rebuild;
    const RETRY: Backoff = Backoff::between(Duration::from_millis(100), Duration::from_secs(3));
    type Error = RepairError;

    async fn step(&mut self) -> Result<Next, RepairError> {
        loop {
            let view = self.repair.member.view();
            let orders = Orders::of(&view, self.repair.net.me());
            let has_same_groups = orders.groups.is_subset(&self.orders.groups);
            let unchanged = orders.tenants.intersection(&self.orders.tenants);
            let unchanged = BTreeSet::from_iter(unchanged.map(|(id, _)| *id));
            self.fetched.retain(|id| has_same_groups && unchanged.contains(id));
            self.orders = orders;
            tokio::select! {
                biased;
                outcome = self.repair.fetch_shares(&view, &self.orders, &mut self.fetched) => {
                    return outcome.map(|()| Next::Wait);
                }
                // The new job may be more urgent than the batch that is running.
                () = self.repair.further_orders(&self.orders) => {}
            }
        }
    }

    async fn wait(&mut self) {
        let period = self.repair.member.view().settings.compare_every;
        _ = timeout(period, self.repair.further_orders(&self.orders)).await;
    }
}

impl Shares {
    pub fn new(repair: Repair) -> Self {
        Self { repair, orders: Orders::default(), fetched: BTreeSet::new() }
    }
}

/// The next tenants to fetch together. Batches double, so none waits long for a larger one.
fn next_batch(queue: &[(TenantId, u64)], bytes_done: u64, room: u64) -> &[(TenantId, u64)] {
    let (limit, mut bytes) = (bytes_done.max(LEAST_BATCH_BYTES).min(room), 0);
    let fitting = queue.iter().take_while(|(_, size)| {
        bytes += size;
        bytes <= limit
    });
    &queue[..fitting.count().max(1).min(queue.len())]
}

impl Repair {
    async fn further_orders(&self, earlier: &Orders) {
        let (mut views, mut seen) = (self.member.watch(), None);
        let has_more = |view: &std::sync::Arc<ClusterView>| {
            let last = seen.replace(view.clone());
            !last.is_some_and(|it| {
                it.groups.ptr_eq(&view.groups) && it.tenants.ptr_eq(&view.tenants)
            }) && Orders::of(view, self.net.me()).ask_more_than(earlier)
        };
        _ = views.wait_for(has_more).await;
    }

    async fn fetch_shares(
        &self,
        view: &ClusterView,
        orders: &Orders,
        fetched: &mut BTreeSet<TenantId>,
    ) -> Result<(), RepairError> {
        let groups = Vec::from_iter(orders.groups.iter().map(|(id, _)| (*id, &view.groups[id])));
        let tenants = BTreeSet::from_iter(orders.tenants.iter().map(|(id, _)| *id));
        let unfetched = &tenants - fetched;
        let mut report = ShareReport { as_of: view.revision, unfetched, too_large: Sizes::new() };
        if tenants.is_empty() {
            self.member.update_load(|load| load.shares = ShareReport::default());
            return Ok(());
        }
        let mut lacking = Sizes::from_iter(tenants.iter().map(|id| (*id, 0)));
        let measured = groups.iter().map(|(id, group)| self.lacking_in(*id, group, &tenants));
        for (tenant, bytes) in try_join_all(measured).await?.into_iter().flatten() {
            lacking.entry(tenant).and_modify(|sum| *sum += bytes);
        }
        let mut queue = Vec::from_iter(lacking);
        queue.sort_by_cached_key(|(id, bytes)| {
            let deadline = view.tenants[id].job.and_then(|job| job.own_deadline());
            (fetched.contains(id), deadline.is_none(), deadline, *bytes)
        });
        let (mut rest, mut bytes_done, mut outcome) = (&queue[..], 0, Ok(()));
        while !rest.is_empty() {
            let room = self.store.space_for_moved_copies().await?;
            let batch = next_batch(rest, bytes_done, room);
            rest = &rest[batch.len()..];
            let bytes: u64 = batch.iter().map(|(_, bytes)| bytes).sum();
            let tenants = BTreeSet::from_iter(batch.iter().map(|(id, _)| *id));
            let copied = match bytes <= room {
                true => self.copy_shares(&groups, &tenants).await,
                // A part of it would take clients' space, and gain the job nothing.
                false => Err(StoreError::DiskFull.into()),
            };
            match copied {
                Ok(()) => fetched.extend(&tenants),
                Err(RepairError::Store(StoreError::DiskFull)) => {
                    report
                        .too_large
                        .extend(batch.iter().filter(|it| !fetched.contains(&it.0)).copied());
                }
                Err(error) => outcome = Err(error),
            }
            bytes_done += bytes;
            report.unfetched.retain(|id| !fetched.contains(id));
            self.member.update_load(|load| load.shares = report.clone());
        }
        outcome.and(self.relieve_members(&groups, fetched).await)
    }

    /// The members to copy a share from. The slow and the leaving ones come only if no other is up.
    fn sources_of_shares(&self, group: &Group) -> Vec<NodeId> {
        let (view, up) = (self.member.view(), self.peers_among(group.witnesses()));
        let is_quick =
            |node: &NodeId| view.is_quick_source(*node) && group.deputy_for(*node).is_none();
        let quick = Vec::from_iter(up.iter().copied().filter(is_quick));
        if quick.is_empty() { up } else { quick }
    }

    /// About how many bytes of each tenant a source has in the group, and this node lacks.
    async fn lacking_in(
        &self,
        id: GroupId,
        group: &Group,
        tenants: &BTreeSet<TenantId>,
    ) -> Result<Sizes, RepairError> {
        let mut failure = RepairError::TooFewWitnesses;
        for peer in self.sources_of_shares(group) {
            let request = MeasureShares { group: id, tenants: tenants.clone() };
            match self.net.call(peer, request, SLOW_CALL).await {
                Ok(mut theirs) => {
                    for (tenant, mine) in self.measure_shares(id, tenants).await {
                        theirs.entry(tenant).and_modify(|it| *it = it.saturating_sub(mine));
                    }
                    return Ok(theirs);
                }
                Err(error) => failure = error.into(),
            }
        }
        Err(failure)
    }

    pub(crate) async fn measure_shares(&self, id: GroupId, tenants: &BTreeSet<TenantId>) -> Sizes {
        let (mut sizes, mut owners) = (Sizes::new(), BTreeMap::new());
        for slice in 0..=u8::MAX {
            for entry in self.store.entries(id, slice) {
                let owner = || self.store.segment(entry.segment).map(|it| it.name.key.tenant);
                let owner = *owners.entry(entry.segment).or_insert_with(owner);
                if let Some(tenant) = owner.filter(|tenant| tenants.contains(tenant)) {
                    *sizes.entry(tenant).or_default() += entry.bytes() as u64;
                }
            }
            tokio::task::coop::consume_budget().await;
        }
        sizes
    }

    /// One source in each group is enough, as the survey has the rest fetched.
    async fn copy_shares(
        &self,
        groups: &[(GroupId, &Group)],
        tenants: &BTreeSet<TenantId>,
    ) -> Result<(), RepairError> {
        let copies = groups.iter().map(|&(id, group)| async move {
            let bulk = &BulkCopy::of_shares(self, id, tenants);
            let sources = self.sources_of_shares(group).into_iter();
            let outcomes = join_all(sources.map(|peer| bulk.take_from(peer, group.epoch))).await;
            let is_full = |it: &_| matches!(it, Err(RepairError::Store(StoreError::DiskFull)));
            let outcome = outcomes.into_iter().max_by_key(|it| (is_full(it), it.is_ok()));
            outcome.unwrap_or(Err(RepairError::TooFewWitnesses))
        });
        join_all(copies).await.into_iter().collect()
    }

    /// Lets each member that is up drop its copies of these shares.
    async fn relieve_members(
        &self,
        groups: &[(GroupId, &Group)],
        tenants: &BTreeSet<TenantId>,
    ) -> Result<(), RepairError> {
        let calls = groups.iter().map(|&(id, group)| async move {
            let terms = group.deputies.iter().filter(|deputy| deputy.node == self.net.me());
            let member = self.peers_among(terms.map(|deputy| deputy.member)).pop();
            let Some(member) = member else { return Ok(()) };
            let call = ShedShares { group: id, epoch: group.epoch, tenants: tenants.clone() };
            // A copy that has not been opened may be forged.
            let has_shed =
                !self.has_unopened(id).await && self.net.call(member, call, SLOW_CALL).await?;
            has_shed.then_some(()).ok_or(RepairError::NotShed(member))
        });
        join_all(calls).await.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_with_what_is_done_and_never_join_shares_that_do_not_fit_together() {
        let queue = [1, 1, 100, 100, 100].map(|mib| (TenantId(1), mib << 20));
        assert_eq!(next_batch(&queue, 0, u64::MAX).len(), 2);
        assert_eq!(next_batch(&queue[2..], 2 << 20, u64::MAX).len(), 1);
        assert_eq!(next_batch(&queue[3..], 200 << 20, u64::MAX).len(), 2);
        assert_eq!(next_batch(&queue, 0, 1 << 20).len(), 1);
    }
}
