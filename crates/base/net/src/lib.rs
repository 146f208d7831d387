//! Calls between nodes.
//!
//! Declare a call with [`requests!`], serve it with [`Net::handle`] and make it with [`Net::call`].
//! A [`Net`] runs over mutual TLS ([`Net::listen`]) or, in tests, over a [`memory::Network`].

mod frame;
mod handlers;
mod health;
mod hedge;
pub mod memory;
mod net;
mod patience;
pub mod pki;
mod queue;
mod request;
mod strain;
mod tls;

pub use frame::MAX_FRAME_BYTES;
pub use hedge::hedge;
pub use net::Net;
pub use patience::Patience;
pub use queue::{Overloaded, Queue};
pub use request::{Lane, Peer, Request, Role, RpcError};
