//! Sharing calls. Each range has a few calls under way at most; whatever queues up behind them
//! leaves together in the next. A read only ever joins a call that is not yet sent, so its answer is
//! never older than its start.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::directory::Route;
use super::{CatalogError, Client};
use crate::wire::{Commit, Outcome, Read, Write};

const CALLS_UNDER_WAY: usize = 2;
const MAX_WAITING: usize = 16_384;
const MAX_BATCH_ITEMS: usize = 256;
const MAX_BATCH_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub enum Item {
    Lookup(Bytes),
    /// Travels alone, so that lookups never wait for it.
    Listing(Bytes),
    Commit(Commit),
}

#[derive(Default)]
pub struct Queues {
    lookups: Queue<Bytes>,
    commits: Queue<Commit>,
}

type Waiter = oneshot::Sender<Outcome>;

struct Queue<T>(Mutex<QueueState<T>>);

struct QueueState<T> {
    waiting: VecDeque<(T, Waiter)>,
    senders: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self(Mutex::new(QueueState { waiting: VecDeque::new(), senders: 0 }))
    }
}

impl<T> Queue<T> {
    /// True if the caller must start another sender.
    fn push(&self, item: T, waiter: Waiter) -> Result<bool, CatalogError> {
        let mut state = self.0.lock();
        if state.waiting.len() >= MAX_WAITING {
            return Err(CatalogError::Overloaded);
        }
        state.waiting.push_back((item, waiter));
        let start = state.senders < CALLS_UNDER_WAY;
        state.senders += usize::from(start);
        Ok(start)
    }

    /// The next batch. `None` ends the sender that asked.
    fn take(&self, bytes_of: impl Fn(&T) -> usize) -> Option<Vec<(T, Waiter)>> {
        let mut state = self.0.lock();
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < MAX_BATCH_ITEMS && bytes < MAX_BATCH_BYTES {
            let Some((item, waiter)) = state.waiting.pop_front() else { break };
            if !waiter.is_closed() {
                bytes += bytes_of(&item);
                batch.push((item, waiter));
            }
        }
        state.senders -= usize::from(batch.is_empty());
        (!batch.is_empty()).then_some(batch)
    }
}

impl Client {
    pub(super) async fn send(
        self: &Arc<Self>,
        route: &Arc<Route>,
        item: Item,
    ) -> Result<Outcome, CatalogError> {
        let (waiter, outcome) = oneshot::channel();
        match item {
            Item::Listing(query) => self.read_together(route, vec![(query, waiter)]).await,
            Item::Lookup(query) => {
                if route.queues.lookups.push(query, waiter)? {
                    tokio::spawn(self.clone().send_lookups(route.clone()));
                }
            }
            Item::Commit(commit) => {
                if route.queues.commits.push(commit, waiter)? {
                    tokio::spawn(self.clone().send_commits(route.clone()));
                }
            }
        }
        // A call that reached nobody drops its waiters.
        Ok(outcome.await.unwrap_or(Outcome::Again))
    }

    async fn send_lookups(self: Arc<Self>, route: Arc<Route>) {
        while let Some(batch) = route.queues.lookups.take(Bytes::len) {
            self.read_together(&route, batch).await;
        }
    }

    async fn read_together(self: &Arc<Self>, route: &Route, batch: Vec<(Bytes, Waiter)>) {
        let mut queries = Vec::new();
        let mut slots = HashMap::new();
        let mut waiters = Vec::with_capacity(batch.len());
        for (query, waiter) in batch {
            let slot = *slots.entry(query).or_insert_with_key(|query: &Bytes| {
                queries.push(query.clone());
                queries.len() - 1
            });
            waiters.push((slot, waiter));
        }
        let request = Read { target: route.target(), queries, spread: route.spreads_reads() };
        let outcomes = self.reach(route, request).await.unwrap_or_default();
        for (slot, waiter) in waiters {
            if let Some(outcome) = outcomes.get(slot) {
                let _ = waiter.send(outcome.clone());
            }
        }
    }

    async fn send_commits(self: Arc<Self>, route: Arc<Route>) {
        while let Some(batch) = route.queues.commits.take(|commit| commit.command.len()) {
            let (commits, waiters): (_, Vec<_>) = batch.into_iter().unzip();
            let request = Write {
                target: route.target(),
                progress: self.sequences.progress(),
                retention_now: self.member.retention_clock(),
                commits,
            };
            let outcomes = self.reach(&route, request).await.unwrap_or_default();
            for (waiter, outcome) in waiters.into_iter().zip(outcomes) {
                let _ = waiter.send(outcome);
            }
        }
    }
}
