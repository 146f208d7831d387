//! Which host each node runs on, as far as this node knows.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_types::{NodeId, Revision, Timestamp};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::pki::{Pin, Shown};

const WARN_EVERY: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(crate) struct Pins {
    known: RwLock<Known>,
    warned_at: Mutex<BTreeMap<NodeId, Instant>>,
}

#[derive(Default)]
struct Known {
    revision: Revision,
    by_node: BTreeMap<NodeId, Pin>,
    current_at: Timestamp,
}

impl Pins {
    pub fn set(&self, revision: Revision, by_node: BTreeMap<NodeId, Pin>) {
        let mut known = self.known.write();
        if revision >= known.revision {
            (known.revision, known.by_node) = (revision, by_node);
        }
    }

    pub fn confirm(&self, time: Timestamp) {
        self.known.write().current_at = time;
    }

    pub fn admit(&self, node: NodeId, shown: Shown) -> bool {
        let is_admitted = shown.join_by.is_none() || {
            let known = self.known.read();
            known
                .by_node
                .get(&node.node().first_disk())
                .is_none_or(|pin| pin.admits(shown, known.current_at))
        };
        if !is_admitted {
            self.warn_of(node);
        }
        is_admitted
    }

    fn warn_of(&self, node: NodeId) {
        let mut warned_at = self.warned_at.lock();
        if warned_at.get(&node).is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            warned_at.insert(node, Instant::now());
            tracing::warn!(
                %node,
                "refusing a host that has a used or expired join token of this node, but not its \
                 host key; if the node has moved there, give it a new token"
            );
        }
    }
}
