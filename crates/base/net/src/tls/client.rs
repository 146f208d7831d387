//! One identity's outgoing connections.

use std::collections::HashMap;
use std::sync::Arc;

use keyfall_types::{FormatVersion, NodeId, WholeNode};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::link::{Call, Link, Route};
use super::resolve::Resolver;
use crate::frame::{Frame, Payload};
use crate::message::Kind;
use crate::net::Host;
use crate::pki::Identity;
use crate::{Lane, RpcError};

pub(crate) struct Client {
    host: Arc<Host>,
    identity: watch::Sender<Identity>,
    resolver: Resolver,
    links: Mutex<HashMap<(WholeNode, Lane), Arc<Link>>>,
}

impl Client {
    pub fn new(host: Arc<Host>, identity: Identity) -> Arc<Self> {
        let (resolver, links) = Default::default();
        Arc::new(Self { host, identity: watch::Sender::new(identity), resolver, links })
    }

    pub fn watch_identity(&self) -> watch::Receiver<Identity> {
        self.identity.subscribe()
    }

    /// New calls get new connections. The old ones finish their calls, and close once idle.
    pub fn reload(&self, identity: Identity) {
        self.identity.send_replace(identity);
        self.links.lock().clear();
    }

    pub fn has_link(&self, node: NodeId, lane: Lane) -> bool {
        self.links.lock().get(&(node.node(), lane)).is_some_and(|link| link.is_connected())
    }

    pub async fn open_link(&self, caller: &Host, node: NodeId, lane: Lane) -> Result<(), RpcError> {
        self.begin(caller, node, lane)?.greeted().await.map(drop)
    }

    pub async fn exchange(
        &self,
        caller: &Host,
        to: NodeId,
        kind: Kind,
        encode: impl FnOnce(FormatVersion) -> Result<Frame, RpcError>,
    ) -> Result<(FormatVersion, Payload), RpcError> {
        match self.begin(caller, to, kind.lane) {
            Ok(mut call) => {
                let (version, shown) = call.greeted().await?;
                if !kind.open_to_any_host && !caller.handlers.pins.admit(to, shown) {
                    return Err(call.disown_server());
                }
                Ok((version, call.finish(encode(version)?).await?))
            }
            Err(error) => {
                // A caller that retries at once must not starve the runtime.
                tokio::task::yield_now().await;
                Err(error)
            }
        }
    }

    /// Calls queue on a link while it connects, so a peer sees one handshake however many wait.
    fn begin(&self, caller: &Host, node: NodeId, lane: Lane) -> Result<Call, RpcError> {
        let address = caller.addresses.read().get(&node).cloned();
        let address = address
            .ok_or_else(|| RpcError::Unreachable(format!("node {node} has no known address")))?;
        let (mut links, node) = (self.links.lock(), node.node());
        let current = links.get(&(node, lane)).filter(|link| link.route.address == address);
        if let Some(begun) = current.and_then(Link::begin) {
            return begun;
        }
        let identity = self.identity.borrow().clone();
        let _there = caller.attachment.as_ref().map(|it| it.node_runtime.enter());
        let (link, call) = Link::open(
            &self.host,
            self.resolver.clone(),
            Route { node: node.first_disk(), lane, address },
            identity,
        );
        links.insert((node, lane), link);
        Ok(call)
    }
}
