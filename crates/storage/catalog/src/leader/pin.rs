//! Keeps a range on voters that its leader has chosen: a neighbour's while they merge, or a calm one.

use std::time::Duration;

use keyfall_proto::view::{ClusterView, Membership};
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Long enough for a small range to move, and for its next leader to ask for the merge again.
const LASTS: Duration = Duration::from_secs(30);

/// The voters that a leader wants for its range in place of control's.
#[derive(Default)]
pub struct Pin(Mutex<Option<Pinned>>);

#[derive(Clone)]
struct Pinned {
    voters: Vec<NodeId>,
    /// Those of them that must stay fit.
    needed: Vec<NodeId>,
    since: Instant,
}

impl Pin {
    /// False if the range is pinned to other voters, for a merge on its other side.
    pub fn set(&self, voters: &[NodeId]) -> bool {
        self.set_with(voters, voters)
    }

    /// For the replacement of a voter, which must not wait while one of the others is sick.
    pub fn set_for_successor(&self, voters: &[NodeId], successor: NodeId) -> bool {
        self.set_with(voters, &[successor])
    }

    fn set_with(&self, voters: &[NodeId], needed: &[NodeId]) -> bool {
        let mut pin = self.0.lock();
        pin.take_if(|it| it.since.elapsed() >= LASTS || are_same(&it.voters, voters));
        let was_free = pin.is_none();
        let (voters, needed) = (voters.to_vec(), needed.to_vec());
        pin.get_or_insert_with(|| Pinned { voters, needed, since: Instant::now() });
        was_free
    }

    pub fn clear(&self) {
        self.0.lock().take();
    }

    /// `None` too once one of them leaves, or a needed one fails, so that a merge delays no repair.
    pub fn voters(&self, view: &ClusterView) -> Option<Vec<NodeId>> {
        let Pinned { voters, needed, since } = self.0.lock().clone()?;
        let stays =
            |id: &NodeId| view.nodes.get(id).is_some_and(|it| it.membership == Membership::Member);
        let holds = voters.iter().all(stays) && needed.iter().all(|id| view.is_fit(*id));
        (since.elapsed() < LASTS && holds).then_some(voters)
    }
}

pub fn are_same(some: &[NodeId], others: &[NodeId]) -> bool {
    some.len() == others.len() && others.iter().all(|node| some.contains(node))
}
