//! A listener at its limit asks its oldest connection to close, so that a new one gets in.

use std::time::Duration;

use futures::FutureExt;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// How long a connection that was asked has, before the next is asked too.
const PATIENCE: Duration = Duration::from_millis(5);
/// For a new connection to send its first request. A flood of mute ones is taken in at this pace.
const GRACE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Turnover(Notify);

impl Turnover {
    /// Returns once there are fewer than `most`.
    pub async fn free_a_slot<T: 'static>(&self, connections: &mut JoinSet<T>, most: usize) {
        while connections.try_join_next().is_some() {}
        while connections.len() >= most {
            self.ask_oldest();
            drop(timeout(PATIENCE, connections.join_next()).await);
        }
        // A request that nobody was left to hear must not reach the one for which it was made.
        self.0.notified().now_or_never();
    }

    pub fn ask_oldest(&self) {
        self.0.notify_one();
    }

    /// For each connection to wait on.
    pub async fn is_wanted(&self) {
        sleep(GRACE).await;
        self.0.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_waited_for_a_slot_is_not_itself_asked_to_close() {
        let (turnover, mut connections) = (Arc::new(Turnover::default()), JoinSet::new());
        connections.spawn(sleep(Duration::from_secs(1)));
        turnover.free_a_slot(&mut connections, 1).await;
        assert!(timeout(Duration::from_secs(9), turnover.is_wanted()).await.is_err());

        let newcomer = turnover.clone();
        connections.spawn(async move { newcomer.is_wanted().await });
        assert!(timeout(GRACE / 2, turnover.free_a_slot(&mut connections, 1)).await.is_err());
        timeout(GRACE, turnover.free_a_slot(&mut connections, 1)).await.unwrap();
    }
}
