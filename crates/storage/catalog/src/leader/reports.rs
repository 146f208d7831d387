//! Reports to control from all of a node's leaders, batched by what has queued up.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::Request;
use keyfall_proto::control::ControlResult;
use keyfall_types::until_bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

const REPORTS_PER_CALL: usize = 256;
/// Control commits each call as one command.
const BYTES_PER_CALL: usize = 1 << 20;
/// A call may be lost, and all of the node's reports wait behind it.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(250);

/// Holds only the newest report for each key.
pub struct Reports<K, V> {
    waiting: Mutex<BTreeMap<K, V>>,
    posted: Notify,
}

impl<K, V> Default for Reports<K, V> {
    fn default() -> Self {
        Self { waiting: Mutex::default(), posted: Notify::new() }
    }
}

impl<K: Ord + Serialize, V: Clone + Serialize> Reports<K, V> {
    pub fn post(&self, key: K, report: V) {
        self.waiting.lock().insert(key, report);
        self.posted.notify_one();
    }

    fn next_batch(&self) -> Vec<(K, V)> {
        let waiting = std::iter::from_fn(|| self.waiting.lock().pop_first());
        until_bytes(waiting, BYTES_PER_CALL).take(REPORTS_PER_CALL).collect()
    }

    pub async fn deliver<R>(&self, member: &Member, request: impl Fn(Vec<V>) -> R)
    where
        R: Request<Reply = ControlResult<()>> + Clone + Sync,
    {
        loop {
            let batch = self.next_batch();
            if batch.is_empty() {
                self.posted.notified().await;
                continue;
            }
            let call = request(batch.iter().map(|(_, report)| report.clone()).collect());
            let answer = tokio::time::timeout(CALL_TIMEOUT, member.call_control(call)).await;
            if !matches!(answer, Ok(Ok(()))) {
                tracing::debug!(?answer, "control did not take {}", R::METHOD);
                for (key, report) in batch {
                    self.waiting.lock().entry(key).or_insert(report);
                }
                tokio::time::sleep(RETRY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_reports_go_in_batches_that_control_can_commit() {
        let (reports, mut sent) = (Reports::default(), 0);
        // As a finding that names 16 objects with keys of 1,024 bytes.
        (0..300u32).for_each(|range| reports.post(range, vec!["x".repeat(1060); 16]));
        while let batch @ [_, ..] = &reports.next_batch()[..] {
            assert!(keyfall_types::encoded_bytes(&batch) < keyfall_raft::MAX_COMMAND_BYTES);
            sent += batch.len();
        }
        assert_eq!(sent, 300);
    }
}
