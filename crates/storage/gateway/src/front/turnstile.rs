//! Lets new connections in a few at a time, so that a flood of them waits here and not in the runtime.
//!
//! Nothing tells a connection's tenant before its handshake. So clients' addresses take turns instead.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use tokio::sync::Semaphore;

/// Addresses share these by chance.
const QUEUES: usize = 256;
const AT_ONCE: usize = 8;
const AT_ONCE_OF_A_QUEUE: usize = 4;

pub(super) struct Turnstile {
    hasher: RandomState,
    queues: Vec<Semaphore>,
    all: Semaphore,
}

impl Default for Turnstile {
    fn default() -> Self {
        let queues = (0..QUEUES).map(|_| Semaphore::new(AT_ONCE_OF_A_QUEUE)).collect();
        Self { hasher: RandomState::new(), queues, all: Semaphore::new(AT_ONCE) }
    }
}

impl Turnstile {
    /// A turn lasts until the thread has run what was ahead of it, which takes no time on an idle node.
    pub async fn pass(&self, client: IpAddr) {
        let queue = &self.queues[self.hasher.hash_one(client) as usize % QUEUES];
        let _turn = (queue.acquire().await, self.all.acquire().await);
        tokio::task::yield_now().await;
    }
}
