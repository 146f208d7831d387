//! Sharing calls to a range. A read only ever joins a call that is not yet sent, so its answer is
//! never older than its start.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use keyfall_net::{Ask, Queue};

use super::directory::Route;
use super::reach::{COMMIT, LOOKUP, SCAN};
use super::{CatalogError, Client};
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

/// A second call saves waiting for the first. But a range that has asked to have its calls spread is
/// short of CPU, and with one, the slower it gets the fewer and fuller they are.
fn calls_under_way(spread: bool) -> usize {
    if spread { 1 } else { 2 }
}

impl Client {
    pub(super) async fn send(
        self: &Arc<Self>,
        route: &Arc<Route>,
        item: Item,
    ) -> Result<Outcome, CatalogError> {
        let Queues { lookups, commits } = &route.queues;
        let spread = route.spread();
        let only = |mut outcomes: Vec<Outcome>| Ok(outcomes.pop().unwrap_or(Outcome::Again));
        let queued = match item {
            Item::Listing(query) => {
                return only(self.read(route, vec![query], &SCAN).await);
            }
            Item::Lookup(query) => {
                let start = || _ = tokio::spawn(self.clone().send_lookups(route.clone()));
                if let Some(_turn) = lookups.turn().filter(|_| !spread.reads) {
                    return only(self.read(route, vec![query], &LOOKUP).await);
                }
                lookups.push(query, calls_under_way(spread.reads), start)
            }
            Item::Commit(commit) => {
                let start = || _ = tokio::spawn(self.clone().send_commits(route.clone()));
                if let Some(_turn) = commits.turn().filter(|_| !spread.writes) {
                    return only(self.write(route, vec![commit]).await);
                }
                commits.push(commit, calls_under_way(spread.writes), start)
            }
        };
        // A call that reached nobody drops its waiters.
        Ok(queued.map_err(|_| CatalogError::Overloaded)?.await.unwrap_or(Outcome::Again))
    }

    async fn send_lookups(self: Arc<Self>, route: Arc<Route>) {
        while let Some(batch) = route.queues.lookups.take(Bytes::len) {
            let (mut queries, mut slots) = (Vec::new(), HashMap::new());
            let mut waiters = Vec::with_capacity(batch.len());
            for (query, waiter) in batch {
                let slot = *slots.entry(query).or_insert_with_key(|query: &Bytes| {
                    queries.push(query.clone());
                    queries.len() - 1
                });
                waiters.push((slot, waiter));
            }
            let outcomes = self.read(&route, queries, &LOOKUP).await;
            for (slot, waiter) in waiters {
                if let Some(outcome) = outcomes.get(slot) {
                    let _ = waiter.send(outcome.clone());
                }
            }
        }
    }

    async fn send_commits(self: Arc<Self>, route: Arc<Route>) {
        while let Some(batch) = route.queues.commits.take(|commit| commit.command.len()) {
            let (commits, waiters): (_, Vec<_>) = batch.into_iter().unzip();
            for (waiter, outcome) in waiters.into_iter().zip(self.write(&route, commits).await) {
                let _ = waiter.send(outcome);
            }
        }
    }

    async fn read(self: &Arc<Self>, route: &Route, queries: Vec<Bytes>, ask: &Ask) -> Vec<Outcome> {
        let request =
            Read { target: route.target(), queries, spread: route.spread().reads, unused: None };
        self.reach(route, request, ask).await.unwrap_or_default()
    }

    async fn write(self: &Arc<Self>, route: &Route, commits: Vec<Commit>) -> Vec<Outcome> {
        let submissions = vec![Submission {
            from: self.net.me(),
            progress: self.sequences.progress(),
            retention_now: self.member.retention_clock(),
            commits,
            steady: self.member.steady_clock(),
        }];
        route.note_write();
        let may_relay = route.spread().writes;
        let request = Write { target: route.target(), submissions, may_relay };
        self.reach(route, request, &COMMIT).await.unwrap_or_default()
    }
}
