//! How long a node that was told to stop is waited for, whether it has one disk or several.

use std::sync::Arc;
use std::time::Duration;

use keyfall_gateway::Limits;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{sleep, timeout};

/// For handing over and syncing, once the clients have finished.
const OWN_WORK: Duration = Duration::from_secs(45);

/// A disk that hangs must not keep the process from ending.
#[derive(Clone)]
pub(crate) struct StopLimit {
    for_clients: Duration,
    /// Locked while the node has S3 clients.
    serving: Arc<Mutex<()>>,
}

impl StopLimit {
    pub fn new(s3: Option<&Limits>) -> Self {
        let for_clients = s3.map(|it| it.stop_delay.saturating_add(it.stop_timeout));
        Self { for_clients: for_clients.unwrap_or_default(), serving: Arc::default() }
    }

    /// Until this is dropped, clients get the time that the config gives them.
    pub async fn serve_clients(&self) -> MutexGuard<'_, ()> {
        self.serving.lock().await
    }

    /// Call it as the stop begins.
    pub async fn reached(&self) {
        _ = timeout(self.for_clients, self.serving.lock()).await;
        sleep(OWN_WORK).await;
        tracing::error!("the node has not stopped cleanly in time, so its disk may hang");
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_nodes_own_time_begins_once_its_clients_have_finished_or_had_theirs() {
        for (clients_take_s, waited_s) in [(0, 45), (200, 245), (9000, 355)] {
            let (limit, began) = (StopLimit::new(Some(&Limits::default())), Instant::now());
            let serving = limit.serve_clients().await;
            let clients = async {
                sleep(Duration::from_secs(clients_take_s)).await;
                drop(serving);
            };
            let waited = async {
                limit.reached().await;
                began.elapsed().as_secs()
            };
            assert_eq!(tokio::join!(waited, clients).0, waited_s);
        }
    }
}
