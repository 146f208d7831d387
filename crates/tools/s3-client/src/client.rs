//! Sending a request and reading its answer, under one deadline.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use parking_lot::RwLock;
use tokio::time::{Instant, timeout_at};

use crate::endpoint::Connection;
use crate::{Credentials, Endpoint, Error, Request, xml};

/// One tenant's view of one endpoint. Cheap to make and to clone.
#[derive(Clone)]
pub struct Client {
    endpoint: Endpoint,
    credentials: Arc<RwLock<Credentials>>,
    timeout: Duration,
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
    timeout: Duration,
}

impl Client {
    pub fn new(endpoint: Endpoint, credentials: Credentials) -> Self {
        let credentials = Arc::new(credentials.into());
        Self { endpoint, credentials, timeout: Duration::from_secs(30) }
    }

    /// Its clones get them too.
    pub fn renew(&self, credentials: Credentials) {
        *self.credentials.write() = credentials;
    }

    /// Sets the time allowed for each request, bodies included. The default is 30 s.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sends a request and reads the whole answer. Any status but 2xx is an [`Error::Refused`].
    pub async fn send(&self, request: Request) -> Result<Response, Error> {
        self.download(request).await?.finish().await
    }

    /// Like [`send`](Self::send), but returns once the headers are in.
    pub async fn download(&self, request: Request) -> Result<Download, Error> {
        let (started, timeout) = (Instant::now(), self.timeout);
        let credentials = self.credentials.read().clone();
        let transcript = credentials.transcript.as_ref();
        let note_reply = transcript.map(|it| it.begin(self.endpoint.authority(), &request));
        let request =
            credentials.sign(request, self.endpoint.authority(), jiff::Timestamp::now())?;
        let sent = timeout_at(started + timeout, self.endpoint.send(request)).await;
        let (response, connection) = sent.map_err(|_| Error::TimedOut(timeout))??;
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
            timeout,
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
            let frame = timeout_at(self.started + self.timeout, self.body.frame()).await;
            let Some(frame) = frame.map_err(|_| Error::TimedOut(self.timeout))? else {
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
