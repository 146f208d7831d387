//! Bounds a node's hedges and retries, so that all nodes together cannot keep the key nodes crowded.
//!
//! A crowded key node answers late, and one that has lost its lease refuses at once. Without a bound,
//! both bring it more calls, and control, which shares its machine, cannot elect a leader or renew leases.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Each key node gets one further attempt this often at most, from all nodes' allowances of one kind.
const AT_A_KEY_NODE_EVERY: Duration = Duration::from_millis(10);
/// Enough to get past a key node that has just gone silent.
const SAVED_ATTEMPTS: u32 = 12;

#[derive(Default)]
pub(crate) struct Allowance {
    /// When all that was spent will have been earned again.
    spent_until: Mutex<Option<Instant>>,
}

impl Allowance {
    /// Waits until a further attempt may be made. If dropped before that, it has spent nothing.
    pub async fn spend(&self, nodes_per_key_node: u32) {
        let cost = AT_A_KEY_NODE_EVERY * nodes_per_key_node;
        while let Err(retry_at) = self.try_spend(cost) {
            sleep_until(retry_at).await;
        }
    }

    fn try_spend(&self, cost: Duration) -> Result<(), Instant> {
        let (mut spent_until, now) = (self.spent_until.lock(), Instant::now());
        let until = spent_until.map_or(now, |until| until.max(now)) + cost;
        if until > now + cost * SAVED_ATTEMPTS {
            return Err(until - cost * SAVED_ATTEMPTS);
        }
        *spent_until = Some(until);
        Ok(())
    }
}
