//! Calls between nodes.

mod request;

pub use request::{Lane, Peer, Request, Role, RpcError};
