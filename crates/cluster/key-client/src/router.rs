//! Chooses key nodes for a call, hedges between them, and retries until one answers.

use std::sync::Arc;
use std::time::Duration;

use keyfall_member::Member;
use keyfall_net::{Net, Patience, Request, hedge};
use keyfall_proto::keys::{
    AccessSecret, Bulk, CustodianUnwrap, DataKey, Envelope, KeyError, MAX_KEYS_PER_CALL, Mint,
    MintedKey, Secret, Unwrap, UnwrapPath, UnwrapReply,
};
use keyfall_types::{Backoff, ChunkId, KeyVersion, NodeId, Revision, TenantId};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::allowance::Allowance;

/// A node takes turns among this many key nodes, so that a hedge finds a warm connection.
const NEAR: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Long enough for control to elect a leader and grant key nodes new leases.
const PATIENCE: Duration = Duration::from_secs(8);
const LEAST_HEDGE: Duration = Duration::from_millis(20);
const NOTABLY_SLOWER: Duration = Duration::from_millis(8);
const MOST_HEDGE: Duration = Duration::from_millis(250);
const MOST_BULK_HEDGE: Duration = Duration::from_secs(2);
const FIRST_ROUND: Duration = Duration::from_millis(700);
const BACKOFF: Backoff = Backoff::between(Duration::from_millis(5), Duration::from_millis(200));

#[derive(Clone, Copy)]
pub(crate) struct Route {
    /// On the background lane, and slow to hedge.
    pub bulk: bool,
    /// The key node that made what is being checked (rule 2).
    pub avoid: Option<NodeId>,
}

impl Route {
    pub const FOREGROUND: Self = Self { bulk: false, avoid: None };
    pub const BULK: Self = Self { bulk: true, avoid: None };
}

#[derive(Clone)]
pub(crate) struct Router {
    net: Net,
    pub member: Member,
    rota: Arc<Mutex<Rota>>,
    foreground_calls: Arc<Calls>,
    bulk_calls: Arc<Calls>,
}

/// What the calls of one kind share.
struct Calls {
    patience: Patience,
    further_attempts: Allowance,
}

impl Calls {
    fn hedged_between(soonest: Duration, latest: Duration) -> Arc<Self> {
        let patience = Patience::between(soonest, latest);
        Arc::new(Self { patience, further_attempts: Allowance::default() })
    }
}

#[derive(Default)]
struct Rota {
    revision: Option<Revision>,
    /// With whether each is up. Starts at a place that depends on this node, to spread the load.
    key_nodes: Vec<(NodeId, bool)>,
    turn: usize,
}

impl Router {
    pub fn new(net: Net, member: Member) -> Self {
        let foreground_calls = Calls::hedged_between(LEAST_HEDGE, MOST_HEDGE);
        let bulk_calls = Calls::hedged_between(MOST_HEDGE, MOST_BULK_HEDGE);
        Self { net, member, rota: Arc::default(), foreground_calls, bulk_calls }
    }

    /// All the keys come from one key node, under one version.
    pub async fn mint(
        &self,
        tenant: TenantId,
        chunks: Vec<ChunkId>,
        route: Route,
    ) -> Result<Vec<MintedKey>, KeyError> {
        let view = self.member.view();
        let at_least = view.tenants.get(&tenant).map_or(KeyVersion::FIRST, |tenant| tenant.active);
        let request = Mint { tenant, chunks, at_least, revision: view.revision };
        let minted = match route.bulk {
            true => self.persist(route, |node| self.call(node, Bulk(request.clone()))).await?,
            false => self.persist(route, |node| self.call(node, request.clone())).await?,
        };
        if minted.keys.first().is_some_and(|key| key.version > at_least) {
            self.member.catch_up(minted.revision).await;
        }
        Ok(minted.keys)
    }

    pub async fn unwrap(
        &self,
        envelopes: &[Envelope],
        path: UnwrapPath,
        route: Route,
    ) -> Result<Vec<Result<DataKey, KeyError>>, KeyError> {
        let mut keys = Vec::with_capacity(envelopes.len());
        for batch in envelopes.chunks(MAX_KEYS_PER_CALL) {
            let answer =
                self.persist(route, |node| self.unwrap_at(node, batch, path, route)).await?;
            // The caller's next step depends on the state that the key node saw.
            if answer
                .keys
                .iter()
                .any(|key| matches!(key, Err(KeyError::Revoked | KeyError::Destroyed)))
            {
                self.member.catch_up(answer.revision).await;
            }
            keys.extend(answer.keys);
        }
        Ok(keys)
    }

    /// The smoothed time that a foreground call takes.
    pub fn usual_time(&self) -> Duration {
        self.foreground_calls.patience.usual()
    }

    pub async fn secret(&self, access_key: &str) -> Result<Secret, KeyError> {
        let revision = self.member.view().revision;
        let ask = |node| self.call(node, AccessSecret { access_key: access_key.into(), revision });
        self.persist(Route::FOREGROUND, ask).await
    }

    async fn unwrap_at(
        &self,
        node: NodeId,
        envelopes: &[Envelope],
        path: UnwrapPath,
        route: Route,
    ) -> UnwrapReply {
        let unwrap =
            Unwrap { envelopes: envelopes.to_vec(), revision: self.member.view().revision };
        match (path, route.bulk) {
            (UnwrapPath::Routine, false) => self.call(node, unwrap).await,
            (UnwrapPath::Routine, true) => self.call(node, Bulk(unwrap)).await,
            (UnwrapPath::Custodian(purpose), false) => {
                self.call(node, CustodianUnwrap { unwrap, purpose }).await
            }
            (UnwrapPath::Custodian(purpose), true) => {
                self.call(node, Bulk(CustodianUnwrap { unwrap, purpose })).await
            }
        }
    }

    async fn call<T, R>(&self, node: NodeId, request: R) -> Result<T, KeyError>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        let failed = |error| KeyError::Unavailable(format!("key node {node}: {error}"));
        self.net.call(node, request, CALL_TIMEOUT).await.map_err(failed)?
    }

    /// Any answer but `Unavailable` is final, since every key node would give the same.
    async fn persist<T, Fut>(
        &self,
        route: Route,
        ask: impl Fn(NodeId) -> Fut,
    ) -> Result<T, KeyError>
    where
        Fut: Future<Output = Result<T, KeyError>>,
    {
        let started = Instant::now();
        let calls = if route.bulk { &self.bulk_calls } else { &self.foreground_calls };
        let (mut backoff, mut has_asked) = (BACKOFF, false);
        loop {
            let delay = calls.patience.limit();
            let attempt = |node| {
                let (is_further, answer) = (std::mem::replace(&mut has_asked, true), ask(node));
                async move {
                    if is_further {
                        calls.further_attempts.spend(self.nodes_per_key_node()).await;
                    }
                    let asked = Instant::now();
                    match answer.await {
                        Err(KeyError::Unavailable(cause)) => Err(cause),
                        answer => Ok((answer, asked.elapsed())),
                    }
                }
            };
            // If the others refuse for a moment, a frozen node must not hold up the next round.
            let limit = started.elapsed().max(FIRST_ROUND).max(delay * 3);
            // A new connection takes about as long as a hedge waits. When a revocation has every node
            // connect at once, hedging through all key nodes would multiply the handshakes.
            let most = if backoff.is_at_first() { NEAR } else { usize::MAX };
            let candidates = self.candidates(route.avoid).into_iter().take(most);
            let round = timeout(limit, hedge(candidates, delay, attempt));
            let causes = match round.await {
                Ok(Ok((answer, took))) => {
                    calls.patience.record(took);
                    return answer;
                }
                Ok(Err(causes)) => causes.join("; "),
                Err(_) => "no answer in time".into(),
            };
            if started.elapsed() >= PATIENCE {
                return Err(KeyError::Unavailable(causes));
            }
            sleep(backoff.next_pause()).await;
        }
    }

    fn nodes_per_key_node(&self) -> u32 {
        self.member.view().nodes.len().div_ceil(self.rota.lock().key_nodes.len().max(1)) as u32
    }

    /// The key nodes in the order to try: silent and slow ones last.
    fn candidates(&self, avoid: Option<NodeId>) -> Vec<NodeId> {
        let mut nodes = self.next_turn();
        // A cluster with a single key node has nothing to check it against.
        if nodes.len() > 1 {
            nodes.retain(|(node, _)| Some(*node) != avoid);
        }
        let mut judged: Vec<_> = (nodes.into_iter())
            .map(|(node, up)| (node, !up || self.net.is_suspect(node), self.net.latency(node)))
            .collect();
        let measured = judged.iter().filter(|(_, silent, latency)| !silent && !latency.is_zero());
        let least = measured.take(NEAR).map(|(.., latency)| *latency).min().unwrap_or_default();
        judged.sort_by_key(|(_, silent, latency)| (*silent, *latency > least * 3 + NOTABLY_SLOWER));
        judged.into_iter().map(|(node, ..)| node).collect()
    }

    fn next_turn(&self) -> Vec<(NodeId, bool)> {
        let view = self.member.view();
        let mut rota = self.rota.lock();
        if rota.revision.replace(view.revision) != Some(view.revision) {
            rota.key_nodes = view.key_nodes().map(|(id, node)| (id, node.up)).collect();
            let home = (self.net.me().0 as usize).checked_rem(rota.key_nodes.len());
            rota.key_nodes.rotate_left(home.unwrap_or(0));
        }
        rota.turn += 1;
        let mut nodes = rota.key_nodes.clone();
        let near = nodes.len().min(NEAR);
        nodes[..near].rotate_left(rota.turn.checked_rem(near).unwrap_or(0));
        nodes
    }
}
