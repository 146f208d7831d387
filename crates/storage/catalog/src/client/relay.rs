//! A gateway's work as a relay: it merges the calls of many to one range.
//!
//! It has one call of each kind under way, and hedges, retries and seeks the leader for its whole team.
//! A request only joins a call that has not left, so its answer is never older than its start.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keyfall_net::Overloaded;
use keyfall_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::Client;
use super::backlog::Backlog;
use super::directory::Route;
use crate::wire::{Batch, Hint, NotRelayed, Outcome, Relay, RelayReply};

/// All relays together give a range so much work of one kind at once. A small machine does it
/// before Raft misses it.
const BYTES_UNDER_WAY: usize = 128 << 10;
/// With smaller calls, a leader spends too much of its time on the calls themselves.
const LEAST_BYTES_PER_CALL: usize = 7 << 10;
/// A relay that is cut off from control still answers probes, so it must soon send its callers on.
const CATCHES_UP_WITHIN: Duration = Duration::from_millis(200);
const ANSWER_BYTES: usize = 64;
pub const ANSWERS_WITHIN: Duration = Duration::from_secs(4);

type Waiting = (Batch, oneshot::Sender<Result<Vec<Outcome>, NotRelayed>>);

/// One for each kind of batch.
pub type Backlogs = [Mutex<Relayed>; Batch::KINDS];

#[derive(Default)]
pub struct Relayed {
    backlog: Backlog<Waiting>,
    /// The queries that came since the last call left. Equal ones add nothing to a call.
    queries: HashSet<Bytes>,
    answered: Option<Instant>,
}

impl Relayed {
    fn push(&mut self, waiting: Waiting, bytes_per_call: usize) -> Result<bool, Overloaded> {
        let bytes: usize = match &waiting.0 {
            Batch::Lookups(all) | Batch::Listings(all) => all
                .iter()
                .filter(|query| self.queries.insert((*query).clone()))
                .map(|query| query.len() + ANSWER_BYTES)
                .sum(),
            Batch::Commits(all) => {
                all.iter().flat_map(|one| &one.commits).map(|it| it.command.len()).sum()
            }
        };
        self.backlog.push(waiting, bytes as f64 / bytes_per_call as f64, Instant::now())
    }

    fn handle_answered(&mut self, began: Instant) {
        self.answered = Some(Instant::now());
        self.backlog.handle_answered(began.elapsed());
        while let Some((_, waiter)) = self.backlog.shed(Instant::now()) {
            _ = waiter.send(Err(NotRelayed::Overloaded));
        }
    }

    fn take(&mut self) -> Option<Vec<Waiting>> {
        self.queries.clear();
        self.backlog.take(|(_, waiter)| !waiter.is_closed())
    }
}

pub fn serve(client: &Arc<Client>) {
    let weak = Arc::downgrade(client);
    client.net.handle(move |caller, call: Relay| {
        let client = weak.upgrade();
        async move {
            let reply = async { client?.relay(caller.node, call).await };
            reply
                .await
                .unwrap_or(RelayReply { result: Err(NotRelayed::Unfit), hint: Hint::default() })
        }
    });
}

impl Client {
    async fn relay(self: Arc<Self>, caller: NodeId, call: Relay) -> Option<RelayReply> {
        let Relay { range, revision, batch } = call;
        // With an older view, this node might believe voters that the caller knows to be given up.
        let view = timeout(CATCHES_UP_WITHIN, self.member.catch_up(revision)).await.ok()?;
        if view.revision < revision
            || [caller, self.net.me()].iter().any(|it| view.is_denied_keys(*it))
        {
            return None;
        }
        let route = self.directory.route_to(&range);
        let result = self.join_next_call(&route, batch).await;
        let is_elsewhere = result.as_ref().is_ok_and(|all| all.contains(&Outcome::Elsewhere));
        let hint = self.directory.hint_for(&route, &range, is_elsewhere);
        Some(RelayReply { result, hint })
    }

    pub(super) fn bytes_per_call(&self, route: &Route) -> usize {
        let relays = self.square().map_or(1, |square| route.way(&square).relays);
        (BYTES_UNDER_WAY / relays).max(LEAST_BYTES_PER_CALL)
    }

    async fn join_next_call(
        self: &Arc<Self>,
        route: &Arc<Route>,
        batch: Batch,
    ) -> Result<Vec<Outcome>, NotRelayed> {
        let (kind, (waiter, answer)) = (batch.kind(), oneshot::channel());
        let bytes_per_call = self.bytes_per_call(route);
        let pushed = route.backlogs[kind].lock().push((batch, waiter), bytes_per_call);
        // The range sees only what gets through, so it cannot tell that more relays are needed.
        let is_backed_up = route.backlogs[kind].lock().backlog.is_backed_up(Instant::now());
        if is_backed_up && let Some(square) = self.square() {
            route.crowding(|it| it.handle_trouble(square.node_count(), Instant::now()));
        }
        if pushed.or(Err(NotRelayed::Overloaded))? {
            tokio::spawn(self.clone().send_backlog(route.clone(), kind));
        }
        let joined = Instant::now();
        match timeout(ANSWERS_WITHIN, answer).await {
            Ok(Ok(outcomes)) => outcomes,
            // The range is only slow, so the caller should ask this relay again.
            Err(_) if route.backlogs[kind].lock().answered > Some(joined) => Ok(Vec::new()),
            _ => Err(NotRelayed::Unanswered(route.last_trouble())),
        }
    }

    async fn send_backlog(self: Arc<Self>, route: Arc<Route>, kind: usize) {
        let take = || route.backlogs[kind].lock().take();
        while let Some(waiting) = take() {
            let (batches, waiters): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
            let counts: Vec<_> = batches.iter().map(Batch::requests).collect();
            let Some(merged) = batches.into_iter().reduce(Batch::followed_by) else { continue };
            let began = Instant::now();
            let Some(outcomes) = self.call_range(&route, merged, None).await else { continue };
            route.backlogs[kind].lock().handle_answered(began);
            let mut outcomes = outcomes.into_iter();
            for (waiter, count) in waiters.into_iter().zip(counts) {
                _ = waiter.send(Ok(outcomes.by_ref().take(count).collect()));
            }
        }
    }
}

impl Batch {
    pub(super) const LOOKUPS: usize = 0;
    pub(super) const LISTINGS: usize = 1;
    pub(super) const COMMITS: usize = 2;
    pub(super) const KINDS: usize = 3;

    pub(super) fn kind(&self) -> usize {
        match self {
            Self::Lookups(_) => Self::LOOKUPS,
            Self::Listings(_) => Self::LISTINGS,
            Self::Commits(_) => Self::COMMITS,
        }
    }

    fn requests(&self) -> usize {
        match self {
            Self::Lookups(queries) | Self::Listings(queries) => queries.len(),
            Self::Commits(submissions) => submissions.iter().map(|one| one.commits.len()).sum(),
        }
    }

    fn followed_by(mut self, other: Self) -> Self {
        match (&mut self, other) {
            (Self::Lookups(all), Self::Lookups(more))
            | (Self::Listings(all), Self::Listings(more)) => all.extend(more),
            (Self::Commits(all), Self::Commits(more)) => all.extend(more),
            _ => unreachable!("each kind has its own backlog"),
        }
        self
    }
}
