//! Whether a new chunk goes to one of this node's own groups, which saves the network a third of
//! its copies.
//!
//! The fullest node sets a job's finish time, so a gateway does that only while its node gets no
//! more of a tenant's new copies than the average node. It can tell without asking: the copies that
//! reach its store are a sample of what the other gateways write.

use std::convert::Infallible;
use std::sync::Arc;

use keyfall_proto::view::{ClusterView, Group};
use keyfall_types::{GroupId, NodeId, Revision, TenantId};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

const TENANTS: usize = 4096;
/// The counts are halved at this many copies, so that they follow a change of traffic.
const REMEMBERED_COPIES: f64 = 4096.0;
const FAIR_EXCESS: f64 = 1.05;

/// New copies of one tenant.
#[derive(Default)]
struct Tally {
    here: f64,
    estimated_mean: f64,
}

impl Tally {
    fn add(&mut self, to_mean: f64) {
        let kept = if self.here < REMEMBERED_COPIES { 1.0 } else { 0.5 };
        self.here = self.here * kept + 1.0;
        self.estimated_mean = self.estimated_mean * kept + to_mean;
    }

    fn is_under_share(&self) -> bool {
        self.here < self.estimated_mean * FAIR_EXCESS
    }
}

pub struct Locality {
    me: NodeId,
    tallies: Cache<TenantId, Arc<Mutex<Tally>>>,
    own_groups: Mutex<Option<(Revision, Arc<[GroupId]>)>>,
}

impl Locality {
    pub fn new(me: NodeId) -> Self {
        Self { me, tallies: Cache::new(TENANTS), own_groups: Mutex::default() }
    }

    pub fn count_received(&self, from: NodeId, tenant: TenantId, group: &Group) {
        // A copy stands for all of its chunk's copies, shared among those that crossed the network.
        let sent = group.nodes().filter(|node| node.node().first_disk() != from).count();
        let to_mean = if from == self.me { 0.0 } else { group.members.len() as f64 / sent as f64 };
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(tally) = self.tallies.get_or_insert_with(&tenant, new);
        tally.lock().add(to_mean);
    }

    pub fn preferred_groups(&self, view: &ClusterView, tenant: TenantId) -> Arc<[GroupId]> {
        let is_under_share =
            self.tallies.get(&tenant).is_some_and(|tally| tally.lock().is_under_share());
        if is_under_share { self.own_groups(view) } else { Arc::default() }
    }

    fn own_groups(&self, view: &ClusterView) -> Arc<[GroupId]> {
        let mut known = self.own_groups.lock();
        known.take_if(|(revision, _)| *revision < view.revision);
        let (_, groups) = known.get_or_insert_with(|| {
            let is_own =
                |group: &Group| group.nodes().any(|disk| disk.node().first_disk() == self.me);
            let own = view.groups.iter().filter(|(_, group)| is_own(group));
            (view.revision, own.map(|(id, _)| *id).collect())
        });
        groups.clone()
    }
}

#[cfg(test)]
mod tests {
    use keyfall_proto::view::{Code, GroupMember};
    use keyfall_types::ChunkId;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::placement::choose_group;

    const NODES: u32 = 30;
    const CHUNKS: u32 = 60_000;

    /// Returns the fullest node's copies over the mean, and the share of chunks with a local copy.
    fn spread_when_writing_through(gateways: u32) -> (f64, f64) {
        let (mut random, tenant) = (StdRng::seed_from_u64(1), TenantId(1));
        // Like control, which deals the nodes out to groups in shuffled rounds.
        let rounds = (0..30).flat_map(|_| {
            let mut round: Vec<_> = (0..NODES).map(NodeId).collect();
            round.shuffle(&mut random);
            round.into_iter().map(|node| GroupMember { node, filled: true })
        });
        let dealt: Vec<_> = rounds.collect();
        let group = |&members| Group::new(members);
        let groups = (1..).map(GroupId).zip(dealt.as_chunks().0.iter().map(group)).collect();
        let view = ClusterView { groups, ..ClusterView::default() };
        let nodes: Vec<_> = (0..NODES).map(|node| Locality::new(NodeId(node))).collect();
        let (mut copies, mut local) = ([0; NODES as usize], 0);
        let mut ids = StdRng::seed_from_u64(2);
        for _ in 0..CHUNKS {
            let gateway = &nodes[random.random_range(..gateways) as usize];
            let preferred = gateway.preferred_groups(&view, tenant);
            let chunk = ChunkId(ids.random());
            let (_, group) = choose_group(
                &view,
                Code::Copies,
                chunk,
                &preferred,
                |_| keyfall_net::Score::Good,
                || random.random(),
            )
            .unwrap();
            local += u32::from(group.has_member(gateway.me));
            for node in group.nodes() {
                copies[node.0 as usize] += 1;
                nodes[node.0 as usize].count_received(gateway.me, tenant, group);
            }
        }
        let fullest = f64::from(copies.into_iter().max().unwrap());
        (fullest / f64::from(3 * CHUNKS / NODES), f64::from(local) / f64::from(CHUNKS))
    }

    #[test]
    fn even_traffic_keeps_a_copy_at_its_gateway() {
        assert!(spread_when_writing_through(NODES).1 > 0.95);
    }

    #[test]
    fn nodes_fill_evenly_however_many_gateways_a_tenant_uses() {
        for gateways in [1, 3, 15, 20, 24, 27, NODES] {
            let (fullest, _) = spread_when_writing_through(gateways);
            assert!(fullest < 1.15, "{fullest} times the mean through {gateways} gateways");
        }
    }
}
