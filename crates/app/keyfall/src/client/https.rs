//! One HTTPS request at a time to a node's admin listener.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Request, Response, header};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use keyfall_admin::Health;
use keyfall_net::pki::{Trust, holder};
use keyfall_types::NodeId;
use rustls::pki_types::ServerName;
use serde::de::DeserializeOwned;
use tokio::net::lookup_host;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Https(TlsConnector);

pub struct Connection {
    pub address: String,
    /// As its certificate names it. A proxy's may name none.
    pub node: Option<NodeId>,
    sender: SendRequest<Full<Bytes>>,
}

impl Https {
    pub fn new(trust: &Trust) -> Result<Self> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(trust.roots())
            .with_no_client_auth();
        Ok(Self(Arc::new(config).into()))
    }

    /// `address` is `host:port`.
    pub async fn connect(&self, address: &str) -> Result<Connection> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
        let connect = async {
            let addresses: Vec<_> = lookup_host(address).await?.collect();
            let tcp = keyfall_net::connect_to_any(&addresses).await?;
            tcp.set_nodelay(true)?;
            self.0.connect(name, tcp).await
        };
        let stream = timeout(CONNECT_TIMEOUT, connect).await.ok().context("no answer")??;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let node = certificate.and_then(|it| holder(it).ok()).map(|peer| peer.node);
        let (sender, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Connection { address: address.to_owned(), node, sender })
    }

    /// `None` if the node does not answer, or is not trusted.
    pub async fn health(&self, address: &str) -> Option<Health> {
        self.connect(address).await.ok()?.ask("/healthz").await
    }
}

impl Connection {
    pub fn is_open(&self) -> bool {
        !self.sender.is_closed()
    }

    /// For a route that needs no token.
    pub async fn ask<T: DeserializeOwned>(&mut self, path: &str) -> Option<T> {
        let request = Request::get(path).body(Bytes::new()).ok()?;
        serde_json::from_slice(self.send(request, CONNECT_TIMEOUT).await.ok()?.body()).ok()
    }

    pub async fn send(
        &mut self,
        mut request: Request<Bytes>,
        patience: Duration,
    ) -> Result<Response<Bytes>> {
        request.headers_mut().insert(header::HOST, self.address.parse()?);
        let exchange = async {
            self.sender.ready().await?;
            let (head, body) = self.sender.send_request(request.map(Full::new)).await?.into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        };
        timeout(patience, exchange)
            .await
            .ok()
            .with_context(|| format!("no answer in {patience:?}"))?
    }
}
