//! A node's handle on the network, the same over TLS and in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use keyfall_types::{FormatVersion, NodeId};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::frame::{self, Frame};
use crate::handlers::Handlers;
use crate::health::Health;
use crate::pki::{Identity, PkiError};
use crate::strain::Strains;
use crate::{Lane, Peer, Request, Role, RpcError, memory, tls};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A call that has waited this long has its peer probed, even if nobody asks about that peer.
const SLOW_CALL: Duration = Duration::from_secs(1);

/// Answered by every node, to tell a slow call from a silent peer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

crate::requests! { Ping => (), "net.ping", Foreground, [Storage, Custodian, Key], OPEN_TO_EVICTED; }

/// What the identities of one node have in common.
pub(crate) struct Host {
    pub id: NodeId,
    pub handlers: Handlers,
    pub health: Health,
    pub strains: Strains,
    pub addresses: RwLock<HashMap<NodeId, Arc<str>>>,
    pub stopped: CancellationToken,
    bytes_sent: [AtomicU64; Lane::ALL.len()],
    calls_sent: Mutex<BTreeMap<&'static str, u64>>,
}

impl Host {
    pub fn new(id: NodeId) -> Arc<Self> {
        let handlers = Handlers::default();
        handlers.insert::<Ping>(Box::new(|_, Ping| async {}.boxed()));
        Arc::new(Self {
            id,
            handlers,
            health: Health::default(),
            strains: Strains::default(),
            addresses: RwLock::default(),
            stopped: CancellationToken::new(),
            bytes_sent: Default::default(),
            calls_sent: Mutex::default(),
        })
    }

    /// Runs `task` to its end, unless the node stops first.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let stopped = self.stopped.clone();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                () = stopped.cancelled() => None,
                output = task => Some(output),
            }
        })
    }

    pub fn count_sent(&self, lane: Lane, frame: &Frame) {
        self.bytes_sent[lane as usize].fetch_add(frame.len() as u64, Ordering::Relaxed);
    }

    pub fn stop(&self) {
        self.stopped.cancel();
        self.handlers.clear();
    }
}

#[derive(Clone)]
pub(crate) enum Transport {
    Tls(Arc<tls::Client>),
    Memory(memory::Network),
}

/// Makes and serves calls under one identity. Clones are cheap and share everything.
#[derive(Clone)]
pub struct Net {
    pub(crate) host: Arc<Host>,
    pub(crate) role: Role,
    pub(crate) transport: Transport,
}

impl Net {
    /// Starts serving on `listener`, as the node that `identity` names.
    pub fn listen(listener: TcpListener, identity: Identity) -> Self {
        Self::listen_apart(listener, identity, None)
    }

    /// Given a `load` runtime, it shakes hands there, and serves storage nodes there on every lane but
    /// consensus. However many of those calls wait, Raft and leases do not queue behind them.
    pub fn listen_apart(listener: TcpListener, identity: Identity, load: Option<Handle>) -> Self {
        let Peer { node, role } = identity.peer();
        let host = Host::new(node);
        let client = tls::Client::new(host.clone(), identity);
        host.spawn(tls::serve(host.clone(), listener, client.watch_identity(), load));
        Self { host, role, transport: Transport::Tls(client) }
    }

    /// A second identity to call with. It shares addresses, handlers and health with this one.
    #[must_use]
    pub fn with_identity(&self, identity: Identity) -> Self {
        let role = identity.peer().role;
        let transport = match &self.transport {
            Transport::Tls(_) => Transport::Tls(tls::Client::new(self.host.clone(), identity)),
            Transport::Memory(network) => Transport::Memory(network.clone()),
        };
        Self { host: self.host.clone(), role, transport }
    }

    /// Switches to a renewed certificate or trust bundle. Calls under way finish, but callers that
    /// the new bundle does not trust are disconnected.
    pub fn reload(&self, identity: Identity) -> Result<(), PkiError> {
        let expected = Peer { node: self.me(), role: self.role };
        if identity.peer() != expected {
            return Err(PkiError::WrongHolder { expected, found: identity.peer() });
        }
        if let Transport::Tls(client) = &self.transport {
            client.reload(identity);
        }
        Ok(())
    }

    /// The identity in use now. A `Net` in memory has none.
    pub fn identity(&self) -> Option<Identity> {
        match &self.transport {
            Transport::Tls(client) => Some(client.watch_identity().borrow().clone()),
            Transport::Memory(_) => None,
        }
    }

    /// Closes every connection, aborts running handlers and drops them all.
    pub fn shutdown(&self) {
        self.host.stop();
    }

    pub fn me(&self) -> NodeId {
        self.host.id
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Records where `node` listens, as `host:port`.
    pub fn set_address(&self, node: NodeId, address: impl AsRef<str>) {
        self.host.addresses.write().insert(node, address.as_ref().into());
    }

    /// Serves `R` from now on, in place of any earlier handler. Each call runs in its own task, to
    /// its end even if the caller goes away. `handler` itself must return its future at once.
    pub fn handle<R, F, Fut>(&self, handler: F)
    where
        R: Request,
        F: Fn(Peer, R) -> Fut + Send + Sync + 'static,
        Fut: Future<Output = R::Reply> + Send + 'static,
    {
        self.host.handlers.insert(Box::new(move |peer, request: R| handler(peer, request).boxed()));
    }

    /// An evicted node's certificates stay valid, but only [`Request::OPEN_TO_EVICTED`] calls work.
    pub fn set_evicted(&self, node: NodeId, evicted: bool) {
        self.host.handlers.set_evicted(node, evicted);
    }

    pub fn is_evicted(&self, node: NodeId) -> bool {
        self.host.handlers.is_evicted(node)
    }

    /// From the first call on, a node that was never named here is treated like an evicted one.
    pub fn add_joined(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.host.handlers.add_joined(nodes);
    }

    /// Tells `observer` of each call that is refused for who made it: the caller, method and error.
    pub fn on_forbidden(
        &self,
        observer: impl Fn(Peer, &'static str, &RpcError) + Send + Sync + 'static,
    ) {
        self.host.handlers.observe_refusals(Arc::new(observer));
    }

    /// Calls `to`, once. If the future is dropped, the handler may or may not run.
    pub async fn call<R: Request>(
        &self,
        to: NodeId,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, RpcError> {
        if self.host.stopped.is_cancelled() {
            // A caller that retries at once must not starve the runtime.
            tokio::time::sleep(Duration::from_millis(1)).await;
            return Err(RpcError::Unreachable("this node has stopped".into()));
        }
        // Other lanes carry long polls and bulk work, which say nothing about latency.
        let timed = R::LANE == Lane::Foreground && R::METHOD != Ping::METHOD;
        let mut stopwatch = timed.then(|| Stopwatch::start(&self.host.health, to));
        let reply = if to == self.me() {
            self.call_self(request, timeout).await
        } else {
            *self.host.calls_sent.lock().entry(R::METHOD).or_default() += 1;
            let (version, payload) = self.exchange(to, request, timeout).await?;
            version.coding(|| frame::decode_reply::<R>(&payload))
        };
        if let Some(stopwatch) = &mut stopwatch {
            stopwatch.answered = reply.is_ok();
        }
        reply
    }

    async fn call_self<R: Request>(
        &self,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, RpcError> {
        let caller = Peer { node: self.me(), role: self.role };
        let running = self.host.spawn(self.host.handlers.serve_typed(caller, request)?);
        let ended = tokio::time::timeout(timeout, running).await.map_err(|_| RpcError::Timeout)?;
        ended.ok().flatten().ok_or(RpcError::Broken)
    }

    async fn exchange<R: Request>(
        &self,
        to: NodeId,
        request: R,
        timeout: Duration,
    ) -> Result<(FormatVersion, Bytes), RpcError> {
        let encode = |version: FormatVersion| {
            let frame = version.coding(|| Frame::request(request));
            frame.inspect(|frame| self.host.count_sent(R::LANE, frame))
        };
        self.host.health.asked(to);
        let mut reply = std::pin::pin!(async {
            match &self.transport {
                Transport::Tls(client) => client.exchange(to, R::LANE, encode).await,
                Transport::Memory(network) => {
                    let version = FormatVersion::NEWEST;
                    Ok((version, network.exchange(self, to, R::LANE, encode(version)?).await?))
                }
            }
        });
        let mut result = tokio::time::timeout(timeout.min(SLOW_CALL), &mut reply).await;
        if result.is_err() && timeout > SLOW_CALL {
            self.is_suspect(to);
            result = tokio::time::timeout(timeout - SLOW_CALL, reply).await;
        }
        let result = result.unwrap_or(Err(RpcError::Timeout));
        match result {
            Ok(_) => self.host.health.answered(to),
            Err(RpcError::Malformed(_)) => {}
            Err(_) => self.host.health.failed(to),
        }
        result
    }

    /// Whether `node` lately refused, broke off or timed out a call, or has gone silent. Asking
    /// sends a suspect node a probe now and then, so it recovers without real calls paying for it.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        let peers = self.host.addresses.read().len();
        let verdict = self.host.health.judge(node, peers);
        if verdict.probe {
            let net = self.clone();
            self.host.spawn(async move {
                // The outcome lands in `health`, like that of any call.
                let _ = net.call(node, Ping, PROBE_TIMEOUT).await;
                net.host.health.probed(node);
            });
        }
        verdict.suspect
    }

    /// The smoothed time that foreground calls to `node` take. Zero if there were none.
    pub fn latency(&self, node: NodeId) -> Duration {
        self.host.health.latency(node)
    }

    /// The share of its work that `node` should be spared where others can do it, from 0 to under 1.
    pub fn relief(&self, node: NodeId) -> f64 {
        self.host.strains.relief(node)
    }

    /// Calls that this node has made to others, by method.
    pub fn calls_sent(&self) -> BTreeMap<&'static str, u64> {
        self.host.calls_sent.lock().clone()
    }

    /// Bytes of requests and replies that this node has sent to others on `lane`.
    pub fn bytes_sent(&self, lane: Lane) -> u64 {
        self.host.bytes_sent[lane as usize].load(Ordering::Relaxed)
    }
}

/// Records a call's duration when dropped, so that the loser of a hedge counts too.
struct Stopwatch<'a> {
    health: &'a Health,
    node: NodeId,
    started: Instant,
    answered: bool,
}

impl<'a> Stopwatch<'a> {
    fn start(health: &'a Health, node: NodeId) -> Self {
        Self { health, node, started: Instant::now(), answered: false }
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        self.health.sample(self.node, self.started.elapsed(), self.answered);
    }
}
