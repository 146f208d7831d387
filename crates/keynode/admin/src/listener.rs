//! HTTPS with the node's current certificate, and with limits on slow or numerous clients.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use keyfall_net::proxy_protocol::skip_any_header;
use keyfall_net::slow_clients::WriteTimeout;
use keyfall_net::{Net, Turnover};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// At this many, the oldest is closed, between requests, so that a new one gets in.
pub(crate) const MAX_CONNECTIONS: usize = 256;
/// For the handshake, and for each request's head.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
/// For each 64 KiB of an answer, which takes memory until it is sent.
const READER_TIMEOUT: Duration = Duration::from_secs(20);
/// For the last answer of a connection that must make way. A small one needs no reader to be sent.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Dropping this future closes the listener and every connection.
pub async fn serve(listener: TcpListener, net: Net, router: Router) {
    let turnover = Arc::new(Turnover::default());
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((tcp, from)) => {
                turnover.free_a_slot(&mut connections, MAX_CONNECTIONS).await;
                let served = serve_connection(tcp, net.clone(), router.clone(), turnover.clone());
                connections.spawn(async move {
                    if let Err(cause) = served.await {
                        tracing::debug!(%from, %cause, "an admin connection ended");
                    }
                });
            }
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept an admin connection");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_connection(
    mut tcp: TcpStream,
    net: Net,
    router: Router,
    turnover: Arc<Turnover>,
) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    let identity = net.identity().ok_or_else(|| io::Error::other("the node has no certificate"))?;
    let handshake = async {
        // Some balancers put one on their checks of `/readyz` too.
        skip_any_header(&mut tcp).await?;
        let tcp = WriteTimeout::new(tcp, READER_TIMEOUT, || true);
        TlsAcceptor::from(identity.https_config()).accept(tcp).await
    };
    let mut asked_to_close = pin!(turnover.is_wanted());
    let stream = tokio::select! {
        stream = timeout(CLIENT_TIMEOUT, handshake) => stream??,
        () = &mut asked_to_close => return Ok(()),
    };
    let (router, at_work) = (TowerToHyperService::new(router), RwLock::new(()));
    let respond = service_fn(|request| async {
        let _at_work = at_work.read().await;
        router.call(request).await
    });
    let mut connection = pin!(
        hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_TIMEOUT)
            .serve_connection(TokioIo::new(stream), respond)
    );
    tokio::select! {
        biased;
        ended = &mut connection => return ended.map_err(io::Error::other),
        () = asked_to_close => {}
    }
    connection.as_mut().graceful_shutdown();
    let has_had_its_time = async {
        // No request that comes now is begun, since its answer might be cut off.
        let _idle = at_work.write().await;
        sleep(LAST_ANSWER_TIMEOUT).await;
    };
    tokio::select! {
        biased;
        ended = connection => ended.map_err(io::Error::other),
        () = has_had_its_time => Ok(()),
    }
}
