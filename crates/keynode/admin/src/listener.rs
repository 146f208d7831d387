//! HTTPS with the node's current certificate, and with limits on slow or numerous clients.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use keyfall_net::Net;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTIONS: usize = 256;
/// For the handshake, and for each request's head.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Dropping this future closes the listener and every connection.
pub async fn serve(listener: TcpListener, net: Net, router: Router) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut connections = JoinSet::new();
    while let Ok(place) = places.clone().acquire_owned().await {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((tcp, from)) => {
                let served = serve_connection(tcp, net.clone(), router.clone());
                connections.spawn(async move {
                    if let Err(cause) = served.await {
                        tracing::debug!(%from, %cause, "an admin connection ended");
                    }
                    drop(place);
                });
            }
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept an admin connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_connection(tcp: TcpStream, net: Net, router: Router) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    let identity = net.identity().ok_or_else(|| io::Error::other("the node has no certificate"))?;
    let handshake = TlsAcceptor::from(identity.https_config()).accept(tcp);
    let stream = tokio::time::timeout(CLIENT_TIMEOUT, handshake).await??;
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(CLIENT_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await
        .map_err(io::Error::other)
}
