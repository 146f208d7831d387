//! The S3 server. A request passes through three layers:
//!
//! - `front`: connections, signatures, the guards that s3s lacks, and admission;
//! - `api`: one function for each S3 operation, from s3s's types to the catalog's and back;
//! - `data`: bodies to chunks and chunks to bodies, and the calls to the catalog.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod admission;
mod api;
mod budget;
mod checksum;
mod config;
mod data;
mod dates;
mod error;
mod front;
mod md5;
mod panics;
mod rates;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use http::Request;
use hyper::body::Body;
use keyfall_access_log::Recorder;
use keyfall_catalog::Catalog;
use keyfall_key_client::KeyClient;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_objects::BucketName;
use keyfall_proto::operator::EmptyTenant;
use keyfall_replicas::Replicas;
use keyfall_types::Timestamp;
use rustix::process::{Resource, getrlimit};
use s3s::HttpResponse;
use tokio_util::task::AbortOnDropHandle;

pub use config::{AddressRange, GatewayConfig, Limits, TlsSource};
pub use panics::abort_on_panics_outside_requests;

#[derive(Clone)]
pub struct Gateway {
    front: Arc<front::Front>,
}

/// Serves connections until it is stopped or dropped.
pub struct Listener {
    limits: Limits,
    stop: front::Stop,
    server: AbortOnDropHandle<()>,
}

impl Gateway {
    pub fn new(
        config: GatewayConfig,
        member: Member,
        keys: KeyClient,
        catalog: Catalog,
        replicas: Replicas,
        recorder: Arc<Recorder>,
    ) -> io::Result<Self> {
        config.limits.check()?;
        let gate = admission::Gate::new(config.limits.requests, Timestamp::now());
        let backend = Arc::new(data::Backend {
            member: member.clone(),
            catalog,
            replicas,
            buffers: budget::Budget::new(config.limits.buffer_memory.0),
            turns: admission::Turns::new(gate.clone()),
            region: config.region.clone(),
            chunk_bytes: config.chunk_bytes,
            unsettled: Default::default(),
            walks: Default::default(),
            key_uses: Default::default(),
            lifecycles: data::Lifecycles::new(config.lifecycle_day)?,
        });
        let front = front::Front::new(&config, member, keys, backend, gate, recorder)?;
        Ok(Self { front: Arc::new(front) })
    }

    /// Serves the calls of control and of other gateways.
    pub fn serve(&self, net: &Net) {
        self.front.rates.clone().serve(net);
        let backend = self.front.backend.clone();
        net.handle(move |_, EmptyTenant(tenant)| {
            let backend = backend.clone();
            async move { backend.empty_tenant(tenant).await.map_err(|error| error.to_string()) }
        });
    }

    /// A request that began a bucket's change may have been dropped. Left so, the bucket's ranges
    /// would disagree, or a deletion would wait for the day that the bucket is empty.
    pub async fn finish_bucket_changes(self, unfinished: impl Stream<Item = BucketName>) {
        const AT_ONCE: usize = 16;
        let backend = &self.front.backend;
        // One that fails is named again.
        let finish = |bucket| async move { drop(backend.home(&bucket).await) };
        unfinished.for_each_concurrent(AT_ONCE, finish).await;
    }

    /// Call this once the gateway takes no more requests.
    pub async fn report_key_uses(&self) {
        const PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);
        let backend = &self.front.backend;
        _ = tokio::time::timeout(PATIENCE, backend.key_uses.report(&backend.member)).await;
    }

    /// Answers a request that came by no socket.
    pub async fn handle<B>(&self, request: Request<B>) -> HttpResponse
    where
        B: Body<Data = Bytes, Error: std::error::Error + Send + Sync> + Send + 'static,
    {
        self.front.handle(request.map(s3s::Body::http_body_unsync)).await
    }

    /// With no `tls` it serves plain HTTP.
    pub fn listen(&self, address: SocketAddr, tls: Option<TlsSource>) -> io::Result<Listener> {
        let listener = keyfall_net::listen_on(address).map_err(|error| {
            let advice = "free that address, or change the S3 listener in the node's config";
            let text = format!("cannot listen for S3 on {address}: {error}; {advice}");
            io::Error::new(error.kind(), text)
        })?;
        let (front, stop) = (self.front.clone(), front::Stop::default());
        let open_files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let connections = front.limits.connections_within(open_files);
        if connections < front.limits.connections {
            tracing::warn!(open_files, connections, "fewer S3 connections fit; raise `ulimit -Hn`");
        }
        let server = front::serve(listener, tls, connections, front, stop.clone());
        Ok(Listener {
            limits: self.front.limits.clone(),
            stop,
            server: AbortOnDropHandle::new(tokio::spawn(server)),
        })
    }
}

impl Listener {
    /// Serves on for `stop_delay`, in which a load balancer notices that the node is unready.
    pub async fn announce_stop(&self) {
        self.stop.announced.store(true, Ordering::Relaxed);
        let delay = self.limits.stop_delay;
        tracing::info!(?delay, "serving on until load balancers have noticed the stop");
        tokio::time::sleep(delay).await;
    }

    /// Takes no new requests, and waits up to `stop_timeout` for running ones.
    pub async fn stop(self) {
        self.stop.begun.cancel();
        if tokio::time::timeout(self.limits.stop_timeout, self.server).await.is_err() {
            tracing::warn!("stopped with S3 requests still running");
        }
    }
}
