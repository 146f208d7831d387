//! The running nodes that control has not heard from for a whole lease (rule 11).
//!
//! Such a node may have been restored with its memory, which it cannot tell from a pause. Control can,
//! by the counter in its next renewal. So until then it has no part in elections, and no followers.

use std::collections::BTreeSet;
use std::sync::Arc;

use keyfall_member::Member;
use keyfall_proto::view::changes;
use keyfall_types::NodeId;
use parking_lot::RwLock;

#[derive(Clone)]
pub struct Lapses {
    member: Member,
    nodes: Arc<RwLock<BTreeSet<NodeId>>>,
}

impl Lapses {
    pub fn new(member: Member) -> Self {
        Self { member, nodes: Arc::default() }
    }

    /// A node with no lease of its own would not hear of the other's renewal. One that is locked out
    /// gets no renewal, however long ago its lease ended.
    pub fn includes(&self, node: NodeId) -> bool {
        self.nodes.read().contains(&node) && self.member.has_lease()
            || self.member.view().is_locked_out(node)
    }

    /// A node that has started again recovers by itself, so it need not wait for its first lease.
    pub async fn follow(self) {
        let mut views = self.member.watch();
        let mut old = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let new = views.borrow_and_update().clone();
            let mut nodes = self.nodes.write();
            for (id, node) in changes(&old.nodes, &new.nodes) {
                match old.nodes.get(id).zip(node) {
                    Some((was, is)) if !is.up && is.start == was.start => {
                        nodes.extend(was.up.then_some(*id));
                    }
                    _ => _ = nodes.remove(id),
                }
            }
            drop(nodes);
            old = new;
        }
    }
}
