//! Reports to control from all of a node's leaders, batched by what has queued up.

use std::collections::BTreeMap;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::Request;
use keyfall_proto::control::ControlResult;
use parking_lot::Mutex;
use tokio::sync::Notify;

const REPORTS_PER_CALL: usize = 256;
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

impl<K: Ord, V: Clone> Reports<K, V> {
    pub fn post(&self, key: K, report: V) {
        self.waiting.lock().insert(key, report);
        self.posted.notify_one();
    }

    pub async fn deliver<R>(&self, member: &Member, request: impl Fn(Vec<V>) -> R)
    where
        R: Request<Reply = ControlResult<()>> + Clone + Sync,
    {
        loop {
            let next = || self.waiting.lock().pop_first();
            let batch: Vec<_> = std::iter::from_fn(next).take(REPORTS_PER_CALL).collect();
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
