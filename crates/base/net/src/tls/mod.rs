//! The real transport: one mutually authenticated connection for each peer and lane.
//!
//! After the handshake the server sends the byte [`WELCOME`], the client sends its lane as one byte,
//! each in a [`greeting`], and frames follow. Only the client makes calls on a connection.

mod client;
mod greeting;
mod halves;
mod link;
mod resolve;
mod server;
mod socket;
mod stream;

pub(crate) use client::Client;
pub(crate) use server::serve;

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// In TLS 1.3 a client is done before its certificate is checked. This byte says that it passed.
const WELCOME: u8 = b'K';
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A client closes a connection that was unused this long. A server waits twice as long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_CALLS_PER_CONNECTION: usize = 8192;
/// How much ciphertext goes to the socket in one system call.
const WRITE_BATCH_BYTES: usize = 512 << 10;

/// The output of whichever ends first. Each frame wakes a connection's task, but this polls the two
/// only when one of them was woken.
async fn first_when_woken<T>(one: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    use futures::future::Either::{Left, Right};
    FuturesUnordered::from_iter([Left(one), Right(other)]).next().await.expect("there are two")
}
