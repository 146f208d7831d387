//! Sending a request and reading its answer, under one deadline.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use parking_lot::RwLock;
use tokio::time::{Instant, timeout_at};

use crate::endpoint::Connection;
use crate::{Credentials, Endpoint, Error, Relay, Request, xml};

/// One tenant's view of one endpoint. Cheap to make and to clone.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    credentials: Arc<RwLock<Credentials>>,
    limits: Limits,
}

#[derive(Clone, Copy)]
struct Limits {
    whole: Duration,
    stall: Option<Duration>,
}

impl Limits {
    /// Waits for one step of a request that began at `started`. A `relay` that moves is no stall.
    async fn wait<T>(
        self,
        started: Instant,
        relay: Option<Relay>,
        step: impl Future<Output = T>,
    ) -> Result<T, Error> {
        let (mut step, end) = (pin!(step), started + self.whole);
        let mut quiet_since = Instant::now();
        while let Some(stall) = self.stall.filter(|stall| quiet_since + *stall < end) {
            if let Ok(outcome) = timeout_at(quiet_since + stall, &mut step).await {
                return Ok(outcome);
            }
            let moved_at = relay.as_ref().and_then(Relay::moved_at);
            quiet_since = moved_at.filter(|at| *at > quiet_since).ok_or(Error::Stalled(stall))?;
        }
        timeout_at(end, step).await.map_err(|_| Error::TimedOut(self.whole))
    }
}

/// A whole successful answer.
#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

/// A successful answer whose body is still arriving.
pub struct Download {
    pub status: u16,
    pub headers: HeaderMap,
    body: Incoming,
    connection: Option<Connection>,
    endpoint: Endpoint,
    started: Instant,
    limits: Limits,
}

impl Client {
    pub fn new(endpoint: Endpoint, credentials: Credentials) -> Self {
        let credentials = Arc::new(credentials.into());
        Self {
            endpoint,
            credentials,
            limits: Limits { whole: Duration::from_secs(30), stall: None },
        }
    }

    /// Its clones get them too.
    pub fn renew(&self, credentials: Credentials) {
        *self.credentials.write() = credentials;
    }

    /// Sets the time allowed for each request, bodies included. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { limits: Limits { whole: timeout, ..self.limits }, ..self }
    }

    /// Also ends a request once the server has sent nothing, and taken nothing of a relayed body,
    /// for this long.
    pub fn with_stall_timeout(self, timeout: Duration) -> Self {
        Self { limits: Limits { stall: Some(timeout), ..self.limits }, ..self }
    }

    /// Sends a request and reads the whole answer. Any status but 2xx is an [`Error::Refused`].
    pub async fn send(&self, request: Request) -> Result<Response, Error> {
        self.download(request).await?.finish().await
    }

    /// Like [`send`](Self::send), but returns once the headers are in.
    pub async fn download(&self, request: Request) -> Result<Download, Error> {
        let (started, limits, relay) = (Instant::now(), self.limits, request.relay.clone());
        let credentials = self.credentials.read().clone();
        let transcript = credentials.transcript.as_ref();
        let note_reply = transcript.map(|it| it.begin(self.endpoint.authority(), &request));
        let request =
            credentials.sign(request, self.endpoint.authority(), jiff::Timestamp::now())?;
        let sent = pin!(self.endpoint.send(request));
        let (response, connection) = limits.wait(started, relay, sent).await??;
        let (head, body) = response.into_parts();
        note_reply.into_iter().for_each(|note| note(&head));
        let (status, headers, endpoint) =
            (head.status.as_u16(), head.headers, self.endpoint.clone());
        let download = Download {
            status,
            headers,
            body,
            connection: Some(connection),
            endpoint,
            started,
            limits,
        };
        if head.status.is_success() {
            return Ok(download);
        }
        Err(xml::refusal(status, &download.finish().await?.body))
    }
}

impl Download {
    /// The next piece of the body, or `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        loop {
            let Some(frame) = self.limits.wait(self.started, None, self.body.frame()).await? else {
                self.release_connection();
                return Ok(None);
            };
            if let Ok(data) = frame?.into_data() {
                // A reader that knows the length asks no further.
                if self.body.is_end_stream() {
                    self.release_connection();
                }
                return Ok(Some(data));
            }
        }
    }

    fn release_connection(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.endpoint.give_back(connection);
        }
    }

    async fn finish(mut self) -> Result<Response, Error> {
        let mut pieces = Vec::new();
        while let Some(piece) = self.next().await? {
            pieces.push(piece);
        }
        let body = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
        Ok(Response { status: self.status, headers: self.headers, body })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::Method;

    const STALL: Duration = Duration::from_secs(1);
    const CUT_SHORT: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\nabc";

    /// Its server answers one request with `answer`, and then only reads.
    async fn client_of(answer: &'static [u8]) -> Client {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = Endpoint::new(&format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(async move {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.read_u8().await.unwrap();
            stream.write_all(answer).await.unwrap();
            _ = stream.read_to_end(&mut Vec::new()).await;
        });
        Client::new(endpoint.unwrap(), Credentials::new("a", "b"))
            .with_timeout(Duration::from_hours(1))
    }

    fn request(method: Method) -> Request {
        Request::new(method, "bucket", "key")
    }

    #[tokio::test]
    async fn a_stall_ends_a_request_long_before_its_deadline() {
        for answer in [b"", CUT_SHORT] {
            let client = client_of(answer).await.with_stall_timeout(STALL);
            let outcome = client.send(request(Method::GET)).await;
            assert!(matches!(outcome, Err(Error::Stalled(STALL))), "{outcome:?}");
        }
    }

    #[tokio::test]
    async fn a_relayed_body_that_stalls_ends_the_upload_and_takes_the_blame() {
        let mut download = client_of(CUT_SHORT).await.download(request(Method::GET)).await.unwrap();
        download.limits.stall = Some(STALL);
        let (put, relay) = request(Method::PUT).relayed_body(download, 9);
        assert!(client_of(b"").await.send(put).await.is_err());
        assert!(matches!(relay.failure(), Some(Error::Stalled(STALL))));
    }
}
