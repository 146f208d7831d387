//! Accepts connections, bounds their number, and speaks HTTP/1.1 on them.

use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use http::header::{CONNECTION, CONTENT_LENGTH, EXPECT};
use http::{HeaderValue, Request, Version};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use keyfall_net::Turnover;
use keyfall_net::proxy_protocol::{begins_with_header, read_client};
use keyfall_net::slow_clients::{WriteTimeout, discard_rest};
use parking_lot::Mutex;
use rustix::io::Errno;
use rustls::ProtocolVersion;
use s3s::HttpResponse;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use super::Front;
use super::logging::Connection;
use super::turnstile::Turnstile;
use super::unparsed::{Answer, Answers, Identifying};
use crate::api::number_header;
use crate::budget::Budget;
use crate::config::{MAX_HEADERS, TlsSource};
use crate::panics::contain;

/// hyper's buffer in each direction, for each connection.
const BUFFER_BYTES: usize = 192 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long the rest of a refused body is read, even though its connection is wanted for another.
const LEAST_LINGER: Duration = Duration::from_secs(1);
const LONGEST_LINGER: Duration = Duration::from_mins(15);
/// Anyone can send a PROXY header, and must not fill the log so.
const WARN_EVERY: Duration = Duration::from_secs(10);
const TLS_RECORD_BYTES: u64 = 16 << 10;
/// TLS 1.2 cannot change keys, and breaks off after 2^24 records of AES-GCM. This leaves most of
/// them to a connection's last answer.
const TLS_12_RECORDS: u64 = 1 << 20;
/// As good as for ever. hyper adds it to the time unchecked.
const LONGEST_IDLE: Duration = Duration::from_hours(10 * 365 * 24);
/// Past this hyper refuses a request by itself, and its answer has no XML. Each request pays for two
/// tables of this many entries, which the allocator wipes.
const PARSED_HEADERS: usize = MAX_HEADERS + MAX_HEADERS / 4;

struct Server {
    front: Arc<Front>,
    tls: Option<TlsSource>,
    stop: Stop,
    turnover: Turnover,
    turnstile: Turnstile,
    has_most_connections: AtomicBool,
    warned_of_header: Mutex<Option<Instant>>,
}

/// The two steps of a stop.
#[derive(Clone, Default)]
pub(crate) struct Stop {
    /// From then on each connection ends with its next answer.
    pub announced: Arc<AtomicBool>,
    /// From then on no request is taken.
    pub begun: CancellationToken,
}

/// About how many more TLS records a connection may send before its last answer.
struct RecordsLeft(AtomicU64);

impl RecordsLeft {
    fn under(version: Option<ProtocolVersion>) -> Self {
        let is_limited = version == Some(ProtocolVersion::TLSv1_2);
        Self(AtomicU64::new(if is_limited { TLS_12_RECORDS } else { u64::MAX }))
    }

    /// Whether no answer may follow this one.
    fn end_with(&self, response: &HttpResponse) -> bool {
        let streamed = || number_header(response.headers(), CONTENT_LENGTH.as_str());
        let bytes = response.body().size_hint().exact().or_else(streamed).unwrap_or(0);
        let records = 2 + bytes / TLS_RECORD_BYTES;
        self.0.fetch_sub(records, Ordering::Relaxed) <= records
    }
}

/// Returns once the stop has begun and the last connection has closed.
pub(crate) async fn serve(
    listener: TcpListener,
    tls: Option<TlsSource>,
    most_connections: usize,
    front: Arc<Front>,
    stop: Stop,
) {
    front.connections.get_or_init(|| Budget::new(most_connections as u64));
    let (turnover, turnstile, has_most_connections, warned_of_header) = Default::default();
    let server = Arc::new(Server {
        front,
        tls,
        stop,
        turnover,
        turnstile,
        has_most_connections,
        warned_of_header,
    });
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
            while connections.try_join_next().is_some() {}
            let is_most = connections.len() > most_connections / 2;
            server.has_most_connections.store(is_most, Ordering::Relaxed);
            server.turnover.free_a_slot(&mut connections, most_connections).await;
            let server = server.clone();
            // hyper and the body of a response run outside any one request.
            connections.spawn(async move { contain(pin!(server.connect(stream))).await });
        }
    };
    server.stop.begun.run_until_cancelled::<_>(accept).await;
    drop(listener);
    while connections.join_next().await.is_some() {}
}

impl Server {
    /// A failure is the client's affair, and ends only its connection.
    async fn connect(self: &Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let peer = self.client_of(&mut stream).await?;
        let server = self.clone();
        let stream = WriteTimeout::new(stream, self.front.limits.client_timeout, move || {
            server.is_crowded()
        });
        let connection =
            Connection { peer, is_tls: self.tls.is_some(), until_sent: stream.until_sent() };
        let Some(tls) = &self.tls else { return self.converse(stream, connection, None).await };
        let handshake =
            timeout(self.front.limits.client_timeout, TlsAcceptor::from(tls()).accept(stream));
        tokio::select! {
            stream = handshake => {
                let stream = stream??;
                let version = stream.get_ref().1.protocol_version();
                self.converse(stream, connection, version).await
            }
            () = self.asked_to_close() => Ok(()),
        }
    }

    /// Returns once the client has sent something, and has its turn.
    ///
    /// A listed balancer must send its header. Otherwise its clients could send one of their own.
    async fn client_of(&self, stream: &mut TcpStream) -> io::Result<IpAddr> {
        let peer = stream.peer_addr()?.ip().to_canonical();
        let is_listed = self.front.proxy_protocol_from.iter().any(|range| range.contains(peer));
        let read = async {
            let client = match is_listed {
                true => read_client(stream).await?.unwrap_or(peer),
                false if begins_with_header(stream).await? => {
                    return Err(io::Error::from(io::ErrorKind::InvalidData));
                }
                false => peer,
            };
            self.turnstile.pass(client).await;
            Ok(client)
        };
        let client = tokio::select! {
            client = timeout(self.front.limits.client_timeout, read) => client?,
            () = self.asked_to_close() => Err(io::ErrorKind::ConnectionAborted.into()),
        };
        if client.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
            self.warn_of_header(peer, is_listed);
        }
        client
    }

    fn warn_of_header(&self, peer: IpAddr, is_listed: bool) {
        let mut warned = self.warned_of_header.lock();
        if is_listed {
            let advice = "have it send one, or take it out of `s3.proxy_protocol_from`";
            tracing::warn!(%peer, "closed a connection that began with no PROXY header; {advice}");
        } else if warned.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned = Some(Instant::now());
            let advice = "if that is your balancer, add it to `s3.proxy_protocol_from`";
            tracing::warn!(%peer, "closed a connection that began with a PROXY header; {advice}");
        }
    }

    async fn converse(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        connection: Connection,
        tls: Option<ProtocolVersion>,
    ) -> io::Result<()> {
        let records_left = RecordsLeft::under(tls);
        let has_asked = AtomicBool::new(false);
        let answers = Arc::<Answers>::default();
        let respond = |mut request: Request<Incoming>| async {
            // hyper sends no `100 Continue` for an empty body. Without one, the AWS CLI keeps this
            // answer's status for its next upload on the connection, whatever becomes of that.
            let lacks_continue = request.body().is_end_stream()
                && request.headers().contains_key(EXPECT)
                && !(request.version() == Version::HTTP_11 && answers.try_continue());
            let answer = Answer::begin(&answers);
            request.extensions_mut().insert(connection.clone());
            has_asked.store(true, Ordering::Relaxed);
            let mut response = self.front.handle(request.map(Into::into)).await;
            if self.front.recorder.is_cut_off() {
                return Err(io::Error::from(io::ErrorKind::ConnectionAborted));
            }
            if lacks_continue
                || records_left.end_with(&response)
                || self.stop.announced.load(Ordering::Relaxed)
            {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(answer.with(response))
        };
        {
            let identifying = Identifying::new(&mut stream, answers.clone());
            let mut connection = pin!(
                http1::Builder::new()
                    .timer(TokioTimer::new())
                    .header_read_timeout(self.front.limits.idle_timeout.min(LONGEST_IDLE))
                    .max_headers(PARSED_HEADERS)
                    .max_buf_size(BUFFER_BYTES)
                    .serve_connection(TokioIo::new(identifying), service_fn(respond))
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
        // Many a client reads nothing until it has sent its whole body.
        let rest = discard_rest(&mut stream, self.front.limits.client_timeout);
        tokio::select! {
            ended = timeout(LONGEST_LINGER, rest) => ended?,
            _ = join(tokio::time::sleep(LEAST_LINGER), self.asked_to_close()) => Ok(()),
        }
    }

    /// Whether others may soon need what a slow client holds.
    fn is_crowded(&self) -> bool {
        self.has_most_connections.load(Ordering::Relaxed)
            || self.stop.begun.is_cancelled()
            || self.front.backend.buffers.is_half_used()
    }

    async fn asked_to_close(&self) {
        self.stop.begun.run_until_cancelled(self.turnover.is_wanted()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tls_1_2_connection_ends_for_what_it_has_sent() {
        let answers_until_the_end = |version, bytes| {
            let (left, answer) =
                (RecordsLeft::under(Some(version)), HttpResponse::new(vec![0; bytes].into()));
            (1..1 << 20).find(|_| left.end_with(&answer))
        };
        assert_eq!(answers_until_the_end(ProtocolVersion::TLSv1_2, 16 << 20), Some(1023));
        assert_eq!(answers_until_the_end(ProtocolVersion::TLSv1_2, 1), Some(1 << 19));
        assert_eq!(answers_until_the_end(ProtocolVersion::TLSv1_3, 16 << 20), None);
    }
}
