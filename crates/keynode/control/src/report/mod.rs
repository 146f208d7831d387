//! The state as operators see it. Nothing here decides anything.

mod blockers;
mod certificate;
mod coding;
mod credentials;
mod dry_run;
mod evictions;
mod incidents;
mod job_time;
mod lacking;
mod limping;
mod lost_keys;
mod nodes;
mod notices;
mod problems;
mod removal;
mod repairs;
mod tenants;
mod timeline;
mod voter_zones;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keyfall_proto::control::{NodeLoad, SweepProgress};
use keyfall_types::{Incarnation, NodeId, TenantId, Timestamp};

pub use certificate::{certificate, certificate_summaries};
pub use lacking::{Hope, Searches};
pub use lost_keys::find_key;
pub use notices::JobWatch;
pub use tenants::{access_keys, key_change, keys, overlaps, successors};
pub use timeline::timeline;
pub use voter_zones::voters_sharing_a_zone;

use crate::client_waits::RecentWaits;
use crate::state::State;

/// The state, with what only the leader has heard.
pub struct Reporter {
    pub state: State,
    pub now: Timestamp,
    pub leader: NodeId,
    /// The tenant that the reader's token is limited to. Its blockers then have nothing of another.
    pub reader: Option<TenantId>,
    pub loads: BTreeMap<NodeId, Arc<NodeLoad>>,
    pub waits: RecentWaits,
    /// In how long slow nodes should have handed their groups over, which ends their sweeps.
    pub reliefs: BTreeMap<NodeId, Duration>,
    pub silences: BTreeMap<NodeId, Duration>,
    pub searches: Searches,
    /// Control's own.
    pub voters: BTreeSet<(NodeId, Incarnation)>,
}

/// A job's bytes on the nodes that have told of it.
#[derive(Default)]
struct WorkLeft {
    bytes: u64,
    nodes: usize,
}

impl Reporter {
    fn name(&self, node: NodeId) -> &str {
        &self.state.view.nodes[&node].name
    }

    fn may_show(&self, tenant: TenantId) -> bool {
        self.reader.is_none_or(|own| own == tenant)
    }

    /// A node's own words may name any tenant's file or object, so a tenant gets only the `gist`.
    fn quote_node(&self, words: &str, gist: &str) -> String {
        if self.reader.is_none() { words } else { gist }.into()
    }

    fn silence(&self, node: NodeId) -> Duration {
        self.silences.get(&node).copied().unwrap_or_default()
    }

    /// Sooner than its lease runs out, so that advice names the real trouble.
    fn seems_down(&self, node: NodeId) -> bool {
        !self.state.view.is_up(node) || self.silence(node) > self.state.view.longest_silence()
    }

    fn live_loads(&self) -> impl Iterator<Item = &NodeLoad> {
        self.loads.iter().filter(|(node, _)| self.state.view.is_up(**node)).map(|(_, load)| &**load)
    }

    fn worst_p99_us(&self) -> u32 {
        self.live_loads().map(|load| load.foreground_p99_us).max().unwrap_or(0)
    }

    fn progress(&self, node: NodeId, tenant: TenantId) -> Option<&SweepProgress> {
        let sweeps = &self.loads.get(&node)?.sweeps;
        sweeps.iter().find(|(id, _)| *id == tenant).map(|(_, progress)| progress)
    }

    /// By tenant, on the member nodes that have yet to report a clean disk.
    fn work_left(&self) -> BTreeMap<TenantId, WorkLeft> {
        let mut left = BTreeMap::<_, WorkLeft>::new();
        for (id, node) in self.state.view.storage_members() {
            for (tenant, progress) in self.loads.get(&id).iter().flat_map(|load| &load.sweeps) {
                if self
                    .state
                    .jobs
                    .get(tenant)
                    .is_some_and(|job| !job.has_report(id, node.incarnation))
                {
                    let left = left.entry(*tenant).or_default();
                    (left.bytes, left.nodes) = (left.bytes + progress.bytes_left, left.nodes + 1);
                }
            }
        }
        left
    }
}

fn count(items: impl Iterator) -> u32 {
    items.count().try_into().unwrap_or(u32::MAX)
}
