//! The two ends of a new TCP connection.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

/// How long an address is tried before the next is tried beside it (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);
/// With the usual backlog of 128, a burst of connections loses some for the second that TCP takes to
/// try again.
const BACKLOG: u32 = 4096;

pub fn listen_on(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// The first connection that any of `addresses` accepts, though others may be silent.
/// The caller sets the time limit.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_burst_of_connections_waits_for_a_listener_that_is_busy() {
        let listener = listen_on(([127, 0, 0, 1], 0).into()).unwrap();
        let burst = (0..400).map(|_| TcpStream::connect(listener.local_addr().unwrap()));
        let connected = timeout(Duration::from_secs(30), futures::future::try_join_all(burst));
        connected.await.expect("the kernel dropped some").unwrap();
    }
}
