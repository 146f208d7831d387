//! A call without its type, so that the code that sends it is compiled once for all requests.

use std::any::Any;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::disks::Ends;
use crate::frame::{self, Frame};
use crate::handlers::Handlers;
use crate::shed::Deadline;
use crate::{Lane, Peer, Request, RpcError};

pub(crate) type AnyReply = Box<dyn Any + Send>;

/// The constants of a [`Request`] that its sender needs.
#[derive(Clone, Copy)]
pub(crate) struct Kind {
    pub method: &'static str,
    pub lane: Lane,
    pub open_to_any_host: bool,
    pub is_brief: bool,
}

/// The sender calls either `encode` and `decode_reply`, or `serve` and `take_reply`, once each.
pub(crate) trait Message: Send {
    fn kind(&self) -> Kind;
    fn encode(&mut self, deadline: Deadline, disks: Ends) -> Result<Frame, RpcError>;
    fn decode_reply(&mut self, payload: &Bytes) -> Result<(), RpcError>;
    fn serve(
        &mut self,
        handlers: &Handlers,
        caller: Peer,
    ) -> Result<BoxFuture<'static, AnyReply>, RpcError>;
    fn take_reply(&mut self, reply: AnyReply);
}

pub(crate) struct Exchange<R: Request> {
    request: Option<R>,
    reply: Option<R::Reply>,
}

impl<R: Request> Exchange<R> {
    pub fn new(request: R) -> Self {
        Self { request: Some(request), reply: None }
    }

    pub fn into_reply(self) -> R::Reply {
        self.reply.expect("a call that succeeded has a reply of its own type")
    }

    fn request(&mut self) -> R {
        self.request.take().expect("a request is sent once")
    }
}

impl<R: Request> Message for Exchange<R> {
    fn kind(&self) -> Kind {
        Kind {
            method: R::METHOD,
            lane: R::LANE,
            open_to_any_host: R::OPEN_TO_ANY_HOST,
            is_brief: R::IS_BRIEF,
        }
    }

    fn encode(&mut self, deadline: Deadline, disks: Ends) -> Result<Frame, RpcError> {
        Frame::request(self.request(), Some(deadline), disks)
    }

    fn decode_reply(&mut self, payload: &Bytes) -> Result<(), RpcError> {
        self.reply = Some(frame::decode_reply::<R>(payload)?);
        Ok(())
    }

    fn serve(
        &mut self,
        handlers: &Handlers,
        caller: Peer,
    ) -> Result<BoxFuture<'static, AnyReply>, RpcError> {
        let reply = handlers.serve_typed(caller, self.request())?;
        Ok(async { Box::new(reply.await) as AnyReply }.boxed())
    }

    fn take_reply(&mut self, reply: AnyReply) {
        self.reply = reply.downcast().ok().map(|reply| *reply);
    }
}
