//! One outgoing connection, and the calls that wait on it.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use keyfall_types::{FormatVersion, NodeId};
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{Notify, SetOnce, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::greeting::Greeting;
use super::halves::split;
use super::resolve::Resolver;
use super::socket::{Pulse, Socket};
use super::stream::{SendQueue, Writer, read_frame};
use super::{
    HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, MAX_CALLS_PER_CONNECTION, WRITE_BATCH_BYTES, first_when_woken,
};
use crate::disks::Ends;
use crate::frame::{Frame, Payload};
use crate::net::{Host, Ping};
use crate::peers::Peers;
use crate::pki::{self, Identity, Shown};
use crate::{Lane, RpcError};

/// Long enough for one repeated SYN. After that, starting again beats the kernel's back-off.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failed attempt to connect, calls fail at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that leaves a ping unanswered for this many intervals is a black hole.
const SILENT_INTERVALS: u32 = 4;
/// No call has this id, so nobody waits for its reply.
pub(super) const PING_ID: u64 = 0;

type Reply = Result<Payload, RpcError>;

pub(super) struct Route {
    pub node: NodeId,
    pub lane: Lane,
    pub address: Arc<str>,
}

enum State {
    Open { last_id: u64, waiting: HashMap<u64, oneshot::Sender<Reply>> },
    Closed { error: RpcError, reopen_at: Instant },
}

pub(super) struct Link {
    pub route: Route,
    state: Mutex<State>,
    /// Known once the link has connected.
    greeted: SetOnce<(FormatVersion, Shown)>,
    send_queue: SendQueue,
    pulse: Pulse,
    /// The pulse when the latest call began.
    asked_at_pulse: Mutex<u64>,
    used: Notify,
    disowned: Notify,
}

/// A call's place on a link, given up when dropped.
pub(super) struct Call {
    link: Arc<Link>,
    id: u64,
    reply: oneshot::Receiver<Reply>,
}

impl Call {
    pub async fn greeted(&mut self) -> Result<(FormatVersion, Shown), RpcError> {
        tokio::select! {
            biased;
            greeted = self.link.greeted.wait() => Ok(*greeted),
            closed = &mut self.reply => Err(closed.ok().and_then(Result::err).unwrap_or(RpcError::Broken)),
        }
    }

    /// Closes the link, since a new one may reach the node's own host, or be shown more.
    pub fn disown_server(self) -> RpcError {
        let Route { node, address, .. } = &self.link.route;
        let error = RpcError::Unreachable(format!("{address} lacks the host key of node {node}"));
        self.link.close(error.clone(), RECONNECT_DELAY);
        self.link.disowned.notify_one();
        error
    }

    pub async fn finish(mut self, request: Frame) -> Reply {
        self.link.send_queue.send(request.with_id(self.id)).await;
        (&mut self.reply).await.unwrap_or(Err(RpcError::Broken))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.take_waiter(self.id);
    }
}

/// Fails a link's calls however its task ends, also when the node stops.
struct CloseOnDrop(Arc<Link>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close(RpcError::Broken, Duration::ZERO);
    }
}

impl Link {
    /// Starts connecting, with a first call waiting.
    pub fn open(
        host: &Arc<Host>,
        resolver: Resolver,
        route: Route,
        identity: Identity,
    ) -> (Arc<Self>, Call) {
        let (send_queue, writer) = SendQueue::new();
        let link = Arc::new(Self {
            route,
            state: Mutex::new(State::Open { last_id: PING_ID, waiting: HashMap::new() }),
            greeted: SetOnce::new(),
            send_queue,
            pulse: Pulse::default(),
            asked_at_pulse: Mutex::new(0),
            used: Notify::new(),
            disowned: Notify::new(),
        });
        let call = link.begin().and_then(Result::ok).expect("a new link is open and empty");
        let (guard, owner) = (CloseOnDrop(link.clone()), host.clone());
        host.spawn(async move { guard.0.run(&owner.peers, &resolver, writer, identity).await });
        (link, call)
    }

    /// Returns `None` if the link has closed and a new one may be opened.
    pub fn begin(self: &Arc<Self>) -> Option<Result<Call, RpcError>> {
        match &mut *self.state.lock() {
            State::Closed { error, reopen_at } => {
                (Instant::now() < *reopen_at).then(|| Err(error.clone()))
            }
            State::Open { waiting, .. } if waiting.len() >= MAX_CALLS_PER_CONNECTION => {
                Some(Err(RpcError::Overloaded))
            }
            State::Open { last_id, waiting } => {
                let (sender, reply) = oneshot::channel();
                *last_id += 1;
                waiting.insert(*last_id, sender);
                *self.asked_at_pulse.lock() = self.pulse.count();
                self.used.notify_one();
                Some(Ok(Call { link: self.clone(), id: *last_id, reply }))
            }
        }
    }

    pub fn is_connected(&self) -> bool {
        self.greeted.initialized() && matches!(&*self.state.lock(), State::Open { .. })
    }

    fn take_waiter(&self, id: u64) -> Option<oneshot::Sender<Reply>> {
        match &mut *self.state.lock() {
            State::Open { waiting, .. } => waiting.remove(&id),
            State::Closed { .. } => None,
        }
    }

    fn is_awaited(&self, id: u64) -> bool {
        matches!(&*self.state.lock(), State::Open { waiting, .. } if waiting.contains_key(&id))
    }

    fn close(&self, error: RpcError, reopen_after: Duration) {
        let mut state = self.state.lock();
        if let State::Open { waiting, .. } = &mut *state {
            waiting.drain().for_each(|(_, waiter)| _ = waiter.send(Err(error.clone())));
            *state = State::Closed { error, reopen_at: Instant::now() + reopen_after };
        }
    }

    fn close_if_idle(&self) -> bool {
        let mut state = self.state.lock();
        let idle = matches!(&*state, State::Open { waiting, .. } if waiting.is_empty());
        if idle {
            *state = State::Closed { error: RpcError::Broken, reopen_at: Instant::now() };
        }
        idle
    }

    async fn run(&self, peers: &Peers, resolver: &Resolver, writer: Writer, identity: Identity) {
        let Route { node, address, .. } = &self.route;
        let (mut incoming, outgoing) = match self.connect(resolver, identity).await {
            Ok(stream) => split(stream),
            Err(cause) => {
                let error = RpcError::Unreachable(format!("node {node} at {address}: {cause}"));
                return self.close(error, RECONNECT_DELAY);
            }
        };
        let wanted = |frame: &Frame| frame.id() == PING_ID || self.is_awaited(frame.id());
        let ended = tokio::select! {
            biased;
            ended = writer.run(outgoing, wanted) => ended,
            ended = self.deliver_replies(&mut incoming, peers) => ended,
            ended = first_when_woken(self.watch(), self.disowned.notified().map(Ok)) => ended,
        };
        if let Err(cause) = ended {
            tracing::debug!(%node, %address, %cause, "a connection ended");
        }
    }

    async fn connect(
        &self,
        resolver: &Resolver,
        identity: Identity,
    ) -> io::Result<TlsStream<Socket>> {
        let addresses = resolver.resolve(self.route.address.clone()).await?;
        let tcp = timeout(CONNECT_TIMEOUT, crate::connect_to_any(&addresses)).await??;
        let socket = Socket::new(tcp, self.pulse.clone())?;
        let handshake = async {
            let connector = TlsConnector::from(identity.client_config());
            let mut stream = connector.connect(pki::server_name(self.route.node), socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(WRITE_BATCH_BYTES));
            let greeting = Greeting::of_client(stream.get_ref().1)?;
            let (_welcome, shown) = greeting.receive(&mut stream).await?;
            greeting.send(&mut stream, self.route.lane as u8, &identity).await?;
            _ = self.greeted.set((greeting.version, shown));
            Ok(stream)
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn deliver_replies(
        &self,
        incoming: &mut (impl AsyncRead + Unpin),
        peers: &Peers,
    ) -> io::Result<()> {
        loop {
            let (id, payload) = read_frame(incoming).await?;
            match self.take_waiter(id) {
                Some(waiter) => _ = waiter.send(Ok(payload)),
                None => peers.answered_late(self.route.node.node()),
            }
        }
    }

    /// Ends when the link is idle or silent. It sets no short timer while the link is unused.
    async fn watch(&self) -> io::Result<()> {
        loop {
            if timeout(IDLE_TIMEOUT, self.used.notified()).await.is_err() && self.close_if_idle() {
                return Ok(());
            }
            let before = self.pulse.count();
            sleep(WATCH_INTERVAL).await;
            // Nothing was heard for an interval, though a call was made since the last sign of life.
            if self.pulse.count() == before && *self.asked_at_pulse.lock() == before {
                self.expect_pulse_after(before).await?;
            }
        }
    }

    async fn expect_pulse_after(&self, before: u64) -> io::Result<()> {
        let ping =
            self.greeted.wait().await.0.coding(|| Frame::request(Ping, None, Ends::default()));
        let ping = ping.map_err(io::Error::other)?.with_id(PING_ID);
        let _ = timeout(WATCH_INTERVAL, self.send_queue.send(ping)).await;
        // Counted in intervals, not by a deadline, so that a pause of this process is not blamed.
        for _ in 0..SILENT_INTERVALS {
            sleep(WATCH_INTERVAL).await;
            if self.pulse.count() != before {
                return Ok(());
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, "the peer went silent"))
    }
}
