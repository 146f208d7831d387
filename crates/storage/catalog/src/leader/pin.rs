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
pub struct Pin(Mutex<Option<(Vec<NodeId>, Instant)>>);

impl Pin {
    /// False if the range is pinned to other voters, for a merge on its other side.
    pub fn set(&self, voters: &[NodeId]) -> bool {
        let mut pin = self.0.lock();
        pin.take_if(|(pinned, since)| since.elapsed() >= LASTS || are_same(pinned, voters));
        let was_free = pin.is_none();
        pin.get_or_insert_with(|| (voters.to_vec(), Instant::now()));
        was_free
    }

    pub fn clear(&self) {
        self.0.lock().take();
    }

    /// `None` too once one of them fails or leaves, so that a merge delays no repair.
    pub fn voters(&self, view: &ClusterView) -> Option<Vec<NodeId>> {
        let (voters, since) = self.0.lock().clone()?;
        let stays = |id: &NodeId| {
            view.is_fit(*id)
                && view.nodes.get(id).is_some_and(|node| node.membership == Membership::Member)
        };
        (since.elapsed() < LASTS && voters.iter().all(stays)).then_some(voters)
    }
}

pub fn are_same(some: &[NodeId], others: &[NodeId]) -> bool {
    some.len() == others.len() && others.iter().all(|node| some.contains(node))
}
