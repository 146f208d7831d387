//! Reaching a host that has several addresses, any of which may be silent.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// How long an address is tried before the next is tried beside it (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

/// The first connection that any of `addresses` accepts. The caller sets the time limit.
pub async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut untried = addresses.to_vec();
    // A firewall treats all addresses of a family alike, so the other family comes second.
    if let Some(other) = addresses.iter().position(|it| it.is_ipv6() != addresses[0].is_ipv6()) {
        untried[1..=other].rotate_right(1);
    }
    let (mut untried, mut tries) = (untried.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        tries.extend(untried.next().map(TcpStream::connect));
        match timeout(HEAD_START, tries.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}
