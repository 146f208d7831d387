//! Chooses the key nodes for a call.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use keyfall_member::Member;
use keyfall_net::{Ask, Lane, Miss, Net, Request, Score};
use keyfall_proto::keys::{
    AccessSecret, Bulk, CustodianUnwrap, DataKey, Envelope, KeyError, MAX_KEYS_PER_CALL, Mint,
    MintedKey, Secret, Sharers, Unwrap, UnwrapPath, UnwrapReply,
};
use keyfall_types::{ChunkId, KeyVersion, NodeId, Revision, TenantId};
use parking_lot::{Mutex, MutexGuard};

/// A node takes turns among this many key nodes, so that a hedge finds a warm connection.
const NEAR: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// For a chunk's read or write, which does the retrying.
const FOR_A_CHUNK: Ask = Ask {
    name: "keys",
    lane: Lane::Foreground,
    soonest_hedge: Duration::from_millis(10),
    transfer: Duration::ZERO,
    resend_after: CALL_TIMEOUT,
    retries: false,
    limit: CALL_TIMEOUT,
};
pub(crate) const FOR_A_SECRET: Ask = Ask {
    transfer: Duration::ZERO,
    resend_after: Duration::from_millis(700),
    retries: true,
    // Long enough for control to elect a leader and grant key nodes new leases.
    limit: Duration::from_secs(8),
    ..FOR_A_CHUNK
};
const IN_BULK: Ask = Ask {
    name: "keys in bulk",
    lane: Lane::Background,
    soonest_hedge: Duration::from_millis(400),
    transfer: Duration::ZERO,
    resend_after: CALL_TIMEOUT,
    ..FOR_A_SECRET
};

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
    pub net: Net,
    pub member: Member,
    rota: Arc<Mutex<Rota>>,
    /// The keys that were combined from shares, and that no voter has been told of.
    pub uncounted: Arc<Mutex<u64>>,
}

#[derive(Default)]
struct Rota {
    revision: Option<Revision>,
    /// With whether each is up. Starts at a place that depends on this node, to spread the load.
    key_nodes: Vec<(NodeId, bool)>,
    /// The same for those that give shares. Empty if keys are not shared.
    sharers: Vec<(NodeId, bool)>,
    turn: usize,
}

pub(crate) fn too_late() -> KeyError {
    KeyError::Unavailable("no answer in time".into())
}

impl Router {
    pub fn new(net: Net, member: Member) -> Self {
        let router = Self { net, member, rota: Arc::default(), uncounted: Arc::default() };
        let kept = router.clone();
        router.net.keep_links(move || {
            let near = kept.next_turn().into_iter().take(NEAR).filter(|(_, up)| *up);
            near.flat_map(|(node, _)| [(node, Lane::Foreground), (node, Lane::Background)])
                .collect()
        });
        router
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
            true => self.ask(route, |node| self.call(node, Bulk(request.clone()))).await?,
            false => self.ask(route, |node| self.call(node, request.clone())).await?,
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
            let answer = self.ask(route, |node| self.unwrap_at(node, batch, path, route)).await?;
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

    pub async fn secret(&self, access_key: &str) -> Result<Secret, KeyError> {
        let revision = self.member.view().revision;
        let ask = |node| self.call(node, AccessSecret { access_key: access_key.into(), revision });
        self.ask_as(&FOR_A_SECRET, None, ask).await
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

    pub async fn call<T, R>(&self, node: NodeId, request: R) -> Result<T, KeyError>
    where
        R: Request<Reply = Result<T, KeyError>>,
    {
        let failed = |error| KeyError::Unavailable(format!("key node {node}: {error}"));
        self.net.call(node, request, CALL_TIMEOUT).await.map_err(failed)?
    }

    async fn ask<T, Fut>(&self, route: Route, call: impl Fn(NodeId) -> Fut) -> Result<T, KeyError>
    where
        Fut: Future<Output = Result<T, KeyError>>,
    {
        self.ask_as(if route.bulk { &IN_BULK } else { &FOR_A_CHUNK }, route.avoid, call).await
    }

    /// Any answer but `Unavailable` is final, since every key node would give the same.
    async fn ask_as<T, Fut>(
        &self,
        ask: &Ask,
        avoid: Option<NodeId>,
        call: impl Fn(NodeId) -> Fut,
    ) -> Result<T, KeyError>
    where
        Fut: Future<Output = Result<T, KeyError>>,
    {
        let attempt = |node, _| {
            call(node).map(|answer| match answer {
                Err(KeyError::Unavailable(cause)) => Err(Miss::Refused(cause)),
                answer => Ok(answer),
            })
        };
        let nodes = self.candidates(avoid);
        self.net
            .ask(ask, || nodes.clone(), attempt)
            .await
            .unwrap_or_else(|cause| Err(cause.map_or_else(too_late, KeyError::Unavailable)))
    }

    fn candidates(&self, avoid: Option<NodeId>) -> Vec<NodeId> {
        let mut nodes = self.next_turn();
        // A cluster with a single key node has nothing to check it against.
        if nodes.len() > 1 {
            nodes.retain(|(node, _)| Some(*node) != avoid);
        }
        nodes.sort_by_cached_key(
            |(node, up)| if *up { self.net.score(*node) } else { Score::Silent },
        );
        nodes.into_iter().map(|(node, _)| node).collect()
    }

    /// The voters to ask for shares, the best first, and how many must answer. `None` if too few can.
    pub fn sharers(&self) -> Option<(Vec<NodeId>, usize)> {
        let (mut voters, turn) = (self.rota().sharers.clone(), usize::from(rand::random::<u16>()));
        let (first, majority) = (turn.checked_rem(voters.len())?, voters.len() / 2 + 1);
        voters.rotate_left(first);
        voters.sort_by_cached_key(|(voter, up)| {
            (self.net.is_silent(*voter), !up, self.net.rank(*voter))
        });
        let voters = Vec::from_iter(voters.into_iter().map(|(voter, _)| voter));
        (!self.net.is_silent(voters[majority - 1])).then_some((voters, majority))
    }

    /// So that the first reads after a revocation wait for no handshake.
    pub fn keep_links_to_sharers(&self) {
        let router = self.clone();
        self.net.keep_links(move || {
            let up = router.rota().sharers.clone().into_iter().filter(|(_, up)| *up);
            up.map(|(voter, _)| (voter, Lane::Foreground)).collect()
        });
    }

    fn rota(&self) -> MutexGuard<'_, Rota> {
        let view = self.member.view();
        let mut rota = self.rota.lock();
        if rota.revision.replace(view.revision) != Some(view.revision) {
            rota.key_nodes = view.key_nodes().map(|(id, node)| (id, node.up)).collect();
            let home = (self.net.me().0 as usize).checked_rem(rota.key_nodes.len());
            rota.key_nodes.rotate_left(home.unwrap_or(0));
            let sharers = Sharers::of(&view).into_iter().flat_map(|sharers| sharers.0);
            rota.sharers = sharers.map(|(id, ..)| (id, view.is_up(id))).collect();
        }
        rota
    }

    fn next_turn(&self) -> Vec<(NodeId, bool)> {
        let mut rota = self.rota();
        rota.turn += 1;
        let mut nodes = rota.key_nodes.clone();
        let near = nodes.len().min(NEAR);
        nodes[..near].rotate_left(rota.turn.checked_rem(near).unwrap_or(0));
        nodes
    }
}
