//! What a node serves to operators over HTTPS.
//!
//! Every node serves `/healthz`, `/readyz` and `/metrics`. A key node also serves the status page
//! and, to holders of an admin token, the API under `/v1`, which `openapi.yaml` describes. The API
//! decides nothing: it passes each request to control's leader, the key service or the audit.
//! The voter that leads control also sends its events to the webhook, and sums up each hour's usage.

#[cfg(test)]
extern crate keyfall_replay; // Seeds the tests' randomness.

mod api;
mod disks;
mod listener;
mod metrics;
mod page;
pub mod printable;
mod probes;
mod root_keys;
mod tokens;
mod usage;
mod webhook;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use keyfall_member::{Disks, Member};
use keyfall_net::Net;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub use api::bodies;
pub use api::webhook::{NewWebhook, WebhookCredentials, WebhookInfo};
pub use metrics::LOG_LINES_DROPPED;
pub use probes::{FORMER_KEY_NODES_PATH, Health};
pub use root_keys::root_key_use;
pub use tokens::Admins;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    pub listen: SocketAddr,
    /// The file of admins' token hashes, read for each request. Without it there is no API.
    pub tokens: Option<PathBuf>,
}

/// The node that requests are served from.
struct Node {
    name: String,
    net: Net,
    tokens: Option<PathBuf>,
    /// Set once the node has started.
    member: OnceLock<Member>,
    /// If it has several.
    disks: OnceLock<Arc<Disks>>,
    is_stopping: AtomicBool,
    places: api::Places,
    /// When `/readyz` last answered that the node is ready.
    said_ready: Mutex<Option<Instant>>,
    s3_certificate_expires: OnceLock<Box<dyn Fn() -> SystemTime + Send + Sync>>,
}

impl Node {
    fn identity(&self) -> keyfall_net::pki::Identity {
        self.net.identity().expect("HTTPS is served under an identity")
    }
}

/// The admin listener. It closes when this is dropped.
pub struct Admin {
    node: Arc<Node>,
    _serving: AbortOnDropHandle<()>,
    keeping_tokens: OnceLock<AbortOnDropHandle<()>>,
    delivering_events: OnceLock<AbortOnDropHandle<()>>,
    closing_hours: OnceLock<AbortOnDropHandle<()>>,
}

impl Admin {
    /// Start this before the rest of the node, so that a node that waits for others can say so.
    pub async fn start(name: &str, config: AdminConfig, net: Net) -> io::Result<Self> {
        let AdminConfig { listen, tokens } = config;
        let listener = TcpListener::bind(listen).await.map_err(|cause| {
            let advice = "stop what uses it, or change `listen` under [admin]";
            io::Error::new(cause.kind(), format!("cannot listen on {listen}: {cause}; {advice}"))
        })?;
        let (member, is_stopping, s3_certificate_expires) = Default::default();
        let node = Arc::new(Node {
            name: name.to_owned(),
            net: net.clone(),
            tokens: tokens.clone(),
            member,
            disks: OnceLock::new(),
            is_stopping,
            places: api::Places::default(),
            said_ready: Mutex::default(),
            s3_certificate_expires,
        });
        let mut router = probes::routes(node.clone());
        if let Some(tokens) = tokens {
            Admins::load(&tokens)?;
            router = router.nest("/v1", api::routes(node.clone(), tokens)).merge(page::routes());
        }
        let router = router.layer(axum::middleware::map_response(page::add_safety_headers));
        let serving = tokio::spawn(listener::serve(listener, net, router));
        Ok(Self {
            node,
            _serving: AbortOnDropHandle::new(serving),
            keeping_tokens: OnceLock::new(),
            delivering_events: OnceLock::new(),
            closing_hours: OnceLock::new(),
        })
    }

    pub fn watch_disks(&self, disks: Arc<Disks>) {
        self.node.disks.get_or_init(|| disks);
    }

    pub fn watch_s3_certificate(&self, expires: impl Fn() -> SystemTime + Send + Sync + 'static) {
        self.node.s3_certificate_expires.get_or_init(|| Box::new(expires));
    }

    /// From now on the node is not ready, so that load balancers send it nothing new.
    pub fn report_stopping(&self) {
        self.node.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Whether a load balancer may believe that the node is ready.
    pub fn is_readiness_checked(&self) -> bool {
        /// Longer than any balancer's usual time between checks.
        const BELIEVED_FOR: Duration = Duration::from_secs(90);
        self.node.said_ready.lock().is_some_and(|at| at.elapsed() < BELIEVED_FOR)
    }

    /// Says that every part of the node has started. It is then ready whenever it has a lease.
    pub fn attach(&self, member: Member) {
        if let Some(path) = self.node.tokens.clone() {
            let actor = format!("key:{}", self.node.name);
            let keeping = tokens::keep_file_current(path, member.clone(), actor);
            self.keeping_tokens.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(keeping)));
        }
        if member.is_key_voter() {
            let delivering = webhook::keep_delivering(self.node.net.clone(), member.clone());
            self.delivering_events.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(delivering)));
            let (net, name) = (self.node.net.clone(), self.node.name.clone());
            let closing = usage::keep_closing_hours(net, member.clone(), name);
            self.closing_hours.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(closing)));
        }
        self.node.member.get_or_init(|| member);
    }
}
