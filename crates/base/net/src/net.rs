//! A node's handle on the network, the same over TLS and in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use keyfall_types::{FormatVersion, NodeId, Revision, Timestamp};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ask::Asking;
use crate::disks::{Attachment, Disks, Ends};
use crate::frame::{Frame, Payload};
use crate::handlers::Handlers;
use crate::message::{Exchange, Kind, Message};
use crate::peers::{FailedPeer, PROBE_AFTER, Peers, Rank, Score};
use crate::pki::{Identity, Pin, PkiError};
use crate::shed::{Deadline, Shedder};
use crate::stages::Stages;
use crate::stalls::{StallMeter, Stalls};
use crate::{Lane, Peer, Request, Role, RpcError, tls};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A call that has waited this long has its peer probed, even if nobody asks about that peer.
const SLOW_CALL: Duration = Duration::from_secs(1);

/// An empty message counts as this much traffic, since it costs CPU too.
const MESSAGE_COST_BYTES: u64 = 4096;

/// Differences in time below this say nothing about a peer.
const TIME_NOISE: Duration = Duration::from_millis(2);

/// Answered by every node, to tell a slow call from a silent peer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

crate::requests! { Ping => (), "net.ping", Foreground, [Storage, Custodian, Key], OPEN_TO_ANY_HOST; }

/// What the identities of one node have in common, or of one of its disks.
pub(crate) struct Host {
    pub id: NodeId,
    pub handlers: Handlers,
    pub peers: Peers,
    pub asking: Asking,
    stages: Stages,
    pub shedder: Shedder,
    stall_meter: Mutex<StallMeter>,
    started: Instant,
    pub addresses: RwLock<HashMap<NodeId, Arc<str>>>,
    pub stopped: CancellationToken,
    counts: Arc<Counts>,
    pub disks: Disks,
    pub attachment: Option<Attachment>,
}

/// Of the whole node.
#[derive(Default)]
struct Counts {
    bytes_sent: [AtomicU64; Lane::ALL.len()],
    traffic: AtomicU64,
    methods: Mutex<BTreeMap<&'static str, Method>>,
}

/// This node's calls of one kind to others.
#[derive(Default)]
struct Method {
    sent: u64,
    usual_time: Duration,
}

impl Host {
    pub fn new(id: NodeId) -> Arc<Self> {
        Self::with(id, None)
    }

    pub fn with(id: NodeId, attachment: Option<Attachment>) -> Arc<Self> {
        let handlers = Handlers::default();
        handlers.insert::<Ping>(Box::new(|_, Ping| async {}.boxed()));
        Arc::new(Self {
            id,
            handlers,
            peers: Peers::default(),
            asking: Asking::default(),
            stages: Stages::default(),
            shedder: Shedder::default(),
            stall_meter: Mutex::default(),
            // A server compares the deadlines of all calls on a connection, so they need one clock.
            started: attachment.as_ref().map_or_else(Instant::now, |it| it.node.started),
            addresses: RwLock::default(),
            stopped: CancellationToken::new(),
            counts: attachment.as_ref().map(|it| it.node.counts.clone()).unwrap_or_default(),
            disks: Disks::default(),
            attachment,
        })
    }

    /// Runs `task` to its end, unless the node stops first.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        let stopped = self.stopped.clone();
        // A runtime that has closed drops the task at once. Inside `tokio::spawn` that panics if the
        // task owns a pool of threads.
        let runtime =
            self.attachment.as_ref().map_or_else(Handle::current, |it| it.runtime.clone());
        runtime.spawn(async move {
            tokio::select! {
                biased;
                () = stopped.cancelled() => None,
                output = task => Some(output),
            }
        })
    }

    pub fn count_sent(&self, lane: Lane, frame: &Frame) {
        self.counts.bytes_sent[lane as usize].fetch_add(frame.len() as u64, Ordering::Relaxed);
        self.counts.traffic.fetch_add(frame.len() as u64 + MESSAGE_COST_BYTES, Ordering::Relaxed);
    }

    /// A call that was due at `due` has just been read.
    pub fn note_arrival(&self, lane: Lane, bytes: usize, due: Instant) {
        if StallMeter::counts(lane, bytes) {
            self.stall_meter.lock().note_call(due - self.started, self.started.elapsed());
        }
    }

    pub fn stop(&self) {
        self.stopped.cancel();
        self.handlers.clear();
    }
}

#[derive(Clone)]
pub(crate) enum Transport {
    Tls(Arc<tls::Client>),
    #[cfg(feature = "memory")]
    Memory(crate::memory::Network),
}

impl Transport {
    #[cfg_attr(not(feature = "memory"), expect(clippy::unnecessary_wraps))]
    pub(crate) fn tls(&self) -> Option<&Arc<tls::Client>> {
        match self {
            Self::Tls(client) => Some(client),
            #[cfg(feature = "memory")]
            Self::Memory(_) => None,
        }
    }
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

    /// A second identity to call with. It shares addresses, handlers and scores with this one.
    #[must_use]
    pub fn with_identity(&self, identity: Identity) -> Self {
        let role = identity.peer().role;
        let transport = match self.transport.tls() {
            Some(_) => Transport::Tls(tls::Client::new(self.host.clone(), identity)),
            None => self.transport.clone(),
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
        if let Some(client) = self.transport.tls() {
            client.reload(identity);
        }
        Ok(())
    }

    /// The identity in use now. A `Net` in memory has none.
    pub fn identity(&self) -> Option<Identity> {
        self.transport.tls().map(|client| client.watch_identity().borrow().clone())
    }

    /// Closes every connection, aborts running handlers and drops them all.
    pub fn shutdown(&self) {
        self.host.stop();
    }

    pub fn me(&self) -> NodeId {
        self.host.id
    }

    pub fn stages(&self) -> &Stages {
        &self.host.stages
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Records where `node` listens, as `host:port`.
    pub fn set_address(&self, node: NodeId, address: impl AsRef<str>) {
        self.host.addresses.write().insert(node, address.as_ref().into());
    }

    /// Serves `R` from now on, in place of any earlier handler. A call that has expired or is shed
    /// never starts. Any other runs to its end even if the caller goes away, and holds up no other.
    /// `handler` itself must return its future at once.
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

    /// Takes the pins of a view, unless it has those of a later one. A node without a pin may be on any host.
    pub fn set_pins(&self, revision: Revision, pins: impl IntoIterator<Item = (NodeId, Pin)>) {
        self.host.handlers.pins.set(revision, pins.into_iter().collect());
    }

    /// This node has heard from control at `time`, by control's clock. See [`Pin::admits`].
    pub fn confirm_pins(&self, time: Timestamp) {
        self.host.handlers.pins.confirm(time);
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
        let mut exchange = Exchange::new(request);
        self.send(to, &mut exchange, timeout).await?;
        Ok(exchange.into_reply())
    }

    /// The box keeps the transport's future from being compiled again in every caller.
    fn send<'a>(
        &'a self,
        to: NodeId,
        message: &'a mut dyn Message,
        timeout: Duration,
    ) -> BoxFuture<'a, Result<(), RpcError>> {
        Box::pin(self.send_and_score(to, message, timeout))
    }

    async fn send_and_score(
        &self,
        to: NodeId,
        message: &mut dyn Message,
        timeout: Duration,
    ) -> Result<(), RpcError> {
        let Kind { method, lane, .. } = message.kind();
        if self.host.stopped.is_cancelled() {
            // A caller that retries at once must not starve the runtime.
            tokio::time::sleep(Duration::from_millis(1)).await;
            return Err(RpcError::Unreachable("this node has stopped".into()));
        }
        if to == self.me() {
            return self.call_here(&self.host, message, timeout).await;
        }
        self.host.counts.methods.lock().entry(method).or_default().sent += 1;
        // Other lanes carry long polls and bulk work, which say nothing about latency.
        let timed = lane == Lane::Foreground && method != Ping::METHOD;
        let mut stopwatch = timed.then(|| Stopwatch::start(&self.host, to, method));
        let reply = match self.host.attachment.as_ref().filter(|it| it.node.id.node() == to.node())
        {
            Some(Attachment { node, .. }) => {
                let call = async {
                    self.call_here(&*node.disk(to.disk().number())?, message, timeout).await
                };
                call.await.inspect(|_| self.host.peers.answered(to))
            }
            None => {
                let (version, payload) = self.exchange(to, message, timeout).await?;
                let reply = version.coding(|| message.decode_reply(&payload.0));
                self.host.counts.traffic.fetch_add(payload.0.len() as u64, Ordering::Relaxed);
                reply
            }
        };
        match (&reply, &mut stopwatch) {
            // The node is there, but that disk is not.
            (Err(RpcError::Unreachable(_) | RpcError::Broken | RpcError::Timeout), _) => {
                self.host.peers.failed(to);
            }
            (Err(_), Some(_)) => self.note_refusal(to),
            (Ok(()), Some(stopwatch)) => stopwatch.answered = true,
            (_, None) => {}
        }
        reply
    }

    async fn call_here(
        &self,
        server: &Host,
        message: &mut dyn Message,
        timeout: Duration,
    ) -> Result<(), RpcError> {
        let caller = Peer { node: self.me(), role: self.role };
        // A disk's handlers run on its own threads.
        let is_brief = message.kind().is_brief && server.attachment.is_none();
        if is_brief {
            // A caller that calls again at once must not starve the runtime.
            tokio::task::coop::consume_budget().await;
        }
        let mut reply = message.serve(&server.handlers, caller)?;
        if is_brief && let Some(reply) = (&mut reply).now_or_never() {
            message.take_reply(reply);
            return Ok(());
        }
        let running = server.spawn(reply);
        let ended = tokio::time::timeout(timeout, running).await.map_err(|_| RpcError::Timeout)?;
        message.take_reply(ended.ok().flatten().ok_or(RpcError::Broken)?);
        Ok(())
    }

    async fn exchange(
        &self,
        to: NodeId,
        message: &mut dyn Message,
        timeout: Duration,
    ) -> Result<(FormatVersion, Payload), RpcError> {
        let kind = message.kind();
        let began = Instant::now();
        let disks = Ends { from: self.me().disk().number(), to: to.disk().number() };
        #[cfg_attr(not(feature = "memory"), expect(unused_mut))]
        let mut encode = |version: FormatVersion| {
            let left = timeout.saturating_sub(began.elapsed()).as_millis();
            let sent_ms = self.host.started.elapsed().as_millis() as u64;
            let deadline = Deadline { sent_ms, left_ms: left.try_into().unwrap_or(u64::MAX) };
            let frame = version.coding(|| message.encode(deadline, disks));
            frame.inspect(|frame| self.host.count_sent(kind.lane, frame))
        };
        self.host.peers.asked(to);
        let mut reply = std::pin::pin!(async {
            match &self.transport {
                Transport::Tls(client) => client.exchange(&self.host, to, kind, encode).await,
                #[cfg(feature = "memory")]
                Transport::Memory(network) => {
                    let version = FormatVersion::NEWEST;
                    let reply = network.exchange(self, to, kind.lane, encode(version)?).await?;
                    Ok((version, Payload(reply)))
                }
            }
        });
        let mut result = tokio::time::timeout(timeout.min(SLOW_CALL), &mut reply).await;
        if result.is_err() && timeout > SLOW_CALL {
            self.score(to);
            result = tokio::time::timeout(timeout - SLOW_CALL, reply).await;
        }
        let result = result.unwrap_or(Err(RpcError::Timeout));
        match result {
            Ok(_) => self.host.peers.answered(to),
            Err(RpcError::Malformed(_)) => {}
            Err(_) => self.host.peers.failed(to),
        }
        result
    }

    /// Asking sends a silent node a probe now and then, so it recovers without real calls paying for it.
    pub fn score(&self, node: NodeId) -> Score {
        let (score, probe) = self.host.peers.judge(node);
        if probe {
            let net = self.clone();
            self.host.spawn(async move {
                // The outcome lands in the score, like that of any call.
                let outcome = net.call(node, Ping, PROBE_TIMEOUT).await;
                net.host.peers.probed(node, matches!(outcome, Err(RpcError::Timeout)));
            });
        }
        score
    }

    /// By score, then this node, then this node's zone.
    pub fn rank(&self, node: NodeId) -> Rank {
        self.host.peers.rank(node, self.score(node), node.node() != self.me().node())
    }

    /// What the calls to this node have waited. `None` if it gets too few to tell.
    pub fn stalls(&self) -> Option<Stalls> {
        self.host.stall_meter.lock().stalls(self.host.started.elapsed())
    }

    pub fn set_in_own_zone(&self, node: NodeId, is_in_own_zone: bool) {
        self.host.peers.set_in_own_zone(node, is_in_own_zone);
    }

    /// Whether a process of that node answers, even one that has yet to start or join.
    pub async fn is_running(&self, node: NodeId, limit: Duration) -> bool {
        self.call(node, Ping, limit).await.is_ok()
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.score(node) == Score::Silent
    }

    /// Whether it has left a probe unanswered until that gave up. A call would only lengthen its queue.
    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.is_silent(node) && self.host.peers.is_stalled(node)
    }

    /// Tells a peer that has stopped from one that works on a long call.
    pub async fn until_silent(&self, node: NodeId) {
        loop {
            self.check_on(node);
            tokio::time::sleep(PROBE_AFTER).await;
            if self.is_silent(node) {
                return;
            }
        }
    }

    /// How many of this node's foreground calls `node` has answered.
    pub fn answers_from(&self, node: NodeId) -> u64 {
        self.host.peers.timed_answers(node)
    }

    /// Has `node` probed when it is next judged, unless it answers a call before that.
    pub fn check_on(&self, node: NodeId) {
        self.host.peers.asked(node);
    }

    /// `node` answered, but would not do the work.
    pub fn note_refusal(&self, node: NodeId) {
        self.host.peers.refused(node);
    }

    /// Takes control's word that `node` deserves no better score than `best`.
    pub fn mark(&self, node: NodeId, best: Score) {
        self.host.peers.mark(node, best);
    }

    pub fn failed_peers(&self) -> Vec<FailedPeer> {
        self.host.peers.all_failed()
    }

    /// `node` has been away, so its failures until now say nothing of the link to it.
    pub fn note_return(&self, node: NodeId) {
        self.host.peers.forgive(node);
    }

    /// A count of the work that messages have made so far, in bytes.
    pub fn traffic(&self) -> u64 {
        self.host.counts.traffic.load(Ordering::Relaxed)
    }

    pub(crate) fn has_link(&self, node: NodeId, lane: Lane) -> bool {
        node.node() == self.me().node()
            || self.transport.tls().is_none_or(|client| client.has_link(node, lane))
    }

    /// Calls that this node has made to others, by method.
    pub fn calls_sent(&self) -> BTreeMap<&'static str, u64> {
        self.host.counts.methods.lock().iter().map(|(name, method)| (*name, method.sent)).collect()
    }

    /// Bytes of requests and replies that this node has sent to others on `lane`.
    pub fn bytes_sent(&self, lane: Lane) -> u64 {
        self.host.counts.bytes_sent[lane as usize].load(Ordering::Relaxed)
    }
}

/// Records a call's duration when dropped, so that the loser of a hedge counts too.
struct Stopwatch<'a> {
    host: &'a Host,
    node: NodeId,
    method: &'static str,
    started: Instant,
    answered: bool,
}

impl<'a> Stopwatch<'a> {
    fn start(host: &'a Host, node: NodeId, method: &'static str) -> Self {
        Self { host, node, method, started: Instant::now(), answered: false }
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let took = self.started.elapsed();
        let usual = {
            let mut methods = self.host.counts.methods.lock();
            let Method { sent, usual_time } = methods.entry(self.method).or_default();
            if self.answered {
                let weight = (*sent).clamp(1, 64) as u32;
                *usual_time = (*usual_time * (weight - 1) + took) / weight;
            }
            *usual_time
        };
        self.host.peers.sample(self.node, took.div_duration_f32(usual + TIME_NOISE), self.answered);
    }
}
