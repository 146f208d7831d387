//! Keeps every chunk's copies complete, sound and in the right place.
//!
//! All copying is a pull: a node finds what a peer has and it lacks (`compare`), fetches it
//! (`copy`), makes its own seat's shard of it (`obtain`), and passes that through its store's door.
//! `groups` decides when, for moves, new disks and anti-entropy, and `bulk` speeds up the first two.
//! `shares` fetches for a deputy, and `shed` drops what its member need not sweep.
//! `mend` replaces single copies, `damage` decides about those that it
//! cannot, and `scrub` and `unused` find damage and garbage. `unopened` checks later what was copied
//! while its key could not be had, and `undecodable` knows what waits for a lost key. `unread` keeps
//! a segment that cannot be read from holding up other nodes.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod bulk;
mod compare;
mod copy;
mod damage;
mod duty;
mod fills;
mod groups;
mod last_copies;
mod mend;
mod missed;
mod obtain;
mod scrub;
mod serve;
mod shares;
mod shed;
mod undecodable;
mod unopened;
mod unread;
mod unused;
mod wire;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use keyfall_catalog::{Catalog, CatalogError};
use keyfall_custodian::Opener;
use keyfall_member::Member;
use keyfall_net::{Net, RpcError};
use keyfall_proto::chunk::{ChunkRef, Owner};
use keyfall_proto::control::ControlError;
use keyfall_proto::standing::AWAITS_SOURCE;
use keyfall_proto::store::StoreError;
use keyfall_proto::view::ClusterView;
use keyfall_sched::Class;
use keyfall_store::Store;
use keyfall_types::{ChunkId, GroupId, NodeId, TenantId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::obtain::Awaited;

/// For calls that are answered from memory.
const QUICK_CALL: Duration = Duration::from_secs(3);
/// For calls that wait on a paced disk.
const SLOW_CALL: Duration = Duration::from_secs(30);
/// Batches of records that are on their way to this node at one time, for moves and for all else.
const MAX_FETCHES: usize = 6;

#[derive(Debug, thiserror::Error)]
enum RepairError {
    #[error(transparent)]
    Call(#[from] RpcError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Control(#[from] ControlError),
    #[error(transparent)]
    Disk(#[from] std::io::Error),
    #[error("too few of the group's members answered")]
    TooFewWitnesses,
    #[error("it {AWAITS_SOURCE} node {0} has segments that it cannot read yet; check its disk")]
    UnreadSegments(NodeId),
    #[error("chunk {0} {AWAITS_SOURCE} {1}")]
    Awaited(ChunkId, Awaited),
    #[error("two copies of chunk {0} differ, and its range cannot yet say which is forged")]
    Disputed(ChunkId),
    #[error("node {0} restarted while it was copied from")]
    Restarted(NodeId),
    #[error("too few members have chunk {0}, so this node keeps its copy")]
    NotTaken(ChunkId),
    #[error("too few members have taken its copies, and it waits for node {0}")]
    OfferNotTaken(NodeId),
    #[error("{0} copies are damaged, and no peer has supplied them")]
    Damaged(usize),
    #[error("node {0} has yet to drop the copies that its deputy has fetched")]
    NotShed(NodeId),
}

impl RepairError {
    /// The message for an operator, who knows the awaited node by its name.
    fn naming(&self, view: &ClusterView) -> String {
        let text = self.to_string();
        let (Self::UnreadSegments(id)
        | Self::OfferNotTaken(id)
        | Self::Awaited(_, Awaited::Member(id) | Awaited::Confirmation(id))) = self
        else {
            return text;
        };
        let Some(node) = view.nodes.get(id) else { return text };
        text.replace(&format!("node {id}"), &node.name)
    }
}

#[derive(Clone)]
pub struct Repair {
    net: Net,
    member: Member,
    store: Store,
    opener: Opener,
    catalog: Catalog,
    /// Of this handle's fetches. See [`Repair::for_fill`].
    class: Class,
    fetches: Arc<Semaphore>,
    /// Apart, so that no other fetch waits behind one that yields to a job.
    fetches_of_moves: Arc<Semaphore>,
    lists_of_comparisons: Arc<Semaphore>,
    fetch_size: Arc<copy::FetchSize>,
    unopened: Arc<unopened::Unopened>,
    undecodable: Arc<undecodable::Undecodable>,
    /// This node's disk may have forgotten writes to these (rule 11).
    groups_at_start: Arc<[GroupId]>,
    /// The groups that it has compared with all their witnesses since.
    recovered: Arc<Mutex<BTreeSet<GroupId>>>,
    /// The tenants whose chunks a survey has found safe without this node's unread segments.
    surveyed: Arc<Mutex<BTreeSet<TenantId>>>,
}

type TakeUnused = dyn Fn() -> Vec<(ChunkRef, Owner)> + Send + Sync;

impl Repair {
    /// Starts answering peers. The node's own repairs need [`Repair::run`] as well.
    pub fn new(net: Net, member: Member, store: Store, opener: Opener, catalog: Catalog) -> Self {
        let [fetches, fetches_of_moves] = [MAX_FETCHES; 2].map(|it| Arc::new(Semaphore::new(it)));
        let view = member.view();
        let kept = view.groups.iter().filter(|(_, group)| group.is_kept_on(net.me()));
        let groups_at_start = kept.map(|(id, _)| *id).collect();
        let (fetch_size, unopened, undecodable, recovered, surveyed) = Default::default();
        let repair = Self {
            net,
            member,
            store,
            opener,
            catalog,
            class: Class::Rebuild,
            fetches,
            fetches_of_moves,
            lists_of_comparisons: Arc::new(Semaphore::new(compare::LISTS_AT_ONCE)),
            fetch_size,
            unopened,
            undecodable,
            groups_at_start,
            recovered,
            surveyed,
        };
        repair.serve();
        repair
    }

    /// Never returns; drop it to stop. `take_unused` gives the gateway's tries that were not used.
    pub fn run(self, take_unused: Box<TakeUnused>) -> BoxFuture<'static, ()> {
        Box::pin(self.run_tasks(take_unused))
    }

    async fn run_tasks(self, take_unused: Box<TakeUnused>) {
        let scheduler = self.member.scheduler();
        let mend = scheduler.run(mend::Mend::new(self.clone()));
        tokio::join!(
            self.tend_groups(),
            mend,
            scheduler.run(shares::Shares::new(self.clone())),
            scheduler.run(scrub::Scrub::new(self.clone())),
            self.keep_opening(),
            self.survey_unread_segments(),
            self.settle_trades(),
            self.walk_for_missed_destructions(),
            self.drop_unused(take_unused),
            self.drop_orphans()
        );
    }

    fn has_recovered(&self, group: GroupId) -> bool {
        !self.groups_at_start.iter().any(|held| held.overlaps(group))
            || group.lineage().any(|id| self.recovered.lock().contains(&id))
    }

    /// Those of `nodes` that are worth a call. The silent come last, since a call to one may hang.
    fn peers_among(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let view = self.member.view();
        let is_up = |node: &NodeId| view.nodes.get(node).is_some_and(|node| node.up);
        let mut peers = Vec::from_iter(nodes.filter(|node| *node != self.net.me()).filter(is_up));
        peers.sort_by_cached_key(|node| self.net.is_silent(*node));
        peers
    }
}
