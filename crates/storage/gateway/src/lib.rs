//! The S3 server. A request passes through three layers:
//!
//! - `front`: connections, the guards that s3s lacks, authentication and admission;
//! - `api`: one function for each S3 operation, from s3s's types to the catalog's and back;
//! - `data`: bodies to chunks and chunks to bodies, and the calls to the catalog.

mod admission;
mod api;
mod budget;
mod checksum;
mod config;
mod data;
mod error;
mod front;
mod panics;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keyfall_catalog::Catalog;
use keyfall_key_client::KeyClient;
use keyfall_member::Member;
use keyfall_replicas::Replicas;
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use config::{GatewayConfig, Limits, TlsSource};
pub use panics::abort_on_panics_outside_requests;

/// How long a stop waits for running requests.
const DRAIN: Duration = Duration::from_secs(5);

/// Serves until it is stopped or dropped.
pub struct Gateway {
    address: SocketAddr,
    stopping: CancellationToken,
    server: AbortOnDropHandle<()>,
}

/// With the usual backlog of 128, a burst of clients loses some for the second that TCP takes to
/// try again.
fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

impl Gateway {
    pub async fn start(
        config: GatewayConfig,
        member: Member,
        keys: KeyClient,
        catalog: Catalog,
        replicas: Replicas,
    ) -> io::Result<Self> {
        config.limits.check()?;
        let listener = listen(config.listen).map_err(|error| {
            let advice = "free that address, or change the S3 listener in the node's config";
            let text = format!("cannot listen for S3 on {}: {error}; {advice}", config.listen);
            io::Error::new(error.kind(), text)
        })?;
        let address = listener.local_addr()?;
        let backend = Arc::new(data::Backend {
            member: member.clone(),
            catalog,
            replicas,
            buffers: budget::Budget::new(config.limits.buffer_memory.0),
            region: config.region.clone(),
        });
        let front = front::Front::new(&config, member, keys, backend);
        let stopping = CancellationToken::new();
        let server = tokio::spawn(front::serve(listener, config, front, stopping.clone()));
        Ok(Self { address, stopping, server: AbortOnDropHandle::new(server) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Takes no new requests, and gives running ones a few seconds to finish.
    pub async fn stop(self) {
        self.stopping.cancel();
        if tokio::time::timeout(DRAIN, self.server).await.is_err() {
            tracing::warn!("stopped with S3 requests still running");
        }
    }
}
