//! Incoming connections.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use keyfall_types::FormatVersion;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::io::AsyncRead;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::task::AbortOnDropHandle;

use super::greeting::Greeting;
use super::halves::split;
use super::link::PING_ID;
use super::socket::{Pulse, Socket};
use super::stream::{SendQueue, read_frame};
use super::{
    HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, MAX_CALLS_PER_CONNECTION, WELCOME, WRITE_BATCH_BYTES,
    first_when_woken,
};
use crate::frame::{self, Frame, MAX_FRAME_BYTES};
use crate::net::Host;
use crate::pki::{self, Identity, Shown};
use crate::shed::Transit;
use crate::{Lane, Peer, Role, RpcError};

/// The requests of one connection that may be in one disk's handlers at once.
const IN_FLIGHT_BYTES: usize = 8 * MAX_FRAME_BYTES;
const LEAST_CALL_BYTES: usize = IN_FLIGHT_BYTES / MAX_CALLS_PER_CONNECTION;
const MAX_HANDSHAKES: usize = 1024;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// With a `load` runtime, connections begin there, and those that carry no load come back to this one.
pub(crate) async fn serve(
    host: Arc<Host>,
    listener: TcpListener,
    own: watch::Receiver<Identity>,
    load: Option<Handle>,
) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    while let Ok(handshake) = handshakes.clone().acquire_owned().await {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept a connection from another node");
                sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let (connection_host, mut own) = (host.clone(), own.clone());
        let home = load.is_some().then(Handle::current);
        let _entered = load.as_ref().map(Handle::enter);
        host.spawn(async move {
            let identity = own.borrow_and_update().clone();
            let greeting = Connection::greet(connection_host, tcp, identity);
            let greeted = async { timeout(HANDSHAKE_TIMEOUT, greeting).await? }.await;
            drop(handshake);
            let ended = async {
                let (connection, stream) = greeted?;
                match home.filter(|_| !connection.carries_load()) {
                    Some(home) => connection.run_on(&home, stream, own).await,
                    None => connection.run(stream, own).await,
                }
            };
            if let Err(cause) = ended.await {
                tracing::debug!(%from, %cause, "a connection ended");
            }
        });
    }
}

struct Connection {
    host: Arc<Host>,
    certificate: CertificateDer<'static>,
    peer: Peer,
    shown: Shown,
    lane: Lane,
    version: FormatVersion,
    pulse: Pulse,
    /// For each disk, so that one which hangs leaves the others their share.
    in_flight: Mutex<BTreeMap<u8, Arc<Semaphore>>>,
}

impl Connection {
    async fn greet(
        host: Arc<Host>,
        tcp: TcpStream,
        identity: Identity,
    ) -> io::Result<(Self, TlsStream<Socket>)> {
        let pulse = Pulse::default();
        // Another runtime may have accepted it.
        let socket = Socket::new(TcpStream::from_std(tcp.into_std()?)?, pulse.clone())?;
        let mut stream = TlsAcceptor::from(identity.server_config()).accept(socket).await?;
        let session = stream.get_mut().1;
        session.set_buffer_limit(Some(WRITE_BATCH_BYTES));
        let greeting = Greeting::of_server(session)?;
        let certificate = session.peer_certificates().and_then(<[_]>::first).cloned();
        let certificate = certificate.ok_or_else(|| io::Error::other("no certificate"))?;
        let peer = pki::holder(&certificate).map_err(io::Error::other)?;
        greeting.send(&mut stream, WELCOME, &identity).await?;
        let (lane, shown) = greeting.receive(&mut stream).await?;
        let (lane, version) = (Lane::ALL.get(usize::from(lane)), greeting.version);
        let lane = *lane.ok_or_else(|| io::Error::other("unknown lane"))?;
        let in_flight = Mutex::default();
        Ok((Self { host, certificate, peer, shown, lane, version, pulse, in_flight }, stream))
    }

    fn carries_load(&self) -> bool {
        self.peer.role != Role::Key && self.lane != Lane::Consensus
    }

    async fn run_on(
        self,
        runtime: &Handle,
        mut stream: TlsStream<Socket>,
        own: watch::Receiver<Identity>,
    ) -> io::Result<()> {
        let running = runtime.spawn(async move {
            stream.get_mut().0.adopt()?;
            self.run(stream, own).await
        });
        AbortOnDropHandle::new(running).await?
    }

    async fn run(
        self,
        stream: TlsStream<Socket>,
        own: watch::Receiver<Identity>,
    ) -> io::Result<()> {
        let (mut incoming, outgoing) = split(stream);
        let (send_queue, writer) = SendQueue::new();
        tokio::select! {
            biased;
            ended = writer.run(outgoing, |_| true) => ended,
            ended = self.serve_requests(&mut incoming, send_queue) => ended,
            () = first_when_woken(self.until_deserted(), self.until_distrusted(own)) => Ok(()),
        }
    }

    async fn serve_requests(
        &self,
        incoming: &mut (impl AsyncRead + Unpin),
        send_queue: SendQueue,
    ) -> io::Result<()> {
        let mut transit = Transit::default();
        loop {
            // A caller that does not read its replies is not read from.
            send_queue.has_capacity().await;
            let (id, payload) = read_frame(incoming).await?;
            let (version, head) = (self.version, || frame::split_request(&payload.0).ok());
            let head = version.coding(head).map(|(it, _)| (it.method, it.deadline, it.disks));
            let (method, deadline, disks) = head.unwrap_or_default();
            let is_brief = self.lane == Lane::Foreground && self.host.handlers.is_brief(method);
            // The link's own ping asks only whether the connection works.
            let host = if id == PING_ID { Ok(self.host.clone()) } else { self.host.disk(disks.to) };
            let admitted =
                host.and_then(|host| Ok((host, self.permit(disks.to, payload.0.len())?)));
            let (node, send_queue, lane) = (self.host.clone(), send_queue.clone(), self.lane);
            let send = async move |reply: Frame| {
                node.count_sent(lane, &reply);
                send_queue.send(reply.with_id(id)).await;
            };
            let (host, permit) = match admitted {
                Ok(admitted) => admitted,
                Err(refusal) => {
                    drop(payload);
                    send(Frame::refusal(refusal)).await;
                    continue;
                }
            };
            let timing = deadline.map(|deadline| (transit.due(deadline), deadline));
            timing.inspect(|(due, _)| self.host.note_arrival(self.lane, payload.0.len(), *due));
            // A key node's call is part of work that was admitted already.
            let lane = if self.carries_load() { self.lane } else { Lane::Consensus };
            let (server, shown) = (host.clone(), self.shown);
            let peer = Peer { node: self.peer.node.node().disk(disks.from).member(), ..self.peer };
            let serve = move || {
                let admit = |(due, deadline)| host.shedder.admit(peer.node, lane, due, deadline);
                let reply = timing.map_or(Ok(()), admit);
                let reply =
                    reply.map(|()| host.handlers.serve_encoded(peer, shown, version, &payload.0));
                drop(payload);
                reply
                    .unwrap_or_else(|refusal| Box::pin(std::future::ready(Frame::refusal(refusal))))
            };
            let answer = async move |reply: Frame| {
                send(reply).await;
                drop(permit);
            };
            if server.attachment.is_some() {
                // The connection outlives a disk that stops, so the caller must be told.
                let serving = server.spawn(async move { serve().await });
                self.host.spawn(async move {
                    let reply = serving.await.ok().flatten();
                    answer(reply.unwrap_or_else(|| Frame::refusal(RpcError::Broken))).await;
                });
            } else if is_brief {
                let mut reply = serve();
                match (&mut reply).now_or_never() {
                    Some(reply) => answer(reply).await,
                    None => _ = self.host.spawn(async move { answer(reply.await).await }),
                }
            } else {
                self.host.spawn(async move { answer(serve().await).await });
            }
        }
    }

    /// Refusing, not waiting: a waiting call could be the one that running handlers need.
    fn permit(&self, disk: u8, bytes: usize) -> Result<OwnedSemaphorePermit, RpcError> {
        let new = || Arc::new(Semaphore::new(IN_FLIGHT_BYTES));
        let in_flight = self.in_flight.lock().entry(disk).or_insert_with(new).clone();
        let permit = in_flight.try_acquire_many_owned(bytes.max(LEAST_CALL_BYTES) as u32);
        permit.map_err(|_| RpcError::Overloaded)
    }

    async fn until_deserted(&self) {
        loop {
            let before = self.pulse.count();
            sleep(2 * IDLE_TIMEOUT).await;
            let is_unused = |it: &Arc<Semaphore>| it.available_permits() == IN_FLIGHT_BYTES;
            if self.pulse.count() == before && self.in_flight.lock().values().all(is_unused) {
                return;
            }
        }
    }

    async fn until_distrusted(&self, mut own: watch::Receiver<Identity>) {
        while own.changed().await.is_ok() {
            if !own.borrow().trust().admits(&self.certificate) {
                return;
            }
        }
        // Every `Net` is dropped, so the bundle can no longer change.
        std::future::pending().await
    }
}
