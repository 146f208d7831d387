//! Which members of poor repute may be tried for a coded chunk, where no group is without them.
//!
//! A mark for limping outlasts its cause by many seconds, and a chunk that gets copies keeps them.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A member on trial gets this long after the others, or as long as they took.
pub const PATIENCE: Duration = Duration::from_millis(10);
/// A member that does limp thus delays a gateway's writes only once in this time.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Trials {
    failed_at: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Trials {
    pub fn is_due(&self, node: NodeId) -> bool {
        self.failed_at.lock().get(&node).is_none_or(|at| at.elapsed() >= PAUSE_AFTER_FAILURE)
    }

    pub fn note_failures(&self, nodes: &[NodeId]) {
        self.failed_at.lock().extend(nodes.iter().map(|node| (*node, Instant::now())));
    }
}
