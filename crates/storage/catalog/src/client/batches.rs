//! Sharing calls to a range. A read only ever joins a call that is not yet sent, so its answer is
//! never older than its start.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::directory::Route;
use super::{CatalogError, Client};
use crate::queue::{Full, Queue};
use crate::wire::{Commit, Outcome, Read, Submission, Write};

#[derive(Clone)]
pub enum Item {
    Lookup(Bytes),
    /// Travels alone, so that lookups never wait for it.
    Listing(Bytes),
    Commit(Commit),
}

#[derive(Default)]
pub struct Queues {
    lookups: Queue<Bytes, Outcome>,
    commits: Queue<Commit, Outcome>,
}

type Waiter = oneshot::Sender<Outcome>;

impl Client {
    pub(super) async fn send(
        self: &Arc<Self>,
        route: &Arc<Route>,
        item: Item,
    ) -> Result<Outcome, CatalogError> {
        let Queues { lookups, commits } = &route.queues;
        let outcome =
            match item {
                Item::Listing(query) => {
                    let (waiter, outcome) = oneshot::channel();
                    self.read_together(route, vec![(query, waiter)]).await;
                    Ok(outcome)
                }
                Item::Lookup(query) => lookups
                    .push(query, || _ = tokio::spawn(self.clone().send_lookups(route.clone()))),
                Item::Commit(commit) => commits
                    .push(commit, || _ = tokio::spawn(self.clone().send_commits(route.clone()))),
            };
        let outcome = outcome.map_err(|Full| CatalogError::Overloaded)?;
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
        let request = Read { target: route.target(), queries, spread: route.spread().reads };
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
            let submissions = vec![Submission {
                from: self.net.me(),
                progress: self.sequences.progress(),
                retention_now: self.member.retention_clock(),
                commits,
            }];
            route.note_write();
            let may_relay = route.spread().writes;
            let request = Write { target: route.target(), submissions, may_relay };
            let outcomes = self.reach(&route, request).await.unwrap_or_default();
            for (waiter, outcome) in waiters.into_iter().zip(outcomes) {
                let _ = waiter.send(outcome);
            }
        }
    }
}
