//! Accepts connections, bounds their number, and speaks HTTP/1.1 on them.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use keyfall_net::Turnover;
use rustix::io::Errno;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::Front;
use super::slow_clients::WriteTimeout;
use crate::config::{MAX_HEADERS, TlsSource};
use crate::panics::contain;

/// hyper's buffer in each direction, for each connection.
const BUFFER_BYTES: usize = 192 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const LINGER: Duration = Duration::from_secs(1);
/// As good as for ever. hyper adds it to the time unchecked.
const LONGEST_IDLE: Duration = Duration::from_hours(10 * 365 * 24);
/// Past this hyper refuses a request by itself, and its answer has no id.
const PARSED_HEADERS: usize = 10 * MAX_HEADERS;

struct Server {
    front: Arc<Front>,
    tls: Option<TlsSource>,
    stopping: CancellationToken,
    turnover: Turnover,
}

/// Returns once `stopping` is cancelled and the last connection has closed.
pub(crate) async fn serve(
    listener: TcpListener,
    tls: Option<TlsSource>,
    most_connections: usize,
    front: Arc<Front>,
    stopping: CancellationToken,
) {
    let server = Arc::new(Server { front, tls, stopping, turnover: Turnover::default() });
    let mut connections = JoinSet::new();
    let accept = async {
        loop {
            let stream = match listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an S3 connection; check `ulimit -n`");
                    if let Some(Errno::MFILE | Errno::NFILE) = Errno::from_io_error(&error) {
                        server.turnover.ask_oldest();
                    }
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            server.turnover.free_a_slot(&mut connections, most_connections).await;
            let server = server.clone();
            // hyper and the body of a response run outside any one request.
            connections.spawn(async move { contain(pin!(server.connect(stream))).await });
        }
    };
    server.stopping.run_until_cancelled::<_>(accept).await;
    drop(listener);
    while connections.join_next().await.is_some() {}
}

impl Server {
    /// A failure is the client's affair, and ends only its connection.
    async fn connect(&self, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let stream = WriteTimeout::new(stream, self.front.limits.client_timeout);
        let Some(tls) = &self.tls else { return self.converse(stream).await };
        let handshake =
            timeout(self.front.limits.client_timeout, TlsAcceptor::from(tls()).accept(stream));
        tokio::select! {
            stream = handshake => self.converse(stream??).await,
            () = self.asked_to_close() => Ok(()),
        }
    }

    async fn converse(&self, mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let has_asked = AtomicBool::new(false);
        let respond = |request: Request<Incoming>| async {
            has_asked.store(true, Ordering::Relaxed);
            Ok::<_, Infallible>(self.front.handle(request.map(Into::into)).await)
        };
        {
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.front.limits.idle_timeout.min(LONGEST_IDLE))
                    .max_headers(PARSED_HEADERS)
                    .max_buf_size(BUFFER_BYTES)
                    .serve_connection(TokioIo::new(&mut stream), service_fn(respond))
            );
            // This polls it only once it is woken. Each poll takes locks that all connections share.
            let mut closing = FuturesUnordered::from_iter([self.asked_to_close()]);
            let stays_mute = async {
                tokio::time::sleep(self.front.limits.client_timeout).await;
                if has_asked.load(Ordering::Relaxed) {
                    std::future::pending().await
                }
            };
            let ended = tokio::select! {
                biased;
                ended = connection.as_mut() => ended,
                () = stays_mute => return Ok(()),
                _ = closing.next() => {
                    if !has_asked.load(Ordering::Relaxed) {
                        return Ok(());
                    }
                    connection.as_mut().graceful_shutdown();
                    return connection.await.map_err(io::Error::other);
                }
            };
            ended.map_err(io::Error::other)?;
        }
        // Closing with bytes unread resets the connection, and the client would lose the answer.
        timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await?.map(drop)
    }

    async fn asked_to_close(&self) {
        self.stopping.run_until_cancelled(self.turnover.is_wanted()).await;
    }
}
