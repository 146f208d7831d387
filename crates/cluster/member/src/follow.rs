//! Keeping the view current by long polls.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use keyfall_net::{Net, RpcError, Score};
use keyfall_proto::lease::{ListVoters, ReadViewPiece, WatchView};
use keyfall_proto::view::{ClusterView, Condition, NodeKind, ViewUpdate, changes};
use keyfall_types::{NodeId, Revision, from_marked};
use tokio::time::{Instant, sleep, timeout};

use crate::member::{Member, Shared};
use crate::voters::Addresses;

/// Longer than a key node holds a poll.
const POLL_TIMEOUT: Duration = Duration::from_mins(1);
/// A key node that withholds a revision that is known to exist may be frozen or cut off.
const FIRST_PATIENCE: Duration = Duration::from_millis(250);
const LONGEST_PATIENCE: Duration = Duration::from_secs(4);
const PIECE_TIMEOUT: Duration = Duration::from_secs(15);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);

fn best_score(condition: &Condition) -> Score {
    if condition.sick || condition.limp.is_some() {
        Score::Limping
    } else if condition.behind {
        Score::Avoided
    } else {
        Score::Good
    }
}

impl Shared {
    /// A view from before `registered` is never taken: it comes from a replica with an old disk,
    /// and may name only voters that are gone.
    pub async fn follow_view(&self, registered: Revision, addresses: &Addresses) {
        // Storage nodes spread over the voters. A voter starts with itself.
        let own_place = self.finder().voters().iter().position(|voter| *voter == self.me);
        let mut turn = own_place.unwrap_or(self.me.0 as usize);
        loop {
            let poll = self.next_view(registered, &mut turn).map(|view| view.map(Arc::new));
            let next = match &self.disks {
                None => poll.await,
                Some(disks) => {
                    let have = self.view.load().revision;
                    let overdue = self.overdue(have, FIRST_PATIENCE);
                    disks.next_view((self.era, registered.max(have.next())), overdue, poll).await
                }
            };
            next.into_iter().for_each(|view| self.publish(view, addresses));
        }
    }

    /// `None` if there is no news. A late poll stays open while other voters are asked: its reply
    /// may only be large, and would be sent whole even if nobody waited for it.
    async fn next_view(&self, registered: Revision, turn: &mut usize) -> Option<ClusterView> {
        let (have, began) = (self.view.load().revision, Instant::now());
        let in_pieces = &tokio::sync::Mutex::new(());
        let (mut polls, mut polled, mut failures) = (FuturesUnordered::new(), Vec::new(), 0);
        loop {
            let (net, voters) = (self.finder().net(), self.finder().voters());
            let source = voters[*turn % voters.len()];
            let patience = (FIRST_PATIENCE * (1 + failures)).min(LONGEST_PATIENCE);
            let is_repeat = polled.contains(&source);
            let poll = async move {
                // A link's replies come in order. If a later one comes, no view is on its way.
                if is_repeat {
                    let probe = net.call(source, ListVoters, POLL_TIMEOUT);
                    timeout(patience, probe).await.ok()?.ok()?;
                }
                drop(in_pieces.lock().await);
                // The wait grows, so that it outlasts the slowest transfer in the end.
                match net.call(source, WatchView { have }, POLL_TIMEOUT + began.elapsed()).await {
                    Err(RpcError::Malformed(cause)) => {
                        let _one_at_a_time = in_pieces.lock().await;
                        tracing::info!(%source, cause, "fetching the view in pieces");
                        let update = fetch_in_pieces(net, source, have, registered).await?;
                        Some(Some(Arc::new(update)))
                    }
                    reply => reply.ok(),
                }
            };
            polls.push(poll.map(move |reply| (source, reply)));
            polled.push(source);
            let reply = tokio::select! {
                biased;
                Some((voter, reply)) = polls.next() => {
                    polled.remove(polled.iter().position(|it| *it == voter).expect("it was polled"));
                    reply
                }
                () = self.overdue(have, patience) => None,
            };
            match reply.map(|update| update.and_then(|update| self.view.load().updated(&update))) {
                Some(None) if polls.is_empty() => return None,
                Some(Some(view)) if view.revision >= registered => return Some(view),
                _ => {
                    *turn += 1;
                    sleep(PAUSE_AFTER_FAILURE * failures.min(5)).await;
                    failures += 1;
                }
            }
        }
    }

    async fn overdue(&self, have: Revision, patience: Duration) {
        _ = self.wanted.subscribe().wait_for(|wanted| *wanted > have).await;
        sleep(patience).await;
    }

    pub fn want(&self, revision: Revision) {
        self.wanted.send_if_modified(|wanted| {
            let newer = revision > *wanted;
            *wanted = revision.max(*wanted);
            newer
        });
    }

    fn publish(&self, view: Arc<ClusterView>, addresses: &Addresses) {
        let old = self.view.load_full();
        // A stolen node that the cluster cannot evict yet may call no more than an evicted one.
        let judge_calls_of = |id| {
            self.finder().net().set_evicted(id, view.is_evicted(id) || view.is_locked_out(id));
        };
        if !old.nodes.ptr_eq(&view.nodes) {
            for (id, node) in changes(&old.nodes, &view.nodes) {
                if let Some(node) = node {
                    match node.kind {
                        NodeKind::KeyVoter => addresses.learn(*id, &node.address),
                        _ => self.finder().net().set_address(*id, &node.address),
                    }
                    judge_calls_of(*id);
                    self.finder().net().note_return(*id);
                    let is_near = view.nodes.get(&self.me).is_some_and(|me| me.zone == node.zone);
                    self.finder().net().set_in_own_zone(*id, is_near);
                }
            }
            self.finder().net().add_joined(changes(&old.nodes, &view.nodes).map(|(id, _)| *id));
            self.finder().set_voters(view.key_voters().collect());
        }
        if !old.thefts.ptr_eq(&view.thefts) || !old.conditions.ptr_eq(&view.conditions) {
            view.thefts.values().flat_map(|it| view.stolen_disks(it)).for_each(judge_calls_of);
        }
        if crate::have_other_pins(&old, &view) {
            crate::take_pins(self.finder().net(), &view);
        }
        for (id, _) in changes(&old.conditions, &view.conditions) {
            self.finder().net().mark(*id, best_score(view.condition(*id)));
        }
        if view.condition(self.me).limp != old.condition(self.me).limp {
            self.log_limp(&view);
        }
        self.show(view);
    }

    pub fn show(&self, view: Arc<ClusterView>) {
        self.view.store(view.clone());
        self.views.send_replace(view);
    }
}

impl Member {
    /// The view of the first of `voters` that has one, for a node that has not registered. It may be old.
    pub async fn peek_view(net: &Net, voters: &[NodeId]) -> Option<ClusterView> {
        let none = Revision::default();
        let fetches = voters.iter().map(|voter| fetch_in_pieces(net, *voter, none, none));
        let mut fetches = FuturesUnordered::from_iter(fetches);
        while let Some(update) = fetches.next().await {
            if let Some(view) = update.and_then(|it| ClusterView::default().updated(&it)) {
                return Some(view);
            }
        }
        None
    }
}

async fn fetch_in_pieces(
    net: &Net,
    source: NodeId,
    have: Revision,
    registered: Revision,
) -> Option<ViewUpdate> {
    let (mut to, mut bytes) = (registered.max(Revision(have.0 + 1)), Vec::new());
    loop {
        let read = ReadViewPiece { have, to, offset: bytes.len() as u64 };
        let piece = net.call(source, read, PIECE_TIMEOUT).await;
        let piece = piece.inspect_err(|error| tracing::warn!(%error, "cannot fetch the view"));
        let piece = piece.ok()??;
        to = piece.to;
        bytes.extend_from_slice(&piece.bytes);
        if piece.is_last {
            return from_marked(&bytes).ok();
        }
    }
}
