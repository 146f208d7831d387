//! One server's address and its idle connections.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::Error;
use crate::request::Body;

const MAX_IDLE_CONNECTIONS: usize = 1024;
/// Well under any server's idle timeout, so that a request never races the server's close.
const MAX_IDLE_TIME: Duration = Duration::from_secs(4);

pub(crate) type Connection = SendRequest<Body>;

/// An S3 server. Clones share one pool of connections.
#[derive(Clone)]
pub struct Endpoint(Arc<Inner>);

struct Inner {
    authority: String,
    host: String,
    port: u16,
    tls: Option<TlsConnector>,
    idle: Mutex<Vec<(Connection, Instant)>>,
}

impl Endpoint {
    /// An `http://host:port` endpoint.
    pub fn new(url: &str) -> Result<Self, Error> {
        Self::with_ca(url, None)
    }

    /// An `http://` endpoint, or an `https://` one whose certificate is signed by a CA in `ca_pem`.
    pub fn with_ca(url: &str, ca_pem: Option<&[u8]>) -> Result<Self, Error> {
        let invalid = || {
            Error::Invalid(format!(
                "{url:?} is not an endpoint; write it like http://127.0.0.1:9000"
            ))
        };
        let uri: http::Uri = url.parse().map_err(|_| invalid())?;
        let authority = uri.authority().filter(|_| uri.path() == "/").ok_or_else(invalid)?;
        let (tls, default_port) = match (uri.scheme_str(), ca_pem) {
            (Some("http"), _) => (None, 80),
            (Some("https"), Some(pem)) => (Some(tls_connector(pem)?), 443),
            (Some("https"), None) => {
                return Err(Error::Invalid(format!("{url} needs the certificate of its CA")));
            }
            _ => return Err(invalid()),
        };
        Ok(Self(Arc::new(Inner {
            authority: authority.to_string(),
            host: authority.host().trim_matches(['[', ']']).to_owned(),
            port: authority.port_u16().unwrap_or(default_port),
            tls,
            idle: Mutex::default(),
        })))
    }

    /// `host:port`, as in the `Host` header.
    pub fn authority(&self) -> &str {
        &self.0.authority
    }

    pub(crate) async fn send(
        &self,
        mut request: http::Request<Body>,
    ) -> Result<(http::Response<Incoming>, Connection), Error> {
        while let Some(mut connection) = self.take_idle() {
            if connection.ready().await.is_err() {
                continue;
            }
            match connection.try_send_request(request).await {
                Ok(response) => return Ok((response, connection)),
                // hyper hands the request back only if none of it was written.
                Err(mut error) => {
                    request = error.take_message().ok_or_else(|| Error::from(error.into_error()))?
                }
            }
        }
        let mut connection = Box::pin(self.connect()).await?;
        Ok((connection.send_request(request).await?, connection))
    }

    pub(crate) fn give_back(&self, connection: Connection) {
        let mut idle = self.0.idle.lock();
        if idle.len() < MAX_IDLE_CONNECTIONS {
            idle.push((connection, Instant::now()));
        }
    }

    fn take_idle(&self) -> Option<Connection> {
        let mut idle = self.0.idle.lock();
        let (connection, since) = idle.pop()?;
        if since.elapsed() > MAX_IDLE_TIME {
            idle.clear(); // The others are older still.
            return None;
        }
        Some(connection)
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let Inner { host, port, tls, .. } = &*self.0;
        let stream =
            TcpStream::connect((host.as_str(), *port)).await.map_err(|e| self.unreachable(e))?;
        stream.set_nodelay(true).map_err(|e| self.unreachable(e))?;
        let Some(tls) = tls else { return self.speak_http(stream).await };
        let name = ServerName::try_from(host.clone()).map_err(|e| self.unreachable(e))?;
        self.speak_http(tls.connect(name, stream).await.map_err(|e| self.unreachable(e))?).await
    }

    async fn speak_http<S>(&self, stream: S) -> Result<Connection, Error>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (connection, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(|e| self.unreachable(e))?;
        tokio::spawn(driver);
        Ok(connection)
    }

    fn unreachable(&self, cause: impl Display) -> Error {
        Error::Unreachable { endpoint: self.0.authority.clone(), cause: cause.to_string() }
    }
}

fn tls_connector(ca_pem: &[u8]) -> Result<TlsConnector, Error> {
    let config = keyfall_trust::client_config(ca_pem);
    let config =
        config.ok_or_else(|| Error::Invalid("the CA file holds no PEM certificate".into()))?;
    Ok(TlsConnector::from(Arc::new(config)))
}
