//! The calls that a node serves, and the one place where a caller is checked.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use keyfall_types::{FormatVersion, NodeId};
use parking_lot::RwLock;

use crate::frame::{self, Frame};
use crate::pins::Pins;
use crate::pki::Shown;
use crate::{Peer, Request, Role, RpcError};

type Typed<R> = Box<dyn Fn(Peer, R) -> BoxFuture<'static, <R as Request>::Reply> + Send + Sync>;
type Encoded =
    fn(&Handler, Peer, FormatVersion, &Bytes) -> Result<BoxFuture<'static, Frame>, RpcError>;
type Observer = Arc<dyn Fn(Peer, &'static str, &RpcError) + Send + Sync>;

struct Handler {
    method: &'static str,
    callers: &'static [Role],
    open_to_evicted: bool,
    open_to_any_host: bool,
    is_brief: bool,
    /// A `Typed<R>`.
    typed: Box<dyn Any + Send + Sync>,
    encoded: Encoded,
}

impl Handler {
    fn run<R: Request>(
        &self,
        peer: Peer,
        request: R,
    ) -> Result<BoxFuture<'static, R::Reply>, RpcError> {
        let clash = || RpcError::Malformed(format!("two types share the method {}", R::METHOD));
        Ok(self.typed.downcast_ref::<Typed<R>>().ok_or_else(clash)?(peer, request))
    }
}

#[derive(Default)]
pub(crate) struct Handlers {
    by_method: RwLock<BTreeMap<&'static str, Arc<Handler>>>,
    observers: RwLock<Vec<Observer>>,
    roll: RwLock<Roll>,
    pub pins: Pins,
}

#[derive(Default)]
struct Roll {
    /// Every node that has ever joined. Empty until this node has a view.
    joined: BTreeSet<NodeId>,
    evicted: BTreeSet<NodeId>,
}

impl Roll {
    fn objection_to(&self, node: NodeId) -> Option<RpcError> {
        if self.evicted.contains(&node) {
            return Some(RpcError::Evicted);
        }
        (!self.joined.is_empty() && !self.joined.contains(&node)).then_some(RpcError::NotJoined)
    }
}

impl Handlers {
    pub fn insert<R: Request>(&self, typed: Typed<R>) {
        let encoded: Encoded = |handler, peer, version, body| {
            let reply = handler.run::<R>(peer, version.coding(|| frame::decode_request(body))?)?;
            Ok(reply.map(move |reply| version.coding(|| Frame::reply::<R>(reply))).boxed())
        };
        let handler = Handler {
            method: R::METHOD,
            callers: R::CALLERS,
            open_to_evicted: R::OPEN_TO_EVICTED,
            open_to_any_host: R::OPEN_TO_ANY_HOST,
            is_brief: R::IS_BRIEF,
            typed: Box::new(typed),
            encoded,
        };
        self.by_method.write().insert(R::METHOD, Arc::new(handler));
    }

    pub fn observe_refusals(&self, observer: Observer) {
        self.observers.write().push(observer);
    }

    pub fn set_evicted(&self, node: NodeId, evicted: bool) {
        let nodes = &mut self.roll.write().evicted;
        _ = if evicted { nodes.insert(node) } else { nodes.remove(&node) };
    }

    pub fn is_evicted(&self, node: NodeId) -> bool {
        self.roll.read().evicted.contains(&node)
    }

    pub fn add_joined(&self, nodes: impl IntoIterator<Item = NodeId>) {
        self.roll.write().joined.extend(nodes);
    }

    /// Handlers usually hold a `Net`, so they must be dropped by hand.
    pub fn clear(&self) {
        let handlers = std::mem::take(&mut *self.by_method.write());
        let observers = std::mem::take(&mut *self.observers.write());
        drop((handlers, observers));
    }

    pub fn is_brief(&self, method: &str) -> bool {
        self.by_method.read().get(method).is_some_and(|handler| handler.is_brief)
    }

    pub fn serve_typed<R: Request>(
        &self,
        peer: Peer,
        request: R,
    ) -> Result<BoxFuture<'static, R::Reply>, RpcError> {
        self.admit(peer, Shown::default(), R::METHOD)?.run(peer, request)
    }

    pub fn serve_encoded(
        &self,
        peer: Peer,
        shown: Shown,
        version: FormatVersion,
        payload: &Bytes,
    ) -> BoxFuture<'static, Frame> {
        let split = version.coding(|| frame::split_request(payload));
        let started = split.and_then(|(head, body)| {
            let handler = self.admit(peer, shown, head.method)?;
            (handler.encoded)(&handler, peer, version, &body)
        });
        started.unwrap_or_else(|error| std::future::ready(Frame::refusal(error)).boxed())
    }

    fn admit(&self, peer: Peer, shown: Shown, method: &str) -> Result<Arc<Handler>, RpcError> {
        let handler = self.by_method.read().get(method).cloned().ok_or(RpcError::NotServed)?;
        let refusal = if !handler.callers.contains(&peer.role) {
            RpcError::Forbidden
        } else if !handler.open_to_any_host && !self.pins.admit(peer.node, shown) {
            RpcError::OtherHost
        } else if !handler.open_to_evicted
            && let Some(objection) = self.roll.read().objection_to(peer.node)
        {
            objection
        } else {
            return Ok(handler);
        };
        let observers = self.observers.read().clone();
        observers.iter().for_each(|observer| observer(peer, handler.method, &refusal));
        Err(refusal)
    }
}
